//! The claims of `docs/operating/security.md`, tried under load and across failures.

use std::fs;
use std::time::Duration;

use ballast_cast::Cast;
use rustix::process::Signal;

use super::client::Tenant;
use super::second;
use super::trial::{CHUNK, Trial, USUAL_LIMIT, after, sleep, without};
use crate::nbd::{Command, Connection};
use crate::pattern::BLOCK;
use crate::scenario::{Error, Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("roles", "only an admin's credential changes anything", roles),
    second("grants", "a gateway opens only what it was granted, across restarts", grants),
    second("revocation", "a revoked gateway loses what it has open", revocation),
    second("renewal", "every credential is renewed, and no connection breaks", renewal),
    second("new-authority", "the signing key is replaced while a node is down", new_authority),
    second("old-bytes", "one tenant's space goes to the next, which sees zeroes", old_bytes)
        .with_nodes(4),
];

/// Makes one request, which must succeed.
pub fn exchange(
    link: &mut Connection<()>,
    command: Command,
    offset: u64,
    data: &mut [u8],
) -> Result {
    let failed = |number| Error::Broken(format!("error {number} for {command:?} at {offset}"));
    link.exchange(command, offset, data)?.map_err(failed)
}

fn open(trial: &Trial, gateway: usize, volume: &str) -> Result<Connection<()>> {
    Ok(Connection::open(&trial.cluster.uri(gateway, volume))?)
}

fn credential(trial: &Trial, name: &str) -> String {
    format!("{}/credentials/{name}.pem", trial.cluster.dir().display())
}

/// Returns the new credential's path.
fn issue(trial: &Trial, role: &str, name: &str) -> Result<String> {
    let path = trial.cluster.scratch(&format!("{name}.pem")).display().to_string();
    trial.run(format!("credential issue {role} {name} -o {path}"))?;
    Ok(path)
}

fn renew_all(trial: &Trial, options: &str) -> Result {
    for name in trial.everyone().iter().map(String::as_str).chain(["admin"]) {
        trial.run(format!("credential renew {} {options}", credential(trial, name)))?;
    }
    Ok(())
}

fn restart_monitors(trial: &Trial) -> Result {
    trial.kill(&trial.monitors())?;
    trial.wipe(&["monitor-0"])?;
    trial.restart(&trial.monitors())?;
    trial.wait_until("a quorum", USUAL_LIMIT, |_| true).map(drop)
}

fn require_refusal(trial: &Trial, holder: &str, line: &str) -> Result {
    let output = trial.cluster.command(&format!("--credential {holder} {line}")).output()?;
    let is_refused = !output.status.success() && output.stdout.is_empty();
    require(is_refused, format!("{holder} was allowed `{line}`"))
}

fn roles(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let (viewer, former) = (issue(trial, "read-only", "viewer")?, issue(trial, "admin", "former")?);
    trial.run(format!("--credential {former} volume create idle --size 4M"))?;
    trial.run("credential revoke former")?;
    let file = trial.cluster.scratch("stolen").display().to_string();
    let changes = [
        "volume create x --size 1G",
        "volume delete idle --yes",
        "volume resize idle --size 1G",
        "volume share idle",
        "volume grant idle --none",
        "node drain node-0",
        "node sideline node-0",
        "node declare-lost node-0 --yes",
        "config set rebuild-after 1s",
        "scrub",
        "token node",
        "monitor remove monitor-2",
        "credential revoke node-0",
        &format!("monitor backup {file}"),
        &format!("credential issue admin me -o {file}"),
    ];
    for _ in 0..2 {
        trial.run(format!("--credential {viewer} status"))?;
        changes.iter().try_for_each(|line| require_refusal(trial, &viewer, line))?;
        for outsider in [&former, &credential(trial, "node-0"), &credential(trial, "gateway-0")] {
            require_refusal(trial, outsider, changes[0])?;
            require_refusal(trial, outsider, "volume list")?;
        }
        restart_monitors(trial)?;
    }
    Ok(())
}

fn grants(trial: &Trial) -> Result {
    trial.admit(Tenant::new("mine", 8, &[0]))?;
    trial.run("volume create idle --size 4M --shared")?;
    trial.run("volume grant mine gateway-0")?;
    trial.run("volume grant idle gateway-0")?;
    for _ in 0..2 {
        require(open(trial, 0, "idle").is_ok(), "a granted gateway is refused")?;
        require(open(trial, 1, "idle").is_err(), "a gateway opened what it was not granted")?;
        restart_monitors(trial)?;
        trial.restart(&["gateway-1"])?;
        sleep(1.0);
    }
    Ok(())
}

