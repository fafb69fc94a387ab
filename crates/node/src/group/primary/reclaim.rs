//! Winning back space after a snapshot is deleted or a volume rolled back, as the map's plans say.
//!
//! A dead layer is freed. Two layers of a run are merged a segment at a time: the upper one's
//! blocks are written to the lower, and then its segment is freed. That costs what was written
//! between two snapshots and never what lies beneath, and takes at most one segment of space.
//!
//! Every entry is an ordinary one, and none changes what any reader sees. So the work can stop
//! anywhere, and whichever member is primary next finds what is left by looking.
//!
//! Nobody waits for it, but its entries go through three journals, where nothing can pass them. So a
//! node makes one move at a time, a slice at a time, at repair's pace. A segment that is often written
//! would always overtake so slow a move, and so what the first pass has left goes whole.
//!
//! Tenants can take space faster than any fixed pace wins it back. So where deleted layers pile up, each
//! write that takes a segment *pays* for moves, which go whole and wait for no turn.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{
    BLOCK_SIZE, ChunkKey, Epoch, LayerSet, ReclaimPlan, SEGMENT_BLOCKS, Span, Time, VolumeId,
};
use ballast_store::{Layer, Segment, Want};
use ballast_wire::{Blocks, Checksum, Entry, Op, Position};

use super::Primary;
use super::admit::Obstacle;
use crate::context::Context;
use crate::group::Replica;
use crate::reads::Reader;

/// How many chunks are looked at in one turn.
const SCAN_STEP: usize = 64;
const SCAN_EVERY: Duration = Duration::from_micros(200);
/// How soon segments that were busy, damaged or short of room are tried again.
const PASS_AGAIN: Duration = Duration::from_millis(200);
/// A move that takes longer is in a group that is held up, and the others go on without it.
const MAX_MOVE: Duration = Duration::from_millis(200);
/// Merging is behind in a chunk that has this many layers to be rid of. One deletion leaves one.
const BEHIND: usize = 2;
/// The moves that a new segment pays for there, since not every move frees one, and the most that are saved up.
const MOVES_FOR_A_SEGMENT: usize = 2;
const MAX_PAID: usize = 64;

#[derive(Default)]
pub(in crate::group) struct Reclaimer {
    round: Epoch,
    /// This pass began in an earlier round, and so says nothing of what is left in this one.
    is_carried_over: bool,
    /// The moves that tenants' writes have paid for.
    paid: usize,
    /// The chunk that this pass has come to, and the segments of it that it has had to leave.
    cursor: (ChunkKey, Skipped),
    /// The volumes in which this pass has left something.
    left: BTreeSet<VolumeId>,
    /// The same of the last whole pass in this round.
    left_before: Option<BTreeSet<VolumeId>>,
    /// Nothing is looked at until this entry is applied, nor before this time.
    after: (u64, Time),
    step: Option<Step>,
    /// It has the node's turn, from when a step begins until its entries have been applied.
    has_turn: bool,
    /// When that entry was made, if the brake is to hear how long it takes.
    timed_from: Option<Time>,
}

/// Segments of one chunk, each with its layer.
type Skipped = BTreeSet<(u32, u8)>;

/// The move of one segment down a layer.
struct Step {
    upper: ChunkKey,
    lower: ChunkKey,
    /// Nothing can lie beneath `lower`, so it needs no masks.
    is_bottom: bool,
    segment: u8,
    token: u64,
    /// The entries that are still to be made. Nothing while the segment is being read.
    entries: Option<VecDeque<(ChunkKey, Op)>>,
}

enum Task {
    Free(ChunkKey),
    Move {
        upper: ChunkKey,
        lower: ChunkKey,
        is_bottom: bool,
        segment: u8,
    },
    /// Something is left to do here, but not in this pass.
    Later,
}

