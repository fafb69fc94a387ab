//! `volume explain` names each cause of a slow spell, on real processes with that fault.

use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use ballast_verify::cluster::{Cluster, Injector, Options};
use serde_json::{Value, json};

use crate::{Background, MIB, eventually, io, options, path_of, refused, sh};

/// A cluster with a volume named `vm`, which has been written.
fn with_volume(nodes: usize) -> Cluster {
    let options = Options { nodes, gateways: 2, injector: Injector::BuiltIn, ..options() };
    let cluster = options.start().unwrap();
    io(&cluster.create_volume("vm", 64 * MIB).unwrap(), "write 0 64M");
    cluster
}

fn fio(uri: &str, arguments: &str) -> Background {
    let line = format!(
        "--name=j --thread --ioengine=nbd --uri={uri} --time_based --runtime=600 {arguments}"
    );
    Background::start(Command::new("fio").args(line.split(' ')))
}

/// A light, mixed load on `vm`. Returns once it shows.
fn quiet_guest(cluster: &Cluster) -> Background {
    let guest = fio(&cluster.uri(0, "vm"), "--rw=randrw --iodepth=2 --rate_iops=50");
    next_samples(cluster, 2);
    guest
}

fn explain(cluster: &Cluster) -> Vec<Value> {
    cluster.json("volume explain vm").unwrap()
}

/// Waits for so many samples that begin after now.
fn next_samples(cluster: &Cluster, count: usize) -> Vec<Value> {
    let now = u64::try_from(UNIX_EPOCH.elapsed().unwrap().as_millis()).unwrap();
    eventually("samples", || {
        sleep(Duration::from_millis(500));
        let mut samples = explain(cluster);
        samples.retain(|sample| sample["unix_ms"].as_u64() > Some(now));
        (samples.len() >= count).then_some(samples)
    })
}

fn blame(sample: &Value) -> Value {
    json!([sample["cause"], sample["culprit"]])
}

/// Three quarters of the next seconds have this cause and culprit. A busy test machine adds its own.
#[track_caller]
fn assert_blames(cluster: &Cluster, expected: &Value) {
    let samples = next_samples(cluster, 8);
    let right = samples.iter().filter(|sample| blame(sample) == *expected).count();
    let printed = cluster.run("volume explain vm --at 0s").unwrap();
    println!("{right} of {}\n{printed}", samples.len());
    assert!(4 * right >= 3 * samples.len(), "expected {expected}");
}

/// The sample with the longest request, which has taken over a second, has this cause.
#[track_caller]
fn assert_longest_wait_was(cluster: &Cluster, cause: &str) -> Value {
    let longest = eventually("a long wait", || {
        let mut samples = explain(cluster).into_iter();
        samples.find(|sample| sample["max_ms"].as_f64() > Some(1500.0))
    });
    println!("{}", cluster.run("volume explain vm").unwrap());
    assert_eq!(longest["cause"], cause, "{longest}");
    longest
}

fn for_all_disks(cluster: &Cluster, fault: &str) {
    cluster.names("node").iter().for_each(|node| cluster.disk_fault(node, fault).unwrap());
}

#[test]
fn a_volume_at_its_limit_is_told_so_and_does_not_spoil_the_cluster_s_p99() {
    let cluster = with_volume(4);
    cluster.run("volume limit vm --iops 20 --burst 0s").unwrap();
    let _guest = fio(&cluster.uri(0, "vm"), "--rw=randwrite --iodepth=16");
    assert_blames(&cluster, &json!(["limit", null]));
    assert!(explain(&cluster).last().unwrap()["p99_ms"].as_f64() > Some(700.0));
    let top: Value = cluster.json("top").unwrap();
    assert!(top["now"]["p50_us"].as_u64().unwrap() < 100_000, "{}", top["now"]);
    assert!(top["volumes"][0]["limited_us"].as_u64() > Some(600_000), "{}", top["volumes"]);
    let metrics = format!("curl -s --noproxy '*' {}", path_of(&cluster, "gateway-0", "metrics"));
    sh(&cluster, &format!("{metrics} | grep 'volume_limit_wait_seconds_total.*vm.* [1-9]'"));
}

#[test]
fn a_slow_disk_is_named_whether_it_is_a_write_s_primary_or_its_backup() {
    let cluster = with_volume(4);
    cluster.run("config set isolation off").unwrap();
    let _guest = fio(&cluster.uri(0, "vm"), "--rw=randwrite --iodepth=4");
    cluster.disk_fault("node-2", "slow 100 100 1").unwrap();
    assert_blames(&cluster, &json!(["node", "node-2"]));
}

#[test]
fn a_neighbour_that_floods_the_disks_is_named() {
    let cluster = with_volume(3);
    let noisy = cluster.create_volume("noisy", 64 * MIB).unwrap();
    io(&noisy, "write 0 64M");
    let _guest = quiet_guest(&cluster);
    for_all_disks(&cluster, "limit 8 400");
    let _flood = fio(&noisy, "--rw=randrw --bs=256k --iodepth=64");
    assert_blames(&cluster, &json!(["neighbour", "noisy"]));
    for_all_disks(&cluster, "limit 0 0");
}

