//! Nodes and machines are known through mistakes and changes of name and address.

use std::fs;
use std::process::Command;

use crate::needs::skip;
use crate::{LIMIT, MIB, PROGRAM, config_of, io, is_root, refused, sh, start, twin};

#[test]
fn a_twin_is_rejected_before_it_writes_to_its_disk_and_the_node_can_still_move() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 32 * MIB).unwrap();
    io(&uri, "write -P 1 0 32M");
    let own = cluster.process("node-1").unwrap().host;
    sh(&cluster, "truncate -s 256M twin.disk");
    for _ in 0..3 {
        let changes = "listen = '127.2.9.9:7400'\ndisk = 'twin.disk'";
        refused(&mut twin(&cluster, "node-1", changes), &format!("is already serving at {own}"));
        io(&uri, "read -P 1 0 32M");
    }
    sh(&cluster, "cmp -n 256M twin.disk /dev/zero");
    assert!(cluster.run("status").unwrap().contains("started as node-1, at 127.2.9.9:7400"));
    let events = cluster.run("events").unwrap();
    let boots = events.lines().filter(|it| it.contains("booted") && it.contains("node-1"));
    assert_eq!(boots.count(), 1, "{events}");

    cluster.kill("node-1").unwrap();
    let config = config_of(&cluster, "node-1");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace(&own, "127.2.9.8")).unwrap();
    cluster.restart("node-1").unwrap();
    io(&uri, "write -P 2 0 32M");
    crate::eventually("the move", || {
        cluster.run("status --json").ok().filter(|it| it.contains("\"127.2.9.8:"))
    });
    cluster.wait_healthy(LIMIT).unwrap();
}

#[test]
fn a_renamed_machine_is_one_failure_domain_and_keeps_its_one_gateway() {
    run_on_machines(include_str!("renamed.sh"));
}

#[test]
fn machines_with_one_address_behind_nat_stay_apart_and_one_with_two_addresses_stays_one() {
    run_on_machines(include_str!("addresses.sh"));
}

fn run_on_machines(text: &str) {
    if !is_root() {
        return skip("making network namespaces needs root");
    }
    let dir = tempfile::tempdir().unwrap();
    let mut script = Command::new("unshare");
    script.args("--net --pid --mount-proc --fork --kill-child bash -exc".split(' '));
    script.arg(text).env("PROGRAM", PROGRAM).current_dir(&dir);
    assert!(script.status().unwrap().success());
}
