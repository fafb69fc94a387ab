//! What snapshots and clones cost the cluster, counted in bytes, messages and simulated time.

use std::ops::Range;
use std::time::Duration;

use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId, Peer, VolumeId};
use ballast_monitor::admin::{Order, Query, Reply, Request, Setting, SnapshotOrder, VolumeOrder};
use ballast_sim::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent, RequestNumber};
use ballast_sim::load::{Load, Profile, Samples};
use ballast_sim::world::{
    Cluster, Connection, ConnectionState, DiskFault, DiskModel, Spec, gateway, micros, millis,
    seconds,
};

const CLONES: usize = 500;
const GATEWAYS: u32 = 10;
const NODES: u32 = 12;
/// Each guest reads 2 MiB, in so many reads of this length.
const READS: u64 = 128;
const READ_SECTORS: u64 = 4 * BLOCK_SECTORS;

fn order(cluster: &mut Cluster, volume: &str, name: &str, order: SnapshotOrder) {
    cluster.order(Order::Snapshot { volume: volume.into(), name: name.into(), order });
}

fn write(cluster: &mut Cluster, writer: Connection, sectors: Range<u64>) -> RequestNumber {
    let number = cluster.submit(writer, Intent::Write, sectors);
    assert!(cluster.run_until(seconds(10), |it| it.history.request(number).done().is_some()));
    number
}

/// What the nodes did while 500 clones of one image booted, and one of its disks was slow.
#[derive(Debug)]
struct Storm {
    /// The bystanders', against what it was before.
    p99_ratio: f64,
    /// All that the busiest node sent, against the mean.
    busiest_ratio: f64,
    /// How often the nodes sent the image's bytes, in all.
    copies_sent: f64,
}

