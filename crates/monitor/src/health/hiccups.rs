//! How long a healthy disk is slow for, now and then, in this cluster.
//!
//! For its first tenth of a second a hiccup is just like the onset of a sickness, and the peers need
//! not have one at the same time. What tells them apart is the past: where other disks have had such
//! spells and recovered, a verdict waits longer. A cluster that has had none loses nothing.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::Histogram;

use super::series::{Fading, PLAINLY_SLOW, Reading};

const MEMORY: Duration = Duration::from_secs(300);
/// A longer spell was a sickness.
const LONGEST: Duration = Duration::from_secs(1);

/// How long the peers are given to say that they were slow too.
const HEARING: Duration = Duration::from_millis(300);

/// Of one kind of operation on one disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hiccups {
    /// The plainly slow waits since the last prompt ones.
    spell: Duration,
    /// One that has just ended, and when.
    ended: Option<(Duration, Time)>,
    /// The longest that this disk had by itself, in seconds.
    longest: Fading,
}

impl Hiccups {
    pub fn record(&mut self, now: Time, waits: &Histogram, reading: Reading) {
        let slow = PLAINLY_SLOW.max(reading.bar);
        for (wait, count) in waits.buckets().filter(|(wait, _)| *wait > slow.max(reading.excused)) {
            self.spell = LONGEST.min(self.spell + wait * count.min(100) as u32);
        }
        if waits.count() > 0 && waits.quantile(0.5) < slow {
            let spell = Some(std::mem::take(&mut self.spell));
            let spell = spell.filter(|spell| !spell.is_zero() && *spell < LONGEST);
            self.ended = self.ended.max(spell.map(|spell| (spell, now)));
        }
    }

    /// Trouble that `is_shared` convicts nobody anyway, and must not slow the next true verdict.
    pub fn review(&mut self, now: Time, is_shared: bool) {
        let heard = self.ended.take_if(|(_, at)| is_shared || now - *at >= HEARING);
        if let Some((spell, _)) = heard.filter(|_| !is_shared) {
            self.longest.add(now, MEMORY, spell.saturating_sub(self.longest(now)).as_secs_f64());
        }
    }

    pub fn longest(&self, now: Time) -> Duration {
        Duration::from_secs_f64(self.longest.get(now, MEMORY))
    }
}

/// The second longest of the disks' `hiccups`, since one disk alone may be sickening.
pub fn usual(hiccups: impl Iterator<Item = Duration>) -> Duration {
    let two_longest = hiccups.fold([Duration::ZERO; 2], |[first, second], next| {
        [first.max(next), second.max(first.min(next))]
    });
    two_longest[1]
}
