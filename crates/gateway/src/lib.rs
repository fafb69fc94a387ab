//! One lane of a gateway, as a state machine.
//!
//! A guest's command passes down through three parts, each of which owns its state and knows nothing
//! of those above it. `commands` checks it, holds it to its limits and divides it into pieces. `layers`
//! finds each piece's way through any snapshots. `in_flight` tries it until its group answers.
//!
//! [`Gateway`] passes the answers back up. It also gets the right to do any of this from the
//! monitor, in `attach`. All the parts share the `lane`: the map, the lease and the volumes.

#![deny(clippy::disallowed_methods)]

mod access;
mod catalogue;
mod guest;
mod lane;
mod layers;
mod path;
mod reports;
mod share;
mod siblings;
mod slot;
mod tempo;
mod volume;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use ballast_map::{Map, MonitorId, NodeId, Peer, Time, VolumeId};
use ballast_wire::client::{Outcome, Refusal, Reply};
use ballast_wire::control::{DomainStep, HandOver, Listing, ToGateway, split_token};
use ballast_wire::old_disks::{KeptProof, KeptProofs};
use ballast_wire::{Blocks, Checksum, Machine, MapFeed, MapMessage, Message, Tempo};

use access::domains::Domains;
pub use access::precedence::{Rank, Yields};
use access::session::Session;
pub use access::source::Parting;
pub use access::trail::{Fate, Trail};
use access::transfer::Transfers;
pub use access::transfer::{Destination, Parcel};
use catalogue::{Catalogue, Topic};
pub use guest::{
    Answer, ClientId, Command, CommandError, Event, Extent, MAX_BYTES, Opened, Opener, Segment,
    Ticket,
};
use lane::Lane;
use layers::Layering;
use layers::flatten::Flattening;
use path::commands::Commands;
pub use path::commands::MAX_STATUS_BYTES;
use path::in_flight::{Answered, InFlight};
use path::piece::Piece;
pub use reports::blame::Tally;
pub use reports::stats::{Counters, Latencies, LatencyNote, Spell, VolumeStats};
pub use share::limit::Throttle;
pub use share::savings::Cost;
pub use siblings::Legacy;

/// What a lane needs to know at its start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The gateway's name, by which volumes are granted to it.
    pub name: String,
    /// The monitors to ask until it has a map.
    pub monitors: BTreeMap<MonitorId, SocketAddr>,
    /// Differs after each start of its machine, if that can be known.
    pub machine_boot: Option<u64>,
    /// The address that it sends from. A node that has the same is on its machine.
    pub address: Option<std::net::IpAddr>,
    /// Drawn at random at each start.
    pub nonce: u64,
    /// What the last process on this host has kept, from all of its lanes.
    pub proofs: KeptProofs,
    /// How many lanes this process begins with.
    pub lanes: u8,
}

/// Every call that takes the time is an input: call [`Machine::advance`] after a batch of them, then
/// drain [`Machine::poll_transmit`] and [`Gateway::poll_event`].
///
/// Leases are checked in `advance`, so its time must be read after the commands were received.
pub struct Gateway {
    lane: Lane,
    commands: Commands,
    layering: Layering,
    in_flight: InFlight,
    catalogue: Catalogue,
    domains: Domains,
    flattenings: Vec<Flattening>,
    transfers: Transfers,
}

impl Gateway {
    /// Makes a lane with no map and no volumes, which begins by booting.
    pub fn new(config: Config) -> Self {
        let lane = Lane::new(
            MapFeed::new(config.monitors),
            Session::new(config.name, config.machine_boot, config.address, config.nonce),
        );
        Self::of(lane, InFlight::new(config.proofs, config.lanes), config.nonce)
    }

    fn of(lane: Lane, in_flight: InFlight, nonce: u64) -> Self {
        let (commands, layering, domains, flattenings, transfers) = Default::default();
        let catalogue = Catalogue::new(nonce);
        Self { lane, commands, layering, in_flight, catalogue, domains, flattenings, transfers }
    }

    /// Whether it has an incarnation and a map with groups.
    pub fn is_ready(&self) -> bool {
        self.lane.session.incarnation().is_some() && !self.map().groups.is_empty()
    }

    /// Whether a leading monitor answers.
    pub fn has_leader(&self) -> bool {
        self.lane.feed.term().is_some()
    }

    /// Whether every volume has been drained and detached, so that stopping is clean.
    pub fn is_idle(&self) -> bool {
        self.lane.volumes.all.is_empty() && self.transfers.is_empty()
    }

