//! How much of its large commands a volume may have in flight.
//!
//! A volume that sends large commands without a break is *flooding*. That harms nobody while it has
//! the nodes to itself, and it runs at full speed. Once a node says that it has other tenants too,
//! the flood *yields*: its pieces become small, so that nothing waits long behind one, and its window
//! follows their latency, so that queues stay empty. They meet the same queues as the other tenants,
//! so this works from any gateway, and whether disks, links or processors are the limit.
//!
//! A volume with a steady load also goes without a break for a while, after a stall or by chance. Held
//! below that load, it would never have another. So a flood must be long beside the volume's usual
//! traffic, and a volume whose commands are mostly small is never flooding.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::MOST_BLOCKS;

use crate::ceiling::Ceiling;

pub const FULL_WINDOW: u32 = 1024;
/// A flood is this many blocks with no gap of `BREAK`.
const FLOOD_BLOCKS: u64 = 2048;
/// And at least this long at the volume's usual rate, which is taken over about as long.
const USUAL: Duration = Duration::from_secs(2);
/// What each small command takes off a run.
const SMALL_EXCUSES: u64 = 64;
const BREAK: Duration = Duration::from_millis(3);
/// How long one node's word that it is crowded holds.
const CROWDED_FOR: Duration = Duration::from_millis(500);
const YIELDING_PIECE: u16 = 4;
/// However slow the cluster, the window allows this many pieces a second at their quickest. Most take
/// twice as long, which makes it about 24 MiB.
const LEAST_RATE: f64 = 3072.0;
/// On a swamped cluster most take far longer, so it also allows this many at their mean: 16 MiB.
/// Its own queue can widen that window only while the cluster delivers less.
const FLOOR_RATE: f64 = 1024.0;
/// What one piece counts for in the mean.
const MEAN_STEP: f64 = 1.0 / 32.0;
/// The window starts again this often, in case the cluster has become faster.
const RELEARN: Duration = Duration::from_secs(5);
/// The window rests where this share of pieces is late.
const LATE_SHARE: f64 = 0.04;
/// A piece is late if it takes this many times as long as all but that share do in the least window.
const LATE: f64 = 1.2;
/// But never more than this many times as long as the quickest, whatever hiccup that has seen.
const LATEST: f64 = 3.0;
/// What one late piece takes off the window. A whole window of them may be late at once.
const STEP: f64 = 0.03;

#[derive(Default)]
pub struct Window {
    in_flight: u32,
    /// Blocks sent since the last break.
    run: u64,
    /// What it sends in `USUAL`, in runs that end in a break, as of the last.
    usual: u64,
    last_break: Time,
    last_answer: Time,
    crowded_until: Time,
    yielding: Option<Yielding>,
    pub ceiling: Ceiling,
}

struct Yielding {
    since: Time,
    pieces: f64,
    /// The least that a piece has taken, in seconds.
    quickest: f64,
    mean: f64,
    /// Where the tail of the pieces' latencies begins when the window is at its least, in seconds.
    unloaded: Option<f64>,
}

impl Window {
    pub fn has_room(&self) -> bool {
        let blocks = |yielding: &Yielding| yielding.pieces as u32 * u32::from(YIELDING_PIECE);
        self.in_flight
            < self.yielding.as_ref().map_or(FULL_WINDOW, blocks).min(self.ceiling.blocks())
    }

    pub fn is_flooding(&self, now: Time) -> bool {
        self.run >= self.flood_blocks() && !self.is_on_break(now)
    }

    fn flood_blocks(&self) -> u64 {
        FLOOD_BLOCKS.max(self.usual)
    }

    fn end_run(&mut self, now: Time) {
        let blocks = std::mem::take(&mut self.run).min(FLOOD_BLOCKS / 2);
        let elapsed = now - std::mem::replace(&mut self.last_break, now);
        self.usual =
            ((self.usual + blocks) as f64 * USUAL.div_duration_f64(USUAL + elapsed)) as u64;
    }

    fn is_on_break(&self, now: Time) -> bool {
        self.in_flight == 0 && now - self.last_answer >= BREAK
    }

    /// The most blocks in the piece that is about to be cut.
    pub fn next_piece(&mut self, now: Time) -> u16 {
        if self.is_on_break(now) {
            self.end_run(now);
        }
        if !self.is_flooding(now) || now >= self.crowded_until {
            self.yielding = None;
            return MOST_BLOCKS.min(self.ceiling.blocks() as u16);
        }
        if self.yielding.as_ref().is_none_or(|yielding| now - yielding.since >= RELEARN) {
            self.yielding = Some(Yielding {
                since: now,
                pieces: 1.0,
                quickest: f64::MAX,
                mean: 0.0,
                unloaded: None,
            });
        }
        YIELDING_PIECE
    }

    pub fn handle_sent(&mut self, blocks: u16) {
        self.in_flight += u32::from(blocks);
        self.run = (self.run + u64::from(blocks)).min(2 * self.flood_blocks());
    }

    pub fn handle_small(&mut self) {
        self.run = self.run.saturating_sub(SMALL_EXCUSES);
    }

    pub fn handle_crowded(&mut self, now: Time) {
        self.crowded_until = now + CROWDED_FOR;
    }

    pub fn handle_answer(&mut self, now: Time, blocks: u16, latency: Duration) {
        self.in_flight -= u32::from(blocks);
        self.last_answer = now;
        self.ceiling.handle_answer(now, latency);
        // The first piece went in behind whatever the larger window had queued.
        let is_telling = |it: &&mut Yielding| blocks == YIELDING_PIECE && latency < now - it.since;
        if let Some(yielding) = self.yielding.as_mut().filter(is_telling) {
            yielding.adjust(latency.as_secs_f64());
        }
    }
}

