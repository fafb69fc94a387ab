//! `ballast pool`.

use ballast_daemon::api::{Client, Report};
use ballast_daemon::units::show_size;
use ballast_map::VolumeId;
use ballast_monitor::admin::{DEFAULT_POOL, Pool, check_name};

use super::Options;
use super::output::table;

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
