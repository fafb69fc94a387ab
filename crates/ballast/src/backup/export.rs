//! Writing a snapshot to a stream: all of it, or what has changed since an earlier one.

use std::io::Write;

use anyhow::{Context, bail, ensure};
use ballast_daemon::api::Client;
use ballast_monitor::admin::{EventFilter, Extent, SnapshotSummary};
use indicatif::ProgressBar;

use super::stream::Writer;
use super::{Change, Match, Section, contents, sift};
use crate::cli::SnapshotName;
use crate::route::Route;

const UNWRITABLE: &str = "cannot write the stream";

/// Returns how many bytes of data the stream holds.
pub fn export(
    route: Route,
    snapshot: &SnapshotName,
    from: Option<&SnapshotName>,
    matching: Match,
    output: impl Write,
    bar: &ProgressBar,
) -> anyhow::Result<u64> {
    let latest = route.client.events(&EventFilter { last: Some(1), ..EventFilter::default() })?;
    // While it is open it cannot be deleted, so the extents are of the same snapshot.
    let mut connection = route.open(&snapshot.to_string())?;
    let (client, size) = (route.client, connection.size());
    let (extents, base) = match from {
        None => (contents::written(client, snapshot, size)?, None),
        Some(from) if matching == Match::Name => (changed(client, snapshot, from, size)?, None),
        Some(from) => {
            // Opened first, for the same reason.
            let base = route.open(&from.to_string())?;
            (changed(client, snapshot, from, size)?, Some(contents::digest(client, from, base)?))
        }
    };
    bar.set_length(extents.iter().map(|extent| extent.length).sum());
    let to = Some(snapshot.name.clone());
    let all: Vec<SnapshotSummary> = client.get(&["snapshots", &snapshot.volume])?;
    let unix_ms = all.iter().find(|it| it.name == snapshot.name).map(|it| it.unix_ms);
    let section = Section { from: from.map(|it| it.name.clone()), base, to, size, unix_ms };
    let mut writer = Writer::begin(output, &section).context(UNWRITABLE)?;

    let mut bytes = 0;
    contents::read(&mut connection, extents, |offset, data| {
        for change in sift(offset, data) {
            match &change {
                Change::Zero { .. } if from.is_none() => continue,
                Change::Zero { .. } => {}
                Change::Write { data, .. } => bytes += data.len() as u64,
            }
            writer.add(&change).context(UNWRITABLE)?;
        }
        bar.inc(data.len() as u64);
        Ok(())
    })?;
    check_nothing_given_up(client, latest.last().map_or(0, |event| event.number))?;
    writer.finish().context(UNWRITABLE).map(|()| bytes)
}

/// The snapshot may have lost blocks if writes have been given up `after` the event with this number.
fn check_nothing_given_up(client: &Client, after: u64) -> anyhow::Result<()> {
    let events = client.events(&EventFilter { after, ..EventFilter::default() });
    let events = events.context("cannot tell whether a node was salvaged during the export")?;
    match events.iter().find(|event| event.gives_up_writes()) {
        Some(event) => bail!(
            "{} was salvaged or declared lost during the export, so the stream might mix old and new \
             bytes, and is left unfinished. Check the volume, and export again",
            event.subject
        ),
        None => Ok(()),
    }
}

/// Where the snapshot may differ from `from`, which a rollback can have left the larger of the two.
fn changed(
    client: &Client,
    snapshot: &SnapshotName,
    from: &SnapshotName,
    size: u64,
) -> anyhow::Result<Vec<Extent>> {
    let extents = snapshot.diff(client, from)?;
    let all: Vec<SnapshotSummary> = client.get(&["snapshots", &from.volume])?;
    ensure!(
        all.iter().all(|it| it.name != from.name || it.size <= size),
        "{snapshot} is smaller than {from}, and earlier releases cannot import that. Export it whole, or \
         --from the snapshot that it was rolled back to, and roll the copy back to that one too"
    );
    Ok(extents)
}
