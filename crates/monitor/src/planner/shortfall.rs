//! Groups that lack a copy though no node of theirs is away, as when one is cut off from its peers alone.
//!
//! The clock follows what the groups lack, and not why. It begins anew only when the node has regained
//! some group, or its peers have answered its pings. It runs backwards while the node is being caught up,
//! since a slow rebuild is no absence, and nor are the short leaves that interrupt it. A node that is
//! overdue is sidelined and rebuilt elsewhere like any other that has been out for so long.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Group, NodeId, NodeState, Time};
use rustc_hash::FxHashSet;

use super::World;
use crate::state::State;

/// A shorter absence is the business of the detector, whatever `rebuild-after` is.
const NEWS_AFTER: Duration = Duration::from_secs(10);
const CHECK_EVERY: Duration = Duration::from_secs(1);
const MAX_NAMED: usize = 5;

#[derive(Default)]
pub struct Shortfall {
    nodes: BTreeMap<NodeId, Absence>,
    last_check: Time,
}

#[derive(Clone, Copy, Default)]
struct Absence {
    /// Those that are at home on it, and lack it.
    groups: u32,
    /// One of them is making its third copy, there or elsewhere.
    is_learning: bool,
    /// For how much longer it has been left out than it has been learning.
    idle: Duration,
    /// The fewest groups that have lacked it since the clock began.
    fewest: u32,
}

impl Shortfall {
    pub fn review(&mut self, world: &World) {
        let now = world.now;
        if now - self.last_check < CHECK_EVERY {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.last_check, now);
        let before = std::mem::replace(&mut self.nodes, absences(world.state));
        for (node, absence) in &mut self.nodes {
            let earlier = before.get(node).filter(|it| absence.groups >= it.fewest);
            absence.fewest = earlier.map_or(absence.groups, |it| it.fewest);
            absence.idle = match earlier {
                None => Duration::ZERO,
                Some(it) if absence.is_learning => it.idle.saturating_sub(elapsed),
                Some(it) => it.idle + elapsed,
            };
        }
    }

    /// These may be slow, which is for the detector to judge, but they are not cut off.
    pub fn hear_reached(&mut self, reached: &FxHashSet<NodeId>) {
        self.nodes.retain(|node, _| !reached.contains(node));
    }

    /// The nodes that nothing is bringing back, and for how long their groups have lacked them.
    pub fn left_out(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        let idle = self.nodes.iter().filter(|(_, it)| !it.is_learning);
        idle.map(|(node, it)| (*node, it.idle)).filter(|it| it.1 >= NEWS_AFTER)
    }

    pub fn is_left_out(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| !it.is_learning && it.idle >= NEWS_AFTER)
    }

    pub fn warning(&self, state: &State) -> Option<String> {
        let describe = |(node, time): (NodeId, Duration)| {
            let (name, groups) = (state.name_of(node.into()), self.nodes[&node].groups);
            format!("{groups} groups have lacked {name} for {} s", time.as_secs())
        };
        let named = Vec::from_iter(self.left_out().take(MAX_NAMED).map(describe)).join(", ");
        (!named.is_empty()).then(|| {
            format!(
                "{named}, though the monitors hear it. See that UDP passes between it and the other \
                 nodes. Its copies are rebuilt elsewhere after `rebuild-after`"
            )
        })
    }
}

fn absences(state: &State) -> BTreeMap<NodeId, Absence> {
    let mut absences = BTreeMap::<NodeId, Absence>::new();
    let is_due = |node: &&NodeId| {
        state.nodes.get(node).is_some_and(|it| it.state() == NodeState::Up && it.takes_data())
    };
    // A group that cannot serve is waiting for its members, and is rescued by other means.
    let is_short = |group: &&Group| {
        !group.acting.is_full()
            && group.acting.iter().filter(|it| state.map.is_alive(**it)).count() >= 2
    };
    for group in state.map.groups.iter().filter(is_short) {
        for node in group.home.iter().filter(|node| !group.acting.contains(node)).filter(is_due) {
            let absence = absences.entry(*node).or_default();
            absence.groups += 1;
            absence.is_learning |= group.learners.iter().any(|it| it.wanted);
        }
    }
    absences
}
