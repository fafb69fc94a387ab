//! Disks that hang, fail or go slow.

use super::trial::{Trial, sleep};
use super::{Result, Scenario, scenario};
use crate::cluster::Cluster;

pub const ALL: &[Scenario] = &[
    scenario("stalled-disk", "a disk hangs beneath a live node", stalled_disk),
    scenario("stalled-disk-no-monitors", "with nobody to drop it, no write is taken", no_monitors),
    scenario("failing-disk", "a disk returns errors, now and then and then always", failing_disk),
    scenario("slow-disk-then-death", "a disk is sidelined, and then a peer dies", slow_then_death),
    scenario(
        "stalled-disk-in-pair",
        "of two members, one hangs: no write is taken",
        stalled_in_pair,
    )
    .on_three_nodes(),
    scenario(
        "all-disks-stall",
        "every disk hangs, and then works off the backlog slowly",
        all_stall,
    ),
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
            // A node that lags just now is no member, and writes rightly go on without it.
            trial.hold_three_copies()?;
            trial.each(&monitors, Cluster::pause)?;
            Ok(trial.cluster.disk_fault(node, "stall")?)
        })?;
        trial.cluster.disk_fault(node, "heal")?;
        trial.serves("with the disk healed and the monitors still paused")?;
        trial.each(&monitors, Cluster::resume)?;
        trial.allow_lagging()?;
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

fn stalled_in_pair(trial: &Trial) -> Result {
    let [primary, dead, backup] = &trial.probed()?;
    trial.cluster.kill(dead)?;
    for node in [backup, primary] {
        let stall = || Ok(trial.cluster.disk_fault(node, "stall")?);
        trial.probe_refuses_writes("on one disk", stall)?;
        trial.cluster.disk_fault(node, "heal")?;
    }
    Ok(trial.cluster.restart(dead)?)
}

fn all_stall(trial: &Trial) -> Result {
    trial.every_disk("stall")?;
    sleep(3.0);
    trial.every_disk("heal")?;
    trial.every_disk("slow 0 60 0.3")?;
    (0..4).try_for_each(|_| trial.serves("with every disk slow"))?;
    trial.every_disk("heal")
}
