//! Telling this history of the map from one that the monitors have forgotten.
//!
//! Monitors that have all gone back give out the same epochs again, for other changes, and in the end
//! overtake what any node has seen. So each epoch has a *stamp*, a short hash of the history that led
//! to it, and each signature names it. A stamp is kept for as long as a node may yet show that epoch.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::map::{Change, Delta, Epoch, Format, NodeId};
use crate::state::short_hash;
use crate::wire::{Chain, Steps};

/// More epochs than can be made between a node's last word and its being declared down.
const MARGIN: u64 = 1 << 16;
/// However long a node stays down without being removed.
const MAX_KEPT: usize = 1 << 24;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stamps {
    /// The epoch of the first that is kept.
    first: Epoch,
    pub kept: VecDeque<u32>,
    /// The epoch in which each node that is down was declared so.
    away_since: BTreeMap<NodeId, Epoch>,
    #[serde(default)]
    chain: Chain,
    #[serde(skip)]
    last_step: Bytes,
}

impl Stamps {
    /// Stamps the epoch that `delta` has made at this time.
    pub(crate) fn push(&mut self, format: Format, delta: &Delta, unix_ms: u64) {
        if self.kept.is_empty() {
            self.first = delta.epoch;
        }
        let stamp = u32::from_le_bytes(short_hash(&(self.kept.back(), unix_ms, delta)));
        self.kept.push_back(stamp);
        self.last_step = Steps::encode(format, stamp, &delta.changes);
        self.chain = self.chain.then(&self.last_step);
        self.note_absences(delta);

        let oldest_absence = self.away_since.values().min().unwrap_or(&delta.epoch);
        let needed = Epoch(oldest_absence.0.saturating_sub(MARGIN));
        // Only two at a time, so that a node that has just returned has time to show its signature.
        for _ in 0..2 {
            if self.first < needed || self.kept.len() > MAX_KEPT {
                self.kept.pop_front();
                self.first = self.first.next();
            }
        }
    }

    fn note_absences(&mut self, delta: &Delta) {
        for change in &delta.changes {
            match change {
                Change::Node(id, Some(info)) if !info.state.is_alive() => {
                    self.away_since.entry(*id).or_insert(delta.epoch);
                }
                Change::Node(id, _) => _ = self.away_since.remove(id),
                _ => {}
            }
        }
    }
}
