//! An NBD connection on its lane: socket to gateway, and gateway to socket.

pub(super) mod changes;
pub(super) mod stream;
pub(super) mod tls;

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;

use anyhow::Context;
use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError, Parting, Segment, Yields};
use ballast_nbd::{self as nbd, Extent, Failure, Piece, Replies, Request, Session, Ticket};
use ballast_runtime::{Reactor, Ready};
use ballast_wire::control::split_token;
use ballast_wire::origin::Origin;
use bytes::BytesMut;
use slab::Slab;
use socket2::Socket;

use super::access::probe::Route;
use super::channel::Channel;
use super::guest::{Guest, Intake, Pulled};
use super::lane::writer::Writer;
use super::memory::spare::Reach;
use super::reload::{SavedGuest, contents_of, file_of};
use stream::Stream;

/// Its name in a [`SavedGuest`].
pub const TRANSPORT: &str = "nbd";
/// The same with TLS, whose session is then the last of its files.
pub const WITH_TLS: &str = "nbd-tls";

/// Beside it go the socket, a file of what has been read from that but not yet taken, and one of the
/// session's changes if it has any. Those can be many, and JSON would take long over them.
#[derive(serde::Serialize, serde::Deserialize)]
struct Saved {
    session: Session,
    manner: Manner,
}

/// How far the far end of a connection can be taken for its client.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Manner {
    /// The client is on this machine, so a hang-up is its own doing.
    is_local: bool,
    pub yields: Yields,
}

impl Manner {
    pub fn of(export: &str, origin: Origin) -> Self {
        let is_local = origin.boot.is_some();
        let yields = match split_token(export).1 {
            Some(token) if token.parse::<u64>().is_err() => Yields::ToAnyWriter,
            // A number is an import's token, and nobody succeeds an import.
            Some(_) => Yields::Never,
            None if is_local => Yields::Never,
            None => Yields::OnOverlap,
        };
        Self { is_local, yields }
    }
}

struct Pending {
    ticket: Ticket,
    cost: usize,
}

pub struct Connection {
    channel: Channel,
    is_tcp: bool,
    manner: Manner,
    /// The client has said that it disconnects.
    has_said_goodbye: bool,
    session: Session,
    replies: Replies,
    pending: Slab<Pending>,
    pending_bytes: usize,
}

impl Connection {
    pub fn new(stream: Stream, session: Session, manner: Manner) -> Self {
        Self {
            manner,
            has_said_goodbye: false,
            is_tcp: stream.is_tcp(),
            channel: Channel::new(stream, BytesMut::new()),
            session,
            replies: Replies::default(),
            pending: Slab::new(),
            pending_bytes: 0,
        }
    }

    pub fn restore(guest: SavedGuest, requires_tls: bool) -> anyhow::Result<Self> {
        let connection = Self::restore_on(guest, |socket| Stream::Plain(socket.into()))?;
        anyhow::ensure!(!(requires_tls && connection.is_tcp), "it must now use TLS");
        Ok(connection)
    }

    pub fn restore_with_tls(mut guest: SavedGuest, guard: &tls::Guard) -> anyhow::Result<Self> {
        let saved = contents_of(guest.files.pop().context("files are missing")?)?;
        let tls = tls::Session::restore(&saved, guard)?;
        Self::restore_on(guest, |socket| Stream::Tls(socket, tls.into()))
    }

    fn restore_on(
        guest: SavedGuest,
        stream: impl FnOnce(Socket) -> Stream,
    ) -> anyhow::Result<Self> {
        let Saved { session, manner } = serde_json::from_value(guest.state)?;
        let mut files = guest.files.into_iter();
        let [Some(socket), Some(input), changes] = [(); 3].map(|()| files.next()) else {
            anyhow::bail!("files are missing")
        };
        let changes = changes.map(|file| changes::restore(&guest.volume, file)).transpose()?;
        let session = session.with_changes(changes);
        let mut connection = Self::new(stream(socket.into()), session, manner);
        connection.channel.input.extend_from_slice(&contents_of(input)?);
        Ok(connection)
    }

    /// Starts the next request, if it is all in the buffer and there is room for it.
    fn take_request(&mut self, intake: &mut Intake) -> Result<Pulled, nbd::StreamError> {
        let Some(cost) = self.session.peek(&mut self.channel.input)? else {
            return Ok(Pulled::All);
        };
        let reach = Session::place(&self.channel.input).map(|(offset, is_write)| Reach {
            offset,
            len: cost as u64,
            is_write,
        });
        if self.is_withholding()
            || self.channel.arriving.is_none() && !intake.admits_at(self.held(), cost, reach)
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
        // QEMU always asks for block status as it connects, and a copier with several connections does not.
        if offset == 0
            && matches!(command, nbd::Command::Zero | nbd::Command::Fill)
            && self.session.wants_allocation()
        {
            intake.gateway.note_wipe(intake.now, intake.client, len.into());
        }
        let command = match command {
            nbd::Command::Read => Command::Read { offset, len },
            nbd::Command::Write(data) => Command::Write { offset, data },
            nbd::Command::Zero | nbd::Command::Trim => Command::Zero { offset, len: len.into() },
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
            nbd::Command::Disconnect => {
                return (self.channel.finished, self.has_said_goodbye) = (true, true);
            }
        };
        self.pending_bytes += cost;
        let tag = self.pending.insert(Pending { ticket, cost }) as u64;
        self.channel.submit(intake, tag, command);
    }
}

