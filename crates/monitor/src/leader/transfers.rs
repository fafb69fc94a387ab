//! Large news of the map, which goes no faster than leaves room for Raft on the leader's link.
//!
//! A cold start sends the whole map to every process, which is gigabytes. So many bytes may go in each
//! tick. The link may be slower than that, and a round of the quorum tells: it leaves behind the bytes,
//! so once it is back they are out of Raft's way. No receiver is waited for, since a slow one says
//! nothing about the link.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{Delta, Epoch, Map, Peer, Time};
use ballast_wire::{MapMessage, Packed};

use super::World;

/// 250 MB a second, which is a fifth of a link of 10 Gbit/s.
const BYTES_IN_TICK: u64 = 6_250_000;
/// The most that may be ahead of a heartbeat. A link of 1 Gbit/s takes 130 ms over it.
const MAX_UNCONFIRMED: u64 = 16_000_000;
/// For how long the same bytes are sent to all who need them.
const PACKED_FOR: Duration = Duration::from_secs(1);

/// Those who wait for large news, and how much more may go.
pub struct Transfers {
    nodes: VecDeque<Peer>,
    gateways: VecDeque<Peer>,
    queued: BTreeSet<Peer>,
    /// These three count bytes from the start of the term.
    sent: u64,
    limit: u64,
    confirmed: u64,
    packs: Vec<Pack>,
}

/// News that has been encoded.
pub struct Pack {
    /// The epoch that it leads to.
    pub epoch: Epoch,
    pub bytes: Packed,
    is_whole: bool,
    made: Time,
}

pub fn size_of_whole(map: &Map) -> usize {
    map.groups.len() + map.nodes.len()
}

impl Default for Transfers {
    fn default() -> Self {
        let (nodes, gateways, queued, packs) = Default::default();
        Self { nodes, gateways, queued, sent: 0, limit: BYTES_IN_TICK, confirmed: 0, packs }
    }
}

impl Transfers {
    /// Returns how much has been sent, if some of it has yet to be [confirmed](Self::confirm).
    pub fn tick(&mut self, now: Time) -> Option<u64> {
        self.packs.retain(|pack| now - pack.made < PACKED_FOR);
        self.limit = self.limit.min(self.sent) + BYTES_IN_TICK;
        (self.confirmed < self.sent).then_some(self.sent)
    }

    /// The quorum has answered a round that began when so much had been `sent`.
    pub fn confirm(&mut self, sent: u64) {
        self.confirmed = self.confirmed.max(sent).min(self.sent);
    }

    pub fn has_room(&self) -> bool {
        self.sent < self.limit.min(self.confirmed + MAX_UNCONFIRMED)
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    pub fn enqueue(&mut self, peer: Peer) {
        if self.queued.insert(peer) {
            let is_node = matches!(peer, Peer::Node(_));
            if is_node { &mut self.nodes } else { &mut self.gateways }.push_back(peer);
        }
    }

    /// A gateway that waits holds up its own tenants, and a node those of every gateway.
    pub fn first(&self) -> Option<Peer> {
        self.nodes.front().or(self.gateways.front()).copied()
    }

    pub fn end_turn(&mut self) {
        if let Some(peer) = self.nodes.pop_front().or_else(|| self.gateways.pop_front()) {
            self.queued.remove(&peer);
        }
    }

    /// An earlier map will do for as long as the deltas since are kept.
    pub fn pack_whole(&mut self, world: &World) -> &Pack {
        let map = &world.state.map;
        let will_do = |it: &&Pack| it.is_whole && world.history.after(it.epoch).is_some();
        let epoch = self.packs.iter().rfind(will_do).map_or(map.epoch, |it| it.epoch);
        let news = MapMessage::Whole(map.clone(), world.history.signature(map.epoch));
        self.pack(world, epoch, news)
    }

    pub fn pack_delta(&mut self, world: &World, delta: &Arc<Delta>) -> &Pack {
        let news = MapMessage::Delta(delta.clone(), world.history.signature(delta.epoch));
        self.pack(world, delta.epoch, news)
    }

    fn pack(&mut self, world: &World, epoch: Epoch, news: MapMessage) -> &Pack {
        let is_whole = matches!(news, MapMessage::Whole(..));
        let found = self.packs.iter().position(|it| (it.epoch, it.is_whole) == (epoch, is_whole));
        let at = found.unwrap_or_else(|| {
            let bytes = Packed::of(world.state.map.settings.format, news);
            self.packs.push(Pack { epoch, bytes, is_whole, made: world.now });
            self.packs.len() - 1
        });
        &self.packs[at]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAP: usize = 1_000_000;

    /// Sends as many maps as may go in one more tick.
    fn maps_in_tick(transfers: &mut Transfers) -> usize {
        transfers.tick(Time(0));
        std::iter::from_fn(|| transfers.has_room().then(|| transfers.note_sent(MAP))).count()
    }

    #[test]
    fn maps_go_at_the_rate_while_the_quorum_answers_and_stop_when_it_does_not() {
        let mut transfers = Transfers::default();
        let in_a_second = (0..40).map(|_| {
            transfers.confirm(transfers.sent);
            maps_in_tick(&mut transfers)
        });
        assert_eq!(in_a_second.sum::<usize>(), 250);
        transfers.confirm(transfers.sent);
        assert_eq!((0..40).map(|_| maps_in_tick(&mut transfers)).sum::<usize>(), 16);
    }
}
