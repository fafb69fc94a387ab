//! `ballast config`: the settings of the whole cluster.

use std::time::Duration;

use ballast_daemon::config::FailureDomain;
use ballast_monitor::admin::{Setting, Settings};
use clap::builder::BoolishValueParser;

use super::Options;
use super::output::{fields, word};

#[derive(clap::Subcommand)]
pub enum Config {
    /// Show every setting
    #[command(visible_alias = "get")]
    Show,
    /// Change one setting
    #[command(subcommand)]
    Set(Set),
}

#[derive(clap::Subcommand)]
pub enum Set {
    /// How long a node may be down or sidelined before its copies are rebuilt elsewhere
    RebuildAfter {
        /// Such as 10s or 5min
        #[arg(value_parser = crate::cli::parse_time)]
        time: Duration,
    },
    /// Whether slow nodes are sidelined and reads steered round them
    Isolation {
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = BoolishValueParser::new())]
        on: bool,
    },
    /// Whether, after a power cut, two copies go on without a third that is down. If both disks have
    /// gone back in time, that loses writes
    // Off by default, since it can lose writes; the wait that it saves was not measured.
    // `Policy::trust_disks`, in the monitor, says when to turn it on. See journal/markers.md.
    TrustDisks {
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = BoolishValueParser::new())]
        on: bool,
    },
    /// Whether tenants are kept from the room that groups would need if two nodes died. In a small
    /// cluster that is up to 27% of each disk
    KeepRoom {
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = BoolishValueParser::new())]
        on: bool,
    },
    /// What no two copies of a group may share; changing it moves data
    FailureDomain { domain: FailureDomain },
}

impl Config {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        if let Self::Set(set) = self {
            let setting = match set {
                Set::RebuildAfter { time } => Setting::RebuildAfter(time),
                Set::Isolation { on } => Setting::Isolation(on),
                Set::TrustDisks { on } => Setting::TrustDisks(on),
                Set::KeepRoom { on } => Setting::KeepRoom(on),
                Set::FailureDomain { domain } => Setting::FailureDomain(domain.into()),
            };
            client.order(&["settings"], &setting)?;
        }
        options.show(&client.get(&["settings"])?, describe)
    }
}

fn describe(settings: &Settings) -> String {
    let keep_room = match (settings.keep_room, settings.reserve_percent) {
        (false, _) => "off".into(),
        (true, 0) => "on".into(),
        (true, percent) => format!("on ({percent}% of each disk)"),
    };
    fields(&[
        ("rebuild-after", humantime::format_duration(settings.rebuild_after).to_string()),
        ("isolation", if settings.isolation { "on" } else { "off" }.into()),
        ("trust-disks", if settings.trust_disks { "on" } else { "off" }.into()),
        ("keep-room", keep_room),
        ("failure-domain", word(settings.failure_domain)),
    ])
}
