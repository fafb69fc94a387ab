//! Short stalls on every node at once, so that drops, replays and promotions race with heavier faults.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use ballast_cast::Cast;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use super::client::Tenant;
use super::faults::{Fault, black_out, filter, overwrite, start_operator, written_blocks};
use super::rewinds::go_on_from;
use super::second;
use super::trial::{Background, CHUNK, Trial, USUAL_LIMIT, after, is_raised, sleep, without};
use super::trust::exchange;
use crate::cluster::output_of;
use crate::nbd::{self, Connection};
use crate::pattern::BLOCK;
use crate::scenario::{Needs, Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    race("hiccups", "every process stalls for a moment, again and again", 6, alone),
    race("hiccups-and-crashes", "the same, among crashes and power cuts", 5, and_crashes),
    race("hiccups-and-one-away", "a node goes while the others lag", 3, and_one_away).long(),
    race("hiccups-on-a-bad-network", "short packets are lost, doubled and spoilt", 5, bad_network),
    race("hiccups-at-peak", "deep queues overflow what is kept for a laggard", 5, at_peak).long(),
    race("hiccups-and-blackouts", "all lose power amid drops and promotions", 4, and_blackouts)
        .long(),
    race("hiccups-and-amnesia", "one disk at a time returns old or empty", 4, |trial| {
        set_up(trial).and_then(|()| forget_in_turn(trial, 8))
    })
    .long(),
    race("each-copy-after-hiccups", "each copy is proved by emptying the others", 3, each_copy)
        .long(),
    race("never-one-copy", "no write is taken while two disks of three hang", 3, never_one_copy)
        .needing(Needs::FuseInjector),
    race("hiccups-and-rot", "bytes change on a disk while its node lags", 4, |trial| {
        set_up(trial).and_then(|()| rot_in_turn(trial))
    })
    .long(),
    race("islands", "a gateway and a dropped node hear only each other", 3, islands),
    race("only-good-copy-lags", "blocks rot on two disks while the third lags", 3, good_copy_lags),
];

pub const fn race(
    name: &'static str,
    about: &'static str,
    nodes: usize,
    play: fn(&Trial) -> Result,
) -> Scenario {
    second(name, about, play).with_nodes(nodes).with_disks_of(1 << 30).on_fuse()
}

const SEGMENT: usize = 256 << 10;
/// The sets of addresses whose packets are lost, and the rule for each.
const LOSSES: [(&str, &str); 6] = [
    ("deaf", "ip daddr @deaf"),
    ("mute", "ip saddr @mute"),
    ("lossy", "ip daddr @lossy numgen random mod 3 0"),
    ("deaf_to_data", "ip daddr @deaf_to_data meta l4proto udp"),
    ("mute_to_monitors", "ip saddr @mute_to_monitors meta l4proto tcp"),
    ("deaf_to_monitors", "ip daddr @deaf_to_monitors meta l4proto tcp"),
];

/// Runs `work` while each process is hindered for 5 to 320 ms, again and again, and regardless of the
/// others. A node rests for `rest` seconds on average, and any other process for six times as long.
pub fn with_hiccups(trial: &Trial, rest: f64, work: impl FnOnce() -> Result) -> Result {
    with_hiccups_of(trial, &trial.everyone(), rest, work)
}

pub fn with_hiccups_of(
    trial: &Trial,
    names: &[String],
    rest: f64,
    work: impl FnOnce() -> Result,
) -> Result {
    let nft = |script: &str| trial.cluster.firewall(script);
    nft("add table ip hiccups; add chain ip hiccups input { type filter hook input priority 0; }")?;
    for (set, rule) in LOSSES {
        nft(&format!("add set ip hiccups {set} {{ type ipv4_addr; }}"))?;
        nft(&format!("add rule ip hiccups input {rule} drop"))?;
    }
    let start = |name: &String| {
        let (name, seed) = (name.clone(), trial.random().random());
        trial.in_background(move |trial, is_over| hinder(trial, &name, rest, seed, is_over))
    };
    let threads = Vec::from_iter(names.iter().map(start));
    let worked = work();
    threads.iter().for_each(Background::warn);
    threads.into_iter().try_for_each(Background::finish)?;
    nft("delete table ip hiccups")?;
    trial.note("the hiccups end");
    worked
}

