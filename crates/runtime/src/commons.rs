//! One thread's sleep on behalf of several reactors.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use crate::{Mailbox, Reactor, Sender, Waker};

const WAKER: Token = Token(usize::MAX - 1);

/// Says which of the reactors that are [parked](Reactor::park) have something to do.
pub struct Commons {
    poll: Poll,
    events: Events,
    waker: Waker,
}

impl Commons {
    /// One with room for so many reactors, and none yet.
    pub fn new(room: usize) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        Ok(Self { poll, events: Events::with_capacity(room + 1), waker })
    }

    /// A queue from other threads, each of whose items ends a wait.
    pub fn mailbox<T>(&self) -> (Sender<T>, Mailbox<T>) {
        self.waker.mailbox()
    }

    /// Watches a reactor under this number.
    pub fn add(&self, reactor: &Reactor, number: usize) -> io::Result<()> {
        let source = &mut SourceFd(&reactor.registry().as_raw_fd());
        self.poll.registry().register(source, Token(number), Interest::READABLE)
    }

    /// Watches it no more.
    pub fn remove(&self, reactor: &Reactor) -> io::Result<()> {
        self.poll.registry().deregister(&mut SourceFd(&reactor.registry().as_raw_fd()))
    }

    /// Sleeps, and returns the numbers of those that need a turn.
    pub fn wait(&mut self) -> io::Result<impl Iterator<Item = usize>> {
        match self.poll.poll(&mut self.events, None) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let tokens = self.events.iter().map(|event| event.token());
        if tokens.clone().any(|it| it == WAKER) {
            self.waker.handle_wake();
        }
        Ok(tokens.filter(|it| *it != WAKER).map(|it| it.0))
    }
}
