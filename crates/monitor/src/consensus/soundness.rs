//! Whether a monitor is *sound*: sure that it has forgotten nothing on which a quorum relied.
//!
//! It becomes so by rejoining and catching up, and writes that down with its lineage. It is still
//! sound after a restart if its [`Marker`] has carried that lineage on.

use std::collections::BTreeSet;

use ballast_map::{MonitorId, Time};
use ballast_wire::Marker;

use super::Consensus;
use crate::admin::Error;

impl Consensus {
    pub fn marker(&self) -> Marker {
        self.marker
    }

    /// Whether this process found its disk behind its marker.
    pub fn was_behind_marker(&self) -> bool {
        self.was_behind_marker
    }

    pub(super) fn is_proved_sound(&self) -> bool {
        self.raft.store().promises.sound_in == Some(self.marker.lineage)
    }

    /// By its marker, or by the operator's trust.
    pub(super) fn is_sound(&self) -> bool {
        let promises = &self.raft.store().promises;
        promises.sound_in.is_some_and(|it| it == self.marker.lineage || promises.trust_disks)
    }

    /// To be called when nothing is left to collect, so that the write that says that the disk is
    /// sound also holds the term and the entries that make it so.
    pub fn review_soundness(&mut self, trust_disks: bool) {
        if self.leader().is_none() {
            return;
        }
        self.lost.clear();
        if self.is_caught_up() {
            if !self.is_sound() && self.leader() == Some(self.id) {
                self.elected_unproved = self.raft.raft.term;
            }
            let (sound_in, log) = (Some(self.marker.lineage), self.raft.mut_store());
            if (log.promises.sound_in, log.promises.trust_disks) != (sound_in, trust_disks) {
                log.promise(|it| (it.sound_in, it.trust_disks) = (sound_in, trust_disks));
            }
        }
    }

    /// Writes down what the state says of itself, once that is the present leader's word.
    pub fn note_outdated(&mut self, is_outdated: bool, stops: &BTreeSet<u64>) {
        let is_current = self.leader().is_some() && self.raft.raft.apply_to_current_term();
        let noted = &self.raft.store().promises;
        if is_current && (noted.is_outdated, &noted.stops) != (is_outdated, stops) {
            let log = self.raft.mut_store();
            log.promise(|it| (it.is_outdated, it.stops) = (is_outdated, stops.clone()));
        }
    }

    /// Whether this monitor leads on the word of disks that may all be old.
    pub fn leads_unproved(&self) -> bool {
        self.elected_unproved == self.raft.raft.term || !self.is_sound()
    }

    /// Whether `id` is a voter, or a monitor whose address is known.
    pub fn knows_of(&self, id: MonitorId) -> bool {
        self.addresses.contains_key(&id) || self.raft.raft.prs().get(id.0).is_some()
    }

    /// The others hear of it in this monitor's reports.
    pub fn declare_lost(&mut self, now: Time, id: MonitorId) -> Result<(), Error> {
        if id == self.id || self.is_in_touch(now, id) {
            return Err(Error::Refused("cannot give up on that monitor: it is alive".into()));
        }
        tracing::warn!(%id, "an operator has declared a monitor lost");
        self.lost.insert(id);
        Ok(())
    }
}
