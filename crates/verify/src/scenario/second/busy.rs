//! Each kind of fault at 70% of the cluster's measured peak, with short stalls beneath all of them.

use std::time::Duration;

use ballast_cast::Cast;

use super::client::Tenant;
use super::faults::{Fault, overwrite, start_operator, written_blocks};
use super::races::{settle, strike_among, with_hiccups, with_hiccups_of};
use super::second;
use super::trial::{Trial, USUAL_LIMIT, sleep, without};
use crate::bench::{Fleet, Kind, Layout, Pace, Record, Workload};
use crate::cluster::Status;
use crate::scenario::{Needs, Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    busy("busy-nodes", "at 70% of the peak and amid stalls, a node fails in each way", nodes),
    busy("busy-disks", "the same, while disks return empty or old, rot, and are drained", disks),
    busy("busy-monitors", "the same, while the leader fails in each way", monitors),
    busy("busy-storm", "the same, among crashes and power cuts, two at a time", storm),
];

const fn busy(name: &'static str, about: &'static str, play: fn(&Trial) -> Result) -> Scenario {
    second(name, about, play).needing(Needs::FuseInjector).long()
}

/// The share of the peak that the crowd asks for.
const SHARE: f64 = 0.7;
const VOLUMES: usize = 32;
const VOLUME_SIZE: u64 = 8 << 20;
/// The part of a run at full speed over which the peak is measured.
const PEAK_WINDOW: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);
/// How long a node goes between two stalls, in seconds on average.
pub const REST: f64 = 1.0;
/// The crowd does not reconnect, so its gateway stalls but never dies.
const CROWDS_GATEWAY: &str = "gateway-0";

/// Many volumes with small, skewed requests that are mostly writes. Every read is checked.
pub struct Crowd(Fleet);

impl Crowd {
    /// The name of its busiest volume.
    pub const FIRST: &str = "crowd-0";

    pub fn gather(trial: &Trial) -> Result<Self> {
        let create = |at| trial.cluster.create_volume(&format!("crowd-{at}"), VOLUME_SIZE);
        let uris = (0..VOLUMES).map(create).collect::<Result<Vec<_>, _>>()?;
        let mut fleet = Fleet::open(&uris, Layout { threads: 1, ..Layout::default() })?;
        fleet.fill(|_| ())?;
        Ok(Self(fleet))
    }

    /// Measures the peak, and asks for its share of that while `faults` runs, however slow the
    /// answers are. Then everything is read back.
    pub fn press(mut self, trial: &Trial, faults: impl FnOnce() -> Result) -> Result {
        let paced = |pace| Workload { pace, seed: trial.setting.seed, ..Workload::default() };
        let (record, ()) =
            self.0.run(&paced(Pace::Depth(16)), |it| it.sleep_until(PEAK_WINDOW.end))?;
        judge(trial, &record)?;
        let seconds = (PEAK_WINDOW.end - PEAK_WINDOW.start).as_secs_f64();
        let peak = record.answered_in(&PEAK_WINDOW) as f64 / seconds;
        trial.note(format!("the peak is {} requests a second", peak.clamped::<u64>()));
        settle(trial)?;
        // Arrivals go on through every stall, so the last may wait behind a long queue.
        self.0.allow_backlog(Duration::from_secs(USUAL_LIMIT));
        let (record, played) = self.0.run(&paced(Pace::Rate(SHARE * peak)), |_| faults())?;
        judge(trial, &record).and(played)?;
        judge(trial, &self.0.read_back(|_| ())?)
    }
}

fn judge(trial: &Trial, record: &Record) -> Result {
    let count = |kind| record.figures(&[kind], &(Duration::ZERO..record.duration)).count;
    trial.count(count(Kind::Read), count(Kind::Write));
    let gravity = if record.tally().wrong > 0 { "WRONG ANSWER" } else { "not served" };
    let complaints = record.complaints().join("; ");
    require(
        record.tally().failures() == 0,
        format!("{gravity}: {:?}: {complaints}", record.tally()),
    )
}

/// Tenants of the second client, which work beside a crowd.
pub fn admit_bystanders(trial: &Trial) -> Result {
    trial.admit(Tenant::new("echo", 24, &[1]).echo().at_rate(300))?;
    trial.admit(Tenant::new("shared", 12, &[0, 1]).shared().at_rate(300))?;
    trial.admit(Tenant::new("vhost", 12, &[1]).over_vhost().at_rate(300))
}

fn when_busy(trial: &Trial, faults: impl FnOnce() -> Result) -> Result {
    trial.every_disk("volatile on")?;
    admit_bystanders(trial)?;
    Crowd::gather(trial)?.press(trial, || faults().and_then(|()| settle(trial)))
}

