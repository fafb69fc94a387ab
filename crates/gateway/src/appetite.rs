//! Tells a flood from a tenant that is merely busy.
//!
//! A flood's backlog *stands*: whatever is answered is replaced at once. An ordinary tenant's comes and
//! goes, however busy it is. This is CoDel's test for a bad queue (Nichols and Jacobson, 2012).
//!
//! A stall makes every backlog stand, and a tenant that was then held below its load would look like a
//! flood for ever. So a volume may always send twice what it usually does, and only the rest is excess.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::share::{self, Class, SMALL_COST};

/// A backlog is judged over this long.
const WINDOW: Duration = Duration::from_millis(32);
/// It stands if its mean is this part of its peak, and goes on standing down to half of that.
const EVENNESS: f64 = 2.0 / 3.0;
/// One that is no deeper than this never stands: its tenant waits for each answer.
const SHALLOW: f64 = 2.0 * SMALL_COST as f64;
/// Peaks beyond this, 64 small requests, do not count, so a backlog that stays near it always stands.
const DEEP: f64 = 192.0;
/// One that is deeper than this, 3 MiB, is a flood's at once. Few hiccups leave so much.
const VAST: f64 = 768.0;
/// A volume's usual rate is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(500);
/// How many times its usual rate is never excess.
const HEADROOM: f64 = 2.0;
/// For how long that allowance may be saved up.
const BURST: Duration = Duration::from_millis(100);

/// What one volume asks for. Amounts are in the units of [`share::cost`].
#[derive(Default)]
pub struct Appetite {
    /// The commands that have passed the volume's limits and are not finished.
    backlog: f64,
    changed: Time,
    window: Window,
    is_standing: bool,
    /// What the last window would teach, unless it proves to have been the start of a flood.
    last_sent: f64,
    /// For each second, while the backlog did not stand.
    usual: f64,
    allowance: f64,
}

#[derive(Default)]
struct Window {
    began: Time,
    /// The backlog times the seconds for which it lasted.
    area: f64,
    peak: f64,
    sent: f64,
}

impl Appetite {
    /// A command begins. Returns whether it is excess, as one that `is_large` always is.
    pub fn begin(&mut self, now: Time, cost: u32, is_large: bool) -> bool {
        let cost = f64::from(cost);
        self.advance(now);
        self.backlog += cost;
        self.window.peak = self.window.peak.max(self.backlog);
        let is_covered = cost <= self.allowance;
        if is_large || self.is_flooding() && !is_covered {
            return true;
        }
        self.allowance = (self.allowance - cost).max(0.0);
        self.window.sent += cost;
        false
    }

    /// A command has finished.
    pub fn end(&mut self, now: Time, cost: u32) {
        self.advance(now);
        self.backlog -= f64::from(cost);
    }

    /// The class of the volume's requests that are not excess.
    pub fn class(&self) -> Class {
        if self.is_flooding() { Class::Usual } else { Class::Quiet }
    }

    /// Whether the backlog stood in the last window.
    pub fn is_standing(&self) -> bool {
        self.is_standing
    }

    fn is_flooding(&self) -> bool {
        self.is_standing || self.backlog > VAST
    }

    fn advance(&mut self, now: Time) {
        let elapsed = (now - std::mem::replace(&mut self.changed, now)).as_secs_f64();
        let rate = HEADROOM * self.usual;
        self.allowance = (self.allowance + rate * elapsed).min(rate * BURST.as_secs_f64());
        self.window.area += self.backlog * elapsed;
        if now - self.window.began >= WINDOW {
            self.judge(now);
        }
    }

    fn judge(&mut self, now: Time) {
        let next = Window { began: now, peak: self.backlog, ..Window::default() };
        let Window { began, area, peak, sent } = std::mem::replace(&mut self.window, next);
        let (mean, evenness) = (
            area / (now - began).as_secs_f64(),
            if self.is_standing { EVENNESS / 2.0 } else { EVENNESS },
        );
        self.is_standing = mean > SHALLOW && mean >= evenness * peak.min(DEEP);
        if self.is_standing {
            self.last_sent = 0.0;
        } else {
            let sent = std::mem::replace(&mut self.last_sent, sent);
            self.usual =
                (self.usual + sent / MEMORY.as_secs_f64()) * share::fading(now - began, MEMORY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const COST: u32 = 3;

    #[derive(Default)]
    struct Rig {
        appetite: Appetite,
        now: Time,
        outstanding: u32,
    }

    impl Rig {
        /// Each millisecond so many commands are answered, and so many begin. Returns how many were excess.
        fn run(&mut self, millis: u32, mut each: impl FnMut(u32) -> (u32, u32)) -> u32 {
            let mut excess = 0;
            for step in 0..millis {
                self.now = self.now + MS;
                let (answered, begun) = each(step);
                for _ in 0..answered.min(self.outstanding) {
                    self.appetite.end(self.now, COST);
                    self.outstanding -= 1;
                }
                for _ in 0..begun {
                    excess += u32::from(self.appetite.begin(self.now, COST, false));
                    self.outstanding += 1;
                }
            }
            excess
        }

        /// Ten commands a millisecond, in a backlog that comes and goes.
        fn run_busily(&mut self, millis: u32) -> u32 {
            self.run(millis, |step| (if step % 4 == 0 { u32::MAX } else { 0 }, 10))
        }
    }

    #[test]
    fn a_backlog_that_stands_is_a_flood_and_its_first_moments_earn_it_nothing() {
        let mut rig = Rig::default();
        rig.run(1, |_| (0, 32));
        rig.run(70, |_| (10, 10));
        assert_eq!(rig.run(1000, |_| (10, 10)), 10_000);
        assert_eq!(rig.appetite.class(), Class::Usual);
    }

    #[test]
    fn one_that_comes_and_goes_is_not() {
        let mut rig = Rig::default();
        assert_eq!(rig.run_busily(2000), 0);
        assert_eq!(rig.appetite.class(), Class::Quiet);
    }

    #[test]
    fn nor_is_a_guest_that_waits_for_each_answer() {
        assert_eq!(Rig::default().run(1000, |_| (2, 2)), 0);
    }

    #[test]
    fn a_stall_never_makes_excess_of_a_tenants_usual_load() {
        let mut rig = Rig::default();
        rig.run_busily(2000);
        assert_eq!(rig.run(5000, |_| (0, 10)), 0);
        assert_eq!(rig.appetite.class(), Class::Usual);
    }

    #[test]
    fn a_tenant_that_turns_to_flooding_keeps_twice_its_usual_load() {
        let mut rig = Rig::default();
        rig.run_busily(2000);
        rig.run(500, |step| (if step < 3 { 0 } else { 50 }, 50));
        let unheld = 50_000 - rig.run(1000, |_| (50, 50));
        assert!((18_000..23_000).contains(&unheld), "{unheld}");
    }

    #[test]
    fn a_vast_backlog_is_a_flood_at_once() {
        assert_eq!(Rig::default().run(1, |_| (0, 300)), 300 - 256);
    }
}
