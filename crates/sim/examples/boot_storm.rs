//! 500 clones of one image boot at once while a disk that holds the image is slow.
//!
//! The targets: bystanders' p99 within twice what it was, and no node sending over twice the mean.

use ballast_map::{CHUNK_SIZE, ChunkKey, Peer, VolumeId};
use ballast_monitor::admin::{Order, SnapshotOrder};
use ballast_sim::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use ballast_sim::load::{Load, Profile, Samples};
use ballast_sim::world::{
    Cluster, ConnectionState, DiskFault, Spec, gateway, micros, millis, seconds,
};

const CLONES: usize = 500;
const GATEWAYS: u32 = 10;
/// Each guest reads the first 2 MiB of the image, in order, which all lie in one group.
const READS: u64 = 128;
const READ_SECTORS: u64 = 4 * BLOCK_SECTORS;

fn main() {
    let mut cluster = Cluster::serving(Spec { nodes: 12, gateways: GATEWAYS, ..Spec::default() });
    cluster.create_volume("image", 4 * CHUNK_SIZE, false);
    let writer = cluster.open(gateway(0), "image");
    cluster.perform(writer, Intent::Write, 0..CHUNK_SECTORS);
    cluster.hang_up(writer);
    let names: Vec<_> = (0..CLONES).map(|number| format!("vm-{number}")).collect();
    for order in [SnapshotOrder::Create, SnapshotOrder::Clone(names.clone())] {
        cluster.order(Order::Snapshot { volume: "image".into(), name: "base".into(), order });
    }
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

    let sent = |cluster: &Cluster| -> Vec<u64> {
        let of = |node| cluster.traffic.sent.get(&Peer::Node(node)).map_or(0, |tally| tally.bytes);
        cluster.nodes().map(of).collect()
    };
    let (before, mut storm, mut reads) = (sent(&cluster), Samples::default(), Vec::new());
    for step in 0..READS {
        for batch in guests.chunks(5) {
            let sectors = step * READ_SECTORS..(step + 1) * READ_SECTORS;
            reads.extend(batch.iter().map(|it| cluster.submit(*it, Intent::Read, sectors.clone())));
            storm.0.extend(load.run(&mut cluster, micros(200)).0);
        }
    }
    storm.0.extend(load.run(&mut cluster, millis(200)).0);

    let image = cluster.history.requests()[0].stamp();
    for read in reads.into_iter().map(|number| cluster.history.request(number)) {
        assert!(read.done().is_some() && read.seen.iter().all(|it| Some(*it) == image), "{read}");
    }
    let served: Vec<_> = sent(&cluster).iter().zip(before).map(|(now, then)| now - then).collect();
    let (most, mean) = (served.iter().max().unwrap(), served.iter().sum::<u64>() / 12);
    let (p99, calm_p99) = (storm.quantile(0.99), calm.quantile(0.99));
    println!(
        "p99 {p99:?} against {calm_p99:?}; the busiest node sent {most} bytes, the mean {mean}"
    );
}
