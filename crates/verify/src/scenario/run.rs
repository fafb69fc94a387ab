//! Plays many scenarios side by side, and gives each a verdict.

use std::time::Instant;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

use super::{Scenario, Setting, second};
use crate::check::Summary;
use crate::seats;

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
    seats::side_by_side(scenarios, at_once, |_, scenario| {
        let played = Played::of(scenario, setting);
        announce(&played);
        played
    })
}

/// The same, but each scenario has the injector that suits it, and processors of its own.
pub fn play_apart(
    scenarios: &[&Scenario],
    setting: &Setting,
    at_once: usize,
    announce: impl Fn(&Played) + Sync,
) -> io::Result<Vec<Played>> {
    seats::apart(scenarios, at_once, |scenario| {
        let played = Played::of(scenario, &scenario.suit(setting));
        announce(&played);
        played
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
