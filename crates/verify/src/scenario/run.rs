//! Plays many scenarios side by side, and gives each a verdict.

use std::sync::Mutex;
use std::time::Instant;
use std::{fmt, io, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use super::{PROCESSORS_EACH, Scenario, Setting, second};
use crate::check::Summary;

/// One run of a scenario. It displays as a line of a table.
#[derive(Serialize, Deserialize)]
pub struct Played {
    /// The scenario's name.
    pub scenario: String,
    /// How long it took.
    pub seconds: f64,
    /// What came of it.
    #[serde(flatten)]
    pub verdict: Verdict,
}

/// What came of a scenario.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every promise was kept, and its clients saw this.
    Passed(Summary),
    /// It cannot be played on this machine, for this reason.
    Skipped(String),
    /// This went wrong.
    Failed(String),
}

/// Plays so many at once, and passes each to `announce` as it ends.
pub fn play_all(
    scenarios: &[&Scenario],
    setting: &Setting,
    at_once: usize,
    announce: impl Fn(&Played) + Sync,
) -> Vec<Played> {
    side_by_side(scenarios, at_once, |_, scenario| Played::of(scenario, setting), announce)
}

/// The same, but each scenario has the injector that suits it, and processors of its own. So a peak
/// that one has measured stays true, whatever the others do.
pub fn play_apart(
    scenarios: &[&Scenario],
    setting: &Setting,
    at_once: usize,
    announce: impl Fn(&Played) + Sync,
) -> io::Result<Vec<Played>> {
    let allowed = sched_getaffinity(None)?;
    let processors = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|it| allowed.is_set(*it)));
    // With more scenarios at once than sets of processors, they share the sets.
    let sets = Vec::from_iter(processors.chunks(PROCESSORS_EACH.max(processors.len() / at_once)));
    let play = |seat: usize, scenario: &Scenario| {
        let mut own = CpuSet::new();
        sets[seat % sets.len()].iter().for_each(|it| own.set(*it));
        sched_setaffinity(None, &own).expect("these processors are allowed");
        Played::of(scenario, &scenario.suit(setting))
    };
    Ok(side_by_side(scenarios, at_once, play, announce))
}

/// `play` is also given the number of its thread.
fn side_by_side(
    scenarios: &[&Scenario],
    at_once: usize,
    play: impl Fn(usize, &Scenario) -> Played + Sync,
    announce: impl Fn(&Played) + Sync,
) -> Vec<Played> {
    let waiting = Mutex::new(scenarios.iter());
    let next = || waiting.lock().expect("not poisoned").next();
    let work = &|seat| {
        let played = std::iter::from_fn(next).map(|scenario| play(seat, scenario));
        Vec::from_iter(played.inspect(&announce))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..at_once).map(|seat| scope.spawn(move || work(seat))));
        threads.into_iter().flat_map(|it| it.join().expect("a scenario panicked")).collect()
    })
}

impl Played {
    fn of(scenario: &Scenario, setting: &Setting) -> Self {
        let start = Instant::now();
        let lacks_client = scenario.uses_second_client() && !second::is_installed();
        let obstacle =
            scenario.obstacle(setting).or(lacks_client.then_some("needs python3-libnbd"));
        let verdict = match obstacle {
            Some(why) => Verdict::Skipped(why.into()),
            None => match scenario.play(setting) {
                Ok(summary) => Verdict::Passed(summary),
                Err(failure) => Verdict::Failed(failure.to_string()),
            },
        };
        Self { scenario: scenario.name.into(), seconds: start.elapsed().as_secs_f64(), verdict }
    }

    /// How many answers were checked, if it passed.
    pub fn answers(&self) -> usize {
        if let Verdict::Passed(summary) = &self.verdict {
            summary.reads + summary.writes
        } else {
            0
        }
    }

    /// Whether a promise was broken.
    pub fn has_failed(&self) -> bool {
        matches!(self.verdict, Verdict::Failed(_))
    }
}

impl fmt::Display for Played {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (word, detail): (_, &dyn fmt::Display) = match &self.verdict {
            Verdict::Passed(summary) => ("ok", summary),
            Verdict::Skipped(why) => ("skipped", why),
            Verdict::Failed(why) => ("FAILED", why),
        };
        write!(f, "{word:<8}{:<26}{:>4.0} s  {detail}", self.scenario, self.seconds)
    }
}
