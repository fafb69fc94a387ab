//! Metrics, alerts and the dashboard, with a real Prometheus and a real browser.

use std::process::Command;

use ballast_verify::cluster::{Cluster, output_of};
use serde_json::Value;

use crate::prometheus::{Prometheus, packaged};
use crate::{Background, LIMIT, REPOSITORY, eventually, path_of, sh, start};

fn load(cluster: &Cluster) -> Background {
    let load = Background::start(
        &mut cluster.command("bench --volumes 2 --size 32M --rate 300 --duration 10min"),
    );
    eventually("traffic", || cluster.run("top").unwrap().contains("bench-1").then_some(()));
    load
}

#[test]
fn the_alert_rules_pass_their_tests() {
    let tests = format!("{REPOSITORY}/packaging/prometheus/alerts.test.yml");
    output_of(Command::new("promtool").args(["test", "rules", &tests])).unwrap();
}

#[test]
fn prometheus_scrapes_every_daemon_and_finds_all_that_alerts_and_panels_ask_for() {
    let cluster = start();
    let _load = load(&cluster);
    cluster.create_volume("saved", 1 << 20).unwrap();
    let store = cluster.scratch("store");
    cluster.run(&format!("backup create vm saved --no-key --to {}", store.display())).unwrap();
    let urls: Vec<_> =
        cluster.everyone().iter().map(|name| path_of(&cluster, name, "metrics")).collect();
    for url in &urls {
        sh(
            &cluster,
            &format!("set -o pipefail; curl -sf --noproxy '*' {url} | promtool check metrics"),
        );
    }
    let prometheus = Prometheus::watch(&cluster);
    let grafana: Value = packaged("grafana/ballast.json").parse().unwrap();
    let panels = grafana["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        prometheus.wait_for(&query);
    }
    cluster.kill("node-2").unwrap();
    prometheus.wait_for(r#"ballast_node_out_seconds{node="node-2", state="down"}"#);
    let alerts = packaged("prometheus/alerts.yml");
    let words = alerts.split(|c: char| !c.is_alphanumeric() && c != '_');
    for metric in words.filter(|word| word.starts_with("ballast_")) {
        prometheus.wait_for(metric);
    }
}

#[test]
fn the_dashboard_shows_an_incident_in_a_browser() {
    let cluster = start();
    let _load = load(&cluster);
    let url = path_of(&cluster, "monitor-1", "dashboard");
    let shows = |page: &str, parts: &[&str]| {
        let browse = format!(
            "chromium --headless --no-sandbox --disable-gpu --no-proxy-server --user-data-dir=browser \
             --virtual-time-budget=500 --dump-dom '{url}/#/{page}'"
        );
        eventually(&format!("{parts:?}"), || {
            Some(sh(&cluster, &browse)).filter(|page| parts.iter().all(|part| page.contains(part)))
        })
    };
    let page = shows("", &["Healthy", "class=\"series\"", "#/volume/bench-0", "cell up heat"]);
    assert_eq!(page.matches("class=\"cell up").count(), 4);

    cluster.run("node sideline node-1").unwrap();
    cluster.wait_until("the order", LIMIT, |it| it.is("node-1", "sidelined")).unwrap();
    shows("", &["Sidelined: node-1", "class=\"event sidelined\"", "node-1 on host-1: sidelined"]);
    shows("node/node-1", &["node-1: sidelined for", "Median peer"]);
    shows("volume/bench-0", &["Volume bench-0", "gateway-0", "32 MiB"]);
    cluster.run("volume limit bench-0 --iops 20 --burst 0s").unwrap();
    shows("volume/bench-0", &["Slow spells", "its own limit", ">longest</text>"]);
    cluster.run("volume limit bench-0 --iops 0").unwrap();
    shows("", &["monitors voting", "Bytes a second", ">capacity</text>", "to 2 ms"]);
    shows("volumes", &["#/volume/bench-1", "32 MiB"]);
    shows("hosts", &["#/host/host-1", "0 of 1"]);
    shows(
        "host/host-1",
        &["#/node/node-1", cluster.process("node-1").unwrap().disk.unwrap().to_str().unwrap()],
    );
    shows("monitors", &["monitor-2", "leader"]);
    shows("gateways", &["gateway-0", env!("CARGO_PKG_VERSION")]);
    shows("node/%3Cimg%20src=x%3E", &["no node named &lt;img"]);
}
