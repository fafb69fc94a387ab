//! `ballast upgrade` and `ballast version`: who runs what, and the step that cannot be undone.

use std::collections::BTreeMap;

use ballast_daemon::api::NewFormat;
use ballast_daemon::units::count;
use ballast_map::Version;
use ballast_monitor::admin::{Program, Status};
use serde::Serialize;

use super::Options;
use super::output::{confirm, table};

const MAX_NAMES: usize = 4;

#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Show which daemons run which release, and what the next step is
    Status,
    /// Begin to use the new release's format. After this there is no going back
    Finish {
        /// Leave behind a daemon that is down. It is turned away until it has been upgraded
        #[arg(long, value_name = "NAME", num_args = 1..)]
        without: Vec<String>,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Serialize)]
struct Versions {
    format: u8,
    programs: Vec<Running>,
}

#[derive(Serialize)]
struct Running {
    #[serde(flatten)]
    program: Program,
    daemons: Vec<String>,
}

impl Versions {
    /// A gateway that has stopped in good order may never run again, so it is shown only while it keeps
    /// `finish` from passing.
    fn of(status: &Status) -> Self {
        let monitors =
            status.monitors.iter().filter_map(|it| Some((it.version.as_ref()?, &it.name)));
        let nodes = status.nodes.iter().map(|it| (&it.version, &it.name));
        let newest = monitors.clone().map(|(it, _)| it.newest_format).max().unwrap_or_default();
        let is_behind = |program: &Program| program.newest_format.max(status.format) < newest;
        let gateways = status.gateways.iter();
        let gateways =
            gateways.filter(|it| it.up || it.is_missed() || !it.revoked && is_behind(&it.version));
        let mut programs = BTreeMap::<_, Vec<_>>::new();
        for (program, name) in
            monitors.chain(nodes).chain(gateways.map(|it| (&it.version, &it.name)))
        {
            programs.entry(program.clone()).or_default().push(name.clone());
        }
        let programs = programs.into_iter().map(|(program, daemons)| Running { program, daemons });
        Self { format: status.format, programs: programs.collect() }
    }

    fn newest_format(&self) -> u8 {
        self.programs.iter().map(|it| it.program.newest_format).max().unwrap_or(self.format)
    }

    /// Nothing if there is nothing to do.
    fn next_step(&self) -> Option<String> {
        let (format, newest) = (self.format, self.newest_format());
        if self.programs.len() > 1 {
            Some("Upgrade the rest, one host at a time.".into())
        } else if newest > format {
            Some(format!(
                "`ballast upgrade finish` begins format {newest}. Until then you can go back."
            ))
        } else {
            None
        }
    }

    fn describe(&self) -> String {
        let row = |it: &Running| {
            let (named, more) = it.daemons.split_at(it.daemons.len().min(MAX_NAMES));
            let more =
                if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
            let Program { release, newest_format } = it.program.clone();
            [release, newest_format.to_string(), named.join(", ") + &more]
        };
        let table = table(["RELEASE", "NEWEST FORMAT", "DAEMONS"], self.programs.iter().map(row));
        let next = self.next_step().unwrap_or("There is nothing to finish.".into());
        format!("{table}\n\nThe cluster uses format {}. {next}", self.format)
    }
}

/// One line, for `status`.
pub fn summary(status: &Status) -> String {
    let versions = Versions::of(status);
    let part =
        |it: &Running| format!("{} on {}", it.program.release, count(it.daemons.len(), "daemon"));
    let parts: Vec<_> = versions.programs.iter().map(part).collect();
    let hint = versions.next_step().map_or("", |_| "; see `ballast upgrade status`");
    format!("{}, in format {}{hint}", parts.join(", "), versions.format)
}

impl Upgrade {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        let versions = Versions::of(&client.status()?);
        let Self::Finish { without, yes } = self else {
            return options.show(&versions, Versions::describe);
        };
        let format = versions.newest_format();
        if format > versions.format {
            let risk = format!(
                "Once format {format} is in use, no daemon can go back to an older release."
            );
            confirm(yes, &risk, "finish")?;
            client.order(&["format"], &NewFormat { format, without })?;
        }
        options.done(format!("The cluster uses format {format}."))
    }
}

/// This program's own. It needs no cluster.
pub fn version(options: &Options) -> anyhow::Result<()> {
    let Version { release, oldest, newest } = Version::THIS;
    let json = serde_json::json!({
        "release": release.to_string(), "oldest_format": oldest, "newest_format": newest,
    });
    options.show(&json, |_| match oldest == newest {
        true => format!("ballast {release}, which knows format {newest}"),
        false => format!("ballast {release}, which knows formats {oldest} to {newest}"),
    })
}
