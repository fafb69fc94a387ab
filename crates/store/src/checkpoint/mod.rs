//! Checkpoints, which move a closed generation out of the journal.
//!
//! One runs at a time, oldest first: [`drain`], [`fold`], [`image`], a flush, and the root. Until
//! the root is written the previous checkpoint stands. Blocks that the drain has overwritten by
//! then are all in the journal, since it waits for the generation's records to be durable. Pages
//! and the image are never written where the standing root points.

mod drain;
mod fold;
pub mod image;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use self::drain::Drain;
use self::fold::Fold;
use self::image::{Image, Step, Writer};
use crate::device::IoClass;
use crate::direct::Direct;
use crate::extents::Held;
use crate::frame::Header;
use crate::layout::{BLOCK, Place, ROOTS, Slot};
use crate::ops::Purpose;
use crate::pacing::{self, Progress, Urgency};
use crate::read::{Fence, Reads};
use crate::root::{Point, Root};
use crate::state::Logs;
use crate::{Core, Ticket};

/// Even a new image does not fit its area: the tails are far over their budget.
#[derive(Clone, Copy, Debug)]
pub struct Overflow;

/// What a checkpoint needs to know of the moment when its generation was closed.
#[derive(Debug)]
struct Cut {
    point: Point,
    logs: Logs,
    held: Held,
    slots: Slot,
    clock: u64,
}

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Idle,
    /// For the generation's records and direct patches, and for reads of what will be overwritten.
    Waiting(Fence),
    Draining,
    Folding,
    Imaging(Writer),
    Imaged(Image),
    Flushing(Image),
    /// With how many of the roots have been started.
    Rooting(Image, usize),
}

#[derive(Debug)]
pub struct Checkpoints {
    /// The last that is durable.
    root: Root,
    /// Those of its image, for scrub to check the disk against.
    frames: Vec<Header>,
    /// One for each closed generation.
    cuts: VecDeque<Cut>,
    /// The clock when the open generation began.
    opened: u64,
    /// Generations with lower numbers are not to wait for traffic.
    asked: u64,
    needs_new_image: bool,
    phase: Phase,
    progress: Progress,
    drain: Drain,
    fold: Fold,
    /// By this checkpoint so far, or by the last: the estimate for the next.
    folded: u64,
    /// The cost of frames, the flush or the roots.
    in_flight: usize,
}

impl Checkpoints {
    pub fn new(root: Root, frames: Vec<Header>, opened: u64) -> Self {
        Self {
            root,
            frames,
            cuts: VecDeque::new(),
            opened,
            asked: 0,
            needs_new_image: false,
            phase: Phase::Idle,
            progress: Progress::default(),
            drain: Drain::default(),
            fold: Fold::default(),
            folded: 0,
            in_flight: 0,
        }
    }

    pub fn root(&self) -> &Root {
        &self.root
    }

    pub fn frames(&self) -> &[Header] {
        &self.frames
    }

    /// Whether there may be frames on the disk that are not yet among [`Checkpoints::frames`].
    pub fn is_imaging(&self) -> bool {
        !matches!(self.phase, Phase::Idle | Phase::Waiting(_) | Phase::Draining | Phase::Folding)
    }

    pub fn closed(&self) -> usize {
        self.cuts.len()
    }

    pub fn draining(&self) -> &[Range<Place>] {
        self.drain.in_flight()
    }

    /// Asks for a checkpoint of everything so far, whether or not there is traffic to pace it.
    pub fn ask(&mut self, core: &Core) {
        self.asked = core.state.dirty.open_number() + 1;
    }

    /// Likewise, but only of the records up to `ticket`.
    pub fn ask_through(&mut self, ticket: Ticket, core: &Core) {
        let points =
            std::iter::once(&self.root.point).chain(self.cuts.iter().map(|cut| &cut.point));
        let needed = points.take_while(|point| point.ticket < ticket).count() as u64;
        self.asked = self.asked.max(core.state.dirty.oldest_number() + needed);
    }

    /// Likewise, and the image on the disk is not to be built on.
    pub fn ask_for_new_image(&mut self, core: &Core) {
        self.needs_new_image = true;
        self.ask(core);
    }

    pub fn is_asked(&self, core: &Core) -> bool {
        core.state.dirty.oldest_number() < self.asked
    }

    /// Called before each record. However far the disk lags, a generation then fits the journal,
    /// so there is always one whose checkpoint can make room.
    pub fn cut_if_due(&mut self, core: &mut Core) {
        let last = self.cuts.back().map_or(&self.root.point, |cut| &cut.point);
        let size = core.layout.generation_blocks();
        // Changes that take no room in the journal can share a checkpoint when those fall behind.
        let most_work = if self.cuts.is_empty() { size } else { 8 * size };
        if core.journal.end() - last.journal >= size || core.clock() - self.opened >= most_work {
            self.cut(core);
        }
    }

    pub fn pump(
        &mut self,
        core: &mut Core,
        reads: &Reads,
        direct: &Direct,
    ) -> Result<(), Overflow> {
        if self.cuts.is_empty() && self.is_asked(core) {
            self.cut(core);
        }
        while !self.cuts.is_empty() {
            let is_idle = self.in_flight == 0;
            let (phase, is_waiting) = match std::mem::take(&mut self.phase) {
                Phase::Idle => (Phase::Waiting(reads.fence()), false),
                Phase::Waiting(fence) if reads.have_passed(fence) && self.is_safe(core, direct) => {
                    (self.begin(core), false)
                }
                Phase::Draining if self.drain(core) => (Phase::Folding, false),
                Phase::Folding if self.fold(core) => (Phase::Imaging(self.writer()), false),
                Phase::Imaging(writer) if is_idle || self.in_flight < self.depth(core) => {
                    (self.write_image(writer, core)?, false)
                }
                Phase::Imaged(image) if is_idle => (self.flush(image, core), false),
                Phase::Flushing(image) if is_idle => (self.write_root(image, 0, core), false),
                Phase::Rooting(image, next) if is_idle => {
                    (self.write_root(image, next, core), false)
                }
                phase => (phase, true),
            };
            self.phase = phase;
            if is_waiting {
                break;
            }
        }
        Ok(())
    }

