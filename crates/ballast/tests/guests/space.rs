//! What a write takes of the disks, what a trim gives back, and a disk that grows.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::MetadataExt;

use ballast_verify::cluster::{Cluster, Options};
use serde_json::Value;

use crate::raw::{self, Raw};
use crate::{LIMIT, MIB, assert_replicas_agree, eventually, noise, options};

fn status(cluster: &Cluster, field: &str) -> Option<u64> {
    cluster.json::<Value>("status").ok()?[field].as_u64()
}

#[test]
fn a_lone_write_takes_a_segment_and_trims_reach_the_sparse_file() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let disk = cluster.process("node-0").unwrap().disk.unwrap();
    let allocated = || fs::metadata(&disk).unwrap().blocks() * 512;
    let becomes = |bytes| (status(&cluster, "used_bytes") == Some(bytes)).then_some(());
    let mut client = Raw::open(&cluster.create_volume("disk", 128 * MIB).unwrap()).unwrap();
    assert_eq!(client.write(100 * MIB, &noise(0, 4096)), 0);
    eventually("a segment on each copy", || becomes(3 * MIB / 4));

    (0..64).for_each(|at| assert_eq!(client.write(at * MIB, &noise(at, MIB)), 0));
    eventually("the data to reach the file", || (allocated() > 64 * MIB).then_some(()));
    let before = allocated();
    // None of these covers a segment.
    for at in (0..64 * MIB).step_by(128 << 10) {
        assert_eq!(client.ask(raw::TRIM, 0, at, 128 << 10), 0);
    }
    eventually("the segments to be freed", || becomes(3 * MIB / 4));
    eventually("the file to shrink", || (allocated() < before - 56 * MIB).then_some(()));
    client.assert_holds(100 * MIB, &noise(0, 4096));
    client.assert_holds(MIB, &[0; 4096]);
}

#[test]
fn a_node_takes_in_the_room_that_its_disk_has_gained_when_it_next_starts() {
    let cluster = Options { nodes: 3, disk_size: 256 * MIB, ..options() }.start().unwrap();
    let mut client = Raw::open(&cluster.create_volume("disk", 400 * MIB).unwrap()).unwrap();
    assert_eq!(client.write(0, &noise(0, MIB)), 0);
    let before = status(&cluster, "capacity_bytes").unwrap();
    for name in cluster.names("node") {
        let disk = cluster.process(&name).unwrap().disk.unwrap();
        OpenOptions::new().write(true).open(disk).unwrap().set_len(512 * MIB).unwrap();
        cluster.terminate(&name).unwrap();
        cluster.restart(&name).unwrap();
        cluster.wait_healthy(LIMIT).unwrap();
    }
    assert!(status(&cluster, "capacity_bytes").unwrap() > before + 3 * 240 * MIB);
    for at in (1..1600).map(|segment| segment * MIB / 4 + MIB).filter(|at| *at < 400 * MIB) {
        assert_eq!(client.write(at, &noise(at, 4096)), 0);
    }
    client.assert_holds(0, &noise(0, MIB));
    assert_replicas_agree(&cluster);
}

#[test]
fn a_clone_counts_what_it_reads_from_its_image_as_shared_even_once_that_is_deleted() {
    let cluster = crate::start();
    let fill = |name, mebibytes: u64| {
        let mut disk = crate::raw::Raw::open(&cluster.uri(0, name)).unwrap();
        assert_eq!(disk.write(0, &crate::noise(mebibytes, mebibytes * MIB)), 0);
    };
    cluster.create_volume("image", 16 * MIB).unwrap();
    fill("image", 8);
    cluster.run("snapshot create image@base").unwrap();
    cluster.run("volume clone image@base vm").unwrap();
    fill("image", 2);
    fill("vm", 1);
    for _ in 0..2 {
        let usage: serde_json::Value = cluster.json("volume usage vm").unwrap();
        assert_eq!([&usage["volume"]["own"], &usage["volume"]["shared"]], [MIB, 8 * MIB]);
        if cluster.run("volume info image").is_ok() {
            crate::eventually("the deletion", || cluster.run("volume delete image --yes").ok());
        }
    }
}
