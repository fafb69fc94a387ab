//! Sends the map to those who follow it, and only so much at a time that the sender stays able to listen.
//!
//! A step goes at once to its [`Audience`]. The rest get it when they check in, unless a peer has passed
//! it on by then. Large news waits until the sequencer has room for it, and small news passes it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use ballast_map::{Epoch, Peer, Time};
use ballast_wire::{LARGE_NEWS, MapMessage, Message, Outbox, Packed, Ring};

use crate::announcement::Audience;

/// How many bytes of steps are sent in one turn of the loop, and what a message costs besides.
pub const BUDGET: usize = 1 << 20;
const MESSAGE_COST: usize = 4 << 10;
/// How many of a front's subscribers are sent general news in a tick.
const UNHURRIED_IN_TICK: usize = 16;
/// So that a node which keeps saying that it has lost its map cannot keep the gateways from theirs.
const WHOLE_EVERY: Duration = Duration::from_millis(500);
/// One that has not checked in for this long is sent nothing more until it does.
const LAPSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Publisher {
    subscribers: BTreeMap<Peer, Subscriber>,
    queue: VecDeque<Peer>,
    queued: BTreeSet<Peer>,
    /// Those whose news is large, and how far each has been sent the map.
    pub wanting: Vec<(Peer, Epoch)>,
    /// The epoch of the last general news, until everyone has been sent it.
    general: Option<Epoch>,
    /// Who was last sent such news, and how many have been in this tick.
    last_unhurried: Option<Peer>,
    unhurried: usize,
}

/// A whole map that has been encoded.
#[derive(Clone)]
pub struct Pack {
    pub epoch: Epoch,
    pub bytes: Packed,
}

#[derive(Default)]
struct Subscriber {
    sent: Epoch,
    /// The last general news for which it was queued.
    offered: Epoch,
    polled: Time,
    has_map: bool,
    is_wanting: bool,
    next_large: Time,
}

impl Publisher {
    /// Returns how far `peer` has been sent the map, for [`MapMessage::Leading`].
    pub fn subscribe(&mut self, now: Time, peer: Peer, have: Epoch, lost: bool) -> Epoch {
        let subscriber = self.subscribers.entry(peer).or_default();
        let sent = if lost { have } else { subscriber.sent.max(have) };
        (subscriber.sent, subscriber.polled, subscriber.has_map) = (sent, now, have > Epoch(0));
        self.hurry(peer);
        sent
    }

    /// Whether `peer` has been admitted, and had a map at its last poll.
    pub fn serves(&self, peer: Peer) -> bool {
        self.subscribers.get(&peer).is_some_and(|it| it.has_map)
    }

    pub fn unsubscribe(&mut self, peer: Peer) {
        self.subscribers.remove(&peer);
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

    pub fn tick(&mut self) {
        self.unhurried = 0;
    }

    pub fn has_work(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn publish(&mut self, now: Time, ring: &Ring, out: &mut Outbox) {
        self.queue_unhurried();
        let mut spent = 0;
        while spent < BUDGET
            && let Some(peer) = self.queue.pop_front()
        {
            self.queued.remove(&peer);
            let is_owed = |it: &&mut Subscriber| {
                it.sent < ring.epoch() && now - it.polled < LAPSE && !it.is_wanting
            };
            let Some(subscriber) = self.subscribers.get_mut(&peer).filter(is_owed) else {
                continue;
            };
            if let Some(size) = ring.size_after(subscriber.sent).filter(|it| *it < LARGE_NEWS) {
                out.extend(subscriber.next_steps(ring).map(|steps| (peer, steps)));
                spent += MESSAGE_COST + size;
            } else if now >= subscriber.next_large {
                subscriber.is_wanting = true;
                self.wanting.push((peer, subscriber.sent));
            }
        }
    }

    /// There is room for `peer`'s large news, which is the steps that it lacks unless it is a `whole` map.
    pub fn send_large(&mut self, peer: Peer, whole: Option<Pack>, ring: &Ring, out: &mut Outbox) {
        let Some(subscriber) = self.subscribers.get_mut(&peer).filter(|it| it.is_wanting) else {
            return;
        };
        subscriber.is_wanting = false;
        let message = match whole.filter(|pack| pack.epoch > subscriber.sent) {
            Some(Pack { epoch, bytes }) => {
                subscriber.sent = epoch;
                if bytes.size() >= LARGE_NEWS {
                    subscriber.next_large = subscriber.polled + WHOLE_EVERY;
                }
                Some(Message::Map(MapMessage::Whole(bytes)))
            }
            None => subscriber.next_steps(ring),
        };
        out.extend(message.map(|message| (peer, message)));
        self.hurry(peer);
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
}

impl Subscriber {
    fn next_steps(&mut self, ring: &Ring) -> Option<Message> {
        let steps = ring.after(self.sent, BUDGET).filter(|steps| steps.epoch() > self.sent)?;
        self.sent = steps.epoch();
        Some(Message::Map(MapMessage::Steps(steps)))
    }
}
