//! A real Prometheus that scrapes every daemon of a cluster, and runs the package's alert rules.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use ballast_verify::cluster::{Cluster, output_of};
use serde_json::Value;

use crate::{Background, REPOSITORY, eventually, path_of, sh};

const ADDRESS: &str = "127.0.0.9:9099";
/// How many seconds stand for each minute in the rules.
pub const MINUTE: u64 = 2;
/// Longer than two scrapes. In real time the shortest is six, so no single sample fires an alert.
const SHORTEST_FOR: u64 = 7;

pub struct Prometheus {
    process: Background,
}

pub fn packaged(path: &str) -> String {
    fs::read_to_string(format!("{REPOSITORY}/packaging/{path}")).unwrap()
}

/// The package's rules in quick time, with a bound on latency that a busy test machine can meet.
fn rules() -> String {
    let mut rules = packaged("prometheus/alerts.yml").replace("le=\"0.002048\"", "le=\"0.262144\"");
    for minutes in [1, 2, 5, 10] {
        let seconds = minutes * MINUTE;
        rules = rules
            .replace(&format!("for: {minutes}m"), &format!("for: {}s", seconds.max(SHORTEST_FOR)))
            .replace(&format!("[{minutes}m]"), &format!("[{seconds}s]"))
            .replace(&format!(") > {}\n", minutes * 60), &format!(") > {seconds}\n"));
    }
    rules.replace(") > 2 * 86400\n", ") > 2\n")
}

impl Prometheus {
    /// Returns once it has scraped every daemon.
    pub fn watch(cluster: &Cluster) -> Self {
        let urls =
            Vec::from_iter(cluster.everyone().iter().map(|it| path_of(cluster, it, "metrics")));
        let targets: Vec<_> = urls.iter().map(|url| url.split('/').nth(2).unwrap()).collect();
        // A monitor without a quorum takes two seconds to say so.
        let config = format!(
            "{{global: {{scrape_interval: 3s, evaluation_interval: 1s}}, rule_files: [alerts.yml], \
             scrape_configs: [{{job_name: ballast, static_configs: [{{targets: {targets:?}}}]}}]}}"
        );
        fs::write(cluster.scratch("prometheus.yml"), config).unwrap();
        fs::write(cluster.scratch("alerts.yml"), "").unwrap();
        let mut command = Command::new("prometheus");
        command.args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            "--log.level=error",
        ]);
        command.args(["--web.listen-address", ADDRESS]).current_dir(cluster.scratch(""));
        let prometheus = Self { process: Background::start(&mut command) };
        prometheus.wait_for(&format!("sum(up) == {}", urls.len()));
        // Prometheus takes seconds to begin scraping, which in quick time would be a lost quorum.
        fs::write(cluster.scratch("alerts.yml"), rules()).unwrap();
        sh(cluster, &format!("kill -HUP {}", prometheus.process.0.id()));
        let list = format!("curl -s --noproxy '*' http://{ADDRESS}/api/v1/rules");
        eventually("the rules", || sh(cluster, &list).contains("BallastNoQuorum").then_some(()));
        prometheus
    }

    fn query(&self, query: &str) -> Option<Vec<Value>> {
        let mut promtool = Command::new("promtool");
        promtool.args(["query", "instant", "-o", "json", &format!("http://{ADDRESS}"), query]);
        serde_json::from_str(&output_of(&mut promtool).ok()?).ok()
    }

    #[track_caller]
    pub fn wait_for(&self, query: &str) {
        eventually(query, || {
            let found = self.query(query).filter(|series| !series.is_empty());
            if found.is_none() {
                std::thread::sleep(std::time::Duration::from_millis(500));
            }
            found
        });
    }

    /// The names of the alerts that have ever fired.
    pub fn fired(&self) -> BTreeSet<String> {
        let all = self.query(r#"count_over_time(ALERTS{alertstate="firing"}[1h])"#).unwrap();
        all.iter().map(|it| it["metric"]["alertname"].as_str().unwrap().into()).collect()
    }
}
