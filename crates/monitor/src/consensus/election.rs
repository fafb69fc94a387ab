//! Raft's clock, and when a monitor stands for election.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{MonitorId, Time, mix};
use raft::{INVALID_ID, StateRole};

use super::{Consensus, ELECTION_TICKS, TICK};

/// When there is known to be no leader, the monitors stand in turn, this far apart.
const STAGGER: Duration = Duration::from_millis(50);
const STAGGER_TICKS: usize = STAGGER.as_millis().div_ceil(TICK.as_millis()) as usize;

impl Consensus {
    /// A leader whose link has closed is most likely dead, so there is no need to wait and see.
    pub fn handle_disconnect(&mut self, now: Time, peer: MonitorId) {
        self.try_other_address(peer);
        self.contacts.remove(&peer);
        self.raft.report_unreachable(peer.0);
        if self.leader() == Some(peer) {
            let raft = &mut self.raft.raft;
            raft.become_follower(raft.term, INVALID_ID);
            self.campaign_soon(now);
        }
    }

    pub(super) fn campaign_soon(&mut self, now: Time) {
        let rank = self.addresses.range(..self.id).count() + self.turns_given_up(now);
        self.campaign_at = now + STAGGER * rank.exact::<u32>() + TICK / 2;
    }

    /// A monitor that has lately stalled lets every other stand first.
    fn turns_given_up(&self, now: Time) -> usize {
        let has_stalled = self.handover.has_stalled(now, self.id);
        if has_stalled { self.raft.raft.prs().conf().voters().ids().iter().count() } else { 0 }
    }

    /// Another monitor, whose log ends at `its_last`, has given up on the leader. Ticks are not in
    /// step, so one that was about to do the same does so now, and stands if the other cannot win.
    pub(super) fn handle_candidate(&mut self, now: Time, its_last: (u64, u64)) {
        let (is_ahead, may_stand) = (self.last_entry() > its_last, self.may_stand(now));
        let raft = &mut self.raft.raft;
        if raft.state == StateRole::Follower
            && raft.leader_id != INVALID_ID
            && raft.election_elapsed + 1 >= ELECTION_TICKS
        {
            raft.become_follower(raft.term, INVALID_ID);
            if is_ahead && may_stand {
                self.raft.campaign().ok();
            }
        }
    }

    /// Stands in place of a `candidate` that has lately stalled, and says so. Only once in an election,
    /// since that one may be the only one that can win.
    pub(super) fn stands_instead(
        &mut self,
        now: Time,
        candidate: MonitorId,
        its_last: (u64, u64),
    ) -> bool {
        let stands = self.leader().is_none()
            && self.handover.has_stalled(now, candidate)
            && !self.handover.has_stalled(now, self.id)
            && self.last_entry() >= its_last
            && self.raft.raft.state != StateRole::Candidate
            && self.may_stand(now)
            && !std::mem::replace(&mut self.handover.has_stood_instead, true);
        stands && self.raft.campaign().is_ok()
    }

    fn may_stand(&self, now: Time) -> bool {
        self.is_caught_up() && self.raft.raft.promotable() && !self.stands_back(now)
    }

    /// The tick was `due` a moment ago.
    pub fn tick(&mut self, due: Time, now: Time) {
        self.ticks += 1;
        self.meter.tick(due, now);
        if self.meter.wants_write(now) {
            self.raft.mut_store().touch();
        }
        self.review_fitness(now);
        self.review_floor(now);
        if self.ticks.is_multiple_of(2) {
            self.ask();
        }
        self.complain(now);
        self.pieces.tick(now);
        if self.is_caught_up() || self.rejoining.is_none() && self.leader().is_some() {
            self.tick_raft(now);
        }
    }

    fn tick_raft(&mut self, now: Time) {
        let (may_stand, given_up) = (self.may_stand(now), self.turns_given_up(now));
        let (leader, raft) = (self.leader(), &mut self.raft.raft);
        // Followers of a silent leader stand in turn. After that it is by chance, which the library
        // would draw from the operating system, and a simulation could not replay.
        let is_ahead = |id: &u64| *id < self.id.0 && *id != raft.leader_id;
        let jitter = match leader {
            Some(_) => {
                raft.prs().conf().voters().ids().iter().filter(is_ahead).count() * STAGGER_TICKS
            }
            None => mix(self.seed ^ raft.term).exact::<usize>(),
        };
        let late = (given_up * STAGGER_TICKS).min(ELECTION_TICKS / 2);
        raft.set_randomized_election_timeout(
            ELECTION_TICKS + late + jitter % (ELECTION_TICKS - late),
        );
        if !may_stand
            && raft.state != StateRole::Leader
            && raft.election_elapsed + 1 >= ELECTION_TICKS
        {
            return raft.become_follower(raft.term, INVALID_ID);
        }
        self.raft.tick();
        self.resend_snapshots(now);
        if self.campaign_at <= now {
            self.campaign_at = Time::NEVER;
            if may_stand && self.leader().is_none() {
                self.raft.campaign().ok();
            }
        }
    }
}
