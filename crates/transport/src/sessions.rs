//! The table of sessions: their timers, and the sum of their memory.

use std::time::Duration;

use ballast_map::{Peer, Time};
use rustc_hash::FxHashMap;

use crate::session::Session;
use crate::timers::Timers;

/// A session that has been unused for this long frees its buffers and ciphers.
const IDLE_AFTER: Duration = Duration::from_secs(1);
const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// A session's place in the table. It never changes.
pub(crate) type Index = u32;

#[derive(Default)]
pub(crate) struct Sessions {
    entries: Vec<Entry>,
    by_peer: FxHashMap<Peer, Index>,
    /// Those that are not idle.
    active: Vec<Index>,
    /// Those that may have something to send.
    touched: Vec<Index>,
    timers: Timers,
    next_sweep: Time,
    /// What all outgoing streams hold.
    pub queued: usize,
    /// What all incoming streams hold.
    pub unfinished: usize,
}

struct Entry {
    session: Session,
    /// Nothing while the session is idle.
    last_used: Option<Time>,
    is_touched: bool,
    timer: Time,
    /// Its parts of the two sums.
    held: (usize, usize),
}

pub(crate) fn place(index: Index) -> usize {
    usize::try_from(index).expect("an index fits")
}

impl Sessions {
    pub fn find(&self, peer: Peer) -> Option<Index> {
        self.by_peer.get(&peer).copied()
    }

    pub fn get(&self, index: Index) -> Option<&Session> {
        self.entries.get(place(index)).map(|entry| &entry.session)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Index, &Session)> {
        (0..).zip(self.entries.iter().map(|entry| &entry.session))
    }

    pub fn is_active(&self, index: Index) -> bool {
        self.entries[place(index)].last_used.is_some()
    }

    pub fn insert(&mut self, make: impl FnOnce(Index) -> Session) -> Index {
        let index = Index::try_from(self.entries.len()).expect("peers are fewer than that");
        let session = make(index);
        self.by_peer.insert(session.peer, index);
        self.entries.push(Entry {
            session,
            last_used: None,
            is_touched: false,
            timer: Time::NEVER,
            held: (0, 0),
        });
        index
    }

    /// Changes a session, which then gets a turn to send.
    pub fn touch<T>(
        &mut self,
        now: Time,
        index: Index,
        change: impl FnOnce(&mut Session) -> T,
    ) -> T {
        self.note_use(now, index);
        self.update(index, change)
    }

    /// Changes a session, and keeps the sums true.
    pub fn update<T>(&mut self, index: Index, change: impl FnOnce(&mut Session) -> T) -> T {
        let result = change(&mut self.entries[place(index)].session);
        self.recount(index);
        result
    }

    fn note_use(&mut self, now: Time, index: Index) {
        let entry = &mut self.entries[place(index)];
        if entry.last_used.replace(now).is_none() {
            self.active.push(index);
        }
        if !std::mem::replace(&mut entry.is_touched, true) {
            self.touched.push(index);
        }
    }

    fn recount(&mut self, index: Index) {
        let Entry { session, held, .. } = &mut self.entries[place(index)];
        let now_held = (session.outgoing.frames.held(), session.incoming.held());
        self.queued = self.queued - held.0 + now_held.0;
        self.unfinished = self.unfinished - held.1 + now_held.1;
        *held = now_held;
    }

    /// Gives each session that was touched its turn, and notes when it wants the next.
    pub fn serve_touched(&mut self, mut serve: impl FnMut(&mut Session)) {
        for index in self.touched.drain(..) {
            let entry = &mut self.entries[place(index)];
            entry.is_touched = false;
            serve(&mut entry.session);
            let timer = entry.session.poll_timeout();
            if std::mem::replace(&mut entry.timer, timer) != timer {
                self.timers.set(index, timer);
            }
        }
    }

    /// The next session whose timer has run out.
    pub fn pop_due(&mut self, now: Time) -> Option<Index> {
        let (_, index) = self.timers.first().filter(|(due, _)| *due <= now)?;
        self.timers.set(index, Time::NEVER);
        self.entries[place(index)].timer = Time::NEVER;
        Some(index)
    }

    pub fn poll_timeout(&self) -> Time {
        match self.timers.first() {
            _ if !self.touched.is_empty() => Time(0),
            Some((due, _)) => due,
            None => Time::NEVER,
        }
    }

    /// Has unused sessions go idle, and shows the rest to `count`. Returns whether it was time to. It sets
    /// no timer, since machines take turns often enough.
    pub fn sweep(&mut self, now: Time, mut count: impl FnMut(&Session)) -> bool {
        if now < self.next_sweep {
            return false;
        }
        self.next_sweep = now + SWEEP_EVERY;
        let mut active = std::mem::take(&mut self.active);
        active.retain(|&index| {
            let is_unused =
                self.entries[place(index)].last_used.is_some_and(|at| now - at >= IDLE_AFTER);
            let is_idle = is_unused && self.update(index, Session::go_idle);
            if is_idle {
                self.entries[place(index)].last_used = None;
            } else {
                count(&self.entries[place(index)].session);
            }
            !is_idle
        });
        self.active = active;
        true
    }
}
