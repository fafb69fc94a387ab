//! What a local cluster is made of. It is kept in the cluster's directory, so that running `up`
//! again needs no arguments; those that are given can add to the cluster, but never shrink it.

use std::ops::Range;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, bail, ensure};
use ballast_cast::Cast;
use ballast_daemon::units::parse_size;
use ballast_daemon::{config, drive, files};
use clap::value_parser;
use serde::{Deserialize, Serialize};

use super::layout::Layout;
use super::pools::{self, Share};
use crate::cluster_dir::ClusterDir;

pub const FILE: &str = "plan.toml";
const MAX_NODES: usize = 9_999;

#[derive(clap::Args)]
pub struct UpArgs {
    /// Where the cluster keeps its disks, state, credentials and logs
    #[arg(long)]
    pub dir: PathBuf,
    /// How many nodes to run [default: 6, or one for each --disk]
    #[arg(long)]
    nodes: Option<usize>,
    /// How many monitors to run [default: 3]
    #[arg(long, value_parser = value_parser!(u32).range(1..=9))]
    monitors: Option<u32>,
    /// How many gateways to run [default: 1]
    #[arg(long, value_parser = value_parser!(u32).range(0..=1000))]
    gateways: Option<u32>,
    #[command(flatten)]
    pub disks: DiskArgs,
    /// Allocate disk files only as they are written
    // Off by default, since a full file system then stops writes. Use it for trials; the time that
    // it saves was not measured. See `NodeConfig::sparse`, and
    // journal/bugs/store-6-a-full-file-system.md.
    #[arg(long)]
    sparse: bool,
    /// Deal the nodes into this many racks, and keep each group's copies in different ones
    // Off by default. On one machine racks are only labels, so they gain no safety, and nothing was
    // measured. Use it to try out a cluster of racks. No journal entry covers the flag;
    // journal/placement.md covers placement.
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    racks: Option<u32>,
    /// Deal the nodes out to pools, in order. Any that are left over are in `default`
    #[arg(long, value_name = "NAME=COUNT", value_delimiter = ',')]
    pools: Vec<Share>,
    /// Run this many nodes of a host in each process, on one thread [default: 1]
    // Off by default, since scripts signal a node by its process. It saves processor time, and a crash
    // then takes the whole crew. Use it for many nodes on few cores. See journal/crews.md.
    #[arg(long, value_name = "NODES", value_parser = value_parser!(u32).range(1..=64))]
    crew: Option<u32>,
    /// Label this many nodes as being on each host [default: as many as --crew]
    #[arg(long, value_name = "NODES", value_parser = value_parser!(u32).range(1..))]
    nodes_per_host: Option<u32>,
    /// The first gateway's NBD port [default: 10809]
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..=64_000))]
    nbd_port: Option<u16>,
    /// Choose addresses and ports that no other local cluster uses; cluster.json lists them
    // Off by default. Gain: several clusters on one machine; there is nothing to measure. No reason
    // for the default is recorded, but the documents name the standard ports. Use it for a second
    // cluster, or in tests. No journal entry covers it.
    #[arg(long)]
    any_ports: bool,
    /// The most threads that serve volumes in each gateway
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    lanes: Option<u8>,
    /// Have every wait sleep, which saves processor time and slows a guest at depth 1
    // Off by default: it cut the processor time of a write at depth 1 from 697 to 537 µs, but the
    // write took 457 µs instead of 346 (docs/results/performance.md). Use it on a busy machine. See
    // `NodeConfig::never_poll`, and journal/speed.md.
    #[arg(long)]
    never_poll: bool,
    /// The memory that each node keeps checksums in
    #[arg(long, value_name = "SIZE", value_parser = ballast_daemon::units::parse_size)]
    checksum_cache: Option<u64>,
    /// Put a fault injector beneath each node's store
    // Off by default. It lets disks be harmed on command. Use it for tests and demonstrations;
    // there is no gain to measure. No journal entry covers it. See `NodeConfig::faults`.
    #[arg(long)]
    faults: bool,
}

