//! The evidence, as an operator sees it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Peer, Time};
use ballast_wire::Histogram;
use ballast_wire::vitals::{Timing, Vitals};

use super::judgement::{Fault, Usual};
use super::{Health, Record};
use crate::admin::{Accuser, DiskFigures, Explanation, NodeStatus};
use crate::state::State;

const MAX_ACCUSERS: usize = 10;
/// Figures are of so many reports, which is about two seconds.
const REPORTS: usize = 2;

/// A node's latest reports on its disk.
#[derive(Default)]
pub struct Timings {
    reports: VecDeque<Vitals>,
}

impl Timings {
    pub fn add(&mut self, vitals: Vitals) {
        self.reports.truncate(REPORTS - 1);
        self.reports.push_front(vitals);
    }

    fn figures(&self) -> DiskFigures {
        let [read_p50_us, read_p99_us] = self.percentiles(|vitals| &vitals.reads);
        let [write_p50_us, write_p99_us] = self.percentiles(|vitals| &vitals.writes);
        let sum =
            |field: fn(&Vitals) -> u64| self.reports.iter().map(field).fold(0, u64::saturating_add);
        let operations = sum(|vitals| vitals.operations).saturating_mul(1_000_000);
        let operations_per_second = operations / sum(|vitals| micros(vitals.window)).max(1);
        DiskFigures { read_p50_us, read_p99_us, write_p50_us, write_p99_us, operations_per_second }
    }

    /// A wait that has not ended is in no percentile, and matters more than any that has.
    fn percentiles(&self, kind: fn(&Vitals) -> &Timing) -> [u64; 2] {
        let mut waits = Histogram::default();
        self.reports.iter().for_each(|vitals| waits.add(&kind(vitals).waits));
        let pending = self.reports.front().map_or(Duration::ZERO, |vitals| kind(vitals).pending);
        [waits.quantile(0.5), waits.quantile(0.99).max(pending)].map(micros)
    }
}

fn micros(time: Duration) -> u64 {
    u64::try_from(time.as_micros()).unwrap_or(u64::MAX)
}

impl Record {
    /// Why it is sidelined.
    pub(super) fn describe(&self, now: Time, usual: &Usual) -> String {
        let cause = match self.conduct.latest.0 {
            Fault::Stalls => "its disk stalls or fails reads",
            Fault::Slow => "its disk is slow even with nothing else to do",
            Fault::LateAnswers => "its link or its processor delays its answers",
            Fault::BornSlow => "its disk has been far slower than the others' since it started",
        };
        let disk = self.timings.figures();
        format!(
            "it has been slow for {:.1} s, where {:.1} s is usual: {cause}; its disk's p99 is {:.1?}",
            self.conduct.fault(now),
            usual.fault,
            Duration::from_micros(disk.read_p99_us.max(disk.write_p99_us)),
        )
    }
}

impl Health {
    pub fn disk_figures(&self, node: NodeId) -> DiskFigures {
        self.records.get(&node).map(|record| record.timings.figures()).unwrap_or_default()
    }

    pub fn explain(&self, now: Time, state: &State, id: NodeId, node: NodeStatus) -> Explanation {
        let (unheard, known) = (Record::default(), &state.nodes[&id]);
        let record = self.records.get(&id).unwrap_or(&unheard);
        let left = record.conduct.probation_left(now, known).filter(|_| known.is_on_probation());
        let groups = state.map.all_groups().filter(|(_, group)| group.acting.contains(&id));
        Explanation {
            groups: groups.map(|(group, _)| group.0).collect(),
            history: state.events.iter().filter(|it| it.subject == node.name).cloned().collect(),
            node,
            peers: self.typical_figures(state, id),
            busy: self.usual.finds_busy(&record.evidence),
            suspect: record.conduct.is_suspect(now),
            accusers: accusers(state, id, self.ledger.accusers(now, id)),
            offences: known.offences,
            seconds_to_return: left.map(|left| left.as_secs() + 1),
        }
    }

    fn typical_figures(&self, state: &State, except: NodeId) -> DiskFigures {
        let is_peer = |node: &NodeId| *node != except && state.map.state_of(*node) == NodeState::Up;
        let peers = self.records.iter().filter(|(node, _)| is_peer(node));
        let peers: Vec<_> = peers.map(|(_, record)| record.timings.figures()).collect();
        let typical = |field: fn(&DiskFigures) -> u64| {
            let mut figures = Vec::from_iter(peers.iter().map(field));
            figures.sort_unstable();
            figures.get(figures.len().saturating_sub(1) / 2).copied().unwrap_or(0)
        };
        DiskFigures {
            read_p50_us: typical(|it| it.read_p50_us),
            read_p99_us: typical(|it| it.read_p99_us),
            write_p50_us: typical(|it| it.write_p50_us),
            write_p99_us: typical(|it| it.write_p99_us),
            operations_per_second: typical(|it| it.operations_per_second),
        }
    }
}

/// Every healthy node has hiccups, so accusers are shown only for one that is in trouble.
fn accusers(
    state: &State,
    id: NodeId,
    all: impl Iterator<Item = (Peer, Duration)>,
) -> Vec<Accuser> {
    // The lanes of one gateway share its name.
    let mut by_name: BTreeMap<String, u64> = BTreeMap::new();
    for (accuser, charged) in all {
        *by_name.entry(state.name_of(accuser)).or_default() += micros(charged) / 1000;
    }
    let is_in_trouble = state.map.is_lagging(id) || state.nodes[&id].sideline.is_some();
    let accusers = by_name.into_iter().map(|(name, late_ms)| Accuser { name, late_ms });
    let mut accusers: Vec<_> = accusers.filter(|it| is_in_trouble && it.late_ms > 0).collect();
    accusers.sort_by_key(|accuser| std::cmp::Reverse(accuser.late_ms));
    accusers.truncate(MAX_ACCUSERS);
    accusers
}
