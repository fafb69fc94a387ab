//! A request for a certificate takes effect once, and some orders take the signing key itself.

use std::fs;

use ballast_daemon::SwitchSecret;
use ballast_monitor::check_replacement;
use ballast_runtime::trust::{Authority, Credential, Identity, KeyRequest};
use ballast_verify::cluster::{Cluster, output_of};
use serde_json::{Value, json};

use crate::{PROGRAM, command, curl, eventually, refused, sh, start};

fn serial_from(cluster: &Cluster, caller: &str, key: u64, path: &str, body: &Value) -> u64 {
    fs::write(cluster.scratch("body.json"), body.to_string()).unwrap();
    let options = format!("-H 'Idempotency-Key: {key}' --json @body.json");
    let (code, answer) = curl(cluster, Some(caller), &options, path);
    assert_eq!(code, 200, "{answer}");
    let answer: Value = serde_json::from_str(&answer).unwrap();
    Identity::from_pem(answer["certificates"].as_str().unwrap()).unwrap().serial
}

fn count_of(cluster: &Cluster, name: &str) -> usize {
    let signed: Vec<Value> = cluster.json("credential list").unwrap();
    signed.iter().filter(|it| it["name"] == name && it["revoked"] == false).count()
}

#[test]
fn copies_of_a_request_for_a_certificate_make_one() {
    let cluster = start();
    let public_key = KeyRequest::generate().unwrap().public_key_pem();
    for (caller, path, role, name) in [
        ("admin", "/v1/credentials", "admin", "alice"),
        ("admin", "/v1/credentials", "gateway", "gateway-0"),
        ("node-0", "/v1/renewal", "node", "node-0"),
    ] {
        let body = match path {
            "/v1/renewal" => json!({ "public_key": public_key }),
            _ => json!({ "role": role, "name": name, "public_key": public_key }),
        };
        let before = count_of(&cluster, name);
        let serials = [7, 7, 8].map(|key| serial_from(&cluster, caller, key, path, &body));
        assert!(serials[0] == serials[1] && serials[1] != serials[2], "{serials:?}");
        assert_eq!(count_of(&cluster, name), before + 2);
    }
}

#[test]
fn a_daemon_that_dies_as_it_moves_to_the_new_key_is_not_taken_for_a_thief() {
    let cluster = start();
    let file = |name: &str| cluster.dir().join("credentials").join(name);
    for step in ["begin", "switch"] {
        cluster.run("credential renew-daemons").unwrap();
        cluster.run(&format!("credential replace-authority {step}")).unwrap();
        cluster.run(&format!("credential renew {}", file("admin.pem").display())).unwrap();
    }
    // It has saved its key and asked, and has not had the answer.
    cluster.kill("gateway-0").unwrap();
    let serial = || Credential::load(file("gateway-0.pem")).unwrap().identity().serial;
    let new = Authority::from_pem(&fs::read_to_string(file("authority.pem")).unwrap()).unwrap();
    let key = KeyRequest::generate().unwrap();
    fs::write(file("gateway-0.pem.next-key"), key.to_pem()).unwrap();
    let proof = SwitchSecret::of(&new).proof("gateway-0", &key.public_key_pem());
    let body = json!({ "public_key": key.public_key_pem(), "proof": proof });
    let signed = serial_from(&cluster, "gateway-0", serial(), "/v1/renewal", &body);

    assert_eq!(curl(&cluster, Some("admin"), "-X POST", "/v1/renewal/all").0, 200);
    cluster.restart("gateway-0").unwrap();
    eventually("its renewal", || (serial() == signed).then_some(()));
    assert!(!cluster.run("credential list").unwrap().contains("revoked"));
}

#[test]
fn a_revoked_admin_cannot_have_monitors_that_missed_the_revocation_give_up_the_others() {
    let cluster = start();
    let leaver = cluster.scratch("leaver.pem");
    cluster.run(&format!("credential issue admin leaver -o {}", leaver.display())).unwrap();
    sh(&cluster, "mkdir own && cp cluster/client.toml own");
    cluster.kill("monitor-0").unwrap();
    cluster.run("credential revoke leaver").unwrap();
    ["monitor-1", "monitor-2"].iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.restart("monitor-0").unwrap();
    curl(&cluster, None, "--retry 50 --retry-delay 1 --retry-connrefused", "/");
    let run = |line| {
        command(&cluster, &format!("{PROGRAM} --cluster own --credential leaver.pem {line}"))
    };
    refused(&mut run("monitor declare-lost monitor-1 --yes"), "takes the signing key");
    refused(&mut run("monitor found --yes"), "takes the signing key");
}

