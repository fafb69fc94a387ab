//! When to ask a peer what has become of a packet.
//!
//! Silence never causes bytes to be sent again, since it mostly means a queue or a pause. It causes
//! a probe of a hundred bytes, whose answer lists exactly what is missing. Asking early is therefore
//! cheap, and a budget keeps it so when everything is late.

use std::time::Duration;

use ballast_map::Time;

/// How long an acknowledgement that is wanted soon waits for a packet to ride on.
pub(crate) const ACK_DELAY: Duration = Duration::from_micros(250);
const MIN_TIMEOUT: Duration = Duration::from_micros(600);
/// Service resumes within this long of the end of a cut, unless answers usually take half as long.
const MAX_TIMEOUT: Duration = Duration::from_millis(400);
/// So many probes follow the first with no longer wait, since each tries another flow.
const BRISK_PROBES: u8 = 3;
/// No path is believed to be slower than this.
const MAX_QUEUE: Duration = Duration::from_secs(1);

/// How long acknowledgements take, the peer's work included: RFC 6298's mean and deviation.
///
/// They are in nanoseconds, since a `Duration` takes many instructions to multiply and divide.
#[derive(Clone, Copy)]
pub(crate) struct RoundTrip {
    mean: u64,
    deviation: u64,
}

fn nanos(span: Duration) -> u64 {
    span.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Default for RoundTrip {
    fn default() -> Self {
        Self { mean: nanos(MIN_TIMEOUT), deviation: nanos(MIN_TIMEOUT) }
    }
}

impl RoundTrip {
    /// One very long wait was a pause or a cut, so it counts as only somewhat long.
    pub fn record(&mut self, sample: Duration) {
        let sample = nanos(sample).min(2 * self.timeout_nanos(0));
        self.deviation = (3 * self.deviation + self.mean.abs_diff(sample)) / 4;
        self.mean = (7 * self.mean + sample) / 8;
    }

    /// The wait before a probe, after so many have gone unanswered.
    pub fn timeout(&self, unanswered: u8) -> Duration {
        Duration::from_nanos(self.timeout_nanos(unanswered))
    }

    fn timeout_nanos(&self, unanswered: u8) -> u64 {
        let first = (self.mean + 4 * self.deviation + nanos(ACK_DELAY)).max(nanos(MIN_TIMEOUT));
        let longest = nanos(MAX_TIMEOUT).max(self.mean.min(nanos(MAX_QUEUE)) * 2);
        (first << unanswered.saturating_sub(BRISK_PROBES).min(10)).min(longest)
    }
}

/// Limits the probes that find nothing lost: one for every few packets that await an acknowledgement,
/// and a trickle besides.
#[derive(Default)]
pub(crate) struct ProbeBudget {
    /// When all probes so far will have been paid for.
    paid_at: Time,
    /// The end of the line of silent peers, which have a trickle of their own.
    last_turn: Time,
}

impl ProbeBudget {
    /// The trickle is one probe in this long.
    const PRICE: Duration = Duration::from_millis(10);
    const BURST: u32 = 64;
    const PACKETS_FOR_EACH: u32 = 4;

    pub fn earn(&mut self) {
        self.paid_at = self.paid_at - Self::PRICE / Self::PACKETS_FOR_EACH;
    }

    /// A packet was really lost, so asking was worth it. The question or its answer may be lost too.
    pub fn refund(&mut self) {
        self.paid_at = self.paid_at - 2 * Self::PRICE;
    }

    /// When a silent peer that joins the line now may be probed.
    pub fn next_turn(&mut self, now: Time) -> Time {
        self.last_turn = (self.last_turn + Self::PRICE).max(now - Self::PRICE * Self::BURST);
        self.last_turn
    }

    pub fn spend(&mut self, now: Time) -> bool {
        let is_allowed = self.paid_at - now < Self::PRICE * Self::BURST;
        if is_allowed {
            self.paid_at = self.paid_at.max(now) + Self::PRICE;
        }
        is_allowed
    }
}
