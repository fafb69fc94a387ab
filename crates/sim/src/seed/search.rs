//! Runs many seeds side by side, and gathers what they reached and which of them failed.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::Duration;

use super::{Report, run};
use crate::world::Trace;

/// A seed whose run broke a promise or an assertion.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What the checker said.
    pub message: String,
}

/// What a search found.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many seeds passed.
    pub passed: u64,
    /// In order of their seeds.
    pub failures: Vec<Failure>,
    /// The simulated time of those that passed.
    pub simulated: Duration,
    /// How many requests their guests made.
    pub requests: u64,
    /// How many times a group's acting set changed, in the seeds that passed.
    pub acting_changes: u64,
    /// In how many of the seeds that passed each thing happened.
    pub reached: BTreeMap<String, u64>,
}

/// Stops early once `max_failures` seeds have failed.
pub fn search(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    max_failures: usize,
) -> Summary {
    let shared = Mutex::new((seeds, Summary::default()));
    let next = |done: Option<Result<Report, Failure>>| {
        let (seeds, summary) = &mut *shared.lock().expect("seeds run outside the lock");
        done.into_iter().for_each(|outcome| summary.add(outcome));
        seeds.next().filter(|_| summary.failures.len() < max_failures)
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                let mut done = None;
                while let Some(seed) = next(done) {
                    done = Some(attempt(seed));
                }
            });
        }
    });
    let (_, mut summary) = shared.into_inner().expect("seeds run outside the lock");
    summary.failures.sort_by_key(|failure| failure.seed);
    summary
}

fn attempt(seed: u64) -> Result<Report, Failure> {
    catch_unwind(|| run(seed, Trace::default())).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        Failure { seed, message: text.into() }
    })
}

impl Summary {
    fn add(&mut self, outcome: Result<Report, Failure>) {
        match outcome {
            Ok(report) => {
                self.passed += 1;
                self.simulated += report.simulated;
                self.requests += report.requests as u64;
                self.acting_changes += report.acting_changes;
                report.reached.into_keys().for_each(|it| *self.reached.entry(it).or_default() += 1);
            }
            Err(failure) => self.failures.push(failure),
        }
    }
}

impl Failure {
    /// The first line, without its numbers, which is much the same for all seeds with one cause.
    pub fn gist(&self) -> String {
        let line = self.message.lines().next().unwrap_or_default();
        line.chars().filter(|it| !it.is_ascii_digit()).take(60).collect()
    }
}
