//! How long a packet that has been overtaken may still take, before it counts as lost (RFC 8985).
//!
//! Few paths reorder, so the wait begins short, and is cut shorter by a few later packets. It grows fourfold for
//! each round trip in which the peer gets bytes twice, and shrinks again when that has stopped.

use std::time::Duration;

use ballast_map::Time;

const LEAST_WAIT: Duration = Duration::from_micros(50);
const MAX_DOUBLINGS: u8 = 10;
const HALVED_AFTER: Duration = Duration::from_secs(4);
/// On a path that is not known to reorder, a packet is lost once one that is so much later has arrived.
const OVERTAKEN_BY: u64 = 3;

#[derive(Clone, Copy, Default)]
pub(crate) struct Reordering {
    doublings: u8,
    changed: Time,
    /// The peer's count, as last heard.
    duplicates: u64,
    has_repeated: bool,
}

impl Reordering {
    /// When a packet is lost that is found missing `now`, with the peer `ahead` of it by so many.
    pub fn deadline(&mut self, now: Time, ahead: u64) -> Time {
        while self.doublings > 0 && now - self.changed >= HALVED_AFTER {
            (self.doublings, self.changed) = (self.doublings - 1, self.changed + HALVED_AFTER);
        }
        if self.doublings == 0 && ahead >= OVERTAKEN_BY {
            return now;
        }
        now + LEAST_WAIT * (1 << self.doublings)
    }

    pub fn handle_repeat(&mut self) {
        self.has_repeated = true;
    }

    /// The peer has had so many packets twice. Returns whether a repetition has proved needless.
    pub fn handle_duplicates(&mut self, now: Time, count: u64) -> bool {
        let is_news = count != 0 && std::mem::replace(&mut self.duplicates, count) != count;
        let was_needless = is_news && std::mem::take(&mut self.has_repeated);
        if was_needless {
            (self.doublings, self.changed) = ((self.doublings + 2).min(MAX_DOUBLINGS), now);
        }
        was_needless
    }
}
