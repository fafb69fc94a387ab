//! Monitors that die, and that return knowing less than they did.

use std::time::Instant;

use super::trial::{LONG_ABSENCE, Trial, sleep};
use super::{Needs, Result, Scenario, require, scenario};
use crate::cluster::{Backup, Cluster};

pub const ALL: &[Scenario] = &[
    scenario("kill-leader", "the leading monitor dies together with a node", kill_leader),
    scenario("pause-leader", "a leader wakes to find itself replaced", pause_leader),
    scenario("no-monitors", "with every monitor dead, open volumes go on", no_monitors),
    scenario("empty-monitor", "each monitor in turn returns with no state", empty_monitor),
    scenario("two-empty-monitors", "empty monitors would be a majority, and wait", two_empty),
    scenario("two-old-monitors", "old monitors would be a majority, and wait", two_old),
    scenario("forgetful-voter", "an old monitor must not elect one that lags", forgetful_voter),
    scenario("five-monitors", "two of five are lost", five_monitors).with_five_monitors(),
    scenario("two-old-of-five", "two forget a change, two missed it, one is dead", two_old_of_five)
        .with_five_monitors(),
    scenario(
        "two-old-of-five-cut",
        "the same, but those that missed it ran on",
        two_old_of_five_cut,
    )
    .with_five_monitors()
    .needing(Needs::Cuts),
    scenario("two-old-of-five-reboot", "the same, after a reboot", two_old_of_five_reboot)
        .with_five_monitors(),
    scenario("old-and-empty-of-five", "the same, with one of the two empty", old_and_empty_of_five)
        .with_five_monitors()
        .needing(Needs::Cuts),
    scenario("all-monitors-empty", "monitors that know nothing must destroy nothing", all_empty)
        .losing_gateways(),
];

/// A change that the monitors have confirmed, and so must never forget.
fn create(trial: &Trial, name: &str) -> Result {
    trial.leader()?;
    Ok(trial.cluster.create_volume(name, 1 << 20).map(drop)?)
}

fn lists(trial: &Trial, name: &str) -> crate::cluster::Result<bool> {
    let volumes: Vec<serde_json::Value> = trial.cluster.json("volume list")?;
    Ok(volumes.iter().any(|volume| volume["name"] == name))
}

fn remembers(trial: &Trial, name: &str) -> Result {
    trial.leader()?;
    require(lists(trial, name)?, format!("WRONG ANSWER: volume {name} has been forgotten"))
}

/// The command takes seconds to give up, so this covers several elections.
fn has_no_quorum(trial: &Trial) -> Result {
    (0..2).try_for_each(|_| match trial.cluster.run("volume list") {
        Ok(answer) => require(false, format!("monitors that must wait have answered:\n{answer}")),
        Err(error) => require(error.to_string().contains("quorum"), error),
    })
}

fn kill_leader(trial: &Trial) -> Result {
    for round in 0..2 {
        let (victims, volume) =
            ([trial.leader()?, trial.probed()?[0].clone()], format!("v{round}"));
        create(trial, &volume)?;
        trial.cluster.strike(&victims)?;
        trial.serves("without the leader and a node")?;
        remembers(trial, &volume)?;
        trial.each(&victims, Cluster::restart)?;
        trial.heals("with the leader back")?;
    }
    Ok(())
}

fn pause_leader(trial: &Trial) -> Result {
    let (old, [node, ..]) = (trial.leader()?, trial.probed()?);
    trial.cluster.pause(&old)?;
    trial.cluster.kill(&node)?;
    trial.serves("with the leader paused and a node dead")?;
    create(trial, "late")?;
    let others: Vec<_> =
        trial.cluster.names("monitor").into_iter().filter(|it| *it != old).collect();
    trial.each(&others, Cluster::pause)?;
    trial.cluster.resume(&old)?;
    has_no_quorum(trial)?;
    trial.each(&others, Cluster::resume)?;
    trial.cluster.restart(&node)?;
    remembers(trial, "late")
}

fn no_monitors(trial: &Trial) -> Result {
    let monitors = trial.cluster.names("monitor");
    trial.each(&monitors, Cluster::kill)?;
    has_no_quorum(trial)?;
    sleep(10.0);
    trial.serves("with no monitor")?;
    trial.audit("with no monitor")?;
    trial.each(&monitors, Cluster::restart).map(drop)
}

fn empty_monitor(trial: &Trial) -> Result {
    create(trial, "kept")?;
    for monitor in &trial.cluster.names("monitor") {
        trial.cluster.kill(monitor)?;
        trial.cluster.wipe(monitor)?;
        trial.cluster.restart(monitor)?;
        trial.heals("with a monitor emptied")?;
        remembers(trial, "kept")?;
    }
    Ok(())
}

fn back_up(trial: &Trial, monitors: &[String]) -> Result<Vec<Backup>> {
    trial.each(monitors, Cluster::kill)?;
    let backups = trial.each(monitors, Cluster::back_up)?;
    trial.each(monitors, Cluster::restart)?;
    trial.heals("after monitors restarted")?;
    Ok(backups)
}

fn two_stale(trial: &Trial, monitors: &[String], spoil: impl FnOnce() -> Result) -> Result {
    create(trial, "kept")?;
    trial.heals("before the monitors are killed")?;
    trial.each(monitors, Cluster::kill)?;
    spoil()?;
    trial.each(&monitors[..2], Cluster::restart)?;
    has_no_quorum(trial)?;
    trial.serves("with two stale monitors")?;
    trial.cluster.restart(&monitors[2])?;
    remembers(trial, "kept")
}

