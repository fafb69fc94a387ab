//! `ballast pool`.

use anyhow::ensure;
use ballast_daemon::api::{Client, Report};
use ballast_daemon::units::show_size;
use ballast_map::VolumeId;
use ballast_monitor::admin::{
    DEFAULT_POOL, Pool, VolumeDetail, VolumeOrder, VolumeUsage, check_name, with_number,
};

use super::output::table;
use super::{Options, patiently, wait};

#[derive(clap::Subcommand)]
pub enum PoolCommand {
    /// List the pools, with their room
    #[command(visible_alias = "ls")]
    List,
}

impl PoolCommand {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let pools: Vec<Pool> = options.client()?.get(&["pools"])?;
        options.show(&pools, |pools| list(pools))
    }
}

#[derive(clap::Args)]
pub struct Move {
    name: String,
    /// The pool that it is to be in
    #[arg(long, value_parser = parse_name)]
    pool: String,
    /// Show progress, and return only when its data has been copied
    #[arg(long)]
    wait: bool,
}

impl Move {
    pub fn run(&self, options: &Options, client: &Client) -> anyhow::Result<()> {
        let Self { name, pool, .. } = self;
        let before: VolumeDetail = client.get(&["volumes", name])?;
        let mut outcome = String::new();
        // So the command can be run again, to wait.
        if of_volume(client, before.id)? != *pool {
            self.check_room(client)?;
            let (numbered, order) = (with_number(name, before.id), VolumeOrder::Move(pool.clone()));
            patiently(|| client.order(&["volumes", &numbered], &order))?;
            let remains = format!("{name}.moved-{}", VolumeId(before.id).number());
            if client.get::<VolumeDetail>(&["volumes", &remains]).is_ok_and(|it| it.id == before.id)
            {
                outcome = format!(
                    " Its snapshots have stayed behind, and take room until you delete {remains}."
                );
            }
        }
        if self.wait {
            wait::until_flat(client, name, false)?;
        }
        options.done(match client.get::<VolumeDetail>(&["volumes", name])?.flattening {
            Some(_) => format!("{name} is moving to {pool}; see `ballast volume info`.{outcome}"),
            None => format!("{name} is in {pool}.{outcome}"),
        })
    }

    /// A pool that does not exist, or has no groups, is left for the monitors to refuse.
    fn check_room(&self, client: &Client) -> anyhow::Result<()> {
        let pools: Vec<Pool> = client.get(&["pools"])?;
        let Some(pool) = pools.iter().find(|it| it.name == self.pool && it.groups.total > 0) else {
            return Ok(());
        };
        let usage = client.get::<VolumeUsage>(&["usage", &self.name])?.volume;
        let needed = (usage.own + usage.shared).min(usage.size);
        ensure!(
            needed <= pool.usable_bytes,
            "{} takes up to {}, and pool {} has room for only {}",
            self.name,
            show_size(needed),
            pool.name,
            show_size(pool.usable_bytes)
        );
        Ok(())
    }
}

/// For `--pool`.
pub fn parse_name(name: &str) -> anyhow::Result<String> {
    check_name(name)?;
    Ok(name.to_owned())
}

/// Nothing in a cluster that has never named one.
pub fn named(client: &Client) -> anyhow::Result<Vec<Pool>> {
    Ok(client.get::<Report>(&["status"])?.pools)
}

/// The name of the pool that the volume with this id is in.
pub fn of_volume(client: &Client, id: u64) -> anyhow::Result<String> {
    let number = VolumeId(id).pool().0;
    let pools: Vec<Pool> = if number == 0 { Vec::new() } else { client.get(&["pools"])? };
    Ok(pools.into_iter().find(|it| it.id == number).map_or(DEFAULT_POOL.into(), |it| it.name))
}

pub fn list(pools: &[Pool]) -> String {
    let row = |pool: &Pool| {
        [
            pool.name.clone(),
            pool.nodes.to_string(),
            format!("{} of {}", pool.groups.clean, pool.groups.total),
            pool.volumes.to_string(),
            show_size(pool.provisioned_bytes),
            show_size(pool.space.stored_bytes),
            show_size(pool.usable_bytes),
            format!("{}%", pool.space.percent_full()),
        ]
    };
    let header =
        ["POOL", "NODES", "CLEAN GROUPS", "VOLUMES", "PROVISIONED", "STORED", "WRITABLE", "FULL"];
    table(header, pools.iter().map(row))
}
