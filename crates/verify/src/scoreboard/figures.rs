//! The figures of a run: their names, and those that come from the cluster's own account.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::incident::Ending;
use super::watch::{Poll, copying, since};
use crate::cluster::{Member, Status};

pub const MIB: f64 = 1_048_576.0;
const COPIES: f64 = 3.0;

/// Every figure that a run can have, and what it is. The end of a name gives the unit. All cover
/// the time from the onset on, but for verdicts, freezes and memory, which cover the whole run.
pub const FIGURES: &[(&str, &str)] = &[
    ("seconds", "length of the incident"),
    ("failures", "wrong answers, errors, unanswered requests and crashes"),
    ("start_s", "time until the new cluster served"),
    ("action_s", "time that the slowest command or fault took"),
    ("peak_per_s", "the cluster's peak"),
    ("offered_per_s", "tenants' load"),
    ("served_pct", "requests answered before the end"),
    ("healthy_p99_ms", "healthy p99"),
    ("p99_ms", "fleet's p99"),
    ("p999_ms", "fleet's p99.9"),
    ("p99_x", "fleet's p99, against healthy"),
    ("p999_x", "fleet's p99.9, against healthy"),
    ("volume_p99_x", "worst volume's p99, against healthy"),
    ("volume_p999_x", "worst volume's p99.9, against healthy"),
    ("others_p99_x", "p99 of volumes in no group with two sick members"),
    ("window_p99_x", "worst volume's p99 in the worst 10 s"),
    ("longest_ms", "longest wait"),
    ("extra_wait_ms", "longest wait, beyond the healthy one"),
    ("late_pct", "requests later than twice the healthy p99"),
    ("two_sick_slow_s", "time for which groups with two sick members were slow"),
    ("two_sick_longest_ms", "longest wait in groups with two sick members"),
    ("lagged", "times that a node lagged"),
    ("sidelined", "times that a node was sidelined"),
    ("wrongly_sidelined", "times that a healthy node was sidelined"),
    ("uncaught", "sick nodes never lagging, sidelined or down"),
    ("sidelined_after_s", "time until a node was sidelined"),
    ("all_sidelined_s", "time until the most nodes were sidelined"),
    ("down", "most nodes down at once"),
    ("two_copies_pct", "mean group's time on two copies"),
    ("two_copies_x", "time on two copies, against the stalls' own"),
    ("rebuilt_groups", "copies of groups given a new home"),
    ("copied_mib", "data copied"),
    ("repair_s", "time that the repair took"),
    ("repair_mib_s", "rate of repair"),
    ("destination_mib_s", "rate of the slowest destination of a big group"),
    ("last_copy_mib_s", "big group's size, over the time that it took no writes"),
    ("one_copy_s", "time for which any group had one copy"),
    ("clean_after_s", "time from the last action until clean"),
    ("scrub_s", "time that the scrub took"),
    ("flood_per_s", "flood's rate"),
    ("flood_mib_s", "flood's bandwidth"),
    ("flood_kept_pct", "flood's rate, against its peak alone"),
    ("flood_spread_pct", "best-served flood's lead over the worst"),
    ("flood_longest_ms", "flood's longest wait"),
    ("burst_ms", "median time that a burst took"),
    ("resent_pct", "requests sent again"),
    ("recovery_s", "time from the backlog's end until latency was normal"),
    ("cores", "cores that the daemons used"),
    ("monitor_mib", "largest monitor's memory"),
    ("node_mib", "largest node's memory"),
    ("gateway_mib", "largest gateway's memory"),
    ("others_cores", "cores that other programs and the host took"),
    ("freezes", "times that the whole machine froze"),
    ("freeze_ms", "longest freeze of the machine"),
];
/// The ends of figures' names, and their units. The first that fits applies.
const UNITS: [(&str, &str); 8] = [
    ("_mib_s", " MiB/s"),
    ("_per_s", " a second"),
    ("_s", " s"),
    ("seconds", " s"),
    ("_ms", " ms"),
    ("_mib", " MiB"),
    ("_pct", "%"),
    ("_x", "x"),
];

