//! The store, driven as a node with no replicas would drive it.

use std::collections::VecDeque;

use ballast_map::{ChunkKey, ClusterId, DiskId, Epoch, GroupId, NodeId, VolumeId};
use ballast_store::device::Device;
use ballast_store::{Config, Label, Store, Ticket};
use ballast_wire::{CopyState, Entry, Op, Position, Requests};

const GROUP_BITS: u8 = 7;
/// That of a group that has been at work for long, since longer numbers take more room.
const START: Position = Position { interval: Epoch(1000), sequence: 1 << 30 };

/// Chunks are numbered across volumes of 256 GiB.
pub fn key(chunk: u32) -> ChunkKey {
    ChunkKey::new(VolumeId((chunk >> 16).into()), chunk & 0xffff)
}

pub struct Driver {
    pub store: Store,
    config: Config,
    tail: VecDeque<(Ticket, GroupId, u64)>,
}

impl Driver {
    pub fn format(disk: &mut dyn Device, config: Config) -> Self {
        let label = Label { cluster: ClusterId(1), node: NodeId(1), disk: DiskId(1) };
        Store::format(disk, label, &config).expect("it formats");
        let mut store = Store::open(disk, &config).expect("it opens");
        store.reset(GroupId(0), CopyState::Complete, START, Requests::default());
        store.split(GROUP_BITS);
        Self { store, config, tail: VecDeque::new() }
    }

    /// Commits whatever was in the tails.
    pub fn open(disk: &mut dyn Device, config: Config) -> Self {
        let mut store = Store::open(disk, &config).expect("it opens");
        assert!(!store.was_damaged());
        store.groups().collect::<Vec<_>>().into_iter().for_each(|it| store.commit(it, u64::MAX));
        Self { store, config, tail: VecDeque::new() }
    }

    pub fn outstanding(&self) -> usize {
        self.tail.len()
    }

    pub fn append(&mut self, chunk: u32, op: Op) {
        let key = key(chunk);
        let group = key.group(GROUP_BITS);
        let log = self.store.log(group).expect("every group has a log");
        let position = Position { sequence: log.last().sequence + 1, ..START };
        let earlier = log.tail.iter().rfind(|entry| entry.key == key);
        let previous = earlier.map_or_else(|| self.store.version(key), |entry| entry.position);
        let entry = Entry { position, request: None, key, previous, op };
        let ticket = self.store.append(group, entry).expect("the data fits");
        self.tail.push_back((ticket, group, position.sequence));
    }

    /// Whether the oldest write has become durable. If so it is now committed.
    pub fn poll_write(&mut self) -> bool {
        let done = self.tail.pop_front_if(|(ticket, ..)| *ticket <= self.store.durable());
        done.map(|(_, group, sequence)| self.store.commit(group, sequence)).is_some()
    }

    pub fn recover(&mut self, disk: &mut dyn Device) {
        *self = Self::open(disk, self.config.clone());
    }
}
