//! What those who were asked to ping have found.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::vitals::{self, Pings, Timing};

use super::Health;
use super::detect::{Case, Finding, judge};
use super::series::{Reading, SPANS, Series};
use crate::state::State;

/// From the one that pings to the node that answers.
pub type Path = (Peer, NodeId);

#[derive(Default)]
pub struct Links(BTreeMap<Path, Series>);

impl Links {
    /// The path against those from the same place to its `controls`.
    pub fn judge(&self, now: Time, path: Path, controls: &[NodeId], case: Case) -> Option<Finding> {
        let controls: Vec<_> = self.controls(path.0, controls).collect();
        let own = self.0.get(&path).filter(|_| !controls.is_empty())?;
        Some(judge(now, own, &controls, case))
    }

    pub fn forget(&mut self, is_forgotten: impl Fn(Path) -> bool) {
        self.0.retain(|path, _| !is_forgotten(*path));
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, link| now - link.updated < SPANS[2]);
    }

    fn controls(&self, from: Peer, controls: &[NodeId]) -> impl Iterator<Item = &Series> {
        controls.iter().filter_map(move |control| self.0.get(&(from, *control)))
    }
}

impl Health {
    pub fn handle_pings(
        &mut self,
        now: Time,
        state: &State,
        from: Peer,
        window: Duration,
        links: &[(NodeId, Pings)],
    ) {
        if !are_plausible(window, links) {
            return;
        }
        for (node, pings) in links {
            self.record_pings(now, state, (from, *node), window, pings);
        }
        for (node, _) in links.iter().filter(|_| self.is_isolating).collect::<Vec<_>>() {
            self.consider_links(now, state, *node);
            self.consider_path(now, state, (from, *node));
        }
    }

    fn record_pings(&mut self, now: Time, state: &State, path: Path, window: Duration, of: &Pings) {
        let (from, node) = path;
        let (Some(controls), Some(record)) =
            (self.trials.controls.get(&from), self.records.get(&node))
        else {
            return;
        };
        let is_crowded = self.crowding.excuses(now, state, node);
        let is_busy = is_crowded || record.excuse.is_busy();
        let excused = if is_busy { Duration::MAX } else { Duration::ZERO };
        let usual = self.links.controls(from, controls).map(|link| link.median);
        let usual = usual.filter(|median| !median.is_zero()).min();
        let bar = vitals::bar(usual.unwrap_or(of.waits.quantile(0.5)));
        let timing = Timing { waits: of.waits.clone(), ..Timing::default() };
        let series = self.links.0.entry(path).or_default();
        series.record(now, &timing, Reading { window, bar, excused, excused_median: excused });
        // A busy processor loses no packets. A full link does, but keeps the rest waiting too.
        let is_full = is_crowded || record.excuse.has_surged() && series.median > bar;
        series.record_losses(now, &of.lossy, bar, is_full);
    }
}

/// Whoever pings may lie, but must not be able to overflow the arithmetic or fill the memory.
fn are_plausible(window: Duration, links: &[(NodeId, Pings)]) -> bool {
    let mut waits = links.iter().flat_map(|(_, pings)| [&pings.waits, &pings.lossy]);
    window.as_secs() < 1 << 32 && links.len() <= 256 && waits.all(|waits| waits.count() < 1 << 32)
}
