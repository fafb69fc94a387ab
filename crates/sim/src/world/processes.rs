//! The cluster's processes, by their names. Every event looks several up, so they are kept in arrays.

use std::ops::{Index, IndexMut};

use ballast_map::Peer;

use super::process::Process;

/// The monitors, the nodes, the gateways and their second lanes, each in the order of their numbers.
#[derive(Default)]
pub(super) struct Processes([Vec<(Peer, Process)>; 4]);

impl Processes {
    /// Each role's processes must come in order.
    pub fn add(&mut self, peer: Peer, process: Process) {
        let (role, index) = place_of(peer);
        assert_eq!(index, self.0[role].len(), "processes are numbered without gaps");
        self.0[role].push((peer, process));
    }

    pub fn get(&self, peer: Peer) -> Option<&Process> {
        let (role, index) = place_of(peer);
        self.0[role].get(index).map(|(_, process)| process)
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.0.iter().flatten().map(|(peer, _)| *peer)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Process> {
        self.0.iter_mut().flatten().map(|(_, process)| process)
    }
}

impl Index<Peer> for Processes {
    type Output = Process;

    fn index(&self, peer: Peer) -> &Process {
        self.get(peer).expect("the process is part of the cluster")
    }
}

impl IndexMut<Peer> for Processes {
    fn index_mut(&mut self, peer: Peer) -> &mut Process {
        let (role, index) = place_of(peer);
        &mut self.0[role].get_mut(index).expect("the process is part of the cluster").1
    }
}

/// Monitors are numbered from one, and a simulated gateway has at most two lanes.
fn place_of(peer: Peer) -> (usize, usize) {
    let (role, number) = match peer {
        Peer::Monitor(id) => (0, id.0.wrapping_sub(1)),
        Peer::Node(id) => (1, id.0.into()),
        Peer::Gateway(id) if id.lane < 2 => (2 + usize::from(id.lane), id.number.into()),
        Peer::Gateway(_) => (2, u64::MAX),
    };
    (role, usize::try_from(number).unwrap_or(usize::MAX))
}
