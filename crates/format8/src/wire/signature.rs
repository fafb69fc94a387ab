//! The monitors sign each epoch of the map.
//!
//! So a peer can pass news on without being believed, and a node can prove to monitors that have gone
//! back in time that there has been a later map. The signature is Ed25519, which draws no randomness.
//! It covers a [`Chain`] of every step so far, so one check serves for any number of them.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// Signs the map. Only monitors know it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MapKey([u8; 32]);

/// The SHA-256 of a step, and of the chain before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain([u8; 32]);

impl Chain {
    /// With one more encoded step.
    pub fn then(self, step: &[u8]) -> Self {
        Self(Sha256::new_with_prefix(self.0).chain_update(step).finalize().into())
    }
}

impl fmt::Debug for MapKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MapKey")
    }
}
