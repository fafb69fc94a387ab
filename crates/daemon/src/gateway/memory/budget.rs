//! Whether a guest's next request may take memory now, or must stay in its socket or ring.
//!
//! A request that waits for its own volume must hold only its own volume's share. So memory is
//! counted by volume, and each has an allowance that nobody can take from it. Beyond that it draws on
//! the gateway's pool, but only for a request that its limits would let start at once. Nobody knows
//! beforehand which requests will stall, so none may take more of the pool than it leaves.
//!
//! A lane that is behind with the nodes' answers finishes that work before it starts much more.
//! Otherwise its own delay would make reads look lost, and their retries would add to it.

use std::time::Duration;

use ballast_gateway::Throttle;

/// What a volume may hold, whatever other volumes do.
pub const ALLOWANCE: usize = (1 << 20) + 4096;
/// What a guest may hold, whatever the other guests of its volume do.
pub const RESERVE: usize = 16 << 10;
/// What a guest may hold and still be served by a lane that is behind.
const MODEST: usize = 128 << 10;
/// What a volume may hold, apart from one last request.
const SHARE: usize = 16 << 20;
/// What all the volumes of a gateway may hold beyond their allowances.
const POOL: usize = 128 << 20;
/// A volume whose former guests have left more than its share and the largest request takes nothing.
const MAX_ABANDONED: usize = SHARE + (32 << 20);
/// While memory is wanted, a guest that keeps some waiting on its socket must move it in this time.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// How often the first in a volume's line asks again. Neither time nor another lane would wake it.
pub const RETRY: Duration = Duration::from_millis(2);

/// How things stand when a guest offers a request. Amounts are in bytes.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    /// What the guest holds.
    pub own: usize,
    /// What its volume holds, `own` and `abandoned` included.
    pub volume: usize,
    /// What the volume's former guests have left unfinished.
    pub abandoned: usize,
    /// How much of the pool is in use.
    pub pool: usize,
    /// How the volume stands with its limits.
    pub throttle: Throttle,
    /// Whether the guest's last request was refused, and so has not waited for the limits.
    pub was_refused: bool,
    /// Whether another guest of the volume is ahead of it in line.
    pub is_preceded: bool,
    /// Whether the lane is behind with the nodes' answers.
    pub is_behind: bool,
}

/// What becomes of a request that is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Admit,
    /// It waits in its volume's line, for the limits or for what others hold.
    Queue,
    /// It waits for the guest's own requests.
    Defer,
}

impl Pressure {
    /// Judges a request that would hold `more` bytes.
    pub fn judge(self, more: usize) -> Verdict {
        let is_alone = self.own == 0;
        let is_small = self.own + more <= RESERVE || self.volume + more <= ALLOWANCE;
        let has_room = (is_small || self.fits_in_pool(more))
            && self.abandoned <= MAX_ABANDONED
            && (is_alone || !self.is_behind || self.own + more <= MODEST);
        let has_turn = match self.throttle {
            Throttle::Unlimited => is_small || !self.is_preceded,
            Throttle::Ready => !self.is_preceded,
            Throttle::Waiting => is_small && !self.is_preceded && !self.was_refused,
        };
        match (has_room, has_turn) {
            (true, true) => Verdict::Admit,
            (false, _) if !is_alone => Verdict::Defer,
            _ => Verdict::Queue,
        }
    }

    /// Whether nothing but other volumes' use of the pool keeps such a request out.
    pub fn may_have_spare(self, more: usize) -> bool {
        excess(self.volume) == 0 && Self { pool: 0, ..self }.judge(more) == Verdict::Admit
    }

    /// Deep queues get only half of the pool. The rest is for guests that have nothing under way.
    fn fits_in_pool(self, more: usize) -> bool {
        let drawn = excess(self.volume + more) - excess(self.volume);
        if self.own == 0 {
            self.volume <= SHARE && self.pool + 2 * drawn <= POOL
        } else {
            self.volume + more <= SHARE && !is_tight(self.pool + drawn)
        }
    }
}

/// How much of what a volume holds comes from the pool.
pub fn excess(held: usize) -> usize {
    held.saturating_sub(ALLOWANCE)
}

/// Whether so much of the pool is in use that a request may have to wait for it.
pub fn is_tight(pool: usize) -> bool {
    pool > POOL / 2
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    fn holding(own: usize) -> Pressure {
        Pressure { own, volume: own, ..Pressure::default() }
    }

    #[test]
    fn small_requests_go_on_when_others_have_spent_the_pool() {
        assert_eq!(Pressure { pool: 10 * POOL, ..holding(64 << 10) }.judge(4096), Admit);
        assert_eq!(Pressure { pool: POOL, ..holding(0) }.judge(2 * ALLOWANCE), Queue);
    }

    #[test]
    fn a_request_larger_than_a_share_goes_alone() {
        assert_eq!(holding(0).judge(2 * SHARE), Admit);
        assert_eq!(holding(4096).judge(2 * SHARE), Defer);
    }

    #[test]
    fn a_lane_that_is_behind_serves_only_its_modest_guests() {
        let behind = |own| Pressure { pool: SHARE, is_behind: true, ..holding(own) };
        assert_eq!([behind(8192).judge(4096), behind(0).judge(SHARE)], [Admit; 2]);
        assert_eq!(behind(MODEST).judge(4096), Defer);
    }

    #[test]
    fn a_throttled_volume_holds_only_its_allowance() {
        let throttled = Pressure { throttle: Throttle::Waiting, ..holding(0) };
        assert_eq!(throttled.judge(ALLOWANCE), Admit);
        assert_eq!(throttled.judge(ALLOWANCE + 1), Queue);
        assert_eq!(Pressure { was_refused: true, ..throttled }.judge(0), Queue);
    }

    #[test]
    fn more_connections_and_former_ones_share_one_share() {
        let crowded = Pressure { volume: SHARE + 1, ..holding(0) };
        assert_eq!([crowded.judge(4096), crowded.judge(ALLOWANCE)], [Admit, Queue]);
        let abandoned = MAX_ABANDONED + 1;
        assert_eq!(Pressure { volume: abandoned, abandoned, ..holding(0) }.judge(0), Queue);
    }

    #[test]
    fn however_many_volumes_stall_with_large_requests_a_smaller_one_has_room() {
        let mut pool = 0;
        while (Pressure { pool, ..holding(0) }).judge(2 * SHARE) == Admit {
            pool += excess(2 * SHARE);
        }
        assert_eq!(Pressure { pool, ..holding(0) }.judge(SHARE), Admit);
    }
}
