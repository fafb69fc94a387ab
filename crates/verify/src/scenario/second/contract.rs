//! The smaller promises, each aimed at once, beside tenants and with a node dead or sick.

use std::fs;
use std::process::Command as Program;
use std::time::{Duration, Instant};

use ballast_cast::Cast;

use super::guest::{Guest, VOLUME_SIZE, open_soon, overwrite_all, require_all};
use super::races::{strike_among, with_hiccups_of};
use super::second;
use super::trial::{CHUNK, Trial, USUAL_LIMIT, sleep, wait_for, without};
use super::trust::exchange;
use crate::cluster::{Status, output_of};
use crate::nbd::{Command, Connection};
use crate::pattern::BLOCK;
use crate::scenario::{Needs, Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("refusals", "bad requests and orders are refused, and harm nothing", refusals),
    second("space", "space and copying follow what was written", space).long(),
    second("stalled-group", "one group waits, and is said to, and the rest go on", stalled_group)
        .with_nodes(9)
        .long(),
    second("slow-disk", "a disk that stays slow is sidelined once, and no other is", slow_disk)
        .needing(Needs::BuiltInInjector)
        .long(),
    second("backups", "streams are made and read while nodes die", backups).long(),
    second("reload-and-grow", "a guest goes on through reloads and a resize", reload_and_grow)
        .long(),
];

/// Fills so many chunks from the start of a volume.
fn fill(trial: &Trial, volume: &str, chunks: u64) -> Result {
    let (mut link, mut data) =
        (open_soon(&trial.cluster.uri(0, volume))?, vec![7; CHUNK.exact::<usize>()]);
    trial.count(0, chunks.exact::<usize>());
    (0..chunks).try_for_each(|chunk| exchange(&mut link, Command::Write, chunk * CHUNK, &mut data))
}

/// The command must fail, with a message on standard error and nothing on standard output.
fn require_refusal(trial: &Trial, line: &str) -> Result {
    let output = trial.cluster.command(line).arg("--json").output()?;
    let is_clear =
        !output.status.success() && !output.stderr.is_empty() && output.stdout.is_empty();
    require(is_clear, format!("`{line}` was not refused in words: {output:?}"))
}

fn refusals(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    trial.kill(&["node-0"])?;
    let uri = &trial.cluster.create_volume("disk", VOLUME_SIZE)?;
    let old = overwrite_all(trial, uri)?;
    trial.run("snapshot create disk@old")?;
    let new = overwrite_all(trial, uri)?;

    let mut link = open_soon(uri)?;
    let across_the_end = VOLUME_SIZE - BLOCK as u64;
    for (command, offset, error) in [
        (Command::Write, across_the_end, libc::ENOSPC),
        (Command::Read, across_the_end, libc::EINVAL),
        (Command::Read, u64::MAX - 1, libc::EINVAL),
    ] {
        let answer = link.exchange(command, offset, &mut [1; 2 * BLOCK])?;
        let complaint = format!("a {command:?} at {offset} was answered with {answer:?}");
        require(answer == Err(error.unsigned_abs()), complaint)?;
    }
    let mut last = [1; BLOCK];
    exchange(&mut link, Command::Read, across_the_end, &mut last)?;
    require(last == [0; BLOCK], "WRONG ANSWER: half of a refused write was done")?;

    let snapshots = [0, 1].map(|gateway| trial.cluster.uri(gateway, "disk@old"));
    let mut readers = snapshots.iter().map(|uri| open_soon(uri)).collect::<Result<Vec<_>>>()?;
    for reader in &mut readers {
        let answer = reader.exchange(Command::Write, 0, &mut [1; BLOCK])?;
        require(answer.is_err(), "WRONG ANSWER: a snapshot took a write")?;
    }
    for line in [
        "volume delete disk --yes",
        "snapshot rollback disk@old --yes",
        "snapshot delete disk@old --yes",
        "volume create disk --size 1G",
        "volume locate nothing 0",
        "node drain nobody",
    ] {
        require_refusal(trial, line)?;
    }
    snapshots.iter().try_for_each(|uri| require_all(trial, uri, old, "after the refusals"))?;
    require_all(trial, uri, new, "after the refusals")?;
    trial.restart(&["node-0"])
}

