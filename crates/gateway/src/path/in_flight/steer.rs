//! Which member a read goes to.
//!
//! A chunk has a usual member, so that its checksums are cached on one node and not three. A read
//! goes elsewhere when that member has lately been much slower than another. Bad marks fade, so a
//! member that is shunned is tried again, less often the worse it was.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, Group, NodeId, Time};
use rustc_hash::FxHashMap;

use crate::lane::Lane;
use crate::path::divide;
use crate::path::piece::Piece;

/// How many times slower than another member the usual one may be.
const TOLERANCE: u32 = 3;
/// A member's mark halves this often while nothing is read from it.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// What a broken link counts as.
const UNREACHABLE: Duration = Duration::from_millis(200);
const MAX_STRAGGLERS: usize = 64;

#[derive(Default)]
pub struct Steering {
    marks: FxHashMap<NodeId, Mark>,
    /// The same over all members: what to expect of one that has not been read from.
    typical: Duration,
    /// Reads that another member answered first. Their own answers say how slow a node really is.
    stragglers: VecDeque<(u64, NodeId, Time)>,
}

/// A moving average of a member's latency.
#[derive(Clone, Copy, Default)]
struct Mark {
    latency: Duration,
    updated: Time,
}

impl Mark {
    fn at(self, now: Time) -> Duration {
        let halvings =
            (now.0.saturating_sub(self.updated.0)) / HALF_LIFE.as_nanos().clamped::<u64>();
        Duration::from_nanos(self.latency.as_nanos().clamped::<u64>() >> halvings.min(63))
    }
}

/// How many small reads a piece is worth, in time.
pub fn effort(piece: &Piece) -> u32 {
    1 + u32::from(divide::span_of(&piece.range).count.min(ballast_wire::MAX_BLOCKS)) / 8
}

/// The member that is asked first for a chunk, unless it has been slow.
pub fn usual_member(group: &Group, key: ChunkKey) -> NodeId {
    group.acting[(key.hash() >> 32) as usize % group.acting.len()]
}

impl Steering {
    /// Members that have not been asked come first, then the one that was asked longest ago. One that
    /// lags is still a member only where it cannot be dropped. One on this machine must have its answer
    /// confirmed by the others, so it can be no faster than they are.
    pub fn choose(&self, now: Time, lane: &Lane, piece: &Piece) -> NodeId {
        let map = lane.feed.map();
        let acting = &piece.group(map).acting;
        let usual = match &piece.path {
            // Every clone wants the same few chunks of its parent, so the members share each of those.
            Some(path) if path.is_in_ancestor() => {
                let turn = piece.range.start / ballast_map::SEGMENT_SIZE % acting.len() as u64;
                acting[usize::try_from(turn).expect("it is less than a length")]
            }
            _ => usual_member(piece.group(map), piece.key),
        };
        let cost = |node| match self.marks.get(&node) {
            Some(mark) if map.settings.isolation => mark.at(now).max(self.typical),
            _ => self.typical,
        };
        let rank = |&node: &NodeId| {
            let cost = if node == usual { cost(node) } else { cost(node) * TOLERANCE };
            let is_near = lane.session.shares_machine_with(map, node);
            (piece.sent_to(node), map.is_lagging(node), is_near, cost, node != usual)
        };
        acting.iter().copied().min_by_key(rank).expect("an acting set is never empty")
    }

    pub fn handle_answer(&mut self, now: Time, number: u64, from: NodeId, piece: &Piece) {
        for &(node, sent) in &piece.asked {
            if node == from {
                let latency = (now - sent) / effort(piece);
                self.record(now, node, latency);
                // Capped, so that one sick member does not change what is typical.
                let capped = latency.min(self.typical * 2 + Duration::from_micros(50));
                self.typical = (self.typical * 31 + capped) / 32;
            } else {
                if self.stragglers.len() == MAX_STRAGGLERS {
                    self.stragglers.pop_front();
                }
                self.stragglers.push_back((number, node, sent));
            }
        }
    }

    pub fn handle_straggler(&mut self, now: Time, number: u64, from: NodeId) {
        let at = self.stragglers.iter().position(|it| (it.0, it.1) == (number, from));
        if let Some((_, node, sent)) = at.and_then(|at| self.stragglers.remove(at)) {
            self.record(now, node, now - sent);
        }
    }

    pub fn handle_disconnect(&mut self, now: Time, node: NodeId) {
        self.marks.insert(node, Mark { latency: UNREACHABLE, updated: now });
    }

    /// A read is late, and will take longer still. Waiting for its answer to say so would send
    /// every read meanwhile the same way.
    pub fn handle_late(&mut self, now: Time, node: NodeId, waited: Duration) {
        self.record(now, node, waited * 2);
    }

    fn record(&mut self, now: Time, node: NodeId, latency: Duration) {
        let mark = self.marks.entry(node).or_default();
        *mark = Mark { latency: (mark.at(now) * 3 + latency) / 4, updated: now };
    }
}
