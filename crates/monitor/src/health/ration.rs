//! Many verdicts at once accuse the leader, or something else that all share, and not the nodes.
//!
//! Each verdict also makes work for the leader and the fleet, which may lead to the next. A node that
//! has to wait for its verdict goes on lagging, so tenants do not wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::Time;

const PERIOD: Duration = Duration::from_secs(60);
/// In a period so many hosts may have nodes sidelined, or one for each so many nodes if that is more.
const MOST_HOSTS: (usize, usize) = (8, 150);

/// When each host first had a verdict in this period. Its nodes may share one fault, and count as one.
#[derive(Default)]
pub struct Ration(BTreeMap<String, Time>);

impl Ration {
    /// Whether a node of `host` may be sidelined now, in a fleet of so many `nodes`.
    pub fn take(&mut self, now: Time, host: &str, nodes: usize) -> bool {
        self.0.retain(|_, since| now - *since < PERIOD);
        if !self.0.contains_key(host) && self.0.len() < MOST_HOSTS.0.max(nodes / MOST_HOSTS.1) {
            self.0.insert(host.to_owned(), now);
        }
        self.0.contains_key(host)
    }
}
