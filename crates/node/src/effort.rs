//! A bound on how many layers a group looks through in one turn of its node.
//!
//! A request costs as much as its chunk has layers, which may be over a thousand. So a deep queue of
//! them is spread over several turns, between which heartbeats and other groups have theirs.

use std::time::Duration;

use ballast_map::{ChunkKey, GroupId, Time};

use crate::context::Context;

const LAYERS_EACH_TURN: usize = 4096;
/// A chunk with no more than this many never waits behind those that have more.
const FEW_LAYERS: usize = 16;
const NEXT_TURN: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(crate) struct Effort {
    /// A turn is known by its time.
    turn: Time,
    layers: usize,
}

impl Effort {
    /// Whether the chunk's layers may be looked through now. If not, the group will be stirred soon.
    pub fn spend(&mut self, cx: &mut Context, group: GroupId, key: ChunkKey) -> bool {
        if cx.store.layers(key).nth(FEW_LAYERS).is_none() {
            return true;
        }
        if self.turn != cx.now {
            *self = Self { turn: cx.now, layers: 0 };
        }
        if self.layers >= LAYERS_EACH_TURN {
            cx.wakeups.at(cx.now + NEXT_TURN, group);
            return false;
        }
        self.layers += cx.store.layers(key).count();
        true
    }
}
