//! What a stranger, or the holder of an old token or certificate, can get from the monitors.

use std::time::Duration;
use std::{fs, thread};

use ballast_runtime::trust::{Identity, KeyRequest};
use ballast_verify::cluster::{Cluster, output_of};
use serde_json::{Value, json};

use crate::{curl, refused, start};

/// A request to join as a gateway, which can be sent again byte for byte.
struct Join {
    secret: String,
    body: String,
}

impl Join {
    fn new(secret: &str, name: &str) -> Self {
        let key = KeyRequest::generate().unwrap().public_key_pem();
        let body = json!({"role": "gateway", "name": name, "public_key": key});
        Self { secret: secret.to_owned(), body: body.to_string() }
    }

    fn send(&self, cluster: &Cluster) -> (u32, String) {
        fs::write(cluster.scratch("join.json"), &self.body).unwrap();
        curl(cluster, None, "--json @join.json", &format!("/v1/join/{}", self.secret))
    }

    fn serial(&self, cluster: &Cluster) -> u64 {
        let (code, body) = self.send(cluster);
        assert_eq!(code, 200, "{body}");
        let body: Value = serde_json::from_str(&body).unwrap();
        Identity::from_pem(body["certificates"].as_str().unwrap()).unwrap().serial
    }
}

/// Returns its secret.
fn token_for_one(cluster: &Cluster, letter: &str, seconds: u64) -> String {
    let secret = letter.repeat(32);
    let body = json!({"secret": secret, "role": "gateway", "seconds": seconds, "uses": 1});
    assert_eq!(curl(cluster, Some("admin"), &format!("--json '{body}'"), "/v1/tokens").0, 200);
    secret
}

#[test]
fn a_stranger_leaves_no_trace_in_the_monitors_state() {
    let cluster = start();
    let long = Join::new("no-token", &"mole".repeat(3000)).send(&cluster);
    assert!(long.0 == 400 && long.1.len() < 2000, "{} with {} bytes", long.0, long.1.len());
    assert_eq!(Join::new("no-token", &"mole".repeat(5000)).send(&cluster).0, 413);
    assert_eq!(Join::new("no-token", ".mole").send(&cluster).0, 400);
    assert_eq!(Join::new("no-token", "mole").send(&cluster).0, 401);
    assert!(!curl(&cluster, Some("admin"), "", "/v1/backup").1.contains("mole"));
}

#[test]
fn a_replayed_join_gets_the_same_certificate_or_none() {
    let cluster = start();
    let revoked = Join::new(&token_for_one(&cluster, "a", 600), "revoked");
    assert_eq!(revoked.serial(&cluster), revoked.serial(&cluster));
    cluster.run("credential revoke revoked").unwrap();
    assert_eq!(revoked.send(&cluster).0, 401);

    let expired = Join::new(&token_for_one(&cluster, "b", 10), "expired");
    expired.serial(&cluster);
    thread::sleep(Duration::from_secs(11));
    assert_eq!(expired.send(&cluster).0, 401);

    let outlived = Join::new(&token_for_one(&cluster, "c", 600), "outlived");
    outlived.serial(&cluster);
    cluster.run("credential replace-authority begin").unwrap();
    assert_eq!(outlived.send(&cluster).0, 401);
}

#[test]
fn tokens_are_withdrawn_on_an_order_and_when_an_admin_is_revoked() {
    let cluster = start();
    let leaked = token_for_one(&cluster, "a", 600);
    cluster.run("credential withdraw-tokens").unwrap();
    assert_eq!(Join::new(&leaked, "mole").send(&cluster).0, 401);

    let thief = cluster.scratch("thief.pem");
    cluster.run(&format!("credential issue admin thief -o {}", thief.display())).unwrap();
    let kept = token_for_one(&cluster, "b", 600);
    let back_door = token_for_one(&cluster, "c", 1 << 32);
    cluster.run("credential revoke node-0").unwrap();
    Join::new(&kept, "honest").serial(&cluster);
    cluster.run("credential revoke thief").unwrap();
    assert_eq!(Join::new(&back_door, "mole").send(&cluster).0, 401);
}

#[test]
fn revoking_a_name_covers_the_certificate_that_the_cluster_was_made_with() {
    let cluster = start();
    let (stolen, alice) = (cluster.scratch("stolen.pem"), cluster.scratch("alice.pem"));
    fs::copy(cluster.dir().join("credentials/admin.pem"), &stolen).unwrap();
    cluster.run("credential recover-admin").unwrap();
    cluster.run(&format!("credential issue admin alice -o {}", alice.display())).unwrap();
    let with = |file, line: &str| {
        let mut command = cluster.command(line);
        command.arg("--credential").arg(file);
        command
    };
    refused(&mut with(&alice, "credential revoke nobody"), "nobody");
    output_of(&mut with(&alice, "credential revoke admin")).unwrap();
    refused(&mut with(&stolen, "volume create by-thief --size 1M"), "revoked");

    let list = output_of(&mut with(&alice, "credential list")).unwrap();
    let admins: Vec<_> = list.lines().filter(|line| line.starts_with("admin ")).collect();
    assert!(admins.len() >= 2 && admins.iter().all(|it| it.ends_with("revoked")), "{list}");
}

#[test]
fn a_join_replaces_no_key_that_has_its_name() {
    let cluster = start();
    let (token, folder) =
        (cluster.run("token gateway").unwrap(), cluster.dir().join("credentials"));
    let key = || fs::read(folder.join("authority.pem")).unwrap();
    let before = key();
    let line = format!("join {} --name authority --config-dir {}", token.trim(), folder.display());
    refused(&mut cluster.command(&line), "choose another name");
    assert!(key() == before);

    fs::write(folder.join("host.key"), "another program's").unwrap();
    cluster.run(&line.replace("--name authority", "--name host")).unwrap();
    assert_eq!(fs::read(folder.join("host.key")).unwrap(), b"another program's");
}
