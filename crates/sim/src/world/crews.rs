//! Nodes that share a process: one turn waits for another's, and they start, pause and die together.

use ballast_map::{GatewayId, NodeId, Peer};

use super::Cluster;
use super::clock::Clock;

impl Cluster {
    /// From now on these nodes are one process. Each still counts only its own processor time.
    pub fn form_crew(&mut self, nodes: &[NodeId]) {
        self.share_process(&Vec::from_iter(nodes.iter().map(|it| Peer::Node(*it))));
    }

    pub(super) fn share_process(&mut self, peers: &[Peer]) {
        for peer in peers {
            self.process(*peer).mates = peers.iter().copied().filter(|it| it != peer).collect();
        }
    }

    /// Whether the gateway has a second lane in the same process.
    pub(super) fn is_threaded(&self, lane: GatewayId) -> bool {
        !self.processes[lane.into()].mates.is_empty()
    }

    /// A volume takes its times along as it changes lanes, so those of one process must have one clock.
    pub(super) fn clock_of_other_lane(&self, peer: Peer) -> Option<Clock> {
        let mate =
            self.processes[peer].mates.first().filter(|_| matches!(peer, Peer::Gateway(_)))?;
        self.is_up(*mate).then(|| self.processes[*mate].clock)
    }

    /// The peer, and whichever others share its process.
    pub(super) fn crew_of(&self, peer: impl Into<Peer>) -> Vec<Peer> {
        let peer = peer.into();
        [peer].into_iter().chain(self.processes[peer].mates.iter().copied()).collect()
    }

    /// The thread is as busy for the peer's mates as it has just become for the peer.
    pub(super) fn occupy_mates(&mut self, peer: Peer) {
        for place in 0..self.processes[peer].mates.len() {
            let (mate, until) =
                (self.processes[peer].mates[place], self.processes[peer].busy_until);
            self.processes[mate].busy_until = until;
        }
    }
}
