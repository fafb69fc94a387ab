//! When an operation starts, and on which thread.
//!
//! Starting one on the node's thread is cheapest, but a file system blocks that thread while the
//! disk's queue is full. A kernel worker may safely be blocked, but each operation then wakes a
//! thread and rings the disk by itself, which costs a busy disk two thirds of its speed.
//!
//! So what a prompt disk has no room for waits here, where waiting is free. Each class has a window
//! of its own, and none can starve another. An operation that is late leaves its window, so a slow
//! disk with many channels is still given work for them, by workers.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::{Io, IoClass};

use super::file::Medium;

/// The most operations in flight, on any medium.
pub const DEPTH: usize = 256;
/// Fewer than a disk's queue holds.
const MAX_STARTED_HERE: usize = 64;
/// Enough to keep a disk busy, and few enough that several nodes can share one's queue.
const WINDOW: usize = 24;
/// A disk that has sat on an operation for this long may be filling its queue with others' too.
const LATE: Duration = Duration::from_millis(10);

const CLASSES: usize = IoClass::Background as usize + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Ours,
    Worker,
}

/// What the disk has in hand, at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    now: Time,
    total: usize,
    /// By class, not counting those that are late.
    recent: [usize; CLASSES],
    /// When the next of those will be.
    next_late: Time,
}

impl Load {
    /// From the class of each operation in flight, and when it started.
    pub fn of(now: Time, in_flight: impl Iterator<Item = (IoClass, Time)>) -> Self {
        let mut load = Self { now, total: 0, recent: [0; CLASSES], next_late: Time::NEVER };
        in_flight.for_each(|(class, started)| load.add(class, started));
        load
    }

    fn add(&mut self, class: IoClass, started: Time) {
        self.total += 1;
        if self.now < started + LATE {
            self.recent[class as usize] += 1;
            self.next_late = self.next_late.min(started + LATE);
        }
    }

    fn is_prompt(&self) -> bool {
        self.recent.iter().sum::<usize>() == self.total
    }
}

/// The store bounds what can wait here.
pub struct Admission {
    medium: Medium,
    /// By class, each with its place in the order of arrival.
    waiting: [VecDeque<(u64, Io)>; CLASSES],
    arrived: u64,
}

impl Admission {
    pub fn new(medium: Medium) -> Self {
        Self { medium, waiting: Default::default(), arrived: 0 }
    }

    pub fn push(&mut self, io: Io) {
        self.arrived += 1;
        self.waiting[io.class as usize].push_back((self.arrived, io));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.iter().all(VecDeque::is_empty)
    }

    /// The oldest operation that there is room for, which is added to `load`.
    pub fn admit(&mut self, load: &mut Load) -> Option<(Io, Thread)> {
        let firsts = self.waiting.iter().filter_map(VecDeque::front);
        let with_room = firsts.filter(|(_, io)| self.has_room(io.class, load));
        let (_, class) = with_room.map(|(arrival, io)| (arrival, io.class)).min()?;
        let thread = self.thread(load);
        load.add(class, load.now);
        self.waiting[class as usize].pop_front().map(|(_, io)| (io, thread))
    }

    /// When something that [`Admission::admit`] has left waiting may start, if nothing completes.
    pub fn poll_timeout(&self, load: &Load) -> Time {
        if self.is_empty() || load.total >= DEPTH { Time::NEVER } else { load.next_late }
    }

    fn has_room(&self, class: IoClass, load: &Load) -> bool {
        let has_window = self.medium == Medium::Extents && class != IoClass::Journal;
        load.total < DEPTH && (!has_window || load.recent[class as usize] < WINDOW)
    }

    fn thread(&self, load: &Load) -> Thread {
        match self.medium {
            // It declines rather than wait.
            Medium::BlockDevice => Thread::Ours,
            // These wait only for room in the disk's queue.
            Medium::Extents if load.is_prompt() && load.total < MAX_STARTED_HERE => Thread::Ours,
            _ => Thread::Worker,
        }
    }
}

#[cfg(test)]
mod tests {
    use ballast_store::device::{IoId, IoOp};

    use super::*;

    /// A disk that completes only what a test takes out of `in_flight`.
    struct Rig {
        admission: Admission,
        in_flight: Vec<(IoClass, Time)>,
        timeout: Time,
    }

    impl Rig {
        fn new(medium: Medium, work: &[(IoClass, usize)]) -> Self {
            let mut admission = Admission::new(medium);
            for class in work.iter().flat_map(|&(class, count)| vec![class; count]) {
                admission.push(Io { id: IoId(0), class, op: IoOp::Flush });
            }
            Self { admission, in_flight: Vec::new(), timeout: Time(0) }
        }

        /// How many start on our thread, and how many on workers.
        fn kick(&mut self, now: Time) -> [usize; 2] {
            let (mut load, mut started) = (Load::of(now, self.in_flight.iter().copied()), [0; 2]);
            while let Some((io, thread)) = self.admission.admit(&mut load) {
                self.in_flight.push((io.class, now));
                started[thread as usize] += 1;
            }
            self.timeout = self.admission.poll_timeout(&load);
            started
        }
    }

    #[test]
    fn a_prompt_disk_needs_no_workers_however_much_waits() {
        let mut rig = Rig::new(Medium::Extents, &[(IoClass::Read, 1000)]);
        assert_eq!(rig.kick(Time(0)), [WINDOW, 0]);
        rig.in_flight.truncate(WINDOW - 5);
        assert_eq!(rig.kick(Time(1)), [5, 0]);
    }

    #[test]
    fn a_full_window_holds_up_no_other_class() {
        let work = [(IoClass::Read, 1000), (IoClass::Apply, 2), (IoClass::Journal, 30)];
        assert_eq!(Rig::new(Medium::Extents, &work).kick(Time(0)), [WINDOW + 32, 0]);
    }

    #[test]
    fn a_hung_disk_is_filled_by_workers_alone() {
        let mut rig = Rig::new(Medium::Extents, &[(IoClass::Read, 1000)]);
        rig.kick(Time(0));
        while rig.timeout != Time::NEVER {
            assert!(matches!(rig.kick(rig.timeout), [0, 1..=WINDOW]));
        }
        assert_eq!(rig.in_flight.len(), DEPTH);
    }

    #[test]
    fn our_thread_never_fills_a_disks_queue() {
        let mut rig = Rig::new(Medium::Extents, &[(IoClass::Journal, 100)]);
        assert_eq!(rig.kick(Time(0)), [MAX_STARTED_HERE, 100 - MAX_STARTED_HERE]);
    }

    #[test]
    fn other_media_have_no_windows() {
        let work = [(IoClass::Read, 1000)];
        assert_eq!(Rig::new(Medium::BlockDevice, &work).kick(Time(0)), [DEPTH, 0]);
        assert_eq!(Rig::new(Medium::Other, &work).kick(Time(0)), [0, DEPTH]);
    }
}
