//! Goes on refusing the vhost-user-blk guests that release 0.2 had refused.
//!
//! Format 7 did not record which gateways had lost a guest, so no [bar](super::bars) can stand for
//! this. Instead such a guest's keeper knows the revision at which it was first served, and its volume
//! knows when another gateway last took it. A keeper forgets that revision once this release serves it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The last two gateways that may have written to a volume, by number, each with the revision at which
/// it began. Whichever gateway asks, one of them is the latest other. A volume of format 8 has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Takers(BTreeMap<u32, u64>);

impl Takers {
    /// See [`Grant::taken_at`](ballast_wire::control::Grant::taken_at).
    pub(super) fn taken_from(&self, gateway: u32) -> u64 {
        let others = self.0.iter().filter(|(number, _)| **number != gateway);
        others.map(|(_, at)| *at).max().unwrap_or(0)
    }

    /// Whether this gateway has yet to be noted as the latest, before it writes.
    pub(super) fn would_take(&self, gateway: u32) -> bool {
        self.taken_from(gateway) > self.0.get(&gateway).copied().unwrap_or(0)
    }

    pub(super) fn note(&mut self, gateway: u32, revision: u64) {
        let latest = self.0.entry(gateway).or_default();
        *latest = revision.max(*latest);
        if self.0.len() > 2 {
            let oldest = self.0.values().copied().min();
            self.0.retain(|_, at| Some(*at) != oldest);
        }
    }
}
