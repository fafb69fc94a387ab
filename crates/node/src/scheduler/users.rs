//! Who has been using the disk, for an operator to see. No decision depends on it.

use std::cmp::Reverse;
use std::time::Duration;

use ballast_map::{Time, VolumeId};
use ballast_wire::share::DiskUser;
use rustc_hash::FxHashMap;

const PERIOD: Duration = Duration::from_secs(1);

/// Unlike [`super::shares`], this counts the writes that reach the disk as a backup too.
#[derive(Default)]
pub(super) struct Users {
    /// In the period that began at `since`. Nothing stands for repair.
    costs: FxHashMap<Option<VolumeId>, u64>,
    since: Time,
    /// Of the period before.
    busiest: Vec<DiskUser>,
}

impl Users {
    pub fn charge(&mut self, now: Time, volume: Option<VolumeId>, cost: u32) {
        if now - self.since >= PERIOD {
            self.end_period(now);
        }
        *self.costs.entry(volume).or_default() += u64::from(cost);
    }

    /// The few that used most of it, the busiest first. None if the disk is idle.
    pub fn busiest(&self, now: Time) -> Vec<DiskUser> {
        if now - self.since < 2 * PERIOD { self.busiest.clone() } else { Vec::new() }
    }

    fn end_period(&mut self, now: Time) {
        let mut costs: Vec<_> = self.costs.drain().collect();
        if now - std::mem::replace(&mut self.since, now) >= 2 * PERIOD {
            costs.clear();
        }
        let total: u64 = costs.iter().map(|(_, cost)| cost).sum();
        costs.sort_unstable_by_key(|&(volume, cost)| (Reverse(cost), volume));
        let user = |(volume, cost): (_, u64)| DiskUser {
            volume,
            percent: (100 * cost / total.max(1)).try_into().expect("it is a part of the total"),
        };
        self.busiest = costs.into_iter().take(DiskUser::MAX_REPORTED).map(user).collect();
    }
}
