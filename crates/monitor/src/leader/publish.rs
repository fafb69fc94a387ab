//! Sends the map to those who follow it: first to the nodes that a change concerns, and only so much
//! at a time that the leader stays able to listen.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{Change, Delta, Epoch, Peer, Time};
use ballast_wire::{LARGE_NEWS, MapMessage, Message};

use super::World;
use crate::consensus::TICK;
use crate::history::weight;

/// How many groups' worth of bytes go out in one turn of the loop, and what a message costs besides.
const BUDGET: usize = 50_000;
const MESSAGE_COST: usize = 200;
/// How many groups' worth may be on the wire. A cold start sends gigabytes, and Raft's heartbeats
/// share the link. A transfer stops counting after a while, in case its receiver is only slow.
const WINDOW: usize = 300_000;
const IN_FLIGHT_LIMIT: Duration = Duration::from_millis(75);
/// Those whom a change does not concern hear of it in rounds, with a rest between that grows with
/// their number. A rebuild makes a hundred epochs, and each would otherwise wake the whole fleet.
const REST_FOR_EACH: Duration = Duration::from_micros(200);
/// One that has not checked in for this long is sent nothing more until it does.
const LAPSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Publisher {
    subscribers: BTreeMap<Peer, Subscriber>,
    concerned: VecDeque<Peer>,
    others: VecDeque<Peer>,
    /// Large transfers that have not been acknowledged: when sent, to whom, up to what, how much.
    in_flight: VecDeque<(Time, Peer, Epoch, usize)>,
    owes_round: bool,
    next_round: Time,
}

#[derive(Default)]
struct Subscriber {
    sent: Epoch,
    polled: Time,
    is_concerned: bool,
    is_queued: bool,
}

impl Publisher {
    pub fn subscribers(&self) -> impl Iterator<Item = Peer> {
        self.subscribers.keys().copied()
    }

    pub fn subscribe(&mut self, world: &mut World, peer: Peer, have: Epoch, lost: bool, term: u64) {
        let subscriber = self.subscribers.entry(peer).or_default();
        subscriber.sent = if lost { have } else { subscriber.sent.max(have) };
        subscriber.polled = world.now;
        self.in_flight.retain(|&(_, to, epoch, _)| to != peer || epoch > have);
        let leading = MapMessage::Leading { term, epoch: subscriber.sent };
        world.outbox.push_back((peer, Message::Map(leading)));
        if subscriber.sent < world.state.map.epoch
            && !std::mem::replace(&mut subscriber.is_queued, true)
        {
            self.others.push_back(peer);
        }
    }

    pub fn unsubscribe(&mut self, peer: Peer) {
        self.subscribers.remove(&peer);
    }

    /// Gateways come next after the nodes concerned, since any change of a group may stall them.
    pub fn announce(&mut self, delta: &Delta) {
        let mut concerned = Vec::new();
        for change in &delta.changes {
            if let Change::Group(_, group) = change {
                let learners = group.learners.iter().map(|learner| &learner.node);
                concerned.extend(group.acting.iter().chain(learners).copied().map(Peer::Node));
            }
        }
        if !concerned.is_empty() {
            concerned.extend(self.subscribers().filter(|peer| matches!(peer, Peer::Gateway(_))));
        }
        for peer in concerned {
            let Some(subscriber) = self.subscribers.get_mut(&peer) else { continue };
            if !std::mem::replace(&mut subscriber.is_concerned, true) {
                self.concerned.push_back(peer);
            }
        }
        self.owes_round = true;
    }

    fn begin_round(&mut self, now: Time) {
        let rest = (REST_FOR_EACH * self.subscribers.len() as u32).saturating_sub(TICK);
        (self.owes_round, self.next_round) = (false, now + rest);
        for (&peer, subscriber) in &mut self.subscribers {
            if !std::mem::replace(&mut subscriber.is_queued, true) {
                self.others.push_back(peer);
            }
        }
    }

    pub fn has_work(&self) -> bool {
        (!self.concerned.is_empty() || !self.others.is_empty()) && self.has_room()
    }

    fn has_room(&self) -> bool {
        self.in_flight.iter().map(|transfer| transfer.3).sum::<usize>() < WINDOW
    }

    pub fn publish(&mut self, world: &mut World) {
        if self.owes_round && world.now >= self.next_round {
            self.begin_round(world.now);
        }
        let mut spent = 0;
        while self.in_flight.pop_front_if(|it| world.now - it.0 >= IN_FLIGHT_LIMIT).is_some() {}
        while spent < BUDGET && self.has_room() {
            let is_concerned = !self.concerned.is_empty();
            let Some(peer) = self.concerned.pop_front().or_else(|| self.others.pop_front()) else {
                return;
            };
            if let Some(subscriber) = self.subscribers.get_mut(&peer) {
                *if is_concerned {
                    &mut subscriber.is_concerned
                } else {
                    &mut subscriber.is_queued
                } = false;
                let size = subscriber.bring_up_to_date(world, peer);
                if size >= LARGE_NEWS {
                    self.in_flight.push_back((world.now, peer, subscriber.sent, size));
                }
                spent += size + MESSAGE_COST * usize::from(size > 0);
            }
        }
    }
}

impl Subscriber {
    /// Returns how many groups' worth it sent.
    fn bring_up_to_date(&mut self, world: &mut World, peer: Peer) -> usize {
        let map = &world.state.map;
        if self.sent >= map.epoch || world.now - self.polled >= LAPSE {
            return 0;
        }
        let mut send = |message| world.outbox.push_back((peer, Message::Map(message)));
        let mut size = 0;
        if let Some(deltas) = world.history.after(self.sent) {
            for delta in deltas {
                send(MapMessage::Delta(delta.clone()));
                size += weight(delta);
            }
        } else {
            send(MapMessage::Whole(map.clone()));
            size = map.groups.len() + map.nodes.len();
        }
        self.sent = map.epoch;
        size
    }
}
