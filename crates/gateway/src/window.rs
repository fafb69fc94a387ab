//! How much of its large commands a volume may have in flight.
//!
//! A volume that sends large commands without a break is *flooding*. That harms nobody while it has
//! the nodes to itself, and it runs at full speed. Once a node says that it has other tenants too,
//! the flood *yields*: its pieces become small, so that nothing waits long behind one, and its window
//! follows their latency, so that queues stay empty. They meet the same queues as the other tenants,
//! so this works from any gateway, and whether disks, links or processors are the limit.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::MOST_BLOCKS;

const FULL_WINDOW: u32 = 1024;
/// A flood is this many blocks with no gap of `BREAK`.
const FLOOD_BLOCKS: u64 = 2048;
const BREAK: Duration = Duration::from_millis(3);
/// How long one node's word that it is crowded holds.
const CROWDED_FOR: Duration = Duration::from_millis(500);
const YIELDING_PIECE: u16 = 8;
/// The window rests where this share of pieces is late.
const LATE_SHARE: f64 = 0.04;
/// A piece is late if it takes this many times as long as all but that share do when they are alone.
const LATE: f64 = 1.25;
/// What one late piece takes off the window.
const STEP: f64 = 0.1;

#[derive(Default)]
pub struct Window {
    in_flight: u32,
    /// Blocks sent since the last break.
    run: u64,
    last_answer: Time,
    crowded_until: Time,
    yielding: Option<Yielding>,
}

struct Yielding {
    pieces: f64,
    /// Where the tail of the latencies of pieces that were alone begins, in seconds.
    alone: Option<f64>,
}

impl Window {
    pub fn has_room(&self) -> bool {
        let blocks = |yielding: &Yielding| yielding.pieces as u32 * u32::from(YIELDING_PIECE);
        self.in_flight < self.yielding.as_ref().map_or(FULL_WINDOW, blocks)
    }

    pub fn is_flooding(&self) -> bool {
        self.run >= FLOOD_BLOCKS
    }

    /// The most blocks in the piece that is about to be cut.
    pub fn next_piece(&mut self, now: Time) -> u16 {
        if self.in_flight == 0 && now - self.last_answer >= BREAK {
            self.run = 0;
        }
        if !self.is_flooding() || now >= self.crowded_until {
            self.yielding = None;
            return MOST_BLOCKS;
        }
        self.yielding.get_or_insert(Yielding { pieces: 1.0, alone: None });
        YIELDING_PIECE
    }

    pub fn handle_sent(&mut self, blocks: u16) {
        self.in_flight += u32::from(blocks);
        self.run += u64::from(blocks);
    }

    pub fn handle_crowded(&mut self, now: Time) {
        self.crowded_until = now + CROWDED_FOR;
    }

    pub fn handle_answer(&mut self, now: Time, blocks: u16, latency: Duration) {
        self.in_flight -= u32::from(blocks);
        self.last_answer = now;
        if let Some(yielding) = self.yielding.as_mut().filter(|_| blocks == YIELDING_PIECE) {
            yielding.adjust(latency.as_secs_f64(), self.in_flight == 0);
        }
    }
}

impl Yielding {
    /// What a piece takes alone is learned only when it is, or the flood's own queue would become
    /// the norm and make room for a longer one.
    fn adjust(&mut self, latency: f64, is_last: bool) {
        if is_last && self.pieces < 2.0 {
            let alone = self.alone.get_or_insert(latency);
            *alone *= 1.0 + if latency > *alone { STEP } else { -STEP * LATE_SHARE };
        }
        let Some(alone) = self.alone else { return };
        let change = if latency > alone * LATE { -STEP } else { STEP * LATE_SHARE };
        let most = f64::from(FULL_WINDOW / u32::from(YIELDING_PIECE));
        self.pieces = (self.pieces * (1.0 + change)).clamp(1.0, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Floods a cluster that serves `channels` pieces at once and queues the rest. Returns how many
    /// blocks end up in flight.
    fn flood(channels: u32, is_crowded: bool) -> u32 {
        let (mut window, mut now) = (Window::default(), Time(0));
        let mut sent = std::collections::VecDeque::new();
        for _ in 0..5000 {
            while window.has_room() {
                let blocks = window.next_piece(now);
                window.handle_sent(blocks);
                sent.push_back(blocks);
            }
            let latency = Duration::from_micros(400) * (sent.len() as u32).div_ceil(channels);
            now = now + latency;
            if is_crowded {
                window.handle_crowded(now);
            }
            window.handle_answer(now, sent.pop_front().unwrap(), latency);
        }
        window.in_flight
    }

    #[test]
    fn a_flood_has_all_that_nobody_else_wants() {
        assert!(flood(4, false) > FULL_WINDOW / 2);
    }

    #[test]
    fn among_other_tenants_it_fills_the_channels_and_not_the_queue() {
        for channels in [4, 20] {
            let pieces = flood(channels, true) / u32::from(YIELDING_PIECE);
            assert!((channels * 3 / 4..=channels).contains(&pieces), "{pieces} of {channels}");
        }
    }
}
