//! Timing the disk from above, as the store sees it, so that any fault beneath looks alike.
//!
//! A queue is no stall. So an operation's *wait* begins only once all that were ahead of it have
//! finished, and a large one is given time for its size. Load then cancels out.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, Time};
use ballast_store::device::{Io, IoClass, IoId, IoOp};
use ballast_wire::Histogram;
use ballast_wire::vitals::{Timing, Vitals};

/// So many bytes are as much work as one more operation.
const BYTES_TO_AN_OPERATION: usize = 16 << 10;

/// The two kinds of operation that tenants wait for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Read,
    Append,
}

impl Kind {
    pub const BOTH: [Self; 2] = [Self::Read, Self::Append];

    pub fn of(io: &Io) -> Option<Self> {
        match io.class {
            IoClass::Read => Some(Self::Read),
            IoClass::Journal => Some(Self::Append),
            _ => None,
        }
    }
}

/// How many operations' work it is, beyond that of a small one.
fn bulk(io: &Io) -> u32 {
    (bytes(io).saturating_sub(1) / BYTES_TO_AN_OPERATION).clamped()
}

fn bytes(io: &Io) -> usize {
    if matches!(io.op, IoOp::Discard { .. }) { 0 } else { io.op.bytes() }
}

#[derive(Clone, Copy)]
pub(super) struct Operation {
    id: IoId,
    pub kind: Option<Kind>,
    bulk: u32,
    pub started: Time,
    /// No more than one other was ahead of it.
    pub is_alone: bool,
    /// Its own, and those of that other.
    pub blocks: u32,
    /// From when somebody waits for it.
    awaited: Time,
}

/// Somebody has waited `since` then for the oldest operation, which has this `bulk`.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub since: Time,
    pub bulk: u32,
    pub kind: Kind,
}

#[derive(Default)]
pub(super) struct Disk {
    /// Oldest first.
    in_flight: VecDeque<Operation>,
    /// When the oldest became so.
    moved: Time,
    /// For each kind: since the last report, and before it.
    times: [(Histogram, Histogram); 2],
    operations: u64,
    blocks: u64,
}

impl Disk {
    pub fn start(&mut self, now: Time, io: &Io, awaited: Time) {
        let is_small = |it: &Operation| it.bulk == 0 && it.kind.is_some();
        let is_alone = self.in_flight.len() <= 1 && self.in_flight.iter().all(is_small);
        let own: u32 = bytes(io).div_ceil(BLOCK_SIZE).clamped();
        let blocks =
            own + self.in_flight.front().filter(|_| is_alone).map_or(0, |it| it.blocks.min(4));
        if io.class != IoClass::Apply && awaited == now {
            self.blocks += u64::from(own);
        }
        let (id, kind, bulk) = (io.id, Kind::of(io), bulk(io));
        self.in_flight.push_back(Operation {
            id,
            kind,
            bulk,
            started: now,
            is_alone,
            blocks,
            awaited,
        });
    }

    /// Also returns the wait that this ends, if it ends one.
    pub fn finish(&mut self, now: Time, id: IoId) -> Option<(Operation, Option<Wait>)> {
        let place = self.in_flight.iter().position(|operation| operation.id == id)?;
        let mut wait = None;
        if place == 0 {
            (wait, self.moved) = (self.wait().filter(|wait| wait.since < now), now);
        }
        let operation = self.in_flight.remove(place)?;
        self.operations += 1;
        if let Some(kind) = operation.kind {
            self.times[kind as usize].0.record(now - operation.started);
        }
        Some((operation, wait))
    }

    /// The present wait. It may have yet to begin.
    pub fn wait(&self) -> Option<Wait> {
        // A trial has two operations, which are awaited later than any others.
        let first = self.in_flight.iter().filter_map(|it| Some((it.awaited, it.kind?))).take(3);
        let (awaited, kind) = first.min_by_key(|(awaited, _)| *awaited)?;
        Some(Wait { since: awaited.max(self.moved), bulk: self.in_flight[0].bulk, kind })
    }

    /// Of the oldest operation.
    pub fn age(&self, now: Time) -> Duration {
        self.in_flight.front().map_or(Duration::ZERO, |oldest| now - oldest.started)
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// The time of every read, and of every append, that has been reported.
    pub fn totals(&self) -> [Histogram; 2] {
        self.times.each_ref().map(|(_, reported)| reported.clone())
    }

    /// Its part of a report.
    pub fn report(&mut self, now: Time) -> Vitals {
        let [reads, writes] = Kind::BOTH.map(|kind| {
            let (recent, reported) = &mut self.times[kind as usize];
            reported.add(recent);
            let oldest = self.in_flight.iter().find(|it| it.kind == Some(kind));
            Timing { waits: take(recent), pending: now - oldest.map_or(now, |it| it.started) }
        });
        let (operations, blocks) = (take(&mut self.operations), take(&mut self.blocks));
        Vitals { reads, writes, operations, blocks, ..Vitals::default() }
    }
}
