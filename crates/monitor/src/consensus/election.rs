//! Raft's clock, and when a monitor stands for election.

use std::time::Duration;

use ballast_map::{MonitorId, Time, mix};
use raft::{INVALID_ID, StateRole};

use super::{Consensus, ELECTION_TICKS, TICK};

/// When there is known to be no leader, the monitors stand in turn, this far apart.
const STAGGER: Duration = Duration::from_millis(50);

impl Consensus {
    /// A leader whose link has closed is most likely dead, so there is no need to wait and see.
    pub fn handle_disconnect(&mut self, now: Time, peer: MonitorId) {
        self.contacts.remove(&peer);
        self.raft.report_unreachable(peer.0);
        if self.leader() == Some(peer) {
            let raft = &mut self.raft.raft;
            raft.become_follower(raft.term, INVALID_ID);
            self.campaign_soon(now);
        }
    }

    pub(super) fn campaign_soon(&mut self, now: Time) {
        let rank = self.addresses.range(..self.id).count() as u32;
        self.campaign_at = now + STAGGER * rank + TICK / 2;
    }

    pub fn tick(&mut self, now: Time) {
        self.ticks += 1;
        if self.rejoining.is_some() {
            if self.ticks.is_multiple_of(2) {
                self.ask();
            }
        } else if self.is_caught_up() || self.leader().is_some() {
            self.tick_raft(now);
        }
    }

    fn tick_raft(&mut self, now: Time) {
        let may_stand = self.is_caught_up() && self.raft.raft.promotable();
        let raft = &mut self.raft.raft;
        // The library would draw this from the operating system, which a simulation cannot replay.
        let jitter = mix(self.seed ^ raft.term) as usize % ELECTION_TICKS;
        raft.set_randomized_election_timeout(ELECTION_TICKS + jitter);
        if !may_stand
            && raft.state != StateRole::Leader
            && raft.election_elapsed + 1 >= ELECTION_TICKS
        {
            return raft.become_follower(raft.term, INVALID_ID);
        }
        self.raft.tick();
        self.resend_snapshots();
        if self.campaign_at <= now {
            self.campaign_at = Time::NEVER;
            if may_stand && self.leader().is_none() {
                self.raft.campaign().ok();
            }
        }
    }
}
