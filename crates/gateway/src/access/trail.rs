//! Makes a write take effect once, though its transport submits it again after the lane has died.
//!
//! Such a write leaves a *trail* that outlives the process: the request that carries each of its pieces,
//! noted before that is sent. When the write comes again, it is cut into the same pieces. For each that
//! was sent, the primary is asked whether that request took effect, and only the others are written.
//!
//! A group counts a request as applied once its gateway has the answer, even a refusal. So a refusal is
//! noted too, before any later request can say that it has been heard.

use std::ops::Range;
use std::sync::Arc;

use ballast_wire::MAX_BLOCKS;
use ballast_wire::client::{Earlier, Write};
use serde::{Deserialize, Serialize};

use crate::Gateway;
use crate::lane::Lane;
use crate::path::divide;
use crate::path::job::Job;
use crate::path::piece::{Piece, Work};

/// What is known of one write's pieces. Its transport keeps that.
pub trait Trail: Send + Sync {
    /// Replaces what is known of the piece for `range`.
    fn note(&self, range: Range<u64>, fate: Fate);

    /// The first piece from `offset` on that is not [`Fate::Undone`].
    fn next(&self, offset: u64) -> Option<(Range<u64>, Fate)>;

    /// Puts what has been noted where the next process will find it. The gateway never calls this.
    fn flush(&self);
}

/// How far a piece has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It has had no effect, and will have none unless it is sent again.
    Undone,
    /// This request carries it, and has had no answer.
    Sent(Earlier),
    /// It has taken effect.
    Done,
}

impl Gateway {
    /// Takes the next trail with new notes. All must be flushed before anything is transmitted.
    pub fn poll_noted_trail(&mut self) -> Option<Arc<dyn Trail>> {
        self.lane.noted_trails.pop()
    }
}

impl Piece {
    /// Does nothing unless it is part of a write that leaves a trail.
    pub fn note(&self, lane: &mut Lane, fate: Fate) {
        if let Some(trail) = &self.trail {
            trail.note(self.range.clone(), fate);
            lane.noted_trails.push(trail.clone());
        }
    }

    /// Whether it only asks what became of an earlier request.
    pub fn is_inquiry(&self) -> bool {
        matches!(self.work, Work::Write(Write::Inquiry(_)))
    }
}

impl Job {
    /// Moves past the pieces that are known to have taken effect. Returns the range from whose start
    /// the next piece is to be cut, and the request that may have carried just that range already.
    pub fn follow_trail(&mut self, lane: &Lane) -> (Range<u64>, Option<Earlier>) {
        let is_own = |(range, _): &(Range<u64>, Fate)| {
            range.end <= self.range.end
                && !range.is_empty()
                && divide::first_piece(&self.kind, range.clone(), MAX_BLOCKS) == *range
        };
        while let Some(trail) = &self.trail
            && let Some((range, fate)) = trail.next(self.cursor).filter(is_own)
        {
            match fate {
                _ if range.start > self.cursor => return (self.cursor..range.start, None),
                Fate::Done => self.cursor = range.end,
                Fate::Sent(earlier) if can_ask_about(lane, earlier) => {
                    return (range, Some(earlier));
                }
                Fate::Sent(_) | Fate::Undone => trail.note(range, Fate::Undone),
            }
        }
        (self.cursor..self.range.end, None)
    }
}

/// A primary answers only for a life that has ended.
fn can_ask_about(lane: &Lane, earlier: Earlier) -> bool {
    !lane.session.is(earlier.incarnation)
}
