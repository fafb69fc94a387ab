//! Connections grow with the number of processes, and not with the number of pairs.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ballast_verify::cluster::{Cluster, Options};

use crate::{LIMIT, options, under_load};

/// The sockets that join two processes of which neither is a monitor.
fn links_on_the_data_path(cluster: &Cluster) -> usize {
    let as_listed = |name: String| {
        let host: Ipv4Addr = cluster.process(&name).unwrap().host.parse().unwrap();
        format!("{:08X}", u32::from_ne_bytes(host.octets()))
    };
    let names = [cluster.names("node"), cluster.names("gateway")].concat();
    let hosts: Vec<_> = names.into_iter().map(as_listed).collect();
    let is_ours = |end: &str| hosts.iter().any(|host| end.starts_with(host));
    let is_link = |line: &&str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, near, far, "01", ..] => is_ours(near) && is_ours(far),
        _ => false,
    };
    std::fs::read_to_string("/proc/thread-self/net/tcp").unwrap().lines().filter(is_link).count()
}

#[test]
fn gateways_and_nodes_keep_no_connection_even_if_a_key_needed_one() {
    let cluster = Options { nodes: 9, gateways: 3, ..options() }.start().unwrap();
    under_load(&cluster, 5, &["0s kill node-0".into(), "1s restart node-0".into()]);
    cluster.wait_healthy(LIMIT).unwrap();
    let deadline = Instant::now() + LIMIT;
    while links_on_the_data_path(&cluster) > 0 {
        assert!(Instant::now() < deadline, "a link was kept");
        std::thread::sleep(Duration::from_millis(100));
    }
}
