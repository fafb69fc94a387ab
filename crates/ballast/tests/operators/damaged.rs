//! A node that cannot read its own index writes nothing while its copy may be the last.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use ballast_store::Config;
use ballast_store::testing::areas;
use ballast_verify::cluster::{Cluster, Options};

use crate::{LIMIT, eventually, io, options};

/// A second call undoes the first.
fn invert_index(cluster: &Cluster) {
    let disk =
        File::options().read(true).write(true).open(cluster.storage("node-0").unwrap()).unwrap();
    let size = disk.metadata().unwrap().len();
    let (start, mut bytes) = (areas(size, &Config::for_disk(size)).image, vec![0; 256 << 10]);
    disk.read_exact_at(&mut bytes, start).unwrap();
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
    disk.write_all_at(&bytes, start).unwrap();
}

fn with_a_last_copy_that_seems_damaged() -> Cluster {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    cluster.create_volume("disk", 64 << 20).unwrap();
    io(&cluster.uri(0, "disk"), "write -P 7 0 64M");
    std::thread::sleep(Duration::from_secs(2));
    let nodes = cluster.names("node");
    cluster.strike(&nodes).unwrap();
    nodes.iter().for_each(|node| cluster.kill(node).unwrap());
    nodes[1..].iter().for_each(|node| cluster.wipe(node).unwrap());
    invert_index(&cluster);
    nodes.iter().for_each(|node| cluster.restart(node).unwrap());
    eventually("the warning", || {
        cluster.run("status").ok().filter(|it| it.contains("node-0 cannot read"))
    });
    cluster
}

#[test]
fn it_loses_nothing_if_its_disk_reads_rightly_again_much_later() {
    let cluster = with_a_last_copy_that_seems_damaged();
    invert_index(&cluster);
    cluster.wait_healthy(LIMIT).unwrap();
    io(&cluster.uri(0, "disk"), "read -P 7 0 64M");
}

#[test]
fn an_operator_can_have_it_go_on_with_what_it_can_read() {
    let cluster = with_a_last_copy_that_seems_damaged();
    eventually("the order", || cluster.run("node declare-lost node-0 --yes").ok());
    eventually("its return", || cluster.status().ok().filter(|it| it.is("node-0", "up")));
}
