//! What all of a node's groups share: the disk, the map, the clock and the way out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ballast_map::{
    ChunkKey, Epoch, GatewayId, Group, GroupId, Incarnation, Map, NodeId, NodeState, Peer, Span,
    Time,
};
use ballast_store::{ReadId, Store, Ticket, Want};
use ballast_wire::client::{Outcome, Refusal, Reply, Request};
use ballast_wire::control::{Complaint, FromNode, GroupStatus, Promotion, Trouble};
use ballast_wire::layers::GroupCount;
use ballast_wire::replica::Urgency;
use ballast_wire::{Allowance, Blocks, Complaints, MapFeed, MapMessage, Message, Outbox};
use rustc_hash::FxHashMap;

use crate::Config;
use crate::group::Reader;
use crate::health::Health;
use crate::layers::LayeredReads;
use crate::notices::Notices;
use crate::peers::{Overdue, Peers};
use crate::repair::Repairs;
use crate::retained::Retained;
use crate::scheduler::{Scheduler, Turn};
use crate::space::Space;
use crate::tempo::TempoAdvice;

/// Chunks of deleted volumes freed in one tick: little enough not to be noticed.
const PURGE_STEP: usize = 64;
/// The store paces its checkpoints by its journal, so it needs telling when writes have ceased.
const CHECKPOINT_AFTER: Duration = Duration::from_millis(500);
/// Every checkpoint writes each group's request ids, so those of ended gateways must not pile up.
const FORGET_GATEWAYS_EVERY: Duration = Duration::from_secs(600);
/// The requests that wait for their groups may hold twice what the tails should, within these bounds.
const WAITING_BYTES: (usize, usize) = (8 << 20, 64 << 20);

pub(crate) struct Context {
    pub now: Time,
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// The disk has forgotten nothing that it made durable in this epoch or later.
    pub unbroken_since: Epoch,
    pub store: Store,
    pub feed: MapFeed,
    pub out: Outbox,
    pub notices: Notices,
    pub peers: Peers,
    pub space: Space,
    pub health: Health,
    pub scheduler: Scheduler,
    pub repairs: Repairs,
    pub retained: Retained,
    pub layered_reads: LayeredReads,
    pub news: News,
    pub tempo: TempoAdvice,
    /// The disk may hold chunks of deleted volumes.
    pub must_purge: bool,
    pub last_append: Time,
    next_forgetting: Time,
    waiting_bytes: usize,
    tokens: u64,
    reading: FxHashMap<ReadId, (GroupId, Reader)>,
    journalling: VecDeque<(Ticket, GroupId)>,
    alarms: BTreeSet<(Time, GroupId)>,
}

/// What the monitor is to be told, as soon as the allowance lets it be.
#[derive(Default)]
pub(crate) struct News {
    pub statuses: Vec<GroupStatus>,
    pub promotions: Vec<Promotion>,
    pub complaints: Complaints,
    pub allowance: Allowance,
    /// Answers to the monitor's censuses, by token and group bits. They need no allowance.
    pub censuses: BTreeMap<(u64, u8), Vec<GroupCount>>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.statuses.is_empty() && self.promotions.is_empty() && self.complaints.is_empty()
    }

    pub fn due(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.allowance.next_turn() }
    }
}

/// All that is needed to answer a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Receipt {
    pub gateway: GatewayId,
    pub incarnation: Incarnation,
    pub number: u64,
    pub key: ChunkKey,
    pub epoch: Epoch,
    turn: Turn,
}

impl Receipt {
    pub fn new(gateway: GatewayId, request: &Request, turn: Turn) -> Self {
        let Request { incarnation, number, key, epoch, .. } = *request;
        Self { gateway, incarnation, number, key, epoch, turn }
    }
}

