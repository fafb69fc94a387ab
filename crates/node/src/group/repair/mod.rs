//! Making copies right: catch-up, scrub, and the mending of single blocks, by one mechanism.
//!
//! A `survey` walks a group's chunks beside another member's and picks those that need a look. A
//! `chunk` repair compares checksums and fetches the blocks that differ, from a `source`. All of it
//! runs when `schedule` and the scheduler allow, most urgent first. What it cannot put right is
//! remembered as `damage`, and tried again.

mod block_set;
mod chunk;
mod damage;
mod drive;
mod opinion;
mod schedule;
mod source;
mod survey;
mod work;

pub(crate) use self::drive::{handle_answer, handle_read};
pub(crate) use self::schedule::schedule;
pub(crate) use self::source::{answer_without_copy, handle_ask};
pub(crate) use self::work::Work;
