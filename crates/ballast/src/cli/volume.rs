//! `ballast volume`.

use std::collections::HashSet;
use std::path::PathBuf;
use std::str::FromStr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ballast_daemon::api::{Client, ClientError};
use ballast_daemon::units::{SizeError, count, parse_size, show_size};
use ballast_monitor::admin::{
    DEFAULT_POOL, Error, FoundSnapshot, Location, NewVolume, SnapshotFilter, SnapshotOrder,
    SomeLimits, Usage, VolumeDetail, VolumeFilter, VolumeOrder, VolumeSummary, VolumeUsage,
    check_name, with_number, with_pool,
};
use ballast_wire::control::Limits;
use ballast_wire::share::MAX_WEIGHT;

use super::Options;
use super::attach::{Attach, detach, holders};
use super::forced::{NeedsClosed, detach_and};
use super::map::Mapping;
use super::output::{confirm, fields, names_or, table};
use super::snapshot::{Export, Gateway, Import, SnapshotName};
use super::{several, wait};
use crate::output::note;

/// Each batch is one entry in the monitors' log.
pub const CREATED_AT_ONCE: usize = 1000;

/// `rbd` reads a bare number as MiB. Nobody means a disk that is smaller than this.
const SUSPICIOUSLY_SMALL: u64 = 1 << 20;

#[derive(clap::Subcommand)]
pub enum Volume {
    /// Make thin volumes
    Create(Create),
    /// Make thin, writable copies of a snapshot
    Clone {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        #[arg(required = true, value_name = "NEW")]
        names: Vec<String>,
        /// Make this many, named NEW-0, NEW-1 and so on
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        count: Option<u32>,
        /// The pool for what is written to them [default: the snapshot's]
        #[arg(long, value_parser = super::pool::parse_name)]
        pool: Option<String>,
    },
    /// Make a clone independent of its parent, even while it is open
    Flatten {
        name: String,
        /// Go on without the parent's lost blocks, which then stay lost in the clone
        #[arg(long)]
        give_up_lost_blocks: bool,
        /// Show progress, and return only when it is done
        #[arg(long)]
        wait: bool,
    },
    /// Move a volume that is closed and detached to another pool
    ///
    /// It can be opened again at once, while its data is copied. Its snapshots stay behind.
    Move(super::pool::Move),
    /// Have a lost block read as a copy that a node has kept, whose bytes may be old
    ///
    /// It is for a block whose checksum every member has lost, so that nothing can show any copy to be
    /// current. Blocks that can be read are left as they are.
    AcceptOld(super::accept::AcceptOld),
    /// Show the space that a volume and each of its snapshots take
    #[command(visible_alias = "du")]
    Usage { name: String },
    /// List volumes, in name order
    #[command(visible_alias = "ls")]
    List {
        /// Only those whose names begin so
        #[arg(long, value_name = "TEXT")]
        prefix: Option<String>,
        /// Only those that are attached to this holder
        #[arg(long, value_name = "TEXT")]
        holder: Option<String>,
        /// Only the clones of this snapshot, or of any of this volume's
        #[arg(long, value_name = "VOLUME[@NAME]")]
        parent: Option<String>,
        /// Only those whose names come after this one
        #[arg(long, value_name = "NAME")]
        after: Option<String>,
        /// No more than so many
        #[arg(long, value_name = "COUNT")]
        limit: Option<u32>,
        /// Only those in this pool
        #[arg(long, value_parser = super::pool::parse_name, conflicts_with_all = ["prefix", "holder", "parent", "after", "limit"])]
        pool: Option<String>,
    },
    /// Show one volume, and where it is open
    #[command(visible_alias = "show")]
    Info { name: String },
    /// Say when in the last day a volume was slow, and why
    Explain(super::explain::Explain),
    /// Give one VM or host the volume, under a name that works only until it is detached
    Attach(Attach),
    /// End an attachment; once this returns, no write through it can land
    Detach {
        name: String,
        /// As it was given to `attach`, or a domain's UUID
        #[arg(long, value_name = "TEXT")]
        holder: String,
    },
    /// Make a volume a block device of this machine, and print its path
    ///
    /// It attaches the volume to this machine, and connects over NVMe to this machine's gateway. It needs root.
    Map {
        #[command(flatten)]
        mapping: Mapping,
        /// End every other holder's attachment, even if it is in use
        #[arg(long)]
        force: bool,
    },
    /// Take that device away, and end its attachment
    Unmap {
        #[command(flatten)]
        mapping: Mapping,
        /// Even if it is mounted or cut off. Whatever is unwritten is lost
        #[arg(long)]
        force: bool,
    },
    /// Say that the attachments which a restore of the monitors has suspended are still right
    ///
    /// For a snapshot, or a volume with no attachment, it says that nothing has changed it since its libvirt domain
    /// was saved. For a domain that waits on a migration's target, it says that the domain has not been
    /// replaced. A holder that is wrongly confirmed overwrites its successor's data.
    Confirm {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Only this holder's
        #[arg(long, value_name = "TEXT")]
        holder: Option<String>,
    },
    /// Make a volume larger, even while it is open
    Resize {
        name: String,
        /// The new size, or with + before it, how much to add
        #[arg(long, short)]
        size: NewSize,
    },
    /// Give a closed volume, and its snapshots, another name
    #[command(visible_alias = "mv")]
    Rename { name: String, new: String },
    /// Say that every client which lost its connection to a volume has ended, and lift its bars
    ///
    /// A gateway that has lost a client refuses the volume's name once the volume has changed elsewhere.
    /// First make sure that the old VM has ended: if it still runs, it gets back in and overwrites
    /// newer data.
    ForgetGuests { name: String },
    /// Write a volume as it is now to a checksummed stream, even while it is open
    Export {
        name: String,
        /// Where to write it, or - for standard output
        file: PathBuf,
        #[command(flatten)]
        gateway: Gateway,
    },
    /// Make a volume from a stream of ours, one of Ceph's, or a raw image
    Import(Import),
    /// Delete volumes with their snapshots, and free their space
    #[command(visible_alias = "rm")]
    Delete {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
        /// End their attachments first
        #[arg(long)]
        force: bool,
    },
    /// Name the nodes that hold one byte of a volume
    Locate {
        name: String,
        #[arg(value_parser = parse_size)]
        offset: u64,
    },
    /// Let several gateways open a volume at once
    Share { name: String },
    /// Let only one gateway open a volume again
    Unshare { name: String },
    /// Limit a volume's rate, even while it is open; 0 lifts a limit
    Limit(Limit),
    /// Say which gateways may open a volume
    Grant {
        name: String,
        #[arg(required_unless_present_any = ["all", "none"])]
        gateways: Vec<String>,
        /// Every gateway, as for a new volume
        #[arg(long, conflicts_with_all = ["gateways", "none"])]
        all: bool,
        /// No gateway
        #[arg(long, conflicts_with = "gateways")]
        none: bool,
    },
}

