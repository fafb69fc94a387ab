//! What goes into the record.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::footprint::blocks_of;
use crate::nbd::Command;

/// Nanoseconds since the record began.
pub type Moment = u64;

/// One connection.
#[derive(Clone, Debug, Serialize)]
pub struct Session {
    /// Its volume's place in [`History::subjects`](super::History::subjects).
    pub subject: usize,
    /// The gateway that it went through.
    pub gateway: String,
    /// When it asked for the volume.
    pub asked: Moment,
    /// When it had the volume.
    pub opened: Moment,
    /// When it ended, if it has.
    pub closed: Option<Moment>,
    /// Why, if the client did not mean to close it.
    pub broke: Option<String>,
}

/// One request.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// Its connection's place in [`History::sessions`](super::History::sessions).
    pub session: usize,
    /// What it asked for.
    pub command: Command,
    /// Where its range begins, in bytes.
    pub offset: u64,
    /// How many bytes that has.
    pub length: u32,
    /// Taken before the request left, as the answer's time is taken after it came.
    pub sent: Moment,
    /// When it was answered, and how.
    pub answer: Answer,
    /// The stamps written or read, in runs: each with its number of sectors.
    pub stamps: Vec<(u64, u32)>,
}

/// What came back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Answer {
    /// Nothing did.
    None,
    /// Success, at this moment.
    Done(Moment),
    /// An error with this number, at this moment.
    Error(Moment, u32),
}

impl Event {
    /// Stands for a sector that no write can account for.
    pub const GARBAGE: u64 = u64::MAX;

    /// The blocks that it touches.
    pub fn blocks(&self) -> Range<u64> {
        blocks_of(self.offset, self.length)
    }

    /// When it was answered, if it was.
    pub fn answered(&self) -> Option<Moment> {
        match self.answer {
            Answer::None => None,
            Answer::Done(at) | Answer::Error(at, _) => Some(at),
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { session, command, offset, length, .. } = self;
        let seconds = |moment: Moment| moment as f64 / 1e9;
        write!(f, "{:.6} s to ", seconds(self.sent))?;
        match self.answer {
            Answer::None => write!(f, "no answer")?,
            Answer::Done(at) => write!(f, "{:.6} s", seconds(at))?,
            Answer::Error(at, number) => write!(f, "error {number} at {:.6} s", seconds(at))?,
        }
        write!(f, ", session {session}: {command:?} {offset}+{length}")?;
        self.stamps.iter().try_for_each(|(stamp, sectors)| match *stamp {
            Self::GARBAGE => write!(f, " garbage*{sectors}"),
            _ => write!(f, " #{stamp}*{sectors}"),
        })
    }
}
