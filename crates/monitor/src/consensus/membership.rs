//! The leader's view of the other monitors, and keeping Raft's voters in line with the state's.

use std::time::Duration;

use ballast_map::{MonitorId, Time, Version};
use raft::eraftpb::{ConfChange, ConfChangeType};
use raft::{ProgressState, SnapshotStatus};

use super::Consensus;
use super::handover::Fitness;
use crate::admin::MonitorState;

const SILENCE: Duration = Duration::from_secs(1);
/// How many entries a follower may lag by and still count as caught up.
const LAG: u64 = 16;
/// How long a snapshot may take to arrive before it is sent again.
const SNAPSHOT_TICKS: u64 = 40;

#[derive(Clone, Copy)]
pub struct Contact {
    pub heard: Time,
    pub rejoining: bool,
    pub fitness: Fitness,
    pub version: Version,
}

impl Consensus {
    /// Meaningful only on the leader. A monitor is a follower only once it votes.
    pub fn state_of(&self, now: Time, id: MonitorId) -> MonitorState {
        let votes = self.raft.raft.prs().conf().voters().contains(id.0);
        match self.progress_of(now, id) {
            MonitorState::Follower if !votes => MonitorState::CatchingUp,
            state => state,
        }
    }

    fn progress_of(&self, now: Time, id: MonitorId) -> MonitorState {
        let raft = &self.raft.raft;
        let matched = raft.prs().get(id.0).map_or(0, |progress| progress.matched);
        let is_current = matched > 0 && matched + LAG >= raft.raft_log.committed;
        match self.contacts.get(&id).filter(|contact| now - contact.heard < SILENCE) {
            _ if id == self.id => MonitorState::Leader,
            None => MonitorState::Down,
            Some(contact) if is_current && !contact.rejoining => MonitorState::Follower,
            Some(_) => MonitorState::CatchingUp,
        }
    }

    /// Nothing for a monitor that is down. Meaningful only on the leader.
    pub fn version_of(&self, now: Time, id: MonitorId) -> Option<Version> {
        if id == self.id {
            return Some(Version::THIS);
        }
        self.contacts.get(&id).filter(|_| self.is_in_touch(now, id)).map(|it| it.version)
    }

    pub(super) fn is_in_touch(&self, now: Time, id: MonitorId) -> bool {
        self.contacts.get(&id).is_some_and(|contact| now - contact.heard < SILENCE)
    }

    pub fn voters(&self) -> Vec<MonitorId> {
        self.raft.raft.prs().conf().voters().ids().iter().map(MonitorId).collect()
    }

    /// Whether a monitor says that its disk hangs. It answers heartbeats, but can vote on nothing.
    pub fn is_hung(&self, now: Time, id: MonitorId) -> bool {
        self.fitness_of(now, id).is_some_and(|it| it.delays.is_hung())
    }

    /// Whether a monitor that has been removed is still one of Raft's members.
    pub fn has_retired_member(&self) -> bool {
        self.retired.iter().any(|id| self.raft.raft.prs().get(id.0).is_some())
    }

    /// Whether a majority would go by the present members, even after restarting.
    pub fn is_change_known(&self) -> bool {
        self.is_change_known
    }

    /// Takes one step toward having exactly `wanted` as voters. A new monitor votes only once it
    /// has caught up, so that adding one never costs the quorum. The second voter must also be in
    /// the configuration of the first: see [`rejoin`](super::rejoin).
    pub fn reconcile(&mut self, now: Time, wanted: &[MonitorId]) {
        let members = self.raft.raft.prs().conf().to_conf_state();
        let is_known = |id: &MonitorId| self.raft.raft.prs().get(id.0).is_some();
        let is_ready = |id: &MonitorId| {
            members.learners.contains(&id.0)
                && self.progress_of(now, *id) == MonitorState::Follower
                && (members.voters.len() > 1 || self.configured.contains_key(id))
        };
        let mut present = members.voters.iter().chain(&members.learners).map(|id| MonitorId(*id));
        let (kind, id) = if let Some(id) = wanted.iter().find(|id| !is_known(id)) {
            (ConfChangeType::AddLearnerNode, *id)
        } else if let Some(id) = wanted.iter().find(|id| is_ready(id)) {
            (ConfChangeType::AddNode, *id)
        } else if let Some(id) = present.find(|id| !wanted.contains(id)) {
            (ConfChangeType::RemoveNode, id)
        } else {
            return;
        };
        if id == self.id {
            return self.hand_over(now);
        }
        let change = ConfChange { change_type: kind, node_id: id.0, ..ConfChange::default() };
        self.raft.propose_conf_change(Vec::new(), change).ok();
    }

    /// Raft waits for word of a snapshot's fate, which links that lose messages cannot give. A monitor
    /// whose disk hangs has no use for another.
    pub(super) fn resend_snapshots(&mut self, now: Time) {
        if !self.ticks.is_multiple_of(SNAPSHOT_TICKS) {
            return;
        }
        let peers = self.raft.raft.prs().iter();
        let waiting = peers.filter(|(_, progress)| progress.state == ProgressState::Snapshot);
        for id in waiting.map(|(id, _)| *id).collect::<Vec<_>>() {
            if !self.is_hung(now, MonitorId(id)) && !self.pieces.is_sending(MonitorId(id)) {
                self.raft.report_snapshot(id, SnapshotStatus::Failure);
            }
        }
    }
}
