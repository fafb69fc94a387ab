//! Writing a snapshot to a stream: all of it, or what has changed since an earlier one.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, ensure};
use ballast_daemon::api::Client;
use ballast_monitor::admin::{Extent, NO_SNAPSHOT, SnapshotSummary, VolumeDetail};
use ballast_verify::nbd::Command;
use indicatif::ProgressBar;

use super::stream::Writer;
use super::{Change, MAX_DATA, Section, WINDOW, pump, sift};
use crate::cli::SnapshotName;
use crate::route::Route;

const UNWRITABLE: &str = "cannot write the stream";

/// Returns how many bytes of data the stream holds.
pub fn export(
    route: Route,
    snapshot: &SnapshotName,
    from: Option<&SnapshotName>,
    output: impl Write,
    bar: &ProgressBar,
) -> anyhow::Result<u64> {
    // While it is open it cannot be deleted, so the extents are of the same snapshot.
    let mut connection = route.open(&snapshot.to_string())?;
    let (client, size) = (route.client, connection.size());
    let extents = match from {
        Some(from) => changed(client, snapshot, from, size)?,
        None => written(client, snapshot, size)?,
    };
    bar.set_length(extents.iter().map(|extent| extent.length).sum());
    let section =
        Section { from: from.map(|it| it.name.clone()), to: Some(snapshot.name.clone()), size };
    let mut writer = Writer::begin(output, &section).context(UNWRITABLE)?;

    let mut reads = extents.into_iter().flat_map(|Extent { offset, length }| {
        let (starts, end) = ((offset..offset + length).step_by(MAX_DATA as usize), offset + length);
        starts.map(move |start| (start, (end - start).try_into().unwrap_or(MAX_DATA).min(MAX_DATA)))
    });
    // By offset: each read that has not been written out, with its data once that has come.
    let (mut window, mut bytes) = (BTreeMap::<u64, Option<Vec<u8>>>::new(), 0);
    loop {
        for (offset, length) in reads.by_ref().take(WINDOW - window.len()) {
            connection.submit(Command::Read, offset, length, offset);
            window.insert(offset, None);
        }
        if window.is_empty() {
            return writer.finish().context(UNWRITABLE).map(|()| bytes);
        }
        pump(&mut connection, |offset, data| _ = window.insert(offset, Some(data.to_vec())))?;
        while let Some(first) = window.first_entry().filter(|first| first.get().is_some()) {
            let (offset, data) = first.remove_entry();
            let data = data.expect("it has come");
            for change in sift(offset, &data) {
                match &change {
                    Change::Zero { .. } if from.is_none() => continue,
                    Change::Zero { .. } => {}
                    Change::Write { data, .. } => bytes += data.len() as u64,
                }
                writer.add(&change).context(UNWRITABLE)?;
            }
            bar.inc(data.len() as u64);
        }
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
        "{snapshot} is smaller than {from}, and no import can shrink a volume. Export it whole, or \
         --from the snapshot that it was rolled back to, and roll the copy back to that one too"
    );
    Ok(extents)
}

/// Where the snapshot may hold anything. A clone's parent may hold something anywhere.
fn written(client: &Client, snapshot: &SnapshotName, size: u64) -> anyhow::Result<Vec<Extent>> {
    if client.get::<VolumeDetail>(&["volumes", &snapshot.volume])?.parent.is_some() {
        return Ok(vec![Extent { offset: 0, length: size }]);
    }
    snapshot.diff(client, &SnapshotName { name: NO_SNAPSHOT.into(), ..snapshot.clone() })
}
