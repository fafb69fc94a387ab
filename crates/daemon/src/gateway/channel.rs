//! A guest's socket on its lane, for the transports whose data travels through one.
//!
//! A large write's payload is read from the socket into the buffer that is checksummed and sent on. A
//! read's data goes to the socket from the buffer in which it arrived.

use std::io::{self, ErrorKind, IoSlice};
use std::mem;
use std::os::fd::AsFd;

use ballast_gateway::Command;
use ballast_runtime::{Interest, Reactor, Ready};
use ballast_wire::send_queue::SendQueue;
use bytes::{Buf, Bytes, BytesMut};

use super::access::probe::{Probe, Route};
use super::guest::{Intake, Pulled, TURN_BYTES, TURN_REQUESTS};
use super::lane::writer::{self, Writer};
use super::memory::budget;
use super::nbd::stream::{FarEnd, Stream, far_end};

const INPUT_BYTES: usize = 64 << 10;
const MIN_READ: usize = 8 << 10;
/// A payload that is smaller than this is copied out of the input.
const MIN_SHARED: usize = INPUT_BYTES / 4;
const MAX_SLICES: usize = 128;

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

/// A socket, what has been read from it, and how far it keeps up.
pub struct Channel {
    pub stream: Stream,
    pub input: BytesMut,
    /// The cost of a request that has been admitted, and whose payload is still arriving.
    pub arriving: Option<usize>,
    /// Bytes that are held for requests whose payloads come in parts, between other requests.
    pub unfinished: usize,
    /// It doubts the client only after [`Self::handle_arrival`].
    pub probe: Probe,
    /// The commands of a write, with its tag, that wait for proof that the client is alive.
    pub withheld: Vec<(u64, Command)>,
    route: Route,
    /// The client will send no more.
    pub finished: bool,
    /// The socket would take no more, and the reactor is watching for room in it.
    pub congested: bool,
    hand_off: HandOff,
    readable: bool,
    hung_up: bool,
    /// Bytes that it must move through the socket by the next review, or it is hoarding.
    unmoved: usize,
}

impl Channel {
    /// `input` is what has been read from the stream already.
    pub fn new(stream: Stream, input: BytesMut) -> Self {
        Self {
            stream,
            input,
            arriving: None,
            unfinished: 0,
            probe: Probe::default(),
            withheld: Vec::new(),
            route: Route::Direct,
            finished: false,
            congested: false,
            hand_off: HandOff::None,
            readable: true,
            hung_up: false,
            unmoved: 0,
        }
    }

    pub fn register(&self, reactor: &Reactor, token: u64) -> io::Result<()> {
        reactor.register(self.stream.as_fd(), token, Interest::READABLE)
    }

    pub fn deregister(&self, reactor: &Reactor) {
        let _ = reactor.deregister(self.stream.as_fd());
    }

    pub fn handle_ready(&mut self, ready: Ready) -> io::Result<()> {
        self.readable = true;
        self.hung_up |= ready.hung_up;
        // Requests of a client that has gone are dropped unread: it may already be sending newer
        // ones over another connection.
        if ready.hung_up && far_end(&self.stream) == FarEnd::Gone {
            return Err(ErrorKind::ConnectionReset.into());
        }
        Ok(())
    }

    pub fn has_hung_up(&self) -> bool {
        far_end(&self.stream) != FarEnd::Open
    }

    /// One turn of `guest`, whose channel `of` finds. `take` starts the next request in the input,
    /// or says [`Pulled::All`] if it needs more.
    pub fn pull<G>(
        guest: &mut G,
        of: impl Fn(&mut G) -> &mut Self,
        mut take: impl FnMut(&mut G) -> io::Result<Pulled>,
    ) -> io::Result<Pulled> {
        let (mut requests, mut bytes) = (0, 0);
        while !of(guest).finished {
            match (take(guest)?, of(guest)) {
                (Pulled::Turn, _) if requests < TURN_REQUESTS => requests += 1,
                (Pulled::All, it) if it.readable && bytes < TURN_BYTES => bytes += it.receive()?,
                (Pulled::All, it) if it.readable => return Ok(Pulled::Turn),
                (pulled, _) => return Ok(pulled),
            }
        }
        Ok(Pulled::Last)
    }