impl Guest for Connection {
    fn register(&mut self, reactor: &Reactor, token: u64) -> io::Result<()> {
        self.channel.register(reactor, token)
    }

    fn deregister(&mut self, reactor: &Reactor) {
        self.channel.deregister(reactor);
    }

    fn dismiss(self: Box<Self>, reactor: &Reactor) {
        self.channel.deregister(reactor);
    }

    fn handle_ready(&mut self, ready: Ready) -> io::Result<()> {
        self.channel.handle_ready(ready)
    }

    fn pull(&mut self, intake: &mut Intake) -> io::Result<Pulled> {
        let invalid = |error| io::Error::new(ErrorKind::InvalidData, error);
        let take = |it: &mut Self| it.take_request(intake).map_err(invalid);
        let pulled = Channel::pull(self, |it| &mut it.channel, take)?;
        // A dead client would keep its volume open until its debt was paid.
        if !self.pending.is_empty() && intake.is_throttled() {
            self.channel.probe_if_hung_up(&self.replies, &self.session.reply_magic())?;
        }
        Ok(pulled)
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
        let Channel { stream, input, .. } = &mut self.channel;
        // The next program must see a client leave, or it would count as lost.
        let input = if self.has_said_goodbye { &nbd::goodbye()[..] } else { &input[..] };
        let mut files = vec![stream.as_fd().try_clone_to_owned()?, file_of(input)?];
        if let Some(changes) = self.session.take_changes() {
            files.push(changes::save(&changes)?);
        }
        let transport = match stream {
            Stream::Plain(_) => TRANSPORT,
            Stream::Tls(_, tls) => {
                files.push(file_of(&tls.save()?)?);
                WITH_TLS
            }
        };
        let saved = Saved { session: self.session.clone(), manner: self.manner };
        Ok(Some(SavedGuest {
            volume,
            transport: transport.into(),
            state: serde_json::to_value(saved)?,
            files,
        }))
    }

    fn has_hung_up(&self) -> bool {
        self.channel.has_hung_up()
    }

    fn parting(&mut self) -> Parting {
        if self.has_said_goodbye {
            return Parting::Closed;
        }
        if !self.channel.has_hung_up() {
            return Parting::Lost;
        }
        let has_died = self.manner.is_local && !self.channel.stream.has_timed_out();
        // A hang-up can be noticed before the request that came just ahead of it.
        let _ = self.channel.receive();
        match self.session.decode(&mut self.channel.input) {
            Ok(Some(Request { command: nbd::Command::Disconnect, .. })) => Parting::Closed,
            _ if has_died => Parting::Died,
            _ => Parting::Lost,
        }
    }

    fn yields(&self) -> Yields {
        self.manner.yields
    }

    fn test_life(&mut self) -> io::Result<()> {
        if self.pending.is_empty() || !self.is_tcp {
            return Ok(());
        }
        self.channel.test_life(&self.replies, &self.session.reply_magic())
    }

    fn handle_arrival(&mut self, route: Route) {
        // A token's connection yields to its successor's first write, behind a proxy too.
        let route = if self.manner.yields == Yields::ToAnyWriter { Route::Direct } else { route };
        if self.is_tcp || route == Route::Proxied {
            self.channel.handle_arrival(route);
        }
    }

    fn is_in_doubt(&self) -> bool {
        self.channel.probe.is_in_doubt()
    }

    fn is_withholding(&self) -> bool {
        self.channel.is_withholding()
    }

    fn is_probing(&self) -> bool {
        self.channel.is_probing()
    }

    fn probe(&mut self) -> io::Result<Vec<(u64, Command)>> {
        self.channel.probe(&self.replies, &self.session.reply_magic(), self.pending.len() > 1)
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
        CommandError::Unreadable | CommandError::Hopeless => Failure::Unreadable,
        CommandError::Denied => Failure::Denied,
        CommandError::ReadOnly => Failure::ReadOnly,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn a_sessions_changes_outlive_two_reloads() {
        let (ranges, manner) = (vec![0..1, 2..3], Manner { is_local: true, yields: Yields::Never });
        let changes = Some(changes::keep("disk@2", ranges).unwrap());
        let session = Session::new(4096, true, false).with_changes(changes);
        let (socket, _client) = std::os::unix::net::UnixStream::pair().unwrap();
        let stream = Stream::Plain(Arc::new(std::os::fd::OwnedFd::from(socket).into()));
        let mut connection = Connection::new(stream, session.clone(), manner);
        let guest = connection.save("disk@2".into()).unwrap().unwrap();
        let again = Connection::restore(guest, false).unwrap().save("disk@2".into()).unwrap();
        assert_eq!(Connection::restore(again.unwrap(), false).unwrap().session, session);
    }

    #[test]
    fn a_saved_nbd_guest_is_pinned() {
        crate::gateway::reload::pin_json::<Saved>("reload-nbd");
    }
}
