//! How much work may be under way at once: enough to keep a resource busy, and no more.
//!
//! The law is that of FAST TCP, as PARDA applies it to storage (Gulati and others, FAST 2009). The
//! window moves towards `size * target / latency + reserve`. So it rests where latency is a little
//! over the target, and windows that share one resource come to equal sizes.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_map::Time;

/// How far the window moves towards its aim in one round trip.
const GAIN: f64 = 0.25;
/// A window that has held nothing back for this long is not the cause of any queue.
const BINDS_FOR: Duration = Duration::from_millis(100);
/// One that has let nothing through for this long starts afresh, since what it guards may have changed.
const RESTART_AFTER: Duration = Duration::from_secs(1);

/// Names one piece of work in a [`Window`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Slot {
    number: u64,
    /// Whether it filled the window, so that its latency shows what this size costs.
    is_full: bool,
}

/// Sizes and costs are in the units of [`ballast_wire::share::cost`].
pub(super) struct Window {
    size: f64,
    first_size: f64,
    /// The least size, and what the window may keep queued beyond the target.
    reserve: f64,
    max_size: f64,
    in_flight: u32,
    /// The cost of each piece of work, and when it counts as late. The first is slot `first`.
    slots: VecDeque<(u32, Time)>,
    first: u64,
    /// Finished work that counts for a while longer, and until when.
    cooling: VecDeque<(u32, Time)>,
    last_bound: Option<Time>,
    last_start: Option<Time>,
}

impl Window {
    /// The least of `sizes` is also the reserve.
    pub fn new(size: f64, sizes: RangeInclusive<f64>) -> Self {
        let (slots, cooling, last_bound, last_start) = Default::default();
        let (reserve, max_size) = sizes.into_inner();
        Self {
            size,
            first_size: size,
            reserve,
            max_size,
            in_flight: 0,
            slots,
            first: 0,
            cooling,
            last_bound,
            last_start,
        }
    }

    pub fn size(&self) -> f64 {
        self.size
    }

    /// What is under way. Work that is late no longer counts, or a stall would shut out the rest.
    pub fn in_flight(&mut self, now: Time) -> f64 {
        while let Some((cost, _)) = self.slots.pop_front_if(|it| it.0 == 0 || it.1 <= now) {
            self.in_flight -= cost;
            self.first += 1;
        }
        while let Some((cost, _)) = self.cooling.pop_front_if(|it| it.1 <= now) {
            self.in_flight -= cost;
        }
        self.in_flight.into()
    }

    /// Whether more may start. If not, the window is noted to be binding.
    pub fn has_room(&mut self, now: Time) -> bool {
        let has_room = self.in_flight(now) < self.size;
        if !has_room {
            self.last_bound = Some(now);
        }
        has_room
    }

    /// When room will next appear, if nothing finishes.
    pub fn next_room(&self) -> Time {
        let fronts = [self.slots.front(), self.cooling.front()];
        fronts.into_iter().flatten().map(|(_, until)| *until).min().unwrap_or(Time::NEVER)
    }

    /// Work has started, which is late after `patience`.
    pub fn start(&mut self, now: Time, cost: u32, patience: Duration) -> Slot {
        if self.last_start.replace(now).is_some_and(|then| now - then > RESTART_AFTER) {
            self.size = self.size.min(self.first_size);
        }
        self.in_flight += cost;
        self.slots.push_back((cost, now + patience));
        let number = self.first + self.slots.len() as u64 - 1;
        Slot { number, is_full: f64::from(self.in_flight) >= self.size }
    }

    /// The work has finished, and its room is free from `free_at`.
    pub fn finish(&mut self, now: Time, slot: Slot, free_at: Time) {
        let index =
            slot.number.checked_sub(self.first).and_then(|index| usize::try_from(index).ok());
        let Some((cost, _)) = index.and_then(|index| self.slots.get_mut(index)) else { return };
        let cost = std::mem::take(cost);
        if free_at > now {
            self.cooling.push_back((cost, free_at));
        } else {
            self.in_flight -= cost;
        }
    }

    /// Learns from finished work. A size that has not been tried does not grow.
    pub fn adjust(&mut self, slot: Slot, cost: u32, latency: Duration, target: Duration) {
        let headroom = (target.div_duration_f64(latency) - 1.0).min(1.0);
        let step = GAIN * f64::from(cost).min(self.size) * (headroom + self.reserve / self.size);
        if step < 0.0 || slot.is_full {
            self.size = (self.size + step).clamp(self.reserve, self.max_size);
        }
    }

    /// Whether it holds work back though it is at its least, and so has done all that it can.
    pub fn is_exhausted(&self, now: Time) -> bool {
        self.is_binding(now) && self.size <= 1.5 * self.reserve
    }

    /// Whether it has lately let work through.
    pub fn was_used(&self, now: Time) -> bool {
        self.last_start.is_some_and(|then| now - then < BINDS_FOR)
    }

    /// Whether it has lately held work back.
    pub fn is_binding(&self, now: Time) -> bool {
        self.last_bound.is_some_and(|then| now - then < BINDS_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Keeps the window full against a resource that takes 1 ms, and 10 µs for each unit in flight.
    fn size_at_rest(target: Duration) -> f64 {
        let (mut window, mut slots) = (Window::new(8.0, 2.0..=4096.0), VecDeque::new());
        for _ in 0..20_000 {
            while window.has_room(Time(0)) {
                slots.push_back(window.start(Time(0), 1, MS));
            }
            let latency = MS + MS.mul_f64(window.in_flight(Time(0)) / 100.0);
            let slot = slots.pop_front().unwrap();
            window.adjust(slot, 1, latency, target);
            window.finish(Time(0), slot, Time(0));
        }
        window.size()
    }

    #[test]
    fn it_rests_where_latency_is_a_little_over_the_target() {
        assert!((50.0..60.0).contains(&size_at_rest(MS * 3 / 2)));
        assert!(size_at_rest(MS / 10) < 3.0);
    }

    #[test]
    fn a_size_that_is_never_filled_does_not_grow() {
        let mut window = Window::new(8.0, 2.0..=4096.0);
        for _ in 0..100 {
            let slot = window.start(Time(0), 3, MS);
            window.adjust(slot, 3, MS / 10, MS);
            window.finish(Time(0), slot, Time(0));
        }
        assert!(window.size() <= 8.0);
    }

    #[test]
    fn work_that_is_late_makes_room_once_and_only_once() {
        let mut window = Window::new(8.0, 2.0..=8.0);
        let stalled = window.start(Time(0), 8, MS);
        assert!(!window.has_room(Time(0)));
        let later = window.next_room();
        assert!(window.has_room(later));
        window.start(later, 8, MS);
        window.finish(later, stalled, later);
        assert!(!window.has_room(later));
    }
}
