//! What the leading monitor does: listens to nodes and gateways, and decides what to propose.
//!
//! All of it is soft state, which a new leader rebuilds from what it hears. Only one proposal is in
//! flight at a time, and each concern is asked for its commands only when the last has been applied.
//! So each simply compares what it has heard with the state, and batching comes for free.

mod access;
mod barrier;
mod errands;
mod feed;
mod fleet;
mod orders;
mod recovery;
mod volumes;

#[cfg(test)]
pub use fleet::roll_call::absentees;

use std::time::Duration;

use ballast_map::{Change, Delta, MonitorId, NodeId, Peer, Time};
use ballast_wire::control::{FromGateway, FromNode, Rejection, ToGateway, ToNode};
use ballast_wire::{MapMessage, Message, Outbox, Ring};

use crate::admin::{Key, MonitorState, Request};
use crate::announcement::Audience;
use crate::consensus::{Consensus, TICK};
use crate::forward::AdminMessage;
use crate::outflow::Outflow;
use crate::seekers::Reach;
use crate::state::{Command, NodeCommand, State};
pub use access::gateways::LIST_PAGE;
pub use fleet::strain::Place;

/// The most that the leader's clock moves between two looks at it.
const MAX_STEP: Duration = TICK.saturating_mul(2);
/// How often the sequencer may look at every node or lane.
const SWEEP_EVERY: Duration = Duration::from_millis(250);
/// A change of one node has every unsettled group planned again, and sent to the fleet. So the more
/// there are, the longer the leader rests between changes, and the more it gathers into each.
const REST_FOR_EACH_UNSETTLED: Duration = Duration::from_micros(10);

/// What the leader's parts may look at and send to.
pub struct World<'a> {
    /// How long this monitor has led *while running*. Time in which it was paused or starved does
    /// not count, so nobody is blamed for a silence that was the leader's own deafness.
    pub now: Time,
    pub real_now: Time,
    pub unix_ms: u64,
    pub state: &'a State,
    pub history: &'a Ring,
    /// See [`vouching`].
    pub awaits_node: bool,
    pub consensus: &'a Consensus,
    pub outflow: &'a mut Outflow,
    pub outbox: &'a mut Outbox,
    pub admin_messages: Vec<(MonitorId, AdminMessage)>,
}

impl World<'_> {
    fn tell_node(&mut self, node: NodeId, message: ToNode) {
        self.outbox.push_back((Peer::Node(node), Message::ToNode(message)));
    }

    fn tell_gateway(&mut self, gateway: ballast_map::GatewayId, message: ToGateway) {
        self.outbox.push_back((Peer::Gateway(gateway), Message::ToGateway(message)));
    }

    /// A command about a node's present incarnation.
    fn about(&self, node: NodeId, command: NodeCommand) -> Command {
        Command::Node(node, self.state.incarnation_of(node).unwrap_or_default(), command)
    }
}

/// A request whose answer must not be stale.
enum Deferred {
    Gateway(ballast_map::GatewayId, FromGateway),
    Admin(MonitorId, Key, Request),
    /// A node's [`FromNode::AskToOpen`], with its nonce.
    Opening(NodeId, u64),
}

pub struct Leader {
    term: u64,
    clock: (Time, Time),
    /// Something has happened that may call for a command at once, or the time has moved on.
    has_news: bool,
    has_ticked: bool,
    rests_until: Time,
    next_sweep: Time,
    last_event: u64,
    barrier: barrier::Barrier<Deferred>,
    fleet: fleet::Fleet,
    access: access::Access,
    volumes: volumes::Volumes,
    recovery: recovery::Recovery,
    orders: orders::Orders,
    publisher: feed::publish::Publisher,
    errands: errands::Errands,
}

