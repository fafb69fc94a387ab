//! Carries out the rule of [`rejoin`](super::rejoin): the asking, the reporting, and the lives.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Epoch, MonitorId, Time};
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, EntryType};
use raft::{INVALID_ID, Progress, StateRole};

use super::rejoin::{self, Monitors, Report};
use super::{Body, Consensus, IN_FLIGHT, Origin, log, start_raft};

/// How long a monitor that believes itself the only one listens for others before it acts alone.
const LONE_WAIT: Duration = Duration::from_secs(1);
/// How often, in ticks, a monitor that cannot rejoin says what it waits for.
const COMPLAINT_TICKS: u64 = 400;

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
        let floor = self.floor_from(&round.reports);
        self.floor = floor.map_or(self.floor, |floor| floor.last.min(self.floor));
        self.reviewing = Some(round);
    }

    /// `trust-disks` says only that no two disks go back together. This monitor's may be the one, so
    /// that word counts for the others' disks alone.
    fn floor_from(&self, reports: &BTreeMap<MonitorId, Report>) -> Option<rejoin::Floor> {
        let own = Report { is_sound: self.is_proved_sound(), ..self.report() };
        rejoin::floor(self.id, &own, reports)
    }

    /// Even those who have answered: they may since have become sound, or heard from an operator.
    pub(super) fn ask(&mut self) {
        let Some(nonce) = self.round().map(|round| round.nonce) else { return };
        let others: Vec<_> = self.addresses.keys().copied().filter(|id| *id != self.id).collect();
        others.into_iter().for_each(|id| self.send(id, Body::Ask { nonce }));
    }

    /// Says whom this monitor waits for, since without a quorum no command can.
    pub(super) fn complain(&self, now: Time) {
        let Some(Rejoining { reports, started, .. }) = &self.rejoining else { return };
        let is_due = self.ticks.is_multiple_of(COMPLAINT_TICKS) && now - *started >= LONE_WAIT;
        if !is_due || self.is_superseded {
            return;
        }
        let is_awaited = |id: &MonitorId| *id != self.id && !self.retired.contains(id);
        let mut silent = self.addresses.clone();
        silent.retain(|id, _| is_awaited(id) && !reports.contains_key(id));
        if reports.values().any(|report| self.report().is_at_risk_from(report)) {
            tracing::warn!(
                "waiting, because the nodes have shown other monitors' state to be outdated. If \
                 this one's is no better, move it away"
            );
        } else if !silent.is_empty() {
            tracing::warn!(?silent, "waiting for other monitors, by number");
        } else if self.origin().is_none() && reports.values().all(Report::is_blank) {
            tracing::warn!(
                "no monitor has any state. A new cluster is founded by its first command; \
                 otherwise see \"Lost quorum\" in the runbook"
            );
        }
    }

    pub(super) fn report(&self) -> Report {
        let (raft, log) = (&self.raft.raft, &self.raft.raft.raft_log);
        let members = raft.prs().conf().to_conf_state();
        let voters: Monitors = members.voters.into_iter().map(MonitorId).collect();
        let learners = members.learners.into_iter().map(MonitorId);
        Report {
            term: raft.term,
            last: self.last_entry(),
            committed: (log.term(log.committed).unwrap_or(0), log.committed),
            next_voters: self.next_voters(voters.clone()),
            voters,
            named: self.configured.keys().copied().chain(learners).collect(),
            retired: self.retired.clone(),
            is_sound: self.is_sound(),
            is_outdated: self.raft.store().promises.is_outdated,
            stops: self.raft.store().promises.stops.clone(),
            lost: self.lost.clone(),
        }
    }

    /// What each change that is yet to be applied will make of the `voters`.
    fn next_voters(&self, mut voters: Monitors) -> Vec<Monitors> {
        let entries = self.raft.store().after(self.raft.raft.raft_log.applied).iter();
        let changes = entries.filter(|entry| entry.entry_type == EntryType::EntryConfChange);
        let next = changes.filter_map(|entry| {
            let change = ConfChange::parse_from_bytes(&entry.data).expect("a monitor proposed it");
            let has_changed = match change.change_type {
                ConfChangeType::AddNode => voters.insert(MonitorId(change.node_id)),
                ConfChangeType::RemoveNode => voters.remove(&MonitorId(change.node_id)),
                ConfChangeType::AddLearnerNode => false,
            };
            has_changed.then(|| voters.clone())
        });
        next.collect()
    }

    /// Where the monitors that `report` mentions listen, as its reader may have to ask them.
    pub(super) fn addresses_for(&self, report: &Report) -> BTreeMap<MonitorId, SocketAddr> {
        let mentioned = report.voters.union(&report.named);
        mentioned.filter_map(|id| Some((*id, self.address_of(*id)?))).collect()
    }

    pub(super) fn handle_report(&mut self, from: MonitorId, nonce: u64, report: Report) {
        if let Some(round) = self.round().filter(|round| round.nonce == nonce) {
            round.reports.insert(from, report);
        }
    }

    pub(super) fn try_to_rejoin(&mut self, now: Time) {
        let Some(rejoining) = self.rejoining.as_ref().filter(|_| !self.is_superseded) else {
            return;
        };
        let floor = self.floor_from(&rejoining.reports);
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
        if is_new && !self.may_found && self.is_first_founder() {
            return;
        }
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

    /// An operator has said that the cluster is new.
    pub fn allow_founding(&mut self) {
        self.may_found = true;
    }

    /// Founders are numbered from one, without a gap. A configuration that names any other monitor
    /// was written for a cluster that already exists.
    fn is_first_founder(&self) -> bool {
        self.id == MonitorId(1) && self.configured.keys().zip(1..).all(|(id, rank)| id.0 == rank)
    }

    /// No monitor has ever had a log, so this is a new cluster. The others get it as a snapshot.
    fn found(&mut self) {
        let mut log = std::mem::take(self.raft.mut_store());
        log.promises.origin = Some(Origin { restored_at: Epoch(0), nonce: self.seed });
        log.install(log::first_snapshot(self.configured.keys().copied(), self.genesis.clone()));
        self.committed.push_back(super::Committed::Snapshot(self.genesis.clone()));
        self.applied = log.base();
        self.raft = start_raft(self.id, log);
        self.disk.forget_readies();
    }
}
