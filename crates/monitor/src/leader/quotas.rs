//! How much each primary may add to the groups of a home node that is not acting in them.
//!
//! That node must have room for all its groups when it catches up, and no primary knows the sizes of
//! the others'. A new leader knows none, and errs towards taking writes.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GroupId, NodeId, NodeState, Time};
use ballast_wire::control::{HELD_BACK, Heartbeat, ToNode, largest_group_beside};

use super::World;
use crate::state::State;

/// How long `status` tells of a refusal.
const WARN_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Quotas {
    /// In segments, by group.
    sizes: Vec<u32>,
    /// When each node was last found to have no room.
    refused: BTreeMap<NodeId, Time>,
}

impl Quotas {
    pub fn hear(&mut self, world: &mut World, from: NodeId, heartbeat: &mut Heartbeat) {
        let Some(report) = heartbeat.room.take() else { return };
        let state = world.state;
        if self.sizes.len() != state.map.groups.len() {
            self.sizes = vec![0; state.map.groups.len()];
        }
        for (id, size) in report.sizes {
            let group = state.map.group(id);
            // A size from before a split would be that of both children.
            if group.is_some_and(|it| it.primary() == from && it.interval <= heartbeat.epoch) {
                self.sizes[id.0 as usize] = size;
            }
        }
        let mut nodes = report.quotas_wanted;
        nodes.sort_unstable();
        nodes.dedup();
        let quotas: Vec<_> =
            nodes.into_iter().filter_map(|it| Some((it, self.quota(state, it)?))).collect();
        self.refused.extend(quotas.iter().filter(|it| it.1 == 0).map(|it| (it.0, world.now)));
        if !quotas.is_empty() {
            world.tell_node(from, ToNode::Quotas(quotas));
        }
    }

    /// Half of an even share of what is left, since others are using theirs meanwhile.
    fn quota(&self, state: &State, node: NodeId) -> Option<u32> {
        let capacity = state.nodes.get(&node)?.capacity_segments;
        let group = |id: GroupId| &state.map.groups[id.0 as usize];
        let (mut sizes, mut primaries) = (Vec::new(), Vec::new());
        for id in state.groups_of(node).filter(|id| group(*id).home.contains(&node)) {
            sizes.push(self.sizes.get(id.0 as usize).copied().unwrap_or(0));
            primaries.push(group(id).primary());
        }
        primaries.sort_unstable();
        primaries.dedup();
        let left = (capacity - capacity / HELD_BACK).saturating_sub(plausible_total(sizes));
        Some(left.div_ceil(2 * primaries.len().max(1).clamped::<u32>()))
    }

    /// Nothing else in `status` would explain the refusals, since no disk need be full.
    pub fn warnings(&self, world: &World) -> impl Iterator<Item = String> {
        let state = world.state;
        let lately = self.refused.iter().filter(|(_, at)| world.now - **at < WARN_FOR);
        let nodes = lately.map(|(node, _)| *node).filter(|node| {
            state.map.state_of(*node) != NodeState::Lost && self.quota(state, *node) == Some(0)
        });
        nodes.take(8).map(|node| {
            format!(
                "{} will be full once it has caught up, so writes that need new space in its groups \
                 get ENOSPC until space is freed, a node is added, or it is declared lost",
                state.name_of(node.into())
            )
        })
    }
}

/// Hashing keeps groups alike, so no primary can stop others' writes by claiming that its own is huge.
fn plausible_total(mut sizes: Vec<u32>) -> u32 {
    sizes.sort_unstable();
    let median = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
    let most = largest_group_beside(median);
    sizes.into_iter().map(|size| size.min(most)).fold(0, u32::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_group_counts_for_little_more_than_the_others() {
        assert_eq!(plausible_total(vec![900, 1000, 1100]), 3000);
        assert!(plausible_total(vec![900, 1000, u32::MAX]) < 6000);
    }
}
