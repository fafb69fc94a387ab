//! The one rate limiter: a token bucket that is kept as the time at which it will be full again.

use std::time::Duration;

use ballast_map::Time;

/// What something costs a [`Budget`], which earns one second in each second.
#[derive(Clone, Copy, Debug)]
pub struct Price {
    /// How long it takes to earn.
    pub cost: Duration,
    /// The most that the budget can save up.
    pub savings: Duration,
}

impl Price {
    /// A `burst` may go at once after a quiet time, and then one in each `gap`.
    pub const fn one_in(gap: Duration, burst: u32) -> Self {
        Self { cost: gap, savings: gap.saturating_mul(burst) }
    }
}

/// It begins full, and needs no timer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    full_at: Time,
}

impl Budget {
    /// When it can next pay `price`.
    pub fn ready_at(self, price: Price) -> Time {
        self.full_at + price.cost - price.savings
    }

    /// Pays `price` if it can, and says whether it did.
    pub fn take(&mut self, now: Time, price: Price) -> bool {
        let full_at = self.full_at.max(now) + price.cost;
        let can_pay = full_at - now <= price.savings;
        if can_pay {
            self.full_at = full_at;
        }
        can_pay
    }

    /// Pays as much of `price` as it has, for something that could not wait. That runs up no debt.
    pub fn spend(&mut self, now: Time, price: Price) {
        self.full_at = (self.full_at.max(now) + price.cost).min(now + price.savings);
    }

    /// Adds to what it has, beyond what time brings. It saves no more for that than it can anyway.
    pub fn earn(&mut self, amount: Duration) {
        self.full_at = self.full_at - amount;
    }

    /// Whether it is as good as new, so that it can be forgotten.
    pub fn is_full(self, now: Time) -> bool {
        self.full_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(10);
    const PRICE: Price = Price::one_in(GAP, 3);

    #[test]
    fn a_budget_allows_a_burst_and_then_a_steady_rate() {
        let (mut budget, start) = (Budget::default(), Time(0) + GAP * 100);
        assert_eq!([(); 4].map(|()| budget.take(start, PRICE)), [true, true, true, false]);
        assert_eq!(budget.ready_at(PRICE), start + GAP);
        assert_eq!([(); 2].map(|()| budget.take(start + GAP, PRICE)), [true, false]);
    }

    #[test]
    fn spending_beyond_a_budget_runs_up_no_debt() {
        let mut budget = Budget::default();
        (0..100).for_each(|_| budget.spend(Time(0), PRICE));
        assert_eq!(budget.ready_at(PRICE), Time(0) + GAP);
        assert!(budget.is_full(Time(0) + GAP * 3));
    }
}
