//! `ballast backup create`: takes the snapshots, saves them, and lets go of the last ones.
//!
//! A snapshot is named after its backup, so the next run finds from the volume what it may build on.

use std::num::NonZero;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use ballast_backup::{Label, Limits, Location, Manifest, Run, SavedVolume, Store, Tree, WhileBusy};
use ballast_cast::Cast;
use ballast_daemon::api::{Client, ClientError};
use ballast_daemon::units::{count, show_size};
use ballast_monitor::admin::{
    BackupOrder, BackupSnapshot, BackupSource, Diff, NO_SNAPSHOT, NewSnapshot, check_name,
    with_number,
};
use indicatif::ProgressBar;
use serde_json::json;

use super::Sealing;
use super::link::{Link, Transfer};
use crate::cli::{Options, wait};
use crate::output::note;
use crate::route::Route;

/// A gateway lets go of a snapshot a moment after its last reader has.
const TRIES_TO_RELEASE: u32 = 10;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Create {
    /// What to call this series of backups, such as the VM's name
    name: String,
    /// Up to 64
    #[arg(value_name = "VOLUME", required = true)]
    volumes: Vec<String>,
    /// A directory, or s3://BUCKET/PREFIX with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL or AWS_REGION
    #[arg(long, env = "BALLAST_STORE", value_name = "STORE")]
    to: Location,
    #[command(flatten)]
    sealing: Sealing,
    /// Then delete the oldest backups of this name, and keep so many [default: all]
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZero<usize>>,
    /// Leave their space for `backup prune` to free, which is quicker for a store of many VMs
    #[arg(long)]
    no_prune: bool,
    /// Read and send everything again, which mends the damaged pieces that the volumes still hold
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    transfer: Transfer,
}

/// The snapshots of one run.
struct Job<'a> {
    create: &'a Create,
    store: &'a Store,
    route: Route<'a>,
    label: Label,
}

impl Create {
    pub fn run(&self, options: &Options) -> anyhow::Result<()> {
        self.volumes.iter().chain([&self.name]).try_for_each(|name| check_name(name))?;
        let (client, gateway) = (options.client()?, self.transfer.gateway.uri(options)?);
        let route = options.route(&client, &gateway)?;
        // A misspelt volume must not leave a new store behind.
        self.sources(&client)?;
        let store = Store::open_or_make(&self.to, self.sealing.key()?)?;
        let (bar, mut job, mut bytes) = (wait::transfer_bar(Some(0))?, None, (0, 0));
        let outcome = store.back_up(&self.name, |run| {
            run.sends_all = self.full;
            let job =
                job.insert(Job { create: self, store: &store, route, label: run.label.clone() });
            Ok(job.save(run, &bar).inspect(|_| bytes = run.bytes_read_and_stored())?)
        });
        bar.finish_and_clear();
        if let Some(Err(error)) =
            job.map(|job| if outcome.is_ok() { job.finish() } else { job.abandon() })
        {
            note(format!("warning: a snapshot may be left until the next backup: {error:#}"));
        }
        let (Manifest { backup, .. }, (read, stored)) = (outcome?, bytes);
        let retained = self.retain(&store, &backup);
        let retained = retained
            .with_context(|| format!("{backup} is saved, but older backups may be left"))?;
        let report =
            json!({ "backup": backup.to_string(), "read_bytes": read, "stored_bytes": stored });
        options.show(&report, |_| {
            format!(
                "Saved {backup}: read {}, and stored {}.{retained}",
                show_size(read),
                show_size(stored)
            )
        })
    }

    fn sources(&self, client: &Client) -> Result<Vec<BackupSource>, ClientError> {
        client.get(&["backups", &self.volumes.join(",")])
    }

    /// Returns what there is to say of it.
    fn retain(&self, store: &Store, latest: &ballast_backup::BackupName) -> anyhow::Result<String> {
        let Some(keep) = self.keep else { return Ok(String::new()) };
        let old = store.keep(latest, keep.get())?;
        if old.is_empty() {
            return Ok(String::new());
        }
        let pruned = (!self.no_prune).then(|| store.prune(WhileBusy::Leave)).transpose()?;
        let space = match pruned.filter(|it| it.is_complete) {
            Some(pruned) => format!("freed {}", show_size(pruned.freed_bytes)),
            None => "left the space for the next pruning".into(),
        };
        Ok(format!(" Deleted {}, and {space}.", count(old.len(), "older backup")))
    }
}

fn named(source: &BackupSource, snapshot: &BackupSnapshot) -> NewSnapshot {
    NewSnapshot { volume: source.name.clone(), name: snapshot.name.clone() }
}