    /// `bytes` is empty after a read error.
    pub fn handle_io(&mut self, purpose: Purpose, bytes: &Bytes, core: &mut Core) {
        match purpose {
            Purpose::Drain(first) => self.drain.handle_written(first, core),
            Purpose::FoldRead(page) => self.fold.handle_read(page, bytes, core),
            Purpose::FoldWrite(page) => self.fold.handle_written(page, core),
            Purpose::Checkpoint(cost) => self.in_flight -= cost,
            _ => unreachable!("{purpose:?} is no part of a checkpoint"),
        }
    }

    fn cut(&mut self, core: &mut Core) {
        core.journal.seal();
        self.opened = core.clock();
        let Core { state, journal, .. } = core;
        let point = Point {
            ticket: journal.last(),
            journal: journal.end(),
            life: journal.life(),
            incarnation: state.incarnation,
            damaged: state.damaged,
            group_bits: state.index.group_bits(),
        };
        let (logs, held, slots) =
            (state.logs.clone(), state.extents.held.clone(), state.index.high_water());
        self.cuts.push_back(Cut { point, logs, held, slots, clock: self.opened });
        state.dirty.close();
    }

    fn is_safe(&self, core: &Core, direct: &Direct) -> bool {
        let generation = core.state.dirty.oldest_number();
        core.journal.durable() >= self.cuts[0].point.ticket
            && direct.oldest().is_none_or(|patch| patch.generation > generation)
    }

    fn begin(&mut self, core: &mut Core) -> Phase {
        let generation = core.state.dirty.oldest();
        let total = (generation.emptied.len() + generation.blocks.len()) as u64;
        self.progress = Progress {
            total: total + std::mem::take(&mut self.folded),
            generation: core.layout.generation_blocks(),
            ..Progress::default()
        };
        self.drain = Drain::default();
        Phase::Draining
    }

    fn depth(&self, core: &Core) -> usize {
        let urgency = if core.journal.is_full() {
            Urgency::Blocking
        } else if self.is_asked(core) {
            Urgency::Asked
        } else {
            Urgency::Paced
        };
        let elapsed = core.clock() - self.cuts[0].clock;
        pacing::depth(Progress { elapsed, ..self.progress }, urgency)
    }

    /// Says whether the step is over.
    fn drain(&mut self, core: &mut Core) -> bool {
        while self.drain.load() < self.depth(core) {
            match self.drain.step(self.depth(core), core) {
                0 => break,
                work => self.progress.done += work as u64,
            }
        }
        Drain::is_done(core)
    }

    /// Says whether the step is over.
    fn fold(&mut self, core: &mut Core) -> bool {
        while self.fold.load() < self.depth(core) {
            if !self.fold.step(core) {
                return self.fold.load() == 0;
            }
            self.progress.done += 1;
            self.folded += 1;
        }
        false
    }

    fn writer(&mut self) -> Writer {
        self.fold.end();
        let Root { image, layout, .. } = self.root;
        // Start-up reads the whole image, so it is replaced once most of it is out of date.
        let is_stale = image.blocks > 2 * image.base + layout.generation_blocks();
        if std::mem::take(&mut self.needs_new_image) || is_stale {
            Writer::replace(image, &self.cuts[0])
        } else {
            Writer::append_to(image, &self.cuts[0])
        }
    }

    fn write_image(&mut self, mut writer: Writer, core: &mut Core) -> Result<Phase, Overflow> {
        match writer.step(self.root.salt, core) {
            Step::Wrote(cost) => {
                self.in_flight += cost;
                Ok(Phase::Imaging(writer))
            }
            Step::Done => Ok(Phase::Imaged(writer.image)),
            Step::Overflow if writer.is_new_image() => Err(Overflow),
            Step::Overflow => {
                self.needs_new_image = true;
                Ok(Phase::Imaging(self.writer()))
            }
        }
    }

    fn flush(&mut self, image: Image, core: &mut Core) -> Phase {
        core.ops.flush();
        self.in_flight = 1;
        Phase::Flushing(image)
    }

    fn next_root(&self, image: &Image) -> Root {
        let (number, point) = (self.root.number + 1, self.cuts[0].point);
        Root { number, point, image: image.root, ..self.root }
    }

    fn write_root(&mut self, image: Image, next: usize, core: &mut Core) -> Phase {
        let Some(block) = ROOTS.get(next) else { return self.finish(image, core) };
        let parts = vec![self.next_root(&image).encode()];
        core.ops.write_durably(Purpose::Checkpoint(1), IoClass::Apply, block * BLOCK, parts);
        self.in_flight = 1;
        Phase::Rooting(image, next + 1)
    }

    fn finish(&mut self, image: Image, core: &mut Core) -> Phase {
        if image.root.number != self.root.image.number {
            self.frames.clear();
        }
        self.root = self.next_root(&image);
        self.frames.extend(image.frames);
        self.cuts.pop_front();
        core.journal.release(self.root.point.journal);
        core.state.extents.spare.extend(core.state.dirty.retire());
        core.ops.stats.checkpoints += 1;
        if self.cuts.is_empty() && self.is_asked(core) {
            self.cut(core);
        }
        Phase::Idle
    }
}
