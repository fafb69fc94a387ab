//! An acting member's disk holds every acknowledged write, even if the power fails right now.
//!
//! A copy of the disk loses its power and is recovered, and its blocks are compared with what the
//! guests were told. That trusts nothing that the node keeps in memory, and no position or version.

use ballast_cast::Cast;
use ballast_history::Stamp;
use ballast_map::{BLOCK_SIZE, CHUNK_BLOCKS, ChunkKey, LayerSet, NodeId, Span, Time};
use ballast_store::device::IoOp;
use ballast_store::testing::{SimDisk, areas};
use ballast_store::{OpenError, ReadId, Store, Want};
use ballast_wire::{Blocks, Checksum, CopyState, Op};

use super::sector::{self, BLOCK_SECTORS};
use super::{Intent, Request, copies, volume_of};
use crate::world::{Cluster, Image};

/// The no-op that begins an interval is taken however full the tails are.
const ROOM_FOR_NO_OPS: usize = 128 << 10;

/// Beyond their limit, tails would make the store faulty at its next checkpoint.
pub(crate) fn tails(node: NodeId, store: &Store) {
    let (held, limit) = (store.tail_bytes(), store.tail_limit());
    assert!(held <= limit + ROOM_FOR_NO_OPS, "node {node} has {held} bytes of tails, for {limit}");
}

/// A store, recovered from a copy of a node's disk.
pub(super) struct RecoveredStore {
    pub store: Store,
    disk: SimDisk,
    /// Where tenants' blocks begin.
    data: u64,
    /// Whether the last read began at one of those that a fault has touched.
    met_harm: bool,
}

impl RecoveredStore {
    pub fn of(cluster: &mut Cluster, node: NodeId) -> Self {
        Self::try_of(cluster, node)
            .unwrap_or_else(|error| panic!("node {node} cannot recover: {error}"))
    }

    pub fn try_of(cluster: &mut Cluster, node: NodeId) -> Result<Self, OpenError> {
        let Image::Node(mut disk) = cluster.image(node) else { unreachable!("it is a node") };
        disk.forget_mishap();
        let data = areas(cluster.spec.disk_bytes, &cluster.spec.store).data;
        Ok(Self {
            store: Store::open(&mut disk, &cluster.spec.store)?,
            disk,
            data,
            met_harm: false,
        })
    }

    /// Whether the block's checksum stands over other bytes, though no fault touched them.
    fn hides_damage(&mut self, key: ChunkKey, block: u16) -> bool {
        let span = Span::block(block);
        !self.read(key, span, Want::Sums).is_damaged()
            && self.read(key, span, Want::Verified).is_damaged()
            && !self.met_harm
    }

    /// Applied blocks only.
    pub fn read(&mut self, key: ChunkKey, span: Span, want: Want) -> Blocks {
        self.store.read(ReadId(0), key, span, want);
        self.met_harm = false;
        loop {
            if let Some((_, blocks)) = self.store.poll_read() {
                return blocks;
            }
            let io = self.store.poll_io().expect("a read that is not done has work to do");
            if let IoOp::Read { offset, .. } = io.op {
                self.met_harm |= offset >= self.data && self.disk.was_harmed(offset);
            }
            let id = io.id;
            self.disk.submit(io);
            self.store.handle_io(id, self.disk.complete(id));
        }
    }

    /// One layer's block once the whole tail is applied.
    fn latest_in_layer(&mut self, key: ChunkKey, block: u16) -> Blocks {
        let span = Span::block(block);
        let log = self.store.log(key.group(self.store.group_bits()));
        let last = log.and_then(|log| log.tail.iter().rfind(|entry| entry.touches(key, span)));
        match last.map(|entry| &entry.op) {
            Some(Op::Write(blocks)) if blocks.data.is_empty() => {
                Blocks::filled(span, Checksum::DAMAGED)
            }
            Some(Op::Write(blocks)) => blocks.slice(span),
            Some(Op::Mask(_)) => Blocks::filled(span, Checksum::ZEROED),
            Some(_) => Blocks::filled(span, Checksum::HOLE),
            None => self.read(key, span, Want::Data),
        }
    }

    /// The stamps that `layers` then show in the block, or nothing if it is damaged.
    fn latest(&mut self, key: ChunkKey, layers: &LayerSet, block: u16) -> Option<Vec<Stamp>> {
        let tail = self
            .store
            .log(key.group(self.store.group_bits()))
            .into_iter()
            .flat_map(|log| &log.tail);
        let keys = self.store.layers(key).map(|it| it.key).chain(tail.map(|entry| entry.key));
        let numbers = std::collections::BTreeSet::from_iter(
            keys.map(|it| it.layer).filter(|it| layers.contains(*it)),
        );
        let mut found =
            numbers.into_iter().rev().map(|it| self.latest_in_layer(key.in_layer(it), block));
        let blocks = found.find(|blocks| blocks.sums[0] != Checksum::HOLE).unwrap_or_default();
        if blocks.is_damaged() {
            return None;
        }
        let found = blocks.iter().find(|(at, sum, _)| *at == block && sum.has_bytes());
        let bytes = found.map_or(&[0; BLOCK_SIZE][..], |(.., bytes)| bytes);
        let first = key.offset_of(block) / BLOCK_SIZE as u64 * BLOCK_SECTORS;
        Some(sector::stamps(first, bytes).collect())
    }
}

