//! Notices when the whole machine stops, as a virtual one does at its host's pleasure.
//!
//! A few real-time threads, each held to a processor of its own, do nothing but wake. No ordinary
//! program can keep them waiting. So when all of them are late at once, nothing else ran either.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::bench::{Control, Sample};

const PROBES: usize = 4;
const TICK: Duration = Duration::from_millis(1);
/// A gap between two wakings counts from this length.
const MIN_GAP: Duration = Duration::from_millis(4);

type Gaps = Vec<Range<Duration>>;

/// The times at which the machine stood still, in order.
#[derive(Debug, Default, serde::Serialize)]
pub struct Freezes(Gaps);

impl Freezes {
    /// Watches until `over` is set. Without the right to run in real time it can tell nothing.
    pub fn probe(control: &Control, over: &AtomicBool) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let processors: Vec<_> = (0..CpuSet::MAX_CPU).filter(|it| allowed.is_set(*it)).collect();
        let step = processors.len().div_ceil(PROBES);
        let chosen: Vec<_> = processors.into_iter().step_by(step).collect();
        let gaps = crate::in_parallel(&chosen, PROBES, |it| gaps_on(*it, control, over));
        let gaps: Vec<_> = gaps.into_iter().collect::<Option<_>>()?;
        gaps.into_iter().reduce(|one, other| common(&one, &other)).map(Self)
    }

    /// The length of each freeze.
    pub fn lengths(&self) -> impl Iterator<Item = Duration> {
        self.0.iter().map(|freeze| freeze.end - freeze.start)
    }

    /// A freeze explains a request that it, or the backlog after it, could have held up for so
    /// long. The backlog is given as long again as the freeze.
    pub fn explain(&self, request: Sample) -> bool {
        let (due, latency) = (request.due(), request.latency());
        self.0.iter().any(|freeze| {
            let length = freeze.end - freeze.start;
            due < freeze.end + length && due + latency > freeze.start && latency <= 2 * length
        })
    }
}

fn gaps_on(processor: usize, control: &Control, over: &AtomicBool) -> Option<Gaps> {
    let mut only = CpuSet::new();
    only.set(processor);
    sched_setaffinity(None, &only).ok()?;
    let priority = libc::sched_param { sched_priority: 50 };
    // SAFETY: the call only reads `priority`, which outlives it.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &raw const priority) } != 0 {
        return None;
    }
    let (mut gaps, mut last) = (Vec::new(), control.elapsed());
    while !over.load(Relaxed) {
        thread::sleep(TICK);
        let now = control.elapsed();
        gaps.extend((now - last >= MIN_GAP).then_some(last..now));
        last = now;
    }
    Some(gaps)
}

fn common(one: &Gaps, other: &Gaps) -> Gaps {
    let pairs =
        one.iter().flat_map(|a| other.iter().map(|b| a.start.max(b.start)..a.end.min(b.end)));
    pairs.filter(|both| both.end.saturating_sub(both.start) >= MIN_GAP).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn only_a_gap_on_every_processor_is_a_freeze() {
        let one = vec![ms(10)..ms(20), ms(100)..ms(150)];
        let both = common(&one, &vec![ms(18)..ms(30), ms(101)..ms(151)]);
        assert_eq!((both.len(), &both[0]), (1, &(ms(101)..ms(150))));
    }

    #[test]
    fn a_short_freeze_does_not_excuse_a_long_wait() {
        let freezes = Freezes(vec![ms(100)..ms(110), ms(900)..ms(905)]);
        let explains = |due, done| freezes.explain(Sample::new(ms(due), ms(done)));
        assert!(explains(99, 111) && explains(112, 114));
        assert!(!explains(50, 350) && !explains(90, 91) && !explains(121, 125));
    }
}
