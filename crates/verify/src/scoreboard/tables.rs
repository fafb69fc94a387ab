//! The tables of figures in the documents, made from the committed results.
//!
//! A page asks for a table with a pair of comments, and whatever lies between them is replaced:
//!
//! ```text
//! <!-- scoreboard targets slow flood-* -->
//! <!-- end -->
//! ```
//!
//! `targets` gives a row to each target of the incidents named, and `summary` one to each incident.
//! `noise` gives each run's latencies, and `builds` says what was played, and where.
//! `scenarios` gives the verdict of each fault scenario.
//!
//! An incident that the current build has not played in full shows its shortened runs, marked as such.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use super::figures::{describe, with_unit};
use super::{Catalogue, Incident, Judgement, Results, ScenarioResults, Target, Verdict};

const OPENING: &str = "<!-- scoreboard ";
const CLOSING: &str = "<!-- end -->\n";
/// The files in `results/`, and the heading of the column that each fills.
const BUILDS: [(&str, &str); 2] = [("baseline.json", "before"), ("current.json", "now")];
/// The current build's runs that were altered, as by `--quick`.
const SHORTENED: &str = "shortened.json";
const NOISE: [&str; 9] = [
    "healthy_p99_ms",
    "p99_x",
    "p999_x",
    "volume_p99_x",
    "window_p99_x",
    "extra_wait_ms",
    "late_pct",
    "freeze_ms",
    "others_cores",
];

/// The committed results, and the incidents that they are judged by.
struct Tables {
    catalogue: Catalogue,
    /// In the order of [`BUILDS`]. A build that has not been played has no runs.
    builds: [Results; 2],
    shortened: Results,
    scenarios: ScenarioResults,
}

/// The files under `root` that do not follow from its results, each with what it should hold.
pub fn stale_files(root: &Path) -> anyhow::Result<BTreeMap<PathBuf, String>> {
    let paths = BUILDS.map(|(file, _)| root.join("results").join(file));
    let load =
        |path: &PathBuf| if path.exists() { Results::load(path) } else { Ok(Results::default()) };
    let tables = Tables {
        catalogue: Catalogue::built_in(),
        builds: [load(&paths[0])?, load(&paths[1])?],
        shortened: load(&root.join("results").join(SHORTENED))?,
        scenarios: ScenarioResults::load(&root.join("results/scenarios.json"))?,
    };
    let mut files = BTreeMap::new();
    for (path, results) in paths.into_iter().zip(&tables.builds).filter(|it| it.0.exists()) {
        for run in &results.runs {
            ensure!(
                tables.catalogue.get(&run.incident).is_some(),
                "there is no incident {}",
                run.incident
            );
            ensure!(!run.altered, "{} has an altered run of {}", path.display(), run.incident);
        }
        files.insert(
            path,
            results.to_json(&results.judge(&tables.catalogue, Some(&tables.builds[0]))),
        );
    }
    for page in pages(&root.join("docs"))?.into_iter().chain([root.join("README.md")]) {
        let text = tables.fill(&fs::read_to_string(&page)?);
        let text = text.with_context(|| format!("in {}", page.display()))?;
        files.insert(page, text);
    }
    files.retain(|path, text| fs::read_to_string(path).is_ok_and(|present| present != *text));
    Ok(files)
}

fn pages(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?
    {
        match entry?.path() {
            path if path.is_dir() => found.extend(pages(&path)?),
            path if path.extension().is_some_and(|it| it == "md") => found.push(path),
            _ => {}
        }
    }
    Ok(found)
}

impl Tables {
    fn fill(&self, page: &str) -> anyhow::Result<String> {
        let (mut filled, mut lines) = (String::new(), page.split_inclusive('\n'));
        while let Some(line) = lines.next() {
            filled += line;
            let Some(request) = line.strip_prefix(OPENING) else { continue };
            let request =
                request.trim_end().strip_suffix("-->").context("a comment is not closed")?;
            lines.find(|line| *line == CLOSING).context("a table has no `<!-- end -->`")?;
            filled += &self.table(request)?;
            filled += CLOSING;
        }
        Ok(filled)
    }

    fn table(&self, request: &str) -> anyhow::Result<String> {
        let mut words = request.split_whitespace();
        let form = words.next().unwrap_or_default();
        let incidents = words.map(|word| self.catalogue.select(word));
        let incidents = incidents.collect::<anyhow::Result<Vec<_>>>()?.concat().into_iter();
        let [before, now] = BUILDS.map(|(_, heading)| heading);
        Ok(match form {
            "targets" => markdown(
                &["incident", "figure", "target", before, now],
                incidents.flat_map(|it| self.target_rows(it)),
            ),
            "summary" => markdown(
                &["incident", "figure", "target", before, now, "targets met now"],
                incidents.map(|it| self.summary_row(it)),
            ),
            "noise" => {
                let headings = Vec::from_iter(["build"].into_iter().chain(NOISE.map(describe)));
                markdown(&headings, incidents.flat_map(|it| self.noise_rows(it)))
            }
            "builds" => markdown(&["column", "build", "machine", "runs"], self.build_rows()),
            "scenarios" => {
                let ScenarioResults { build, machine, .. } = &self.scenarios;
                let table = markdown(&ScenarioResults::HEADINGS, self.scenarios.rows());
                format!("Played on {build}, with {machine}.\n\n{table}")
            }
            _ => bail!("there is no form of table `{form}`"),
        })
    }