/// What `resize` is given.
#[derive(Clone, Copy)]
pub enum NewSize {
    To(u64),
    By(u64),
}

impl FromStr for NewSize {
    type Err = SizeError;

    fn from_str(text: &str) -> Result<Self, SizeError> {
        match text.strip_prefix('+') {
            Some(more) => parse_size(more).map(Self::By),
            None => parse_size(text).map(Self::To),
        }
    }
}

#[derive(clap::Args)]
pub struct Create {
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// With K, M, G or T, such as 1.5G. A bare number is bytes
    #[arg(long, short, value_parser = parse_size)]
    size: u64,
    /// Let several gateways open it at once
    // Off by default. Gain: several hosts can use one volume; there is no gain in speed to measure.
    // It is off because each read then costs another round trip, and nothing stops a VM from being
    // started twice. Turn it on for guests that share a disk on purpose. A live migration needs
    // no sharing. See journal/attachments.md.
    #[arg(long)]
    shared: bool,
    /// Make this many, named NAME-0, NAME-1 and so on
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    count: Option<u32>,
    /// The pool to put it in [default: `default`, or the only one]
    #[arg(long, value_parser = super::pool::parse_name)]
    pool: Option<String>,
}

#[derive(clap::Args)]
pub struct Limit {
    name: String,
    /// Operations a second
    #[arg(long)]
    iops: Option<u64>,
    /// Bytes a second
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    bandwidth: Option<u64>,
    /// How much unused allowance the volume may save up, such as 2s
    #[arg(long, value_name = "TIME", value_parser = crate::cli::parse_time)]
    burst: Option<Duration>,
    /// Its share of a busy disk, against 100 for a volume that has not been given one
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_WEIGHT)))]
    weight: Option<u16>,
}

