//! Checkpoints, which move a closed generation out of the journal.
//!
//! One runs at a time, oldest first: [`drain`], [`fold`], [`image`], [`logs`], a flush, and the root.
//! Until the root is written the previous checkpoint stands. Blocks that the drain has overwritten
//! by then are all in the journal, since it waits for the generation's records to be vouched for. Pages,
//! the image and the logs are never written where the standing root points.

mod drain;
mod fold;
pub mod image;
pub mod logs;
mod sweep;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::smallvec;

use ballast_map::Rewrites;
use ballast_wire::Signature;

use self::drain::Drain;
use self::fold::Fold;
use self::image::{ImageWriter, Scope};
use self::logs::LogWriter;
use crate::claims::Claims;
use crate::deletions::Deletions;
use crate::device::IoClass;
use crate::direct::Direct;
use crate::frame::Header;
use crate::layout::{BLOCK, Place, ROOTS};
use crate::ops::Purpose;
use crate::pacing::{self, Progress, Urgency};
use crate::read::{Fence, Reads};
use crate::root::{Point, Root};
use crate::state::SharedLogs;
use crate::{Core, Ticket};

/// A checkpoint does not fit its area: the tails are far over their budget.
#[derive(Clone, Copy, Debug)]
pub struct Overflow;

/// What a writer of frames has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A frame, at this cost.
    Wrote(usize),
    Done,
    /// The area is full.
    Overflow,
}

/// What a checkpoint needs to know of the moment when its generation was closed.
#[derive(Debug)]
struct Boundary {
    point: Point,
    logs: SharedLogs,
    claims: Claims,
    rewrites: Arc<Rewrites>,
    deletions: Arc<Deletions>,
    signature: Option<Arc<Signature>>,
    clock: u64,
    pressing_clock: u64,
}

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Idle,
    /// For the generation's records and direct patches, and for reads of what will be overwritten.
    Waiting(Fence),
    Draining,
    Folding,
    Imaging(Box<ImageWriter>),
    Logging(Box<ImageWriter>, Box<LogWriter>),
    Written(Box<Next>),
    Flushing(Box<Next>),
    /// With how many of the roots have been started.
    Rooting(Box<Next>, usize),
}

/// The root that is about to stand, and the frames that it adds to the image.
#[derive(Debug)]
struct Next {
    root: Root,
    frames: Vec<Header>,
}

#[derive(Debug)]
pub struct Checkpoints {
    /// The last that is durable.
    root: Root,
    /// Of the roots to come.
    format: ballast_map::Format,
    /// How many copies of the standing root have been started in that format.
    restamped: usize,
    /// Those of its image.
    frames: VecDeque<Header>,
    /// One for each closed generation.
    boundaries: VecDeque<Boundary>,
    /// The clock when the open generation began.
    opened: u64,
    /// Generations with lower numbers are not to wait for traffic.
    asked: u64,
    /// Of the next image to be begun.
    scope: Scope,
    phase: Phase,
    progress: Progress,
    drain: Drain,
    fold: Fold,
    /// The work after the drain: by this checkpoint so far, or by the last, as the next's estimate.
    later_work: u64,
    /// The cost of frames, the flush or the roots.
    in_flight: usize,
}

impl Checkpoints {
    pub fn new(root: Root, frames: VecDeque<Header>, opened: u64) -> Self {
        Self {
            root,
            format: root.format,
            restamped: 0,
            frames,
            boundaries: VecDeque::new(),
            opened,
            asked: 0,
            scope: Scope::Changes,
            phase: Phase::Idle,
            progress: Progress::default(),
            drain: Drain::default(),
            fold: Fold::default(),
            later_work: 0,
            in_flight: 0,
        }
    }

    pub fn root(&self) -> &Root {
        &self.root
    }

    pub fn frames(&self) -> &VecDeque<Header> {
        &self.frames
    }

    pub fn closed(&self) -> usize {
        self.boundaries.len()
    }

    /// How many generations the journal has advanced by, beyond what checkpoints have made up for.
    pub fn arrears(&self, core: &Core) -> f64 {
        let Some(oldest) = self.boundaries.front() else { return 0.0 };
        let elapsed = (core.journal.end() - oldest.point.journal) as f64
            / core.layout.shape.generation_bytes() as f64;
        let Progress { total, done, .. } = self.progress;
        let has_begun = !matches!(self.phase, Phase::Idle | Phase::Waiting(_));
        let made_up = if has_begun { done.min(total) as f64 / total.max(1) as f64 } else { 0.0 };
        // Trims close generations without filling the journal, and each of those holds memory.
        let surplus = self.boundaries.len().saturating_sub(3) as f64 / 2.0;
        (elapsed - made_up).max(surplus)
    }

    pub fn draining(&self) -> &[Range<Place>] {
        self.drain.in_flight()
    }

    /// Asks for a checkpoint of everything so far, whether or not there is traffic to pace it.
    pub fn ask(&mut self, core: &Core) {
        self.asked = core.state.dirty.open_number() + 1;
    }

