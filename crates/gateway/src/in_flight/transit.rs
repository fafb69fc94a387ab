//! How long requests and answers spend on the way to and from each node.
//!
//! A node cannot see the queues in its sockets, on its links or in this lane. So the lane takes what
//! the node accounts for off each round trip, and tells it the rest with the next request.

use std::time::Duration;

use ballast_map::NodeId;
use rustc_hash::FxHashMap;

/// How many round trips the average is over.
const SMOOTHING: u32 = 4;
/// One hiccup counts for no more than twice the average, and this.
const MAX_JUMP: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Transits(FxHashMap<NodeId, Duration>);

impl Transits {
    pub fn record(&mut self, node: NodeId, transit: Duration) {
        let average = self.0.entry(node).or_insert(transit);
        *average = (*average * (SMOOTHING - 1) + transit.min(*average * 2 + MAX_JUMP)) / SMOOTHING;
    }

    /// In microseconds. Zero until the node has answered.
    pub fn to(&self, node: NodeId) -> u32 {
        self.0.get(&node).map_or(0, |it| it.as_micros().try_into().unwrap_or(u32::MAX))
    }
}
