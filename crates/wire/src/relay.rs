//! Proofs that go to a node by way of the leader or of another node, since their lane cannot reach it.
//!
//! Nobody is trusted for this. A proof counts only if a primary made it, and a relay ends no wait.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GatewayId, Map, NodeId, Peer, Time};
use serde::{Deserialize, Serialize};

use crate::client::Reminder;
use crate::old_disks::Proof;
use crate::{Message, Outbox};

/// A carrier earns one second's worth of these prices each second, and can save this much.
const MAX_SAVINGS: Duration = Duration::from_secs(2);
const PER_RELAY: Duration = Duration::from_micros(400);
const PER_PROOF: Duration = Duration::from_micros(2);
/// It takes this many credentials to use it all.
const SHARES: u32 = 5;

/// The proofs of a [`Reminder`] that has gone unanswered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relay {
    /// The node that they are for.
    pub to: NodeId,
    /// No more than a reminder may have.
    pub proofs: Vec<Proof>,
}

/// Passes relays on, within a ration for each credential and one for all.
#[derive(Default)]
pub struct Carrier {
    /// When what has been spent will have been earned back: in all, and by each gateway's number.
    repaid_at: Time,
    shares: BTreeMap<u32, Time>,
}

impl Carrier {
    /// One that is over the ration gets no answer, which holds its lane back until its next round.
    pub fn carry(&mut self, now: Time, map: &Map, from: GatewayId, relay: Relay, out: &mut Outbox) {
        let count = relay.proofs.len();
        if count > Reminder::MAX_PROOFS || !self.charge(now, from.number, count) {
            return;
        }
        out.push_back((Peer::Gateway(from), Message::Carried(relay.to)));
        if map.is_alive(relay.to) {
            out.push_back((Peer::Node(relay.to), Message::Relay(relay)));
        }
    }

    /// Says whether a message with so many `proofs` is within the ration of the gateway with this number.
    pub fn charge(&mut self, now: Time, gateway: u32, proofs: usize) -> bool {
        let price = PER_RELAY + PER_PROOF * proofs.clamped::<u32>();
        let share = self.shares.entry(gateway).or_default();
        let due = (now.max(self.repaid_at) + price, now.max(*share) + price * SHARES);
        let can_pay = due.0.max(due.1) - now <= MAX_SAVINGS;
        if can_pay {
            (self.repaid_at, *share) = due;
        }
        can_pay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_leaves_room_for_others_and_a_fleet_gets_no_more_than_the_sum() {
        let mut carrier = Carrier::default();
        let mut flood =
            |now, gateway| (0..5000).filter(|_| carrier.charge(now, gateway, 0)).count();
        assert_eq!([0, 0, 1].map(|gateway| flood(Time(0), gateway)), [1000, 0, 1000]);
        assert_eq!((2..1000).map(|gateway| flood(Time(0), gateway)).sum::<usize>(), 3000);
        let later = Time(0) + Duration::from_secs(1);
        assert_eq!((0..1000).map(|gateway| flood(later, gateway)).sum::<usize>(), 2500);
    }
}
