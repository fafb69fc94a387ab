//! Which nodes are out of some group that is at home on them, kept at the cost of what each step changes.

use ballast_map::{GroupId, Map, Members, NodeId};
use ballast_wire::MapNews;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Absences {
    by_group: FxHashMap<GroupId, Members>,
    counts: FxHashMap<NodeId, u32>,
}

impl Absences {
    pub fn follow(&mut self, map: &Map, news: &MapNews) {
        if let Some(groups) = news.groups() {
            groups.for_each(|id| self.review(map, id));
        } else {
            *self = Self::default();
            map.all_groups().for_each(|(id, _)| self.review(map, id));
        }
        if self.by_group.is_empty() {
            *self = Self::default();
        }
    }

    /// Whether `node` has yet to catch up with some group.
    pub fn has(&self, node: NodeId) -> bool {
        self.counts.get(&node).is_some_and(|count| *count > 0)
    }

    fn review(&mut self, map: &Map, id: GroupId) {
        let Some(group) = map.group(id) else { return };
        // One that is out only for a leave has missed too little to matter.
        let is_absent = |node: &NodeId| !group.acting.contains(node) && group.out() != Some(*node);
        let absent: Members = group.home.iter().copied().filter(is_absent).collect();
        absent.iter().for_each(|node| *self.counts.entry(*node).or_default() += 1);
        let before = if absent.is_empty() {
            self.by_group.remove(&id)
        } else {
            self.by_group.insert(id, absent)
        };
        before.into_iter().flatten().for_each(|node| *self.counts.entry(node).or_default() -= 1);
    }
}
