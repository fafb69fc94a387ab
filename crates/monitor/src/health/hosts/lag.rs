//! Whether one host is far slower than the rest, and for how long it has been: pure functions.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use ballast_map::{NodeId, Time};

use super::is_most;
use crate::health::REVIEW;

/// A host lags while a quarter of its waits are this many times the others' upper quartile, and
/// longer by the `FLOOR` again. The busiest host of an even cluster at its peak reaches half of that.
const RATIO: u32 = 6;
const FLOOR: Duration = Duration::from_millis(4);
const LEAST_WAITS: usize = 4;
/// A report speaks for the present until the next is overdue.
const FRESH: Duration = Duration::from_millis(300);
/// A host that is far behind answers in bursts, and between them tenants ask nothing of the others.
pub const BETWEEN_BURSTS: Duration = Duration::from_secs(2);
const LATELY: Duration = Duration::from_secs(2);
/// How long a spell convicts, and how long starts a probation over. One hiccup counts for `FRESH`.
pub const CONVICTS: Duration = Duration::from_millis(600);
pub const RELAPSES: Duration = Duration::from_millis(400);

/// A wait of a primary on the host `from`, for `node` on the host `to`.
#[derive(Clone, Copy)]
pub struct Wait {
    pub from: usize,
    pub to: usize,
    pub node: NodeId,
    pub length: Duration,
    /// Since it was reported.
    pub age: Duration,
}

/// The upper quartiles of the waits for a host, and of those that it has no part in.
#[derive(Clone, Copy)]
pub struct Lag {
    own: Duration,
    elsewhere: Duration,
}

/// The waits elsewhere at recent reviews. After a burst some host is the last to clear its queue,
/// and it is held against the others as they were before they had cleared theirs.
#[derive(Default)]
pub struct Lately(Vec<(Time, Duration)>);

/// A time in which a host has lagged more often than not.
#[derive(Default)]
pub struct Spell {
    /// The time for which it lagged, less that for which it did not.
    length: Duration,
    lagged: Time,
    /// Whether each node that was waited for has been late.
    nodes: BTreeMap<NodeId, bool>,
    /// The hosts that it has kept waiting.
    witnesses: BTreeSet<usize>,
}

impl Wait {
    pub fn is_fresh(&self) -> bool {
        self.age < FRESH
    }
}

fn waits_for(host: usize, waits: &[Wait]) -> impl Iterator<Item = &Wait> {
    waits.iter().filter(move |wait| wait.to == host && wait.is_fresh())
}

fn upper_quartile<'a>(waits: impl Iterator<Item = &'a Wait>) -> Option<Duration> {
    let mut lengths: Vec<_> = waits.map(|wait| wait.length).collect();
    let rank = lengths.len() * 3 / 4;
    (lengths.len() >= LEAST_WAITS).then(|| *lengths.select_nth_unstable(rank).1)
}

fn elsewhere(host: usize, waits: &[Wait]) -> Option<Duration> {
    let others = || waits.iter().filter(|wait| wait.to != host && wait.from != host);
    upper_quartile(others().filter(|wait| wait.is_fresh())).or_else(|| upper_quartile(others()))
}

impl Lately {
    pub fn record(&mut self, now: Time, slowest: usize, waits: &[Wait]) {
        self.0.retain(|(then, _)| now - *then < LATELY);
        self.0.extend(elsewhere(slowest, waits).map(|length| (now, length)));
    }

    fn longest(&self) -> Duration {
        self.0.iter().map(|(_, length)| *length).max().unwrap_or_default()
    }
}

impl Lag {
    /// Nothing, unless the host lags.
    pub fn of(host: usize, waits: &[Wait], lately: &Lately) -> Option<Self> {
        let own = upper_quartile(waits_for(host, waits)).filter(|own| *own > FLOOR)?;
        let elsewhere = elsewhere(host, waits)?.max(lately.longest());
        Some(Self { own, elsewhere }).filter(|lag| own > lag.bar())
    }

    fn bar(self) -> Duration {
        self.elsewhere.saturating_mul(RATIO).saturating_add(FLOOR)
    }
}

impl fmt::Display for Lag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "took over {:.1?}, against {:.1?} elsewhere", self.own, self.elsewhere)
    }
}

