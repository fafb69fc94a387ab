//! Timing the answers that nodes owe, and naming those that are overdue.
//!
//! Whoever has waited unusually long for a node tells the leading monitor, without guessing why. That
//! only names a suspect, so it is done early and may be wrong. "Unusually" is by that node's own
//! record, so a slower model of disk, a longer path or a lasting load sets its own standard.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Map, NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::Allowance;

/// An answer is overdue after this long plus twice the usual wait.
const SLACK: Duration = Duration::from_millis(1);
/// Nothing goes unreported for longer.
const REPORT_WITHIN: Duration = Duration::from_millis(250);
/// In a large fleet, a report that needs a packet of its own goes no sooner than this after the last.
const SCARCE_GAP: Duration = Duration::from_secs(2);

/// A node has been overdue with its answers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delay {
    /// The node.
    pub node: NodeId,
    /// For how long in all. Waits that overlap count once.
    pub overdue: Duration,
    /// How long ago the first of the waits began.
    pub age: Duration,
}

impl Delay {
    /// The leader reads no more of one message.
    pub const MAX_IN_REPORT: usize = 16;
}

/// A write is waiting for one node alone. A node that names itself has a disk that has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Straggling {
    /// The node.
    pub node: NodeId,
    /// For how long the other copies have had the write, or the disk has finished nothing.
    pub waited: Duration,
}

/// An answer that is owed.
#[derive(Clone, Copy, Debug)]
pub struct Debt {
    /// The node that owes it.
    pub node: NodeId,
    /// When it was asked.
    pub since: Time,
    /// What hangs on it.
    pub stake: Stake,
}

/// What hangs on an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stake {
    /// A tenant's request.
    Tenant,
    /// Nothing: the node is a learner. Its delays still show whether it is fit to be waited for.
    None,
}

/// A running median. It steps towards each sample by a fixed ratio.
#[derive(Clone, Copy, Default)]
struct Usual(Option<Duration>);

impl Usual {
    fn record(&mut self, sample: Duration) {
        let usual = self.0.get_or_insert(sample);
        let step = *usual / 32 + Duration::from_nanos(1);
        *usual = if sample > *usual { *usual + step } else { usual.saturating_sub(step) };
    }

    /// How long an answer may take before it is overdue.
    fn patience(self) -> Duration {
        SLACK + self.0.unwrap_or_default() * 2
    }
}

/// One process's record of the nodes that it waits for.
pub struct Waits {
    usual: Usual,
    debtors: BTreeMap<NodeId, Debtor>,
    /// For how long each has been overdue since the last report, and when its first wait began.
    unreported: BTreeMap<NodeId, (Duration, Time)>,
    report_due: Time,
    allowance: Allowance,
    quiet_until: Time,
    /// When the owner must next list its debts.
    review_due: Time,
    /// When this process last came back from not running. Nobody is blamed for the time before.
    awake_since: Time,
}

#[derive(Default)]
struct Debtor {
    usual: Usual,
    counted_until: Time,
    last_named: Time,
}

impl Default for Waits {
    fn default() -> Self {
        Self {
            usual: Usual::default(),
            debtors: BTreeMap::new(),
            unreported: BTreeMap::new(),
            report_due: Time::NEVER,
            allowance: Allowance::default(),
            quiet_until: Time(0),
            review_due: Time::NEVER,
            awake_since: Time(0),
        }
    }
}

impl Waits {
    /// A debt begins now.
    pub fn begin(&mut self, now: Time) {
        self.review_due = self.review_due.min(now + self.usual.patience());
    }

    /// A debt is paid.
    pub fn end(&mut self, now: Time, debt: Debt) {
        self.notice_own_pause(now);
        self.count(now, debt);
    }

    /// Learns what is usual from one wait: for all nodes, and for `node` if it was its alone.
    pub fn learn(&mut self, wait: Duration, node: Option<NodeId>) {
        self.usual.record(wait);
        if let Some(node) = node {
            self.debtors.entry(node).or_default().usual.record(wait);
        }
    }

    /// The median wait, over all nodes.
    pub fn usual(&self) -> Duration {
        self.usual.0.unwrap_or_default()
    }

    /// How long an answer may take, from a node that is no slower than most.
    pub fn patience(&self) -> Duration {
        self.usual.patience()
    }

    /// Nothing is owed any more, so there is no need to wake.
    pub fn rest(&mut self) {
        self.review_due = Time::NEVER;
    }

    /// Whether it is time to look for answers that are overdue.
    pub fn is_review_due(&self, now: Time) -> bool {
        now >= self.review_due
    }

