//! Every disk forgets a write in a power cut, and the gateway that made it is reloaded or killed.

use ballast_verify::cluster::{Cluster, Options};

use crate::raw::Raw;
use crate::reload::reload;
use crate::{MIB, eventually, noise, options};

/// The `bystanders` have no copy of the write's group, and keep their power.
fn forget_a_write_and(replace_gateway: fn(&Cluster), bystanders: usize) {
    let cluster = Options { nodes: 3 + bystanders, ..options() }.start().unwrap();
    let mut client = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
    assert_eq!(client.write(0, &noise(1, 4096)), 0);
    let (monitors, members) = (cluster.names("monitor"), cluster.acting("disk", 0).unwrap());
    // So that no heartbeat tells of the write.
    monitors.iter().for_each(|name| cluster.power_off(name).unwrap());
    members.iter().for_each(|name| cluster.pause(name).unwrap());
    let disks: Vec<_> = members.iter().map(|name| cluster.back_up(name).unwrap()).collect();
    members.iter().for_each(|name| cluster.resume(name).unwrap());
    assert_eq!(client.write(0, &noise(2, 4096)), 0);
    members.iter().for_each(|name| cluster.power_off(name).unwrap());
    disks.iter().for_each(|disk| disk.restore().unwrap());

    drop(client);
    monitors.iter().for_each(|name| cluster.restart(name).unwrap());
    eventually("a quorum", || cluster.status().ok());
    replace_gateway(&cluster);
    members.iter().for_each(|name| cluster.restart(name).unwrap());
    let is_noticed = || cluster.status().is_ok_and(|status| !status.salvageable.is_empty());
    eventually("the loss to be noticed", || is_noticed().then_some(()));
}

#[test]
fn a_gateways_proofs_outlive_its_process() {
    forget_a_write_and(|cluster| cluster.restart("gateway-0").unwrap(), 0);
}

/// A gateway reloads only once nodes have vouched for the monitors.
#[test]
fn and_its_reload() {
    forget_a_write_and(reload, 2);
}

#[test]
fn and_a_reload_that_is_refused_because_every_node_is_down() {
    let try_to_reload = |cluster: &Cluster| {
        cluster.reload("gateway-0").unwrap();
        let is_refused = || cluster.log("gateway-0").contains("nodes of two failure domains");
        eventually("the refusal", || is_refused().then_some(()));
    };
    forget_a_write_and(try_to_reload, 0);
}

#[test]
fn they_stop_no_cluster_that_is_put_back_to_a_copy_from_before_the_gateway_started() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let export = cluster.create_volume("disk", MIB).unwrap();
    let open = || eventually("the volume to open", || Raw::open(&export).ok());
    let daemons = [cluster.names("monitor"), cluster.names("node")].concat();
    let stop = || {
        cluster.kill("gateway-0").unwrap();
        daemons.iter().for_each(|name| cluster.power_off(name).unwrap());
    };
    let start = || {
        daemons.iter().for_each(|name| cluster.restart(name).unwrap());
        eventually("a quorum", || cluster.status().ok());
        cluster.restart("gateway-0").unwrap();
    };
    assert_eq!(open().write(0, &noise(1, 4096)), 0);
    stop();
    let copies: Vec<_> = daemons.iter().map(|name| cluster.back_up(name).unwrap()).collect();
    start();
    assert_eq!(open().write(0, &noise(2, 4096)), 0);
    stop();
    copies.iter().for_each(|copy| copy.restore().unwrap());
    start();
    open().assert_holds(0, &noise(1, 4096));
}
