//! A repair that cannot go on holds up no other.

use ballast_map::{GroupId, NodeId};
use ballast_store::Store;
use ballast_wire::{CopyState, Position};

use crate::world::Cluster;

/// Repair leaves one segment in this many free.
const SEGMENTS_KEPT: u32 = 64;

impl Cluster {
    /// A copy that is wanted and is not complete, though nothing of its own stands in its way.
    ///
    /// For a cluster whose only faults are nodes that are down, rot and full disks.
    pub fn stopped_repair(&self) -> Option<(GroupId, NodeId)> {
        self.map().all_groups().find_map(|(id, group)| {
            let source = self.node(group.primary())?;
            let is_stopped = |learner: &NodeId| {
                self.node(*learner).is_some_and(|node| {
                    let store = node.store();
                    store.log(id).is_none_or(|log| log.state != CopyState::Complete)
                        && !node.is_stuck(id)
                        && !lacks_room(store, source.store(), id)
                })
            };
            let wanted = group.learners.iter().filter(|it| it.wanted && source.is_witness(id));
            Some((id, wanted.map(|learner| learner.node).find(is_stopped)?))
        })
    }
}

fn lacks_room(learner: &Store, source: &Store, group: GroupId) -> bool {
    learner.free_segments() <= learner.capacity_segments() / SEGMENTS_KEPT
        && source.chunks(group, None).any(|(key, _)| {
            learner.version(key) == Position::ZERO || learner.segments(key) != source.segments(key)
        })
}
