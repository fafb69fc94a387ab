//! The groups that each node is informed of, so that news of one node need not visit them all.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use crate::map::{Change, Group, GroupId, Map, NodeId};
use rustc_hash::FxHashMap;

use super::State;

type GroupsByNode = FxHashMap<NodeId, BTreeSet<GroupId>>;

/// It is built from the map when it is first needed, and follows every change from then on.
#[derive(Clone, Debug, Default)]
pub(super) struct Index(OnceLock<GroupsByNode>);

impl Index {
    /// `change` is about to be made to `map`.
    pub(crate) fn follow(&mut self, map: &Map, change: &Change) {
        match (change, self.0.get_mut()) {
            (Change::Group(id, new), Some(index)) => {
                let old = map.group(*id).expect("only groups on the map change");
                for node in old.informed().filter(|node| !new.informs(*node)) {
                    index.entry(node).or_default().remove(id);
                }
                add(index, *id, new);
            }
            (Change::Found(_) | Change::Split, _) => *self = Self::default(),
            _ => {}
        }
    }
}

impl State {
    /// The groups in which `node` is a member, a learner or at home, in order.
    pub(crate) fn groups_of(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        let index = self.index.0.get_or_init(|| {
            let mut index = GroupsByNode::default();
            self.map.all_groups().for_each(|(id, group)| add(&mut index, id, group));
            index
        });
        index.get(&node).into_iter().flatten().copied()
    }
}

fn add(index: &mut GroupsByNode, id: GroupId, group: &Group) {
    for node in group.informed() {
        index.entry(node).or_default().insert(id);
    }
}
