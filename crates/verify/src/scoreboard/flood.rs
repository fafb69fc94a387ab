//! Neighbours that ask for more than the cluster has to give.

use std::time::Duration;

use super::figures::{MIB, Sheet};
use super::incident::{Flood, Requests};
use super::setup::Volumes;
use crate::bench::{self, Fleet, Kind, Pace, REQUESTS, Record, Workload};
use crate::cluster::Cluster;

/// Once the tenants have stopped, a closed loop gets this long to speed up, and is then timed alone.
const SETTLING: Duration = Duration::from_secs(3);
const ALONE: Duration = Duration::from_secs(5);

impl Flood {
    /// Makes the volumes that it is sent to.
    pub(super) fn create(&self, cluster: &Cluster) -> anyhow::Result<Fleet> {
        let Self { volumes: count, volume_mib: mib, gateway, .. } = *self;
        let volumes = Volumes { prefix: "flood", count, mib, gateway };
        if self.boots { volumes.create_clones(cluster) } else { volumes.create(cluster) }
    }

    /// For how much of an incident's `duration` it is timed.
    fn timed(&self, duration: Duration) -> Duration {
        if self.peak_share.is_some() { duration * 2 / 5 } else { duration }
    }

    /// Floods beside the tenants for `duration`. `peak` is the cluster's, if it was measured.
    pub(super) fn run(
        &self,
        fleet: &mut Fleet,
        duration: Duration,
        peak: Option<f64>,
    ) -> Result<Record, bench::Error> {
        let bursts = self.bursts_per_second.map(|it| it * (self.volumes * self.depth) as f64);
        let (pace, end) = match self.peak_share.zip(peak) {
            Some((share, peak)) => (Pace::Rate(share * peak), self.timed(duration)),
            None => {
                (bursts.map_or(Pace::Depth(self.depth), Pace::Rate), duration + SETTLING + ALONE)
            }
        };
        fleet.allow_backlog(duration);
        let usual = Workload::default();
        let workload = Workload {
            pace,
            write_share: match self.requests {
                Requests::Reads => 0.0,
                Requests::Writes | Requests::Trims => 1.0,
                Requests::Mixed => usual.write_share,
            },
            trims: self.requests == Requests::Trims,
            sizes: vec![(self.request_kib << 10, 1)],
            batch: if bursts.is_some() { self.depth } else { 1 },
            sequential: self.boots,
            volume_skew: 0.0,
            ..usual
        };
        Ok(fleet.run(&workload, |control| control.sleep_until(end))?.0)
    }

    /// Enters the figures of what [`Flood::run`] returned.
    pub(super) fn enter(
        &self,
        sheet: &mut Sheet,
        record: &Record,
        duration: Duration,
        peak: Option<f64>,
    ) {
        let duration = self.timed(duration);
        let rate = |start, length| {
            record.answered_in(&(start..start + length)) as f64 / length.as_secs_f64()
        };
        let shared = rate(Duration::ZERO, duration);
        let alone = self.peak_share.and(peak).unwrap_or_else(|| rate(duration + SETTLING, ALONE));
        sheet.enter("flood_per_s", shared);
        sheet.enter("flood_mib_s", shared * f64::from(self.request_kib << 10) / MIB);
        sheet.enter("flood_kept_pct", 100.0 * shared / alone);
        let window = Duration::ZERO..duration;
        if self.bursts_per_second.is_some() {
            // Bursts come at their own rate whatever happens, so it is their speed that they keep.
            let ms = |window| record.figures(&[Kind::Batch], &window).p50_ms;
            let (shared, alone) = (ms(window.clone()), ms(duration + SETTLING..record.duration));
            sheet.enter("burst_ms", shared);
            sheet.enter("flood_kept_pct", 100.0 * alone / shared);
        }
        sheet.enter("flood_longest_ms", record.figures(REQUESTS, &window).max_ms);
        let counts = record.volumes.iter().map(|(_, it)| it.due_in(REQUESTS, &window).count());
        if let (Some(least), Some(most)) = (counts.clone().min(), counts.max()) {
            sheet.enter("flood_spread_pct", 100.0 * (most - least) as f64 / least as f64);
        }
    }
}
