//! An NBD connection on its lane: socket to gateway, and gateway to socket.
//!
//! A write's payload is read from the socket into the buffer that is checksummed and sent on. A
//! read's data goes to the socket from the buffer in which it arrived.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsFd;

use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError, Segment};
use ballast_nbd::{self as nbd, Extent, Failure, Piece, Replies, Request, Session, Ticket};
use ballast_runtime::{Interest, Reactor, Ready};
use bytes::{Buf, BytesMut};
use slab::Slab;

use super::budget;
use super::guest::{Guest, Intake, Pulled, TURN_BYTES, TURN_REQUESTS};
use super::probe::Probe;
use super::stream::{FarEnd, Stream, far_end};
use super::writer::{self, Writer};

const INPUT_BYTES: usize = 64 << 10;
const MIN_READ: usize = 8 << 10;
const MAX_SLICES: usize = 128;

struct Pending {
    ticket: Ticket,
    cost: usize,
}

/// Whether the lane's writer is sending the first of the replies.
#[derive(Clone, Copy, PartialEq)]
enum HandOff {
    None,
    UnderWay,
    /// It began before the latest arrival, so its bytes prove nothing about the client.
    Outdated,
    /// It found the socket full. The lane writes next, and watches for room.
    Refused,
}

pub struct Connection {
    stream: Stream,
    is_tcp: bool,
    session: Session,
    input: BytesMut,
    replies: Replies,
    hand_off: HandOff,
    pending: Slab<Pending>,
    pending_bytes: usize,
    /// The cost of a request that has been admitted, and whose payload is still arriving.
    arriving: Option<usize>,
    probe: Probe,
    /// A write, with its tag, that waits for proof that the client is alive.
    withheld: Option<(u64, Command)>,
    readable: bool,
    hung_up: bool,
    /// The socket would take no more, and the reactor is watching for room in it.
    congested: bool,
    finished: bool,
    /// Bytes that it must move through the socket by the next review, or it is hoarding.
    unmoved: usize,
}

impl Connection {
    pub fn new(stream: Stream, session: Session) -> Self {
        Self {
            is_tcp: stream.is_tcp(),
            stream,
            session,
            input: BytesMut::new(),
            replies: Replies::default(),
            hand_off: HandOff::None,
            pending: Slab::new(),
            pending_bytes: 0,
            arriving: None,
            probe: Probe::default(),
            withheld: None,
            readable: true,
            hung_up: false,
            congested: false,
            finished: false,
            unmoved: 0,
        }
    }

    /// Starts the next request, if it is all in the buffer and there is room for it.
    fn take_request(&mut self, intake: &mut Intake) -> Result<Pulled, nbd::StreamError> {
        let Some(cost) = self.session.peek(&mut self.input)? else { return Ok(Pulled::All) };
        if self.is_withholding() || self.arriving.is_none() && !intake.admits(self.held(), cost) {
            return Ok(Pulled::Blocked);
        }
        let Some(request) = self.session.decode(&mut self.input)? else {
            self.arriving = Some(cost);
            return Ok(Pulled::All);
        };
        if self.arriving.take().is_some_and(|payload| payload > INPUT_BYTES) {
            // Let go of the large buffer, which an idle connection would otherwise keep for ever.
            let rest = std::mem::replace(&mut self.input, BytesMut::with_capacity(2 * MIN_READ));
            self.input.extend_from_slice(&rest);
        }
        self.start(intake, request, cost);
        Ok(Pulled::Turn)
    }

    fn start(&mut self, intake: &mut Intake, Request { ticket, command }: Request, cost: usize) {
        let Ticket { offset, len, .. } = ticket;
        let command = match command {
            nbd::Command::Read => Command::Read { offset, len },
            nbd::Command::Write(data) => Command::Write { offset, data },
            nbd::Command::Zero => Command::Zero { offset, len: len.into() },
            nbd::Command::Fill => Command::Fill { offset, len: len.into() },
            nbd::Command::BlockStatus if !self.session.wants_allocation() => {
                return self.session.answer_changes(&mut self.replies, ticket);
            }
            nbd::Command::BlockStatus => Command::Status { offset, len: len.into() },
            nbd::Command::Answer(result) => {
                if result.is_err() {
                    intake.refuse(self.session.surplus());
                }
                return self.replies.done(ticket, result);
            }
            nbd::Command::Disconnect => return self.finished = true,
        };
        self.pending_bytes += cost;
        let tag = self.pending.insert(Pending { ticket, cost }) as u64;
        let is_read = matches!(command, Command::Read { .. } | Command::Status { .. });
        if !is_read && self.probe.is_in_doubt() {
            self.withheld = Some((tag, command));
        } else {
            intake.submit(tag, command);
        }
    }

