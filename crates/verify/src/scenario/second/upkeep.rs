//! Growing a cluster through splits, and restoring its monitors, while things go wrong.

use std::fs;

use super::client::Tenant;
use super::faults::plain_storm;
use super::second;
use super::trial::{HEALING_LIMIT, Trial, USUAL_LIMIT, after, sleep};
use crate::cluster::Backup;
use crate::scenario::{Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("grow-in-storm", "six nodes grow to 48, among storms", grow_in_storm).long(),
    second(
        "old-across-splits",
        "daemons return on disks from before two splits",
        old_across_splits,
    ),
    second("restore", "monitors are restored from a backup that is far out of date", restore),
    second("restore-with-old-disk", "the same, with an old disk among the nodes", with_old_disk),
    second("restore-after-resize", "the same, with a volume that has since grown", after_resize),
    second("salvage", "the only copy left is an old one", salvage).on_three_nodes(),
];

pub fn wait_for_groups(trial: &Trial, count: u64, seconds: u64) -> Result {
    trial.wait_until("a split", seconds, |status| status.groups.total >= count).map(drop)
}

/// Stops the process for as long as it takes to copy what it stores.
fn back_up_stopped(trial: &Trial, name: &str) -> Result<Backup> {
    trial.kill(&[name])?;
    let saved = trial.cluster.back_up(name)?;
    trial.restart(&[name])?;
    trial.heals()?;
    Ok(saved)
}

/// A split waits for a clean cluster, so the faults come in gusts.
fn grow_in_storm(trial: &Trial) -> Result {
    trial.admit_three(128)?;
    for (nodes, groups) in [(6, 512), (12, 1024), (24, 2048)] {
        trial.cluster.add_nodes(nodes)?;
        plain_storm(trial, after(8))?;
        wait_for_groups(trial, groups, HEALING_LIMIT)?;
        plain_storm(trial, after(5))?;
        trial.heals()?;
    }
    Ok(())
}

fn old_across_splits(trial: &Trial) -> Result {
    trial.admit_three(128)?;
    let names = ["node-0", "node-1", "monitor-0"];
    let saved = names.iter().map(|it| back_up_stopped(trial, it)).collect::<Result<Vec<_>>>()?;
    trial.cluster.add_nodes(18)?;
    wait_for_groups(trial, 1024, HEALING_LIMIT)?;
    for count in [1, 3] {
        trial.kill(&names[..count])?;
        saved[..count].iter().try_for_each(Backup::restore)?;
        trial.restart(&names[..count])?;
        trial.heals()?;
    }
    Ok(())
}

/// Returns the backup's path.
pub fn back_up_monitors(trial: &Trial) -> Result<String> {
    let path = trial.cluster.scratch("backup").display().to_string();
    trial.run(format!("monitor backup {path}"))?;
    Ok(path)
}

/// Follows the runbook.
pub fn restore_monitors(trial: &Trial, backup: &str) -> Result {
    trial.kill(&trial.everyone())?;
    let config = trial.cluster.process("monitor-0")?.config();
    let mut line = format!("monitor restore {} {backup}", config.display());
    for node in trial.nodes() {
        let config = trial.cluster.process(&node)?.config();
        let inventory = trial.cluster.scratch(&format!("{node}.json"));
        fs::write(&inventory, trial.run(format!("node inventory {}", config.display()))?)?;
        line += &format!(" {}", inventory.display());
    }
    trial.wipe(&trial.monitors())?;
    trial.run(line)?;
    trial.restart(&trial.everyone())
}

/// The cluster dies in the middle of a drain.
fn restore(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let backup = back_up_monitors(trial)?;
    let later = ["later-0", "later-1"];
    let admit_later = || later.iter().try_for_each(|it| trial.admit(Tenant::new(it, 16, &[0])));
    admit_later()?;
    trial.cluster.add_nodes(6)?;
    wait_for_groups(trial, 512, USUAL_LIMIT)?;
    for (number, wait) in [0.2, 0.6, 1.0].into_iter().enumerate() {
        trial.kill(&[format!("node-{number}")])?;
        trial.run(format!("node drain node-{}", number + 3))?;
        sleep(wait);
        later.iter().try_for_each(|name| trial.client.remove(name))?;
        restore_monitors(trial, &backup)?;
        trial.heals()?;
        // Their clients have ended, which only an operator can know.
        later
            .iter()
            .try_for_each(|name| trial.run(format!("volume forget-guests {name}")).map(drop))?;
        // These must begin as zeroes, whatever numbers the forgotten volumes had.
        admit_later()?;
        sleep(2.0);
        trial.audit()?;
    }
    Ok(())
}

fn with_old_disk(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let backup = back_up_monitors(trial)?;
    let saved = back_up_stopped(trial, "node-0")?;
    trial.kill(&trial.everyone())?;
    saved.restore()?;
    restore_monitors(trial, &backup)
}

/// The restore repeats a resize, so what was written beyond the old end must be there at once.
fn after_resize(trial: &Trial) -> Result {
    trial.run("volume create grown --size 4M")?;
    let backup = back_up_monitors(trial)?;
    trial.run("volume resize grown --size 64M")?;
    trial.serve(Tenant::new("grown", 16, &[0]))?;
    sleep(2.0);
    trial.hold()?;
    restore_monitors(trial, &backup)?;
    trial.wait_healthy()?;
    let size = trial.volumes().and_then(|volumes| Some(volumes.first()?.size));
    require(size == Some(64 << 20), "the restore has undone the resize")
}

/// Nothing has been written since the copy was taken, so nothing may be lost.
fn salvage(trial: &Trial) -> Result {
    trial.admit_usual()?;
    trial.hold()?;
    let saved = back_up_stopped(trial, "node-1")?;
    sleep(2.0);
    trial.kill(&trial.nodes())?;
    trial.wipe(&["node-0", "node-2"])?;
    saved.restore()?;
    trial.restart(&trial.nodes())?;
    trial.wait_until("advice", 60, |status| status.salvageable.iter().any(|it| it == "node-1"))?;
    trial.run("node salvage node-1 --yes")?;
    trial.heals()?;
    trial.go()
}
