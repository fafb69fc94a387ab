//! An operator's mistake gets a clear error, and harms neither the cluster nor anyone's data.

use std::fs;
use std::process::Command;
use std::time::Duration;

use ballast_map::ClusterId;
use ballast_runtime::trust::{Authority, Role};

use crate::raw::Raw;
use crate::{
    LIMIT, MIB, PROGRAM, assert_replicas_agree, eventually, noise, refused, sh, start, twin,
};

#[test]
fn a_port_or_a_disk_in_use_stops_the_newcomer_and_not_its_owner() {
    let cluster = start();
    let mut client = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    let data = noise(1, 16 * MIB);
    assert_eq!(client.write(0, &data), 0);

    refused(&mut twin(&cluster, "gateway-0", ""), "in use");
    refused(&mut twin(&cluster, "monitor-0", "state = 'other-state'"), "in use");
    refused(&mut twin(&cluster, "node-0", "listen = '127.0.0.1:7001'"), "in use");
    refused(Command::new(PROGRAM).arg("up").arg("--dir").arg(cluster.dir()), "already running");
    refused(Command::new(PROGRAM).arg("up").arg("--dir").arg(cluster.scratch("second")), "in use");

    assert_eq!(client.write(16 * MIB, &data), 0);
    client.assert_holds(0, &data);
    assert_replicas_agree(&cluster);
}

#[test]
fn a_disk_with_foreign_data_or_another_clusters_is_formatted_only_by_force() {
    let cluster = start();
    cluster.down().unwrap();
    sh(&cluster, "truncate -s 1G a b ext4; mke2fs -q -t ext4 ext4");
    let up = |disk: &str| {
        let mut command = Command::new("timeout");
        command.args([&LIMIT.as_secs().to_string(), PROGRAM, "up", "--sparse", "--dir"]);
        command.arg(format!("with-{disk}")).args(["--disk", "a", "--disk", "b", "--disk", disk]);
        command.current_dir(cluster.scratch(""));
        command
    };
    let ours = cluster.process("node-0").unwrap().disk.unwrap();
    sh(&cluster, &format!("cp --sparse=always {} theirs", ours.display()));
    for disk in ["ext4", "theirs"] {
        sh(&cluster, &format!("rm a b; truncate -s 1G a b; cp --sparse=always {disk} before"));
        refused(&mut up(disk), "--force");
        sh(&cluster, &format!("cmp {disk} before"));
    }

    let mut forced = up("theirs").arg("--force").spawn().unwrap();
    eventually("a cluster", || cluster.scratch("with-theirs/cluster.json").exists().then_some(()));
    sh(&cluster, &format!("kill -INT {}", forced.id()));
    forced.wait().unwrap();
}

#[test]
fn a_node_must_listen_where_others_can_dial_it() {
    refused(&mut twin(&start(), "node-0", "listen = '0.0.0.0:7001'"), "dial");
}

#[test]
fn too_few_failure_domains_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    for shape in ["--nodes 2", "--nodes 6 --racks 2"] {
        let mut up = Command::new(PROGRAM);
        refused(up.arg("up").arg("--dir").arg(dir.path()).args(shape.split(' ')), "failure domain");
    }
}

#[test]
fn a_certificate_from_another_cluster_or_for_another_role_gets_nowhere() {
    let cluster = start();
    let mut client = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    let stranger = Authority::generate(ClusterId(1)).unwrap();
    for (role, name) in [(Role::Admin, "admin"), (Role::Gateway, "gateway-0")] {
        let credential = stranger.issue(role, 0, name, Duration::from_secs(3600)).unwrap();
        fs::write(cluster.scratch(name), credential.to_pem()).unwrap();
    }
    let mut delete = cluster.command("volume delete disk --yes --credential");
    refused(delete.arg(cluster.scratch("admin")), "certificate");

    let a_node = cluster.dir().join("credentials/node-0.pem");
    let changes = format!("credential = {a_node:?}\nnbd = '127.0.0.1:7002'");
    refused(&mut twin(&cluster, "gateway-0", &changes), "not of a gateway");

    let changes = "credential = 'gateway-0'\nnbd = '127.0.0.1:7002'\nlog.file = 'impostor.log'";
    let mut impostor = twin(&cluster, "gateway-0", changes).spawn().unwrap();
    eventually("a complaint", || {
        fs::read_to_string(cluster.scratch("impostor.log"))
            .ok()
            .filter(|log| log.contains("certificate"))
    });
    assert!(Raw::open("nbd://127.0.0.1:7002/disk").is_err());
    sh(&cluster, &format!("kill {}", impostor.id()));
    impostor.wait().unwrap();
    assert_eq!(client.write(0, b"still ours"), 0);
}
