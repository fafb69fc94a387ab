//! The sequencer's side of the [planner](crate::planner): what waits to go there, and what has come back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{GatewayId, NodeId, Time};
use ballast_wire::Traffic;
use ballast_wire::control::Heartbeat;

use super::{Leader, World};
use crate::admin::{Answer, GroupCounts, Key, MonitorStatus, Query};
use crate::planner::{Brief, Findings, Planner, Remarks, is_survey};
use crate::state::Command;

/// While the planner is away, messages of a kind beyond so many are dropped. Their senders send more.
const MAX_MESSAGES: usize = 1 << 17;
/// So many of those who wait for the same survey share one, since each needs its own copy.
const MAX_COPIES: usize = 8;
const REMARK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Errands {
    /// Nothing while a job has it, and before its first turn.
    planner: Option<Box<Planner>>,
    is_away: bool,
    pub is_due: bool,
    brief: Brief,
    next_remarks: Time,
    /// Every question that waits, with its answer once that is back.
    asked: BTreeMap<Key, (Query, Option<Answer>)>,
    unsent: VecDeque<Key>,
    commands: Vec<Command>,
    /// Some of the planner's commands are in the entry that is on its way.
    is_proposing: bool,
    /// As of the planner's last look.
    pub counts: GroupCounts,
}

impl Errands {
    pub fn hear_heartbeat(&mut self, now: Time, node: NodeId, heartbeat: Heartbeat) {
        // Writes are waiting for those.
        self.is_due |= heartbeat.room.as_ref().is_some_and(|it| !it.quotas_wanted.is_empty());
        if self.brief.heartbeats.len() < MAX_MESSAGES {
            self.brief.heartbeats.push((now, node, heartbeat));
        }
    }

    pub fn hear_census(&mut self, node: NodeId, answer: ballast_wire::layers::CensusAnswer) {
        if self.brief.censuses.len() < MAX_MESSAGES {
            self.brief.censuses.push((node, answer));
        }
    }

    pub fn hear_reached(&mut self, node: NodeId) {
        self.brief.reached.insert(node);
    }

    pub fn hear_traffic(&mut self, now: Time, gateway: GatewayId, traffic: Traffic) {
        if self.brief.traffic.len() < MAX_MESSAGES {
            self.brief.traffic.push((now, gateway, traffic));
        }
    }

    /// To be called until it returns the answer.
    pub fn ask(&mut self, key: Key, query: &Query) -> Option<Answer> {
        match self.asked.get(&key) {
            Some((asked, Some(_))) if asked == query => self.asked.remove(&key)?.1,
            Some(_) => None,
            None => {
                self.asked.insert(key, (query.clone(), None));
                self.unsent.push_back(key);
                None
            }
        }
    }

    /// Everyone who waits has just asked again, so nobody wants the answers that are left.
    pub fn forget_answers(&mut self) {
        self.asked.retain(|_, (_, answer)| answer.is_none());
    }

    /// All earlier proposals have been applied.
    pub fn decide(&mut self, commands: &mut Vec<Command>) {
        self.is_proposing = !self.commands.is_empty();
        commands.append(&mut self.commands);
    }

    /// One turn has one survey, so that a flood of them keeps nothing else waiting for long.
    fn take_questions(&mut self) -> Vec<(Query, Vec<Key>)> {
        let (mut questions, mut survey) = (Vec::new(), None);
        self.unsent.retain(|&key| {
            let query = &self.asked[&key].0;
            if !is_survey(query) {
                questions.push((query.clone(), vec![key]));
                return false;
            }
            let (chosen, keys) = survey.get_or_insert_with(|| (query.clone(), Vec::new()));
            let must_wait = chosen != query || keys.len() == MAX_COPIES;
            keys.extend((!must_wait).then_some(key));
            must_wait
        });
        questions.extend(survey);
        questions
    }
}

impl Leader {
    /// The planner with its brief, if its turn has come.
    pub fn poll_errand(&mut self, world: &World) -> Option<(Box<Planner>, Brief)> {
        if self.is_stopped() || !self.errands.is_due && self.errands.unsent.is_empty() {
            return None;
        }
        let questions = self.errands.take_questions();
        let needs_remarks =
            world.now >= self.errands.next_remarks || questions.iter().any(|it| is_survey(&it.0));
        if needs_remarks {
            self.errands.next_remarks = world.now + REMARK_EVERY;
        }
        let brief = Brief {
            now: world.now,
            unix_ms: world.unix_ms,
            reports: self.fleet.groups.reports.take_changes(),
            last_boot: self.fleet.boots.latest,
            obstacles: self.volumes.layers.obstacles(),
            may_propose: self.errands.commands.is_empty() && !self.errands.is_proposing,
            questions,
            remarks: needs_remarks.then(|| self.remarks(world)),
            ..std::mem::take(&mut self.errands.brief)
        };
        (self.errands.is_due, self.errands.is_away) = (false, true);
        Some((self.errands.planner.take().unwrap_or_default(), brief))
    }

    /// What the planner of an earlier leader has found is dropped.
    pub fn handle_findings(&mut self, world: &mut World, planner: Box<Planner>, found: Findings) {
        let errands = &mut self.errands;
        if !std::mem::take(&mut errands.is_away) || self.recovery.evidence.outdated_by().is_some() {
            return;
        }
        self.has_news |= !found.commands.is_empty() || !found.answers.is_empty();
        (errands.planner, errands.counts) = (Some(planner), found.counts);
        errands.commands.extend(found.commands);
        for (key, query, answer) in found.answers {
            errands.asked.insert(key, (query, Some(answer)));
        }
        world.outbox.extend(found.outbox);
        self.fleet.steps.handle_count(found.peering.0, found.peering.1);
        self.fleet.start.handle_count(world, found.peering, self.publisher.has_bulk());
    }

    fn remarks(&self, world: &World) -> Remarks {
        let (now, state) = (world.now, world.state);
        let monitors = state.monitors.iter().map(|(&id, monitor)| MonitorStatus {
            name: monitor.name.clone(),
            state: world.consensus.state_of(world.real_now, id),
            id: id.0,
            address: monitor.address,
            slow: world.consensus.bottleneck_of(world.real_now, id),
            version: world.consensus.version_of(world.real_now, id).map(Into::into),
        });
        let nodes = || state.nodes.keys().copied();
        let lanes = state.map.gateways.iter().map(|(lane, life)| (*lane, *life));
        let waits = self.fleet.waits.warnings(world, &self.fleet.stalls, &self.fleet.health);
        Remarks {
            monitors: monitors.collect(),
            map_history: world.history.count(),
            log_bytes: world.consensus.log_bytes() as u64,
            unheard: nodes().filter(|node| self.fleet.liveness.is_unheard(now, *node)).collect(),
            live_lanes: lanes.filter(|life| self.access.gateways.is_up(now, *life)).collect(),
            disks: nodes()
                .map(|node| (node, self.fleet.health.of(node).disk_figures(node)))
                .collect(),
            narrow_paths: self.fleet.bad_paths.narrow(world),
            stale_guests: self.access.gateways.stale.list(world),
            warnings: waits
                .chain(self.waiting_writes(world))
                .chain(self.access.gateways.shortages(now))
                .chain(self.fleet.boots.twins.warnings(world))
                .chain(self.recovery.vouching.warning(state))
                .chain(self.access.gateways.twins.warnings(world))
                .chain(self.fleet.bad_paths.warnings(world))
                .chain(self.fleet.damaged.warnings(world))
                .collect(),
        }
    }
}
