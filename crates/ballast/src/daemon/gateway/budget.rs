//! How much of a lane's memory a guest may hold, in requests under way and replies not yet taken.
//!
//! Every guest has a small allowance that nobody can take from it. Beyond that it draws on the
//! lane's pool, up to a share. A request that does not fit is left in its socket or ring, which
//! pushes back on that guest alone.
//!
//! A lane that is behind with the nodes' answers finishes that work before it starts much more.
//! Otherwise its own delay would make reads look lost, and their retries would add to it.

use std::time::Duration;

pub const ALLOWANCE: usize = (1 << 20) + 4096;
/// What a guest may hold and still be served by a lane that is behind.
const MODEST: usize = 128 << 10;
const SHARE: usize = 16 << 20;
const POOL: usize = 128 << 20;
/// While the pool is spent, a guest that holds some of it must move an allowance in this time.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// The rest of the lane, as one guest sees it.
#[derive(Clone, Copy)]
pub struct Pressure {
    /// What the other guests hold.
    pub others: usize,
    pub is_behind: bool,
}

impl Pressure {
    /// Whether a guest that holds `own` bytes may take `more`. A request that is too large for any
    /// limit goes alone.
    pub fn admits(self, own: usize, more: usize) -> bool {
        let is_within = |limit| own == 0 || own + more <= limit;
        let has_room =
            own + more <= ALLOWANCE || (!is_spent(self.others + own) && is_within(SHARE));
        has_room && (!self.is_behind || is_within(MODEST))
    }
}

pub fn is_spent(total: usize) -> bool {
    total >= POOL
}

#[cfg(test)]
mod tests {
    use super::*;

    fn beside(others: usize) -> Pressure {
        Pressure { others, is_behind: false }
    }

    #[test]
    fn small_requests_go_on_when_others_have_spent_the_pool() {
        assert!(beside(10 * POOL).admits(64 << 10, 4096));
        assert!(!beside(POOL).admits(0, 2 * ALLOWANCE));
    }

    #[test]
    fn a_request_larger_than_a_share_goes_alone() {
        assert!(beside(0).admits(0, 2 * SHARE));
        assert!(!beside(0).admits(4096, 2 * SHARE));
    }

    #[test]
    fn a_lane_that_is_behind_serves_only_its_modest_guests() {
        let behind = Pressure { others: SHARE, is_behind: true };
        assert!(behind.admits(8192, 4096) && behind.admits(0, SHARE));
        assert!(!behind.admits(MODEST, 4096));
    }
}
