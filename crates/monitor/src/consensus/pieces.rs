//! Carries a long message, such as a snapshot, in pieces, so that no state is too large for a frame.
//!
//! Each link has one piece in flight, so heartbeats never wait behind more than that, and a loss costs
//! one piece. Short messages overtake long ones, and a long one may be given up: Raft allows both.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{MonitorId, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A longer message goes in pieces.
pub const MAX_WHOLE: usize = 1 << 20;
const PIECE_BYTES: usize = 256 << 10;
/// A piece is sent again after so long without an answer, and its message given up after so many tries.
const PATIENCE: Duration = Duration::from_millis(500);
const MAX_TRIES: u32 = 10;
/// How many long messages may wait for one monitor. Later ones are lost.
const MAX_WAITING: usize = 4;

/// What two monitors say to each other about a long message.
#[derive(Serialize, Deserialize)]
pub enum Piece {
    /// Part of a message of `total` bytes, whose envelope is the first `head` of them.
    Data { transfer: u64, head: usize, total: usize, offset: usize, bytes: Bytes },
    /// The answer to the piece at `offset`: the receiver now holds this much.
    Held { transfer: u64, offset: usize, held: usize },
}

struct Sending {
    transfer: u64,
    envelope: Bytes,
    /// Follows the envelope, and is never copied whole.
    attachment: Bytes,
    offset: usize,
    tries: u32,
    /// When the piece at the offset is next sent.
    due: Time,
}

impl Sending {
    fn total(&self) -> usize {
        self.envelope.len() + self.attachment.len()
    }

    fn piece(&self) -> Piece {
        let (transfer, head, offset) = (self.transfer, self.envelope.len(), self.offset);
        let (part, at) =
            offset.checked_sub(head).map_or((&self.envelope, offset), |at| (&self.attachment, at));
        let bytes = part.slice(at..part.len().min(at + PIECE_BYTES));
        Piece::Data { transfer, head, total: self.total(), offset, bytes }
    }
}

#[derive(Default)]
struct Receiving {
    transfer: u64,
    /// Once this is all of it, the bytes have been given out.
    held: usize,
    bytes: Vec<u8>,
}

/// The long messages to and from the other monitors.
#[derive(Default)]
pub struct Pieces {
    sending: BTreeMap<MonitorId, VecDeque<Sending>>,
    receiving: BTreeMap<MonitorId, Receiving>,
    outbox: VecDeque<(MonitorId, Piece)>,
    last_tick: Time,
}

impl Pieces {
    /// `transfer` must differ from any that an earlier start of this monitor used.
    pub fn send(&mut self, to: MonitorId, transfer: u64, envelope: Bytes, attachment: Bytes) {
        let queue = self.sending.entry(to).or_default();
        if queue.len() < MAX_WAITING {
            queue.push_back(Sending {
                transfer,
                envelope,
                attachment,
                offset: 0,
                tries: 0,
                due: Time(0),
            });
        }
        self.advance(self.last_tick, to);
    }

    /// Whether some long message to this monitor is still on its way.
    pub fn is_sending(&self, to: MonitorId) -> bool {
        self.sending.contains_key(&to)
    }

    /// Returns a message's envelope and attachment once all of it has come.
    pub fn handle(&mut self, now: Time, from: MonitorId, piece: Piece) -> Option<(Bytes, Bytes)> {
        match piece {
            Piece::Data { transfer, head, total, offset, bytes } => {
                let it = self.receiving.entry(from).or_default();
                if it.transfer != transfer && offset == 0 {
                    *it = Receiving { transfer, ..Receiving::default() };
                }
                let is_next = (it.transfer, it.held) == (transfer, offset);
                if is_next {
                    it.held += bytes.len();
                    it.bytes.extend_from_slice(&bytes);
                }
                let held = if it.transfer == transfer { it.held } else { 0 };
                self.outbox.push_back((from, Piece::Held { transfer, offset, held }));
                (is_next && held == total && head <= total).then(|| {
                    let mut whole = Bytes::from(std::mem::take(&mut it.bytes));
                    (whole.split_to(head), whole)
                })
            }
            Piece::Held { transfer, offset, held } => {
                let it = self.sending.get_mut(&from)?.front_mut()?;
                if (it.transfer, it.offset) == (transfer, offset) {
                    (it.offset, it.tries, it.due) = (held, 0, now);
                    self.advance(now, from);
                }
                None
            }
        }
    }

    /// Repeats the pieces that have had no answer.
    pub fn tick(&mut self, now: Time) {
        self.last_tick = now;
        for to in self.sending.keys().copied().collect::<Vec<_>>() {
            self.advance(now, to);
        }
    }

    /// The next thing to say.
    pub fn poll_transmit(&mut self) -> Option<(MonitorId, Piece)> {
        self.outbox.pop_front()
    }

    fn advance(&mut self, now: Time, to: MonitorId) {
        let Some(queue) = self.sending.get_mut(&to) else { return };
        queue.pop_front_if(|it| it.offset >= it.total() || it.tries == MAX_TRIES);
        let Some(it) = queue.front_mut() else {
            self.sending.remove(&to);
            return;
        };
        if now >= it.due {
            self.outbox.push_back((to, it.piece()));
            (it.tries, it.due) = (it.tries + 1, now + PATIENCE);
        }
    }
}
