//! How long a disk takes, in health and in sickness. Its contents are the store's [`SimDisk`].

use std::io::ErrorKind;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, Time};
use ballast_store::device::{Io, IoClass, IoId, IoOp, IoResult};
use ballast_store::testing::SimDisk;

use super::dice::{Dice, Latency, micros};
use super::pipe::Pipe;

const THIN_EXTENT: usize = 2 << 20;

/// Operations queue for the limits, in order, and then take their service time side by side.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DiskModel {
    /// The service time of a read.
    pub read: Latency,
    /// Flushes too.
    pub write: Latency,
    /// The limit on bandwidth, if there is one.
    pub bytes_per_second: Option<u64>,
    /// The limit on operations, if there is one.
    pub operations_per_second: Option<u64>,
    /// Each operation has the whole disk for as long as the tighter limit says, as with the real
    /// program's injector. Otherwise small ones use up no bandwidth, and large ones no operations.
    pub serves_in_turn: bool,
    /// A thin disk stands still for this long to find room for each 2 MiB that repair brings.
    pub growth: Duration,
}

impl DiskModel {
    /// A disk with no limits, whose operations take about this long.
    pub fn around(mean: Duration) -> Self {
        let latency = Latency::around(mean);
        let (bytes_per_second, operations_per_second, serves_in_turn, growth) = Default::default();
        let (read, write) = (latency, latency);
        Self { read, write, bytes_per_second, operations_per_second, serves_in_turn, growth }
    }
}

impl Default for DiskModel {
    fn default() -> Self {
        Self::around(micros(100))
    }
}

/// The shapes that the fail-slow studies found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    /// Every operation takes this much longer.
    Slow(Duration),
    /// Every read takes this much longer.
    SlowReads(Duration),
    /// Every write and flush takes this much longer.
    SlowWrites(Duration),
    /// The delay rises evenly from nothing.
    Decay {
        /// What it rises to.
        delay: Duration,
        /// How long it takes to get there.
        over: Duration,
    },
    /// Some operations take longer.
    Sometimes {
        /// The share of them that do.
        share: f64,
        /// How much longer.
        delay: Duration,
    },
    /// Slow for `bad`, then well for `good`, over and over.
    Alternating {
        /// How much longer operations take while it is slow.
        delay: Duration,
        /// How long it is slow for.
        bad: Duration,
        /// How long it is well for.
        good: Duration,
    },
    /// Nothing completes during each `stop`.
    StopAndGo {
        /// How long each stop lasts.
        stop: Duration,
        /// How long it works between them.
        go: Duration,
    },
    /// Its bandwidth falls.
    Throttled {
        /// What is left.
        bytes_per_second: u64,
    },
    /// Nothing completes until it is cured.
    Hang,
    /// These shares of the operations fail.
    Errors {
        /// The share of reads.
        reads: f64,
        /// The share of writes.
        writes: f64,
    },
    /// Every write fails for want of space, as on a sparse disk whose file system is full.
    Full,
    /// Every read gives wrong bytes, with no error. What is stored stays as it is.
    Garbles,
}

/// One node's disk.
pub struct Disk {
    /// What it holds.
    pub contents: SimDisk,
    /// How long it takes when it is healthy.
    pub model: DiskModel,
    /// The time that it has given to each [`IoClass`], if it serves in turn.
    pub served: [Duration; 4],
    /// With its onset.
    disk_fault: Option<(DiskFault, Time)>,
    hung: Vec<IoId>,
    bytes: Pipe,
    operations: Pipe,
    /// The bytes that repair has written.
    brought: usize,
}

/// When an operation ends, and whether with an error.
pub(super) struct Fate {
    pub at: Time,
    pub fails: bool,
}

impl Disk {
    pub(super) fn new(contents: SimDisk, model: DiskModel) -> Self {
        let (served, disk_fault, hung, bytes, operations, brought) = Default::default();
        Self { contents, model, served, disk_fault, hung, bytes, operations, brought }
    }

    /// How many blocks repair has written straight to their places.
    pub fn repaired_blocks(&self) -> u64 {
        (self.brought / BLOCK_SIZE) as u64
    }

