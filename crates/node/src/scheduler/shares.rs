//! Who is using this node, and so how far floods may be held back.
//!
//! Floods give way to quiet volumes, but max-min fairness sets the limit: they are never held below
//! the quiet ones, either together or one against one. So latency that floods do not cause cannot
//! starve them, and a busy tenant that was taken for a flood works off its backlog.

use std::time::Duration;

use ballast_map::{Time, VolumeId};
use ballast_wire::share::{self, Class, Demand, SMALL_COST};
use rustc_hash::FxHashMap;

const REVIEW_EVERY: Duration = Duration::from_millis(10);
/// How long one request shows that its tenant is there.
const PRESENCE: Duration = Duration::from_secs(1);
/// A flood is held back freely only while it gets this many times what any quiet volume does.
const MARGIN: f64 = 1.75;
/// Floods that are owed this much leeway are not held back at all.
const MAX_LEEWAY: f64 = 64.0;
/// How many times as great leeway may become at each review.
const LEEWAY_RISE: f64 = 1.5;

/// Use is in the units of [`share::cost`], each part as far as it is [`share::remembered`].
#[derive(Default)]
pub(super) struct Shares {
    volumes: FxHashMap<VolumeId, Volume>,
    reviewed: Time,
    /// What has been used here by requests that are never held, by excess and by repair.
    steady: f64,
    excess: f64,
    repair: f64,
    quiet: Party,
    floods: Party,
    /// What floods have beyond a leeway of one.
    extra_leeway: f64,
    /// Since the last review.
    has_held: bool,
}

/// As of its last request.
struct Volume {
    seen: Time,
    is_quiet: bool,
    weight: f64,
    /// Its use of the whole cluster, for its weight.
    rank: f64,
}

/// The quiet volumes, or the others.
#[derive(Default)]
struct Party {
    weight: f64,
    top_rank: f64,
    seen: Option<Time>,
}

impl Party {
    fn note(&mut self, volume: &Volume, now: Time) {
        self.top_rank = self.top_rank.max(volume.rank * share::remembered(now - volume.seen));
        self.seen = self.seen.max(Some(volume.seen));
    }

    fn is_present(&self, now: Time) -> bool {
        self.seen.is_some_and(|then| now - then < PRESENCE)
    }
}

impl Shares {
    /// A request has come.
    pub fn arrive(&mut self, now: Time, id: VolumeId, demand: Demand) {
        self.review(now);
        let (is_quiet, weight) = (demand.class == Class::Quiet, demand.weight.get().into());
        let volume = Volume { seen: now, is_quiet, weight, rank: demand.rank() };
        if is_quiet { &mut self.quiet } else { &mut self.floods }.note(&volume, now);
        self.volumes.insert(id, volume);
    }

    /// A request has started.
    pub fn charge(&mut self, class: Class, cost: u32) {
        *if class == Class::Excess { &mut self.excess } else { &mut self.steady } +=
            f64::from(cost);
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

    fn leeway_owed(&self) -> f64 {
        let together = libm::pow(self.steady / self.excess.max(1.0), 4.0);
        let singly = libm::pow(MARGIN * self.quiet.top_rank / self.floods.top_rank.max(1e-3), 12.0);
        together.max(singly).clamp(1.0, MAX_LEEWAY)
    }

    /// Whether floods are a large enough part of the load to set the node's latency.
    pub fn is_flooded(&self, now: Time) -> bool {
        self.floods.is_present(now)
            && self.excess > SMALL_COST.into()
            && self.leeway_owed() < MAX_LEEWAY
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
        for used in [&mut self.steady, &mut self.excess, &mut self.repair] {
            *used *= kept;
        }
        self.volumes.retain(|_, volume| now - volume.seen < PRESENCE);
        (self.quiet, self.floods) = Default::default();
        for volume in self.volumes.values() {
            let party = if volume.is_quiet { &mut self.quiet } else { &mut self.floods };
            party.note(volume, now);
            party.weight += volume.weight;
        }
        let rise = if std::mem::take(&mut self.has_held) { LEEWAY_RISE } else { 1.0 };
        let owed = if self.floods.is_present(now) { self.leeway_owed() } else { 1.0 };
        self.extra_leeway = owed.min((1.0 + self.extra_leeway) * rise) - 1.0;
    }
}
