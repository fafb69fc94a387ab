//! Before a node is declared down, checks that those who will carry on without it are still there.
//!
//! Members that die together are found dead one by one. If the first were dropped in favour of the
//! other two, and their disks then came back old, the only good copy would be one that the group had
//! disowned. So a verdict waits until a witness in each of the node's groups has shown a sign of
//! life, or the silent have been so for so long that they go in the same verdict, which drops nobody.
//!
//! A node that is alive must go quickly, so there it is enough that a witness's link is open. A node
//! that lags may be the first of several to be found stopped, so the others are pinged. That is done
//! once its probe is long overdue but has some time left, so it costs the drop nothing.

use std::collections::BTreeMap;

use ballast_map::{Group, GroupId, Members, NodeId, Peer, Time};
use ballast_wire::{Allowance, Message};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::admin::{HostOrder, NodeOrder, Order};
use crate::consensus::TICK;
use crate::leader::World;
use crate::state::{Command, Doubts, NodeCommand, State};

/// The roll calls for nodes that are about to lag.
#[derive(Default)]
pub struct LagRollCall {
    /// When each began.
    began: BTreeMap<NodeId, Time>,
    /// When each node was last pinged, and when the last ping that it has answered was sent.
    pinged: FxHashMap<NodeId, Time>,
    answered: FxHashMap<NodeId, Time>,
}

impl LagRollCall {
    /// Returns whether any roll call is waiting. The leader's pings all carry the time as their token.
    pub fn handle_pong(&mut self, now: Time, node: NodeId, token: u64) -> bool {
        if Time(token) <= now && self.pinged.contains_key(&node) {
            let answered = self.answered.entry(node).or_default();
            *answered = Time(token).max(*answered);
        }
        !self.began.is_empty()
    }

    /// Takes out each lag until a witness in every one of the node's groups has answered a ping that
    /// was sent since the lag was first proposed, or since the roll was `called_early` for a node that
    /// has been silent from then on. It is proposed again meanwhile.
    pub fn hold_back(
        &mut self,
        world: &mut World,
        commands: &mut Vec<Command>,
        called_early: impl Fn(NodeId) -> Option<Time>,
    ) {
        let earlier = std::mem::take(&mut self.began);
        commands.retain(|command| {
            let Command::Leave(node, _) = *command else { return true };
            let began = earlier.get(&node).copied().or(called_early(node)).unwrap_or(world.now);
            let has_passed = self.call(world, node, began);
            self.began.extend((!has_passed).then_some((node, began)));
            has_passed
        });
    }

    /// Pings those who have yet to be heard since the roll call `began`. Returns whether there are none.
    pub fn call(&mut self, world: &mut World, laggard: NodeId, began: Time) -> bool {
        let is_heard = |node| self.answered.get(&node).is_some_and(|sent| *sent >= began);
        let absentees = absentees(world.state, [laggard].into_iter(), is_heard);
        for &node in &absentees {
            // Answers are mostly late because the leader's link is full, which more pings would add to.
            let patience = |sent: Time| match Allowance::is_scarce(&world.state.map) {
                true => (TICK * 8).max(sent - began),
                false => TICK,
            };
            let is_out = |sent: &Time| *sent >= began && world.now - *sent < patience(*sent);
            if !self.pinged.get(&node).is_some_and(is_out) {
                self.pinged.insert(node, world.now);
                world.outbox.push_back((Peer::Node(node), Message::Ping { token: world.now.0 }));
            }
        }
        absentees.is_empty()
    }
}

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

/// Whether the group would have a witness that `is_heard`, if it dropped `node`.
pub fn can_spare(
    state: &State,
    id: GroupId,
    node: NodeId,
    is_heard: impl Fn(NodeId) -> bool,
) -> bool {
    let (group, doubts) = (&state.map.groups[id.0 as usize], &state.doubts[id.0 as usize]);
    missing(state, group, doubts, |it| it == node, is_heard).is_empty()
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
    commands.retain(|command| !dropped_by(state, command).iter().any(|node| needed.contains(node)));
}

/// The live nodes that `command` takes out of their acting sets for long.
fn dropped_by(state: &State, command: &Command) -> Vec<NodeId> {
    use NodeCommand::{Faulty, Leaving, OutOfSpace, Sideline};
    match command {
        Command::Node(node, _, Leaving | Faulty | OutOfSpace | Sideline { .. }) => vec![*node],
        Command::Order(_, Order::Node { name, order: NodeOrder::Sideline }, _) => {
            Vec::from_iter(state.find_node(name))
        }
        Command::Order(_, Order::Hosts { names, order }, _) => match order {
            HostOrder::Sideline | HostOrder::Maintenance(true) => {
                let named = state.find_nodes(names).into_iter().flatten();
                named.filter(|node| state.map.is_alive(*node)).collect()
            }
            // A node that drains goes only as a learner takes its place.
            HostOrder::Drain
            | HostOrder::Undrain
            | HostOrder::Readmit
            | HostOrder::Maintenance(false) => Vec::new(),
        },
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
