//! An I/O queue on its lane: socket to gateway, and gateway to socket.

use std::io::{self, ErrorKind};
use std::mem;
use std::ops::Add;
use std::sync::Arc;

use ballast_gateway::{Answer, Command, CommandError, Cost, Throttle};
use ballast_map::Time;
use ballast_nvme::{
    self as nvme, Capsule, Connect, Queue, Reply, Status, StreamError, Taken, Ticket,
};
use ballast_runtime::{Reactor, Ready};
use ballast_wire::send_queue::SendQueue;
use slab::Slab;
use smallvec::SmallVec;

use super::super::channel::Channel;
use super::super::guest::{Guest, Intake, Pulled};
use super::super::reload::SavedGuest;
use super::backlog::{Left, Terms};
use super::pings::{Ping, Pings};
use super::rehearsal::Rehearsal;
use super::saved::Saved;
use super::stalls::{self, Stalls};
use super::tether::Tether;
use super::waits::Waiter;
use crate::gateway::access::probe::Route;
use crate::gateway::lane::writer::Writer;

/// What a queue shares with the lobby.
pub struct Ties {
    pub pings: Arc<Pings>,
    pub waiter: Waiter,
    pub terms: Arc<Terms>,
    pub stalls: Arc<Stalls>,
}

struct Pending {
    ticket: Ticket,
    cost: usize,
    /// What it counts for against the limits.
    price: Cost,
    /// How many of the gateway's commands are unanswered. Only a discard has several.
    parts: usize,
    failure: Option<Status>,
    since: Time,
    /// One for each of its parts.
    rehearsals: SmallVec<[Rehearsal; 1]>,
}

pub struct Connection {
    channel: Channel,
    tether: Tether,
    connect: Connect,
    is_authenticated: bool,
    queue: Queue,
    output: SendQueue,
    pending: Slab<Pending>,
    pending_bytes: usize,
    ties: Ties,
    /// Asked for since the latest arrival.
    ping: Option<Ping>,
    /// Its last turn ended at a command for which there was no room.
    is_blocked: bool,
    /// What has been paid for its first commands, until the gateway has been told.
    savings: Option<Cost>,
    /// How many more commands may be of the [backlog](super::backlog) that its controller is counting.
    countable: u16,
    /// The command that is arriving is only to be counted.
    is_counting: bool,
    /// The cost of those that have been.
    counted: Cost,
    /// How it stood with its volume's limits when it was closed.
    throttle: Throttle,
    /// What was left of its savings after its last turn.
    unspent: Cost,
}

impl Connection {
    pub fn new(
        mut channel: Channel,
        tether: Tether,
        connect: Connect,
        mut queue: Queue,
        output: SendQueue,
        is_authenticated: bool,
        ties: Ties,
    ) -> Self {
        queue.begin_io();
        channel.unfinished = queue.held();
        Self {
            savings: ties.terms.take_savings(connect.queue),
            countable: if ties.terms.counts() { connect.entries } else { 0 },
            is_counting: false,
            counted: Cost::default(),
            throttle: Throttle::Unlimited,
            unspent: Cost::default(),
            channel,
            tether,
            connect,
            is_authenticated,
            queue,
            output,
            pending: Slab::new(),
            pending_bytes: 0,
            ties,
            ping: None,
            is_blocked: false,
        }
    }

    /// Takes the next PDU, if it is all in the buffer and there is room for it.
    fn take_pdu(&mut self, intake: &mut Intake) -> Result<Pulled, StreamError> {
        // Once a probe has begun a completion, no request for data and no read's data may come first.
        if self.channel.is_withholding() || self.channel.probe.has_sent_early() {
            return Ok(Pulled::Blocked);
        }
        let Some(cost) = self.queue.peek(&self.channel.input)? else { return Ok(Pulled::All) };
        let is_admitted =
            self.channel.arriving.is_some() || self.queue.is_continuation(&self.channel.input);
        if !is_admitted && !intake.admits(self.held(), cost) {
            self.is_counting =
                self.countable > 0 && self.queue.held() == 0 && intake.is_throttled();
            if !self.is_counting {
                // Writes that are half sent end only through what is refused here, and so wake nobody.
                if self.is_drained() {
                    intake.wait_in_line();
                }
                return Ok(Pulled::Blocked);
            }
        }
        if !self.queue.has_pdu(&mut self.channel.input)? {
            self.channel.arriving = Some(cost);
            return Ok(Pulled::All);
        }
        match self.queue.take_pdu(&mut self.channel.input, &mut self.output)? {
            Taken::Command(capsule) => self.start(intake, capsule),
            Taken::Part => {}
            Taken::Refused => intake.refuse(cost),
        }
        self.is_counting = false;
        self.channel.unfinished = self.queue.held();
        self.channel.handle_taken();
        Ok(Pulled::Turn)
    }

