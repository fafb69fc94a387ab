//! When a piece is tried again.
//!
//! At once in a new interval; soon after a refusal or a broken link; and otherwise only after a wait
//! that doubles, and only to a node that has been heard from since, so that a slow or silent node
//! is not buried under copies of what it already has.
//!
//! The transport delivers what it is given, so a request that is merely late has nearly always been
//! queued, and not lost. Tries that answer no news therefore come out of a [`Budget`].

use std::cmp::Reverse;
use std::time::Duration;

use ballast_map::{NodeId, Time};

use super::InFlight;
use crate::lane::Lane;
use crate::path::piece::{Alarm, Piece};
use crate::slot::JobSlot;

/// How often pieces in flight are looked over.
pub const SWEEP: Duration = Duration::from_millis(10);
/// The first and longest waits after a refusal or a broken link.
const REFUSED: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(64));
/// The same once the budget is spent.
const REFUSED_IN_OVERLOAD: (Duration, Duration) =
    (Duration::from_millis(16), Duration::from_secs(1));
/// The first and longest waits for an answer to a write.
const WRITE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));
/// The same for a read, which is small and has other members to go to.
const READ: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));

/// How long the slowest write is remembered.
const MEMORY: Duration = Duration::from_secs(2);

/// The longest that a write has lately taken. One that has waited no longer is queued, and not lost.
#[derive(Default)]
pub struct Slowest(Time, Duration);

impl Slowest {
    pub fn record(&mut self, now: Time, latency: Duration) {
        if latency >= self.get(now) {
            *self = Self(now, latency.min(WRITE.1));
        }
    }

    fn get(&self, now: Time) -> Duration {
        if now - self.0 < MEMORY { self.1 } else { Duration::ZERO }
    }
}

/// Allows one retry for every fifty pieces, and a trickle besides.
#[derive(Default)]
pub struct Budget {
    /// When all retries so far will have been paid for.
    paid_at: Time,
}

impl Budget {
    /// The trickle is one retry in this long.
    const PRICE: Duration = Duration::from_millis(100);
    /// Enough for all that is in flight at a node as it fails.
    const BURST: u32 = 256;
    const PIECES_FOR_EACH: u32 = 50;

    /// A piece has been sent for the first time.
    pub fn earn(&mut self) {
        self.paid_at = self.paid_at - Self::PRICE / Self::PIECES_FOR_EACH;
    }

    fn spend(&mut self, now: Time) -> bool {
        let is_allowed = self.paid_at - now < Self::PRICE * Self::BURST;
        if is_allowed {
            self.paid_at = self.paid_at.max(now) + Self::PRICE;
        }
        is_allowed
    }
}

fn backoff((first, longest): (Duration, Duration), tries: u8) -> Duration {
    (first * (1 << tries.saturating_sub(1).min(16))).min(longest)
}

impl InFlight {
    /// `node` will not answer the try that it was sent.
    pub(super) fn retry_soon(&mut self, lane: &Lane, now: Time, number: u64, node: NodeId) {
        let piece = self.pieces.get_mut(&number).expect("the piece is in flight");
        if piece.latest().0 != node || matches!(piece.alarm, Some(Alarm::Retry(_))) {
            return;
        }
        let has_others =
            piece.is_read() && piece.asked.len() < piece.group(lane.feed.map()).acting.len();
        let due = match has_others {
            true => now,
            false if self.retry_budget.of_mut(piece.key.volume.pool()).spend(now) => {
                now + backoff(REFUSED, piece.tries)
            }
            false => now + backoff(REFUSED_IN_OVERLOAD, piece.tries),
        };
        piece.alarm = Some(Alarm::Retry(due));
        self.timers.push(Reverse((due, number)));
    }