    /// Sends the start of the next reply, for the client's kernel to acknowledge or refuse.
    fn send_probe(&mut self) -> io::Result<()> {
        let early = self.probe.next_early();
        // With none left, only the reply to an earlier request can bring the proof.
        if early.is_empty() && self.pending.len() == 1 {
            return Err(io::Error::other("it does not show that it is alive"));
        }
        for byte in self.session.reply_magic()[early].chunks(1) {
            let sent = self.stream.send(&[IoSlice::new(byte)])?;
            if sent == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            self.probe.handle_sent(sent);
        }
        Ok(())
    }

    fn receive(&mut self) -> io::Result<usize> {
        // The session has made room for the whole of a payload that is arriving.
        if self.arriving.is_none() && self.input.capacity() - self.input.len() < MIN_READ {
            self.input.reserve(INPUT_BYTES);
        }
        match self.stream.receive(&mut self.input, TURN_BYTES) {
            Ok(received) => {
                self.finished |= received.len == 0;
                // No further event would announce the end of a stream that has already hung up.
                self.readable = !received.drained || self.hung_up;
                self.note_moved(received.len);
                Ok(received.len)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                Ok(0)
            }
            Err(error) => Err(error),
        }
    }

    fn send(&mut self) -> io::Result<()> {
        if self.replies.has_remaining() {
            self.replies.advance(self.probe.take_early());
        }
        let mut slices = [IoSlice::new(&[]); MAX_SLICES];
        let shown = self.replies.chunks_vectored(&mut slices);
        let mut before = 0;
        let within_turn = |slice: &&IoSlice| {
            before += slice.len();
            before - slice.len() < TURN_BYTES
        };
        let count = slices[..shown].iter().take_while(within_turn).count();
        if count > 0 {
            let sent = self.stream.send(&slices[..count])?;
            self.replies.advance(sent);
            self.note_moved(sent);
            self.probe.handle_sent(sent);
        }
        self.stream.flush()
    }

    fn note_moved(&mut self, bytes: usize) {
        self.unmoved = self.unmoved.saturating_sub(bytes);
    }

    /// Bytes of memory that wait for the client, and not for the cluster.
    fn waiting_on_socket(&self) -> usize {
        self.arriving.unwrap_or(0) + self.replies.remaining()
    }
}

impl Guest for Connection {
    fn register(&mut self, reactor: &Reactor, token: u64) -> io::Result<()> {
        reactor.register(self.stream.as_fd(), token, Interest::READABLE)
    }

    fn dismiss(self: Box<Self>, reactor: &Reactor) {
        let _ = reactor.deregister(self.stream.as_fd());
    }

    fn handle_ready(&mut self, ready: Ready) -> io::Result<()> {
        self.readable = true;
        self.hung_up |= ready.hung_up;
        // Requests of a client that has gone are dropped unread: it may already be sending newer
        // ones over another connection.
        if ready.hung_up && far_end(&self.stream) == FarEnd::Gone {
            return Err(ErrorKind::ConnectionReset.into());
        }
        Ok(())
    }

