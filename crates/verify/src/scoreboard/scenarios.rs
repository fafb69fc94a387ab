//! The verdicts of the fault scenarios on one build, as the scoreboard keeps them.

use std::fs;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::scenario::{Played, Scenario, Verdict};

/// What `results/scenarios.json` holds.
#[derive(Default, Serialize, Deserialize)]
pub struct ScenarioResults {
    /// Which build was played.
    pub build: String,
    /// What it was played on, and whether anything else ran there.
    pub machine: String,
    /// Every run, in the order in which they ended.
    pub runs: Vec<Played>,
}

impl ScenarioResults {
    pub(super) const HEADINGS: [&str; 5] =
        ["scenario", "what happens", "runs that passed", "answers checked", "longest wait"];

    /// The results at `path`, or none if there is no such file yet.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        if !path.exists() {
            return Ok(Self::default());
        }
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Writes them to `path`. If that fails, the earlier ones stay.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        let draft = path.with_extension("new");
        let written = fs::write(&draft, json).and_then(|()| fs::rename(&draft, path));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// A row for each scenario that has been played. The figures are of the runs that passed.
    pub(super) fn rows(&self) -> impl Iterator<Item = Vec<String>> {
        Scenario::all().filter_map(|scenario| {
            let (mut passed, mut failed, mut answers, mut longest) = (0, 0, 0, 0.0_f64);
            for run in self.runs.iter().filter(|run| run.scenario == scenario.name) {
                match &run.verdict {
                    Verdict::Passed(summary) => {
                        passed += 1;
                        answers += summary.reads + summary.writes;
                        longest = longest.max(summary.longest_stall_ms);
                    }
                    Verdict::Failed(_) => failed += 1,
                    Verdict::Skipped(_) => {}
                }
            }
            let verdict = match (passed, failed) {
                (0, 0) => return None,
                (_, 0) => format!("{passed} of {passed}"),
                _ => format!("**{passed} of {}**", passed + failed),
            };
            let (name, wait) = (format!("`{}`", scenario.name), format!("{:.1} s", longest / 1e3));
            Some(vec![name, scenario.about.into(), verdict, answers.to_string(), wait])
        })
    }
}

/// The scenarios that a word stands for: a name, `long` or `all`.
pub fn select_scenarios(word: &str) -> anyhow::Result<Vec<&'static Scenario>> {
    let is_meant =
        |it: &&Scenario| word == "all" || word == it.name || word == "long" && it.is_long;
    let found = Vec::from_iter(Scenario::all().filter(is_meant));
    anyhow::ensure!(!found.is_empty(), "there is no scenario {word}; see `ballast verify --list`");
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::Summary;

    #[test]
    fn a_run_whose_clients_got_errors_can_be_read_back() {
        let summary = Summary { errors: [(28, 3)].into(), ..Summary::default() };
        let verdict = Verdict::Passed(summary);
        let runs = vec![Played { scenario: "full".into(), seconds: 1.0, verdict }];
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("scenarios.json");
        ScenarioResults { runs, ..ScenarioResults::default() }.save(&path).unwrap();
        let runs = ScenarioResults::load(&path).unwrap().runs;
        assert!(matches!(&runs[0].verdict, Verdict::Passed(it) if it.errors[&28] == 3));
    }
}
