//! The command line and the API beneath it.

use std::process::Command;

use ballast_verify::cluster::Options;
use serde_json::{Value, json};

use crate::{
    Background, LIMIT, curl, eventually, io, options, qemu_io, refused, start, under_load,
};

#[test]
fn a_volume_lives_and_dies() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 1 << 30).unwrap();
    refused(&mut cluster.command("volume create disk --size 1G"), "already exists");
    refused(&mut cluster.command("volume create odd --size 1.5X"), "not a size");
    refused(&mut cluster.command("volume info ../status"), "no such volume");
    cluster.run("volume resize disk --size 2G").unwrap();
    refused(&mut cluster.command("volume resize disk --size 1G"), "only grow");
    let listed: Value = cluster.json("volume list").unwrap();
    assert_eq!((&listed[0]["name"], &listed[0]["size"]), (&json!("disk"), &json!(2u64 << 30)));
    eventually("three members", || {
        (cluster.acting("disk", 1 << 30).unwrap().len() == 3).then_some(())
    });
    let refusal = cluster.run("volume locate disk 2G").unwrap_err().to_string();
    assert!(!refusal.contains("too old"), "the monitors did not name their format: {refusal}");

    cluster.run("volume limit disk --iops 100").unwrap();
    cluster.run("volume limit disk --bandwidth 50M").unwrap();
    assert!(
        cluster.run("volume info disk").unwrap().contains("100 operations and 50 MiB a second")
    );

    io(&uri, "write 0 8M");
    refused(&mut cluster.command("volume delete disk"), "--yes");
    cluster.run("volume delete disk --yes").unwrap();
    assert!(!qemu_io(&uri, "read 0 4K").output().unwrap().status.success());
    let used = || cluster.json::<Value>("status").unwrap()["used_bytes"].clone();
    eventually("the space", || (used() == 0).then_some(()));
}

#[test]
fn many_volumes_are_made_at_once() {
    let cluster = start();
    cluster.run("volume create v --count 60000 --size 10G").unwrap();
    assert_eq!(cluster.json::<Vec<Value>>("volume list").unwrap().len(), 60_000);
}

#[test]
fn a_retried_request_takes_effect_once() {
    let cluster = start();
    let create = |key: u32| {
        let body = r#"'[{"name": "a", "size": 4096, "shared": false}]'"#;
        curl(
            &cluster,
            Some("admin"),
            &format!("-H 'Idempotency-Key: {key}' --json {body}"),
            "/v1/volumes",
        )
        .0
    };
    assert_eq!([create(1), create(1), create(2)], [200, 200, 409]);
}

#[test]
fn commands_get_past_one_silent_monitor_and_never_answer_without_a_quorum() {
    let cluster = start();
    for name in cluster.names("monitor") {
        cluster.pause(&name).unwrap();
        cluster.run(&format!("volume create past-{name} --size 1M")).unwrap();
        cluster.resume(&name).unwrap();
        cluster.wait_healthy(LIMIT).unwrap();
    }
    let leader = cluster.status().unwrap().leader().unwrap().to_owned();
    for name in cluster.names("monitor").iter().filter(|name| **name != leader) {
        cluster.pause(name).unwrap();
    }
    refused(&mut cluster.command("volume list --json"), "no quorum");
}

#[test]
fn status_says_what_is_wrong_and_ok_to_stop_says_no() {
    let cluster = start();
    assert!(cluster.run("status").unwrap().starts_with("Healthy"));
    cluster.run("node ok-to-stop node-0").unwrap();
    refused(&mut cluster.command("node ok-to-stop node-0 node-1"), "fewer than two copies");

    cluster.kill("node-1").unwrap();
    cluster.wait_until("the verdict", LIMIT, |it| it.is("node-1", "down")).unwrap();
    let words = cluster.run("status").unwrap();
    assert!(words.contains("Down: node-1") && words.contains("on two copies"), "{words}");
    refused(&mut cluster.command("node ok-to-stop node-0"), "fewer than two copies");
    refused(&mut cluster.command("node declare-lost node-1"), "lost for good");
    assert!(cluster.run("events").unwrap().contains("node-1"));

    cluster.run("monitor ok-to-stop monitor-0").unwrap();
    cluster.kill("monitor-1").unwrap();
    eventually("the absence", || {
        cluster.run("status").ok()?.contains("voting: monitor-1").then_some(())
    });
    refused(&mut cluster.command("monitor ok-to-stop monitor-0"), "only 1 of 3");

    let uri = cluster.create_volume("disk", 1 << 20).unwrap();
    let _guest = Background::start(&mut qemu_io(&uri, "sleep 600000"));
    eventually("the guest", || cluster.run("status").unwrap().contains("1 open").then_some(()));
    cluster.kill("gateway-0").unwrap();
    eventually("the silence", || {
        cluster.run("status").unwrap().contains("gateway-0 (1 volume)").then_some(())
    });
}

