//! An epilogue in which one node has the only good copy of some blocks, while data moves.
//!
//! Other faults damage one node at a time, so that a repair always has a second source, or all nodes,
//! so that any loss is excused. Here nothing harms that one copy, and so no block may be lost.

use std::ops::Range;

use ballast_map::{BLOCK_SIZE, CHUNK_SIZE, ChunkKey, NodeId};
use ballast_monitor::admin::{NewVolume, NodeOrder, Order, Request, Setting};
use ballast_store::testing::areas;

use super::heal::{come_to_rest, insist, revive, scrub_undisturbed, wait};
use crate::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent, fill};
use crate::world::{Cluster, Connection, Dice, DiskFault, gateway, millis, name_of, seconds};

const VOLUME: &str = "last-copy";
const CHUNKS: u64 = 3;
/// So many blocks of each chunk rot. The next is written meanwhile, which moves the chunk's version.
const BLOCKS: u64 = 4;

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Order(NodeOrder),
    Lag(bool),
    Kill,
    Start,
    ReadErrors,
    Cure,
    Scrub,
    Read,
    Write,
}

const MISHAPS: [(Mishap, u64); 13] = [
    (Mishap::Order(NodeOrder::Drain), 4),
    (Mishap::Order(NodeOrder::Undrain), 1),
    (Mishap::Order(NodeOrder::Sideline), 3),
    (Mishap::Order(NodeOrder::Readmit), 1),
    (Mishap::Lag(true), 2),
    (Mishap::Lag(false), 1),
    (Mishap::Kill, 4),
    (Mishap::Start, 4),
    (Mishap::ReadErrors, 2),
    (Mishap::Cure, 2),
    (Mishap::Scrub, 1),
    (Mishap::Read, 1),
    (Mishap::Write, 4),
];

struct Play<'a> {
    cluster: &'a mut Cluster,
    dice: Dice,
    guest: Connection,
    nodes: Vec<NodeId>,
    /// The node whose disk is spared.
    keeper: NodeId,
}

/// Every block ends up readable, on three copies.
pub(super) fn outlive_rot(cluster: &mut Cluster, mut dice: Dice) {
    cluster.note(format_args!("one node has the only good copy of some blocks"));
    let rebuild_after = dice.pick(&[millis(100), seconds(1), seconds(300)]);
    insist(cluster, Request::Order(Order::Set(Setting::RebuildAfter(rebuild_after))));
    create_volume(cluster);
    let guest = cluster.open(gateway(0), VOLUME);
    let nodes = cluster.map().nodes.keys().copied().collect();
    let keeper = dice.pick(&home_of(cluster, 0));
    let mut play = Play { cluster, dice, guest, nodes, keeper };
    play.write_and_rot();
    play.meddle();
    play.check();
}

/// While links are still held up, the nodes' receipts may not arrive in time. The volume must be made anyway.
fn create_volume(cluster: &mut Cluster) {
    let new = NewVolume { name: VOLUME.into(), size: CHUNKS * CHUNK_SIZE, shared: false };
    if let Err(error) = cluster.ask(Request::Order(Order::CreateVolumes(vec![new]))) {
        let is_held_up = cluster.ledger.links_clear_at(|_| true) > cluster.now();
        assert!(is_held_up && error.to_string().contains("has been carried out"), "{error}");
    }
}

fn blocks() -> impl Iterator<Item = Range<u64>> {
    (0..CHUNKS).flat_map(|chunk| (0..BLOCKS).map(move |at| block(chunk, at)))
}

fn block(chunk: u64, at: u64) -> Range<u64> {
    let first = chunk * CHUNK_SECTORS + at * BLOCK_SECTORS;
    first..first + BLOCK_SECTORS
}

fn home_of(cluster: &Cluster, sector: u64) -> Vec<NodeId> {
    let volume = cluster.ledger.volume(VOLUME).expect("it is open");
    let key = ChunkKey::at(volume, sector / BLOCK_SECTORS * BLOCK_SIZE as u64);
    cluster.map().groups[cluster.map().group_of(key).0 as usize].home.to_vec()
}

