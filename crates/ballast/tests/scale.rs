//! A reduced form of the scoreboard's `large-*`: the three incidents, one after another, on a cluster that has
//! grown from six nodes under load. It checks answers and verdicts, and leaves speed to the benchmark.

use std::time::Duration;

use ballast_verify::cluster::{Cluster, Injector, Options, output_of};
use serde_json::{Value, json};

const NODES: usize = 48;
const VOLUMES: usize = 60_000;
/// Only a hang reaches it.
const LIMIT: Duration = Duration::from_secs(180);

/// The bench fails if any request got an error, a wrong answer or none.
fn under_load(cluster: &Cluster, seconds: u32, steps: &[&str]) -> Value {
    let load = "--volumes 100 --size 16M --rate 1000 --healthy 2s --read-back --keep --json";
    let mut command = cluster.command(&format!("bench --overwrite {load} --duration {seconds}s"));
    command.args(steps.iter().flat_map(|step| ["--at", step]));
    let report: Value = serde_json::from_str(&output_of(&mut command).unwrap()).unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    report["cluster"].clone()
}

#[test]
fn a_cluster_grows_and_rides_out_the_three_incidents() {
    let options = Options::new(env!("CARGO_BIN_EXE_ballast"));
    let cluster = Options { nodes: 6, injector: Injector::BuiltIn, ..options }.start().unwrap();
    cluster.run(&format!("volume create idle --count {VOLUMES} --size 100G")).unwrap();

    let growth = under_load(&cluster, 25, &["0s ballast node add --disk-size 1G"; NODES - 6]);
    assert_eq!(growth["times_sidelined"], json!({}));
    cluster.find_processes().unwrap();
    cluster.wait_until("the groups to split", LIMIT, |status| status.groups.total == 2048).unwrap();

    let slow = under_load(&cluster, 8, &["0s disk node-1 slow 50 50 1", "6s disk node-1 heal"]);
    assert_eq!(slow["times_sidelined"], json!({"node-1": 1}));

    let drain = "0s ballast node drain node-4";
    let pause = under_load(&cluster, 12, &[drain, "0s pause node-3", "8s resume node-3"]);
    assert_eq!(pause["times_sidelined"], json!({}));

    cluster.run("config set rebuild-after 1s").unwrap();
    let death = under_load(&cluster, 15, &["0s kill node-2", "13s restart node-2"]);
    assert!(death["bytes_copied"].as_u64() > Some(0));
    assert_eq!(death["times_sidelined"], json!({}));
    assert_eq!(cluster.json::<Vec<Value>>("volume list").unwrap().len(), VOLUMES + 100);
}
