//! How a node or a lane keeps its map current.
//!
//! Everybody applies every step, in order. The leader hurries a step only to those whom it concerns,
//! and the others get it when they check in. Meanwhile, of two peers that find that they differ, the
//! one that is ahead passes its steps on.
//!
//! A peer is believed about nothing. Its steps count only if they carry the chain of our own map on to
//! a [`Signature`] of the monitors. If those have gone back in time, a node thus keeps its copies, and
//! the signature that will stop them.

mod message;
mod ration;
mod readers;
mod sources;
mod subscription;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use ballast_map::{Change, Delta, Epoch, Map, MonitorId, NodeId, Peer, Time, mix};

pub use self::message::{MapMessage, MapNews};
use self::readers::Readers;
pub use self::readers::WATCH_FOR;
use self::sources::Sources;
use self::subscription::Subscription;
use crate::{Message, Outbox, Packed, Ring, Signature, Steps};

/// So many bytes of steps wait for room on the leader's link.
pub const LARGE_NEWS: usize = 16 << 10;
/// A lane is asked only by nodes that have yet to check in, so it keeps few steps.
const KEPT_BY_LANE: usize = 64 << 10;

/// A node's or a lane's copy of the map, and its subscription to the leading monitor.
pub struct MapFeed {
    map: Map,
    /// It ends at that map. Until there is one, it has the last signature that an earlier process had.
    ring: Ring,
    /// Nothing for a lane.
    node: Option<NodeId>,
    subscription: Subscription,
    sources: Sources,
    readers: Readers,
}

impl MapFeed {
    /// Starts with an empty map, and the monitors to ask for one.
    pub fn new(seeds: BTreeMap<MonitorId, SocketAddr>) -> Self {
        let (map, ring, node, sources, readers) = Default::default();
        Self { map, ring, node, subscription: Subscription::new(seeds), sources, readers }
    }

    /// For a further lane of the same process, which so needs no whole map.
    pub fn fork(&self) -> Self {
        let fresh = Self::new(self.subscription.seeds.clone());
        Self { map: self.map.clone(), ring: self.ring.clone(), ..fresh }
    }

    /// More monitors to ask, if those in the map do not answer.
    pub fn add_seeds(&mut self, seeds: &BTreeMap<MonitorId, SocketAddr>) {
        self.subscription.seeds.extend(seeds);
    }

    /// Makes it a node's. That shows the monitors what an earlier process has `seen`, until they have
    /// sent a map.
    pub fn of_node(mut self, node: NodeId, seen: Option<Arc<Signature>>) -> Self {
        self.keep(&Steps::none(seen.unwrap_or_default()));
        Self { node: Some(node), ..self }
    }

    /// The monitors' signature of the latest map.
    pub fn signature(&self) -> &Arc<Signature> {
        self.ring.signature()
    }

    /// The latest map.
    pub fn map(&self) -> &Map {
        &self.map
    }

    /// The best guess at the leader.
    pub fn monitor(&self) -> Peer {
        self.subscription.monitor()
    }

    /// While the leader does not answer, a monitor that can pass a message on to it.
    pub fn relay(&self) -> Option<Peer> {
        self.subscription.relay()
    }

    /// The leader's term, while it answers. When this changes, the leader may know nothing of what
    /// was said before.
    pub fn term(&self) -> Option<u64> {
        self.subscription.term
    }

