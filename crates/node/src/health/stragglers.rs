//! Naming the one copy that a write still waits for, when the group's others have it.
//!
//! The other copies are the controls. If this node is short of processors, or its network is slow, they are
//! late too, and nobody is named. Reports come out of a budget of which a longer wait may spend more, so
//! where many answers are a little late, only the worst are reported.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Map, NodeId, Time};
use ballast_wire::{Allowance, Budget, Price, Straggling};

/// One wait is reported each time that it has doubled, and at least this often.
const REPEAT: Duration = Duration::from_millis(250);
/// The longest wait may follow so many other reports at once.
const MAX_BURST: f64 = 32.0;

#[derive(Default)]
pub(super) struct Stragglers {
    /// See [`Config::always_names_stragglers`](crate::Config::always_names_stragglers).
    pub is_always_on: bool,
    named: BTreeMap<NodeId, Time>,
    budget: Budget,
    unreported: Vec<Straggling>,
}

impl Stragglers {
    /// `node` has been awaited alone `since` then. Nothing shorter than `patience` is reported.
    pub fn note(
        &mut self,
        now: Time,
        map: &Map,
        patience: Duration,
        (node, since): (NodeId, Time),
    ) {
        let waited = now - since;
        let is_news = |named: &Time| now - *named >= (waited / 2).min(REPEAT);
        let is_on = self.is_always_on || Allowance::is_scarce(map);
        if waited < patience || !is_on || !map.settings.isolation || !map.has_format_10() {
            return;
        }
        let cost = Allowance::gap(map) * if Allowance::is_scarce(map) { 4 } else { 2 };
        let savings = cost.mul_f64(waited.div_duration_f64(patience).min(MAX_BURST));
        if self.named.get(&node).is_none_or(is_news)
            && self.budget.take(now, Price { cost, savings })
        {
            self.named.retain(|_, named| now - *named < REPEAT);
            self.named.insert(node, now);
            self.unreported.push(Straggling { node, waited });
        }
    }

    pub fn poll_report(&mut self) -> Option<Vec<Straggling>> {
        (!self.unreported.is_empty()).then(|| std::mem::take(&mut self.unreported))
    }
}
