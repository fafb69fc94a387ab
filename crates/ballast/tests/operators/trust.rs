//! Attempts to do what docs/operating/security.md says cannot be done. Those on the links between daemons
//! are among the runtime's tests, and those on NBD among the guests'.

use std::time::Duration;
use std::{fs, thread};

use ballast_cast::Cast;
use ballast_daemon::SwitchSecret;
use ballast_runtime::trust::{Authority, Credential, Identity, KeyRequest, Role};
use ballast_verify::cluster::{Cluster, Options, output_of};
use serde_json::{Value, json};

use crate::{
    Background, LIMIT, MIB, curl, eventually, io, options, path_of, qemu_io, refused, sh, start,
    twin, under_load,
};

fn credential(cluster: &Cluster, name: &str) -> String {
    format!("{}/credentials/{name}.pem", cluster.dir().display())
}

fn issue(cluster: &Cluster, role: &str, name: &str) {
    cluster
        .run(&format!("credential issue {role} {name} -o {}", credential(cluster, name)))
        .unwrap();
}

/// A well-formed request for each operation in the OpenAPI file, so that a new one is not forgotten.
fn every_operation() -> Vec<(String, String)> {
    let description = serde_json::to_value(ballast_daemon::api::openapi()).unwrap();
    let paths = description["paths"].as_object().unwrap().iter();
    let all = paths
        .flat_map(|(path, methods)| methods.as_object().unwrap().iter().map(move |it| (path, it)));
    let request = |(path, (method, operation)): (&String, (&String, &Value))| {
        let body = match operation["operationId"].as_str().unwrap() {
            "create_volumes" => r#"[{"name": "new", "size": 4096, "shared": false}]"#,
            "change_volume" | "change_snapshot" => r#""delete""#,
            "change_node" | "change_hosts" => r#""drain""#,
            "create_snapshots" => r#"[{"volume": "0", "name": "new"}]"#,
            "order_backup" => r#"{"begin": [{"volume": "0", "name": "new"}]}"#,
            "import" => r#""undo""#,
            "raise_format" => r#"{"format": 9}"#,
            "renew" => r#"{"public_key": ""}"#,
            "set" => r#"{"isolation": false}"#,
            "add_token" => {
                r#"{"secret": "00000000000000000000000000000000", "role": "node", "seconds": 9, "uses": 9}"#
            }
            "issue" | "join" | "try_join" => {
                r#"{"role": "admin", "name": "mole", "public_key": ""}"#
            }
            "add_monitor" => r#"{"id": 9, "name": "mole", "address": "127.0.0.9:9"}"#,
            _ => "{}",
        };
        let parts = path.split('/').map(|part| if part.starts_with('{') { "0" } else { part });
        (
            format!("-X {} --json '{body}'", method.to_uppercase()),
            parts.collect::<Vec<_>>().join("/"),
        )
    };
    all.map(request).collect()
}

#[test]
fn only_an_admin_changes_anything_and_only_people_read() {
    let cluster = start();
    cluster.create_volume("0", MIB).unwrap();
    issue(&cluster, "read-only", "reader");
    let dashboard = path_of(&cluster, "monitor-0", "dashboard");
    for (arguments, path) in every_operation() {
        let is_allowed = |code: u32| ![401, 403].contains(&code);
        // The monitors' own backup holds secrets. The list of a volume's backups holds none.
        let is_secret = path.starts_with("/v1/backup") && !path.starts_with("/v1/backups/");
        let reads = arguments.contains("GET") && !is_secret;
        let code = curl(&cluster, Some("reader"), &arguments, &path).0;
        assert_eq!(is_allowed(code), reads, "{arguments} {path}: {code}");
        let plain = format!(
            "curl -s --noproxy '*' -o body -w '%{{http_code}}' {arguments} {dashboard}{path}"
        );
        assert_eq!(is_allowed(sh(&cluster, &plain).parse().unwrap()), reads, "{plain}");
        for other in [None, Some("node-0"), Some("gateway-0")] {
            let is_its_own_renewal = other.is_some() && path == "/v1/renewal";
            let code = curl(&cluster, other, &arguments, &path).0;
            assert_eq!(is_allowed(code), is_its_own_renewal, "{other:?} at {path}");
        }
    }
    assert_eq!(cluster.json::<Vec<Value>>("volume list").unwrap().len(), 1);
}

