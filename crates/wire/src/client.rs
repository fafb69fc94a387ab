//! Between a gateway and a node.

use std::hash::Hasher;
use std::sync::Arc;

use ballast_map::{ChunkKey, Epoch, GroupId, Incarnation, Map, Span, VolumeId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::delay::Holdup;
use crate::layers::{Absent, Stack};
use crate::old_disks::Proof;
use crate::share::{Credit, Demand};
use crate::{Blocks, Checksum, Position};

/// One piece of a guest's command, for one chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Unique within the gateway's incarnation. A retried write keeps its number.
    pub number: u64,
    /// The sending lane's life. A node refuses one that the map has ended.
    pub incarnation: Incarnation,
    /// The oldest map that may judge this request: the group's interval as the gateway knows it, or
    /// the epoch of the volume's grant if that is later. A node holds the request until it has that
    /// map, and refuses it if the group has begun a later interval.
    pub epoch: Epoch,
    /// Its layer is always zero.
    pub key: ChunkKey,
    /// Nothing for a volume that has only its bottom layer.
    pub stack: Option<Arc<Stack>>,
    /// Proves that the lane was given the volume.
    pub pass: Pass,
    /// The last position that the gateway saw this group acknowledge. It saves a backup from
    /// asking for the commit point, and exposes a member whose disk is old.
    pub acknowledged: Position,
    /// The [`Reply::proof`] that came with that position.
    pub proof: Pass,
    /// How much the volume asks for, by which the node shares itself out.
    pub demand: Demand,
    /// How the node had best wait while it has this request.
    pub haste: Haste,
    /// What to do.
    pub action: Action,
}

/// All that a lane has seen a node's groups acknowledge, shown to it once it has restarted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reminder {
    /// The node's life that it is meant for.
    pub incarnation: Incarnation,
    /// Of the lane's map. A node holds the reminder until it has that map.
    pub epoch: Epoch,
    /// How many low bits of a chunk's hash name a group in that map.
    pub group_bits: u8,
    /// There may be none.
    pub proofs: Vec<Proof>,
}

impl Reminder {
    /// Many times as many as a node has groups. It reads no more of one message.
    pub const MAX_PROOFS: usize = 1 << 14;
}

/// How much a gateway's tenants would feel a delay. It is only advice, and changes no outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Haste {
    /// Some of them would feel any.
    Ordinary,
    /// The guest does nothing until it has this answer, so the node stays awake for it.
    Lockstep,
    /// They all keep many requests in flight.
    Queued {
        /// They would not notice turns that are this far apart.
        period_us: u16,
    },
    /// The cluster is overloaded, so that no gateway's tenants would notice.
    Overloaded {
        /// As for [`Haste::Queued`].
        period_us: u16,
    },
}

/// What a request asks of a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// To any acting member.
    Read(Read),
    /// To the primary. See [`RequestId::settled`](crate::RequestId::settled).
    Write {
        /// The gateway has the answer to each of its writes to this group with a lower number.
        settled: u64,
        /// And to each from this number on, up to this write.
        since: u64,
        /// What to write.
        write: Write,
    },
}

/// A read of part of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// At most [`MAX_BLOCKS`](crate::MAX_BLOCKS), unless `sums_only`.
    pub span: Span,
    /// Enough to tell holes from data.
    pub sums_only: bool,
    /// The gateway holds no lease, so the other members must say that the interval still stands.
    pub confirm: bool,
    /// As in the volume's [grant](crate::control::Grant::fence).
    pub fence: Epoch,
}

/// A change to part of one chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Write {
    /// Whole blocks.
    Blocks(Blocks),
    /// Part of one block, which the primary makes whole.
    Partial {
        /// The block's place in the chunk.
        block: u16,
        /// Where the part begins in the block.
        offset: u16,
        /// It is the ragged end of a trim: all zeroes, for which a hole is not given space.
        is_trim: bool,
        /// [`Checksum::of`] the part alone.
        sum: Checksum,
        /// The part's bytes.
        #[serde(skip)]
        data: Bytes,
    },
    /// Part of one block of a clone. `whole` is what the block becomes if it is still absent: the
    /// parent's, with the `len` new bytes at `offset`.
    Overlay {
        /// Where the new bytes begin in the block.
        offset: u16,
        /// How many there are.
        len: u16,
        /// The parent's block, with the new bytes in it.
        whole: Blocks,
    },
    /// Makes whole blocks read as zeroes.
    Zero(Span),
    /// The same, for blocks of a clone that read as zeroes in its ancestors, and so need hide nothing.
    Erase(Span),
    /// Makes this block read as damaged, if it is absent. It is how a flattening copies one that is lost.
    Damage(u16),
    /// Commits a no-op in the key's group, after which no write of an ended gateway can land there.
    Fence,
    /// Changes nothing, and is answered as written only if this request to the key's group took effect.
    Inquiry(Earlier),
}

