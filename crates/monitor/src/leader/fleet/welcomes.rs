//! A welcome names every open volume, so those of a large fleet wait for room on the link.
//!
//! After a power cut they would weigh nearly as much as the maps. So while many wait, each lane is named with one run
//! that spans all its volumes. A node then waits for that lane before it lets more volumes be read, which
//! is safe, and costs little if every lane starts too. One that does not holds up nearly all reads for the
//! node's ten seconds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{GatewayId, Incarnation, NodeId, Time, VolumeSet};
use postcard::experimental::serialized_size;

use crate::state::State;

/// One of so many bytes waits its turn as a whole map does, and is not repeated while it may still be on its way.
const LARGE: usize = 16_000;
const ON_ITS_WAY: Duration = Duration::from_secs(1);
/// Those of one rack come to less.
const MAX_OWED_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
pub struct Writers {
    pub list: Arc<[(GatewayId, VolumeSet)]>,
    pub bytes: usize,
}

impl Writers {
    fn new(list: Arc<[(GatewayId, VolumeSet)]>) -> Self {
        Self { bytes: serialized_size(&list).expect("messages serialize"), list }
    }

    fn coarse(&self) -> Self {
        let span = |(lane, volumes): &(GatewayId, VolumeSet)| {
            let mut span = VolumeSet::default();
            span.extend(volumes.runs().reduce(|first, last| *first.start()..=*last.end()));
            (*lane, span)
        };
        Self::new(self.list.iter().map(span).collect())
    }
}

#[derive(Default)]
pub struct Welcomes {
    /// In turn, so that no repeat goes before another node's first. With the nonce of each one's boot.
    queue: VecDeque<NodeId>,
    owed: BTreeMap<NodeId, u64>,
    /// When each was last sent a large one.
    sent: BTreeMap<NodeId, Time>,
    /// Until the queue is next empty.
    is_crowded: bool,
    /// They take a look at every open volume, so they are found once for all who had booted by then.
    found_after: Incarnation,
    exact: Writers,
    coarse: Writers,
}

impl Welcomes {
    /// Those that `node` is to wait for.
    pub fn writers(&mut self, state: &State, node: NodeId) -> &Writers {
        if state.incarnation_of(node) > Some(self.found_after) {
            (self.found_after, self.exact) =
                (state.last_incarnation(), Writers::new(state.writers()));
            self.coarse = self.exact.coarse();
        }
        if self.is_crowded { &self.coarse } else { &self.exact }
    }

    pub fn is_large(&mut self, state: &State, node: NodeId) -> bool {
        self.writers(state, node);
        self.exact.bytes >= LARGE
    }

    pub fn is_on_its_way(&self, now: Time, node: NodeId) -> bool {
        self.sent.get(&node).is_some_and(|at| now - *at < ON_ITS_WAY)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn owe(&mut self, node: NodeId, nonce: u64) {
        self.queue.extend(self.owed.insert(node, nonce).is_none().then_some(node));
        self.is_crowded |= self.queue.len() * self.exact.bytes > MAX_OWED_BYTES;
    }

    /// The next that is to be sent now.
    pub fn take(&mut self, now: Time) -> Option<(NodeId, u64)> {
        self.is_crowded &= !self.queue.is_empty();
        let node = self.queue.pop_front()?;
        self.sent.insert(node, now);
        self.owed.remove_entry(&node)
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::VolumeId;

    use super::*;

    /// 1,000 lanes have 60 volumes each, which were made for them in turn.
    fn of_a_fleet() -> Welcomes {
        let lane = |number| {
            let volumes = (0..60).map(|turn| VolumeId(u64::from(turn * 1000 + number)));
            (GatewayId { number, lane: 0 }, volumes.collect())
        };
        let exact = Writers::new((0..1000).map(lane).collect());
        Welcomes { coarse: exact.coarse(), exact, ..Welcomes::default() }
    }

    fn bytes_for(nodes: u32, welcomes: &mut Welcomes) -> Vec<usize> {
        (0..nodes).for_each(|node| welcomes.owe(NodeId(node), 1));
        let next = || {
            let (node, _) = welcomes.take(Time(0))?;
            Some(welcomes.writers(&State::default(), node).bytes)
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_whole_fleet_gets_short_welcomes_that_leave_no_volume_out_and_a_rack_exact_ones() {
        let mut welcomes = of_a_fleet();
        assert!(bytes_for(1500, &mut welcomes).iter().sum::<usize>() < 15 << 20);
        assert_eq!(bytes_for(80, &mut welcomes), [welcomes.exact.bytes; 80]);
        for (exact, coarse) in welcomes.exact.list.iter().zip(&*welcomes.coarse.list) {
            assert!(exact.0 == coarse.0 && exact.1.runs().all(|run| coarse.1.covers(&run)));
        }
    }

    #[test]
    fn a_node_that_asks_again_waits_behind_those_that_have_had_none() {
        let mut welcomes = of_a_fleet();
        (0..3).for_each(|node| welcomes.owe(NodeId(node), 1));
        let next = |_| {
            let (node, nonce) = welcomes.take(Time(0)).unwrap();
            welcomes.owe(node, nonce);
            node.0
        };
        assert_eq!([(); 4].map(next), [0, 1, 2, 0]);
    }
}
