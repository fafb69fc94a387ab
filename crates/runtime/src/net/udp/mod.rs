//! The one UDP socket of a node or a lane. A turn's datagrams for all peers leave in one system call.

mod sys;

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;

use ballast_transport::{MAX_DATAGRAM, MIN_DATAGRAM, Sink};
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use socket2::Socket;

use self::sys::{BATCH, Batch, Run};

/// The most that is read in one turn, in bytes and in batches, so that timers and disks get theirs.
const MAX_READ: (usize, usize) = (2 << 20, 64);
/// Sealed datagrams are sent once they fill this, while they are still in the processor's cache.
const SEND_BUFFER: usize = 128 << 10;
/// Room for one datagram, or for a run of them that the kernel has joined. Slots that were a power
/// of two apart would all compete for the same few lines of the processor's cache.
const SLOT: usize = (64 << 10) + (4 << 10) + 256;
/// One call is to bring about this much, which is still in that cache when it is opened.
const RECEIVE_BYTES: usize = 128 << 10;
/// What Linux will cut one run into.
const MAX_SEGMENTS: usize = 64;

/// Something that the socket has brought.
pub enum Input<'a> {
    Datagram(SocketAddr, &'a mut [u8]),
    /// The start of a datagram of ours that found nobody listening.
    Unreachable(&'a [u8]),
}

pub struct Udp {
    pub sender: UdpSender,
    slots: Vec<u8>,
    /// How many of them the next call may fill.
    room: usize,
    batch: Batch,
    is_readable: bool,
    has_errors: bool,
}

/// The sending half, which can be used while a received datagram is being handled.
pub struct UdpSender {
    socket: Socket,
    source: IpAddr,
    buffer: Vec<u8>,
    runs: Vec<Run>,
    batch: Batch,
    /// Whether the kernel, or the network card, cuts runs into datagrams for us.
    can_segment: bool,
    max_datagrams: FxHashMap<IpAddr, usize>,
}

impl Udp {
    pub const TOKEN: usize = 1 << 61;

    /// Without an address, it takes any port, for peers of both IP versions if the host has both.
    pub fn bind(address: Option<SocketAddr>, registry: &Registry) -> io::Result<Self> {
        let socket = match address {
            Some(address) => sys::bind(address)?,
            None => sys::bind((Ipv6Addr::UNSPECIFIED, 0).into())
                .or_else(|_| sys::bind((Ipv4Addr::UNSPECIFIED, 0).into()))?,
        };
        registry.register(
            &mut SourceFd(&socket.as_raw_fd()),
            Token(Self::TOKEN),
            Interest::READABLE,
        )?;
        let sender = UdpSender {
            source: address.map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip()),
            can_segment: sys::can_segment(&socket),
            socket,
            buffer: vec![0; SEND_BUFFER],
            runs: Vec::new(),
            batch: Batch::new(),
            max_datagrams: FxHashMap::default(),
        };
        Ok(Self {
            sender,
            slots: vec![0; BATCH * SLOT],
            room: BATCH,
            batch: Batch::new(),
            is_readable: false,
            has_errors: false,
        })
    }

    pub fn move_events(&self, from: &Registry, to: &Registry, token: Token) -> io::Result<()> {
        let socket = &mut SourceFd(&self.sender.socket.as_raw_fd());
        to.register(socket, token, Interest::READABLE)?;
        from.deregister(socket)
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.is_readable |= event.is_readable() || event.is_error();
        self.has_errors |= event.is_error();
    }

    /// Whether [`Udp::receive`] has work that no event will announce.
    pub fn has_input(&self) -> bool {
        self.is_readable || self.has_errors
    }

    pub fn receive(&mut self, mut handle: impl FnMut(Input, &mut UdpSender)) {
        let (mut bytes, mut batches) = (0, 0);
        while self.is_readable && bytes < MAX_READ.0 && batches < MAX_READ.1 {
            batches += 1;
            let slots = self.slots.chunks_exact_mut(SLOT).take(self.room);
            let count = match self.batch.receive(&self.sender.socket, slots) {
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                // It concerns something that we sent, and is in the queue of errors too.
                Err(_) => continue,
            };
            self.is_readable = count == self.room;
            let mut len = 0;
            for (at, slot) in self.slots.chunks_exact_mut(SLOT).take(count).enumerate() {
                let arrival = self.batch.arrival(at);
                len += arrival.len;
                for datagram in slot[..arrival.len].chunks_mut(arrival.segment.max(1)) {
                    handle(Input::Datagram(arrival.from, datagram), &mut self.sender);
                }
            }
            if let Some(fitting) = (RECEIVE_BYTES * count).checked_div(len) {
                // Each slot has to be described, and a thread that is not busy fills only one.
                self.room = fitting.min(4 * count).clamp(2, BATCH);
            }
            bytes += len;
        }
        if self.has_errors {
            self.receive_errors(handle);
        }
    }

    fn receive_errors(&mut self, mut handle: impl FnMut(Input, &mut UdpSender)) {
        for _ in 0..MAX_READ.1 * BATCH {
            match sys::receive_error(&self.sender.socket, &mut self.slots[..MIN_DATAGRAM]) {
                Ok((libc::ECONNREFUSED, len)) => {
                    handle(Input::Unreachable(&self.slots[..len]), &mut self.sender);
                }
                Ok((libc::EMSGSIZE, _)) => self.sender.max_datagrams.clear(),
                // As for TCP, a missing route is only silence.
                Ok(_) => {}
                Err(_) => return self.has_errors = false,
            }
        }
    }
}