impl Leader {
    pub fn new(now: Time, term: u64, state: &State) -> Self {
        Self {
            term,
            clock: (now, Time(0)),
            has_news: false,
            has_ticked: false,
            rests_until: Time(0),
            next_sweep: Time(0),
            last_event: state.events.back().map_or(0, |event| event.number),
            barrier: barrier::Barrier::new(term),
            fleet: fleet::Fleet::new(term, state),
            access: Default::default(),
            volumes: volumes::Volumes::new(term),
            recovery: recovery::Recovery::new(term, state),
            orders: Default::default(),
            publisher: Default::default(),
            errands: Default::default(),
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// See [`World::now`].
    pub fn clock(&mut self, real_now: Time) -> Time {
        let (last_look, now) = self.clock;
        self.clock = (real_now, now + (real_now - last_look).min(MAX_STEP));
        self.clock.1
    }

    /// The time since the last look does not count. The clock still creeps, since it also numbers questions.
    pub fn stop_clock(&mut self, real_now: Time) {
        self.clock = (real_now, self.clock.1 + Duration::from_nanos(1));
    }

    pub fn subscribers(&self) -> impl Iterator<Item = Peer> {
        self.publisher.subscribers()
    }

    pub fn handle_message(&mut self, world: &mut World, from: Peer, message: Message) {
        if let Peer::Node(node) = from
            && !self.weigh_evidence(world, node, &message)
        {
            return;
        }
        match (from, message) {
            _ if self.recovery.evidence.outdated_by().is_some() => {}
            (_, Message::Map(MapMessage::Subscribe { have, lost, seen })) => {
                self.hear_signature(world, from, &seen);
                if let Peer::Node(node) = from {
                    self.fleet.start.hear(world, node, have);
                }
                let epoch = self.publisher.subscribe(world.real_now, from, have, lost);
                // The next step would make its map pass for one of this history.
                if matches!(from, Peer::Gateway(lane) if self.recovery.evidence.is_astray(lane)) {
                    self.publisher.unsubscribe(from);
                }
                let leading = MapMessage::Leading { term: self.term, epoch };
                world.outbox.push_back((from, Message::Map(leading)));
            }
            (
                _,
                Message::FromNode(FromNode::NarrowPath(to))
                | Message::FromGateway(FromGateway::NarrowPath(to)),
            ) => {
                self.fleet.bad_paths.hear(world.now, from, to, ballast_wire::PathFault::LongPackets)
            }
            (
                _,
                Message::FromNode(FromNode::BadPath(to, fault))
                | Message::FromGateway(FromGateway::BadPath(to, fault)),
            ) => self.fleet.bad_paths.hear(world.now, from, to, fault),
            (Peer::Node(node), Message::FromNode(message)) => self.hear_node(world, node, message),
            (Peer::Node(node), Message::Pong { token, .. }) => {
                self.fleet.lag.hear_pong(world.now, token);
                self.fleet.health.handle_pong(world.now, world.state, node, token);
                self.has_news |= self.fleet.lag_roll_call.handle_pong(world.now, node, token);
            }
            (Peer::Gateway(_), Message::FromGateway(FromGateway::Complaints(complaints))) => {
                self.hear_complaints(world, from, complaints);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Waits(waits)))
                if world.state.map.gateways.contains_key(&gateway) =>
            {
                self.fleet.stalls.hear_gateway(world, &self.fleet.groups, gateway, &waits);
                self.fleet.waits.hear(world, gateway, &waits);
            }
            (_, Message::FromGateway(FromGateway::Waits(_))) => {}
            (Peer::Gateway(_), Message::FromGateway(FromGateway::Delays(delays))) => {
                self.fleet.health.handle_delays(
                    world.now,
                    world.state,
                    (from, delays),
                    world.outbox,
                );
            }
            (
                Peer::Gateway(lane),
                Message::FromGateway(FromGateway::Latencies { token, samples }),
            ) => {
                self.has_news |= self.volumes.inquiries.hear(lane, token, samples);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Traffic(traffic))) => {
                self.errands.hear_traffic(world.now, gateway, traffic);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Flattening(progress))) => {
                self.volumes.layers.hear_progress(world.state, gateway, progress);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Relay(relay))) => {
                self.fleet.carrier.carry(world.now, &world.state.map, gateway, relay, world.outbox);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Deposit(deposit))) => {
                self.fleet.deposits.hear(world, gateway, deposit);
            }
            (
                Peer::Gateway(lane),
                Message::FromGateway(FromGateway::ProofsShown { doubted_in, lanes }),
            ) => {
                self.access.writers.hear(world, lane, doubted_in, lanes);
            }
            (Peer::Gateway(gateway), Message::FromGateway(request)) => {
                if !self.recovery.evidence.is_astray(gateway) {
                    self.access.gateways.note(world, gateway, &request);
                }
                self.access.unheard.hear(world.state, gateway);
                let can_wait = matches!(request, FromGateway::Renew { .. });
                self.barrier.defer(Deferred::Gateway(gateway, request), can_wait);
            }
            _ => {}
        }
    }

    pub fn handle_disconnect(&mut self, world: &mut World, peer: Peer) {
        self.publisher.unsubscribe(peer);
        if let Peer::Node(node) = peer {
            self.fleet.liveness.handle_disconnect(world, node);
        }
    }

    pub fn handle_admin(&mut self, from: MonitorId, key: Key, request: Request) {
        self.barrier.defer_reserved(Deferred::Admin(from, key, request));
    }

    pub fn order_lag(&mut self, node: NodeId, is_lagging: bool) {
        self.fleet.overrule.order(node, is_lagging);
        self.has_news = true;
    }

    pub fn begin_confirming(&mut self) -> Option<u64> {
        self.barrier.begin()
    }

    pub fn handle_confirmed(&mut self, world: &mut World, round: u64) {
        for deferred in self.barrier.end(round) {
            match deferred {
                Deferred::Gateway(..) | Deferred::Opening(..)
                    if self.recovery.evidence.outdated_by().is_some() => {}
                Deferred::Gateway(gateway, request)
                    if self.recovery.vouching.withholds(world, gateway, &request) =>
                {
                    if matches!(request, FromGateway::Boot { .. }) {
                        self.fleet.deposits.ask_heir(world, gateway);
                    }
                }
                Deferred::Gateway(gateway, request)
                    if self.recovery.evidence.is_astray(gateway) =>
                {
                    // Until the nodes have vouched, it may be the gateway that is right.
                    if let FromGateway::Renew { incarnation, .. } = request
                        && self.recovery.vouching.admits_gateways(world.state)
                    {
                        world.tell_gateway(gateway, ToGateway::Ended { incarnation });
                    }
                }
                Deferred::Opening(node, nonce) if world.state.is_removed(node) => {
                    world.tell_node(node, ToNode::Rejected { nonce, reason: Rejection::Removed });
                }
                Deferred::Opening(node, nonce) => {
                    let deleted = world.state.map.deleted.clone();
                    let founding = world.state.checksum_key.fingerprint();
                    world.tell_node(node, ToNode::MayOpen { nonce, deleted, founding });
                }
                Deferred::Gateway(gateway, FromGateway::Diff { token, name, old, from }) => {
                    self.volumes.censuses.accept(world, (gateway, token), &name, old, from);
                    self.has_news = true;
                }
                Deferred::Gateway(gateway, FromGateway::Doors { incarnation, request }) => {
                    self.access.doors.hear(world, (gateway, incarnation), request);
                    self.has_news = true;
                }
                Deferred::Gateway(gateway, request) => {
                    self.has_news |= self.access.gateways.serve(world, gateway, request);
                }
                Deferred::Admin(from, key, request) => {
                    self.orders.operator.accept(world, from, key, request);
                    self.has_news = true;
                }
            }
        }
    }

    pub fn handle_delta(&mut self, state: &State, delta: &Delta, audience: &Audience) {
        self.fleet.start.handle_delta(self.clock.1, state, delta);
        self.publisher.announce(delta.epoch, audience);
        if delta.changes.iter().any(|it| matches!(it, Change::Node(..))) {
            let counts = self.errands.counts;
            let rest = REST_FOR_EACH_UNSETTLED * (counts.total - counts.clean);
            self.rests_until = self.clock.1 + rest.saturating_sub(TICK);
        }
    }

    pub fn handle_applied(&mut self) {
        self.has_news = true;
    }

    pub fn tick(&mut self, world: &mut World) {
        self.has_ticked = true;
        self.barrier.tick();
        self.publisher.tick(world.real_now);
        self.fleet.lag.ping(world);
        self.fleet.liveness.inquire(world);
        self.fleet.health.tick(world.now, world.state, self.fleet.lag.round_trip(), world.outbox);
        if self.recovery.vouching.admits_gateways(world.state) {
            self.access.gateways.remind(world);
        }
        self.errands.is_due = true;
        self.fleet.deposits.tick(world, &self.fleet.liveness, &self.access.gateways);
        self.fleet.steps.is_crowded = self.fleet.lag.is_crowded();
        self.fleet.liveness.watch_for_starvation(world, self.fleet.steps.is_behind());
        self.fleet.steps.starvation = self.fleet.liveness.starvation();
        // Probes that wait in the leader's own queue, or for a processor, say little of the nodes.
        if self.fleet.steps.is_behind()
            || self.fleet.start.is_under_way()
            || self.fleet.liveness.is_starved()
            || !self.fleet.lag.get(world.now).is_zero()
        {
            self.fleet.health.excuse_all(world.now);
        }
    }

    pub fn has_work(&self, is_idle: bool) -> bool {
        self.publisher.has_work() || self.barrier.can_begin() || is_idle && self.has_news
    }

    /// Whether something waits for room on the link.
    pub fn has_bulk(&self) -> bool {
        self.publisher.has_bulk() || self.fleet.boots.owes_welcomes()
    }

    /// Whether it has found its state outdated, and so answers no node.
    pub fn is_stopped(&self) -> bool {
        self.recovery.evidence.outdated_by().is_some()
    }

    pub fn reach(&self, state: &State) -> Reach {
        let now = self.clock.1;
        let openers = self.fleet.openers.heard_lately(now);
        let only_opening = openers.filter(|node| !self.fleet.liveness.is_heard_lately(now, *node));
        Reach::of(state, self.fleet.liveness.heard_lately(now).chain(only_opening))
    }

    /// What to propose, now that all earlier proposals have been applied.
    pub fn decide(&mut self, world: &mut World) -> Vec<Command> {
        let mut commands = Vec::new();
        let has_ticked = std::mem::take(&mut self.has_ticked);
        if !std::mem::take(&mut self.has_news) && !has_ticked {
            return commands;
        }
        if let Some(node) = self.recovery.evidence.outdated_by() {
            return self.turn_operator_away(world, node);
        }
        self.log_events(world.state);
        self.review_vouching(world);
        self.fleet.boots.welcome(world, &mut self.fleet.liveness);
        if world.now >= self.rests_until {
            self.judge(world, has_ticked, &mut commands);
        }
        self.fleet.marks.decide(world, &mut commands);
        self.fleet.groups.promote(world, self.publisher.subscriber_count(), &mut commands);
        self.fleet.health.decide_lagging(world.now, world.state, &mut commands, world.outbox);
        self.access.gateways.decide(world, &self.fleet.boots, &mut commands);
        if world.now >= self.next_sweep {
            self.next_sweep = world.now + SWEEP_EVERY;
            self.access.gateways.retire_idle(world, &mut commands);
            self.access.gateways.stale.decide(world, &mut commands);
            self.recovery.remnants.ask(world);
        }
        self.recovery.remnants.decide(&mut commands);
        self.fleet.deposits.decide(&mut commands);
        self.access.writers.decide(
            world,
            &self.fleet.marks,
            self.fleet.boots.latest,
            &mut commands,
        );
        self.access.doors.decide(world, &mut self.access.gateways, &mut commands);
        if self.recovery.vouching.admits_gateways(world.state) {
            let heard = (&self.fleet.groups, &self.fleet.marks);
            self.volumes.layers.decide(
                world,
                &mut self.access.gateways,
                heard,
                has_ticked,
                &mut commands,
            );
        }
        self.serve_operator(world, &mut commands);
        self.errands.forget_answers();
        self.access.unheard.remark(world.state, &mut commands);
        self.volumes.censuses.advance(world);
        self.recovery.acceptances.advance(world);
        self.recovery.vouching.decide(world.state, &mut commands);
        self.fleet.start.hold_back(&mut commands);
        self.fleet.overrule.decide(world.state, &mut commands);
        self.fleet
            .steps
            .hold_back(world.now, world.state, &mut commands, |it| self.publisher.has_map(it));
        self.fleet.health.decide_stops(world.now, world.state, &mut commands, world.outbox);
        self.fleet
            .lag_roll_call
            .hold_back(world, &mut commands, |it| self.fleet.health.of(it).warned_of(it));
        for command in commands.extract_if(.., |it| matches!(it, Command::Leave(..))) {
            if let Command::Leave(node, leave) = command {
                self.fleet.leaves.wish(world.real_now, node, leave);
            }
        }
        self.fleet.leaves.decide(world.real_now, &world.state.map, &mut commands);
        fleet::leaves::accompany_deaths(world.state, &mut commands);
        fleet::roll_call::hold_back_drops(world.state, &mut commands, |it| {
            self.fleet.liveness.is_linked(it)
        });
        commands
    }

    pub fn publish(&mut self, world: &mut World) {
        self.fleet.boots.send_large_welcomes(world, &mut self.fleet.liveness);
        let may_refer = self.publisher.has_bulk() && world.state.map.has_format_10();
        let follows = |id: &MonitorId| {
            may_refer && world.consensus.state_of(world.real_now, *id) == MonitorState::Follower
        };
        let followers: Vec<_> = world.state.monitors.keys().copied().filter(follows).collect();
        let stock = feed::publish::Stock {
            now: world.real_now,
            ring: world.history,
            map: &world.state.map,
            is_for_gateways: self.recovery.vouching.admits_gateways(world.state),
            followers: &followers,
        };
        self.publisher.publish(stock, world.outflow, world.outbox);
    }

    fn log_events(&mut self, state: &State) {
        let first = state.events.partition_point(|event| event.number <= self.last_event);
        for event in state.events.range(first..) {
            tracing::info!(
                subject = event.subject,
                detail = event.detail,
                by = event.by,
                "{:?}",
                event.kind
            );
            self.last_event = event.number;
        }
    }
}
