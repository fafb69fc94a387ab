//! How fast background work may go, by feedback from what tenants see at this node.
//!
//! A write timed at its primary includes three disks and the links between them, so one signal
//! covers all that repair can hurt. One request in twenty may be later than the [`Baseline`] allows.
//! Each that is lowers the rate and each that is not raises it, by steps that balance at that share.
//! The rate sets the size of a piece and how many the disk may hold, as well as their spacing, since
//! a tenant waits for whatever is ahead of it on the disk, however rarely that is.

mod baseline;
mod gate;

use std::time::Duration;

use ballast_map::{BLOCK_SIZE, Time};
use ballast_wire::MOST_BLOCKS;

use self::baseline::{Baseline, LATE_SHARE};
pub(crate) use self::gate::Gate;

const MIB: f64 = (1 << 20) as f64;
/// Bytes a second that a node reads and writes for repair, however much its tenants suffer.
const FLOOR: f64 = 8.0 * MIB;
const START: f64 = 32.0 * MIB;
/// A group with one copy takes no writes, so its tenants lose more by waiting than anyone gains.
const IN_EMERGENCY: f64 = 256.0 * MIB;
const CEILING: f64 = 2048.0 * MIB;
/// What one late request takes off the logarithm of the rate.
const STEP: f64 = 0.06;
/// Requests that are late together are one piece of news, so only this many count in a tick.
const SAMPLES_IN_TICK: u32 = 16;
/// What is fetched at once, and what the disk is given at once, in seconds' worth of the rate.
const PIECE_TIME: f64 = 2e-3;
const SLICE_TIME: f64 = 500e-6;
const LEAST_PIECE: u16 = 4;
/// A late timer may be made up for, but not by a burst.
const CREDIT: Duration = Duration::from_micros(500);
/// With no request for this long the node is idle, and with no piece for this long it is at rest.
const QUIET: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Law {
    Unpaced,
    Fixed(f64),
    Drifting,
    Feedback,
}

pub(crate) struct Pacer {
    law: Law,
    least_piece: u16,
    /// Bytes a second, while there are tenants.
    rate: f64,
    is_emergency: bool,
    baseline: Baseline,
    samples_left: u32,
    last_request: Option<Time>,
    last_piece: Option<Time>,
    next_piece: Time,
}

impl Default for Pacer {
    fn default() -> Self {
        let law = match std::env::var("BALLAST_PACING").as_deref() {
            Ok("unpaced") => Law::Unpaced,
            Ok("drifting") => Law::Drifting,
            Ok(rate) => rate.parse().map_or(Law::Feedback, |rate: f64| Law::Fixed(rate * MIB)),
            Err(_) => Law::Feedback,
        };
        Self {
            law,
            least_piece: std::env::var("BALLAST_PIECE")
                .map_or(LEAST_PIECE, |it| it.parse().unwrap()),
            rate: START,
            is_emergency: false,
            baseline: Baseline::default(),
            samples_left: SAMPLES_IN_TICK,
            last_request: None,
            last_piece: None,
            next_piece: Time(0),
        }
    }
}

impl Pacer {
    /// A tenant's write has come to this disk, though its primary is the one to time it.
    pub fn note_tenant(&mut self, now: Time) {
        self.last_request = Some(now);
    }

    /// A tenant's request took `latency` here.
    pub fn observe(&mut self, now: Time, latency: Duration) {
        self.note_tenant(now);
        let Some(left) = self.samples_left.checked_sub(1) else { return };
        self.samples_left = left;
        let working = self.is_working(now);
        self.baseline.record(now, latency, working && self.law != Law::Drifting);
        self.rate = match self.baseline.limit() {
            _ if !working => START,
            None => START,
            Some(limit) if latency > limit => self.rate * (1.0 - STEP),
            Some(_) => self.rate * (1.0 + STEP * LATE_SHARE / (1.0 - LATE_SHARE)),
        }
        .clamp(FLOOR, CEILING);
    }

    pub fn tick(&mut self, is_emergency: bool) {
        self.is_emergency = is_emergency;
        self.samples_left = SAMPLES_IN_TICK;
    }

    pub fn is_working(&self, now: Time) -> bool {
        is_recent(now, self.last_piece)
    }

    pub fn is_ready(&self, now: Time) -> bool {
        now >= self.next_piece
    }

    pub fn ready_at(&self) -> Time {
        self.next_piece
    }

    /// The most blocks in one piece.
    pub fn piece(&self, now: Time) -> u16 {
        ((self.rate(now) * PIECE_TIME / BLOCK_SIZE as f64) as u16).clamp(LEAST_PIECE, MOST_BLOCKS)
    }

    /// The most bytes in one of the disk's background operations.
    fn slice(&self, now: Time) -> usize {
        ((self.rate(now) * SLICE_TIME) as usize / BLOCK_SIZE).max(self.least_piece.into())
            * BLOCK_SIZE
    }

    /// How many slices the disk may hold at once.
    pub fn depth(&self, now: Time) -> usize {
        1 + (self.rate(now) / (512.0 * MIB)) as usize
    }

    pub fn charge(&mut self, now: Time, blocks: u16) {
        let cost = Duration::from_secs_f64(f64::from(blocks) * BLOCK_SIZE as f64 / self.rate(now));
        let earliest = Time(now.0.saturating_sub(CREDIT.as_nanos() as u64));
        self.next_piece = self.next_piece.max(earliest) + cost;
        self.last_piece = Some(now);
    }

    fn rate(&self, now: Time) -> f64 {
        match self.law {
            Law::Unpaced => CEILING * 4.0,
            Law::Fixed(rate) => rate,
            _ if !is_recent(now, self.last_request) => CEILING,
            _ if self.is_emergency => self.rate.max(IN_EMERGENCY),
            _ => self.rate,
        }
    }
}

fn is_recent(now: Time, then: Option<Time>) -> bool {
    then.is_some_and(|then| now - then < QUIET)
}