    /// Whether it has a fault just now.
    pub fn is_ill(&self) -> bool {
        self.disk_fault.is_some()
    }

    /// Returns the operations that were hung, and now complete.
    pub(super) fn set_ailment(&mut self, now: Time, disk_fault: Option<DiskFault>) -> Vec<IoId> {
        self.disk_fault = disk_fault.map(|disk_fault| (disk_fault, now));
        self.forget()
    }

    /// Empties the queues, as when the process that filled them is gone.
    pub(super) fn forget(&mut self) -> Vec<IoId> {
        (self.bytes, self.operations) = Default::default();
        std::mem::take(&mut self.hung)
    }

    /// Nothing if it hangs.
    pub(super) fn submit(&mut self, now: Time, io: Io, dice: &mut Dice) -> Option<Fate> {
        let (id, len, is_read) = (io.id, io.op.bytes(), matches!(io.op, IoOp::Read { .. }));
        let class = io.class;
        if class == IoClass::Background && !is_read {
            self.grow(now, len);
        }
        self.contents.submit(io);
        let (mut bytes_per_second, mut fails) = (self.model.bytes_per_second, false);
        match self.disk_fault.map(|(disk_fault, _)| disk_fault) {
            Some(DiskFault::Hang) => {
                self.hung.push(id);
                return None;
            }
            Some(DiskFault::Throttled { bytes_per_second: rate }) => bytes_per_second = Some(rate),
            Some(DiskFault::Errors { reads, writes }) => {
                fails = dice.chance(if is_read { reads } else { writes });
            }
            Some(DiskFault::Full) => fails = !is_read,
            _ => {}
        }
        let operations_per_second = self.model.operations_per_second;
        let start = if self.model.serves_in_turn {
            let alone = |units, rate| Pipe::default().pass(now, units, rate) - now;
            let takes = alone(1, operations_per_second).max(alone(len, bytes_per_second));
            self.served[class as usize] += takes;
            self.bytes.hold(now, takes)
        } else {
            let admitted = self.operations.pass(now, 1, operations_per_second);
            admitted.max(self.bytes.pass(now, len, bytes_per_second))
        };
        let service = if is_read { self.model.read } else { self.model.write }.draw(dice);
        let extra = self.disk_fault.map_or(Duration::ZERO, |(disk_fault, onset)| {
            disk_fault.delay(start - onset, is_read, dice)
        });
        Some(Fate { at: start + service + extra, fails })
    }

    pub(super) fn fail(&mut self, id: IoId) -> IoResult {
        let is_full = matches!(self.disk_fault, Some((DiskFault::Full, _)));
        self.contents
            .fail(id)
            .map_err(|it| if is_full { ErrorKind::StorageFull.into() } else { it })
    }

    pub(super) fn complete(&mut self, id: IoId) -> IoResult {
        let bytes = self.contents.complete(id)?;
        let garbles = matches!(self.disk_fault, Some((DiskFault::Garbles, _)));
        Ok(if garbles { bytes.iter().map(|byte| !byte).collect() } else { bytes })
    }

    fn grow(&mut self, now: Time, bytes: usize) {
        let extents = self.brought / THIN_EXTENT;
        self.brought += bytes;
        if self.brought / THIN_EXTENT > extents {
            self.bytes.hold(now, self.model.growth);
        }
    }
}

impl DiskFault {
    pub(super) fn delay(self, age: Duration, is_read: bool, dice: &mut Dice) -> Duration {
        let phase = |period: Duration| {
            Duration::from_nanos((age.as_nanos() % period.as_nanos()).clamped::<u64>())
        };
        match self {
            Self::Slow(delay) => delay,
            Self::SlowReads(delay) if is_read => delay,
            Self::SlowWrites(delay) if !is_read => delay,
            Self::Decay { delay, over } => delay.mul_f64(age.div_duration_f64(over).min(1.0)),
            Self::Sometimes { share, delay } if dice.chance(share) => delay,
            Self::Alternating { delay, bad, good } if phase(bad + good) < bad => delay,
            Self::StopAndGo { stop, go } => stop.saturating_sub(phase(stop + go)),
            _ => Duration::ZERO,
        }
    }
}
