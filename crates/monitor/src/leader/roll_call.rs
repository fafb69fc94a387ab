//! Before a node is declared down, checks that those who will carry on without it are still there.
//!
//! Members that die together are found dead one by one. If the first were dropped in favour of the
//! other two, and their disks then came back old, the only good copy would be one that the group had
//! disowned. So a verdict waits until each of the node's groups has shown a sign of life, or has
//! failed to for so long that all its members go in the same verdict, which drops nobody.

use std::collections::BTreeMap;

use ballast_map::{Map, Members, NodeId};

/// The other two members of each group that would drop one of the `doomed`, if neither `is_heard`.
pub fn absentees<T>(
    map: &Map,
    doomed: &BTreeMap<NodeId, T>,
    is_heard: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let mut absentees = Vec::new();
    for group in &map.groups {
        let rest: Members =
            group.acting.iter().copied().filter(|it| !doomed.contains_key(it)).collect();
        let would_drop = group.acting.is_full() && rest.len() == 2;
        if would_drop && rest.iter().all(|&node| map.is_alive(node) && !is_heard(node)) {
            absentees.extend(rest);
        }
    }
    absentees.sort_unstable();
    absentees.dedup();
    absentees
}
