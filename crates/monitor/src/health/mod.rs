//! Sidelining the nodes that are slow, and taking them back.
//!
//! Tenants are shielded by leaves, so this can take seconds. It only adds up what nodes say in their
//! heartbeats, so the leader's own queue can never be evidence. A node times its own disk and link. Its
//! primaries say when its answers were late on the way, which the `ledger` adds up. The `judgement`
//! compares each node with the fleet, and `detours` go round a path that is slow for one accuser alone.
//!
//! Only the outcomes go through Raft. A new leader starts with no evidence.

pub mod detours;
mod explain;
pub mod judgement;
mod ledger;
mod ration;

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, NodeState, Peer, Time};
use ballast_wire::control::{Heartbeat, ToNode};
use ballast_wire::vitals::Late;
use ballast_wire::{Message, Outbox};

use self::detours::Detours;
use self::explain::Timings;
use self::judgement::{Conduct, Evidence, Usual, Verdict};
use self::ledger::Ledger;
pub use self::ledger::Place;
use self::ration::Ration;
use crate::state::{Command, NodeCommand, State};

/// A round looks at every node, so it is so much longer for each, within these bounds.
const ROUND_FOR_EACH: Duration = Duration::from_micros(300);
const ROUND: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));

/// A slow disk counts for so many times as much if tenants cannot be spared it.
const FELT: u32 = 2;

/// What more than a third of the nodes say of themselves.
#[derive(Clone, Copy, Default)]
pub struct Climate {
    /// Tenants ask for more than they can do, so a long wait at one says nothing against it.
    pub is_overloaded: bool,
    /// They keep waiting long for a processor, or for the network.
    pub is_starved: bool,
}

#[derive(Default)]
pub struct Health {
    records: BTreeMap<NodeId, Record>,
    ledger: Ledger,
    detours: Detours,
    ration: Ration,
    usual: Usual,
    last_round: Time,
}

#[derive(Default)]
struct Record {
    /// Since the last round.
    evidence: Evidence,
    conduct: Conduct,
    timings: Timings,
}

impl Health {
    /// The heartbeat must be from the node's present life.
    pub fn hear(&mut self, came: Time, state: &State, node: NodeId, heartbeat: &mut Heartbeat) {
        let Record { evidence, timings, .. } = self.records.entry(node).or_default();
        if let Some(vitals) = heartbeat.vitals.take() {
            evidence.hear_vitals(&vitals);
            timings.add(*vitals);
        }
        if let Some(symptoms) = heartbeat.symptoms.take() {
            evidence.slow += symptoms.slow.get();
            evidence.far += symptoms.far.get();
            evidence.stalled += symptoms.stalled.get();
            if state.map.state_of(node) == NodeState::Up {
                self.hear_late(came, state, node.into(), &symptoms.late);
            }
        }
    }

    pub fn hear_late(&mut self, came: Time, state: &State, accuser: Peer, late: &[Late]) {
        for late in late.iter().take(Late::MAX_IN_REPORT) {
            if state.map.is_alive(late.node) && accuser != late.node.into() {
                self.ledger.charge(came, (accuser, Place::of(state, accuser)), *late);
            }
        }
    }

    /// Holds a round, if one is due.
    pub fn decide(&mut self, now: Time, state: &State, out: &mut Outbox) -> Vec<Command> {
        let round = (ROUND_FOR_EACH * state.nodes.len().clamped::<u32>()).clamp(ROUND.0, ROUND.1);
        if now - self.last_round < round {
            return Vec::new();
        }
        let elapsed = (now - replace(&mut self.last_round, now)).min(ROUND.1);
        self.weigh(now, elapsed, state);
        let mut commands = self.detours.expire(now, state);
        let isolation = state.map.settings.isolation;
        let path = self
            .ledger
            .take_slow_path(now)
            .filter(|_| isolation && !self.usual.is_starved && !self.usual.is_saturated);
        let is_prompt =
            |node| self.records.get(node).is_some_and(|it| self.usual.finds_prompt(&it.evidence));
        let path = path.as_ref().filter(|(_, node)| is_prompt(node)).copied();
        commands.extend(path.and_then(|path| detours::begin(state, path)));
        for (&id, record) in &mut self.records {
            let node = &state.nodes[&id];
            if self.usual.finds_wanting(&record.evidence) && node.state() == NodeState::Up {
                out.push_back((id.into(), Message::ToNode(ToNode::StayOut(round + ROUND.1))));
            }
            record.evidence.end_round();
            let command =
                match record.conduct.judge(now, node, state.map.is_lagging(id), &self.usual) {
                    Some(Verdict::Sideline)
                        if isolation && self.ration.take(now, &node.host, state.nodes.len()) =>
                    {
                        let reason = record.describe(now, &self.usual);
                        record.conduct = Conduct::default();
                        NodeCommand::Sideline { reason }
                    }
                    Some(Verdict::Readmit) => NodeCommand::Readmit,
                    _ => continue,
                };
            commands.push(Command::Node(id, state.map.nodes[&id].incarnation, command));
        }
        commands
    }

    fn weigh(&mut self, now: Time, elapsed: Duration, state: &State) {
        self.records.retain(|node, _| state.nodes.contains_key(node));
        let mut moments = self.ledger.take_moments();
        for (id, record) in &mut self.records {
            record.evidence.hear_moments(now, moments.remove(id).unwrap_or(0));
        }
        // One that is given no data has it too easy.
        let is_peer = |id| state.map.state_of(id) == NodeState::Up && state.nodes[&id].takes_data();
        let peers = self.records.iter().filter(|(id, _)| is_peer(**id));
        self.usual =
            Usual::of(now, &Vec::from_iter(peers.map(|(_, it)| (&it.evidence, &it.conduct))));
        for (id, record) in &mut self.records {
            if state.nodes[id].takes_data() && !state.map.groups.is_empty() {
                if !record.evidence.slow.is_zero() && is_kept(state, *id) {
                    record.evidence.slow *= FELT;
                }
                record.conduct.charge(now, elapsed, &record.evidence, &self.usual);
            } else {
                take(&mut record.evidence);
            }
        }
    }

    pub fn climate(&self) -> Climate {
        Climate { is_overloaded: self.usual.is_saturated, is_starved: self.usual.is_starved }
    }
}

/// Whether the node is on leave, and some group cannot do without it.
fn is_kept(state: &State, node: NodeId) -> bool {
    let mut groups = state.map.groups_of(node).iter().filter_map(|id| state.map.group(*id));
    state.map.is_lagging(node) && groups.any(|group| group.acting.contains(&node))
}
