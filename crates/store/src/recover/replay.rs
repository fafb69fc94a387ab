//! Replays the journal, and tells a torn end from damage.
//!
//! Replay stops at the first batch that is not whole. Batches after it prove nothing, since several
//! are in flight at once. But each says how far the journal was durable when it was written, and
//! if one vouches for the batch at which replay stopped, that batch was damaged afterwards.
//!
//! Those left behind are never replayed later: their life is lower than that of the batch that
//! the next opening puts before them.

use std::io;

use ballast_map::{BLOCK_SIZE, Span};
use ballast_wire::{Blocks, Checksum, CopyState, Position};
use smallvec::smallvec;

use crate::arena::Arena;
use crate::device::Device;
use crate::frame::{Item, Reader};
use crate::journal::Extent;
use crate::layout::{Layout, Place};
use crate::record::Record;
use crate::root::Root;
use crate::state::State;

pub struct Replay<'a> {
    reader: Reader<'a>,
    layout: Layout,
    extent: Extent,
}

impl<'a> Replay<'a> {
    pub fn new(device: &'a mut dyn Device, root: &Root) -> Self {
        let (layout, point) = (root.layout, root.point);
        let reader = Reader::new(device, layout.journal(), root.salt);
        let (start, last, life) = (point.journal, point.ticket, point.life);
        Self { reader, layout, extent: Extent { start, end: start, last, life } }
    }

    pub fn apply(&mut self, state: &mut State, arena: &mut Arena) -> io::Result<()> {
        while let Some(records) = self.next_batch()? {
            for mut record in records {
                if let Some((_, blocks)) = record.payload() {
                    blocks.data = arena.copy(&blocks.data);
                }
                match state.check(&record) {
                    Ok(()) => state.apply(record),
                    Err(_) => state.damaged = true,
                }
                self.extent.last.0 += 1;
            }
        }
        Ok(())
    }

    /// Searches the rest of the ring, and says whether anything there vouches for more.
    pub fn finish(mut self) -> io::Result<(Extent, bool)> {
        let Extent { start, end, life, .. } = self.extent;
        let mut is_cut_short = false;
        for position in end..start + self.layout.journal_blocks {
            if let Some(header) = self.reader.header(position % self.layout.journal_blocks)? {
                let stamp = header.stamp();
                is_cut_short |= stamp.life >= life && stamp.vouched > end;
                self.extent.life = self.extent.life.max(stamp.life);
            }
        }
        Ok((self.extent, is_cut_short))
    }

    fn next_batch(&mut self) -> io::Result<Option<Vec<Record>>> {
        let Extent { start, end, life, .. } = self.extent;
        let at = end % self.layout.journal_blocks;
        let header = self.reader.header(at)?.filter(|header| {
            header.stamp().position == end
                && header.stamp().life >= life
                && end + header.blocks() <= start + self.layout.journal_blocks
        });
        let Some(header) = header else { return Ok(None) };
        let records = self.reader.items(at, &header)?;
        if records.is_some() {
            (self.extent.end, self.extent.life) = (end + header.blocks(), header.stamp().life);
        }
        Ok(records)
    }
}

/// Checks the direct patches that were replayed, and returns records that undo those which never
/// reached their slots. A complete copy had them all, so a mismatch there is rot like any other.
pub fn unlanded(device: &mut dyn Device, layout: Layout, state: &State) -> io::Result<Vec<Record>> {
    let generation = state.dirty.newest_first().next().expect("one is always open");
    let mut records = Vec::new();
    for &slot in generation.touched.keys() {
        let key = state.index.get(slot).key;
        let log = state.logs.get(&key.group(state.index.group_bits()));
        if log.is_some_and(|log| log.state == CopyState::Complete) {
            continue;
        }
        let blocks = generation.blocks.range(slot.places());
        let patched = blocks.filter(|(_, block)| block.sum.has_bytes() && block.bytes.is_none());
        let number = |place: &Place| (place.0 - slot.place(0).0) as u16;
        let patched: Vec<_> = patched.map(|(place, block)| (number(place), block.sum)).collect();
        let (Some(&(first, _)), Some(&(last, _))) = (patched.first(), patched.last()) else {
            continue;
        };
        let span = Span { first, count: last - first + 1 };
        let offset = layout.offset_of(slot.place(first));
        let data = device.read(offset, usize::from(span.count) * BLOCK_SIZE)?;
        let bytes = |block: u16| &data[usize::from(block - first) * BLOCK_SIZE..][..BLOCK_SIZE];
        let missing =
            patched.into_iter().filter(|&(at, sum)| Checksum::of(key, at, bytes(at)) != sum);
        let mut missing = missing.peekable();
        if missing.peek().is_some() {
            // First, so that no crash leaves the chunk synced with a block marked damaged.
            records.push(Record::SetVersion { key, version: Position::UNSYNCED });
        }
        records.extend(missing.map(|(first, _)| {
            let blocks = Blocks { first, sums: smallvec![Checksum::DAMAGED], ..Blocks::default() };
            Record::Patch { key, blocks }
        }));
    }
    Ok(records)
}
