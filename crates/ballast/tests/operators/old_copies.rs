//! A block whose checksum every member has lost, from the first error to `volume accept-old`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use ballast_store::Config;
use ballast_store::testing::areas;
use ballast_verify::cluster::{Cluster, Options};

use crate::{MIB, eventually, io, options, qemu_io, refused};

/// The first 256 KiB of the volume `disk` are lost, and node-2 has an old copy of them.
pub fn with_lost_blocks() -> Cluster {
    let cluster = Options { nodes: 3, disk_size: 256 * MIB, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 4 * MIB).unwrap();
    io(&uri, "write -P 1 0 256k");
    // This tells node-2 that the first write is committed.
    io(&uri, "write -P 1 1M 4k");
    cluster.kill("node-2").unwrap();
    io(&uri, "write -P 2 0 256k");
    // An idle node checkpoints, which puts the checksums in their page.
    sleep(Duration::from_secs(3));
    for node in ["node-0", "node-1"] {
        cluster.kill(node).unwrap();
        let path = cluster.process(node).unwrap().disk.unwrap();
        let disk = File::options().write(true).open(path).unwrap();
        let size = disk.metadata().unwrap().len();
        let areas = areas(size, &Config::for_disk(size));
        let pages_and_twins = vec![0xa5; (areas.data - areas.pages).try_into().unwrap()];
        disk.write_all_at(&pages_and_twins, areas.pages).unwrap();
    }
    ["node-0", "node-1", "node-2"].into_iter().for_each(|node| cluster.restart(node).unwrap());
    refused(&mut qemu_io(&uri, "read 0 256k"), "");
    cluster
}

#[test]
fn an_operator_accepts_old_copies_of_blocks_that_have_lost_their_checksums() {
    let cluster = with_lost_blocks();
    let uri = cluster.uri(0, "disk");
    let status = || String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
    eventually("the advice", || status().contains("ballast volume accept-old").then_some(()));
    io(&uri, "write -P 3 8k 4k");

    refused(&mut cluster.command("volume accept-old disk 0"), "The bytes may be old");
    refused(&mut cluster.command("volume accept-old disk 512 --yes"), "whole blocks");
    refused(&mut qemu_io(&uri, "read 0 4k"), "");
    let accept = |words| cluster.run(&format!("volume accept-old disk {words} --yes")).unwrap();
    assert!(accept("0").contains("an old copy of 1 block"));
    io(&uri, "read -P 1 0 4k");
    refused(&mut qemu_io(&uri, "read 4k 4k"), "");
    assert!(accept("0 --length 4M").contains("an old copy of 62 blocks"));
    assert!(accept("0").contains("No block of disk is lost there"));
    ["read -P 1 0 8k", "read -P 3 8k 4k", "read -P 1 12k 244k"]
        .into_iter()
        .for_each(|line| io(&uri, line));
    eventually("the end of the advice", || (!status().contains("No good copy")).then_some(()));
    assert!(cluster.run("events").unwrap().contains("accept old copies"));
}