impl Play<'_> {
    fn write_and_rot(&mut self) {
        let cluster = &mut *self.cluster;
        let mut write = |sectors| cluster.perform(self.guest, Intent::Write, sectors).stamp();
        let written: Vec<_> = blocks().map(|sectors| (write(sectors.clone()), sectors)).collect();
        // The data must have left the journal.
        cluster.run_for(seconds(2));
        come_to_rest(cluster);
        cluster.ledger.may_have_lost_blocks = true;
        let data = areas(cluster.spec.disk_bytes, &cluster.spec.store).data;
        for (stamp, sectors) in written {
            let home = home_of(cluster, sectors.start);
            let bytes = fill(stamp.expect("it is a write"), sectors);
            let victims =
                home.iter().filter(|it| home.contains(&self.keeper) && **it != self.keeper);
            for &node in victims {
                let disk = &mut cluster.disk_mut(node).contents;
                for offset in disk.find(&bytes).into_iter().filter(|offset| *offset >= data) {
                    disk.flip_bit(offset, 1000);
                }
            }
        }
    }

    /// It takes less than the time for which a disk that fails to read a block is asked again.
    fn meddle(&mut self) {
        let others = self.nodes.iter().copied().filter(|node| *node != self.keeper);
        let mut to_blank = self.dice.pick_from(others).filter(|_| self.dice.chance(0.5));
        for _ in 0..self.dice.among(2..=12) {
            let anyone = self.dice.pick(&self.nodes);
            let node = self.dice.pick(&[self.keeper, anyone]);
            let mishap = self.dice.weighted(&MISHAPS).expect("they have weights");
            self.inflict(mishap, node);
            // At once, or it might by then have been given the one good copy.
            if let Some(node) = to_blank.take() {
                self.cluster.replace_disk(node, None);
                self.cluster.start(node);
            }
            self.cluster.run_for(self.dice.any_scale(millis(2), seconds(2)));
        }
    }

    fn inflict(&mut self, mishap: Mishap, node: NodeId) {
        let (cluster, chunk) = (&mut *self.cluster, self.dice.among(0..=CHUNKS - 1));
        match mishap {
            Mishap::Order(order) => {
                _ = cluster.ask(Request::Order(Order::Node { name: name_of(node), order }));
            }
            Mishap::Lag(is_lagging) => cluster.order_lag(node, is_lagging),
            Mishap::Kill => cluster.kill(node),
            Mishap::Start => cluster.start(node),
            Mishap::ReadErrors => {
                let reads = self.dice.pick(&[0.2, 0.5, 1.0]);
                cluster.tamper(node);
                cluster.afflict(node, Some(DiskFault::Errors { reads, writes: 0.0 }));
            }
            Mishap::Cure => cluster.afflict(node, None),
            Mishap::Scrub => _ = cluster.ask(Request::Order(Order::Scrub)),
            Mishap::Read | Mishap::Write if !cluster.has_room(self.guest) => {}
            Mishap::Read => _ = cluster.submit(self.guest, Intent::Read, block(chunk, 0)),
            Mishap::Write => _ = cluster.submit(self.guest, Intent::Write, block(chunk, BLOCKS)),
        }
    }

    fn check(&mut self) {
        let cluster = &mut *self.cluster;
        cluster.note(format_args!("the faults end"));
        revive(cluster);
        wait(cluster, "a request is left waiting", |cluster| cluster.waiting().next().is_none());
        come_to_rest(cluster);
        // This finds the rot that nothing has met yet.
        scrub_undisturbed(cluster);
        wait(cluster, "a block is still called lost", |cluster| !cluster.has_lost_blocks());
        cluster.hang_up(self.guest);
        let guest = cluster.open(gateway(0), VOLUME);
        for sectors in blocks() {
            let read = cluster.perform(guest, Intent::Read, sectors);
            assert!(read.done().is_some(), "the last good copy has been lost: {read}");
        }
        cluster.check_replicas();
        cluster.history.check();
    }
}
