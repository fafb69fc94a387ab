//! A checkpoint's third step: add to the image, which holds the index and the digests.
//!
//! The image is a ring of frames. Each checkpoint appends what has changed, and then moves a
//! [`Sweep`] on, which appends what has not. Once the sweep has made a whole lap since a frame was
//! written, all that the frame said has been said again, and it is dropped. So the image is never
//! much longer than what it describes, and no checkpoint has to write all of it.

use std::collections::VecDeque;

use ballast_cast::Cast;
use ballast_map::ChunkKey;
use ballast_wire::Blocks;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Step;
use super::sweep::Sweep;
use crate::frame::{Builder, Header, Item, Stamp};
use crate::index::packed;
use crate::layout::{BLOCK, Extent, Layout};
use crate::ops::Purpose;
use crate::sums::Change;
use crate::{Core, pacing};

/// A frame this long takes no more items. It is nearly two blocks, and 0.1 ms of encoding.
const FULL_BYTES: usize = 7 << 10;
const FULL_RUN_BYTES: usize = 800;
/// The sweep writes this many bytes for each byte of changes. More would shorten the image, and so
/// the time to start, at the cost of more writing.
const SWEEP_RATIO: usize = 4;

#[derive(Debug, Serialize, Deserialize)]
pub enum ImageItem {
    /// Packed, in no order. One that does not exist has been removed.
    ChangedChunks(Bytes),
    ChangedSums(Change),
    /// Packed, in order, and of one shard.
    SweptChunks(Bytes),
    /// Of consecutive extents. Each loose checksum follows a byte each for its extent and block.
    SweptSums {
        first: Extent,
        digests: Bytes,
        loose: Bytes,
    },
}

impl Item for ImageItem {
    fn payload(&mut self) -> Option<(ChunkKey, &mut Blocks)> {
        None
    }
}

/// What the root says of the image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageRoot {
    /// Positions count bytes, and never wrap.
    pub start: u64,
    pub end: u64,
    /// Of every frame's CRC, so that a frame which was never written is missed.
    pub digest: u64,
    pub sweep: Sweep,
}

impl ImageRoot {
    pub fn stream(layout: &Layout, salt: u64) -> u64 {
        salt ^ layout.image().start
    }

    pub fn offset_of(position: u64, layout: &Layout) -> u64 {
        layout.image().start + position % layout.image_bytes()
    }
}

/// Chunks that are being packed into one item.
#[derive(Debug)]
pub struct Run {
    last: ChunkKey,
    bytes: Vec<u8>,
}

impl Default for Run {
    fn default() -> Self {
        let bytes = Vec::with_capacity(FULL_RUN_BYTES + 2 * packed::MAX_BODY_BYTES);
        Self { last: ChunkKey::default(), bytes }
    }
}

impl Run {
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_RUN_BYTES
    }

    pub fn push(&mut self, key: ChunkKey, body: &[u8]) {
        packed::push(&mut self.bytes, std::mem::replace(&mut self.last, key), key, body);
    }

    pub fn finish(self) -> Option<Bytes> {
        (!self.bytes.is_empty()).then(|| self.bytes.into())
    }
}

/// How much of the image a checkpoint writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scope {
    #[default]
    Changes,
    /// What is on the disk is not to be built on.
    Whole,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Changes,
    /// Until the sweep has written this many more bytes, or has made a lap.
    Sweeping(usize),
    /// The sweep sees the index as it is now, and so misses the chunks removed since the boundary.
    Removed,
}

#[derive(Debug)]
pub struct ImageWriter {
    scope: Scope,
    stage: Stage,
    start: u64,
    end: u64,
    sweep: Sweep,
    /// Where the sweep stood at the start.
    first_mark: u64,
    /// The chunks that this stage has yet to write, each as it was at the boundary.
    keys: Vec<ChunkKey>,
    changed_bytes: usize,
    added: Vec<Header>,
}

