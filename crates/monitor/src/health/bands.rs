//! Harm by the length of the waits that did it.
//!
//! In one sum, the many short hiccups of a noisy cluster hide a disk that alone stops for a tenth of
//! a second again and again. So long waits are also summed apart, and held only against those of
//! the peers' waits that were of the same kind.

use std::time::Duration;

use super::series::{Totals, fade};

/// Long enough for a stall every few seconds to add up, and short enough to forget a busy spell.
pub const SPAN: Duration = Duration::from_secs(10);
/// Each band holds every wait that is at least this long.
pub const FLOORS: [Duration; 7] = [ms(2), ms(4), ms(8), ms(16), ms(32), ms(64), ms(128)];

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The narrowest band that holds a wait of this length, or else the widest of all.
pub fn band_of(length: Duration) -> usize {
    FLOORS.partition_point(|floor| *floor <= length).saturating_sub(1)
}

#[derive(Clone, Debug, Default)]
pub struct Bands {
    /// All the waits, however short.
    pub waits: f64,
    pub totals: [Totals; FLOORS.len()],
}

impl Bands {
    /// Adds `count` waits of this `length`, each of which weighs `each`.
    pub fn add(&mut self, length: Duration, each: Totals, count: f64) {
        self.waits += count;
        let reached = FLOORS.iter().take_while(|floor| length >= **floor).count();
        self.totals[..reached].iter_mut().for_each(|totals| totals.add(each, count));
    }

    pub fn age(&mut self, by: Duration, span: Duration) {
        let kept = fade(by, span);
        self.waits *= kept;
        for totals in &mut self.totals {
            let old = std::mem::take(totals);
            totals.add(old, kept);
        }
    }
}