/// The next thing to do to a chunk with these `layers`, lowest first, without touching `left` segments.
fn next_chore(plan: &ReclaimPlan, layers: &[Layer], left: &Skipped) -> Option<Task> {
    if let Some(dead) = layers.iter().find(|layer| plan.dead.contains(layer.key.layer)) {
        return Some(Task::Free(dead.key));
    }
    let mut task = None;
    // Not only the lowest pair of a run: that one may need the room which the next would free.
    let pairs = plan.runs.iter().flat_map(|run| {
        let own = layers.iter().filter(|layer| run.contains(layer.key.layer));
        own.clone()
            .zip(own.skip(1))
            .enumerate()
            .map(|(at, pair)| (pair, at == 0 && run.contains(0)))
    });
    for ((lower, upper), is_bottom) in pairs {
        let present = (0..).zip(upper.segments).filter(|(_, it)| *it != Segment::Absent);
        let mut present = present.map(|(segment, _): (u8, _)| segment).peekable();
        if present.peek().is_none() {
            return Some(Task::Free(upper.key));
        }
        if let Some(segment) = present.find(|segment| !left.contains(&(upper.key.layer, *segment)))
        {
            return Some(Task::Move { upper: upper.key, lower: lower.key, is_bottom, segment });
        }
        task = Some(Task::Later);
    }
    task
}

/// How many of a chunk's `layers` the plan does away with.
fn surplus(plan: &ReclaimPlan, layers: &[Layer]) -> usize {
    let among = |set: &LayerSet| layers.iter().filter(|it| set.contains(it.key.layer)).count();
    among(&plan.dead) + plan.runs.iter().map(|run| among(run).saturating_sub(1)).sum::<usize>()
}

impl Step {
    fn plan_entries(&mut self, blocks: &Blocks, slice: u16) {
        let class = |sum: Checksum| Some(sum).filter(|sum| !sum.has_bytes());
        let slices = blocks.runs(class).flat_map(|(span, class)| {
            let (most, end) = (if class.is_none() { slice } else { span.count }, span.blocks().end);
            let firsts = span.blocks().step_by(most.into());
            firsts.map(move |first| (Span { first, count: most.min(end - first) }, class))
        });
        let copies = slices.filter_map(|(span, class)| match class {
            None => Some(Op::Write(blocks.slice(span))),
            Some(Checksum::HOLE) => None,
            Some(_) if self.is_bottom => Some(Op::Zero(span)),
            Some(_) => Some(Op::Mask(span)),
        });
        let free = (self.upper, Op::Zero(Span::segment(self.segment)));
        self.entries = Some(copies.map(|op| (self.lower, op)).chain([free]).collect());
    }
}

impl Reclaimer {
    /// Whether the group has done all that the map asks.
    pub fn is_finished(&self, cx: &Context) -> bool {
        cx.map().reclaim.plans.is_empty() || self.left_over(cx).is_some_and(BTreeSet::is_empty)
    }

    /// The volumes whose plans are unfinished, once the group has been through all of the round's.
    pub fn left_over(&self, cx: &Context) -> Option<&BTreeSet<VolumeId>> {
        self.left_before.as_ref().filter(|_| self.round == cx.map().reclaim.round)
    }

    /// Whether the move that is under way goes a slice at a time.
    fn is_gentle(&self) -> bool {
        self.has_turn && self.left_before.is_none()
    }

    /// A tenant's write has taken so many new `segments` of the chunk.
    pub fn take_payment(&mut self, cx: &Context, key: ChunkKey, segments: usize) {
        let Some(plan) = cx.map().reclaim.plans.get(&key.volume) else { return };
        if surplus(plan, &Vec::from_iter(cx.store.layers(key))) >= BEHIND {
            self.paid = (self.paid + segments * MOVES_FOR_A_SEGMENT).min(MAX_PAID);
        }
    }

    /// Rounds may follow each other faster than a pass ends. One that began afresh for each would
    /// never come to the later volumes.
    fn begin_round(&mut self, round: Epoch, after: (u64, Time)) {
        let Self { paid, has_turn, .. } = *self;
        let cursor = (self.cursor.0, Skipped::new());
        let is_carried_over = cursor.0 != ChunkKey::default();
        *self = Self { round, is_carried_over, paid, cursor, after, has_turn, ..Self::default() };
    }

    fn end_pass(&mut self, now: Time) {
        let left = std::mem::take(&mut self.left);
        self.cursor = Default::default();
        if !std::mem::take(&mut self.is_carried_over) {
            (self.left_before, self.after.1) = (Some(left), now + PASS_AGAIN);
        }
    }

    /// A step whose segment is written meanwhile must not free it.
    pub fn follow(&mut self, entry: &Entry) {
        let is_overtaken = |step: &Step| entry.touches(step.upper, Span::segment(step.segment));
        if entry.request.is_some() && self.step.as_ref().is_some_and(is_overtaken) {
            self.leave_step();
        }
    }

