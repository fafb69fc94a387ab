//! Making a volume from a stream, or bringing one forward from the snapshot that a stream builds on.
//!
//! A stream may prove to be damaged only at its end. So before anything is written there is a way
//! back: a new volume is deleted again, and one that exists is known to read as a snapshot, to which
//! it is rolled back.
//!
//! An import keeps its volume open from first to last, which keeps everybody else out. One that has
//! lost its connection undoes nothing, since what the volume holds may by now be somebody else's.

use std::io::Read;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ballast_daemon::api::ClientError;
use ballast_monitor::admin::{
    NewVolume, SnapshotOrder, SnapshotSummary, VolumeDetail, VolumeOrder, check_name, with_number,
};
use ballast_verify::nbd::{Command, Connection};

use super::foreign::{DIFF_V1, DIFF_V2, IMAGE_V2, Raw, Rbd};
use super::{Change, Match, Section, Source, WINDOW, contents, pump, stream, take_array};
use crate::cli::{SnapshotName, patiently};
use crate::route::Route;

const SECTOR: u64 = 512;
/// The most that one request zeroes.
const MAX_ZEROES: u32 = 1 << 30;
/// The snapshot that exists while an import takes hold of a volume, or lets go of it to undo.
const LOCK: &str = "import-lock";
/// How long a gateway may take to hear of a resize, or to answer before an undoing.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

/// How to read what is imported.
#[derive(Clone, Copy)]
pub enum Format {
    /// Ours or one of Ceph's, as its first bytes say.
    Stream,
    /// The bytes of a disk of this size.
    Raw(u64),
}

struct Import<'a> {
    route: Route<'a>,
    volume: &'a str,
    /// The volume's number. Its name could come to mean another while a gateway keeps the import waiting.
    id: u64,
    /// What the gateway knows its connections by.
    token: u64,
    /// Nothing until the volume has been opened.
    connection: Option<Connection<()>>,
    /// The snapshots that it has taken.
    taken: Vec<String>,
}

/// Returns the snapshots that were taken. `name` is for the last, in place of the stream's own.
pub fn import(
    route: Route,
    (volume, name): (&str, Option<&str>),
    input: impl Read,
    format: Format,
    matching: Match,
) -> anyhow::Result<Vec<String>> {
    let client = route.client;
    let mut source = recognise(input, format)?;
    let first = source.next_section()?.context("the stream holds nothing")?;
    name.map_or(Ok(()), check_name)?;
    if first.from.is_none() {
        let size = first.size.saturating_add(first.size.wrapping_neg() % SECTOR);
        client.order(&["volumes"], &[NewVolume { name: volume.into(), size, shared: false }])?;
    }
    let id = client.get::<VolumeDetail>(&["volumes", volume])?.id;
    let mut import =
        Import { route, volume, id, token: rand::random(), connection: None, taken: Vec::new() };
    let from = first.from.as_deref().map(|name| import.snapshot(name));
    if let Some(from) = &from {
        // The lock is a snapshot, which a volume that is in use should be spared.
        import.wait_until_closed()?;
        import.locked(|import| {
            import.wait_until_closed()?;
            // Opened first, so that what is checked stays true.
            import.connection = Some(import.open()?);
            import.check_builds_on(from, name.or(first.to.as_deref()))
        })?;
        if let Some(base) = first.base.as_deref().filter(|_| matching == Match::Contents) {
            import.check_digest(from, base)?;
        }
    }
    let Err(error) = import.apply_all(&mut *source, first, name) else { return Ok(import.taken) };
    let Err(why) = import.undo(from.as_ref()) else { bail!("{error:#}. Nothing was changed") };
    let remedy =
        from.map_or(format!("volume delete {volume}"), |it| format!("snapshot rollback {it}"));
    bail!(
        "{error:#}. It could not be undone ({why:#}). Unless {volume} has been used since, run \
         `ballast {remedy}`"
    )
}

