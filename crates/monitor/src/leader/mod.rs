//! What the leading monitor does: listens to nodes and gateways, and decides what to propose.
//!
//! All of it is soft state, which a new leader rebuilds from what it hears. Only one proposal is in
//! flight at a time, and each concern is asked for its commands only when the last has been applied.
//! So each simply compares what it has heard with the state, and batching comes for free.

mod accept;
mod advice;
mod barrier;
mod boots;
mod census;
mod cuts;
mod damaged;
mod deposits;
mod doors;
mod errands;
mod gateway_twins;
mod gateways;
mod groups;
mod handover;
mod holders_in_format_8;
mod lag;
mod latency;
mod layers;
mod leaves;
mod liveness;
mod long_lags;
mod marks;
mod narrow;
mod operator;
mod outdated;
mod overrule;
mod publish;
mod quorum;
mod receipts;
mod refusals;
mod reminders;
mod remnants;
mod roll_call;
mod stale;
mod stalls;
mod steps;
mod strain;
mod transfers;
mod twins;
mod unheard;
mod upgrade;
mod vouching;
mod waits;
mod words_in_format_8;
mod writers;

#[cfg(test)]
pub use roll_call::absentees;

use std::time::Duration;

use ballast_map::{Change, Delta, Epoch, MonitorId, NodeId, Peer, Time};
use ballast_wire::control::{
    Complaint, FromGateway, FromNode, Rejection, ToGateway, ToNode, Trouble,
};
use ballast_wire::relay::Carrier;
use ballast_wire::{Complaints, MapMessage, Message, Outbox, Ring, Signature};

