//! Snapshots that last only as long as a command needs them.

use anyhow::Context;
use ballast_daemon::api::Client;
use ballast_monitor::admin::{SnapshotOrder, SnapshotSummary};

use crate::cli::{SnapshotName, patiently};
use crate::output::note;

/// Sixteen hexadecimal digits follow.
const PREFIX: &str = "ballast-temporary-";
/// A command has opened its snapshot by then, or finished with it. One that has not gets an error.
const ABANDONED_AFTER_MS: u64 = 60_000;

/// Lets `work` see the volume as it is now. It also deletes what killed commands have left of this kind.
pub fn with_temporary_snapshot<T>(
    client: &Client,
    volume: &str,
    work: impl FnOnce(&SnapshotName) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
    let snapshot = SnapshotName { volume: volume.into(), name };
    snapshot.order(client, &SnapshotOrder::Create)?;
    let outcome = delete_abandoned(client, &snapshot).and_then(|()| work(&snapshot));
    let deleted = patiently(|| snapshot.order(client, &SnapshotOrder::Delete));
    let outcome = outcome?;
    deleted.with_context(|| format!("cannot delete {snapshot}"))?;
    Ok(outcome)
}

/// The `newest` snapshot gives the time, so that this machine's clock does not matter.
fn delete_abandoned(client: &Client, newest: &SnapshotName) -> anyhow::Result<()> {
    let now_ms = newest.summary(client)?.unix_ms;
    for found in client.get::<Vec<SnapshotSummary>>(&["snapshots", &newest.volume])? {
        let is_old = found.unix_ms + ABANDONED_AFTER_MS <= now_ms;
        let old = SnapshotName { volume: newest.volume.clone(), name: found.name };
        // Another command may get there first.
        if is_temporary(&old.name)
            && is_old
            && !found.open
            && old.order(client, &SnapshotOrder::Delete).is_ok()
        {
            note(format!("Deleted {old}, which a killed command had left."));
        }
    }
    Ok(())
}

pub fn is_temporary(name: &str) -> bool {
    name.strip_prefix(PREFIX)
        .is_some_and(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
}
