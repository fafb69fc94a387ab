//! The groups that each node is informed of, so that news of one node need not visit them all.

use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;

use crate::map::{Group, GroupId, Map, NodeId};

type GroupsByNode = FxHashMap<NodeId, Vec<GroupId>>;

/// It follows from a map's groups, and so is neither sent nor compared.
#[derive(Clone, Default)]
pub struct Index(OnceLock<Arc<GroupsByNode>>);

impl PartialEq for Index {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Index {}

impl std::fmt::Debug for Index {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Index")
    }
}

impl Index {
    pub(crate) fn of(&self, groups: &[Group], node: NodeId) -> &[GroupId] {
        self.0.get_or_init(|| build(groups)).get(&node).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn rebuild(&mut self, groups: &[Group]) {
        self.0 = build(groups).into();
    }

    pub(crate) fn replace(&mut self, id: GroupId, old: &Group, new: &Group) {
        let Some(index) = self.0.get_mut() else { return };
        for node in old.informed().filter(|node| !new.informs(*node)) {
            Arc::make_mut(index).entry(node).or_default().retain(|other| *other != id);
        }
        for node in new.informed().filter(|node| !old.informs(*node)) {
            let ids = Arc::make_mut(index).entry(node).or_default();
            if let Err(at) = ids.binary_search(&id) {
                ids.insert(at, id);
            }
        }
    }
}

fn build(groups: &[Group]) -> Arc<GroupsByNode> {
    let mut index = GroupsByNode::default();
    for (id, group) in (0..).map(GroupId).zip(groups) {
        let guests = group.informed().filter(|node| !group.home.contains(node));
        for node in group.home.iter().copied().chain(guests) {
            let ids = index.entry(node).or_default();
            if ids.last() != Some(&id) {
                ids.push(id);
            }
        }
    }
    Arc::new(index)
}

impl Map {
    /// The groups that [inform](Group::informs) `node`, in order.
    pub fn groups_of(&self, node: NodeId) -> &[GroupId] {
        self.index.of(&self.groups, node)
    }
}
