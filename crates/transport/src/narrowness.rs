//! Finds out that a path silently drops long packets, and keeps to short ones on it.
//!
//! Losses in a row, with probes getting through, only suggest that, so long packets are soon tried
//! again. The path is *narrow* once that has happened several times, with no packet of the length
//! that failed getting through in between. On a path that is merely lossy, some do.

use std::time::Duration;

use ballast_map::Time;

use crate::MIN_DATAGRAM;

const SUSPECT_AFTER_LOSSES: u8 = 6;
const NARROW_AFTER_STRIKES: u8 = 3;
const SHORT_IF_SUSPECT: Duration = Duration::from_secs(2);
/// Each new try holds up the requests that meet it.
const SHORT_IF_NARROW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Narrowness {
    losses_in_a_row: u8,
    short_until: Time,
    /// The longest packet that has been repeated since the stream last advanced.
    repeated: usize,
    strikes: u8,
    /// What that was at the last strike.
    too_long: usize,
    /// Where in the stream the first packet as long ends that has been sent since.
    trial_end: Option<u64>,
}

impl Narrowness {
    pub fn wants_short_packets(&self, now: Time) -> bool {
        now < self.short_until
    }

    /// A packet of `len` bytes carries the stream up to `end`.
    pub fn handle_sent(&mut self, len: usize, end: u64, is_repeat: bool) {
        if is_repeat {
            self.repeated = self.repeated.max(len);
        }
        if self.strikes > 0 && len >= self.too_long {
            self.trial_end.get_or_insert(end);
        }
    }

    /// The peer now has the stream up to `acked`.
    pub fn handle_advance(&mut self, acked: u64) {
        (self.losses_in_a_row, self.repeated) = (0, 0);
        if self.trial_end.take_if(|end| *end <= acked).is_some() {
            self.strikes = 0;
        }
    }

    /// Returns whether this loss shows the path to be narrow.
    pub fn handle_loss(&mut self, now: Time) -> bool {
        self.losses_in_a_row = self.losses_in_a_row.saturating_add(1);
        if self.losses_in_a_row < SUSPECT_AFTER_LOSSES {
            return false;
        }
        let is_strike = !self.wants_short_packets(now) && self.repeated > MIN_DATAGRAM;
        if is_strike {
            (self.strikes, self.too_long) = (self.strikes.saturating_add(1), self.repeated);
        }
        let is_narrow = is_strike && self.strikes >= NARROW_AFTER_STRIKES;
        let short_for = if is_narrow { SHORT_IF_NARROW } else { SHORT_IF_SUSPECT };
        (self.short_until, self.trial_end) = (self.short_until.max(now + short_for), None);
        is_narrow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a path is called narrow in 30 s of one packet a millisecond.
    fn verdicts(is_lost: impl Fn(u64, usize) -> bool) -> usize {
        let (mut path, mut acked, mut is_repeat) = (Narrowness::default(), 0, false);
        let send = |packet: &u64| {
            let now = Time(0) + Duration::from_millis(*packet);
            let len = if path.wants_short_packets(now) { MIN_DATAGRAM } else { 8972 };
            path.handle_sent(len, acked + 1, is_repeat);
            is_repeat = is_lost(*packet, len);
            if !is_repeat {
                acked += 1;
                path.handle_advance(acked);
            }
            is_repeat && path.handle_loss(now)
        };
        (0..30_000).filter(send).count()
    }

    #[test]
    fn a_path_that_drops_long_packets_is_narrow_and_one_that_drops_bursts_of_any_is_not() {
        assert_eq!(verdicts(|_, len| len > 1472), 1);
        assert_eq!(verdicts(|packet, _| packet % 23 < 8), 0);
    }
}