fn hinder(trial: &Trial, name: &str, rest: f64, seed: u64, is_over: &AtomicBool) -> Result {
    let (mut random, is_node) = (SmallRng::seed_from_u64(seed), name.starts_with("node"));
    let rest = if is_node { rest } else { 6.0 * rest };
    let host = trial.cluster.process(name)?.host;
    loop {
        let gap = Duration::from_secs_f64(-rest * (1.0 - random.random::<f64>()).ln());
        let due = Instant::now() + gap;
        while !is_raised(is_over) && Instant::now() < due {
            std::thread::sleep((due - Instant::now()).min(Duration::from_millis(20)));
        }
        if is_raised(is_over) {
            return Ok(());
        }
        let length = 0.005 * 64_f64.powf(random.random());
        match random.random_range(0..if is_node && trial.has_fuse { 5 } else { 2 }) {
            0 => {
                trial.signal(&[name], Signal::STOP)?;
                sleep(length);
                trial.signal(&[name], Signal::CONT)?;
            }
            1 => {
                let (set, _) = LOSSES.choose(&mut random).expect("there are some");
                let element = format!("element ip hiccups {set} {{ {host} }}");
                trial.note(format!("add {element}"));
                trial.cluster.firewall(&format!("add {element}"))?;
                sleep(length);
                trial.cluster.firewall(&format!("delete {element}"))?;
                trial.note(format!("delete {element}"));
            }
            _ => {
                let orders = ["stall", "stall", "stall", "slow 20 20 1", "slow 0 60 0.2"];
                let order = orders.choose(&mut random).expect("there are some");
                trial.perform(format!("disk {name} {order}"))?;
                sleep(length);
                trial.perform(format!("disk {name} heal"))?;
            }
        }
    }
}

/// Lets hiccups go on for so long, with no other fault.
pub fn hiccup_for(trial: &Trial, rest: f64, seconds: f64) -> Result {
    with_hiccups(trial, rest, || {
        sleep(seconds);
        Ok(())
    })
}

/// For so many seconds, one or two processes at a time are killed, paused or lose power.
pub fn strike(trial: &Trial, seconds: u64) -> Result {
    strike_among(trial, &[trial.everyone(), trial.nodes(), trial.nodes()].concat(), seconds)
}

pub fn strike_among(trial: &Trial, names: &[String], seconds: u64) -> Result {
    use Fault::{Crash, CrashInStart, HostLosesPower, Pause};
    let menu = [Crash, Crash, CrashInStart, Pause, HostLosesPower, HostLosesPower];
    let is_over = after(seconds);
    while !is_over() {
        let victims = BTreeSet::from_iter(trial.sample(names, trial.pick(&[1, 2])));
        let undos = victims.iter().map(|name| trial.pick(&menu).strike(trial, name));
        for undo in undos.collect::<Result<Vec<_>>>()? {
            sleep(trial.between(0.0, trial.pick(&[0.0, 0.05, 0.3, 1.5])));
            undo.perform(trial)?;
        }
        sleep(trial.between(0.2, 2.0));
    }
    Ok(())
}

/// Every process loses power, and is started again.
pub fn black_out_all(trial: &Trial) -> Result {
    black_out(trial, &trial.everyone())?;
    trial.restart(&trial.everyone())
}

/// Reads everything back, and ends the probations that hiccups have earned.
pub fn settle(trial: &Trial) -> Result {
    trial.audit()?;
    let status = trial.wait_until("a healthy cluster", USUAL_LIMIT, |status| {
        for node in status.nodes.iter().filter(|node| node.state == "sidelined") {
            trial.attempt(format!("node readmit {}", node.name));
        }
        status.is_healthy()
    })?;
    let lags = Vec::from_iter(status.nodes.iter().map(|node| node.times_lagging));
    trial.note(format!("healthy at epoch {}, after lags: {lags:?}", status.epoch));
    Ok(())
}

/// Once all three nodes act, empties two, so that every later answer comes from the third's copy.
pub fn leave_only(trial: &Trial, survivor: &str) -> Result {
    trial.hold()?;
    settle(trial)?;
    let others = without(&trial.nodes(), &[survivor]);
    trial.kill(&others)?;
    trial.wipe(&others)?;
    trial.restart(&others)?;
    sleep(2.0);
    go_on_from(trial, &[survivor.into()])?;
    trial.go()
}

/// One disk at a time returns empty or old. Two copies have every write, so none may be lost.
pub fn forget_in_turn(trial: &Trial, rounds: u32) -> Result {
    for _ in 0..rounds {
        let pair = trial.sample(&trial.nodes(), 2);
        let forgetful = &pair[..1];
        with_hiccups(trial, 0.3, || {
            sleep(trial.between(0.5, 2.0));
            trial.kill(forgetful)?;
            let saved = trial.cluster.back_up(&forgetful[0])?;
            trial.restart(forgetful)?;
            sleep(trial.pick(&[0.3, 0.6, 1.0, 2.0]));
            let gateways = if trial.chance(0.5) { trial.gateways() } else { Vec::new() };
            let rebooted = [trial.pick(&[forgetful, &pair]), &gateways].concat();
            black_out(trial, &rebooted)?;
            if trial.chance(0.75) {
                saved.restore()?;
            } else {
                trial.wipe(forgetful)?;
            }
            trial.restart(&rebooted)?;
            sleep(2.0);
            Ok(())
        })?;
        settle(trial)?;
    }
    Ok(())
}

