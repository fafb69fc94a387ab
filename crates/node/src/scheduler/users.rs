//! Who has been using the disk, for an operator to see. No decision depends on it.

use std::cmp::Reverse;
use std::time::Duration;

use ballast_map::{Time, VolumeId};
use ballast_wire::delay::Crowd;
use ballast_wire::share::DiskUser;
use rustc_hash::FxHashMap;

const PERIOD: Duration = Duration::from_secs(1);
/// In blocks. It bounds how much of others' work it takes to forget a leader that has stopped.
const MAX_LEAD: u32 = 256;
/// Work is counted as it starts. Repair's comes in bursts, which a weak disk takes over a second to write.
const STILL_AT_IT: Duration = Duration::from_secs(2);

/// Unlike [`super::shares`], this counts the writes that reach the disk as a backup too.
#[derive(Default)]
pub(super) struct Users {
    /// In the period that began at `since`. Nothing stands for repair.
    costs: FxHashMap<Option<VolumeId>, u64>,
    since: Time,
    /// Of the period before.
    busiest: Vec<DiskUser>,
    leader: Leader,
}

/// A running vote on who has most of the work, which follows a flood from its first moments.
#[derive(Clone, Copy, Default)]
struct Leader {
    volume: Option<VolumeId>,
    /// Its work less twice everybody else's.
    lead: u32,
    /// When it last had any.
    at: Time,
}

impl Leader {
    fn vote(&mut self, at: Time, volume: Option<VolumeId>, cost: u32) {
        if volume == self.volume {
            (self.lead, self.at) = (self.lead.saturating_add(cost).min(MAX_LEAD), at);
        } else if cost <= self.lead / 2 {
            self.lead -= 2 * cost;
        } else {
            *self = Self { volume, lead: (cost - self.lead / 2).min(MAX_LEAD), at };
        }
    }
}

impl Users {
    pub fn charge(&mut self, now: Time, volume: Option<VolumeId>, cost: u32) {
        if now - self.since >= PERIOD {
            self.end_period(now);
        }
        self.leader.vote(now, volume, cost);
        *self.costs.entry(volume).or_default() += u64::from(cost);
    }

    /// The few that used most of it, the busiest first. None if the disk is idle.
    pub fn busiest(&self, now: Time) -> Vec<DiskUser> {
        if now - self.since < 2 * PERIOD { self.busiest.clone() } else { Vec::new() }
    }

    /// The one that has had two thirds of the latest work: repair if it is still at it, and a volume
    /// if work `is_queueing`.
    pub fn crowd(&self, now: Time, is_queueing: impl FnOnce() -> bool) -> Option<Crowd> {
        match self.leader.volume {
            _ if self.leader.lead < MAX_LEAD / 4 => None,
            None => (now - self.leader.at < STILL_AT_IT).then_some(Crowd::Repair),
            Some(volume) => is_queueing().then_some(Crowd::Volume(volume)),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_is_named_between_its_bursts_but_not_once_it_is_over_or_outweighed() {
        let at = |millis| Time(0) + Duration::from_millis(millis);
        let mut users = Users::default();
        users.charge(at(0), None, MAX_LEAD);
        users.charge(at(900), Some(VolumeId(1)), 6);
        assert_eq!(users.crowd(at(1000), || false), Some(Crowd::Repair));
        assert_eq!(users.crowd(at(3000), || false), None);
        users.charge(at(3000), None, MAX_LEAD);
        users.charge(at(3100), Some(VolumeId(1)), MAX_LEAD / 2);
        assert_eq!(users.crowd(at(3200), || false), None);
    }
}
