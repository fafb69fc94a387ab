//! A volume that nobody uses, and that takes up nearly all the space, as in a cluster that is full.

use ballast_map::{CHUNK_SIZE, GroupId, NodeId};
use ballast_store::{Segment, Store};

use super::mix::{Mix, segments_per_chunk};
use crate::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use crate::world::{Cluster, Dice, gateway, seconds};

pub const NAME: &str = "padding";

pub fn fill(cluster: &mut Cluster, mix: &Mix, dice: &mut Dice) {
    // Each of its chunks takes one segment.
    let capacity = cluster.node(NodeId(0)).expect("it is up").store().capacity_segments();
    let chunks = u64::from(capacity * cluster.spec.nodes) * 2 / 5;
    cluster.create_volume(NAME, chunks * CHUNK_SIZE, false);
    let connection = cluster.open(gateway(0), NAME);
    for chunk in 0..chunks {
        cluster.perform(
            connection,
            Intent::Write,
            chunk * CHUNK_SECTORS..chunk * CHUNK_SECTORS + BLOCK_SECTORS,
        );
    }
    let room = dice.among(1..=8 * u64::from(segments_per_chunk(mix.window)));
    cluster.perform(connection, Intent::Zero, 0..room * CHUNK_SECTORS);
    cluster.hang_up(connection);
    cluster.run_for(seconds(1));
    while cluster.step(cluster.now()).is_some() {}
}

pub fn is_present(cluster: &Cluster) -> bool {
    cluster.ledger.volume(NAME).is_some() && !cluster.ledger.is_deleted(NAME)
}

/// A disk has no room for an entry, which may take two segments, or one that was damaged has none
/// that repair may use.
pub fn is_overflowing(cluster: &Cluster) -> bool {
    cluster.nodes().any(|id| {
        cluster.node(id).map(|node| node.store()).is_some_and(|store| {
            let kept =
                if cluster.ledger.is_excused(id) { store.capacity_segments() / 64 } else { 1 };
            store.free_segments() <= kept
        })
    })
}

/// What the primaries hold of some node's own groups is more than repair may put on its disk.
pub fn is_outgrown(cluster: &Cluster) -> bool {
    let store = |id| Some(cluster.node(id)?.store());
    cluster.nodes().any(|id| {
        let own = cluster.map().all_groups().filter(|(_, group)| group.home.contains(&id));
        let sizes = own.filter_map(|(id, group)| Some(size_of_copy(store(group.primary())?, id)));
        let (chunks, segments) = sizes.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let capacity = store(id).map_or(u32::MAX, Store::capacity_segments);
        chunks.max(segments) >= (capacity - capacity / 64) as usize
    })
}

/// In chunks, and in stored segments.
fn size_of_copy(store: &Store, group: GroupId) -> (usize, usize) {
    let segments = store.chunks(group, None).flat_map(|(key, _)| store.segments(key));
    (store.chunks(group, None).count(), segments.filter(|it| *it == Segment::Stored).count())
}