    fn start(&mut self, intake: &mut Intake, capsule: Capsule) {
        let (ticket, cost) = (capsule.ticket(), capsule.data_len());
        let price =
            |commands: &[Command]| commands.iter().map(Cost::of).fold(Cost::default(), Add::add);
        self.countable = self.countable.saturating_sub(1);
        // The gateway checks each part by itself, but a discard that is refused must change nothing.
        let size = intake.gateway.grant_of(intake.client).map_or(u64::MAX, |grant| grant.size);
        let commands = nvme::io::commands(capsule).and_then(|commands| {
            let is_within = commands.iter().all(|it| it.range().end <= size);
            if is_within { Ok(commands) } else { Err(Status::OutOfRange) }
        });
        match commands {
            Ok(commands) if commands.is_empty() => self.answer(ticket, Ok(Reply::default())),
            Ok(commands) if self.is_counting => {
                self.counted = self.counted + price(&commands);
                self.ties.terms.handle_counted();
            }
            Ok(commands) => {
                self.pending_bytes += cost;
                let (parts, since) = (commands.len(), intake.now);
                let pending = Pending {
                    ticket,
                    cost,
                    price: price(&commands),
                    parts,
                    failure: None,
                    since,
                    rehearsals: commands.iter().map(Rehearsal::of).collect(),
                };
                let tag = self.pending.insert(pending) as u64;
                commands.into_iter().for_each(|command| self.channel.submit(intake, tag, command));
            }
            Err(status) => {
                intake.refuse(cost);
                self.answer(ticket, Err(status));
            }
        }
    }

    fn answer(&mut self, ticket: Ticket, result: Result<Reply, Status>) {
        self.queue.answer(&mut self.output, ticket, result);
    }

    /// What its host will send again, if that has been waiting for the limits.
    fn left(&self) -> Option<Left> {
        let Self { throttle, counted, unspent, .. } = *self;
        // The limits may have caught up while the host was giving up.
        let is_limited = throttle != Throttle::Unlimited || !(counted + unspent).is_nothing();
        if is_limited && (self.is_blocked || self.channel.arriving.is_some()) {
            return Some(Left::Unread { counted, unspent });
        }
        if throttle != Throttle::Waiting && counted.is_nothing() {
            return None;
        }
        let cost = self.pending.iter().fold(self.counted, |sum, (_, it)| sum + it.price);
        (!cost.is_nothing()).then_some(Left::Counted(cost))
    }

    /// A host that leaves its answers unread is not waiting for the gateway.
    fn report_waiting(&mut self) {
        let is_unanswered = !self.pending.is_empty() || !self.counted.is_nothing();
        self.ties.waiter.set(is_unanswered || self.is_blocked && self.is_drained());
    }
}

impl Guest for Connection {
    fn register(&mut self, reactor: &Reactor, token: u64) -> io::Result<()> {
        self.channel.register(reactor, token)
    }

    fn handle_closing(&mut self, throttle: Throttle) {
        self.throttle = throttle;
    }

    fn deregister(&mut self, reactor: &Reactor) {
        self.channel.deregister(reactor);
    }

    fn dismiss(self: Box<Self>, reactor: &Reactor) {
        let oldest = self.pending.iter().map(|(_, it)| it).min_by_key(|it| it.since);
        let stalled = oldest.filter(|it| ballast_runtime::now() - it.since >= stalls::MIN_WAIT);
        let rehearsals = stalled.map(|it| it.rehearsals.to_vec());
        self.ties.stalls.note(&self.connect, rehearsals, self.left());
        self.channel.deregister(reactor);
    }

