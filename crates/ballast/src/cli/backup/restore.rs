//! `ballast backup restore`. Each volume is made as an import is, so nobody can open one that is half written.

use std::time::Duration;

use anyhow::{bail, ensure};
use ballast_backup::{BackupName, Manifest, SavedVolume, Store};
use ballast_daemon::api::{Client, ClientError};
use ballast_map::Format;
use ballast_monitor::admin::{
    Error, ImportStep, VolumeDetail, VolumeOrder, check_name, with_number, with_pool,
};
use ballast_wire::control::{Limits, with_token};
use ballast_wire::share::Weight;
use indicatif::ProgressBar;

use super::From;
use super::link::{Link, Transfer};
use crate::cli::{Options, patiently, pool, wait};
use crate::route::Route;

#[derive(clap::Args)]
pub struct Restore {
    #[arg(value_name = "NAME@ID")]
    backup: BackupName,
    #[command(flatten)]
    from: From,
    /// Put this before each volume's name
    #[arg(long, value_name = "TEXT", default_value = "")]
    prefix: String,
    /// Only this volume of the backup. It may be given several times
    #[arg(long, value_name = "VOLUME")]
    only: Vec<String>,
    /// The pool to put them in [default: the one that each was in, if this cluster has it]
    #[arg(long, value_parser = pool::parse_name)]
    pool: Option<String>,
    #[command(flatten)]
    transfer: Transfer,
}

/// A volume that is being made.
struct Target<'a> {
    client: &'a Client,
    saved: &'a SavedVolume,
    name: String,
    pool: Option<String>,
    token: u64,
}

impl Restore {
    pub fn run(&self, options: &Options) -> anyhow::Result<()> {
        let (client, gateway) = (options.client()?, self.transfer.gateway.uri(options)?);
        let (route, store) = (options.route(&client, &gateway)?, self.from.open()?);
        let manifest = store.find(&self.backup)?;
        let targets = self.targets(&client, &manifest)?;
        ensure!(client.status()?.format >= Format::TEN.0, "first run `ballast upgrade finish`");
        let bar =
            wait::transfer_bar(Some(targets.iter().map(|it| it.saved.tree.data_bytes).sum()))?;
        let mut made = 0;
        let outcome =
            targets.iter().try_for_each(|it| it.make().map(|()| made += 1)).and_then(|()| {
                targets.iter().try_for_each(|it| self.fill(route, &store, it, &bar))?;
                targets.iter().try_for_each(|it| it.date(&manifest))
            });
        bar.finish_and_clear();
        let mut finished = 0;
        let finish = |it: &Target| it.order(&ImportStep::Finish(None)).map(|()| finished += 1);
        let outcome = outcome.and_then(|()| Ok(targets.iter().try_for_each(finish)?));
        let names =
            |some: &[Target]| Vec::from_iter(some.iter().map(|it| it.name.as_str())).join(", ");
        let Err(error) = outcome else {
            return options.done(format!("Restored {} from {}.", names(&targets), self.backup));
        };
        let unfinished = &targets[finished..made];
        if let Err(why) = unfinished.iter().try_for_each(|it| it.order(&ImportStep::Undo)) {
            bail!(
                "{error:#}. Delete what is left of {}, which could not be undone: {why}",
                names(unfinished)
            );
        }
        ensure!(
            finished == 0,
            "{error:#}. Only these were restored: {}",
            names(&targets[..finished])
        );
        bail!("{error:#}. Nothing was restored")
    }

    fn targets<'a>(
        &self,
        client: &'a Client,
        manifest: &'a Manifest,
    ) -> anyhow::Result<Vec<Target<'a>>> {
        if let Some(name) =
            self.only.iter().find(|it| manifest.volumes.iter().all(|saved| saved.name != **it))
        {
            bail!("{} has no volume {name}", self.backup);
        }
        let wanted = manifest
            .volumes
            .iter()
            .filter(|it| self.only.is_empty() || self.only.contains(&it.name));
        let pools = pool::named(client)?;
        let target = |saved: &'a SavedVolume| {
            let former = saved.pool.clone().filter(|name| pools.iter().any(|it| it.name == *name));
            let pool = self.pool.clone().or(former);
            let name = format!("{}{}", self.prefix, saved.name);
            check_name(&name)?;
            match client.get::<VolumeDetail>(&["volumes", &name]).map(|it| it.import_remedy) {
                Ok(Some(remedy)) => bail!(Error::unfinished_import(&name, &remedy)),
                Ok(None) => {
                    bail!("the volume {name} already exists. Restore beside it with --prefix")
                }
                // If that does not mean that the name is free, making the volume will say so.
                Err(ClientError::Refused(..)) => {
                    Ok(Target { client, saved, name, pool, token: rand::random() })
                }
                Err(error) => Err(error.into()),
            }
        };
        wanted.map(target).collect()
    }

    fn fill(
        &self,
        route: Route,
        store: &Store,
        target: &Target,
        bar: &ProgressBar,
    ) -> anyhow::Result<()> {
        let (Target { client, saved, name, token, .. }, tree) = (target, &target.saved.tree);
        let id = client.get::<VolumeDetail>(&["volumes", name])?.id;
        let link = Link::open(route, &with_token(name, *token), (id, tree.size), &self.transfer)?;
        store.restore(tree, &link, bar)?;
        drop(link);
        // Only now, or they would slow the restore.
        let limits = Limits {
            operations_per_second: saved.limits.operations_per_second,
            bytes_per_second: saved.limits.bytes_per_second,
            burst: Duration::from_millis(saved.limits.burst_ms),
            weight: Weight(saved.limits.weight),
        };
        let orders = [
            (limits != Limits::default()).then_some(VolumeOrder::Limit(limits)),
            saved.shared.then_some(VolumeOrder::Share(true)),
        ];
        let path = ["volumes", &with_number(name, id)];
        Ok(orders
            .iter()
            .flatten()
            .try_for_each(|order| patiently(|| client.order(&path, order)))?)
    }
}

impl Target<'_> {
    fn order(&self, step: &ImportStep) -> Result<(), ClientError> {
        patiently(|| self.client.order(&["imports", &self.name, &self.token.to_string()], step))
    }

    fn make(&self) -> anyhow::Result<()> {
        let (name, token) = (with_pool(self.pool.as_deref(), &self.name), self.token.to_string());
        let create = ImportStep::Create { size: self.saved.tree.size };
        Ok(patiently(|| self.client.order(&["imports", &name, &token], &create))?)
    }

    /// A snapshot with the backup's time says how old the data is, and is a way back to it.
    fn date(&self, manifest: &Manifest) -> anyhow::Result<()> {
        let snapshot = format!("restored-{}", manifest.backup.id);
        self.order(&ImportStep::Snapshot(snapshot.clone()))?;
        Ok(self.order(&ImportStep::Date { snapshot, unix_ms: manifest.unix_ms })?)
    }
}
