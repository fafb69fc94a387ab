//! Which background work a node does next: the most urgent, as far as the scheduler allows.
//!
//! Work waits only for more urgent work that is moving. A repair may be held up without end, by a
//! full disk, a silent source or a member that is down, and it then takes no room from the others.

use std::time::Duration;

use ballast_map::{BLOCK_SIZE, GroupId, NodeId, Time};
use ballast_wire::replica::{Question, Urgency};
use smallvec::SmallVec;

use super::chunk::Step;
use super::source;
use crate::context::Context;
use crate::group::Groups;
use crate::repairs::Queue;

/// Few chunks at a time from each of several groups, so that many sources share the work.
pub(super) const CHUNKS_OF_A_GROUP: usize = 4;
/// In all, and from any one source.
const MAX_PIECES: usize = 16;
/// A node that returns asks for little but a block or two at a time. So many of those count as one in
/// all, which spreads them over the sources.
const SCRAPS: usize = 6;
/// A piece that has been awaited for this long counts only against its own source.
const OVERDUE: Duration = Duration::from_millis(250);

/// What this node's repairs are waiting for.
#[derive(Default)]
pub(super) struct Load {
    scraps: usize,
    sources: SmallVec<[(NodeId, usize); 16]>,
}

impl Load {
    /// Counts a piece that has `waited` for a source, or for our own disk.
    pub fn add(&mut self, step: Step, waited: Duration) {
        let is_small = matches!(step, Step::Ask(_, Question::Data { span, .. }) if span.count <= 2);
        if waited < OVERDUE {
            self.scraps += if is_small { 1 } else { SCRAPS };
        }
        let Step::Ask(node, _) = step else { return };
        match self.sources.iter_mut().find(|(source, _)| *source == node) {
            Some((_, load)) => *load += 1,
            None => self.sources.push((node, 1)),
        }
    }

    pub fn on(&self, node: NodeId) -> usize {
        self.sources.iter().find(|(source, _)| *source == node).map_or(0, |(_, load)| *load)
    }

    pub fn may_ask(&self, node: NodeId) -> bool {
        self.on(node) < MAX_PIECES
    }
}

/// Sources set other repair aside in an emergency, so what it waits for takes no room from that.
#[derive(Default)]
struct Loads {
    one_copy: Load,
    all: Load,
}

/// Returns whether it ran.
pub(crate) fn schedule(groups: &mut Groups, cx: &mut Context) -> bool {
    if !cx.repairs.unwritten.settle(&cx.store) && cx.now < cx.repairs.due {
        return false;
    }
    let mut queue = cx.repairs.queue.take().unwrap_or_else(|| line_up(groups, cx));
    queue.retain(|(_, id)| groups.get(*id).is_some_and(|group| !group.replica.work.is_idle()));

    let mut load = Load::default();
    for (urgency, id) in &queue {
        if groups.replica(*id).settle_repairs(cx, &mut load, *urgency) {
            groups.stir(*id);
        }
    }
    start_pieces(groups, cx, &queue);
    cx.repairs.queue = Some(queue);
    true
}

fn line_up(groups: &Groups, cx: &Context) -> Queue {
    let working = groups.iter().map(|group| &group.replica).filter(|it| !it.work.is_idle());
    let mut queue: Queue = working.map(|replica| (replica.urgency(cx), replica.id)).collect();
    queue.sort_unstable();
    queue
}

fn start_pieces(groups: &mut Groups, cx: &mut Context, queue: &[(Urgency, GroupId)]) {
    let mut loads = Loads::default();
    for &(urgency, id) in queue {
        let work = &groups.replica(id).work;
        work.count(cx.now, &mut loads.all);
        if urgency == Urgency::OneCopy {
            work.count(cx.now, &mut loads.one_copy);
        }
    }

    cx.repairs.due = loop {
        let first = before_answers(cx, queue);
        let has_started = start_piece(groups, cx, first, &mut loads).is_ok();
        cx.repairs.has_just_served = !has_started
            && match (source::serve_one(groups, cx), start_piece(groups, cx, queue, &mut loads)) {
                (Err(to_serve), Err(to_start)) => break to_serve.min(to_start),
                (_, started) => started.is_err(),
            };
        cx.repairs.is_owed_turn = false;
    };
}

/// The work that goes before the next answer to another node. The two take turns if they are equally
/// urgent, or a node that is asked much would do none of its own, and its askers would never go elsewhere.
fn before_answers<'a>(cx: &Context, queue: &'a [(Urgency, GroupId)]) -> &'a [(Urgency, GroupId)] {
    let next = cx.repairs.source_reads.queued.keys().next().filter(|_| cx.repairs.has_just_served);
    &queue[..next.map_or(0, |(asked, _)| queue.partition_point(|(own, _)| own <= asked))]
}

/// Starts a piece of this node's own work if it is time to. If not, says when it may be.
fn start_piece(
    groups: &mut Groups,
    cx: &mut Context,
    queue: &[(Urgency, GroupId)],
    loads: &mut Loads,
) -> Result<(), Time> {
    let piece = usize::from(cx.scheduler.piece_blocks(cx.now)) * BLOCK_SIZE;
    if !cx.repairs.unwritten.has_room(&cx.store, piece) {
        return Err(Time::NEVER);
    }
    // Groups on one copy take turns, or a small one would stall for as long as a big one.
    let served = queue.partition_point(|it| *it <= (Urgency::OneCopy, cx.repairs.last_stalled));
    let stalled = queue.partition_point(|it| it.0 <= Urgency::OneCopy);
    let (served, next, rest) = (&queue[..served], &queue[served..stalled], &queue[stalled..]);
    for &(urgency, id) in next.iter().chain(served).chain(rest) {
        let load = if urgency == Urgency::OneCopy { &mut loads.one_copy } else { &mut loads.all };
        if load.scraps >= MAX_PIECES * SCRAPS {
            break;
        }
        let due = cx.scheduler.next_piece(cx.now, urgency);
        if due > cx.now {
            return Err(due);
        }
        if groups.replica(id).step_survey(cx, load, urgency) {
            if urgency == Urgency::OneCopy {
                cx.repairs.last_stalled = id;
            }
            return Ok(());
        }
    }
    Err(Time::NEVER)
}