/// Runs `work` while all but the victims stall. The end of a stall would end a victim's fault too.
pub fn amid_stalls(trial: &Trial, victims: &[&String], work: impl FnOnce() -> Result) -> Result {
    with_hiccups_of(trial, &without(&trial.everyone(), victims), REST, work)
}

/// Every group must serve while the fault lasts.
fn outlast(trial: &Trial, fault: Fault, victim: &String) -> Result {
    amid_stalls(trial, &[victim], || {
        sleep(1.0);
        let undo = fault.strike(trial, victim)?;
        sleep(2.0);
        trial.audit()?;
        undo.perform(trial)?;
        sleep(2.0);
        Ok(())
    })
}

fn nodes(trial: &Trial) -> Result {
    use Fault::{Crash, Cut, DiskLosesPower, Hang, HostLosesPower, Isolate, Pause, Sicken};
    let faults = [Crash, Pause, Hang, Cut, Isolate, Sicken, DiskLosesPower, HostLosesPower];
    when_busy(trial, || {
        faults.into_iter().try_for_each(|fault| {
            outlast(trial, fault, &trial.pick(&trial.nodes()))?;
            settle(trial)
        })
    })
}

fn monitors(trial: &Trial) -> Result {
    use Fault::{Crash, Hang, HostLosesPower, Isolate, Pause};
    when_busy(trial, || {
        for fault in [Crash, Pause, Hang, Isolate, HostLosesPower] {
            let leader = trial.wait_healthy()?.leader().unwrap_or_default().to_owned();
            let node = trial.pick(&trial.nodes());
            // With the leader in that state, a node must still be dropped.
            amid_stalls(trial, &[&leader, &node], || {
                let undos = [fault.strike(trial, &leader)?, Crash.strike(trial, &node)?];
                trial.audit()?;
                undos.into_iter().try_for_each(|undo| undo.perform(trial))?;
                sleep(2.0);
                Ok(())
            })?;
            settle(trial)?;
        }
        Ok(())
    })
}

fn disks(trial: &Trial) -> Result {
    when_busy(trial, || {
        let [old, empty, rotten, drained, dead] = &trial.sample(&trial.nodes(), 5)[..] else {
            unreachable!("five were asked for")
        };
        let amid_stalls_of_others = |victim: &String, work: &dyn Fn() -> Result| {
            amid_stalls(trial, &[victim], || work().and_then(|()| trial.audit().map(drop)))?;
            settle(trial)
        };
        amid_stalls_of_others(old, &|| {
            trial.kill(&[old])?;
            let saved = trial.cluster.back_up(old)?;
            trial.restart(&[old])?;
            sleep(3.0);
            trial.power_off(&[old])?;
            saved.restore()?;
            trial.restart(&[old])
        })?;
        amid_stalls_of_others(empty, &|| {
            trial.kill(&[empty])?;
            trial.wipe(&[empty])?;
            trial.restart(&[empty])
        })?;
        amid_stalls_of_others(rotten, &|| {
            let disk = trial.cluster.storage(rotten)?;
            for block in trial.sample(&written_blocks(&disk)?, 200) {
                overwrite(&disk, block + 100, b"rot")?;
            }
            sleep(3.0);
            Ok(())
        })?;
        trial.run("scrub --wait")?;
        // A drain and a rebuild must end before the stalls do.
        amid_stalls(trial, &[], || {
            trial.insist(format!("node drain {drained}"))?;
            await_emptying(trial, drained)?;
            trial.insist(format!("node undrain {drained}"))
        })?;
        settle(trial)?;
        trial.insist("config set rebuild-after 2s")?;
        amid_stalls_of_others(dead, &|| {
            trial.kill(&[dead])?;
            await_emptying(trial, dead)?;
            trial.restart(&[dead])
        })
    })
}

/// Waits until every group is clean, and none has its home on this node.
pub fn await_emptying(trial: &Trial, node: &str) -> Result {
    let is_empty = |status: &Status| status.nodes.iter().any(|it| it.name == node && it.homes == 0);
    let what = format!("three copies of everything without {node}");
    trial.wait_until(&what, USUAL_LIMIT, |status| status.is_clean() && is_empty(status)).map(drop)
}

fn storm(trial: &Trial) -> Result {
    when_busy(trial, || {
        let operator = start_operator(trial);
        let names = without(&[trial.everyone(), trial.nodes()].concat(), &[CROWDS_GATEWAY]);
        with_hiccups(trial, REST, || strike_among(trial, &names, 40))?;
        operator.finish()
    })
}