#[test]
fn a_node_is_drained_and_removed() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 64 << 20).unwrap();
    io(&uri, "write -P 3 0 64M");
    refused(&mut cluster.command("node remove node-0"), "drain it first");
    cluster.run("node drain node-0 --wait").unwrap();
    refused(&mut cluster.command("node drain node-1"), "failure domain");
    cluster.run("node remove node-0").unwrap();
    assert_eq!(cluster.wait_healthy(LIMIT).unwrap().nodes.len(), 3);
    io(&uri, "read -P 3 0 64M");

    // A supervisor may start it again, and it must then end in a way that is not retried.
    eventually("its exit", || (!cluster.is_alive("node-0").unwrap()).then_some(()));
    let argv = cluster.process("node-0").unwrap().argv;
    for (disk, refusals) in [("its own", 2), ("a blank", 3)] {
        let exit = Command::new("timeout").arg("60").args(&argv).status().unwrap();
        assert!(exit.success(), "with {disk} disk: {exit}");
        assert_eq!(cluster.log("node-0").matches("has been removed").count(), refusals);
        assert_eq!(cluster.wait_healthy(LIMIT).unwrap().nodes.len(), 3);
        cluster.wipe("node-0").unwrap();
    }
}

/// How long requests stall is for the scoreboard's `rolling-restart` to measure.
#[test]
fn every_node_hands_over_in_a_rolling_restart() {
    let cluster = Options { nodes: 5, ..options() }.start().unwrap();
    let steps = |name: &String| {
        [format!("0s stop {name}"), format!("0s restart {name}"), "0s ballast status --wait".into()]
    };
    under_load(&cluster, 10, &cluster.names("node").iter().flat_map(steps).collect::<Vec<_>>());
    for name in cluster.names("node") {
        assert!(cluster.log(&name).contains("relieved=true"), "{}", cluster.log(&name));
    }
}

#[test]
fn questions_that_wait_for_stalled_groups_are_all_answered_and_keep_no_order_out() {
    let cluster =
        ballast_verify::cluster::Options { nodes: 3, ..crate::options() }.start().unwrap();
    cluster.create_volume("vm", crate::MIB).unwrap();
    cluster.wait_healthy(crate::LIMIT).unwrap();
    cluster.strike(&cluster.names("node")).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..64 {
            scope
                .spawn(|| refused(&mut cluster.command("volume usage vm"), "see `ballast status`"));
        }
        // With no node up, only an order that it may take to start one can be confirmed.
        cluster.run("config set trust-disks on").unwrap();
    });
}

#[test]
fn the_api_refuses_a_field_that_it_does_not_know_and_every_refusal_is_json() {
    let cluster = crate::start();
    for (body, status, words) in [
        (r#"[{"name":"a","size":1048576,"shared":false,"encrypt":true}]"#, 422, "encrypt"),
        (r#"[{"name":"a"}]"#, 422, "size"),
        ("[{", 400, "JSON"),
    ] {
        let post = format!("-H content-type:application/json -d '{body}'");
        let (given, answer) = crate::curl(&cluster, Some("admin"), &post, "/v1/volumes");
        let answer: serde_json::Value = serde_json::from_str(&answer).unwrap();
        assert!(given == status && answer["error"].as_str().unwrap().contains(words), "{answer}");
    }
    assert_eq!(cluster.run("volume list --json").unwrap().trim(), "[]");
}
