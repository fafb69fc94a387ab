//! While a guest's gateway is away, no order makes its volume's name lead to other data.

use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Options};

use crate::raw::Raw;
use crate::restart::boot;
use crate::{MIB, eventually, nvme, options, refused, start};

const REFUSAL: &str = "disk was in use when gateway-0 went away";

fn assert_awaited(cluster: &Cluster) {
    for order in ["volume rename disk retired", "snapshot rollback disk@old --yes"] {
        refused(&mut cluster.command(order), REFUSAL);
    }
}

fn with_nbd_guest() -> (Cluster, Raw) {
    let cluster = start();
    let mut guest = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    assert_eq!(guest.write(0, b"mine"), 0);
    (cluster, guest)
}

#[test]
fn an_nbd_guest_finds_its_own_data_after_its_gateway_was_stopped_or_killed() {
    let (cluster, mut guest) = with_nbd_guest();
    for end in [Cluster::terminate, Cluster::kill] {
        end(&cluster, "gateway-0").unwrap();
        assert_awaited(&cluster);
        cluster.restart("gateway-0").unwrap();
        guest = eventually("the volume", || Raw::open(&cluster.uri(0, "disk")).ok());
        guest.assert_holds(0, b"mine");
    }
    drop(guest);
    let is_open = || cluster.run("volume info disk").unwrap().contains("gateway-0");
    eventually("the volume to close", || (!is_open()).then_some(()));
    cluster.terminate("gateway-0").unwrap();
    cluster.run("snapshot rollback disk@old --yes").unwrap();
}

#[test]
fn an_nvme_host_is_awaited_and_its_deleted_volumes_name_is_not_reused_until_an_operator_says_so() {
    let cluster = start();
    let _queues = nvme::export(&cluster, MIB).open().unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    cluster.terminate("gateway-0").unwrap();
    assert_awaited(&cluster);
    cluster.run("volume delete disk --yes").unwrap();
    refused(&mut cluster.command("volume create disk --size 1M"), "volume forget-guests disk");
    cluster.run("volume forget-guests disk").unwrap();
    cluster.run("volume create disk --size 1M").unwrap();
}

#[test]
fn no_increment_is_imported_under_an_awaited_guest() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let (base, change) = (cluster.scratch("base"), cluster.scratch("change"));
    let (base, change) = (base.display(), change.display());
    let source = cluster.create_volume("source", MIB).unwrap();
    cluster.run("snapshot create source@1").unwrap();
    assert_eq!(Raw::open(&source).unwrap().write(0, b"other"), 0);
    for line in [
        "create source@2".into(),
        format!("export source@1 {base}"),
        format!("export source@2 {change} --from source@1"),
        format!("import {base} disk"),
    ] {
        cluster.run(&format!("snapshot {line}")).unwrap();
    }
    let _guest = Raw::open(&cluster.uri(1, "disk")).unwrap();
    cluster.terminate("gateway-1").unwrap();
    refused(&mut cluster.command(&format!("snapshot import {change} disk")), "went away");
}

#[test]
fn a_vhost_guest_is_awaited() {
    let (cluster, _machine) = boot();
    cluster.run("snapshot create disk@old").unwrap();
    cluster.terminate("gateway-0").unwrap();
    assert_awaited(&cluster);
}

/// QEMU reconnects only when its guest next makes a request.
#[test]
#[should_panic = "known issue clients-2b"]
fn an_nbd_guest_that_is_idle_for_long_after_a_restart_finds_its_own_data() {
    let (cluster, _guest) = with_nbd_guest();
    cluster.terminate("gateway-0").unwrap();
    cluster.restart("gateway-0").unwrap();
    let roll_back = |_| {
        thread::sleep(Duration::from_secs(1));
        cluster.run("snapshot rollback disk@old --yes").is_ok()
    };
    assert!(!(0..40).any(roll_back), "known issue clients-2b: it was rolled back under its guest");
}
