//! The pace at which a feed makes up for the entries that its node has missed.
//!
//! Every group of a returning node does this at once, over links that tenants use too. So the feed
//! stays as far behind as it began, and closes that gap in *steps*, one at a time. They grow while
//! they are acknowledged about as soon as they can be, and shrink otherwise, as in LEDBAT (RFC 6817).

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;

/// The entries in a round trip, at first and at least. Below one, steps have rests between them.
const FIRST_STRIDE: f64 = 0.25;
const MIN_STRIDE: f64 = 1.0 / 16.0;
const GROWTH: f64 = 1.25;
const SHRINKAGE: f64 = 0.7;
/// The least stride doubles in this time, since the group is short of a copy meanwhile.
const DOUBLING: Duration = Duration::from_secs(10);
/// A step is prompt if it takes no more than this, and half as long again as the members do, or as
/// the quickest step did. That one shows how far away the node is.
const LEEWAY: Duration = Duration::from_millis(1);
/// However slow the steps are, the gap closes by one for so many new entries.
const NEW_FOR_EACH_MISSED: u64 = 4;

pub(super) struct Replay {
    /// How many entries the feed must stay behind the end of the log.
    pub gap: u64,
    stride: f64,
    /// The last entry of the step that is under way, and when it was sent.
    step: Option<(u64, Time)>,
    pub next_step: Time,
    /// When the first step was sent, and the least time that any has taken.
    began: Option<Time>,
    quickest: Duration,
}

impl Replay {
    pub fn new() -> Self {
        let (began, quickest) = (None, Duration::MAX);
        Self { gap: 0, stride: FIRST_STRIDE, step: None, next_step: Time(0), began, quickest }
    }

    pub fn handle_proposed(&mut self, sequence: u64) {
        if sequence.is_multiple_of(NEW_FOR_EACH_MISSED) {
            self.gap = self.gap.saturating_sub(1);
        }
    }

    /// How far the feed may send, in a log that ends at `last`.
    pub fn reach(&mut self, now: Time, last: u64) -> u64 {
        if self.gap > 0 && self.step.is_none() && now >= self.next_step {
            self.gap = self.gap.saturating_sub(self.stride.ceil().clamped());
            self.step = Some((last.saturating_sub(self.gap), now));
        }
        last.saturating_sub(self.gap)
    }

    /// Returns whether that ends a step.
    pub fn handle_ack(&mut self, now: Time, durable: u64, members_take: Duration) -> bool {
        let Some((_, sent)) = self.step.take_if(|(last, _)| *last <= durable) else { return false };
        let took = now - sent;
        self.quickest = self.quickest.min(took);
        let is_prompt = took <= members_take.max(self.quickest) * 3 / 2 + LEEWAY;
        let change = if is_prompt { GROWTH } else { SHRINKAGE };
        let doublings = (now - *self.began.get_or_insert(sent)).div_duration_f64(DOUBLING);
        let least = MIN_STRIDE * f64::from(2_u32.saturating_pow(doublings.clamped()));
        self.stride = (self.stride * change).max(least);
        self.next_step = sent + took.div_f64(self.stride.min(1.0));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_ends_though_only_its_first_step_is_prompt() {
        let (mut replay, mut now, last) = (Replay::new(), Time(0), 10_000);
        replay.gap = last;
        let mut takes = Duration::from_millis(1);
        while replay.gap > 0 {
            let reach = replay.reach(now, last);
            assert!(replay.handle_ack(now + takes, reach, Duration::ZERO));
            (now, takes) = (replay.next_step, Duration::from_millis(10));
        }
        assert!(now < Time(0) + Duration::from_secs(90), "{now:?}");
    }
}