impl Job<'_> {
    fn own_snapshots(&self) -> Vec<NewSnapshot> {
        let new =
            |volume: &String| NewSnapshot { volume: volume.clone(), name: self.label.to_string() };
        self.create.volumes.iter().map(new).collect()
    }

    fn own<'a>(&self, source: &'a BackupSource) -> anyhow::Result<&'a BackupSnapshot> {
        let own = source.snapshots.iter().find(|it| it.name == self.label.to_string());
        own.with_context(|| {
            format!(
                "this backup's snapshot of {} has been deleted, perhaps by another run",
                source.name
            )
        })
    }

    /// The snapshots that earlier runs have taken, newest first.
    fn earlier<'a>(
        &self,
        source: &'a BackupSource,
    ) -> impl Iterator<Item = (Label, &'a BackupSnapshot)> {
        let own = self.own(source).map_or(0, |it| it.id);
        let older = source.snapshots.iter().rev().filter(move |it| it.id < own);
        older.filter_map(|it| Some((Label::of_snapshot(&it.name)?, it)))
    }

    fn order(&self, order: &BackupOrder) -> Result<(), ClientError> {
        self.route.client.order(&["backups"], order)
    }

    fn save(&self, run: &Run, bar: &ProgressBar) -> anyhow::Result<(u64, Vec<SavedVolume>)> {
        self.order(&BackupOrder::Begin(self.own_snapshots()))?;
        let sources = self.create.sources(self.route.client)?;
        // While they are open, nobody can delete them.
        let open = |source: &BackupSource| {
            let own = self.own(source)?;
            let export = format!("{}@{}", source.name, own.name);
            Link::open(self.route, &export, (own.id, own.size), &self.create.transfer)
        };
        let links: Vec<_> = sources.iter().map(open).collect::<Result<_, _>>()?;
        self.release_unfinished(&sources)?;
        let save = |(source, link)| self.save_volume(run, source, link, bar);
        let volumes = sources.iter().zip(&links).map(save).collect::<Result<_, _>>()?;
        for source in &self.create.sources(self.route.client)? {
            let own = self.own(source)?;
            // A cluster that was copied whole has the same numbers, but does not see the other's clients.
            ensure!(own.open, "the gateway has restarted, or is not of this cluster");
            ensure!(
                !own.doubted,
                "writes were given up during the backup, so it might mix old and new bytes. Check {}, and run it again",
                source.name
            );
        }
        Ok((self.own(&sources[0])?.unix_ms, volumes))
    }

    /// Runs that are killed night after night must not pile up snapshots.
    fn release_unfinished(&self, sources: &[BackupSource]) -> anyhow::Result<()> {
        let mut released = Vec::new();
        for source in sources {
            for (label, snapshot) in self.earlier(source) {
                if label.is_in_series_of(&self.label)
                    && !snapshot.saved
                    && !self.store.manifest(&label).is_ok_and(|it| it.is_some())
                {
                    released.push(named(source, snapshot));
                }
            }
        }
        if !released.is_empty() {
            self.order(&BackupOrder::End { saved: Vec::new(), released })?;
        }
        Ok(())
    }

    fn save_volume(
        &self,
        run: &Run,
        source: &BackupSource,
        link: &Link,
        bar: &ProgressBar,
    ) -> anyhow::Result<SavedVolume> {
        let (own, mut base) = (self.own(source)?, (NO_SNAPSHOT.to_owned(), Tree::default()));
        // After a rollback, an earlier snapshot can be the larger.
        let is_fit = |it: &BackupSnapshot| !it.doubted && it.size <= own.size && !self.create.full;
        for (label, snapshot) in self.earlier(source).filter(|(_, it)| is_fit(it)) {
            if let Some(tree) = run.base(&label, snapshot.id)? {
                base = (with_number(&snapshot.name, snapshot.id), tree);
                break;
            }
        }
        let changes = changes(self.route.client, [&source.name, &base.0, &own.name]);
        let tree = run.save(link, base.1, changes, bar).map_err(|error| match error.is_loss() {
            true => anyhow::anyhow!("{error}. Run this again with --full"),
            false => error.into(),
        })?;
        let limits = Limits {
            operations_per_second: source.limits.operations_per_second,
            bytes_per_second: source.limits.bytes_per_second,
            burst_ms: source.limits.burst.as_millis().clamped(),
            weight: source.limits.weight.0,
        };
        Ok(SavedVolume {
            name: source.name.clone(),
            snapshot: own.id,
            shared: source.shared,
            limits,
            pool: source.pool.clone(),
            tree,
        })
    }

    /// Keeps this run's snapshots, in place of all that earlier ones took for the same store.
    fn finish(&self) -> anyhow::Result<()> {
        let mut released = Vec::new();
        for source in &self.create.sources(self.route.client)? {
            for (label, snapshot) in self.earlier(source) {
                if label.is_in_series_of(&self.label)
                    || self.store.manifest(&label).is_ok_and(|it| it.is_some())
                {
                    released.push(named(source, snapshot));
                }
            }
        }
        Ok(self.order(&BackupOrder::End { saved: self.own_snapshots(), released })?)
    }

    fn abandon(&self) -> anyhow::Result<()> {
        for _ in 0..TRIES_TO_RELEASE {
            if self.create.sources(self.route.client)?.iter().all(|it| self.own(it).is_err()) {
                return Ok(());
            }
            thread::sleep(TRY_AGAIN_AFTER);
            self.order(&BackupOrder::End { saved: Vec::new(), released: self.own_snapshots() })?;
        }
        anyhow::bail!("it is still open")
    }
}

/// Where two snapshots of a volume may differ. It asks for a page at a time, since there may be millions.
fn changes(
    client: &Client,
    [volume, old, new]: [&str; 3],
) -> impl Iterator<Item = anyhow::Result<Range<u64>>> {
    let (mut extents, mut next) = (Vec::new().into_iter(), Some(0));
    std::iter::from_fn(move || {
        while extents.len() == 0 {
            match client.get::<Diff>(&["diff", volume, old, new, &next.take()?.to_string()]) {
                Ok(page) => (extents, next) = (page.extents.into_iter(), page.next),
                Err(error) => return Some(Err(error.into())),
            }
        }
        extents.next().map(|it| Ok(it.offset..it.offset + it.length))
    })
}