impl Yielding {
    /// The norm is learned only in the least window, or the flood's own queue would become the norm
    /// and make room for a longer one. For the same reason that window is reckoned from the quickest
    /// piece and the mean, and not from the tail.
    fn adjust(&mut self, latency: f64) {
        let step = |is_late| if is_late { STEP } else { -STEP * LATE_SHARE };
        let unloaded = self.unloaded.get_or_insert(latency);
        let most = f64::from(FULL_WINDOW / u32::from(YIELDING_PIECE));
        self.quickest = self.quickest.min(latency);
        self.mean += (latency - self.mean) * MEAN_STEP;
        let least = (self.quickest * LEAST_RATE).max(self.mean * FLOOR_RATE).clamp(1.0, most);
        if self.pieces < least.floor() + 1.0 {
            *unloaded *= 1.0 + step(latency > *unloaded);
        }
        *unloaded = unloaded.min(self.quickest * LATEST);
        self.pieces = (self.pieces * (1.0 - step(latency > *unloaded * LATE))).clamp(least, most);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Floods a cluster that serves `channels` pieces at once and queues the rest. Returns how many
    /// blocks end up in flight.
    fn flood(channels: u32, micros: u64, is_crowded: bool) -> u32 {
        flood_with_hiccups(channels, micros, is_crowded, |_| 0)
    }

    /// Piece `n` takes `hiccup(n)` µs longer.
    fn flood_with_hiccups(
        channels: u32,
        micros: u64,
        is_crowded: bool,
        hiccup: fn(u64) -> u64,
    ) -> u32 {
        let (mut window, mut now) = (Window::default(), Time(0));
        let (mut sent, mut free) = (VecDeque::new(), VecDeque::from(vec![now; channels as usize]));
        for n in 0..5000 {
            while window.has_room() {
                let blocks = window.next_piece(now);
                window.handle_sent(blocks);
                sent.push_back((blocks, now));
            }
            let (blocks, began) = sent.pop_front().unwrap();
            let start = free.pop_front().unwrap().max(began);
            now = start + Duration::from_micros(micros + hiccup(n));
            free.push_back(now);
            if is_crowded {
                window.handle_crowded(now);
            }
            window.handle_answer(now, blocks, now - began);
        }
        window.in_flight
    }

    #[test]
    fn a_flood_has_all_that_nobody_else_wants() {
        assert!(flood(4, 400, false) > FULL_WINDOW / 2);
    }

    #[test]
    fn a_slow_cluster_does_not_starve_it() {
        assert!(flood(1000, 30_000, true) >= 30 * u32::from(YIELDING_PIECE));
    }

    #[test]
    fn one_quick_piece_among_slow_ones_does_not_starve_it() {
        let (mut window, mut now) = (Window::default(), Time(0));
        let (mut due, mut blocks_done) = (std::collections::BTreeMap::new(), 0);
        for n in 0..40_000_u64 {
            while window.has_room() {
                let blocks = window.next_piece(now);
                window.handle_sent(blocks);
                let took = Duration::from_micros(if n % 16 == 0 { 300 } else { 20_000 });
                due.insert((now + took, n, window.in_flight), (blocks, took));
            }
            let ((at, ..), (blocks, took)) = due.pop_first().unwrap();
            (now, blocks_done) = (at, blocks_done + u64::from(blocks));
            window.handle_crowded(now);
            window.handle_answer(now, blocks, took);
        }
        let mib_per_second = blocks_done as f64 / 256.0 / (now - Time(0)).as_secs_f64();
        assert!(mib_per_second > 12.0, "{mib_per_second} MiB/s");
    }

    #[test]
    fn its_own_queue_never_becomes_the_norm() {
        let blocks = flood_with_hiccups(1, 400, true, |n| if n % 16 == 0 { 5000 } else { 0 });
        assert!(blocks <= 3 * u32::from(YIELDING_PIECE), "{blocks} blocks");
    }

    /// Whether commands of 1 MiB with these gaps, and so many small ones each, end as a flood.
    fn ends_as_flood(gaps: impl Iterator<Item = u64>, small: u32) -> bool {
        let (mut window, mut now) = (Window::default(), Time(0));
        for gap in gaps {
            now = now + Duration::from_millis(gap);
            window.next_piece(now);
            window.handle_sent(256);
            (0..small).for_each(|_| window.handle_small());
            window.handle_answer(now, 256, Duration::ZERO);
        }
        window.is_flooding(now)
    }

    #[test]
    fn a_steady_or_mixed_load_is_not_taken_for_a_flood() {
        let unbroken = |commands| std::iter::repeat_n(1, commands);
        let steady = || std::iter::repeat_n(10, 1000);
        assert!(ends_as_flood(unbroken(10), 0));
        assert!(!ends_as_flood(unbroken(1000), 9));
        assert!(!ends_as_flood(steady().chain(unbroken(100)), 0), "it is working off a stall");
        assert!(ends_as_flood(steady().chain(unbroken(300)), 0));
    }

    #[test]
    fn among_other_tenants_it_fills_the_channels_and_not_the_queue() {
        for channels in [4, 20] {
            let pieces = flood(channels, 400, true) / u32::from(YIELDING_PIECE);
            assert!((channels * 3 / 4..=channels).contains(&pieces), "{pieces} of {channels}");
        }
    }
}