#[test]
fn repair_that_keeps_weak_disks_busy_is_named() {
    let cluster = with_volume(4);
    io(&cluster.create_volume("bulk", 384 * MIB).unwrap(), "write 0 384M");
    cluster.run("config set isolation off").unwrap();
    let _guest = fio(&cluster.uri(0, "vm"), "--rw=randrw --rate_iops=5");
    for_all_disks(&cluster, "limit 4 200");
    for_all_disks(&cluster, "slow 10 10 1");
    cluster.run("config set rebuild-after 1s").unwrap();
    cluster.kill("node-3").unwrap();
    cluster.wait_until("the rebuild", crate::LIMIT, |it| it.groups.moving > 0).unwrap();
    next_samples(&cluster, 2);
    assert_blames(&cluster, &json!(["repair", null]));
}

#[test]
fn a_wait_for_a_group_with_one_copy_is_called_a_stall() {
    let cluster = with_volume(3);
    let _guest = quiet_guest(&cluster);
    cluster.strike(&["node-1", "node-2"]).unwrap();
    sleep(Duration::from_secs(4));
    cluster.restart("node-1").unwrap();
    assert_eq!(assert_longest_wait_was(&cluster, "stalled")["culprit"], "node-2");
}

#[test]
fn a_gateway_that_stood_still_blames_itself() {
    let cluster = with_volume(3);
    cluster.run("config set isolation off").unwrap();
    // So that some request is sure to be under way. One that is still in its guest's socket is not seen.
    for_all_disks(&cluster, "slow 20 20 1");
    let _guest = fio(&cluster.uri(0, "vm"), "--rw=randwrite --iodepth=8");
    next_samples(&cluster, 1);
    cluster.pause("gateway-0").unwrap();
    sleep(Duration::from_secs(2));
    cluster.resume("gateway-0").unwrap();
    assert_longest_wait_was(&cluster, "gateway");
}

#[test]
fn time_that_was_lost_on_the_network_is_called_unknown() {
    if !ballast_verify::cluster::has_namespaces() {
        return crate::needs::skip("it cuts links");
    }
    let cluster = with_volume(3);
    let _guest = fio(&cluster.uri(0, "vm"), "--rw=randwrite --rate_iops=50");
    next_samples(&cluster, 1);
    cluster.isolate("gateway-0").unwrap();
    sleep(Duration::from_secs(2));
    cluster.heal_links().unwrap();
    assert_longest_wait_was(&cluster, "unknown");
}

#[test]
fn a_history_outlives_a_reload_a_restart_a_move_and_the_leading_monitor() {
    let cluster = with_volume(3);
    drop(quiet_guest(&cluster));
    sleep(Duration::from_secs(2));
    let before = explain(&cluster);
    cluster.reload("gateway-0").unwrap();
    eventually("the history", || (explain(&cluster) == before).then_some(()));
    cluster.terminate("gateway-0").and_then(|()| cluster.restart("gateway-0")).unwrap();
    cluster.kill(cluster.status().unwrap().leader().unwrap()).unwrap();
    eventually("the history again", || (explain(&cluster) == before).then_some(()));

    // A client that is gone within a second is counted too.
    io(&cluster.uri(1, "vm"), "read 0 4k");
    let after = eventually("both", || Some(explain(&cluster)).filter(|it| it.len() > before.len()));
    let (last, earlier) = after.split_last().unwrap();
    // A sample names its cause only if its p99 is 4 times the median. The new one may have moved that
    // line past some, which then differ in nothing else.
    let line = |all: &[Value]| {
        let mut tails = Vec::from_iter(all.iter().map(|it| it["p99_ms"].as_f64().unwrap()));
        tails.sort_by(f64::total_cmp);
        4.0 * tails[(tails.len() - 1) / 2]
    };
    let lasting = |sample: &Value| {
        let (mut fields, p99) =
            (sample.as_object().unwrap().clone(), sample["p99_ms"].as_f64().unwrap());
        if (p99 >= line(&before)) != (p99 >= line(&after)) {
            fields
                .retain(|name, _| !["cause", "cause_percent", "culprit"].contains(&name.as_str()));
        }
        fields
    };
    let [earlier, before] = [earlier, &before].map(|all| Vec::from_iter(all.iter().map(lasting)));
    assert_eq!(earlier, before);
    assert_eq!(json!([last["gateway"], last["requests"]]), json!(["gateway-1", 1]));

    assert_eq!(cluster.json::<Vec<Value>>("volume explain vm --at 1min").unwrap(), after);
    assert!(cluster.run("volume explain vm --at 1h").unwrap().contains("No gateway remembers"));
    refused(&mut cluster.command("volume explain other"), "no such volume");
    let _guest = quiet_guest(&cluster);
    cluster.pause("gateway-0").unwrap();
    let warning = cluster.command("volume explain vm").output().unwrap().stderr;
    cluster.resume("gateway-0").unwrap();
    assert!(String::from_utf8_lossy(&warning).contains("gateway-0 has vm open and did not answer"));
}
