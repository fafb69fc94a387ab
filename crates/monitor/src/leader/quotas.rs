//! How much each primary may add to the groups of a home node that is not acting in them.
//!
//! That node must have room for all its groups when it catches up, and no primary knows the sizes of
//! the others'. A new leader knows none, and errs towards taking writes.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GroupId, NodeId, NodeState, Time};
use ballast_wire::control::{HELD_BACK, Heartbeat, ToNode, largest_group_beside, unasked_share};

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

/// On an absent node, in segments.
struct Room {
    left: u32,
    /// What each primary of its groups has left of its [`unasked_share`].
    unasked: BTreeMap<NodeId, u32>,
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
        let mut wanted = report.quotas_wanted;
        wanted.sort_unstable_by_key(|it| it.node);
        wanted.dedup_by_key(|it| it.node);
        let quotas: Vec<_> = wanted
            .into_iter()
            .filter_map(|it| Some((it, self.quota(state, from, it.node)?)))
            .collect();
        self.refused.extend(quotas.iter().filter(|it| it.1 == 0).map(|it| (it.0.node, world.now)));
        if !quotas.is_empty() {
            world.tell_node(from, ToNode::Quotas(quotas));
        }
    }

    /// Half of an even share of what is left, since others are using theirs meanwhile. What they may
    /// take unasked is given to `primary` only a segment at a time.
    fn quota(&self, state: &State, primary: NodeId, node: NodeId) -> Option<u32> {
        let Room { left, mut unasked } = self.room_on(state, node)?;
        let parts = 2 * unasked.len().max(1).clamped::<u32>();
        let common = unasked.values().fold(left, |left, taken| left.saturating_sub(*taken));
        let own = unasked.remove(&primary).unwrap_or(0);
        Some(left.div_ceil(parts).min((own + common.div_ceil(parts)).max(1)))
    }

    fn room_on(&self, state: &State, node: NodeId) -> Option<Room> {
        let capacity = state.nodes.get(&node)?.capacity_segments;
        let group = |id: GroupId| &state.map.groups[id.0 as usize];
        let mut led = BTreeMap::<NodeId, Vec<u32>>::new();
        for id in state.groups_of(node).filter(|id| group(*id).home.contains(&node)) {
            let size = self.sizes.get(id.0 as usize).copied().unwrap_or(0);
            led.entry(group(id).primary()).or_default().push(size);
        }
        let sizes: Vec<_> = led.values().flatten().copied().collect();
        let unasked = led.into_iter().map(|(primary, its)| {
            let share = unasked_share(capacity, its.len(), sizes.len());
            (primary, its.into_iter().fold(share, u32::saturating_sub))
        });
        let unasked = unasked.collect();
        let left = (capacity - capacity / HELD_BACK).saturating_sub(plausible_total(sizes));
        Some(Room { left, unasked })
    }

    /// Nothing else in `status` would explain the refusals, since no disk need be full.
    pub fn warnings(&self, world: &World) -> impl Iterator<Item = String> {
        let state = world.state;
        let lately = self.refused.iter().filter(|(_, at)| world.now - **at < WARN_FOR);
        let nodes = lately.map(|(node, _)| *node).filter(|node| {
            let is_full = self.room_on(state, *node).is_some_and(|room| room.left == 0);
            is_full && state.map.state_of(*node) != NodeState::Lost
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
