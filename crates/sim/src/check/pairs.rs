//! How each group that is down to two members came to be so.
//!
//! The operator may salvage a group only in the cases that the guarantees name, and this tells them.

use std::collections::BTreeMap;

use ballast_map::{Group, GroupId, Map, NodeId};

use crate::world::Cluster;

/// It is forgotten as soon as the group has other members.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pair {
    /// The third member.
    pub dropped: Option<NodeId>,
    pub was_a_lag: bool,
    /// The only witness, if both members had been damaged by then.
    lone_witness: Option<NodeId>,
    /// That one has been damaged again since.
    pub has_lost_its_witness: bool,
}

impl Pair {
    pub fn note_damage(&mut self, node: NodeId) {
        self.has_lost_its_witness |= self.lone_witness == Some(node);
    }
}

pub(super) fn after_map(cluster: &mut Cluster, old: &Map) {
    let mut pairs = BTreeMap::new();
    for (id, group) in cluster.map().all_groups().filter(|(_, it)| !it.acting.is_full()) {
        // A group that has just split off has its parent's past.
        let Some(parent) =
            Some(id.ancestor(old.group_bits(id.pool()))).filter(|it| old.group(*it).is_some())
        else {
            continue;
        };
        let before = old.group(parent).expect("the remainder is in range");
        let pair = match before.acting.iter().copied().find(|node| !group.acting.contains(node)) {
            None => cluster.ledger.pairs.get(&parent).copied().unwrap_or_default(),
            Some(node) => Pair {
                dropped: Some(node),
                was_a_lag: cluster.map().is_lagging(node),
                lone_witness: lone_witness(cluster, id, group),
                has_lost_its_witness: false,
            },
        };
        pairs.insert(id, pair);
    }
    cluster.ledger.pairs = pairs;
}

fn lone_witness(cluster: &Cluster, id: GroupId, group: &Group) -> Option<NodeId> {
    let is_witness = |node: &NodeId| cluster.node(*node).is_some_and(|it| it.is_witness(id));
    let are_damaged = group.acting.iter().all(|node| cluster.ledger.is_excused(*node));
    let mut witnesses = group.acting.iter().copied().filter(is_witness);
    witnesses.next().filter(|_| are_damaged && witnesses.next().is_none())
}
