//! What a gateway counts, for metrics, and for the report that the dashboard lives on.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Time, VolumeId};
use ballast_wire::control::FromGateway;
use ballast_wire::delay::Sample;
use ballast_wire::{Histogram, Traffic, VolumeTraffic};

use super::blame::{Evidence, Tally};
use crate::Gateway;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The target for p99.
pub(crate) const LATE: Duration = Duration::from_millis(2);
/// A driver that keeps no history takes none.
const MAX_NOTES: usize = 64;

/// Since the volume was attached.
#[derive(Clone, Copy, Debug, Default)]
pub struct VolumeStats {
    /// How many reads have ended.
    pub reads: u64,
    /// Zeroing counts as a write of no bytes.
    pub writes: u64,
    /// How many bytes they and the writes carried.
    pub bytes: u64,
    /// Commands that took over 2 ms, besides any wait for the limit.
    pub late: u64,
    /// How long commands have waited for the limit, in all.
    pub limited: Duration,
    /// How many commands failed.
    pub errors: u64,
}

#[derive(Default)]
pub(crate) struct VolumeMeter {
    pub total: VolumeStats,
    reported: VolumeStats,
    /// The latencies of commands that did not wait for the limit, and what those that did took besides.
    unreported: Histogram,
    after_limit: Histogram,
    /// Until the report, its latencies are only those of commands that waited for the limit.
    pub spell: Spell,
}

impl VolumeMeter {
    /// All since the last report, and its latencies less any wait for the limit.
    fn take_second(&mut self) -> (Spell, Histogram) {
        let (mut spell, mut latency) = (take(&mut self.spell), take(&mut self.unreported));
        spell.latency.add(&latency);
        latency.add(&take(&mut self.after_limit));
        (spell, latency)
    }
}

/// A volume's commands over some time, as its guest saw them.
#[derive(Clone, Debug, Default)]
pub struct Spell {
    /// With any wait for the limit.
    pub latency: Histogram,
    /// The greatest of them.
    pub longest: Duration,
    /// Where the late ones' time went.
    pub lost: Tally,
}

/// For whoever keeps the volumes' histories, which outlive the lane.
#[derive(Debug)]
pub enum LatencyNote {
    /// The last second of each volume that was busy.
    Second(Vec<(VolumeId, Spell)>),
    /// To be answered with [`Gateway::tell_latencies`].
    Question {
        /// For the answer to echo.
        token: u64,
        /// Whose history is wanted.
        volume: VolumeId,
    },
}

/// Since the gateway started. Counted in pieces, which are what nodes are asked for.
#[derive(Clone, Copy, Debug, Default, derive_more::AddAssign)]
pub struct Counters {
    /// Reads that were sent to a node.
    pub reads: u64,
    /// Writes that were sent to a primary.
    pub writes: u64,
    /// Reads that were sent to a second member because the first was late.
    pub hedges: u64,
    /// Reads that were made without a lease.
    pub confirmed_reads: u64,
    /// Pieces that were sent again.
    pub retries: u64,
    /// No-ops that were committed to shut out a volume's former holder.
    pub fences: u64,
    /// Reads of a clone's ancestors that no node was asked for.
    pub cached_reads: u64,
    /// Answers to reads that had damaged blocks, or failed their checksums here.
    pub bad_answers: u64,
}

/// Of commands since the gateway started, from submission to completion, less any wait for a limit.
#[derive(Clone, Debug, Default)]
pub struct Latencies {
    /// Those of reads.
    pub reads: Histogram,
    /// Those of writes.
    pub writes: Histogram,
    /// The waits of those that waited for their volume's limit.
    pub limited: Histogram,
}

#[derive(Default)]
pub(crate) struct Meter {
    pub latencies: Latencies,
    report_due: Option<Time>,
    pub evidence: Evidence,
    notes: VecDeque<LatencyNote>,
}

