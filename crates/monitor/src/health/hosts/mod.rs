//! Finding a whole host that cannot keep up.
//!
//! A host's nodes share its processors and its link, so they turn slow together, and far more of
//! them than may be sidelined one by one. Every volume has chunks there, so all that tenants have in
//! flight ends up in its queues. It lies within one failure domain, so every group can do without it.
//!
//! Primaries report a fair sample of their waits for acknowledgements. Those for one host are held
//! against those between all the others, over the same moments. At a cluster's peak every host has a
//! queue, and the longest is a few times the rest. One that is many times the rest means that the
//! rest are standing idle, and so could do the work. Nothing is asked of the suspect itself.

mod lag;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Time};
use rustc_hash::FxHashMap;

use self::lag::{BETWEEN_BURSTS, CONVICTS, Lag, Lately, RELAPSES, Spell, Wait};
use super::record::Record;
use super::{Health, policy};
use crate::state::{Node, NodeCommand, State};

/// Fewer nodes than this are judged one by one.
const LEAST_NODES: usize = 3;
/// A host whose nodes each have this many times the others' work is busy, and not sick.
const BUSY: f64 = 1.5;

#[derive(Default)]
pub struct Hosts {
    spells: BTreeMap<String, Spell>,
    lately: Lately,
    /// The nodes of every host that is sidelined as a whole.
    out: BTreeSet<NodeId>,
}

/// What a review has found.
#[derive(Default)]
struct Findings {
    /// To be sidelined, and why.
    convicted: Vec<(NodeId, String)>,
    relapsed: Vec<NodeId>,
    /// A host would have been convicted, had there been room.
    wants_room: bool,
}

struct Host<'a> {
    name: &'a str,
    nodes: Vec<NodeId>,
    is_out: bool,
}

impl Health {
    pub(super) fn review_hosts(&mut self, now: Time, state: &State) {
        let findings = self.hosts.review(now, state, &self.records);
        for node in findings.relapsed {
            self.records.entry(node).or_default().relapse(now);
        }
        if !self.is_isolating {
            return;
        }
        let first = self.verdicts.len();
        for (node, reason) in findings.convicted {
            if !self.is_being_judged(now, node) {
                self.propose(now, state, node, NodeCommand::Sideline { reason });
            }
        }
        if findings.wants_room {
            self.readmit_recovered_hosts(now, state);
        }
        self.host_verdicts.extend(self.verdicts.drain(first..));
    }

    /// A host that only was sick gives up its place, but early only once, or two could take turns.
    fn readmit_recovered_hosts(&mut self, now: Time, state: &State) {
        for node in self.hosts.out.clone() {
            let since = self.records.get(&node).and_then(|record| record.clean_since);
            let probation = policy::probation_if_needed(state.nodes[&node].offences);
            if since.is_some_and(|since| now - since >= probation) {
                self.readmit(now, state, node);
            }
        }
    }
}

impl Hosts {
    /// Such a node takes none of the places for sick nodes, and is not probed: it has enough to do.
    pub fn is_out(&self, node: NodeId) -> bool {
        self.out.contains(&node)
    }

    fn review(&mut self, now: Time, state: &State, records: &BTreeMap<NodeId, Record>) -> Findings {
        let hosts = census(state);
        let out = hosts.iter().filter(|host| host.is_out);
        self.out = out.flat_map(|host| host.nodes.iter().copied()).collect();
        let waits = recent_waits(now, &hosts, records);
        let lags = lags(now, &hosts, &waits, &mut self.lately);
        let (mut earlier, mut findings) = (std::mem::take(&mut self.spells), Findings::default());
        let mut room = Room::left(&hosts, state);
        for (at, host) in hosts.iter().enumerate() {
            let mut spell = earlier.remove(host.name).unwrap_or_default();
            match lags.get(&at).filter(|_| !host.is_busy(records)) {
                Some(&lag) => {
                    spell.prolong(now, lag, at, &waits);
                    if spell.has_lasted(RELAPSES) {
                        findings.relapsed.extend(&host.nodes);
                    }
                    if spell.has_lasted(CONVICTS) && !room.take(host, state) {
                        findings.wants_room = true;
                    } else if spell.has_lasted(CONVICTS) {
                        findings
                            .convicted
                            .extend(host.nodes_in(state).map(|it| (it, host.charge(lag))));
                    }
                }
                None => spell.fade(now, at, &waits),
            }
            if !spell.is_over() {
                self.spells.insert(host.name.into(), spell);
            }
        }
        findings
    }
}