#[test]
fn the_dashboard_needs_a_credential_beyond_loopback() {
    let cluster = start();
    assert_eq!(curl(&cluster, None, "", "/").0, 401);
    assert!(curl(&cluster, Some("admin"), "", "/").1.contains("<title>Ballast"));
    let rebound = format!(
        "curl -s --noproxy '*' -H 'Host: evil.example' {}/v1/status",
        path_of(&cluster, "monitor-0", "dashboard")
    );
    assert!(sh(&cluster, &rebound).contains("use a loopback address"));
    cluster.kill("monitor-0").unwrap();
    refused(&mut twin(&cluster, "monitor-0", "dashboard = '0.0.0.0:8080'"), "loopback");
}

#[test]
fn a_gateway_reaches_only_the_volumes_granted_to_it() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.run("volume create secret --size 1M --shared").unwrap();
    cluster.run("volume grant secret gateway-0").unwrap();
    io(&cluster.uri(0, "secret"), "write -P 9 0 1M");
    refused(&mut qemu_io(&cluster.uri(1, "secret"), "read 0 4K"), "not granted");
    assert!(!sh(&cluster, &format!("nbdinfo --list {}", cluster.uri(1, ""))).contains("secret"));

    cluster.run("volume grant secret gateway-1").unwrap();
    io(&cluster.uri(1, "secret"), "read -P 9 0 1M");
    refused(&mut qemu_io(&cluster.uri(0, "secret"), "read 0 4K"), "not granted");
}

