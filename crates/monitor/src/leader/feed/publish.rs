//! Sends the map to those who follow it, and only so much at a time that the sender stays able to listen.
//!
//! A step goes at once to its [`Audience`]. The rest get it when they check in, unless a peer has passed
//! it on by then. Large news waits in a [queue of its own](super::transfers), and small news passes it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use ballast_map::{Epoch, Map, MonitorId, NodeId, Peer, Time};
use ballast_wire::{LARGE_NEWS, MapMessage, Message, Outbox, Ring};

use super::referrals::Referrals;
use super::transfers::Transfers;
use crate::announcement::Audience;
use crate::outflow::Outflow;
use crate::packer::Packer;

/// How many bytes of steps are sent in one turn of the loop, and what a message costs besides.
const BUDGET: usize = 1 << 20;
const MESSAGE_COST: usize = 4 << 10;
/// A whole map takes no fewer bytes for each group, so it is not packed to be compared with shorter steps.
const LEAST_FOR_A_GROUP: usize = 3;
/// How many subscribers are sent general news in a tick.
const UNHURRIED_IN_TICK: usize = 64;
/// One that has not checked in for this long is sent nothing more until it does.
const LAPSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Publisher {
    subscribers: BTreeMap<Peer, Subscriber>,
    queue: VecDeque<Peer>,
    queued: BTreeSet<Peer>,
    transfers: Transfers,
    packer: Packer,
    referrals: Referrals,
    /// The epoch of the last general news, until everyone has been sent it.
    general: Option<Epoch>,
    /// Who was last sent such news, and how many have been in this tick.
    last_unhurried: Option<Peer>,
    unhurried: usize,
}

/// What there is to send. The ring ends at the map's epoch.
#[derive(Clone, Copy)]
pub struct Stock<'a> {
    pub now: Time,
    pub ring: &'a Ring,
    pub map: &'a Map,
    /// Not until the nodes have [vouched](crate::leader::recovery::vouching) for it.
    pub is_for_gateways: bool,
    /// Those that could send a whole map in the leader's place.
    pub followers: &'a [MonitorId],
}

#[derive(Default)]
struct Subscriber {
    sent: Epoch,
    /// The last general news for which it was queued.
    offered: Epoch,
    polled: Time,
    has_map: bool,
    /// No follower has sent it a map when one should have.
    was_let_down: bool,
}

enum Served {
    /// It has been sent a message, which took so much of the budget, and may be owed more.
    Partly(usize),
    Fully,
    /// Its news is large, and must wait for room.
    NotYet,
}

impl Publisher {
    pub fn subscribers(&self) -> impl Iterator<Item = Peer> {
        self.subscribers.keys().copied()
    }

