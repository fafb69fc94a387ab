//! How much work on news one credential can call for.
//!
//! A question costs more to answer than to ask, and a forgery more to check than to make. So each has
//! a price in time, and a credential that has spent its budget is ignored. Genuine news is free, since
//! the monitors make only so much.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Peer, Time};

use crate::{Budget, Price};

const MAX_SAVINGS: Duration = Duration::from_secs(1);
const PER_ANSWER: Duration = Duration::from_micros(250);
/// This allows 10 MB a second.
const PER_BYTE: Duration = Duration::from_nanos(100);

/// What a message will cost is not known beforehand, so a credential must have this much in hand.
const DEPOSIT: Price = Price { cost: Duration::from_millis(250), savings: MAX_SAVINGS };

#[derive(Default)]
pub(super) struct Ration {
    budgets: BTreeMap<Peer, Budget>,
}

impl Ration {
    pub fn allows(&self, now: Time, peer: Peer) -> bool {
        self.budgets.get(&peer.credential()).is_none_or(|budget| budget.ready_at(DEPOSIT) <= now)
    }

    pub fn charge_answer(&mut self, now: Time, peer: Peer, bytes: usize) {
        self.charge(now, peer, PER_ANSWER + PER_BYTE * bytes.clamped::<u32>());
    }

    pub fn charge_forgery(&mut self, now: Time, peer: Peer) {
        self.charge(now, peer, MAX_SAVINGS);
    }

    fn charge(&mut self, now: Time, peer: Peer, cost: Duration) {
        let budget = self.budgets.entry(peer.credential()).or_default();
        budget.spend(now, Price { cost, savings: MAX_SAVINGS });
    }
}
