//! Timing the disk from above, as the store sees it.

use std::mem::take;
use std::time::Duration;

use ballast_map::{BLOCK_SIZE, Time};
use ballast_store::device::{Io, IoClass, IoId, IoOp};
use ballast_wire::vitals::{Effort, Timing, Vitals, Work};
use ballast_wire::{Histogram, Usual};
use bytes::Bytes;
use rustc_hash::FxHashMap;

/// The store numbers its operations from zero, and there is one read probe at a time.
const PROBE: IoId = IoId(u64::MAX);
/// The busy time over which a peak rate is taken.
const SLICE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct DiskTimes {
    in_flight: FxHashMap<IoId, Operation>,
    in_hand: Work,
    reads: Stopwatch,
    writes: Stopwatch,
    read_errors: u32,
    effort: Effort,
    /// Up to when busy time has been counted.
    counted: Duration,
    slice: (Duration, Work),
    pub probe: Option<Io>,
    /// A place that is known to be readable.
    probe_offset: u64,
    is_probing_writes: bool,
}

struct Operation {
    class: IoClass,
    /// Its place among those of its stopwatch.
    number: u64,
    bytes: u64,
    read_at: Option<u64>,
    is_demand: bool,
}

/// Times one kind of operation, one wait after another.
#[derive(Default)]
struct Stopwatch {
    started: u64,
    last_start: Time,
    in_flight: u32,
    wait: Option<Wait>,
    waits: Histogram,
    reported: Histogram,
    /// The longest of them, and what was ahead of it.
    longest: (Duration, Work),
    usual: Usual,
    harm: Duration,
}

struct Wait {
    began: Duration,
    ahead: Work,
    /// It covers the operations up to this number, of which so many are unfinished.
    through: u64,
    left: u32,
    /// It began with what was left over from the last, and will take in the next operation too.
    is_open: bool,
}

impl Stopwatch {
    fn start(&mut self, now: Time, awake: Duration, ahead: Work) -> u64 {
        (self.started, self.in_flight, self.last_start) =
            (self.started + 1, self.in_flight + 1, now);
        if self.wait.as_ref().is_none_or(|wait| wait.is_open) {
            let began = self.wait.as_ref().map_or(awake, |wait| wait.began);
            self.wait = Some(Wait {
                began,
                ahead,
                through: self.started,
                left: self.in_flight,
                is_open: false,
            });
        }
        self.started
    }

    fn finish(&mut self, awake: Duration, number: u64) {
        self.in_flight -= 1;
        let Some(wait) = self.wait.as_mut().filter(|wait| number <= wait.through) else { return };
        wait.left -= 1;
        if wait.left == 0 {
            let length = awake - wait.began;
            self.waits.record(length);
            if length > self.longest.0 {
                self.longest = (length, wait.ahead);
            }
            self.usual.record(length);
            self.harm += self.usual.harm(length);
            let next = Wait {
                began: awake,
                ahead: wait.ahead,
                through: self.started,
                left: self.in_flight,
                is_open: true,
            };
            self.wait = (self.in_flight > 0).then_some(next);
        }
    }

    fn pending(&self, awake: Duration) -> Duration {
        self.wait.as_ref().map_or(Duration::ZERO, |wait| awake - wait.began)
    }

    fn probe_due(&self, gap: Duration) -> Time {
        if self.in_flight == 0 { self.last_start + gap } else { Time::NEVER }
    }

    fn report(&mut self, awake: Duration) -> Timing {
        self.harm = Duration::ZERO;
        self.reported.add(&self.waits);
        let ((longest, ahead), pending) = (take(&mut self.longest), self.pending(awake));
        let ahead =
            self.wait.as_ref().filter(|_| pending > longest).map_or(ahead, |wait| wait.ahead);
        Timing { waits: take(&mut self.waits), pending, ahead }
    }
}

fn add(work: &mut Work, bytes: u64) {
    work.operations += 1;
    work.bytes += bytes;
}

impl DiskTimes {
    pub fn started(&mut self, now: Time, awake: Duration, io: &Io) {
        self.count_busy(awake);
        let (bytes, read_at) = match &io.op {
            IoOp::Read { offset, len } => (*len, Some(*offset)),
            IoOp::Write { parts, .. } => (parts.iter().map(Bytes::len).sum(), None),
            IoOp::Flush => (0, None),
        };
        let is_demand = match io.class {
            IoClass::Journal => !take(&mut self.is_probing_writes),
            IoClass::Read | IoClass::Background => io.id != PROBE,
            IoClass::Apply => false,
        };
        add(&mut self.in_hand, bytes as u64);
        let ahead = self.in_hand;
        let number =
            self.stopwatch(io.class).map_or(0, |stopwatch| stopwatch.start(now, awake, ahead));
        let operation =
            Operation { class: io.class, number, bytes: bytes as u64, read_at, is_demand };
        self.in_flight.insert(io.id, operation);
    }

