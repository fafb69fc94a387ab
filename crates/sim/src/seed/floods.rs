//! A neighbour that floods while the faults strike.
//!
//! It makes the scheduler hold requests at nodes and at its gateway. Healing then shows that none of
//! them is left waiting, and the history that holding them changed no answer.

use ballast_map::{CHUNK_SIZE, Time};

use super::Mix;
use crate::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use crate::world::{Cluster, Connection, ConnectionState, Dice, gateway};

/// About how many there are in one round.
const BURSTS: u32 = 3;
/// How much of each chunk is used.
const BLOCKS: u64 = 256;

pub(super) struct Flood {
    dice: Dice,
    mix: Mix,
    name: String,
    connection: Option<Connection>,
    /// The next block, counting through the chunks.
    cursor: u64,
    due: Time,
}

impl Flood {
    /// Makes its volume, which healing deletes.
    pub fn new(cluster: &mut Cluster, mix: &Mix, dice: Dice, round: u32) -> Self {
        let name = format!("flood-{round}");
        cluster.create_volume(&name, mix.chunks * CHUNK_SIZE, false);
        Self { dice, mix: mix.clone(), name, connection: None, cursor: 0, due: cluster.now() }
    }

    pub fn next_due(&self) -> Time {
        self.due
    }

    pub fn act(&mut self, cluster: &mut Cluster) {
        if cluster.now() < self.due {
            return;
        }
        let gap = self.mix.round / BURSTS;
        self.due = cluster.now() + self.dice.exponential(gap / 8);
        let is_live = |it: &Connection| {
            matches!(cluster.state_of(*it), ConnectionState::Opening | ConnectionState::Open)
        };
        match self.connection.filter(is_live) {
            Some(connection) if cluster.has_room(connection) => {
                self.burst(cluster, connection);
                self.due = self.due + gap;
            }
            None if cluster.is_running(gateway(0)) => {
                self.connection = Some(cluster.connect(gateway(0), &self.name));
            }
            _ => {}
        }
    }

    /// No two of its requests overlap, which keeps the history easy to decide.
    fn burst(&mut self, cluster: &mut Cluster, connection: Connection) {
        let intent = self.dice.pick(&[Intent::Write, Intent::Write, Intent::Read, Intent::Zero]);
        let blocks = self.dice.pick(&[1, 1, 8, 64]);
        self.cursor = self.cursor.next_multiple_of(blocks);
        for _ in 0..(BLOCKS * self.mix.chunks.min(2) / blocks).min(96) {
            let (chunk, block) = (self.cursor / BLOCKS % self.mix.chunks, self.cursor % BLOCKS);
            let first = chunk * CHUNK_SECTORS + block * BLOCK_SECTORS;
            cluster.submit(connection, intent, first..first + blocks * BLOCK_SECTORS);
            self.cursor += blocks;
        }
    }
}
