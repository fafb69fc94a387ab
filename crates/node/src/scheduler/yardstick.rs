//! What tenants' latency is held against while a repair runs.
//!
//! That is their p99 from before the repair. But a repair outlasts the load at which it began. So their p99
//! is also taken whenever repair has its least share, and the lower of the two counts. When the load
//! has fallen, repair is held to that share until the p99 has been taken afresh.

use std::time::Duration;

use ballast_map::Time;

use super::tail::Tail;

/// How many times their usual p99 quiet tenants may take during repair. The promise is 2.
const LIMIT: f64 = 1.6;
/// If they take this many times as long beside its least share, repair cannot help them, and may add a little.
const HOPELESS: f64 = 3.0;
const LIMIT_WHEN_HOPELESS: f64 = 1.1;
/// A p99 says nothing of a load that is below this part of the one at which it was taken.
const FALLEN: f64 = 2.0 / 3.0;
/// The load is averaged over at least so many requests, and so long.
const SPELL: (u32, Duration) = (200, Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Yardstick {
    at_least_share: Tail,
    is_outdated: bool,
    /// Tenants' work for each second, when their p99 was taken.
    load: f64,
    spell: Spell,
}

/// How much repair there is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Repair {
    Absent,
    AtLeastShare,
    Faster,
}

#[derive(Default)]
struct Spell {
    began: Time,
    requests: u32,
    work: f64,
}

impl Yardstick {
    /// Tenants' p99 without repair, which was `before` when the repair began.
    pub fn usual(&self, before: Duration) -> Duration {
        self.at_least_share.own().map_or(before, |it| it.min(before))
    }

    /// Beyond this a request is late.
    pub fn limit(&self, before: Duration) -> Duration {
        match self.at_least_share.own() {
            Some(p99) if p99 > before.mul_f64(HOPELESS) => p99.mul_f64(LIMIT_WHEN_HOPELESS),
            _ => self.usual(before).mul_f64(LIMIT),
        }
    }

    /// Whether repair must keep to its least share, so that the p99 can be taken.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated && self.at_least_share.own().is_none()
    }

    /// A tenant has given the disk work of this cost.
    pub fn note_work(&mut self, cost: u32) {
        self.spell.work += f64::from(cost);
    }

    /// A quiet tenant has been answered.
    pub fn note_request(&mut self, now: Time, repair: Repair) {
        self.spell.requests += 1;
        if self.spell.requests < SPELL.0 || now - self.spell.began < SPELL.1 {
            return;
        }
        let load = self.spell.work / (now - self.spell.began).as_secs_f64();
        if repair == Repair::Absent || load < FALLEN * self.load {
            *self = Self { is_outdated: repair != Repair::Absent, load, ..Self::default() };
        } else if repair == Repair::AtLeastShare {
            self.load = self.load.max(load);
        }
        self.spell = Spell { began: now, ..Spell::default() };
    }

    /// A request has taken `latency` while repair had its least share.
    pub fn add(&mut self, now: Time, latency: Duration) {
        self.at_least_share.add(now, latency);
    }
}
