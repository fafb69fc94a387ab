//! The figures of a run: their names, and those that come from the cluster's own account.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::watch::{Poll, since};
use crate::cluster::{Member, Status};

pub const MIB: f64 = 1_048_576.0;
const COPIES: f64 = 3.0;

/// Every figure that a run can have, and what it means. All are from the onset to the end.
pub const FIGURES: &[(&str, &str)] = &[
    ("seconds", "how long the incident lasted"),
    (
        "failures",
        "requests that got a wrong answer, an error or no answer, and daemons that crashed",
    ),
    ("peak_per_s", "the cluster's peak, where the load is a share of it"),
    ("served_pct", "the tenants' requests that were answered before the end"),
    ("healthy_p99_ms", "the fleet's p99 before the onset"),
    ("p99_ms", "the fleet's p99"),
    ("p999_ms", "the fleet's p99.9"),
    ("p99_x", "the fleet's p99, as a multiple of the healthy one"),
    ("p999_x", "the same for p99.9"),
    ("volume_p99_x", "the same for the p99 of the worst volume; small volumes are pooled"),
    ("window_p99_x", "the same in the worst 10 s"),
    ("longest_ms", "the longest wait"),
    ("extra_wait_ms", "the longest wait, beyond the healthy cluster's own"),
    ("late_pct", "requests later than twice the healthy p99"),
    ("two_sick_slow_s", "seconds in which groups with two sick members were slow"),
    ("two_sick_longest_ms", "their longest wait; the figures above leave these groups out"),
    ("lagged", "how often any node was dropped as lagging"),
    ("sidelined", "how often any node was sidelined, in the healthy window too"),
    ("wrongly_sidelined", "the same, counting only nodes that were not sick"),
    ("uncaught", "sick nodes that never lagged, were not sidelined and are not down"),
    ("sidelined_after_s", "when the first node was sidelined"),
    ("down", "the most nodes that were down at once"),
    ("two_copies_pct", "the share of the time that the mean group had fewer than three copies"),
    ("two_copies_x", "the same, as a multiple of what the random stalls account for"),
    ("rebuilt_groups", "how many more groups had their home on the nodes that gained some"),
    ("copied_mib", "what catch-up, repair and rebalance moved"),
    ("repair_s", "from the first byte copied until every group was clean"),
    ("repair_mib_s", "the rate of copying over that time, or until the end"),
    ("one_copy_s", "for how long any group had one copy"),
    ("clean_after_s", "from the last action until every group stayed clean"),
    ("scrub_s", "how long the scrub took"),
    ("flood_per_s", "the flood's requests a second"),
    ("flood_mib_s", "the same in bytes"),
    (
        "flood_kept_pct",
        "the same, against what it gets alone, or against the peak if it is open loop",
    ),
    ("flood_spread_pct", "how much more the best-served flooding volume got than the worst"),
    ("flood_longest_ms", "the flood's own longest wait"),
    ("cores", "what the daemons used"),
    ("node_mib", "the most memory that a node ever had"),
    ("gateway_mib", "the same for a gateway"),
    ("others_cores", "what other programs and the machine's host took"),
    ("freezes", "how often the whole machine stood still, in the healthy window too"),
    ("freeze_ms", "the longest of those"),
];

/// Figures by name. One that does not apply to a run, or could not be taken, is missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheet(BTreeMap<String, f64>);

/// Whether [`FIGURES`] has this name.
pub fn is_figure(name: &str) -> bool {
    FIGURES.iter().any(|(known, _)| *known == name)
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
        let unclean = polls.iter().rposition(|poll| !poll.is_clean());
        if let Some(poll) = unclean.map_or(Some(first), |at| polls.get(at + 1)) {
            self.enter("clean_after_s", (poll.at_s - last_step.as_secs_f64()).max(0.0));
        }
    }

    /// The figures of a repair that began after `onset`.
    pub fn enter_repair(&mut self, polls: &[Poll], onset: Duration) {
        let polls = since(polls, onset);
        let idle = polls.iter().take_while(|it| it.bytes_copied <= polls[0].bytes_copied).count();
        let [first, copying @ ..] = &polls[idle.saturating_sub(1)..] else { return };
        let clean = copying.iter().find(|poll| poll.is_clean());
        let Some(last) = clean.or(copying.last()) else { return };
        let seconds = last.at_s - first.at_s;
        self.enter("repair_mib_s", (last.bytes_copied - first.bytes_copied) / MIB / seconds);
        if clean.is_some() {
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
    let increase = |node: &Member| {
        let earlier = before.nodes.iter().find(|it| it.name == node.name).map_or(0, &count);
        (node.name.clone(), count(node).saturating_sub(earlier))
    };
    after.nodes.iter().map(increase).filter(|(_, increase)| *increase > 0).collect()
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
        sheet.enter_repair(&polls, onset);
        let names = ["two_copies_pct", "clean_after_s", "repair_s", "repair_mib_s"];
        assert_eq!(names.map(|name| sheet.get(name).unwrap()), [33.3, 5.0, 4.0, 100.0]);
    }
}
