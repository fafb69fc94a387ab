//! Reads the image and the logs that the root names.

use std::collections::VecDeque;
use std::io;

use ballast_cast::Cast;
use ballast_map::{GroupId, SEGMENT_BLOCKS};
use ballast_wire::{Checksum, CopyState};
use rustc_hash::FxHashMap;

use super::replay::Commits;
use crate::checkpoint::image::{ImageItem, ImageRoot, Run};
use crate::checkpoint::logs::LogsRoot;
use crate::device::Device;
use crate::extents::Extents;
use crate::frame::{Header, Reader};
use crate::index::packed::{self, Records};
use crate::index::{Index, Mapping};
use crate::layout::{BLOCK, Extent, Layout};
use crate::record::Record;
use crate::root::Root;
use crate::sparse::POSITIONS;
use crate::state::State;
use crate::sums::{Change, Sums, sum_in};

pub struct Loaded {
    pub state: State,
    pub sums: Sums,
    pub frames: VecDeque<Header>,
    /// Otherwise nothing in it can be trusted, and the journal does not apply.
    pub is_intact: bool,
    /// If it is not, the commit points that its logs had.
    pub commits: Commits,
}

struct Loader {
    index: Index,
    sums: Sums,
    extents: u32,
    /// The image has the digests of all extents that were ever in use, and they end here.
    high_water: u32,
    /// Applied last. The latest change to a chunk is right, whenever the sweep passed it, and
    /// meanwhile the sweep's chunks need only be appended. By group, as one shard fits a cache.
    changes: FxHashMap<GroupId, Run>,
    is_intact: bool,
}

/// `layout` is the root's, or what that is about to grow into.
pub fn load(device: &mut dyn Device, root: &Root, layout: &Layout) -> io::Result<Loaded> {
    let mut loader = Loader {
        index: Index::new(root.point.group_bits),
        sums: Sums::new(layout.extents_end()),
        extents: Layout::new(root.shape).extents_end(),
        high_water: 0,
        changes: FxHashMap::default(),
        is_intact: true,
    };
    let frames = loader.read_image(device, root)?;
    let extents = loader.take_extents(layout);
    if !loader.is_intact {
        agree_on_sides(device, &Layout::new(root.shape), &mut loader.sums);
    }
    let mut state = State::new(loader.index, extents);
    (state.incarnation, state.damaged) = (root.point.incarnation, root.point.damaged);
    state.checksum_key = root.point.checksum_key;
    let is_intact = read_logs(device, root, &mut state)? && loader.is_intact;
    let mut commits = Commits::default();
    if is_intact {
        state.extents.raise_high_water(loader.high_water);
    } else {
        std::sync::Arc::make_mut(&mut state.deletions).note_damage();
        // Which entries the chunks have had is unknown, so no position means anything.
        for group in state.logs.groups().collect::<Vec<_>>() {
            commits.extend(state.logs.get(group).map(|log| (group, log.commit)));
            let (commit, requests) = Default::default();
            let (stale, is_suspect) = (CopyState::Incomplete, true);
            state.apply(Record::Reset {
                group,
                state: stale,
                commit,
                requests,
                is_suspect,
                has_damage: false,
            });
        }
    }
    Ok(Loaded { state, sums: loader.sums, frames, is_intact, commits })
}

/// A fold takes every extent of a page to have it on the same side, which a lost frame can undo.
/// An extent that disagrees with the first keeps its checksums as loose ones, and changes sides.
fn agree_on_sides(device: &mut dyn Device, layout: &Layout, sums: &mut Sums) {
    for extent in (0..layout.extents_end()).map(Extent) {
        let (page, digest) = (layout.page_of(extent), sums.digest(extent));
        let side = sums.digest(page.0).side();
        if digest.side() == side {
            continue;
        }
        let mut kept = Vec::new();
        if sums.needs_page(extent) {
            let twins = layout.offsets_of_page(page, digest.side());
            let twins =
                twins.map(|at| device.read(at, layout.shape.sector_size).unwrap_or_default());
            let mut found = twins.iter().map(|bytes| layout.sums_in(bytes, extent));
            if let Some(found) = found.find(|sums| digest.matches(sums)) {
                kept.extend((0..POSITIONS).map(|at| (at, sum_in(found, at))));
            }
        }
        kept.extend(sums.loose(extent).iter().map(|(at, sum)| (at, *sum)));
        sums.load_digest(extent, digest.on_side(side));
        if !kept.is_empty() {
            sums.load_sums(extent, &kept);
        }
    }
}

