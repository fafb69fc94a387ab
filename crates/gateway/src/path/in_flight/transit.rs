//! How long requests and answers spend on the way to and from each node.
//!
//! A node cannot see the queues in its sockets, on its links or in this lane. So the lane takes what
//! the node accounts for off each round trip, and tells it the rest with the next request.
//!
//! It also tells how much of that the quickest nodes are spared. Only that part can be the node's queue: the
//! rest is distance, or a queue at this end, and holding other gateways back would not shorten it.

use std::time::Duration;

use ballast_map::NodeId;
use rustc_hash::FxHashMap;

/// How many round trips the average is over.
const SMOOTHING: u32 = 4;
/// One hiccup counts for no more than twice the average, and this.
const MAX_JUMP: Duration = Duration::from_micros(200);

/// The quickest is taken over between one and two times so many round trips.
const BATCH: u32 = 32;

#[derive(Default)]
pub struct Transits {
    averages: FxHashMap<NodeId, Duration>,
    /// To any node, in this batch and in the last.
    quickest: [Duration; 2],
    in_batch: u32,
}

impl Transits {
    pub fn record(&mut self, node: NodeId, transit: Duration) {
        if self.in_batch == 0 {
            self.quickest = [transit, self.quickest[0]];
        }
        self.in_batch = (self.in_batch + 1) % BATCH;
        self.quickest[0] = self.quickest[0].min(transit);
        let average = self.averages.entry(node).or_insert(transit);
        *average = (*average * (SMOOTHING - 1) + transit.min(*average * 2 + MAX_JUMP)) / SMOOTHING;
    }

    /// The whole, and the node's own part of it. Zero until the node has answered.
    pub fn to(&self, node: NodeId) -> (Duration, Duration) {
        let whole = self.averages.get(&node).copied().unwrap_or_default();
        (whole, whole.saturating_sub(self.quickest[0].min(self.quickest[1])))
    }
}
