//! One lane of a gateway, as a state machine.
//!
//! A guest's command is checked in `command`, waits its turn in `schedule`, and is cut by `divide` into
//! pieces. Each `piece` is tried until its group answers, on the occasions that `retry` picks. Reads
//! are placed by `steer` and `hedge`, and checked in `read`. The right to do any of this comes from
//! the monitor, through `session` and `attach`.

#![deny(clippy::disallowed_methods)]

mod appetite;
mod attach;
mod catalogue;
mod command;
mod credit;
mod divide;
mod drain;
mod groups;
mod guest;
mod hedge;
mod layers;
mod limit;
mod liveness;
mod overdue;
mod piece;
mod read;
mod retry;
mod schedule;
mod session;
mod stats;
mod steer;
mod tempo;
mod transit;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Change, Map, MonitorId, NodeId, NodeState, Peer, Time};
use ballast_wire::control::{FromGateway, Listing, Migration, ToGateway};
use ballast_wire::{Machine, MapFeed, MapMessage, MapNews, Message, Outbox, Tempo};
use rustc_hash::FxHashMap;
use slab::Slab;

use attach::{Volume, VolumeSlot};
use catalogue::{Catalogue, Topic};
use command::{Client, Job};
use groups::Groups;
pub use guest::{
    Answer, ClientId, Command, CommandError, Event, Extent, MAX_BYTES, Opened, Segment, Ticket,
};
use hedge::Hedging;
use layers::Layering;
use limit::Debts;
pub use limit::Throttle;
use liveness::Liveness;
use overdue::Overdue;
use piece::Piece;
use session::Session;
use stats::Meter;
pub use stats::{Counters, Latencies, VolumeStats};
use steer::Steering;
use tempo::BatchTimer;

/// A sweep that is this late means that the lane itself was not running.
const OWN_PAUSE: Duration = Duration::from_millis(30);

/// What a lane needs to know at its start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The gateway's name, by which volumes are granted to it.
    pub name: String,
    /// The monitors to ask until it has a map.
    pub monitors: BTreeMap<MonitorId, SocketAddr>,
    /// Drawn at random at each start.
    pub nonce: u64,
}

/// Every call that takes the time is an input: call [`Machine::advance`] after a batch of them, then
/// drain [`Machine::poll_transmit`] and [`Gateway::poll_event`].
///
/// Leases are checked in `advance`, so its time must be read after the commands were received.
pub struct Gateway {
    feed: MapFeed,
    session: Session,
    catalogue: Catalogue,

    volumes: Slab<Volume>,
    names: BTreeMap<String, VolumeSlot>,
    debts: Debts,
    clients: FxHashMap<ClientId, Client>,
    jobs: Slab<Job>,
    /// The memory that the jobs stand for, in bytes.
    outstanding: u64,
    /// Volumes that may have something to send, in the order of their turns.
    ready: VecDeque<VolumeSlot>,
    /// By the number that their requests carry.
    pieces: FxHashMap<u64, Piece>,

    layering: Layering,
    groups: Groups,
    steering: Steering,
    hedging: Hedging,
    transits: transit::Transits,
    batch_timer: BatchTimer,
    liveness: Liveness,
    overdue: Overdue,
    slowest_write: retry::Slowest,
    retry_budget: retry::Budget,

    timers: BinaryHeap<Reverse<(Time, Timer)>>,
    attachments_due: Time,
    sweep_due: Time,
    has_new_map: bool,
    last_number: u64,

    out: Outbox,
    events: VecDeque<Event>,
    counters: Counters,
    meter: Meter,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Piece(u64),
    Volume(VolumeSlot),
}

impl Gateway {
    /// Makes a lane with no map and no volumes, which begins by booting.
    pub fn new(config: Config) -> Self {
        Self {
            feed: MapFeed::new(config.monitors),
            session: Session::new(config.name, config.nonce),
            catalogue: Catalogue::default(),
            volumes: Slab::new(),
            names: BTreeMap::new(),
            debts: Debts::default(),
            clients: FxHashMap::default(),
            jobs: Slab::new(),
            outstanding: 0,
            ready: VecDeque::new(),
            pieces: FxHashMap::default(),
            layering: Layering::default(),
            groups: Groups::default(),
            steering: Steering::default(),
            hedging: Hedging::default(),
            transits: transit::Transits::default(),
            batch_timer: BatchTimer::default(),
            liveness: Liveness::default(),
            overdue: Overdue::default(),
            slowest_write: retry::Slowest::default(),
            retry_budget: retry::Budget::default(),
            timers: BinaryHeap::new(),
            attachments_due: Time::NEVER,
            sweep_due: Time::NEVER,
            has_new_map: false,
            last_number: 0,
            out: Outbox::new(),
            events: VecDeque::new(),
            counters: Counters::default(),
            meter: Meter::default(),
        }
    }

    /// Whether it has an incarnation and a map with groups.
    pub fn is_ready(&self) -> bool {
        self.session.incarnation().is_some() && !self.map().groups.is_empty()
    }

    /// Whether every volume has been drained and detached, so that stopping is clean.
    pub fn is_idle(&self) -> bool {
        self.volumes.is_empty()
    }

