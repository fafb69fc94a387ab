//! The admin API as a script sees it: its codes, its lists, and a driver's credential.

use std::fs;

use ballast_verify::cluster::Cluster;
use serde_json::Value;

use crate::{MIB, REPOSITORY, curl, eventually, refused, sh, start};

/// The status and the code, or `ok`.
fn outcome(cluster: &Cluster, who: &str, path: &str, body: &str) -> String {
    let post = if body.is_empty() { String::new() } else { format!("--json '{body}'") };
    let (status, answer) = curl(cluster, Some(who), &post, &format!("/v1/'{path}'"));
    let answer: Value = serde_json::from_str(&answer).unwrap();
    if status == 200 {
        "ok".into()
    } else {
        format!("{status} {}", answer["code"].as_str().unwrap())
    }
}

fn issue_driver(cluster: &Cluster, file: &str) {
    let file = cluster.dir().join("credentials").join(file);
    cluster.run(&format!("credential issue driver web- -o {}", file.display())).unwrap();
}

#[test]
fn each_kind_of_error_has_its_code() {
    let cluster = start();
    for line in ["volume create a b --size 1M", "volume attach a --holder h", "snapshot create b@s"]
    {
        cluster.run(line).unwrap();
    }
    let mut parent = "b".to_owned();
    for depth in 1..=16 {
        cluster.run(&format!("volume clone {parent}@s c{depth}")).unwrap();
        parent = format!("c{depth}");
        cluster.run(&format!("snapshot create {parent}@s")).unwrap();
    }
    let mut client = crate::command(
        &cluster,
        &format!("exec qemu-io -f raw -c 'sleep 999999' {}", cluster.uri(0, "b")),
    );
    let _client = crate::Background::start(&mut client);
    let is_open = || cluster.json::<Value>("volume info b").unwrap()["open_on"][0].is_string();
    eventually("the client", || is_open().then_some(()));
    let expect = |path, body, wanted| {
        assert_eq!(outcome(&cluster, "admin", path, body), wanted, "{path} {body}")
    };
    expect("volumes", r#"[{"name": "a", "size": 512, "shared": false}]"#, "409 exists");
    expect("volumes", r#"[{"name": "a b", "size": 512, "shared": false}]"#, "400 invalid");
    expect("volumes", "[{}]", "422 invalid");
    expect("volumes?prefx=a", "", "400 invalid");
    expect("snapshots?limit=10001", "", "400 invalid");
    expect("volumes/none", "", "404 not_found");
    expect("nothing", "", "404 unknown_request");
    expect("status", "{}", "405 unknown_request");
    expect("volumes/a", r#""delete""#, "409 attached");
    expect("volumes/a", r#"{"attach": {"holder": "other"}}"#, "409 attached");
    expect("volumes/b", r#""delete""#, "409 open");
    expect("volumes/a", r#"{"resize": 512}"#, "409 cannot_shrink");
    expect("snapshots/c16/s", r#"{"clone": ["c17"]}"#, "409 too_deep");
    assert_eq!(outcome(&cluster, "node-0", "status", ""), "403 forbidden");

    cluster.names("node").iter().for_each(|node| cluster.pause(node).unwrap());
    expect("volumes/a", r#"{"detach": "h"}"#, "409 unsettled");
    cluster.strike(&["monitor-1", "monitor-2"]).unwrap();
    expect("volumes", "", "503 no_quorum");
}

#[test]
fn lists_have_filters_and_pages() {
    let cluster = start();
    for line in [
        "volume create a b-1 b-2 b-3 c --size 1M",
        "volume attach b-2 --holder h",
        "volume attach c --holder h",
        "snapshot create a@x b-1@x",
        "snapshot create a@y",
        "volume clone a@x b-4",
        "volume clone a@y d",
    ] {
        cluster.run(line).unwrap();
    }
    for (filter, wanted) in [
        ("--prefix b-", "b-1 b-2 b-3 b-4"),
        ("--prefix b- --limit 2", "b-1 b-2"),
        ("--prefix b- --limit 2 --after b-3", "b-4"),
        ("--prefix b- --after 0 --limit 1", "b-1"),
        ("--prefix b- --after z", ""),
        ("--holder h --limit 1 --after b-2", "c"),
        ("--parent a", "b-4 d"),
        ("--parent a@y", "d"),
    ] {
        let all: Vec<Value> = cluster.json(&format!("volume list {filter}")).unwrap();
        let names = Vec::from_iter(all.iter().map(|it| it["name"].as_str().unwrap()));
        assert_eq!(names.join(" "), wanted, "{filter}");
    }
    for (filter, wanted) in [
        ("", "a@x a@y b-1@x"),
        ("name=x", "a@x b-1@x"),
        ("prefix=a@&after=a@x", "a@y"),
        ("limit=1", "a@x"),
    ] {
        let body = curl(&cluster, Some("admin"), "", &format!("/v1/'snapshots?{filter}'")).1;
        let name =
            |it: &Value| format!("{}@{}", it["volume"], it["snapshot"]["name"]).replace('"', "");
        let all: Vec<Value> = serde_json::from_str(&body).unwrap();
        assert_eq!(Vec::from_iter(all.iter().map(name)).join(" "), wanted, "{filter}");
    }
}

#[test]
fn a_driver_follows_the_manual_and_reaches_only_its_prefix() {
    let cluster = start();
    cluster.create_volume("other", MIB).unwrap();
    cluster.run("snapshot create other@s").unwrap();
    issue_driver(&cluster, "web.pem");
    let page = fs::read_to_string(format!("{REPOSITORY}/docs/operating/api.md")).unwrap();
    let script = page.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let (host, folder) = (cluster.process("monitor-0").unwrap().host, cluster.dir().display());
    let printed = sh(
        &cluster,
        &format!("cp {folder}/credentials/web.pem .; export no_proxy='*'; MONITOR={host} {script}"),
    );
    assert!(printed.contains(r#""holder":"vm1@host1""#), "{printed}");

    for (path, body) in [
        ("status", ""),
        ("backup", ""),
        ("volumes", ""),
        ("volumes?holder=h", ""),
        ("volumes?prefix=web", ""),
        ("snapshots", ""),
        ("volumes/other", ""),
        ("snapshots/other", ""),
        ("volumes/other", r#""delete""#),
        ("snapshots/other/s", r#"{"clone": ["web-2"]}"#),
        ("snapshots/web-1/monday", r#"{"clone": ["web-2", "mine"]}"#),
        ("snapshots/web-1/monday", r#""rollback""#),
        ("volumes", r#"[{"name": "mine", "size": 512, "shared": false}]"#),
        ("volumes", r#"[{"name": "web-2", "size": 512, "shared": true}]"#),
        ("volumes/web-1", r#"{"rename": "mine"}"#),
        ("volumes/web-1", r#"{"share": true}"#),
        ("volumes/web-1", r#"{"attach": {"holder": "h", "mode": "force"}}"#),
        ("nodes/node-0", r#""drain""#),
        ("credentials", r#"{"role": "admin", "name": "web-", "public_key": ""}"#),
    ] {
        assert_eq!(outcome(&cluster, "web", path, body), "403 forbidden", "{path} {body}");
    }
    assert_eq!(outcome(&cluster, "web", "snapshots/web-1/monday", r#"{"clone": ["web-2"]}"#), "ok");
    assert_eq!(outcome(&cluster, "web", "pools", ""), "ok");
    assert_eq!(outcome(&cluster, "web", "pools/default/volumes", ""), "403 forbidden");
    cluster.run("credential revoke web- --role driver").unwrap();
    refused(
        cluster.command("volume info web-1").env("BALLAST_CREDENTIAL", cluster.scratch("web.pem")),
        "revoked",
    );
}
