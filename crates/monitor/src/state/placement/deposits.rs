//! The proofs that gateways have left for groups whose members had gone silent.
//!
//! The monitors draw no conclusion from one. They only show it to each member that starts, as its lane
//! would have, so it can stop no group that the lane could not. One is kept for each group.

use std::collections::BTreeMap;

use ballast_map::{GroupId, NodeId};
use ballast_wire::old_disks::Proof;
use serde::{Deserialize, Serialize};

use crate::state::State;

/// By the map's group bits at the time, and the group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposited(BTreeMap<(u8, GroupId), Proof>);

impl State {
    /// Whether a primary of its group has made it, and no writes have been given up since.
    pub fn is_good(&self, proof: Proof) -> bool {
        let interval = self.map.group(proof.group).map(|group| group.interval);
        Some(proof.acknowledged.interval) <= interval
            && self.key_of(proof.group.pool()).has_made(&self.map, proof)
    }

    /// Whether it is later than any that is kept for its group.
    pub fn is_news(&self, proof: Proof) -> bool {
        self.deposit_of(proof.group).is_none_or(|kept| kept.acknowledged < proof.acknowledged)
    }

    /// For the node's welcome.
    pub fn deposits_for(&self, node: NodeId) -> Vec<Proof> {
        self.groups_of(node).filter_map(|group| self.deposit_of(group)).collect()
    }

    pub(crate) fn deposit(&mut self, proofs: Vec<Proof>) {
        for proof in proofs {
            if self.is_good(proof) && self.is_news(proof) {
                self.deposited
                    .0
                    .insert((self.map.group_bits(proof.group.pool()), proof.group), proof);
            }
        }
    }

    /// The latest that is still good, of the group or of one that it has split from.
    fn deposit_of(&self, group: GroupId) -> Option<Proof> {
        let ancestor = |bits: u8| (bits, group.ancestor(bits));
        let kept = (0..=self.map.group_bits(group.pool()))
            .filter_map(|it| self.deposited.0.get(&ancestor(it)));
        let good = kept.map(|kept| Proof { group, ..*kept }).filter(|it| self.is_good(*it));
        good.max_by_key(|proof| proof.acknowledged)
    }
}
