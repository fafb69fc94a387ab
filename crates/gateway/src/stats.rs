//! What a gateway counts, for metrics, and for the report that the dashboard lives on.

use std::mem::take;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Time, VolumeId};
use ballast_wire::{Histogram, Traffic, VolumeTraffic};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The target for p99.
const LATE: Duration = Duration::from_millis(2);

/// Since the volume was attached.
#[derive(Clone, Copy, Debug, Default)]
pub struct VolumeStats {
    /// How many reads have ended.
    pub reads: u64,
    /// Zeroing counts as a write of no bytes.
    pub writes: u64,
    /// How many bytes they and the writes carried.
    pub bytes: u64,
    /// Commands that took over 2 ms.
    pub late: u64,
    /// How many commands failed.
    pub errors: u64,
}

#[derive(Default)]
pub(crate) struct VolumeMeter {
    pub total: VolumeStats,
    reported: VolumeStats,
    unreported: Histogram,
}

/// Since the gateway started. Counted in pieces, which are what nodes are asked for.
#[derive(Clone, Copy, Debug, Default)]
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

/// Of commands since the gateway started, from submission to completion.
#[derive(Clone, Debug, Default)]
pub struct Latencies {
    /// Those of reads.
    pub reads: Histogram,
    /// Those of writes.
    pub writes: Histogram,
}

#[derive(Default)]
pub(crate) struct Meter {
    pub latencies: Latencies,
    report_due: Option<Time>,
}

pub(crate) struct Completion {
    pub is_write: bool,
    pub bytes: u64,
    pub latency: Duration,
    pub failed: bool,
}

impl Meter {
    pub fn record(&mut self, now: Time, volume: &mut VolumeMeter, command: Completion) {
        let (count, latencies) = match command.is_write {
            true => (&mut volume.total.writes, &mut self.latencies.writes),
            false => (&mut volume.total.reads, &mut self.latencies.reads),
        };
        *count += 1;
        latencies.record(command.latency);
        volume.unreported.record(command.latency);
        volume.total.bytes += command.bytes;
        volume.total.late += u64::from(command.latency > LATE);
        volume.total.errors += u64::from(command.failed);
        self.report_due.get_or_insert_with(|| now + REPORT_EVERY);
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
        let mut traffic = Traffic::default();
        for (volume, meter) in volumes {
            let (latency, total) = (take(&mut meter.unreported), meter.total);
            let before = std::mem::replace(&mut meter.reported, total);
            let Some(volume) = volume.filter(|_| latency.count() > 0) else { continue };
            traffic.latency.add(&latency);
            traffic.volumes.push(VolumeTraffic {
                volume,
                reads: (total.reads - before.reads).clamped::<u32>(),
                writes: (total.writes - before.writes).clamped::<u32>(),
                bytes: total.bytes - before.bytes,
                p50_us: latency.quantile(0.5).as_micros().clamped::<u32>(),
                p99_us: latency.quantile(0.99).as_micros().clamped::<u32>(),
            });
        }
        Some(traffic)
    }
}