impl Volume {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        let order = |name: &str, order: VolumeOrder, outcome: &str| {
            patiently(|| client.order(&["volumes", name], &order))?;
            options.done(format!("{name} {outcome}."))
        };
        match self {
            Self::Create(create) => create.run(options, &client),
            Self::Clone { snapshot, names, count: each, pool } => {
                let names = numbered(&names, each);
                make(&client, &names, |names| {
                    snapshot.order(
                        &client,
                        &SnapshotOrder::Clone(
                            names.iter().map(|it| with_pool(pool.as_deref(), it)).collect(),
                        ),
                    )
                })?;
                options.done(format!("Created {} of {snapshot}.", count(names.len(), "clone")))
            }
            Self::Flatten { name, give_up_lost_blocks, wait } => {
                let flatten = match give_up_lost_blocks {
                    true => VolumeOrder::FlattenWithoutLostBlocks,
                    false => VolumeOrder::Flatten,
                };
                if !wait {
                    return order(&name, flatten, "is being flattened; see `ballast volume info`");
                }
                client.order(&["volumes", &name], &flatten)?;
                wait::until_flat(&client, &name, give_up_lost_blocks)?;
                options.done(format!("{name} has no parent."))
            }
            Self::Move(moving) => moving.run(options, &client),
            Self::AcceptOld(accept) => accept.run(options, &client),
            Self::Usage { name } => options.show(&client.get(&["usage", &name])?, usage),
            Self::List { pool: Some(pool), .. } => {
                options.show(&client.get(&["pools", &pool, "volumes"])?, |all: &Vec<_>| list(all))
            }
            Self::List { prefix, holder, parent, after, limit, pool: None } => {
                let filter = VolumeFilter { prefix, holder, parent, after, limit };
                if filter != VolumeFilter::default() {
                    // A monitor of release 0.4 would ignore the filter, but it refuses this.
                    let none = SnapshotFilter {
                        prefix: filter.prefix.clone(),
                        limit: Some(0),
                        ..Default::default()
                    };
                    client.find::<FoundSnapshot>("snapshots", &none)?;
                }
                options.show(&client.find("volumes", &filter)?, |all| list(all))
            }
            Self::Info { name } => {
                let volume: VolumeDetail = client.get(&["volumes", &name])?;
                let (pool, mut json) =
                    (super::pool::of_volume(&client, volume.id)?, serde_json::to_value(&volume)?);
                let pool = (pool != DEFAULT_POOL).then_some(pool);
                pool.iter().for_each(|pool| json["pool"] = pool.as_str().into());
                options.show(&json, |_| describe(&volume, pool))
            }
            Self::Attach(attach) => attach.run(options, &client),
            Self::Detach { name, holder } => detach(options, &client, &name, &holder),
            Self::Map { mapping, force } => mapping.map(options, &client, force),
            Self::Unmap { mapping, force } => mapping.unmap(options, &client, force),
            Self::Confirm { names, holder } => {
                let confirm = VolumeOrder::Confirm(holder);
                several::each(&names, "confirmed", |name| {
                    client.order(&["volumes", name], &confirm)
                })?;
                options.done(format!("Confirmed {}.", names.join(", ")))
            }
            Self::Resize { name, size } => {
                let present: VolumeDetail = client.get(&["volumes", &name])?;
                let resize = match size {
                    NewSize::To(size) if size < present.size => {
                        bail!(
                            "{name} holds {}, and a volume can only grow",
                            show_size(present.size)
                        )
                    }
                    NewSize::To(size) => VolumeOrder::Resize(size),
                    NewSize::By(more) => VolumeOrder::Grow(more),
                };
                let size = show_size(change(&client, &present, resize)?.size);
                options.done(format!("{name} now holds {size}."))
            }
            Self::Rename { name, new } => {
                order(&name, VolumeOrder::Rename(new.clone()), &format!("is now {new}"))
            }
            Self::ForgetGuests { name } => {
                order(&name, VolumeOrder::ForgetGuests, "has no lost guests")
            }
            Self::Export { name, file, gateway } => {
                Export::of_volume(options, &client, name, file, gateway)
            }
            Self::Import(import) => import.run(options, &client),
            Self::Delete { names, yes, force } => {
                let all = names.join(", ");
                let risk = format!("Deleting {all} destroys its data and its snapshots for good.");
                confirm(yes, &risk, if let [name] = &names[..] { name } else { "delete" })?;
                delete(&client, &names, force)?;
                options.done(format!("Deleted {all}."))
            }
            Self::Explain(explain) => explain.run(options, &client),
            Self::Locate { name, offset } => {
                options.show(&client.get(&["volumes", &name, &offset.to_string()])?, locate)
            }
            Self::Share { name } => order(&name, VolumeOrder::Share(true), "is shared"),
            Self::Unshare { name } => order(&name, VolumeOrder::Share(false), "is not shared"),
            Self::Limit(Limit { name, iops, bandwidth, burst, weight }) => {
                let some = SomeLimits {
                    operations_per_second: iops,
                    bytes_per_second: bandwidth,
                    burst,
                    weight,
                };
                let present = client.get(&["volumes", &name])?;
                let limits = change(&client, &present, VolumeOrder::ChangeLimits(some))?.limits;
                options.done(format!("{name} has {}.", show(limits)))
            }
            Self::Grant { name, gateways, all, .. } => {
                let known = client.status()?.gateways;
                for name in gateways.iter().filter(|name| known.iter().all(|it| it.name != **name))
                {
                    note(format!("warning: no gateway named {name} has started so far"));
                }
                let gateways = (!all).then_some(gateways);
                let outcome = format!("opens on {}", grantees(&gateways));
                order(&name, VolumeOrder::Grant(gateways), &outcome)
            }
        }
    }
}

