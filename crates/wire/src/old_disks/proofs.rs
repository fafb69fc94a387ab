//! What a gateway knows of writes that every member's disk may have forgotten.

use ballast_map::{Epoch, GroupId, Incarnation};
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
    /// It is void once [`Settings::given_up`](ballast_map::Settings::given_up) is another.
    pub given_up: Epoch,
    /// The latest incarnation of any node when it came. Only a later one can have forgotten it.
    pub last_boot: Incarnation,
}

/// What a lane keeps in its host's memory, for the process that follows a reload or a crash.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptProofs {
    /// The lane's life. Monitors that have never heard of it have been put back to an earlier time.
    pub incarnation: Incarnation,
    /// In no order. A group may have one from each lane.
    pub proofs: Vec<KeptProof>,
}