/// Each guest sends its next read once it has the last. They lie in so many `chunks`.
fn boot_storm(chunks: u64) -> Storm {
    let spec = Spec { nodes: NODES, gateways: GATEWAYS, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    let place = |step: u64| {
        let each = READS / chunks;
        let first = step / each * CHUNK_SECTORS + step % each * READ_SECTORS;
        first..first + READ_SECTORS
    };
    cluster.create_volume("image", chunks * CHUNK_SIZE, false);
    let writer = cluster.open(gateway(0), "image");
    let image: Vec<_> = (0..READS).map(|step| write(&mut cluster, writer, place(step))).collect();
    cluster.hang_up(writer);
    let names: Vec<_> = (0..CLONES).map(|number| format!("vm-{number}")).collect();
    order(&mut cluster, "image", "base", SnapshotOrder::Create);
    order(&mut cluster, "image", "base", SnapshotOrder::Clone(names.clone()));
    let mut load = Load::attach(&mut cluster, Profile::default());
    load.run(&mut cluster, seconds(2));
    let calm = load.run(&mut cluster, seconds(2));

    let gateways = (0..GATEWAYS).cycle().map(gateway);
    let guests: Vec<_> = gateways.zip(&names).map(|(id, name)| cluster.connect(id, name)).collect();
    load.run(&mut cluster, millis(500));
    assert!(guests.iter().all(|guest| *cluster.state_of(*guest) == ConnectionState::Open));
    let group = cluster.map().group_of(ChunkKey::new(VolumeId(1), 0));
    let slow = cluster.map().group(group).expect("it is on the map").primary();
    cluster.afflict(slow, Some(DiskFault::Slow(millis(50))));

    // The guests start within 20 ms, and each then takes about 20 ms over a read, as a VM that boots does.
    cluster.traffic = Default::default();
    let (mut storm, mut reads) = (Samples::default(), vec![Vec::<RequestNumber>::new(); CLONES]);
    while reads.iter().any(|own| own.len() < image.len()) {
        for (guests, reads) in guests.chunks(5).zip(reads.chunks_mut(5)) {
            for (guest, own) in guests.iter().zip(reads) {
                let is_free =
                    own.last().is_none_or(|it| cluster.history.request(*it).done().is_some());
                if is_free && own.len() < image.len() {
                    own.push(cluster.submit(*guest, Intent::Read, place(own.len() as u64)));
                }
            }
            storm.0.extend(load.run(&mut cluster, micros(200)).0);
        }
    }
    storm.0.extend(load.run(&mut cluster, millis(200)).0);

    let history = &cluster.history;
    for (read, write) in reads.iter().flat_map(|own| own.iter().zip(&image)) {
        let (read, stamp) = (history.request(*read), history.request(*write).stamp());
        assert!(read.done().is_some() && read.seen.iter().all(|it| Some(*it) == stamp), "{read}");
    }
    let sent = |node| cluster.traffic.sent.get(&Peer::Node(node)).map_or(0, |tally| tally.bytes);
    let sent: Vec<_> = cluster.nodes().map(sent).collect();
    let (busiest, all) = (*sent.iter().max().unwrap() as f64, sent.iter().sum::<u64>() as f64);
    let bystanders = storm.filter(|sample| sample.intent == Intent::Read).0.len() as f64 * 4096.0;
    let data = cluster.traffic.by_kind["Data"].bytes as f64 - bystanders;
    Storm {
        p99_ratio: storm.quantile(0.99).div_duration_f64(calm.quantile(0.99)),
        busiest_ratio: busiest / all * f64::from(NODES),
        copies_sent: data / (READS * READ_SECTORS * 512) as f64,
    }
}

#[test]
fn a_boot_storm_beside_a_slow_disk_is_spread_over_the_nodes_and_spares_bystanders() {
    let storm = boot_storm(64);
    println!("{storm:?}");
    assert!(storm.p99_ratio < 2.0 && storm.busiest_ratio < 2.0, "{storm:?}");
}

/// Two nodes then have to serve it all, so the most that can be done is to ask them little.
#[test]
fn a_boot_storm_within_one_group_costs_one_read_for_each_gateway() {
    let storm = boot_storm(1);
    println!("{storm:?}");
    assert!(storm.p99_ratio < 2.0 && storm.copies_sent < 1.2 * f64::from(GATEWAYS), "{storm:?}");
}

#[test]
fn clones_that_read_a_block_at_the_same_moment_ask_for_it_once() {
    let mut cluster = Cluster::serving(Spec::default());
    cluster.create_volume("image", CHUNK_SIZE, false);
    let writer = cluster.open(gateway(0), "image");
    let written = write(&mut cluster, writer, 0..64 * BLOCK_SECTORS);
    let names: Vec<_> = (0..50).map(|number| format!("vm-{number}")).collect();
    order(&mut cluster, "image", "base", SnapshotOrder::Create);
    order(&mut cluster, "image", "base", SnapshotOrder::Clone(names.clone()));
    let guests: Vec<_> = names.iter().map(|name| cluster.open(gateway(0), name)).collect();
    for guest in &guests {
        cluster.perform(*guest, Intent::Read, 0..BLOCK_SECTORS);
    }
    cluster.traffic = Default::default();
    let block = BLOCK_SECTORS..2 * BLOCK_SECTORS;
    let reads = guests.iter().map(|guest| cluster.submit(*guest, Intent::Read, block.clone()));
    let reads: Vec<_> = reads.collect();
    // The others still get their answer when the one that asked has gone.
    cluster.hang_up(guests[0]);
    cluster.run_for(millis(10));
    let stamp = cluster.history.request(written).stamp();
    for read in reads[1..].iter().map(|number| cluster.history.request(*number)) {
        assert!(read.done().is_some() && read.seen.iter().all(|it| Some(*it) == stamp), "{read}");
    }
    assert!(cluster.traffic.by_kind["Data"].messages <= 2);
}

#[test]
fn a_diff_costs_the_same_however_large_the_volume_is() {
    let cost = |size: u64| {
        let mut cluster = Cluster::serving(Spec::default());
        cluster.create_volume("disk", size, false);
        let writer = cluster.open(gateway(0), "disk");
        order(&mut cluster, "disk", "old", SnapshotOrder::Create);
        let offsets = [0, size / 3 / CHUNK_SIZE * CHUNK_SIZE, size - CHUNK_SIZE];
        for sector in offsets.map(|offset| offset / 512) {
            write(&mut cluster, writer, sector..sector + BLOCK_SECTORS);
        }
        order(&mut cluster, "disk", "new", SnapshotOrder::Create);
        let (mut found, mut pages, mut next) = (Vec::new(), 0, Some(0));
        while let Some(from) = next {
            let (volume, old, new) = ("disk".into(), "old".into(), "new".into());
            let answer = cluster.ask(Request::Query(Query::Diff { volume, old, new, from }));
            let Ok(Reply::Diff(diff)) = answer else { panic!("the monitors answered {answer:?}") };
            found.extend(diff.extents.iter().map(|extent| extent.offset));
            (pages, next) = (pages + 1, diff.next);
        }
        assert_eq!(found, offsets);
        pages
    };
    assert_eq!([cost(1 << 40), cost(1 << 50)], [3, 3]);
}

#[test]
fn a_rebuild_copies_what_snapshots_and_clones_share_once() {
    let mut cluster = Cluster::serving(Spec::default());
    cluster.create_volume("disk", 32 * CHUNK_SIZE, false);
    let writer = cluster.open(gateway(0), "disk");
    for first in (0..32).map(|chunk| chunk * CHUNK_SECTORS) {
        write(&mut cluster, writer, first..first + 16 * BLOCK_SECTORS);
    }
    for name in ["1", "2", "3", "4"] {
        order(&mut cluster, "disk", name, SnapshotOrder::Create);
        order(&mut cluster, "disk", name, SnapshotOrder::Clone(vec![format!("clone-{name}")]));
    }
    let (victim, map) = (NodeId(0), cluster.map());
    let groups = (0..32).filter_map(|at| map.group(map.group_of(ChunkKey::new(VolumeId(1), at))));
    let held = groups.filter(|group| group.involves(victim)).count() as u64 * 16 * 4096;
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
    cluster.kill(victim);
    cluster.run_for(seconds(2));
    assert!(cluster.becomes_clean(Duration::from_secs(30)));
    assert_eq!(cluster.status().expect("a quorum").bytes_copied, held);
}

/// Bystanders' p99 in the first two seconds of a `chore`, against what it was before. The chore has
/// an image of 256 MiB to work on, which was written before its snapshot and again after it.
fn cost_to_bystanders(chore: impl Fn(&mut Cluster)) -> f64 {
    let mut cluster = Cluster::serving(Spec { nodes: 9, ..Spec::default() });
    cluster.create_volume("image", 64 * CHUNK_SIZE, false);
    let writer = cluster.open(gateway(0), "image");
    for name in ["base", "later"] {
        for first in (0..64 * CHUNK_SECTORS).step_by(512) {
            write(&mut cluster, writer, first..first + 512);
        }
        order(&mut cluster, "image", name, SnapshotOrder::Create);
    }
    let mut load = Load::attach(&mut cluster, Profile::default());
    load.prefill(&mut cluster);
    let (bytes_per_second, operations_per_second) = (Some(200 << 20), Some(20_000));
    for node in cluster.nodes().collect::<Vec<_>>() {
        cluster.disk_mut(node).model =
            DiskModel { bytes_per_second, operations_per_second, ..DiskModel::default() };
    }
    load.run(&mut cluster, seconds(5));
    let calm = load.run(&mut cluster, seconds(3));
    chore(&mut cluster);
    let ratio =
        load.run(&mut cluster, seconds(2)).quantile(0.99).div_duration_f64(calm.quantile(0.99));
    println!("bystanders' p99 is {ratio:.2} times what it was");
    ratio
}

#[test]
fn a_flattening_gives_way_to_tenants() {
    let flatten = |cluster: &mut Cluster| {
        order(cluster, "image", "base", SnapshotOrder::Clone(vec!["clone".into()]));
        cluster.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    };
    assert!(cost_to_bystanders(flatten) < 2.0);
}

#[test]
fn so_does_the_merge_after_a_deletion() {
    assert!(cost_to_bystanders(|it| order(it, "image", "base", SnapshotOrder::Delete)) < 2.0);
}