/// Whether a read is answered with data within a few seconds.
fn can_read(link: &mut Connection<()>) -> bool {
    link.submit(Command::Read, 0, BLOCK.exact(), ());
    let (is_late, mut is_served) = (after(4), false);
    while link.in_flight() > 0 && !is_late() {
        let waited = link.send().and_then(|()| link.wait(Duration::from_millis(100)));
        if waited.and_then(|()| link.receive(|(), reply| is_served = reply.is_ok())).is_err() {
            break;
        }
    }
    is_served
}

/// That holds even once all those who knew of the revocation have restarted.
fn revocation(trial: &Trial) -> Result {
    trial.admit(Tenant::new("bystander", 32, &[0]))?;
    trial.run("volume create secret --size 4M")?;
    let mut link = open(trial, 1, "secret")?;
    exchange(&mut link, Command::Write, 0, &mut [b's'; BLOCK])?;
    trial.signal(&["gateway-1"], Signal::STOP)?;
    trial.run("credential revoke gateway-1")?;
    trial.run("credential revoke node-5")?;
    sleep(1.0);
    let others = without(&[trial.nodes(), trial.monitors()].concat(), &["node-5"]);
    trial.kill(&others)?;
    trial.restart(&others)?;
    trial.signal(&["gateway-1"], Signal::CONT)?;
    require(!can_read(&mut link), "a revoked gateway was served")?;
    trial.audit()?;
    require(trial.cluster.status()?.is("node-5", "down"), "a revoked node is in service")?;
    let mut block = [0; BLOCK];
    exchange(&mut open(trial, 0, "secret")?, Command::Read, 0, &mut block)?;
    require(block == [b's'; BLOCK], "WRONG ANSWER: the revoked gateway's write is lost")?;
    for (role, name) in [("node", "node-5"), ("gateway", "gateway-1")] {
        trial.kill(&[name])?;
        fs::remove_file(credential(trial, name))?;
        trial.run(format!("credential issue {role} {name} -o {}", credential(trial, name)))?;
        trial.restart(&[name])?;
    }
    Ok(())
}

fn renewal(trial: &Trial) -> Result {
    trial.admit_usual()?;
    renew_all(trial, "--revoke-old")?;
    require(trial.audit()?.iter().all(|it| it.get("broken") == 0.0), "renewal broke connections")
}

fn new_authority(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let former = issue(trial, "admin", "former")?;
    for step in ["begin", "switch", "finish"] {
        trial.kill(&["node-0"])?;
        trial.run(format!("credential replace-authority {step}"))?;
        renew_all(trial, "")?;
        sleep(3.0);
        trial.restart(&["node-0"])?;
        trial.heals()?;
    }
    require(!trial.attempt(format!("--credential {former} status")), "the old key still opens")?;
    trial.kill(&trial.everyone())?;
    trial.restart(&trial.everyone())
}

/// A node misses each deletion.
fn old_bytes(trial: &Trial) -> Result {
    const CHUNKS: u64 = 24;
    for absent in &trial.nodes()[..3] {
        trial.cluster.create_volume("tenant", CHUNKS * CHUNK)?;
        let (mut link, mut data) = (open(trial, 0, "tenant")?, vec![b'S'; CHUNK.exact()]);
        for chunk in 0..CHUNKS {
            exchange(&mut link, Command::Write, chunk * CHUNK, &mut data)?;
        }
        drop(link);
        trial.kill(&[absent])?;
        trial.insist("volume delete tenant --yes")?;
        trial.admit(Tenant::new("tenant", CHUNKS, &[0]))?;
        sleep(2.0);
        trial.restart(&[absent])?;
        trial.heals()?;
        trial.client.remove("tenant")?;
        let mut link = open(trial, 1, "tenant")?;
        for chunk in 0..CHUNKS {
            exchange(&mut link, Command::Read, chunk * CHUNK, &mut data)?;
            let is_leaked = data.windows(16).any(|bytes| bytes == [b'S'; 16]);
            require(!is_leaked, "WRONG ANSWER: another tenant's bytes")?;
        }
        drop(link);
        trial.insist("volume delete tenant --yes")?;
    }
    trial.wait_until("the space to be freed", 60, |status| status.used_bytes == 0)?;
    trial.admit_usual()
}