    /// Whether the volume is attached here, on its way in or out, or in debt to its limits.
    pub fn holds(&self, name: &str) -> bool {
        self.names.contains_key(name) || self.debts.contains(name)
    }

    /// How many volumes are attached, or on their way to or from that.
    pub fn volume_count(&self) -> usize {
        self.volumes.len()
    }

    /// Asks which volumes may be opened here, or which of them name an NVMe `host`.
    pub fn list(&mut self, now: Time, host: Option<String>) -> Ticket {
        let ticket = Ticket(self.next_number());
        self.catalogue.ask(now, ticket, Topic::List { all: Vec::new(), host });
        ticket
    }

    /// A volume that is open here is described even when no monitor answers. One that does not name
    /// the NVMe `host` is refused.
    pub fn describe(&mut self, now: Time, name: &str, host: Option<String>) -> Ticket {
        let (ticket, name) = (Ticket(self.next_number()), name.to_owned());
        let grant = self.names.get(&name).and_then(|slot| self.volumes[slot.0].grant());
        match grant.filter(|grant| host.as_ref().is_none_or(|host| grant.hosts.contains(host))) {
            Some(grant) => {
                let result = Ok(Listing { name, size: grant.size });
                self.events.push_back(Event::Described { ticket, result });
            }
            None => self.catalogue.ask(now, ticket, Topic::Describe { name, host }),
        }
        ticket
    }

    /// Has a volume shared for a live migration, or no longer. [`Event::Described`] answers.
    pub fn migrate(&mut self, now: Time, name: String, step: Migration) -> Ticket {
        let ticket = Ticket(self.next_number());
        self.catalogue.ask(now, ticket, Topic::Migrate { name, step });
        ticket
    }

    /// Asks where the snapshot `VOLUME@NAME` may differ from its volume's snapshot `old`.
    pub fn diff(&mut self, now: Time, name: String, old: String) -> Ticket {
        let ticket = Ticket(self.next_number());
        self.catalogue.ask(now, ticket, Topic::Diff { name, old, found: Vec::new(), from: 0 });
        ticket
    }

    /// Takes the next event, if there is one.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Each attached volume's name, and what it has done.
    pub fn volumes(&self) -> impl Iterator<Item = (&str, &VolumeStats)> {
        let attached = self.volumes.iter().filter(|(_, volume)| volume.grant().is_some());
        attached.map(|(_, volume)| (volume.name.as_str(), &volume.meter.total))
    }

    /// The latencies of all the lane's commands.
    pub fn latencies(&self) -> &Latencies {
        &self.meter.latencies
    }

    /// What the lane has asked of nodes, and how that went.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// The latest map that the lane has.
    pub fn map(&self) -> &Map {
        self.feed.map()
    }

    /// One sequence serves requests, tokens, clients and tickets: all need only be unique and rise.
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn tell_monitor(&mut self, message: FromGateway) {
        self.out.push_back((self.feed.monitor(), Message::FromGateway(message)));
    }

    fn handle_monitor(&mut self, now: Time, message: ToGateway) {
        match message {
            ToGateway::Welcome { nonce, incarnation } => {
                self.session.handle_welcome(now, nonce, incarnation);
                self.attachments_due = now;
            }
            ToGateway::Occupied { nonce, incarnation } => {
                self.session.handle_occupied(now, nonce, incarnation);
            }
            ToGateway::Listed { token, volumes, more } => {
                self.events.extend(self.catalogue.handle_page(now, token, volumes, more));
            }
            ToGateway::Described { token, result } => {
                self.events.extend(self.catalogue.handle_described(token, result));
            }
            ToGateway::Diffed { token, result } => {
                self.events.extend(self.catalogue.handle_diffed(now, token, result));
            }
            ToGateway::Rejected(reason) => tracing::error!("{reason}"),
            ToGateway::Flatten { name, done } => self.handle_flatten(now, name, done),
            ToGateway::Renewed { incarnation, .. }
            | ToGateway::Ended { incarnation }
            | ToGateway::Attached { incarnation, .. }
            | ToGateway::Done { incarnation, .. }
            | ToGateway::Changed { incarnation, .. }
                if !self.session.is(incarnation) => {}
            ToGateway::Renewed { sent, lease, .. } => {
                self.session.handle_renewed(now, Time(sent), lease);
            }
            ToGateway::Ended { .. } => self.end_incarnation(now),
            ToGateway::Attached { token, result, .. } => self.handle_attached(now, token, result),
            ToGateway::Done { token, .. } => self.handle_detached(now, token),
            ToGateway::Changed { grant, .. } => self.handle_changed(now, grant),
        }
    }

    fn handle_map(&mut self, now: Time, from: Peer, message: MapMessage) {
        let term = self.feed.term();
        if let Some(news) = self.feed.handle(now, from, message, &mut self.out) {
            if loses_a_node(&news, self.feed.map()) {
                self.groups.forget_acknowledged();
            }
            let writes = self.pieces.iter().filter(|(_, piece)| !piece.is_read());
            let writes = writes.map(|(number, piece)| (*number, piece.key));
            self.groups.split(self.feed.map().group_bits(), writes);
            (self.has_new_map, self.attachments_due) = (true, now);
        }
        if self.feed.term() > term {
            self.session.hurry();
        }
    }