pub(crate) struct Completion {
    pub is_write: bool,
    pub bytes: u64,
    pub latency: Duration,
    /// The part of that which it waited for its volume's limit.
    pub limited: Duration,
    pub failed: bool,
}

impl Meter {
    pub fn record(&mut self, now: Time, volume: &mut VolumeMeter, command: Completion) {
        let (count, latencies) = match command.is_write {
            true => (&mut volume.total.writes, &mut self.latencies.writes),
            false => (&mut volume.total.reads, &mut self.latencies.reads),
        };
        *count += 1;
        let latency = command.latency.saturating_sub(command.limited);
        latencies.record(latency);
        volume.spell.longest = volume.spell.longest.max(command.latency);
        if command.limited.is_zero() {
            volume.unreported.record(latency);
        } else {
            self.latencies.limited.record(command.limited);
            volume.after_limit.record(latency);
            volume.spell.latency.record(command.latency);
            volume.total.limited += command.limited;
        }
        volume.total.bytes += command.bytes;
        volume.total.late += u64::from(latency > LATE);
        volume.total.errors += u64::from(command.failed);
        self.report_due.get_or_insert_with(|| now + REPORT_EVERY);
    }

    /// The volume is being detached, and will be in no further report.
    pub fn close(&mut self, volume: VolumeId, meter: &mut VolumeMeter) {
        let (spell, latency) = meter.take_second();
        if latency.count() > 0 {
            self.note(LatencyNote::Second(vec![(volume, spell)]));
        }
    }

    pub fn note(&mut self, note: LatencyNote) {
        if self.notes.len() < MAX_NOTES {
            self.notes.push_back(note);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.report_due.unwrap_or(Time::NEVER)
    }
}

impl Meter {
    /// What tenants have seen since the last report, if the next is due.
    pub fn poll_report<'a>(
        &mut self,
        now: Time,
        volumes: impl Iterator<Item = (Option<VolumeId>, &'a mut VolumeMeter)>,
    ) -> Option<Traffic> {
        self.report_due.take_if(|due| *due <= now)?;
        let (mut traffic, mut spells) = (Traffic::default(), Vec::new());
        for (volume, meter) in volumes {
            let ((spell, latency), total) = (meter.take_second(), meter.total);
            let before = std::mem::replace(&mut meter.reported, total);
            let Some(volume) = volume.filter(|_| latency.count() > 0) else { continue };
            traffic.latency.add(&latency);
            spells.push((volume, spell));
            let limited = (total.limited - before.limited) / latency.count().clamped::<u32>();
            traffic.volumes.push(VolumeTraffic {
                volume,
                reads: (total.reads - before.reads).clamped::<u32>(),
                writes: (total.writes - before.writes).clamped::<u32>(),
                bytes: total.bytes - before.bytes,
                p50_us: latency.quantile(0.5).as_micros().clamped::<u32>(),
                p99_us: latency.quantile(0.99).as_micros().clamped::<u32>(),
                limited_us: limited.as_micros().clamped::<u32>(),
            });
        }
        self.note(LatencyNote::Second(spells));
        Some(traffic)
    }
}

impl Gateway {
    /// Takes the next note for whoever keeps the volumes' histories.
    pub fn poll_latency_note(&mut self) -> Option<LatencyNote> {
        self.commands.meter.notes.pop_front()
    }

    /// Answers a [`LatencyNote::Question`].
    pub fn tell_latencies(&mut self, token: u64, samples: Vec<Sample>) {
        self.lane.tell_monitor(FromGateway::Latencies { token, samples });
    }

    /// Says whether its process has lately used up its processor quota.
    pub fn set_throttled(&mut self, is_throttled: bool) {
        self.commands.meter.evidence.is_throttled = is_throttled && self.map().has_format_10();
    }

    pub(crate) fn notice_standstill(&mut self, now: Time) {
        if let Some(due) = self.in_flight.overslept(now) {
            self.commands.meter.evidence.handle_standstill(due, now);
        }
    }
}
