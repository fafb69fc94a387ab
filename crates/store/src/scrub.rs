//! Scrub of the roots and the image, which are otherwise read only at start-up.
//!
//! Memory holds all that they do, so the cure for any damage is a checkpoint with a whole image.
//! A scrub asks for a checkpoint in any case. That rewrites the logs, and retires the journal with
//! whatever has rotted in it. Checksum pages are checked with their blocks, by a verified read.

use ballast_cast::Cast;
use ballast_map::BLOCK_SIZE;
use bytes::Bytes;

use crate::checkpoint::Checkpoints;
use crate::checkpoint::image::{ImageItem, ImageRoot};
use crate::device::IoClass;
use crate::frame::Header;
use crate::layout::{BLOCK, ROOTS};
use crate::ops::Purpose;
use crate::root::Root;
use crate::{Core, Scrubbed};

#[derive(Debug)]
pub struct Scrub {
    root: Root,
    roots_left: Vec<u64>,
    /// The positions in the image that are left to check.
    image_left: std::ops::Range<u64>,
    reading: Option<Target>,
    phase: Phase,
    is_image_damaged: bool,
    found: Scrubbed,
}

#[derive(Clone, Copy, Debug)]
enum Target {
    Root,
    Frame(Header),
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Checking,
    /// Until the generation with this number is checkpointed.
    Checkpointing(u64),
    /// The frames that have been written since the scrub began.
    CheckingMore,
    /// The same, with a whole image.
    Rewriting(u64),
    Done,
}

impl Scrub {
    /// An earlier scrub says nothing of what has been written since it began, but its read goes on.
    pub fn new(checkpoints: &Checkpoints, earlier: Option<&Self>) -> Self {
        let root = *checkpoints.root();
        Self {
            root,
            roots_left: ROOTS.into(),
            image_left: root.image.start..root.image.end,
            reading: earlier.and_then(|earlier| earlier.reading),
            phase: Phase::Checking,
            is_image_damaged: false,
            found: Scrubbed::default(),
        }
    }

    /// On a faulty disk it is over at once, as nothing can be rewritten.
    pub fn result(&self, is_faulty: bool) -> Option<Scrubbed> {
        (is_faulty || matches!(self.phase, Phase::Done)).then_some(self.found)
    }

    pub fn pump(&mut self, core: &mut Core, checkpoints: &mut Checkpoints) {
        let (retired, open) = (core.state.dirty.oldest_number(), core.state.dirty.open_number());
        while self.reading.is_none() {
            let phase = self.phase;
            self.phase = match phase {
                Phase::Checking | Phase::CheckingMore if self.read_next(core, checkpoints) => {
                    return;
                }
                Phase::Checking | Phase::CheckingMore if self.is_image_damaged => {
                    checkpoints.ask_for_whole_image(core);
                    Phase::Rewriting(open)
                }
                Phase::Checking => {
                    checkpoints.ask(core);
                    Phase::Checkpointing(open)
                }
                Phase::Checkpointing(last) if last < retired => {
                    self.image_left.end = checkpoints.root().image.end;
                    Phase::CheckingMore
                }
                Phase::Rewriting(last) if last < retired => Phase::Done,
                Phase::CheckingMore => Phase::Done,
                Phase::Checkpointing(_) | Phase::Rewriting(_) | Phase::Done => return,
            };
        }
    }

    /// `bytes` is empty after an error.
    pub fn handle_read(&mut self, bytes: &Bytes, checkpoints: &Checkpoints) {
        let is_sound = match self.reading.take().expect("a read is in flight") {
            Target::Root => self.root.fills(bytes),
            // It has been dropped meanwhile, and its place may be in use again.
            Target::Frame(frame) if frame.stamp().position < checkpoints.root().image.start => {
                return;
            }
            Target::Frame(frame) => {
                let is_sound = Header::parse(bytes, frame.stamp().stream)
                    .filter(|found| found.crc() == frame.crc())
                    .is_some_and(|found| {
                        found
                            .items::<ImageItem>(&self.root.point.checksum_key, bytes, BLOCK)
                            .is_some()
                    });
                self.is_image_damaged |= !is_sound;
                is_sound
            }
        };
        self.found.checked += 1;
        self.found.repaired += u64::from(!is_sound);
    }

    /// Says whether anything was left to read.
    fn read_next(&mut self, core: &mut Core, checkpoints: &Checkpoints) -> bool {
        let frames = checkpoints.frames();
        let next = frames.partition_point(|frame| frame.stamp().position < self.image_left.start);
        let frame = frames.get(next).filter(|frame| frame.stamp().position < self.image_left.end);
        let (target, offset, len) = match (self.roots_left.pop(), frame) {
            (Some(offset), _) => (Target::Root, offset, BLOCK_SIZE),
            (None, Some(&frame)) => {
                let (position, len) = (frame.stamp().position, frame.bytes(BLOCK));
                self.image_left.start = position + len;
                (
                    Target::Frame(frame),
                    ImageRoot::offset_of(position, &core.layout),
                    len.exact::<usize>(),
                )
            }
            (None, None) => return false,
        };
        core.ops.read(Purpose::Scrub, IoClass::Background, offset, len);
        self.reading = Some(target);
        true
    }
}
