//! `ballast snapshot`.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, IsTerminal, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use ballast_daemon::api::{Client, ClientError, Code};
use ballast_daemon::units::{parse_size, show_size};
use ballast_monitor::admin::{
    Diff, Extent, NO_SNAPSHOT, NewSnapshot, SnapshotOrder, SnapshotSummary, with_number,
};
use ballast_verify::cluster::Cluster;

use super::forced::{NeedsClosed, detach_and};
use super::litter::Litter;
use super::output::{confirm, table};
use super::volume::{patiently, yes_or_no};
use super::{Options, wait};
use crate::backup::{self, Container, Format, Match};
use crate::output::note;

#[derive(clap::Subcommand)]
pub enum Snapshot {
    /// Keep volumes as they are at this moment, even while they are open
    Create {
        /// Up to 64, each of another volume. All are taken at one moment, or none is
        #[arg(value_name = "VOLUME@NAME", required = true)]
        snapshots: Vec<SnapshotName>,
    },
    /// List a volume's snapshots, oldest first
    #[command(visible_alias = "ls")]
    List { volume: String },
    /// List the places in which two snapshots of one volume may differ
    Diff {
        #[arg(value_name = "VOLUME@OLD")]
        old: SnapshotName,
        #[arg(value_name = "VOLUME@NEW")]
        new: SnapshotName,
    },
    /// Write a snapshot, or what has changed since an earlier one, to a checksummed stream
    Export(Export),
    /// Make a volume, or bring one forward, from a stream of ours, one of Ceph's, or a raw image
    Import(Import),
    /// Make a closed volume read as its snapshot again; later snapshots stay
    Rollback {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
        /// End the volume's attachments first
        #[arg(long)]
        force: bool,
    },
    /// Delete a snapshot; its clones and the other snapshots read as before
    #[command(visible_alias = "rm")]
    Delete {
        #[arg(value_name = "VOLUME@NAME")]
        snapshot: SnapshotName,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct Export {
    #[arg(value_name = "VOLUME@NAME")]
    snapshot: SnapshotName,
    /// Where to write it, or - for standard output
    file: PathBuf,
    /// Only what has changed since this snapshot
    #[arg(long, value_name = "VOLUME@OLD")]
    from: Option<SnapshotName>,
    /// Do not read all of OLD for its digest, so that no import can tell it from another of its name
    #[arg(long, requires = "from")]
    by_name: bool,
    #[command(flatten)]
    gateway: Gateway,
}

#[derive(clap::Args)]
pub struct Import {
    /// What `snapshot export`, `rbd export` or `rbd export-diff` wrote, or - for standard input
    file: PathBuf,
    /// With a NAME, the snapshot that ends the import is called that, whatever the stream says
    #[arg(value_name = "VOLUME[@NAME]")]
    target: String,
    /// The file is the bytes of a disk, as in a raw image or a plain `rbd export`
    #[arg(long)]
    raw: bool,
    /// Import the bytes even if they look like an archive, a compressed file or another kind of image
    #[arg(long, requires = "raw")]
    as_is: bool,
    /// The size of a raw image that comes through a pipe
    #[arg(long, requires = "raw", value_parser = parse_size)]
    size: Option<u64>,
    /// Take your word that an increment builds on the snapshot of that name. Ceph's diffs need this,
    /// and for others it saves reading that snapshot
    #[arg(long, conflicts_with = "raw")]
    by_name: bool,
    /// The pool for a new volume [default: `default`, or the only one]
    #[arg(long, value_parser = super::pool::parse_name)]
    pool: Option<String>,
    #[command(flatten)]
    gateway: Gateway,
}

#[derive(clap::Args)]
pub struct Gateway {
    /// Move the data through this gateway: nbd://HOST:PORT, or nbd+unix://?socket=PATH
    /// [default: the first that `ballast up` runs]
    #[arg(long, value_name = "URI")]
    gateway: Option<String>,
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
        let name = match order {
            SnapshotOrder::Delete | SnapshotOrder::Rollback => self.numbered(client)?,
            SnapshotOrder::Create | SnapshotOrder::Clone(_) => self.name.clone(),
        };
        client.order(&["snapshots", &self.volume, &name], order)
    }

    /// A name that cannot come to mean a later snapshot, however late the order arrives.
    fn numbered(&self, client: &Client) -> Result<String, ClientError> {
        let all: Vec<SnapshotSummary> = client.get(&["snapshots", &self.volume])?;
        let found = all.iter().find(|it| it.name == self.name);
        let missing = || ClientError::Refused(Code::NotFound, format!("no such snapshot: {self}"));
        Ok(with_number(&self.name, found.ok_or_else(missing)?.id))
    }

    /// The places in which it may differ from `old`.
    pub fn diff(&self, client: &Client, old: &Self) -> anyhow::Result<Vec<Extent>> {
        ensure!(old.volume == self.volume, "{old} and {self} are not snapshots of one volume");
        let number_of_old = || (old.name != NO_SNAPSHOT).then(|| old.numbered(client)).transpose();
        let numbers = || anyhow::Ok((number_of_old()?, self.numbered(client)?));
        let (before, extents) = (numbers()?, self.pages_since(client, &old.name)?);
        ensure!(numbers()? == before, "{old} or {self} was taken again while they were compared");
        Ok(extents)
    }

    /// Each page is asked for by name, so the caller must know that both names keep their meanings.
    pub fn pages_since(&self, client: &Client, old: &str) -> anyhow::Result<Vec<Extent>> {
        let (mut extents, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page: Diff =
                client.get(&["diff", &self.volume, old, &self.name, &from.to_string()])?;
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
            Self::Create { snapshots } => {
                let names: Vec<_> = snapshots.iter().map(ToString::to_string).collect();
                if let [snapshot] = &snapshots[..] {
                    snapshot.order(&client, &SnapshotOrder::Create)?;
                } else {
                    let new = |SnapshotName { volume, name }| NewSnapshot { volume, name };
                    client
                        .order(&["snapshots"], &Vec::from_iter(snapshots.into_iter().map(new)))?;
                }
                options.done(format!("Took {}.", names.join(", ")))
            }
            Self::List { volume } => {
                options.show::<Vec<_>>(&client.get(&["snapshots", &volume])?, |all| list(all))
            }
            Self::Diff { old, new } => options.show(&new.diff(&client, &old)?, |all| extents(all)),
            Self::Export(export) => export.run(options, &client, &Litter::watch()?),
            Self::Import(import) => import.run(options, &client),
            Self::Rollback { snapshot, yes, force } => {
                let volume = &snapshot.volume;
                let risk = format!("What {volume} holds now is lost, unless a snapshot has it.");
                confirm(yes, &risk, volume)?;
                let order = || snapshot.order(&client, &SnapshotOrder::Rollback);
                if force {
                    // A misspelt snapshot must end nobody's attachment.
                    snapshot.numbered(&client)?;
                    detach_and(&client, volume, NeedsClosed::Volume, order)?;
                } else {
                    patiently(order)?;
                }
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

impl Gateway {
    pub fn uri(&self, options: &Options) -> anyhow::Result<String> {
        let local = || {
            let cluster = Cluster::attach(&std::env::current_exe().ok()?, options.cluster().ok()?);
            cluster.ok()?.gateways().into_iter().next()
        };
        self.gateway.clone().or_else(local).context("which gateway? Pass --gateway nbd://HOST:PORT")
    }
}

impl Export {
    /// Exports a volume as it is now, by way of a snapshot that lasts only as long as that takes.
    pub fn of_volume(
        options: &Options,
        client: &Client,
        volume: String,
        file: PathBuf,
        gateway: Gateway,
    ) -> anyhow::Result<()> {
        let snapshot =
            SnapshotName { volume, name: format!("export-{:08x}", rand::random::<u32>()) };
        let litter = Litter::watch()?;
        // It can be deleted only once this process has ended, and so closed it.
        let mut delete = options.command()?;
        delete.args(["snapshot", "delete", "--yes", &snapshot.to_string()]);
        delete.stdin(Stdio::null()).stdout(io::stderr()).process_group(0);
        let words = format!("The export is unfinished. Deleting its snapshot, {snapshot}.");
        let mut chores = litter.chores();
        chores.push(Box::new(move || {
            _ = delete.spawn();
            note(words);
        }));
        snapshot.order(client, &SnapshotOrder::Create)?;
        drop(chores);
        let export = Self { snapshot, file, from: None, by_name: false, gateway };
        let outcome = export.run(options, client, &litter);
        let deleted = patiently(|| export.snapshot.order(client, &SnapshotOrder::Delete));
        outcome.and(deleted.with_context(|| format!("cannot delete {}", export.snapshot)))
    }

    fn run(&self, options: &Options, client: &Client, litter: &Litter) -> anyhow::Result<()> {
        let (gateway, bar, Self { snapshot, file, .. }) =
            (self.gateway.uri(options)?, wait::bar()?, self);
        let route = options.route(client, &gateway)?;
        let export = |output: &mut dyn io::Write| {
            let (from, output) = (self.from.as_ref(), BufWriter::new(output));
            let bytes = backup::export(route, snapshot, from, matching(self.by_name), output, &bar);
            bar.finish_and_clear();
            bytes.map(|bytes| format!("Exported {snapshot}, with {} of data.", show_size(bytes)))
        };
        if file == Path::new("-") {
            ensure!(!io::stdout().is_terminal(), "a stream is not for a terminal; name a file");
            return export(&mut io::stdout().lock()).map(note);
        }
        // The name is given only to a stream that is whole, and durable.
        let cannot = || format!("cannot write {}", file.display());
        ensure!(!file.exists(), "{} already exists", file.display());
        let folder = std::path::absolute(file)?.parent().with_context(cannot)?.to_owned();
        let mut chores = litter.chores();
        let mut draft = tempfile::NamedTempFile::new_in(&folder).with_context(cannot)?;
        let path = draft.path().to_owned();
        chores.push(Box::new(|| _ = fs::remove_file(path)));
        drop(chores);
        let outcome = export(&mut draft)?;
        draft.as_file().sync_all().with_context(cannot)?;
        draft.persist_noclobber(file).with_context(cannot)?;
        File::open(folder).and_then(|folder| folder.sync_all()).with_context(cannot)?;
        options.done(outcome)
    }
}

impl Import {
    pub fn run(&self, options: &Options, client: &Client) -> anyhow::Result<()> {
        let (input, length) = self.open()?;
        let format = match self.size.or(length) {
            _ if !self.raw => Format::Stream,
            Some(size) if self.as_is => Format::AsIs(size),
            Some(size) => Format::Raw(size),
            None => anyhow::bail!("how large is the image? Pass --size"),
        };
        let target = self
            .target
            .split_once('@')
            .map_or((&*self.target, None), |(it, name)| (it, Some(name)));
        let (gateway, bar) =
            (self.gateway.uri(options)?, wait::transfer_bar(self.size.or(length))?);
        let input = BufReader::new(bar.wrap_read(input));
        let route = options.route(client, &gateway)?;
        let placed = ballast_monitor::admin::with_pool(self.pool.as_deref(), target.0);
        let taken =
            backup::import(route, (&placed, target.1), input, format, matching(self.by_name));
        bar.finish_and_clear();
        options.done(match &taken?[..] {
            [] => format!("Imported {}.", target.0),
            taken => format!("Imported {}.", taken.join(", ")),
        })
    }

    /// With its length, unless it is a pipe.
    fn open(&self) -> anyhow::Result<(Box<dyn Read>, Option<u64>)> {
        if self.file == Path::new("-") {
            return Ok((Box::new(io::stdin().lock()), None));
        }
        let cannot = || format!("cannot read {}", self.file.display());
        let mut file = File::open(&self.file).with_context(cannot)?;
        let length = file.seek(SeekFrom::End(0)).and_then(|end| file.rewind().map(|()| end)).ok();
        let last = length.and_then(|length| length.checked_sub(backup::TAIL as u64));
        if let Some(offset) = last.filter(|_| self.raw && !self.as_is) {
            let mut tail = [0; backup::TAIL];
            file.read_exact_at(&mut tail, offset).with_context(cannot)?;
            backup::check_tail(&tail).map_err(Container::refuse_as_raw)?;
        }
        Ok((Box::new(file), length))
    }
}

fn matching(by_name: bool) -> Match {
    if by_name { Match::Name } else { Match::Contents }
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
