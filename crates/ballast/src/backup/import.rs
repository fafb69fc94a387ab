//! Making a volume from a stream, or bringing one forward from the snapshot that a stream builds on.
//!
//! A stream may prove to be damaged only at its end. So before anything is written there is a way
//! back: a new volume is deleted again, and one that exists is known to read as a snapshot, to which
//! it is rolled back.
//!
//! From before the first write until the last snapshot, the monitors keep the volume for this import
//! alone. They go on doing so if it is killed, so nobody takes half of an image for the whole.

use std::io::{Cursor, Read};
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ballast_daemon::api::{ClientError, Code};
use ballast_monitor::admin::{
    Error, ImportStep, SnapshotOrder, SnapshotSummary, VolumeDetail, check_name,
};
use ballast_verify::nbd::{Command, Connection};

use super::container::{self, Container};
use super::foreign::{DIFF_V1, DIFF_V2, IMAGE_V2, Raw, Rbd};
use super::{Change, Match, Section, Source, WINDOW, contents, pump, stream};
use crate::cli::{SnapshotName, patiently};
use crate::route::Route;

const SECTOR: u64 = 512;
/// The most that one request zeroes.
const MAX_ZEROES: u32 = 1 << 30;
/// How long a gateway may take to hear of a resize, or to let go of the volume.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

/// How to read what is imported.
#[derive(Clone, Copy)]
pub enum Format {
    /// Ours or one of Ceph's, as its first bytes say.
    Stream,
    /// The bytes of a disk of this size, unless they prove to be a [`Container`].
    Raw(u64),
    /// The same, whatever they look like.
    AsIs(u64),
}

struct Import<'a> {
    route: Route<'a>,
    volume: &'a str,
    /// What the monitors know it by.
    token: u64,
    /// The volume's, as the last section has left it.
    size: u64,
    /// Nothing until the volume has been opened.
    connection: Option<Connection<()>>,
    /// The snapshots that it has taken.
    taken: Vec<String>,
}

/// Returns the snapshots that were taken. `name` is for the last, in place of the stream's own.
/// A volume that is to be made may be given as `POOL/NAME`.
pub fn import(
    route: Route,
    (volume, name): (&str, Option<&str>),
    input: impl Read,
    format: Format,
    matching: Match,
) -> anyhow::Result<Vec<String>> {
    let (placed, (pool, volume)) = (volume, ballast_monitor::admin::split_pool(volume));
    let mut source = recognise(input, format)?;
    let first = source.next_section()?.context("the stream holds nothing")?;
    name.map_or(Ok(()), check_name)?;
    let mut import = Import {
        route,
        volume,
        token: rand::random(),
        size: 0,
        connection: None,
        taken: Vec::new(),
    };
    let beginning = match first.from.as_deref().map(|name| import.snapshot(name)) {
        None => {
            let size = first.size.saturating_add(first.size.wrapping_neg() % SECTOR);
            ImportStep::Create { size }
        }
        Some(from) => {
            ensure!(
                pool.is_none(),
                "an increment goes to the pool that {volume} is in, so name none"
            );
            let detail = import.wait_until_closed()?;
            let base = import.check_builds_on(&detail, &from, name.or(first.to.as_deref()))?;
            if matching == Match::Contents {
                import.check_digest(&from, first.base.as_deref())?;
            }
            import.size = detail.size;
            ImportStep::Begin { base, uses: detail.uses }
        }
    };
    route.client.order(&["imports", placed, &import.token.to_string()], &beginning)?;
    let Err(error) = import.apply_all(&mut *source, first, name) else { return Ok(import.taken) };
    let Err(why) = import.close(&ImportStep::Undo) else { bail!("{error:#}. Nothing was changed") };
    bail!(
        "{error:#}. It could not be undone ({why:#}). If {volume} is half written it cannot be \
         opened, and `ballast volume info {volume}` says what to do"
    )
}