    /// Likewise, if the disk is not yet in this format. It is from that checkpoint on at the latest.
    pub fn use_format(&mut self, format: ballast_map::Format, core: &Core) {
        if format > self.format && format.is_known() {
            self.format = format;
            self.ask(core);
        }
    }

    /// Whether the standing root is being written again, in a later format. The journal must wait for
    /// that, since an older program would take a record of that format for damage.
    pub fn is_restamping(&self) -> bool {
        ballast_map::Format::FROZEN < self.root.format && self.root.format < self.format
    }

    /// Asks for a checkpoint of the records up to `ticket`.
    pub fn ask_through(&mut self, ticket: Ticket, core: &Core) {
        let points = std::iter::once(&self.root.point)
            .chain(self.boundaries.iter().map(|boundary| &boundary.point));
        let needed = points.take_while(|point| point.ticket < ticket).count() as u64;
        self.asked = self.asked.max(core.state.dirty.oldest_number() + needed);
    }

    /// Likewise, and the image on the disk is not to be built on.
    pub fn ask_for_whole_image(&mut self, core: &Core) {
        self.scope = Scope::Whole;
        self.ask(core);
    }

    pub fn is_asked(&self, core: &Core) -> bool {
        core.state.dirty.oldest_number() < self.asked
    }

    /// Called before each record. However far the disk lags, a generation then fits the journal,
    /// so there is always one whose checkpoint can make room.
    pub fn close_if_due(&mut self, core: &mut Core) {
        let last = self.boundaries.back().map_or(&self.root.point, |boundary| &boundary.point);
        let size = core.layout.shape.generation_bytes() / BLOCK;
        // Changes that take no room in the journal can share a checkpoint when those fall behind.
        let max_work = if self.boundaries.is_empty() { size } else { 8 * size };
        if (core.journal.end() - last.journal) / BLOCK >= size
            || core.clock() - self.opened >= max_work
        {
            self.close_generation(core);
        }
    }