    pub(super) fn retry_all_at(&mut self, lane: &mut Lane, now: Time, node: NodeId) {
        for number in self.pieces_where(|piece| piece.latest().0 == node) {
            self.retry_soon(lane, now, number, node);
            if !self.pieces[&number].is_read() {
                self.heirs.watch(lane, now, &self.pieces[&number], &mut self.questions);
            }
        }
    }

    pub(super) fn handle_alarm(&mut self, lane: &mut Lane, now: Time, due: Time, number: u64) {
        match self.pieces.get(&number).and_then(|piece| piece.alarm) {
            Some(Alarm::Retry(time)) if time == due => self.retry(lane, now, number),
            Some(Alarm::Hedge(time)) if time == due => self.hedge(lane, now, number),
            Some(Alarm::Watch(time)) if time == due => self.watch(lane, now, number),
            _ => {}
        }
    }

    /// Follows the map with the pieces that it has overtaken.
    pub(super) fn retry_overtaken(&mut self, lane: &mut Lane, now: Time) {
        let map = lane.feed.map();
        for number in self.pieces_where(|piece| piece.is_overtaken(map)) {
            self.retry(lane, now, number);
        }
    }

    /// Watches the nodes that owe late answers, and repeats what they seem to have lost. Returns the
    /// reads that nobody wants any more.
    pub(super) fn sweep(
        &mut self,
        lane: &mut Lane,
        now: Time,
        has_failed: impl Fn(JobSlot) -> bool,
    ) -> Vec<Piece> {
        let mut abandoned = Vec::new();
        for number in self.pieces_where(|piece| now - piece.latest().1 >= SWEEP) {
            self.pieces.entry(number).and_modify(|piece| piece.look_for_stall(lane.feed.map()));
            let piece = &self.pieces[&number];
            self.liveness.expect(now, piece.latest().0, piece.latest().1);
            if piece.is_read() && has_failed(piece.job) {
                abandoned.push(self.take_piece(number));
            } else if self.seems_lost(lane, now, piece)
                && self.retry_budget.of_mut(piece.key.volume.pool()).spend(now)
            {
                self.retry(lane, now, number);
            }
        }
        abandoned
    }

    fn seems_lost(&self, lane: &Lane, now: Time, piece: &Piece) -> bool {
        let (node, sent) = piece.latest();
        if piece.is_read() {
            let steers = lane.feed.map().settings.isolation;
            let waits = if steers { READ } else { WRITE };
            now - sent
                >= backoff(waits, piece.tries) + self.hedging.of(piece.key.volume.pool()).patience()
        } else {
            let patience = backoff(WRITE, piece.tries)
                + self.slowest_write.of(piece.key.volume.pool()).get(now) * 2;
            now - sent >= patience && self.liveness.is_answering(now, node)
        }
    }

    fn retry(&mut self, lane: &mut Lane, now: Time, number: u64) {
        lane.counters.retries += 1;
        self.send_again(lane, now, number);
    }

    pub(super) fn send_again(&mut self, lane: &mut Lane, now: Time, number: u64) {
        let mut piece = self.pieces.remove(&number).expect("the piece is in flight");
        self.send_try(lane, now, number, &mut piece);
        self.pieces.insert(number, piece);
    }

    /// Oldest first, so that retries keep the order of the first tries.
    fn pieces_where(&self, wanted: impl Fn(&Piece) -> bool) -> Vec<u64> {
        let found = self.pieces.iter().filter(|(_, piece)| wanted(piece));
        let mut numbers: Vec<_> = found.map(|(number, _)| *number).collect();
        numbers.sort_unstable();
        numbers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_everything_is_late_about_one_piece_in_fifty_is_tried_again() {
        let (mut budget, mut retries) = (Budget::default(), 0);
        // A minute of 2,000 pieces a second, each of which would like three more tries.
        for piece in 0..120_000 {
            let now = Time(0) + Duration::from_micros(500) * piece;
            budget.earn();
            retries += (0..3).filter(|_| budget.spend(now)).count();
        }
        assert!((2400..3400).contains(&retries), "{retries}");
    }
}
