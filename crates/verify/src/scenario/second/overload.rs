//! Hosts that are starved of processor time, while tenants take all that the cluster can give.
//!
//! A host is a rack of nodes, and perhaps a monitor. Overload may cost time, but every request must
//! be answered rightly while it lasts, and afterwards the cluster must mend unaided.

use std::fs;
use std::io;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Signal, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::client::Tenant;
use super::faults::{Fault, filter, start_operator, tear_disks};
use super::second;
use super::trial::{Background, HEALING_LIMIT, Trial, after, is_raised, sleep, without};
use crate::cluster::{Status, Usage};
use crate::scenario::{Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    hosts("starved-hosts", "each host is starved in turn, and some network fails", 6, 8, in_turn),
    hosts("collapse", "a host starves, another dies, and all links lose packets", 6, 16, collapse),
    hosts("starved-blackouts", "every host loses power in an overload", 4, 3, blackouts).on_fuse(),
    hosts("starved-in-pairs", "two hosts at once, so no majority is quick", 5, 4, in_pairs),
    hosts("starved-gateways", "a gateway falls behind with its lease", 4, 2, gateways),
];

/// Requests a second: more than a tenant can send.
const PEAK: u32 = 1_000_000;
const MAX_RESIDENT_BYTES: u64 = 512 << 20;
/// With a host starved, another lost and healthy ones to spare, every group goes on within seconds.
const LONGEST_WAIT_MS: f64 = 10_000.0;
/// In seconds.
const THROTTLE_PERIODS: [f64; 3] = [0.02, 0.1, 0.3];

const fn hosts(
    name: &'static str,
    about: &'static str,
    hosts: usize,
    nodes_each: usize,
    play: fn(&Trial) -> Result,
) -> Scenario {
    let scenario = second(name, about, play).with_disks_of(1 << 30);
    scenario.with_nodes(hosts * nodes_each).in_racks(hosts).long()
}

/// Returns each host's processes. The gateways have hosts of their own.
fn set_up(trial: &Trial, count: usize) -> Result<Vec<Vec<String>>> {
    trial.every_disk("volatile on")?;
    trial.run("config set rebuild-after 10s")?;
    let mut hosts = vec![Vec::new(); count];
    for names in [trial.nodes(), trial.monitors()] {
        names.into_iter().enumerate().for_each(|(at, name)| hosts[at % count].push(name));
    }
    trial.wait_healthy()?;
    Ok(hosts)
}

/// Runs `faults` beside tenants that check every answer, and fio, which only has to get them all.
fn at_peak(trial: &Trial, faults: impl FnOnce() -> Result) -> Result {
    trial.admit(Tenant::new("private", 96, &[1, 1]).at_rate(PEAK))?;
    trial.admit(Tenant::new("shared", 48, &[0, 1]).shared().at_rate(PEAK))?;
    trial.admit(Tenant::new("vhost", 48, &[0]).over_vhost())?;
    trial.run("volume create hog --size 64M --count 4")?;
    let job = |at: usize| {
        format!(" --name=hog-{at} --uri={}", trial.cluster.uri(at % 2, &format!("hog-{at}")))
    };
    let load = "--rw=randrw --rwmixwrite=70 --bssplit=4k/90:32k/9:256k/1 --iodepth=128 --size=64M";
    let jobs = String::from_iter((0..4).map(job));
    let mut hog = trial.fio(&format!("--time_based --runtime=3000 {load} {jobs}"))?;
    let operator = start_operator(trial);
    sleep(3.0);
    faults()?;
    operator.finish()?;
    trial.audit()?;
    trial.wait_until("clean groups, still at the peak", HEALING_LIMIT, Status::is_clean)?;
    require(!hog.exits_within(Duration::ZERO)?, "fio stopped by itself")?;
    hog.end(Signal::INT)?;
    let report = trial.cluster.log("fio");
    let errors =
        report.split("err=").skip(1).filter_map(|rest| rest.trim_start().split(':').next());
    require(errors.eq(["0"; 4]), "fio got an error")?;
    trial.cluster.processes().iter().try_for_each(|process| {
        let bytes = Usage::peak_resident_bytes(process.pid).unwrap_or_default();
        require(bytes < MAX_RESIDENT_BYTES, format!("{} grew to {} MiB", process.name, bytes >> 20))
    })
}

