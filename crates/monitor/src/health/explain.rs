//! The evidence, as an operator sees it.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Time};

use super::record::{KINDS, Record};
use super::series::SPANS;
use super::{Health, policy};
use crate::admin::{Accuser, DiskFigures, Explanation, NodeStatus};
use crate::state::State;

const MOST_ACCUSERS: usize = 10;

fn figures(record: &Record) -> DiskFigures {
    // A wait that has not ended is in no percentile, and matters more than any that has.
    let [reads, writes] = KINDS.map(|kind| {
        let (waits, stalled) = (record.recent_waits(kind), record.series(kind).stalled);
        [waits.quantile(0.5), waits.quantile(0.99).max(stalled)].map(|it| it.as_micros() as u64)
    });
    DiskFigures {
        read_p50_us: reads[0],
        read_p99_us: reads[1],
        write_p50_us: writes[0],
        write_p99_us: writes[1],
        operations_per_second: record.load.operations_per_second(record.heard) as u64,
    }
}

impl Health {
    pub fn disk_figures(&self, node: NodeId) -> DiskFigures {
        self.records.get(&node).map(figures).unwrap_or_default()
    }

    pub fn explain(&self, now: Time, state: &State, id: NodeId, node: NodeStatus) -> Explanation {
        let (unheard, offences) = (Record::default(), state.nodes[&id].offences);
        let record = self.records.get(&id).unwrap_or(&unheard);
        let left = |since| policy::probation(offences).saturating_sub(now - since).as_secs() + 1;
        let groups = state.map.all_groups().filter(|(_, group)| group.acting.contains(&id));
        Explanation {
            groups: groups.map(|(group, _)| group.0).collect(),
            history: state.events.iter().filter(|it| it.subject == node.name).cloned().collect(),
            node,
            peers: self.typical_figures(state, id),
            busy: record.excuse.is_busy() || self.crowding.excuses(now, state, id),
            suspect: self.trials.is_suspect(id),
            accusers: accusers(now, state, record),
            offences,
            seconds_to_return: record.clean_since.map(left),
        }
    }

    fn typical_figures(&self, state: &State, except: NodeId) -> DiskFigures {
        let is_peer = |node: &NodeId| *node != except && state.map.state_of(*node) == NodeState::Up;
        let peers = self.records.iter().filter(|(node, _)| is_peer(node));
        let peers: Vec<_> = peers.map(|(_, record)| figures(record)).collect();
        let median = |field: fn(&DiskFigures) -> u64| {
            let mut values: Vec<_> = peers.iter().map(field).collect();
            values.sort_unstable();
            values.get(values.len() / 2).copied().unwrap_or_default()
        };
        DiskFigures {
            read_p50_us: median(|it| it.read_p50_us),
            read_p99_us: median(|it| it.read_p99_us),
            write_p50_us: median(|it| it.write_p50_us),
            write_p99_us: median(|it| it.write_p99_us),
            operations_per_second: median(|it| it.operations_per_second),
        }
    }
}

/// Those of a node that is on probation are as they were at the verdict.
fn accusers(now: Time, state: &State, record: &Record) -> Vec<Accuser> {
    let then = record.judged.filter(|_| record.clean_since.is_some()).unwrap_or(now);
    // The lanes of one gateway share its name.
    let mut by_name: BTreeMap<String, u64> = BTreeMap::new();
    for (accuser, harm) in &record.accusers {
        let late_ms = Duration::from_secs_f64(harm.get(then, SPANS[1])).as_millis() as u64;
        *by_name.entry(state.name_of(*accuser)).or_default() += late_ms;
    }
    let accusers = by_name.into_iter().map(|(name, late_ms)| Accuser { name, late_ms });
    let mut accusers: Vec<_> = accusers.filter(|accuser| accuser.late_ms > 0).collect();
    accusers.sort_by_key(|accuser| std::cmp::Reverse(accuser.late_ms));
    accusers.truncate(MOST_ACCUSERS);
    accusers
}
