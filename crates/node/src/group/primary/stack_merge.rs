//! Finding the block that a partial write builds on, through a stack of layers.
//!
//! It takes one layered read, however many layers there are. That stands until a gateway writes the
//! block. The group's own entries only move blocks between layers, and change nothing that it shows.

use std::sync::Arc;

use ballast_map::{ChunkKey, Span};
use ballast_store::Want;
use ballast_wire::layers::Stack;
use ballast_wire::{Blocks, Checksum, Entry};
use rustc_hash::FxHashSet;

use super::Primary;
use super::admit::Obstacle;
use super::merge::block_after;
use crate::context::Context;
use crate::group::Replica;
use crate::reads::{LayeredRead, Reader};

/// For each group. More writes than this wait for a place.
const MAX_READING: usize = 32;

#[derive(Default)]
pub(super) struct StackMerges(Vec<Base>);

struct Base {
    key: ChunkKey,
    block: u16,
    stack: Arc<Stack>,
    token: u64,
    /// Nothing while the store is reading it.
    found: Option<Blocks>,
}

fn changes(entry: &Entry, key: ChunkKey, stack: &Stack, block: u16) -> bool {
    entry.request.is_some() && entry.touches_stack(key, stack, Span::block(block))
}

impl StackMerges {
    /// Whether a write to the block can only wait, which is cheap to know.
    pub fn is_pending(&self, key: ChunkKey, stack: &Stack, block: u16) -> bool {
        match self.find(key, stack, block) {
            Some(base) => base.found.is_none(),
            None => self.0.iter().filter(|base| base.found.is_none()).count() >= MAX_READING,
        }
    }

    /// The block as the stack will show it once the tail is applied. The chunk will then have the layers
    /// with these `numbers`, highest first.
    pub fn base(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        (key, stack): (ChunkKey, &Arc<Stack>),
        numbers: &[u32],
        block: u16,
    ) -> Result<Blocks, Obstacle> {
        let span = Span::block(block);
        let Some(&top) = numbers.first() else { return Ok(Blocks::filled(span, Checksum::HOLE)) };
        let latest = replica.log(cx).tail.iter().rfind(|it| changes(it, key, stack, block));
        let base = if let Some(entry) = latest {
            let base = block_after(entry, span);
            let hides_the_rest = base.sums[0] != Checksum::HOLE || numbers.len() == 1;
            // Otherwise the store can say, once the entry is applied.
            (entry.key.layer == top && hides_the_rest).then_some(base)
        } else if let Some(base) = self.find(key, stack, block) {
            base.found.clone()
        } else {
            let (group, token, stack) = (replica.id, cx.token(), stack.clone());
            self.0.push(Base { key, block, stack: stack.clone(), token, found: None });
            let reader = Reader::StackMerge { token };
            LayeredRead { group, reader, key, stack, span, want: Want::Data }.begin(cx);
            None
        };
        match base {
            Some(base) if !base.is_damaged() => Ok(base),
            Some(_) if replica.work.damage.is_lost_in_every_layer(key, block) => {
                Err(Obstacle::Unreadable)
            }
            _ => Err(Obstacle::Wait),
        }
    }

    pub fn follow(&mut self, entry: &Entry) {
        self.0.retain(|base| !changes(entry, base.key, &base.stack, base.block));
    }

    /// A damaged block is read again, as it may since have been mended.
    pub fn tick(&mut self, wanted: &FxHashSet<(ChunkKey, u16)>) {
        self.0.retain(|base| {
            !base.found.as_ref().is_some_and(Blocks::is_damaged)
                && wanted.contains(&(base.key, base.block))
        });
    }

    fn find(&self, key: ChunkKey, stack: &Stack, block: u16) -> Option<&Base> {
        let mut bases = self.0.iter();
        bases.find(|it| (it.key, it.block) == (key, block) && it.stack.layers == stack.layers)
    }
}

impl Primary {
    pub fn stack_read(&mut self, token: u64, blocks: Blocks) {
        if let Some(base) = self.admission.stack_merges.0.iter_mut().find(|it| it.token == token) {
            base.found = Some(blocks);
        }
    }
}