    pub fn handle_read(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        token: u64,
        blocks: Blocks,
    ) {
        let is_gentle = self.is_gentle();
        let Some(step) = self.step.as_mut().filter(|step| step.token == token) else { return };
        let blocks = replica.work.damage.withhold_disputed(step.upper, blocks);
        // Even a block that is lost stays where it is, since some disk may yet read it. A later
        // layer can still be merged into this one, and replace it.
        if blocks.is_damaged() {
            replica.mend(cx, step.upper, &blocks);
            return self.leave_step();
        }
        if self.has_turn {
            cx.charge_reclaim((blocks.data.len() / BLOCK_SIZE).clamped());
        }
        let slice = cx.scheduler.slice_blocks(cx.now).filter(|_| is_gentle);
        step.plan_entries(&blocks, slice.unwrap_or(SEGMENT_BLOCKS));
    }

    fn leave_step(&mut self) {
        self.cursor.1.extend(self.step.take().map(|step| (step.upper.layer, step.segment)));
    }

    /// Moves the cursor on to the next chunk that has something to do, if one is near.
    fn scan(&mut self, cx: &Context, replica: &Replica) -> Option<Task> {
        for _ in 0..SCAN_STEP {
            let from = self.cursor.0;
            let mut plans = cx.map().reclaim.plans.range(from.volume..);
            let Some((&volume, plan)) = plans.next() else {
                self.end_pass(cx.now);
                return None;
            };
            let from = from.max(ChunkKey::new(volume, 0));
            let first =
                cx.store.chunks_from(replica.id, from).next().map(|(key, _)| key.in_layer(0));
            let Some(key) =
                first.filter(|it| it.volume == volume && !cx.map().deleted.contains(volume))
            else {
                self.cursor =
                    (ChunkKey { volume, index: u32::MAX, layer: 0 }.following(), Skipped::new());
                continue;
            };
            if key != self.cursor.0 {
                self.cursor = (key, Skipped::new());
            }
            let layers: Vec<_> = cx.store.layers(key).collect();
            match next_chore(plan, &layers, &self.cursor.1) {
                Some(Task::Later) => _ = self.left.insert(volume),
                Some(task) => return Some(task),
                None => {}
            }
            self.cursor = (key.following(), Skipped::new());
        }
        None
    }
}

impl Primary {
    /// For an active group, after the tenants' writes have had their turn.
    pub(super) fn reclaim(&mut self, cx: &mut Context, replica: &mut Replica) {
        if self.reclaimer.is_finished(cx) {
            return;
        }
        let round = cx.map().reclaim.round;
        if self.reclaimer.round != round {
            self.reclaimer.begin_round(round, (replica.last(cx).sequence, cx.now));
        }
        let is_applied = replica.log(cx).commit.sequence >= self.reclaimer.after.0;
        if let Some(then) = self.reclaimer.timed_from.take_if(|_| is_applied) {
            cx.scheduler.note_move(cx.now, cx.now - then);
        }
        if self.reclaimer.step.is_some() {
            return self.go_on_with_step(cx, replica);
        }
        if !is_applied {
            return;
        }
        if std::mem::take(&mut self.reclaimer.has_turn) {
            cx.next_merge = cx.now;
        }
        let is_paid = self.reclaimer.paid > 0;
        let due = self.reclaimer.after.1.max(if is_paid { cx.now } else { cx.next_reclaim() });
        if due > cx.now {
            return cx.wakeups.at(due, replica.id);
        }
        if !is_paid && cx.repairs.claims_turn(cx.now) {
            return cx.wakeups.at(cx.now + SCAN_EVERY, replica.id);
        }
        match self.reclaimer.scan(cx, replica) {
            Some(Task::Free(key)) => self.free_layer(cx, replica, key),
            Some(Task::Move { upper, lower, is_bottom, segment }) => {
                self.begin_step(
                    cx,
                    replica,
                    Step { upper, lower, is_bottom, segment, token: 0, entries: None },
                );
            }
            Some(Task::Later) | None => {}
        }
        cx.wakeups.at(cx.now + SCAN_EVERY, replica.id);
    }

    /// Frees a chunk that several trims have emptied between them.
    pub fn free_if_empty(&mut self, cx: &mut Context, replica: &mut Replica, key: ChunkKey) {
        if self.is_active(cx, replica)
            && cx.store.version(key) != Position::ZERO
            && cx.store.segments(key).iter().all(|segment| *segment == Segment::Absent)
            && !replica.log(cx).tail.iter().any(|entry| entry.touches(key, Span::WHOLE))
        {
            _ = self.propose_in_background(cx, replica, key, Op::Zero(Span::WHOLE));
        }
    }

