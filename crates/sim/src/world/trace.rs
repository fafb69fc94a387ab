//! The story of a run, line by line, and a digest that tells whether two runs were the same.

use std::fmt::{self, Arguments};
use std::hash::{Hash, Hasher};

use ballast_map::{NodeId, Peer, Time};
use ballast_store::device::{Io, IoOp};
use ballast_wire::Message;
use rustc_hash::FxHasher;

use super::{kind_of, name_of};

/// One line of a run's story.
#[derive(Clone, Copy)]
pub enum Line<'a> {
    /// A fault, an order, a guest's request or its answer, or a change to the map.
    Note(Arguments<'a>),
    /// A message has come to the end of its way.
    Message {
        /// Its sender.
        from: Peer,
        /// Its receiver.
        to: Peer,
        /// What it says.
        message: &'a Message,
        /// Whether it was delivered, or lost.
        arrived: bool,
    },
    /// A node has started an operation on its disk.
    Io(NodeId, &'a Io),
}

type Reader = Box<dyn FnMut(Time, Line<'_>)>;

/// The default tells nobody.
#[derive(Default)]
pub struct Trace {
    reader: Option<Reader>,
    digest: FxHasher,
}

impl Trace {
    /// A trace that gives each line to `reader`.
    pub fn to(reader: impl FnMut(Time, Line<'_>) + 'static) -> Self {
        Self { reader: Some(Box::new(reader)), digest: FxHasher::default() }
    }

    /// A trace that prints each line.
    pub fn printed() -> Self {
        Self::to(|time, line| println!("{:10.6} {line}", (time - Time(0)).as_secs_f64()))
    }

    /// Covers the time of every turn and disk operation, and of every message with its kind.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// Adds a line of text.
    pub fn note(&mut self, now: Time, text: Arguments<'_>) {
        self.tell(now, Line::Note(text));
    }

    pub(super) fn turn(&mut self, now: Time, peer: Peer) {
        (now, peer).hash(&mut self.digest);
    }

    pub(super) fn io(&mut self, now: Time, node: NodeId, io: &Io) {
        (now, node, io.id).hash(&mut self.digest);
        self.tell(now, Line::Io(node, io));
    }

    pub(super) fn message(
        &mut self,
        now: Time,
        from: Peer,
        to: Peer,
        message: &Message,
        arrived: bool,
    ) {
        (now, from, to, kind_of(message)).hash(&mut self.digest);
        self.tell(now, Line::Message { from, to, message, arrived });
    }

    fn tell(&mut self, now: Time, line: Line<'_>) {
        if let Some(reader) = &mut self.reader {
            reader(now, line);
        }
    }
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Note(text) => write!(f, "* {text}"),
            Self::Message { from, to, message, arrived } => {
                let mut head = message.clone();
                head.payload_mut().map(std::mem::take);
                let arrow = if arrived { "->" } else { "-x" };
                write!(f, "{} {arrow} {} {}", name_of(from), name_of(to), terse(&head))
            }
            Self::Io(node, Io { id, class, op }) => {
                write!(f, "{} disk {} {class:?} ", name_of(node), id.0)?;
                match op {
                    IoOp::Read { offset, len } => write!(f, "read {len} at {offset}"),
                    IoOp::Write { offset, .. } => write!(f, "write {} at {offset}", op.bytes()),
                    IoOp::Flush => write!(f, "flush"),
                    IoOp::Discard { offset, len } => write!(f, "discard {len} at {offset}"),
                }
            }
        }
    }
}

/// `Debug`, without the names of the newtypes round numbers, and cut to a readable length.
pub(crate) fn terse(value: &impl fmt::Debug) -> String {
    const MAX_LINE: usize = 900;
    let mut text = String::new();
    for piece in format!("{value:?}").split_inclusive(')') {
        let newtype = piece.strip_suffix(')').and_then(|rest| rest.rsplit_once('('));
        match newtype.filter(|(_, number)| number.parse::<u64>().is_ok()) {
            Some((before, number)) => {
                text.extend([before.trim_end_matches(char::is_alphabetic), number]);
            }
            None => text.push_str(piece),
        }
    }
    let text = text.replace("Position { interval: ", "{").replace(", sequence: ", ":");
    text.chars().take(MAX_LINE).collect()
}
