//! Asks the holders of each stranded group how much they have, for the ranking that a salvage follows.

use std::collections::BTreeMap;

use ballast_map::{GroupId, Incarnation, NodeId};
use ballast_wire::control::ToNode;
use ballast_wire::old_disks::Remnant;

use crate::leader::World;
use crate::state::{Command, NodeCommand, State};

#[derive(Default)]
pub struct Remnants {
    /// The last [`questions`] that were sent, and have had no answer.
    asked: BTreeMap<NodeId, Vec<GroupId>>,
    /// The answers that have come since the last decision.
    heard: BTreeMap<NodeId, Command>,
}

impl Remnants {
    pub fn ask(&mut self, world: &mut World) {
        // Looking for stranded groups takes a pass over them all.
        if self.asked.is_empty() && world.state.is_at_rest() {
            return;
        }
        self.asked = questions(world.state);
        for (node, groups) in &self.asked {
            world.tell_node(*node, ToNode::AskRemnants(groups.clone()));
        }
    }

    pub fn hear(
        &mut self,
        state: &State,
        (node, life): (NodeId, Incarnation),
        mut remnants: Vec<(GroupId, Remnant)>,
    ) {
        let asked = self.asked.remove(&node).unwrap_or_default();
        remnants.retain(|(id, _)| asked.binary_search(id).is_ok());
        remnants.truncate(asked.len());
        if !remnants.is_empty() && state.incarnation_of(node) == Some(life) {
            self.heard.insert(node, Command::Node(node, life, NodeCommand::Remnants(remnants)));
        }
    }

    pub fn decide(&mut self, commands: &mut Vec<Command>) {
        commands.extend(std::mem::take(&mut self.heard).into_values());
    }
}

/// The groups about which each node has yet to answer, in order.
pub fn questions(state: &State) -> BTreeMap<NodeId, Vec<GroupId>> {
    let mut questions = BTreeMap::<_, Vec<_>>::new();
    for (id, group) in state.stranded() {
        state
            .unasked(id, group)
            .into_iter()
            .for_each(|it| questions.entry(it).or_default().push(id));
    }
    questions
}
