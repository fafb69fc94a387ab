//! Ballast as seen from outside: through NBD, the command line and `cluster.json`, and nothing else.
//!
//! This crate uses no code of the system that it measures, so that it shares no mistake with it.

pub mod bench;
pub mod big_groups;
pub mod check;
pub mod cluster;
pub mod fault_disk;
pub mod nbd;
pub mod pattern;
pub mod plot;
pub mod scenario;
pub mod scoreboard;
pub mod seats;

/// Maps over `items` on at most `threads` threads, and keeps their order.
fn in_parallel<T: Sync, R: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let work = &work;
        let shares = items.chunks(items.len().div_ceil(threads).max(1));
        let threads: Vec<_> = shares
            .map(|share| scope.spawn(move || share.iter().map(work).collect::<Vec<_>>()))
            .collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no panic")).collect()
    })
}

/// Each volume and each process of a cluster takes a descriptor, and there may be thousands.
fn allow_many_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
