//! Large news of the map, which goes no faster than leaves room for Raft on the leader's link.
//!
//! A cold start sends the whole map to every process, which is gigabytes. They go at a fixed rate by
//! the real clock, so a leader with long turns sends more in each.
//!
//! The link may be slower than that, and a round of the quorum tells: it leaves behind the bytes, so
//! once it is back they are out of Raft's way. No receiver is waited for, since a slow one says nothing
//! about the link.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, Peer, Time};
use ballast_wire::{LARGE_NEWS, Packed};

use super::publish::Stock;
use crate::consensus::TICK;

/// A fifth of a link of 10 Gbit/s.
const BYTES_IN_MILLISECOND: u64 = 250_000;
/// One batch makes up for no more time than this. A link of 1 Gbit/s takes 200 ms over it, which is half
/// of the silence that leads to an election.
const MAX_GAP: Duration = Duration::from_millis(100);
/// So many may be ahead of a heartbeat. A round takes two turns, however quick the link is.
const UNCONFIRMED_BATCHES: u64 = 2;
/// One turn in so many goes to a gateway if one waits, or nodes that keep asking would have them all.
const TURNS_IN_A_ROUND: u8 = 4;
/// For how long the same bytes are sent to all who need them.
const PACKED_FOR: Duration = Duration::from_secs(1);

/// Those who wait for large news, and how much more may go.
pub struct Transfers {
    nodes: VecDeque<Peer>,
    gateways: VecDeque<Peer>,
    queued: BTreeSet<Peer>,
    /// How many nodes in a row have been served while a gateway waited.
    overtaken: u8,
    /// These three count bytes from the start of the term.
    sent: u64,
    limit: u64,
    confirmed: u64,
    /// What the last tick allowed, and when that was.
    batch: u64,
    last_tick: Option<Time>,
    pack: Option<Pack>,
}

/// A whole map that has been encoded.
pub struct Pack {
    pub epoch: Epoch,
    pub bytes: Packed,
    made: Time,
}

fn batch_for(gap: Duration) -> u64 {
    BYTES_IN_MILLISECOND * gap.clamp(TICK, MAX_GAP).as_millis().clamped::<u64>()
}

impl Default for Transfers {
    fn default() -> Self {
        let (nodes, gateways, queued, pack) = Default::default();
        let (batch, last_tick) = (batch_for(TICK), None);
        Self {
            nodes,
            gateways,
            queued,
            overtaken: 0,
            sent: 0,
            limit: batch,
            confirmed: 0,
            batch,
            last_tick,
            pack,
        }
    }
}

impl Transfers {
    /// Returns how much has been sent, if some of it has yet to be [confirmed](Self::confirm).
    pub fn tick(&mut self, now: Time) -> Option<u64> {
        self.pack.take_if(|pack| now - pack.made >= PACKED_FOR);
        self.batch = batch_for(now - self.last_tick.replace(now).unwrap_or(now));
        self.limit = self.limit.min(self.sent) + self.batch;
        (self.confirmed < self.sent).then_some(self.sent)
    }

    /// The quorum has answered a round that began when so much had been `sent`.
    pub fn confirm(&mut self, sent: u64) {
        self.confirmed = self.confirmed.max(sent).min(self.sent);
    }

    pub fn has_room(&self) -> bool {
        self.sent < self.limit.min(self.confirmed + UNCONFIRMED_BATCHES * self.batch)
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
        let node = self.nodes.front().filter(|_| self.overtaken + 1 < TURNS_IN_A_ROUND);
        node.or(self.gateways.front()).copied()
    }

    pub fn end_turn(&mut self) {
        let Some(peer) = self.first() else { return };
        self.queued.remove(&peer);
        if let Peer::Node(_) = peer {
            self.nodes.pop_front();
            if !self.gateways.is_empty() {
                self.overtaken += 1;
            }
        } else {
            self.gateways.pop_front();
            self.overtaken = 0;
        }
    }

    /// An earlier map will do for as long as the steps since are kept.
    pub fn pack_whole(&mut self, Stock { now, ring, map, .. }: Stock) -> &Pack {
        self.pack.take_if(|pack| ring.size_after(pack.epoch).is_none());
        self.pack.get_or_insert_with(|| {
            let bytes = Packed::of(map, &ring.latest(Epoch(0), LARGE_NEWS));
            Pack { epoch: map.epoch, bytes, made: now }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAP: usize = 1_000_000;

    /// How many maps go in a second of such turns. A round that begins in one is answered in the next.
    fn maps_in_a_second(turn_ms: u64, is_answered: bool) -> usize {
        let (mut transfers, mut round, mut maps) = (Transfers::default(), None, 0);
        transfers.tick(Time(0));
        for turn in 1..=1000 / turn_ms {
            transfers.confirm(round.filter(|_| is_answered).unwrap_or(0));
            round = transfers.tick(Time(0) + Duration::from_millis(turn * turn_ms));
            while transfers.has_room() {
                transfers.note_sent(MAP);
                maps += 1;
            }
        }
        maps
    }

    #[test]
    fn a_leader_with_long_turns_sends_as_many_maps_in_a_second_as_an_idle_one() {
        assert_eq!([maps_in_a_second(25, true), maps_in_a_second(100, true)], [250, 250]);
    }

    #[test]
    fn nodes_that_keep_asking_leave_gateways_a_quarter_of_the_turns() {
        let mut transfers = Transfers::default();
        (0..3).for_each(|it| transfers.enqueue(ballast_map::NodeId(it).into()));
        (0..100).for_each(|number| {
            transfers.enqueue(ballast_map::GatewayId { number, lane: 0 }.into())
        });
        for _ in 0..400 {
            let peer = transfers.first().unwrap();
            transfers.end_turn();
            if let Peer::Node(_) = peer {
                transfers.enqueue(peer);
            }
        }
        assert_eq!(transfers.gateways.len(), 0);
    }

    #[test]
    fn maps_stop_while_the_quorum_does_not_answer() {
        assert_eq!(maps_in_a_second(25, false), 13);
    }
}
