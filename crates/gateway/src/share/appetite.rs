//! Tells a flood from a tenant that is merely busy.
//!
//! A flood's backlog *stands*: whatever is answered is replaced at once, so it stays at one ceiling,
//! which is the depth of its guest's queue. A tenant that sends at its own pace has a backlog that
//! wanders, however busy it is and however slow the cluster, and one that grows if it is held back.
//!
//! A long stall fills every guest's queue, and a tenant that was then held below its load would look like a
//! flood for ever. So a volume may always send twice what it usually does, and only the rest is excess.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::share::{self, Class, SMALL_COST};

/// A backlog is judged over this long.
const WINDOW: Duration = Duration::from_millis(20);
/// It stands once so many windows running have had the same peak as the one before,
const EVEN_WINDOWS: u8 = 2;
/// and a mean of this part of it. It goes on standing down to half of that.
const EVENNESS: f64 = 2.0 / 3.0;
/// Peaks are the same if they differ by no more than one command, and one in this many.
const PEAK_TOLERANCE: u32 = 32;
/// A backlog that costs no more than this never stands: its tenant waits for each answer.
const SHALLOW: f64 = 2.0 * SMALL_COST as f64;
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
    commands: u32,
    changed: Time,
    window: Window,
    /// In commands: the last window's peak, or the one at which the backlog stands.
    ceiling: u32,
    even_windows: u8,
    /// What the last window sent and how long it was, unless it proves to have begun a flood.
    unconfirmed: (f64, Duration),
    /// For each second, while the backlog did not stand.
    usual: f64,
    allowance: f64,
}

#[derive(Default)]
struct Window {
    began: Time,
    /// The commands times the seconds for which they were outstanding.
    area: f64,
    peak: u32,
    sent: f64,
}

impl Appetite {
    /// A command begins. Returns whether it is excess, as one that `is_large` always is.
    pub fn begin(&mut self, now: Time, cost: u32, is_large: bool) -> bool {
        let cost = f64::from(cost);
        self.advance(now);
        self.backlog += cost;
        self.commands += 1;
        self.window.peak = self.window.peak.max(self.commands);
        self.window.sent += if is_large { 0.0 } else { cost };
        let is_covered = cost <= self.allowance;
        if is_large || self.is_flooding() && !is_covered {
            return true;
        }
        self.allowance = (self.allowance - cost).max(0.0);
        false
    }

    /// A command has finished.
    pub fn end(&mut self, now: Time, cost: u32) {
        self.advance(now);
        self.backlog -= f64::from(cost);
        self.commands -= 1;
    }

    /// The class of the volume's requests that are not excess.
    pub fn class(&self) -> Class {
        if self.is_flooding() { Class::Usual } else { Class::Quiet }
    }

    /// Whether the backlog stood in the last window.
    pub fn is_standing(&self) -> bool {
        self.even_windows == EVEN_WINDOWS
    }

    fn is_flooding(&self) -> bool {
        self.is_standing() || self.backlog > VAST
    }

    fn advance(&mut self, now: Time) {
        let elapsed = (now - std::mem::replace(&mut self.changed, now)).as_secs_f64();
        let rate = HEADROOM * self.usual;
        self.allowance = (self.allowance + rate * elapsed).min(rate * BURST.as_secs_f64());
        self.window.area += f64::from(self.commands) * elapsed;
        if now - self.window.began >= WINDOW {
            self.judge(now);
        }
    }

    fn judge(&mut self, now: Time) {
        let next = Window { began: now, peak: self.commands, ..Window::default() };
        let Window { began, area, peak, sent } = std::mem::replace(&mut self.window, next);
        let (mean, tolerance) = (area / (now - began).as_secs_f64(), 1 + peak / PEAK_TOLERANCE);
        let ceiling = f64::from(self.ceiling);
        if self.is_standing()
            && peak <= self.ceiling + tolerance
            && mean >= ceiling * EVENNESS / 2.0
        {
            return;
        }
        let is_deep = self.backlog * f64::from(peak) > SHALLOW * f64::from(self.commands);
        let is_even =
            peak.abs_diff(self.ceiling) <= tolerance && mean >= EVENNESS * f64::from(peak);
        self.ceiling = peak;
        if is_deep && is_even && !self.is_standing() {
            (self.even_windows, self.unconfirmed) = (self.even_windows + 1, Default::default());
        } else {
            self.even_windows = 0;
            let (sent, length) = std::mem::replace(&mut self.unconfirmed, (sent, now - began));
            self.usual = (self.usual + sent / MEMORY.as_secs_f64()) * share::fading(length, MEMORY);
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
        rig.run(90, |_| (10, 10));
        assert_eq!(rig.run(1000, |_| (10, 10)), 10_000);
        assert_eq!(rig.appetite.class(), Class::Usual);
    }

    #[test]
    fn one_that_comes_and_goes_is_not() {
        let mut rig = Rig::default();
        assert_eq!(rig.run_busily(2000), 0);
        assert_eq!(rig.appetite.class(), Class::Quiet);
    }

    /// With 50 ms for each answer, its backlog is deep and nearly even from its first moment.
    #[test]
    fn a_busy_tenant_that_starts_on_a_slow_cluster_soon_has_no_excess() {
        let arrivals = |step: u32| step.wrapping_mul(step).wrapping_mul(2_654_435_761) >> 30;
        let mut rig = Rig::default();
        let each = |step: u32| (step.checked_sub(50).map_or(0, arrivals), arrivals(step));
        rig.run(2000, each);
        assert_eq!(rig.run(3000, |step| each(2000 + step)), 0);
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
