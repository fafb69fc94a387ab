//! Writing a snapshot to a stream: all of it, or what has changed since an earlier one.

use std::io::Write;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;

use super::stream::Writer;
use super::temporary::is_temporary;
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
    // What an import makes of it must not be taken for something that was left behind.
    let name = if is_temporary(&snapshot.name) {
        format!("export-{:08x}", rand::random::<u32>())
    } else {
        snapshot.name.clone()
    };
    let (to, to_identity) = (Some(name), snapshot.summary(client)?.identity);
    let mut section = Section { to, to_identity, size, ..Section::default() };
    let extents = match from {
        None => contents::written(client, snapshot)?,
        Some(from) => {
            // Opened first, for the same reason.
            let base = route.open(&from.to_string())?;
            let summary = from.summary(client)?;
            let extents = snapshot.diff(client, from)?;
            // A rollback can have left the base the larger of the two.
            ensure!(
                summary.size <= size,
                "{snapshot} is smaller than {from}, and no import can shrink a volume. Export it whole, or \
                 --from the snapshot that it was rolled back to, and roll the copy back to that one too"
            );
            if matching == Match::Contents
                || matching == Match::Identity && summary.identity.is_none()
            {
                section.base = Some(contents::digest(client, from, base)?);
            }
            (section.from, section.from_identity) = (Some(from.name.clone()), summary.identity);
            extents
        }
    };
    bar.set_length(extents.iter().map(|extent| extent.length).sum());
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