fn space(trial: &Trial) -> Result {
    const CHUNKS: u64 = 32;
    const COPIES: u64 = 3 * CHUNKS * CHUNK;
    let uses = |what: &str, bytes: u64| {
        let is_about = |it: &Status| it.used_bytes.abs_diff(bytes) <= COPIES / 10;
        trial.wait_until(&format!("{bytes} bytes to be in use, {what}"), 60, is_about)
    };
    trial.run("volume create thin --size 1T")?;
    fill(trial, "thin", CHUNKS)?;
    trial.run("snapshot create thin@base")?;
    trial.run("volume clone thin@base clone")?;
    sleep(3.0);
    let before = uses("with a snapshot and a clone", COPIES)?.bytes_copied;

    trial.kill(&["node-0"])?;
    trial.run("volume create missed --size 1T")?;
    fill(trial, "missed", CHUNKS / 8)?;
    trial.restart(&["node-0"])?;
    trial.wait_healthy()?;
    sleep(3.0);
    let copied = trial.cluster.status()?.bytes_copied - before;
    let complaint = format!("{copied} bytes were copied, which is more than the node had missed");
    require(copied <= CHUNKS / 8 * CHUNK, complaint)?;

    for volume in ["clone", "thin", "missed"] {
        trial.insist(format!("volume delete {volume} --yes"))?;
    }
    uses("after every deletion", 0)?;
    trial.admit_usual()
}

/// All three members of one group are paused, so nothing can stand in for them.
fn stalled_group(trial: &Trial) -> Result {
    let mut link = Connection::<u64>::open(&trial.cluster.create_volume("disk", 1024 * CHUNK)?)?;
    trial.wait_healthy()?;
    let members = trial.cluster.acting("disk", 0)?;
    let mut elsewhere = Vec::new();
    for offset in (1..64).map(|chunk| chunk * CHUNK) {
        if without(&trial.cluster.acting("disk", offset)?, &members).len() >= 2 {
            elsewhere.push(offset);
        }
    }
    trial.perform(format!("pause {}", members.join(",")))?;
    for offset in [0; 8].into_iter().chain(elsewhere.clone()) {
        link.submit(Command::Write, offset, BLOCK.exact::<u32>(), offset).fill(1);
    }
    let mut answers = Vec::new();
    let mut await_answers = |what: &str, count: usize| {
        wait_for(what, 60, || {
            link.send()?;
            link.receive(|offset, reply| answers.push((offset, reply.is_ok())))?;
            Ok((answers.len() >= count).then(|| answers.clone()))
        })
    };
    let early = await_answers("the writes to other groups", elsewhere.len())?;
    require(early.iter().all(|(offset, _)| *offset != 0), "a group with no member answered")?;
    trial.wait_until("`status` to show the stall", 30, |status| status.groups.stalled > 0)?;

    let began = Instant::now();
    require_refusal(trial, "snapshot create disk@never")?;
    // The promise is of 6.5 s in the monitors, to which the command adds its own start.
    let took = began.elapsed();
    require(took < Duration::from_secs(8), format!("a snapshot took {took:.1?} to fail"))?;

    trial.perform(format!("resume {}", members.join(",")))?;
    let all = await_answers("the writes that waited", elsewhere.len() + 8)?;
    trial.count(0, all.len());
    require(all.iter().all(|(_, is_done)| *is_done), "a write that waited was given an error")?;
    trial.admit_usual()
}

fn slow_disk(trial: &Trial) -> Result {
    const SICK: &str = "node-2";
    trial.admit_usual()?;
    sleep(5.0);
    trial.perform(format!("disk {SICK} slow 50 50 1"))?;
    trial.wait_until("the slow disk to be sidelined", 60, |it| it.is(SICK, "sidelined"))?;
    // Past the end of its first probation.
    sleep(30.0);
    let status = trial.cluster.status()?;
    let is_just = status.nodes.iter().all(|it| it.times_sidelined == u64::from(it.name == SICK));
    require(
        is_just && status.is(SICK, "sidelined"),
        format!("wrong verdicts: {:?}", status.nodes),
    )?;
    trial.perform(format!("disk {SICK} heal"))?;
    trial.wait_until("it to be taken back unaided", USUAL_LIMIT, Status::is_healthy).map(drop)
}