    /// Whether the volume is attached here, on its way in or out, or in debt to its limits.
    pub fn holds(&self, name: &str) -> bool {
        let (name, _) = split_token(name);
        self.lane.volumes.names.contains_key(name) || self.lane.volumes.debts.contains(name)
    }

    /// How many volumes are attached, or on their way to or from that.
    pub fn volume_count(&self) -> usize {
        self.lane.volumes.all.len()
    }

    /// Asks which volumes may be opened here, or which of them name an NVMe `host`.
    pub fn list(&mut self, now: Time, host: Option<String>) -> Ticket {
        let ticket = Ticket(self.lane.next_number());
        self.catalogue.ask(now, ticket, Topic::List { all: Vec::new(), host });
        ticket
    }

    /// A volume that is open here is described even when no monitor answers. One that does not name
    /// the NVMe `host` is refused.
    pub fn describe(&mut self, now: Time, name: &str, host: Option<String>) -> Ticket {
        let (ticket, name) = (Ticket(self.lane.next_number()), name.to_owned());
        let (bare, token) = split_token(&name);
        let volume = self.lane.volumes.named(bare).filter(|it| it.door_for(token).is_some());
        let grant = volume.and_then(|volume| volume.grant());
        match grant.filter(|grant| host.as_ref().is_none_or(|host| grant.allows_host(host, token)))
        {
            Some(grant) => {
                let result = Ok(Listing { name: bare.into(), size: grant.size });
                self.lane.events.push_back(Event::Described { ticket, result });
            }
            None => self.catalogue.ask(now, ticket, Topic::Describe { name, host }),
        }
        ticket
    }

    /// Attaches a volume for the domain with the UUID `holder`, or detaches it. The bare name then leads
    /// to that attachment here. [`Event::Described`] answers.
    pub fn domain_step(
        &mut self,
        now: Time,
        name: String,
        holder: String,
        step: DomainStep,
    ) -> Ticket {
        let ticket = Ticket(self.lane.next_number());
        self.domains.push(access::domains::Step { ticket, name, holder, step, since: now });
        ticket
    }

    /// Asks when the holders of a shared volume last made way for a newcomer.
    pub fn ask_last_arrival(&mut self, now: Time, volume: VolumeId) -> Ticket {
        let ticket = Ticket(self.lane.next_number());
        self.catalogue.ask(now, ticket, Topic::LastArrival(volume));
        ticket
    }

    /// Has `status` say so for some seconds.
    pub fn report_lack_of_descriptors(&mut self) {
        self.lane.tell_monitor(ballast_wire::control::FromGateway::LacksDescriptors);
    }

    /// Asks where the snapshot `VOLUME@NAME` may differ from its volume's snapshot `old`.
    pub fn diff(&mut self, now: Time, name: String, old: String) -> Ticket {
        let ticket = Ticket(self.lane.next_number());
        self.catalogue.ask(now, ticket, Topic::Diff { name, old, found: Vec::new(), from: 0 });
        ticket
    }

    /// Answered by [`Event::Completed`], in any order. Ignored unless `client` is open. Returns false if
    /// it is refused, in which case it has been charged to the volume's limits without waiting for them.
    pub fn submit(&mut self, now: Time, client: ClientId, tag: u64, command: Command) -> bool {
        self.submit_with(now, client, tag, command, None)
    }

    /// The same. A write with a `trail` takes effect once, however often it is submitted with that.
    pub fn submit_with(
        &mut self,
        now: Time,
        client: ClientId,
        tag: u64,
        command: Command,
        trail: Option<Arc<dyn Trail>>,
    ) -> bool {
        self.look_for_copy(client, &command);
        if let Some(why) = self.objection_to(client, &command) {
            tracing::warn!("refused a write: {why}");
            let result = Err(CommandError::Denied);
            self.lane.events.push_back(Event::Completed { client, tag, result });
            return false;
        }
        self.enforce_precedence(now, client, &command);
        self.commands.submit(&mut self.lane, now, client, tag, command, trail)
    }

    /// While this is set, commands are charged to their volumes' limits but do not wait for them.
    pub fn set_hurried(&mut self, is_hurried: bool) {
        self.commands.is_hurried = is_hurried;
        for slot in self.lane.volumes.names.values().copied().collect::<Vec<_>>() {
            self.commands.wake_volume(&mut self.lane, slot);
        }
    }

    /// The same, for the commands of one client that are waiting for the limits now.
    pub fn hurry(&mut self, now: Time, client: ClientId) {
        self.commands.hurry(&mut self.lane, now, client);
    }

