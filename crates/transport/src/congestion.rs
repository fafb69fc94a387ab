//! How many bytes may be on their way to one peer: NewReno (RFC 9002, section 7).
//!
//! The window grows while it is in use, and shrinks once for each round trip that loses a packet.

/// Enough for a burst of small requests, so that only a large one waits for a round trip.
const INITIAL_WINDOW: usize = 128 << 10;
/// Two blocks, with their heads.
const MIN_WINDOW: usize = 9 << 10;
/// It carries 8 Gbit/s at a round trip of a millisecond, and bounds what a receiver must reorder.
pub(crate) const MAX_WINDOW: usize = 1 << 20;

pub(crate) struct Congestion {
    window: usize,
    /// Below this the window doubles in each round trip.
    threshold: usize,
    /// Packets before this one were sent before the window last shrank.
    recovery_ends: u64,
}

impl Default for Congestion {
    fn default() -> Self {
        Self { window: INITIAL_WINDOW, threshold: MAX_WINDOW, recovery_ends: 0 }
    }
}

impl Congestion {
    pub fn window(&self) -> usize {
        self.window
    }

    /// `bytes` have arrived, of the `in_flight` that were on their way.
    pub fn handle_delivery(&mut self, bytes: usize, in_flight: usize, packet_len: usize) {
        if in_flight >= self.window / 2 {
            let is_starting = self.window < self.threshold;
            let growth =
                if is_starting { bytes } else { packet_len.max(MIN_WINDOW) * bytes / self.window };
            self.window = (self.window + growth).min(MAX_WINDOW);
        }
    }

    /// The packet `number` was lost, and `next_number` is the next to be sent.
    pub fn handle_loss(&mut self, number: u64, next_number: u64, packet_len: usize) {
        if number >= self.recovery_ends {
            self.window = (self.window / 2).max(MIN_WINDOW).max(2 * packet_len);
            (self.threshold, self.recovery_ends) = (self.window, next_number);
        }
    }
}
