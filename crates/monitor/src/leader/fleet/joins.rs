//! A node that names a pool boots only once the state has it in that pool.

use std::collections::BTreeMap;

use ballast_map::NodeId;
use ballast_wire::control::ToNode;

use crate::leader::World;
use crate::state::{Command, PoolCommand};

#[derive(Default)]
pub struct Joins {
    /// The newcomers, and the names that they have asked for. They ask again until they are answered.
    asked: BTreeMap<NodeId, String>,
}

impl Joins {
    pub fn hear(&mut self, world: &mut World, node: NodeId, nonce: u64, name: String) {
        match world.state.judge_joining(node, &name) {
            Ok(true) => {
                let pool = world.state.pool_promised_to(node).expect("it has been given one");
                world.tell_node(node, ToNode::InPool { nonce, pool });
            }
            Ok(false) => _ = self.asked.insert(node, name),
            Err(reason) => world.tell_node(node, ToNode::Rejected { nonce, reason }),
        }
    }

    pub fn decide(&mut self, commands: &mut Vec<Command>) {
        let asked = std::mem::take(&mut self.asked).into_iter();
        commands.extend(asked.map(|(node, name)| Command::Pool(PoolCommand::Join(node, name))));
    }
}
