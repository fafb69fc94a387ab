//! Where every disk is slow, jobs take longer, but they end.

use ballast_map::{CHUNK_SIZE, NodeId};
use ballast_monitor::admin::{NO_SNAPSHOT, Order, Query, Reply, Request, SnapshotOrder};
use ballast_sim::check::Intent;
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, DiskFault, DiskModel, Spec, gateway, millis, seconds};

use crate::script::{Script, block};

#[test]
fn a_node_returns_however_slow_all_the_disks_are() {
    let mut cluster =
        Cluster::serving(Spec { nodes: 3, max_copies_per_node: 4, ..Spec::default() });
    let profile = Profile {
        volumes: 8,
        chunks_per_volume: 2,
        requests_per_second: 200.0,
        write_share: 1.0,
        skewed: false,
        ..Profile::default()
    };
    let mut load = Load::attach(&mut cluster, profile);
    (0..3).for_each(|node| cluster.disk_mut(NodeId(node)).model = DiskModel::around(millis(300)));
    load.run(&mut cluster, seconds(30));
    cluster.kill(NodeId(2));
    load.run(&mut cluster, seconds(1));
    cluster.start(NodeId(2));
    let is_clean = (0..60).any(|_| {
        load.run(&mut cluster, seconds(1));
        cluster.is_clean()
    });
    assert!(is_clean, "after 60 s: {:?}", cluster.status().expect("a quorum").groups);
}

#[test]
fn a_diff_that_takes_longer_than_a_client_waits_comes_in_pages() {
    const CHUNKS: u64 = 80;
    let mut s = Script::exclusive();
    s.create_volume("large", CHUNKS * CHUNK_SIZE, false);
    let guest = s.open(gateway(0), "large");
    (0..CHUNKS).for_each(|chunk| _ = s.perform(guest, Intent::Write, block(chunk, 0)));
    s.order(Order::Snapshot {
        volume: "large".into(),
        name: "s".into(),
        order: SnapshotOrder::Create,
    });
    s.run_for(seconds(2));
    s.cast.into_iter().for_each(|node| s.afflict(node, Some(DiskFault::SlowReads(millis(500)))));

    let (mut changed, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let query =
            Query::Diff { volume: "large".into(), old: NO_SNAPSHOT.into(), new: "s".into(), from };
        let answer = s.ask(Request::Query(query));
        let Ok(Reply::Diff(page)) = answer else { panic!("the monitors answered {answer:?}") };
        assert!(page.next.is_none_or(|next| next > from));
        changed.extend(page.extents.iter().map(|extent| extent.offset / CHUNK_SIZE));
        next = page.next;
    }
    assert_eq!(changed, Vec::from_iter(0..CHUNKS));
}
