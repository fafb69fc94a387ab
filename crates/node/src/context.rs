//! What all of a node's groups share: the clock, the map, the disk, the way out, and the parts that
//! serve them all. Each part owns its state, and knows nothing of this or of the groups.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{
    ChunkKey, Epoch, Group, GroupId, Incarnation, Map, NodeId, NodeState, Peer, Span, Time,
};
use ballast_store::{ReadId, Store, Want};
use ballast_wire::client::{Outcome, Pass, PassKey, Refusal, Reply};
use ballast_wire::control::{Complaint, FromNode, Trouble};
use ballast_wire::delay::{Crowd, Holdup, Straggler};
use ballast_wire::old_disks::Proof;
use ballast_wire::old_disks::Reach;
use ballast_wire::replica::{Envelope, Urgency};
use ballast_wire::{MapFeed, Message, Outbox, Position};

use crate::absences::Absences;
use crate::comeback::Comeback;
use crate::config::Config;
use crate::health::Health;
use crate::lockstep::Lockstep;
use crate::missed::Missed;
use crate::news::News;
use crate::notices::Notices;
use crate::peers::{Overdue, Peers};
use crate::quotas::Quotas;
use crate::reads::{LayeredReads, Reader, StoreReads};
use crate::receipt::Receipt;
use crate::repairs::Repairs;
use crate::retained::Retained;
use crate::scheduler::Scheduler;
use crate::space::Space;
use crate::tails::Turns;
use crate::tempo::TempoAdvice;
use crate::upkeep::Upkeep;
use crate::waiting::WaitingBytes;
use crate::wakeups::Wakeups;
use crate::writers::Writers;

pub(crate) struct Context {
    pub now: Time,
    /// See [`Config::clock_began`].
    pub clock_began: Duration,
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// The disk has forgotten nothing that it made durable in this epoch or later.
    pub unbroken_since: Epoch,
    /// Known once the node has been welcomed.
    pub pass_key: PassKey,
    pub store: Store,
    pub feed: MapFeed,
    pub absences: Absences,
    pub out: Outbox,
    /// From one of this node's groups to another.
    pub to_self: VecDeque<Envelope>,
    pub comeback: Comeback,
    pub notices: Notices,
    pub peers: Peers,
    pub space: Space,
    pub quotas: Quotas,
    pub turns: Turns,
    pub health: Health,
    pub scheduler: Scheduler,
    pub repairs: Repairs,
    pub retained: Retained,
    pub missed: Missed,
    /// The commits that the host has yet to be told of.
    pub reaches: VecDeque<Reach>,
    pub layered_reads: LayeredReads,
    pub news: News,
    pub tempo: TempoAdvice,
    pub lockstep: Lockstep,
    pub reads: StoreReads,
    pub upkeep: Upkeep,
    pub waiting: WaitingBytes,
    pub wakeups: Wakeups,
    pub writers: Writers,
    /// No group of this node moves a segment down a layer before then.
    pub next_merge: Time,
    tokens: u64,
}

