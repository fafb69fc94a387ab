//! A volume that nobody uses, and that takes up nearly all the slots, as in a cluster that is full.

use ballast_map::CHUNK_SIZE;

use super::mix::SLOTS;
use crate::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use crate::world::{Cluster, Dice, gateway, seconds};

pub const NAME: &str = "padding";

pub fn fill(cluster: &mut Cluster, dice: &mut Dice) {
    let chunks = u64::from(SLOTS * cluster.spec.nodes) * 2 / 5;
    cluster.create_volume(NAME, chunks * CHUNK_SIZE, false);
    let connection = cluster.open(gateway(0), NAME);
    for chunk in 0..chunks {
        cluster.perform(
            connection,
            Intent::Write,
            chunk * CHUNK_SECTORS..chunk * CHUNK_SECTORS + BLOCK_SECTORS,
        );
    }
    cluster.perform(connection, Intent::Zero, 0..dice.among(1..=8) * CHUNK_SECTORS);
    cluster.hang_up(connection);
    cluster.run_for(seconds(1));
    while cluster.step(cluster.now()).is_some() {}
}

pub fn is_present(cluster: &Cluster) -> bool {
    cluster.ledger.volume(NAME).is_some() && !cluster.ledger.is_deleted(NAME)
}

/// A disk has no slot at all, or one that was damaged has none that repair may use.
pub fn is_overflowing(cluster: &Cluster) -> bool {
    cluster.nodes().any(|id| {
        let free = cluster.node(id).map(|node| node.store().free_chunks());
        free.is_some_and(|free| free <= u32::from(cluster.ledger.is_excused(id)))
    })
}
