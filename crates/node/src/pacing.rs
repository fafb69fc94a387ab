//! How fast background work may go.

use std::time::Duration;

use ballast_map::Time;

#[derive(Default)]
pub(crate) struct Pacer {
    next: Time,
}

impl Pacer {
    /// A tenant's request took this long here.
    pub fn observe(&mut self, _latency: Duration) {}

    pub fn tick(&mut self, _now: Time) {}

    /// When the next piece may start.
    pub fn ready_at(&self) -> Time {
        self.next
    }

    /// The most blocks in one piece.
    pub fn piece(&self) -> u16 {
        16
    }

    /// How many pieces this node may be waiting for.
    pub fn window(&self) -> usize {
        16
    }

    pub fn charge(&mut self, now: Time, blocks: u16) {
        self.next = self.next.max(Time(now.0.saturating_sub(1_000_000)))
            + Duration::from_micros(40) * blocks.into();
    }
}