#[test]
fn a_token_admits_only_its_role_under_a_new_name_and_only_for_a_while() {
    let cluster = start();
    let token = |arguments: &str| cluster.run(&format!("token gateway {arguments}")).unwrap();
    let join = |token: &str, name: &str| {
        let dir = cluster.scratch("joined");
        cluster.command(&format!("join {token} --name {name} --config-dir {}", dir.display()))
    };
    let (once, brief) = (token("--uses 1"), token("--expires 1s"));
    refused(&mut join(&once, "gateway-0"), "already exists");
    refused(&mut join(&once[..once.len() / 2], "half"), "not a whole token");
    output_of(&mut join(&once, "first")).unwrap();
    refused(&mut join(&once, "second"), "used up");
    thread::sleep(Duration::from_secs(2));
    refused(&mut join(&brief, "late"), "expired");

    let secret = "s".repeat(32);
    let body = format!(r#"{{"secret": "{secret}", "role": "gateway", "seconds": 600, "uses": 9}}"#);
    assert_eq!(curl(&cluster, Some("admin"), &format!("--json '{body}'"), "/v1/tokens").0, 200);
    let apply = |role: &str, key: &str| {
        let body = serde_json::json!({"role": role, "name": "mole", "public_key": key});
        curl(&cluster, None, &format!("--json '{body}'"), &format!("/v1/join/{secret}")).0
    };
    let key = KeyRequest::generate().unwrap().public_key_pem();
    for role in ["admin", "read-only", "monitor", "node"] {
        assert_eq!(apply(role, &key), 401, "{role}");
    }
    assert_eq!(apply("gateway", "not a key"), 400);
    assert_eq!(apply("gateway", &key), 200, "a bad key has not taken the name");
}

#[test]
fn every_credential_is_renewed_and_the_old_revoked_while_tenants_work() {
    let cluster = start();
    let names = [cluster.everyone(), vec!["admin".into()]].concat();
    sh(&cluster, &format!("cp -r {}/credentials old", cluster.dir().display()));
    let serial =
        |name: &String| Credential::load(credential(&cluster, name)).unwrap().identity().serial;
    let renew =
        |name: &String| format!("0s ballast credential renew {}", credential(&cluster, name));
    let revoke = |name: &String| format!("0s ballast credential revoke --serial {}", serial(name));
    let all_renewed = cluster.everyone().into_iter().map(|name| {
        format!(
            "0s sh until grep -q 'credential renewed' {}/logs/{name}.log; do sleep 0.1; done",
            cluster.dir().display()
        )
    });
    let steps = names.iter().map(renew).chain(all_renewed).chain(names.iter().map(revoke));
    under_load(&cluster, 10, &steps.collect::<Vec<_>>());
    cluster.wait_healthy(LIMIT).unwrap();

    let mut status = cluster.command("status --credential");
    refused(status.arg(cluster.scratch("old/admin.pem")), "revoked");
}

#[test]
fn the_authority_is_replaced_while_tenants_work_and_the_old_one_then_opens_nothing() {
    let cluster = start();
    let old = Authority::from_pem(&sh(&cluster, "cat cluster/credentials/authority.pem")).unwrap();
    let next = |step| format!("credential replace-authority {step}");
    refused(&mut cluster.command(&next("finish")), "the next step is `begin`");

    let renew = |name: &str| format!("0s ballast credential renew {}", credential(&cluster, name));
    let renewed = |name: &str| {
        let (url, seen) = (path_of(&cluster, name, "metrics"), cluster.scratch(name));
        let trusted = format!("curl -sf --noproxy '*' {url} | grep -o 'authorities=.*'");
        let seen = seen.display();
        let changed = format!("until {trusted} | grep -vxFf {seen}; do sleep 0.1; done");
        [format!("0s sh {trusted} >{seen}"), renew(name), format!("0s sh {changed}")]
    };
    for step in ["begin", "switch", "finish"] {
        let mut steps = vec![format!("0s ballast {}", next(step))];
        // A node that is a step ahead of all the others makes its links anew.
        steps.extend(renewed("node-0"));
        steps.extend(
            ["stop node-0", "restart node-0", "ballast status --wait"].map(|it| format!("0s {it}")),
        );
        steps.extend(cluster.others("node-0").iter().flat_map(|name| renewed(name)));
        under_load(&cluster, 15, &steps);
        refused(&mut cluster.command(&next(step)), "has not been renewed");
        cluster.run(&format!("credential renew {}", credential(&cluster, "admin"))).unwrap();
    }
    cluster.down().unwrap();
    cluster.up().unwrap();
    cluster.wait_healthy(LIMIT).unwrap();

    // The thief knows the new authority's certificate, which is no secret.
    let new = Authority::from_pem(&sh(&cluster, "cat cluster/credentials/authority.pem")).unwrap();
    let forged = old.also_trusting(Some(&new)).issue(Role::Admin, 0, "admin", LIMIT).unwrap();
    fs::write(credential(&cluster, "admin"), forged.to_pem()).unwrap();
    refused(&mut cluster.command("status"), "received fatal alert");
    refused(&mut cluster.command("status"), "your credential ends at");
    let said = cluster.run("volume list").unwrap_err().to_string();
    assert!(said.contains("signing key has been replaced") && !said.contains("quorum"), "{said}");
    cluster.run("credential recover-admin").unwrap();
    cluster.run("status").unwrap();
}

#[test]
fn a_thief_of_the_old_key_keeps_no_credential_of_the_new() {
    let cluster = start();
    let old = sh(&cluster, "cat cluster/credentials/authority.pem");
    let take = |step: &str| {
        cluster.run(&format!("credential replace-authority {step}")).unwrap();
        cluster.run(&format!("credential renew {}", credential(&cluster, "admin"))).unwrap();
    };
    take("begin");
    cluster.run("credential renew-daemons").unwrap();
    take("switch");

    let new = Authority::from_pem(&sh(&cluster, "cat cluster/credentials/authority.pem")).unwrap();
    let old = Authority::from_pem(&old).unwrap().also_trusting(Some(&new));
    let node = Credential::load(credential(&cluster, "node-0")).unwrap().identity().number;
    for (role, number, name, file) in
        [(Role::Admin, 0, "admin", "thief"), (Role::Node, node, "node-0", "twin")]
    {
        let forged = old.issue(role, number, name, LIMIT * 10).unwrap();
        fs::write(credential(&cluster, file), forged.to_pem()).unwrap();
    }
    let post = |who, path: &str, body: Value| {
        let file = cluster.scratch("body.json");
        fs::write(&file, body.to_string()).unwrap();
        let options = format!("--json @{}", file.display());
        curl(&cluster, who, &options, path)
    };
    let public_key = KeyRequest::generate().unwrap().public_key_pem();
    let apply = |role| json!({ "role": role, "name": "loot", "public_key": public_key });
    let (_, answer) = post(Some("thief"), "/v1/credentials", apply("admin"));
    assert!(answer.contains("admits nobody"), "{answer}");
    let order = json!({ "secret": "s".repeat(32), "role": "node", "seconds": 600, "uses": 1 });
    let (_, answer) = post(Some("thief"), "/v1/tokens", order.clone());
    assert!(answer.contains("admits nobody"), "{answer}");
    assert_eq!(post(Some("admin"), "/v1/tokens", order).0, 200);
    let (_, answer) = post(None, &format!("/v1/join/{}", "s".repeat(32)), apply("node"));
    assert!(answer.contains("being replaced"), "{answer}");

    // If it has stolen the secret too, it is not told from the node until that asks.
    let proof = SwitchSecret::of(&new).proof("node-0", &public_key);
    let request = json!({ "public_key": public_key, "proof": proof });
    let (_, answer) = post(Some("twin"), "/v1/renewal", request.clone());
    let answer: Value = serde_json::from_str(&answer).unwrap();
    let serial = Identity::from_pem(answer["certificates"].as_str().unwrap()).unwrap().serial;
    let (_, answer) = post(Some("node-0"), "/v1/renewal", request);
    assert!(answer.contains("asked twice"), "{answer}");
    let listed = cluster.run("credential list").unwrap();
    assert!(listed.lines().any(|it| it.contains(&serial.to_string()) && it.contains("revoked")));
}

/// The thief asks in the name of a gateway that has not. One that it had enrolled would do as well.
#[test]
fn nor_one_in_the_name_of_a_daemon_that_never_asks() {
    let cluster = start();
    let authority =
        || Authority::from_pem(&sh(&cluster, "cat cluster/credentials/authority.pem")).unwrap();
    let (old, admin) = (authority(), credential(&cluster, "admin"));
    cluster.run("credential replace-authority begin").unwrap();
    cluster.run(&format!("credential renew {admin}")).unwrap();
    cluster.run("credential renew-daemons").unwrap();
    cluster.run("credential replace-authority switch").unwrap();

    let number = Credential::load(credential(&cluster, "gateway-0")).unwrap().identity().number;
    let old = old.also_trusting(Some(&authority()));
    let forged = old.issue(Role::Gateway, number, "gateway-0", LIMIT * 10).unwrap();
    fs::write(credential(&cluster, "twin"), forged.to_pem()).unwrap();
    let (file, key) = (cluster.scratch("body.json"), KeyRequest::generate().unwrap());
    let (public_key, options) = (key.public_key_pem(), format!("--json @{}", file.display()));
    // It has the old key, and has overheard the gateway's own request by posing as a monitor.
    let own_key = KeyRequest::generate().unwrap().public_key_pem();
    let guessed = SwitchSecret::of(&old).proof("gateway-0", &public_key);
    let overheard = SwitchSecret::of(&authority()).proof("gateway-0", &own_key);
    for proof in [String::new(), guessed, overheard] {
        fs::write(&file, json!({ "public_key": public_key, "proof": proof }).to_string()).unwrap();
        let (code, answer) = curl(&cluster, Some("twin"), &options, "/v1/renewal");
        assert!(code != 200 && answer.contains("switch.secret"), "{answer}");
    }

    // Nor has it spent the gateway's one move.
    cluster.run(&format!("credential renew {admin}")).unwrap();
    cluster.run("credential renew-daemons").unwrap();
}

#[test]
fn a_revoked_member_is_cut_off_and_stays_out() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    issue(&cluster, "admin", "leaver");
    for name in ["leaver", "node-0", "gateway-1"] {
        cluster.run(&format!("credential revoke {name}")).unwrap();
    }
    refused(&mut cluster.command("credential revoke admin"), "in use");
    let over_the_key = format!("credential issue admin x -o {}", credential(&cluster, "authority"));
    refused(&mut cluster.command(&over_the_key), "is not a credential of x");
    eventually("the refusal", || {
        (curl(&cluster, Some("leaver"), "", "/v1/status").0 == 401).then_some(())
    });
    cluster.wait_until("the cut", LIMIT, |it| it.is("node-0", "down")).unwrap();
    cluster.restart("node-0").unwrap();

    let _thief = Background::start(&mut qemu_io(&cluster.uri(1, "disk"), "write -P 6 0 4K"));
    thread::sleep(Duration::from_secs(3));
    io(&uri, "read -P 0 0 64M");
    assert!(cluster.status().unwrap().is("node-0", "down"));
}

