//! A bound on one figure, and whether a set of runs keeps within it.

use std::fmt;
use std::str::FromStr;

use anyhow::{bail, ensure};
use serde::{Deserialize, Serialize};

use super::figures::{is_figure, rounded, with_unit};
use super::{Results, Run};

/// `FIGURE <= BOUND` or `FIGURE >= BOUND`. The bound is a number, which may be followed by
/// `* INCIDENT.FIGURE` for another incident's figure, or `* baseline.FIGURE` for an older build's.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Target {
    figure: String,
    side: Side,
    factor: f64,
    /// Where the figure that `factor` multiplies is found, and its name.
    reference: Option<(String, String)>,
}

#[derive(Clone, Copy, Debug)]
enum Side {
    AtMost,
    AtLeast,
}

/// What became of a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every run kept within the bound.
    Met,
    /// Some run did not.
    Missed,
    /// The run that the bound refers to has not been played.
    Unjudged,
}

/// A target, set against the worst of an incident's runs.
#[derive(Clone, Debug, Serialize)]
pub struct Judgement {
    /// The incident's name.
    pub incident: String,
    /// The target, in words.
    pub target: String,
    /// The number that it comes to, if that is known.
    pub bound: Option<f64>,
    /// Missing if some run has no such figure, which is a miss.
    pub worst: Option<f64>,
    /// The same, without the requests that a freeze explains. The verdict takes no account of it.
    pub worst_without_freezes: Option<f64>,
    /// Whether the worst run kept within it.
    pub verdict: Verdict,
}

const BASELINE: &str = "baseline";

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let words: Vec<_> = text.split_whitespace().collect();
        let (figure, side, factor, rest) = match words[..] {
            [figure, "<=", factor, ref rest @ ..] => (figure, Side::AtMost, factor, rest),
            [figure, ">=", factor, ref rest @ ..] => (figure, Side::AtLeast, factor, rest),
            _ => bail!("write `FIGURE <= BOUND` or `FIGURE >= BOUND`"),
        };
        let reference = match rest {
            [] => None,
            ["*", reference] if reference.contains('.') => reference.rsplit_once('.'),
            _ => bail!("only `* INCIDENT.FIGURE` may follow the number"),
        };
        for name in [figure].into_iter().chain(reference.map(|(_, name)| name)) {
            ensure!(is_figure(name), "there is no figure {name}; see `scoreboard figures`");
        }
        let reference = reference.map(|(source, name)| (source.into(), name.into()));
        Ok(Self { figure: figure.into(), side, factor: factor.parse()?, reference })
    }
}

impl TryFrom<String> for Target {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} {}", self.figure, self.side, self.factor)?;
        self.reference.iter().try_for_each(|(source, name)| write!(f, " * {source}.{name}"))
    }
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::AtMost => "<=",
            Self::AtLeast => ">=",
        })
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Met => "met",
            Self::Missed => "missed",
            Self::Unjudged => "not judged",
        })
    }
}

impl Target {
    /// The name of the figure that it bounds.
    pub fn figure(&self) -> &str {
        &self.figure
    }

    /// Such as "at most 20 ms".
    pub fn bound_in_words(&self) -> String {
        let side = match self.side {
            Side::AtMost if self.factor == 0.0 => return "none".into(),
            Side::AtMost => "at most",
            Side::AtLeast => "at least",
        };
        match self.reference.as_ref().map(|(source, _)| source.as_str()) {
            None => format!("{side} {}", with_unit(&self.figure, self.factor)),
            Some(BASELINE) => format!("{side} {}x that before", self.factor),
            Some(incident) => format!("{side} {}x that of `{incident}`", self.factor),
        }
    }

    /// The incident whose figure the bound refers to, if it is another one.
    pub fn other_incident(&self) -> Option<&str> {
        self.reference.as_ref().map(|(source, _)| source.as_str()).filter(|it| *it != BASELINE)
    }

    /// Judges the worst run of `incident`. A bound refers to the median of the other runs.
    pub fn judge(
        &self,
        incident: &str,
        results: &Results,
        baseline: Option<&Results>,
    ) -> Judgement {
        let scale = match &self.reference {
            None => Some(1.0),
            Some((source, name)) if source == BASELINE => {
                baseline.and_then(|baseline| baseline.median(incident, name))
            }
            Some((source, name)) => results.median(source, name),
        };
        let bound = scale.map(|scale| scale * self.factor);
        let worst_by = |figure: fn(&Run, &str) -> Option<f64>| {
            let values = results.runs_of(incident).map(|run| figure(run, &self.figure));
            values.collect::<Option<Vec<_>>>()?.into_iter().reduce(|a, b| self.worse(a, b))
        };
        let worst = worst_by(Run::figure);
        let verdict = match (worst, bound) {
            (Some(_), None) => Verdict::Unjudged,
            (Some(worst), Some(bound)) if self.worse(worst, bound) == bound => Verdict::Met,
            _ => Verdict::Missed,
        };
        Judgement {
            incident: incident.into(),
            target: self.to_string(),
            bound,
            worst,
            worst_without_freezes: worst_by(Run::figure_without_freezes),
            verdict,
        }
    }

    /// Such as `p99_x=2.5(<=2)!`, where the `!` marks a miss. A target of none shows only if missed.
    pub(super) fn brief(&self, incident: &str, results: &Results) -> Option<String> {
        let Judgement { bound, worst, verdict, .. } = self.judge(incident, results, None);
        if bound == Some(0.0) && verdict == Verdict::Met {
            return None;
        }
        let bound = self.to_string()[self.figure.len()..].replace(' ', "");
        let value = worst.map_or("none".into(), |it| rounded(it).to_string());
        let mark = if verdict == Verdict::Missed { "!" } else { "" };
        Some(format!("{}={value}({bound}){mark}", self.figure))
    }

    fn worse(&self, one: f64, other: f64) -> f64 {
        match self.side {
            Side::AtMost => one.max(other),
            Side::AtLeast => one.min(other),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(target: &str, lines: &[&str]) -> Verdict {
        let runs = lines.iter().map(|line| line.parse().unwrap()).collect();
        let results = Results { runs, ..Results::default() };
        target.parse::<Target>().unwrap().judge("a", &results, None).verdict
    }

    #[test]
    fn the_worst_run_decides_and_a_freeze_is_no_excuse() {
        assert_eq!(verdict("p99_x <= 2", &["run a p99_x=1", "run a p99_x=2"]), Verdict::Met);
        assert_eq!(verdict("p99_x <= 2", &["run a p99_x=1", "run a p99_x=9/1"]), Verdict::Missed);
        assert_eq!(verdict("p99_x >= 2", &["run a p99_x=1", "run a p99_x=3"]), Verdict::Missed);
    }

    #[test]
    fn a_missing_figure_is_a_miss_but_a_missing_reference_is_not() {
        let target = "repair_s <= 1.5 * b.repair_s";
        assert_eq!(verdict(target, &["run a", "run b repair_s=10"]), Verdict::Missed);
        assert_eq!(verdict(target, &["run a repair_s=15"]), Verdict::Unjudged);
        assert_eq!(verdict(target, &["run a repair_s=15", "run b repair_s=10"]), Verdict::Met);
    }
}
