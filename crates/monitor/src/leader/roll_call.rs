//! Before a node is declared down, checks that those who will carry on without it are still there.
//!
//! Members that die together are found dead one by one. If the first were dropped in favour of the
//! other two, and their disks then came back old, the only good copy would be one that the group had
//! disowned. So a verdict waits until a witness in each of the node's groups has shown a sign of
//! life, or the silent have been so for so long that they go in the same verdict, which drops nobody.
//!
//! A node that is alive must go quickly, so there it is enough that a witness's link is open.

use ballast_map::{Group, Members, NodeId};
use rustc_hash::FxHashSet;

use crate::admin::{NodeOrder, Order};
use crate::state::{Command, Doubts, NodeCommand, State};

/// The other members of each group that would drop one of the `doomed` and that have not been
/// heard, unless a witness has.
pub fn absentees(
    state: &State,
    doomed: impl Iterator<Item = NodeId>,
    is_heard: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let doomed: FxHashSet<_> = doomed.collect();
    let missing =
        |(group, doubts)| missing(state, group, doubts, |it| doomed.contains(&it), &is_heard);
    let mut absentees: Vec<_> = groups_of(state, &doomed).flat_map(missing).collect();
    absentees.sort_unstable();
    absentees.dedup();
    absentees
}

/// Takes out whatever would drop a live node in favour of members that may well be dead. It is
/// proposed again, once they have been heard or declared down.
pub fn hold_back_drops(
    state: &State,
    commands: &mut Vec<Command>,
    is_heard: impl Fn(NodeId) -> bool,
) {
    let dropped: FxHashSet<_> = commands.iter().flat_map(|it| dropped_by(state, it)).collect();
    if dropped.is_empty() {
        return;
    }
    let mut needed = FxHashSet::default();
    for (group, doubts) in groups_of(state, &dropped) {
        let is_needed =
            |node: &NodeId| !missing(state, group, doubts, |it| it == *node, &is_heard).is_empty();
        needed.extend(group.acting.iter().copied().filter(is_needed));
    }
    commands.retain_mut(|command| match command {
        Command::Lag { lagging, keeping_up } => {
            lagging.retain(|(node, _)| !needed.contains(node));
            !lagging.is_empty() || !keeping_up.is_empty()
        }
        _ => dropped_by(state, command).iter().all(|node| !needed.contains(node)),
    });
}

/// The live nodes that `command` takes out of their acting sets.
fn dropped_by(state: &State, command: &Command) -> Vec<NodeId> {
    use NodeCommand::{Faulty, Leaving, Sideline};
    match command {
        Command::Lag { lagging, .. } => lagging.iter().map(|(node, _)| *node).collect(),
        Command::Node(node, _, Leaving | Faulty | Sideline { .. }) => vec![*node],
        Command::Order(_, Order::Node { name, order: NodeOrder::Sideline }) => {
            state.find_node(name).into_iter().collect()
        }
        _ => Vec::new(),
    }
}

/// The groups in which any of `nodes` acts. One may come up more than once.
fn groups_of<'a>(
    state: &'a State,
    nodes: &'a FxHashSet<NodeId>,
) -> impl Iterator<Item = (&'a Group, &'a Doubts)> {
    let ids = nodes.iter().flat_map(|node| state.groups_of(*node));
    let all = ids.map(|id| (&state.map.groups[id.0 as usize], &state.doubts[id.0 as usize]));
    all.filter(|(group, _)| group.acting.iter().any(|it| nodes.contains(it)))
}

/// Whom one group must yet hear from. One that is not known to have restarted may be restarting now.
fn missing(
    state: &State,
    group: &Group,
    doubts: &Doubts,
    is_going: impl Fn(NodeId) -> bool,
    is_heard: impl Fn(NodeId) -> bool,
) -> Members {
    let mut rest: Members = group.acting.iter().copied().filter(|it| !is_going(*it)).collect();
    let would_drop = group.acting.is_full()
        && rest.len() == 2
        && rest.iter().all(|node| state.map.is_alive(*node));
    let is_witness = |node: &NodeId| is_heard(*node) && !doubts.unproved.contains(node);
    let must_wait = would_drop && !rest.iter().any(is_witness);
    rest.retain(|node| must_wait && !is_heard(*node));
    rest
}
