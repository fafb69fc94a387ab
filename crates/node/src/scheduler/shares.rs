//! Who is using this node, and so how far floods may be held back.
//!
//! Floods give way to quiet volumes, but max-min fairness sets the limit: they are never held below
//! the quiet ones together, nor any of them below the average quiet one. So latency that floods do not cause
//! cannot starve them, and a busy tenant that was taken for a flood works off its backlog.
//!
//! The busiest quiet volume is no measure. Every flood would be owed as much as it, and a few would fill the disks.

use std::time::Duration;

use ballast_map::{Time, VolumeId};
use ballast_wire::share::{self, Class, Demand, SMALL_COST};
use rustc_hash::FxHashMap;

const REVIEW_EVERY: Duration = Duration::from_millis(10);
/// How long one request shows that its tenant is there.
const PRESENCE: Duration = Duration::from_secs(1);
/// A flood is held back freely only while it gets this many times what the average quiet volume does.
const MARGIN: f64 = 1.75;
/// Or, if it gets no more of the whole cluster, while it gets this many times that of this node.
/// That is far more, since the luck of placement favours some of a crowd of equals.
const LOCAL_MARGIN: f64 = 4.0 * MARGIN;
/// Floods that are owed this much leeway are not held back at all.
const MAX_LEEWAY: f64 = 64.0;
/// How many times as great leeway may become at each review.
const LEEWAY_RISE: f64 = 3.0;

/// Use is in the units of [`share::cost`], each part as far as it is [`share::remembered`].
#[derive(Default)]
pub(super) struct Shares {
    volumes: FxHashMap<VolumeId, Volume>,
    reviewed: Time,
    /// What has been used here by requests that are never held, by excess and by repair.
    steady: f64,
    excess: f64,
    repair: f64,
    /// The part of `steady` that was for quiet volumes.
    quiet_use: f64,
    quiet: Party,
    floods: Party,
    /// What floods have beyond a leeway of one.
    extra_leeway: f64,
    /// Whether they are too small a part of the load to be held back.
    are_floods_minor: bool,
    /// Since the last review.
    has_held: bool,
}

/// As of its last request.
#[derive(Default)]
struct Volume {
    seen: Time,
    is_quiet: bool,
    weight: f64,
    /// Its use of the whole cluster, for its weight.
    rank: f64,
    /// What it has asked of this node, for its weight.
    local_rank: f64,
}

/// The quiet volumes, or the others.
#[derive(Default)]
struct Party {
    weight: f64,
    top_rank: f64,
    top_local_rank: f64,
    /// The sums of each of those, times each volume's weight.
    used: f64,
    local_use: f64,
    seen: Option<Time>,
}

impl Party {
    fn note(&mut self, volume: &Volume, now: Time) {
        self.top_rank = self.top_rank.max(volume.rank * share::remembered(now - volume.seen));
        self.used += volume.rank * volume.weight;
        self.local_use += volume.local_rank * volume.weight;
        self.top_local_rank = self.top_local_rank.max(volume.local_rank);
        self.weight += volume.weight;
        self.seen = self.seen.max(Some(volume.seen));
    }

    fn is_present(&self, now: Time) -> bool {
        self.seen.is_some_and(|then| now - then < PRESENCE)
    }
}

impl Shares {
    /// A request of this `cost` has come.
    pub fn arrive(&mut self, now: Time, id: VolumeId, demand: Demand, cost: u32) {
        let (is_quiet, weight) = (demand.class == Class::Quiet, demand.weight.get().into());
        let volume = self.volumes.entry(id).or_default();
        let rank = f64::from(demand.used) / weight;
        let local_rank = volume.local_rank + f64::from(cost) / weight;
        *volume = Volume { seen: now, is_quiet, weight, rank, local_rank };
        if is_quiet { &mut self.quiet } else { &mut self.floods }.seen = Some(now);
        self.review(now);
    }

    /// A request has started.
    pub fn charge(&mut self, class: Class, cost: u32) {
        *if class == Class::Excess { &mut self.excess } else { &mut self.steady } +=
            f64::from(cost);
        if class == Class::Quiet {
            self.quiet_use += f64::from(cost);
        }
    }

    /// A piece of repair has started.
    pub fn charge_repair(&mut self, now: Time, cost: u32) {
        self.review(now);
        self.repair += f64::from(cost);
    }

    /// How many times their usual allowance of queueing floods may cause. Nothing if there is no limit.
    pub fn leeway(&self, now: Time) -> Option<f64> {
        Some(1.0 + self.extra_leeway).filter(|it| *it < MAX_LEEWAY && self.has_quiet_tenants(now))
    }

    /// Floods are being held back. A flood that has just begun has used little, so leeway comes slowly.
    pub fn note_held(&mut self) {
        self.has_held = true;
    }

    /// It rises steeply as floods come down to the level of the rest.
    fn leeway_owed(&self, now: Time) -> f64 {
        if !self.quiet.is_present(now) {
            return MAX_LEEWAY;
        }
        let (quiet, floods) = (&self.quiet, &self.floods);
        let together = self.steady / self.excess.max(1.0);
        let singly = (MARGIN * quiet.used / floods.top_rank)
            .min(LOCAL_MARGIN * quiet.local_use / floods.top_local_rank)
            / quiet.weight.max(1.0);
        libm::pow(together, 4.0).max(libm::pow(singly, 12.0)).clamp(1.0, MAX_LEEWAY)
    }

    /// Whether floods are a large enough part of the load to set the node's latency.
    pub fn is_flooded(&self, now: Time) -> bool {
        self.floods.is_present(now) && self.excess > SMALL_COST.into() && !self.are_floods_minor
    }

    /// Whether some volume's gateway has lately said that it floods.
    pub fn has_floods(&self, now: Time) -> bool {
        self.floods.is_present(now)
    }

