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
/// Work in a longer gap between quiet tenants' requests has no bearing on their p99.
const MAX_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Yardstick {
    at_least_share: Tail,
    is_outdated: bool,
    /// Tenants' work for each second, when their p99 was taken.
    load: f64,
    spell: Spell,
    last_request: Time,
    work_since_request: f64,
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
    time: Duration,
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
        self.work_since_request += f64::from(cost);
    }

    /// A quiet tenant has been answered.
    pub fn note_request(&mut self, now: Time, repair: Repair) {
        let gap = now - std::mem::replace(&mut self.last_request, now);
        let work = std::mem::take(&mut self.work_since_request);
        if gap > MAX_GAP {
            return;
        }
        self.spell.requests += 1;
        self.spell.time += gap;
        self.spell.work += work;
        if self.spell.requests < SPELL.0 || self.spell.time < SPELL.1 {
            return;
        }
        let Spell { time, work, .. } = std::mem::take(&mut self.spell);
        let load = work / time.as_secs_f64();
        if repair == Repair::Absent || load < FALLEN * self.load {
            (self.is_outdated, self.load) = (repair != Repair::Absent, load);
            self.at_least_share = Tail::default();
        } else if repair == Repair::AtLeastShare {
            self.load = self.load.max(load);
        }
    }

    /// A request has taken `latency` while repair had its least share.
    pub fn add(&mut self, now: Time, latency: Duration) {
        self.at_least_share.add(now, latency);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Quiet tenants make 25 requests a second, for ten seconds from `from`.
    fn serve(yardstick: &mut Yardstick, from: u64, cost: u32, repair: Repair) {
        for request in 0..250 {
            yardstick.note_work(cost);
            let now = Time(0) + Duration::from_millis(1000 * from + 40 * request);
            yardstick.note_request(now, repair);
        }
    }

    #[test]
    fn the_end_of_work_that_no_quiet_tenant_met_is_no_fall_in_their_load() {
        let mut yardstick = Yardstick::default();
        yardstick.note_work(100_000);
        serve(&mut yardstick, 30, 6, Repair::Absent);
        serve(&mut yardstick, 40, 6, Repair::Faster);
        assert!(!yardstick.is_outdated());
        serve(&mut yardstick, 50, 3, Repair::Faster);
        serve(&mut yardstick, 60, 3, Repair::Faster);
        assert!(yardstick.is_outdated());
    }
}