    fn end_incarnation(&mut self, now: Time) {
        tracing::warn!("the cluster has ended this gateway's incarnation: dropping its clients");
        for slot in self.names.values().copied().collect::<Vec<_>>() {
            self.drop_volume(slot);
        }
        self.session.restart();
        self.attachments_due = now;
    }

    /// Also drops the timers of answered pieces from the front, so that they wake nobody.
    fn run_timers(&mut self, now: Time) {
        while let Some(&Reverse((due, timer))) = self.timers.peek() {
            let is_moot =
                matches!(timer, Timer::Piece(number) if !self.pieces.contains_key(&number));
            if due > now && !is_moot {
                break;
            }
            self.timers.pop();
            match timer {
                Timer::Piece(_) if is_moot => {}
                Timer::Piece(number) => self.handle_alarm(now, due, number),
                Timer::Volume(slot) => self.wake_volume(slot),
            }
        }
    }

    fn watch_nodes(&mut self, now: Time) {
        let writes = self.pieces.values().filter(|piece| !piece.is_read()).map(Piece::latest);
        if let Some(delays) = self.overdue.advance(now, self.feed.map(), writes, &mut self.out) {
            self.tell_monitor(FromGateway::Delays(delays));
            self.feed.check_leader(now, &mut self.out);
        }
        if now >= self.sweep_due {
            if now - self.sweep_due > OWN_PAUSE {
                self.liveness.handle_own_pause(now);
            }
            self.sweep(now);
            self.complain(now);
            self.sweep_due = Time::NEVER;
        }
        if !self.pieces.is_empty() || self.liveness.is_watching() {
            self.sweep_due = self.sweep_due.min(now + retry::SWEEP);
        }
    }

    fn complain(&mut self, now: Time) {
        let complaints = self.liveness.advance(now, self.feed.map(), &mut self.out);
        if !complaints.is_empty() {
            self.tell_monitor(FromGateway::Complaints(complaints));
        }
    }

    fn talk_to_monitor(&mut self, now: Time) {
        self.feed.advance(now, &mut self.out);
        if let Some(message) = self.session.poll_transmit(now) {
            self.feed.ride_along(now, &mut self.out);
            self.tell_monitor(message);
        }
        self.catalogue.advance(now, &mut self.events, |message| {
            self.out.push_back((self.feed.monitor(), Message::FromGateway(message)));
        });
        if now >= self.attachments_due {
            self.advance_attachments(now);
        }
    }
}

fn loses_a_node(news: &MapNews, map: &Map) -> bool {
    let is_lost = |node: &NodeId| map.state_of(*node) == NodeState::Lost;
    match news {
        MapNews::Everything => map.nodes.keys().any(is_lost),
        MapNews::Delta(delta) => {
            delta.changes.iter().any(|it| matches!(it, Change::Node(node, _) if is_lost(node)))
        }
    }
}

impl Machine for Gateway {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        if let Peer::Node(node) = from {
            self.liveness.handle_heard(now, node);
        }
        match (from, message) {
            (Peer::Node(node), Message::Reply(reply)) => self.handle_reply(now, node, reply),
            (Peer::Node(node), Message::Pong { token, .. }) => {
                self.overdue.handle_pong(now, node, token)
            }
            (Peer::Monitor(_), Message::ToGateway(message)) => self.handle_monitor(now, message),
            (_, Message::Map(message)) => self.handle_map(now, from, message),
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        self.feed.handle_disconnect(peer);
        if let Peer::Node(node) = peer {
            // Each failed dial would otherwise lead to a ping, and that to the next dial.
            if self.feed.map().is_alive(node) {
                self.liveness.handle_disconnect(now, node);
            }
            self.steering.handle_disconnect(now, node);
            self.retry_all_at(now, node);
            self.sweep_due = self.sweep_due.min(now);
        }
    }

    fn advance(&mut self, now: Time) {
        if std::mem::take(&mut self.has_new_map) {
            self.retry_overtaken(now);
        }
        self.run_timers(now);
        self.send_ready(now);
        self.watch_nodes(now);
        self.talk_to_monitor(now);
        self.report_traffic(now);
        self.advance_layers(now);
    }

    fn poll_timeout(&self) -> Time {
        if !self.ready.is_empty() {
            return Time(0);
        }
        let timer = self.timers.peek().map_or(Time::NEVER, |Reverse((due, _))| *due);
        let monitor = self.feed.poll_timeout().min(self.session.poll_timeout());
        let volumes = self.catalogue.poll_timeout().min(self.attachments_due);
        let nodes = self.sweep_due.min(self.overdue.poll_timeout());
        let volumes = volumes.min(self.layering.poll_timeout());
        timer.min(nodes).min(monitor).min(volumes).min(self.meter.poll_timeout())
    }

    fn tempo(&self) -> Tempo {
        self.batch_timer.tempo(!self.jobs.is_empty())
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.out.pop_front()
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.feed.address_of(peer)
    }
}