    /// Whether quiet volumes are the lesser part of the load.
    pub fn is_mostly_floods(&self, now: Time) -> bool {
        self.floods.is_present(now) && 2.0 * self.quiet_use < self.steady + self.excess
    }

    /// Whether repair has had less than `part` of what floods have.
    pub fn repair_is_owed(&mut self, now: Time, part: f64) -> bool {
        self.review(now);
        self.repair < part * self.excess
    }

    pub fn next_review(&self) -> Time {
        self.reviewed + REVIEW_EVERY
    }

    /// The part of the floods' room that belongs to one of this weight.
    pub fn part_for(&self, weight: f64) -> f64 {
        weight / self.floods.weight.max(weight)
    }

    pub fn has_tenants(&self, now: Time) -> bool {
        self.quiet.is_present(now) || self.floods.is_present(now)
    }

    pub fn has_quiet_tenants(&self, now: Time) -> bool {
        self.quiet.is_present(now)
    }

    /// Lets old use fade, and counts the parties afresh, since volumes move between them.
    pub fn review(&mut self, now: Time) {
        if now < self.next_review() {
            return;
        }
        let kept = share::remembered(now - std::mem::replace(&mut self.reviewed, now));
        for used in [&mut self.steady, &mut self.excess, &mut self.repair, &mut self.quiet_use] {
            *used *= kept;
        }
        self.volumes.retain(|_, volume| now - volume.seen < PRESENCE);
        (self.quiet, self.floods) = Default::default();
        for volume in self.volumes.values_mut() {
            volume.local_rank *= kept;
            if volume.is_quiet { &mut self.quiet } else { &mut self.floods }.note(volume, now);
        }
        let owed = if self.floods.is_present(now) { self.leeway_owed(now) } else { 1.0 };
        let has_quiet = self.quiet.is_present(now);
        let rise = if std::mem::take(&mut self.has_held) { LEEWAY_RISE } else { 1.0 };
        let leeway = if has_quiet { owed.min((1.0 + self.extra_leeway) * rise) } else { owed };
        (self.extra_leeway, self.are_floods_minor) =
            (leeway - 1.0, has_quiet && owed >= MAX_LEEWAY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Volumes of one class that each ask this much of the node in a millisecond, and as much of eight others.
    #[derive(Clone, Copy)]
    struct Crowd(Class, u32, u32);

    fn run(shares: &mut Shares, from_ms: u64, crowds: &[Crowd]) -> Time {
        let mut now = Time(0);
        for millis in from_ms..from_ms + 500 {
            now = Time(0) + Duration::from_millis(millis);
            for (crowd, &Crowd(class, volumes, cost)) in (0..).zip(crowds) {
                for volume in 0..volumes {
                    let demand = Demand {
                        class,
                        used: (9 * 50 * cost).try_into().unwrap(),
                        ..Demand::default()
                    };
                    shares.arrive(now, VolumeId((100 * crowd + volume).into()), demand, cost);
                    shares.charge(class, cost);
                }
            }
            shares.note_held();
        }
        now
    }

    fn leeway(crowds: &[Crowd]) -> Option<f64> {
        let mut shares = Shares::default();
        let now = run(&mut shares, 0, crowds);
        shares.leeway(now)
    }

    #[test]
    fn floods_that_outweigh_the_quiet_get_no_leeway() {
        assert_eq!(leeway(&[Crowd(Class::Quiet, 16, 1), Crowd(Class::Excess, 4, 20)]), Some(1.0));
    }

    #[test]
    fn floods_alone_are_not_held_back() {
        assert_eq!(leeway(&[Crowd(Class::Excess, 4, 20), Crowd(Class::Usual, 1, 5)]), None);
    }

    #[test]
    fn nor_are_the_equals_of_a_quiet_volume_however_many() {
        assert_eq!(leeway(&[Crowd(Class::Quiet, 1, 20), Crowd(Class::Excess, 15, 20)]), None);
    }

    #[test]
    fn one_busy_quiet_volume_does_not_set_floods_free() {
        let [busy, modest] = [Crowd(Class::Quiet, 1, 20), Crowd(Class::Quiet, 16, 1)];
        assert_eq!(leeway(&[busy, modest, Crowd(Class::Excess, 8, 20)]), Some(1.0));
    }

    #[test]
    fn nor_is_a_small_part_of_the_load() {
        assert_eq!(leeway(&[Crowd(Class::Quiet, 80, 1), Crowd(Class::Excess, 1, 20)]), None);
    }

    #[test]
    fn leeway_grows_as_floods_come_down_to_the_level_of_the_rest() {
        let at =
            |cost| leeway(&[Crowd(Class::Quiet, 1, 10), Crowd(Class::Excess, 8, cost)]).unwrap();
        assert!(at(18) < at(16) && at(16) < at(14));
    }

    #[test]
    fn an_equal_that_turns_quiet_does_not_hold_the_others_back_for_a_moment() {
        let mut shares = Shares::default();
        let now = run(&mut shares, 0, &[Crowd(Class::Excess, 16, 20)]) + REVIEW_EVERY;
        shares.arrive(now, VolumeId(0), Demand { used: 9 * 50 * 20, ..Demand::default() }, 20);
        assert_eq!(shares.leeway(now), None);
    }

    #[test]
    fn a_quiet_tenant_that_comes_to_a_flood_is_given_way_to_at_once() {
        let mut shares = Shares::default();
        let now = run(&mut shares, 0, &[Crowd(Class::Excess, 4, 20)]) + REVIEW_EVERY;
        shares.arrive(now, VolumeId(99), Demand { used: 6, ..Demand::default() }, 3);
        assert_eq!(shares.leeway(now), Some(1.0));
    }
}
