//! A second copy of the state, for work that would hold up the sequencer.
//!
//! A snapshot of the log and a backup each encode the whole state, which with millions of snapshots
//! takes longer than an election's timeout. So would a clone of it. Instead a second copy follows the
//! log, and the driver works on that in another thread, one [`Job`] at a time. While the monitor leads,
//! the [planner](crate::planner) takes its turns there too. So does a [long entry](crate::long_entry).

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::admin::Key;
use crate::applier::{Applied, Applier};
use crate::consensus::{Committed, Consensus, Fold, Folded};
use crate::long_entry::LongEntry;
use crate::planner::{Brief, Findings, Planner};
use crate::state::State;

/// The copy is brought up to date after so many entries, so that a backup never waits for many.
const MAX_BEHIND: u64 = 64;

/// The second copy, and the backups that wait for it.
pub struct Shadow {
    /// Nothing while a job has it.
    copy: Option<Box<(Applier, State)>>,
    /// The last entry that the copy has, or is being given.
    index: u64,
    /// With the entry that each must include.
    backups: BTreeMap<Key, u64>,
}

/// Work that may take seconds, and needs nothing more from the monitor.
pub struct Job {
    copy: Box<(Applier, State)>,
    news: Vec<Committed>,
    long_entry: Option<Bytes>,
    fold: Option<Fold>,
    backups: Vec<Key>,
    errand: Option<(Box<Planner>, Brief)>,
}

/// What a [`Job`] has made.
pub struct Finished {
    copy: Box<(Applier, State)>,
    /// What a long entry has done to that.
    applied: Option<Applied>,
    folded: Option<Folded>,
    backups: Vec<(Key, Bytes)>,
    pub(crate) found: Option<(Box<Planner>, Findings)>,
}

impl Default for Shadow {
    fn default() -> Self {
        Self { copy: Some(Box::default()), index: 0, backups: BTreeMap::new() }
    }
}

impl Shadow {
    /// A request that is repeated keeps its first `index`, which is returned.
    pub fn want_backup(&mut self, key: Key, index: u64) -> u64 {
        *self.backups.entry(key).or_insert(index)
    }

    pub fn retain_backups(&mut self, is_awaited: impl Fn(Key) -> bool) {
        self.backups.retain(|key, _| is_awaited(*key));
    }

    /// The log has been replaced, perhaps by one of another history.
    pub fn start_over(&mut self) {
        self.index = 0;
    }

    pub fn is_free(&self) -> bool {
        self.copy.is_some()
    }

    /// Whether the copy can be brought to just before `entry`.
    pub fn can_apply(&self, consensus: &Consensus, entry: &LongEntry) -> bool {
        self.index < entry.index && consensus.leads_to(entry.index, &entry.bytes)
    }

    /// Afterwards the copy is the sequencer's present state, which is just before the entry.
    pub fn begin_entry(&mut self, consensus: &Consensus, entry: &LongEntry) -> Job {
        let job = self.begin(consensus, entry.index - 1);
        Job { long_entry: Some(entry.bytes.clone()), backups: Vec::new(), ..job }
    }

    /// The copy may be ahead of what this monitor's disk has, and then the fold waits.
    pub fn poll_fold(&mut self, consensus: &Consensus) -> Option<Job> {
        let index = consensus.settled().filter(|it| *it >= self.index && consensus.is_large())?;
        let fold = consensus.due_fold()?;
        Some(Job { fold: Some(fold), ..self.begin(consensus, index) })
    }

    pub fn poll_job(
        &mut self,
        consensus: &Consensus,
        errand: Option<(Box<Planner>, Brief)>,
    ) -> Option<Job> {
        let index = consensus.applied();
        let has_backup = self.backups.values().any(|needed| *needed <= index);
        let is_behind = consensus.is_large() && index >= self.index + MAX_BEHIND;
        (has_backup || is_behind || errand.is_some())
            .then(|| Job { errand, ..self.begin(consensus, index) })
    }

    /// A job that brings the copy to `index`, and makes the backups that need no more.
    fn begin(&mut self, consensus: &Consensus, index: u64) -> Job {
        let due = self.backups.iter().filter(|(_, needed)| **needed <= index);
        Job {
            copy: self.copy.take().expect("one job at a time"),
            backups: due.map(|(key, _)| *key).collect(),
            news: consensus.between(std::mem::replace(&mut self.index, index), index),
            long_entry: None,
            fold: None,
            errand: None,
        }
    }

    /// Returns the backups that are ready.
    pub fn finish(&mut self, finished: Finished, consensus: &mut Consensus) -> Vec<(Key, Bytes)> {
        self.copy = Some(finished.copy);
        finished.folded.into_iter().for_each(|folded| consensus.take_folded(folded));
        finished.backups
    }
}

impl Finished {
    /// If the job has applied a long entry, its copy changes places with `state`.
    pub(crate) fn take_applied(&mut self, state: &mut State) -> Option<Applied> {
        self.applied.take().inspect(|_| std::mem::swap(state, &mut self.copy.1))
    }
}

impl Job {
    /// The outcome goes to [`Sequencer::handle_finished`](crate::Sequencer::handle_finished).
    pub fn run(self) -> Finished {
        let Self { mut copy, news, long_entry, fold, backups, errand } = self;
        let (applier, state) = &mut *copy;
        for committed in news {
            match committed {
                Committed::Snapshot(bytes) => applier.load(state, &bytes),
                Committed::Entry(_, bytes) => _ = applier.apply(state, &bytes),
                Committed::Confirmed(_) => {}
            }
        }
        let applied = long_entry.map(|entry| applier.apply(state, &entry));
        let is_wanted = fold.is_some() || !backups.is_empty();
        let bytes = if is_wanted { applier.encode(state) } else { Bytes::new() };
        let backups = backups.into_iter().map(|key| (key, bytes.clone())).collect();
        let found = errand.map(|(mut planner, brief)| {
            let findings = planner.run(state, brief);
            (planner, findings)
        });
        Finished { copy, applied, folded: fold.map(|fold| fold.complete(bytes)), backups, found }
    }
}