fn recognise<'a>(
    mut input: impl Read + 'a,
    format: Format,
) -> anyhow::Result<Box<dyn Source + 'a>> {
    if let Format::Raw(size) = format {
        return Ok(Box::new(Raw::new(input, size)));
    }
    match &take_array(&mut input)? {
        stream::MAGIC => Ok(Box::new(stream::Reader::new(input))),
        magic @ (DIFF_V1 | DIFF_V2 | IMAGE_V2) => Ok(Box::new(Rbd::new(input, magic)?)),
        _ => {
            bail!("this is not a stream, or its beginning is damaged. For a disk image, pass --raw")
        }
    }
}

impl Import<'_> {
    fn snapshot(&self, name: &str) -> SnapshotName {
        SnapshotName { volume: self.volume.into(), name: name.into() }
    }

    fn order(&self, order: &VolumeOrder) -> Result<(), ClientError> {
        self.route.client.order(&["volumes", &with_number(self.volume, self.id)], order)
    }

    fn open(&self) -> anyhow::Result<Connection<()>> {
        let connection = self.route.open_exclusively(self.volume, self.token)?;
        let detail: VolumeDetail = self.route.client.get(&["volumes", self.volume])?;
        ensure!(detail.id == self.id, "{} is now another volume", self.volume);
        Ok(connection)
    }

    /// No other import does the same meanwhile. One could otherwise take the volume from another that
    /// has closed it only to roll it back.
    fn locked(&mut self, act: impl FnOnce(&mut Self) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let (client, lock) = (self.route.client, self.snapshot(LOCK));
        let remedy = format!("`ballast snapshot delete {lock}`");
        match patiently(|| lock.order(client, &SnapshotOrder::Create)) {
            Err(ClientError::Conflict(why)) if why.contains(LOCK) => {
                bail!("another import has {}. If none is running: {remedy}", self.volume)
            }
            taken => taken?,
        }
        let outcome = act(self);
        let released = lock.order(client, &SnapshotOrder::Delete);
        outcome.and(released.with_context(|| format!("the next import needs {remedy}")))
    }

    /// Deletes a new volume, or rolls back to the snapshot that the stream builds on.
    fn undo(&mut self, from: Option<&SnapshotName>) -> anyhow::Result<()> {
        let client = self.route.client;
        if let Some(connection) = &mut self.connection {
            check_held(connection).context("it has lost hold of the volume")?;
        }
        let Some(from) = from else {
            self.connection = None;
            return Ok(patiently(|| self.order(&VolumeOrder::Delete))?);
        };
        self.locked(|import| {
            import.connection = None;
            Ok(patiently(|| from.order(client, &SnapshotOrder::Rollback))?)
        })
    }

    /// The volume must read as `from` does, and open on no other gateway.
    fn check_builds_on(&self, from: &SnapshotName, to: Option<&str>) -> anyhow::Result<()> {
        let (client, volume) = (self.route.client, self.volume);
        let all: Vec<SnapshotSummary> = client.get(&["snapshots", volume])?;
        let find = |name: &str| all.iter().find(|snapshot| snapshot.name == name);
        let size = find(&from.name).map(|snapshot| snapshot.size).with_context(|| {
            format!("the stream is out of order: it builds on {from}, which does not exist")
        })?;
        if let Some(to) = to.filter(|to| find(to).is_some()) {
            bail!("snapshot {volume}@{to} already exists");
        }
        let detail: VolumeDetail = client.get(&["volumes", volume])?;
        ensure!(
            !detail.shared,
            "{volume} is shared, so others could write to it during the import. First run \
             `ballast volume unshare {volume}`"
        );
        let probe = self.snapshot(&format!("import-{:08x}", rand::random::<u32>()));
        probe.order(client, &SnapshotOrder::Create)?;
        let changes = probe.diff(client, from);
        probe.order(client, &SnapshotOrder::Delete)?;
        ensure!(
            changes?.is_empty() && detail.size == size,
            "{volume} has changed since {from}, on which the stream builds. To discard those \
             changes: `ballast snapshot rollback {from}`"
        );
        Ok(())
    }

    fn check_digest(&self, from: &SnapshotName, base: &str) -> anyhow::Result<()> {
        let connection = self.route.open(&from.to_string())?;
        ensure!(
            contents::digest(self.route.client, from, connection)? == base,
            "{from} holds other data than the snapshot of that name on which the stream builds. \
             Import into the right volume, or export the snapshot whole"
        );
        Ok(())
    }

    fn wait_until_closed(&self) -> anyhow::Result<()> {
        Ok(patiently(|| {
            let detail: VolumeDetail = self.route.client.get(&["volumes", self.volume])?;
            let open = format!("{} is open on {}", self.volume, detail.open_on.join(" and "));
            if detail.open_on.is_empty() { Ok(()) } else { Err(ClientError::Conflict(open)) }
        })?)
    }

    fn apply_all(
        &mut self,
        source: &mut dyn Source,
        first: Section,
        name: Option<&str>,
    ) -> anyhow::Result<()> {
        let mut next = Some(first);
        while let Some(section) = next {
            self.apply(source, &section)?;
            next = source.next_section()?;
            // The stream may have kept it waiting for any length of time.
            self.connection.iter_mut().try_for_each(check_held)?;
            ensure!(
                next.as_ref().is_none_or(|next| next.from == section.to),
                "the stream's diffs are out of order"
            );
            if let Some(name) = name.filter(|_| next.is_none()).or(section.to.as_deref()) {
                self.snapshot(name).order(self.route.client, &SnapshotOrder::Create)?;
                self.taken.push(format!("{}@{name}", self.volume));
            }
        }
        Ok(())
    }

    /// Gives the volume its size. A connection keeps the size that it began with, so another takes over.
    fn grow_to(&mut self, size: u64) -> anyhow::Result<&mut Connection<()>> {
        let deadline = Instant::now() + PATIENCE;
        let has_size =
            |import: &Self| import.connection.as_ref().map(Connection::size) == Some(size);
        if !has_size(self) {
            self.order(&VolumeOrder::Resize(size))?;
        }
        while !has_size(self) {
            ensure!(Instant::now() < deadline, "the gateway has another size for {}", self.volume);
            let next = self.open()?;
            if let Some(former) = &mut self.connection {
                check_held(former)?;
                thread::sleep(POLL);
            }
            self.connection = Some(next);
        }
        Ok(self.connection.as_mut().expect("it has a size"))
    }

    fn apply(&mut self, source: &mut dyn Source, section: &Section) -> anyhow::Result<()> {
        let size =
            section.size.checked_next_multiple_of(SECTOR).context("the size is too large")?;
        let connection = self.grow_to(size)?;
        // Requests that are under way together have no order, so one that goes back waits for them.
        let mut reached = 0;
        while let Some(change) = source.next_change()? {
            let (offset, length) = match change {
                Change::Write { offset, ref data } => (offset, data.len() as u64),
                Change::Zero { offset, length } => (offset, length),
            };
            let end = offset.checked_add(length).filter(|end| *end <= section.size);
            let end = end.context("the stream has data beyond the end of its volume")?;
            while connection.in_flight() >= if offset < reached { 1 } else { WINDOW } {
                pump(connection, |(), _| {})?;
            }
            reached = reached.max(end);
            match change {
                Change::Write { data, .. } => {
                    connection
                        .submit(Command::Write, offset, length.try_into()?, ())
                        .copy_from_slice(&data);
                }
                Change::Zero { .. } => {
                    for start in (offset..end).step_by(MAX_ZEROES as usize) {
                        let length = (end - start).min(MAX_ZEROES.into()).try_into()?;
                        connection.submit(Command::WriteZeroes, start, length, ());
                    }
                }
            }
        }
        while connection.in_flight() > 0 {
            pump(connection, |(), _| {})?;
        }
        Ok(())
    }
}

/// Succeeds once the gateway has answered everything, errors included, and one request more. So the
/// volume has been open here all along.
fn check_held(connection: &mut Connection<()>) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    connection.submit(Command::Read, 0, 1, ());
    while connection.in_flight() > 0 {
        ensure!(Instant::now() < deadline, "the gateway does not answer");
        connection.send()?;
        connection.wait(POLL)?;
        connection.receive(|(), _| {})?;
    }
    Ok(())
}
