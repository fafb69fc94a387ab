//! Turning a gateway's write into an entry, exactly once.
//!
//! A request's id travels with its entry, and stays in the log after the entry is applied. So a
//! retry finds it there or in the tail, on whichever member is primary by then.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{BLOCK_SIZE, COPIES, ChunkKey, SEGMENT_BLOCKS, Span};
use ballast_store::{ENTRY_OVERHEAD, Segment};
use ballast_wire::client::{Outcome, Refusal, Write};
use ballast_wire::layers::{Stack, is_barred};
use ballast_wire::{Checksum, ChecksumKey, Op, Position, RequestId, Requests};

use super::Primary;
use super::ids::{answer_inquiry, record_failure};
use super::merge::{Merges, overwrite};
use super::replicate::Origin;
use super::room::Rooms;
use super::stack_merge::StackMerges;
use crate::context::Context;
use crate::effort::Effort;
use crate::group::Replica;
use crate::receipt::Receipt;
use crate::tails::{self, MAX_GROUP_TAIL};

const MAX_ENTRIES_IN_FLIGHT: usize = 256;
/// One group's share of what the disk lets all tails hold, so that stalled ones leave room.
const TAIL_SHARE: usize = 16;

#[derive(Default)]
pub(super) struct Admission {
    waiting: VecDeque<Waiting>,
    /// Requests that have been failed for good. A stray copy of one must not be admitted later.
    without_space: Requests,
    unreadable: Requests,
    pub merges: Merges,
    pub stack_merges: StackMerges,
    pub rooms: Rooms,
    effort: Effort,
}

struct Waiting {
    receipt: Receipt,
    id: RequestId,
    key: ChunkKey,
    stack: Option<Arc<Stack>>,
    write: Write,
}

/// Why a write cannot become an entry now.
pub(super) enum Obstacle {
    Wait,
    NoSpace,
    Unreadable,
}

impl Waiting {
    fn partial_block(&self) -> Option<u16> {
        match &self.write {
            Write::Partial { block, .. } | Write::Damage(block) => Some(*block),
            Write::Overlay { whole, .. } => Some(whole.first),
            _ => None,
        }
    }

    /// Whether it waits for a read through its stack.
    fn is_pending(&self, merges: &StackMerges) -> bool {
        let part = self.stack.as_ref().zip(self.partial_block());
        part.is_some_and(|(stack, block)| merges.is_pending(self.key, stack, block))
    }

    fn entry_bytes(&self) -> usize {
        match &self.write {
            Write::Blocks(blocks) => blocks.data.len(),
            Write::Partial { .. } | Write::Overlay { .. } => BLOCK_SIZE,
            Write::Zero(_)
            | Write::Erase(_)
            | Write::Damage(_)
            | Write::Fence
            | Write::Inquiry(_) => 0,
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>()
            + match &self.write {
                Write::Blocks(blocks) | Write::Overlay { whole: blocks, .. } => blocks.data.len(),
                Write::Partial { data, .. } => data.len(),
                Write::Zero(_)
                | Write::Erase(_)
                | Write::Damage(_)
                | Write::Fence
                | Write::Inquiry(_) => 0,
            }
    }
}

impl Admission {
    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &Context) -> bool {
        let wanted =
            self.waiting.iter().filter_map(|it| Some((it.key, it.partial_block()?))).collect();
        self.merges.tick(&wanted);
        self.stack_merges.tick(&wanted);
        self.rooms.tick(cx.now);
        !self.waiting.is_empty()
    }

    pub fn refuse_all(&mut self, cx: &mut Context) {
        for waiting in self.waiting.drain(..) {
            cx.waiting.release(waiting.bytes());
            cx.refuse_as_stale(waiting.receipt);
        }
    }
}

impl Primary {
    pub fn write(
        &mut self,
        cx: &mut Context,
        receipt: Receipt,
        (key, stack): (ChunkKey, Option<Arc<Stack>>),
        (settled, since): (u64, u64),
        write: Write,
    ) {
        if let Err(refusal) = check(cx.store.checksum_key(), key, stack.as_deref(), &write) {
            return cx.refuse(receipt, refusal);
        }
        let Receipt { gateway, incarnation, number, .. } = receipt;
        let id = RequestId { gateway, incarnation, number, settled, since };
        let waiting = Waiting { receipt, id, key, stack, write };
        let queue = &mut self.admission.waiting;
        if let Some(earlier_try) = queue.iter_mut().find(|other| other.id.is_same(id)) {
            earlier_try.receipt = receipt;
        } else if cx.waiting.admit(&cx.store, waiting.bytes(), queue.is_empty()) {
            queue.push_back(waiting);
        } else {
            cx.refuse(receipt, Refusal::Busy);
        }
    }

