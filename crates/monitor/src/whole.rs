//! A sequencer and its fronts as one machine, for the simulator and tests.
//!
//! Each takes its turn at once, unless a front is being [held](Monitor::hold_front). What comes for
//! that one then waits, as it does in the daemon's sockets and queues.

use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};

use ballast_map::{Format, Peer, Time};
use ballast_wire::{Backlog, Machine, Message};

use crate::admin::{Key, Request};
use crate::front::Input;
use crate::{Config, Dispatch, Front, Sequencer, Stored, StoredError};

/// A whole monitor. It has its [`Sequencer`]'s methods too.
pub struct Monitor {
    sequencer: Sequencer,
    threads: Vec<Thread>,
    /// That of the last turn.
    now: Time,
}

struct Thread {
    front: Front,
    held_until: Option<Time>,
    links: Vec<(Peer, Input)>,
    mail: Vec<Dispatch>,
}

impl Monitor {
    /// How many fronts it has.
    pub const FRONTS: usize = 2;

    /// See [`Sequencer::new`].
    pub fn new(config: Config, stored: Stored, now: Time) -> Result<Self, StoredError> {
        let sequencer = Sequencer::new(config, stored, Self::FRONTS, now)?;
        let thread = |_| {
            let (held_until, links, mail) = Default::default();
            Thread { front: sequencer.new_front(), held_until, links, mail }
        };
        Ok(Self { threads: (0..Self::FRONTS).map(thread).collect(), sequencer, now })
    }

    /// Has one front do nothing until then.
    pub fn hold_front(&mut self, front: usize, until: Time) {
        self.threads[front].held_until = Some(until);
    }

    /// As [`Sequencer::handle_admin`], after the messages that came first.
    pub fn handle_admin(&mut self, now: Time, key: Key, request: Request) {
        self.take_in(now);
        self.sequencer.handle_admin(now, key, request);
    }

    fn hear(&mut self, now: Time, from: Peer, input: Input) {
        match from.front(Self::FRONTS) {
            Some(front) => self.threads[front].links.push((from, input)),
            None => input.give_to(&mut self.sequencer, now, from),
        }
    }

    fn take_in(&mut self, now: Time) {
        for (index, Thread { front, links, .. }) in running(&mut self.threads) {
            links.drain(..).for_each(|(from, input)| input.give_to(front, now, from));
            if let Some(intake) = front.poll_intake(now) {
                self.sequencer.handle_intake(now, index, intake);
            }
        }
    }

    fn dispatch(&mut self) {
        while let Some((index, dispatch)) = self.sequencer.poll_dispatch() {
            self.threads[index].mail.push(dispatch);
        }
        for (_, Thread { front, mail, .. }) in running(&mut self.threads) {
            mail.drain(..).for_each(|dispatch| front.handle_dispatch(self.now, dispatch));
        }
    }

    fn poll_fronts(&mut self) -> Option<(Peer, Message)> {
        running(&mut self.threads).find_map(|(_, it)| it.front.poll_transmit())
    }
}

fn running(threads: &mut [Thread]) -> impl Iterator<Item = (usize, &mut Thread)> {
    threads.iter_mut().enumerate().filter(|(_, it)| it.held_until.is_none())
}

impl Deref for Monitor {
    type Target = Sequencer;

    fn deref(&self) -> &Sequencer {
        &self.sequencer
    }
}

impl DerefMut for Monitor {
    fn deref_mut(&mut self) -> &mut Sequencer {
        &mut self.sequencer
    }
}

impl Machine for Monitor {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        self.hear(now, from, Input::Message(message));
    }

    fn handle_hello(&mut self, peer: Peer, newest: Format) {
        self.hear(self.now, peer, Input::Hello(newest));
    }

    fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        self.hear(now, peer, Input::Disconnect);
    }

    fn review_links(&mut self, now: Time, backlog_of: &mut dyn FnMut(Peer) -> Option<Backlog>) {
        running(&mut self.threads).for_each(|(_, it)| it.front.review_links(now, backlog_of));
    }

    fn advance(&mut self, now: Time) {
        self.now = now;
        self.threads.iter_mut().for_each(|it| _ = it.held_until.take_if(|until| *until <= now));
        self.take_in(now);
        self.sequencer.advance(now);
        self.dispatch();
        self.take_in(now);
        if self.sequencer.are_timers_ready() {
            self.sequencer.advance(now);
        }
    }

    fn poll_timeout(&self) -> Time {
        let fronts = self.threads.iter().map(|it| it.held_until.unwrap_or(it.front.poll_timeout()));
        fronts.fold(self.sequencer.poll_timeout(), Time::min)
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.sequencer.poll_transmit().or_else(|| self.poll_fronts()).or_else(|| {
            self.dispatch();
            self.poll_fronts()
        })
    }

    fn format(&self) -> Format {
        self.sequencer.format()
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.sequencer.address_of(peer)
    }
}
