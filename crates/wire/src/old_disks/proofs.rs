//! What a gateway knows of writes that every member's disk may have forgotten.

use ballast_map::{Epoch, GroupId, Incarnation, Map};
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::client::Pass;

/// Shows that a group has acknowledged a position, and so every write before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// The group, or one that has split from it.
    pub group: GroupId,
    /// The position.
    pub acknowledged: Position,
    /// The [`Reply::proof`](crate::client::Reply::proof) that came with it.
    pub pass: Pass,
}

/// A proof, with what a later process must know of the map under which it was kept.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptProof {
    /// The proof.
    pub proof: Proof,
    /// How many low bits of a chunk's hash named a group.
    pub group_bits: u8,
    /// It is void once [`Map::given_up_in`] is another.
    pub given_up: Epoch,
    /// The latest incarnation of any node when it came. Only a later one can have forgotten it.
    pub last_boot: Incarnation,
}

impl KeptProof {
    /// The proof for each group that its own has split into since.
    pub fn for_each_child(self, map: &Map) -> impl Iterator<Item = Proof> + use<> {
        let children =
            self.proof.group.children(self.group_bits, map.group_bits(self.proof.group.pool()));
        children.map(move |group| Proof { group, ..self.proof })
    }
}

/// A page of the proofs that a lane leaves with the monitors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deposit {
    /// Echoes the question's, if there was one.
    pub round: Option<u64>,
    /// The latest of each group.
    pub proofs: Vec<KeptProof>,
    /// The group that the next page begins with, if there is one.
    pub next: Option<GroupId>,
}

impl Deposit {
    /// How many a lane puts on one page.
    pub const MAX_PROOFS: usize = 512;
}

/// What a lane keeps in its host's memory, for the process that follows a reload or a crash.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptProofs {
    /// The lane's life. Monitors that have never heard of it have been put back to an earlier time.
    pub incarnation: Incarnation,
    /// In no order. A group may have one from each lane.
    pub proofs: Vec<KeptProof>,
}