/// Bytes change anywhere on one disk at a time, while its node lags and returns.
pub fn rot_in_turn(trial: &Trial) -> Result {
    for node in trial.nodes() {
        let disk = trial.cluster.storage(&node)?;
        with_hiccups(trial, 0.3, || {
            for _ in 0..4 {
                sleep(0.7);
                for block in trial.sample(&written_blocks(&disk)?, 40) {
                    let offset = block + trial.random().random_range(0..BLOCK as u64);
                    overwrite(&disk, offset, &[trial.random().random()])?;
                }
            }
            trial.end(&[&node], trial.pick(&[Signal::KILL, Signal::TERM]))?;
            trial.restart(&[&node])?;
            sleep(2.0);
            Ok(())
        })?;
        settle(trial)?;
        trial.run("scrub --wait")?;
        settle(trial)?;
    }
    Ok(())
}

fn set_up(trial: &Trial) -> Result {
    trial.every_disk("volatile on")?;
    trial.admit(Tenant::new("echo", 24, &[0]).echo())?;
    trial.admit(Tenant::new("shared-echo", 12, &[0, 1]).echo().shared())?;
    trial.admit(Tenant::new("roaming", 8, &[0, 1]).roaming().at_rate(500))?;
    trial.admit(Tenant::new("vhost", 24, &[1]).over_vhost().at_rate(500))?;
    sleep(1.0);
    Ok(())
}

fn alone(trial: &Trial) -> Result {
    set_up(trial)?;
    hiccup_for(trial, 0.5, 30.0)?;
    settle(trial)
}

fn and_crashes(trial: &Trial) -> Result {
    set_up(trial)?;
    trial.run("config set rebuild-after 3s")?;
    let operator = start_operator(trial);
    with_hiccups(trial, 0.5, || strike(trial, 45))?;
    operator.finish()?;
    settle(trial)
}

/// Its groups must serve without it, and with no operator.
fn and_one_away(trial: &Trial) -> Result {
    use Fault::{Crash, Hang, HostLosesPower, Isolate, Pause};
    set_up(trial)?;
    for fault in [Crash, HostLosesPower, Pause, Isolate, Hang].repeat(2) {
        let (node, mut undo) = (trial.pick(&trial.nodes()), None);
        with_hiccups(trial, 0.2, || {
            sleep(trial.between(0.5, 2.0));
            fault.strike(trial, &node).map(|it| undo = Some(it))
        })?;
        // The end of its last hiccup may have woken it.
        if matches!(fault, Pause | Hang) {
            trial.signal(&[&node], Signal::STOP)?;
        }
        trial.audit()?;
        undo.expect("the fault has struck").perform(trial)?;
        settle(trial)?;
    }
    Ok(())
}

/// So neither learns that the node has been dropped.
fn islands(trial: &Trial) -> Result {
    trial.every_disk("volatile on")?;
    for number in 0..3 {
        trial.admit(Tenant::new(format!("onlooker-{number}"), 2, &[0, 1]).onlooker())?;
    }
    for _ in 0..30 {
        let island = ["gateway-0".into(), trial.pick(&trial.nodes())];
        let mainland = without(&trial.everyone(), &island);
        filter(trial, &mainland, &island, "drop")?;
        if trial.chance(0.5) {
            filter(trial, &island, &mainland, "drop")?;
        }
        sleep(trial.pick(&[0.05, 0.3, 1.0]));
        trial.perform("heal-links")?;
        sleep(trial.between(0.1, 1.0));
    }
    settle(trial)
}

fn bad_network(trial: &Trial) -> Result {
    // The daemons must start on the narrow link, since they find its size only once.
    trial.cluster.down()?;
    output_of(Command::new("ip").args(["link", "set", "lo", "mtu", "1500"]))?;
    trial.cluster.up()?;
    set_up(trial)?;
    let sometimes = "meta l4proto udp numgen random mod 50 0";
    trial.cluster.firewall(&format!(
        "add table ip bad
        add chain ip bad output {{ type filter hook output priority 0; }}
        add chain ip bad input {{ type filter hook input priority 0; }}
        add rule ip bad input {sometimes} drop
        add rule ip bad output {sometimes} @th,512,8 set 90
        add rule ip bad output {sometimes} dup to ip daddr device lo"
    ))?;
    with_hiccups(trial, 0.5, || strike(trial, 30))?;
    trial.cluster.firewall("delete table ip bad")?;
    settle(trial)
}