    /// Whether to take more commands from `client`. If not, ask again after its next completion.
    pub fn has_room(&self, client: ClientId) -> bool {
        self.commands.has_room(&self.lane, client)
    }

    /// Takes the next event, if there is one.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.lane.events.pop_front()
    }

    /// Each attached volume's name, and what it has done.
    pub fn volumes(&self) -> impl Iterator<Item = (&str, &VolumeStats)> {
        let attached = self.lane.volumes.all.iter().filter(|(_, volume)| volume.grant().is_some());
        attached.map(|(_, volume)| (volume.name.as_str(), &volume.meter.total))
    }

    /// The latencies of all the lane's commands.
    pub fn latencies(&self) -> &Latencies {
        self.commands.latencies()
    }

    /// What the lane has asked of nodes, and how that went.
    pub fn counters(&self) -> Counters {
        self.lane.counters
    }

    /// What to keep for the next process. Nothing until the lane has taken over what it was given.
    pub fn kept_proofs(&self) -> Option<KeptProofs> {
        self.in_flight.kept_proofs()
    }

    /// Gives out what is to be added to that, which must be done before any event is acted on.
    pub fn take_new_proofs(&mut self, keep: impl FnMut(KeptProof)) {
        self.in_flight.take_new_proofs(keep);
    }

    /// The configuration now names these monitors.
    pub fn handle_configuration(&mut self, monitors: &BTreeMap<MonitorId, SocketAddr>) {
        self.lane.feed.add_seeds(monitors);
    }

    /// The latest map that the lane has.
    pub fn map(&self) -> &Map {
        self.lane.feed.map()
    }

    fn handle_reply(&mut self, now: Time, from: NodeId, reply: Reply) {
        if !self.lane.session.is(reply.incarnation) {
            return;
        }
        if reply.outcome == Outcome::Refused(Refusal::Ended) {
            return self.end_incarnation(now);
        }
        self.notice_standstill(now);
        self.commands.meter.evidence.handle_reply(now, from, &reply);
        let Self { lane, layering, in_flight, .. } = self;
        if let Outcome::Layered { absent, .. } = reply.outcome
            && let Some(piece) = in_flight.read_at(reply.number, from)
        {
            layering.note_absent(lane, piece, absent);
        }
        match in_flight.handle_reply(lane, now, from, reply) {
            None => {}
            Some(Answered::Fenced(piece)) => layering.send(lane, in_flight, now, piece),
            Some(Answered::NeverWritten(piece)) => self.write_afresh(now, piece),
            // A trim hides a parent's lost blocks as it does any others.
            Some(Answered::Done(piece, Err(CommandError::Unreadable))) if piece.precedes_trim() => {
                let lost = Blocks::filled(path::divide::span_of(&piece.range), Checksum::DAMAGED);
                self.pass_through(now, piece, &lost);
            }
            Some(Answered::Done(piece, result)) => self.finish(now, piece, result),
            Some(Answered::Read(piece, blocks)) if piece.path.is_some() => {
                if let Some((piece, blocks)) = layering.share(lane, piece, blocks) {
                    self.pass_through(now, piece, &blocks);
                }
            }
            Some(Answered::Read(piece, blocks)) => {
                path::read::keep_found(
                    self.commands.job_mut(piece.job),
                    piece.range.clone(),
                    &blocks,
                );
                self.finish(now, piece, Ok(()));
            }
        }
    }

    fn pass_through(&mut self, now: Time, piece: Piece, blocks: &Blocks) {
        let Self { lane, commands, layering, in_flight, .. } = self;
        let job = commands.job_mut(piece.job);
        if let Some(piece) = layering.pass_through(lane, in_flight, now, job, piece, blocks) {
            self.finish(now, piece, Ok(()));
        }
    }

    fn write_afresh(&mut self, now: Time, mut piece: Piece) {
        piece.note(&mut self.lane, Fate::Undone);
        if self.commands.has_failed(piece.job) {
            return self.finish(now, piece, Err(CommandError::Denied));
        }
        let Self { lane, commands, layering, in_flight, .. } = self;
        if std::mem::take(&mut piece.is_older) {
            layering.retire_older(lane, in_flight, now, &piece);
        }
        piece.begin_again();
        let work =
            commands.job(piece.job).work_for(lane.session.checksum_key(), piece.key, &piece.range);
        (piece.work, piece.path) = (work, None);
        layering.send(lane, in_flight, now, piece);
    }

    fn finish(&mut self, now: Time, piece: Piece, result: Result<(), CommandError>) {
        match result {
            Ok(()) => piece.note(&mut self.lane, Fate::Done),
            Err(_) if piece.is_inquiry() => {}
            Err(_) => piece.note(&mut self.lane, Fate::Undone),
        }
        if result.is_err() {
            self.layering.handle_failure(&piece);
        }
        if piece.is_older {
            self.layering.retire_older(&mut self.lane, &mut self.in_flight, now, &piece);
        }
        self.commands.finish_piece(&mut self.lane, now, &piece, result);
    }

    fn handle_monitor(&mut self, now: Time, message: ToGateway) {
        match message {
            ToGateway::Welcome { nonce, incarnation, checksum_key, past } => {
                if self.lane.session.handle_welcome(now, nonce, incarnation, checksum_key) {
                    self.in_flight.reminders.handle_welcome(incarnation, past);
                }
                self.lane.volumes.due = now;
            }
            ToGateway::Occupied { nonce, incarnation } => {
                self.lane.session.handle_occupied(now, nonce, incarnation);
            }
            ToGateway::Listed { token, volumes, more } => {
                self.lane.events.extend(self.catalogue.handle_page(now, token, volumes, more));
            }
            ToGateway::Described { token, result } => {
                self.lane.events.extend(self.catalogue.handle_described(token, result));
            }
            ToGateway::Diffed { token, result } => {
                self.lane.events.extend(self.catalogue.handle_diffed(now, token, result));
            }
            ToGateway::LastArrival { token, epoch } => {
                self.lane.events.extend(self.catalogue.handle_last_arrival(token, epoch));
            }
            ToGateway::AskDeposit { round, first, silent } => {
                self.in_flight.deposit(&mut self.lane, round, first, &silent)
            }
            ToGateway::AskLatencies { token, volume } => {
                self.commands.meter.note(LatencyNote::Question { token, volume })
            }
            ToGateway::Rejected(reason) => tracing::error!("{reason}"),
            ToGateway::Flatten { name, done, gives_up_lost } => {
                self.handle_flatten(now, name, done, gives_up_lost)
            }
            ToGateway::Renewed { incarnation, .. }
            | ToGateway::Ended { incarnation }
            | ToGateway::Attached { incarnation, .. }
            | ToGateway::Done { incarnation, .. }
            | ToGateway::Heard { incarnation, .. }
            | ToGateway::Changed { incarnation, .. }
            | ToGateway::Arrived { incarnation, .. }
            | ToGateway::HandOver(HandOver { incarnation, .. })
            | ToGateway::Stepped { incarnation, .. }
            | ToGateway::AskDeserted { incarnation, .. }
            | ToGateway::Transferred { incarnation, .. }
            | ToGateway::MayResume { incarnation, .. }
                if !self.lane.session.is(incarnation) => {}
            ToGateway::Renewed { sent, lease, .. } => {
                self.lane.session.handle_renewed(now, Time(sent), lease);
                self.shorten_waits(now);
            }
            ToGateway::Ended { .. } => self.end_incarnation(now),
            ToGateway::Attached { token, result, .. } => self.handle_attached(now, token, result),
            ToGateway::Done { token, .. } => {
                self.handle_reported(now, token);
                self.handle_detached(now, token);
            }
            ToGateway::Heard { token, grant, refused, readers, .. } => {
                self.handle_heard(now, token, *grant, refused, &readers)
            }
            ToGateway::Changed { grant, .. } => self.handle_changed(now, grant),
            ToGateway::MayResume { volume, revision, .. } => {
                layers::allow_resuming(&mut self.lane, volume, revision)
            }
            ToGateway::Arrived { volume, arrival, .. } => self.handle_arrived(volume, arrival),
            ToGateway::Transferred { token, held, .. } => self.transfers.handle_answer(token, held),
            ToGateway::HandOver(question) => self.handle_hand_over(question),
            ToGateway::Stepped { token, result, .. } => {
                self.lane.events.extend(self.domains.handle_answer(token, result));
            }
            ToGateway::AskDeserted { incarnation, volume } => {
                self.handle_ask_deserted(incarnation, volume)
            }
        }
    }

    fn handle_map(&mut self, now: Time, from: Peer, message: MapMessage) {
        let term = self.lane.feed.term();
        if let Some(news) = self.lane.feed.handle(now, from, message, &mut self.lane.out) {
            self.in_flight.handle_map(self.lane.feed.map(), &news);
            self.lane.volumes.due = now;
        }
        if self.lane.feed.term() > term {
            self.lane.session.hurry();
        }
    }

    fn end_incarnation(&mut self, now: Time) {
        tracing::warn!("the cluster has ended this gateway's incarnation: dropping its clients");
        for slot in self.lane.volumes.names.values().copied().collect::<Vec<_>>() {
            self.drop_volume(slot);
        }
        self.transfers.handle_end();
        self.lane.session.restart();
        self.lane.volumes.due = now;
    }

    fn talk_to_monitor(&mut self, now: Time) {
        self.lane.feed.advance(now, &mut self.lane.out);
        if let Some(message) = self.lane.session.poll_transmit(now) {
            self.lane.feed.ride_along(now, &mut self.lane.out);
            self.lane.tell_monitor(message);
        }
        self.catalogue.advance(now, &mut self.lane.events, |message| {
            self.lane.out.push_back((self.lane.feed.monitor(), Message::FromGateway(message)));
        });
        self.domains.advance(&mut self.lane, now);
        self.transfers.advance(&mut self.lane, now);
        if now >= self.lane.volumes.due {
            self.advance_attachments(now);
        }
    }
}

