//! What lets the nodes prove the monitors' history, and whether they have yet to.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::map::{Change, Epoch, Incarnation, NodeId};
use crate::state::State;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum HistoryCommand {
    /// Begins an epoch, so that a signature covers the entries that have not changed the map.
    Stamp,
    /// The leader was elected on disks that may all have gone back, which its successors must know too.
    Unproved,
    Vouched,
}

/// The moment at which monitors on unproved disks began to lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Takeover {
    pub epoch: Epoch,
    pub last_incarnation: Incarnation,
    /// The nodes that were down already, and so may have slept through a later history.
    pub absent: BTreeSet<NodeId>,
}

impl State {
    /// The one that the nodes have yet to vouch for, or else the present.
    pub fn takeover(&self) -> Takeover {
        self.tail.unvouched.clone().unwrap_or_else(|| {
            let absent = self.nodes.keys().copied().filter(|node| !self.map.is_alive(*node));
            Takeover {
                epoch: self.map.epoch,
                last_incarnation: self.last_incarnation,
                absent: absent.collect(),
            }
        })
    }

    pub(crate) fn command_history(&mut self, command: HistoryCommand) {
        match command {
            HistoryCommand::Stamp => self.change(Change::Layers(self.catalogue.last_id())),
            HistoryCommand::Unproved => self.tail.unvouched = Some(self.takeover()),
            HistoryCommand::Vouched => self.tail.unvouched = None,
        }
    }
}