use crate::admin::{Key, Request};
use crate::announcement::Audience;
use crate::consensus::{Consensus, TICK};
use crate::forward::AdminMessage;
use crate::health::Health;
use crate::seekers::{Openers, Reach};
use crate::state::{Command, NodeCommand, State};
pub use gateways::LIST_PAGE;
pub use strain::Place;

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
    /// So many bytes of [`transfers`] have gone ahead of the round.
    Transfers(u64),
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
    evidence: outdated::Evidence,
    vouching: vouching::Vouching,
    barrier: barrier::Barrier<Deferred>,
    boots: boots::Boots,
    carrier: Carrier,
    cuts: cuts::Cuts,
    deposits: deposits::Deposits,
    gateways: gateways::Gateways,
    doors: doors::Doors,
    unheard: unheard::Unheard,
    writers: writers::Writers,
    damaged: damaged::Damaged,
    groups: groups::Groups,
    health: Health,
    lag: lag::Lag,
    layers: layers::Layers,
    censuses: census::Censuses,
    acceptances: accept::Acceptances,
    inquiries: latency::Inquiries,
    narrow_paths: narrow::NarrowPaths,
    lag_roll_call: roll_call::LagRollCall,
    leaves: leaves::Leaves,
    liveness: liveness::Liveness,
    long_lags: long_lags::LongLags,
    openers: Openers,
    operator: operator::Operator,
    overrule: overrule::Overrule,
    receipts: receipts::Receipts,
    refusals: refusals::Refusals,
    remnants: remnants::Remnants,
    marks: marks::Marks,
    publisher: publish::Publisher,
    errands: errands::Errands,
    stalls: stalls::Stalls,
    steps: steps::Steps,
    waits: waits::Waits,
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
            evidence: outdated::Evidence::new(state),
            vouching: Default::default(),
            barrier: barrier::Barrier::new(term),
            boots: Default::default(),
            carrier: Default::default(),
            cuts: Default::default(),
            deposits: deposits::Deposits::new(term),
            gateways: Default::default(),
            doors: Default::default(),
            unheard: Default::default(),
            writers: Default::default(),
            damaged: Default::default(),
            groups: Default::default(),
            health: Health::new(state),
            lag: Default::default(),
            layers: Default::default(),
            censuses: census::Censuses::new(term),
            acceptances: accept::Acceptances::new(term),
            inquiries: latency::Inquiries::new(term),
            narrow_paths: Default::default(),
            lag_roll_call: Default::default(),
            leaves: Default::default(),
            liveness: liveness::Liveness::new(term),
            long_lags: Default::default(),
            openers: Default::default(),
            operator: Default::default(),
            overrule: Default::default(),
            receipts: Default::default(),
            refusals: Default::default(),
            remnants: Default::default(),
            marks: Default::default(),
            publisher: Default::default(),
            errands: Default::default(),
            stalls: Default::default(),
            steps: Default::default(),
            waits: Default::default(),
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
            _ if self.evidence.outdated_by().is_some() => {}
            (_, Message::Map(MapMessage::Subscribe { have, lost, seen })) => {
                self.hear_signature(world, from, &seen);
                let epoch = self.publisher.subscribe(world.real_now, from, have, lost);
                // The next step would make its map pass for one of this history.
                if matches!(from, Peer::Gateway(lane) if self.evidence.is_astray(lane)) {
                    self.publisher.unsubscribe(from);
                }
                let leading = MapMessage::Leading { term: self.term, epoch };
                world.outbox.push_back((from, Message::Map(leading)));
            }
            (
                _,
                Message::FromNode(FromNode::NarrowPath(to))
                | Message::FromGateway(FromGateway::NarrowPath(to)),
            ) => self.narrow_paths.hear(world.now, from, to),
            (Peer::Node(node), Message::FromNode(message)) => self.hear_node(world, node, message),
            (Peer::Node(node), Message::Pong { token, .. }) => {
                self.lag.hear_pong(world.now, token);
                self.has_news |= self.lag_roll_call.handle_pong(world.now, node, token);
            }
            (Peer::Gateway(_), Message::FromGateway(FromGateway::Complaints(complaints))) => {
                self.hear_complaints(world, from, complaints);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Waits(waits)))
                if world.state.map.gateways.contains_key(&gateway) =>
            {
                self.stalls.hear_gateway(world, &self.groups, gateway, &waits);
                self.waits.hear(world, gateway, &waits);
            }
            (_, Message::FromGateway(FromGateway::Waits(_))) => {}
            (Peer::Gateway(_), Message::FromGateway(FromGateway::Delays(delays))) => {
                self.health.handle_delays(world.now, world.state, (from, delays), world.outbox);
            }
            (
                Peer::Gateway(lane),
                Message::FromGateway(FromGateway::Latencies { token, samples }),
            ) => {
                self.has_news |= self.inquiries.hear(lane, token, samples);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Traffic(traffic))) => {
                self.errands.hear_traffic(world.now, gateway, traffic);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Flattening(progress))) => {
                self.layers.hear_progress(world.state, gateway, progress);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Relay(relay))) => {
                self.carrier.carry(world.now, &world.state.map, gateway, relay, world.outbox);
            }
            (Peer::Gateway(gateway), Message::FromGateway(FromGateway::Deposit(deposit))) => {
                self.deposits.hear(world, gateway, deposit);
            }
            (
                Peer::Gateway(lane),
                Message::FromGateway(FromGateway::ProofsShown { doubted_in, lanes }),
            ) => {
                self.writers.hear(world, lane, doubted_in, lanes);
            }
            (Peer::Gateway(gateway), Message::FromGateway(request)) => {
                if !self.evidence.is_astray(gateway) {
                    self.gateways.note(world, gateway, &request);
                }
                self.unheard.hear(world.state, gateway);
                let can_wait = matches!(request, FromGateway::Renew { .. });
                self.barrier.defer(Deferred::Gateway(gateway, request), can_wait);
            }
            _ => {}
        }
    }

    fn hear_signature(&mut self, world: &World, from: Peer, seen: &Signature) {
        let state = world.state;
        match from {
            Peer::Node(node) => {
                self.vouching.hear(state, node, seen);
                if !self.vouching.awaits_all() {
                    self.review_vouching(world);
                }
            }
            Peer::Gateway(gateway) => self.evidence.hear_gateway(state, gateway, seen),
            Peer::Monitor(_) => {}
        }
    }

    fn review_vouching(&mut self, world: &World) {
        if self.vouching.review(world) {
            let lanes = self.subscribers().filter(|peer| matches!(peer, Peer::Gateway(_)));
            Vec::from_iter(lanes).into_iter().for_each(|lane| self.publisher.hurry(lane));
            self.has_news = true;
        }
    }

    fn hear_node(&mut self, world: &mut World, node: NodeId, message: FromNode) {
        let incarnation = world.state.incarnation_of(node);
        if matches!(message, FromNode::AskToOpen { .. } | FromNode::AskToOpenDamaged { .. }) {
            self.openers.hear(world.now, world.state, node);
        }
        match message {
            FromNode::AskToOpenDamaged { .. }
                if !self.damaged.may_open(world, &self.liveness, node) => {}
            FromNode::AskToOpen { nonce, address, lineage, .. }
            | FromNode::AskToOpenDamaged { nonce, address, lineage, .. } => {
                self.damaged.forget(node);
                // A twin may have the very disk of the node that serves, by another path.
                let applicant = twins::Applicant { nonce, address, lineage };
                if self.boots.twins.admit(world, &mut self.liveness, node, applicant) {
                    self.barrier.defer(Deferred::Opening(node, nonce), true);
                }
            }
            FromNode::Boot(boot) if self.vouching.delays_boot(world.state, node, &boot) => {
                self.vouching.hear_delayed_boot(world.state, node, &boot);
            }
            FromNode::Boot(boot) => {
                self.boots.hear(world, &mut self.liveness, node, boot);
            }
            FromNode::Heartbeat(mut heartbeat) if incarnation == Some(heartbeat.incarnation) => {
                self.lag.hear_from(node, world.state.map.is_lagging(node));
                let vitals = heartbeat.vitals.take();
                // Until it has a map, it is the node that waits for the leader.
                if heartbeat.epoch > Epoch(0) {
                    self.health.handle_heartbeat(world.now, node, vitals);
                }
                if self.liveness.hear(world, node, &heartbeat) {
                    // A node whose disk hangs answers no entry, and its peers may hear nothing else either.
                    if !self.health.is_stalled(world.now, node) {
                        self.cuts.hear_answer(world.now, node);
                    }
                    self.has_news |= self.liveness.is_calling_roll(world.now);
                }
                self.boots.twins.hear_heartbeat(world, node, heartbeat.inquiry);
                self.vouching.hear_heartbeat(node);
                self.layers.hear_epoch(node, heartbeat.epoch);
                self.marks.hear(world.now, node, &heartbeat);
                if !world.state.has_format_9() {
                    self.has_news |= self.receipts.hear_in_format_8(world.state, node, &heartbeat);
                }
                self.errands.hear_heartbeat(world.now, node, heartbeat);
            }
            FromNode::Delays(delays) if world.state.map.is_alive(node) => {
                let report = (Peer::Node(node), delays);
                self.health.handle_delays(world.now, world.state, report, world.outbox);
            }
            FromNode::DiskProbed(answer) => {
                let World { now, state, .. } = *world;
                let took = self.health.handle_probed(now, state, (node, answer), world.outbox);
                let outside = took.unwrap_or_default().saturating_sub(answer.timing.took);
                self.liveness.hear_probed(now, node, outside);
            }
            FromNode::Back(back) => {
                self.leaves.hear_back(&world.state.map, node, back);
                self.has_news = true;
            }
            FromNode::Groups(statuses) => self.groups.hear(world, node, statuses),
            FromNode::Stalls(stalls) => self.stalls.hear_primary(world, node, &stalls),
            FromNode::Reclaimed { round, groups } => {
                self.layers.hear_reclaimed(world.state, node, round, groups);
            }
            FromNode::Accepted(answer) => {
                self.has_news |= self.acceptances.hear(world, node, answer, 0)
            }
            FromNode::AcceptedForClone { answer, written } => {
                self.has_news |= self.acceptances.hear(world, node, answer, written)
            }
            FromNode::Remnants { incarnation, remnants } => {
                self.remnants.hear(world.state, (node, incarnation), remnants);
            }
            FromNode::Census(answer) if crate::planner::is_about_lost_blocks(&answer) => {
                self.errands.hear_census(node, answer);
            }
            FromNode::Receipt(epoch) => {
                self.has_news |= self.receipts.hear(world.state, node, epoch)
            }
            FromNode::Census(answer) => self.has_news |= self.censuses.hear(world, node, answer),
            FromNode::Promote(promotions) => {
                self.groups.hear_promotions(world.state, node, promotions);
                self.has_news = true;
            }
            FromNode::Complaints(complaints) if world.state.map.is_alive(node) => {
                self.hear_complaints(world, Peer::Node(node), complaints);
            }
            FromNode::Leaving { incarnation: asked } if incarnation == Some(asked) => {
                self.liveness.hear_leaving(world, node);
            }
            _ => {}
        }
    }

    fn hear_complaints(&mut self, world: &mut World, from: Peer, complaints: Vec<Complaint>) {
        let digest = complaints.into_iter().take(Complaints::MAX_IN_DIGEST);
        for Complaint { node, incarnation, trouble } in digest {
            let is_current = world.state.incarnation_of(node) == Some(incarnation);
            match trouble {
                _ if !is_current || !world.state.map.is_alive(node) => {}
                Trouble::Full(group) if from == Peer::Node(node) => {
                    self.groups.hear_full(world.state, node, group);
                }
                Trouble::Full(_) => {}
                Trouble::HoldsUp(group) => self.long_lags.hear(&world.state.map, from, group, node),
                Trouble::Disconnected | Trouble::Silent(_) => {
                    if let (Peer::Node(_), Trouble::Silent(lasted)) = (from, trouble) {
                        self.health.handle_silence(node, lasted);
                    }
                    if !self.cuts.hear_complaint(world, from, node) {
                        self.liveness.suspect(world, node, trouble == Trouble::Disconnected);
                        let waited = match trouble {
                            Trouble::Silent(waited) => waited,
                            _ => Duration::ZERO,
                        };
                        let suspicion = (from, node, waited);
                        self.health.suspect(world.now, world.state, suspicion, world.outbox);
                    }
                }
                Trouble::Over(lasted) => {
                    if self.cuts.hear_retraction(world, from, node) {
                        self.liveness.hear_false_alarm(world, from, node, lasted);
                    }
                }
            }
        }
    }

    pub fn handle_disconnect(&mut self, world: &mut World, peer: Peer) {
        self.publisher.unsubscribe(peer);
        if let Peer::Node(node) = peer {
            self.liveness.handle_disconnect(world, node);
        }
    }

    pub fn handle_admin(&mut self, from: MonitorId, key: Key, request: Request) {
        self.barrier.defer_reserved(Deferred::Admin(from, key, request));
    }

    pub fn order_lag(&mut self, node: NodeId, is_lagging: bool) {
        self.overrule.order(node, is_lagging);
        self.has_news = true;
    }

    pub fn begin_confirming(&mut self) -> Option<u64> {
        self.barrier.begin()
    }

    pub fn handle_confirmed(&mut self, world: &mut World, round: u64) {
        for deferred in self.barrier.end(round) {
            match deferred {
                Deferred::Gateway(..) | Deferred::Opening(..)
                    if self.evidence.outdated_by().is_some() => {}
                Deferred::Gateway(gateway, request)
                    if self.vouching.withholds(world, gateway, &request) =>
                {
                    if matches!(request, FromGateway::Boot { .. }) {
                        self.deposits.ask_heir(world, gateway);
                    }
                }
                Deferred::Gateway(gateway, request) if self.evidence.is_astray(gateway) => {
                    // Until the nodes have vouched, it may be the gateway that is right.
                    if let FromGateway::Renew { incarnation, .. } = request
                        && self.vouching.admits_gateways(world.state)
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
                    self.censuses.accept(world, (gateway, token), &name, old, from);
                    self.has_news = true;
                }
                Deferred::Gateway(gateway, FromGateway::Doors { incarnation, request }) => {
                    self.doors.hear(world, (gateway, incarnation), request);
                    self.has_news = true;
                }
                Deferred::Gateway(gateway, request) => {
                    self.has_news |= self.gateways.serve(world, gateway, request);
                }
                Deferred::Transfers(sent) => self.publisher.transfers.confirm(sent),
                Deferred::Admin(from, key, request) => {
                    self.operator.accept(world, from, key, request);
                    self.has_news = true;
                }
            }
        }
    }

    pub fn handle_delta(&mut self, delta: &Delta, audience: &Audience) {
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
        if let Some(sent) = self.publisher.tick(world.real_now) {
            self.barrier.defer_reserved(Deferred::Transfers(sent));
        }
        self.lag.ping(world);
        self.liveness.inquire(world);
        self.health.tick(world.now, world.state, self.lag.round_trip(), world.outbox);
        if self.vouching.admits_gateways(world.state) {
            self.gateways.remind(world);
        }
        self.errands.is_due = true;
        self.deposits.tick(world, &self.liveness, &self.gateways);
        self.steps.is_crowded = self.lag.is_crowded();
        self.liveness.watch_for_starvation(world, self.steps.is_behind());
        self.steps.starvation = self.liveness.starvation();
        // Probes that wait in the leader's own queue, or for a processor, say little of the nodes.
        if self.steps.is_behind()
            || self.liveness.is_starved()
            || !self.lag.get(world.now).is_zero()
        {
            self.health.excuse_all(world.now);
        }
    }

    /// When, by the monitor's clock, a probe runs out of time.
    pub fn poll_timeout(&self) -> Time {
        let (last_look, now) = self.clock;
        last_look + (self.health.poll_timeout() - now)
    }

    /// Ends a batch of inputs.
    pub fn advance(&mut self, world: &mut World) {
        let warned = self.health.advance(world.now, world.state);
        // A crowded leader holds most lags back, and has no time for pings that may be needless.
        for node in warned.into_iter().filter(|_| !self.lag.is_crowded()) {
            self.lag_roll_call.call(world, node, world.now);
        }
        self.has_news |= self.health.has_news();
    }

    pub fn has_work(&self, is_idle: bool) -> bool {
        self.publisher.has_work() || self.barrier.can_begin() || is_idle && self.has_news
    }

    /// Whether it has found its state outdated, and so answers no node.
    pub fn is_stopped(&self) -> bool {
        self.evidence.outdated_by().is_some()
    }

    pub fn reach(&self, state: &State) -> Reach {
        let now = self.clock.1;
        let openers = self.openers.heard_lately(now);
        let only_opening = openers.filter(|node| !self.liveness.is_heard_lately(now, *node));
        Reach::of(state, self.liveness.heard_lately(now).chain(only_opening))
    }

    /// What to propose, now that all earlier proposals have been applied.
    pub fn decide(&mut self, world: &mut World) -> Vec<Command> {
        let mut commands = Vec::new();
        let has_ticked = std::mem::take(&mut self.has_ticked);
        if !std::mem::take(&mut self.has_news) && !has_ticked {
            return commands;
        }
        if let Some(node) = self.evidence.outdated_by() {
            return self.turn_operator_away(world, node);
        }
        self.log_events(world.state);
        self.review_vouching(world);
        self.boots.welcome(world, &mut self.liveness, &mut self.publisher.transfers);
        if world.now >= self.rests_until {
            self.judge(world, has_ticked, &mut commands);
        }
        self.marks.decide(world, &mut commands);
        self.groups.promote(world, self.publisher.subscriber_count(), &mut commands);
        self.health.decide_lagging(world.now, world.state, &mut commands, world.outbox);
        self.gateways.decide(world, &self.boots, &mut commands);
        if world.now >= self.next_sweep {
            self.next_sweep = world.now + SWEEP_EVERY;
            self.gateways.retire_idle(world, &mut commands);
            self.gateways.stale.decide(world, &mut commands);
            self.remnants.ask(world);
        }
        self.remnants.decide(&mut commands);
        self.deposits.decide(&mut commands);
        self.writers.decide(world, &self.marks, self.boots.latest, &mut commands);
        self.doors.decide(world, &mut self.gateways, &mut commands);
        if self.vouching.admits_gateways(world.state) {
            let heard = (&self.groups, &self.marks);
            self.layers.decide(world, &mut self.gateways, heard, has_ticked, &mut commands);
        }
        self.serve_operator(world, &mut commands);
        self.errands.forget_answers();
        self.unheard.remark(world.state, &mut commands);
        self.censuses.advance(world);
        self.acceptances.advance(world);
        self.vouching.decide(world.state, &mut commands);
        self.overrule.decide(world.state, &mut commands);
        self.steps
            .hold_back(world.now, world.state, &mut commands, |it| self.publisher.has_map(it));
        self.lag_roll_call.hold_back(world, &mut commands, |it| self.health.warned_of(it));
        for command in commands.extract_if(.., |it| matches!(it, Command::Leave(..))) {
            if let Command::Leave(node, leave) = command {
                self.leaves.wish(world.real_now, node, leave);
            }
        }
        self.leaves.decide(world.real_now, &world.state.map, &mut commands);
        roll_call::hold_back_drops(world.state, &mut commands, |it| self.liveness.is_linked(it));
        commands
    }

    /// What is to become of nodes and groups.
    fn judge(&mut self, world: &mut World, has_ticked: bool, commands: &mut Vec<Command>) {
        let lag = self.lag.get(world.now);
        if has_ticked || self.liveness.is_calling_roll(world.now) {
            self.liveness.decide(world, self.cuts.storm(world.now), lag, commands);
            self.boots.decide(world, &self.liveness, &self.marks, commands);
            self.marks.accompany(world.state, commands);
        }
        if has_ticked {
            self.cuts.decide(world, &self.liveness, !lag.is_zero(), commands);
            commands.extend(world.state.steadied(world.unix_ms).next().map(|_| Command::Calm));
            commands.extend(self.long_lags.decide(world.now, world.state));
            self.groups.decide(commands);
            self.damaged.decide(world, &self.liveness, commands);
            self.stalls.decide(world, &self.liveness, self.steps.is_behind(), commands);
        }
        self.health.decide_verdicts(commands);
        self.errands.decide(commands);
    }

    pub fn publish(&mut self, world: &mut World) {
        let stock = publish::Stock {
            now: world.real_now,
            ring: world.history,
            map: &world.state.map,
            is_for_gateways: self.vouching.admits_gateways(world.state),
        };
        self.publisher.publish(stock, world.outbox);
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
