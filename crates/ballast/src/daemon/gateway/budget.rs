//! How much of a lane's memory a guest may hold, in requests under way and replies not yet taken.
//!
//! Every guest has a small allowance that nobody can take from it. Beyond that it draws on the
//! lane's pool, up to a share. A request that does not fit is left in its socket or ring, which
//! pushes back on that guest alone.

use std::time::Duration;

pub const ALLOWANCE: usize = (1 << 20) + 4096;
const SHARE: usize = 16 << 20;
const POOL: usize = 128 << 20;
/// While the pool is spent, a guest that holds some of it must move an allowance in this time.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// Whether a guest that holds `own` bytes may take `more`, while all together hold `total`.
pub fn admits(total: usize, own: usize, more: usize) -> bool {
    // A request may be larger than a share. It then goes alone.
    own + more <= ALLOWANCE || (!is_spent(total) && (own == 0 || own + more <= SHARE))
}

pub fn is_spent(total: usize) -> bool {
    total >= POOL
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_requests_go_on_when_others_have_spent_the_pool() {
        assert!(admits(10 * POOL, 64 << 10, 4096));
        assert!(!admits(POOL, 0, 2 * ALLOWANCE));
    }

    #[test]
    fn a_request_larger_than_a_share_goes_alone() {
        assert!(admits(0, 0, 2 * SHARE));
        assert!(!admits(4096, 4096, 2 * SHARE));
    }
}
