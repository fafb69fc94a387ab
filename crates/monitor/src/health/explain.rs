//! The evidence, as an operator sees it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Time};
use ballast_wire::Histogram;
use ballast_wire::vitals::{Timing, Vitals};

use super::reflex::Cause;
use super::{Health, Record, median};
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
    /// Why it is sidelined, where the median node has lagged for `usual`. Its trials may have shown a `slowness`.
    pub(super) fn describe(&self, slowness: Option<Duration>, usual: Duration) -> String {
        if let Some(quickest) = slowness {
            return format!(
                "its disk takes {quickest:.1?} with nothing else to do, far longer than the others': the disk is slow, or its host is short of processors"
            );
        }
        let ((took, past), disk) = (self.reflex.timing(), self.timings.figures());
        let slowest = Duration::from_micros(disk.read_p99_us.max(disk.write_p99_us));
        let cause = match self.reflex.cause {
            Cause::Stuck => format!("it stalls on a probe that used to take {past:.1?}"),
            Cause::Trailing => format!("a probe takes {took:.1?}, and used to take {past:.1?}"),
            Cause::Delays => "it answers probes, but is late with real work or fails it".into(),
        };
        format!(
            "it has lagged for {:.1} s, against the median node's {:.1} s: {cause}; its disk's p99 is {slowest:.1?}",
            self.conduct.total().as_secs_f64(),
            usual.as_secs_f64(),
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
            busy: record.reflex.is_busy(&self.norms),
            suspect: record.reflex.is_in_doubt(),
            accusers: accusers(state, id, record),
            offences: known.offences,
            seconds_to_return: left.map(|left| left.as_secs() + 1),
        }
    }

    fn typical_figures(&self, state: &State, except: NodeId) -> DiskFigures {
        let is_peer = |node: &NodeId| {
            *node != except
                && state.map.are_peers(*node, except)
                && state.map.state_of(*node) == NodeState::Up
        };
        let peers = self.records.iter().filter(|(node, _)| is_peer(node));
        let peers: Vec<_> = peers.map(|(_, record)| record.timings.figures()).collect();
        let typical = |field: fn(&DiskFigures) -> u64| median(peers.iter().map(field));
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
fn accusers(state: &State, id: NodeId, record: &Record) -> Vec<Accuser> {
    // The lanes of one gateway share its name.
    let mut by_name: BTreeMap<String, u64> = BTreeMap::new();
    for (accuser, charged) in record.account.accusers() {
        *by_name.entry(state.name_of(accuser)).or_default() += micros(charged) / 1000;
    }
    let is_in_trouble = state.map.is_lagging(id) || state.nodes[&id].sideline.is_some();
    let accusers = by_name.into_iter().map(|(name, late_ms)| Accuser { name, late_ms });
    let mut accusers: Vec<_> = accusers.filter(|it| is_in_trouble && it.late_ms > 0).collect();
    accusers.sort_by_key(|accuser| std::cmp::Reverse(accuser.late_ms));
    accusers.truncate(MAX_ACCUSERS);
    accusers
}