impl Context {
    pub fn new(store: Store, config: &Config) -> Self {
        Self {
            now: Time(0),
            clock_began: config.clock_began,
            id: store.label().node,
            incarnation: Incarnation(0),
            unbroken_since: Epoch(u64::MAX),
            pass_key: PassKey::default(),
            feed: MapFeed::new(config.monitors.clone())
                .of_node(store.label().node, store.signature().cloned()),
            store,
            absences: Absences::default(),
            out: Outbox::new(),
            to_self: VecDeque::new(),
            comeback: Comeback::default(),
            notices: Notices::default(),
            peers: Peers::default(),
            space: Space::default(),
            quotas: Quotas::default(),
            turns: Turns::default(),
            health: Health::new(config.always_names_stragglers),
            scheduler: Scheduler::default(),
            repairs: Repairs::default(),
            retained: Retained::new(config.max_retained_bytes),
            missed: Missed::new(config.max_retained_bytes),
            reaches: VecDeque::new(),
            layered_reads: LayeredReads::default(),
            news: News::default(),
            tempo: TempoAdvice::default(),
            lockstep: Lockstep::default(),
            reads: StoreReads::default(),
            upkeep: Upkeep::default(),
            waiting: WaitingBytes::default(),
            wakeups: Wakeups::default(),
            writers: Writers::default(),
            next_merge: Time(0),
            tokens: 0,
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

    /// Every group of this node's pool.
    pub fn groups_of_pool(&self) -> impl Iterator<Item = GroupId> + use<> {
        let pool = self.map().pool_of(self.id);
        pool.groups().take(self.map().groups.of(pool).len())
    }

    pub fn has_ended(&self, receipt: Receipt) -> bool {
        self.map().gateways.get(&receipt.gateway) != Some(&receipt.incarnation)
    }

    pub fn proof_of_commit(&self, group: GroupId, position: Position) -> Pass {
        let map = self.map();
        self.pass_key.proof_of_commit(
            map.given_up_in(group),
            group,
            map.group_bits(group.pool()),
            position,
        )
    }

    /// Whether `proof` is from the group, or from one that it has split from.
    pub fn is_proof_of_commit(&self, group: GroupId, position: Position, proof: Pass) -> bool {
        self.pass_key.has_made(self.map(), Proof { group, acknowledged: position, pass: proof })
    }

    pub fn reply(&mut self, receipt: Receipt, outcome: Outcome) {
        self.reply_after(receipt, outcome, None);
    }

    /// The request may have waited for one member alone.
    pub fn reply_after(
        &mut self,
        receipt: Receipt,
        outcome: Outcome,
        straggler: Option<Straggler>,
    ) {
        let Receipt { gateway, incarnation, number, epoch, turn, .. } = receipt;
        self.tempo.handle_reply(gateway, number);
        let was_served = !matches!(outcome, Outcome::Refused(_));
        let (credit, spent) = self.scheduler.finish(
            self.now,
            self.feed.map(),
            (gateway, receipt.key, turn),
            was_served,
        );
        let spent_us = spent.as_micros().try_into().unwrap_or(u32::MAX);
        let holdup =
            (spent >= Holdup::WORTH_TELLING).then(|| Holdup { straggler, crowd: self.crowd() });
        let group = || self.map().group_of(receipt.key);
        let log = (was_served && receipt.is_confirmed_read).then(|| self.store.log(group()));
        let committed = log.flatten().map(|log| (log.commit, self.map().given_up_in(group())));
        let proof = match (&outcome, committed) {
            (&Outcome::Written(at), _) | (_, Some((at, _))) => self.proof_of_commit(group(), at),
            _ => Pass::default(),
        };
        let reply = Reply {
            number,
            incarnation,
            epoch,
            credit,
            spent_us,
            holdup,
            proof,
            committed,
            outcome,
        };
        self.out.push_back((Peer::Gateway(gateway), Message::Reply(reply)));
    }

    /// Whose work makes others wait for the disk. Nobody is blamed for a disk that is slow by itself.
    pub fn crowd(&self) -> Option<Crowd> {
        self.scheduler.crowd(self.now).filter(|_| !self.health.has_slow_disk(self.now))
    }

    pub fn refuse(&mut self, receipt: Receipt, refusal: Refusal) {
        self.reply(receipt, Outcome::Refused(refusal));
    }

    pub fn refuse_as_stale(&mut self, receipt: Receipt) {
        let id = self.map().group_of(receipt.key);
        self.tell_if_behind(receipt.gateway.into(), id, receipt.epoch);
        let needed = self.map().group(id).map_or(self.map().epoch, |group| group.interval);
        self.refuse(receipt, Refusal::Stale(needed));
    }

    /// Passes the map on to `peer`, if the group has begun an interval since the epoch that it `named`.
    pub fn tell_if_behind(&mut self, peer: Peer, group: GroupId, named: Epoch) {
        let interval = self.map().group(group).map(|group| group.interval);
        if let Some(interval) = interval.filter(|interval| *interval > named) {
            self.feed.tell(peer, interval, &mut self.out);
        }
    }

    pub fn tell_monitor(&mut self, message: FromNode) {
        self.out.push_back((self.feed.monitor(), Message::FromNode(message)));
    }

    pub fn pong(&mut self, to: Peer, token: u64) {
        let allowance = self.space.allowance(&self.store);
        self.out.push_back((to, Message::Pong { token, allowance }));
    }

    /// Whether the chunk's group, which is being caught up, may take more space.
    pub fn can_repair(&self, key: ChunkKey) -> bool {
        self.space.can_repair(&self.store, self.map().group_of(key))
    }

    pub fn read(&mut self, group: GroupId, reader: Reader, key: ChunkKey, span: Span, want: Want) {
        let id = ReadId(self.token());
        if reader.is_background() {
            self.store.read_background(id, key, span, want);
        } else {
            self.store.read(id, key, span, want);
        }
        self.reads.insert(id, group, reader);
    }

    /// When a primary may next take a step to win back space.
    pub fn next_reclaim(&mut self) -> Time {
        let due = self.scheduler.next_piece(self.now, Urgency::Rebalance);
        // Moves take turns for the sake of tenants.
        if self.scheduler.expects_tenants(self.now) { due.max(self.next_merge) } else { due }
    }

    pub fn charge_reclaim(&mut self, blocks: u16) {
        self.scheduler.charge_piece(self.now, blocks, Urgency::Rebalance);
        self.repairs.is_owed_turn = true;
    }

    /// Whether it is worth asking `node` something again. A map that has this very node down may be
    /// as wrong about others, and there may be no monitor left to correct it.
    pub fn may_answer(&self, node: NodeId) -> bool {
        let may_be_alive = self.map().is_alive(node) || !self.map().is_alive(self.id);
        may_be_alive && !self.peers.is_silent(self.now, node)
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
        self.space.review_reserve(self.id, self.feed.map(), &self.store);
        self.repairs.scrub.tick(self.now, &mut self.store);
        self.store.hold_discards(self.scheduler.holds_discards(self.now));
        let (map, is_repairing) = (self.feed.map(), self.scheduler.is_repairing(self.now));
        let is_busy =
            self.upkeep.tick(self.now, map, &mut self.store, self.space.groups, is_repairing);
        self.notices.tick(self.now, &mut self.out) || is_busy || self.peers.is_waiting()
    }
}
