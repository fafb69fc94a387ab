//! `ballast backup`. The `ballast-backup` crate keeps the store, and these modules speak to the cluster.

mod create;
mod link;
mod restore;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use ballast_backup::{BackupName, Catalogue, Key, Location, Manifest, Store, WhileBusy};
use ballast_daemon::units::{count, show_size};
use serde_json::json;

use super::credential::date;
use super::output::{confirm, table};
use super::{Options, wait};
use crate::output::note;

#[derive(clap::Subcommand)]
pub enum Backup {
    /// Save volumes as of one moment, reading only what has changed since their last backup
    Create(create::Create),
    /// List a store's backups, oldest first
    #[command(visible_alias = "ls")]
    List {
        /// Only those of this name
        name: Option<String>,
        #[command(flatten)]
        from: From,
    },
    /// Read every piece, and fail if any is wrong or missing
    Verify {
        /// Only the backups of this name
        name: Option<String>,
        #[command(flatten)]
        from: From,
    },
    /// Make a backup's volumes again. It never overwrites one
    Restore(restore::Restore),
    /// Delete a backup, and what only it needs
    Delete {
        #[arg(value_name = "NAME@ID")]
        backup: BackupName,
        #[command(flatten)]
        from: From,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Delete what no backup needs, such as the pieces of one that was cut short
    Prune {
        #[command(flatten)]
        from: From,
    },
}

#[derive(clap::Args)]
pub struct From {
    /// A directory, or s3://BUCKET/PREFIX with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL or AWS_REGION
    #[arg(long, env = "BALLAST_STORE", value_name = "STORE")]
    from: Location,
    #[command(flatten)]
    sealing: Sealing,
}

#[derive(clap::Args)]
struct Sealing {
    /// 32 or more secret bytes, which seal the store. Without a copy of them no backup can be read
    #[arg(long, env = "BALLAST_KEY_FILE", value_name = "FILE", required_unless_present = "no_key")]
    key_file: Option<PathBuf>,
    /// The store has no key, so whoever can read it can read the volumes
    #[arg(long, conflicts_with = "key_file")]
    no_key: bool,
}

impl Sealing {
    fn key(&self) -> ballast_backup::Result<Key> {
        self.key_file.as_deref().map_or_else(|| Ok(Key::none()), Key::load)
    }
}

impl From {
    fn open(&self) -> ballast_backup::Result<Store> {
        Store::open(&self.from, self.sealing.key()?)
    }
}

impl Backup {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        match self {
            Self::Create(create) => create.run(options),
            Self::List { name, from } => list(options, &from.open()?.list(name.as_deref())?),
            Self::Verify { name, from } => verify(options, &from.open()?, name.as_deref()),
            Self::Restore(restore) => restore.run(options),
            Self::Delete { backup, from, yes } => {
                let store = from.open()?;
                confirm(yes, &format!("Deleting {backup} cannot be undone."), &backup.name)?;
                store.forget(&backup)?;
                match prune(&store) {
                    Ok(freed) => options.done(format!("{backup} is deleted. {freed}")),
                    Err(error) => {
                        bail!("{backup} is deleted, but its space is not yet freed: {error}")
                    }
                }
            }
            Self::Prune { from } => options.done(prune(&from.open()?)?),
        }
    }
}

fn prune(store: &Store) -> ballast_backup::Result<String> {
    let tell =
        |running: usize| note(format!("Waiting for {} to end.", count(running, "running backup")));
    Ok(format!("Freed {}.", show_size(store.prune(WhileBusy::Wait(&tell))?.freed_bytes)))
}

/// One damaged backup must not hide the others from somebody who needs them.
fn list(options: &Options, Catalogue { backups, damaged }: &Catalogue) -> anyhow::Result<()> {
    let names = |it: &Manifest| Vec::from_iter(it.volumes.iter().map(|it| it.name.clone()));
    let data = |it: &Manifest| it.volumes.iter().map(|it| it.tree.data_bytes).sum::<u64>();
    let value = |it: &Manifest| json!({ "backup": it.backup.to_string(), "unix_ms": it.unix_ms, "volumes": names(it), "data_bytes": data(it) });
    let row = |it: &Manifest| {
        let taken = date(Duration::from_millis(it.unix_ms));
        [it.backup.to_string(), taken, show_size(data(it)), names(it).join(", ")]
    };
    options.show(&Vec::from_iter(backups.iter().map(value)), |_| {
        table(["BACKUP", "TAKEN", "DATA", "VOLUMES"], backups.iter().map(row))
    })?;
    damaged.iter().for_each(|error| note(error.to_string()));
    ensure!(damaged.is_empty(), "{} cannot be listed", count(damaged.len(), "more backup"));
    Ok(())
}

fn verify(options: &Options, store: &Store, name: Option<&str>) -> anyhow::Result<()> {
    let (Catalogue { backups, damaged }, bar) = (store.list(name)?, wait::transfer_bar(None)?);
    if let Some(name) = name.filter(|_| backups.is_empty() && damaged.is_empty()) {
        bail!("no backup is named {name}");
    }
    let verdict = store.verify(&backups, &bar);
    bar.finish_and_clear();
    let verdict = verdict?;
    damaged.iter().for_each(|error| note(error.to_string()));
    verdict.spoilt.iter().for_each(|(backup, error)| note(format!("{backup}: {error}")));
    let (sound, spoilt) = (count(verdict.sound, "backup"), verdict.spoilt.len() + damaged.len());
    ensure!(
        spoilt == 0,
        "{} cannot be restored, and {sound} can. Later backups may share what is lost, so run `backup create --full` for these volumes",
        count(spoilt, "backup")
    );
    options.done(format!("Verified {sound}, with {} of data.", show_size(bar.position())))
}
