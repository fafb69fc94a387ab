//! Sends the map to those who follow it, and only so much at a time that the leader stays able to
//! listen.
//!
//! A change goes at once to the members and learners of its groups, and to the gateways that are
//! waiting for one of their nodes. Any other gateway asks when a node refuses it. The rest hear when
//! they check in, or in rounds. Large news waits in a [queue of its own](super::transfers), and small
//! news passes it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Change, Delta, Epoch, GroupId, Map, NodeId, NodeState, Peer, Time};
use ballast_wire::{LARGE_NEWS, MapMessage, Message, archivists, weight};
use rustc_hash::FxHashMap;

use super::World;
use super::transfers::{Pack, Transfers, size_of_whole};
use crate::consensus::TICK;
use crate::history::is_worth_packing;
use crate::state::State;

/// How many groups' worth of bytes are encoded in one turn of the loop, and what a message costs besides.
const BUDGET: usize = 50_000;
const MESSAGE_COST: usize = 200;
/// About how long the change of one group is on the wire.
const BYTES_FOR_EACH_GROUP: usize = 16;
/// Those whom a change does not concern hear of it in rounds, with a rest between that grows with
/// their number. A rebuild makes a hundred epochs, and each would otherwise wake the whole fleet.
const REST_FOR_EACH: Duration = Duration::from_micros(200);
/// Rounds that are further apart would double the leader's packets, and hardly beat checking in.
const MAX_REST: Duration = Duration::from_millis(250);
/// How long a gateway counts as waiting for a node that it has named. It says so again meanwhile.
const WAITS_FOR: Duration = Duration::from_millis(500);
/// One that has not checked in for this long is sent nothing more until it does.
const LAPSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Publisher {
    /// What every live node has.
    pub common_epoch: Epoch,
    subscribers: BTreeMap<Peer, Subscriber>,
    concerned: VecDeque<Peer>,
    others: VecDeque<Peer>,
    pub transfers: Transfers,
    /// The gateways that each node is keeping waiting, in the order in which they said so.
    waiting: FxHashMap<NodeId, VecDeque<(Time, Peer)>>,
    owes_round: bool,
    next_round: Time,
}

#[derive(Default)]
struct Subscriber {
    sent: Epoch,
    last_served: Time,
    polled: Time,
    has_map: bool,
    is_concerned: bool,
    is_queued: bool,
    /// A gateway is owed the roles in these groups, which summaries leave out.
    owed_roles: Vec<GroupId>,
}

impl Publisher {
    pub fn subscribers(&self) -> impl Iterator<Item = Peer> {
        self.subscribers.keys().copied()
    }

    pub fn subscribe(&mut self, world: &mut World, peer: Peer, have: Epoch, lost: bool, term: u64) {
        let subscriber = self.subscribers.entry(peer).or_default();
        subscriber.sent = if lost { have } else { subscriber.sent.max(have) };
        (subscriber.polled, subscriber.has_map) = (world.now, have > Epoch(0));
        // A gateway that is told of every change of role has no use for it.
        let is_useful = world.state.map.settings.summaries || matches!(peer, Peer::Node(_));
        let common = if is_useful { self.common_epoch } else { Epoch(0) };
        let leading = MapMessage::Leading { term, epoch: subscriber.sent, common };
        world.outbox.push_back((peer, Message::Map(leading)));
        // A packet is going there anyway, and a request may be waiting.
        if subscriber.sent < world.state.map.epoch {
            self.hurry(peer);
        }
    }

    pub fn unsubscribe(&mut self, peer: Peer) {
        self.subscribers.remove(&peer);
    }

    /// Whether `node` has said that it holds a map, however old.
    pub fn has_map(&self, node: NodeId) -> bool {
        self.subscribers.get(&node.into()).is_some_and(|it| it.has_map)
    }

    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    /// A node that is paused or dead sends no refusal, so its gateways must be told unasked. The
    /// change that they are waiting for may have been made already. But under load every node is
    /// named, and one that is in no trouble speaks for itself.
    pub fn handle_waiting(&mut self, world: &World, gateway: Peer, node: NodeId) {
        let state = world.state;
        if !state.nodes.contains_key(&node) {
            return;
        }
        let waiting = self.waiting.entry(node).or_default();
        while waiting.pop_front_if(|(said, _)| world.now - *said >= WAITS_FOR).is_some() {}
        waiting.push_back((world.now, gateway));
        if !state.map.settings.summaries || is_in_trouble(state, node) {
            self.hurry_about(gateway, state.groups_of(node));
        }
    }

