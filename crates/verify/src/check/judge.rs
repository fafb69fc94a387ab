//! The rules that a record must keep, whatever faults were at work.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;

use ballast_cast::Cast;
use ballast_history::{Kind, Op, Outcome, SECTORS, Stamp, check_block};
use serde::{Deserialize, Deserializer, Serialize, de};

use super::{Answer, Event, History, Moment};
use crate::nbd::Command;
use crate::pattern::{BLOCK, SECTOR};

/// How many requests on each side of the one at fault are shown with it.
const CONTEXT: usize = 12;

/// A broken promise, and the part of the record that shows it.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    /// One block's history is not linearizable.
    #[error("{volume}, block at offset {offset}: {how}\n{excerpt}")]
    Block {
        /// The volume's name.
        volume: String,
        /// Where the block begins, in bytes.
        offset: u64,
        /// What is wrong with its history.
        how: &'static str,
        /// The requests around the one that cannot be explained.
        excerpt: String,
    },
    /// Two gateways served a volume that is not shared.
    #[error("{volume} was served by one gateway after another had opened it: {event}")]
    TwoGateways {
        /// The volume's name.
        volume: String,
        /// The request that should have been refused.
        event: Event,
    },
    /// A read returned bytes that nobody wrote there.
    #[error("{volume} returned bytes that no write put there: {event}")]
    Garbage {
        /// The volume's name.
        volume: String,
        /// The read.
        event: Event,
    },
}

/// What a record that passed holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// How many reads it has.
    pub reads: usize,
    /// How many writes.
    pub writes: usize,
    /// How many requests got no answer.
    pub unanswered: usize,
    /// How many blocks' histories were checked.
    pub blocks: usize,
    /// The longest wait for an answer.
    pub longest_stall_ms: f64,
    /// How often each error number was the answer.
    #[serde(deserialize_with = "by_number")]
    pub errors: BTreeMap<u32, usize>,
    /// How many connections ended against their client's will.
    pub broken_connections: usize,
}

/// JSON's keys are strings, which serde does not take for numbers inside a flattened field.
fn by_number<'a, D: Deserializer<'a>>(input: D) -> Result<BTreeMap<u32, usize>, D::Error> {
    let counts = BTreeMap::<String, usize>::deserialize(input)?.into_iter();
    counts.map(|(key, count)| Ok((key.parse().map_err(de::Error::custom)?, count))).collect()
}

impl History {
    /// Checks every block's history, and that no volume was served by two gateways at once.
    pub fn judge(&self) -> Result<Summary, Violation> {
        let takeovers: Vec<_> = (0..self.sessions.len()).map(|it| self.takeover_of(it)).collect();
        let mut blocks = BTreeMap::<_, Vec<&Event>>::new();
        for event in &self.events {
            let subject = self.sessions[event.session].subject;
            let volume = || self.subjects[subject].name.clone();
            if event.stamps.iter().any(|(stamp, _)| *stamp == Event::GARBAGE) {
                return Err(Violation::Garbage { volume: volume(), event: event.clone() });
            }
            if event.sent > takeovers[event.session] && matches!(event.answer, Answer::Done(_)) {
                return Err(Violation::TwoGateways { volume: volume(), event: event.clone() });
            }
            event
                .blocks()
                .for_each(|block| blocks.entry((subject, block)).or_default().push(event));
        }
        for ((subject, block), events) in &blocks {
            let ops = events.iter().map(|it| self.op(it, *block, takeovers[it.session]));
            if let Err(violation) = check_block(&ops.collect::<Vec<_>>()) {
                return Err(self.explain(*subject, *block, events, violation));
            }
        }
        Ok(self.summary(blocks.len()))
    }

    /// When another gateway next opened the session's volume, if that is not shared.
    fn takeover_of(&self, session: usize) -> Moment {
        let own = &self.sessions[session];
        let rivals = self.sessions.iter().filter(|other| {
            other.subject == own.subject
                && other.gateway != own.gateway
                && other.opened > own.opened
        });
        let first = rivals.map(|rival| rival.opened).min();
        first.filter(|_| !self.subjects[own.subject].shared).unwrap_or(Moment::MAX)
    }