    /// Where a monitor or a node listens, as far as is known.
    pub fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        match peer {
            Peer::Monitor(id) => self.subscription.address_of(&self.map, id),
            Peer::Node(id) => Some(self.map.nodes.get(&id)?.address),
            Peer::Gateway(_) => None,
        }
    }

    /// `holder` has named `epoch`, and will be asked for it.
    pub fn want(&mut self, now: Time, epoch: Epoch, holder: Peer) {
        if epoch <= self.map.epoch {
            return;
        }
        self.subscription.want(now, &self.map, epoch, holder);
        // The groups come only in a whole map.
        if !matches!(holder, Peer::Monitor(_)) && !self.map.groups.is_empty() {
            self.sources.add(holder, epoch);
        }
    }

    /// `peer` may lack the epoch `needed`, so it is sent the latest steps, once. It asks for any others.
    pub fn tell(&mut self, peer: Peer, needed: Epoch, out: &mut Outbox) {
        self.readers.tell(&self.ring, peer, needed, out);
    }

    /// Takes a message about the map, and says what it changed.
    pub fn handle(
        &mut self,
        now: Time,
        from: Peer,
        message: MapMessage,
        out: &mut Outbox,
    ) -> Option<MapNews> {
        self.subscription.handle_heard(from);
        let news = match (from, message) {
            (_, MapMessage::Steps(steps)) => self.take_steps(now, from, steps)?,
            (Peer::Monitor(_), MapMessage::Whole(packed)) => self.take_whole(&packed)?,
            (_, message) => {
                self.converse(now, from, &message, out);
                return None;
            }
        };
        self.sources.handle_news(from, self.map.epoch);
        self.readers.handle_news(now, &self.ring, &self.map, out);
        Some(news)
    }

    /// Notes that the link to a peer has broken, so that another is asked.
    pub fn handle_disconnect(&mut self, peer: Peer) {
        match peer {
            Peer::Monitor(id) => self.subscription.handle_disconnect(&self.map, id),
            _ => self.readers.handle_disconnect(peer),
        }
    }

    /// Sends whatever questions are due.
    pub fn advance(&mut self, now: Time, out: &mut Outbox) {
        out.extend(self.sources.poll(now).map(|peer| (peer, self.question())));
        if self.subscription.take_turn(now, &self.map) {
            self.poll(now, out);
        }
    }

    /// Something else is going to the leader now, so checking in early costs no packet.
    pub fn ride_along(&mut self, now: Time, out: &mut Outbox) {
        if self.subscription.may_ride_along(now) {
            self.poll(now, out);
        }
    }

    /// The leader is being asked to act, so if it is out of reach, that must be found out soon.
    pub fn check_leader(&mut self, now: Time, out: &mut Outbox) {
        if self.subscription.is_check_due(now) {
            self.poll(now, out);
        }
    }

    /// When [`Self::advance`] next has something to do.
    pub fn poll_timeout(&self) -> Time {
        self.subscription.poll_timeout(&self.map).min(self.sources.poll_timeout())
    }

    fn converse(&mut self, now: Time, from: Peer, message: &MapMessage, out: &mut Outbox) {
        match (from, message) {
            (_, &MapMessage::Behind { have }) => {
                self.readers.answer(now, &self.ring, (from, have, None), out);
            }
            (_, &MapMessage::Watch { have, group }) => {
                self.readers.answer(now, &self.ring, (from, have, Some(group)), out);
            }
            (Peer::Monitor(id), &MapMessage::Leading { term, epoch }) => {
                self.subscription.handle_leading(&self.map, id, (term, epoch), out);
            }
            (Peer::Monitor(id), &MapMessage::Redirect { leader }) => {
                self.subscription.handle_redirect(now, &self.map, id, leader);
            }
            (Peer::Monitor(_), &MapMessage::Referral { follower, reach }) => {
                out.push_back((follower.into(), Message::Map(MapMessage::Referred { reach })));
            }
            _ => {}
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) {
        out.extend(self.informant(now).map(|node| (node.into(), self.question())));
        self.subscription.poll(now, &self.map, self.ring.signature(), out);
    }

    fn question(&self) -> Message {
        Message::Map(MapMessage::Behind { have: self.map.epoch })
    }

    /// A node to ask in the leader's place, and not always the same. A lane asks though it knows of no
    /// later map, since nobody would tell it of a node that has restarted and waits for its proofs.
    fn informant(&self, now: Time) -> Option<NodeId> {
        let is_curious = self.node.is_none() || self.subscription.is_behind(&self.map);
        if !is_curious || !self.subscription.is_cut_off(now) {
            return None;
        }
        let live = self.map.nodes.iter().filter(|(_, info)| info.state.is_alive());
        let others = live.map(|(node, _)| *node).filter(|node| Some(*node) != self.node);
        others.min_by_key(|node| mix(now.0 ^ u64::from(node.0)))
    }

    fn take_whole(&mut self, packed: &Packed) -> Option<MapNews> {
        let (map, latest) = packed.open().filter(|(map, _)| map.epoch > self.map.epoch)?;
        (self.map, self.ring) = (map, Ring::default());
        self.keep(&latest);
        self.subscription.check_in_now();
        Some(MapNews::Everything)
    }

    fn take_steps(&mut self, now: Time, from: Peer, steps: Steps) -> Option<MapNews> {
        let epoch = Some(steps.epoch()).filter(|epoch| *epoch > self.map.epoch)?;
        let Some(steps) = steps.skip_to(self.map.epoch) else {
            self.want(now, epoch, from);
            return None;
        };
        if !matches!(from, Peer::Monitor(_)) {
            self.vet(now, from, &steps)?;
            // The leader may be about to send the same.
            if steps.bytes.len() >= LARGE_NEWS {
                self.subscription.check_in_now();
            }
        } else if self.node.is_some() && !steps.follow(self.ring.signature()) {
            return None;
        }
        self.apply(&steps)
    }

    fn vet(&mut self, now: Time, from: Peer, steps: &Steps) -> Option<()> {
        let ration = &mut self.readers.ration;
        if !ration.allows(now, from) {
            return None;
        }
        if !steps.are_genuine(&self.map, self.ring.signature()) {
            ration.charge_forgery(now, from);
            return None;
        }
        Some(())
    }

    fn apply(&mut self, steps: &Steps) -> Option<MapNews> {
        let (deltas, groups) = (steps.decode()?, self.map.groups.len());
        self.map.apply_all(&deltas).ok()?;
        self.keep(steps);
        let merge = |mut all: Delta, mut next: Delta| {
            all.changes.append(&mut next.changes);
            Delta { epoch: next.epoch, ..all }
        };
        let delta = deltas.into_iter().reduce(merge)?;
        if delta.changes.iter().any(|change| matches!(change, Change::Monitor(..))) {
            self.subscription.stand_by_soon();
        }
        Some(if self.map.groups.len() == groups {
            MapNews::Delta(delta)
        } else {
            MapNews::Everything
        })
    }

    fn keep(&mut self, steps: &Steps) {
        self.ring.push(steps, self.node.map_or(KEPT_BY_LANE, |_| Ring::capacity_for(&self.map)));
    }
}
