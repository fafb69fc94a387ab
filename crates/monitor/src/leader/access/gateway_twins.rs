//! Tells a gateway that has restarted from a *twin*: a second process with the credential of one that serves.
//!
//! A boot ends the life before it, and one from a new boot of the machine ends its domains too. So that kind
//! waits until the gateway has fallen silent. Within one boot of a machine a restart must not wait. There
//! a twin shows itself when the process that it has ended comes back, and it waits from then on.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{GatewayId, Peer, Time};

use crate::leader::World;

/// A gateway that has only rebooted is let in before it would be named.
const NAMED_AFTER: Duration = Duration::from_secs(6);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct GatewayTwins {
    /// The nonce of the life that each lane's last boot has ended. Its process would go on with the next.
    ended: BTreeMap<GatewayId, u64>,
    /// The nonce with which each lane's twin asks again.
    known: BTreeMap<GatewayId, u64>,
    /// By the gateway's number: a lane, and when it was first and last kept waiting.
    waiting: BTreeMap<u32, (GatewayId, Time, Time)>,
}

impl GatewayTwins {
    /// The boot with this nonce is about to end the `occupant`'s life.
    pub fn note_boot(&mut self, lane: GatewayId, nonce: u64, occupant: u64) {
        let earlier = self.ended.insert(lane, occupant).filter(|it| *it != occupant);
        if earlier == Some(nonce.wrapping_sub(1)) {
            self.known.insert(lane, occupant.wrapping_add(1));
        }
    }

    pub fn is_known(&self, lane: GatewayId, nonce: u64) -> bool {
        self.known.get(&lane) == Some(&nonce)
    }

    pub fn note_wait(&mut self, now: Time, lane: GatewayId) {
        self.waiting.retain(|_, (_, _, last)| now - *last < FORGOTTEN_AFTER);
        self.waiting.entry(lane.number).or_insert((lane, now, now)).2 = now;
    }

    pub fn warnings(&self, world: &World) -> impl Iterator<Item = String> {
        let lasting = self.waiting.values().filter(|(_, first, last)| {
            *last - *first >= NAMED_AFTER && world.now - *last < FORGOTTEN_AFTER
        });
        lasting.take(8).map(|(lane, ..)| {
            let name = world.state.name_of(Peer::Gateway(*lane));
            format!(
                "a second process has started as {name}, and is kept out while {name} is serving. \
                 Stop it, or give it a credential of its own"
            )
        })
    }
}
