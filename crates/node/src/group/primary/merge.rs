//! Making a whole block of a partial write, from the tail or else from the store.
//!
//! A block that a waiting write builds on follows every entry that touches it. So a merge never uses
//! bytes that another write has replaced, and never has to read the store twice, however busy it is.

use ballast_map::{BLOCK_SIZE, ChunkKey, Span};
use ballast_store::Want;
use ballast_wire::buffer::Buffer;
use ballast_wire::{Blocks, Checksum, Entry, Op};
use rustc_hash::FxHashSet;

use super::Primary;
use super::admit::Obstacle;
use crate::context::Context;
use crate::group::Replica;
use crate::reads::Reader;

#[derive(Default)]
pub(super) struct Merges(Vec<Base>);

struct Base {
    key: ChunkKey,
    block: u16,
    token: u64,
    /// Nothing while the store is reading it.
    found: Option<Blocks>,
}

impl Merges {
    /// The same as [`Self::base`], unless it is damaged.
    pub fn sound_base(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        key: ChunkKey,
        block: u16,
    ) -> Result<Blocks, Obstacle> {
        let base = self.base(cx, replica, key, block).ok_or(Obstacle::Wait)?;
        if base.is_damaged() {
            let is_lost = replica.work.damage.is_lost(key, block);
            return Err(if is_lost { Obstacle::Unreadable } else { Obstacle::Wait });
        }
        Ok(base)
    }

    /// The block as it will be once the tail is applied.
    fn base(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        key: ChunkKey,
        block: u16,
    ) -> Option<Blocks> {
        let span = Span::block(block);
        if let Some(entry) = replica.log(cx).tail.iter().rfind(|entry| entry.touches(key, span)) {
            return Some(block_after(entry, span));
        }
        if let Some(base) = self.0.iter().find(|base| (base.key, base.block) == (key, block)) {
            return base.found.clone();
        }
        let token = cx.token();
        self.0.push(Base { key, block, token, found: None });
        cx.read(replica.id, Reader::Merge { token }, key, span, Want::Data);
        None
    }

    pub fn follow(&mut self, entry: &Entry) {
        for base in
            self.0.iter_mut().filter(|base| entry.touches(base.key, Span::block(base.block)))
        {
            base.found = Some(block_after(entry, Span::block(base.block)));
        }
    }

    /// A damaged block is read again, as it may since have been mended.
    pub fn tick(&mut self, wanted: &FxHashSet<(ChunkKey, u16)>) {
        self.0.retain(|base| {
            !base.found.as_ref().is_some_and(Blocks::is_damaged)
                && wanted.contains(&(base.key, base.block))
        });
    }
}

/// The block `base`, with `part` at `offset`.
pub(super) fn overwrite(
    cx: &Context,
    key: ChunkKey,
    base: &Blocks,
    offset: usize,
    part: &[u8],
) -> Blocks {
    let mut bytes = base.data.to_vec();
    bytes.resize(BLOCK_SIZE, 0);
    bytes[offset..offset + part.len()].copy_from_slice(part);
    Blocks::checksummed(cx.store.checksum_key(), key, base.first, Buffer::copy(&bytes))
}

pub(super) fn block_after(entry: &Entry, block: Span) -> Blocks {
    match &entry.op {
        Op::Write(_) if entry.has_lost_bytes() => Blocks::filled(block, Checksum::DAMAGED),
        Op::Write(blocks) => blocks.slice(block),
        Op::Zero(_) | Op::Noop => Blocks::filled(block, Checksum::HOLE),
        Op::Mask(_) => Blocks::filled(block, Checksum::ZEROED),
    }
}

impl Primary {
    pub fn merge_read(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        token: u64,
        blocks: Blocks,
    ) {
        if let Some(base) = self
            .admission
            .merges
            .0
            .iter_mut()
            .find(|base| base.token == token && base.found.is_none())
        {
            let blocks = replica.work.damage.withhold_disputed(base.key, blocks);
            replica.mend(cx, base.key, &blocks);
            base.found = Some(blocks);
        }
    }
}