    /// A request has been taken from the input.
    pub fn handle_taken(&mut self) {
        if self.arriving.take().is_some_and(|payload| payload > INPUT_BYTES) {
            // Let go of the large buffer, which an idle connection would otherwise keep for ever.
            let rest = mem::replace(&mut self.input, BytesMut::with_capacity(2 * MIN_READ));
            self.input.extend_from_slice(&rest);
        }
    }

    /// Another connection to the volume has arrived.
    pub fn handle_arrival(&mut self, route: Route) {
        self.route = route;
        if self.hand_off == HandOff::UnderWay {
            self.hand_off = HandOff::Outdated;
        }
        self.probe.handle_arrival();
    }

    /// Hands a command to the gateway, unless it is a write and its client may be dead.
    pub fn submit(&mut self, intake: &mut Intake, tag: u64, command: Command) {
        let command = unpin(command);
        let is_read = matches!(command, Command::Read { .. } | Command::Status { .. });
        if !is_read && self.probe.is_in_doubt() {
            self.withheld.push((tag, command));
        } else {
            intake.submit(tag, command);
        }
    }

    pub fn is_withholding(&self) -> bool {
        !self.withheld.is_empty()
    }

    pub fn is_probing(&self) -> bool {
        self.is_withholding() && self.probe.is_under_way()
    }

    /// Returns what is withheld if the client has shown that it is alive, or else asks it to. The next
    /// reply is sure to begin with `opening`, and `expects_replies` says whether any comes unprompted.
    pub fn probe(
        &mut self,
        output: &SendQueue,
        opening: &[u8],
        expects_replies: bool,
    ) -> io::Result<Vec<(u64, Command)>> {
        if self.route == Route::Proxied {
            return Err(io::Error::other(
                "behind a proxy, only a volume's newest client may write",
            ));
        }
        if self.congested {
            return Ok(Vec::new());
        }
        let unacknowledged = self.stream.unacknowledged()?;
        if far_end(&self.stream) == FarEnd::Gone {
            return Err(ErrorKind::ConnectionReset.into());
        }
        self.probe.handle_unacknowledged(unacknowledged);
        if !self.probe.is_in_doubt() {
            return Ok(mem::take(&mut self.withheld));
        }
        if !self.probe.is_under_way() && !output.has_remaining() && unacknowledged == 0 {
            // The socket is empty, so it takes the probe without blocking.
            self.send_early(opening, expects_replies)?;
        }
        Ok(Vec::new())
    }

    /// The client has shown in some other way that it is alive. Returns what was withheld.
    pub fn handle_proof(&mut self) -> Vec<(u64, Command)> {
        self.probe.handle_proof();
        mem::take(&mut self.withheld)
    }

    /// As [`Channel::test_life`], for a client that has hung up.
    pub fn probe_if_hung_up(&mut self, output: &SendQueue, opening: &[u8]) -> io::Result<()> {
        if self.hung_up { self.test_life(output, opening) } else { Ok(()) }
    }

    /// Finds out whether the client still reads, with no wait for the reply that it is owed, which
    /// begins with `opening`. If it has gone, its kernel resets the connection.
    pub fn test_life(&mut self, output: &SendQueue, opening: &[u8]) -> io::Result<()> {
        let is_unasked = !self.probe.has_sent_early() && self.is_drained(output);
        if is_unasked && self.stream.unacknowledged()? == 0 {
            self.send_early(opening, true)?;
        }
        Ok(())
    }

    /// Sends the start of the next reply, for the client's kernel to acknowledge or refuse.
    fn send_early(&mut self, opening: &[u8], expects_replies: bool) -> io::Result<()> {
        let early = opening.get(self.probe.next_early(opening.len())).unwrap_or_default();
        // With none left, only the reply to an earlier request can bring the proof.
        if early.is_empty() && !expects_replies {
            return Err(io::Error::other("it does not show that it is alive"));
        }
        for byte in early.chunks(1) {
            let sent = self.stream.send(&[IoSlice::new(byte)])?;
            if sent == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            self.probe.handle_sent(sent);
        }
        Ok(())
    }