/// The ways in which a host is starved. Each lasts until its [`Background`] ends.
#[derive(Clone, Copy)]
enum Starvation {
    /// As under a quota or a crowded hypervisor, it gets a short turn in each period.
    Throttle,
    /// All of it shares one processor, at low priority, with a program that never sleeps.
    Crowd,
}

impl Starvation {
    fn begin(self, trial: &Trial, host: &[String]) -> Result<Background> {
        match self {
            Self::Throttle => Ok(throttle(trial, host, &THROTTLE_PERIODS)),
            Self::Crowd => crowd(trial, host),
        }
    }
}

fn throttle(trial: &Trial, host: &[String], periods: &[f64]) -> Background {
    let (period, share, host) =
        (trial.pick(periods), trial.pick(&[0.05, 0.15, 0.4]), host.to_vec());
    trial.note(format!("throttle {host:?} to {share} of each {period} s"));
    trial.in_background(move |trial, is_over| {
        while !is_raised(is_over) {
            for (signal, part) in [(Signal::STOP, 1.0 - share), (Signal::CONT, share)] {
                host.iter().try_for_each(|name| trial.cluster.signal(name, signal))?;
                sleep(period * part);
            }
        }
        trial.note(format!("unthrottle {host:?}"));
        Ok(())
    })
}

fn crowd(trial: &Trial, host: &[String]) -> Result<Background> {
    let (everywhere, mut corner) =
        (sched_getaffinity(None).map_err(io::Error::from)?, CpuSet::new());
    corner
        .set(trial.pick(&Vec::from_iter((0..CpuSet::MAX_CPU).filter(|it| everywhere.is_set(*it)))));
    let mut spinner =
        trial.cluster.launch("commands", Command::new("sh").args(["-c", "while :; do :; done"]))?;
    sched_setaffinity(Pid::from_raw(spinner.pid()), &corner).map_err(io::Error::from)?;
    let (niceness, mut threads) = (trial.pick(&[10, 15, 19]), Vec::new());
    trial.note(format!("crowd {host:?} at niceness {niceness}"));
    for name in host {
        for task in fs::read_dir(format!("/proc/{}/task", trial.cluster.process(name)?.pid))? {
            let id = task?.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
            // A thread may end at any moment.
            if let Some((id, Ok(usual))) = id.map(|id| (id, getpriority_process(Some(id)))) {
                _ = (sched_setaffinity(Some(id), &corner), setpriority_process(Some(id), niceness));
                threads.push((id, usual));
            }
        }
    }
    Ok(trial.in_background(move |trial, is_over| {
        while !is_raised(is_over) {
            sleep(0.01);
        }
        spinner.end(Signal::KILL)?;
        for (id, usual) in threads {
            _ = (sched_setaffinity(Some(id), &everywhere), setpriority_process(Some(id), usual));
        }
        trial.note("uncrowd");
        Ok(())
    }))
}

/// The host loses a third of the packets that come to it, or all.
fn strike_network(trial: &Trial, host: &[String]) -> Result {
    let verdict = trial.pick(&["numgen random mod 3 < 1 drop", "drop"]);
    filter(trial, &without(&trial.everyone(), host), host, verdict)
}

/// Waits, and then has everything read back while the faults last.
fn linger(trial: &Trial, seconds: f64) -> Result {
    sleep(seconds);
    trial.note(format!("the longest waits so far, in ms: {:?}", longest_waits(trial)?));
    Ok(())
}

/// Each tenant's so far, in milliseconds, once it has read everything back.
fn longest_waits(trial: &Trial) -> Result<Vec<f64>> {
    Ok(trial.audit()?.iter().map(|it| it.get("longest ms")).collect())
}

