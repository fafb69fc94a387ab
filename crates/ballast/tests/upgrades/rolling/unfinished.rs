//! A host that gets this release too early, while a cluster of 0.4 still uses format 8.

use std::path::Path;

use ballast_verify::scenario::Clients;

use super::{format_on_disk, hosts_of, start};
use crate::common::{LIMIT, PROGRAM, eventually};
use crate::earlier;

#[test]
fn a_host_that_is_upgraded_before_the_last_upgrade_is_finished_says_why_and_can_go_back() {
    let last = earlier::release("0.4");
    let cluster = start(&earlier::release("0.3"));
    let hosts = hosts_of(&cluster);
    let clients = Clients::start(&cluster, &cluster.gateways(), "", false, 1).unwrap();
    hosts.iter().for_each(|host| host.change_to(&last));

    let early = [hosts[0].daemons("monitor"), hosts[0].daemons("node")].concat();
    hosts[0].install(Path::new(PROGRAM));
    early.iter().for_each(|name| cluster.restart(name).unwrap());
    _ = cluster.reload("gateway-0");
    for name in early.iter().map(String::as_str).chain(["gateway-0"]) {
        let says_why = || cluster.log(name).contains("needs one stop");
        eventually(&format!("{name} to say why"), || says_why().then_some(()));
    }
    // With one of the others away, it could be elected only by the last.
    cluster.kill("monitor-1").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.restart("monitor-1").unwrap();
    clients.serves("beside the early host").unwrap();

    hosts[0].install(&last);
    early.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_healthy(LIMIT).unwrap();
    assert_eq!(cluster.json::<serde_json::Value>("status").unwrap()["format"], 8);
    assert!(cluster.names("node").iter().all(|node| format_on_disk(&cluster, node) == 8));
    clients.audit("after going back").unwrap();
}
