//! A checkpoint's third step: add the index and the logs to the image.
//!
//! An image begins with every slot. Each checkpoint then appends the slots that changed and all
//! the logs, tails included: that is how a stalled group's entries outlive the journal. When it
//! has grown long, a new image begins in the other area.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{ChunkKey, GroupId};
use ballast_wire::Blocks;
use serde::{Deserialize, Serialize};

use super::Cut;
use crate::extents::{Held, fills_a_segment, name_of};
use crate::frame::{Builder, Header, Item, Stamp, crc};
use crate::index::Chunk;
use crate::layout::{BLOCK, Extent, SLOT_PAGES, SLOT_SEGMENTS, Slot};
use crate::ops::Purpose;
use crate::record::Record;
use crate::root::ImageRoot;
use crate::state::State;
use crate::sums::{Loose, Seal};
use crate::{Core, Log, pacing};

/// A frame this long takes no more items. It is nearly four blocks, and 0.1 ms of encoding.
const FULL_BYTES: usize = 15 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub enum ImageItem {
    Slot {
        slot: Slot,
        chunk: Chunk,
        pages: [(Seal, Loose); SLOT_PAGES],
        /// Nothing while every segment is where it began.
        extents: Option<[Extent; SLOT_SEGMENTS]>,
    },
    /// A log is written as the records that would make it.
    Log(Record),
}

impl Item for ImageItem {
    fn payload(&mut self) -> Option<(ChunkKey, &mut Blocks)> {
        match self {
            Self::Slot { .. } => None,
            Self::Log(record) => record.payload(),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Image {
    pub root: ImageRoot,
    pub frames: Vec<Header>,
}

impl Image {
    pub fn stream(number: u64, salt: u64) -> u64 {
        salt ^ (number + 1)
    }

    pub fn add(&mut self, frame: Header) {
        let chained = [self.root.digest.to_le_bytes(), frame.crc().to_le_bytes()];
        self.root.digest = crc(chained.as_flattened());
        self.root.blocks += frame.blocks();
        self.frames.push(frame);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A frame, at this cost.
    Wrote(usize),
    Done,
    /// The area is full.
    Overflow,
}

#[derive(Debug)]
pub struct Writer {
    /// With only the frames that this checkpoint adds.
    pub image: Image,
    /// For a new image, the end of the slots. Otherwise only those that changed are written.
    every_slot_until: Option<Slot>,
    next_slot: Slot,
    logs: VecDeque<(GroupId, Arc<Log>)>,
    held: Held,
    /// How many records of the first log are written.
    records: usize,
}

impl Writer {
    pub(super) fn append_to(old: ImageRoot, cut: &Cut) -> Self {
        let image = Image { root: ImageRoot { latest: old.blocks, ..old }, frames: Vec::new() };
        let logs = cut.logs.iter().map(|(&group, log)| (group, log.clone())).collect();
        Self {
            image,
            every_slot_until: None,
            next_slot: Slot(0),
            logs,
            held: cut.held.clone(),
            records: 0,
        }
    }

    pub(super) fn replace(old: ImageRoot, cut: &Cut) -> Self {
        let root = ImageRoot { number: old.number + 1, ..ImageRoot::default() };
        Self { every_slot_until: Some(cut.slots), ..Self::append_to(root, cut) }
    }

    pub fn is_new_image(&self) -> bool {
        self.every_slot_until.is_some()
    }

    /// Writes one frame.
    pub fn step(&mut self, salt: u64, core: &mut Core) -> Step {
        let (mut frame, first_slot) = (Builder::default(), self.next_slot);
        while frame.bytes() < FULL_BYTES
            && let Some(mut item) = self.next_slot(core).or_else(|| self.next_record())
        {
            frame.push(&mut item);
        }
        let ImageRoot { number, blocks: position, .. } = self.image.root;
        if frame.is_empty() {
            return Step::Done;
        } else if position + frame.blocks() > core.layout.image_blocks() {
            return Step::Overflow;
        }
        let stream = Image::stream(number, salt);
        let stamp = Stamp { stream, position, life: core.journal.life(), vouched: 0 };
        let (header, parts) = frame.finish(stamp, &mut core.ops.scratch);
        let offset = (core.layout.image(number).start + position) * BLOCK;
        let least = if self.next_slot > first_slot { pacing::SLOT_FRAME_COST } else { 0 };
        let cost = pacing::cost(header.blocks() as usize).max(least);
        core.ops.write(Purpose::Checkpoint(cost), offset, parts);
        self.image.add(header);
        if self.is_new_image() {
            self.image.root.base = self.image.root.blocks;
        }
        Step::Wrote(cost)
    }

    fn next_slot(&mut self, core: &mut Core) -> Option<ImageItem> {
        // Taking them out spreads the cost of freeing the generation.
        let changed = core.state.dirty.oldest().touched.pop_first().map(|(slot, _)| slot);
        let slot = match self.every_slot_until {
            Some(end) => Some(self.next_slot).filter(|slot| *slot < end)?,
            None => changed?,
        };
        self.next_slot = Slot(slot.0 + 1);
        let State { dirty, index, extents, .. } = &core.state;
        let (chunk, extents) = dirty.slot_at_cut(slot, index, extents);
        let pages = slot.pages().map(|page| (core.sums.seal(page), core.sums.loose(page).to_vec()));
        let has_moved = extents != slot.segments().map(|segment| Extent(segment.0));
        Some(ImageItem::Slot { slot, chunk, pages, extents: has_moved.then_some(extents) })
    }

    fn next_record(&mut self) -> Option<ImageItem> {
        let &(group, ref log) = self.logs.front()?;
        let record = match self.records.checked_sub(1) {
            None => {
                let Log { state, commit, ref requests, is_suspect, .. } = **log;
                Record::Reset { group, state, commit, requests: requests.clone(), is_suspect }
            }
            Some(at) => {
                let entry = log.tail[at].clone();
                match self.held.get(&name_of(&entry)).filter(|_| fills_a_segment(&entry)) {
                    Some(holding) => Record::Place { group, entry, extent: holding.extent },
                    None => Record::Append { group, entry },
                }
            }
        };
        self.records += 1;
        if self.records > log.tail.len() {
            self.logs.pop_front();
            self.records = 0;
        }
        Some(ImageItem::Log(record))
    }
}
