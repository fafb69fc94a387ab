//! A stream of parcels: between a daemon and its relay, or between two relays.
//!
//! A relay that has been sent something says something back within [`BEAT_AFTER`], if only a beat. So
//! a longer silence means that it is behind, paused or cut off, and an idle pipe costs nothing.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::mem;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use ballast_map::Time;
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{SockAddr, Socket};
use zerocopy::IntoBytes;

use super::parcel::{LABEL_LEN, Label, parcels, whole_len};
use super::patience::Patience;
use crate::net::socket::is_congested;

pub const BEAT_AFTER: Duration = Duration::from_millis(20);
const MOST_QUEUED: usize = 4 << 20;
/// A trunk carries a whole host's traffic, and its queue is what a brief overload is ridden out in.
const MOST_ON_TRUNK: usize = 16 << 20;
/// A queue that has grown beyond this gives its memory back once it is empty.
const KEPT_CAPACITY: usize = 256 << 10;
const READ_AT_ONCE: usize = 512 << 10;
const MOST_ENTRUSTED: usize = READ_AT_ONCE;
/// Room for one read, behind the start of the longest parcel that a label can describe.
pub const SCRATCH_LEN: usize = READ_AT_ONCE + LABEL_LEN + u16::MAX as usize;

pub struct Pipe {
    socket: Socket,
    token: Token,
    /// The start of a parcel whose end has yet to come.
    partial: Vec<u8>,
    queue: VecDeque<u8>,
    patience: Patience,
    /// A parcel has been queued since the last flush.
    wants_answer: bool,
    /// Copies of the first parcels that nothing has come after, in case the relay has stopped.
    entrusted: Vec<u8>,
    pub is_unread: bool,
    is_ending: bool,
    /// The socket is full, and an event will say when it is not.
    is_blocked: bool,
}

impl Pipe {
    pub fn new(socket: Socket, registry: &Registry, token: Token) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            socket,
            token,
            partial: Vec::new(),
            queue: VecDeque::new(),
            patience: Patience::default(),
            wants_answer: false,
            entrusted: Vec::new(),
            is_unread: false,
            is_ending: false,
            is_blocked: false,
        })
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.is_ending |= event.is_error() || event.is_read_closed();
        self.is_unread |= event.is_readable() || self.is_ending;
    }

    /// Call it once all the events up to `now` have been handled. If the relay has just been given
    /// up, it returns what [`Pipe::take_back`] does.
    pub fn handle_polled(&mut self, now: Time) -> Vec<u8> {
        if !self.is_unread {
            self.patience.handle_silence(now, |silence| is_congested(&self.socket, silence));
        }
        if self.is_stalled() { self.take_back() } else { Vec::new() }
    }

    /// The parcels that the relay may not have passed on, turned back.
    pub fn take_back(&mut self) -> Vec<u8> {
        let mut stuck = mem::take(&mut self.entrusted);
        parcels(&mut stuck).for_each(|mut parcel| parcel.turn_back());
        stuck
    }

    pub fn is_stalled(&self) -> bool {
        self.patience.is_stalled()
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < MOST_QUEUED
    }

    pub fn is_overflowing(&self) -> bool {
        self.queue.len() >= MOST_ON_TRUNK
    }

    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    pub fn has_output(&self) -> bool {
        !self.queue.is_empty()
    }

    /// For a parcel on its way out, where the other end is a relay.
    pub fn entrust(&mut self, label: &Label, body: &[u8]) {
        self.wants_answer = true;
        if self.entrusted.len() + LABEL_LEN + body.len() <= MOST_ENTRUSTED {
            self.entrusted.extend_from_slice(label.as_bytes());
            self.entrusted.extend_from_slice(body);
        }
        self.push(label, body);
    }

    pub fn push(&mut self, label: &Label, body: &[u8]) {
        self.queue.extend(label.as_bytes());
        self.queue.extend(body);
    }

    /// Reads once, and returns the parcels that are now whole.
    pub fn read<'a>(&mut self, now: Time, scratch: &'a mut [u8]) -> io::Result<&'a mut [u8]> {
        let kept = self.partial.len();
        let len = match self.socket.read(&mut scratch[kept..kept + READ_AT_ONCE]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            other => other?,
        };
        // A short read has emptied the socket, which saves the call that would say so.
        self.is_unread = len == READ_AT_ONCE || (self.is_ending && len > 0);
        if len > 0 {
            self.patience.handle_heard(now);
            self.entrusted.clear();
        }
        scratch[..kept].copy_from_slice(&self.partial);
        let filled = &mut scratch[..kept + len];
        let (whole, partial) = filled.split_at_mut(whole_len(filled)?);
        self.partial = partial.to_vec();
        Ok(whole)
    }

    /// Writes as much as the socket will have.
    pub fn flush(&mut self, registry: &Registry) -> io::Result<()> {
        while self.has_output() {
            let (front, back) = self.queue.as_slices();
            let slices = [IoSlice::new(front), IoSlice::new(back)];
            match self.socket.send_vectored_with_flags(&slices, libc::MSG_NOSIGNAL) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                written => _ = self.queue.drain(..written?),
            }
        }
        if mem::take(&mut self.wants_answer) {
            self.patience.handle_sent(crate::now());
        }
        if !self.has_output() {
            self.queue.clear();
            self.queue.shrink_to(KEPT_CAPACITY);
        }
        // A Unix socket would otherwise wake its writer whenever the reader took something.
        if self.is_blocked != self.has_output() {
            self.is_blocked = self.has_output();
            let both = Interest::READABLE | Interest::WRITABLE;
            let interest = if self.is_blocked { both } else { Interest::READABLE };
            registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), self.token, interest)?;
        }
        Ok(())
    }
}

/// Where the relay at `address` meets the daemons of its own host. The name is abstract, so that it
/// goes when the relay does, and one setting is all that a daemon needs.
pub fn local_address(address: SocketAddr) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0ballast-relay-{address}"))
}

/// Anybody may use an abstract name, so each end checks that the other is its own user.
pub fn check_user(socket: &Socket) -> io::Result<()> {
    if rustix::net::sockopt::socket_peercred(socket)?.uid == rustix::process::geteuid() {
        return Ok(());
    }
    Err(io::Error::other("a relay and its daemons must run as the same user"))
}