/// Figures by name. One that does not apply to a run, or could not be taken, is missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheet(BTreeMap<String, f64>);

/// Whether [`FIGURES`] has this name.
pub fn is_figure(name: &str) -> bool {
    FIGURES.iter().any(|(known, _)| *known == name)
}

/// What a figure is, in words.
pub fn describe(name: &str) -> &str {
    FIGURES.iter().find(|(known, _)| *known == name).map_or(name, |(_, words)| words)
}

/// A value of the figure, to about three digits.
pub fn with_unit(name: &str, value: f64) -> String {
    let unit = UNITS.iter().find(|(end, _)| name.ends_with(end)).map_or("", |(_, unit)| unit);
    format!("{}{unit}", rounded(value))
}

/// To about three digits.
pub fn rounded(value: f64) -> f64 {
    let scale = match value {
        ..10.0 => 100.0,
        10.0..100.0 => 10.0,
        _ => 1.0,
    };
    (value * scale).round() / scale
}

impl Sheet {
    /// Keeps about four digits, and nothing that is not a number.
    pub fn enter(&mut self, name: &str, value: f64) {
        assert!(is_figure(name), "{name} is missing from the list of figures");
        let scale = if value < 10.0 { 1000.0 } else { 10.0 };
        if value.is_finite() {
            // Adding zero turns a negative zero, which an empty sum is, into a plain one.
            self.0.insert(name.into(), (value * scale).round() / scale + 0.0);
        }
    }

    /// The figure, if the run has it.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).copied()
    }

    /// Only those figures that `other` does not have the same.
    pub fn differing_from(mut self, other: &Self) -> Self {
        self.0.retain(|name, value| other.get(name) != Some(*value));
        self
    }

    /// The figures of copies and copying, from the polls during `sick`.
    pub fn enter_polls(&mut self, polls: &[Poll], sick: &Range<Duration>, last_step: Duration) {
        let polls = since(polls, sick.start);
        let [first, .., last] = polls else { return };
        let integral = |of: &dyn Fn(&Poll) -> f64| -> f64 {
            polls.windows(2).map(|pair| of(&pair[0]) * (pair[1].at_s - pair[0].at_s)).sum()
        };
        self.enter(
            "two_copies_pct",
            100.0 * integral(&|it| it.degraded) / (last.at_s - first.at_s),
        );
        if polls.iter().any(|poll| poll.one_copy > 0.0) {
            self.enter("one_copy_s", integral(&|poll| poll.one_copy.ceil()));
        }
        self.enter("down", polls.iter().map(|poll| poll.down).fold(0.0, f64::max));
        self.enter("copied_mib", (last.bytes_copied - first.bytes_copied) / MIB);
        if let Some(poll) = polls.iter().find(|poll| poll.sidelined > 0.0) {
            self.enter("sidelined_after_s", (poll.at_s - sick.start.as_secs_f64()).max(0.0));
        }
        let most = polls.iter().map(|poll| poll.sidelined).fold(1.0, f64::max);
        if let Some(poll) = polls.iter().find(|poll| poll.sidelined == most) {
            self.enter("all_sidelined_s", (poll.at_s - sick.start.as_secs_f64()).max(0.0));
        }
        // A member that lags for a moment later on has nothing to do with the last action.
        let afterwards = since(polls, last_step);
        let unclean = afterwards.iter().position(|poll| !poll.is_clean()).unwrap_or(0);
        if let Some(poll) = afterwards[unclean..].iter().find(|poll| poll.is_clean()) {
            self.enter("clean_after_s", (poll.at_s - last_step.as_secs_f64()).max(0.0));
        }
    }

    /// The figures of a repair that began after `onset`.
    pub fn enter_repair(&mut self, polls: &[Poll], onset: Duration, ending: Ending) {
        let [first, copying @ ..] = copying(polls, onset) else { return };
        let end = copying.iter().find(|poll| ending.is_reached(poll));
        let Some(last) = end.or(copying.last()) else { return };
        let seconds = last.at_s - first.at_s;
        self.enter("repair_mib_s", (last.bytes_copied - first.bytes_copied) / MIB / seconds);
        if end.is_some() {
            self.enter("repair_s", seconds);
        }
    }

    /// A stalled node accounts for its own groups having two copies, for as long as it stalls.
    pub fn enter_stalls(&mut self, stalls: &[Range<Duration>], nodes: usize, duration: Duration) {
        let stalled: Duration =
            stalls.iter().map(|it| it.end.min(duration).saturating_sub(it.start)).sum();
        let accounted_pct = 100.0 * stalled.div_duration_f64(duration) * COPIES / nodes as f64;
        if let Some(measured) = self.get("two_copies_pct") {
            self.enter("two_copies_x", measured / accounted_pct);
        }
    }

    /// The figures of blame, from the cluster's status at the onset and at the end.
    pub fn enter_blame(&mut self, before: &Status, after: &Status, sick: &[String]) {
        let lagged = increases(before, after, |node| node.times_lagging);
        let is_sick = |node: &&Member| sick.contains(&node.name);
        let verdicts = |node: &Member| node.times_sidelined as f64;
        self.enter("lagged", lagged.values().sum::<u64>() as f64);
        self.enter("sidelined", after.nodes.iter().map(verdicts).sum());
        let healthy = after.nodes.iter().filter(|node| !is_sick(node));
        self.enter("wrongly_sidelined", healthy.map(verdicts).sum());
        let is_uncaught = |node: &&Member| {
            node.state == "up" && node.times_sidelined == 0 && !lagged.contains_key(&node.name)
        };
        self.enter(
            "uncaught",
            after.nodes.iter().filter(is_sick).filter(is_uncaught).count() as f64,
        );
        let rehomed = increases(before, after, |node| node.homes);
        self.enter("rebuilt_groups", rehomed.values().sum::<u64>() as f64);
    }
}

