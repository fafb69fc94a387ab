//! Turning a write to a layered volume into an entry for one layer.
//!
//! A write goes to the highest layer that the chunk has, if only the writer reads that one, and
//! otherwise starts the lowest such layer. So nothing is ever copied first, and once a deleted
//! snapshot's layers have been merged, the chunk is overwritten in place again.
//!
//! A trim leaves a block absent only where nothing can lie beneath it. Elsewhere it masks, but not the
//! parts of segments that read as zeroes already, since to mask those would take space.

use std::sync::Arc;

use ballast_map::{ChunkKey, Span};
use ballast_store::Segment;
use ballast_wire::client::Write;
use ballast_wire::layers::Stack;
use ballast_wire::{Blocks, Checksum, Op};
use smallvec::SmallVec;

use super::Primary;
use super::admit::Obstacle;
use super::merge::overwrite;
use crate::context::Context;
use crate::group::Replica;
use crate::layers;

/// The layers that the chunk will have of the stack once the tail is applied, highest first.
fn layers_after_tail(
    cx: &Context,
    replica: &Replica,
    key: ChunkKey,
    stack: &Stack,
) -> SmallVec<[u32; 8]> {
    let applied = layers::of(&cx.store, key, &stack.layers);
    let mut numbers: SmallVec<[u32; 8]> = applied.map(|layer| layer.key.layer).collect();
    for entry in replica.log(cx).tail.iter().filter(|it| it.touches_stack(key, stack, Span::WHOLE))
    {
        match (&entry.op, numbers.binary_search(&entry.key.layer)) {
            (Op::Zero(Span::WHOLE), Ok(at)) => _ = numbers.remove(at),
            (Op::Write(_) | Op::Mask(_), Err(at)) => numbers.insert(at, entry.key.layer),
            _ => {}
        }
    }
    numbers.reverse();
    numbers
}

/// What is left of `span` without the parts of segments at its ends that are known to read as zeroes.
fn left_to_trim(
    cx: &Context,
    replica: &Replica,
    key: ChunkKey,
    stack: &Stack,
    write: &Write,
    span: Span,
) -> Option<Span> {
    // A gateway sends the other kinds only where the ancestors read as zeroes.
    let may_show_parent = stack.has_parent && matches!(write, Write::Zero(_));
    let is_blank = |segment: u8| {
        let all =
            layers::of(&cx.store, key, &stack.layers).map(|it| it.segments[usize::from(segment)]);
        let top = all.filter(|it| *it != Segment::Absent).last();
        let mut tail = replica.log(cx).tail.iter();
        top.map_or(!may_show_parent, |top| top == Segment::Zeroed)
            && !tail.any(|entry| entry.touches_stack(key, stack, Span::segment(segment)))
    };
    let mut left = span.segments().filter(|&(at, part)| part == Span::segment(at) || !is_blank(at));
    let (_, first) = left.next()?;
    let end = left.last().map_or(first, |(_, last)| last).blocks().end;
    Some(Span { first: first.first, count: end - first.first })
}

/// `span` with the rest of each segment at its ends, if that has no bytes either. Holes among older masks
/// would keep the segment's extent. It is only for a layer that has nothing beneath it.
fn widened(cx: &Context, replica: &Replica, key: ChunkKey, span: Span) -> Span {
    let mut parts = span.segments().map(|(at, part)| {
        let is_emptied = cx.store.segment(key, at) == Segment::Stored
            && cx.store.blank_blocks(key, at) | part.mask_in(at) == u64::MAX
            && !replica.log(cx).tail.iter().any(|entry| entry.touches(key, Span::segment(at)));
        if is_emptied { Span::segment(at) } else { part }
    });
    let first = parts.next().expect("a span has a block");
    Span { first: first.first, count: parts.last().unwrap_or(first).blocks().end - first.first }
}

impl Primary {
    pub(super) fn prepare_layered(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        key: ChunkKey,
        stack: &Arc<Stack>,
        write: &Write,
    ) -> Result<(ChunkKey, Op), Obstacle> {
        let Some(floor) = stack.floor.filter(|_| *write != Write::Fence) else {
            return Ok((key, Op::Noop));
        };
        if layers::is_unsynced(&cx.store, key) {
            replica.distrust(cx);
            return Err(Obstacle::Wait);
        }
        let numbers = layers_after_tail(cx, replica, key, stack);
        let target = key.in_layer(numbers.first().map_or(floor, |top| floor.max(*top)));
        let is_bare = !stack.has_parent && numbers.iter().all(|layer| *layer == target.layer);
        let is_bottom = target.layer == 0 || is_bare;
        let zero = |cx: &Context, replica: &Replica, span| match left_to_trim(
            cx, replica, key, stack, write, span,
        ) {
            _ if is_bottom && numbers.is_empty() => Op::Zero(span),
            Some(span) if target.layer == 0 => Op::Zero(span),
            Some(span) if is_bare => Op::Zero(widened(cx, replica, target, span)),
            Some(span) => Op::Mask(span),
            None => Op::Noop,
        };
        let merges = &mut self.admission.stack_merges;
        let op = match write {
            Write::Fence | Write::Inquiry(_) => Op::Noop,
            // A block that a clone has must never become absent: an overlay may have been made from it.
            Write::Erase(span) if numbers.is_empty() => Op::Zero(*span),
            Write::Zero(span) | Write::Erase(span) => zero(cx, replica, *span),
            // Another gateway may have copied the block since, if a disk has read it after all.
            Write::Damage(block) => {
                match merges.base(cx, replica, (key, stack), &numbers, *block) {
                    Ok(base) if base.sums[0] == Checksum::HOLE => {
                        Op::Write(Blocks::filled(Span::block(*block), Checksum::DAMAGED))
                    }
                    Ok(_) | Err(Obstacle::Unreadable) => return Ok((key, Op::Noop)),
                    Err(obstacle) => return Err(obstacle),
                }
            }
            Write::Blocks(blocks) => Op::Write(blocks.clone()),
            Write::Partial { block, offset, is_trim, data, .. } => {
                let base = merges.base(cx, replica, (key, stack), &numbers, *block)?;
                if *is_trim && !base.sums[0].has_bytes() {
                    zero(cx, replica, Span::block(*block))
                } else {
                    Op::Write(overwrite(cx, key, &base, (*offset).into(), data))
                }
            }
            Write::Overlay { offset, len, whole } => {
                let base = merges.base(cx, replica, (key, stack), &numbers, whole.first)?;
                let part = &whole.data[usize::from(*offset)..][..usize::from(*len)];
                Op::Write(match base.sums[0] {
                    Checksum::HOLE => whole.clone(),
                    _ => overwrite(cx, key, &base, (*offset).into(), part),
                })
            }
        };
        self.find_room_for_tenant(cx, replica, target, &op)?;
        Ok((target, op))
    }
}
