//! A cluster whose daemons are spread over three relays, which fail under load.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use ballast_verify::cluster::{Cluster, Options};

use crate::{Background, LIMIT, PROGRAM, options, under_load};

/// Deals the nodes, and then the gateways, out among three relays.
pub fn add_relays(cluster: &Cluster) -> [Background; 3] {
    let free = |ip| TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
    let addresses = ["127.9.1.1", "127.9.1.2", "127.9.1.3"].map(free);
    let relays = [0, 1, 2].map(|host| {
        let config = cluster.scratch(&format!("relay-{host}.toml"));
        fs::write(
            &config,
            format!("listen = '{}'\nlog.file = 'relay-{host}.log'", addresses[host]),
        )
        .unwrap();
        Background::start(Command::new(PROGRAM).args(["daemon", "relay"]).arg(config))
    });
    let daemons = [cluster.names("node"), cluster.names("gateway")].concat();
    for (name, relay) in daemons.into_iter().zip(addresses.iter().cycle()) {
        let config = cluster.dir().join(format!("config/{name}.toml"));
        fs::write(&config, format!("relay = '{relay}'\n{}", fs::read_to_string(&config).unwrap()))
            .unwrap();
        cluster.kill(&name).unwrap();
        cluster.restart(&name).unwrap();
        cluster.wait_healthy(LIMIT).unwrap();
    }
    relays
}

#[test]
fn relays_that_pause_and_die_cost_no_answer() {
    let cluster = Options { nodes: 5, ..options() }.start().unwrap();
    let mut relays = add_relays(&cluster);
    let signal =
        |at: u32, name: &str, host: usize| format!("{at}s sh kill -{name} {}", relays[host].0.id());
    let nodes = ["2s kill node-0", "5s restart node-0"].map(str::to_owned);
    let steps =
        [signal(1, "STOP", 2), signal(3, "CONT", 2), signal(4, "STOP", 1), signal(6, "KILL", 1)];
    under_load(&cluster, 8, &[&steps[..], &nodes].concat());
    cluster.wait_healthy(LIMIT).unwrap();
    assert_eq!(cluster.scrub().unwrap().corrupt, 0);

    assert!(relays[2].stop());
    let log = fs::read_to_string(cluster.scratch("relay-2.log")).unwrap();
    assert!(log.contains("passed=") && !log.contains("passed=0"), "{log}");
}