    /// What each column is filled from, unless its build has not played the incident.
    fn sources(&self, incident: &Incident) -> [Option<&Results>; 2] {
        let [before, now, shortened] = [&self.builds[0], &self.builds[1], &self.shortened]
            .map(|results| results.runs_of(&incident.name).next().map(|_| results));
        [before, now.or(shortened)]
    }

    fn judge(&self, incident: &Incident, target: &Target) -> [Option<Judgement>; 2] {
        let judge = |results| target.judge(&incident.name, results, Some(&self.builds[0]));
        self.sources(incident).map(|results| results.map(judge))
    }

    fn target_row(&self, title: String, incident: &Incident, target: &Target) -> Vec<String> {
        let [before, mut now] = self.judge(incident, target).map(|it| cell(target, it));
        if self.sources(incident)[1].is_some_and(|it| std::ptr::eq(it, &self.shortened)) {
            now += " (shortened)";
        }
        vec![title, describe(target.figure()).into(), target.bound_in_words(), before, now]
    }

    fn target_rows(&self, incident: &Incident) -> Vec<Vec<String>> {
        let is_played = self.sources(incident).iter().any(Option::is_some);
        let shown = if is_played { &incident.targets[..] } else { &incident.targets[..1] };
        let mut title = format!("`{}`: {}", incident.name, incident.about);
        shown.iter().map(|it| self.target_row(std::mem::take(&mut title), incident, it)).collect()
    }

    /// An incident's first target is the one that says most.
    fn summary_row(&self, incident: &Incident) -> Vec<String> {
        let mut row = self.target_row(incident.about.clone(), incident, &incident.targets[0]);
        let now = incident.targets.iter().filter_map(|it| self.judge(incident, it)[1].take());
        let verdicts: Vec<_> = now.map(|judgement| judgement.verdict).collect();
        let met = verdicts.iter().filter(|it| **it == Verdict::Met).count();
        row.push(if verdicts.is_empty() {
            String::new()
        } else {
            format!("{met} of {}", verdicts.len())
        });
        row
    }

    fn noise_rows(&self, incident: &Incident) -> Vec<Vec<String>> {
        let mut rows = Vec::new();
        for ((_, heading), results) in BUILDS.iter().zip(&self.builds) {
            rows.extend(results.runs_of(&incident.name).map(|run| {
                let cells = NOISE
                    .map(|name| value(name, run.figure(name), run.figure_without_freezes(name)));
                [heading.to_string()].into_iter().chain(cells).collect()
            }));
        }
        rows
    }

    fn build_rows(&self) -> impl Iterator<Item = Vec<String>> {
        let full = BUILDS.map(|(_, heading)| heading).into_iter().zip(&self.builds);
        let all = full.chain([("now (shortened)", &self.shortened)]);
        all.filter(|(_, it)| !it.runs.is_empty()).map(|(heading, it)| {
            vec![heading.into(), it.build.clone(), it.machine.clone(), it.runs.len().to_string()]
        })
    }
}

fn cell(target: &Target, judgement: Option<Judgement>) -> String {
    let Some(it) = judgement else { return "not played".into() };
    let value = value(target.figure(), it.worst, it.worst_without_freezes);
    match it.verdict {
        Verdict::Missed => format!("**{value}, {}**", it.verdict),
        Verdict::Met | Verdict::Unjudged => format!("{value}, {}", it.verdict),
    }
}

fn value(figure: &str, all: Option<f64>, without_freezes: Option<f64>) -> String {
    let show = |value: Option<f64>| value.map_or("none".into(), |it| with_unit(figure, it));
    match (show(all), show(without_freezes)) {
        (all, without) if all == without => all,
        (all, without) => format!("{all} ({without} without freezes)"),
    }
}

fn markdown(headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let head = [headings.join(" | "), vec!["---"; headings.len()].join(" | ")];
    let lines = head.into_iter().chain(rows.map(|cells| cells.join(" | ")));
    lines.map(|line| format!("| {line} |\n")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_replaced_and_the_page_around_it_is_kept() {
        let runs = vec!["run slow extra_wait_ms=87.21/12".parse().unwrap()];
        let builds = [Results { runs, ..Results::default() }, Results::default()];
        let runs = vec!["run hung altered extra_wait_ms=3".parse().unwrap()];
        let tables = Tables {
            catalogue: Catalogue::built_in(),
            builds,
            shortened: Results { runs, ..Results::default() },
            scenarios: ScenarioResults::default(),
        };
        let page = tables
            .fill("a\n<!-- scoreboard summary slow hung -->\nold\n<!-- end -->\nb\n")
            .unwrap();
        assert!(page.starts_with("a\n<!-- scoreboard") && page.ends_with("|\n<!-- end -->\nb\n"));
        assert!(page.contains(
            "| at most 20 ms | **87.2 ms (12 ms without freezes), missed** | not played |"
        ));
        assert!(page.contains("| not played | 3 ms, met (shortened) |"));
        assert!(!page.contains("old"));
        assert_eq!(tables.fill(&page).unwrap(), page);
        assert!(tables.fill("<!-- scoreboard summary slow -->\n").is_err());
    }
}
