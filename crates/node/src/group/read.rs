//! Reads, which any active member can answer.
//!
//! A member holds every acknowledged write, applied or in its tail. So it waits for the entries of
//! its tail that touch the blocks, and then reads the store. What remains is to know that it is
//! still a member. A gateway with a lease knows that for it; otherwise the read is
//! [confirmed](super::confirm).
//!
//! Peering decides only the fate of tails. So a member that is sure of its copy answers a leased read
//! of blocks that its tail does not touch even before the group is active: a new interval costs such
//! reads no flush, and they go on while another member holds the group up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{ChunkKey, NodeId, Rewrite, Span, Time};
use ballast_store::Want;
use ballast_wire::client::{Outcome, Read, Refusal};
use ballast_wire::layers::{Absent, Stack};
use ballast_wire::replica::Follow;
use ballast_wire::{Blocks, Entry, MAX_BLOCKS, Position};

use super::Replica;
use super::confirm::Confirmations;
use crate::context::Context;
use crate::effort::Effort;
use crate::layers;
use crate::reads::LayeredRead;
use crate::reads::Reader;
use crate::receipt::Receipt;

/// By then the gateway has asked again, here or elsewhere. Kept longer, reads would pile up for as
/// long as two backups are cut off from each other, or the group is stalled.
const MAX_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Reads {
    waiting: VecDeque<Waiting>,
    pub confirmations: Confirmations,
    must_ask_commit: bool,
    effort: Effort,
}

struct Waiting {
    receipt: Receipt,
    key: ChunkKey,
    stack: Option<Arc<Stack>>,
    read: Read,
    arrived: Time,
    /// Zero if the read needs no confirming.
    round: u64,
    /// The last entry that it must wait for. Known once the group is active.
    after: Option<u64>,
}

impl Reads {
    pub fn begin(
        &mut self,
        cx: &mut Context,
        receipt: Receipt,
        (key, stack): (ChunkKey, Option<Arc<Stack>>),
        read: Read,
    ) {
        if !read.span.is_valid() || (read.span.count > MAX_BLOCKS && !read.sums_only) {
            return cx.refuse(receipt, Refusal::Denied);
        }
        if !cx.waiting.admit(&cx.store, size_of::<Waiting>(), self.waiting.is_empty()) {
            return cx.refuse(receipt, Refusal::Busy);
        }
        let round = if read.confirm { self.confirmations.next_round() } else { 0 };
        self.waiting.push_back(Waiting {
            receipt,
            key,
            stack,
            read,
            arrived: cx.now,
            round,
            after: None,
        });
    }

    pub fn advance(&mut self, cx: &mut Context, replica: &mut Replica, nominee: Option<NodeId>) {
        self.confirmations.advance(cx, replica, nominee);
        if self.waiting.is_empty() {
            return;
        }
        if !replica.is_complete(cx) {
            return self.drain(cx, |cx, receipt| cx.refuse(receipt, Refusal::Busy));
        }
        self.start_ready(cx, replica, nominee);
        let behind = self.waiting.iter().any(|read| read.after != Some(0));
        if std::mem::take(&mut self.must_ask_commit) && behind && replica.primary() != cx.id {
            cx.peers.expect(cx.now, replica.primary());
            replica.tell_primary(cx, Follow::WantCommit);
        }
    }

    fn start_ready(&mut self, cx: &mut Context, replica: &Replica, nominee: Option<NodeId>) {
        let confirmed = self.confirmations.confirmed(cx, replica, nominee);
        let is_active = replica.is_active(cx);
        self.waiting.retain_mut(|waiting| {
            let Waiting { receipt, key, read, .. } = *waiting;
            let log = replica.log(cx);
            let touches = |entry: &&Entry| match &waiting.stack {
                None => entry.touches(key, read.span),
                Some(stack) => entry.touches_stack(key, stack, read.span),
            };
            let last_touch = || log.tail.iter().rev().find(touches);
            let may_go_early =
                || !read.confirm && replica.is_sure(cx, read.fence) && last_touch().is_none();
            if !is_active && !may_go_early() {
                return true;
            }
            let after = *waiting.after.get_or_insert_with(|| {
                let entry = last_touch();
                self.must_ask_commit |= entry.is_some();
                entry.map_or(0, |entry| entry.position.sequence)
            });
            if after > log.commit.sequence || waiting.round > confirmed {
                return true;
            }
            if waiting.stack.is_some() && !self.effort.spend(cx, replica.id, key) {
                return true;
            }
            cx.waiting.release(size_of::<Waiting>());
            assert!(replica.is_member(cx), "only a member answers a read");
            assert!(receipt.epoch >= replica.interval, "a read ends with its interval");
            let stack = waiting.stack.take();
            let absent = stack.as_ref().map(|stack| absent(cx, replica, key, stack, read.span));
            let reader = Reader::Gateway { receipt, key, absent, interval: replica.interval };
            let want = if read.sums_only { Want::Sums } else { Want::Data };
            let (group, span) = (replica.id, read.span);
            cx.scheduler.note_read(cx.now, key.volume, if read.sums_only { 1 } else { span.count });
            match stack {
                None => cx.read(group, reader, key, span, want),
                Some(stack) => LayeredRead { group, reader, key, stack, span, want }.begin(cx),
            }
            false
        });
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Asks again for whatever is still awaited, and returns whether there is anything.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        while let Some(read) = self.waiting.pop_front_if(|it| cx.now - it.arrived >= MAX_WAIT) {
            cx.waiting.release(size_of::<Waiting>());
            cx.refuse(read.receipt, Refusal::Busy);
        }
        if self.waiting.iter().any(|read| read.round > 0) {
            self.confirmations.next_round();
        }
        self.must_ask_commit = !self.waiting.is_empty();
        self.must_ask_commit
    }

