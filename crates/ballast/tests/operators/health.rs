//! What `health` says, and its exit status, as parts of a cluster go and return.

use std::fs;

use ballast_verify::cluster::{Cluster, Options};
use ballast_verify::nbd::Connection;
use serde_json::Value;

use crate::{LIMIT, MIB, eventually, io, options, qemu_io, refused, start};

pub const HEALTHY: i32 = 0;
pub const FAILING: i32 = 1;
pub const DEGRADED: i32 = 3;

/// Each rack has two hosts of two nodes.
pub fn three_racks() -> Cluster {
    let up_args = ["--nodes-per-host", "2", "--racks", "3"].map(String::from).into();
    Options { nodes: 12, disk_size: 256 * MIB, up_args, ..options() }.start().unwrap()
}

/// A client of a new volume named `disk`.
pub fn hold_open(cluster: &Cluster) -> Connection<()> {
    Connection::open(&cluster.create_volume("disk", 16 * MIB).unwrap()).unwrap()
}

/// Waits for this exit status, with findings of just these kinds. Returns them as JSON.
#[track_caller]
pub fn await_health(cluster: &Cluster, status: i32, kinds: &[&str]) -> String {
    let mut last = Vec::new();
    eventually(&format!("{kinds:?}"), || {
        let output = cluster.command("health --json").output().unwrap();
        let findings: Vec<Value> = serde_json::from_slice(&output.stdout).ok()?;
        let found = Vec::from_iter(findings.iter().map(|it| it["kind"].clone()));
        if found != last {
            println!("{}: {findings:?}", output.status);
            last = found;
        }
        (output.status.code() == Some(status) && last == kinds)
            .then(|| Value::from(findings).to_string())
    })
}

#[test]
fn health_tells_degraded_from_failing_and_names_a_dead_host_or_rack_as_one() {
    let cluster = three_racks();
    await_health(&cluster, HEALTHY, &[]);
    cluster.kill("node-2").unwrap();
    assert!(await_health(&cluster, DEGRADED, &["node_down", "two_copies"]).contains("node-2"));
    cluster.kill("node-3").unwrap();
    let words = await_health(&cluster, DEGRADED, &["host_down", "two_copies"]);
    assert!(words.contains("host host-1 (all 2 nodes") && words.contains("is rebuilt"), "{words}");
    cluster.strike(&["node-8", "node-9"]).unwrap();
    let words = await_health(&cluster, DEGRADED, &["rack_down", "two_copies", "note"]);
    assert!(words.contains("rack rack-1 (all 4 nodes") && !words.contains("node-8"), "{words}");
    assert!(words.contains("it cannot be rebuilt: three copies need"), "{words}");
    cluster.kill("node-0").unwrap();
    cluster.strike(&["node-1", "node-6", "node-7"]).unwrap();
    let status = || cluster.command("health").output().unwrap().status.code();
    eventually("a failing cluster", || (status() == Some(FAILING)).then_some(()));
    assert_eq!(cluster.json::<Value>("status").unwrap()["health"], "failing");

    [0, 1, 2, 3, 6, 7, 8, 9].iter().for_each(|it| cluster.restart(&format!("node-{it}")).unwrap());
    cluster.wait_healthy(LIMIT).unwrap();
    await_health(&cluster, HEALTHY, &[]);
}

#[test]
fn a_revoked_gateway_says_so_and_one_command_takes_it_back() {
    let cluster = start();
    let (client, uri) = (hold_open(&cluster), cluster.uri(0, "disk"));
    let other = cluster.create_volume("other", 16 * MIB).unwrap();
    io(&uri, "write -P 1 0 16M");
    refused(&mut cluster.command("credential reinstate gateway-0"), "is not revoked");
    refused(&mut cluster.command("credential reinstate admin"), "no such node or gateway");

    cluster.run("credential revoke gateway-0").unwrap();
    let advice = "ballast credential reinstate gateway-0";
    eventually("its log", || cluster.log("gateway-0").contains(advice).then_some(()));
    refused(&mut qemu_io(&other, "read 0 4k"), advice);
    assert!(cluster.run("gateway list").unwrap().contains("revoked"));
    await_health(&cluster, HEALTHY, &["gateway_revoked"]);
    drop(client);

    cluster.run("credential reinstate gateway-0").unwrap();
    eventually("an open", || Connection::<()>::open(&other).ok());
    io(&other, "write -P 2 0 16M");
    io(&uri, "read -P 1 0 16M");
    await_health(&cluster, HEALTHY, &[]);
}

#[test]
fn joining_again_does_not_pass_for_taking_a_revoked_gateway_back() {
    let cluster = start();
    let folder = cluster.scratch("hv2");
    fs::create_dir(&folder).unwrap();
    let join = || {
        let token = cluster.run("token gateway").unwrap();
        cluster.command(&format!(
            "join {} --name hv2 --config-dir {}",
            token.trim(),
            folder.display()
        ))
    };
    assert!(join().status().unwrap().success());
    cluster.run("credential revoke hv2").unwrap();
    refused(&mut join(), "ballast credential reinstate hv2");
    cluster.run("credential reinstate hv2").unwrap();
    assert!(join().status().unwrap().success());
}
