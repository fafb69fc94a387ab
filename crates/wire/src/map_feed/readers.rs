//! Passing steps on to peers: those that ask, and those that have shown themselves to be behind.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{Epoch, GroupId, Map, Peer, Time};

use super::ration::Ration;
use crate::{MapMessage, Message, Outbox, Ring, Steps};

/// How long a [`MapMessage::Watch`] stands.
pub const WATCH_FOR: Duration = Duration::from_millis(100);
/// So many bytes of steps go unasked. They fit in one packet with the message that they explain.
const UNASKED: usize = 900;
/// About so many go in one answer. The asker comes back for more.
const BATCH: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Readers {
    /// The latest epoch of which each has been sent word.
    told: BTreeMap<Peer, Epoch>,
    watches: VecDeque<Watch>,
    pub ration: Ration,
}

struct Watch {
    peer: Peer,
    group: GroupId,
    have: Epoch,
    until: Time,
}

impl Readers {
    /// Sends the latest steps, unless `peer` has had word of `needed` already.
    pub fn tell(&mut self, ring: &Ring, peer: Peer, needed: Epoch, out: &mut Outbox) {
        let told = self.told.get(&peer).copied().unwrap_or_default();
        if told < needed {
            self.send(peer, ring.latest(told, UNASKED), out);
        }
    }

    /// What was sent to `peer` may be lost.
    pub fn handle_disconnect(&mut self, peer: Peer) {
        self.told.remove(&peer);
    }

    /// Sends what follows `have`. If the peer has named a `group`, it is told when that changes, too.
    pub fn answer(
        &mut self,
        now: Time,
        ring: &Ring,
        (peer, have, group): (Peer, Epoch, Option<GroupId>),
        out: &mut Outbox,
    ) {
        if !self.ration.allows(now, peer) {
            return;
        }
        let steps = ring.after(have, BATCH).filter(|steps| steps.epoch() > have);
        self.ration.charge_answer(now, peer, steps.as_ref().map_or(0, |it| it.bytes.len()));
        if let Some(steps) = steps {
            self.send(peer, steps, out);
            self.tell(ring, peer, ring.epoch(), out);
        }
        while self.watches.pop_front_if(|watch| now >= watch.until).is_some() {}
        let (have, until) = (have.max(ring.epoch()), now + WATCH_FOR);
        self.watches.extend(group.map(|group| Watch { peer, group, have, until }));
    }

    /// Tells those whose groups have begun an interval.
    pub fn handle_news(&mut self, now: Time, ring: &Ring, map: &Map, out: &mut Outbox) {
        let mut watches = std::mem::take(&mut self.watches);
        watches.retain(|watch| {
            let Some(group) = map.group(watch.group).filter(|_| now < watch.until) else {
                return false;
            };
            if group.interval > watch.have {
                self.tell(ring, watch.peer, group.interval, out);
            }
            group.interval <= watch.have
        });
        self.watches = watches;
    }

    fn send(&mut self, peer: Peer, steps: Steps, out: &mut Outbox) {
        self.told.insert(peer, steps.epoch());
        out.push_back((peer, Message::Map(MapMessage::Steps(steps))));
    }
}