/// A write that a lane made in a life that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Earlier {
    /// That life. No other lane ever has the same.
    pub incarnation: Incarnation,
    /// The request's number.
    pub number: u64,
}

/// A node's answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// The request's number.
    pub number: u64,
    /// The request's incarnation, so that a later life takes no answer for its own.
    pub incarnation: Incarnation,
    /// The request's `epoch`, which tells the answers to different tries apart.
    pub epoch: Epoch,
    /// What the volume may send this node from now on.
    pub credit: Credit,
    /// How long the request was in the node.
    pub spent_us: u32,
    /// Where that time went, if it was long.
    pub holdup: Option<Holdup>,
    /// With [`Outcome::Written`] or `committed`, shows the group's members that the position has committed.
    pub proof: Pass,
    /// With the blocks of a confirmed read, which may be another lane's: how far the log had committed,
    /// and the [`given_up_in`](ballast_map::Map::given_up_in) of the member's map.
    pub committed: Option<(Position, Epoch)>,
    /// What came of it.
    pub outcome: Outcome,
}

/// What came of a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Durable on every acting member, at or before this position.
    Written(Position),
    /// Blocks marked damaged are being repaired; another member may have them.
    Read(Blocks),
    /// The same, from a stack.
    Layered {
        /// Each block, from the highest layer that has it.
        blocks: Blocks,
        /// What no layer has.
        absent: Absent,
    },
    /// As either of those, but no node has a good copy of one of the damaged blocks.
    Lost(Blocks),
    /// Nor of any of them, and they have been sought for so long that no copy is kept for their sake.
    Hopeless(Blocks),
    /// It was not carried out, or may not have been.
    Refused(Refusal),
}

/// Why a node did not answer a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The group has a later interval. Get this map and try again: a write may or may not be in.
    Stale(Epoch),
    /// The node cannot take this now. Try again soon, or try another member.
    Busy,
    /// The map has ended the gateway's incarnation.
    Ended,
    /// Wrong pass, a deleted volume, or a request that makes no sense.
    Denied,
    /// The data did not match its checksums on arrival.
    Garbled,
    /// The write needs a new chunk and a member has no room. The primary will never admit this
    /// request in this interval, so it is safe to fail it if no later interval was tried.
    NoSpace,
    /// A partial write, to a block of which no good copy is left. Final in the same way.
    Unreadable,
    /// Answers [`Write::Inquiry`]: the group knows of no such write, and can no longer admit it.
    NeverWritten,
}

/// Shows a node that the monitor let this gateway use this volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(#[serde(with = "postcard::fixint::le")] pub u64);

/// Makes and checks passes. Monitors and nodes know it; gateways do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassKey(pub [u8; 16]);

impl PassKey {
    /// The pass that lets one incarnation of a gateway use one volume.
    pub fn pass(&self, gateway_number: u32, incarnation: Incarnation, volume: VolumeId) -> Pass {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        hasher.write(&gateway_number.to_le_bytes());
        hasher.write(&volume.0.to_le_bytes());
        hasher.write(&incarnation.0.to_le_bytes());
        Pass(hasher.finish())
    }

    /// A pass that is good only for requests that carry `stack`.
    pub fn layered_pass(
        &self,
        gateway_number: u32,
        incarnation: Incarnation,
        volume: VolumeId,
        stack: &Stack,
    ) -> Pass {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        hasher.write(&self.pass(gateway_number, incarnation, volume).0.to_le_bytes());
        hasher.write(&[stack.has_parent.into(), stack.floor.is_some().into()]);
        hasher.write(&stack.floor.unwrap_or(0).to_le_bytes());
        hasher.write(&stack.export.map_or(u64::MAX, |export| export.0).to_le_bytes());
        for (first, last) in stack.layers.ranges() {
            hasher.write(&first.to_le_bytes());
            hasher.write(&last.to_le_bytes());
        }
        Pass(hasher.finish())
    }

    /// A backup applies entries on a gateway's word, and some of them are other tenants'. So the
    /// gateway must show that the word was the primary's. A proof is void once an operator has
    /// `given_up` writes again, since its own may be among them. It names the group by its
    /// number and the `group_bits` of the time, so that it speaks for the group's children and no others.
    pub fn proof_of_commit(
        &self,
        given_up: Epoch,
        group: GroupId,
        group_bits: u8,
        position: Position,
    ) -> Pass {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        hasher.write(b"a position has committed");
        hasher.write(&given_up.0.to_le_bytes());
        hasher.write(&group.0.to_le_bytes());
        hasher.write(&[group_bits]);
        hasher.write(&position.interval.0.to_le_bytes());
        hasher.write(&position.sequence.to_le_bytes());
        Pass(hasher.finish())
    }