impl Spell {
    /// The silence since the last burst counts as far as these waits cover it.
    pub fn prolong(&mut self, now: Time, lag: Lag, host: usize, waits: &[Wait]) {
        let covered = if self.is_over() { REVIEW } else { lag.own.min(now - self.lagged) };
        self.length = (self.length + covered.max(REVIEW)).min(CONVICTS);
        self.lagged = now;
        for wait in waits_for(host, waits) {
            let is_late = wait.length > lag.bar();
            *self.nodes.entry(wait.node).or_default() |= is_late;
            self.witnesses.extend(is_late.then_some(wait.from));
        }
    }

    /// Prompt answers shorten it, and a short silence does not.
    pub fn fade(&mut self, now: Time, host: usize, waits: &[Wait]) {
        let has_answered = || waits_for(host, waits).count() >= LEAST_WAITS;
        if !self.is_over() && (now - self.lagged >= BETWEEN_BURSTS || has_answered()) {
            self.length = self.length.saturating_sub(REVIEW);
        }
    }

    pub fn is_over(&self) -> bool {
        self.length.is_zero()
    }

    /// One witness is not enough, and nor are a few slow nodes.
    pub fn has_lasted(&self, length: Duration) -> bool {
        let late = self.nodes.values().filter(|is_late| **is_late).count();
        self.length >= length && self.witnesses.len() >= 2 && is_most(late, self.nodes.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Among so many hosts of six nodes each, a primary on `from` waits `millis(from, to, node)`.
    fn waits(hosts: usize, millis: impl Fn(usize, usize, u32) -> u64) -> Vec<Wait> {
        let pairs = (0..hosts).flat_map(|from| (0..hosts).map(move |to| (from, to)));
        let routes = pairs.filter(|(from, to)| from != to);
        let wait = |(from, to), node| {
            let length = Duration::from_millis(millis(from, to, node));
            Wait { from, to, node: NodeId(node), length, age: Duration::ZERO }
        };
        routes.flat_map(|it| (0..6).map(move |node| wait(it, node))).collect()
    }

    /// Whether a second of that convicts the first host.
    fn is_convicted(hosts: usize, millis: impl Fn(usize, usize, u32) -> u64) -> bool {
        let waits = waits(hosts, millis);
        let Some(lag) = Lag::of(0, &waits, &Lately::default()) else { return false };
        let mut spell = Spell::default();
        (1..=10).for_each(|review| spell.prolong(Time(0) + REVIEW * review, lag, 0, &waits));
        spell.has_lasted(CONVICTS)
    }

    fn with(host: usize, slow: u64, others: u64) -> impl Fn(usize, usize, u32) -> u64 {
        move |from, to, _| if from == host || to == host { slow } else { others }
    }

    #[test]
    fn only_a_host_that_is_many_times_slower_lags() {
        for hosts in [3, 25] {
            assert!(is_convicted(hosts, with(0, 20, 1)));
            assert!(is_convicted(hosts, with(0, 400, 30)));
            assert!(!is_convicted(hosts, with(0, 120, 30)));
            assert!(!is_convicted(hosts, with(0, 3, 0)));
        }
    }

    #[test]
    fn the_last_host_to_clear_a_burst_is_given_time() {
        let (mut lately, cleared) = (Lately::default(), waits(7, with(0, 100, 2)));
        lately.record(Time(0), 0, &waits(7, with(0, 100, 40)));
        let lags = [LATELY / 2, LATELY].map(|after| {
            lately.record(Time(0) + after, 0, &cleared);
            Lag::of(0, &cleared, &lately).is_some()
        });
        assert_eq!(lags, [false, true]);
    }

    #[test]
    fn a_slow_host_does_not_pass_the_blame_to_those_that_it_waits_for() {
        assert!([3, 4, 25].into_iter().all(|hosts| !is_convicted(hosts, with(1, 400, 1))));
    }

    #[test]
    fn one_witness_or_some_slow_nodes_convict_no_host() {
        assert!(!is_convicted(3, |from, to, _| if (from, to) == (1, 0) { 400 } else { 1 }));
        assert!(!is_convicted(6, |_, to, node| if to == 0 && node < 4 { 400 } else { 1 }));
    }
}
