//! The nodes that cannot read their own records, and wait because theirs may be a group's last copy.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Time};

use super::liveness::Liveness;
use crate::leader::World;
use crate::state::{Command, NodeCommand};

/// Such a node is silent while it reads its disk again.
const REMEMBERED: Duration = Duration::from_secs(60);

/// When each last asked.
#[derive(Default)]
pub struct Damaged(BTreeMap<NodeId, Time>);

impl Damaged {
    pub fn may_open(&mut self, world: &World, liveness: &Liveness, node: NodeId) -> bool {
        let is_there = |it| liveness.is_linked(it) && liveness.is_heard_lately(world.now, it);
        let may_open = world.state.map.can_spare(node, is_there);
        if !may_open {
            self.0.insert(node, world.now);
        }
        may_open
    }

    /// It is about to be told that it may.
    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// A leader that hears no node declares none down, and an operator could then not give these up.
    pub fn decide(&mut self, world: &World, liveness: &Liveness, commands: &mut Vec<Command>) {
        self.0.retain(|_, asked| world.now - *asked < REMEMBERED);
        for &node in self.0.keys().filter(|node| world.state.map.is_alive(**node)) {
            if liveness.heard_lately(world.now).next().is_none() {
                commands.push(
                    world.about(
                        node,
                        NodeCommand::Down { reason: "it cannot read its store".into() },
                    ),
                );
            }
        }
    }

    pub fn warnings(&self, world: &World) -> impl Iterator<Item = String> {
        self.0.keys().map(|node| {
            let name = world.state.name_of((*node).into());
            format!(
                "{name} cannot read some of its store's records, and may have the last copy of some groups. \
                 It leaves its disk as it is, and keeps trying. Start its peers, or mend the disk. To go on \
                 with what can be read: `ballast node declare-lost {name}`"
            )
        })
    }
}