impl Machine for Gateway {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        if let Peer::Node(node) = from {
            self.in_flight.handle_heard(now, node);
        }
        match (from, message) {
            (Peer::Node(node), Message::Reply(reply)) => self.handle_reply(now, node, reply),
            (Peer::Node(node), Message::Pong { token, .. }) => {
                self.in_flight.handle_pong(now, node, token)
            }
            (Peer::Node(node), Message::Reminded(incarnation)) => {
                self.in_flight.reminders.handle_answer(self.lane.feed.map(), node, incarnation)
            }
            (Peer::Monitor(_) | Peer::Node(_), Message::Carried(to)) => {
                self.in_flight.reminders.relays.handle_carried(&mut self.lane, now, from, to)
            }
            (Peer::Monitor(_), Message::ToGateway(message)) => self.handle_monitor(now, message),
            (_, Message::Map(message)) => self.handle_map(now, from, message),
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        self.lane.feed.handle_disconnect(peer);
        if let Peer::Node(node) = peer {
            self.in_flight.handle_disconnect(&mut self.lane, now, node);
        }
    }

    fn handle_bad_path(&mut self, peer: Peer, fault: ballast_wire::PathFault) {
        use ballast_wire::control::FromGateway;
        if fault == ballast_wire::PathFault::LongPackets {
            self.lane.tell_monitor(FromGateway::NarrowPath(peer));
        } else if self.map().has_format_10() {
            self.lane.tell_monitor(FromGateway::BadPath(peer, fault));
        }
    }

