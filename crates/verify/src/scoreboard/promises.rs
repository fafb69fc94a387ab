//! The list of promises, and the verdict on each from the scenarios that its row names.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};

use super::select_scenarios;
use crate::scenario::{Played, Scenario, Verdict};

const PAGE: &str = "docs/reference/promises.md";
/// What every scenario checks, whether or not the row names it, and the words of a breach.
const CHECKED_BY_ALL: [(&str, &str); 2] = [("P3", "WRONG ANSWER"), ("P46", "panicked")];
/// How much of a promise's wording is shown.
const SHOWN: usize = 80;

/// The rows of `docs/reference/promises.md`.
pub struct Promises(Vec<Promise>);

struct Promise {
    id: String,
    words: String,
    scenarios: Vec<&'static Scenario>,
    /// The open bugs that the row admits.
    open_bugs: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Finding {
    Held,
    /// Those of its scenarios that were played all passed.
    HeldInPart,
    /// One of its scenarios failed. That may be for the sake of another promise which names it.
    Failed,
    NotPlayed,
    NoScenario,
}

impl Promises {
    /// Reads the list in the repository at `root`.
    pub fn load(root: &Path) -> anyhow::Result<Self> {
        let page = fs::read_to_string(root.join(PAGE));
        Self::parse(&page.with_context(|| format!("cannot read {PAGE}"))?)
    }

    fn parse(page: &str) -> anyhow::Result<Self> {
        let rows = page.lines().filter(|line| line.starts_with("| P"));
        rows.map(Promise::parse).collect::<anyhow::Result<_>>().map(Self)
    }

    /// The scenarios that `words` stand for, or else all that any promise names. Long ones come first.
    pub fn select(&self, words: &[String]) -> anyhow::Result<Vec<&'static Scenario>> {
        let mut meant = Vec::new();
        for word in words {
            match self.0.iter().find(|promise| promise.id == *word) {
                Some(promise) => meant.extend(&promise.scenarios),
                None => meant.extend(select_scenarios(word)?),
            }
        }
        if words.is_empty() {
            meant.extend(self.0.iter().flat_map(|promise| &promise.scenarios));
        }
        let is_meant = |it: &&Scenario| meant.iter().any(|other: &&Scenario| other.name == it.name);
        let mut chosen = Vec::from_iter(Scenario::all().filter(is_meant));
        ensure!(!chosen.is_empty(), "no scenario checks {}", words.join(" or "));
        chosen.sort_by_key(|it| (!it.is_long, !it.uses_second_client()));
        Ok(chosen)
    }

    /// A line for each promise that was tried, and then the totals.
    pub fn report(&self, runs: &[Played]) -> String {
        let mut text = format!("\n{:<6}{:<14}{:>10}  promise\n", "id", "verdict", "answers");
        for promise in self.0.iter().filter(|it| it.runs(runs).any(was_played)) {
            _ = writeln!(text, "{}", promise.line(runs));
        }
        for finding in Finding::ALL {
            let found = self.0.iter().filter(|it| it.finding(runs) == finding);
            let ids = Vec::from_iter(found.map(|it| it.id.as_str()));
            _ = write!(text, "\n{} ({}): {}", finding.word(), ids.len(), ids.join(" "));
        }
        let answers: usize = runs.iter().map(Played::answers).sum();
        let passed = runs.iter().filter(|it| was_played(it) && !it.has_failed()).count();
        let total = runs.len();
        text + &format!("\n\n{passed} of {total} scenarios passed, with {answers} answers checked.")
    }
}

impl Promise {
    fn parse(row: &str) -> anyhow::Result<Self> {
        let cells = Vec::from_iter(row.split('|').map(str::trim));
        let ["", id, words, _source, _record, checks, ""] = cells[..] else {
            anyhow::bail!("this row does not have five cells: {row}");
        };
        let mut scenarios = Vec::new();
        for name in checks.split('`').skip(1).step_by(2) {
            let found = Scenario::all().find(|it| it.name == name);
            ensure!(found.is_some() || !name.contains('-'), "{id}: there is no scenario {name}");
            scenarios.extend(found);
        }
        let open_bugs = checks.split_once("expected to fail: ").map(|(_, bugs)| bugs.into());
        Ok(Self { id: id.into(), words: words.into(), scenarios, open_bugs })
    }

