//! Large news of the map, which goes no faster than leaves room for Raft on the leader's link.
//!
//! A cold start sends the whole map to every process, which is gigabytes. They go at a fixed rate by
//! the real clock, so a leader with long turns sends more in each.
//!
//! The link may be slower than that, and a round of the quorum tells: it leaves behind the bytes, so
//! once it is back they are out of Raft's way. No receiver is waited for, since a slow one says nothing
//! about the link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, Peer, Time};

use super::World;
use crate::consensus::TICK;
use crate::front::Notice;
use crate::front::publish::{BUDGET, Pack};

/// A fifth of a link of 10 Gbit/s.
const BYTES_IN_MILLISECOND: u64 = 250_000;
/// One batch makes up for no more time than this. A link of 1 Gbit/s takes 200 ms over it, which is half
/// of the longest silence that followers put up with.
const MAX_GAP: Duration = Duration::from_millis(100);
/// So many may be ahead of a heartbeat. A round takes two turns, however quick the link is.
const UNCONFIRMED_BATCHES: u64 = 2;
/// After a rest only so many bytes may, and that doubles with each round. On a slow link the followers
/// then see heartbeats come ever later, and grow patient in time.
const FIRST_WINDOW: u64 = 1 << 20;
/// For how long the same bytes are sent to all who need them.
const PACKED_FOR: Duration = Duration::from_secs(1);

/// Those who wait for large news, and how much more may go.
pub struct Transfers {
    nodes: VecDeque<Peer>,
    gateways: VecDeque<Peer>,
    /// How far each has been sent the map.
    queued: BTreeMap<Peer, Epoch>,
    /// These five count bytes from the start of the term.
    sent: u64,
    limit: u64,
    confirmed: u64,
    confirmed_at_tick: u64,
    /// When a whole tick last passed with nothing under way.
    rested: u64,
    /// What the last tick allowed, and when that was.
    batch: u64,
    last_tick: Option<Time>,
    /// With the time at which it came.
    pack: Option<(Time, Pack)>,
    /// Those who have had their turn, and wait for the planner to encode a whole map.
    unpacked: Vec<Peer>,
}

fn batch_for(gap: Duration) -> u64 {
    BYTES_IN_MILLISECOND * gap.clamp(TICK, MAX_GAP).as_millis().clamped::<u64>()
}

impl Default for Transfers {
    fn default() -> Self {
        let (nodes, gateways, queued, pack, unpacked) = Default::default();
        let (batch, last_tick) = (batch_for(TICK), None);
        Self {
            nodes,
            gateways,
            queued,
            sent: 0,
            limit: batch,
            confirmed: 0,
            confirmed_at_tick: 0,
            rested: 0,
            batch,
            last_tick,
            pack,
            unpacked,
        }
    }
}

impl Transfers {
    /// Returns how much has been sent, if some of it has yet to be [confirmed](Self::confirm).
    pub fn tick(&mut self, now: Time) -> Option<u64> {
        self.pack.take_if(|(came, _)| now - *came >= PACKED_FOR);
        if std::mem::replace(&mut self.confirmed_at_tick, self.confirmed) == self.sent {
            self.rested = self.sent;
        }
        self.batch = batch_for(now - self.last_tick.replace(now).unwrap_or(now));
        self.limit = self.limit.min(self.sent) + self.batch;
        (self.confirmed < self.sent).then_some(self.sent)
    }

    /// The quorum has answered a round that began when so much had been `sent`.
    pub fn confirm(&mut self, sent: u64) {
        self.confirmed = self.confirmed.max(sent).min(self.sent);
    }

    pub fn has_room(&self) -> bool {
        let window = FIRST_WINDOW + (self.confirmed - self.rested);
        self.sent < self.limit.min(self.confirmed + window.min(UNCONFIRMED_BATCHES * self.batch))
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    pub fn enqueue(&mut self, peer: Peer, sent: Epoch) {
        if self.queued.insert(peer, sent).is_none() {
            self.line_of(peer).push_back(peer);
        }
    }

    pub fn has_work(&self) -> bool {
        self.has_room() && self.is_wanted()
    }

    fn is_wanted(&self) -> bool {
        !self.nodes.is_empty() || !self.gateways.is_empty()
    }

    pub fn wants_pack(&self) -> bool {
        !self.unpacked.is_empty()
    }

    pub fn handle_pack(&mut self, now: Time, pack: Pack) {
        self.pack = Some((now, pack));
        while let Some(peer) = self.unpacked.pop() {
            self.line_of(peer).push_front(peer);
        }
    }

    /// A gateway that waits holds up its own tenants, and a node those of every gateway.
    pub fn serve(&mut self, world: &mut World) {
        // An earlier map will do for as long as the steps since are kept.
        self.pack.take_if(|(_, pack)| world.history.size_after(pack.epoch).is_none());
        while self.has_room()
            && let Some(peer) = self.nodes.pop_front().or_else(|| self.gateways.pop_front())
        {
            let (size, whole) = match (world.history.size_after(self.queued[&peer]), &self.pack) {
                (Some(size), _) => (size.min(BUDGET), None),
                (None, Some((_, pack))) => (pack.bytes.size(), Some(pack.clone())),
                (None, None) => {
                    self.unpacked.push(peer);
                    continue;
                }
            };
            self.queued.remove(&peer);
            self.note_sent(size);
            world.fronts.tell(peer, Notice::Room(peer, whole));
        }
    }

    fn line_of(&mut self, peer: Peer) -> &mut VecDeque<Peer> {
        if let Peer::Node(_) = peer { &mut self.nodes } else { &mut self.gateways }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAP: usize = 1_000_000;

    /// How many maps go in so many `seconds` of such turns. A round that begins in one is answered in the next.
    fn maps_in(seconds: u64, turn_ms: u64, is_answered: bool) -> usize {
        let (mut transfers, mut round, mut maps) = (Transfers::default(), None, 0);
        transfers.tick(Time(0));
        for turn in 1..=1000 * seconds / turn_ms {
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
        let in_the_next = |turn_ms| maps_in(2, turn_ms, true) - maps_in(1, turn_ms, true);
        assert_eq!([25, 100].map(in_the_next), [250, 250]);
    }

    #[test]
    fn maps_stop_while_the_quorum_does_not_answer() {
        assert_eq!(maps_in(1, 25, false), 2);
    }
}
