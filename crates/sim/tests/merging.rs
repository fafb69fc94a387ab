//! Snapshots that are taken and deleted without a break neither fill the disks nor keep a rebuild from ending.

use std::time::Duration;

use ballast_map::{NodeId, SEGMENT_SIZE};
use ballast_monitor::admin::{Key, Order, Request, Setting, SnapshotOrder};
use ballast_sim::check::Intent;
use ballast_sim::load::{Flood, Load, Profile};
use ballast_sim::world::{Cluster, DiskModel, Spec, gateway, micros, millis, seconds};

const VOLUMES: usize = 3;
const CHUNKS: u64 = 16;
/// Three copies of every volume.
const LIVE_MIB: u64 = 3 * VOLUMES as u64 * CHUNKS * 4;

/// Four writers in each volume, and an operator who deletes each snapshot once the next has been taken.
struct Churn {
    cluster: Cluster,
    load: Load,
    /// For each volume: its name, how many orders have been given, and the last of them.
    volumes: Vec<(String, u32, Option<Key>)>,
    most_mib: u64,
}

impl Churn {
    fn new() -> Self {
        let disk =
            DiskModel { operations_per_second: Some(4000), ..DiskModel::around(micros(500)) };
        let mut cluster = Cluster::serving(Spec { disk, ..Spec::as_shipped(6, 4 << 30) });
        let idle = Profile { volumes: 1, requests_per_second: 0.001, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, idle);
        let (intent, chunks, blocks_per_chunk) = (Intent::Write, CHUNKS, 1024);
        let writers =
            Flood { intent, blocks: 1, depth: 4, sequential: false, chunks, blocks_per_chunk };
        let add = |_| load.add_flood(&mut cluster, gateway(0), writers);
        let volumes = (0..VOLUMES).map(add).map(|it| (format!("flood-{it}"), 0, None)).collect();
        cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
        load.start_floods(&mut cluster);
        load.run(&mut cluster, seconds(3));
        Self { cluster, load, volumes, most_mib: 0 }
    }

    fn run(&mut self, time: Duration) {
        let (end, cluster) = (self.cluster.now() + time, &mut self.cluster);
        while cluster.now() < end {
            for (volume, given, last) in &mut self.volumes {
                if last.is_some_and(|key| cluster.answer(key).is_none()) {
                    continue;
                }
                let (number, order) = match *given % 2 {
                    0 => (*given / 2 + 1, SnapshotOrder::Create),
                    _ => (*given / 2, SnapshotOrder::Delete),
                };
                let order =
                    Order::Snapshot { volume: volume.clone(), name: format!("s{number}"), order };
                let leader = cluster.leader().expect("there is a quorum");
                (*given, *last) =
                    (*given + 1, Some(cluster.send_admin(leader, Request::Order(order))));
            }
            self.load.run(cluster, millis(100));
            self.most_mib = self.most_mib.max(used_mib(cluster));
        }
    }
}

fn used_mib(cluster: &Cluster) -> u64 {
    let nodes = cluster.nodes().filter_map(|id| cluster.node(id));
    (nodes.map(|it| u64::from(it.store().used_segments())).sum::<u64>() * SEGMENT_SIZE) >> 20
}

#[test]
fn a_rebuild_ends_and_the_space_in_use_stays_bounded() {
    let mut churn = Churn::new();
    churn.run(seconds(5));
    churn.cluster.kill(NodeId(3));
    churn.run(seconds(2));
    let mut waited = 0;
    while waited < 15 || !churn.cluster.is_clean() {
        churn.run(seconds(1));
        waited += 1;
        assert!(churn.most_mib < 5 * LIVE_MIB, "{} MiB were in use", churn.most_mib);
        assert!(waited < 90, "the rebuild does not end");
    }
    println!("the rebuild had ended after {waited} s, and {} MiB were in use", churn.most_mib);
    assert!(churn.volumes.iter().all(|it| it.1 > 200), "too few snapshots were taken");
    churn.load.drain(&mut churn.cluster);
    churn.cluster.history.check();
}
