//! Reads the image that the root names.

use std::io;

use ballast_wire::CopyState;

use crate::arena::Arena;
use crate::checkpoint::image::{Image, ImageItem};
use crate::device::Device;
use crate::extents::Extents;
use crate::frame::{Item, Reader};
use crate::index::{Chunk, Index};
use crate::layout::{Extent, Layout, PAGE_SUMS};
use crate::record::Record;
use crate::root::{ImageRoot, Root};
use crate::state::State;
use crate::sums::Sums;

pub struct Loaded {
    pub state: State,
    pub sums: Sums,
    pub image: Image,
    /// Otherwise nothing in it can be trusted, and the journal does not apply.
    pub is_intact: bool,
}

struct Loader {
    chunks: Vec<Chunk>,
    sums: Sums,
    extents: Extents,
    logs: Vec<Record>,
    slots: u32,
    is_intact: bool,
}

pub fn load(device: &mut dyn Device, root: &Root, arena: &mut Arena) -> io::Result<Loaded> {
    let ImageRoot { number, blocks, base, latest, .. } = root.image;
    let start = root.layout.image(number).start;
    let mut reader = Reader::new(device, start..start + blocks, Image::stream(number, root.salt));
    let start = ImageRoot { number, base, latest, ..ImageRoot::default() };
    let mut image = Image { root: start, frames: Vec::new() };
    let mut loader = Loader::new(root.layout);
    let mut at = 0;
    while at < blocks {
        let Some(header) = reader.header(at)?.filter(|header| header.stamp().position == at) else {
            at += 1;
            continue;
        };
        if let Some(items) = reader.items(at, &header)? {
            items.into_iter().for_each(|item| loader.take(item, at >= latest, arena));
            image.add(header);
        }
        at += header.blocks();
    }
    loader.is_intact &= image.root == root.image;
    Ok(loader.finish(root, image))
}

impl Loader {
    fn new(layout: Layout) -> Self {
        let (slots, extents) = (layout.slots, Extents::new(layout));
        let chunks = Vec::with_capacity(slots as usize);
        Self { chunks, sums: Sums::new(slots), extents, logs: Vec::new(), slots, is_intact: true }
    }

    fn take(&mut self, item: ImageItem, is_latest: bool, arena: &mut Arena) {
        match item {
            ImageItem::Slot { slot, chunk, pages, extents } => {
                let in_order = |loose: &[(u16, _)]| {
                    loose.is_sorted_by(|a, b| a.0 < b.0)
                        && loose.iter().all(|sum| sum.0 < PAGE_SUMS)
                };
                if slot.0 >= self.slots || !pages.iter().all(|(_, loose)| in_order(loose)) {
                    self.is_intact = false;
                    return;
                }
                let at = slot.0 as usize;
                self.chunks.resize(self.chunks.len().max(at + 1), Chunk::default());
                self.chunks[at] = chunk;
                for (at, segment) in slot.segments().into_iter().enumerate() {
                    self.extents
                        .exchange(segment, extents.map_or(Extent(segment.0), |all| all[at]));
                }
                for (page, (seal, loose)) in slot.pages().into_iter().zip(pages) {
                    self.sums.set(page, seal, loose);
                }
            }
            ImageItem::Log(mut record) if is_latest => {
                if let Some((_, blocks)) = record.payload() {
                    blocks.data = arena.copy(&blocks.data);
                }
                self.logs.push(record);
            }
            ImageItem::Log(_) => {}
        }
    }

    fn finish(mut self, root: &Root, image: Image) -> Loaded {
        let (index, repeats) = Index::new(self.slots, root.point.group_bits, self.chunks);
        repeats.iter().for_each(|&slot| self.sums.empty(slot));
        let (incarnation, damaged) = (root.point.incarnation, root.point.damaged);
        let mut is_intact = self.extents.find_spares(root.layout);
        is_intact &= self.is_intact && repeats.is_empty();
        let mut state =
            State { index, extents: self.extents, incarnation, damaged, ..State::default() };
        for record in self.logs {
            match state.check(&record) {
                Ok(()) => state.apply(record),
                Err(_) => is_intact = false,
            }
        }
        if !is_intact {
            // Which entries the chunks have had is unknown, so no position means anything.
            for group in state.logs.keys().copied().collect::<Vec<_>>() {
                let (commit, requests) = Default::default();
                let (stale, is_suspect) = (CopyState::Incomplete, true);
                state.apply(Record::Reset { group, state: stale, commit, requests, is_suspect });
            }
        }
        Loaded { state, sums: self.sums, image, is_intact }
    }
}
