//! An NBD connection on its lane: socket to gateway, and gateway to socket.

use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;

use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError, Segment};
use ballast_nbd::{self as nbd, Extent, Failure, Piece, Replies, Request, Session, Ticket};
use ballast_runtime::{Reactor, Ready};
use bytes::{Buf, BytesMut};
use slab::Slab;

use super::channel::Channel;
use super::guest::{Guest, Intake, Pulled};
use super::reload::{SavedGuest, contents_of, file_of};
use super::stream::{FarEnd, Stream, far_end};
use super::writer::Writer;

/// Its name in a [`SavedGuest`].
pub const TRANSPORT: &str = "nbd";

/// Beside it go the socket, and a file of what has been read from that but not yet taken.
#[derive(serde::Serialize, serde::Deserialize)]
struct Saved {
    session: Session,
    is_in_doubt: bool,
}

struct Pending {
    ticket: Ticket,
    cost: usize,
}

pub struct Connection {
    channel: Channel,
    is_tcp: bool,
    session: Session,
    replies: Replies,
    pending: Slab<Pending>,
    pending_bytes: usize,
    /// A write, with its tag, that waits for proof that the client is alive.
    withheld: Option<(u64, Command)>,
}

impl Connection {
    pub fn new(stream: Stream, session: Session) -> Self {
        Self {
            is_tcp: stream.is_tcp(),
            channel: Channel::new(stream, BytesMut::new()),
            session,
            replies: Replies::default(),
            pending: Slab::new(),
            pending_bytes: 0,
            withheld: None,
        }
    }

    pub fn restore(guest: SavedGuest) -> anyhow::Result<Self> {
        let Saved { session, is_in_doubt } = serde_json::from_value(guest.state)?;
        let Ok([socket, input]) = <[_; 2]>::try_from(guest.files) else {
            anyhow::bail!("files are missing")
        };
        let mut connection = Self::new(Stream::Plain(Arc::new(socket.into())), session);
        connection.channel.input.extend_from_slice(&contents_of(input)?);
        // Guests are restored in any order, so a dead one could otherwise pass for the newest.
        if is_in_doubt {
            connection.handle_arrival();
        }
        Ok(connection)
    }

    /// Starts the next request, if it is all in the buffer and there is room for it.
    fn take_request(&mut self, intake: &mut Intake) -> Result<Pulled, nbd::StreamError> {
        let Some(cost) = self.session.peek(&mut self.channel.input)? else {
            return Ok(Pulled::All);
        };
        if self.is_withholding()
            || self.channel.arriving.is_none() && !intake.admits(self.held(), cost)
        {
            return Ok(Pulled::Blocked);
        }
        let Some(request) = self.session.decode(&mut self.channel.input)? else {
            self.channel.arriving = Some(cost);
            return Ok(Pulled::All);
        };
        self.channel.handle_taken();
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
            nbd::Command::Disconnect => return self.channel.finished = true,
        };
        self.pending_bytes += cost;
        let tag = self.pending.insert(Pending { ticket, cost }) as u64;
        let is_read = matches!(command, Command::Read { .. } | Command::Status { .. });
        if !is_read && self.channel.probe.is_in_doubt() {
            self.withheld = Some((tag, command));
        } else {
            intake.submit(tag, command);
        }
    }

    /// Sends the start of the next reply, for the client's kernel to acknowledge or refuse.
    fn send_probe(&mut self) -> io::Result<()> {
        let early = self.channel.probe.next_early();
        // With none left, only the reply to an earlier request can bring the proof.
        if early.is_empty() && self.pending.len() == 1 {
            return Err(io::Error::other("it does not show that it is alive"));
        }
        for byte in self.session.reply_magic()[early].chunks(1) {
            let sent = self.channel.stream.send(&[IoSlice::new(byte)])?;
            if sent == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            self.channel.probe.handle_sent(sent);
        }
        Ok(())
    }
}

impl Guest for Connection {
    fn register(&mut self, reactor: &Reactor, token: u64) -> io::Result<()> {
        self.channel.register(reactor, token)
    }

    fn dismiss(self: Box<Self>, reactor: &Reactor) {
        self.channel.dismiss(reactor);
    }

    fn handle_ready(&mut self, ready: Ready) -> io::Result<()> {
        self.channel.handle_ready(ready)
    }

    fn pull(&mut self, intake: &mut Intake) -> io::Result<Pulled> {
        let invalid = |error| io::Error::new(ErrorKind::InvalidData, error);
        Channel::pull(self, |it| &mut it.channel, |it| it.take_request(intake).map_err(invalid))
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
        self.channel.hand_off(&mut self.replies, writer, token)
    }

    fn handle_written(&mut self, result: io::Result<usize>) -> io::Result<()> {
        self.channel.handle_written(&mut self.replies, result)
    }

    fn flush(&mut self, reactor: &Reactor, token: u64) -> io::Result<bool> {
        self.channel.flush(&mut self.replies, reactor, token)
    }

    fn held(&self) -> usize {
        self.pending_bytes + self.channel.waiting(&self.replies)
    }

    fn is_drained(&self) -> bool {
        self.pending.is_empty() && self.channel.is_drained(&self.replies)
    }

    fn save(&mut self, volume: String) -> anyhow::Result<Option<SavedGuest>> {
        let Channel { stream, input, probe, finished, .. } = &self.channel;
        // The keys of a TLS session stay in this program.
        let Some(socket) = stream.share().filter(|_| !finished) else { return Ok(None) };
        let saved = Saved { session: self.session.clone(), is_in_doubt: probe.is_in_doubt() };
        let files = vec![socket.try_clone()?.into(), file_of(input)?];
        Ok(Some(SavedGuest {
            volume,
            transport: TRANSPORT.into(),
            state: serde_json::to_value(saved)?,
            files,
        }))
    }

    fn has_hung_up(&self) -> bool {
        self.channel.has_hung_up()
    }

    fn handle_arrival(&mut self) {
        if self.is_tcp {
            self.channel.handle_arrival();
        }
    }

    fn is_withholding(&self) -> bool {
        self.withheld.is_some()
    }

    fn is_probing(&self) -> bool {
        self.is_withholding() && self.channel.probe.is_under_way()
    }

    fn probe(&mut self) -> io::Result<Option<(u64, Command)>> {
        if self.channel.congested {
            return Ok(None);
        }
        let unacknowledged = self.channel.stream.unacknowledged()?;
        if far_end(&self.channel.stream) == FarEnd::Gone {
            return Err(ErrorKind::ConnectionReset.into());
        }
        self.channel.probe.handle_unacknowledged(unacknowledged);
        if !self.channel.probe.is_in_doubt() {
            return Ok(self.withheld.take());
        }
        if !self.channel.probe.is_under_way()
            && !self.replies.has_remaining()
            && unacknowledged == 0
        {
            // The socket is empty, so it takes the probe without blocking.
            self.send_probe()?;
        }
        Ok(None)
    }

    fn is_hoarding(&mut self) -> bool {
        self.channel.is_hoarding(&self.replies)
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
