//! A limit on how fast a daemon reads from each node and each gateway, over all its lanes.
//!
//! A link whose sender has had its ration is not read, so TCP holds the sender back, and a flood
//! costs the reader nothing more. Links take turns in the order in which they were held.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{GatewayId, Peer, Time};
use rustc_hash::FxHashMap;

use super::Key;

/// How far ahead of its rate a sender may be.
const SLACK: Duration = Duration::from_millis(100);

pub struct Ration {
    bytes_per_second: u64,
    /// When each sender will have earned all that has been read from it.
    earned_at: FxHashMap<Peer, Time>,
    held: VecDeque<Key>,
    /// The earliest time at which a held link may be read.
    due: Time,
}

/// Who pays for what `peer` sends. Monitors are not rationed.
fn sender(peer: Peer) -> Option<Peer> {
    match peer {
        Peer::Monitor(_) => None,
        Peer::Node(_) => Some(peer),
        Peer::Gateway(id) => Some(Peer::Gateway(GatewayId { lane: 0, ..id })),
    }
}

impl Ration {
    pub fn new(bytes_per_second: u64) -> Self {
        let (earned_at, held) = Default::default();
        Self { bytes_per_second, earned_at, held, due: Time::NEVER }
    }

    /// Keeps the link for later, and says so, if `peer` has had its ration.
    pub fn hold(&mut self, now: Time, peer: Peer, key: Key) -> bool {
        let earned_at = sender(peer).and_then(|sender| self.earned_at.get(&sender));
        let wait = earned_at.map_or(Duration::ZERO, |&at| (at - now).saturating_sub(SLACK));
        if !wait.is_zero() {
            self.held.push_back(key);
            self.due = self.due.min(now + wait);
        }
        !wait.is_zero()
    }

    pub fn charge(&mut self, now: Time, peer: Peer, bytes: usize) {
        let Some(sender) = sender(peer) else { return };
        let earned_at = self.earned_at.entry(sender).or_default();
        let nanos = bytes as u64 * 1_000_000_000 / self.bytes_per_second;
        *earned_at = now.max(*earned_at) + Duration::from_nanos(nanos);
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// Puts the held links at the front of `unread`, once it is time to try them again.
    pub fn release(&mut self, now: Time, unread: &mut VecDeque<Key>) {
        if now >= self.due {
            self.due = Time::NEVER;
            self.held.drain(..).rev().for_each(|key| unread.push_front(key));
        }
    }

    pub fn forget(&mut self, key: Key) {
        self.held.retain(|&held| held != key);
    }
}

#[cfg(test)]
mod tests {
    use ballast_cast::Cast;

    use ballast_map::{MonitorId, NodeId};

    use super::*;

    #[test]
    fn the_lanes_of_a_gateway_take_turns_at_one_ration_and_nobody_else_waits() {
        let lane = |key: Key| Peer::Gateway(GatewayId { number: 1, lane: key.exact::<u8>() });
        let (mut ration, mut unread) = (Ration::new(1000), VecDeque::from_iter(0..4));
        let (mut now, mut reads) = (Time(0), [0; 4]);
        while now - Time(0) < Duration::from_secs(20) {
            ration.release(now, &mut unread);
            for key in std::mem::take(&mut unread) {
                if !ration.hold(now, lane(key), key) {
                    ration.charge(now, lane(key), 500);
                    reads[key] += 1;
                    unread.push_back(key);
                }
            }
            ration.charge(now, MonitorId(1).into(), 1 << 20);
            assert!(!ration.hold(now, MonitorId(1).into(), 8));
            assert!(!ration.hold(now, NodeId(1).into(), 9));
            now = now + Duration::from_millis(25);
        }
        assert!(reads.iter().all(|count| (10..=11).contains(count)), "{reads:?}");
    }
}
