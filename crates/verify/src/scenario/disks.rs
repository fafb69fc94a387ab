//! Disks that hang, fail, or come back empty or old.

use super::trial::{Trial, sleep};
use super::{Result, Scenario, require, scenario};
use crate::cluster::{Backup, Cluster};

pub const ALL: &[Scenario] = &[
    scenario("stalled-disk", "a disk hangs beneath a live node", stalled_disk),
    scenario("stalled-disk-no-monitors", "with nobody to drop it, no write is taken", no_monitors),
    scenario("failing-disk", "a disk returns errors, now and then and then always", failing_disk),
    scenario("slow-disk-then-death", "a disk is sidelined, and then a peer dies", slow_then_death),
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
];

fn stalled_disk(trial: &Trial) -> Result {
    let [primary, ..] = &trial.probed()?;
    trial.cluster.disk_fault(primary, "stall")?;
    trial.serves("with a disk stalled")?;
    trial.audit("with a disk stalled")?;
    Ok(trial.cluster.disk_fault(primary, "heal")?)
}

fn no_monitors(trial: &Trial) -> Result {
    let monitors = trial.cluster.names("monitor");
    for node in &trial.probed()? {
        trial.probe_refuses_writes("past a stalled disk", || {
            trial.each(&monitors, Cluster::pause)?;
            Ok(trial.cluster.disk_fault(node, "stall")?)
        })?;
        trial.cluster.disk_fault(node, "heal")?;
        trial.serves("with the disk healed and the monitors still paused")?;
        trial.each(&monitors, Cluster::resume)?;
        trial.heals("with the monitors back")?;
    }
    Ok(())
}

fn failing_disk(trial: &Trial) -> Result {
    for share in ["0.02", "1"] {
        let [primary, ..] = &trial.probed()?;
        trial.cluster.disk_fault(primary, &format!("eio {share}"))?;
        trial.serves("with a disk failing")?;
        trial.wait_until("the failing disk to be taken out", |status| !status.is(primary, "up"))?;
        trial.audit("with a disk failing")?;
        trial.cluster.disk_fault(primary, "heal")?;
        trial.heals("after the disk recovered")?;
    }
    Ok(())
}

fn slow_then_death(trial: &Trial) -> Result {
    let [slow, dying, _] = &trial.probed()?;
    trial.cluster.disk_fault(slow, "slow 50 50 1")?;
    trial.wait_until("the slow disk to be sidelined", |status| status.is(slow, "sidelined"))?;
    trial.serves("with a disk sidelined")?;
    trial.cluster.kill(dying)?;
    trial.serves("with one node sidelined and one dead")?;
    trial.audit("with one node sidelined and one dead")?;
    trial.cluster.disk_fault(slow, "heal")?;
    Ok(trial.cluster.restart(dying)?)
}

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

/// Copies the nodes' disks as they are at one instant, and lets the cluster move on from there.
fn back_up(trial: &Trial, nodes: &[String]) -> Result<Vec<Backup>> {
    trial.each(nodes, Cluster::pause)?;
    sleep(0.05);
    let backups = trial.each(nodes, Cluster::back_up)?;
    trial.each(nodes, Cluster::resume)?;
    trial.heals("after a pause")?;
    trial.serves("after a pause")?;
    Ok(backups)
}

fn roll_back(backups: &[Backup]) -> Result {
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
    trial.probe_refuses_writes("by two stale nodes", || {
        trial.cluster.strike(nodes)?;
        trial.each(nodes, Cluster::kill)?;
        spoil()?;
        trial.each(&nodes[..2], Cluster::restart).map(drop)
    })?;
    Ok(trial.cluster.restart(&nodes[2])?)
}

fn two_old(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    let backups = back_up(trial, &nodes[..2])?;
    two_stale(trial, &nodes, || roll_back(&backups))
}

fn two_empty(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    two_stale(trial, &nodes, || trial.each(&nodes[..2], Cluster::wipe).map(drop))
}

/// No process remembers anything, so only what the monitors stored can tell that the disks are old.
fn two_old_cold(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    let backups = back_up(trial, &nodes[..2])?;
    trial.cluster.kill_all()?;
    roll_back(&backups)?;
    let since = trial.clients.load.now();
    trial.each(&trial.cluster.others(&nodes[2]), Cluster::restart)?;
    sleep(10.0);
    let answered = trial.clients.load.answered_since(since);
    require(answered == 0, format!("two stale nodes answered {answered} requests"))?;
    Ok(trial.cluster.restart(&nodes[2])?)
}
