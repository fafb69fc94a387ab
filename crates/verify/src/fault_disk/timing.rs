//! When a disk answers each operation. Time is an argument, and nothing here does any I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The orders that bear on timing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Latency(Duration),
    Limit(Limit),
    Thin(Spells),
    Slow(Slowness),
    Stall,
    Fail(f64),
    Heal,
}

/// The most that the disk gets through. Zero means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Limit {
    pub bytes_per_second: f64,
    pub operations_per_second: f64,
}

/// Delays that overlap one another, so that they do not build a queue.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Slowness {
    pub read: Duration,
    pub write: Duration,
    pub share: f64,
}

/// How a disk stands still while it finds room for new data, as a thinly provisioned one does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spells {
    pub every_bytes: f64,
    pub length: Duration,
}

/// What the disk is asked to do. A discard is a write of no bytes.
#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Read(usize),
    Write(usize),
    /// Only a stall delays it, so that a durable write pays for a slow disk once.
    Flush,
}

/// Holds answers of type `A` until they are due.
pub struct Timing<A> {
    latency: Duration,
    limit: Limit,
    spells: Option<Spells>,
    /// Written to new places since the last spell.
    new_bytes: f64,
    slowness: Slowness,
    failing_share: f64,
    is_stalled: bool,
    /// When the queue behind the limit will be empty.
    idle_at: Duration,
    arrivals: u64,
    /// By when each is due, and then by arrival.
    held: BTreeMap<(Duration, u64), (Operation, A)>,
    random: SmallRng,
}

impl Limit {
    fn service_time(&self, bytes: usize) -> Duration {
        let time = |amount: f64, rate: f64| if rate > 0.0 { amount / rate } else { 0.0 };
        let transfer = time(bytes as f64, self.bytes_per_second);
        Duration::from_secs_f64(transfer.max(time(1.0, self.operations_per_second)))
    }
}

impl<A> Timing<A> {
    /// A healthy disk that answers at once.
    pub fn new(seed: u64) -> Self {
        Self {
            latency: Duration::ZERO,
            limit: Limit::default(),
            spells: None,
            new_bytes: 0.0,
            slowness: Slowness::default(),
            failing_share: 0.0,
            is_stalled: false,
            idle_at: Duration::ZERO,
            arrivals: 0,
            held: BTreeMap::new(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Puts an order in force.
    pub fn change(&mut self, change: Change, now: Duration) {
        match change {
            Change::Latency(latency) => self.latency = latency,
            Change::Limit(limit) => self.limit = limit,
            Change::Thin(spells) => self.spells = Some(spells),
            Change::Slow(slowness) => self.slowness = slowness,
            Change::Stall => self.is_stalled = true,
            Change::Fail(share) => self.failing_share = share,
            Change::Heal => self.heal(now),
        }
    }

    /// What was held starts again, in the order of its arrival.
    fn heal(&mut self, now: Duration) {
        (self.slowness, self.failing_share) = (Slowness::default(), 0.0);
        (self.is_stalled, self.idle_at) = (false, now);
        let mut held = Vec::from_iter(std::mem::take(&mut self.held));
        held.sort_by_key(|((_, arrival), _)| *arrival);
        for (_, (operation, answer)) in held {
            let due = self.due(operation, now);
            self.hold(due, operation, answer);
        }
    }

    /// Whether [`Timing::take_new_data`] has any effect.
    pub fn minds_new_data(&self) -> bool {
        self.spells.is_some()
    }

    /// Counts a write to a place that has never been written.
    pub fn take_new_data(&mut self, bytes: usize, now: Duration) {
        let Some(Spells { every_bytes, length }) = self.spells else { return };
        self.new_bytes += bytes as f64;
        self.idle_at =
            self.idle_at.max(now) + length.mul_f64((self.new_bytes / every_bytes).floor());
        self.new_bytes %= every_bytes;
    }

    /// Gives up every answer that is held.
    pub fn abandon(&mut self) -> Vec<A> {
        std::mem::take(&mut self.held).into_values().map(|(_, answer)| answer).collect()
    }

    /// Draws whether the next operation fails.
    pub fn fails(&mut self) -> bool {
        self.random.random_bool(self.failing_share)
    }

    /// Takes an operation in. Returns when to answer it, or nothing if that is at once.
    pub fn arrive(&mut self, operation: Operation, now: Duration) -> Option<Duration> {
        Some(self.due(operation, now)).filter(|due| *due > now || self.is_stalled)
    }

    fn due(&mut self, operation: Operation, now: Duration) -> Duration {
        let (bytes, delay) = match operation {
            Operation::Read(bytes) => (bytes, self.slowness.read),
            Operation::Write(bytes) => (bytes, self.slowness.write),
            Operation::Flush => return now,
        };
        self.idle_at = self.idle_at.max(now) + self.limit.service_time(bytes);
        let is_slow = self.random.random_bool(self.slowness.share);
        self.idle_at + self.latency + if is_slow { delay } else { Duration::ZERO }
    }

    /// Keeps an answer until `due`, or until the end of a stall.
    pub fn hold(&mut self, due: Duration, operation: Operation, answer: A) {
        self.arrivals += 1;
        self.held.insert((due, self.arrivals), (operation, answer));
    }

    /// When [`Timing::release`] will next have an answer, unless an order comes first.
    pub fn next_due(&self) -> Option<Duration> {
        self.held.first_key_value().map(|((due, _), _)| *due).filter(|_| !self.is_stalled)
    }

    /// The next answer that is due.
    pub fn release(&mut self, now: Duration) -> Option<A> {
        self.next_due().filter(|due| *due <= now)?;
        self.held.pop_first().map(|(_, (_, answer))| answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fault_disk::order::Order;

    const WRITE: Operation = Operation::Write(4096);

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn disk(orders: &[&str]) -> Timing<u32> {
        let mut disk = Timing::new(1);
        for order in orders {
            let Ok(Order::Timing(change)) = order.parse() else { panic!("{order}") };
            disk.change(change, ms(0));
        }
        disk
    }

    #[test]
    fn delays_overlap_but_a_limit_builds_a_queue() {
        let dues = |mut disk: Timing<u32>| [(); 2].map(|()| disk.arrive(WRITE, ms(0)));
        assert_eq!(dues(disk(&[])), [None, None]);
        assert_eq!(dues(disk(&["latency 5", "slow 0 50 1"])), [Some(ms(55)); 2]);
        assert_eq!(dues(disk(&["limit 0 100"])), [Some(ms(10)), Some(ms(20))]);
    }

    #[test]
    fn healing_releases_in_order_of_arrival_and_leaves_the_model_of_disk() {
        let mut disk = disk(&["latency 5", "slow 0 50 1", "stall"]);
        for (answer, operation) in [(1, WRITE), (2, Operation::Read(4096))] {
            let due = disk.arrive(operation, ms(0)).unwrap();
            disk.hold(due, operation, answer);
        }
        assert_eq!(disk.release(ms(1000)), None);
        disk.change(Change::Heal, ms(1000));
        assert_eq!(disk.next_due(), Some(ms(1005)));
        assert_eq!([(); 3].map(|()| disk.release(ms(1005))), [Some(1), Some(2), None]);
    }

    #[test]
    fn a_thin_disk_stands_still_only_once_enough_new_data_has_come() {
        let mut disk = disk(&["thin 2 5"]);
        let dues = [(); 2].map(|()| {
            disk.take_new_data(1 << 20, ms(0));
            disk.arrive(WRITE, ms(0))
        });
        assert_eq!(dues, [None, Some(ms(5))]);
    }
}
