//! Timing the disk from above, as the store sees it, so that any fault beneath looks alike.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::{Io, IoClass, IoId, IoOp};
use ballast_wire::Histogram;
use ballast_wire::vitals::{ProbeTiming, Timing, Vitals};
use rustc_hash::FxHashMap;

use super::trials::{self, Trials};

/// More operations than this in flight for tenants are a queue.
const QUEUE: usize = 8;
/// So many bytes are as much work as one more operation.
const BYTES_TO_AN_OPERATION: usize = 16 << 10;

/// Only what tenants wait for is timed, but all work is counted.
#[derive(Default)]
pub(super) struct DiskTimes {
    reads: Stopwatch,
    writes: Stopwatch,
    operations: u64,
    /// In small operations, since the node started.
    pub work: u64,
    in_flight: FxHashMap<IoId, Flight>,
    /// The operations and the bytes that it has finished since the node started.
    done: (u64, u64),
    /// For each [`trials::kind`].
    pub trials: [Trials; 2],
    /// When the operations in flight ceased to be alone, if they have.
    joined: Option<Time>,
    /// When the node had last been given all that the disk had finished.
    pub last_look: Time,
    pub last_finished: Time,
}

struct Flight {
    bytes: u64,
    started: Time,
    /// Its [`trials::kind`].
    kind: Option<usize>,
    began_alone: bool,
}

/// A moment, and how much the disk had finished by then.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading(Time, (u64, u64));

/// Times one kind of operation.
#[derive(Default)]
struct Stopwatch {
    /// Oldest first.
    in_flight: VecDeque<Operation>,
    waits: Histogram,
    reported: Histogram,
}

struct Operation {
    id: IoId,
    started: Time,
    /// Nobody waits for it but the monitor.
    is_probe: bool,
}

impl Stopwatch {
    fn finish(&mut self, now: Time, id: IoId) -> Option<Time> {
        let place = self.in_flight.iter().position(|operation| operation.id == id)?;
        let Operation { started, is_probe, .. } = self.in_flight.remove(place)?;
        self.waits.record(now - started);
        (!is_probe).then_some(started)
    }

    fn oldest_awaited(&self) -> Option<Time> {
        self.in_flight.iter().find(|it| !it.is_probe).map(|it| it.started)
    }

    fn report(&mut self, now: Time, trials: &mut Trials) -> Timing {
        self.reported.add(&self.waits);
        let pending = self.in_flight.front().map_or(Duration::ZERO, |it| now - it.started);
        Timing { waits: take(&mut self.waits), pending, alone: trials.unreported.take() }
    }
}

impl DiskTimes {
    /// Returns whether tenants wait for the operation.
    pub fn started(&mut self, now: Time, io: &Io, is_probe: bool) -> bool {
        let bytes = if matches!(io.op, IoOp::Discard { .. }) { 0 } else { io.op.bytes() };
        let work = 1 + (io.op.bytes() / BYTES_TO_AN_OPERATION) as u64;
        self.work += if is_probe { 0 } else { work };
        if self.in_flight.is_empty() {
            self.joined = None;
        }
        let kind = trials::kind(io);
        if kind.is_none() || self.in_flight.len() > 1 {
            self.joined.get_or_insert(now);
        }
        let (bytes, began_alone) = (bytes as u64, self.joined.is_none());
        self.in_flight.insert(io.id, Flight { bytes, started: now, kind, began_alone });
        let stopwatch = match io.class {
            IoClass::Journal => &mut self.writes,
            IoClass::Read => &mut self.reads,
            _ => return false,
        };
        stopwatch.in_flight.push_back(Operation { id: io.id, started: now, is_probe });
        !is_probe
    }

    /// Returns when the operation started, if tenants waited for it.
    pub fn finished(&mut self, now: Time, id: IoId) -> Option<Time> {
        (self.operations, self.last_finished) = (self.operations + 1, now);
        if let Some(Flight { bytes, started, kind, began_alone }) = self.in_flight.remove(&id) {
            self.done = (self.done.0 + 1, self.done.1 + bytes);
            if let Some(kind) = kind {
                self.trials[kind].add(now, now - started);
                if began_alone {
                    self.trials[kind].add_alone(now, started, self.joined, self.last_look);
                }
            }
        }
        self.writes.finish(now, id).or_else(|| self.reads.finish(now, id))
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// When both kinds of operation had last been timed alone.
    pub fn last_alone(&self) -> Time {
        self.trials[0].timed.min(self.trials[1].timed)
    }

    pub fn reading(&self, now: Time) -> Reading {
        Reading(now, self.done)
    }

    /// What the disk has done since a [`Self::reading`].
    pub fn since(&self, now: Time, Reading(then, done): Reading) -> ProbeTiming {
        let (operations, bytes) = (self.done.0 - done.0, self.done.1 - done.1);
        let alone = self.trials[0].took.max(self.trials[1].took);
        ProbeTiming { took: now - then, operations, bytes, alone }
    }

    /// When the oldest operation that tenants are waiting for started.
    pub fn oldest_awaited(&self) -> Option<Time> {
        self.reads.oldest_awaited().into_iter().chain(self.writes.oldest_awaited()).min()
    }

    /// Small appends are never held back, so the scheduler does not see every queue.
    pub fn has_queue(&self) -> bool {
        self.reads.in_flight.len() + self.writes.in_flight.len() > QUEUE
    }

    /// Every wait for reads, and for writes, that has been reported.
    pub fn totals(&self) -> [Histogram; 2] {
        [self.reads.reported.clone(), self.writes.reported.clone()]
    }

    /// The timings since the last report, which was `window` ago.
    pub fn report(&mut self, now: Time, window: Duration, probe: Option<Reading>) -> Vitals {
        let reads = self.reads.report(now, &mut self.trials[0]);
        let writes = self.writes.report(now, &mut self.trials[1]);
        let probe = probe.map(|began| self.since(now, began));
        Vitals { window, reads, writes, operations: take(&mut self.operations), probe }
    }
}
