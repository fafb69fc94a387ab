//! Whole hosts and racks: joining their disks, taking them out of service, and seeing them.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use ballast_runtime::trust::{Authority, Credential, Role};
use ballast_verify::cluster::{Cluster, Options};
use serde_json::Value;

use crate::{
    Background, LIMIT, PROGRAM, config_of, curl, eventually, io, options, refused, sh, start,
    under_load,
};

/// Four hosts of two nodes, each host in a rack of its own.
fn four_hosts() -> Cluster {
    let up_args = ["--nodes-per-host", "2", "--racks", "4"].map(String::from).into();
    Options { nodes: 8, up_args, ..options() }.start().unwrap()
}

/// A refusal may be for a moment's lag.
fn soon(cluster: &Cluster, line: &str) -> String {
    eventually(line, || cluster.run(line).ok())
}

#[test]
fn a_host_in_maintenance_hands_over_and_is_not_rebuilt() {
    let cluster = four_hosts();
    let uri = cluster.create_volume("disk", 32 << 20).unwrap();
    io(&uri, "write -P 3 0 32M");
    soon(&cluster, "node ok-to-stop rack-1");
    refused(&mut cluster.command("node ok-to-stop host-1 host-2"), "fewer than two copies");
    refused(&mut cluster.command("node ok-to-stop host-9"), "no such node, host or rack");

    assert!(soon(&cluster, "maintenance begin host-1").contains("safe to stop: host-1 (2 nodes)"));
    refused(&mut cluster.command("maintenance begin rack-2"), "fewer than two copies");
    cluster.run("config set rebuild-after 1s").unwrap();
    under_load(&cluster, 4, &["0s kill node-2".into(), "0s kill node-3".into()]);
    let status = cluster.run("status").unwrap();
    assert!(
        status.contains("In maintenance: 2 nodes of host-1") && !status.contains("Down:"),
        "{status}"
    );
    let events = cluster.run("events").unwrap();
    let rebuilt = |node| events.lines().any(|it| it.contains("rebuilding") && it.contains(node));
    assert!(!rebuilt("node-2") && !rebuilt("node-3"), "{events}");

    cluster.run("config set rebuild-after 5min").unwrap();
    cluster.run("start node-2 node-3").unwrap();
    let is_back = |it: &ballast_verify::cluster::Status| {
        it.is("node-2", "sidelined") && it.is("node-3", "sidelined")
    };
    cluster.wait_until("the restarts", LIMIT, is_back).unwrap();
    cluster.run("maintenance end host-1 --wait").unwrap();
    io(&uri, "read -P 3 0 32M");
}

#[test]
fn a_rack_is_sidelined_drained_and_removed_as_one() {
    let cluster = four_hosts();
    let uri = cluster.create_volume("disk", 32 << 20).unwrap();
    io(&uri, "write -P 3 0 32M");
    let tree = cluster.run("tree rack-3").unwrap();
    let disk = cluster.process("node-7").unwrap().disk.unwrap();
    assert!(tree.contains("host host-3") && tree.contains(disk.to_str().unwrap()), "{tree}");
    assert!(!tree.contains("node-0"), "{tree}");

    cluster.run("node sideline rack-3").unwrap();
    assert!(cluster.run("status").unwrap().contains("stays out until `ballast node readmit"));
    assert_eq!(cluster.json::<Vec<Value>>("node ls host-3 --state sidelined").unwrap().len(), 2);
    cluster.run("node readmit host=host-3 --wait").unwrap();

    refused(&mut cluster.command("node drain host-2 host-3"), "failure domain");
    assert!(!cluster.run("node ls").unwrap().contains("drain"));
    assert!(cluster.run("node drain rack-3 --wait").unwrap().contains("safe to remove"));
    assert!(cluster.run("status").unwrap().contains("2 drained and safe to remove"));
    cluster.run("node rm host-3").unwrap();
    assert_eq!(cluster.wait_healthy(LIMIT).unwrap().nodes.len(), 6);
    io(&uri, "read -P 3 0 32M");
}