    /// `delta` has just led to `state`.
    pub fn announce(&mut self, now: Time, state: &State, delta: &Delta) {
        let mut changed = BTreeMap::<NodeId, Vec<GroupId>>::new();
        for change in &delta.changes {
            match change {
                Change::Group(id, group) => group.nodes().for_each(|node| {
                    self.hurry(Peer::Node(node));
                    changed.entry(node).or_default().push(*id);
                }),
                Change::Node(node, _) | Change::Leave(node) | Change::Back(node) => {
                    changed.entry(*node).or_default().extend(state.groups_of(*node));
                }
                _ => {}
            }
        }
        for (node, groups) in changed {
            let waiting = self.waiting.get(&node).into_iter().flatten();
            let waiting = waiting.filter(|(said, _)| now - *said < WAITS_FOR);
            for (_, gateway) in waiting.copied().collect::<Vec<_>>() {
                self.hurry_about(gateway, groups.iter().copied());
            }
        }
        self.owes_round = true;
    }

    fn hurry_about(&mut self, gateway: Peer, groups: impl Iterator<Item = GroupId>) {
        self.subscribers.entry(gateway).and_modify(|it| it.owed_roles.extend(groups));
        self.hurry(gateway);
    }

    fn hurry(&mut self, peer: Peer) {
        if let Some(subscriber) = self.subscribers.get_mut(&peer)
            && !std::mem::replace(&mut subscriber.is_concerned, true)
        {
            self.concerned.push_back(peer);
        }
    }

    /// Who is to be sent each step at once. Nobody, if all the nodes get it at once anyway.
    pub fn archivists(&self, map: &Map) -> Vec<NodeId> {
        let is_needed = map.settings.summaries || !self.rest().is_zero();
        archivists(map).filter(|node| is_needed && map.is_alive(*node)).collect()
    }

    /// Between two rounds.
    fn rest(&self) -> Duration {
        (REST_FOR_EACH * self.subscribers.len().clamped::<u32>()).saturating_sub(TICK)
    }

    /// Whoever has had news since the last round waits for the next.
    fn begin_round(&mut self, now: Time, epoch: Epoch) {
        let rest = self.rest();
        (self.owes_round, self.next_round) = (false, now + rest);
        if rest > MAX_REST {
            return;
        }
        for (&peer, subscriber) in self.subscribers.iter_mut().filter(|(_, it)| it.sent < epoch) {
            if now - subscriber.last_served < rest {
                self.owes_round = true;
            } else if !std::mem::replace(&mut subscriber.is_queued, true) {
                self.others.push_back(peer);
            }
        }
    }

    pub fn has_work(&self) -> bool {
        let is_waiting = !self.concerned.is_empty() || !self.others.is_empty();
        is_waiting || self.transfers.first().is_some() && self.transfers.has_room()
    }

    pub fn publish(&mut self, world: &mut World) {
        if self.owes_round && world.now >= self.next_round {
            self.begin_round(world.now, world.state.map.epoch);
        }
        let mut spent = self.serve_transfers(world).min(BUDGET / 2);
        while spent < BUDGET
            && let Some(&peer) = self.concerned.front().or(self.others.front())
        {
            // What was sent may have stopped short of large news, so a turn ends only with nothing to send.
            match self.serve(world, peer, self.transfers.first().is_none()) {
                Some(0) => self.end_turn(peer),
                Some(size) => spent += size + MESSAGE_COST,
                None => {
                    self.end_turn(peer);
                    self.transfers.enqueue(peer);
                }
            }
        }
    }

    /// Returns how much it has spent.
    fn serve_transfers(&mut self, world: &mut World) -> usize {
        let mut spent = 0;
        while spent < BUDGET / 2
            && let Some(peer) = self.transfers.first()
        {
            match self.serve(world, peer, true) {
                Some(0) => self.transfers.end_turn(),
                Some(size) => spent += size + MESSAGE_COST,
                None => break,
            }
        }
        spent
    }