fn two_empty(trial: &Trial) -> Result {
    let monitors = trial.cluster.names("monitor");
    two_stale(trial, &monitors, || trial.each(&monitors[..2], Cluster::wipe).map(drop))
}

fn two_old(trial: &Trial) -> Result {
    let monitors = trial.cluster.names("monitor");
    let backups = back_up(trial, &monitors[..2])?;
    two_stale(trial, &monitors, || Ok(backups.iter().try_for_each(Backup::restore)?))
}

/// Two monitors commit a change while the third sleeps. One of the two dies and the other forgets.
fn forgetful_voter(trial: &Trial) -> Result {
    let monitors = trial.cluster.names("monitor");
    let backups = back_up(trial, &monitors[..1])?;
    trial.cluster.pause(&monitors[1])?;
    sleep(3.0);
    create(trial, "kept")?;
    trial.each(&[&monitors[0], &monitors[2]], Cluster::kill)?;
    backups[0].restore()?;
    trial.cluster.restart(&monitors[0])?;
    trial.cluster.resume(&monitors[1])?;
    has_no_quorum(trial)?;
    trial.cluster.restart(&monitors[2])?;
    remembers(trial, "kept")
}

fn five_monitors(trial: &Trial) -> Result {
    let leader = trial.leader()?;
    let other = if leader == "monitor-0" { "monitor-1" } else { "monitor-0" };
    let [node, ..] = &trial.probed()?;
    create(trial, "kept")?;
    trial.each(&[&leader, other, node], Cluster::kill)?;
    trial.serves("without two monitors and a node")?;
    trial.cluster.wipe(other)?;
    trial.cluster.restart(other)?;
    trial.wait_until("the emptied monitor to follow", |status| status.is(other, "follower"))?;
    remembers(trial, "kept")?;
    trial.each(&[&leader, node], Cluster::restart).map(drop)
}

/// Three of five commit a change while the last two are `away`. The first two then forget it, and
/// the third dies. Four monitors now agree with each other, and all are wrong.
fn outvoted(
    trial: &Trial,
    away: fn(&Cluster, &str) -> crate::cluster::Result<()>,
    spoil: impl FnOnce(&[String]) -> Result,
    back: fn(&Cluster, &str) -> crate::cluster::Result<()>,
) -> Result {
    let monitors = trial.cluster.names("monitor");
    let (forgetful, knowing, lagging) = (&monitors[..2], &monitors[2], &monitors[3..]);
    let backups = [back_up(trial, &forgetful[..1])?, back_up(trial, &forgetful[1..])?];
    trial.each(lagging, away)?;
    sleep(3.0);
    create(trial, "kept")?;
    trial.cluster.strike(&monitors[..3])?;
    trial.each(&monitors[..3], Cluster::kill)?;
    backups.iter().flatten().try_for_each(Backup::restore)?;
    spoil(forgetful)?;
    trial.each(lagging, back)?;
    for _ in 0..2 {
        trial.each(forgetful, Cluster::restart)?;
        never_denies(trial, "kept")?;
    }
    trial.cluster.restart(knowing)?;
    remembers(trial, "kept")
}

/// For a good while, the monitors either remember the volume or give no answer.
fn never_denies(trial: &Trial, name: &str) -> Result {
    let deadline = Instant::now() + LONG_ABSENCE / 2;
    while Instant::now() < deadline {
        match lists(trial, name) {
            Ok(listed) => require(listed, format!("WRONG ANSWER: volume {name} is not listed"))?,
            Err(error) => require(error.to_string().contains("quorum"), error)?,
        }
        sleep(0.2);
    }
    Ok(())
}

fn two_old_of_five(trial: &Trial) -> Result {
    outvoted(trial, Cluster::kill, |_| Ok(()), Cluster::restart)
}

fn two_old_of_five_reboot(trial: &Trial) -> Result {
    let reboot = |forgetful: &[String]| trial.each(forgetful, Cluster::power_off).map(drop);
    outvoted(trial, Cluster::kill, reboot, Cluster::restart)
}

fn two_old_of_five_cut(trial: &Trial) -> Result {
    outvoted(trial, Cluster::isolate, |_| Ok(()), |cluster, _| cluster.heal_links())
}

fn old_and_empty_of_five(trial: &Trial) -> Result {
    let empty_one = |forgetful: &[String]| Ok(trial.cluster.wipe(&forgetful[0])?);
    outvoted(trial, Cluster::isolate, empty_one, |cluster, _| cluster.heal_links())
}

/// As when the monitors start before their file system is mounted.
fn all_empty(trial: &Trial) -> Result {
    let monitors = trial.cluster.names("monitor");
    trial.each(&monitors, Cluster::kill)?;
    let backups = trial.each(&monitors, Cluster::back_up)?;
    trial.each(&monitors, Cluster::wipe)?;
    trial.each(&monitors, Cluster::restart)?;
    sleep(3.0);
    trial.each(&trial.cluster.names("node"), Cluster::restart)?;
    sleep(8.0);
    trial.each(&monitors, Cluster::kill)?;
    backups.iter().try_for_each(Backup::restore)?;
    trial.each(&trial.cluster.everyone(), Cluster::restart)?;
    remembers(trial, "probe")
}
