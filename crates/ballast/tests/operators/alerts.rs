//! Each alert fires in a real Prometheus for its own fault on real processes, and for no other fault.

use std::time::Duration;
use std::{fs, thread};

use ballast_runtime::trust::{Authority, Credential};
use ballast_verify::cluster::{Cluster, Injector, Options};

use crate::health::{hold_open, three_racks};
use crate::prometheus::{MINUTE, Prometheus, packaged};
use crate::space::{Filler, small};
use crate::{Background, LIMIT, MIB, eventually, io, old_copies, options, start};

/// Causes a fault, and sees that these alerts fire and that no other does.
#[track_caller]
fn assert_fires<T>(cluster: &Cluster, expected: &[&str], fault: impl FnOnce() -> T) {
    let prometheus = Prometheus::watch(cluster);
    let _fault = fault();
    for name in expected {
        prometheus.wait_for(&format!(r#"ALERTS{{alertname="{name}", alertstate="firing"}}"#));
    }
    // Long enough for any other rule's condition to be met. One that is then pending is waited out.
    thread::sleep(Duration::from_secs(5 * MINUTE));
    prometheus.wait_for(r#"absent(ALERTS{alertstate="pending"})"#);
    assert_eq!(Vec::from_iter(prometheus.fired()), expected);
}

fn with_injector(nodes: usize) -> Cluster {
    Options { nodes, injector: Injector::BuiltIn, ..options() }.start().unwrap()
}

#[test]
fn every_alert_has_a_fault_that_fires_it() {
    let rules = packaged("prometheus/alerts.yml");
    for name in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(include_str!("alerts.rs").contains(&format!("{name:?}")), "{name}");
    }
}

#[test]
fn a_dead_node_fires_only_its_own_alert() {
    let cluster = three_racks();
    assert_fires(&cluster, &["BallastNodeDown"], || cluster.kill("node-2").unwrap());
}

#[test]
fn a_dead_host_fires_one_alert_and_none_for_its_nodes() {
    let cluster = three_racks();
    assert_fires(&cluster, &["BallastHostDown"], || cluster.strike(&["node-2", "node-3"]).unwrap());
}

#[test]
fn a_dead_rack_fires_one_alert_and_none_for_its_hosts() {
    let cluster = three_racks();
    let rack = ["node-2", "node-3", "node-8", "node-9"];
    assert_fires(&cluster, &["BallastRackDown"], || cluster.strike(&rack).unwrap());
}

#[test]
fn a_host_in_maintenance_fires_no_alert() {
    let cluster = three_racks();
    assert_fires(&cluster, &[], || {
        eventually("maintenance", || cluster.run("maintenance begin host-1").ok());
        cluster.kill("node-2").unwrap();
    });
}

#[test]
fn two_dead_nodes_of_three_fire_the_alerts_for_one_copy_and_for_stalled_groups() {
    let cluster = small(3);
    let expected = ["BallastGroupsStalled", "BallastNodeDown", "BallastOneCopy"];
    assert_fires(&cluster, &expected, || cluster.strike(&["node-0", "node-1"]).unwrap());
}

#[test]
fn lost_blocks_fire_only_their_own_alert() {
    assert_fires(&old_copies::with_lost_blocks(), &["BallastLostBlocks"], || ());
}

#[test]
fn a_slow_disk_fires_only_its_own_alert() {
    let cluster = with_injector(6);
    let fault = || cluster.disk_fault("node-2", "slow 200 200 1").unwrap();
    assert_fires(&cluster, &["BallastSlowDisk"], fault);
}

#[test]
fn disks_that_are_all_slow_fire_only_the_alert_for_late_tenants() {
    let cluster = with_injector(3);
    cluster.run("config set isolation off").unwrap();
    let uri = cluster.create_volume("disk", 4 * MIB).unwrap();
    assert_fires(&cluster, &["BallastTenantsLate"], || {
        for node in cluster.names("node") {
            cluster.disk_fault(&node, "slow 300 300 1").unwrap();
        }
        write_for_ever(&uri, 4)
    });
}

#[test]
fn a_tenant_at_its_own_limit_fires_no_alert() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 4 * MIB).unwrap();
    cluster.run("volume limit disk --iops 20 --burst 0s").unwrap();
    assert_fires(&cluster, &[], || write_for_ever(&uri, 16));
}