#[test]
fn a_revoked_admin_gains_nothing_from_a_monitor_that_has_yet_to_hear_of_it() {
    let cluster = start();
    issue(&cluster, "admin", "leaver");
    cluster.kill("monitor-0").unwrap();
    cluster.run("credential revoke leaver").unwrap();
    let others = ["monitor-1", "monitor-2"];
    others.iter().for_each(|name| cluster.pause(name).unwrap());
    cluster.restart("monitor-0").unwrap();
    let create = r#"--retry 50 --retry-delay 1 --retry-connrefused --json '[{"name": "mole", "size": 4096, "shared": false}]'"#;
    thread::scope(|scope| {
        let attempt = scope.spawn(|| curl(&cluster, Some("leaver"), create, "/v1/volumes").0);
        thread::sleep(Duration::from_secs(2));
        others.iter().for_each(|name| cluster.resume(name).unwrap());
        assert_eq!(attempt.join().unwrap(), 401);
    });
}

#[test]
fn a_new_or_trimmed_block_never_shows_old_bytes() {
    let cluster = Options { nodes: 3, disk_size: 256 * MIB, ..options() }.start().unwrap();
    let status = || cluster.json::<Value>("status").unwrap();
    let mebibytes = status()["capacity_bytes"].as_u64().unwrap() / 3 / MIB * 3 / 4 / 4 * 4;
    io(
        &cluster.create_volume("first", mebibytes * MIB).unwrap(),
        &format!("write -P 0xaa 0 {mebibytes}M"),
    );
    cluster.down().unwrap();
    cluster.up().unwrap();
    cluster.run("volume delete first --yes").unwrap();
    eventually("the space", || (status()["used_bytes"] == 0).then_some(()));

    // Most of these chunks must land in slots that the first tenant filled.
    let uri = cluster.create_volume("second", mebibytes * MIB).unwrap();
    let mut touch = qemu_io(&uri, "flush");
    for at in (0..mebibytes * MIB).step_by(4 * MIB.exact::<usize>()) {
        let (sector, block) = (at + 512, at + MIB);
        for line in [
            format!("write -P 1 {sector} 512"),
            format!("write -P 0xaa {block} 8K"),
            format!("discard {block} 8K"),
        ] {
            touch.args(["-c", &line]);
        }
    }
    output_of(touch.args(["-d", "unmap"])).unwrap();
    for _ in 0..2 {
        sh(&cluster, &format!("nbdcopy --no-extents {uri} copy"));
        let bytes = fs::read(cluster.scratch("copy")).unwrap();
        assert_eq!(bytes.iter().map(|byte| u64::from(*byte)).sum::<u64>(), 512 * mebibytes / 4);
        cluster.kill_all().unwrap();
        cluster.up().unwrap();
    }
}
