//! A node that is only slow comes back, so that a group can do without one that has stopped.
//!
//! A group leaves out one member, and that is the one with the oldest leave. If another then stops,
//! the group would wait for the verdict of death. So the first is told to return, whatever its health.
//! It may then have another leave, which is the younger.

use std::time::Duration;

use ballast_map::{Epoch, Group, NodeId, Time};
use ballast_wire::{Budget, Price};

use super::Health;
use crate::state::State;

/// A shorter stop is likely to be over before the other node could be back. On a host that is held out
/// for stopping often, so is one that is shorter than the second.
const WORTH_IT: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(200));
/// How long a node has to come back.
const PATIENCE: Duration = Duration::from_millis(500);

/// The leave that a node is to return from, and until when it may try.
#[derive(Clone, Copy)]
pub struct Recall {
    left: Epoch,
    until: Time,
    /// The node whose place it is to take.
    stopped: Option<NodeId>,
}

impl Recall {
    pub fn of(now: Time, state: &State, node: NodeId) -> Option<Self> {
        Some(Self { left: state.map.leaves.left(node)?, until: now + PATIENCE, stopped: None })
    }

    /// A group that has been pinned promotes the node only after its leave has ended.
    pub fn stands(self, now: Time, state: &State, node: NodeId) -> bool {
        let map = &state.map;
        let awaits_it = |group: &Group| {
            group.learner(node).is_some_and(|it| it.wanted)
                && self.stopped.is_some_and(|it| group.acting.contains(&it))
        };
        let mut groups = map.groups_of(node).iter().filter_map(|id| map.group(*id));
        now < self.until
            && map.leaves.left(node).map_or_else(|| groups.any(awaits_it), |it| it == self.left)
    }
}

#[derive(Default)]
pub struct Recalls(Budget);

impl Health {
    /// `stopped` may have a leave, and yet act in groups whose primaries have named it.
    pub(super) fn give_way(&mut self, now: Time, state: &State, stopped: NodeId) {
        let map = &state.map;
        let least = if self.holds.has(stopped) { WORTH_IT.1 } else { WORTH_IT.0 };
        let silence = self
            .stops
            .silence(now, stopped)
            .filter(|_| map.is_lagging(stopped) && map.is_alive(stopped));
        let Some(waited) = silence.filter(|it| *it >= least) else { return };
        let groups = map.groups_of(stopped).iter().filter_map(|id| map.group(*id));
        let stuck = groups.filter(|it| it.acting[1..] == [stopped]);
        let named = stuck.filter(|it| self.stops.has_named(it.primary(), stopped));
        let absent = named.flat_map(|it| it.home.iter().filter(|node| !it.acting.contains(node)));
        for node in Vec::from_iter(absent.copied().filter(|it| map.is_alive(*it))) {
            let cost = super::stops::cost_of(state, &[node]);
            let price = Price { cost, savings: super::stops::savings(cost, waited) };
            if map.is_lagging(node)
                && self.stops.silence(now, node).is_none()
                && let Some(record) = self.records.get_mut(&node)
                && !record.recall.is_some_and(|it| it.stands(now, state, node))
                && self.recalls.0.take(now, price)
            {
                record.recall =
                    Recall::of(now, state, node).map(|it| Recall { stopped: Some(stopped), ..it });
                self.note_change(now, state, node);
            }
        }
    }
}
