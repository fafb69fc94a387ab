//! Sparse disks that have filled the file system which they share.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use ballast_verify::cluster::{Cluster, Options, has_namespaces};

use crate::{MIB, eventually, io, options, sh};

/// A small file system, which lasts until its keeper's input is closed.
struct Pool {
    path: PathBuf,
    _keeper: Child,
}

impl Pool {
    fn new(at: &Path) -> Self {
        fs::create_dir(at).unwrap();
        let lines = "mount -t tmpfs -o size=200M none $0; echo; read -r _";
        let mut keeper = Command::new("unshare");
        keeper.args(["--mount", "sh", "-ec", lines]).arg(at);
        let mut keeper = keeper.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        assert_eq!(BufReader::new(keeper.stdout.take().unwrap()).lines().take(1).count(), 1);
        Self { path: format!("/proc/{}/root{}", keeper.id(), at.display()).into(), _keeper: keeper }
    }

    fn free_bytes(&self) -> u64 {
        let found = rustix::fs::statvfs(&self.path).unwrap();
        found.f_bavail * found.f_frsize
    }
}

/// One volume fills the pool, and is deleted while the nodes are up, or `is_down`.
fn deleting_makes_room(is_down: bool) {
    if !has_namespaces() {
        return crate::needs::skip("it needs namespaces");
    }
    let cluster = Options { nodes: 3, disk_size: 1024 * MIB, ..options() }.start().unwrap();
    let (nodes, pool) = (cluster.names("node"), Pool::new(&cluster.scratch("pool")));
    let each_node = |act: fn(&Cluster, &str) -> Result<(), _>| {
        nodes.iter().for_each(|node| act(&cluster, node).unwrap());
    };
    each_node(Cluster::kill);
    for node in &nodes {
        let disk = cluster.process(node).unwrap().disk.unwrap();
        let (old, new) = (disk.display(), pool.path.join(node).display().to_string());
        sh(&cluster, &format!("cp --sparse=always {old} {new}; ln -sf {new} {old}"));
    }
    each_node(Cluster::restart);
    let kept = cluster.create_volume("kept", 16 * MIB).unwrap();
    io(&kept, "write -P 7 0 4M");

    let hog = cluster.create_volume("hog", 256 * MIB).unwrap();
    let mut writer = Command::new("qemu-io");
    let mut writer = writer.args(["-f", "raw", "-c", "write 0 256M", &hog]).spawn().unwrap();
    let is_faulty = |node: &String| cluster.log(node).contains("the disk is faulty");
    let is_full = || pool.free_bytes() == 0 && nodes.iter().any(is_faulty);
    eventually("a full file system", || is_full().then_some(()));
    // The gateway keeps the volume for the writes that wait.
    writer.kill().unwrap();
    writer.wait().unwrap();

    if is_down {
        each_node(Cluster::kill);
    }
    let killed = Instant::now();
    eventually("the deletion", || match cluster.run("volume delete hog --yes") {
        Err(error) if is_down => error.to_string().contains("has been carried out").then_some(()),
        answer => answer.ok().map(drop),
    });
    assert!(killed.elapsed().as_secs() < 50, "it was left to TCP to find the writer dead");
    if is_down {
        each_node(Cluster::restart);
    }
    eventually("room", || (pool.free_bytes() > 100 * MIB).then_some(()));
    io(&kept, "read -P 7 0 4M");
    io(&kept, "write 4M 4M");
}

#[test]
fn deleting_a_volume_frees_the_file_system_that_sparse_disks_have_filled() {
    deleting_makes_room(false);
}

#[test]
fn so_does_deleting_it_while_the_nodes_are_down() {
    deleting_makes_room(true);
}

#[test]
fn a_monitor_whose_file_system_is_full_goes_on_taking_orders() {
    if !has_namespaces() {
        return crate::needs::skip("it needs namespaces");
    }
    let cluster = Options { nodes: 3, monitors: 1, ..options() }.start().unwrap();
    let (pool, path) =
        (Pool::new(&cluster.scratch("pool")), crate::config_of(&cluster, "monitor-0"));
    cluster.terminate("monitor-0").unwrap();
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let (old, new) =
        (path.with_file_name(config["state"].as_str().unwrap()), pool.path.join("state"));
    sh(&cluster, &format!("cp -r --sparse=always {old:?} {new:?}"));
    config["state"] = new.to_str().unwrap().into();
    fs::write(&path, config.to_string()).unwrap();
    cluster.restart("monitor-0").unwrap();
    eventually("the monitor", || cluster.create_volume("doomed", MIB).ok());
    for round in 0..20 {
        sh(&cluster, &format!("! cat /dev/zero >>{:?}", pool.path.join("filler")));
        let names =
            Vec::from_iter((0..100).map(|it| format!("a-volume-with-a-long-name-{round}-{it}")));
        cluster.run(&format!("volume create {} --size 1M", names.join(" "))).unwrap();
    }
    cluster.run("volume delete doomed --yes").unwrap();
}
