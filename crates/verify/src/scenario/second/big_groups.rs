//! Groups that hold as much as those of a real cluster, so that a repair takes more than a moment.
//!
//! A big group is made by filling only those chunks of a thin volume that belong to it.

use std::time::{Duration, Instant};

use ballast_cast::Cast;
use ballast_history::Stamp;
use serde::Deserialize;

use super::busy::{Crowd, admit_bystanders, amid_stalls, await_emptying};
use super::races::settle;
use super::second;
use super::trial::{CHUNK, HEALING_LIMIT, Trial, sleep, wait_for};
use super::trust::exchange;
use crate::nbd::{Command, Connection};
use crate::pattern::{Content, Pattern};
use crate::scenario::{Error, Needs, Result, Scenario, require};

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

const COLD: &str = "cold";
/// The longest that the repair of a last copy may make no progress at all.
const STANDSTILL_LIMIT: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
struct Location {
    group: u64,
    home: Vec<String>,
}

fn locate(trial: &Trial, volume: &str, chunk: u64) -> Result<Location> {
    Ok(trial.cluster.json(&format!("volume locate {volume} {}", chunk * CHUNK))?)
}

/// The group of a chunk. Stored data depends on this, so it does not change.
fn group_of(volume: u64, chunk: u64, groups: u64) -> u64 {
    let mut x = volume.rotate_left(32) ^ chunk;
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    (x ^ (x >> 31)) % groups
}

/// The chunks of [`COLD`] that have been filled, for each big group.
struct Cold(Vec<Vec<u64>>);

impl Cold {
    /// Fills the groups that hold the first chunks of these volumes.
    fn fill(trial: &Trial, volumes: &[&str]) -> Result<Self> {
        let groups = trial.wait_healthy()?.groups.total;
        let chunks = trial.setting.big_group.div_ceil(CHUNK);
        trial.cluster.create_volume(COLD, 4 * (chunks + 16) * groups * CHUNK)?;
        let seen = (0..4).map(|chunk| Ok(locate(trial, COLD, chunk)?.group));
        let seen = seen.collect::<Result<Vec<_>>>()?;
        let fits = |number: &u64| (0..4).map(|it| group_of(*number, it, groups)).eq(seen.clone());
        let unknown = || Error::Broken("chunks are not placed as this scenario expects".into());
        let number = (0..100_000).find(fits).ok_or_else(unknown)?;
        let mut cold = Self(Vec::new());
        for volume in volumes {
            let group = locate(trial, volume, 0)?.group;
            let own = (0..).filter(|it| group_of(number, *it, groups) == group);
            cold.0.push(own.take(chunks.exact::<usize>()).collect());
        }
        cold.sweep(trial, Command::Write).map(|()| cold)
    }

    /// Writes every chunk, or reads and checks it.
    fn sweep(&self, trial: &Trial, command: Command) -> Result {
        let mut link = Connection::open(&trial.cluster.uri(1, COLD))?;
        let (pattern, mut data) = (Pattern::of(COLD), vec![0; CHUNK.exact::<usize>()]);
        for offset in self.0.iter().flatten().map(|chunk| chunk * CHUNK) {
            if command == Command::Write {
                pattern.fill(offset, Stamp(1), &mut data);
            } else {
                data.fill(0);
            }
            exchange(&mut link, command, offset, &mut data)?;
            let is_right =
                pattern.identify(offset, &data).all(|it| it == Content::Intact(Stamp(1)));
            require(
                is_right,
                format!("WRONG ANSWER: the chunk at {offset} of {COLD} has changed"),
            )?;
            trial.count((command == Command::Read).into(), (command == Command::Write).into());
        }
        Ok(())
    }

    /// The nodes on which the big group with this number belongs.
    fn home(&self, trial: &Trial, number: usize) -> Result<Vec<String>> {
        Ok(locate(trial, COLD, self.0[number][0])?.home)
    }
}

/// Gives every node the latency of a good disk. A node forgets that when it restarts.
fn slow_down(trial: &Trial) -> Result {
    trial.perform(format!("disk {} slow 0.5 0.5 1", trial.nodes().join(",")))
}

fn with_big_groups(
    trial: &Trial,
    busy_volumes: &[&str],
    faults: impl FnOnce(&Cold) -> Result,
) -> Result {
    let crowd = Crowd::gather(trial)?;
    let cold = Cold::fill(trial, busy_volumes)?;
    admit_bystanders(trial)?;
    slow_down(trial)?;
    crowd.press(trial, || faults(&cold))?;
    trial.perform(format!("disk {} heal", trial.nodes().join(",")))?;
    trial.heals()?;
    cold.sweep(trial, Command::Read)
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
    with_big_groups(trial, &[Crowd::FIRST], |cold| lose_two(trial, &cold.home(trial, 0)?[..2]))
}

fn in_turn(trial: &Trial) -> Result {
    with_big_groups(trial, &[Crowd::FIRST, "crowd-1", "crowd-2"], |cold| {
        let pair = &cold.home(trial, 0)?[..2];
        amid_stalls(trial, &[&pair[0], &pair[1]], || lose_two(trial, pair))?;
        settle(trial)?;
        slow_down(trial)?;

        let dead = &cold.home(trial, 1)?[0];
        trial.insist("config set rebuild-after 2s")?;
        amid_stalls(trial, &[dead], || {
            trial.kill(&[dead])?;
            trial.wipe(&[dead])?;
            await_emptying(trial, dead)
        })?;
        trial.insist("config set rebuild-after 10m")?;

        // It is filled again, and meanwhile another big group's member is away for a while.
        trial.restart(&[dead])?;
        let absent = &cold.home(trial, 2)?.into_iter().find(|it| it != dead).unwrap_or_default();
        amid_stalls(trial, &[absent], || {
            trial.kill(&[absent])?;
            sleep(5.0);
            trial.audit()?;
            trial.restart(&[absent])
        })
    })
}
