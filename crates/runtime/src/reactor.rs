//! One thread's wait for sockets, timers and other threads.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use ballast_map::Time;
use ballast_wire::Machine;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::clock::{Alarm, now};
use crate::net::{Links, socket};
use crate::{Keyring, Mailbox, Sender, Waker};

/// Tokens below this are links.
const FIRST_HOST_TOKEN: usize = 1 << 62;
const WAKER: Token = Token(usize::MAX - 1);
const ALARM: Token = Token(usize::MAX - 2);
const DISK: Token = Token(usize::MAX - 3);

const EVENTS_AT_ONCE: usize = 1024;
/// A thread that wakes this long after its deadline was paused or starved.
const OVERSLEPT: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct ReactorConfig {
    pub keyring: Keyring,
    /// The address to connect from, so that a firewall can tell processes apart.
    pub source: Option<IpAddr>,
    pub listen: Option<SocketAddr>,
    /// Zero, except in a gateway's further lanes.
    pub lane: u8,
}

#[derive(Debug, thiserror::Error)]
pub enum ReactorError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// News of a descriptor that the host registered. An error or a hang-up sets every flag.
#[derive(Clone, Copy, Debug)]
pub struct Ready {
    pub token: u64,
    pub readable: bool,
    pub writable: bool,
    pub hung_up: bool,
}

pub struct Reactor {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    waker: Waker,
    links: Links,
    ready: VecDeque<Ready>,
    address: Option<SocketAddr>,
}

impl Reactor {
    pub fn new(config: ReactorConfig) -> Result<Self, ReactorError> {
        raise_descriptor_limit();
        let listen = |address| {
            socket::listen(address).map_err(|cause| ReactorError::Listen { address, cause })
        };
        let listener = config.listen.map(listen).transpose()?;
        let address = listener.as_ref().map(|listener| listener.local_addr()).transpose()?;

        let poll = Poll::new()?;
        let registry = poll.registry();
        let alarm = Alarm::new()?;
        registry.register(&mut SourceFd(&alarm.as_fd().as_raw_fd()), ALARM, Interest::READABLE)?;
        let waker = Waker::new(registry, WAKER)?;
        let links = Links::new(config, listener, registry.try_clone()?, &waker)?;
        let events = Events::with_capacity(EVENTS_AT_ONCE);
        Ok(Self { poll, events, alarm, waker, links, ready: VecDeque::new(), address })
    }

    /// Where it listens.
    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// A queue from other threads, each of whose items ends a wait.
    pub fn mailbox<T>(&self) -> (Sender<T>, Mailbox<T>) {
        self.waker.mailbox()
    }

    /// Watches one of the host's descriptors, edge-triggered. `token` is below 2^62.
    pub fn register(&self, fd: BorrowedFd, token: u64, interest: Interest) -> io::Result<()> {
        self.poll.registry().register(&mut SourceFd(&fd.as_raw_fd()), host_token(token), interest)
    }

    pub fn reregister(&self, fd: BorrowedFd, token: u64, interest: Interest) -> io::Result<()> {
        self.poll.registry().reregister(&mut SourceFd(&fd.as_raw_fd()), host_token(token), interest)
    }

    pub fn deregister(&self, fd: BorrowedFd) -> io::Result<()> {
        self.poll.registry().deregister(&mut SourceFd(&fd.as_raw_fd()))
    }

    /// Ends the wait whenever a disk's descriptor becomes readable.
    pub(crate) fn wake_on(&self, fd: &impl AsRawFd) -> io::Result<()> {
        self.poll.registry().register(&mut SourceFd(&fd.as_raw_fd()), DISK, Interest::READABLE)
    }

    /// Sleeps until there is an input, or until `deadline` or the machine's own timeout. Hands the
    /// machine what its links have brought, and returns the time at which to advance it.
    pub fn wait(&mut self, machine: &mut impl Machine, deadline: Time) -> io::Result<Time> {
        let deadline = deadline.min(machine.poll_timeout());
        let sleep = !self.links.has_input() && deadline > now();
        if sleep {
            self.alarm.ring_by(deadline)?;
        }
        self.gather(sleep)?;
        let mut now = now();
        if sleep && now - deadline > OVERSLEPT {
            // Timers must not blame a peer whose answer came while we were not running.
            self.gather(false)?;
            now = crate::now();
        }
        self.links.receive(now, machine);
        Ok(now)
    }

    /// What the last wait learned of the host's descriptors.
    pub fn poll_ready(&mut self) -> Option<Ready> {
        self.ready.pop_front()
    }

    /// Sends all that the machine has to say.
    pub fn transmit(&mut self, machine: &mut impl Machine) {
        self.links.transmit(machine);
    }

    fn gather(&mut self, mut sleep: bool) -> io::Result<()> {
        loop {
            match self.poll.poll(&mut self.events, (!sleep).then_some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
                Ok(()) if self.sort_events() < EVENTS_AT_ONCE => return Ok(()),
                Ok(()) => {}
            }
            sleep = false;
        }
    }

    fn sort_events(&mut self) -> usize {
        for event in &self.events {
            let broken = event.is_error() || event.is_read_closed();
            let (readable, writable) =
                (event.is_readable() || broken, event.is_writable() || broken);
            match event.token() {
                WAKER => self.waker.handle_wake(),
                ALARM => self.alarm.handle_ring(),
                DISK => {}
                Token(link @ ..FIRST_HOST_TOKEN) => self.links.handle_event(link, event),
                Token(host) => {
                    let token = (host - FIRST_HOST_TOKEN) as u64;
                    self.ready.push_back(Ready { token, readable, writable, hung_up: broken });
                }
            }
        }
        self.events.iter().count()
    }
}

fn host_token(token: u64) -> Token {
    assert!(token < FIRST_HOST_TOKEN as u64);
    Token(FIRST_HOST_TOKEN + token as usize)
}

/// A process has a link for each peer, and the usual soft limit is 1,024.
fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
