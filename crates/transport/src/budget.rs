//! What a process holds in memory for its peers.
//!
//! Every queue has a bound, and so has their sum. When the sum runs short, whoever holds the most
//! pays, so a stuck or hostile peer costs the others nothing.

use std::collections::BTreeMap;

use ballast_map::Peer;

/// The most that is held of frames which have arrived in part, from all gateways and nodes together.
pub const MAX_UNFINISHED: usize = 16 << 20;

/// The most that a process such as `me` holds of messages that have yet to reach its peers.
pub fn max_queued(me: Peer) -> usize {
    match me {
        // A leader may owe thousands of peers a map at once.
        Peer::Monitor(_) => 256 << 20,
        Peer::Node(_) => 32 << 20,
        Peer::Gateway(_) => 64 << 20,
    }
}

/// Whether a peer for which `queued` bytes wait may be given another message, when `total` bytes
/// wait for all peers.
///
/// No queue may be longer than the room that is left (Choudhury and Hahne's dynamic threshold). One
/// stuck peer thus takes half of the limit.
pub fn admits(me: Peer, queued: usize, total: usize) -> bool {
    queued < max_queued(me).saturating_sub(total)
}

/// Whether the [`heaviest`] credential must lose its queues. Peers that stick one after another each
/// take half of what is left, and would soon leave a prompt one nothing.
pub fn is_short(me: Peer, total: usize) -> bool {
    total > max_queued(me) / 8 * 7
}

/// The peers of the one credential that holds the most. A gateway's lanes count together.
pub fn heaviest(holdings: impl Iterator<Item = (Peer, usize)>) -> Vec<Peer> {
    let mut by_credential: BTreeMap<Peer, (usize, Vec<Peer>)> = BTreeMap::new();
    for (peer, bytes) in holdings.filter(|(_, bytes)| *bytes > 0) {
        let (sum, peers) = by_credential.entry(peer.credential()).or_default();
        *sum += bytes;
        peers.push(peer);
    }
    by_credential.into_values().max_by_key(|(sum, _)| *sum).unwrap_or_default().1
}

#[cfg(test)]
mod tests {
    use ballast_map::{GatewayId, NodeId};

    use super::*;

    const NODE: Peer = Peer::Node(NodeId(1));

    #[test]
    fn stuck_peers_leave_room_for_a_prompt_one() {
        let mut queues = [0; 9];
        for peer in (0..9).cycle().take(100_000) {
            if admits(NODE, queues[peer], queues.iter().sum()) {
                queues[peer] += 4096;
            }
        }
        let total = queues.iter().sum();
        assert!(total < max_queued(NODE));
        assert!(admits(NODE, 1 << 20, total));
    }

    #[test]
    fn a_gateway_cannot_hide_behind_its_lanes() {
        let lanes = [0, 1, 2].map(|lane| Peer::Gateway(GatewayId { number: 7, lane }));
        let holdings = lanes.into_iter().map(|lane| (lane, 2)).chain([(NODE, 5)]);
        assert_eq!(heaviest(holdings), lanes);
    }
}
