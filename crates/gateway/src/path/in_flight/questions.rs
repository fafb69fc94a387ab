//! What a lane may ask about requests that are late: its pings and its watches.
//!
//! Requests are mostly late because something is overloaded, and each question adds to that. So they
//! come out of one budget, which the lane's own requests fill. A lone fault is looked into at once, and
//! when everything is late, a lane sends little more than it does when nothing is.

use std::time::Duration;

use ballast_map::{Map, Time};
use ballast_wire::{Allowance, Budget, Price};

const REQUESTS_FOR_EACH: u32 = 4;

/// From the least to the most urgent. Each leaves some of the budget to those that follow it.
#[derive(Clone, Copy)]
pub enum Question {
    /// Whether the node that owes a write is slow itself. Its peers can tell that too.
    IsItSlow,
    /// Who leads the group now. The lane would otherwise hear when it next checks in.
    WhoLeads,
    /// Whether the node is there at all. It cannot be called silent until it has been asked.
    IsItThere,
}

#[derive(Default)]
pub struct Questions {
    budget: Budget,
    /// A lane with no new requests may ask one question in this long.
    cost: Duration,
}

impl Questions {
    pub fn handle_map(&mut self, map: &Map) {
        self.cost = Allowance::gap(map);
    }

    /// A piece has been sent for the first time.
    pub fn earn(&mut self) {
        self.budget.earn(self.cost / REQUESTS_FOR_EACH);
    }

    /// Pays for it if that is possible, and says whether it was.
    pub fn may_ask(&mut self, now: Time, question: Question) -> bool {
        let burst = match question {
            Question::IsItSlow => 24,
            Question::WhoLeads => 32,
            Question::IsItThere => 40,
        };
        self.budget.take(now, Price::one_in(self.cost, burst))
    }
}