fn recognise<'a>(
    mut input: impl Read + 'a,
    format: Format,
) -> anyhow::Result<Box<dyn Source + 'a>> {
    let mut head = Vec::new();
    let mut read = |head: &mut Vec<u8>, more| input.by_ref().take(more).read_to_end(head);
    read(&mut head, stream::MAGIC.len() as u64).context("cannot read the file")?;
    match (format, head.first_chunk()) {
        (Format::Stream, Some(stream::MAGIC)) => return Ok(Box::new(stream::Reader::new(input))),
        (Format::Stream, Some(magic @ (DIFF_V1 | DIFF_V2 | IMAGE_V2))) => {
            return Ok(Box::new(Rbd::new(input, magic)?));
        }
        _ => read(&mut head, container::HEAD).context("cannot read the file")?,
    };
    let looks = container::check_head(&head);
    let input = Cursor::new(head).chain(input);
    match format {
        Format::AsIs(size) => Ok(Box::new(Raw::new(input, size, |_| Ok(())))),
        Format::Raw(size) => {
            looks.and(container::check_length(size)).map_err(Container::refuse_as_raw)?;
            Ok(Box::new(Raw::new(input, size, container::check_tail)))
        }
        Format::Stream => {
            looks?;
            bail!("this is not a stream, or its beginning is damaged. For a raw disk, pass --raw")
        }
    }
}

