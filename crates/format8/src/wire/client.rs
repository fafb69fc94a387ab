//! Between a gateway and a node.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::map::{Epoch, GroupId, Map};
use crate::wire::Position;
use crate::wire::old_disks::Proof;

/// Shows a node that the monitor let this gateway use this volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(#[serde(with = "postcard::fixint::le")] pub u64);

/// Makes and checks passes. Monitors and nodes know it; gateways do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassKey(pub [u8; 16]);

impl PassKey {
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
        (0..=map.group_bits()).rev().any(|bits| {
            let ancestor = GroupId(group.0 & ((1 << bits) - 1));
            pass == self.proof_of_commit(map.given_up_in(group), ancestor, bits, acknowledged)
        })
    }
}
