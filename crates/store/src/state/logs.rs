//! Every group's log.
//!
//! A checkpoint needs each as it was when its generation closed. It shares them, and one is copied only
//! when it next changes, so that no turn copies them all. Until the next checkpoint it is then ours alone.

use std::cell::Cell;
use std::sync::Arc;

use ballast_map::GroupId;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use crate::Log;

/// The logs as they were at one moment.
pub type SharedLogs = Vec<(GroupId, Arc<Log>)>;

#[derive(Debug, Default)]
pub struct Logs {
    slots: IndexMap<GroupId, Slot, FxBuildHasher>,
    /// Where the last one was found. One request asks for its log many times running.
    latest: Cell<usize>,
}

#[derive(Debug)]
enum Slot {
    Own(Log),
    Shared(Arc<Log>),
}

impl Slot {
    #[inline]
    fn log(&self) -> &Log {
        match self {
            Self::Own(log) => log,
            Self::Shared(log) => log,
        }
    }

    #[inline]
    fn log_mut(&mut self) -> &mut Log {
        if let Self::Shared(_) = self {
            self.take_back();
        }
        let Self::Own(log) = self else { unreachable!("it has been taken back") };
        log
    }

    #[cold]
    fn take_back(&mut self) {
        *self = Self::Own(Arc::unwrap_or_clone(self.take()));
    }

    fn share(&mut self) -> Arc<Log> {
        let log = self.take();
        *self = Self::Shared(log.clone());
        log
    }

    fn take(&mut self) -> Arc<Log> {
        match std::mem::replace(self, Self::Own(Log::empty())) {
            Self::Own(log) => Arc::new(log),
            Self::Shared(log) => log,
        }
    }
}

impl Logs {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn get(&self, group: GroupId) -> Option<&Log> {
        Some(self.slots[self.place_of(group)?].log())
    }

    pub fn get_mut(&mut self, group: GroupId) -> Option<&mut Log> {
        let at = self.place_of(group)?;
        Some(self.slots[at].log_mut())
    }

    /// Gives the group an empty log if it has none.
    pub fn get_or_create(&mut self, group: GroupId) -> &mut Log {
        self.slots.entry(group).or_insert_with(|| Slot::Own(Log::empty())).log_mut()
    }

    pub fn remove(&mut self, group: GroupId) {
        self.slots.swap_remove(&group);
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.slots.keys().copied()
    }

    pub fn values(&self) -> impl Iterator<Item = &Log> {
        self.slots.values().map(Slot::log)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (GroupId, &mut Log)> {
        self.slots.iter_mut().map(|(group, slot)| (*group, slot.log_mut()))
    }

    pub fn share(&mut self) -> SharedLogs {
        self.slots.iter_mut().map(|(group, slot)| (*group, slot.share())).collect()
    }

    #[inline]
    fn place_of(&self, group: GroupId) -> Option<usize> {
        match self.slots.get_index(self.latest.get()) {
            Some((latest, _)) if *latest == group => Some(self.latest.get()),
            _ => self.search(group),
        }
    }

    #[inline(never)]
    fn search(&self, group: GroupId) -> Option<usize> {
        self.slots.get_index_of(&group).inspect(|at| self.latest.set(*at))
    }
}