impl Import<'_> {
    fn snapshot(&self, name: &str) -> SnapshotName {
        SnapshotName { volume: self.volume.into(), name: name.into() }
    }

    fn order(&self, step: &ImportStep) -> Result<(), ClientError> {
        self.route.client.order(&["imports", self.volume, &self.token.to_string()], step)
    }

    /// Closes the volume, and takes the last step once the gateway has let go of it.
    fn close(&mut self, step: &ImportStep) -> Result<(), ClientError> {
        self.connection = None;
        let deadline = Instant::now() + PATIENCE;
        let held = format!("{} is open on ", self.volume);
        loop {
            match self.order(step) {
                Err(ClientError::Conflict(_, why))
                    if why.starts_with(&held) && Instant::now() < deadline =>
                {
                    thread::sleep(POLL)
                }
                outcome => return outcome,
            }
        }
    }

    /// The volume must read as `from` does, whose number is returned.
    fn check_builds_on(
        &self,
        detail: &VolumeDetail,
        from: &SnapshotName,
        to: Option<&str>,
    ) -> anyhow::Result<u64> {
        let (client, volume) = (self.route.client, self.volume);
        let all: Vec<SnapshotSummary> = client.get(&["snapshots", volume])?;
        let find = |name: &str| all.iter().find(|snapshot| snapshot.name == name);
        let base = find(&from.name).with_context(|| {
            format!("the stream is out of order: it builds on {from}, which does not exist")
        })?;
        if let Some(to) = to.filter(|to| find(to).is_some()) {
            bail!("snapshot {volume}@{to} already exists");
        }
        ensure!(
            !detail.shared,
            "{volume} is shared, and takes no increment. First run `ballast volume unshare {volume}`"
        );
        let probe = self.snapshot(&format!("import-{:08x}", rand::random::<u32>()));
        probe.order(client, &SnapshotOrder::Create)?;
        let changes = probe.diff(client, from);
        probe.order(client, &SnapshotOrder::Delete)?;
        ensure!(
            changes?.is_empty() && detail.size == base.size,
            "{volume} has changed since {from}, on which the stream builds. To discard those \
             changes: `ballast snapshot rollback {from}`"
        );
        Ok(base.id)
    }

    fn check_digest(&self, from: &SnapshotName, base: Option<&str>) -> anyhow::Result<()> {
        let base = base.with_context(|| {
            format!(
                "the stream gives only the name of the snapshot on which it builds, so nothing shows \
                 that this is {from}. On another disk's snapshot it would make a mixture of the two. \
                 Nothing was changed. If you know that both come from one disk, pass --by-name"
            )
        })?;
        let connection = self.route.open(&from.to_string())?;
        ensure!(
            contents::digest(self.route.client, from, connection)? == base,
            "{from} holds other data than the snapshot of that name on which the stream builds. \
             Import into the right volume, or export the snapshot whole"
        );
        Ok(())
    }

    fn wait_until_closed(&self) -> anyhow::Result<VolumeDetail> {
        Ok(patiently(|| {
            let detail: VolumeDetail = self.route.client.get(&["volumes", self.volume])?;
            if let Some(remedy) = &detail.import_remedy {
                let error = Error::unfinished_import(self.volume, remedy);
                return Err(ClientError::Refused(Code::Refused, error.to_string()));
            }
            let open = format!("{} is open on {}", self.volume, detail.open_on.join(" and "));
            if detail.open_on.is_empty() {
                Ok(detail)
            } else {
                Err(ClientError::Conflict(Code::Open, open))
            }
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
            ensure!(
                next.as_ref().is_none_or(|next| next.from == section.to),
                "the stream's diffs are out of order"
            );
            let name = name.filter(|_| next.is_none()).or(section.to.as_deref());
            match (&next, name) {
                (None, Some(name))
                    if let Some(unix_ms) = section.unix_ms
                        && self.route.client.status()?.format >= ballast_map::Format::TEN.0 =>
                {
                    self.close(&ImportStep::FinishDated { snapshot: name.into(), unix_ms })?
                }
                (None, _) => self.close(&ImportStep::Finish(name.map(String::from)))?,
                (Some(_), Some(name)) => self.order(&ImportStep::Snapshot(name.into()))?,
                (Some(_), None) => {}
            }
            self.taken.extend(name.map(|name| format!("{}@{name}", self.volume)));
        }
        Ok(())
    }

    /// Clears what the volume is about to lose, which must read as zeroes if it ever grows again.
    fn zero_beyond(&mut self, size: u64) -> anyhow::Result<()> {
        let present = self.size;
        if size >= present {
            return Ok(());
        }
        let connection = self.resize(present)?;
        zero(connection, size..present)?;
        finish(connection)
    }

    /// Gives the volume its size. A connection keeps the size that it began with, so another takes over.
    fn resize(&mut self, size: u64) -> anyhow::Result<&mut Connection<()>> {
        let deadline = Instant::now() + PATIENCE;
        let has_size =
            |import: &Self| import.connection.as_ref().map(Connection::size) == Some(size);
        if !has_size(self) {
            self.order(&ImportStep::Resize(size))?;
        }
        while !has_size(self) {
            ensure!(Instant::now() < deadline, "the gateway has another size for {}", self.volume);
            let next = self.route.open_for_import(self.volume, self.token)?;
            if self.connection.is_some() {
                thread::sleep(POLL);
            }
            self.connection = Some(next);
        }
        self.size = size;
        Ok(self.connection.as_mut().expect("it has a size"))
    }

    fn apply(&mut self, source: &mut dyn Source, section: &Section) -> anyhow::Result<()> {
        let size =
            section.size.checked_next_multiple_of(SECTOR).context("the size is too large")?;
        self.zero_beyond(section.size)?;
        let connection = self.resize(size)?;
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
                Change::Zero { .. } => zero(connection, offset..end)?,
            }
        }
        finish(connection)
    }
}

fn zero(connection: &mut Connection<()>, range: Range<u64>) -> anyhow::Result<()> {
    for start in range.clone().step_by(MAX_ZEROES as usize) {
        while connection.in_flight() >= WINDOW {
            pump(connection, |(), _| {})?;
        }
        let length = (range.end - start).min(MAX_ZEROES.into()).try_into()?;
        connection.submit(Command::WriteZeroes, start, length, ());
    }
    Ok(())
}

/// Waits for every request that is under way.
fn finish(connection: &mut Connection<()>) -> anyhow::Result<()> {
    while connection.in_flight() > 0 {
        pump(connection, |(), _| {})?;
    }
    Ok(())
}
