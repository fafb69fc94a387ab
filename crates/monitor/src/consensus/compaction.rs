//! Folding the log into a snapshot: at once while the state is small, and otherwise in two steps,
//! between which the [shadow](crate::shadow) encodes it.

use bytes::Bytes;
use raft::eraftpb::EntryType;

use super::log::{Fold, Folded};
use super::{Committed, Consensus};

/// A state that may be larger takes too long to encode between two heartbeats.
const MAX_SMALL_BYTES: usize = 4 << 20;

impl Consensus {
    /// Whether the state is to be encoded in another thread.
    pub fn is_large(&self) -> bool {
        self.raft.store().state().len() + self.log_bytes() > MAX_SMALL_BYTES
    }

    /// The last entry that has been given out.
    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// The last entry that has been given out, and is also on this monitor's disk.
    pub fn settled(&self) -> Option<u64> {
        let (applied, base) = (self.raft.raft.raft_log.applied, self.raft.store().base());
        (applied >= base && base > 0).then_some(applied)
    }

    /// What leads from the state at `index` to the one at `last`, which has been given out.
    pub fn between(&self, index: u64, last: u64) -> Vec<Committed> {
        let log = self.raft.store();
        let snapshot = (index < log.base()).then(|| Committed::Snapshot(log.state().clone()));
        let entries = log.after(index).iter().take_while(|it| it.index <= last);
        let entries =
            entries.filter(|it| it.entry_type == EntryType::EntryNormal && !it.data.is_empty());
        snapshot
            .into_iter()
            .chain(entries.map(|it| Committed::Entry(it.index, it.data.clone())))
            .collect()
    }

    /// Whether the log still leads to this entry, which has been given out. A snapshot may have replaced it.
    pub fn leads_to(&self, index: u64, entry: &Bytes) -> bool {
        let log = self.raft.store();
        log.base() < index
            && log.after(index - 1).first().is_some_and(|it| it.data == entry)
            && !self.committed.iter().any(|it| matches!(it, Committed::Snapshot(_)))
    }

    /// The snapshot that is due, of the state that is settled. A change of members calls for one,
    /// because a new monitor accepts only one that names it. So does a new format, after which the
    /// disk has nothing of the last.
    pub fn due_fold(&self) -> Option<Fold> {
        let log = self.raft.store();
        let index = self.settled().filter(|it| *it > log.base())?;
        let members = || self.raft.raft.prs().conf().to_conf_state();
        let is_due = log.is_long() || self.have_members_changed() || log.is_converted_by(index);
        is_due.then(|| log.begin_fold(index, members()))
    }

    /// A later snapshot may have overtaken it.
    pub fn take_folded(&mut self, folded: Folded) {
        if folded.index() > self.raft.store().base() && Some(folded.index()) <= self.settled() {
            self.raft.mut_store().compact(folded);
        }
    }

    /// To be called when nothing is left to apply.
    pub fn compact_if_small(&mut self, state: impl FnOnce() -> Bytes) {
        if !self.is_large()
            && self.settled() == Some(self.applied)
            && let Some(fold) = self.due_fold()
        {
            self.take_folded(fold.complete(state()));
        }
    }

    /// Since the last snapshot.
    pub(super) fn have_members_changed(&self) -> bool {
        self.members_changed_at > self.raft.store().base()
    }
}
