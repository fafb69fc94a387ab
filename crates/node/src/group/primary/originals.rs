//! Mending a flattened clone's lost block from the ancestor that it was copied from.
//!
//! The monitors name the ancestors, whose primaries send what they have. None of that need be right or
//! timely: bytes are written only over a block that is lost, and only if they have its checksum.

use std::sync::Arc;

use ballast_map::{ChunkKey, Peer, Span};
use ballast_store::Want;
use ballast_wire::buffer::Buffer;
use ballast_wire::layers::{Original, Stack};
use ballast_wire::replica::{Body, Envelope};
use ballast_wire::{Blocks, Message, Op, Position};

use super::Primary;
use crate::context::Context;
use crate::group::Replica;
use crate::reads::{LayeredRead, Reader};

/// The ancestor's block has been read.
pub(in crate::group) fn send_original(cx: &mut Context, key: ChunkKey, found: Blocks) {
    // The clone may be in a pool that this node has yet to hear of. It will be asked again.
    if found.sums[0].has_bytes() && cx.map().is_founded(key.volume.pool()) {
        let block = Blocks::checksummed(cx.store.checksum_key(), key, found.first, found.data);
        let (group, body) = (cx.map().group_of(key), Body::Original { key, block });
        let (primary, interval) = (cx.layout(group).primary(), cx.layout(group).interval);
        let envelope = Envelope { group, interval, body };
        if primary == cx.id {
            cx.to_self.push_back(envelope);
        } else {
            cx.out.push_back((Peer::Node(primary), Message::Replica(envelope)));
        }
    }
}

impl Primary {
    /// In the ancestor's group.
    pub fn read_original(&self, cx: &mut Context, replica: &Replica, original: Original) {
        let Original { lost, block, ancestor, layers } = original;
        let (key, span) = (ChunkKey::new(ancestor, lost.index), Span::block(block));
        if span.is_valid() && self.is_active(cx, replica) {
            let stack = Arc::new(Stack { layers, ..Stack::default() });
            let reader = Reader::Original { lost };
            LayeredRead { group: replica.id, reader, key, stack, span, want: Want::Data }.begin(cx);
        }
    }

    /// In the clone's.
    pub fn check_original(
        &self,
        cx: &mut Context,
        replica: &Replica,
        key: ChunkKey,
        block: Blocks,
    ) {
        let span = Span::block(block.first);
        if span.is_valid()
            && matches!(block.sums[..], [sum] if sum.has_bytes())
            && self.is_active(cx, replica)
            && replica.work.damage.is_lost(key, block.first)
            && block.verify(cx.store.checksum_key(), key)
        {
            let original = Box::new(Blocks { data: Buffer::copy(&block.data), ..block });
            let reader = Reader::OriginalsProof { key, version: cx.store.version(key), original };
            cx.read(replica.id, reader, key, span, Want::Sums);
        }
    }

    /// The lost block had the checksum of `ours` while its chunk had this `version`.
    pub fn write_original(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        (key, version): (ChunkKey, Position),
        original: Blocks,
        ours: &Blocks,
    ) {
        let is_unchanged = cx.store.version(key) == version
            && !replica.log(cx).tail.iter().any(|entry| entry.touches(key, original.span()));
        if is_unchanged && original.sums == ours.sums && self.is_active(cx, replica) {
            // If there is no room for the entry, the monitors will have the block sent again.
            _ = self.propose_in_background(cx, replica, key, Op::Write(original));
        }
    }
}
