//! Writing a snapshot to a stream: all of it, or what has changed since an earlier one.

use std::io::Write;

use anyhow::{Context, ensure};
use ballast_daemon::api::Client;
use ballast_monitor::admin::{Extent, SnapshotSummary};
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
    let section = Section { from: from.map(|it| it.name.clone()), base, to, size };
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
    writer.finish().context(UNWRITABLE).map(|()| bytes)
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
        "{snapshot} is smaller than {from}, and no import can shrink a volume. Export it whole, or \
         --from the snapshot that it was rolled back to, and roll the copy back to that one too"
    );
    Ok(extents)
}
