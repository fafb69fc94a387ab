//! A data centre's network changes under the cluster: new addresses, and a port without jumbo frames.

use std::fs;

use ballast_verify::cluster::{Cluster, Hook, has_namespaces};
use ballast_verify::nbd::Connection;

use crate::alerts::write_for_ever;
use crate::health::{DEGRADED, await_health};
use crate::{LIMIT, MIB, config_of, eventually, io, needs, refused, sh, start, twin};

/// Gives a monitor a new address in the files of `readers`, and returns it.
fn renumber(cluster: &Cluster, monitor: &str, readers: &[String]) -> String {
    let old = cluster.process(monitor).unwrap().host;
    let new = old.replace("127.1.0.", "127.1.7.");
    let files = readers.iter().map(|name| config_of(cluster, name));
    for file in files.chain([cluster.dir().join("client.toml")]) {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replace(&format!("{old}:"), &format!("{new}:"))).unwrap();
    }
    new
}

fn await_address(cluster: &Cluster, address: &str) {
    eventually(address, || cluster.run("monitor list").ok().filter(|it| it.contains(address)));
    cluster.wait_healthy(LIMIT).unwrap();
}

/// A new volume opens, and a dead node is dropped, only if gateway and nodes hear the monitors.
fn assert_all_follow(cluster: &Cluster) {
    let uri = cluster.create_volume("new", 32 * MIB).unwrap();
    eventually("an open", || Connection::<()>::open(&uri).ok());
    cluster.kill("node-0").unwrap();
    io(&uri, "write 0 32M");
    io(&cluster.uri(0, "old"), "read -P 5 0 32M");
}

#[test]
fn monitors_that_move_one_at_a_time_are_followed_though_no_other_daemon_s_file_is_corrected() {
    let cluster = start();
    io(&cluster.create_volume("old", 32 * MIB).unwrap(), "write -P 5 0 32M");
    for monitor in cluster.names("monitor") {
        cluster.terminate(&monitor).unwrap();
        let address = renumber(&cluster, &monitor, std::slice::from_ref(&monitor));
        cluster.restart(&monitor).unwrap();
        await_address(&cluster, &address);
        assert!(cluster.run(&format!("events {monitor}")).unwrap().contains("moved from"));
    }
    assert_all_follow(&cluster);
    // The first one's file has the old addresses of the others, which only its state corrects.
    cluster.strike(&cluster.names("monitor")).unwrap();
    cluster.names("monitor").iter().for_each(|monitor| cluster.restart(monitor).unwrap());
    eventually("a quorum", || cluster.status().ok());
}

#[test]
fn monitors_that_all_move_at_once_are_found_by_daemons_that_go_on_running() {
    let cluster = start();
    io(&cluster.create_volume("old", 32 * MIB).unwrap(), "write -P 5 0 32M");
    let monitors = cluster.names("monitor");
    cluster.strike(&monitors).unwrap();
    refused(&mut twin(&cluster, "monitor-0", "listen = '127.1.7.1:7400'"), "Give both the same");
    let addresses =
        Vec::from_iter(monitors.iter().map(|it| renumber(&cluster, it, &cluster.everyone())));
    monitors.iter().for_each(|monitor| cluster.restart(monitor).unwrap());
    addresses.iter().for_each(|address| await_address(&cluster, address));
    assert_all_follow(&cluster);
}

/// A cluster whose packets have up to 9,000 bytes, and travel one by one as on a wire.
pub fn with_jumbo_frames() -> Option<Cluster> {
    if !has_namespaces() {
        needs::skip("it needs a network of its own");
        return None;
    }
    let cluster = start();
    cluster.down().unwrap();
    sh(&cluster, "ip link set lo mtu 9000 gso_max_segs 1");
    cluster.up().unwrap();
    Some(cluster)
}

pub fn drop_long_packets(cluster: &Cluster, name: &str) {
    let (own, others) = (vec![name.to_owned()], cluster.others(name));
    for (from, to) in [(&own, &others), (&others, &own)] {
        cluster.filter(from, to, Hook::Input, "meta length > 1500 drop").unwrap();
    }
}

#[test]
fn a_node_and_a_gateway_behind_ports_that_drop_long_packets_serve_and_are_named() {
    let Some(cluster) = with_jumbo_frames() else { return };
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    for name in ["node-1", "gateway-0"] {
        cluster.terminate(name).unwrap();
        drop_long_packets(&cluster, name);
        cluster.restart(name).unwrap();
    }
    cluster.wait_healthy(LIMIT).unwrap();
    eventually("an open", || Connection::<()>::open(&uri).ok());
    io(&uri, "write -P 9 0 64M");
    io(&uri, "read -P 9 0 64M");

    let _guest = write_for_ever(&uri, 4);
    let words = eventually("both to be named", || {
        let words = await_health(&cluster, DEGRADED, &["narrow_path"]);
        (words.contains("at gateway gateway-0") && words.contains("at host host-1"))
            .then_some(words)
    });
    assert!(words.contains("MTU") && words.matches("host-").count() == 1, "{words}");
}

#[test]
fn flows_that_have_died_are_left_by_datagrams_and_by_links() {
    if !has_namespaces() {
        return needs::skip("it needs a network of its own");
    }
    let cluster = start();
    let uri = cluster.create_volume("disk", 32 * MIB).unwrap();
    io(&uri, "write -P 5 0 32M");
    let nodes = cluster.names("node");
    let ends = |options: &str| {
        let of = |node: &String| {
            let host = cluster.process(node).unwrap().host;
            let sockets = sh(&cluster, &format!("ss -Hn {options} src {host}"));
            let own =
                sockets.split_whitespace().filter_map(|it| it.strip_prefix(&format!("{host}:")));
            Vec::from_iter(own.map(|port| format!("{host} . {port}")))
        };
        Vec::from_iter(nodes.iter().flat_map(of))
    };
    let (listeners, links) = (ends("-tl").join(", "), ends("-t state established"));
    let between_nodes =
        format!("ip saddr . th sport {{ {listeners} }} ip daddr . th dport {{ {listeners} }} drop");
    cluster.filter(&nodes, &nodes, Hook::Input, &between_nodes).unwrap();
    let to_monitors = format!("ip saddr . th sport {{ {} }} drop", links.join(", "));
    cluster.filter(&nodes, &cluster.names("monitor"), Hook::Input, &to_monitors).unwrap();
    io(&uri, "write -P 6 0 32M");
    io(&uri, "read -P 6 0 32M");
    for node in &nodes {
        eventually("a new link", || cluster.log(node).contains("dialled afresh").then_some(()));
    }
    cluster.wait_healthy(LIMIT).unwrap();
}