impl ImageWriter {
    pub fn new(old: ImageRoot, scope: Scope, core: &mut Core) -> Self {
        let sweep = if scope == Scope::Whole { old.sweep.afresh() } else { old.sweep };
        Self {
            scope,
            stage: Stage::Changes,
            start: old.start,
            end: old.end,
            sweep,
            first_mark: sweep.untouched(),
            keys: core.state.dirty.oldest().touched().collect(),
            changed_bytes: 0,
            added: Vec::new(),
        }
    }

    /// Writes one frame.
    pub fn step(&mut self, salt: u64, core: &mut Core) -> Step {
        let mut frame = Builder::default();
        while frame.len() < FULL_BYTES && self.fill(&mut frame, core) {}
        if frame.is_empty() {
            return Step::Done;
        } else if self.end + frame.bytes(BLOCK) - self.start > core.layout.image_bytes() {
            return Step::Overflow;
        }
        let (stream, position) = (ImageRoot::stream(&core.layout, salt), self.end);
        let (life, mark) = (core.journal.life(), self.sweep.untouched());
        let stamp = Stamp { stream, position, life, mark };
        let (header, parts) = frame.finish(stamp, BLOCK, &mut core.ops.scratch);
        let (offset, cost) =
            (ImageRoot::offset_of(position, &core.layout), pacing::IMAGE_FRAME_COST);
        core.ops.write(Purpose::Checkpoint(cost), offset, parts);
        self.end += header.bytes(BLOCK);
        self.added.push(header);
        Step::Wrote(cost)
    }

    /// The root of the image that `old` becomes.
    pub fn root(&self, old: &VecDeque<Header>) -> ImageRoot {
        let is_obsolete = |frame: &&Header| self.sweep.has_lapped(frame.stamp().mark);
        let old = old.iter().filter(|_| self.scope == Scope::Changes);
        let kept = old.chain(&self.added).skip_while(is_obsolete);
        let start = kept.clone().next().map_or(self.end, |frame| frame.stamp().position);
        let digest = kept.map(Header::crc).fold(0, u64::wrapping_add);
        ImageRoot { start, end: self.end, digest, sweep: self.sweep }
    }

    pub fn into_frames(self) -> Vec<Header> {
        self.added
    }

    /// Does a little, and says whether there may be more.
    fn fill(&mut self, frame: &mut Builder, core: &mut Core) -> bool {
        let before = frame.len();
        match self.stage {
            Stage::Changes => {
                let generation = &*core.state.dirty.oldest();
                let chunks = self.chunks(|key| generation.body_after(key));
                match chunks.or_else(|| core.sums.pop_change().map(ImageItem::ChangedSums)) {
                    Some(mut item) if self.scope == Scope::Changes => frame.push(&mut item),
                    Some(_) => {}
                    None => self.stage = Stage::Sweeping(self.sweep_bytes()),
                }
                self.changed_bytes += frame.len() - before;
            }
            Stage::Sweeping(left) if left > 0 && !self.sweep.has_lapped(self.first_mark) => {
                self.sweep.step(core).into_iter().for_each(|mut item| frame.push(&mut item));
                self.stage = Stage::Sweeping(left.saturating_sub(frame.len() - before));
            }
            Stage::Sweeping(_) => {
                (self.keys, self.stage) =
                    (core.state.dirty.removed_since_boundary(), Stage::Removed);
            }
            Stage::Removed => match self.chunks(|key| core.state.dirty.at_boundary(key)) {
                Some(mut item) => frame.push(&mut item),
                None => return false,
            },
        }
        true
    }

    fn sweep_bytes(&self) -> usize {
        match self.scope {
            Scope::Changes => {
                SWEEP_RATIO * self.changed_bytes.next_multiple_of(BLOCK.exact::<usize>())
            }
            Scope::Whole => usize::MAX,
        }
    }

    fn chunks<'a>(&mut self, body: impl Fn(ChunkKey) -> Option<&'a [u8]>) -> Option<ImageItem> {
        let mut run = None;
        while !run.as_ref().is_some_and(Run::is_full)
            && let Some(key) = self.keys.pop()
        {
            run.get_or_insert_default().push(key, body(key).expect("it was touched"));
        }
        run?.finish().map(ImageItem::ChangedChunks)
    }
}
