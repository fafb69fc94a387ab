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

/// Of one kind of operation on one disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hiccups {
    /// The plainly slow waits since the last prompt ones.
    spell: Duration,
    /// The longest spell that has ended, in seconds.
    longest: Fading,
}

impl Hiccups {
    pub fn record(&mut self, now: Time, waits: &Histogram, reading: Reading) {
        let slow = PLAINLY_SLOW.max(reading.bar);
        for (wait, count) in waits.buckets().filter(|(wait, _)| *wait > slow.max(reading.excused)) {
            self.spell = LONGEST.min(self.spell + wait * count.min(100) as u32);
        }
        if waits.count() > 0 && waits.quantile(0.5) < slow {
            let spell = std::mem::take(&mut self.spell);
            let news = spell.saturating_sub(self.longest(now));
            self.longest.add(now, MEMORY, if spell < LONGEST { news.as_secs_f64() } else { 0.0 });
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
