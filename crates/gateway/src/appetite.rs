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
