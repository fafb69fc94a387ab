//! The UDP sockets of a node or a lane. A turn's datagrams for all peers leave in one system call.

mod sockets;
mod sys;

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_transport::{MAX_DATAGRAM, MIN_DATAGRAM, Path, Sink};
use mio::event::Event;
use mio::{Registry, Token};
use rustc_hash::FxHashMap;

use self::sockets::{FlowSet, Sockets};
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
/// A peer answers to a spare port for as long as it takes to give that peer up, and no longer.
const SWEEP_EVERY: Duration = Duration::from_secs(30);

/// Something that the socket has brought.
pub enum Input<'a> {
    Datagram(Path, &'a mut [u8]),
    /// The start of a datagram of ours that found nobody listening.
    Unreachable(&'a [u8]),
}

pub struct Udp {
    pub sender: UdpSender,
    slots: Vec<u8>,
    /// How many of them the next call may fill.
    room: usize,
    batch: Batch,
    readable: FlowSet,
    with_errors: FlowSet,
}

/// The sending half, which can be used while a received datagram is being handled.
pub struct UdpSender {
    sockets: Sockets,
    next_sweep: Time,
    source: IpAddr,
    buffer: Vec<u8>,
    runs: Vec<Run>,
    batch: Batch,
    /// Whether the kernel, or the network card, cuts runs into datagrams for us.
    pub can_segment: bool,
    /// Whether the last run may grow.
    is_run_open: bool,
    /// A run has been refused since the last sweep.
    has_warned: bool,
    max_datagrams: FxHashMap<IpAddr, usize>,
}

impl Udp {
    /// It takes the next one too.
    pub const TOKEN: usize = 1 << 61;

    /// Without an address, it takes any port, for peers of both IP versions if the host has both.
    pub fn bind(address: Option<SocketAddr>, registry: &Registry) -> io::Result<Self> {
        let bind = |address| Sockets::bind(address, registry, Token(Self::TOKEN));
        let mut sockets = match address {
            Some(address) => bind(address)?,
            None => bind((Ipv6Addr::UNSPECIFIED, 0).into())
                .or_else(|_| bind((Ipv4Addr::UNSPECIFIED, 0).into()))?,
        };
        let sender = UdpSender {
            source: address.map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip()),
            can_segment: sys::can_segment(sockets.get(0)),
            sockets,
            next_sweep: Time(0),
            is_run_open: false,
            has_warned: false,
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
            readable: 0,
            with_errors: 0,
        })
    }

    pub fn move_events(&mut self, from: &Registry, to: &Registry, token: Token) -> io::Result<()> {
        self.sender.sockets.move_events(from, to, token)
    }

    pub fn handle_event(&mut self, event: &Event) {
        let (readable, with_errors) = self.sender.sockets.sort(event);
        self.readable |= readable;
        self.with_errors |= with_errors;
    }

    /// Whether [`Udp::receive`] has work that no event will announce.
    pub fn has_input(&self) -> bool {
        self.readable | self.with_errors != 0
    }

    /// The main socket comes first, since what was sent before a flow was left came to that one.
    pub fn receive(&mut self, mut handle: impl FnMut(Input, &mut UdpSender)) {
        let mut flows = self.readable | self.with_errors;
        while flows != 0 {
            let flow = flows.trailing_zeros().exact();
            flows &= flows - 1;
            self.receive_datagrams(flow, &mut handle);
            if self.with_errors & 1 << flow != 0 {
                self.receive_errors(flow, &mut handle);
            }
        }
    }

    fn receive_datagrams(&mut self, flow: u8, mut handle: impl FnMut(Input, &mut UdpSender)) {
        let (mut bytes, mut batches) = (0, 0);
        while self.readable & 1 << flow != 0 && bytes < MAX_READ.0 && batches < MAX_READ.1 {
            batches += 1;
            let slots = self.slots.chunks_exact_mut(SLOT).take(self.room);
            let count = match self.batch.receive(self.sender.sockets.get(flow), slots) {
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                // It concerns something that we sent, and is in the queue of errors too.
                Err(_) => continue,
            };
            if count < self.room {
                self.readable &= !(1 << flow);
            }
            let mut len = 0;
            for (at, slot) in self.slots.chunks_exact_mut(SLOT).take(count).enumerate() {
                let arrival = self.batch.arrival(at);
                len += arrival.len;
                for datagram in slot[..arrival.len].chunks_mut(arrival.segment.max(1)) {
                    handle(
                        Input::Datagram(Path { flow, far: arrival.from }, datagram),
                        &mut self.sender,
                    );
                }
            }
            if let Some(fitting) = (RECEIVE_BYTES * count).checked_div(len) {
                // Each slot has to be described, and a thread that is not busy fills only one.
                self.room = fitting.min(4 * count).clamp(2, BATCH);
            }
            bytes += len;
        }
    }

    fn receive_errors(&mut self, flow: u8, mut handle: impl FnMut(Input, &mut UdpSender)) {
        for _ in 0..MAX_READ.1 * BATCH {
            match sys::receive_error(self.sender.sockets.get(flow), &mut self.slots[..MIN_DATAGRAM])
            {
                Ok((libc::ECONNREFUSED, len)) => {
                    handle(Input::Unreachable(&self.slots[..len]), &mut self.sender);
                }
                Ok((libc::EMSGSIZE, _)) => self.sender.max_datagrams.clear(),
                // As for TCP, a missing route is only silence.
                Ok(_) => {}
                Err(_) => return self.with_errors &= !(1 << flow),
            }
        }
    }
}