/// A misspelt name stops it before anything is deleted.
fn delete(client: &Client, names: &[String], force: bool) -> anyhow::Result<()> {
    let number = |name: &String| {
        client.get::<VolumeDetail>(&["volumes", name]).map(|it| with_number(name, it.id))
    };
    let numbered: Vec<_> = names.iter().map(number).collect::<Result<_, _>>()?;
    let mut numbered = numbered.iter();
    several::each(names, "deleted", |_| {
        let numbered = numbered.next().expect("each name has its number");
        let order = || client.order(&["volumes", numbered], &VolumeOrder::Delete);
        match force {
            true => detach_and(client, numbered, NeedsClosed::SnapshotsToo, order),
            false => patiently(order),
        }
    })
}

/// One order makes all of its volumes or none, so the names are checked first if it takes several.
fn make(
    client: &Client,
    names: &[String],
    order: impl FnMut(&[String]) -> Result<(), ClientError>,
) -> anyhow::Result<()> {
    if names.len() > CREATED_AT_ONCE {
        let volumes: Vec<VolumeSummary> = client.get(&["volumes"])?;
        let mut taken: HashSet<_> = volumes.iter().map(|volume| &volume.name).collect();
        for name in names {
            check_name(name)?;
            ensure!(taken.insert(name), Error::Exists(format!("volume {name}")));
        }
    }
    several::in_batches(names, CREATED_AT_ONCE, "created", order)
}

/// Gives an order that may be relative, and returns the volume as it then is.
fn change(
    client: &Client,
    present: &VolumeDetail,
    order: VolumeOrder,
) -> anyhow::Result<VolumeDetail> {
    patiently(|| client.order(&["volumes", &with_number(&present.name, present.id)], &order))?;
    client
        .get(&["volumes", &present.name])
        .context("the order has been carried out, but its result cannot be shown")
}

/// A gateway takes a moment to detach a volume whose last client has just left.
pub fn patiently<T>(order: impl Fn() -> Result<T, ClientError>) -> Result<T, ClientError> {
    let deadline = Instant::now() + Duration::from_secs(2);
    loop {
        match order() {
            Err(ClientError::Conflict(..)) if Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(200));
            }
            outcome => return outcome,
        }
    }
}

impl Create {
    fn run(&self, options: &Options, client: &Client) -> anyhow::Result<()> {
        let volumes = numbered(&self.names, self.count);
        let new = |name: &String| NewVolume {
            name: with_pool(self.pool.as_deref(), name),
            size: self.size,
            shared: self.shared,
        };
        make(client, &volumes, |names| {
            client.order(&["volumes"], &Vec::from_iter(names.iter().map(new)))
        })?;
        let size = show_size(self.size);
        if self.size < SUSPICIOUSLY_SMALL {
            note(format!(
                "warning: that is only {size}. A bare number is bytes: for MiB, write {}M",
                self.size
            ));
        }
        if !options.json && self.pool.is_none() {
            self.remark_on_room(client, volumes.len());
        }
        options.done(match &volumes[..] {
            [one] => format!("Created {one}, of {size}."),
            [first, .., last] => {
                format!("Created {} volumes of {size}, from {first} to {last}.", volumes.len())
            }
            [] => unreachable!("a name is required"),
        })
    }