fn at_peak(trial: &Trial) -> Result {
    set_up(trial)?;
    let start = |size: &&str| {
        let uri = trial.cluster.create_volume(&format!("hog-{size}"), 96 << 20)?;
        let load = "--size=96M --iodepth=32 --rw=randwrite --time_based --runtime=900";
        trial.fio(&format!("--name=hog --uri={uri} --bs={size} {load}"))
    };
    let hogs = ["4k", "1M"].iter().map(start).collect::<Result<Vec<_>>>()?;
    let victims = [trial.nodes(), trial.monitors()].concat();
    with_hiccups(trial, 0.5, || strike_among(trial, &victims, 30))?;
    hogs.iter().try_for_each(|hog| hog.signal(Signal::KILL))?;
    settle(trial)
}

fn and_blackouts(trial: &Trial) -> Result {
    set_up(trial)?;
    for _ in 0..8 {
        with_hiccups(trial, 0.3, || {
            sleep(trial.between(1.0, 3.0));
            black_out_all(trial)?;
            trial.audit().map(drop)
        })?;
    }
    settle(trial)
}

/// A copy that came back by replay must hold everything.
fn each_copy(trial: &Trial) -> Result {
    set_up(trial)?;
    for survivor in [trial.nodes(), trial.nodes()].concat() {
        with_hiccups(trial, 0.3, || strike(trial, 5))?;
        leave_only(trial, &survivor)?;
    }
    Ok(())
}

/// That holds whoever was lagging as they stopped.
fn never_one_copy(trial: &Trial) -> Result {
    set_up(trial)?;
    for _ in 0..20 {
        hiccup_for(trial, 0.15, trial.between(0.3, 1.0))?;
        let hung = trial.sample(&trial.nodes(), 2);
        for node in &hung {
            sleep(trial.pick(&[0.0, 0.003, 0.01, 0.05]));
            trial.perform(format!("disk {node} stall"))?;
        }
        sleep(0.05);
        let served = trial.client.writers_during(0.6)?;
        require(served.is_empty(), format!("WRONG ANSWER: one disk took writes of {served:?}"))?;
        trial.perform(format!("disk {} heal", hung.join(",")))?;
    }
    settle(trial)
}

/// Changes a byte of each of those blocks, wherever it lies on the disk. Returns how many it found.
fn spoil(path: &Path, blocks: &[(u64, Vec<u8>)]) -> Result<usize> {
    let wanted = BTreeSet::from_iter(blocks.iter().map(|(_, data)| &data[..32]));
    let (disk, mut found) = (File::open(path)?, 0);
    for offset in written_blocks(path)? {
        let mut start = [0; 32];
        disk.read_exact_at(&mut start, offset)?;
        if wanted.contains(&start[..]) {
            overwrite(path, offset, &[start[0] ^ 1])?;
            found += 1;
        }
    }
    Ok(found)
}

/// Writes random bytes to the first segment of some chunks. Returns each block, with its offset.
fn write_segments(trial: &Trial, link: &mut Connection<()>) -> Result<Vec<(u64, Vec<u8>)>> {
    let mut blocks = Vec::new();
    for start in (0..link.size()).step_by(CHUNK.exact()) {
        let mut data = vec![0; SEGMENT];
        trial.random().fill(&mut data[..]);
        exchange(link, nbd::Command::Write, start, &mut data)?;
        blocks.extend((start..).step_by(BLOCK).zip(data.chunks(BLOCK).map(Vec::from)));
    }
    Ok(blocks)
}

/// A read must wait for the third, whatever it is doing.
fn good_copy_lags(trial: &Trial) -> Result {
    set_up(trial)?;
    for (number, keeper) in trial.nodes().into_iter().enumerate() {
        let uri = trial.cluster.create_volume(&format!("still-{number}"), 8 * CHUNK)?;
        let mut link = Connection::open(&uri)?;
        let blocks = write_segments(trial, &mut link)?;
        sleep(2.0);
        trial.hold()?;
        settle(trial)?;
        for node in without(&trial.nodes(), &[&keeper]) {
            let found = spoil(&trial.cluster.storage(&node)?, &blocks)?;
            require(found >= blocks.len(), "the blocks were not found")?;
        }
        trial.go()?;
        with_hiccups_of(trial, &[keeper], 0.15, || {
            blocks.iter().try_for_each(|(offset, written)| {
                let mut read = [0; BLOCK];
                exchange(&mut link, nbd::Command::Read, *offset, &mut read)?;
                sleep(0.005);
                require(read[..] == *written, format!("WRONG ANSWER: {uri} at {offset}"))
            })
        })?;
        drop(link);
        settle(trial)?;
        trial.run("scrub --wait")?;
    }
    Ok(())
}
