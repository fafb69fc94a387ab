//! Scrub of the roots and the image, which are otherwise read only at start-up.
//!
//! Memory holds all that they do, so the cure for any damage is a checkpoint with a new image.
//! A scrub ends with a checkpoint in any case, which also retires the journal with whatever has
//! rotted in it. Checksum pages are not checked here but with their blocks, by a verified read.

use bytes::Bytes;

use crate::checkpoint::Checkpoints;
use crate::checkpoint::image::ImageItem;
use crate::device::IoClass;
use crate::frame::Header;
use crate::layout::{BLOCK, ROOTS};
use crate::ops::Purpose;
use crate::root::Root;
use crate::{Core, Scrubbed};

#[derive(Debug)]
pub struct Scrub {
    root: Root,
    /// What is left to check, last first.
    targets: Vec<Target>,
    /// Some frames were written too late to be among them, so the image is replaced unread.
    has_missed_frames: bool,
    phase: Phase,
    found: Scrubbed,
}

#[derive(Clone, Copy, Debug)]
enum Target {
    Root(u64),
    Frame(Header),
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Ready,
    Reading(Target),
    /// Until the generation with this number is checkpointed.
    Rewriting(u64),
}

impl Scrub {
    pub fn new(checkpoints: &Checkpoints) -> Self {
        let frames = checkpoints.frames().iter().copied().map(Target::Frame);
        let targets = frames.chain(ROOTS.map(Target::Root)).collect();
        let (root, has_missed_frames) = (*checkpoints.root(), checkpoints.is_imaging());
        Self { root, targets, has_missed_frames, phase: Phase::Ready, found: Scrubbed::default() }
    }

    /// A scrub that is under way says nothing of what has been written since it began.
    pub fn renew(&mut self, checkpoints: &Checkpoints) {
        match self.phase {
            Phase::Reading(_) => self.has_missed_frames = true,
            Phase::Ready | Phase::Rewriting(_) => *self = Self::new(checkpoints),
        }
    }

    /// On a faulty disk it is over at once, as nothing can be rewritten.
    pub fn result(&self, core: &Core, is_faulty: bool) -> Option<Scrubbed> {
        let retired = core.state.dirty.oldest_number();
        (is_faulty || matches!(self.phase, Phase::Rewriting(last) if last < retired))
            .then_some(self.found)
    }

    pub fn pump(&mut self, core: &mut Core, checkpoints: &mut Checkpoints) {
        let Phase::Ready = self.phase else { return };
        let Some(target) = self.targets.pop() else {
            match self.found.repaired {
                0 if !self.has_missed_frames => checkpoints.ask(core),
                _ => checkpoints.ask_for_new_image(core),
            }
            self.phase = Phase::Rewriting(core.state.dirty.open_number());
            return;
        };
        let (block, blocks) = match target {
            Target::Root(block) => (block, 1),
            Target::Frame(frame) => {
                let area = core.layout.image(self.root.image.number);
                (area.start + frame.stamp().position, frame.blocks())
            }
        };
        core.ops.read(Purpose::Scrub, IoClass::Background, block * BLOCK, blocks as usize);
        self.phase = Phase::Reading(target);
    }

    /// `bytes` is empty after an error.
    pub fn handle_read(&mut self, bytes: &Bytes, checkpoints: &Checkpoints) {
        let is_sound = match std::mem::replace(&mut self.phase, Phase::Ready) {
            Phase::Reading(Target::Root(_)) => self.root.fills(bytes),
            // The image has been replaced meanwhile, and its area may be in use again.
            _ if checkpoints.root().image.number != self.root.image.number => {
                return self.targets.clear();
            }
            Phase::Reading(Target::Frame(frame)) => Header::parse(bytes, frame.stamp().stream)
                .filter(|found| found.crc() == frame.crc())
                .is_some_and(|found| found.items::<ImageItem>(bytes).is_some()),
            Phase::Ready | Phase::Rewriting(_) => unreachable!("no read is in flight"),
        };
        self.found.checked += 1;
        self.found.repaired += u64::from(!is_sound);
    }
}
