//! The checksums that some blocks had until they were marked as damaged. That is how format 8 keeps
//! them, and later ones have [veils](crate::veil()).
//!
//! A mark leaves a block's bytes in their extent. With the old checksum they can still be verified as
//! what this block once held, though never as what it holds now. Only [`Want::Kept`](crate::Want::Kept)
//! looks here, so a note that is lost or out of date can make no other read wrong.

use ballast_cast::Cast;
use ballast_map::{ChunkKey, Span};
use ballast_wire::{Blocks, Checksum};

use crate::read::{Source, recall};
use crate::record::Record;
use crate::state::State;
use crate::{Log, NotInPlace, Store};

/// The notes of all groups may take one part in so many of the room for request ids.
const SHARE: u64 = 64;

impl Store {
    /// Notes the checksums that these blocks have, before a patch marks them as damaged. The note lasts
    /// while the group [has damage](Log::has_damage). Returns false if there is no room for it.
    pub fn keep(&mut self, key: ChunkKey, sums: Blocks) -> Result<bool, NotInPlace> {
        let group = key.group(self.group_bits());
        let notes = self.core.state.logs.values().flat_map(|log| &log.kept);
        let taken: usize = notes.map(|(_, sums)| size_of_note(sums)).sum();
        let room = (self.core.layout.shape.request_bytes() / SHARE).exact::<usize>();
        let is_new = |log: &Log| !log.kept.iter().any(|note| note.0 == key && note.1 == sums);
        if !self.log(group).is_some_and(is_new) {
            return Ok(true);
        }
        if taken + size_of_note(&sums) > room {
            return Ok(false);
        }
        self.put_in_place(key, sums.span())?;
        self.record(Record::Keep { group, key, sums });
        Ok(true)
    }

    /// Must succeed before blocks are marked, if they are to keep their bytes. A mark would take the place
    /// of any that are only in memory, and those would never reach their extent.
    pub fn put_in_place(&mut self, key: ChunkKey, span: Span) -> Result<(), NotInPlace> {
        if self.has_bytes_in_memory(key, span) {
            self.checkpoint();
            return Err(NotInPlace);
        }
        Ok(())
    }

    fn has_bytes_in_memory(&self, key: ChunkKey, span: Span) -> bool {
        let chunk = self.core.state.index.get(key);
        span.segments().any(|(segment, part)| {
            let Some(extent) = chunk.segments.get(segment).extent() else { return false };
            let mut blocks = vec![None; part.count.into()];
            recall(&mut blocks, extent.place(part.first), Source::Disk, &self.core);
            blocks.iter().flatten().any(|block| block.bytes.is_some())
        })
    }
}

/// The most that it takes in a checkpoint.
fn size_of_note(sums: &Blocks) -> usize {
    32 + size_of_val(&sums.sums[..])
}

impl State {
    /// The block's checksum in the latest note that has it.
    pub fn kept_sum(&self, key: ChunkKey, block: u16) -> Option<Checksum> {
        let notes = &self.logs.get(key.group(self.index.group_bits()))?.kept;
        let (_, sums) =
            notes.iter().rfind(|it| it.0 == key && it.1.span().blocks().contains(&block))?;
        Some(sums.sums[usize::from(block - sums.first)])
    }
}
