//! Checks that what clients saw of one block is linearizable.
//!
//! A block is eight sectors, and each holds the stamp of the write that last covered it. Every
//! write has its own stamp, apart from trims, which all leave [`Stamp::ZEROES`]. An operation on
//! part of a block is atomic like any other. The simulator and `ballast verify` share this checker.

#![deny(clippy::disallowed_methods)]

mod search;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use search::check_block;

/// How many sectors a block has. Each is written whole or not at all.
pub const SECTORS: usize = 8;

/// Names the write that a sector came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(pub u64);

impl Stamp {
    /// Never written, or trimmed.
    pub const ZEROES: Self = Self(0);
}

/// One client's request, as far as it touches one block. All times are on one clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Op {
    /// When the client's connection was opened. See [`Outcome::Unknown`].
    pub connected: u64,
    /// When the request was sent.
    pub start: u64,
    /// The sectors of the block that it touches.
    pub sectors: Range<usize>,
    /// Whether it reads or writes, and what.
    pub kind: Kind,
    /// When it ended, and how.
    pub outcome: Outcome,
}

/// What an operation does to its sectors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It gives them this stamp.
    Write(Stamp),
    /// What was seen, indexed by sector. Only [`Op::sectors`] count.
    Read([Stamp; SECTORS]),
}

/// What a client learnt of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It took effect by this time.
    Done(u64),
    /// It took effect by this time, or never will.
    Failed(u64),
    /// No answer came. It may take effect at any time or never, but not after a client that
    /// connected later than `fenced` has used any of its sectors. `u64::MAX` if nothing fences it.
    Unknown {
        /// When its connection ceased to have the volume.
        fenced: u64,
    },
}

/// Each names an operation by its index in the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// No order of the operations lets this one see what it saw.
    #[error("no order of the operations explains operation {0}")]
    NotLinearizable(usize),
    /// The problem is NP-complete, so the search is bounded. This is never counted as a pass.
    #[error("too many operations overlap operation {0} to decide")]
    Undecided(usize),
}