fn in_turn(trial: &Trial) -> Result {
    let hosts = set_up(trial, 6)?;
    at_peak(trial, || {
        let ways = [Starvation::Throttle, Starvation::Crowd].repeat(3);
        for (host, way) in hosts.iter().rev().zip(ways) {
            let starved = way.begin(trial, host)?;
            linger(trial, 4.0)?;
            strike_network(trial, &trial.pick(&hosts))?;
            linger(trial, 2.0)?;
            starved.finish()?;
            trial.perform("heal-links")?;
        }
        Ok(())
    })
}

fn collapse(trial: &Trial) -> Result {
    let (hosts, everyone) = (set_up(trial, 6)?, trial.everyone());
    at_peak(trial, || {
        let starved = throttle(trial, &hosts[3], &THROTTLE_PERIODS);
        // A starved kernel takes in only so many packets, whatever their size.
        let limit = "limit rate over 1500/second burst 200 packets drop";
        filter(trial, &without(&everyone, &hosts[3]), &hosts[3], limit)?;
        linger(trial, 8.0)?;
        trial.power_off(&hosts[4])?;
        linger(trial, 5.0)?;
        filter(trial, &everyone, &everyone, "numgen random mod 100 < 10 drop")?;
        linger(trial, 10.0)?;
        let longest = longest_waits(trial)?.into_iter().fold(0.0, f64::max);
        require(longest < LONGEST_WAIT_MS, format!("a request waited for {longest} ms"))?;
        starved.finish()?;
        trial.perform("heal-links")?;
        trial.restart(&hosts[4])
    })
}

/// One host is starved as it comes back.
fn blackouts(trial: &Trial) -> Result {
    let hosts = set_up(trial, 4)?;
    at_peak(trial, || {
        for way in [Starvation::Throttle, Starvation::Crowd, Starvation::Throttle] {
            let starved = way.begin(trial, &trial.pick(&hosts))?;
            sleep(3.0);
            strike_network(trial, &trial.pick(&hosts))?;
            sleep(trial.between(0.0, 2.0));
            trial.perform("heal-links")?;
            starved.finish()?;
            if trial.has_fuse {
                tear_disks(trial, &trial.nodes())?;
            }
            trial.power_off(&hosts.concat())?;
            trial.restart(&hosts.concat())?;
            let starved = throttle(trial, &trial.pick(&hosts), &THROTTLE_PERIODS);
            linger(trial, 3.0)?;
            starved.finish()?;
        }
        Ok(())
    })
}

/// At times that is true of the monitors too.
fn in_pairs(trial: &Trial) -> Result {
    let (hosts, is_over) = (set_up(trial, 5)?, after(50));
    let starve =
        |host: Vec<_>| trial.pick(&[Starvation::Throttle, Starvation::Crowd]).begin(trial, &host);
    at_peak(trial, || {
        while !is_over() {
            let starved =
                trial.sample(&hosts, 2).into_iter().map(starve).collect::<Result<Vec<_>>>()?;
            linger(trial, trial.between(0.0, 5.0))?;
            for host in starved {
                host.finish()?;
                sleep(trial.between(0.0, 1.0));
            }
        }
        Ok(())
    })
}

/// Meanwhile a client keeps leaving it for the other, and nodes die.
fn gateways(trial: &Trial) -> Result {
    set_up(trial, 4)?;
    trial.admit(Tenant::new("roaming", 8, &[0, 1]).roaming().at_rate(PEAK))?;
    trial.admit_usual()?;
    let is_over = after(45);
    while !is_over() {
        let starved = throttle(trial, &[trial.pick(&trial.gateways())], &[0.1, 1.0, 3.0, 6.0]);
        let undo = Fault::Crash.strike(trial, &trial.pick(&trial.nodes()))?;
        sleep(trial.between(1.0, 7.0));
        undo.perform(trial)?;
        starved.finish()?;
        trial.audit()?;
    }
    Ok(())
}