    /// Gives `output` to the writer, if it is large. Says whether the writer has any of it.
    pub fn hand_off(&mut self, output: &mut SendQueue, writer: &Writer, token: u64) -> bool {
        let is_free = self.hand_off == HandOff::None && !self.congested;
        if is_free
            && writer.wants(output.remaining())
            && let Some(socket) = self.stream.share()
        {
            output.advance(self.probe.take_early());
            writer.write(token, socket, output.share(MAX_SLICES, writer::MAX_BYTES));
            self.hand_off = HandOff::UnderWay;
        }
        self.is_handed_off()
    }

    pub fn handle_written(
        &mut self,
        output: &mut SendQueue,
        result: io::Result<usize>,
    ) -> io::Result<()> {
        match result {
            Ok(sent) => {
                output.advance(sent);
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

    /// Sends a turn's worth of `output`, and says whether more could be sent at once.
    pub fn flush(
        &mut self,
        output: &mut SendQueue,
        reactor: &Reactor,
        token: u64,
    ) -> io::Result<bool> {
        self.hand_off = HandOff::None;
        let congested = match self.send(output) {
            Ok(()) => false,
            Err(error) if error.kind() == ErrorKind::WouldBlock => true,
            Err(error) => return Err(error),
        };
        if self.waiting(output) <= budget::RESERVE {
            self.unmoved = 0;
        }
        // A Unix socket that is watched for room wakes the lane each time the client reads.
        if congested != self.congested {
            let room = if congested { Interest::WRITABLE } else { Interest::READABLE };
            reactor.reregister(self.stream.as_fd(), token, Interest::READABLE | room)?;
            self.congested = congested;
        }
        Ok(!congested && output.has_remaining())
    }

    /// Sends what it can of `output` at once, since the connection is about to be closed.
    pub fn send_last(&mut self, output: &mut SendQueue) {
        if !self.is_handed_off() {
            let _ = self.send(output);
        }
    }

    /// Bytes of memory that wait for the client, and not for the cluster.
    pub fn waiting(&self, output: &SendQueue) -> usize {
        self.arriving.unwrap_or(0) + self.unfinished + output.remaining()
    }

    pub fn is_drained(&self, output: &SendQueue) -> bool {
        !output.has_remaining() && !self.congested
    }

    /// Whether memory has waited for the client since the last call.
    pub fn is_hoarding(&mut self, output: &SendQueue) -> bool {
        let waiting = self.waiting(output);
        let due = if waiting > budget::RESERVE { waiting.min(budget::ALLOWANCE) } else { 0 };
        mem::replace(&mut self.unmoved, due) > 0
    }

    fn is_handed_off(&self) -> bool {
        matches!(self.hand_off, HandOff::UnderWay | HandOff::Outdated)
    }

    /// Reads more into the input.
    pub fn receive(&mut self) -> io::Result<usize> {
        if self.input.is_empty() {
            // Or small requests would wander through the whole buffer, and find none of it in the cache.
            _ = self.input.try_reclaim(self.input.capacity() + 1);
        }
        // The protocol has made room for the whole of a payload that is arriving.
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

    fn send(&mut self, output: &mut SendQueue) -> io::Result<()> {
        if output.has_remaining() {
            output.advance(self.probe.take_early());
        }
        let mut slices = [IoSlice::new(&[]); MAX_SLICES];
        let shown = output.chunks_vectored(&mut slices);
        let mut before = 0;
        let within_turn = |slice: &&IoSlice| {
            before += slice.len();
            before - slice.len() < TURN_BYTES
        };
        let count = slices[..shown].iter().take_while(within_turn).count();
        if count > 0 {
            let sent = self.stream.send(&slices[..count])?;
            output.advance(sent);
            self.note_moved(sent);
            self.probe.handle_sent(sent);
        }
        self.stream.flush()
    }

    fn note_moved(&mut self, bytes: usize) {
        self.unmoved = self.unmoved.saturating_sub(bytes);
    }
}

/// A write counts for its own length, so a small one must not keep a whole input buffer alive.
fn unpin(command: Command) -> Command {
    match command {
        Command::Write { offset, data } if data.len() < MIN_SHARED => {
            Command::Write { offset, data: Bytes::copy_from_slice(&data) }
        }
        other => other,
    }
}
