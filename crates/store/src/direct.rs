//! Patches that go straight to their extents, so that a rebuild writes each block once.
//!
//! A patch is written only after its record is vouched for. Recovery then knows which blocks to check,
//! and whatever they held before is dead, so older generations can be told to leave them alone.
//! Its own generation is not drained until it has landed, so later changes land later.

use std::collections::VecDeque;
use std::ops::Range;

use ballast_map::{BLOCK_SIZE, ChunkKey, GroupId};
use ballast_wire::Blocks;
use bytes::Bytes;
use smallvec::smallvec;

use crate::device::IoClass;
use crate::layout::Place;
use crate::ops::Purpose;
use crate::read::{Fence, Reads};
use crate::{Core, Ticket, pacing};

#[derive(Debug, Default)]
pub struct Direct {
    /// In order. The first `issued` are in flight or done.
    runs: VecDeque<Run>,
    issued: usize,
    bytes: usize,
}

/// Where a patch stands among the store's other work.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub ticket: Ticket,
    pub generation: u64,
    pub fence: Fence,
}

#[derive(Debug)]
struct Run {
    order: Order,
    key: ChunkKey,
    places: Range<Place>,
    offset: u64,
    data: Bytes,
    is_done: bool,
}

pub fn overlap(a: &Range<Place>, b: &Range<Place>) -> bool {
    a.start < b.end && b.start < a.end
}

impl Direct {
    pub fn backlog(&self) -> usize {
        self.bytes
    }

    /// The oldest patch that has not landed.
    pub fn oldest(&self) -> Option<Order> {
        self.runs.front().map(|run| run.order)
    }

    /// The newest patch to `group` that has not landed.
    pub fn newest_in(&self, group: GroupId, group_bits: u8) -> Option<Ticket> {
        let run = self.runs.iter().rfind(|run| run.key.group(group_bits) == group)?;
        Some(run.order.ticket)
    }

    pub fn push(&mut self, order: Order, key: ChunkKey, blocks: Blocks, core: &Core) {
        let (chunk, mut data) = (core.state.index.get(key), blocks.data.clone());
        for (segment, part) in blocks.span().segments() {
            let Some(extent) = chunk.segments.get(segment).extent() else { continue };
            let mut place = extent.place(part.first);
            let alike = blocks.sums_of(part).chunk_by(|a, b| a.has_bytes() == b.has_bytes());
            for sums in alike.flat_map(|sums| sums.chunks(pacing::MAX_DIRECT_BLOCKS)) {
                let (places, offset) =
                    (place..place.plus(sums.len()), core.layout.offset_of(place));
                place = places.end;
                if sums[0].has_bytes() {
                    let data = data.split_to(sums.len() * BLOCK_SIZE);
                    self.bytes += data.len();
                    self.runs.push_back(Run { order, key, places, offset, data, is_done: false });
                }
            }
        }
    }

    /// `draining` is what the checkpoint has in flight.
    pub fn pump(&mut self, core: &mut Core, reads: &Reads, draining: &[Range<Place>]) {
        while self.issued < pacing::DIRECT_DEPTH
            && let Some(Run { order, places, offset, data, .. }) = self.runs.get(self.issued)
        {
            let in_flight = self.runs.iter().take(self.issued).map(|run| &run.places);
            if !core.journal.vouch_for(order.ticket, &mut core.ops)
                || !reads.have_passed(order.fence)
                || in_flight.chain(draining).any(|other| overlap(other, places))
            {
                return;
            }
            core.state.dirty.supersede(order.generation, places.clone());
            let purpose = Purpose::Direct(places.start);
            core.ops.write_durably(purpose, IoClass::Background, *offset, smallvec![data.clone()]);
            self.issued += 1;
        }
    }

    pub fn handle_written(&mut self, first: Place, core: &mut Core) {
        let run = self.runs.iter_mut().find(|run| run.places.start == first);
        run.expect("it is in flight").is_done = true;
        while let Some(run) = self.runs.pop_front_if(|run| run.is_done) {
            core.state.dirty.forget_bytes(run.order.generation, run.places.start, &run.data);
            self.bytes -= run.data.len();
            self.issued -= 1;
        }
    }
}
