//! How much excess one volume may have outstanding at each node.
//!
//! Each answer says what the node will take from the volume, as in credit-based flow control (Kung and
//! Morris, 1995). What does not fit waits here, where it delays nobody else.
//!
//! A group may stall, and its pieces would then hold the node's credit for ever. So a piece that is
//! overdue stops counting against its node, and counts against its group instead.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{GroupId, NodeId, Time};
use ballast_wire::share::Credit;
use rustc_hash::FxHashMap;

use crate::slot::JobSlot;

const OVERDUE: Duration = Duration::from_millis(20);
/// How long one node's credit is taken as a guide to the next one's.
const GUIDES_FOR: Duration = Duration::from_secs(1);

/// Where a piece is bound for.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// The primary for a write, and the usual member for a read.
    pub node: NodeId,
    pub flow: Flow,
}

/// A group's reads go on while its writes are stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flow {
    Reads(GroupId),
    Writes(GroupId),
}

/// The credit that one piece holds.
#[derive(Clone, Copy, Debug)]
pub struct Debit {
    route: Route,
    serial: u64,
    cost: u32,
    sent: Time,
}

/// One volume's credit at every node.
#[derive(Default)]
pub struct Credits {
    /// Only for nodes at which something is outstanding or waiting.
    accounts: FxHashMap<NodeId, Account>,
    /// The nodes that commands are waiting for.
    awaited: Vec<NodeId>,
    latest: Option<(Credit, Time)>,
    /// The cost of the overdue pieces, and the commands that wait behind them.
    stalls: FxHashMap<Flow, (u32, Vec<JobSlot>)>,
    serial: u64,
}

struct Account {
    credit: Credit,
    outstanding: u32,
    /// Oldest first. None of these has been found overdue.
    debits: VecDeque<Debit>,
    /// Each with its place in the order of all that wait.
    waiting: VecDeque<(u64, JobSlot)>,
}

impl Credits {
    /// What the node allows, or else what another has lately.
    pub fn at(&self, now: Time, node: NodeId) -> Credit {
        self.accounts.get(&node).map_or_else(|| self.guide(now), |account| account.credit)
    }

    /// Whether a command may go without waiting its turn.
    pub fn is_clear(&self, route: Route) -> bool {
        let is_free = |account: &Account| account.has_room() && account.waiting.is_empty();
        self.accounts.get(&route.node).is_none_or(is_free) && !self.stalls.contains_key(&route.flow)
    }

    /// Lets a command wait for credit, behind the others or ahead of them.
    pub fn wait(&mut self, now: Time, route: Route, job: JobSlot, goes_first: bool) {
        self.serial += 1;
        let place = self.serial;
        let waiting = &mut self.account(now, route.node).waiting;
        let is_first = waiting.is_empty();
        if goes_first {
            waiting.push_front((0, job));
        } else {
            waiting.push_back((place, job));
        }
        if is_first {
            self.awaited.push(route.node);
        }
    }

    /// The oldest command that has credit. Failing that, when one may have if nothing is answered.
    ///
    /// If nodes took turns instead, then under a window all would gather at the one that has most to do.
    pub fn next(&mut self, now: Time) -> Result<JobSlot, Time> {
        let (mut oldest, mut due) = (None, Time::NEVER);
        for (at, node) in self.awaited.iter().enumerate() {
            let account = self.accounts.get_mut(node).expect("commands wait there");
            while !account.has_room()
                && let Some(late) = account.debits.pop_front_if(|it| now - it.sent >= OVERDUE)
            {
                account.outstanding -= late.cost;
                self.stalls.entry(late.route.flow).or_default().0 += late.cost;
            }
            if account.has_room() {
                oldest = oldest.into_iter().chain([(account.waiting[0].0, at)]).min();
            } else if let Some(debit) = account.debits.front() {
                due = due.min(debit.sent + OVERDUE);
            }
        }
        let (_, at) = oldest.ok_or(due)?;
        let node = self.awaited.remove(at);
        let waiting = &mut self.accounts.get_mut(&node).expect("it was just seen").waiting;
        let (_, job) = waiting.pop_front().expect("it was just seen");
        if !waiting.is_empty() {
            self.awaited.push(node);
        }
        Ok(job)
    }

    /// Sets the command aside if its group has a whole credit overdue, and says whether it did.
    pub fn hold_if_stalled(&mut self, now: Time, route: Route, job: JobSlot) -> bool {
        let credit = self.at(now, route.node).cost();
        let stall = self.stalls.get_mut(&route.flow).filter(|(overdue, _)| *overdue >= credit);
        stall.map(|(_, held)| held.push(job)).is_some()
    }

    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// A piece is being sent.
    pub fn debit(&mut self, now: Time, route: Route, cost: u32) -> Debit {
        self.serial += 1;
        let debit = Debit { route, serial: self.serial, cost, sent: now };
        let account = self.account(now, route.node);
        account.outstanding += cost;
        account.debits.push_back(debit);
        debit
    }

    /// An answer has brought this credit, to a piece that may hold some.
    pub fn hear(&mut self, now: Time, debit: Option<Debit>, credit: Credit) {
        self.latest = Some((credit, now));
        if let Some(account) = debit.and_then(|it| self.accounts.get_mut(&it.route.node)) {
            account.credit = credit;
        }
    }

    /// The piece is over. Returns the commands that were set aside behind it.
    pub fn repay(&mut self, debit: Debit) -> Vec<JobSlot> {
        let Route { node, flow } = debit.route;
        if let Some(account) = self.accounts.get_mut(&node)
            && let Ok(at) = account.debits.binary_search_by_key(&debit.serial, |it| it.serial)
        {
            account.debits.remove(at);
            account.outstanding -= debit.cost;
            return Vec::new();
        }
        let (overdue, held) = self.stalls.get_mut(&flow).expect("the piece was found overdue");
        *overdue -= debit.cost;
        let held = std::mem::take(held);
        if *overdue == 0 {
            self.stalls.remove(&flow);
        }
        held
    }

    /// Forgets the node if nothing is outstanding or waiting there.
    pub fn tidy(&mut self, debit: Debit) {
        let is_idle = |account: &Account| account.debits.is_empty() && account.waiting.is_empty();
        if self.accounts.get(&debit.route.node).is_some_and(is_idle) {
            self.accounts.remove(&debit.route.node);
        }
    }

    fn guide(&self, now: Time) -> Credit {
        let recent = self.latest.filter(|(_, heard)| now - *heard < GUIDES_FOR);
        recent.map_or(Credit::FIRST, |(credit, _)| credit)
    }

    fn account(&mut self, now: Time, node: NodeId) -> &mut Account {
        let credit = self.guide(now);
        let (debits, waiting) = Default::default();
        self.accounts.entry(node).or_insert(Account { credit, outstanding: 0, debits, waiting })
    }
}

impl Account {
    fn has_room(&self) -> bool {
        self.outstanding < self.credit.cost()
    }
}
