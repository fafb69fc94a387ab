//! Before a node is declared down, checks that those who will carry on without it are still there.
//!
//! Members that die together are found dead one by one. If the first were dropped in favour of the
//! other two, and their disks then came back old, the only good copy would be one that the group had
//! disowned. So a verdict waits until a witness in each of the node's groups has shown a sign of
//! life, or the silent have been so for so long that they go in the same verdict, which drops nobody.
//!
//! A node that is alive must go quickly, so there it is enough that a witness's link is open.

use std::collections::BTreeMap;

use ballast_map::{Members, NodeId};

use crate::admin::{NodeOrder, Order};
use crate::state::{Command, NodeCommand, State};

/// The live node that `command` takes out of its acting sets, if any.
pub fn dropped_by(state: &State, command: &Command) -> Option<NodeId> {
    use NodeCommand::{Faulty, Leaving, Sideline};
    match command {
        Command::Node(node, _, Leaving | Faulty | Sideline { .. }) => Some(*node),
        Command::Order(_, Order::Node { name, order: NodeOrder::Sideline }) => {
            state.find_node(name).ok()
        }
        _ => None,
    }
}

/// The other members of each group that would drop one of the `doomed` and that have not been
/// heard, unless a witness has. One that is not known to have restarted may be restarting now.
pub fn absentees<T>(
    state: &State,
    doomed: &BTreeMap<NodeId, T>,
    is_heard: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let (map, mut absentees) = (&state.map, Vec::new());
    for (group, doubts) in map.groups.iter().zip(&state.doubts) {
        let rest: Members =
            group.acting.iter().copied().filter(|it| !doomed.contains_key(it)).collect();
        let would_drop = group.acting.is_full()
            && rest.len() == 2
            && rest.iter().all(|node| map.is_alive(*node));
        let is_witness = |node: &NodeId| is_heard(*node) && !doubts.unproved.contains(node);
        if would_drop && !rest.iter().any(is_witness) {
            absentees.extend(rest.into_iter().filter(|node| !is_heard(*node)));
        }
    }
    absentees.sort_unstable();
    absentees.dedup();
    absentees
}
