//! What counts as late, for one percentile of tenants' latency.
//!
//! The limit is learned while no repair runs. During repair it may fall but never rise, or each bit
//! of harm would become the new normal and allow the next.
//!
//! But tenants can be late for other reasons: their load has risen, or a node's share of it has
//! fallen on the rest. Only holding repair back tells which. So if they are still late after it has
//! been at the floor for a while, what they see then is *excused*, for a time, and for a modest rate.

use std::time::Duration;

/// A second's percentile is rough, and the limit keeps every fall, so it takes many.
const WINDOWS: usize = 15;
/// If this many running are under half of the rest, those were of a busy spell that is over.
const NEW_TIMES: usize = 3;
/// How many running windows at the floor make an excuse, and how many it lasts.
const TO_EXCUSE: usize = 3;
const EXCUSE_LASTS: usize = 30;
/// What repair may add to a latency that is not its doing.
const ON_TOP: f64 = 1.1;

/// What repair did during a window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Effort {
    None,
    AtFloor,
    More,
}

#[derive(Default)]
pub(super) struct Limit {
    /// The percentile in each of the last windows, oldest first.
    recent: Vec<Duration>,
    strict: Option<Duration>,
    /// Another node's, which is better than one that was learned during repair.
    borrowed: Option<Duration>,
    windows_at_floor: usize,
    /// With the windows that it has left.
    excuse: Option<(Duration, usize)>,
}

impl Limit {
    /// `allowance` is how much longer than at rest the percentile may be.
    pub fn learn(&mut self, percentile: Duration, allowance: f64, effort: Effort) {
        self.recent.push(percentile);
        self.review_excuse(effort);
        let usual = median(&self.recent);
        let is_over = self.recent.iter().rev().take(NEW_TIMES).all(|it| *it < usual / 2);
        let kept = if is_over { NEW_TIMES } else { WINDOWS };
        self.recent.drain(..self.recent.len().saturating_sub(kept));
        // The median forgets the failover that comes just before most repairs.
        let limit = median(&self.recent).mul_f64(allowance);
        let old = self.strict.filter(|_| effort != Effort::None);
        self.strict = Some(old.map_or(limit, |old| old.min(limit)));
        self.borrowed = self.borrowed.filter(|_| effort != Effort::None);
    }

    pub fn borrow(&mut self, limit: Duration) {
        self.borrowed = Some(limit);
    }

    /// Nothing until one has been learned or borrowed.
    pub fn strict(&self) -> Option<Duration> {
        self.borrowed.or(self.strict)
    }

    pub fn is_newly_excused(&self) -> bool {
        self.windows_at_floor >= TO_EXCUSE
    }

    pub fn excused(&self) -> Option<Duration> {
        self.excuse.map(|(excused, _)| excused)
    }

    fn review_excuse(&mut self, effort: Effort) {
        let lasting = self.excuse.filter(|(_, left)| *left > 0 && effort != Effort::None);
        self.excuse = lasting.map(|(excused, left)| (excused, left - 1));
        self.windows_at_floor =
            if effort == Effort::AtFloor { self.windows_at_floor + 1 } else { 0 };
        if self.is_newly_excused() {
            let at_floor = &self.recent[self.recent.len().saturating_sub(TO_EXCUSE)..];
            let excuse = (median(at_floor).mul_f64(ON_TOP), EXCUSE_LASTS);
            self.excuse = self.excuse.max(Some(excuse));
        }
    }
}

fn median(windows: &[Duration]) -> Duration {
    quantile(&mut windows.to_vec(), 0.5)
}

pub(super) fn quantile(samples: &mut [Duration], q: f64) -> Duration {
    *samples.select_nth_unstable(((samples.len() - 1) as f64 * q).round() as usize).1
}
