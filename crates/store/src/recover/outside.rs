//! Checks the bytes that the journal speaks of but does not hold. Each check returns the records
//! that put right what it found.

use std::io;
use std::sync::Arc;

use ballast_map::{BLOCK_SIZE, ChunkKey, Span};
use ballast_wire::{Blocks, Checksum, CopyState, Position};

use super::salvage;
use crate::device::Device;
use crate::extents::name_of;
use crate::layout::{Layout, SEGMENT_BLOCKS, Slot};
use crate::record::{Record, payload_of};
use crate::state::State;

const SEGMENT_BYTES: usize = SEGMENT_BLOCKS as usize * BLOCK_SIZE;

/// Reads the bytes of the large entries that are still in tails. They were durable before their
/// records, so a mismatch is damage.
pub fn load_tails(
    device: &mut dyn Device,
    layout: Layout,
    state: &mut State,
) -> io::Result<Vec<Record>> {
    let mut records = Vec::new();
    for (&group, log) in &mut state.logs {
        for entry in &mut Arc::make_mut(log).tail {
            let name @ (_, sequence) = name_of(entry);
            let (Some(holding), Some((key, blocks))) =
                (state.extents.held.get(&name), payload_of(entry))
            else {
                continue;
            };
            blocks.data =
                salvage::read(device, layout.offset_of_extent(holding.extent), SEGMENT_BYTES)?;
            if !blocks.verify(key) {
                records
                    .extend([Record::Damaged, Record::Truncate { group, sequence: sequence - 1 }]);
                break;
            }
        }
    }
    Ok(records)
}

/// Undoes the direct patches that never reached their slots. A complete copy had them all, so a
/// mismatch there is rot like any other.
pub fn check_patches(
    device: &mut dyn Device,
    layout: Layout,
    state: &State,
) -> io::Result<Vec<Record>> {
    let mut records = Vec::new();
    for &slot in state.dirty.newest_first().flat_map(|generation| generation.touched.keys()) {
        let key = state.index.get(slot).key;
        let log = state.logs.get(&key.group(state.index.group_bits()));
        if log.is_some_and(|log| log.state == CopyState::Complete) {
            continue;
        }
        let missing = missing_blocks(device, layout, state, key, slot)?;
        if !missing.is_empty() {
            // First, so that no crash leaves the chunk synced with a block marked damaged.
            records.push(Record::SetVersion { key, version: Position::UNSYNCED });
        }
        let damaged = |block| Blocks::filled(Span::block(block), Checksum::DAMAGED);
        records
            .extend(missing.into_iter().map(|block| Record::Patch { key, blocks: damaged(block) }));
    }
    Ok(records)
}

fn missing_blocks(
    device: &mut dyn Device,
    layout: Layout,
    state: &State,
    key: ChunkKey,
    slot: Slot,
) -> io::Result<Vec<u16>> {
    let replayed =
        state.dirty.newest_first().flat_map(|generation| generation.blocks.range(slot.places()));
    let outside = replayed.filter(|(_, block)| block.sum.has_bytes() && block.bytes.is_none());
    let mut missing = Vec::new();
    for run in outside.collect::<Vec<_>>().chunk_by(|a, b| a.0.segment() == b.0.segment()) {
        let extent = state.extents.of(run[0].0.segment());
        let data = salvage::read(device, layout.offset_of_extent(extent), SEGMENT_BYTES)?;
        for (place, block) in run {
            let number = (place.0 - slot.place(0).0) as u16;
            let bytes = &data[usize::from(number % SEGMENT_BLOCKS) * BLOCK_SIZE..][..BLOCK_SIZE];
            if Checksum::of(key, number, bytes) != block.sum {
                missing.push(number);
            }
        }
    }
    Ok(missing)
}
