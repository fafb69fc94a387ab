//! Turns an incident's faults into actions, each with its time from the onset.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use humantime::parse_duration;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Deserialize;

use super::incident::{Incident, Stalls};
use crate::cluster::{Action, Cluster};

/// The lengths of random stalls are spread evenly over this range.
const STALL_SECONDS: Range<f64> = 0.010..0.300;

/// `TIME: ACTION`, or `every PERIOD from TIME: ACTION`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Line {
    first: Duration,
    period: Option<Duration>,
    action: String,
}

/// The words that stand for a cluster's processes, besides their own names.
#[derive(Default)]
pub struct Names {
    nodes: Vec<String>,
    aliases: Vec<(String, String)>,
}

/// All that is done to the cluster from the onset on.
#[derive(Default)]
pub struct Script {
    /// In order of time.
    pub steps: Vec<(Duration, Action)>,
    /// When each random stall begins and ends.
    pub stalls: Vec<Range<Duration>>,
}

impl FromStr for Line {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (when, action) =
            text.split_once(": ").context("write a time, a colon and an action")?;
        let (first, period) = match when.split_whitespace().collect::<Vec<_>>()[..] {
            [time] => (parse_duration(time)?, None),
            ["every", period, "from", time] => {
                (parse_duration(time)?, Some(parse_duration(period)?))
            }
            _ => bail!("write `TIME` or `every PERIOD from TIME` before the colon"),
        };
        ensure!(period != Some(Duration::ZERO), "a period cannot be zero");
        Names::default().action(action)?;
        Ok(Self { first, period, action: action.into() })
    }
}

impl TryFrom<String> for Line {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl Names {
    /// `nodes`, `monitors`, `gateways`, `everyone`, each `rack-N`, and `leader` and `followers` for the
    /// monitors as they are now.
    pub fn of(cluster: &Cluster) -> anyhow::Result<Self> {
        let status = cluster.status()?;
        let leader = status.leader().context("no monitor leads")?;
        let mut aliases = vec![("leader".into(), leader.into())];
        let followers = status.monitors.iter().filter(|it| it.name != leader);
        aliases.extend(followers.map(|it| ("followers".into(), it.name.clone())));
        for process in cluster.processes() {
            let role = format!("{}s", process.role);
            let words = [Some("everyone"), Some(role.as_str())];
            let words = words.into_iter().chain([process.field("rack")]).flatten();
            aliases.extend(words.map(|word| (word.into(), process.name.clone())));
        }
        Ok(Self { nodes: cluster.names("node"), aliases })
    }

    /// Calls these `member-0` and so on.
    pub fn add_members(&mut self, members: Vec<String>) {
        self.aliases.extend((0..).map(|place| format!("member-{place}")).zip(members));
    }

    /// The processes in a list with commas.
    pub fn resolve(&self, list: &str) -> Vec<String> {
        let resolve = |word: &str| {
            let meant = self.aliases.iter().filter(|(alias, _)| alias == word);
            let names: Vec<_> = meant.map(|(_, name)| name.clone()).collect();
            if names.is_empty() { vec![word.into()] } else { names }
        };
        list.split_terminator(',').flat_map(resolve).collect()
    }

    /// An action in the words of `ballast bench --at`, which may use these names.
    pub fn action(&self, text: &str) -> anyhow::Result<Action> {
        let words: Vec<_> = text.split(' ').map(|word| self.resolve(word).join(",")).collect();
        words.join(" ").parse().map_err(anyhow::Error::msg)
    }
}

impl Script {
    /// If `duration` is shorter than the incident's own, single actions are brought forward as far
    /// as it takes to leave a third of it after the last.
    pub fn new(
        incident: &Incident,
        names: &Names,
        duration: Duration,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let mut script = Self::default();
        let single = incident.faults.iter().filter(|line| line.period.is_none());
        let (last, room) =
            (single.map(|line| line.first).max().unwrap_or_default(), duration * 2 / 3);
        let is_cramped = duration < incident.duration() && last > room;
        let scale = if is_cramped { room.div_duration_f64(last) } else { 1.0 };
        for Line { first, period, action } in &incident.faults {
            let action = names.action(action)?;
            let times: Vec<_> = match period {
                Some(period) => {
                    (0..).map(|n| *first + *period * n).take_while(|at| *at < duration).collect()
                }
                None => vec![first.mul_f64(scale)],
            };
            script.steps.extend(times.into_iter().map(|time| (time, action.clone())));
        }
        if let Some(stalls) = incident.stalls {
            let sick = names.resolve(&incident.sick);
            let healthy: Vec<_> = names.nodes.iter().filter(|it| !sick.contains(it)).collect();
            script.add_stalls(stalls, &healthy, duration, seed);
        }
        script.steps.sort_by_key(|(time, _)| *time);
        Ok(script)
    }

    fn add_stalls(&mut self, stalls: Stalls, nodes: &[&String], duration: Duration, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut stalled_until = vec![Duration::ZERO; nodes.len()];
        let mut start = Duration::ZERO;
        loop {
            let gap = if stalls.one_at_a_time { 1.0 } else { -(1.0 - random.random::<f64>()).ln() };
            start += Duration::from_secs_f64(gap / stalls.per_second);
            let end = start + Duration::from_secs_f64(random.random_range(STALL_SECONDS));
            if end >= duration {
                return;
            }
            let running = Vec::from_iter((0..nodes.len()).filter(|it| stalled_until[*it] < start));
            let Some(&index) = running.choose(&mut random) else { continue };
            let node = nodes[index];
            let actions = if random.random() {
                [format!("disk {node} stall"), format!("disk {node} heal")]
            } else {
                [format!("pause {node}"), format!("resume {node}")]
            };
            let actions = actions.map(|text| text.parse().expect("a valid action"));
            self.steps.extend([start, end].into_iter().zip(actions));
            self.stalls.push(start..end);
            stalled_until[index] = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn script(incident: &Incident, seconds: u64) -> Script {
        let nodes: Vec<_> = (0..3).map(|n| format!("node-{n}")).collect();
        let aliases = nodes.iter().map(|name| ("nodes".into(), name.clone())).collect();
        Script::new(incident, &Names { nodes, aliases }, Duration::from_secs(seconds), 1).unwrap()
    }

    #[test]
    fn a_shortened_run_keeps_periods_and_moves_single_actions() {
        let faults = ["30s: kill node-1", "every 4s from 1s: disk nodes stall"];
        let faults = faults.map(|line| line.parse().unwrap()).into();
        let steps = script(&Incident { faults, ..Incident::default() }, 6).steps;
        let steps = Vec::from_iter(steps.iter().map(|(at, action)| format!("{at:?} {action}")));
        let stall = "disk node-0,node-1,node-2 stall";
        assert_eq!(steps, [format!("1s {stall}"), "4s kill node-1".into(), format!("5s {stall}")]);
    }

    #[test]
    fn stalls_keep_their_rate_and_overlap_only_if_they_may() {
        for one_at_a_time in [false, true] {
            let stalls = Some(Stalls { per_second: 1.0, one_at_a_time });
            let stalls = script(&Incident { stalls, ..Incident::default() }, 10_000).stalls;
            assert!((9500..10_500).contains(&stalls.len()));
            assert_eq!(stalls.windows(2).all(|it| it[0].end < it[1].start), one_at_a_time);
        }
    }
}
