//! Making copies right: catch-up, scrub, and the mending of single blocks, by one mechanism.
//!
//! A `survey` walks a group's chunks beside another member's and picks those that need a look. A
//! `chunk` repair compares checksums and fetches the blocks that differ, from a `source`. All of it
//! runs when `schedule` and the scheduler allow, most urgent first.

mod block_set;
mod chunk;
mod drive;
mod lost;
mod opinion;
mod patience;
mod schedule;
mod scrub;
mod source;
mod survey;
mod unwritten;
mod work;

use ballast_map::{CHUNK_SIZE, Time};

pub(crate) use self::drive::{handle_answer, handle_read};
use self::lost::LostBlocks;
use self::patience::Patience;
use self::schedule::Queue;
pub(crate) use self::schedule::schedule;
use self::scrub::Scrub;
use self::source::SourceReads;
pub(crate) use self::source::{SourceRead, handle_ask};
use self::unwritten::Unwritten;
pub(crate) use self::work::{Work, is_due_for_scrubs};
use crate::group::Groups;

/// What the repairs of all of a node's groups share.
#[derive(Default)]
pub(crate) struct Repairs {
    /// When the scheduler should next run.
    pub due: Time,
    /// Nothing if it has to be drawn up again.
    queue: Option<Queue>,
    pub source_reads: SourceReads,
    pub scrub: Scrub,
    pub lost: LostBlocks,
    pub bytes_copied: u64,
    chunks_caught_up: u64,
    patience: Patience,
    unwritten: Unwritten,
}

impl Repairs {
    pub fn wake(&mut self) {
        self.due = Time(0);
    }

    /// Which groups have work, or how urgent it is, may have changed.
    pub fn reorder(&mut self) {
        self.queue = None;
        self.wake();
    }

    /// Supposes that the chunks to come will differ as much as those so far.
    pub fn bytes_to_copy(&self, groups: &Groups) -> u64 {
        let each = self.bytes_copied.checked_div(self.chunks_caught_up).unwrap_or(CHUNK_SIZE);
        groups.iter().map(|group| group.replica.work.chunks_to_catch_up()).sum::<u64>()
            * each.min(CHUNK_SIZE)
    }
}
