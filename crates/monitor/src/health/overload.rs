//! While tenants take all that the fleet can give, a node may be as late as their queue explains.
//!
//! That queue gathers at whichever node is the busiest for the moment, which then looks stuck. But as a
//! learner it would be sent just as much, and each drop and return has its groups' requests sent again.
//! So it is given a *grace*, which grows with the median node's queue.
//!
//! A node that is really slow cannot hide here. It holds the whole queue, the others fall idle, and
//! the grace fades.

use std::time::Duration;

use super::fade;

/// The busiest node's queue may be so many times the median node's, for each request in that.
const UNEVENNESS: f64 = 4.0;
/// With so many in it, the fleet is flat out whatever its tenants seem to be doing.
const FLAT_OUT: f64 = 8.0;
const MAX_GRACE: Duration = Duration::from_secs(1);
/// With so much grace, a node that lags all the same is most likely the busiest, and not sick.
pub const DEEP: Duration = Duration::from_millis(100);
/// The queue moves from node to node, so the grace lasts while the load does.
const MEMORY: Duration = Duration::from_secs(2);
/// Any stall leaves a queue for a moment, which must not blunt the reflex for the next.
const MEMORY_AFTERWARDS: Duration = Duration::from_millis(200);
/// As an overload begins, each drop shifts work to nodes that then look stuck in turn, before any queue
/// earns a grace. So while such a wave lasts, a probe has this long, by when the queue has shown.
pub const WAVE: Duration = Duration::from_millis(240);

/// Whether it is a wave if `stuck` of so many `nodes` have turned so within [`WAVE`].
pub fn is_wave(stuck: usize, nodes: usize) -> bool {
    stuck >= 2 && stuck * 2 >= nodes
}

/// How the median node stands.
pub struct Queue {
    /// How long its entries wait.
    pub wait: Duration,
    /// How long one takes that does not.
    pub unloaded: Duration,
    /// Its tenants would send more if they were answered sooner.
    pub is_pressed: bool,
}

/// The grace that a queue explains. Nothing if it shows no overload.
pub fn owed(queue: Queue) -> Option<Duration> {
    let length = queue.wait.div_duration_f64(queue.unloaded.max(Duration::from_micros(1)));
    let owed = queue.wait.mul_f64(UNEVENNESS * length.min(FLAT_OUT)).min(MAX_GRACE);
    (queue.is_pressed || length >= FLAT_OUT).then_some(owed)
}

/// What has become of `grace` after `elapsed`.
pub fn grace(grace: Duration, elapsed: Duration, queue: Queue) -> Duration {
    match owed(queue) {
        Some(owed) => fade(grace, elapsed, MEMORY).max(owed),
        None => fade(grace, elapsed, MEMORY_AFTERWARDS),
    }
}