    fn names(&self, run: &Played) -> bool {
        self.scenarios.iter().any(|it| it.name == run.scenario)
    }

    /// The runs that bear on it.
    fn runs<'a>(&self, runs: &'a [Played]) -> impl Iterator<Item = &'a Played> {
        let breach = CHECKED_BY_ALL.iter().find(|(id, _)| *id == self.id).map(|(_, words)| words);
        runs.iter().filter(move |run| match (&run.verdict, breach) {
            _ if self.names(run) => true,
            (Verdict::Failed(why), Some(breach)) => why.contains(breach),
            (_, breach) => breach.is_some(),
        })
    }

    fn finding(&self, runs: &[Played]) -> Finding {
        let played = Vec::from_iter(self.runs(runs).filter(|it| was_played(it)));
        let is_played = |it: &&Scenario| played.iter().any(|run| run.scenario == it.name);
        if played.iter().any(|run| run.has_failed()) {
            Finding::Failed
        } else if self.scenarios.is_empty() {
            Finding::NoScenario
        } else if played.is_empty() {
            Finding::NotPlayed
        } else if self.scenarios.iter().all(is_played) {
            Finding::Held
        } else {
            Finding::HeldInPart
        }
    }

    fn line(&self, runs: &[Played]) -> String {
        let answers: usize = self.runs(runs).map(Played::answers).sum();
        let (id, word, words) = (&self.id, self.finding(runs).word(), &self.words);
        let mut line = format!("{id:<6}{word:<14}{answers:>10}  {words:.SHOWN$}");
        if words.chars().count() > SHOWN {
            line.push('…');
        }
        for run in self.runs(runs).filter(|run| run.has_failed()) {
            _ = write!(line, " [failed: {}]", run.scenario);
        }
        if let Some(bugs) = &self.open_bugs {
            _ = write!(line, " [still open: {bugs}]");
        }
        line
    }
}

impl Finding {
    const ALL: [Self; 5] =
        [Self::Held, Self::HeldInPart, Self::NotPlayed, Self::NoScenario, Self::Failed];

    fn word(self) -> &'static str {
        match self {
            Self::Held => "held",
            Self::HeldInPart => "held in part",
            Self::Failed => "FAILED",
            Self::NotPlayed => "not played",
            Self::NoScenario => "no scenario covers",
        }
    }
}

fn was_played(run: &Played) -> bool {
    !matches!(run.verdict, Verdict::Skipped(_))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::Summary;

    const ROWS: &str = "\
| P1 | a | b | c | `kill-node`, `drain` |
| P2 | a | b | c | `a_test…`, `tests.rs` |
| P3 | a | b | c | `kill-node` |";

    fn findings(runs: Vec<(&str, Verdict)>) -> Vec<Finding> {
        let run =
            |(name, verdict): (&str, _)| Played { scenario: name.into(), seconds: 1.0, verdict };
        let runs = Vec::from_iter(runs.into_iter().map(run));
        Promises::parse(ROWS).unwrap().0.iter().map(|it| it.finding(&runs)).collect()
    }

    fn passed() -> Verdict {
        Verdict::Passed(Summary::default())
    }

    #[test]
    fn a_promise_holds_only_if_all_of_its_scenarios_were_played_and_passed() {
        use Finding::{Failed, Held, HeldInPart, NoScenario, NotPlayed};
        let after = |drain| findings(vec![("kill-node", passed()), ("drain", drain)]);
        assert_eq!(after(passed()), [Held, NoScenario, Held]);
        assert_eq!(after(Verdict::Skipped("no root".into())), [HeldInPart, NoScenario, Held]);
        assert_eq!(after(Verdict::Failed("it is stuck".into())), [Failed, NoScenario, Held]);
        assert_eq!(findings(Vec::new()), [NotPlayed, NoScenario, NotPlayed]);
    }

    #[test]
    fn a_wrong_answer_in_any_scenario_breaks_linearizability() {
        let wrong = Verdict::Failed("WRONG ANSWER: an old block".into());
        assert_eq!(findings(vec![("kill-node", passed()), ("grow", wrong)])[2], Finding::Failed);
    }

    #[test]
    fn the_list_of_promises_names_only_scenarios_that_exist() {
        assert!(Promises::parse("| P1 | a | b | c | `no-such-scenario` |").is_err());
        Promises::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")).unwrap();
    }
}