    fn handle_ready(&mut self, ready: Ready) -> io::Result<()> {
        self.channel.handle_ready(ready)
    }

    fn pull(&mut self, intake: &mut Intake) -> io::Result<Pulled> {
        if let Some(saved) = self.savings.take() {
            intake.gateway.grant_savings(intake.client, saved);
        }
        let take = |it: &mut Self| {
            it.take_pdu(intake).map_err(|error| {
                error.report(&mut it.output);
                it.channel.send_last(&mut it.output);
                io::Error::new(ErrorKind::InvalidData, error)
            })
        };
        let pulled = Channel::pull(self, |it| &mut it.channel, take)?;
        self.unspent = intake.gateway.savings_of(intake.client);
        self.is_blocked = pulled == Pulled::Blocked;
        self.report_waiting();
        Ok(pulled)
    }

    fn complete(&mut self, tag: u64, result: Result<Answer, CommandError>) {
        let tag = usize::try_from(tag).expect("it is a place in the slab");
        let (pending, result) = (&mut self.pending[tag], nvme::io::reply(result));
        pending.parts -= 1;
        if pending.parts > 0 {
            return pending.failure = pending.failure.or(result.err());
        }
        let Pending { ticket, cost, failure, .. } = self.pending.remove(tag);
        self.pending_bytes -= cost;
        self.answer(ticket, failure.map_or(result, Err));
        self.report_waiting();
    }

    fn hand_off(&mut self, writer: &Writer, token: u64) -> bool {
        self.channel.hand_off(&mut self.output, writer, token)
    }

    fn handle_written(&mut self, result: io::Result<usize>) -> io::Result<()> {
        self.channel.handle_written(&mut self.output, result)
    }

    fn flush(&mut self, reactor: &Reactor, token: u64) -> io::Result<bool> {
        self.channel.flush(&mut self.output, reactor, token)
    }

    fn held(&self) -> usize {
        self.pending_bytes + self.channel.waiting(&self.output)
    }

    fn is_drained(&self) -> bool {
        self.pending.is_empty() && self.channel.is_drained(&self.output)
    }

    fn save(&mut self, _volume: String) -> anyhow::Result<Option<SavedGuest>> {
        // Commands that have only been counted come again only if the queue ends.
        let socket = self.channel.stream.share().filter(|_| self.counted.is_nothing());
        let Some(socket) = socket else { return Ok(None) };
        let (connect, queue) = (self.connect.clone(), mem::take(&mut self.queue));
        let saved =
            Saved { connect, queue, controller: None, is_authenticated: self.is_authenticated };
        Ok(saved.pack(&socket, &self.channel.input, &self.tether)?)
    }

    fn has_hung_up(&self) -> bool {
        self.channel.has_hung_up()
    }

    fn handle_arrival(&mut self, route: Route) {
        self.ping = None;
        self.channel.handle_arrival(route);
    }

    fn host(&self) -> Option<&str> {
        Some(&self.connect.host)
    }

    fn is_in_doubt(&self) -> bool {
        self.channel.probe.is_in_doubt()
    }

    fn is_withholding(&self) -> bool {
        self.channel.is_withholding()
    }

    fn is_probing(&self) -> bool {
        self.ping.is_some() || self.channel.is_probing()
    }

    fn probe(&mut self) -> io::Result<Vec<(u64, Command)>> {
        self.ping = self.ping.or_else(|| self.ties.pings.ask());
        if self.ping.take_if(|ping| self.ties.pings.is_answered(*ping)).is_some() {
            return Ok(self.channel.handle_proof());
        }
        match self.ping {
            Some(ping) if ping.is_overdue() => {
                return Err(io::Error::other("its host does not show that it is alive"));
            }
            Some(_) => return Ok(Vec::new()),
            None => {}
        }
        // A read's answer begins otherwise, and will itself bring the proof.
        let is_reading = self.pending.iter().any(|(_, it)| it.ticket.returns_data());
        let opening = self.queue.completion_opening();
        let opening = if is_reading { &[][..] } else { &opening };
        self.channel.probe(&self.output, opening, self.pending.len() > 1)
    }

    fn is_hoarding(&mut self) -> bool {
        self.channel.is_hoarding(&self.output)
    }
}
