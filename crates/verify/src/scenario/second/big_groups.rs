//! Faults among groups that hold as much as those of a real cluster.

use std::time::{Duration, Instant};

use super::busy::{Crowd, admit_bystanders, amid_stalls, await_emptying};
use super::races::settle;
use super::second;
use super::trial::{HEALING_LIMIT, Trial, sleep, wait_for};
use crate::big_groups::BigGroups;
use crate::scenario::{Needs, Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    big("big-groups", "three big groups are repaired at 70% of the peak, amid stalls", in_turn),
    big("big-last-copy", "two members of a big group die, at 70% of the peak", last_copy),
];

const fn big(name: &'static str, about: &'static str, play: fn(&Trial) -> Result) -> Scenario {
    second(name, about, play)
        .with_nodes(9)
        .with_disks_of(64 << 30)
        .needing(Needs::BuiltInInjector)
        .long()
}

/// The longest that the repair of a last copy may make no progress at all.
const STANDSTILL_LIMIT: Duration = Duration::from_secs(15);

/// Gives every node the latency of a good disk. A node forgets that when it restarts.
fn slow_down(trial: &Trial) -> Result {
    trial.perform(format!("disk {} slow 0.5 0.5 1", trial.nodes().join(",")))
}

fn with_big_groups(
    trial: &Trial,
    busy_volumes: &[&str],
    faults: impl FnOnce(&BigGroups) -> Result,
) -> Result {
    let crowd = Crowd::gather(trial)?;
    trial.wait_healthy()?;
    let groups = busy_volumes.iter().map(|volume| Ok(trial.cluster.locate(volume, 0)?.group));
    let groups = groups.collect::<Result<Vec<_>>>()?;
    let cold = BigGroups::fill(&trial.cluster, &groups, trial.setting.big_group)?;
    admit_bystanders(trial)?;
    slow_down(trial)?;
    crowd.press(trial, || faults(&cold))?;
    trial.perform(format!("disk {} heal", trial.nodes().join(",")))?;
    trial.heals()?;
    trial.count(cold.chunks(), cold.chunks());
    Ok(cold.read_back(&trial.cluster)?)
}

/// Kills two nodes a second apart. Every group must get a second copy while they stay away.
fn lose_two(trial: &Trial, pair: &[String]) -> Result {
    for node in pair {
        trial.kill(&[node])?;
        sleep(1.0);
    }
    let (began, mut copied, mut moved_at) = (Instant::now(), 0, Instant::now());
    let repaired = wait_for("a second copy of every group", HEALING_LIMIT, || {
        let Ok(status) = trial.cluster.status() else { return Ok(None) };
        if status.bytes_copied != copied {
            (copied, moved_at) = (status.bytes_copied, Instant::now());
        }
        let complaint =
            format!("the repair of a last copy has stood still for {STANDSTILL_LIMIT:?}");
        require(moved_at.elapsed() < STANDSTILL_LIMIT, complaint)?;
        let are_down = pair.iter().all(|node| status.is(node, "down"));
        Ok((are_down && status.groups.one_copy + status.groups.stalled == 0).then_some(()))
    });
    trial.note(format!("the wait for a second copy took {:.0?}", began.elapsed()));
    let served = repaired.and_then(|()| trial.audit().map(drop));
    // Even after a failure, so that the crowd gets its last answers.
    trial.restart(pair).and(served)
}

fn last_copy(trial: &Trial) -> Result {
    with_big_groups(trial, &[Crowd::FIRST], |cold| {
        lose_two(trial, &cold.homes(&trial.cluster)?[0][..2])
    })
}

fn in_turn(trial: &Trial) -> Result {
    with_big_groups(trial, &[Crowd::FIRST, "crowd-1", "crowd-2"], |cold| {
        let pair = &cold.homes(&trial.cluster)?[0][..2];
        amid_stalls(trial, &[&pair[0], &pair[1]], || lose_two(trial, pair))?;
        settle(trial)?;
        slow_down(trial)?;

        let dead = &cold.homes(&trial.cluster)?[1][0];
        trial.insist("config set rebuild-after 2s")?;
        amid_stalls(trial, &[dead], || {
            trial.kill(&[dead])?;
            trial.wipe(&[dead])?;
            await_emptying(trial, dead)
        })?;
        trial.insist("config set rebuild-after 10m")?;

        // It is filled again, and meanwhile another big group's member is away for a while.
        trial.restart(&[dead])?;
        let absent = &cold
            .homes(&trial.cluster)?
            .remove(2)
            .into_iter()
            .find(|it| it != dead)
            .unwrap_or_default();
        amid_stalls(trial, &[absent], || {
            trial.kill(&[absent])?;
            sleep(5.0);
            trial.audit()?;
            trial.restart(&[absent])
        })
    })
}
