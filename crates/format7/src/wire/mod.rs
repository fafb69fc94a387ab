//! The parts of format 7's messages that its monitors stored.

mod doubts;
mod judge;

use std::hash::Hasher;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::map::*;
pub use doubts::*;
pub use judge::*;

/// A node that has started asks for an incarnation, and says what its disk holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Boot {
    /// Drawn at each start. A repeated boot gets the same incarnation.
    pub nonce: u64,
    /// Echoes the last `ToNode::Inquire`, which tells this boot from a dead process's stray one.
    pub inquiry: u64,
    /// Its name, as operators see it.
    pub name: String,
    /// The machine that its disk is in.
    pub host: String,
    /// The rack that the machine is in.
    pub rack: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// Tells a new disk from the one that it had.
    pub disk: DiskId,
    /// How much data the disk has room for.
    pub capacity_segments: u32,
    /// How far the disk had come when it was opened.
    pub mark: Mark,
    /// The same as at the last boot only if the disk is proved not to have gone back since.
    pub lineage: Lineage,
    /// The host's marker shows that the disk has gone back.
    pub behind_marker: bool,
    /// The incarnation in `mark` stopped in good order, and this is the disk as it left it.
    pub was_clean: bool,
    /// Of any entry on the disk.
    pub latest_interval: Epoch,
    /// Recovery found damage that may have cost it acknowledged writes.
    pub damaged: bool,
    /// Of the node's program.
    pub version: Version,
    /// Which drive to pull.
    pub drive: Box<Drive>,
}

/// A node's disk, as its machine describes it. What the machine does not say is left empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drive {
    /// Of the block device or the file.
    pub path: String,
    /// Of the device, or of the one that holds the file.
    pub model: String,
    /// Likewise.
    pub serial: String,
}

/// One segment of a disk in this many is kept from tenants, for repair and for reservations that were late.
pub(crate) const HELD_BACK: u32 = 32;

/// Counted in copies of blocks, for one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// The round's number.
    pub round: u64,
    /// Whether the node has done its part.
    pub finished: bool,
    /// It has done all that it can until it is back in some of its groups.
    pub is_held_up: bool,
    /// How many it has verified.
    pub checked: u64,
    /// How many of those were damaged or stale.
    pub corrupt: u64,
    /// How many of those it has mended.
    pub repaired: u64,
}

/// A primary's request to add a copy that has caught up to the acting set.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promotion {
    /// The group.
    pub group: GroupId,
    /// The request lapses when this interval ends.
    pub interval: Epoch,
    /// A learner, or a stale member that has been caught up in place.
    pub learner: NodeId,
    /// It lapses too if the learner is no longer in this life.
    pub incarnation: Incarnation,
    /// As in the learner's heartbeat, which may come only after the group shows as clean.
    pub bytes_copied: u64,
}

/// Why the cluster will not have a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejection {
    /// This is for good: the disk can come back only as a new node.
    Removed,
    /// A node with another number has its name.
    NameTaken,
    /// The map names a later incarnation.
    Superseded,
    /// No valid name is as long as its own, its host's or its rack's.
    NameTooLong,
    /// The node finds this out for itself: the monitors' `ChecksumKey` is not its disk's.
    OtherFounding,
    /// Its program is too old for the cluster, or too new.
    Format(UnknownFormat),
}

/// What the monitor makes of a booting node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskAge {
    /// The first under this node's number, or the one last seen with no sign of having gone back.
    Current,
    /// Damaged, or behind its mark: the node marks every copy on it incomplete.
    Old,
    /// A replacement: the node holds nothing of what the map says it holds.
    Blank,
}

/// A step of a VM's live migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Migration {
    /// The volume becomes shared, unless it is.
    Begin,
    /// Whether it has succeeded or not. While both gateways have the volume open it is answered
    /// with `AttachError::Migrating`, and the leader finishes it later.
    End,
}

/// Zero means no limit.
// A new volume has no limits. Gain: a cap on one tenant, however idle the cluster is; what its
// neighbours gain was not measured. No reason for the default is recorded, but the scheduler shares
// a busy disk without any (journal/scheduler.md). Set them with `volume limit` where a tenant must
// get no more than a fixed rate. No journal entry covers the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// The most reads and writes that the volume may make in a second.
    pub operations_per_second: u64,
    /// The most bytes that it may read and write in a second.
    pub bytes_per_second: u64,
    /// How much unused allowance a volume may save up.
    pub burst: Duration,
    /// Its share of a disk that it contends for.
    #[serde(default)]
    pub weight: Weight,
}

/// Names one entry. Two logs that hold the same position agree on everything up to it.
///
/// A chunk's *version* is the position of the last entry applied to it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The interval whose primary numbered the entry.
    pub interval: Epoch,
    /// Never restarts, across intervals or splits.
    pub sequence: u64,
}

/// How far a disk has durably come. It only rises, so a disk that starts below a mark that the
/// monitor has heard is an old copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// The node's latest life that the disk has recorded.
    pub incarnation: Incarnation,
    /// How many records the disk has made durable.
    pub records: u64,
}

/// A volume's claim on a disk that it contends for, against other volumes'. Zero is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Weight(pub u16);

/// Shows that a group has acknowledged a position, and so every write before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// The group, or one that has split from it.
    pub group: GroupId,
    /// The position.
    pub acknowledged: Position,
    /// The `Reply::proof` that came with it.
    pub pass: Pass,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PassKey(pub [u8; 16]);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ChecksumKey(pub [u64; 4]);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MapKey(pub [u8; 32]);

impl PassKey {
    /// A backup applies entries on a gateway's word, and some of them are other tenants'. So the
    /// gateway must show that the word was the primary's. A proof is void once an operator has
    /// `given_up` writes again, since its own may be among them. It names the group by its
    /// number and the `group_bits` of the time, so that it speaks for the group's children and no others.
    pub(crate) fn proof_of_commit(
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
    pub(crate) fn has_made(&self, map: &Map, Proof { group, acknowledged, pass }: Proof) -> bool {
        (0..=map.group_bits()).rev().any(|bits| {
            let ancestor = GroupId(group.0 & ((1 << bits) - 1));
            pass == self.proof_of_commit(map.settings.given_up, ancestor, bits, acknowledged)
        })
    }
}