    /// Requests that are outstanding together have no order, so one may pass another that waits.
    /// That one keeps its place.
    pub(super) fn admit_waiting(&mut self, cx: &mut Context, replica: &mut Replica) {
        if self.admission.waiting.is_empty() {
            return;
        }
        let (mut passed, mut put_off) = (Vec::new(), Vec::new());
        while let Some(next) = self.admission.waiting.front()
            && self.has_room_in_tail(cx, replica, next.entry_bytes())
            && let Some(waiting) = self.admission.waiting.pop_front()
        {
            let Admission { stack_merges, effort, .. } = &mut self.admission;
            if waiting.is_pending(stack_merges) {
                passed.push(waiting);
            } else if waiting.stack.is_some() && !effort.spend(cx, replica.id, waiting.key) {
                put_off.push(waiting);
            } else if self.admit(cx, replica, &waiting) {
                cx.waiting.release(waiting.bytes());
            } else {
                passed.push(waiting);
            }
        }
        // Those that were put off go first, or the others might use up every turn.
        put_off
            .into_iter()
            .chain(passed)
            .rev()
            .for_each(|waiting| self.admission.waiting.push_front(waiting));
    }

    /// Whether an entry with so many bytes of blocks may be made. See [`tails`].
    pub(super) fn has_room_in_tail(
        &self,
        cx: &mut Context,
        replica: &Replica,
        bytes: usize,
    ) -> bool {
        let (store, weight) = (&cx.store, bytes + ENTRY_OVERHEAD);
        let (held, budget) = (replica.tail_weight(cx), store.tail_budget());
        if held + weight > MAX_GROUP_TAIL
            || store.tail_bytes() + weight > tails::ceiling(store, COPIES)
        {
            return false;
        }
        // Our tails are about a third of those on our disk; the backups' primaries use the rest.
        let is_within_budget = self.in_flight.len() < MAX_ENTRIES_IN_FLIGHT
            && store.tail_bytes() < budget / 2
            && self.in_flight.iter().map(|entry| entry.bytes).sum::<usize>() < budget / TAIL_SHARE;
        is_within_budget
            || replica.is_within_reserve(cx, bytes)
                && (held + weight <= tails::even_share(store, cx.space.groups)
                    || cx.turns.take(store, replica.id))
    }

    /// Returns whether the request has been dealt with.
    fn admit(&mut self, cx: &mut Context, replica: &mut Replica, waiting: &Waiting) -> bool {
        let Waiting { receipt, id, key, .. } = *waiting;
        if let Some(outcome) = self.earlier_outcome(cx, replica, waiting) {
            cx.reply(receipt, outcome);
            return true;
        }
        if let Write::Inquiry(earlier) = waiting.write {
            return answer_inquiry(cx, replica, earlier).map(|it| cx.reply(receipt, it)).is_some();
        }
        if let Some(position) = position_in_tail(cx, replica, id) {
            // An inherited entry commits with the no-op, and is then found among the requests.
            if position.interval < replica.interval {
                return false;
            }
            let first = self.in_flight.partition_point(|entry| entry.position < position);
            self.in_flight[first].receipt = Some(receipt);
            return true;
        }
        if !self.has_room_for_id(cx, replica, id) {
            cx.refuse(receipt, Refusal::Busy);
            return true;
        }
        let origin = Some(Origin { receipt, id });
        let prepared = match &waiting.stack {
            None => self.prepare(cx, replica, key, &waiting.write).map(|op| (key, op)),
            Some(stack) => self.prepare_layered(cx, replica, key, stack, &waiting.write),
        };
        let proposed = prepared.and_then(|(key, op)| {
            self.propose(cx, replica, origin, key, op).map_err(|_| Obstacle::NoSpace)
        });
        let (failed, refusal) = match proposed {
            Ok(()) => return true,
            Err(Obstacle::Wait) => return false,
            // Until the no-op commits, an earlier try of this request may yet win a peering.
            Err(_) if !replica.is_active(cx) => return false,
            Err(Obstacle::NoSpace) => (&mut self.admission.without_space, Refusal::NoSpace),
            Err(Obstacle::Unreadable) => (&mut self.admission.unreadable, Refusal::Unreadable),
        };
        cx.refuse(receipt, if record_failure(failed, id) { refusal } else { Refusal::Busy });
        true
    }

