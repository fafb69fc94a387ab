//! `ballast schedule`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use ballast_monitor::admin::{ScheduleSummary, ScheduleTerms};
use humantime::{format_duration, format_rfc3339_seconds};

use super::Options;
use super::output::table;

#[derive(clap::Subcommand)]
pub enum Schedule {
    /// Make a schedule, which takes its first snapshots at once, or change one
    Set {
        /// Its snapshots are named by this and the time
        name: String,
        /// Up to 64, which are taken at one moment
        #[arg(required = true)]
        volumes: Vec<String>,
        /// How often, such as 15m or 1d
        #[arg(long, value_parser = humantime::parse_duration)]
        every: Duration,
        /// How many of its snapshots each volume keeps. Older ones are deleted
        #[arg(long)]
        keep: u32,
    },
    /// List the schedules, and say why any is failing
    #[command(visible_alias = "ls")]
    List,
    /// End a schedule; its snapshots stay
    #[command(visible_alias = "rm")]
    Delete { name: String },
}

impl Schedule {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        match self {
            Self::Set { name, volumes, every, keep } => {
                ensure!(every.subsec_nanos() == 0, "--every takes whole seconds");
                let every_seconds = every.as_secs().try_into().context("--every is too long")?;
                client.order(
                    &["schedules", &name],
                    &ScheduleTerms { volumes, every_seconds, keep },
                )?;
                options.done(format!(
                    "{name} runs every {}, and keeps {keep}.",
                    format_duration(every)
                ))
            }
            Self::List => options.show::<Vec<_>>(&client.get(&["schedules"])?, |all| list(all)),
            Self::Delete { name } => {
                client.delete(&["schedules", &name])?;
                options.done(format!("{name} is deleted. Its snapshots stay."))
            }
        }
    }
}

fn list(all: &[ScheduleSummary]) -> String {
    let time = |ms| format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms)).to_string();
    let row = |it: &ScheduleSummary| {
        [
            it.name.clone(),
            format_duration(Duration::from_secs(it.terms.every_seconds.into())).to_string(),
            it.terms.keep.to_string(),
            it.terms.volumes.join(","),
            it.taken_unix_ms.map_or("never".into(), time),
            it.failure.clone().unwrap_or_default(),
        ]
    };
    table(["NAME", "EVERY", "KEEP", "VOLUMES", "TAKEN", "FAILURE"], all.iter().map(row))
}
