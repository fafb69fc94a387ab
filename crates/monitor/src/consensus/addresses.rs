//! Where to dial another monitor that may have been given a new address.
//!
//! The state and the configuration each name one. Either may be out of date, and without a leader nobody
//! can say which, so they are tried in turn. A certificate shows who has answered.

use std::net::SocketAddr;

use ballast_map::MonitorId;

use super::Consensus;
use crate::admin::Order;
use crate::durable::decode_message;
use crate::state::{Command, Proposal};

impl Consensus {
    pub fn address_of(&self, id: MonitorId) -> Option<SocketAddr> {
        let configured =
            self.configured.get(&id).filter(|_| self.dialled_as_configured.contains(&id));
        configured.or(self.addresses.get(&id)).copied()
    }

    pub(super) fn try_other_address(&mut self, id: MonitorId) {
        if !self.dialled_as_configured.remove(&id) && self.leader().is_none() {
            self.dialled_as_configured.insert(id);
        }
    }

    /// A monitor that starts applies its log only once it has found the others, who may have moved in it.
    pub fn learn_moves_from_log(&mut self) {
        let log = self.raft.store();
        let entries = log.after(log.base()).iter().filter(|entry| !entry.data.is_empty());
        let proposals = entries.filter_map(|entry| decode_message::<Proposal>(&entry.data).ok());
        for command in proposals.flat_map(|proposal| proposal.commands) {
            if let Command::Order(_, Order::MoveMonitor { id, address }, _) = command {
                self.addresses.entry(id).and_modify(|known| *known = address);
            }
        }
    }
}