#[test]
fn joins_can_be_repeated_resumed_and_run_side_by_side() {
    let cluster = start();
    let script = r#"
        export BALLAST_TOKEN=$(ballast token node)
        join() { ballast join --config-dir etc --host h1 --address 127.77.1.1 --sparse "$@"; }
        truncate -s 256M a b c d e f
        for disk in a b c; do join --disk $disk & done
        wait
        join --disk a --disk d --disk e --dry-run | grep -c 'would join' | grep -x 2
        # One that holds something is left alone, and keeps nobody else out.
        echo precious | dd of=f conv=notrunc
        if join --disk a --disk f --disk d --disk e; then exit 1; fi
        grep -q precious f
        before=$(cat etc/*.pem etc/*.toml)
        join --disk a --disk b --disk c --disk d --disk e | grep -c 'had already joined' | grep -x 5
        # It was interrupted just before its last step.
        rm etc/h1-e.toml
        join --disk e
        [ "$(cat etc/*.pem etc/*.toml)" = "$before" ]
        grep -h ^listen etc/*.toml | sort -u | wc -l | grep -x 5
        ballast token list | grep -E ' 5 +9995'
        ballast status | grep 'never started: h1-a, h1-b'
        ballast node remove h1-a h1-b h1-c h1-d h1-e
        ballast status | (! grep 'never started')"#;
    let dir = cluster.dir().display();
    sh(&cluster, &format!("ballast() {{ {PROGRAM} --cluster {dir} \"$@\"; }}; {script}"));
}

#[test]
fn a_failed_node_add_leaves_no_trace() {
    let cluster = start();
    let plan = || fs::read_to_string(cluster.dir().join("plan.toml")).unwrap();
    let before = plan();
    refused(&mut cluster.command("node add --disk-size 1M"), "no room for a journal");
    assert_eq!(plan(), before);
    assert!(cluster.run("node add --disk-size 256M").unwrap().contains("node-4"));
}

#[test]
fn the_commands_that_a_ceph_operator_reaches_for_work() {
    let cluster = start();
    assert!(cluster.run("volume create a -s 0.5G").unwrap().contains("a, of 512 MiB"));
    assert!(cluster.run("volume resize a --size +1G").unwrap().contains("1.5 GiB"));
    refused(&mut cluster.command("volume resize a --size 1G"), "holds 1.5 GiB");
    refused(&mut cluster.command("config set rebuild-after banana"), "such as 500ms");
    let remark =
        |line: &str| String::from_utf8(cluster.command(line).output().unwrap().stderr).unwrap();
    assert!(remark("volume create small --size 1024").contains("for MiB, write 1024M"));
    assert!(remark("volume create large --size 100T").contains("has room for"));

    io(&cluster.uri(0, "a"), "write -P 3 0 1M");
    cluster.run("snapshot create a@one").unwrap();
    refused(&mut cluster.command("volume rename a small"), "already exists");
    soon(&cluster, "volume rename a b");
    let stream = cluster.scratch("stream").display().to_string();
    cluster.run(&format!("volume export b {stream}")).unwrap();
    cluster.run(&format!("volume import {stream} c")).unwrap();
    io(&cluster.uri(0, "c"), "read -P 3 0 1M");
    assert_eq!(cluster.json::<Vec<Value>>("snapshot ls b").unwrap().len(), 1);
    cluster.run("volume clone b@one d").unwrap();
    io(&cluster.uri(0, "d"), "read -P 3 0 1M");

    refused(&mut cluster.command("volume rm b missing --yes"), "no such volume");
    soon(&cluster, "volume rm d b c small large --yes");
    cluster.run("bench --volumes 2 --size 1M --rate 100 --warm-up 0s --duration 1s").unwrap();
    assert_eq!(cluster.json::<Vec<Value>>("volume ls").unwrap().len(), 0);
    let events = cluster.run("events").unwrap();
    for event in ["volume created", "volume resized", "volume renamed to b", "volume deleted"] {
        assert!(events.contains(event), "{events}");
    }
    let answers = [
        ("-s", "versions"),
        ("df", "provisioned"),
        ("gateway ls", "gateway-0"),
        ("version", "format"),
    ];
    for (line, word) in answers {
        assert!(cluster.run(line).unwrap().contains(word), "{line}");
    }
    soon(&cluster, "health");
    let top = format!("{PROGRAM} --cluster {} top", cluster.dir().display());
    // At a person's pace: `script` hangs if it has filled the terminal by the time that `top` ends.
    let keys = "while echo q; do sleep 0.5; done";
    sh(&cluster, &format!("{keys} | timeout 60 script -qec '{top}' /dev/null"));
    cluster.down().unwrap();
    refused(&mut cluster.command("status"), "No monitor is running");
}

#[test]
fn daemons_renew_their_own_credentials() {
    let cluster = start();
    let path = |name: &str| cluster.dir().join(format!("credentials/{name}.pem"));
    let serial = |name: &str| Credential::load(path(name)).unwrap().identity().serial;
    let authority = Authority::from_pem(&fs::read_to_string(path("authority")).unwrap()).unwrap();
    let ending = authority.issue(Role::Node, 0, "node-0", Duration::from_secs(24 * 3600)).unwrap();
    ballast_daemon::files::replace_secret(&path("node-0"), ending.to_pem()).unwrap();
    cluster.restart("node-0").unwrap();
    eventually("a renewal", || (serial("node-0") != ending.identity().serial).then_some(()));

    // The signing key is replaced with no credential copied to any node or gateway.
    let uri = cluster.create_volume("disk", 1 << 20).unwrap();
    for step in ["begin", "switch", "finish"] {
        cluster.wait_healthy(LIMIT).unwrap();
        cluster.run(&format!("credential replace-authority {step}")).unwrap();
        cluster.run(&format!("credential renew {}", path("admin").display())).unwrap();
        assert!(cluster.run("credential renew-daemons").unwrap().contains("8 daemons"));
    }
    for name in ["monitor-1", "node-1", "gateway-0"] {
        assert_ne!(Credential::load(path(name)).unwrap().authorities(), ending.authorities());
        cluster.restart(name).unwrap();
    }
    thread::sleep(Duration::from_secs(1));
    cluster.wait_healthy(LIMIT).unwrap();
    io(&uri, "write 0 1M");

    // Only a member may, only so often, and not once it has been revoked.
    let key = ballast_runtime::trust::KeyRequest::generate().unwrap().public_key_pem();
    fs::write(cluster.scratch("key.json"), serde_json::json!({"public_key": key}).to_string())
        .unwrap();
    let renew = |name| curl(&cluster, Some(name), "--json @key.json", "/v1/renewal").0;
    assert_eq!(renew("admin"), 403);
    let codes: Vec<_> = (0..9).map(|_| renew("node-2")).collect();
    assert_eq!((codes[0], codes[8]), (200, 409));
    cluster.run("credential revoke node-3").unwrap();
    assert_ne!(renew("node-3"), 200);
}

#[test]
fn a_daemon_that_cannot_save_its_credential_is_not_called_renewed_nor_shut_out() {
    let cluster = start();
    let admin = cluster.dir().join("credentials/admin.pem");
    cluster.kill("node-0").unwrap();
    // A file is where its directory should be.
    fs::write(cluster.scratch("state"), "").unwrap();
    let mut node = Command::new(PROGRAM);
    node.args(["daemon", "node"]).arg(config_of(&cluster, "node-0"));
    let _node =
        Background::start(node.env("BALLAST_RENEWED_CREDENTIAL", cluster.scratch("state/pem")));
    eventually("the node", || cluster.log("node-0").matches("store opened").nth(1).map(drop));
    cluster.wait_healthy(LIMIT).unwrap();

    cluster.run("credential replace-authority begin").unwrap();
    cluster.run(&format!("credential renew {}", admin.display())).unwrap();
    refused(&mut cluster.command("credential renew-daemons"), "their logs say why: node-0");
    refused(
        &mut cluster.command("credential replace-authority switch"),
        "not complete for node-0.",
    );
    let signed: Vec<Value> = cluster.json("credential list").unwrap();
    // It asks for nothing until it has saved the key.
    assert_eq!(signed.iter().filter(|it| it["name"] == "node-0").count(), 1);

    fs::remove_file(cluster.scratch("state")).unwrap();
    soon(&cluster, "credential replace-authority switch");
}

#[test]
fn a_host_that_is_named_as_its_one_node_is_still_needed_for_the_quorum() {
    let cluster = start();
    let (token, address) =
        (cluster.run("token node").unwrap(), cluster.process("monitor-0").unwrap().host);
    let join =
        format!("join {} --config-dir etc --name h --host h --address {address}", token.trim());
    sh(&cluster, &format!("truncate -s 256M disk; {PROGRAM} {join} --disk disk --sparse"));
    let _node = Background::start(
        Command::new(PROGRAM).args(["daemon", "node"]).arg(cluster.scratch("etc/h.toml")),
    );
    cluster.wait_until("the node", LIMIT, |it| it.is("h", "up") && it.is_healthy()).unwrap();
    cluster.kill("monitor-1").unwrap();
    cluster.wait_until("its death", LIMIT, |it| it.monitors[1].state == "down").unwrap();
    soon(&cluster, "node ok-to-stop node=h");
    refused(&mut cluster.command("node ok-to-stop h"), "monitor-0");
}
