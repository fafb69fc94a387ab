//! Reading what a snapshot holds.

use std::collections::BTreeMap;

use anyhow::Context;
use aws_lc_rs::digest::{self, SHA256};
use ballast_daemon::api::Client;
use ballast_map::{BLOCK_SIZE, Format};
use ballast_monitor::admin::{Extent, NO_SNAPSHOT, VolumeDetail};
use ballast_verify::nbd::{Command, Connection};
use base64::prelude::{BASE64_STANDARD, Engine};

use super::{MAX_DATA, WINDOW, is_zeroes, pump};
use crate::cli::SnapshotName;

/// Where the snapshot may hold anything.
pub fn written(client: &Client, snapshot: &SnapshotName, size: u64) -> anyhow::Result<Vec<Extent>> {
    // Monitors of release 0.4 do not say where a clone's parent holds something.
    if client.get::<VolumeDetail>(&["volumes", &snapshot.volume])?.parent.is_some()
        && client.status()?.format < Format::TEN.0
    {
        return Ok(vec![Extent { offset: 0, length: size }]);
    }
    snapshot.pages_since(client, NO_SNAPSHOT)
}

/// Hands over the data of `extents` in order, a piece at a time, each with its offset.
pub fn read(
    connection: &mut Connection<u64>,
    extents: Vec<Extent>,
    mut handle: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut reads = extents.into_iter().flat_map(|Extent { offset, length }| {
        let (starts, end) = ((offset..offset + length).step_by(MAX_DATA as usize), offset + length);
        starts.map(move |start| (start, (end - start).try_into().unwrap_or(MAX_DATA).min(MAX_DATA)))
    });
    // By offset: each read that has not been handed over, with its data once that has come.
    let mut window = BTreeMap::<u64, Option<Vec<u8>>>::new();
    loop {
        for (offset, length) in reads.by_ref().take(WINDOW - window.len()) {
            connection.submit(Command::Read, offset, length, offset);
            window.insert(offset, None);
        }
        if window.is_empty() {
            return Ok(());
        }
        pump(connection, |offset, data| _ = window.insert(offset, Some(data.to_vec())))?;
        while let Some(first) = window.first_entry().filter(|first| first.get().is_some()) {
            let (offset, data) = first.remove_entry();
            handle(offset, &data.expect("it has come"))?;
        }
    }
}

/// The SHA-256 of each block that is not all zeroes, after its offset. So it is the same for every
/// copy of a snapshot, however that was written. The `connection` is to the snapshot.
pub fn digest(
    client: &Client,
    snapshot: &SnapshotName,
    mut connection: Connection<u64>,
) -> anyhow::Result<String> {
    let extents = written(client, snapshot, connection.size())?;
    let mut digest = digest::Context::new(&SHA256);
    let outcome = read(&mut connection, extents, |start, data| {
        let blocks = (start..).step_by(BLOCK_SIZE).zip(data.chunks(BLOCK_SIZE));
        for (offset, block) in blocks.filter(|(_, block)| !is_zeroes(block)) {
            digest.update(&offset.to_le_bytes());
            digest.update(block);
        }
        Ok(())
    });
    outcome.with_context(|| format!("cannot read {snapshot}, which --by-name would do without"))?;
    Ok(BASE64_STANDARD.encode(digest.finish()))
}
