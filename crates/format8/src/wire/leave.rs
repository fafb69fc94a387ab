//! Asking the monitors to open and to close a node's [leave](crate::map::Leaves).
//!
//! Each request names a life of the node and a map. It lapses when that life ends, or when a later map
//! has another fact about the node, so one that is late or repeated does nothing.

use serde::{Deserialize, Serialize};

use crate::map::{Epoch, GroupId, Incarnation, Map, NodeId};

/// Groups are to go on without the node. If it is on leave already, they stop waiting for its return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leave {
    /// The node's life.
    pub incarnation: Incarnation,
    /// The epoch of the map under which the roll was called.
    pub seen: Epoch,
}

/// The node keeps up again. Every group that it is out of has consented to have it back, but for some.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Back {
    /// The node's life.
    pub incarnation: Incarnation,
    /// The epoch of its map. Each consent is of the interval that its group has there.
    pub seen: Epoch,
    /// The groups that have not consented. They take the node back one by one, as any learner.
    pub except: Vec<GroupId>,
}

impl Leave {
    /// Whether it still counts in `map`.
    pub fn stands(&self, map: &Map, node: NodeId) -> bool {
        map.settings.isolation && is_current(map, node, self.incarnation, self.seen)
    }
}

impl Back {
    /// Whether it still counts in `map`.
    pub fn stands(&self, map: &Map, node: NodeId) -> bool {
        map.is_lagging(node) && is_current(map, node, self.incarnation, self.seen)
    }
}

fn is_current(map: &Map, node: NodeId, incarnation: Incarnation, seen: Epoch) -> bool {
    map.nodes.get(&node).is_some_and(|info| info.incarnation == incarnation)
        && (map.leaves.touched(node)..=map.epoch).contains(&seen)
}
