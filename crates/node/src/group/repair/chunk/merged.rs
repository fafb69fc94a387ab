//! Looking for blocks where they lay before a merge.
//!
//! A merge moves blocks down a layer and frees the upper one. A copy that has missed it still has them
//! above, and may have the only good ones. So when nobody can supply a block, a catch-up goes through its
//! own higher layers of the chunk, which are not touched until it has ended. A checksum leaves out the
//! layer, so one that matches proves the bytes. Where no member has the checksum, the copy does to that
//! block what the merge did, and the result is what it keeps for an operator to accept. A layer
//! of another branch, or of a deleted volume, may be gone from the members too, but was never merged.
//!
//! A holder that has been replaced never catches up, so a mend goes through its higher layers for it.

use ballast_map::{ChunkKey, NodeId};
use ballast_wire::replica::{Finding, Question};
use ballast_wire::{Blocks, Checksum, MAX_BLOCKS};

use super::{BlockSet, ChunkRepair, Holders, SECOND_THOUGHTS, Sources, Step};
use crate::context::Context;

/// How far the search has come.
#[derive(Default)]
pub(super) struct Search {
    /// What is to be started next.
    pub next: Option<Step>,
    /// The highest layer that has been gone through, and the blocks that have been sought in the next.
    passed: u32,
    tried: BlockSet,
    /// The highest layer whose checksums a member has given.
    compared: u32,
    /// The blocks that it has in any of those. No merge has brought them down past that layer.
    stopped: BlockSet,
    /// Some block could not be read, in this round, and in how many before.
    has_failed: bool,
    failed_rounds: u8,
    /// For a mend: the holder whose layers those are, and those that have no more.
    holder: Option<NodeId>,
    finished: Sources,
    /// The layer in which `tried` were sought there.
    reached: u32,
}

impl Search {
    pub fn pass_over(&mut self, holder: NodeId) {
        if !self.finished.contains(&holder) {
            self.finished.push(holder);
        }
    }
}

impl ChunkRepair {
    /// Returns whether some other holder's higher layers may yet supply any of the `missing` blocks.
    pub(super) fn searches_others_layers(&mut self, holders: &Holders, missing: BlockSet) -> bool {
        let (missing, search) = (missing.without(self.unproved(missing)), &mut self.search);
        let mut others = holders.outsiders.iter().chain(&holders.strays).copied();
        let Some(holder) = others.find(|it| !search.finished.contains(it)) else { return false };
        if search.holder.replace(holder) != Some(holder) {
            (search.passed, search.tried) = (self.key.layer, BlockSet::default());
        } else if missing.without(search.tried).is_empty() {
            (search.passed, search.tried) = (search.reached, BlockSet::default());
        }
        let (key, span) =
            (self.key.in_layer(search.passed), missing.without(search.tried).first_run(MAX_BLOCKS));
        search.next = span.map(|span| Step::Ask(holder, Question::Above { key, span }));
        search.next.is_some()
    }

    /// Nothing in it is believed, but bytes that have the right checksum.
    pub fn handle_finding_above(&mut self, cx: &mut Context, token: u64, finding: Finding) {
        let Some(Step::Ask(from, Question::Above { key, span })) =
            self.take(token).map(|it| it.step)
        else {
            return;
        };
        match finding {
            Finding::Above { layer, blocks }
                if layer > key.layer
                    && blocks.span() == span
                    && blocks.verify(cx.store.checksum_key(), key) =>
            {
                (self.search.reached, self.search.tried) =
                    (layer, self.search.tried.with(span.into()));
                self.take_proved(cx, &blocks);
            }
            _ => self.search.pass_over(from),
        }
    }

    /// Returns whether our own higher layers may yet supply any of the `missing` blocks.
    pub(super) fn searches_own_layers(
        &mut self,
        cx: &Context,
        member: NodeId,
        missing: BlockSet,
    ) -> bool {
        let passed = self.search.passed.max(self.key.layer);
        for key in cx.store.layers(self.key).map(|it| it.key).filter(|it| it.layer > passed) {
            if self.search.compared < key.layer && !self.unproved(missing).is_empty() {
                self.search.next =
                    Some(Step::Ask(member, Question::Sums { key, is_disputed: false }));
                return true;
            }
            if let Some(span) = missing.without(self.search.tried).first_run(MAX_BLOCKS) {
                self.search.next = Some(Step::ReadAbove(key, span));
                return true;
            }
            (self.search.passed, self.search.tried) = (key.layer, BlockSet::default());
        }
        if !self.search.has_failed || self.search.failed_rounds == SECOND_THOUGHTS {
            return false;
        }
        if self.ask_again_soon(cx.now) {
            let failed_rounds = self.search.failed_rounds + u8::from(!cx.store.is_unreadable());
            self.search = Search { failed_rounds, ..Search::default() };
        }
        true
    }

    /// A member has given the `sums` of the higher layer `key`.
    pub(super) fn handle_sums_above(&mut self, key: ChunkKey, sums: &Blocks) {
        let present = BlockSet::where_sum(sums, |sum| sum != Checksum::HOLE);
        (self.search.compared, self.search.stopped) =
            (key.layer, self.search.stopped.with(present));
    }

    /// Our own disk has given these `blocks` of the higher layer `key`.
    pub(super) fn handle_read_above(
        &mut self,
        cx: &mut Context,
        key: ChunkKey,
        mut blocks: Blocks,
    ) {
        self.search.tried = self.search.tried.with(blocks.span().into());
        self.search.has_failed |= blocks.is_damaged();
        self.take_proved(cx, &blocks);
        let epoch = self.version.interval.min(cx.store.version(key).interval);
        if !cx.map().reads_both(self.key, key.layer, epoch) {
            return;
        }

        let is_moved = |sum: Checksum| sum.has_bytes() || sum == Checksum::ZEROED;
        let moved = self.unproved(BlockSet::where_sum(&blocks, is_moved));
        if self.key.layer == 0 {
            let masks = blocks.sums.iter_mut().filter(|sum| **sum == Checksum::ZEROED);
            masks.for_each(|sum| *sum = Checksum::HOLE);
        }
        // They stay needed, and so are marked as damaged before the chunk has a version again.
        let needed = self.needed;
        self.install(cx, moved, |run| blocks.slice(run));
        let written = needed.without(std::mem::replace(&mut self.needed, needed));
        let ours = self.ours.as_mut().expect("the chunk has been compared");
        for (block, sum, _) in blocks.iter().filter(|(block, ..)| written.contains(*block)) {
            ours.sums[usize::from(block)] = sum;
        }
    }

    /// Those of `blocks` whose checksum nobody knows, and which may have come down from further up.
    fn unproved(&self, blocks: BlockSet) -> BlockSet {
        let unknown = self.expected.as_ref().map(BlockSet::damaged_in).unwrap_or_default();
        blocks.and(unknown).without(self.search.stopped)
    }
}
