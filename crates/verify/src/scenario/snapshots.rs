//! Snapshots and clones, made and taken apart while processes die.
//!
//! The usual volumes are snapshotted under their recorded load, whose history shows any harm to
//! them. What a snapshot holds is checked on a volume of its own, where a [`Counter`] writes 1, 2, 3
//! and so on, each only once the last is acknowledged. One moment of that is known by one number.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use serde::Deserialize;

use super::trial::{HEALING_LIMIT, Trial, sleep};
use super::{Error, Result, Scenario, require, scenario};
use crate::cluster::Status;
use crate::nbd::{Command, Connection};

pub const ALL: &[Scenario] = &[
    scenario(
        "snapshots",
        "snapshots are taken and deleted while nodes and monitors die",
        snapshots,
    ),
    scenario("clones", "clones are flattened and orphaned while nodes and a gateway die", clones)
        .losing_gateways(),
];

/// The counter goes round this many places, which lie in different segments and chunks.
const PLACES: u64 = 61;
const STRIDE: u64 = 1 << 20;
/// Less than a block, so that each write is merged with what lies beneath.
const PLACE_BYTES: usize = 1024;

#[derive(Default)]
struct Counter {
    sent: AtomicU64,
    acknowledged: AtomicU64,
    is_stopped: AtomicBool,
}

#[derive(Deserialize)]
struct Usage {
    total: u64,
}

fn exchange(to: &mut Connection<()>, command: Command, offset: u64, data: &mut [u8]) -> Result {
    let answer = to.exchange(command, offset, data)?;
    require(answer.is_ok(), format!("{command:?} at {offset} failed with {answer:?}"))
}

fn contents(count: u64) -> Vec<u8> {
    count.to_le_bytes().repeat(PLACE_BYTES / 8)
}

impl Counter {
    /// Goes on from where it was, taking the URIs in turn.
    fn count(&self, uris: &[String], last: u64) -> Result {
        let mut all =
            uris.iter().map(|uri| Connection::open(uri)).collect::<Result<Vec<_>, _>>()?;
        while !self.is_stopped.load(SeqCst) && self.sent.load(SeqCst) < last {
            let count = self.sent.fetch_add(1, SeqCst) + 1;
            all.rotate_left(1);
            exchange(&mut all[0], Command::Write, count % PLACES * STRIDE, &mut contents(count))?;
            self.acknowledged.store(count, SeqCst);
        }
        Ok(())
    }
}

/// The count at which an export stands. It must hold every earlier write, and no later one.
fn moment_of(uri: &str) -> Result<u64> {
    let (mut connection, mut places) = (Connection::open(uri)?, Vec::new());
    for place in 0..PLACES {
        let mut data = vec![0; PLACE_BYTES];
        exchange(&mut connection, Command::Read, place * STRIDE, &mut data)?;
        places.push(data);
    }
    let count_in = |data: &Vec<u8>| u64::from_le_bytes(*data.first_chunk().expect("a whole place"));
    let moment = places.iter().map(count_in).max().unwrap_or(0);
    for (data, place) in places.iter().zip(0..) {
        let expected = moment.saturating_sub((moment + PLACES - place) % PLACES);
        let complaint = format!(
            "{uri} is not one moment: it has write {moment}, and {} for {expected}",
            count_in(data)
        );
        require(*data == contents(expected), format!("WRONG ANSWER: {complaint}"))?;
    }
    Ok(moment)
}

fn expect_moment(trial: &Trial, export: &str, expected: u64) -> Result {
    let found = moment_of(&trial.cluster.uri(0, export))?;
    require(
        found == expected,
        format!("WRONG ANSWER: {export} is at write {found}, not {expected}"),
    )
}

/// A snapshot may be refused while a fault lasts, but not for long. Returns the name that was taken.
fn take(trial: &Trial, volume: &str, number: usize) -> Result<String> {
    let mut refusal = None;
    for attempt in 0..10 {
        let name = format!("{volume}@{number}-{attempt}");
        match trial.cluster.run(&format!("snapshot create {name}")) {
            Ok(_) => return Ok(name),
            Err(error) => refusal = Some(error),
        }
    }
    Err(refusal.expect("it was tried").into())
}

