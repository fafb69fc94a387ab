//! An order that a restore must make again is confirmed only once a node has heard of it.
//!
//! Until then only the monitors know of it, and a restore, or their going back, would undo it unnoticed.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Epoch, NodeId, Time};

use super::{Leader, World};
use crate::admin::{Key, Order, SnapshotOrder, VolumeOrder};

/// How many times in a row a node is asked for an early heartbeat about one epoch.
const MAX_PROMPTS: u8 = 3;
pub const RECEIPT_WAIT: Duration = Duration::from_secs(5);

pub const NO_NODE: &str = "no node is in touch with the monitors, so a restore of them would undo \
    this order. Start the nodes, and try again";
pub const UNHEARD: &str = "the order has been carried out, but no node has heard of it yet, so a \
    restore of the monitors may undo it. Start the nodes. There is no need to give the same order again";

#[derive(Default)]
pub struct Receipts {
    /// The epoch that each order which has been carried out waits for, and since when.
    awaited: BTreeMap<Key, (Epoch, Time)>,
    /// The sender of the last heartbeat, and the inquiry that it echoed.
    last_heard: Option<(NodeId, u64)>,
    /// The node that owes an early heartbeat.
    prompted: Option<NodeId>,
    /// The last epoch for which nodes were prompted, and how often.
    prompts: (Epoch, u8),
}

impl Receipts {
    /// Says whether an order may have been waiting for this heartbeat.
    pub fn hear(&mut self, node: NodeId, inquiry: u64) -> bool {
        self.last_heard = Some((node, inquiry));
        self.prompted.take_if(|prompted| *prompted == node).is_some()
    }

    pub fn retain(&mut self, is_waiting: impl Fn(Key) -> bool) {
        self.awaited.retain(|key, _| is_waiting(*key));
    }
}

/// Whether `order` may leave a [`Rewrite`](ballast_map::Rewrite). Attachments wait in [`super::doors`].
pub fn needs_receipt(order: &Order) -> bool {
    use VolumeOrder::{Delete, DisallowHost, Grant, Rename, Resize, Share};
    match order {
        Order::Volume { order, .. } => {
            matches!(order, Delete | Resize(_) | Rename(_) | Share(_) | Grant(_) | DisallowHost(_))
        }
        Order::Snapshot { order, .. } => *order == SnapshotOrder::Rollback,
        _ => matches!(order, Order::Import { .. }),
    }
}

impl Leader {
    /// Whether some node would hear of a change now, or no data is stored at all.
    pub(super) fn can_get_receipt(&self, world: &World) -> bool {
        world.state.map.groups.is_empty() || self.liveness.heard_lately(world.now).next().is_some()
    }

    /// How long the order with this key has waited, unless a node has its rewrites. One is sent the map,
    /// and asked for a heartbeat at once.
    pub(super) fn await_receipt(&mut self, world: &mut World, key: Key) -> Option<Duration> {
        let Receipts { awaited, last_heard, prompted, prompts } = &mut self.receipts;
        let (epoch, since) =
            *awaited.entry(key).or_insert((world.state.map.rewrites.latest(), world.now));
        if self.layers.is_known(world.state, epoch) {
            return None;
        }
        if prompts.0 < epoch {
            (*prompted, *prompts) = (None, (epoch, 0));
        }
        if let Some((node, echoes)) =
            last_heard.filter(|_| prompted.is_none() && prompts.1 < MAX_PROMPTS)
        {
            (*prompted, prompts.1) = (Some(node), prompts.1 + 1);
            self.publisher.hurry(node.into());
            self.liveness.prompt(world, node, echoes);
        }
        Some(world.now - since)
    }
}