#[derive(clap::Args)]
pub struct DiskArgs {
    /// The size of each disk file that is created [default: 4G, or what `up` was given]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    disk_size: Option<u64>,
    /// An existing file or block device, used at its present size; each makes one node
    #[arg(long = "disk", value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Format new nodes' disks even if they hold foreign data, or another cluster's
    #[arg(long)]
    pub force: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Plan {
    #[serde(skip)]
    pub dir: PathBuf,
    /// The cluster has served before, so a member that cannot start is no reason to give up.
    pub founded: bool,
    pub monitors: u32,
    pub gateways: u32,
    pub racks: Option<u32>,
    pub nodes_per_host: Option<u32>,
    crew: Option<u32>,
    /// How many nodes were dealt into crews when `up` last began. Those added since have a process each.
    crewed: Option<u32>,
    pub lanes: Option<u8>,
    pub checksum_cache: Option<u64>,
    #[serde(default)]
    pub never_poll: bool,
    pub sparse: bool,
    pub faults: bool,
    disk_size: u64,
    pub layout: Layout,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pools: Vec<Share>,
    /// One for each node.
    pub disks: Vec<Disk>,
    /// Another release's, which must still find them if this one cannot run the cluster.
    #[serde(flatten)]
    unknown: toml::Table,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Disk {
    /// With the device's identity when it was given, unless it is a file.
    Given {
        path: PathBuf,
        drive: Option<String>,
    },
    Created {
        size: u64,
    },
}

impl Disk {
    pub fn given_path(&self) -> Option<&Path> {
        match self {
            Self::Given { path, .. } => Some(path),
            Self::Created { .. } => None,
        }
    }
}

impl Plan {
    pub fn load(dir: &Path) -> anyhow::Result<Option<Self>> {
        if !dir.join(FILE).exists() {
            return Ok(None);
        }
        Ok(Some(Self { dir: dir.to_owned(), ..config::load(&dir.join(FILE))? }))
    }

    pub fn save(&self) -> anyhow::Result<()> {
        files::replace(&self.dir.join(FILE), &toml::to_string(self)?)
    }

    pub fn from_args(dir: &Path, args: &UpArgs) -> anyhow::Result<Self> {
        let mut plan = match Self::load(dir)? {
            Some(plan) => plan,
            None if ClusterDir::new(dir).client_path().exists() => bail!(
                "{} belongs to a cluster that `up` does not run. Start that cluster's daemons on \
                 their machines, or give `up` a new directory",
                dir.display()
            ),
            None => Self::empty(dir, args)?,
        };
        ensure!(
            args.monitors.is_none_or(|monitors| monitors == plan.monitors),
            "the cluster in {} was made with {} monitors",
            dir.display(),
            plan.monitors
        );
        plan.gateways = plan.gateways.max(args.gateways.unwrap_or(0));
        plan.lanes = args.lanes.or(plan.lanes);
        plan.checksum_cache = args.checksum_cache.or(plan.checksum_cache);
        plan.never_poll |= args.never_poll;
        plan.sparse |= args.sparse;
        plan.faults |= args.faults;
        plan.layout.nbd_port = args.nbd_port.unwrap_or(plan.layout.nbd_port);
        plan.disk_size = args.disks.disk_size.unwrap_or(plan.disk_size);

        let given = args.disks.given()?;
        let present = if plan.founded { plan.disks.len() } else { 0 };
        let is_bare = plan.disks.is_empty() && given.is_empty() && args.pools.is_empty();
        let fewest = if is_bare { 6 } else { pools::count(&args.pools) };
        let nodes = if given.is_empty() { args.nodes.unwrap_or(fewest) } else { given.len() };
        plan.grow_to(nodes)?;
        for (disk, given) in plan.disks.iter_mut().zip(given) {
            // The same words may lead to another drive by now, and are no order to format that.
            if !plan.founded || disk.given_path() != given.given_path() {
                *disk = given;
            }
        }
        plan.check_failure_domains()?;
        plan.deal_pools(&args.pools, present)?;
        plan.crew = args.crew.or(plan.crew);
        plan.crewed = plan.crew.map(|_| plan.disks.len().exact());
        let on_a_host = plan.nodes_per_host.unwrap_or(1);
        ensure!(
            plan.crew.is_none_or(|crew| crew <= on_a_host),
            "a crew's nodes fail together, so they must be on one host, and each host here has {on_a_host}"
        );
        Ok(plan)
    }

    /// The nodes that share a process with this one, and itself.
    pub fn crew_of(&self, node: u32) -> Range<u32> {
        let Some((crew, crewed)) = self.crew.zip(self.crewed).filter(|it| node < it.1) else {
            return node..node + 1;
        };
        let on_a_host = self.nodes_per_host.unwrap_or(1);
        let host_begins = node - node % on_a_host;
        let first = node - (node - host_begins) % crew;
        first..(first + crew).min(host_begins + on_a_host).min(crewed)
    }

    /// This node and all later ones get a process each, until `up` is run again.
    pub fn end_crews_at(&mut self, node: u32) {
        self.crewed = self.crewed.min(Some(node));
    }

    fn empty(dir: &Path, args: &UpArgs) -> anyhow::Result<Self> {
        Ok(Self {
            dir: dir.to_owned(),
            founded: false,
            monitors: args.monitors.unwrap_or(3),
            gateways: args.gateways.unwrap_or(1),
            racks: args.racks,
            nodes_per_host: args.nodes_per_host.or(args.crew),
            crew: None,
            crewed: None,
            lanes: None,
            checksum_cache: None,
            never_poll: false,
            sparse: false,
            faults: false,
            disk_size: 4 << 30,
            layout: if args.any_ports { Layout::unused()? } else { Layout::STANDARD },
            pools: Vec::new(),
            disks: Vec::new(),
            unknown: toml::Table::new(),
        })
    }

    /// Each disk given, or else one new file.
    pub fn disks_to_add(&self, args: &DiskArgs) -> anyhow::Result<Vec<Disk>> {
        let mut disks = args.given()?;
        if disks.is_empty() {
            disks.push(Disk::Created { size: args.disk_size.unwrap_or(self.disk_size) });
        }
        Ok(disks)
    }

    pub fn add_node(&mut self, disk: Disk) -> anyhow::Result<()> {
        self.grow_to(self.disks.len() + 1)?;
        self.disks.pop();
        self.disks.push(disk);
        Ok(())
    }

    fn grow_to(&mut self, nodes: usize) -> anyhow::Result<()> {
        ensure!(nodes <= MAX_NODES, "one machine runs at most {MAX_NODES} nodes");
        self.disks.resize(nodes.max(self.disks.len()), Disk::Created { size: self.disk_size });
        Ok(())
    }

    fn check_failure_domains(&self) -> anyhow::Result<()> {
        let hosts = self.disks.len().div_ceil(self.nodes_per_host.unwrap_or(1).try_into()?);
        let domains = hosts.min(self.racks.map_or(usize::MAX, |racks| racks as usize));
        ensure!(
            domains >= ballast_map::COPIES,
            "too few failure domains: three copies need three, and this cluster would have {domains}"
        );
        Ok(())
    }
}

impl DiskArgs {
    fn given(&self) -> anyhow::Result<Vec<Disk>> {
        let absolute = |path: &PathBuf| {
            Ok(Disk::Given {
                path: path::absolute(path).context("--disk")?,
                drive: drive::identity(path),
            })
        };
        self.paths.iter().map(absolute).collect()
    }
}