/// For each node whose `count` rose, by how much.
pub fn increases(
    before: &Status,
    after: &Status,
    count: impl Fn(&Member) -> u64,
) -> BTreeMap<String, u64> {
    counts(&after.nodes, |node| {
        let earlier = before.nodes.iter().find(|it| it.name == node.name).map_or(0, &count);
        count(node).saturating_sub(earlier)
    })
}

/// For each node whose `count` is not zero, that count.
pub fn counts(nodes: &[Member], count: impl Fn(&Member) -> u64) -> BTreeMap<String, u64> {
    nodes.iter().map(|node| (node.name.clone(), count(node))).filter(|it| it.1 > 0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repair_is_timed_from_its_first_byte_and_two_copies_over_the_whole() {
        let poll = |at_s, degraded: f64, mib: f64| Poll {
            at_s,
            degraded,
            clean: 1.0 - degraded,
            bytes_copied: mib * MIB,
            ..Poll::default()
        };
        let polls = [(9.0, 0.0, 5.0), (11.0, 0.5, 5.0), (12.0, 0.5, 55.0), (15.0, 0.0, 405.0)];
        let polls = polls.map(|(at, degraded, mib)| poll(at, degraded, mib));
        let (mut sheet, onset) = (Sheet::default(), Duration::from_secs(10));
        sheet.enter_polls(&polls, &(onset..Duration::from_secs(15)), onset);
        sheet.enter_repair(&polls, onset, Ending::Repaired);
        let names = ["two_copies_pct", "clean_after_s", "repair_s", "repair_mib_s"];
        assert_eq!(names.map(|name| sheet.get(name).unwrap()), [33.3, 5.0, 4.0, 100.0]);
    }
}
