//! Disks that come back empty or old.

use super::trial::{PROBE, Trial, sleep};
use super::{Result, Scenario, require, scenario};
use crate::cluster::{Backup, Cluster};

pub const ALL: &[Scenario] = &[
    scenario("empty-disk", "a node returns on a zeroed disk, and is then needed", empty_disk)
        .on_three_nodes(),
    scenario("old-disk", "a node returns on an old copy of its disk, and is then needed", old_disk)
        .on_three_nodes(),
    scenario("two-old-disks", "two nodes return rolled back, with the third dead", two_old)
        .on_three_nodes(),
    scenario("two-old-disks-cold", "the same, after every process has restarted", two_old_cold)
        .on_three_nodes()
        .losing_gateways(),
    scenario("two-empty-disks", "two nodes return zeroed, with the third dead", two_empty)
        .on_three_nodes(),
    scenario(
        "barely-old-disks",
        "two nodes lose their last moment, with the third dead",
        barely_old,
    )
    .on_three_nodes(),
    scenario(
        "barely-old-disks-cold",
        "the same, after every process has restarted",
        barely_old_cold,
    )
    .on_three_nodes()
    .losing_gateways(),
    scenario(
        "old-and-barely-old",
        "one is known to be old, and must not vouch for the other",
        old_and_barely_old,
    )
    .on_three_nodes(),
    scenario("old-disk-in-pair", "of two members, one dies and one is rolled back", old_in_pair)
        .on_three_nodes(),
    scenario("disk-forgets", "a disk goes back in time beneath a live node", disk_forgets)
        .on_three_nodes(),
];

/// Leaves the group with nothing but the node's copy to go on from.
fn must_be_complete(trial: &Trial, node: &str) -> Result {
    trial.heals("after a node came back without its data")?;
    let mut others = trial.cluster.names("node");
    others.retain(|other| other != node);
    trial.each(&others, Cluster::kill)?;
    trial.each(&others, Cluster::wipe)?;
    trial.each(&others, Cluster::restart)?;
    trial.heals("after the other disks were zeroed")
}

fn empty_disk(trial: &Trial) -> Result {
    let [primary, ..] = &trial.probed()?;
    trial.cluster.kill(primary)?;
    trial.cluster.wipe(primary)?;
    trial.cluster.restart(primary)?;
    trial.audit("with a zeroed disk")?;
    must_be_complete(trial, primary)
}

/// Copies the nodes' disks as they are at one instant, and returns as soon as they lack a write
/// that has been acknowledged.
pub fn back_up_just_now(trial: &Trial, nodes: &[String]) -> Result<Vec<Backup>> {
    trial.each(nodes, Cluster::pause)?;
    sleep(0.05);
    let backups = trial.each(nodes, Cluster::back_up)?;
    trial.each(nodes, Cluster::resume)?;
    let (load, since) = (&trial.clients.load, trial.clients.load.now());
    let is_outdated = (0..3000).any(|_| {
        sleep(0.01);
        load.writes_since(PROBE, since).1 > 0
    });
    require(is_outdated, "no write was acknowledged after a pause")?;
    Ok(backups)
}

fn back_up(trial: &Trial, nodes: &[String]) -> Result<Vec<Backup>> {
    let backups = back_up_just_now(trial, nodes)?;
    trial.heals("after a pause")?;
    trial.serves("after a pause")?;
    Ok(backups)
}

pub fn roll_back(backups: &[Backup]) -> Result {
    Ok(backups.iter().try_for_each(Backup::restore)?)
}

fn old_disk(trial: &Trial) -> Result {
    let old = &trial.probed()?[..1];
    let backups = back_up(trial, old)?;
    for _ in 0..2 {
        trial.cluster.kill(&old[0])?;
        roll_back(&backups)?;
        trial.cluster.restart(&old[0])?;
        trial.audit("with an old disk")?;
        trial.heals("with an old disk")?;
    }
    must_be_complete(trial, &old[0])
}

/// Two of three would be a majority, but they must wait for the one that knows better.
fn two_stale(trial: &Trial, nodes: &[String; 3], spoil: impl FnOnce() -> Result) -> Result {
    trial.probe_refuses_writes("by two stale nodes", || restart_stale(trial, nodes, spoil))?;
    Ok(trial.cluster.restart(&nodes[2])?)
}

fn restart_stale(trial: &Trial, nodes: &[String; 3], spoil: impl FnOnce() -> Result) -> Result {
    trial.freeze(nodes)?;
    trial.cluster.strike(nodes)?;
    trial.each(nodes, Cluster::kill)?;
    spoil()?;
    trial.each(&nodes[..2], Cluster::restart).map(drop)
}

fn two_old(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    let backups = back_up(trial, &nodes[..2])?;
    trial.hold_three_copies()?;
    two_stale(trial, &nodes, || roll_back(&backups))
}

fn two_empty(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    trial.hold_three_copies()?;
    two_stale(trial, &nodes, || trial.each(&nodes[..2], Cluster::wipe).map(drop))
}

/// No process remembers anything, so only what the monitors stored can tell that the disks are old.
fn two_stale_cold(trial: &Trial, nodes: &[String; 3], backups: &[Backup]) -> Result {
    trial.freeze(nodes)?;
    trial.cluster.kill_all()?;
    roll_back(backups)?;
    let since = trial.clients.load.now();
    trial.each(&trial.cluster.others(&nodes[2]), Cluster::restart)?;
    sleep(10.0);
    let answered = trial.clients.load.answered_since(since);
    require(answered == 0, format!("two stale nodes answered {answered} requests"))?;
    Ok(trial.cluster.restart(&nodes[2])?)
}

fn two_old_cold(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    let backups = back_up(trial, &nodes[..2])?;
    trial.hold_three_copies()?;
    two_stale_cold(trial, &nodes, &backups)
}

fn barely_old(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    trial.probe_refuses_writes("by two stale nodes", || {
        trial.hold_three_copies()?;
        let backups = back_up_just_now(trial, &nodes[..2])?;
        restart_stale(trial, &nodes, || roll_back(&backups))
    })?;
    Ok(trial.cluster.restart(&nodes[2])?)
}

fn old_and_barely_old(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    let mut backups = back_up(trial, &nodes[1..2])?;
    trial.probe_refuses_writes("by two stale nodes", || {
        trial.hold_three_copies()?;
        backups.extend(back_up_just_now(trial, &nodes[..1])?);
        restart_stale(trial, &nodes, || roll_back(&backups))
    })?;
    Ok(trial.cluster.restart(&nodes[2])?)
}

fn barely_old_cold(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    trial.hold_three_copies()?;
    two_stale_cold(trial, &nodes, &back_up_just_now(trial, &nodes[..2])?)
}

/// The node that was dropped and the one that forgot agree with each other, and are both wrong.
fn old_in_pair(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    let backups = back_up(trial, &nodes[..1])?;
    trial.cluster.kill(&nodes[1])?;
    trial.serves("with one node dead")?;
    two_stale(trial, &nodes, || roll_back(&backups))
}

/// To the node, it is as if a second's worth of writes had never reached the disk.
fn disk_forgets(trial: &Trial) -> Result {
    let old = &trial.probed()?[..1];
    let backups = back_up(trial, old)?;
    trial.cluster.scrub()?;
    trial.cluster.pause(&old[0])?;
    sleep(0.05);
    roll_back(&backups)?;
    trial.cluster.resume(&old[0])?;
    trial.audit("from a disk that forgot")?;
    trial.heals("after a disk forgot")?;
    trial.cluster.scrub()?;
    must_be_complete(trial, &old[0])
}