    /// Returns whether it was the probe.
    pub fn finished(&mut self, awake: Duration, id: IoId, succeeded: bool) -> bool {
        self.count_busy(awake);
        let operation = self.in_flight.remove(&id).expect("an operation finishes once");
        if let Some(stopwatch) = self.stopwatch(operation.class) {
            stopwatch.finish(awake, operation.number);
        }
        self.in_hand.operations -= 1;
        self.in_hand.bytes -= operation.bytes;
        add(&mut self.effort.done, operation.bytes);
        add(&mut self.slice.1, operation.bytes);
        if operation.is_demand {
            add(&mut self.effort.demand, operation.bytes);
        }
        if let Some(offset) = operation.read_at {
            self.probe_offset = if succeeded { offset } else { 0 };
            self.read_errors += u32::from(!succeeded);
        }
        id == PROBE
    }

    /// Completions that are reaped together belong to one slice, or the next would get them free.
    pub fn end_batch(&mut self, awake: Duration) {
        self.count_busy(awake);
        let (busy, work) = self.slice;
        if work.operations > 0 && (busy >= SLICE || self.in_flight.is_empty() && busy >= SLICE / 8)
        {
            let per_second = |amount| (amount as f64 / busy.as_secs_f64()) as u64;
            let peak = &mut self.effort.peak;
            peak.operations = peak.operations.max(per_second(work.operations));
            peak.bytes = peak.bytes.max(per_second(work.bytes));
            self.slice = Default::default();
        }
    }

    /// Probes the kinds of operation that have been idle for `gap`. Returns whether the journal is
    /// one, which only the store can write to.
    pub fn start_probes(&mut self, now: Time, gap: Duration) -> bool {
        if now >= self.reads.probe_due(gap) {
            self.reads.last_start = now;
            let op = IoOp::Read { offset: self.probe_offset, len: BLOCK_SIZE };
            self.probe = Some(Io { id: PROBE, class: IoClass::Read, op });
        }
        let is_due = now >= self.writes.probe_due(gap);
        if is_due {
            (self.writes.last_start, self.is_probing_writes) = (now, true);
        }
        is_due
    }

    pub fn probe_due(&self, gap: Duration) -> Time {
        self.reads.probe_due(gap).min(self.writes.probe_due(gap))
    }

    pub fn totals(&self) -> [Histogram; 2] {
        [self.reads.reported.clone(), self.writes.reported.clone()]
    }

    pub fn is_busy(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn has_news(&self) -> bool {
        self.is_busy() || self.effort.done.operations > 0
    }

    /// In this window, by the disk's own standards.
    pub fn harm(&self, awake: Duration) -> Duration {
        let harm = |watch: &Stopwatch| watch.harm + watch.usual.harm(watch.pending(awake));
        harm(&self.reads).max(harm(&self.writes))
    }

    pub fn report(&mut self, awake: Duration, vitals: &mut Vitals) {
        (vitals.reads, vitals.writes) = (self.reads.report(awake), self.writes.report(awake));
        (vitals.read_errors, vitals.effort) = (take(&mut self.read_errors), take(&mut self.effort));
    }

    /// Only what tenants wait for is timed.
    fn stopwatch(&mut self, class: IoClass) -> Option<&mut Stopwatch> {
        match class {
            IoClass::Journal => Some(&mut self.writes),
            IoClass::Read => Some(&mut self.reads),
            IoClass::Apply | IoClass::Background => None,
        }
    }

    fn count_busy(&mut self, awake: Duration) {
        let elapsed = awake - std::mem::replace(&mut self.counted, awake);
        if self.is_busy() {
            self.effort.busy += elapsed;
            self.slice.0 += elapsed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_is_one_wait_however_many_operations_it_catches() {
        let millis = Duration::from_millis;
        let mut stopwatch = Stopwatch::default();
        let numbers: Vec<_> =
            (0..5).map(|at| stopwatch.start(Time(0), millis(at), Work::default())).collect();
        assert_eq!(stopwatch.pending(millis(30)), millis(30));
        numbers.into_iter().for_each(|number| stopwatch.finish(millis(50), number));
        assert_eq!(stopwatch.report(millis(60)).waits.sum(), millis(50));
    }
}