    /// The map may have changed while the request waited, so it is judged again here.
    fn earlier_outcome(
        &self,
        cx: &Context,
        replica: &Replica,
        waiting: &Waiting,
    ) -> Option<Outcome> {
        let log = replica.log(cx);
        let refusal = if cx.has_ended(waiting.receipt) {
            Refusal::Ended
        } else if cx.map().deleted.contains(waiting.key.volume) {
            Refusal::Denied
        } else if log.requests.contains(waiting.id) {
            return Some(Outcome::Written(log.commit));
        } else if waiting.write.is_outdated(cx.map(), waiting.key.volume, waiting.stack.as_deref())
            || is_barred(
                cx.map(),
                waiting.receipt.gateway,
                waiting.key.volume,
                waiting.stack.as_deref(),
            )
        {
            Refusal::Denied
        } else if self.admission.without_space.contains(waiting.id) {
            Refusal::NoSpace
        } else if self.admission.unreadable.contains(waiting.id) {
            Refusal::Unreadable
        } else {
            return None;
        };
        Some(Outcome::Refused(refusal))
    }

    fn prepare(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        key: ChunkKey,
        write: &Write,
    ) -> Result<Op, Obstacle> {
        if replica.next_version(cx, key) == Position::UNSYNCED {
            replica.distrust(cx);
            return Err(Obstacle::Wait);
        }
        let blocks = match write {
            Write::Fence | Write::Inquiry(_) => return Ok(Op::Noop),
            Write::Zero(span) | Write::Erase(span) => return Ok(Op::Zero(*span)),
            Write::Blocks(blocks) => blocks.clone(),
            Write::Overlay { .. } | Write::Damage(_) => {
                unreachable!("one without a stack is refused")
            }
            // The ragged end of a trim must not take space, least of all in a full cluster.
            Write::Partial { block, is_trim: true, .. }
                if is_unwritten(cx, replica, key, *block) =>
            {
                return Ok(Op::Zero(Span::block(*block)));
            }
            Write::Partial { block, offset, is_trim, data, .. } => {
                let base = self.admission.merges.sound_base(cx, replica, key, *block)?;
                if *is_trim && !base.sums[0].has_bytes() {
                    return Ok(Op::Zero(Span::block(*block)));
                }
                overwrite(cx, key, &base, usize::from(*offset), data)
            }
        };
        let op = Op::Write(blocks);
        self.find_room_for_tenant(cx, replica, key, &op)?;
        Ok(op)
    }
}

/// Whether the block is known, without a read, to be a hole once the tail is applied.
fn is_unwritten(cx: &Context, replica: &Replica, key: ChunkKey, block: u16) -> bool {
    let mut tail = replica.log(cx).tail.iter();
    let last = tail.rfind(|entry| entry.touches(key, Span::block(block)));
    let is_absent =
        || cx.store.segments(key)[usize::from(block / SEGMENT_BLOCKS)] == Segment::Absent;
    last.map_or_else(is_absent, |entry| matches!(entry.op, Op::Zero(_)))
}

fn position_in_tail(cx: &Context, replica: &Replica, id: RequestId) -> Option<Position> {
    let same = |other| id.is_same(other);
    let entry = replica.log(cx).tail.iter().find(|entry| entry.request.is_some_and(same))?;
    Some(entry.position)
}

fn check(
    secret: &ChecksumKey,
    key: ChunkKey,
    stack: Option<&Stack>,
    write: &Write,
) -> Result<(), Refusal> {
    let (makes_sense, intact) = match write {
        Write::Blocks(blocks) => (blocks.span().is_valid(), blocks.is_writable(secret, key)),
        Write::Partial { block, offset, sum, data, .. } => (
            Span::block(*block).is_valid() && usize::from(*offset) + data.len() <= BLOCK_SIZE,
            *sum == Checksum::of(secret, key, *block, data),
        ),
        Write::Overlay { offset, len, whole } => (
            stack.is_some()
                && whole.sums.len() == 1
                && usize::from(*offset) + usize::from(*len) <= BLOCK_SIZE,
            whole.is_writable(secret, key),
        ),
        Write::Zero(span) | Write::Erase(span) => (span.is_valid(), true),
        Write::Damage(block) => {
            (stack.is_some_and(|it| it.is_for_flattening()) && Span::block(*block).is_valid(), true)
        }
        Write::Fence | Write::Inquiry(_) => (true, true),
    };
    match (makes_sense, intact) {
        (false, _) => Err(Refusal::Denied),
        (_, false) => Err(Refusal::Garbled),
        _ => Ok(()),
    }
}