#[test]
fn a_port_that_drops_long_packets_fires_only_its_own_alert() {
    let Some(cluster) = crate::network::with_jumbo_frames() else { return };
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    assert_fires(&cluster, &["BallastLongPacketsDropped"], || {
        crate::network::drop_long_packets(&cluster, "node-1");
        write_for_ever(&uri, 1)
    });
}

pub fn write_for_ever(uri: &str, depth: u32) -> Background {
    let line = format!("bench -f raw -w -c 1000000000 -d {depth} {uri}");
    Background::start(std::process::Command::new("qemu-img").args(line.split(' ')))
}

#[test]
fn a_rebuild_that_can_read_nothing_fires_only_the_alert_for_stuck_repair() {
    let cluster = with_injector(4);
    cluster.run("config set isolation off").unwrap();
    io(&cluster.create_volume("disk", 64 * MIB).unwrap(), "write 0 64M");
    // What was lately written could be copied from memory.
    cluster.down().and_then(|()| cluster.up()).unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    assert_fires(&cluster, &["BallastRepairStuck"], || {
        for node in cluster.names("node") {
            cluster.disk_fault(&node, "slow 600000 0 1").unwrap();
        }
        cluster.run("node drain node-0").unwrap();
    });
}

#[test]
fn a_dead_monitor_fires_only_its_own_alert() {
    let cluster = start();
    let leader = cluster.status().unwrap().leader().unwrap().to_owned();
    assert_fires(&cluster, &["BallastMonitorAbsent"], || cluster.kill(&leader).unwrap());
}

#[test]
fn a_lost_quorum_fires_only_its_own_alert() {
    let cluster = start();
    let fault = || cluster.strike(&["monitor-0", "monitor-1"]).unwrap();
    assert_fires(&cluster, &["BallastNoQuorum"], fault);
}

#[test]
fn a_dead_gateway_fires_only_its_own_alert() {
    let cluster = start();
    let _client = hold_open(&cluster);
    assert_fires(&cluster, &["BallastGatewaySilent"], || cluster.kill("gateway-0").unwrap());
}

#[test]
fn a_nearly_full_cluster_fires_only_its_own_alert() {
    let cluster = small(3);
    Filler::of(&cluster).fill_to(90);
    assert_fires(&cluster, &["BallastDiskNearlyFull"], || ());
}

#[test]
fn a_full_cluster_fires_only_its_own_alert() {
    let cluster = small(3);
    Filler::of(&cluster).fill();
    assert_fires(&cluster, &["BallastFull"], || ());
}

#[test]
fn too_little_room_to_lose_a_host_fires_only_its_own_alert() {
    let cluster = small(4);
    cluster.run("config set keep-room off").unwrap();
    Filler::of(&cluster).fill_to(73);
    assert_fires(&cluster, &["BallastNoRoomForLoss"], || ());
}

#[test]
fn a_credential_that_cannot_be_renewed_fires_only_its_own_alert() {
    let cluster = start();
    assert_fires(&cluster, &["BallastCredentialExpiring"], || {
        let [key, path] =
            ["authority.pem", "node-0.pem"].map(|it| cluster.dir().join("credentials").join(it));
        let authority = Authority::from_pem(&fs::read_to_string(&key).unwrap()).unwrap();
        fs::remove_file(key).unwrap();
        let holder = Credential::load(&path).unwrap().identity().clone();
        let short = authority.issue_to(&holder, Duration::from_secs(30 * 24 * 3600)).unwrap();
        ballast_daemon::files::replace_secret(&path, short.to_pem()).unwrap();
    });
}

#[test]
fn a_backup_that_is_not_followed_by_another_fires_only_its_own_alert() {
    let cluster = start();
    assert_fires(&cluster, &["BallastBackupOld"], || {
        cluster.create_volume("disk", MIB).unwrap();
        let store = cluster.scratch("store");
        cluster.run(&format!("backup create vm disk --no-key --to {}", store.display())).unwrap();
    });
}
