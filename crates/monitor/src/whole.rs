//! All of a monitor's threads as one machine, for the simulator and tests.
//!
//! Each thread takes its turn at once, unless it is being [held](Monitor::hold). What is sent to it
//! then waits, as in the daemon's queues.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};

use ballast_map::{Format, Peer, Time};
use ballast_wire::{Machine, Message, Outbox};

use crate::admin::{Key, Request};
use crate::{Config, Dispatch, Finished, Front, Intake, Sequencer, Stored, StoredError};

/// One of a monitor's threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thread {
    /// See [`Sequencer`].
    Sequencer,
    /// The one that runs each [`Job`](crate::Job).
    Planner,
    /// See [`Front`].
    Front(usize),
}

/// A whole monitor. It has its [`Sequencer`]'s methods too.
pub struct Monitor {
    sequencer: Queued<Sequencer, (usize, Intake)>,
    fronts: Vec<Queued<Front, Dispatch>>,
    finished: Option<Finished>,
    held_until: BTreeMap<Thread, Time>,
    outbox: Outbox,
}

/// A thread's machine, and what waits for it from its links and from other threads.
struct Queued<M, T> {
    machine: M,
    links: Vec<(Peer, Option<Message>)>,
    mail: Vec<T>,
}

impl<M: Machine, T> Queued<M, T> {
    fn new(machine: M) -> Self {
        Self { machine, links: Vec::new(), mail: Vec::new() }
    }

    fn turn(&mut self, now: Time, outbox: &mut Outbox, handle: impl Fn(&mut M, T)) {
        for (peer, message) in self.links.drain(..) {
            match message {
                Some(message) => self.machine.handle_message(now, peer, message),
                None => self.machine.handle_disconnect(now, peer),
            }
        }
        self.mail.drain(..).for_each(|mail| handle(&mut self.machine, mail));
        self.machine.advance(now);
        outbox.extend(std::iter::from_fn(|| self.machine.poll_transmit()));
    }
}

impl Monitor {
    /// How many fronts it has.
    pub const FRONTS: usize = 2;

    /// See [`Sequencer::new`].
    pub fn new(config: Config, stored: Stored, now: Time) -> Result<Self, StoredError> {
        Ok(Self {
            sequencer: Queued::new(Sequencer::new(config, stored, Self::FRONTS, now)?),
            fronts: (0..Self::FRONTS).map(|_| Queued::new(Front::default())).collect(),
            finished: None,
            held_until: BTreeMap::new(),
            outbox: Outbox::new(),
        })
    }

    /// Has one thread do nothing until then.
    pub fn hold(&mut self, thread: Thread, until: Time) {
        self.held_until.insert(thread, until);
    }

    /// As [`Sequencer::handle_admin`], after the messages that came first.
    pub fn handle_admin(&mut self, now: Time, key: Key, request: Request) {
        self.advance(now);
        self.sequencer.machine.handle_admin(now, key, request);
    }

    /// Runs the next job, if there is one. While the planner is held, so is the outcome.
    pub fn run_job(&mut self, now: Time) {
        if self.runs(Thread::Sequencer)
            && let Some(job) = self.poll_job(now)
        {
            self.finished = Some(job.run());
        }
    }

    fn runs(&self, thread: Thread) -> bool {
        !self.held_until.contains_key(&thread)
    }

    fn links_of(&mut self, peer: Peer) -> &mut Vec<(Peer, Option<Message>)> {
        match peer.front(Self::FRONTS) {
            Some(front) => &mut self.fronts[front].links,
            None => &mut self.sequencer.links,
        }
    }

    fn turn_fronts(&mut self, now: Time) {
        for index in 0..Self::FRONTS {
            if self.runs(Thread::Front(index)) {
                let front = &mut self.fronts[index];
                front.turn(now, &mut self.outbox, |it, mail| it.handle_dispatch(now, mail));
                self.sequencer.mail.extend(front.machine.poll_intake(now).map(|it| (index, it)));
            }
        }
    }

    fn turn_sequencer(&mut self, now: Time) {
        if self.runs(Thread::Planner)
            && let Some(finished) = self.finished.take()
        {
            self.handle_finished(now, finished);
        }
        let handle = |it: &mut Sequencer, (front, intake)| it.handle_intake(now, front, intake);
        self.sequencer.turn(now, &mut self.outbox, handle);
        while let Some((front, dispatch)) = self.poll_dispatch() {
            self.fronts[front].mail.push(dispatch);
        }
    }
}

impl Deref for Monitor {
    type Target = Sequencer;

    fn deref(&self) -> &Sequencer {
        &self.sequencer.machine
    }
}

impl DerefMut for Monitor {
    fn deref_mut(&mut self) -> &mut Sequencer {
        &mut self.sequencer.machine
    }
}

impl Machine for Monitor {
    fn handle_message(&mut self, _: Time, from: Peer, message: Message) {
        self.links_of(from).push((from, Some(message)));
    }

    fn handle_disconnect(&mut self, _: Time, peer: Peer) {
        self.links_of(peer).push((peer, None));
    }

    fn advance(&mut self, now: Time) {
        self.held_until.retain(|_, until| now < *until);
        self.turn_fronts(now);
        if self.runs(Thread::Sequencer) {
            self.turn_sequencer(now);
            self.turn_fronts(now);
        }
    }

    fn poll_timeout(&self) -> Time {
        let due = |thread, timeout| self.held_until.get(&thread).copied().unwrap_or(timeout);
        let job = if self.finished.is_some() { due(Thread::Planner, Time(0)) } else { Time::NEVER };
        let fronts = self.fronts.iter().enumerate();
        let fronts = fronts.map(|(index, it)| due(Thread::Front(index), it.machine.poll_timeout()));
        fronts.fold(due(Thread::Sequencer, job.min(self.deref().poll_timeout())), Time::min)
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front()
    }

    fn format(&self) -> Format {
        self.deref().format()
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.deref().address_of(peer)
    }
}
