//! Walking a group's chunks beside another member's, a page at a time, in both directions: a chunk
//! that only we have was trimmed or deleted while we were away.
//!
//! A page may say which blocks have been [written](crate::missed) since some version of a chunk. If we
//! had that very version, and have only followed the log since, then we lack no others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ballast_map::{ChunkKey, GroupId, Span, Time};
use ballast_store::Store;
use ballast_wire::replica::Written;
use ballast_wire::{Entry, Position};

use super::chunk::{ChunkRepair, Purpose};
use crate::context::Context;

/// How many chunks' former versions are remembered. Any more are compared.
const MAX_FORMER: usize = 4096;

pub(super) struct Survey {
    pub purpose: Purpose,
    /// This node held nothing of the group when the catch-up began.
    pub is_new_copy: bool,
    /// The chunks that need a look and have not had one.
    pub todo: VecDeque<ChunkKey>,
    /// Those that wait until there is room for them.
    pub roomless: BTreeSet<ChunkKey>,
    pub page: Page,
    /// The token of the request for the next page, and when it was sent.
    pub asked: Option<(u64, Time)>,
    /// The versions of chunks that are yet to be listed, before the live log left them unsynced.
    pub former: BTreeMap<ChunkKey, Position>,
    /// For some of `todo`, all the blocks that we may lack.
    pub missed: BTreeMap<ChunkKey, Vec<Span>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Page {
    After(Option<ChunkKey>),
    End,
}

impl Survey {
    pub fn new(purpose: Purpose) -> Self {
        Self {
            purpose,
            is_new_copy: false,
            todo: VecDeque::new(),
            roomless: BTreeSet::new(),
            page: Page::After(None),
            asked: None,
            former: BTreeMap::new(),
            missed: BTreeMap::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.page == Page::End && self.todo.is_empty() && self.roomless.is_empty()
    }

    /// An entry is about to be applied.
    pub fn note_applied(&mut self, store: &Store, entry: &Entry) {
        // It may have been trimmed, and need no room after all.
        self.todo.extend(self.roomless.take(&entry.key));
        let is_unlisted = matches!(self.page, Page::After(after) if after < Some(entry.key));
        if is_unlisted && self.purpose == Purpose::CatchUp && self.former.len() < MAX_FORMER {
            let ours = store.version(entry.key);
            if ours != entry.previous && ours != Position::UNSYNCED {
                self.former.insert(entry.key, ours);
            }
        }
    }

    /// Keeps what the next page says was `written` to chunks, where it starts from what we had.
    pub fn note_written(&mut self, store: &Store, written: Vec<Written>) {
        for Written { key, base, runs } in written {
            let had = match store.version(key) {
                Position::UNSYNCED => self.former.get(&key).copied(),
                ours => Some(ours),
            };
            if had == Some(base) && !runs.is_empty() && runs.iter().all(|it| it.is_valid()) {
                self.missed.insert(key, runs);
            }
        }
    }

    /// Takes the next chunk to look at. A layer that we hold waits while a lower one is being caught up,
    /// which may need its blocks.
    pub fn next_chunk(&mut self, cx: &Context, under_way: &[ChunkRepair]) -> Option<ChunkKey> {
        let must_wait = |key: ChunkKey| {
            let mut others = under_way.iter().filter(|it| it.purpose == Purpose::CatchUp);
            others.any(|it| (key.in_layer(0)..key).contains(&it.key))
                && cx.store.version(key) != Position::ZERO
        };
        let next = self.todo.iter().position(|key| !must_wait(*key));
        next.and_then(|at| self.todo.remove(at)).or_else(|| {
            let key = *self.roomless.first()?;
            let may_go_on = cx.can_repair(key) || cx.map().deleted.contains(key.volume);
            may_go_on.then(|| self.roomless.pop_first())?
        })
    }

    /// A version names a chunk's contents, so catch-up looks only where versions differ. Rot keeps
    /// its version, so a scrub looks at everything.
    pub fn compare(
        &mut self,
        cx: &Context,
        group: GroupId,
        theirs: Vec<(ChunkKey, Position)>,
        more: bool,
    ) {
        let Page::After(after) = self.page else { return };
        let end = theirs.last().map(|(key, _)| *key).filter(|_| more);
        let mut chunks: BTreeMap<_, _> = theirs.into_iter().collect();
        for (key, _) in
            cx.store.chunks(group, after).take_while(|(key, _)| end.is_none_or(|end| *key <= end))
        {
            chunks.entry(key).or_insert(Position::ZERO);
        }
        let wanted = chunks.into_iter().filter(|&(key, theirs)| {
            let differs = || cx.store.version(key) != theirs || theirs == Position::UNSYNCED;
            cx.map().group_of(key) == group && (self.purpose == Purpose::Scrub || differs())
        });
        self.todo.extend(wanted.map(|(key, _)| key));
        self.page = end.map_or(Page::End, |end| Page::After(Some(end)));
        self.former.retain(|key, _| end.is_some_and(|end| *key > end));
        self.asked = None;
    }
}
