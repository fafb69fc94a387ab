//! How much one volume may have outstanding in the whole cluster.
//!
//! There is no limit until a node with a standing queue names one. The volume obeys the least that it
//! has lately heard, and each answer that names none widens it again. What does not fit waits here.
//!
//! A group may stall, and its pieces would then fill the window for ever. So those that take far
//! longer than the queue explains stop counting.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::share::{Outstanding, Stamp};

/// A piece stops counting after between one and two times so many round trips.
const ROUND_TRIPS: u32 = 2;
/// The least and the most that this may come to.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// The part of its cost by which an answer widens the window.
const GROWTH: f64 = 0.25;
/// A window that is so many times what is outstanding limits nothing, and is forgotten.
const SLACK: f64 = 16.0;

/// Amounts are in the units of [`ballast_wire::share::cost`].
#[derive(Default)]
pub struct Window {
    outstanding: Outstanding,
    size: Option<f64>,
    /// Through the node that has the queue.
    round_trip: Duration,
}

impl Window {
    pub fn outstanding(&self) -> u32 {
        self.outstanding.total()
    }

    /// One piece always fits.
    pub fn has_room(&mut self, now: Time) -> bool {
        self.outstanding.age(now, self.patience());
        self.size.is_none_or(|size| f64::from(self.outstanding()) < size.max(1.0))
    }

    /// When there may be room, if nothing is answered.
    pub fn next_room(&self) -> Time {
        self.outstanding.next_ageing(self.patience())
    }

    /// A piece is being sent.
    pub fn take(&mut self, cost: u32) -> Stamp {
        self.outstanding.add(cost)
    }

    /// The piece is over.
    pub fn release(&mut self, stamp: Stamp, cost: u32) {
        self.outstanding.remove(stamp, cost);
    }

    /// A piece of this `cost` has been answered after `round_trip`, by a node that `allows` so much.
    pub fn hear(&mut self, cost: u32, round_trip: Duration, allows: Option<u32>) {
        let widened = self.size.map(|size| size + f64::from(cost) * GROWTH);
        self.size = match allows.map(f64::from) {
            Some(allows) => {
                self.round_trip = round_trip.max(self.round_trip * 7 / 8);
                Some(widened.map_or(allows, |size| size.min(allows)))
            }
            None => widened.filter(|size| *size < SLACK * f64::from(self.outstanding() + cost)),
        };
    }

    fn patience(&self) -> Duration {
        match self.size {
            Some(_) => (self.round_trip * ROUND_TRIPS).clamp(PATIENCE.0, PATIENCE.1),
            None => PATIENCE.1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn fill(window: &mut Window, now: Time) -> Vec<Stamp> {
        std::iter::from_fn(|| window.has_room(now).then(|| window.take(3))).take(1000).collect()
    }

    #[test]
    fn the_least_word_counts_until_other_answers_widen_it() {
        let mut window = Window::default();
        [30, 12, 60].into_iter().for_each(|allows| window.hear(0, MS, Some(allows)));
        assert_eq!(fill(&mut window, Time(0)).len(), 4);
        (0..1000).for_each(|_| window.hear(3, MS, None));
        assert_eq!(fill(&mut window, Time(0)).len(), 1000);
    }

    #[test]
    fn stalled_pieces_make_room_once_and_only_once() {
        let mut window = Window::default();
        window.hear(3, MS, Some(12));
        let stalled = fill(&mut window, Time(0));
        assert!(fill(&mut window, Time(0) + PATIENCE.0).is_empty());
        let later = window.next_room();
        assert_eq!(fill(&mut window, later).len(), 4);
        stalled.into_iter().for_each(|stamp| window.release(stamp, 3));
        assert!(!window.has_room(later));
    }
}
