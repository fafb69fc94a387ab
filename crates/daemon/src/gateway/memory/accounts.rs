//! What each volume of a lane holds of the gateway's memory, and who waits for more.
//!
//! An account outlives the volume's connections for as long as their commands are unfinished, so
//! reconnecting gains nothing. `budget` decides what may be added to it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use ballast_gateway::{ClientId, Gateway};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::budget::{self, Pressure};
use super::spare::Trial;

/// What all the lanes hold beyond their volumes' allowances. Small requests leave it alone.
#[derive(Clone, Default)]
pub struct Pool {
    bytes: Arc<AtomicUsize>,
    is_spare_taken: Arc<AtomicBool>,
}

/// The accounts of one lane.
pub struct Accounts {
    pool: Pool,
    accounts: Slab<Account>,
    by_volume: FxHashMap<String, usize>,
    /// Accounts that a guest has left, and that may still hold its commands.
    draining: BTreeSet<usize>,
    /// Accounts with a line.
    queued: BTreeSet<usize>,
    /// Guests that have come to the front of a line.
    promoted: Vec<ClientId>,
    /// This lane's part of the pool.
    drawn: usize,
}

#[derive(Default)]
struct Account {
    volume: String,
    guests: usize,
    held: usize,
    abandoned: usize,
    has_spare: bool,
    line: VecDeque<ClientId>,
}

/// One guest's part in its volume's account.
pub struct Holding {
    client: ClientId,
    account: usize,
    held: usize,
    is_in_line: bool,
    pub trial: Trial,
}

impl Accounts {
    /// No accounts yet, on a lane that shares `pool` with the others.
    pub fn new(pool: Pool) -> Self {
        Self {
            pool,
            accounts: Slab::new(),
            by_volume: FxHashMap::default(),
            draining: BTreeSet::new(),
            queued: BTreeSet::new(),
            promoted: Vec::new(),
            drawn: 0,
        }
    }

    /// Adds a guest that holds nothing.
    pub fn join(&mut self, volume: &str, client: ClientId) -> Holding {
        let account = *self.by_volume.entry(volume.to_owned()).or_insert_with(|| {
            self.accounts.insert(Account { volume: volume.to_owned(), ..Account::default() })
        });
        self.accounts[account].guests += 1;
        Holding { client, account, held: 0, is_in_line: false, trial: Trial::None }
    }

    /// Removes a guest. What it held counts as abandoned until [`Self::settle`] knows better.
    pub fn leave(&mut self, mut holding: Holding) {
        self.leave_line(&mut holding);
        let account = &mut self.accounts[holding.account];
        account.guests -= 1;
        account.abandoned += holding.held;
        self.draining.insert(holding.account);
    }

    /// Gives back what former guests' commands no longer hold, and closes unused accounts.
    pub fn settle(&mut self, gateway: &Gateway) {
        for number in std::mem::take(&mut self.draining) {
            let account = &mut self.accounts[number];
            let left = usize::try_from(gateway.abandoned(&account.volume)).unwrap_or(usize::MAX);
            let before = std::mem::replace(&mut account.abandoned, left);
            self.change(number, before, left);
            if left > 0 {
                self.draining.insert(number);
            } else if self.accounts[number].guests == 0 {
                self.by_volume.remove(&self.accounts.remove(number).volume);
            }
        }
    }

    /// Notes that a guest now holds `held` bytes, and returns what it held before.
    pub fn count(&mut self, holding: &mut Holding, held: usize) -> usize {
        let before = std::mem::replace(&mut holding.held, held);
        self.change(holding.account, before, held);
        before
    }

    /// The part of a guest's pressure that comes from memory.
    pub fn pressure(&self, holding: &Holding) -> Pressure {
        let account = &self.accounts[holding.account];
        Pressure {
            own: holding.held,
            volume: account.held,
            abandoned: account.abandoned,
            pool: self.pool.bytes.load(Ordering::Relaxed),
            is_preceded: account.line.front().is_some_and(|&first| first != holding.client),
            ..Pressure::default()
        }
    }

    /// Puts a guest at the end of its volume's line, unless it has a place there.
    pub fn join_line(&mut self, holding: &mut Holding) {
        if !std::mem::replace(&mut holding.is_in_line, true) {
            self.accounts[holding.account].line.push_back(holding.client);
            if self.queued.insert(holding.account) {
                self.promoted.push(holding.client);
            }
        }
    }

    /// Takes a guest out of its volume's line, if it is there.
    pub fn leave_line(&mut self, holding: &mut Holding) {
        if std::mem::take(&mut holding.is_in_line) {
            let line = &mut self.accounts[holding.account].line;
            line.retain(|&client| client != holding.client);
            match line.front() {
                Some(&first) => self.promoted.push(first),
                None => _ = self.queued.remove(&holding.account),
            }
        }
    }

    /// A guest that has just come to the front of a line, and should offer its request again.
    pub fn poll_promoted(&mut self) -> Option<ClientId> {
        self.promoted.pop()
    }

    /// The first guest of every line.
    pub fn first_in_line(&self) -> impl Iterator<Item = ClientId> {
        self.queued.iter().map(|&account| self.accounts[account].line[0])
    }

    /// Gives a guest's volume the [spare](super::spare), if that is free. The caller then counts its request.
    pub fn take_spare(&mut self, holding: &Holding) -> bool {
        let was_free = !self.pool.is_spare_taken.swap(true, Ordering::Relaxed);
        self.accounts[holding.account].has_spare |= was_free;
        was_free
    }

    /// Whether this lane holds any of the pool.
    pub fn is_drawing(&self) -> bool {
        self.drawn > 0
    }

    /// Whether what a guest holds may be keeping another waiting.
    pub fn is_wanted(&self, holding: &Holding) -> bool {
        let Pressure { volume, pool, is_preceded, .. } = self.pressure(holding);
        budget::excess(volume) > 0 && (is_preceded || budget::is_tight(pool))
    }

    fn change(&mut self, account: usize, before: usize, after: usize) {
        let Account { held, has_spare, .. } = &mut self.accounts[account];
        let was_drawn = budget::excess(*held);
        *held = *held + after - before;
        let drawn = budget::excess(*held);
        if drawn == 0 && std::mem::take(has_spare) {
            self.pool.is_spare_taken.store(false, Ordering::Relaxed);
        }
        self.drawn = self.drawn + drawn - was_drawn;
        if drawn > was_drawn {
            self.pool.bytes.fetch_add(drawn - was_drawn, Ordering::Relaxed);
        } else if drawn < was_drawn {
            self.pool.bytes.fetch_sub(was_drawn - drawn, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::budget::Verdict;
    use super::*;

    /// Every trial is answered, and the request that follows it is never.
    #[test]
    #[should_panic = "known issue k-24"]
    fn the_largest_request_finds_room_however_many_others_have_stalled() {
        const LARGEST: usize = 32 << 20;
        let mut accounts = Accounts::new(Pool::default());
        for number in 0..16 {
            let mut holding = accounts.join(&number.to_string(), ClientId(number));
            let pressure = accounts.pressure(&holding);
            let has_room = pressure.judge(LARGEST) == Verdict::Admit
                || pressure.may_have_spare(LARGEST) && accounts.take_spare(&holding);
            assert!(has_room, "known issue k-24: it waits behind {number} stalled volumes");
            accounts.count(&mut holding, LARGEST);
        }
    }
}
