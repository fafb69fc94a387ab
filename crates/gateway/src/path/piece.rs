//! One request to one group: a part of a guest's command, and where it has been sent.

use std::ops::Range;
use std::sync::Arc;

use arrayvec::ArrayVec;
use ballast_map::{COPIES, ChunkKey, Epoch, Group, Map, NodeId, Time};
use ballast_wire::client::{Action, Read, Write};
use ballast_wire::layers::{Level, View};
use ballast_wire::{Checksum, share};

use super::divide;
use super::read::Salvage;
use crate::access::trail::Trail;
use crate::share::credit::Debit;
use crate::share::window::Room;
use crate::slot::{JobSlot, VolumeSlot};

pub struct Piece {
    pub job: JobSlot,
    pub volume: VolumeSlot,
    pub key: ChunkKey,
    /// In bytes of the volume.
    pub range: Range<u64>,
    pub work: Work,
    /// Its command [wants a fence](super::job::Job::must_fence), and it has had none.
    pub must_fence: bool,
    /// Its command's.
    pub trail: Option<Arc<dyn Trail>>,
    /// Nothing if the volume had only its bottom layer when the piece was launched.
    pub path: Option<Path>,
    /// The volume's view has changed since then.
    pub is_older: bool,
    /// Of the volume's grant at that time.
    pub revision: u64,
    /// Whether it is part of a command that may be held back.
    pub is_excess: bool,
    /// What it holds of its volume's credit.
    pub debit: Option<Debit>,
    /// And of its window.
    pub room: Room,
    /// The nodes that were sent it in `interval`, and when, the latest last.
    pub asked: ArrayVec<(NodeId, Time), COPIES>,
    pub interval: Epoch,
    /// How often it was sent in `interval`.
    pub tries: u8,
    /// When a timer will look at it. Timers set for other times are out of date.
    pub alarm: Option<Alarm>,
    /// When it had its first try.
    pub launched: Time,
    pub first_asked: NodeId,
    /// A map has shown its group to take no writes while it waited.
    pub has_seen_stall: bool,
    pub first_epoch: Epoch,
    pub latest_epoch: Epoch,
}

pub enum Work {
    Read {
        sums_only: bool,
        salvage: Option<Box<Salvage>>,
    },
    /// A read that must first shut an ended gateway's writes out of its group.
    Fence {
        sums_only: bool,
    },
    Write(Write),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Alarm {
    Hedge(Time),
    Watch(Time),
    Retry(Time),
}

impl Piece {
    pub fn new(
        job: JobSlot,
        volume: VolumeSlot,
        key: ChunkKey,
        range: Range<u64>,
        work: Work,
    ) -> Self {
        Self {
            job,
            volume,
            key,
            range,
            work,
            must_fence: false,
            trail: None,
            path: None,
            is_older: false,
            revision: 0,
            is_excess: false,
            debit: None,
            room: Room::default(),
            asked: ArrayVec::new(),
            interval: Epoch(0),
            tries: 0,
            alarm: None,
            launched: Time(0),
            first_asked: NodeId(0),
            has_seen_stall: false,
            first_epoch: Epoch(0),
            latest_epoch: Epoch(0),
        }
    }

    /// Makes it ready to be launched as a new request.
    pub fn begin_again(&mut self) {
        (self.interval, self.alarm) = (Epoch(0), None);
        if let Work::Read { salvage, .. } = &mut self.work {
            *salvage = None;
        }
    }

    pub fn is_read(&self) -> bool {
        matches!(self.work, Work::Read { .. })
    }

    /// Whether it is the read that comes before a clone's trim.
    pub fn precedes_trim(&self) -> bool {
        self.path.as_ref().is_some_and(|path| matches!(path.then.as_deref(), Some(Write::Zero(_))))
    }

    /// What it costs a disk.
    pub fn cost(&self) -> u32 {
        match &self.work {
            Work::Write(write) => write.cost(),
            Work::Read { sums_only: false, .. } => {
                share::cost(divide::span_of(&self.range).count.into())
            }
            Work::Read { .. } | Work::Fence { .. } => share::cost(1),
        }
    }

    pub fn group<'a>(&self, map: &'a Map) -> &'a Group {
        map.group(map.group_of(self.key)).expect("volumes attach once there are groups")
    }

    /// The node that has the latest try, and since when.
    pub fn latest(&self) -> (NodeId, Time) {
        *self.asked.last().expect("a piece is sent as it is launched")
    }

    /// Whether `map` has brought news that the latest try will not be answered.
    pub fn is_overtaken(&self, map: &Map) -> bool {
        self.interval != self.group(map).interval
    }

    pub fn sent_to(&self, node: NodeId) -> Option<Time> {
        self.asked.iter().find(|(asked, _)| *asked == node).map(|(_, sent)| *sent)
    }

    pub fn action(&self, (settled, since): (u64, u64), confirm: bool, fence: Epoch) -> Action {
        match &self.work {
            &Work::Read { sums_only, .. } => {
                Action::Read(Read { span: divide::span_of(&self.range), sums_only, confirm, fence })
            }
            Work::Fence { .. } => Action::Write { settled, since, write: Write::Fence },
            Work::Write(write) => Action::Write { settled, since, write: write.clone() },
        }
    }
}

/// Where in a view a piece is.
pub struct Path {
    pub view: Arc<View>,
    pub depth: usize,
    /// A partial write to a clone, for which this read finds the rest of the block, or a trim, for
    /// which it finds whether there is anything to hide.
    pub then: Option<Box<Write>>,
    /// For a block status, the checksums that the levels above have given. The rest are holes.
    pub found: Vec<Checksum>,
}

impl Path {
    pub fn new(view: Arc<View>, depth: usize) -> Self {
        Self { view, depth, then: None, found: Vec::new() }
    }

    pub fn level(&self) -> &Level {
        &self.view.levels[self.depth]
    }

    pub fn is_in_ancestor(&self) -> bool {
        self.depth > 0
    }

    pub fn has_more(&self) -> bool {
        self.depth + 1 < self.view.levels.len()
    }
}
