//! How much each primary may add to the groups of a home node that is not acting in them.
//!
//! That node must have room for all its groups when it catches up, and no primary knows the sizes of
//! the others'. A new leader knows none, and gives no quota until it has heard them.
//!
//! A primary that has no answer goes by an even share. Where some have taken so much more than theirs
//! that the others' would no longer fit, the map makes the shares smaller. It does so for nodes that
//! are present too, since the monitors may go down just after the node does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GroupId, NodeId, NodeState, Time};
use ballast_wire::control::{HELD_BACK, Heartbeat, ToNode, largest_group_beside, unasked_share};

use super::World;
use crate::state::{Command, NodeCommand, State};

/// How long `status` tells of a refusal.
const WARN_FOR: Duration = Duration::from_secs(60);
/// Shares change by one part in this many, so that the map seldom does.
const STEPS: u32 = 32;
/// How many steps the shares must leave free, for what is written while a new map is on its way.
const MARGIN: u32 = 2;
/// How long it waits for the last sizes, which a group that has no live primary never reports.
const AWAIT_SIZES: Duration = Duration::from_secs(1);
const REVIEWS_PER_TICK: usize = 16;

#[derive(Default)]
pub struct Quotas {
    /// In segments, by group, if its primary has said.
    sizes: ballast_map::ByGroup<Option<u32>>,
    /// When none was known.
    began: Time,
    /// The nodes whose groups have been reported since the present round of reviews began.
    reported: BTreeSet<NodeId>,
    to_review: BTreeSet<NodeId>,
    /// When each node was last found to have no room.
    refused: BTreeMap<NodeId, Time>,
}

/// On an absent node, in segments.
struct Room {
    capacity: u32,
    left: u32,
    /// The sizes of its groups, by primary.
    led: BTreeMap<NodeId, Vec<u32>>,
    are_sizes_known: bool,
}

impl Room {
    /// What each primary has left of its [`unasked_share`], if so much is `shareable`.
    fn unasked(&self, shareable: u32) -> impl Iterator<Item = (NodeId, u32)> {
        let all = self.led.values().map(Vec::len).sum();
        self.led.iter().map(move |(primary, sizes)| {
            let share = unasked_share(shareable, sizes.len(), all);
            (*primary, sizes.iter().copied().fold(share, u32::saturating_sub))
        })
    }

    /// The most that may be shareable, if a `margin` of so many steps is to stay free.
    fn most_shareable(&self, margin: u32) -> u32 {
        let part = |steps: u32| -> u32 {
            (u64::from(self.capacity) * u64::from(steps) / u64::from(STEPS)).clamped()
        };
        let spare = self.left.saturating_sub(part(margin));
        let fits = |it: &u32| self.unasked(*it).map(|(_, more)| more).sum::<u32>() <= spare;
        (1..=STEPS).rev().map(part).find(fits).unwrap_or(0)
    }

    /// It grows only with a wider margin, so that it does not swing.
    fn next_shareable(&self, present: u32) -> u32 {
        let least = if self.are_sizes_known { self.most_shareable(MARGIN + 1) } else { 0 };
        present.max(least).min(self.most_shareable(MARGIN))
    }
}

impl Quotas {
    pub fn hear(&mut self, world: &mut World, from: NodeId, heartbeat: &mut Heartbeat) {
        let Some(report) = heartbeat.room.take() else { return };
        let state = world.state;
        if self.sizes.len() != state.map.groups.len() {
            (self.sizes, self.began) = (state.map.groups.map(|_| None), world.now);
        }
        for (id, size) in report.sizes {
            let Some(group) = state.map.group(id) else { continue };
            // A size from before a split would be that of both children.
            if group.primary() == from && group.interval <= heartbeat.epoch {
                self.sizes[id.0 as usize] = Some(size);
                self.reported.extend(&group.home);
            }
        }
        let mut wanted = report.quotas_wanted;
        wanted.sort_unstable_by_key(|it| it.node);
        wanted.dedup_by_key(|it| it.node);
        let quotas: Vec<_> = wanted
            .into_iter()
            .filter_map(|it| Some((it, self.quota(world, from, it.node)?)))
            .collect();
        self.refused.extend(quotas.iter().filter(|it| it.1 == 0).map(|it| (it.0.node, world.now)));
        if !quotas.is_empty() {
            world.tell_node(from, ToNode::Quotas(quotas));
        }
    }

