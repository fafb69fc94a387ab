//! The stream of frames to one peer. Bytes are sent again only once the peer has shown them missing.
//!
//! ```text
//! floor ≤ acked ≤ sent ≤ end
//! ```
//!
//! Frames are kept whole, from `floor`, so that a peer which knows nothing of the stream can join it
//! there.

use std::collections::VecDeque;
use std::mem::take;
use std::ops::Range;

use ballast_map::Time;
use ballast_wire::Rewind;

use crate::cipher::Random;
use crate::congestion::Congestion;
use crate::frames::Frames;
use crate::packet::{Ack, distance, length};
use crate::reordering::Reordering;

#[derive(Default)]
pub(crate) struct Outgoing {
    pub stream: u64,
    first_number: u64,
    next_number: u64,
    pub frames: Frames,
    acked: u64,
    sent: u64,
    /// The packets that are later than the latest that the peer has seen, by number.
    flight: VecDeque<(u64, Range<u64>)>,
    flight_bytes: usize,
    /// Earlier ones that the peer holds beyond a gap, or may. It is free to drop them. Those that it lacks
    /// wait here too, each until the time at which it counts as lost.
    parked: Vec<(u64, Range<u64>, Time)>,
    /// The first of those times.
    next_loss: Option<Time>,
    pub reordering: Reordering,
    lost: VecDeque<Range<u64>>,
    latest_seen: u64,
    congestion: Congestion,
}

/// What an acknowledgement has shown.
#[derive(Default)]
pub(crate) struct Verdict {
    pub is_news: bool,
    pub has_advanced: bool,
    /// Some packet has just been found missing. It may yet arrive.
    pub shows_gap: bool,
}

/// The bytes of the next packet.
pub(crate) struct Piece {
    pub range: Range<u64>,
    pub is_repeat: bool,
}

fn len_of(range: &Range<u64>) -> usize {
    length(range.end - range.start)
}

impl Outgoing {
    pub fn new(stream: u64, random: &mut Random) -> Self {
        let mut outgoing = Self::default();
        outgoing.renumber(stream, random);
        outgoing
    }

    /// Goes on as another stream.
    pub fn renumber(&mut self, stream: u64, random: &mut Random) {
        self.stream = stream;
        self.first_number = (random.number() >> 2) + 1;
        self.next_number = self.first_number;
    }

    /// Whether such a packet was sent. Nobody who has not seen one can guess its number.
    pub fn has_sent(&self, stream: u64, number: u64) -> bool {
        stream == self.stream && (self.first_number..self.next_number).contains(&number)
    }

    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    pub fn latest_seen(&self) -> u64 {
        self.latest_seen
    }

