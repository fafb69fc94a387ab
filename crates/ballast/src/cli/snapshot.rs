//! `ballast snapshot`.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use ballast_monitor::admin::{Diff, Extent, SnapshotOrder, SnapshotSummary};

use super::Options;
use super::output::{confirm, table};
use super::volume::{patiently, yes_or_no};
use crate::api::{Client, ClientError};
use crate::units::show_size;

#[derive(clap::Subcommand)]
pub enum Snapshot {
    /// Keep a volume as it is at this moment, even while it is open
    Create {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
    },
    /// List a volume's snapshots, oldest first
    List { volume: String },
    /// List the places in which two snapshots of one volume may differ
    Diff {
        #[arg(value_name = "VOLUME@OLD")]
        old: SnapshotName,
        #[arg(value_name = "VOLUME@NEW")]
        new: SnapshotName,
    },
    /// Make a closed volume read as its snapshot again; later snapshots stay
    Rollback {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Delete a snapshot; its clones and the other snapshots read as before
    Delete {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
}

/// `VOLUME@NAME`.
#[derive(Clone, Debug)]
pub struct SnapshotName {
    pub volume: String,
    pub name: String,
}

impl FromStr for SnapshotName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parts = text.split_once('@').filter(|(it, name)| !it.is_empty() && !name.is_empty());
        let (volume, name) = parts.context("a snapshot is named as VOLUME@NAME")?;
        Ok(Self { volume: volume.into(), name: name.into() })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.volume, self.name)
    }
}

impl SnapshotName {
    pub fn order(&self, client: &Client, order: &SnapshotOrder) -> Result<(), ClientError> {
        client.order(&["snapshots", &self.volume, &self.name], order)
    }

    /// Every page of the places in which it may differ from `old`.
    pub fn diff(&self, client: &Client, old: &Self) -> anyhow::Result<Vec<Extent>> {
        ensure!(old.volume == self.volume, "{old} and {self} are not snapshots of one volume");
        let (mut extents, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page: Diff =
                client.get(&["diff", &self.volume, &old.name, &self.name, &from.to_string()])?;
            extents.extend(page.extents);
            next = page.next;
        }
        Ok(extents)
    }
}

impl Snapshot {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        match self {
            Self::Create { snapshot } => {
                snapshot.order(&client, &SnapshotOrder::Create)?;
                options.done(format!("Took {snapshot}."))
            }
            Self::List { volume } => {
                options.show::<Vec<_>>(&client.get(&["snapshots", &volume])?, |all| list(all))
            }
            Self::Diff { old, new } => options.show(&new.diff(&client, &old)?, |all| extents(all)),
            Self::Rollback { snapshot, yes } => {
                let volume = &snapshot.volume;
                let risk = format!("What {volume} holds now is lost, unless a snapshot has it.");
                confirm(yes, &risk, volume)?;
                patiently(|| snapshot.order(&client, &SnapshotOrder::Rollback))?;
                options.done(format!("{volume} reads as {snapshot} again."))
            }
            Self::Delete { snapshot, yes } => {
                confirm(yes, &format!("Deleting {snapshot} cannot be undone."), &snapshot.name)?;
                patiently(|| snapshot.order(&client, &SnapshotOrder::Delete))?;
                options
                    .done(format!("{snapshot} is deleted. Its space is freed in the background."))
            }
        }
    }
}

fn list(snapshots: &[SnapshotSummary]) -> String {
    let row = |it: &SnapshotSummary| {
        let taken =
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(it.unix_ms));
        [
            it.name.clone(),
            show_size(it.size),
            taken.to_string(),
            it.clones.to_string(),
            yes_or_no(it.open),
        ]
    };
    table(["NAME", "SIZE", "TAKEN", "CLONES", "OPEN"], snapshots.iter().map(row))
}

fn extents(all: &[Extent]) -> String {
    table(["OFFSET", "LENGTH"], all.iter().map(|it| [it.offset.to_string(), it.length.to_string()]))
}