    /// Keeps what primaries may take unasked within the room that each node has left.
    pub fn decide(&mut self, state: &State, commands: &mut Vec<Command>) {
        if self.to_review.is_empty() {
            self.to_review = std::mem::take(&mut self.reported);
        }
        for _ in 0..REVIEWS_PER_TICK {
            let Some(node) = self.to_review.pop_first() else { break };
            commands.extend(self.review(state, node));
        }
    }

    fn review(&self, state: &State, node: NodeId) -> Option<Command> {
        let info = state.map.nodes.get(&node)?;
        let next = self.room_on(state, node)?.next_shareable(info.shareable_segments);
        (next != info.shareable_segments).then_some(Command::Node(
            node,
            info.incarnation,
            NodeCommand::Shareable(next),
        ))
    }

    /// Half of an even share of what is left, since others are using theirs meanwhile. What they may
    /// take unasked is given to `primary` only a segment at a time.
    fn quota(&self, world: &World, primary: NodeId, node: NodeId) -> Option<u32> {
        let room = self.room_on(world.state, node)?;
        if !room.are_sizes_known && world.now - self.began < AWAIT_SIZES {
            return None;
        }
        let shareable = world.state.map.nodes.get(&node)?.shareable_segments;
        let unasked: BTreeMap<_, _> = room.unasked(shareable).collect();
        let parts = 2 * unasked.len().max(1).clamped::<u32>();
        let common = unasked.values().copied().fold(room.left, u32::saturating_sub);
        let own = unasked.get(&primary).copied().unwrap_or(0);
        Some(room.left.div_ceil(parts).min((own + common.div_ceil(parts)).max(1)))
    }

    fn room_on(&self, state: &State, node: NodeId) -> Option<Room> {
        let capacity = state.nodes.get(&node)?.capacity_segments;
        let group = |id: GroupId| &state.map.groups[id.0 as usize];
        let mut led = BTreeMap::<NodeId, Vec<u32>>::new();
        let mut are_sizes_known = self.sizes.len() == state.map.groups.len();
        for id in state.groups_of(node).filter(|id| group(*id).home.contains(&node)) {
            let size = self.sizes.get(id).copied().flatten();
            are_sizes_known &= size.is_some();
            led.entry(group(id).primary()).or_default().push(size.unwrap_or(0));
        }
        let taken = plausible_total(led.values().flatten().copied().collect());
        let left = (capacity - capacity / HELD_BACK).saturating_sub(taken);
        Some(Room { capacity, left, led, are_sizes_known })
    }

    /// The segments that `node` would hold once it had caught up, if its groups' sizes are all known.
    pub fn due_to(&self, state: &State, node: NodeId) -> Option<u32> {
        let room = self.room_on(state, node).filter(|it| it.are_sizes_known)?;
        Some(room.led.into_values().flatten().fold(0, u32::saturating_add))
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

    /// Each of two primaries leads one group.
    fn room(sizes: [u32; 2]) -> Room {
        let led = [(NodeId(1), vec![sizes[0]]), (NodeId(2), vec![sizes[1]])].into();
        Room { capacity: 3200, left: 3100 - sizes[0] - sizes[1], led, are_sizes_known: true }
    }

    #[test]
    fn shares_stay_whole_while_groups_are_alike_or_small() {
        for sizes in [[0, 0], [1300, 0], [1400, 1300], [1550, 1550]] {
            assert_eq!(room(sizes).next_shareable(3200), 3200, "{sizes:?}");
        }
    }

    #[test]
    fn what_is_left_of_them_always_fits() {
        for size in 0..=3100 {
            let room = room([size, 0]);
            let unasked = room.unasked(room.next_shareable(3200));
            assert!(unasked.map(|it| it.1).sum::<u32>() <= room.left, "beside {size}");
        }
    }

    #[test]
    fn they_grow_again_but_not_before_a_new_leader_knows_every_size() {
        assert_eq!(room([0, 0]).next_shareable(100), 3200);
        assert_eq!(Room { are_sizes_known: false, ..room([0, 0]) }.next_shareable(100), 100);
    }
}