impl UdpSender {
    /// Sends all that has been reserved. What the kernel will not take is lost, as it might have
    /// been further on, and the transport then sends less.
    pub fn flush(&mut self) {
        let (mut next, mut has_failed) = (0, false);
        self.runs.sort_by_key(|run| run.path.flow);
        while let Some(flow) = self.runs.get(next).map(|run| run.path.flow) {
            let end = self.runs.partition_point(|run| run.path.flow <= flow);
            match self.batch.send(self.sockets.get(flow), &self.buffer, &self.runs[next..end]) {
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

    /// Lets go of what has not been needed for a while, and of what may no longer be true.
    pub fn sweep(&mut self, now: Time) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.sockets.close_unused();
            // A route's MTU may have grown again, or could not be found at the time.
            self.max_datagrams.clear();
            self.has_warned = false;
        }
    }

    fn handle_refusal(&mut self, run: Run, error: &io::Error) {
        tracing::debug!(to = %run.path.far, %error, "a datagram was not sent");
        if let Some(libc::EMSGSIZE | libc::EINVAL | libc::EIO) = error.raw_os_error() {
            self.max_datagrams.clear();
            if run.len > run.segment && run.segment <= self.max_datagram(run.path.far) {
                self.send_singly(run, error);
            }
        }
    }

    /// Nothing is remembered of the refusal, since it costs little and may pass.
    fn send_singly(&mut self, run: Run, error: &io::Error) {
        if !std::mem::replace(&mut self.has_warned, true) {
            let to = run.path.far;
            tracing::warn!(%to, %error, "the kernel refuses runs of datagrams: set `never-segment`");
        }
        let end = run.start + run.len;
        let single = |start| Run { start, len: run.segment.min(end - start), ..run };
        let singles = Vec::from_iter((run.start..end).step_by(run.segment).map(single));
        for lot in singles.chunks(BATCH) {
            _ = self.batch.send(self.sockets.get(run.path.flow), &self.buffer, lot);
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

    fn reserve(&mut self, path: Path, len: usize) -> &mut [u8] {
        if self.filled() + len > SEND_BUFFER {
            self.flush();
        }
        let start = self.filled();
        let can_join = |run: &&mut Run| {
            run.path == path
                && len <= run.segment
                && run.len.is_multiple_of(run.segment)
                && run.len + len <= MAX_DATAGRAM.min(run.segment * MAX_SEGMENTS)
        };
        let is_open = std::mem::replace(&mut self.is_run_open, self.can_segment);
        match self.runs.last_mut().filter(|_| is_open).filter(can_join) {
            Some(run) => run.len += len,
            None => self.runs.push(Run { path, start, len, segment: len }),
        }
        &mut self.buffer[start..start + len]
    }

    fn end_run(&mut self) {
        self.is_run_open = false;
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    /// A socket that sends no checksums is refused runs, as is one behind a card that cannot make them.
    #[test]
    fn a_run_that_the_kernel_refuses_arrives_all_the_same_and_runs_are_not_given_up() {
        let (poll, peer) = (mio::Poll::new().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        peer.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let mut udp = Udp::bind("127.0.0.1:0".parse().ok(), poll.registry()).unwrap().sender;
        sys::set(udp.sockets.get(0), libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();
        (0..20).for_each(|fill| udp.reserve(peer.local_addr().unwrap().into(), 1000).fill(fill));
        assert_eq!(udp.runs.len(), 1);
        udp.flush();
        for fill in 0..20 {
            let mut datagram = [0xff; 1000];
            assert_eq!((peer.recv(&mut datagram).unwrap(), datagram), (1000, [fill; 1000]));
        }
        assert!(udp.has_warned && udp.can_segment);
    }
}
