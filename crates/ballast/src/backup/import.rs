//! Making a volume from a stream, or bringing one forward from the snapshot that a stream builds on.
//!
//! A stream may prove to be damaged only at its end. So before anything is written there is a way
//! back: a new volume is deleted again, and one that exists is known to read as a snapshot, to which
//! it is rolled back.

use std::io::Read;

use anyhow::{Context, anyhow, bail, ensure};
use ballast_monitor::admin::{
    NewVolume, SnapshotOrder, SnapshotSummary, VolumeDetail, VolumeOrder, check_name,
};
use ballast_verify::nbd::Command;

use super::foreign::{DIFF_V1, DIFF_V2, IMAGE_V2, Raw, Rbd};
use super::{Change, Section, Source, WINDOW, pump, stream, take_array};
use crate::cli::{SnapshotName, patiently};
use crate::route::Route;

const SECTOR: u64 = 512;
/// The most that one request zeroes.
const MAX_ZEROES: u32 = 1 << 30;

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
    /// The snapshots that it has taken.
    taken: Vec<String>,
}

/// Returns the snapshots that were taken. `name` is for the last, in place of the stream's own.
pub fn import(
    route: Route,
    (volume, name): (&str, Option<&str>),
    input: impl Read,
    format: Format,
) -> anyhow::Result<Vec<String>> {
    let client = route.client;
    let mut import = Import { route, volume, taken: Vec::new() };
    let mut source = recognise(input, format)?;
    let first = source.next_section()?.context("the stream holds nothing")?;
    name.map_or(Ok(()), check_name)?;
    let from = first.from.as_deref().map(|name| import.snapshot(name));
    match &from {
        None => {
            let size = first.size.saturating_add(first.size.wrapping_neg() % SECTOR);
            client
                .order(&["volumes"], &[NewVolume { name: volume.into(), size, shared: false }])?;
        }
        Some(from) => import.check_builds_on(from, name.or(first.to.as_deref()))?,
    }
    let Err(error) = import.apply_all(&mut *source, first, name) else { return Ok(import.taken) };
    let (undone, remedy) = match &from {
        None => (
            patiently(|| client.order(&["volumes", volume], &VolumeOrder::Delete)),
            format!("volume delete {volume}"),
        ),
        Some(from) => (
            patiently(|| from.order(client, &SnapshotOrder::Rollback)),
            format!("snapshot rollback {from}"),
        ),
    };
    Err(match undone {
        Ok(()) => anyhow!("{error:#}. Nothing was changed"),
        Err(why) => anyhow!("{error:#}. It could not be undone ({why}): run `ballast {remedy}`"),
    })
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

    /// The volume must be closed, and read as `from` does.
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
        let detail = self.wait_until_closed()?;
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

    fn wait_until_closed(&self) -> anyhow::Result<VolumeDetail> {
        Ok(patiently(|| {
            let detail: VolumeDetail = self.route.client.get(&["volumes", self.volume])?;
            let open = format!("{} is open on {}", self.volume, detail.open_on.join(" and "));
            if detail.open_on.is_empty() {
                Ok(detail)
            } else {
                Err(ballast_daemon::api::ClientError::Conflict(open))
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
            if let Some(name) = name.filter(|_| next.is_none()).or(section.to.as_deref()) {
                self.snapshot(name).order(self.route.client, &SnapshotOrder::Create)?;
                self.taken.push(format!("{}@{name}", self.volume));
            }
        }
        Ok(())
    }

    fn apply(&self, source: &mut dyn Source, section: &Section) -> anyhow::Result<()> {
        let size =
            section.size.checked_next_multiple_of(SECTOR).context("the size is too large")?;
        self.route.client.order(&["volumes", self.volume], &VolumeOrder::Resize(size))?;
        let mut connection = self.route.open::<()>(self.volume)?;
        ensure!(connection.size() == size, "{} is open elsewhere", self.volume);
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
                pump(&mut connection, |(), _| {})?;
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
            pump(&mut connection, |(), _| {})?;
        }
        Ok(())
    }
}
