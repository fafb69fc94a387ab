//! The leaves that are to be opened or closed by the next entry.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Map, NodeId, Time};
use ballast_wire::leave::{Back, Leave};

use crate::state::{Command, NodeCommand, State};

/// A wish that has waited for longer is dropped, since its roll call is out of date.
const FRESH_FOR: Duration = Duration::from_millis(20);

/// The latest of each node. Whoever asks does so again until the map answers.
#[derive(Default)]
pub struct Leaves {
    wishes: BTreeMap<NodeId, (Time, Leave)>,
    backs: BTreeMap<NodeId, Back>,
}

impl Leaves {
    /// The roll has just been called for `node`, and it is to go on leave. Both times here are
    /// [real](crate::leader::World::real_now), since a roll call ages while the leader is paused too.
    pub fn wish(&mut self, now: Time, node: NodeId, leave: Leave) {
        self.wishes.insert(node, (now, leave));
    }

    /// Only the node itself can say that it has consents.
    pub fn hear_back(&mut self, map: &Map, node: NodeId, back: Back) {
        if back.stands(map, node) && back.except.len() <= map.groups_of(node).len() {
            self.backs.insert(node, back);
        }
    }

    pub fn decide(&mut self, now: Time, map: &Map, commands: &mut Vec<Command>) {
        for (node, (wished, leave)) in std::mem::take(&mut self.wishes) {
            if now - wished <= FRESH_FOR && leave.stands(map, node) {
                self.backs.remove(&node);
                commands.push(Command::Leave(node, leave));
            }
        }
        let backs = std::mem::take(&mut self.backs).into_iter();
        let backs = backs.filter(|(node, back)| back.stands(map, *node));
        commands.extend(backs.map(|(node, back)| Command::Back(node, back)));
    }
}

/// Gives each node that is about to be declared down a leave, in place of a plan for each of its groups.
/// The verdict's own roll call serves for both. For one group, a plan is as cheap.
pub fn accompany_deaths(state: &State, commands: &mut Vec<Command>) {
    let leave = |command: &Command| match *command {
        Command::Node(node, _, NodeCommand::Down { .. }) if state.map.groups_of(node).len() > 1 => {
            Some(Command::Leave(node, Leave::of(&state.map, node)?))
        }
        _ => None,
    };
    if state.keeps_absentees() {
        commands.extend(Vec::from_iter(commands.iter().filter_map(leave)));
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::{Incarnation, NodeInfo, NodeState};

    use super::*;

    #[test]
    fn a_wish_whose_roll_call_is_out_of_date_is_dropped() {
        let (node, address) = (NodeId(0), ([127, 0, 0, 1], 1).into());
        let (incarnation, state) = (Incarnation(1), NodeState::Up);
        let info = NodeInfo { address, incarnation, state, shareable_segments: 0 };
        let map = Map { nodes: [(node, info)].into(), ..Map::default() };
        for (waited, proposed) in [(FRESH_FOR, 1), (2 * FRESH_FOR, 0)] {
            let (mut leaves, mut commands) = (Leaves::default(), Vec::new());
            leaves.wish(Time(0), node, Leave::of(&map, node).unwrap());
            leaves.decide(Time(0) + waited, &map, &mut commands);
            assert_eq!(commands.len(), proposed);
        }
    }
}
