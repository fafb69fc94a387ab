//! Goes on refusing the guests that were replaced under release 0.2.
//!
//! Format 7 did not record which gateways had lost a guest, so no [bar](super::bars) can stand for
//! this. Instead a vhost guest's keeper knows the revision at which it was first served, and its volume
//! knows when another gateway last took it. A keeper forgets that revision once this release serves it.
//!
//! An NBD or NVMe client knows no revision. So from format 9 on, a volume that has changed hands in
//! format 7 is *doubted*: until its guests are forgotten, its bare name writes only where it last did.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::saves::Saved;
use crate::state::{State, Volume};

/// The last two gateways that may have written to a volume, by number, each with the revision at which
/// it began. Whichever gateway asks, one of them is the latest other. A volume of format 8 has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Takers(BTreeMap<u32, u64>);

impl Takers {
    /// See [`Grant::taken_at`](ballast_wire::control::Grant::taken_at).
    pub(crate) fn taken_from(&self, gateway: u32) -> u64 {
        let others = self.0.iter().filter(|(number, _)| **number != gateway);
        others.map(|(_, at)| *at).max().unwrap_or(0)
    }

    /// Whether this gateway has yet to be noted as the latest, before it writes.
    pub(crate) fn would_take(&self, gateway: u32) -> bool {
        self.taken_from(gateway) > self.0.get(&gateway).copied().unwrap_or(0)
    }

    pub(crate) fn note(&mut self, gateway: u32, revision: u64) {
        let latest = self.0.entry(gateway).or_default();
        *latest = revision.max(*latest);
        if self.0.len() > 2 {
            let oldest = self.0.values().copied().min();
            self.0.retain(|_, at| Some(*at) != oldest);
        }
    }
}

/// The doubted volumes by name, each with the gateways on which it may be written.
pub type Doubted = BTreeMap<String, BTreeSet<String>>;

impl Volume {
    /// See [`Grant::taken_at`](ballast_wire::control::Grant::taken_at). An import or a rollback notes no
    /// taker. But whatever outdates a saved guest's memory outdates a waiting guest's too.
    pub(crate) fn taken_at(&self, gateway: u32) -> u64 {
        match self.takers.0.is_empty() || self.attachments.saved == Saved::Unknown {
            true => self.takers.taken_from(gateway),
            false => u64::MAX,
        }
    }
}

impl State {
    /// Whether a client at this door may be one that was replaced under release 0.2.
    pub fn is_doubted(&self, volume: &Volume, gateway: u32, door: u64) -> bool {
        let trusted = self.tail.doubted.get(&volume.name);
        trusted.is_some_and(|it| !it.contains(&self.name_of_gateway(gateway)))
            && !volume.is_shared()
            && !volume.attachments.standing.contains_key(&door)
    }
}
