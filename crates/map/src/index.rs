//! The groups that each node is informed of, so that news of one node need not visit them all.

use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;

use crate::{ByGroup, Change, Group, GroupId, Map, NodeId};

/// About the most groups that a node has.
const USUAL: usize = 180;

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
    pub(crate) fn of(&self, groups: &ByGroup<Group>, node: NodeId) -> &[GroupId] {
        self.0.get_or_init(|| build(groups)).get(&node).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn rebuild(&mut self, groups: &ByGroup<Group>) {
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

fn build(groups: &ByGroup<Group>) -> Arc<GroupsByNode> {
    let mut index = GroupsByNode::default();
    for (id, group) in groups.with_ids() {
        let mut add = |node| {
            let ids =
                index.entry(node).or_insert_with(|| Vec::with_capacity(USUAL.min(groups.len())));
            if ids.last() != Some(&id) {
                ids.push(id);
            }
        };
        group.home.iter().copied().for_each(&mut add);
        if group.acting != group.home
            || !group.learners.is_empty()
            || !group.former_holders.is_empty()
        {
            group.informed().for_each(add);
        }
    }
    Arc::new(index)
}

impl Map {
    /// The groups that [inform](Group::informs) `node`, in order.
    pub fn groups_of(&self, node: NodeId) -> &[GroupId] {
        self.index.of(&self.groups, node)
    }

    /// The groups that `change` may have altered, unless it founds or splits them all.
    pub fn changed_by<'a>(&'a self, change: &'a Change) -> &'a [GroupId] {
        match change {
            Change::Group(id, _) => std::slice::from_ref(id),
            Change::Leave(node) | Change::Back(node) | Change::Unsteady(node, _) => {
                self.groups_of(*node)
            }
            _ => &[],
        }
    }
}