impl UdpSender {
    /// Sends all that has been reserved. What the kernel will not take is lost, as it might have
    /// been further on, and the transport then sends less.
    pub fn flush(&mut self) {
        let (mut next, mut has_failed) = (0, false);
        while next < self.runs.len() {
            match self.batch.send(&self.socket, &self.buffer, &self.runs[next..]) {
                Ok(count) => (next, has_failed) = (next + count, false),
                // The first error may be news of an earlier datagram, to any peer.
                Err(_) if !has_failed => has_failed = true,
                Err(error) => {
                    self.handle_refusal(self.runs[next], &error);
                    (next, has_failed) = (next + 1, false);
                }
            }
        }
        self.runs.clear();
    }

    fn handle_refusal(&mut self, run: Run, error: &io::Error) {
        tracing::debug!(to = %run.to, %error, "a datagram was not sent");
        if let Some(libc::EMSGSIZE | libc::EINVAL | libc::EIO) = error.raw_os_error() {
            self.max_datagrams.clear();
            let would_fit = run.segment <= self.max_datagram(run.to);
            self.can_segment &= !(would_fit && run.len > run.segment);
        }
    }

    fn filled(&self) -> usize {
        self.runs.last().map_or(0, |run| run.start + run.len)
    }
}

impl Sink for UdpSender {
    fn max_datagram(&mut self, to: SocketAddr) -> usize {
        *self.max_datagrams.entry(to.ip()).or_insert_with(|| {
            let len = sys::max_datagram(self.source, to).unwrap_or(0);
            len.clamp(MIN_DATAGRAM, MAX_DATAGRAM)
        })
    }

    fn reserve(&mut self, to: SocketAddr, len: usize) -> &mut [u8] {
        if self.filled() + len > SEND_BUFFER {
            self.flush();
        }
        let start = self.filled();
        let can_join = |run: &&mut Run| {
            run.to == to
                && len <= run.segment
                && run.len.is_multiple_of(run.segment)
                && run.len + len <= MAX_DATAGRAM.min(run.segment * MAX_SEGMENTS)
        };
        match self.runs.last_mut().filter(can_join).filter(|_| self.can_segment) {
            Some(run) => run.len += len,
            None => self.runs.push(Run { to, start, len, segment: len }),
        }
        &mut self.buffer[start..start + len]
    }
}
