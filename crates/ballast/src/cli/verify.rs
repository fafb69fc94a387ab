//! `ballast verify`: faults under a recorded load, with every block's history checked.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, ensure};
use ballast_verify::cluster::Cluster;
use ballast_verify::scenario::{Clients, Played, Scenario, Setting, Tolerance, Verdict, play_all};

use super::Options;
use crate::output::{note, print};

#[derive(clap::Args)]
pub struct Verify {
    /// Each is played on a throwaway cluster, in memory or under $BALLAST_SCRATCH [default: all]
    #[arg(value_name = "SCENARIO")]
    scenarios: Vec<String>,
    /// Name the scenarios, and play none
    #[arg(long)]
    list: bool,
    /// How many to play at once [default: one for every four cores]
    #[arg(long, short)]
    jobs: Option<NonZeroUsize>,
    /// Picks the requests, and the faults of the random mixes
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Serve the disks through this FUSE fault injector, in place of the built-in one
    #[arg(long, value_name = "PROGRAM")]
    fuse: Option<PathBuf>,
    /// Instead, record against your own --cluster for this long while you cause the faults
    ///
    /// It works on four new volumes, which it deletes if all is well.
    #[arg(long, value_name = "TIME", value_parser = crate::cli::parse_time)]
    #[arg(conflicts_with_all = ["scenarios", "list", "fuse", "jobs"])]
    watch: Option<Duration>,
    /// The gateways to record through, such as nbd://host:10809 [default: the cluster's]
    #[arg(long, value_name = "URI", value_delimiter = ',', requires = "watch")]
    gateway: Vec<String>,
    /// Write the record here, one JSON value on each line
    #[arg(long, value_name = "FILE", requires = "watch", value_parser = super::report::path)]
    history: Option<PathBuf>,
}

impl Verify {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        if let Some(duration) = self.watch {
            return self.watch(options, duration);
        }
        if self.list {
            let all: Vec<_> = Scenario::all().map(|it| (it.name, it.about)).collect();
            let line = |(name, about): &(&str, &str)| format!("{name:<26}{about}");
            return options.show(&all, |all| all.iter().map(line).collect::<Vec<_>>().join("\n"));
        }
        let played = self.play(&self.chosen()?, !options.json)?;
        let count =
            |wanted: fn(&Verdict) -> bool| played.iter().filter(|it| wanted(&it.verdict)).count();
        let failed = count(|verdict| matches!(verdict, Verdict::Failed(_)));
        let skipped = count(|verdict| matches!(verdict, Verdict::Skipped(_)));
        let passed = played.len() - failed - skipped;
        options
            .show(&played, |_| format!("{passed} passed, {failed} failed, {skipped} skipped"))?;
        ensure!(failed == 0, "the cluster did not keep its promises");
        Ok(())
    }

    fn chosen(&self) -> anyhow::Result<Vec<&'static Scenario>> {
        let find = |name: &String| {
            let found = Scenario::all().find(|scenario| scenario.name == name);
            found.with_context(|| {
                format!("there is no scenario `{name}`; see `ballast verify --list`")
            })
        };
        if self.scenarios.is_empty() {
            Ok(Scenario::all().collect())
        } else {
            self.scenarios.iter().map(find).collect()
        }
    }

    fn play(&self, scenarios: &[&Scenario], aloud: bool) -> anyhow::Result<Vec<Played>> {
        let setting = Setting {
            fuse: self.fuse.clone(),
            ..Setting::new(std::env::current_exe()?, self.seed)
        };
        let jobs = self.jobs.map_or_else(Scenario::at_once, NonZeroUsize::get);
        Ok(play_all(scenarios, &setting, jobs, |played| {
            if aloud {
                _ = print(format!("{played}\n"));
            }
        }))
    }

    fn watch(&self, options: &Options, duration: Duration) -> anyhow::Result<()> {
        let cluster = Cluster::attach(&std::env::current_exe()?, options.cluster()?)?;
        let gateways =
            if self.gateway.is_empty() { cluster.gateways() } else { self.gateway.clone() };
        ensure!(!gateways.is_empty(), "which gateways? Pass --gateway");
        let prefix = format!("verify-{:08x}-", rand::random::<u32>());
        note(format!(
            "Making the volumes {prefix}*. If anything fails, they are left for you to see."
        ));
        let clients = Clients::start(&cluster, &gateways, &prefix, false, self.seed)?;
        clients.serves("at the start")?;
        note(format!(
            "Recording for {}. Do your worst, and undo it in time.",
            humantime::format_duration(duration)
        ));
        thread::sleep(duration);
        let ended = clients.serves("at the end").and_then(|()| clients.audit("at the end"));
        let history = clients.load.finish();
        if let Some(path) = &self.history {
            let written = fs::File::create(path).and_then(|file| history.write_to(file));
            written.with_context(|| format!("cannot write {}", path.display()))?;
        }
        let summary = Tolerance { disconnects: true, error: None }.judge(&history)?;
        ended?;
        options.show(&summary, |summary| format!("Every block is linearizable: {summary}"))?;
        // The gateways take a moment to let go of them.
        thread::sleep(Duration::from_secs(2));
        for volume in &clients.volumes {
            cluster.run(&format!("volume delete {volume} --yes"))?;
        }
        Ok(())
    }
}
