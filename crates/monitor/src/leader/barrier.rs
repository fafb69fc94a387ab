//! Holds requests until a quorum has confirmed, after they came, that this monitor still leads.

const MAX_WAITING: usize = 1 << 16;
/// Room beyond that for admins' requests alone.
const RESERVED: usize = 1 << 14;

/// One round is out at a time, and whatever comes meanwhile shares the next. A fleet renews thousands
/// of leases a second, so requests that can wait begin only one round between two ticks.
pub struct Barrier<T> {
    round: u64,
    confirming: Vec<T>,
    next: Vec<T>,
    /// Whatever is next may begin a round.
    is_due: bool,
}

impl<T> Barrier<T> {
    pub fn new(term: u64) -> Self {
        Self { round: term << 40, confirming: Vec::new(), next: Vec::new(), is_due: true }
    }

    /// A request that finds no room is dropped, and its sender repeats it.
    pub fn defer(&mut self, request: T, can_wait: bool) {
        self.is_due |= !can_wait;
        if self.next.len() < MAX_WAITING {
            self.next.push(request);
        }
    }

    /// As [`Barrier::defer`], with room that no number of other requests can take.
    pub fn defer_reserved(&mut self, request: T) {
        self.is_due = true;
        if self.next.len() < MAX_WAITING + RESERVED {
            self.next.push(request);
        }
    }

    pub fn tick(&mut self) {
        self.is_due = true;
    }

    pub fn can_begin(&self) -> bool {
        self.is_due && self.confirming.is_empty() && !self.next.is_empty()
    }

    pub fn begin(&mut self) -> Option<u64> {
        self.can_begin().then(|| {
            self.confirming = std::mem::take(&mut self.next);
            self.round += 1;
            self.is_due = false;
            self.round
        })
    }

    pub fn end(&mut self, round: u64) -> Vec<T> {
        if round == self.round { std::mem::take(&mut self.confirming) } else { Vec::new() }
    }
}
