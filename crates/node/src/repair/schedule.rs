//! Which background work a node does next: the most urgent, as far as the pacer allows.

use ballast_map::{BLOCK_SIZE, GroupId, NodeId, Time};
use ballast_wire::replica::Urgency;
use smallvec::SmallVec;

use super::source;
use crate::context::Context;
use crate::group::Groups;

/// Few chunks at a time from each of several groups, so that many sources share the work.
const CHUNKS_OF_A_GROUP: usize = 2;
const MOST_CHUNKS: usize = 16;
const MOST_PIECES: usize = 16;

/// The groups that have work, most urgent first.
pub(super) type Queue = Vec<(Urgency, GroupId)>;

/// What this node's repairs are waiting for.
#[derive(Default)]
pub(super) struct Load {
    pub chunks: usize,
    pieces: usize,
    sources: SmallVec<[NodeId; 32]>,
}

impl Load {
    pub fn add(&mut self, source: Option<NodeId>) {
        self.pieces += 1;
        self.sources.extend(source);
    }

    pub fn on(&self, node: NodeId) -> usize {
        self.sources.iter().filter(|source| **source == node).count()
    }

    pub fn has_room_for_chunk(&self, in_group: usize) -> bool {
        in_group < CHUNKS_OF_A_GROUP && self.chunks < MOST_CHUNKS
    }
}

/// Returns whether it ran.
pub(crate) fn schedule(groups: &mut Groups, cx: &mut Context) -> bool {
    if !cx.repairs.unwritten.settle(&cx.store) && cx.now < cx.repairs.due {
        return false;
    }
    cx.pacer.handle_wake(cx.now);
    let mut queue = cx.repairs.queue.take().unwrap_or_else(|| line_up(groups, cx));
    queue.retain(|(_, id)| groups.get(*id).is_some_and(|group| !group.replica.work.is_idle()));

    let mut load = Load::default();
    for (_, id) in &queue {
        if groups.replica(*id).settle_repairs(cx, &mut load) {
            groups.stir(*id);
        }
    }
    // Less urgent work stops where it stands, and leaves its room to the rest.
    let least = if cx.map().settings.emergency { Urgency::OneCopy } else { Urgency::Scrub };
    start_pieces(groups, cx, &queue[..queue.partition_point(|(urgency, _)| *urgency <= least)]);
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
    let mut load = Load::default();
    queue.iter().for_each(|(_, id)| groups.replica(*id).work.count(&mut load));

    loop {
        let served = source::serve_one(groups, cx);
        let piece = usize::from(cx.pacer.piece(cx.now)) * BLOCK_SIZE;
        let may_start = cx.pacer.is_ready(cx.now)
            && load.pieces < MOST_PIECES
            && cx.repairs.unwritten.has_room(&cx.store, piece);
        let stepped = may_start
            && queue
                .iter()
                .any(|(urgency, id)| groups.replica(*id).step_survey(cx, &mut load, *urgency));
        if !served && !stepped {
            break;
        }
    }
    let has_work = !queue.is_empty() || !cx.repairs.errands.is_empty();
    cx.repairs.due = if has_work { cx.pacer.set_alarm(cx.now) } else { Time::NEVER };
}