    fn advance(&mut self, now: Time) {
        self.notice_standstill(now);
        let Self { lane, commands, layering, in_flight, .. } = self;
        in_flight.send_due(lane, now);
        commands.send_ready(
            lane,
            &mut |lane, piece| layering.send(lane, in_flight, now, piece),
            now,
        );
        for piece in in_flight.watch_nodes(lane, now, |job| commands.has_failed(job)) {
            self.finish(now, piece, Err(CommandError::Denied));
        }
        self.talk_to_monitor(now);
        self.commands.report_traffic(&mut self.lane, now);
        while let Some((piece, blocks)) =
            self.layering.poll_answered(&mut self.lane, &mut self.in_flight, now)
        {
            self.pass_through(now, piece, &blocks);
        }
        if !self.flattenings.is_empty() {
            self.advance_flattenings(now);
        }
    }

    fn poll_timeout(&self) -> Time {
        let monitor = self.lane.feed.poll_timeout().min(self.lane.session.poll_timeout());
        let volumes = self
            .catalogue
            .poll_timeout()
            .min(self.domains.poll_timeout())
            .min(self.transfers.poll_timeout())
            .min(self.lane.volumes.due);
        let parts = self
            .commands
            .poll_timeout()
            .min(self.layering.poll_timeout())
            .min(self.in_flight.poll_timeout());
        self.flattenings
            .iter()
            .map(Flattening::poll_timeout)
            .fold(parts.min(monitor).min(volumes), Time::min)
    }

    fn tempo(&self) -> Tempo {
        tempo::of_lane(&self.lane.batch_timer, !self.commands.is_empty())
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.lane.out.pop_front()
    }

    fn is_starting(&self) -> bool {
        !self.is_ready()
    }

    fn format(&self) -> ballast_map::Format {
        self.map().settings.format
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.lane.feed.address_of(peer)
    }
}