    /// Whether `proof` is from its group, or from one that it has split from, and is not void.
    pub fn has_made(&self, map: &Map, Proof { group, acknowledged, pass }: Proof) -> bool {
        (0..=map.group_bits(group.pool())).rev().any(|bits| {
            let ancestor = group.ancestor(bits);
            pass == self.proof_of_commit(map.given_up_in(group), ancestor, bits, acknowledged)
        })
    }

    /// Whether the gateway with this number may make `request`.
    pub fn allows(&self, gateway_number: u32, request: &Request) -> bool {
        let Request { incarnation, key, .. } = *request;
        let pass = match (&request.stack, &request.action) {
            (None, _) => self.pass(gateway_number, incarnation, key.volume),
            (Some(stack), Action::Write { write, .. })
                if stack.floor.is_none() && *write != Write::Fence =>
            {
                return false;
            }
            (Some(stack), _) => self.layered_pass(gateway_number, incarnation, key.volume, stack),
        };
        request.pass == pass && key.layer == 0
    }
}

impl Write {
    /// Whether this could alter a snapshot that was taken after its pass was given out. An honest
    /// gateway has the answer to all such writes before the snapshot is published.
    pub fn is_outdated(&self, map: &Map, volume: VolumeId, stack: Option<&Stack>) -> bool {
        let top = stack.and_then(|stack| stack.layers.top()).unwrap_or(0);
        match stack.and_then(|stack| stack.export) {
            _ if *self == Self::Fence => false,
            Some(export) => map.deleted.contains(export),
            None => map.frozen.get(&volume).is_some_and(|frozen| top <= *frozen),
        }
    }
}

impl Request {
    /// The memory that its checksums and its stack take.
    pub fn list_bytes(&self) -> usize {
        let sums = match &self.action {
            Action::Write {
                write: Write::Blocks(it) | Write::Overlay { whole: it, .. }, ..
            } => size_of_val(&it.sums[..]),
            _ => 0,
        };
        sums + self.stack.as_ref().map_or(0, |stack| size_of_val(stack.layers.ranges()))
    }

    pub(crate) fn payload_mut(&mut self) -> Option<&mut Bytes> {
        match &mut self.action {
            Action::Write { write: Write::Blocks(blocks), .. } => Some(&mut blocks.data),
            Action::Write { write: Write::Overlay { whole, .. }, .. } => Some(&mut whole.data),
            Action::Write { write: Write::Partial { data, .. }, .. } => Some(data),
            _ => None,
        }
    }
}

impl Reply {
    pub(crate) fn payload_mut(&mut self) -> Option<&mut Bytes> {
        match &mut self.outcome {
            Outcome::Read(blocks)
            | Outcome::Layered { blocks, .. }
            | Outcome::Lost(blocks)
            | Outcome::Hopeless(blocks) => Some(&mut blocks.data),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::LayerSet;

    use super::*;

    #[test]
    fn a_flattening_writes_beneath_snapshots_until_it_is_over() {
        let (clone, export) = (VolumeId(2), VolumeId(3));
        let mut map = Map { frozen: [(clone, 1)].into(), ..Map::default() };
        let stack = Stack { layers: LayerSet::up_to(0), export: Some(export), ..Stack::default() };
        let is_outdated =
            |map: &Map| Write::Zero(Span::WHOLE).is_outdated(map, clone, Some(&stack));
        assert!(!is_outdated(&map));
        map.deleted.insert(export);
        assert!(is_outdated(&map));
    }

    #[test]
    fn a_pass_is_good_for_one_stack_of_one_volume() {
        let (key, life, volume) = (PassKey([7; 16]), Incarnation(1), VolumeId(2));
        let frozen = Stack { layers: LayerSet::up_to(3), ..Stack::default() };
        let others = [
            Stack { floor: Some(0), ..frozen.clone() },
            Stack { layers: LayerSet::up_to(4), ..frozen.clone() },
            Stack { has_parent: true, ..frozen.clone() },
            Stack { export: Some(VolumeId(0)), ..frozen.clone() },
        ];
        let mut passes = others.map(|stack| key.layered_pass(1, life, volume, &stack)).to_vec();
        passes.extend([key.pass(1, life, volume), key.layered_pass(1, life, VolumeId(3), &frozen)]);
        assert!(!passes.contains(&key.layered_pass(1, life, volume, &frozen)));
    }
}
