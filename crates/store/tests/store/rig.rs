//! A store and its disk, with what every test needs to drive them.

use std::sync::LazyLock;

use ballast_map::{
    BLOCK_SIZE, ChunkKey, ClusterId, DiskId, Epoch, GroupId, NodeId, Span, VolumeId,
};
use ballast_store::device::{IoId, MIN_SECTOR_SIZE};
use ballast_store::testing::{SimDisk, end_in_own_crc};
use ballast_store::{Config, Label, ReadId, Store, Ticket, Want};
use ballast_wire::{Blocks, ChecksumKey, CopyState, Entry, Op, Position, Requests};

pub const LABEL: Label = Label { cluster: ClusterId(7), node: NodeId(3), disk: DiskId(11) };
pub static SECRET: LazyLock<ChecksumKey> = LazyLock::new(|| ChecksumKey::derive(b"a test"));
pub const DISK_SIZE: u64 = 36 << 20;
pub const GROUP: GroupId = GroupId(0);
pub const KEY: ChunkKey = ChunkKey { volume: VolumeId(1), index: 0, layer: 0 };

/// Bytes that tell which `tag` and which block they were made for. Every such block has the same CRC.
pub fn blocks(key: ChunkKey, span: Span, tag: u64) -> Blocks {
    let words = span.blocks().map(|block| (tag << 16 | u64::from(block)).to_le_bytes());
    let data: Vec<_> = words.map(|word| word.repeat(BLOCK_SIZE / word.len())).collect();
    let mut data = data.concat();
    data.chunks_mut(MIN_SECTOR_SIZE).for_each(end_in_own_crc);
    Blocks::checksummed(&SECRET, key, span.first, data.into())
}

pub struct Rig {
    pub store: Store,
    pub disk: SimDisk,
    pub config: Config,
}

impl Rig {
    pub fn format(size: u64, config: Config) -> Self {
        Self::on(SimDisk::new(size), config)
    }

    /// Formats the disk.
    pub fn on(mut disk: SimDisk, config: Config) -> Self {
        Store::format(&mut disk, LABEL, &config).unwrap();
        Self::open(disk, config)
    }

    /// With one group, which has every chunk.
    pub fn tiny() -> Self {
        Self::format(DISK_SIZE, Config::tiny()).with_group()
    }

    pub fn with_group(mut self) -> Self {
        self.store.reset(GROUP, CopyState::Complete, Position::ZERO, Requests::default());
        self.settle();
        self
    }

    pub fn open(mut disk: SimDisk, config: Config) -> Self {
        let mut rig = Self { store: Store::open(&mut disk, &config).unwrap(), disk, config };
        if *rig.store.checksum_key() != *SECRET {
            rig.store.adopt_checksum_key(*SECRET).unwrap();
            rig.settle();
        }
        rig
    }

    /// What would come back if the power were cut now.
    pub fn after_power_cut(&self, seed: u64) -> Self {
        let mut disk = self.disk.clone();
        disk.power_cut(seed);
        Self::open(disk, self.config.clone())
    }

    pub fn submit(&mut self) {
        while let Some(io) = self.store.poll_io() {
            self.disk.submit(io);
        }
    }

    pub fn complete(&mut self, id: IoId) {
        let result = self.disk.complete(id);
        self.store.handle_io(id, result);
    }

    /// Runs until the store asks for nothing more.
    pub fn settle(&mut self) {
        loop {
            self.submit();
            let Some(id) = self.disk.in_flight().next() else { return };
            self.complete(id);
        }
    }

    pub fn checkpoint(&mut self) {
        self.store.checkpoint();
        self.settle();
    }

    /// Runs until all space that can be given back has been.
    pub fn reclaim(&mut self) {
        for _ in 0..2 {
            while self.store.reclaim() {
                self.settle();
            }
            self.checkpoint();
        }
    }

    pub fn next_entry(&self, group: GroupId, key: ChunkKey, op: Op) -> Entry {
        let log = self.store.log(group).unwrap();
        let position = Position { interval: Epoch(1), sequence: log.last().sequence + 1 };
        let in_tail = log.tail.iter().filter(|entry| entry.key == key);
        let previous = in_tail.fold(self.store.version(key), |at, entry| entry.version_after(at));
        Entry { position, request: None, key, previous, op }
    }

    /// Appends and commits, and does no I/O.
    pub fn apply(&mut self, key: ChunkKey, op: Op) -> Ticket {
        let group = key.group(self.store.group_bits());
        let entry = self.next_entry(group, key, op);
        let sequence = entry.position.sequence;
        let ticket = self.store.append(group, entry).unwrap();
        self.store.commit(group, sequence);
        ticket
    }

    /// Returns once the entry is durable, and its commit too.
    pub fn write(&mut self, key: ChunkKey, span: Span, tag: u64) -> Blocks {
        let blocks = blocks(key, span, tag);
        self.apply(key, Op::Write(blocks.clone()));
        self.settle();
        blocks
    }

    pub fn read(&mut self, key: ChunkKey, span: Span, want: Want) -> Blocks {
        self.store.read(ReadId(u64::MAX), key, span, want);
        self.settle();
        let results = std::iter::from_fn(|| self.store.poll_read());
        results.last().expect("the read ends").1
    }
}