    fn free_layer(&mut self, cx: &mut Context, replica: &mut Replica, key: ChunkKey) {
        let is_busy = replica.log(cx).tail.iter().any(|entry| entry.touches(key, Span::WHOLE));
        if is_busy || self.propose_in_background(cx, replica, key, Op::Zero(Span::WHOLE)).is_err() {
            self.reclaimer.left.insert(key.volume);
            self.reclaimer.cursor = (key.following(), Skipped::new());
        }
        if self.reclaimer.paid == 0 {
            cx.charge_reclaim(0);
        }
    }

    fn begin_step(&mut self, cx: &mut Context, replica: &mut Replica, step: Step) {
        let Step { upper, segment, .. } = step;
        let (span, token) = (Span::segment(segment), cx.token());
        self.reclaimer.step = Some(Step { token, ..step });
        if replica.log(cx).tail.iter().any(|entry| entry.touches(upper, span)) {
            return self.reclaimer.leave_step();
        }
        match self.reclaimer.paid.checked_sub(1) {
            Some(left) => self.reclaimer.paid = left,
            None => (self.reclaimer.has_turn, cx.next_merge) = (true, cx.now + MAX_MOVE),
        }
        let reader = Reader::Reclaim { token, is_paid: !self.reclaimer.has_turn };
        cx.read(replica.id, reader, upper, span, Want::Data);
    }

    fn go_on_with_step(&mut self, cx: &mut Context, replica: &mut Replica) {
        while let Some(Step { entries: Some(entries), .. }) = &mut self.reclaimer.step {
            let Some((key, op)) = entries.front().cloned() else {
                self.reclaimer.step = None;
                return;
            };
            let is_spared = self.reclaimer.is_gentle() && cx.scheduler.expects_tenants(cx.now);
            if is_spared && replica.log(cx).commit.sequence < self.reclaimer.after.0 {
                return;
            }
            match self.propose_in_background(cx, replica, key, op) {
                Ok(()) => self
                    .reclaimer
                    .step
                    .iter_mut()
                    .flat_map(|it| &mut it.entries)
                    .for_each(|it| drop(it.pop_front())),
                Err(Obstacle::Wait) => return,
                Err(Obstacle::NoSpace | Obstacle::Unreadable) => self.reclaimer.leave_step(),
            }
        }
    }

    pub(super) fn propose_in_background(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        key: ChunkKey,
        op: Op,
    ) -> Result<(), Obstacle> {
        // Its chunks are being purged from under the tail, so their versions say nothing of this copy.
        if cx.map().deleted.contains(key.volume) {
            return Err(Obstacle::Unreadable);
        }
        if crate::layers::is_unsynced(&cx.store, key) {
            replica.distrust(cx);
            return Err(Obstacle::Wait);
        }
        let bytes = if let Op::Write(blocks) = &op { blocks.data.len() } else { 0 };
        if !self.has_room_in_tail(cx, replica, bytes) {
            return Err(Obstacle::Wait);
        }
        self.find_room(cx, replica, key, &op)?;
        self.propose(cx, replica, None, key, op).map_err(|_| Obstacle::NoSpace)?;
        self.reclaimer.after.0 = replica.last(cx).sequence;
        self.reclaimer.timed_from = (self.reclaimer.has_turn && bytes > 0).then_some(cx.now);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_that_is_stuck_does_not_hold_up_the_pair_above() {
        let layer = |number, segment| Layer {
            key: ChunkKey::default().in_layer(number),
            version: Default::default(),
            segments: std::array::from_fn(|at| {
                if at == segment { Segment::Stored } else { Segment::Absent }
            }),
        };
        let layers = [layer(0, 0), layer(1, 4), layer(2, 4)];
        let plan = ReclaimPlan { dead: LayerSet::default(), runs: vec![LayerSet::up_to(2)] };
        let next = |left: &[(u32, u8)]| match next_chore(
            &plan,
            &layers,
            &left.iter().copied().collect(),
        ) {
            Some(Task::Move { upper, lower, .. }) => Some((upper.layer, lower.layer)),
            _ => None,
        };
        assert_eq!(next(&[]), Some((1, 0)));
        assert_eq!(next(&[(1, 4)]), Some((2, 1)));
        assert_eq!(next(&[(1, 4), (2, 4)]), None);
    }
}