    pub fn acked(&self) -> u64 {
        self.acked
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// The bytes that wait to be sent, for the first time or again.
    pub fn backlog(&self) -> usize {
        length(self.frames.end() - self.sent) + self.lost.iter().map(len_of).sum::<usize>()
    }

    pub fn has_backlog(&self) -> bool {
        self.sent < self.frames.end() || !self.lost.is_empty()
    }

    /// Whether packets are on their way, and none is known to need repeating.
    pub fn only_awaits_news(&self) -> bool {
        !self.flight.is_empty() && self.lost.is_empty()
    }

    /// Whether so much is unacknowledged that the window could soon run out.
    pub fn is_half_full(&self) -> bool {
        length(self.sent - self.acked) >= self.congestion.window() / 2
    }

    /// Whether there are bytes to send that the window has room for.
    pub fn can_send(&self) -> bool {
        let window = self.congestion.window();
        if self.lost.is_empty() {
            self.sent < self.frames.end() && length(self.sent - self.acked) < window
        } else {
            self.flight_bytes < window
        }
    }

    pub fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    /// Takes up to `room` bytes for the packet `number`, lost ones first.
    pub fn take_piece(&mut self, number: u64, room: usize) -> Piece {
        let is_repeat = !self.lost.is_empty();
        let all = self.lost.pop_front().unwrap_or(self.sent..self.frames.end());
        let range = all.start..all.end.min(all.start + distance(room));
        if is_repeat && range.end < all.end {
            self.lost.push_front(range.end..all.end);
        }
        if is_repeat {
            self.reordering.handle_repeat();
        }
        self.sent = self.sent.max(range.end);
        self.flight_bytes += len_of(&range);
        self.flight.push_back((number, range.clone()));
        Piece { range, is_repeat }
    }

    pub fn handle_ack(&mut self, now: Time, ack: &Ack, packet_len: usize) -> Verdict {
        let is_news = ack.latest > self.latest_seen || ack.received > self.acked;
        let is_possible = ack.latest < self.next_number && ack.received <= self.frames.end();
        // A packet that was overtaken shows only in the ranges.
        if ack.stream != self.stream || !is_possible || !is_news && self.next_loss.is_none() {
            return Verdict::default();
        }
        let mut verdict =
            Verdict { is_news, has_advanced: ack.received > self.acked, shows_gap: false };
        if verdict.has_advanced {
            let (bytes, in_flight) = (ack.received - self.acked, self.sent - self.acked);
            self.congestion.handle_delivery(length(bytes), length(in_flight), packet_len);
            self.advance_to(ack.received);
        }
        self.latest_seen = self.latest_seen.max(ack.latest);
        self.next_loss = None;
        for packet in take(&mut self.parked) {
            self.settle(now, packet, ack, &mut verdict);
        }
        while let Some((number, range)) =
            self.flight.pop_front_if(|(number, _)| *number <= ack.latest)
        {
            self.flight_bytes -= len_of(&range);
            self.settle(now, (number, range, Time::NEVER), ack, &mut verdict);
        }
        assert_eq!(self.flight.is_empty(), self.flight_bytes == 0, "every packet is counted once");
        self.flight.rewind();
        verdict
    }

    fn advance_to(&mut self, acked: u64) {
        (self.acked, self.sent) = (acked, self.sent.max(acked));
        self.frames.release(acked);
        let is_in_order = self.frames.floor() <= acked && self.sent <= self.frames.end();
        assert!(is_in_order, "floor, acked, sent and end are in that order");
        self.lost.retain_mut(|range| {
            range.start = range.start.max(acked);
            !range.is_empty()
        });
    }

    /// Notes what has become of a packet that the peer would have seen by now.
    fn settle(
        &mut self,
        now: Time,
        (number, range, mut lost_at): (u64, Range<u64>, Time),
        ack: &Ack,
        verdict: &mut Verdict,
    ) {
        let range = range.start.max(self.acked)..range.end;
        if range.is_empty() {
            return;
        }
        let is_listed = ack.ranges.iter().any(|it| it.start <= range.start && range.end <= it.end);
        let is_beyond_list = ack.is_full() && ack.ranges.iter().all(|it| it.end <= range.start);
        if is_listed || is_beyond_list {
            return self.parked.push((number, range, Time::NEVER));
        }
        verdict.shows_gap |= lost_at == Time::NEVER;
        lost_at = lost_at.min(self.reordering.deadline(now, ack.latest.saturating_sub(number)));
        self.next_loss = Some(lost_at.min(self.next_loss()));
        self.parked.push((number, range, lost_at));
    }

    /// When to call [`Outgoing::find_losses`].
    pub fn next_loss(&self) -> Time {
        self.next_loss.unwrap_or(Time::NEVER)
    }

    /// Gives up the missing packets whose time has come, and says whether there were any.
    pub fn find_losses(&mut self, now: Time, packet_len: usize) -> bool {
        if now < self.next_loss() {
            return false;
        }
        for (number, range, _) in self.parked.extract_if(.., |(.., lost_at)| *lost_at <= now) {
            self.congestion.handle_loss(number, self.next_number, packet_len);
            match self.lost.back_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => self.lost.push_back(range),
            }
        }
        self.next_loss = self.parked.iter().map(|it| it.2).filter(|it| *it != Time::NEVER).min();
        true
    }

    /// The peer has forgotten the stream, so all that is held goes again.
    pub fn rewind(&mut self) {
        let Self { stream, first_number, next_number, frames, reordering, .. } = take(self);
        *self = Self { stream, first_number, next_number, frames, reordering, ..Self::default() };
        (self.acked, self.sent) = (self.frames.floor(), self.frames.floor());
    }

    /// Gives up all that is held, and frees its memory. The stream can go on afterwards.
    pub fn clear(&mut self) {
        self.frames.clear();
        self.rewind();
    }
}
