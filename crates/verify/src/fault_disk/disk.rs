//! The disk itself: a medium, a cache, and the answers that are being held back.

use std::io;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use super::cache::{Cache, WriteId};
use super::medium::{Buffer, Durability, Medium};
use super::order::Order;
use super::timing::{Operation, Timing};

/// How long to sleep when no answer is held.
const IDLE: Duration = Duration::from_secs(3600);

/// Takes an operation's result to whoever asked.
pub trait Reply<T>: FnOnce(io::Result<T>) + Send + 'static {}
impl<T, F: FnOnce(io::Result<T>) + Send + 'static> Reply<T> for F {}

/// What becomes of an answer that was held.
enum Fate {
    Delivered,
    PowerLost,
}

type Answer = Box<dyn FnOnce(&Disk, Fate) + Send>;

/// Shared by the threads that take operations and the one that answers them late.
pub struct Disk {
    medium: Medium,
    start: Instant,
    timing: Mutex<Timing<Answer>>,
    /// Signalled when the next answer may be due sooner than it was.
    sooner: Condvar,
    /// Missing unless the disk is `volatile`. Locked before `timing`, where both are.
    cache: Mutex<Option<Cache>>,
}

impl Disk {
    /// A healthy disk.
    pub fn new(medium: Medium) -> Self {
        let timing = Mutex::new(Timing::new(rand::random()));
        Self {
            medium,
            start: Instant::now(),
            timing,
            sooner: Condvar::new(),
            cache: Mutex::default(),
        }
    }

    /// In bytes.
    pub fn size(&self) -> u64 {
        self.medium.size()
    }

    /// Delivers held answers as they come due, for ever.
    pub fn answer_when_due(&self) {
        loop {
            let (mut timing, now) = (self.timing(), self.start.elapsed());
            if let Some(answer) = timing.release(now) {
                drop(timing);
                answer(self, Fate::Delivered);
            } else {
                let wait = timing.next_due().map_or(IDLE, |due| due - now);
                drop(self.sooner.wait_timeout(timing, wait));
            }
        }
    }

    /// Puts an order in force.
    pub fn obey(&self, order: Order) -> io::Result<()> {
        match order {
            Order::Timing(change) => self.timing().change(change, self.start.elapsed()),
            Order::Volatile => _ = self.cache().get_or_insert_default(),
            Order::PowerLoss { seed } => self.lose_power(seed)?,
        }
        self.sooner.notify_one();
        Ok(())
    }

    fn lose_power(&self, seed: u64) -> io::Result<()> {
        let mut cache = self.cache();
        let held = self.timing().abandon();
        for (offset, bytes) in cache.iter_mut().flat_map(|cache| cache.lose_power(seed)) {
            self.medium.write(offset, &bytes, Durability::Cached)?;
        }
        drop(cache);
        held.into_iter().for_each(|answer| answer(self, Fate::PowerLost));
        Ok(())
    }

    /// Reads less than `length` only at the end of the disk.
    pub fn read(&self, offset: u64, length: usize, reply: impl Reply<Buffer>) {
        let result = self.unless_failing(|| self.medium.read(offset, length));
        self.answer(Operation::Read(length), result, |_, result| reply(result));
    }

    /// A write that fails changes nothing.
    pub fn write(&self, offset: u64, data: &[u8], durability: Durability, reply: impl Reply<()>) {
        let minds_new_data = self.timing().minds_new_data();
        if minds_new_data && self.medium.is_unwritten(offset) {
            self.timing().take_new_data(data.len(), self.start.elapsed());
        }
        let result = self.unless_failing(|| self.write_through_cache(offset, data, durability));
        self.answer(Operation::Write(data.len()), result, move |disk, result| {
            if let Ok(Some(id)) = result
                && let Some(cache) = &mut *disk.cache()
            {
                match durability {
                    Durability::Durable => cache.settle(id),
                    Durability::Cached => cache.answer(id),
                }
            }
            reply(result.map(drop));
        });
    }

    fn write_through_cache(
        &self,
        offset: u64,
        data: &[u8],
        durability: Durability,
    ) -> io::Result<Option<WriteId>> {
        if let Some(cache) = &mut *self.cache() {
            let replaced = self.medium.read(offset, data.len())?;
            self.medium.write(offset, data, durability)?;
            return Ok(Some(cache.add(offset, data, &replaced)));
        }
        self.medium.write(offset, data, durability).map(|()| None)
    }

    /// Makes durable every write that has been answered.
    pub fn flush(&self, reply: impl Reply<()>) {
        let covered = self.cache().as_ref().map(Cache::answered).unwrap_or_default();
        let result = self.unless_failing(|| self.medium.flush());
        self.answer(Operation::Flush, result, move |disk, result| {
            if let (Ok(()), Some(cache)) = (&result, &mut *disk.cache()) {
                covered.into_iter().for_each(|id| cache.settle(id));
            }
            reply(result);
        });
    }

    /// Makes a range read as zeroes. A loss of power does not take that back.
    pub fn discard(&self, offset: u64, length: u64, reply: impl Reply<()>) {
        let result = self.unless_failing(|| self.medium.discard(offset, length));
        self.answer(Operation::Write(0), result, |_, result| reply(result));
    }

    fn unless_failing<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let fails = self.timing().fails();
        if fails { Err(failure()) } else { work() }
    }

    /// Passes `result` on when the operation is due, which for a healthy disk is at once.
    fn answer<T: Send + 'static>(
        &self,
        operation: Operation,
        result: io::Result<T>,
        deliver: impl FnOnce(&Self, io::Result<T>) + Send + 'static,
    ) {
        let mut timing = self.timing();
        let Some(due) = timing.arrive(operation, self.start.elapsed()) else {
            drop(timing);
            return deliver(self, result);
        };
        let answer = move |disk: &Self, fate| match fate {
            Fate::Delivered => deliver(disk, result),
            Fate::PowerLost => deliver(disk, Err(failure())),
        };
        timing.hold(due, operation, Box::new(answer));
        let is_next = timing.next_due() == Some(due);
        drop(timing);
        if is_next {
            self.sooner.notify_one();
        }
    }

    fn timing(&self) -> MutexGuard<'_, Timing<Answer>> {
        self.timing.lock().expect("not poisoned")
    }

    fn cache(&self) -> MutexGuard<'_, Option<Cache>> {
        self.cache.lock().expect("not poisoned")
    }
}

fn failure() -> io::Error {
    io::Error::from_raw_os_error(libc::EIO)
}