    /// A write that is left in doubt may land late, but never on top
    /// of a client that has connected since. One that is acknowledged, however late, came before them.
    fn op(&self, event: &Event, block: u64, takeover: Moment) -> Op {
        let session = &self.sessions[event.session];
        let outcome = match event.answer {
            Answer::Done(at) if event.command == Command::Read => Outcome::Done(at),
            Answer::Done(at) => Outcome::Done(at.min(takeover)),
            Answer::Error(at, _) if at > takeover => Outcome::Unknown { fenced: takeover - 1 },
            Answer::Error(at, _) => Outcome::Failed(at),
            Answer::None => {
                Outcome::Unknown { fenced: session.closed.unwrap_or(Moment::MAX).min(takeover - 1) }
            }
        };
        let (sectors, stamps) = within(event, block);
        let kind = match event.command {
            Command::Read => Kind::Read(stamps),
            _ => Kind::Write(stamps[sectors.start]),
        };
        // The other holders of a shared volume hear of a client at some moment while it is opening.
        let connected =
            if self.subjects[session.subject].shared { session.asked } else { session.opened };
        Op { connected, start: event.sent, sectors, kind, outcome }
    }

    fn explain(
        &self,
        subject: usize,
        block: u64,
        events: &[&Event],
        violation: ballast_history::Violation,
    ) -> Violation {
        let (culprit, how) = match violation {
            ballast_history::Violation::NotLinearizable(at) => {
                (at, "no order explains the marked request")
            }
            ballast_history::Violation::Undecided(at) => {
                (at, "too many requests overlap to decide")
            }
        };
        let seen = within(events[culprit], block).1;
        let is_source = |event: &Event| {
            event.command == Command::Write && seen.contains(&Stamp(event.stamps[0].0))
        };
        let shown = events.iter().enumerate();
        let shown = shown.filter(|(at, event)| at.abs_diff(culprit) <= CONTEXT || is_source(event));
        let mark = |at| if at == culprit { '>' } else { ' ' };
        let excerpt = shown.map(|(at, event)| format!("  {} {event}\n", mark(at))).collect();
        let volume = self.subjects[subject].name.clone();
        Violation::Block { volume, offset: block * BLOCK as u64, how, excerpt }
    }

    fn summary(&self, blocks: usize) -> Summary {
        let broken_connections = self.sessions.iter().filter(|it| it.broke.is_some()).count();
        let mut summary = Summary { blocks, broken_connections, ..Summary::default() };
        for event in &self.events {
            match event.answer {
                Answer::None => summary.unanswered += 1,
                Answer::Error(_, number) => *summary.errors.entry(number).or_default() += 1,
                Answer::Done(_) if event.command == Command::Read => summary.reads += 1,
                Answer::Done(_) => summary.writes += 1,
            }
            let took = event.answered().map_or(0, |at| at - event.sent);
            summary.longest_stall_ms = summary.longest_stall_ms.max(took as f64 / 1e6);
        }
        summary
    }

    /// One JSON value on each line: the sessions in order, and then the requests.
    pub fn write_to(&self, out: impl Write) -> io::Result<()> {
        let mut out = io::BufWriter::new(out);
        let sessions = self.sessions.iter().map(serde_json::to_string);
        for line in sessions.chain(self.events.iter().map(serde_json::to_string)) {
            writeln!(out, "{}", line?)?;
        }
        out.flush()
    }
}

/// The sectors of a block that a request covers, and their stamps.
fn within(event: &Event, block: u64) -> (Range<usize>, [Stamp; SECTORS]) {
    let first =
        (event.offset / SECTOR as u64).exact::<i64>() - (block * SECTORS as u64).exact::<i64>();
    let clip = |sector: i64| sector.clamp(0, SECTORS.exact::<i64>()).exact::<usize>();
    let (mut stamps, mut at) = ([Stamp::ZEROES; SECTORS], first);
    for (stamp, sectors) in &event.stamps {
        stamps[clip(at)..clip(at + i64::from(*sectors))].fill(Stamp(*stamp));
        at += i64::from(*sectors);
    }
    (clip(first)..clip(first + i64::from(event.length) / SECTOR.exact::<i64>()), stamps)
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { reads, writes, longest_stall_ms, .. } = self;
        write!(f, "{reads} reads, {writes} writes, longest wait {longest_stall_ms:.0} ms")
    }
}
