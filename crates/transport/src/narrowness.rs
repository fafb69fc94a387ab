//! Finds out that a path silently drops long packets, or runs of them, and does without those on it.
//!
//! Losses in a row, with probes getting through, only suggest that. The sender then tries ever plainer
//! [forms](Form) until one passes, and soon goes back to the usual. The path has a *fault* once that has
//! happened several times, with no packet of the length that failed getting through in between. On a path
//! that is merely lossy, some do.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::PathFault;

use crate::MIN_DATAGRAM;

const SUSPECT_AFTER_LOSSES: u8 = 6;
const NARROW_AFTER_STRIKES: u8 = 3;
const PLAINER_AFTER_LOSSES: u8 = 3;
const PLAIN_IF_SUSPECT: Duration = Duration::from_secs(2);
/// Each new try holds up the requests that meet it.
const PLAIN_IF_NARROW: Duration = Duration::from_secs(60);

/// How a burst of packets is sent.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Form {
    /// They have no more than [`MIN_DATAGRAM`] bytes.
    pub is_short: bool,
    /// Each is handed to the kernel by itself, and not in a run that is cut up later.
    pub is_single: bool,
}

impl Form {
    const SHORT: Self = Self { is_short: true, is_single: false };

    /// It gives up one thing, then the other instead, and then both.
    fn plainer(self) -> Self {
        Self { is_short: self != Self::SHORT, is_single: true }
    }
}

#[derive(Default)]
pub(crate) struct Narrowness {
    losses_in_a_row: u8,
    plain: Form,
    plain_until: Time,
    /// The longest packet that has been repeated since the stream last advanced.
    repeated: usize,
    strikes: u8,
    /// What that was at the last strike.
    too_long: usize,
    /// Where in the stream the first packet as long ends that has been sent since.
    trial_end: Option<u64>,
    /// The path has a fault, which the form that gets through will name.
    awaits_verdict: bool,
}

impl Narrowness {
    pub fn form(&self, now: Time) -> Form {
        if self.has_fallen_back(now) { self.plain } else { Form::default() }
    }

    pub fn has_fallen_back(&self, now: Time) -> bool {
        now < self.plain_until
    }

    /// A packet of `len` bytes carries the stream up to `end`.
    pub fn handle_sent(&mut self, now: Time, len: usize, end: u64, is_repeat: bool) {
        if is_repeat {
            self.repeated = self.repeated.max(len);
        }
        if self.strikes > 0 && len >= self.too_long && !self.has_fallen_back(now) {
            self.trial_end.get_or_insert(end);
        }
    }

    /// The peer now has the stream up to `acked`. Returns the fault that this shows.
    pub fn handle_advance(&mut self, acked: u64) -> Option<PathFault> {
        (self.losses_in_a_row, self.repeated) = (0, 0);
        if self.trial_end.take_if(|end| *end <= acked).is_some() {
            self.strikes = 0;
        }
        let fault = if self.plain.is_single { PathFault::Runs } else { PathFault::LongPackets };
        std::mem::take(&mut self.awaits_verdict).then_some(fault)
    }

    pub fn handle_loss(&mut self, now: Time) {
        self.losses_in_a_row += 1;
        let has_fallen_back = self.has_fallen_back(now);
        let enough = if has_fallen_back { PLAINER_AFTER_LOSSES } else { SUSPECT_AFTER_LOSSES };
        if self.losses_in_a_row < enough {
            return;
        }
        self.plain = if has_fallen_back { self.plain.plainer() } else { Form::SHORT };
        if !has_fallen_back && self.repeated > MIN_DATAGRAM {
            (self.strikes, self.too_long) = (self.strikes.saturating_add(1), self.repeated);
            self.awaits_verdict = self.strikes >= NARROW_AFTER_STRIKES;
        }
        let plain_for = if self.awaits_verdict { PLAIN_IF_NARROW } else { PLAIN_IF_SUSPECT };
        self.plain_until = self.plain_until.max(now + plain_for);
        (self.losses_in_a_row, self.trial_end) = (0, None);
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
            let len = if path.form(now).is_short { MIN_DATAGRAM } else { 8972 };
            path.handle_sent(now, len, acked + 1, is_repeat);
            is_repeat = is_lost(*packet, len);
            if is_repeat {
                path.handle_loss(now);
                return false;
            }
            acked += 1;
            path.handle_advance(acked).is_some()
        };
        (0..30_000).filter(send).count()
    }

    #[test]
    fn a_path_that_drops_long_packets_is_narrow_and_one_that_drops_bursts_of_any_is_not() {
        assert_eq!(verdicts(|_, len| len > 1472), 1);
        assert_eq!(verdicts(|packet, _| packet % 23 < 8), 0);
    }
}
