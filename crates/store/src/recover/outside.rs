//! Checks the bytes that the journal speaks of but does not hold.

use std::io;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, ChunkKey, SEGMENT_BLOCKS, SEGMENT_SIZE, Span};
use ballast_wire::{Blocks, Checksum, CopyState, Position};
use bytes::Bytes;

use crate::claims::Grants;
use crate::device::Device;
use crate::dirty::Generation;
use crate::layout::{Extent, Layout};
use crate::record::{Record, payload_of};
use crate::sparse::Sparse;
use crate::state::State;

/// Reads the bytes of the large entries that are still in tails. They were durable before their
/// records, so a mismatch is rot. That costs the entry its bytes, and the log nothing.
/// Says whether they were all there.
pub fn load_tails(device: &mut dyn Device, layout: &Layout, state: &mut State) -> bool {
    let mut are_whole = true;
    for (group, log) in state.logs.iter_mut() {
        for entry in &mut log.tail {
            let (Some(holding), Some((key, blocks))) =
                (state.claims.holding(entry), payload_of(entry))
            else {
                continue;
            };
            blocks.data = read_extent(device, layout, holding.extent).unwrap_or_default();
            if !blocks.verify(&state.checksum_key, key) {
                tracing::warn!(%group, "the bytes of a write in the log have rotted");
                (blocks.data, are_whole) = (Bytes::new(), false);
            }
        }
    }
    are_whole
}

/// Undoes the direct patches that never reached their extents. A complete copy had them all, so a
/// mismatch there is rot like any other. Returns the records that put right what it found.
pub fn check_patches(device: &mut dyn Device, layout: &Layout, state: &State) -> Vec<Record> {
    let mut records = Vec::new();
    for key in state.dirty.newest_first().flat_map(Generation::touched) {
        let log = state.logs.get(key.group(state.index.group_bits()));
        if log.is_some_and(|log| log.state == CopyState::Complete) {
            continue;
        }
        let missing = missing_blocks(device, layout, state, key);
        if !missing.is_empty() {
            // First, so that no crash leaves the chunk synced with a block marked damaged.
            records.push(Record::SetVersion { key, version: Position::UNSYNCED });
        }
        records.extend(missing.into_iter().map(|block| {
            let blocks = Blocks::filled(Span::block(block), Checksum::DAMAGED);
            Record::Patch { key, blocks, grants: Grants::new() }
        }));
    }
    records
}

fn missing_blocks(
    device: &mut dyn Device,
    layout: &Layout,
    state: &State,
    key: ChunkKey,
) -> Vec<u16> {
    let mut missing = Vec::new();
    for (mapping, first) in
        state.index.get(key).segments.all().iter().zip((0..).step_by(SEGMENT_BLOCKS.into()))
    {
        let Some(extent) = mapping.extent() else { continue };
        let replayed = state.dirty.newest_first().filter_map(|it| it.blocks.get(&extent));
        let replayed = replayed.flat_map(Sparse::iter);
        let outside = replayed.filter(|(_, block)| block.sum.has_bytes() && block.bytes.is_none());
        let mut outside = outside.peekable();
        if outside.peek().is_none() {
            continue;
        }
        let data = read_extent(device, layout, extent);
        for (at, block) in outside {
            let (start, number) = (usize::from(at) * BLOCK_SIZE, first + u16::from(at));
            let bytes = match &data {
                Ok(data) => Ok(data.slice(start..start + BLOCK_SIZE)),
                Err(_) => device.read(layout.offset_of(extent.place(at.into())), BLOCK_SIZE),
            };
            if !bytes.is_ok_and(|bytes| {
                Checksum::of(&state.checksum_key, key, number, &bytes) == block.sum
            }) {
                missing.push(number);
            }
        }
    }
    missing
}

/// Not with zeroes in place of bad sectors: a guest's block may be all zeroes, and would then pass.
fn read_extent(device: &mut dyn Device, layout: &Layout, extent: Extent) -> io::Result<Bytes> {
    device.read(layout.offset_of(extent.place(0)), SEGMENT_SIZE.exact::<usize>())
}