    /// Takes all that is owed. An overdue node is named again each time that its debt's age doubles.
    pub fn review(&mut self, now: Time, debts: impl IntoIterator<Item = Debt>) {
        self.notice_own_pause(now);
        self.review_due = Time::NEVER;
        let mut oldest = BTreeMap::new();
        for debt in debts {
            let known = oldest.entry((debt.node, debt.stake == Stake::Tenant)).or_insert(debt);
            known.since = debt.since.min(known.since);
        }
        for debt in oldest.into_values() {
            if now >= self.next_naming(debt) {
                self.count(now, debt);
                if debt.stake == Stake::Tenant {
                    self.debtors.entry(debt.node).or_default().last_named = now;
                    self.report_due = now;
                }
            }
            self.review_due = self.review_due.min(self.next_naming(debt));
        }
    }

    /// Reports a node at once, as if it had been `overdue`.
    pub fn accuse(&mut self, now: Time, node: NodeId, overdue: Duration) {
        self.unreported.entry(node).or_insert((Duration::ZERO, now)).0 += overdue;
        self.report_due = now;
    }

    /// Something else is going to the monitor now, so a report costs no packet. One that comes as
    /// often as heartbeats do then always goes with them.
    pub fn ride_along(&mut self, now: Time) {
        if !self.unreported.is_empty() {
            (self.report_due, self.quiet_until) = (now, now);
            self.allowance.skip_wait();
        }
    }

    /// What the monitor is to be told now: the worst few.
    pub fn poll_report(&mut self, now: Time, map: &Map) -> Option<Vec<Delay>> {
        if now < self.next_report() {
            return None;
        }
        self.report_due = Time::NEVER;
        self.allowance.spend(now, map);
        if Allowance::is_scarce(map) {
            self.quiet_until = now + SCARCE_GAP;
        }
        let unreported = std::mem::take(&mut self.unreported).into_iter();
        let mut delays: Vec<_> = unreported
            .map(|(node, (overdue, began))| Delay { node, overdue, age: now - began })
            .collect();
        delays.sort_by_key(|delay| std::cmp::Reverse(delay.overdue));
        delays.truncate(Delay::MAX_IN_REPORT);
        Some(delays)
    }

    /// When there is next something to review or report.
    pub fn poll_timeout(&self) -> Time {
        self.review_due.min(self.next_report())
    }

    fn next_report(&self) -> Time {
        self.report_due.max(self.allowance.next_turn()).max(self.quiet_until)
    }

    fn notice_own_pause(&mut self, now: Time) {
        if now - self.review_due > SLACK {
            self.awake_since = now;
        }
    }

    fn overdue_at(&self, debt: Debt) -> Time {
        let own = self.debtors.get(&debt.node).map(|debtor| debtor.usual.patience());
        debt.since.max(self.awake_since) + self.usual.patience().max(own.unwrap_or_default())
    }

    fn next_naming(&self, debt: Debt) -> Time {
        let last = self.debtors.get(&debt.node).map_or(Time(0), |debtor| match debt.stake {
            Stake::Tenant => debtor.last_named,
            Stake::None => debtor.counted_until,
        });
        self.overdue_at(debt).max(last + (last - debt.since).min(REPORT_WITHIN))
    }

    fn count(&mut self, now: Time, debt: Debt) {
        let overdue_at = self.overdue_at(debt);
        if now < overdue_at {
            return;
        }
        let counted_until = &mut self.debtors.entry(debt.node).or_default().counted_until;
        let from = overdue_at.max(std::mem::replace(counted_until, now));
        self.unreported.entry(debt.node).or_insert((Duration::ZERO, debt.since)).0 += now - from;
        self.report_due = self.report_due.min(now + REPORT_WITHIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    /// The times, in milliseconds, at which a debt that is never paid is reported.
    fn reports(stake: Stake) -> Vec<u128> {
        let (mut waits, mut times) = (Waits::default(), Vec::new());
        waits.begin(at(0));
        while waits.poll_timeout() < at(300) {
            let now = waits.poll_timeout();
            waits.review(now, [Debt { node: NODE, since: at(0), stake }]);
            times
                .extend(waits.poll_report(now, &Map::default()).map(|_| (now - at(0)).as_millis()));
        }
        times
    }

    #[test]
    fn a_member_is_named_at_once_and_then_less_often() {
        assert_eq!(reports(Stake::Tenant), [1, 2, 4, 8, 16, 32, 64, 128, 256]);
    }

    #[test]
    fn news_of_a_learner_can_wait() {
        assert_eq!(reports(Stake::None), [251]);
    }

    #[test]
    fn nobody_is_blamed_for_our_own_pause() {
        let mut waits = Waits::default();
        waits.begin(at(0));
        waits.end(at(100), Debt { node: NODE, since: at(0), stake: Stake::Tenant });
        assert_eq!(waits.poll_report(at(1000), &Map::default()), None);
    }
}