/// Where a host has too few nodes to judge, its failure domain takes its place.
fn census(state: &State) -> Vec<Host<'_>> {
    let mut sizes = FxHashMap::<(&str, &str), usize>::default();
    for node in state.nodes.values() {
        *sizes.entry((state.domain_of(node), &node.host)).or_default() += 1;
    }
    let mut hosts = BTreeMap::<(&str, &str), Vec<NodeId>>::new();
    for (id, node) in &state.nodes {
        let (domain, host) = (state.domain_of(node), node.host.as_str());
        let name = if sizes[&(domain, host)] >= LEAST_NODES { host } else { domain };
        hosts.entry((domain, name)).or_default().push(*id);
    }
    let is_convicted = |node: &Node| node.sideline.as_ref().is_some_and(|it| !it.by_operator);
    let host = |((_, name), nodes): (_, Vec<NodeId>)| {
        let convicted = nodes.iter().filter(|node| is_convicted(&state.nodes[node])).count();
        Host { name, is_out: is_most(convicted, nodes.len()), nodes }
    };
    hosts.into_iter().map(host).collect()
}

/// Two sick disks of three do not make a sick host.
fn is_most(some: usize, all: usize) -> bool {
    some >= LEAST_NODES && some * 3 > all * 2
}

fn recent_waits(now: Time, hosts: &[Host], records: &BTreeMap<NodeId, Record>) -> Vec<Wait> {
    if hosts.iter().all(|host| host.nodes.len() < LEAST_NODES) {
        return Vec::new();
    }
    let places = hosts.iter().enumerate();
    let places: FxHashMap<_, _> =
        places.flat_map(|(at, host)| host.nodes.iter().map(move |node| (*node, at))).collect();
    let recent = records.iter().filter(|(_, record)| now - record.acks.0 < BETWEEN_BURSTS);
    let waits = recent.flat_map(|(primary, Record { acks: (reported, acks), .. })| {
        let (from, age) = (places.get(primary).copied(), now - *reported);
        acks.iter().map(move |ack| (from, age, ack))
    });
    let place = |(from, age, &(node, length)): (Option<usize>, _, _)| {
        Some(Wait { from: from?, to: *places.get(&node)?, node, length, age })
    };
    waits.filter_map(place).filter(|wait| wait.from != wait.to).collect()
}

/// The hosts that lag. Only the slowest are looked at, since only so many could be sidelined.
fn lags(now: Time, hosts: &[Host], waits: &[Wait], lately: &mut Lately) -> BTreeMap<usize, Lag> {
    let mut totals = vec![(Duration::ZERO, 0); hosts.len()];
    for wait in waits.iter().filter(|wait| wait.is_fresh()) {
        let (sum, count) = &mut totals[wait.to];
        (*sum, *count) = (sum.saturating_add(wait.length), *count + 1);
    }
    let mut slowest: Vec<_> =
        (0..hosts.len()).filter(|at| hosts[*at].nodes.len() >= LEAST_NODES).collect();
    slowest.sort_by_key(|at| std::cmp::Reverse(totals[*at].0.checked_div(totals[*at].1)));
    slowest.truncate(policy::host_budget(hosts.len()) + 1);
    slowest.iter().take(1).for_each(|at| lately.record(now, *at, waits));
    slowest.into_iter().filter_map(|at| Some((at, Lag::of(at, waits, lately)?))).collect()
}

impl Host<'_> {
    /// It has more to do than the others, both now and as a rule: a stall upsets either figure by
    /// itself. Once it is out, catching up is no excuse.
    fn is_busy(&self, records: &BTreeMap<NodeId, Record>) -> bool {
        let mean = |demand: fn(&Record) -> f64, is_own: bool| {
            let side =
                records.iter().filter(|(it, _)| self.nodes.binary_search(it).is_ok() == is_own);
            side.clone().map(|(_, record)| demand(record)).sum::<f64>() / side.count().max(1) as f64
        };
        let has_more = |demand| mean(demand, true) > mean(demand, false) * BUSY;
        !self.is_out
            && has_more(|record| record.load.rates(record.heard).demand)
            && has_more(|record| record.load.usual_demand())
    }

    fn nodes_in(&self, state: &State) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().copied().filter(|node| state.nodes[node].may_be_sidelined())
    }

    fn charge(&self, lag: Lag) -> String {
        format!("its host cannot keep up: a quarter of the writes to {} {lag}", self.name)
    }
}

/// How many more hosts may be sidelined, and how many nodes with them.
struct Room {
    hosts: usize,
    nodes: usize,
}

impl Room {
    fn left(hosts: &[Host], state: &State) -> Self {
        let out = hosts.iter().filter(|host| host.is_out).count();
        let sidelined = state.nodes.values().filter(|node| node.state() == NodeState::Sidelined);
        Self {
            hosts: policy::host_budget(hosts.len()).saturating_sub(out),
            nodes: (state.nodes.len() / 3).saturating_sub(sidelined.count()),
        }
    }

    fn take(&mut self, host: &Host, state: &State) -> bool {
        let more = host.nodes_in(state).count();
        let left =
            self.hosts.checked_sub(usize::from(!host.is_out)).zip(self.nodes.checked_sub(more));
        left.map(|(hosts, nodes)| *self = Self { hosts, nodes }).is_some()
    }
}