    fn end_turn(&mut self, peer: Peer) {
        let subscriber = self.subscribers.get_mut(&peer);
        if self.concerned.pop_front().is_some() {
            subscriber.into_iter().for_each(|it| it.is_concerned = false);
        } else {
            self.others.pop_front();
            subscriber.into_iter().for_each(|it| it.is_queued = false);
        }
    }

    /// Returns how many groups' worth it encoded, or nothing if the news must wait for room.
    fn serve(&mut self, world: &mut World, peer: Peer, is_next: bool) -> Option<usize> {
        let is_due =
            |it: &&mut Subscriber| it.sent < world.state.map.epoch && world.now - it.polled < LAPSE;
        let Some(subscriber) = self.subscribers.get_mut(&peer).filter(is_due) else {
            return Some(
                self.subscribers.get_mut(&peer).map_or(0, |it| it.send_roles(world, peer)),
            );
        };
        let has_room = is_next && self.transfers.has_room();
        if !has_room && !world.history.is_little_after(subscriber.sent) {
            return None;
        }
        subscriber.last_served = world.now;
        if let Some(pack) = next_pack(world, subscriber.sent, &mut self.transfers) {
            world.outbox.push_back((peer, Message::Map(MapMessage::Packed(pack.bytes.clone()))));
            subscriber.sent = pack.epoch;
            let bytes = pack.bytes.size();
            self.transfers.note_sent(bytes);
            return Some(1);
        }
        let size = subscriber.send_plainly(world, peer);
        if size >= LARGE_NEWS {
            self.transfers.note_sent(size * BYTES_FOR_EACH_GROUP);
        }
        Some(size)
    }
}

/// Whether the node may be unable to tell a gateway of its groups' roles.
fn is_in_trouble(state: &State, node: NodeId) -> bool {
    state.map.state_of(node) != NodeState::Up
        || state.map.is_lagging(node)
        || state.cuts.iter().chain(&state.detours).any(|(_, to)| *to == node)
}

/// What follows `sent`, if that is worth packing.
fn next_pack<'a>(world: &World, sent: Epoch, transfers: &'a mut Transfers) -> Option<&'a Pack> {
    let map = &world.state.map;
    match world.history.after(sent) {
        Some(mut deltas) => {
            let large = deltas.next().filter(|delta| is_worth_packing(map, weight(delta)));
            large.map(|delta| transfers.pack_delta(world, delta))
        }
        None => is_worth_packing(map, size_of_whole(map)).then(|| transfers.pack_whole(world)),
    }
}

impl Subscriber {
    fn send_roles(&mut self, world: &mut World, peer: Peer) -> usize {
        let state = world.state;
        let mut groups = std::mem::take(&mut self.owed_roles);
        groups.sort_unstable();
        groups.dedup();
        let groups = groups.into_iter().filter(|_| state.map.settings.summaries);
        let roles: Vec<_> = groups.filter_map(|id| state.map.roles(id)).collect();
        let size = roles.len();
        world.outbox.extend((size > 0).then_some((peer, Message::Map(MapMessage::Roles(roles)))));
        size
    }

    fn send_plainly(&mut self, world: &mut World, peer: Peer) -> usize {
        let (state, map) = (world.state, &world.state.map);
        let mut send = |message| world.outbox.push_back((peer, Message::Map(message)));
        let node = if let Peer::Node(node) = peer { Some(node) } else { None };
        let own = node.into_iter().flat_map(|node| state.groups_of(node));
        if map.settings.summaries
            && let Some(delta) = world.history.summary(map, self.sent, own)
        {
            let size = weight(&delta);
            let signature = world.history.signature(map.epoch);
            send(MapMessage::Summary { after: self.sent, delta: Arc::new(delta), signature });
            self.sent = map.epoch;
            return size;
        }
        let Some(deltas) = world.history.after(self.sent) else {
            send(MapMessage::Whole(map.clone(), world.history.signature(map.epoch)));
            self.sent = map.epoch;
            return size_of_whole(map);
        };
        let mut size = 0;
        for delta in deltas.take_while(|delta| !is_worth_packing(map, weight(delta))) {
            send(MapMessage::Delta(delta.clone(), world.history.signature(delta.epoch)));
            (self.sent, size) = (delta.epoch, size + weight(delta));
        }
        size
    }
}
