//! A sick disk and a greedy tenant, as an operator meets them.

use ballast_verify::cluster::{Injector, Options};
use serde_json::Value;

use crate::common::{LIMIT, eventually, options};

#[test]
fn a_slow_disk_is_sidelined_explained_and_readmitted() {
    let cluster = Options { nodes: 6, injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let explain = || cluster.json::<Value>("node explain node-2").unwrap();
    cluster.disk_fault("node-2", "slow 200 200 1").unwrap();
    let verdict =
        eventually("a verdict", || Some(explain()).filter(|it| it["seconds_to_return"].is_u64()));
    assert_eq!(verdict["node"]["state"], "sidelined");
    assert_eq!(verdict["offences"], 1);
    let events = cluster.run("events").unwrap();
    assert!(events.lines().any(|it| it.contains("sidelined") && it.contains("node-2")), "{events}");
    let words = cluster.run("node explain node-2").unwrap();
    assert!(words.contains("on probation") && words.contains("its peers"), "{words}");

    cluster.disk_fault("node-2", "heal").unwrap();
    eventually("the probation to end", || (explain()["node"]["state"] == "up").then_some(()));
    cluster.wait_healthy(LIMIT).unwrap();
}

#[test]
fn a_limit_set_while_a_volume_is_open_holds_it_back() {
    let cluster = options().start().unwrap();
    let arguments = ["--volumes", "1", "--peak", "--healthy", "1s", "--duration", "5s"];
    let mut bench = cluster.command("bench --json");
    bench.args(arguments).args(["--at", "0s ballast volume limit bench-0 --iops 50 --burst 0s"]);
    let report: Value = serde_json::from_slice(&bench.output().unwrap().stdout).unwrap();
    let last = report["timeline"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| it["start_s"].as_f64() >= Some(6.0));
    let requests: u64 = last.map(|it| it["all"]["count"].as_u64().unwrap()).sum();
    assert!((1..=150).contains(&requests), "{requests} requests in the last two seconds");
}

#[test]
fn the_demo_ends_with_a_verdict_and_a_plot() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = std::process::Command::new(crate::common::PROGRAM);
    demo.args(["demo", "--rate", "500", "--seconds", "5"]).current_dir(&folder);
    let printed = ballast_verify::cluster::output_of(&mut demo).unwrap();
    assert!(printed.contains("sidelined"), "{printed}");
    assert!(
        std::fs::read_to_string(folder.path().join("demo.svg")).unwrap().contains("isolation on")
    );
}
