//! How much a volume may have in flight while some node cannot keep up.
//!
//! Whatever is in flight ends up queued at the slowest node, and with enough volumes that is more
//! than its memory holds. So a volume whose pieces wait very long, or are turned away, sends less.

use std::time::Duration;

use ballast_map::Time;

use crate::window::FULL_WINDOW as MOST;

/// In blocks.
const LEAST: u32 = 8;
/// No disk takes this long over a full window.
const TOO_LONG: Duration = Duration::from_millis(400);
/// The ceiling rises by time, since the many prompt answers of other nodes say nothing of that one.
const DOUBLES_AFTER: Duration = Duration::from_secs(1);

pub struct Ceiling {
    blocks: u32,
    lowered: Time,
    changed: Time,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { blocks: MOST, lowered: Time(0), changed: Time(0) }
    }
}

impl Ceiling {
    pub fn blocks(&self) -> u32 {
        self.blocks
    }

    /// The longer it took, the further the ceiling falls.
    pub fn handle_answer(&mut self, now: Time, latency: Duration) {
        if latency >= TOO_LONG {
            let factor = 2 << (latency.div_duration_f64(TOO_LONG) as u32 - 1).min(4);
            self.lower(now, now - latency, factor);
        } else if self.blocks < MOST && now - self.changed >= DOUBLES_AFTER {
            (self.blocks, self.changed) = ((self.blocks * 2).min(MOST), now);
        }
    }

    pub fn handle_refusal(&mut self, now: Time, sent: Time) {
        self.lower(now, sent, 2);
    }

    /// Pieces that were in flight together lower it once.
    fn lower(&mut self, now: Time, sent: Time, factor: u32) {
        if sent >= self.lowered {
            (self.blocks, self.lowered) = ((self.blocks / factor).max(LEAST), now);
        }
        self.changed = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_lowers_it_once_and_time_raises_it() {
        let (mut ceiling, at) = (Ceiling::default(), |millis: u64| Time(millis * 1_000_000));
        for answered in 1000..1016 {
            ceiling.handle_answer(at(answered), Duration::from_millis(900));
        }
        assert_eq!(ceiling.blocks(), MOST / 4);
        for answered in 1016..3100 {
            ceiling.handle_answer(at(answered), Duration::from_millis(1));
            assert_eq!(ceiling.blocks() == MOST, answered >= 3015);
        }
    }
}
