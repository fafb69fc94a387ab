//! Runs several clusters' worth of work at once.

use std::sync::Mutex;
use std::{io, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The fewest processors that a cluster is given.
pub const PROCESSORS_EACH: usize = 4;

/// Takes the items in order, so many at once. `work` is also given the number of its thread.
pub fn side_by_side<T: Sync, R: Send>(
    items: &[T],
    at_once: usize,
    work: impl Fn(usize, &T) -> R + Sync,
) -> Vec<R> {
    let waiting = Mutex::new(items.iter());
    let next = || waiting.lock().expect("not poisoned").next();
    let sit = &|seat| Vec::from_iter(std::iter::from_fn(next).map(|item| work(seat, item)));
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..at_once).map(|seat| scope.spawn(move || sit(seat))));
        threads.into_iter().flat_map(|it| it.join().expect("no panic")).collect()
    })
}

/// The same, but each item has processors of its own. So a peak that one has measured stays true,
/// whatever the others do.
pub fn apart<T: Sync, R: Send>(
    items: &[T],
    at_once: usize,
    work: impl Fn(&T) -> R + Sync,
) -> io::Result<Vec<R>> {
    let allowed = sched_getaffinity(None)?;
    let processors = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|it| allowed.is_set(*it)));
    // With more items at once than sets of processors, they share the sets.
    let sets = Vec::from_iter(processors.chunks(PROCESSORS_EACH.max(processors.len() / at_once)));
    Ok(side_by_side(items, at_once, |seat, item| {
        let mut own = CpuSet::new();
        sets[seat % sets.len()].iter().for_each(|it| own.set(*it));
        sched_setaffinity(None, &own).expect("these processors are allowed");
        work(item)
    }))
}