/// Says whether they were all there.
fn read_logs(device: &mut dyn Device, root: &Root, state: &mut State) -> io::Result<bool> {
    let (start, stream) =
        (root.shape.logs(root.number).start, LogsRoot::stream(root.number, root.salt));
    let mut reader = Reader::new(device, start..start + root.logs.bytes, stream, BLOCK);
    let (mut found, mut is_sound) = (LogsRoot::default(), true);
    reader.each_frame(
        &root.point.checksum_key,
        0..root.logs.bytes,
        u64::MAX,
        |header, records: Vec<Record>| {
            found.add(&header);
            for record in records {
                is_sound &= state.replay(record);
            }
        },
    )?;
    Ok(is_sound && found == root.logs)
}

impl Loader {
    fn read_image(&mut self, device: &mut dyn Device, root: &Root) -> io::Result<VecDeque<Header>> {
        let (layout, ImageRoot { start, end, digest, .. }) = (Layout::new(root.shape), root.image);
        let stream = ImageRoot::stream(&layout, root.salt);
        let mut reader = Reader::new(device, layout.image(), stream, BLOCK);
        let mut frames = VecDeque::new();
        reader.each_frame(
            &root.point.checksum_key,
            start..end,
            layout.image_bytes(),
            |header, items| {
                frames.push_back(header);
                for item in items {
                    self.is_intact &= self.take(item).is_some();
                }
            },
        )?;
        for changes in std::mem::take(&mut self.changes).into_values().filter_map(Run::finish) {
            self.is_intact &= self.take_chunks(&changes).is_some();
        }
        self.is_intact &= frames.iter().map(Header::crc).fold(0, u64::wrapping_add) == digest;
        Ok(frames)
    }

    /// Gives nothing if the item makes no sense.
    fn take(&mut self, item: ImageItem) -> Option<()> {
        match item {
            ImageItem::ChangedChunks(bytes) => {
                let mut records = Records::new(&bytes);
                for (key, body) in &mut records {
                    let group = key.group(self.index.group_bits());
                    self.changes.entry(group).or_default().push(key, body);
                }
                records.rest.is_empty().then_some(())?;
            }
            ImageItem::SweptChunks(bytes) => self.take_chunks(&bytes)?,
            ImageItem::ChangedSums(Change { extent, digest, loose }) => {
                (extent.0 < self.extents).then_some(())?;
                self.high_water = self.high_water.max(extent.0 + 1);
                digest.into_iter().for_each(|digest| self.sums.load_digest(extent, digest));
                loose.into_iter().try_for_each(|(at, sum)| self.take_sum(extent, at, sum))?;
            }
            ImageItem::SweptSums { first, digests, loose } => {
                let digests = digests.as_chunks().0;
                (first.0 as usize + digests.len() <= self.extents as usize).then_some(())?;
                self.high_water = self.high_water.max(first.0 + digests.len().exact::<u32>());
                self.sums.load_digests(first, digests);
                for &[extent, at, ref sum @ ..] in loose.as_chunks::<10>().0 {
                    let sum = Checksum(u64::from_le_bytes(*sum));
                    self.take_sum(Extent(first.0 + u32::from(extent)), at, sum)?;
                }
            }
        }
        Some(())
    }

    fn take_sum(&mut self, extent: Extent, at: u8, sum: Checksum) -> Option<()> {
        let is_valid = extent.0 < self.extents && u16::from(at) < SEGMENT_BLOCKS;
        is_valid.then(|| self.sums.load_sums(extent, &[(at, sum)]))
    }

    fn take_chunks(&mut self, bytes: &[u8]) -> Option<()> {
        let mut records = Records::new(bytes);
        for (key, body) in &mut records {
            let exists =
                packed::unpack(body).filter(|_| body.len() < packed::MAX_BODY_BYTES)?.exists();
            self.index.set_packed(key, if exists { body } else { packed::REMOVED });
        }
        records.rest.is_empty().then_some(())
    }

    /// A segment whose extent is another's, as after damage, is left with none.
    fn take_extents(&mut self, layout: &Layout) -> Extents {
        let (mut extents, mut losers) = (Extents::new(layout), Vec::new());
        for (key, chunk) in self.index.iter() {
            for (segment, extent) in chunk.segments.stored() {
                if !extents.take(extent) {
                    losers.push((key, segment));
                }
            }
        }
        for (key, segment) in losers {
            let mut chunk = self.index.get(key);
            chunk.segments.replace(segment, Mapping::Absent);
            self.index.set(key, &chunk);
            self.is_intact = false;
        }
        extents
    }
}
