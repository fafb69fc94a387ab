//! Nodes that share a process: one turn waits for another's, and they start, pause and die together.

use ballast_map::{NodeId, Peer};

use super::Cluster;

impl Cluster {
    /// From now on these nodes are one process. Each still counts only its own processor time.
    pub fn form_crew(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            let mates = nodes.iter().filter(|it| *it != node);
            self.process(*node).mates = mates.map(|it| Peer::Node(*it)).collect();
        }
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