impl Cluster {
    /// The writes to each block. Those from before a move are in the volume's parent until it is flat, as a clone's are.
    fn own_writes(&self) -> impl Iterator<Item = ((&str, u64), Vec<&Request>)> {
        self.history.by_block(Intent::Write).into_iter().filter_map(|((volume, block), mut all)| {
            let since = self.ledger.moved.get(volume_of(volume)).copied().unwrap_or_default();
            all.retain(|request| request.start >= since);
            (!all.is_empty()).then_some(((volume, block), all))
        })
    }

    /// Checks one node's disk.
    pub fn audit(&mut self, node: NodeId) {
        if self.ledger.is_excused(node) {
            return self.audit_damaged(node);
        }
        let mut autopsy = RecoveredStore::of(self, node);
        assert!(!autopsy.store.was_damaged(), "a power cut damaged node {node}");
        copies::check_store(self, node, &autopsy.store);
        for ((volume, block), requests) in self.own_writes() {
            let name = volume_of(volume);
            let is_present = *self.history.genealogy.life_of(name) == *volume
                && !self.ledger.rolling_back.contains(name);
            let Some(id) = self.ledger.volume(name).filter(|_| is_present) else { continue };
            let layers = match self.ledger.stacks.get(&id) {
                Some(_) if self.ledger.deleting.contains(name) => continue,
                Some(layers) => layers.clone(),
                // A restore forgets a volume that was both made and deleted after its backup.
                None if self.ledger.has_been_restored && self.ledger.deleting.contains(name) => {
                    continue;
                }
                None => LayerSet::up_to(0),
            };
            let key = ChunkKey::at(id, block * BLOCK_SIZE as u64);
            if !copies::members(self, key).any(|member| member == node) {
                continue;
            }
            let place = format_args!("block {block} of {volume} on node {node}");
            let Some(stamps) =
                autopsy.latest(key, &layers, (block % u64::from(CHUNK_BLOCKS)).exact::<u16>())
            else {
                let is_excused = self.ledger.may_have_lost_blocks;
                assert!(is_excused, "an acting member has a damaged block: {place}");
                continue;
            };
            for (stamp, sector) in stamps.into_iter().zip(block * BLOCK_SECTORS..) {
                if let Some(lost) = overwritten(&requests, sector, stamp) {
                    panic!(
                        "an acting member lacks acknowledged data: {place} has #{}, not {lost}",
                        stamp.0
                    );
                }
            }
        }
    }

    /// A disk that was tampered with may be behind, and may have lost the blocks that the faults
    /// touched. But a copy that it calls complete has lost no others.
    fn audit_damaged(&mut self, node: NodeId) {
        let Ok(mut autopsy) = RecoveredStore::try_of(self, node) else { return };
        for ((volume, block), _) in self.own_writes() {
            let Some(id) = self.ledger.volume(volume) else { continue };
            let key = ChunkKey::at(id, block * BLOCK_SIZE as u64);
            let log = autopsy.store.log(key.group(autopsy.store.group_bits()));
            let is_complete = log.is_some_and(|log| log.state == CopyState::Complete);
            // A block that a catch-up could get from nobody has its checksum alone, and the log says so.
            let at = (block % u64::from(CHUNK_BLOCKS)).exact::<u16>();
            // A round ends by overwriting what was lost, and the disk may have that only in its tail.
            let is_overwritten =
                log.is_some_and(|log| log.tail.iter().any(|it| it.touches(key, Span::block(at))));
            let owns_up = (self.ledger.may_have_lost_blocks || is_overwritten)
                && self.ledger.asked_for.contains(&(node.into(), key, at))
                && log.is_some_and(|log| log.has_damage);
            if is_complete && !owns_up && !self.map().deleted.contains(id) {
                assert!(
                    !autopsy.hides_damage(key, at),
                    "a complete copy hides damage: block {block} of {volume} on node {node}"
                );
            }
        }
    }
}

/// An acknowledged write that began after every write that could have left `stamp` had ended.
fn overwritten<'a>(requests: &[&'a Request], sector: u64, stamp: Stamp) -> Option<&'a Request> {
    let writes = requests.iter().filter(|it| it.stamp().is_some() && it.sectors.contains(&sector));
    let sources = writes.clone().filter(|it| it.stamp() == Some(stamp));
    let ended = sources.map(|it| it.answer.map_or(Time::NEVER, |(end, _)| end)).max();
    writes.copied().find(|it| it.done().is_some() && Some(it.start) > ended)
}
