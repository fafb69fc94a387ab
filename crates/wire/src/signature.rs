//! The monitors sign each epoch of the map.
//!
//! So a peer can pass news on without being believed, and a node can prove to monitors that have gone
//! back in time that there has been a later map. The signature is Ed25519, which draws no randomness.
//! It covers a [`Chain`] of every step so far, so one check serves for any number of them.

use std::fmt;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use ballast_map::{Epoch, Incarnation, Map, PublicKey, VolumeId};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// Signs the map. Only monitors know it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MapKey([u8; 32]);

/// How far the monitors' state has come. None of the first three ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The map's.
    pub epoch: Epoch,
    /// The last that has been given to a node or a gateway.
    pub incarnation: Incarnation,
    /// The last number that has been given to a volume or a snapshot.
    pub volume: VolumeId,
    /// Tells this epoch from one of the same number in another history.
    pub stamp: u32,
    /// That of the epoch before.
    pub stamp_before: u32,
}

/// The monitors' word for one epoch. The default is nobody's word for anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    statement: Statement,
    halves: [[u8; 32]; 2],
}

/// Disks hold signatures that format 7 made, and those are still evidence. So this has the same layout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Statement {
    reach: Reach,
    #[serde(rename = "map")]
    unused: [u8; 32],
    #[serde(rename = "delta")]
    chain: Chain,
}

/// The SHA-256 of a step, and of the chain before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain([u8; 32]);

/// Holds the key in the form in which it is quick to use.
pub struct Signer(Ed25519KeyPair);

fn digest(value: &impl Serialize) -> [u8; 32] {
    Sha256::digest(postcard::to_stdvec(value).expect("it serializes")).into()
}

impl Chain {
    /// With one more encoded step.
    pub fn then(self, step: &[u8]) -> Self {
        Self(Sha256::new_with_prefix(self.0).chain_update(step).finalize().into())
    }
}

impl MapKey {
    /// Nothing else that comes from `seed` tells anything about this.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(digest(&("the key that signs the map", seed)))
    }

    /// What checks its signatures.
    pub fn public(&self) -> PublicKey {
        let Signer(pair) = Signer::new(*self);
        PublicKey(pair.public_key().as_ref().try_into().expect("it is an Ed25519 key"))
    }
}

impl fmt::Debug for MapKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MapKey")
    }
}

impl Reach {
    /// Whether a state that has come as far as `other` cannot have been here.
    pub fn exceeds(self, other: Self) -> bool {
        self.epoch > other.epoch
            || self.incarnation > other.incarnation
            || self.volume > other.volume
    }
}

impl Signature {
    /// What it claims, which is worth nothing unless it [is genuine](Self::is_genuine).
    pub fn reach(&self) -> Reach {
        self.statement.reach
    }

    pub(crate) fn chain(&self) -> Chain {
        self.statement.chain
    }

    /// Whether it comes from the monitors that made `known`.
    pub fn is_genuine(&self, known: &Map) -> bool {
        known.public_key.is_some_and(|key| {
            let key = UnparsedPublicKey::new(&ED25519, key.0);
            key.verify(&digest(&self.statement), self.halves.as_flattened()).is_ok()
        })
    }
}

impl Signer {
    /// One that signs with `key`.
    pub fn new(key: MapKey) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&key.0).expect("any 32 bytes are a seed"))
    }

    /// Says that the steps of `chain` have led the monitors as far as `reach`.
    pub fn sign(&self, reach: Reach, chain: Chain) -> Signature {
        let statement = Statement { reach, unused: [0; 32], chain };
        let mut halves = [[0; 32]; 2];
        halves.as_flattened_mut().copy_from_slice(self.0.sign(&digest(&statement)).as_ref());
        Signature { statement, halves }
    }
}