fn snapshots(trial: &Trial) -> Result {
    for (volume, sharing, gateways) in [("own", "", 1), ("both", "--shared", 2)] {
        trial.cluster.run(&format!("volume create {volume} --size 64M {sharing}"))?;
        let uris: Vec<_> =
            (0..gateways).map(|gateway| trial.cluster.uri(gateway, volume)).collect();
        let counter = Counter::default();
        let kept = thread::scope(|scope| {
            let counting = scope.spawn(|| counter.count(&uris, u64::MAX));
            let kept = take_through_faults(trial, volume, &counter);
            counter.is_stopped.store(true, SeqCst);
            counting.join().expect("the counter does not panic").and(kept)
        })?;
        expect_moment(trial, volume, counter.sent.load(SeqCst))?;
        let (oldest, moment) = &kept[0];
        trial.run_soon(&format!("snapshot rollback {oldest} --yes"))?;
        for (snapshot, moment) in kept.iter().rev() {
            expect_moment(trial, snapshot, *moment)?;
            trial.run_soon(&format!("snapshot delete {snapshot} --yes"))?;
        }
        await_space(trial, volume)?;
        expect_moment(trial, volume, *moment)?;
    }
    Ok(())
}

/// Returns those that were not deleted, with their moments.
fn take_through_faults(
    trial: &Trial,
    volume: &str,
    counter: &Counter,
) -> Result<Vec<(String, u64)>> {
    let (mut kept, nodes) = (Vec::<(String, u64)>::new(), trial.cluster.names("node"));
    for round in 0..6 {
        let victim = if round % 3 == 2 { trial.leader()? } else { nodes[round].clone() };
        trial.cluster.kill(&victim)?;
        let earliest = counter.acknowledged.load(SeqCst);
        let name = take(trial, volume, round)?;
        let latest = counter.sent.load(SeqCst);
        let moment = moment_of(&trial.cluster.uri(round % 2, &name))?;
        let complaint = format!("{name} is at write {moment}, and not from {earliest} to {latest}");
        require((earliest..=latest).contains(&moment), format!("WRONG ANSWER: {complaint}"))?;
        kept.push((name, moment));

        let loaded = take(trial, ["busy", "lone", "shared"][round % 3], round)?;
        trial.cluster.restart(&victim)?;
        trial.serves("after a snapshot")?;
        trial.run_soon(&format!("snapshot delete {loaded} --yes"))?;
        if round % 2 == 1 {
            trial.run_soon(&format!("snapshot delete {} --yes", kept.remove(round / 2).0))?;
        }
        trial.wait_until("a healthy cluster", Status::is_healthy)?;
    }
    Ok(kept)
}

/// With no snapshot left, each place takes one segment.
fn await_space(trial: &Trial, volume: &str) -> Result {
    let deadline = Instant::now() + HEALING_LIMIT;
    loop {
        let usage = trial.cluster.json::<Usage>(&format!("volume usage {volume}"));
        match usage.map(|usage| usage.total) {
            Ok(total) if total <= PLACES * (256 << 10) => return Ok(()),
            other if Instant::now() > deadline => {
                return Err(Error::Broken(format!("{volume} still takes {other:?} bytes")));
            }
            _ => sleep(0.2),
        }
    }
}

fn clones(trial: &Trial) -> Result {
    let (cluster, counter) = (&trial.cluster, Counter::default());
    cluster.create_volume("level-0", 64 << 20)?;
    let moment_at = |level: u64| 100 + 20 * level;
    for level in 0..4 {
        counter.count(&[cluster.uri(0, &format!("level-{level}"))], moment_at(level))?;
        cluster.run(&format!("snapshot create level-{level}@base"))?;
        cluster.run(&format!("volume clone level-{level}@base level-{}", level + 1))?;
    }
    trial.run_soon("volume delete level-0 --yes")?;
    trial.run_soon("snapshot delete level-2@base --yes")?;
    // So that the flattening is under way when its gateway and a node die.
    trial.every_disk("slow 0 20 1")?;
    for (level, node) in [(3, "node-0"), (1, "node-1")] {
        cluster.run(&format!("volume flatten level-{level}"))?;
        sleep(0.8);
        trial.each(&[node, "gateway-0", "gateway-1"], |it, name| it.restart(name))?;
        trial.serves("after a restart")?;
        expect_moment(trial, "level-4", moment_at(3))?;
        trial.wait_until("a healthy cluster", Status::is_healthy)?;
    }
    trial.every_disk("heal")?;
    for level in 1..4 {
        cluster.run(&format!("volume flatten level-{level} --wait"))?;
        expect_moment(trial, &format!("level-{level}"), moment_at(level))?;
    }
    expect_moment(trial, "level-1@base", moment_at(1))?;
    (1..4).try_for_each(|level| trial.run_soon(&format!("volume delete level-{level} --yes")))?;
    counter.count(&[cluster.uri(0, "level-4")], moment_at(4))?;
    cluster.run("volume flatten level-4 --wait")?;
    await_space(trial, "level-4")?;
    expect_moment(trial, "level-4", moment_at(4))
}