    fn pull(&mut self, intake: &mut Intake) -> io::Result<Pulled> {
        let (mut requests, mut bytes) = (0, 0);
        while !self.finished {
            let taken = self.take_request(intake);
            match taken.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))? {
                Pulled::Turn if requests < TURN_REQUESTS => requests += 1,
                Pulled::All if self.readable && bytes < TURN_BYTES => bytes += self.receive()?,
                Pulled::All if self.readable => return Ok(Pulled::Turn),
                pulled => return Ok(pulled),
            }
        }
        Ok(Pulled::Last)
    }

    fn complete(&mut self, tag: u64, result: Result<Answer, CommandError>) {
        let Pending { ticket, cost } = self.pending.remove(tag.exact::<usize>());
        self.pending_bytes -= cost;
        match result {
            Ok(Answer::Done) => self.replies.done(ticket, Ok(())),
            Ok(Answer::Read(segments)) => {
                self.replies.read(ticket, segments.into_iter().map(piece))
            }
            Ok(Answer::Status(extents)) => {
                let extents: Vec<_> = extents.into_iter().map(extent).collect();
                self.session.answer_changes(&mut self.replies, ticket);
                self.replies.extents(ticket, &extents);
            }
            Err(error) => self.replies.done(ticket, Err(failure(error))),
        }
    }

    fn hand_off(&mut self, writer: &Writer, token: u64) -> bool {
        let is_free = self.hand_off == HandOff::None && !self.congested;
        if is_free
            && self.replies.remaining() >= writer::MIN_BYTES
            && let Some(socket) = self.stream.share()
        {
            self.replies.advance(self.probe.take_early());
            writer.write(token, socket, self.replies.share(MAX_SLICES, writer::MAX_BYTES));
            self.hand_off = HandOff::UnderWay;
        }
        matches!(self.hand_off, HandOff::UnderWay | HandOff::Outdated)
    }

    fn handle_written(&mut self, result: io::Result<usize>) -> io::Result<()> {
        match result {
            Ok(sent) => {
                self.replies.advance(sent);
                self.note_moved(sent);
                if self.hand_off == HandOff::UnderWay {
                    self.probe.handle_sent(sent);
                }
                self.hand_off = HandOff::None;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.hand_off = HandOff::Refused,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn flush(&mut self, reactor: &Reactor, token: u64) -> io::Result<bool> {
        self.hand_off = HandOff::None;
        let congested = match self.send() {
            Ok(()) => false,
            Err(error) if error.kind() == ErrorKind::WouldBlock => true,
            Err(error) => return Err(error),
        };
        if self.waiting_on_socket() <= budget::RESERVE {
            self.unmoved = 0;
        }
        // A Unix socket that is watched for room wakes the lane each time the client reads.
        if congested != self.congested {
            let room = if congested { Interest::WRITABLE } else { Interest::READABLE };
            reactor.reregister(self.stream.as_fd(), token, Interest::READABLE | room)?;
            self.congested = congested;
        }
        Ok(!congested && self.replies.has_remaining())
    }

    fn held(&self) -> usize {
        self.pending_bytes + self.waiting_on_socket()
    }

    fn is_drained(&self) -> bool {
        self.pending.is_empty() && !self.replies.has_remaining() && !self.congested
    }

    fn has_hung_up(&self) -> bool {
        far_end(&self.stream) != FarEnd::Open
    }

    fn handle_arrival(&mut self) {
        if self.hand_off == HandOff::UnderWay {
            self.hand_off = HandOff::Outdated;
        }
        if self.is_tcp {
            self.probe.handle_arrival();
        }
    }

    fn is_withholding(&self) -> bool {
        self.withheld.is_some()
    }

    fn is_probing(&self) -> bool {
        self.is_withholding() && self.probe.is_under_way()
    }

    fn probe(&mut self) -> io::Result<Option<(u64, Command)>> {
        if self.congested {
            return Ok(None);
        }
        let unacknowledged = self.stream.unacknowledged()?;
        if far_end(&self.stream) == FarEnd::Gone {
            return Err(ErrorKind::ConnectionReset.into());
        }
        self.probe.handle_unacknowledged(unacknowledged);
        if !self.probe.is_in_doubt() {
            return Ok(self.withheld.take());
        }
        if !self.probe.is_under_way() && !self.replies.has_remaining() && unacknowledged == 0 {
            // The socket is empty, so it takes the probe without blocking.
            self.send_probe()?;
        }
        Ok(None)
    }

    fn is_hoarding(&mut self) -> bool {
        let waiting = self.waiting_on_socket();
        let due = if waiting > budget::RESERVE { waiting.min(budget::ALLOWANCE) } else { 0 };
        std::mem::replace(&mut self.unmoved, due) > 0
    }
}

fn piece(segment: Segment) -> Piece {
    match segment {
        Segment::Data(data) => Piece::Data(data),
        Segment::Hole(len) => Piece::Hole(len),
    }
}

fn extent(extent: ballast_gateway::Extent) -> Extent {
    let len = extent.len.try_into().expect("an extent is no longer than its request");
    Extent { len, hole: extent.is_hole }
}

fn failure(error: CommandError) -> Failure {
    match error {
        CommandError::OutOfRange => Failure::OutOfRange,
        CommandError::BadLength => Failure::TooLong,
        CommandError::NoSpace => Failure::NoSpace,
        CommandError::Unreadable => Failure::Unreadable,
        CommandError::Denied => Failure::Denied,
        CommandError::ReadOnly => Failure::ReadOnly,
    }
}