    /// Returns how far `peer` has been sent the map, for [`MapMessage::Leading`].
    pub fn subscribe(&mut self, now: Time, peer: Peer, have: Epoch, lost: bool) -> Epoch {
        let subscriber = self.subscribers.entry(peer).or_default();
        let sent = if lost { have } else { subscriber.sent.max(have) };
        (subscriber.sent, subscriber.polled, subscriber.has_map) = (sent, now, have > Epoch(0));
        self.referrals.hear(peer, have);
        self.hurry(peer);
        sent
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

    /// The ring has gained the step to `epoch`.
    pub fn announce(&mut self, epoch: Epoch, audience: &Audience) {
        audience.nodes.iter().for_each(|node| self.hurry(Peer::Node(*node)));
        if audience.is_general {
            self.general = Some(epoch);
        }
    }

    /// If `peer` subscribes here, it is to be sent at once all that it lacks.
    pub fn hurry(&mut self, peer: Peer) {
        if self.subscribers.contains_key(&peer) && self.queued.insert(peer) {
            self.queue.push_back(peer);
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.unhurried = 0;
        self.packer.tick(now);
        for peer in self.referrals.take_lapsed(now) {
            self.subscribers.entry(peer).and_modify(|it| it.was_let_down = true);
            self.hurry(peer);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether somebody waits for room on the link.
    pub fn has_bulk(&self) -> bool {
        self.transfers.first().is_some()
    }

    pub fn publish(&mut self, stock: Stock, outflow: &mut Outflow, out: &mut Outbox) {
        self.queue_unhurried();
        let mut spent = 0;
        while spent < BUDGET / 2
            && let Some(peer) = self.transfers.first()
        {
            match self.serve(stock, peer, Some(outflow), out) {
                Served::Partly(cost) => spent += cost,
                Served::Fully => self.transfers.end_turn(),
                Served::NotYet if self.refer(stock, peer, out) => self.transfers.end_turn(),
                Served::NotYet => break,
            }
        }
        spent = spent.min(BUDGET / 2);
        while spent < BUDGET
            && let Some(&peer) = self.queue.front()
        {
            let outflow = self.transfers.first().is_none().then_some(&mut *outflow);
            match self.serve(stock, peer, outflow, out) {
                Served::Partly(cost) => {
                    spent += cost;
                    continue;
                }
                Served::Fully => {}
                Served::NotYet => self.transfers.enqueue(peer),
            }
            self.queue.pop_front();
            self.queued.remove(&peer);
        }
    }

    /// Goes on from where it left off, so that a stream of general news leaves nobody out.
    fn queue_unhurried(&mut self) {
        let room = UNHURRIED_IN_TICK - self.unhurried;
        let Some(epoch) = self.general.filter(|_| room > 0) else { return };
        let start = self.last_unhurried.map_or(Bound::Unbounded, Bound::Excluded);
        let later = self.subscribers.range((start, Bound::Unbounded));
        let in_turn = later.chain(&self.subscribers).take(self.subscribers.len());
        let owed = in_turn.filter(|(_, it)| it.sent.max(it.offered) < epoch);
        let owed: Vec<_> = owed.map(|(peer, _)| *peer).take(room).collect();
        self.general.take_if(|_| owed.len() < room);
        self.unhurried += owed.len();
        for peer in owed {
            self.subscribers.entry(peer).and_modify(|it| it.offered = epoch);
            self.last_unhurried = Some(peer);
            self.hurry(peer);
        }
    }

    /// Says whether a follower is to send `peer` what it lacks.
    fn refer(&mut self, stock: Stock, peer: Peer, out: &mut Outbox) -> bool {
        let Stock { now, ring, map, followers, .. } = stock;
        let Subscriber { sent, was_let_down, .. } = self.subscribers[&peer];
        if was_let_down || !needs_whole(stock, ring.size_after(sent), &mut self.packer) {
            return false;
        }
        let reach = self.packer.pack(now, ring, map).reach;
        let follower = self.referrals.open(now, peer, reach.epoch, followers);
        out.extend(
            follower.map(|follower| (peer, Message::Map(MapMessage::Referral { follower, reach }))),
        );
        follower.is_some()
    }

    /// There is no `outflow` for one that has others ahead of it.
    fn serve(
        &mut self,
        stock: Stock,
        peer: Peer,
        outflow: Option<&mut Outflow>,
        out: &mut Outbox,
    ) -> Served {
        let Stock { now, ring, map, is_for_gateways, .. } = stock;
        if matches!(peer, Peer::Gateway(_)) && !is_for_gateways || self.referrals.is_open(peer) {
            return Served::Fully;
        }
        let is_owed = |it: &&mut Subscriber| it.sent < map.epoch && now - it.polled < LAPSE;
        let Some(subscriber) = self.subscribers.get_mut(&peer).filter(is_owed) else {
            return Served::Fully;
        };
        let steps_size = ring.size_after(subscriber.sent);
        let outflow = outflow.filter(|it| it.has_room());
        if steps_size.is_none_or(|size| size >= LARGE_NEWS) && outflow.is_none() {
            return Served::NotYet;
        }
        let is_whole = needs_whole(stock, steps_size, &mut self.packer);
        let steps = (!is_whole).then(|| ring.after(subscriber.sent, BUDGET)).flatten();
        let (message, size, copied) = if let Some(steps) = steps {
            let size = steps.bytes.len();
            subscriber.sent = steps.epoch();
            (MapMessage::Steps(steps), size, size)
        } else {
            let pack = self.packer.pack(now, ring, map);
            subscriber.sent = pack.reach.epoch;
            (MapMessage::Whole(pack.bytes.clone()), pack.bytes.size(), 0)
        };
        if let Some(outflow) = outflow.filter(|_| size >= LARGE_NEWS) {
            outflow.note_sent(peer, size);
        }
        out.push_back((peer, Message::Map(message)));
        Served::Partly(MESSAGE_COST + copied)
    }
}

/// Whether the steps are gone, or longer than the map. After a restart of the whole fleet, they name every group.
fn needs_whole(stock: Stock, steps_size: Option<usize>, packer: &mut Packer) -> bool {
    let Stock { now, ring, map, .. } = stock;
    steps_size.is_none_or(|size| {
        size >= LARGE_NEWS.max(LEAST_FOR_A_GROUP * map.groups.len())
            && size > packer.pack(now, ring, map).bytes.size() * 5 / 4
    })
}
