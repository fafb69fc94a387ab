//! The runs of one build on one machine, as JSON and as one line each.

use std::collections::BTreeMap;
use std::fmt;
use std::fs;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::figures::{FIGURES, Sheet, is_figure, rounded};
use super::{Catalogue, Incident, Judgement};

/// The figures that a [brief](Run::brief) gives beside those that have a target.
const CONTEXT: [&str; 7] = [
    "offered_per_s",
    "healthy_p99_ms",
    "p99_ms",
    "longest_ms",
    "lagged",
    "repair_mib_s",
    "burst_ms",
];

/// What a results file holds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// Which build was played.
    pub build: String,
    /// What it was played on, and whether anything else ran there.
    pub machine: String,
    /// Every run, in the order in which they were played.
    pub runs: Vec<Run>,
}

/// One play of one incident.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The incident's name.
    pub incident: String,
    /// Whether its windows, sizes or hardware were other than the table says.
    pub altered: bool,
    /// None at all, if the run could not be finished.
    pub figures: Sheet,
    /// The figures that change when the requests that a freeze explains are left out.
    pub without_freezes: Sheet,
    /// How often each node lagged, and was sidelined.
    pub lagged: BTreeMap<String, u64>,
    /// How often each node was sidelined.
    pub sidelined: BTreeMap<String, u64>,
}

impl Results {
    /// Reads a file in the form of [`Results::to_json`].
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read the results in {}", path.display()))
    }

    /// The runs, with what became of each target.
    pub fn to_json(&self, targets: &[Judgement]) -> String {
        #[derive(Serialize)]
        struct File<'a> {
            #[serde(flatten)]
            results: &'a Results,
            targets: &'a [Judgement],
        }
        serde_json::to_string_pretty(&File { results: self, targets }).expect("plain data") + "\n"
    }

    /// In the order in which they were played.
    pub fn runs_of(&self, incident: &str) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.incident == incident)
    }

    /// Of those runs of the incident that have the figure.
    pub fn median(&self, incident: &str, figure: &str) -> Option<f64> {
        let mut values: Vec<_> =
            self.runs_of(incident).filter_map(|it| it.figure(figure)).collect();
        values.sort_by(f64::total_cmp);
        values.get(values.len() / 2).copied()
    }

    /// Judges every target of every incident that has been played.
    pub fn judge(&self, catalogue: &Catalogue, baseline: Option<&Self>) -> Vec<Judgement> {
        let incidents = catalogue.incidents().iter();
        let played = incidents.filter(|incident| self.runs_of(&incident.name).next().is_some());
        let targets = played.flat_map(|it| it.targets.iter().map(|target| (&it.name, target)));
        targets.map(|(incident, target)| target.judge(incident, self, baseline)).collect()
    }
}

impl Run {
    /// One line, with each figure beside its target. A miss has a `!`, and a met target of none is left out.
    pub fn brief(&self, incident: &Incident) -> String {
        let alone = Results { runs: vec![self.clone()], ..Results::default() };
        let judged = incident.targets.iter().filter_map(|it| it.brief(&self.incident, &alone));
        let has_target = |name| incident.targets.iter().any(|it| it.figure() == name);
        let context = CONTEXT.into_iter().filter(|name| !has_target(*name));
        let context = context.filter_map(|it| Some(format!("{it}={}", rounded(self.figure(it)?))));
        let [judged, context] =
            [Vec::from_iter(judged), Vec::from_iter(context)].map(|it| it.join(" "));
        format!("{}: {judged} | {context}", self.incident)
    }

    /// Counting every request.
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.figures.get(name)
    }

    /// Leaving out the requests that a freeze explains.
    pub fn figure_without_freezes(&self, name: &str) -> Option<f64> {
        self.without_freezes.get(name).or(self.figure(name))
    }
}

/// One line that loses nothing, such as `run slow p99_x=9.1/1.2 who_lagged=node-3:2`. After a
/// slash comes the figure without freezes, where that differs.
impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "run {}{}", self.incident, if self.altered { " altered" } else { "" })?;
        for (name, _) in FIGURES {
            self.figure(name).map_or(Ok(()), |value| write!(f, " {name}={value}"))?;
            self.without_freezes.get(name).map_or(Ok(()), |value| write!(f, "/{value}"))?;
        }
        for (name, counts) in [("who_lagged", &self.lagged), ("who_sidelined", &self.sidelined)] {
            let counts = Vec::from_iter(counts.iter().map(|(node, it)| format!("{node}:{it}")));
            if !counts.is_empty() {
                write!(f, " {name}={}", counts.join(","))?;
            }
        }
        Ok(())
    }
}

impl FromStr for Run {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let mut words =
            line.strip_prefix("run ").context("a run starts with `run`")?.split_whitespace();
        let incident = words.next().context("the incident's name is missing")?.into();
        let mut run = Self { incident, ..Self::default() };
        for word in words {
            match word.split_once('=').unwrap_or((word, "")) {
                ("altered", "") => run.altered = true,
                ("who_lagged", counts) => run.lagged = parse_counts(counts)?,
                ("who_sidelined", counts) => run.sidelined = parse_counts(counts)?,
                (name, values) => {
                    ensure!(is_figure(name), "there is no figure {name}");
                    let sheets = [&mut run.figures, &mut run.without_freezes];
                    for (sheet, value) in sheets.into_iter().zip(values.splitn(2, '/')) {
                        sheet.enter(name, value.parse().with_context(|| format!("in {word}"))?);
                    }
                }
            }
        }
        Ok(run)
    }
}

fn parse_counts(text: &str) -> anyhow::Result<BTreeMap<String, u64>> {
    let parse = |item: &str| {
        let (node, count) = item.split_once(':').context("write NODE:COUNT")?;
        Ok((node.into(), count.parse()?))
    };
    text.split(',').map(parse).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_survives_a_trip_through_json() {
        let line = "run slow altered failures=0 p99_x=91.5/1.207 who_lagged=node-1:2,node-3:40";
        let json = serde_json::to_string(&line.parse::<Run>().unwrap()).unwrap();
        assert_eq!(serde_json::from_str::<Run>(&json).unwrap().to_string(), line);
    }
}