#[test]
fn a_revocation_by_name_covers_what_a_restore_has_forgotten() {
    let cluster = start();
    let run = |line: &str| command(&cluster, &format!("{PROGRAM} --cluster cluster {line}"));
    let succeed = |line: &str| output_of(&mut run(line)).unwrap();
    succeed("credential issue admin renewed -o renewed.pem");
    succeed("monitor backup backup");
    succeed("credential renew renewed.pem");
    succeed("credential issue admin later -o later.pem");
    succeed("credential renew-daemons");
    cluster.down().unwrap();
    for node in cluster.everyone().iter().filter(|name| name.starts_with("node")) {
        succeed(&format!("node inventory cluster/config/{node}.toml > {node}"));
    }
    sh(&cluster, "rm cluster/monitor-?/*");
    succeed("monitor restore cluster/config/monitor-0.toml backup node-?");
    cluster.up().unwrap();

    for name in ["renewed", "later"] {
        succeed(&format!("--credential {name}.pem token list"));
        succeed(&format!("credential revoke {name} --role admin"));
        refused(&mut run(&format!("--credential {name}.pem token list")), "revoked");
        succeed(&format!("credential issue admin {name} -o new-{name}.pem"));
        succeed(&format!("--credential new-{name}.pem token list"));
        refused(&mut run(&format!("--credential {name}.pem token list")), "revoked");
    }
    let gateway = Credential::load(cluster.dir().join("credentials/gateway-0.pem")).unwrap();
    let serial = gateway.identity().serial.to_string();
    eventually("its report", || succeed("credential list").contains(&serial).then_some(()));
}

#[test]
#[should_panic = "known issue k-69"]
fn a_new_signing_key_comes_with_a_new_key_for_passes() {
    let cluster = start();
    let back_up = |name| {
        cluster.run(&format!("monitor backup {}", cluster.scratch(name).display())).unwrap();
        fs::read(cluster.scratch(name)).unwrap()
    };
    let (stolen, admin) = (back_up("before"), cluster.dir().join("credentials/admin.pem"));
    for step in ["begin", "switch", "finish"] {
        cluster.run(&format!("credential replace-authority {step}")).unwrap();
        cluster.run(&format!("credential renew {}", admin.display())).unwrap();
        cluster.run("credential renew-daemons").unwrap();
    }
    // One backup is foreign to another if their keys for passes differ.
    let verdict = check_replacement(&stolen, &back_up("after"));
    let is_foreign = verdict.is_err_and(|it| it.to_string().contains("another cluster"));
    assert!(is_foreign, "known issue k-69: an old backup still has the key for passes");
}

#[test]
fn a_revoked_admin_keeps_no_credential_under_another_name() {
    let cluster = start();
    let run = |line: &str| {
        output_of(&mut command(&cluster, &format!("{PROGRAM} --cluster cluster {line}")))
    };
    run("credential issue admin leaver -o leaver.pem").unwrap();
    run("--credential leaver.pem credential issue admin alias -o alias.pem").unwrap();
    run("--credential alias.pem credential renew alias.pem").unwrap();
    run("--credential alias.pem credential issue read-only spy -o spy.pem").unwrap();
    run("--credential leaver.pem credential issue admin heir -o heir.pem").unwrap();
    run("--credential leaver.pem credential issue admin heir -o namesake.pem").unwrap();
    // A renewal takes none of them, and hides none.
    let old = Credential::load(cluster.scratch("leaver.pem")).unwrap().identity().serial;
    run("--credential leaver.pem credential renew leaver.pem").unwrap();
    run(&format!("--credential leaver.pem credential revoke --serial {old}")).unwrap();
    run("--credential spy.pem volume list").unwrap();

    let report = run("--credential heir.pem credential revoke leaver").unwrap();
    assert!(run("events --by leaver").unwrap().contains("alias"));
    for name in ["alias", "spy", "namesake"] {
        assert!(run(&format!("--credential {name}.pem volume list")).is_err(), "{name} works");
    }
    assert!(report.contains("alias, heir, leaver, spy"), "{report}");
    run("--credential heir.pem token list").unwrap();
}

#[test]
#[should_panic = "known issue k-70"]
fn a_revoked_admin_keeps_no_gateways_credential() {
    let cluster = start();
    let run = |line| sh(&cluster, &format!("{PROGRAM} --cluster cluster {line}"));
    run("credential issue admin leaver -o leaver.pem");
    run("--credential leaver.pem credential issue gateway alias -o alias.pem");
    run("credential revoke leaver");
    assert!(count_of(&cluster, "alias") == 0, "known issue k-70: its gateway's is still good");
}