    pub fn refuse_all(&mut self, cx: &mut Context) {
        self.drain(cx, Context::refuse_as_stale);
        *self = Self::default();
    }

    fn drain(&mut self, cx: &mut Context, refuse: impl Fn(&mut Context, Receipt)) {
        for read in self.waiting.drain(..) {
            cx.waiting.release(size_of::<Waiting>());
            refuse(cx, read.receipt);
        }
    }
}

/// Where the stack has nothing, not even in the tail.
fn absent(cx: &Context, replica: &Replica, key: ChunkKey, stack: &Stack, read: Span) -> Absent {
    // Nothing lies beneath it, so its gateway has no use for that.
    if stack.floor.is_some() && !stack.has_parent {
        return Absent::default();
    }
    let (own, _) = read.segments().next().expect("a span has a block");
    let mut segments = layers::absent_segments(&cx.store, key, &stack.layers);
    let is_wholly_absent = segments >> own & 1 == 1;
    let mut blocks =
        if is_wholly_absent { 0 } else { cx.store.absent_blocks(key, &stack.layers, own) };
    let tail = replica.log(cx).tail.iter();
    for span in tail.filter(|it| it.touches_stack(key, stack, Span::WHOLE)).filter_map(Entry::span)
    {
        span.segments().for_each(|(segment, _)| segments &= !(1 << segment));
        blocks &= !span.mask_in(own);
    }
    Absent { segments, blocks }
}

/// Answers with what the store found. Damaged blocks go without bytes, and are mended.
pub(super) fn finish(
    cx: &mut Context,
    replica: &mut Replica,
    receipt: Receipt,
    key: ChunkKey,
    mut blocks: Blocks,
    absent: Option<Absent>,
) {
    if cx.map().deleted.contains(key.volume) {
        return cx.refuse(receipt, Refusal::Denied);
    }
    // Its layers may have been merged or freed since the read came.
    if absent.is_some() && cx.has_ended(receipt) {
        return cx.refuse(receipt, Refusal::Ended);
    }
    let is_unsynced = match absent {
        None => cx.store.version(key) == Position::UNSYNCED,
        Some(_) => layers::is_unsynced(&cx.store, key),
    };
    if is_unsynced {
        replica.distrust(cx);
    }
    if !replica.is_complete(cx) || !replica.witness {
        return cx.refuse(receipt, Refusal::Busy);
    }
    // An attempt to revive the disk may have moved what this store expects to find.
    if cx.store.is_faulty() && blocks.is_damaged() {
        return cx.refuse(receipt, Refusal::Busy);
    }
    if absent.is_none() {
        blocks = replica.work.damage.withhold_disputed(key, blocks);
        replica.mend(cx, key, &blocks);
    }
    let damage = &mut replica.work.damage;
    let is_lost = damage.is_any_lost(key, &blocks)
        && !(cx.map().rewrites.iter().any(|it| it == Rewrite::Flattened(key.volume))
            && damage.await_originals(cx.now, key, &blocks));
    let outcome = match absent {
        _ if is_lost && damage.are_hopeless_in_every_layer(key, &blocks) => {
            Outcome::Hopeless(blocks)
        }
        _ if is_lost => Outcome::Lost(blocks),
        Some(absent) => Outcome::Layered { blocks, absent },
        None => Outcome::Read(blocks),
    };
    cx.reply(receipt, outcome);
}
