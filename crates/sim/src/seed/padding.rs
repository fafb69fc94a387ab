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

pub fn is_overflowing(cluster: &Cluster) -> bool {
    cluster.nodes().filter_map(|id| cluster.node(id)).any(|node| node.store().free_chunks() == 0)
}