    pub fn pump(
        &mut self,
        core: &mut Core,
        reads: &Reads,
        direct: &Direct,
    ) -> Result<(), Overflow> {
        if self.boundaries.is_empty() && self.is_asked(core) {
            self.close_generation(core);
        }
        while self.restamp(core) && !self.boundaries.is_empty() {
            let is_idle = self.in_flight == 0;
            let (phase, is_waiting) = match std::mem::take(&mut self.phase) {
                Phase::Idle => (Phase::Waiting(reads.fence()), false),
                Phase::Waiting(fence) if reads.have_passed(fence) && self.is_safe(core, direct) => {
                    (self.begin(core), false)
                }
                Phase::Draining if self.drain(core) => (Phase::Folding, false),
                Phase::Folding if self.fold(core) => (self.begin_image(core), false),
                Phase::Imaging(image) if self.in_flight < self.depth(core) => {
                    (self.write_image(image, core)?, false)
                }
                Phase::Logging(image, logs) if self.in_flight < self.depth(core) => {
                    (self.write_logs(image, logs, core)?, false)
                }
                Phase::Written(next) if is_idle => (self.flush(next, core), false),
                Phase::Flushing(next) if is_idle => (self.write_root(next, 0, core), false),
                Phase::Rooting(next, copy) if is_idle => (self.write_root(next, copy, core), false),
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
            Purpose::FoldRead(page) => self.fold.handle_read(page, bytes, &self.root, core),
            Purpose::FoldWrite(first, count) => self.fold.handle_written(first, count, core),
            Purpose::Checkpoint(cost) => self.in_flight -= cost,
            _ => unreachable!("{purpose:?} is no part of a checkpoint"),
        }
    }

    fn close_generation(&mut self, core: &mut Core) {
        core.journal.close_batch();
        self.opened = core.clock();
        let pressing_clock = core.pressing_clock();
        let Core { state, journal, .. } = core;
        let point = Point {
            ticket: journal.last(),
            journal: journal.end(),
            life: journal.life(),
            incarnation: state.incarnation,
            damaged: state.damaged,
            checksum_key: state.checksum_key,
            group_bits: state.index.group_bits(),
        };
        let (logs, claims) = (state.logs.share(), state.claims.clone());
        let (rewrites, signature) = (state.rewrites.clone(), state.signature.clone());
        self.boundaries.push_back(Boundary {
            point,
            logs,
            claims,
            rewrites,
            deletions: state.deletions.clone(),
            signature,
            clock: self.opened,
            pressing_clock,
        });
        state.dirty.close();
    }

    fn is_safe(&self, core: &mut Core, direct: &Direct) -> bool {
        let generation = core.state.dirty.oldest_number();
        core.journal.vouch_for(self.boundaries[0].point.ticket, &mut core.ops)
            && direct.oldest().is_none_or(|patch| patch.generation > generation)
    }

    fn begin(&mut self, core: &mut Core) -> Phase {
        let generation = core.state.dirty.oldest();
        self.progress = Progress {
            total: Drain::total(generation) + std::mem::take(&mut self.later_work),
            generation: core.layout.shape.generation_bytes() / BLOCK,
            ..Progress::default()
        };
        self.drain = Drain::new(generation);
        core.sums.ripen_flawed();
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
        let depth = |elapsed| pacing::depth(Progress { elapsed, ..self.progress }, urgency);
        let Boundary { clock, pressing_clock, .. } = self.boundaries[0];
        // Repair keeps a checkpoint going, but tenants would wait behind one that it hurried.
        let gentle = depth(core.clock() - clock).min(pacing::MIN_DEPTH);
        depth(core.pressing_clock().saturating_sub(pressing_clock)).max(gentle)
    }

    /// Says whether the step is over.
    fn drain(&mut self, core: &mut Core) -> bool {
        while let Some(depth) = Some(self.depth(core)).filter(|depth| self.drain.load() < *depth) {
            if !self.drain.step(depth, core) {
                break;
            }
            self.progress.done = self.drain.done();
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
            self.later_work += 1;
        }
        false
    }

    fn count_frame(&mut self, cost: usize) {
        self.in_flight += cost;
        self.progress.done += cost as u64;
        self.later_work += cost as u64;
    }

    fn begin_image(&mut self, core: &mut Core) -> Phase {
        self.fold.end();
        let scope = std::mem::take(&mut self.scope);
        Phase::Imaging(Box::new(ImageWriter::new(self.root.image, scope, core)))
    }

    fn write_image(
        &mut self,
        mut image: Box<ImageWriter>,
        core: &mut Core,
    ) -> Result<Phase, Overflow> {
        match image.step(self.root.salt, core) {
            Step::Wrote(cost) => self.count_frame(cost),
            Step::Done => {
                return Ok(Phase::Logging(
                    image,
                    Box::new(LogWriter::new(
                        &mut self.boundaries[0],
                        &core.layout.shape,
                        self.format,
                    )),
                ));
            }
            Step::Overflow => return Err(Overflow),
        }
        Ok(Phase::Imaging(image))
    }

    fn write_logs(
        &mut self,
        image: Box<ImageWriter>,
        mut logs: Box<LogWriter>,
        core: &mut Core,
    ) -> Result<Phase, Overflow> {
        let (number, point) = (self.root.number + 1, self.boundaries[0].point);
        match logs.step(number, self.root.salt, core) {
            Step::Wrote(cost) => self.count_frame(cost),
            Step::Done => {
                let (image, frames) = (image.root(&self.frames), image.into_frames());
                let root = Root {
                    format: self.format,
                    number,
                    point,
                    image,
                    logs: logs.root,
                    ..self.root
                };
                // The last root still opens, which this one would not.
                root.is_valid().then_some(()).ok_or(Overflow)?;
                return Ok(Phase::Written(Box::new(Next { root, frames })));
            }
            Step::Overflow => return Err(Overflow),
        }
        Ok(Phase::Logging(image, logs))
    }

    fn flush(&mut self, next: Box<Next>, core: &mut Core) -> Phase {
        core.ops.flush();
        self.in_flight = 1;
        Phase::Flushing(next)
    }

    fn write_root(&mut self, mut next: Box<Next>, copy: usize, core: &mut Core) -> Phase {
        let Some(&offset) = ROOTS.get(copy) else { return self.finish(*next, core) };
        next.root.format = next.root.format.max(self.root.format);
        self.write_copy(next.root, offset, core);
        Phase::Rooting(next, copy + 1)
    }

    fn write_copy(&mut self, root: Root, offset: u64, core: &mut Core) {
        let parts = smallvec![root.encode()];
        core.ops.write_durably(Purpose::Checkpoint(1), IoClass::Apply, offset, parts);
        self.in_flight = 1;
    }

    /// Says whether checkpoints may go on. One that is writing its roots finishes that first.
    fn restamp(&mut self, core: &mut Core) -> bool {
        if !self.is_restamping() || matches!(self.phase, Phase::Rooting(..)) {
            return true;
        }
        let root = Root { format: self.format, ..self.root };
        match ROOTS.get(self.restamped) {
            _ if self.in_flight > 0 => {}
            Some(&offset) => {
                self.restamped += 1;
                self.write_copy(root, offset, core);
            }
            None => (self.root, self.restamped) = (root, 0),
        }
        !self.is_restamping()
    }

    fn finish(&mut self, Next { root, frames }: Next, core: &mut Core) -> Phase {
        self.root = root;
        self.frames.extend(frames);
        while self.frames.pop_front_if(|it| it.stamp().position < root.image.start).is_some() {}
        self.boundaries.pop_front();
        core.journal.release(root.point.journal);
        core.state.extents.cool(core.state.dirty.retire());
        core.ops.stats.checkpoints += 1;
        if self.boundaries.is_empty() && self.is_asked(core) {
            self.close_generation(core);
        }
        Phase::Idle
    }
}