impl Context {
    pub fn new(store: Store, config: &Config) -> Self {
        Self {
            now: Time(0),
            id: store.label().node,
            incarnation: Incarnation(0),
            unbroken_since: Epoch(u64::MAX),
            store,
            feed: MapFeed::new(config.monitors.clone()),
            out: Outbox::new(),
            notices: Notices::default(),
            peers: Peers::default(),
            space: Space::default(),
            health: Health::default(),
            scheduler: Scheduler::default(),
            repairs: Repairs::default(),
            retained: Retained::new(config.max_retained_bytes),
            layered_reads: LayeredReads::default(),
            news: News::default(),
            tempo: TempoAdvice::default(),
            must_purge: false,
            last_append: Time(0),
            next_forgetting: Time(0),
            waiting_bytes: 0,
            tokens: 0,
            reading: FxHashMap::default(),
            journalling: VecDeque::new(),
            alarms: BTreeSet::new(),
        }
    }

    pub fn map(&self) -> &Map {
        self.feed.map()
    }

    /// Groups are never taken off the map, so one that we have met is there.
    pub fn layout(&self, group: GroupId) -> &Group {
        self.map().group(group).expect("the group is on the map")
    }

    /// Whether `node` is sidelined, and learns only so that its copy stays nearly current.
    pub fn is_bystander(&self, group: GroupId, node: NodeId) -> bool {
        self.layout(group).learner(node).is_some_and(|learner| !learner.wanted)
            && self.map().state_of(node) == NodeState::Sidelined
    }

    /// A number that this process has not used before.
    pub fn token(&mut self) -> u64 {
        self.tokens += 1;
        // A learner may restart within an interval, and must not take an old answer for a new one.
        self.incarnation.0 << 40 | self.tokens
    }

    pub fn has_ended(&self, receipt: Receipt) -> bool {
        self.map().gateways.get(&receipt.gateway) != Some(&receipt.incarnation)
    }

    pub fn reply(&mut self, receipt: Receipt, outcome: Outcome) {
        let Receipt { gateway, incarnation, number, epoch, turn, .. } = receipt;
        self.tempo.handle_reply(gateway, number);
        let was_served = !matches!(outcome, Outcome::Refused(_));
        let (credit, spent) = self.scheduler.finish(self.now, turn, was_served);
        let spent_us = spent.as_micros().try_into().unwrap_or(u32::MAX);
        let reply = Reply { number, incarnation, epoch, credit, spent_us, outcome };
        self.out.push_back((Peer::Gateway(gateway), Message::Reply(reply)));
    }

    pub fn refuse(&mut self, receipt: Receipt, refusal: Refusal) {
        self.reply(receipt, Outcome::Refused(refusal));
    }

    pub fn refuse_as_stale(&mut self, receipt: Receipt) {
        let (map, id) = (self.map(), self.map().group_of(receipt.key));
        // Among so many epochs a gateway always lacks the latest, and would ask the leader for it.
        let group = map.group(id).filter(|_| map.settings.summaries);
        let needed = group.map_or(map.epoch, |group| group.interval);
        self.tell_roles(Peer::Gateway(receipt.gateway), id);
        self.refuse(receipt, Refusal::Stale(needed));
    }

    /// `to` has shown that it is behind about `group`, and the monitor may never tell it.
    pub fn tell_roles(&mut self, to: Peer, group: GroupId) {
        if let Some(roles) = self.map().roles(group).filter(|_| self.map().settings.summaries) {
            self.out.push_back((to, Message::Map(MapMessage::Roles(vec![roles]))));
        }
    }

    pub fn tell_monitor(&mut self, message: FromNode) {
        self.out.push_back((self.feed.monitor(), Message::FromNode(message)));
    }

    pub fn pong(&mut self, to: Peer, token: u64) {
        let allowance = self.space.allowance(&self.store);
        self.out.push_back((to, Message::Pong { token, allowance }));
    }

    /// Accounts for a request that has to wait, unless too much is waiting already.
    ///
    /// The first in its queue always fits, so that stalled groups cannot shut out the others.
    pub fn begin_waiting(&mut self, bytes: usize, is_first: bool) -> bool {
        let most = (2 * self.store.tail_budget()).clamp(WAITING_BYTES.0, WAITING_BYTES.1);
        let fits = is_first || self.waiting_bytes + bytes <= most;
        self.waiting_bytes += if fits { bytes } else { 0 };
        fits
    }

    pub fn end_waiting(&mut self, bytes: usize) {
        self.waiting_bytes -= bytes;
    }

