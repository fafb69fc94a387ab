//! Has a takeover say when the old gateway may have been the only one to know of lost writes.
//!
//! If every member of a group has restarted since a lane was last heard, and all their disks ignored a
//! flush, only that lane's proofs could show it. `trust-disks` does not wait for them.

use std::collections::BTreeMap;

use ballast_map::{GatewayId, Group, Incarnation};

use crate::state::{Command, GatewayCommand, State};

/// The last incarnation that had been given out when each lane last spoke to this leader.
#[derive(Default)]
pub struct Unheard(BTreeMap<GatewayId, Incarnation>);

impl Unheard {
    pub fn hear(&mut self, state: &State, lane: GatewayId) {
        if state.map.gateways.contains_key(&lane) {
            self.0.insert(lane, state.last_incarnation());
        }
    }

    /// Puts a remark before each end that needs one.
    pub fn remark(&self, state: &State, commands: &mut Vec<Command>) {
        let remark = |command: &Command| {
            let &Command::Gateway(lane, life, GatewayCommand::End) = command else { return None };
            let heard = self.0.get(&lane).copied().max(Some(life));
            let has_restarted =
                |it: &Group| it.acting.iter().all(|it| state.incarnation_of(*it) > heard);
            let is_unheard = state.map.groups.iter().any(has_restarted);
            is_unheard.then_some(Command::Gateway(lane, life, GatewayCommand::Unheard))
        };
        let remarks = Vec::from_iter(commands.iter().filter_map(remark));
        commands.splice(..0, remarks);
    }
}