    /// Said only by the command that crosses the line. The volumes exist whether or not this works.
    fn remark_on_room(&self, client: &Client, volumes: usize) {
        let Ok(status) = client.status() else { return };
        let (room, promised) = (status.space.usable_bytes(), status.provisioned_bytes);
        let added = self.size.saturating_mul(volumes as u64);
        if promised > room && (promised.saturating_sub(added) <= room || added > room) {
            let [promised, room] = [promised, room].map(show_size);
            note(format!(
                "note: volumes now total {promised}, and the cluster has room for {room}. They take \
                 space only as they are written; `ballast df` shows how much"
            ));
        }
    }
}

fn numbered(names: &[String], count: Option<u32>) -> Vec<String> {
    let Some(count) = count else { return names.to_vec() };
    names.iter().flat_map(|name| (0..count).map(move |index| format!("{name}-{index}"))).collect()
}

fn list(volumes: &[VolumeSummary]) -> String {
    let row = |volume: &VolumeSummary| {
        let VolumeSummary { name, size, shared, open, attachments } = volume;
        let attached =
            names_or(&Vec::from_iter(attachments.iter().map(|it| it.holder.clone())), "-");
        [name.clone(), show_size(*size), yes_or_no(*shared), yes_or_no(*open), attached]
    };
    table(["NAME", "SIZE", "SHARED", "OPEN", "ATTACHED TO"], volumes.iter().map(row))
}

fn describe(volume: &VolumeDetail, pool: Option<String>) -> String {
    let mut lines = vec![
        ("name", volume.name.clone()),
        ("size", format!("{} ({} bytes)", show_size(volume.size), volume.size)),
        ("shared", yes_or_no(volume.shared)),
        ("snapshots", volume.snapshots.to_string()),
        ("parent", parent(volume)),
        ("limits", show(volume.limits)),
        ("weight", volume.limits.weight.get().to_string()),
        ("granted to", grantees(&volume.granted_to)),
        ("NVMe hosts", names_or(&volume.nvme_hosts, "none")),
        ("attached to", names_or(&holders(&volume.attachments), "nobody")),
        ("open on", names_or(&volume.open_on, "no gateway")),
    ];
    lines.extend(pool.map(|pool| ("pool", pool)));
    let described = fields(&lines);
    let Some(remedy) = &volume.import_remedy else { return described };
    format!("{described}\nIt cannot be opened: {}.", Error::unfinished_import(&volume.name, remedy))
}

fn parent(volume: &VolumeDetail) -> String {
    let parent = volume.parent.clone().unwrap_or("none".into());
    let Some(flattening) = &volume.flattening else { return parent };
    let (done, total) = (show_size(flattening.done), show_size(flattening.total));
    let obstacle = flattening.obstacle.as_ref().map_or(String::new(), |it| format!(", but {it}"));
    format!("{parent}; {done} of {total} flattened{obstacle}")
}

fn usage(usage: &VolumeUsage) -> String {
    let row =
        |name, it: &Usage| [name, show_size(it.size), show_size(it.own), show_size(it.shared)];
    let snapshots =
        usage.snapshots.iter().map(|it| row(format!("{}@{}", usage.volume.name, it.name), it));
    let rows = snapshots.chain([row(usage.volume.name.clone(), &usage.volume)]);
    let table = table(["NAME", "SIZE", "OWN", "SHARED"], rows);
    format!("{table}\nOne copy of it all takes {}.", show_size(usage.total))
}

fn locate(location: &Location) -> String {
    fields(&[
        ("group", location.group.to_string()),
        ("acting", location.acting.join(", ")),
        ("home", location.home.join(", ")),
        ("learners", names_or(&location.learners, "none")),
    ])
}

fn grantees(gateways: &Option<Vec<String>>) -> String {
    gateways.as_ref().map_or("any gateway".into(), |names| names_or(names, "no gateway"))
}

fn show(limits: Limits) -> String {
    let rates = match (limits.operations_per_second, limits.bytes_per_second) {
        (0, 0) => return "no limit".into(),
        (operations, 0) => format!("{operations} operations"),
        (0, bytes) => show_size(bytes),
        (operations, bytes) => format!("{operations} operations and {}", show_size(bytes)),
    };
    format!("{rates} a second, with bursts of {}", humantime::format_duration(limits.burst))
}

pub fn yes_or_no(answer: bool) -> String {
    if answer { "yes" } else { "no" }.into()
}
