//! A detector that errs: it orders lags at random, up to hundreds a second, beside every other fault.
//!
//! Some orders are right, as the node really is stalled. The rest fall on healthy nodes, overlap, come
//! again before the node is back, and end while it is still stalled.

use std::time::Duration;

use ballast_map::{NodeId, Time};

use super::nemesis::busy_members;
use super::workload::Workload;
use crate::world::{Agenda, Cluster, Dice, DiskFault, micros, millis};

/// How a seed's lags come.
#[derive(Clone, Copy, Debug)]
pub struct Pattern {
    gap: Duration,
    longest: Duration,
    /// The share that are of a node that has stalled.
    deserved: f64,
}

impl Pattern {
    pub(super) fn draw(dice: &mut Dice, round: Duration) -> Self {
        let gap = round / dice.pick(&[20, 60, 60, 200, 200, 1000]);
        let longest = (gap * dice.pick(&[1, 2, 4, 16])).min(millis(1000));
        Self { gap, longest, deserved: dice.pick(&[0.0, 0.1, 0.5]) }
    }
}

enum Plan {
    Lag,
    TakeBack(NodeId),
    Resume(NodeId),
    Cure(NodeId),
}

pub(super) struct Lags {
    pattern: Option<Pattern>,
    dice: Dice,
    plans: Agenda<Plan>,
    has_begun: bool,
    /// How many have been ordered.
    pub count: u64,
}

impl Lags {
    pub fn new(pattern: Option<Pattern>, dice: Dice) -> Self {
        Self { pattern, dice, plans: Agenda::default(), has_begun: false, count: 0 }
    }

    /// Does nothing if they have begun in this round.
    pub fn begin(&mut self, now: Time) {
        if self.pattern.is_some() && !std::mem::replace(&mut self.has_begun, true) {
            self.plans.add(now, Plan::Lag);
        }
    }

    pub fn end_round(&mut self, cluster: &mut Cluster) {
        self.has_begun = false;
        while let Some((_, plan)) = self.plans.pop(Time::NEVER) {
            plan.undo(cluster);
        }
    }

    pub fn next_due(&self) -> Time {
        self.plans.next_due()
    }

    pub fn act(&mut self, cluster: &mut Cluster, workload: &mut Workload) {
        while let Some((_, plan)) = self.plans.pop(cluster.now()) {
            if self.dice.chance(0.2) {
                workload.burst(cluster);
            }
            match (plan, self.pattern) {
                (Plan::Lag, Some(pattern)) => self.lag(cluster, pattern),
                (plan, _) => plan.undo(cluster),
            }
        }
    }

    fn lag(&mut self, cluster: &mut Cluster, pattern: Pattern) {
        let (now, dice) = (cluster.now(), &mut self.dice);
        self.plans.add(now + dice.exponential(pattern.gap), Plan::Lag);
        let nodes = busy_members(cluster, dice).into_iter().chain(dice.pick_from(cluster.nodes()));
        let node = dice.pick_from(nodes).expect("there are nodes");
        let end = |dice: &mut Dice| now + dice.any_scale(micros(200), pattern.longest);
        // A stall that another fault has caused is that fault's to end.
        if dice.chance(pattern.deserved) && cluster.is_running(node) && !cluster.disk(node).is_ill()
        {
            if dice.chance(0.5) {
                cluster.pause(node);
                self.plans.add(end(dice), Plan::Resume(node));
            } else {
                cluster.afflict(node, Some(DiskFault::Hang));
                self.plans.add(end(dice), Plan::Cure(node));
            }
        }
        cluster.order_lag(node, true);
        self.plans.add(end(dice), Plan::TakeBack(node));
        self.count += 1;
    }
}

impl Plan {
    fn undo(self, cluster: &mut Cluster) {
        match self {
            Self::Lag => {}
            Self::TakeBack(node) => cluster.order_lag(node, false),
            Self::Resume(node) => cluster.resume(node),
            Self::Cure(node) => cluster.afflict(node, None),
        }
    }
}