    pub fn read(&mut self, group: GroupId, reader: Reader, key: ChunkKey, span: Span, want: Want) {
        let id = ReadId(self.token());
        if reader.is_background() {
            self.store.read_background(id, key, span, want);
        } else {
            self.store.read(id, key, span, want);
        }
        self.reading.insert(id, (group, reader));
    }

    /// When a primary may next take a step to win back space.
    pub fn next_reclaim(&mut self) -> Time {
        self.scheduler.next_piece(self.now, Urgency::Rebalance)
    }

    pub fn charge_reclaim(&mut self, blocks: u16) {
        self.scheduler.charge_piece(self.now, blocks, Urgency::Rebalance);
    }

    pub fn poll_read(&mut self) -> Option<(GroupId, Reader, Blocks)> {
        let (id, blocks) = self.store.poll_read()?;
        let (group, reader) = self.reading.remove(&id).expect("each read finishes once");
        Some((group, reader, blocks))
    }

    pub fn stir_when_durable(&mut self, ticket: Ticket, group: GroupId) {
        self.journalling.push_back((ticket, group));
    }

    pub fn poll_durable(&mut self) -> Option<GroupId> {
        let durable = self.store.durable();
        self.journalling.pop_front_if(|(ticket, _)| *ticket <= durable).map(|(_, group)| group)
    }

    /// For a deadline that cannot wait for the tick.
    pub fn stir_at(&mut self, time: Time, group: GroupId) {
        self.alarms.insert((time, group));
    }

    pub fn next_alarm(&self) -> Time {
        self.alarms.first().map_or(Time::NEVER, |(time, _)| *time)
    }

    pub fn poll_alarm(&mut self) -> Option<GroupId> {
        (self.next_alarm() <= self.now).then(|| self.alarms.pop_first())?.map(|(_, group)| group)
    }

    /// Whether it is worth asking `node` something again.
    pub fn may_answer(&self, node: NodeId) -> bool {
        self.map().is_alive(node) && !self.peers.is_silent(self.now, node)
    }

    pub fn heard(&mut self, node: NodeId) {
        if let Some(silence) = self.peers.heard(self.now, node) {
            self.complain(node, Trouble::Over(silence));
        }
    }

    pub fn disconnected(&mut self, node: NodeId) {
        if self.peers.disconnected(self.now, node) {
            self.complain(node, Trouble::Disconnected);
        }
    }

    pub fn complain(&mut self, node: NodeId, trouble: Trouble) {
        if let Some(info) = self.map().nodes.get(&node).filter(|info| info.state.is_alive()) {
            let complaint = Complaint { node, incarnation: info.incarnation, trouble };
            self.news.complaints.add(complaint);
        }
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self) -> bool {
        for (node, overdue) in self.peers.tick(self.now, self.feed.map()) {
            match overdue {
                Overdue::Ping => self.out.push_back((Peer::Node(node), Message::Ping { token: 0 })),
                Overdue::Complain(silence) => self.complain(node, Trouble::Silent(silence)),
            }
        }
        self.space.expire(self.now);
        self.repairs.scrub.tick(self.now, &mut self.store);
        if self.now >= self.next_forgetting {
            self.next_forgetting = self.now + FORGET_GATEWAYS_EVERY;
            let map = self.feed.map();
            // Incarnations are issued in order, and our map may not have heard of the latest.
            let latest = map.gateways.values().copied().max().unwrap_or_default();
            self.store.forget_gateways(|gateway, incarnation| {
                incarnation <= latest && map.gateways.get(&gateway) != Some(&incarnation)
            });
        }
        if self.now - self.last_append >= CHECKPOINT_AFTER && !self.scheduler.is_repairing(self.now)
        {
            self.store.checkpoint();
        }
        if self.must_purge {
            let deleted = &self.feed.map().deleted;
            self.repairs.lost.remove_volumes(deleted);
            self.must_purge = !deleted.is_empty() && self.store.purge(deleted, PURGE_STEP) > 0;
        }
        let is_busy = self.store.reclaim() || self.must_purge;
        self.notices.tick(self.now, &mut self.out) || is_busy || self.peers.is_waiting()
    }
}