fn backups(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    let file = |name: &str| trial.cluster.scratch(name).display().to_string();
    let [whole, increment, damaged, image] = ["whole", "increment", "damaged", "image"].map(file);
    let uri = &trial.cluster.create_volume("disk", VOLUME_SIZE)?;
    let copy = |snapshot: &str| trial.cluster.uri(0, &format!("copy{snapshot}"));
    let crashes = trial.in_background(|trial, _| {
        let nodes = trial.nodes();
        with_hiccups_of(trial, &nodes, 1.0, || strike_among(trial, &nodes, 8))
    });
    let first = overwrite_all(trial, uri)?;
    trial.insist("snapshot create disk@first")?;
    let second = overwrite_all(trial, uri)?;
    trial.insist("snapshot create disk@second")?;
    trial.run(format!("snapshot export disk@first {whole}"))?;
    trial.run(format!("snapshot export disk@second {increment} --from disk@first"))?;
    crashes.finish()?;

    trial.kill(&["node-0"])?;
    trial.run(format!("snapshot import {whole} copy"))?;
    let mut bytes = fs::read(&increment)?;
    let late = bytes.len() * 3 / 4;
    bytes[late] ^= 1;
    fs::write(&damaged, bytes)?;
    require_refusal(trial, &format!("snapshot import {damaged} copy"))?;
    require_all(trial, &copy(""), first, "after a damaged stream")?;
    trial.insist(format!("snapshot import {increment} copy"))?;
    require_all(trial, &copy("@first"), first, "after an import")?;
    require_all(trial, &copy("@second"), second, "after an import")?;

    // An increment must not be laid on a volume that has changed since its base.
    trial.run(format!("snapshot import {whole} changed"))?;
    let own = overwrite_all(trial, &trial.cluster.uri(0, "changed"))?;
    sleep(2.0);
    require_refusal(trial, &format!("snapshot import {increment} changed"))?;
    require_all(trial, &trial.cluster.uri(0, "changed"), own, "after a refused stream")?;

    // A compressed image is unpacked or refused, and never taken for a disk.
    fs::write(&image, vec![9; VOLUME_SIZE.exact::<usize>()])?;
    output_of(Program::new("gzip").arg(&image))?;
    fs::File::options().write(true).open(format!("{image}.gz"))?.set_len(VOLUME_SIZE)?;
    if trial.attempt(format!("snapshot import {image}.gz unpacked@base --raw")) {
        require_all(trial, &trial.cluster.uri(0, "unpacked"), 9, "from a compressed image")?;
    }
    trial.restart(&["node-0"])
}

fn reload_and_grow(trial: &Trial) -> Result {
    trial.admit_usual()?;
    trial.kill(&["node-0"])?;
    let uri = trial.cluster.create_volume("disk", VOLUME_SIZE)?;
    let guest = Guest::start(trial, std::slice::from_ref(&uri))?;
    for round in 1..=4 {
        trial.run(format!("volume resize disk --size {}", (round + 1) * VOLUME_SIZE))?;
        trial.gateways().iter().try_for_each(|name| trial.cluster.reload(name))?;
        sleep(2.0);
        guest.writes("after a reload")?;
        let mut block = [1; BLOCK];
        exchange(&mut open_soon(&uri)?, Command::Read, round * VOLUME_SIZE, &mut block)?;
        require(block == [0; BLOCK], "WRONG ANSWER: a volume's new end is not zeroes")?;
    }
    let broken: f64 = trial.audit()?.iter().map(|it| it.get("broken")).sum();
    require(guest.troubles() == 0 && broken == 0.0, "a reload disturbed a client")?;
    guest.shut_down()?;
    require_all(trial, &uri, Guest::BYTE, "after it has grown")?;
    trial.restart(&["node-0"])
}
