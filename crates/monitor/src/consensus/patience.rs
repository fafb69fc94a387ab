//! How long a follower waits for a silent leader.
//!
//! Where monitors have always been on time, a short silence means that the leader has stopped. Where
//! they have not, it may mean nothing. So every hiccup that has passed by itself makes the follower more
//! patient for a while, whether it was the leader's or its own.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{MonitorId, Time};

use super::{ELECTION_TICKS, TICK};

/// On calm machines, in ticks. A leader sends a heartbeat in each.
const LEAST: usize = 6;
/// A hiccup adds so many times its length.
const FACTOR: u32 = 4;
/// One tick of that is forgotten in so long.
const FORGET_EVERY: Duration = Duration::from_secs(6);
/// A leader that was silent for this long had no hiccup, and was rightly replaced.
const OUTAGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Patience {
    /// When every hiccup will have been forgotten.
    calm_at: Time,
    /// The monitors whose last message was a leader's, and when it came.
    leaders: BTreeMap<MonitorId, Time>,
}

impl Patience {
    pub fn hear(&mut self, now: Time, from: MonitorId, is_leading: bool) {
        let silence = self.leaders.remove(&from).map_or(Duration::ZERO, |last| now - last);
        if silence < OUTAGE {
            self.note_hiccup(now, silence.saturating_sub(TICK));
        }
        self.leaders.extend(is_leading.then_some((from, now)));
    }

    pub fn note_hiccup(&mut self, now: Time, length: Duration) {
        let ticks = (length * FACTOR).div_duration_f64(TICK).clamped::<usize>();
        let ticks = ticks.min(ELECTION_TICKS).exact::<u32>();
        self.calm_at = self.calm_at.max(now + FORGET_EVERY * ticks);
    }

    pub fn ticks(&self, now: Time) -> usize {
        let added = (self.calm_at - now).div_duration_f64(FORGET_EVERY).clamped::<usize>();
        (LEAST + added).min(ELECTION_TICKS)
    }
}
