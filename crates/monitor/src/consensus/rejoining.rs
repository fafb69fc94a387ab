//! Carries out the rule of [`rejoin`](super::rejoin): the asking, the reporting, and the lives.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{MonitorId, Time};
use raft::{INVALID_ID, Progress, StateRole};

use super::rejoin::{self, Report};
use super::{Body, Consensus, IN_FLIGHT, log, start_raft};

/// How long a monitor that believes itself the only one listens for others before it acts alone.
const LONE_WAIT: Duration = Duration::from_secs(1);

/// Two rounds of reports: one to choose a life, and one to have it noted.
pub struct Rejoining {
    pub nonce: u64,
    pub reports: BTreeMap<MonitorId, Report>,
    pub started: Time,
}

impl Consensus {
    pub(super) fn lives(&self) -> &BTreeMap<MonitorId, u64> {
        &self.raft.store().promises.lives
    }

    pub(super) fn life_of(&self, id: MonitorId) -> u64 {
        self.lives().get(&id).copied().unwrap_or(0)
    }

    pub(super) fn learn_lives(&mut self, now: Time, lives: &BTreeMap<MonitorId, u64>) {
        for (&id, &life) in lives {
            if life <= self.life_of(id) {
                continue;
            }
            let is_own = id == self.id;
            self.raft.mut_store().promise(|promises| {
                promises.lives.insert(id, life);
                // It has had a life that neither this disk nor this host's marker knows of.
                promises.sound_in.take_if(|_| is_own);
            });
            if !is_own {
                self.forget(id);
            } else if self.has_life {
                // An earlier start got as far as telling someone of a higher life than this one.
                self.begin_rejoining(now);
            }
        }
    }

    /// Forgets what a monitor said in an earlier life.
    fn forget(&mut self, id: MonitorId) {
        if let Some(round) = self.round() {
            round.reports.remove(&id);
        }
        let raft = &mut self.raft.raft;
        raft.msgs.retain(|message| message.to != id.0);
        let next = raft.raft_log.last_index() + 1;
        if raft.state == StateRole::Candidate {
            raft.become_follower(raft.term, INVALID_ID);
        } else if let Some(progress) = raft.mut_prs().get_mut(id.0) {
            *progress = Progress::new(next, IN_FLIGHT);
        }
    }

    pub(super) fn begin_rejoining(&mut self, now: Time) {
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term, INVALID_ID);
        (self.has_life, self.reviewing) = (false, None);
        self.rejoining = Some(self.new_round(now));
        self.ask();
    }

    fn new_round(&mut self, started: Time) -> Rejoining {
        Rejoining { nonce: self.random(), reports: BTreeMap::new(), started }
    }

    fn round(&mut self) -> Option<&mut Rejoining> {
        self.rejoining.as_mut().or(self.reviewing.as_mut())
    }

    /// The log that set the floor may since have been lost, and then nobody could be elected. So a
    /// monitor that is below its floor with no leader goes on asking. Any reports that would have
    /// let it rejoin now give a floor that is as safe.
    pub(super) fn review_floor(&mut self, now: Time) {
        if self.rejoining.is_some() || self.leader().is_some() || self.last_entry() >= self.floor {
            self.reviewing = None;
            return;
        }
        let round = self.reviewing.take().unwrap_or_else(|| self.new_round(now));
        let floor = rejoin::floor(self.id, &self.report(), &round.reports, &self.configured);
        self.floor = floor.map_or(self.floor, |floor| floor.last.min(self.floor));
        self.reviewing = Some(round);
    }

    /// Even those who have answered: they may since have become sound, or heard from an operator.
    pub(super) fn ask(&mut self) {
        let Some(nonce) = self.round().map(|round| round.nonce) else { return };
        let others: Vec<_> = self.addresses.keys().copied().filter(|id| *id != self.id).collect();
        others.into_iter().for_each(|id| self.send(id, Body::Ask { nonce }));
    }

    pub(super) fn report(&self) -> Report {
        let raft = &self.raft.raft;
        let voters =
            self.addresses.iter().filter(|(id, _)| raft.prs().conf().voters().contains(id.0));
        let voters = voters.map(|(id, address)| (*id, *address)).collect();
        let (is_sound, lost) = (self.is_sound(), self.lost.clone());
        Report { term: raft.term, last: self.last_entry(), voters, is_sound, lost }
    }

    pub(super) fn handle_report(&mut self, from: MonitorId, nonce: u64, report: Report) {
        let Some(round) = self.round().filter(|round| round.nonce == nonce) else { return };
        let voters = report.voters.clone();
        round.reports.insert(from, report);
        for (id, address) in voters {
            self.addresses.entry(id).or_insert(address);
        }
    }

    pub(super) fn try_to_rejoin(&mut self, now: Time) {
        let Some(rejoining) = &self.rejoining else { return };
        let floor = rejoin::floor(self.id, &self.report(), &rejoining.reports, &self.configured);
        let is_patient = !rejoining.reports.is_empty() || now - rejoining.started >= LONE_WAIT;
        let Some(floor) = floor.filter(|_| is_patient) else { return };
        if !self.has_life {
            let (id, life, started) = (self.id, self.life_of(self.id) + 1, rejoining.started);
            self.raft.mut_store().promise(|promises| _ = promises.lives.insert(id, life));
            self.has_life = true;
            self.rejoining = Some(self.new_round(started));
            return self.ask();
        }
        let is_new = floor.last == (0, 0) && rejoining.reports.values().all(Report::is_blank);
        (self.rejoining, self.floor) = (None, floor.last);
        if is_new && self.is_first_founder() {
            self.found();
        }
        let raft = &mut self.raft.raft;
        raft.become_follower(floor.term.max(raft.term), INVALID_ID);
        if raft.vote == INVALID_ID {
            raft.vote = raft.id;
        }
        self.campaign_soon(now);
    }

    /// Founders are numbered from one, without a gap. A configuration that names any other monitor
    /// was written for a cluster that already exists.
    fn is_first_founder(&self) -> bool {
        self.id == MonitorId(1) && self.configured.keys().zip(1..).all(|(id, rank)| id.0 == rank)
    }

    /// No monitor has ever had a log, so this is a new cluster. The others get it as a snapshot.
    fn found(&mut self) {
        let mut log = std::mem::take(self.raft.mut_store());
        log.install(log::first_snapshot(self.configured.keys().copied(), self.genesis.clone()));
        self.committed.push_back(super::Committed::Snapshot(self.genesis.clone()));
        self.applied = log.base();
        self.raft = start_raft(self.id, log);
        self.disk.forget_readies();
    }
}
