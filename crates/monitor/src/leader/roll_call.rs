//! Before a node is declared down, checks that those who will carry on without it are still there.
//!
//! Members that die together are found dead one by one. If the first were dropped in favour of the
//! other two, and their disks then came back old, the only good copy would be one that the group had
//! disowned. So a verdict waits until a witness in each of the node's groups has shown a sign of
//! life, or the silent have been so for so long that they go in the same verdict, which drops nobody.
//!
//! A node that is alive must go quickly, so there it is enough that a witness's link is open. A node
//! that others find silent may be the first of several to be found stopped, so the rest are pinged
//! before it goes on leave. One that asks for itself has called the roll itself.

use std::collections::BTreeMap;

use ballast_map::{Group, GroupId, Members, NodeId, Time};
use ballast_wire::leave::Leave;
use ballast_wire::watch::ping;
use rustc_hash::{FxHashMap, FxHashSet};

use super::World;
use crate::admin::{NodeOrder, Order};
use crate::consensus::TICK;
use crate::state::{Command, Doubts, NodeCommand, State};

/// The roll calls for nodes that others have found silent.
#[derive(Default)]
pub struct RollCalls {
    calls: BTreeMap<NodeId, Call>,
    /// When each node was last pinged, and when the last ping that it has answered was sent.
    pinged: FxHashMap<NodeId, Time>,
    answered: FxHashMap<NodeId, Time>,
}

struct Call {
    leave: Leave,
    began: Time,
    until: Time,
    is_wanted: bool,
    /// The groups in which a witness may have yet to answer.
    groups: Vec<GroupId>,
}

impl RollCalls {
    /// Begins one, unless that has been done. It is given up if it has not passed `until` then.
    pub fn call(&mut self, world: &mut World, node: NodeId, leave: Leave, until: Time) {
        match self.calls.get_mut(&node).filter(|it| it.leave.stands(&world.state.map, node)) {
            Some(call) => (call.until, call.is_wanted) = (call.until.max(until), true),
            None => {
                let groups = world.state.map.groups_of(node).to_vec();
                self.calls
                    .insert(node, Call { leave, began: world.now, until, is_wanted: true, groups });
                self.ping(world, node);
            }
        }
    }

    /// Begins one for a leave that is not certain yet, so that it costs no time if it becomes so.
    pub fn prepare(&mut self, world: &mut World, node: NodeId, leave: Leave, until: Time) {
        if !self.calls.contains_key(&node) {
            self.call(world, node, leave, until);
            self.calls.entry(node).and_modify(|call| call.is_wanted = false);
        }
    }

    /// Returns whether any roll call is waiting. The leader's pings all carry the time as their token.
    pub fn handle_pong(&mut self, now: Time, node: NodeId, token: u64) -> bool {
        if Time(token) <= now && self.pinged.contains_key(&node) {
            let answered = self.answered.entry(node).or_default();
            *answered = Time(token).max(*answered);
        }
        !self.calls.is_empty()
    }

    pub fn repeat(&mut self, world: &mut World) {
        for node in Vec::from_iter(self.calls.keys().copied()) {
            self.ping(world, node);
        }
    }

    /// Those in which a witness in every group has answered a ping that was sent since they began.
    pub fn take_passed(&mut self, world: &World) -> Vec<(NodeId, Leave)> {
        self.calls.retain(|_, call| world.now <= call.until);
        let has_passed = |node: &NodeId, call: &mut Call| {
            let is_heard = |other| self.answered.get(&other) >= Some(&call.began);
            while call.groups.pop_if(|id| can_spare(world.state, *id, *node, is_heard)).is_some() {}
            call.groups.is_empty() && call.is_wanted
        };
        self.calls.extract_if(.., has_passed).map(|(node, call)| (node, call.leave)).collect()
    }

    fn ping(&mut self, world: &mut World, accused: NodeId) {
        let began = self.calls[&accused].began;
        let is_heard = |node| self.answered.get(&node) >= Some(&began);
        for node in absentees(world.state, [accused].into_iter(), is_heard) {
            let is_out =
                |sent: &Time| *sent >= began && world.now - *sent < TICK.max(*sent - began);
            if !self.pinged.get(&node).is_some_and(is_out) {
                self.pinged.insert(node, world.now);
                world.outbox.push_back(ping(world.now, node));
            }
        }
    }
}

/// The same as [`absentees`], for the groups of one `node` among all those that are `doomed`.
pub fn absentees_of(
    state: &State,
    node: NodeId,
    is_doomed: impl Fn(NodeId) -> bool,
    is_heard: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let missing = |(group, doubts)| missing(state, group, doubts, &is_doomed, &is_heard);
    groups_of(state, &FxHashSet::from_iter([node])).flat_map(missing).collect()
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
    let dropped: FxHashSet<_> = commands.iter().filter_map(|it| dropped_by(state, it)).collect();
    if dropped.is_empty() {
        return;
    }
    let mut needed = FxHashSet::default();
    for (group, doubts) in groups_of(state, &dropped) {
        let is_needed =
            |node: &NodeId| !missing(state, group, doubts, |it| it == *node, &is_heard).is_empty();
        needed.extend(group.acting.iter().copied().filter(is_needed));
    }
    commands
        .retain(|command| dropped_by(state, command).is_none_or(|node| !needed.contains(&node)));
}

/// The live node that `command` takes out of its acting sets for long, if any.
fn dropped_by(state: &State, command: &Command) -> Option<NodeId> {
    use NodeCommand::{Faulty, Leaving, Sideline};
    match command {
        Command::Node(node, _, Leaving | Faulty | Sideline { .. }) => Some(*node),
        Command::Order(_, Order::Node { name, order: NodeOrder::Sideline }, _) => {
            state.find_node(name).ok()
        }
        _ => None,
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
