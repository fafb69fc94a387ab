//! Finding the nodes that are slow, and deciding when they may return.
//!
//! Each node's reports are added to its `record`, less what its `load` explains. A little evidence
//! opens a `trial`, in which the suspect and a panel of its peers are measured side by side. The
//! `verdict` applies the rules of `detect` to that, within the `policy`. The same rules judge the
//! `links` that witnesses ping, and single `paths` between two healthy ends. Whole `hosts` are judged
//! apart. Only verdicts go through Raft: a new leader starts with no evidence, and needs a few
//! reports to have enough.

mod bands;
mod crowding;
mod detect;
mod explain;
mod hiccups;
mod hosts;
mod links;
mod load;
mod paths;
pub mod policy;
mod record;
mod series;
mod trial;
mod verdict;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Peer, Time};
use ballast_wire::control::{ToGateway, ToNode};
use ballast_wire::vitals::{AckSample, Lateness, Vitals, Watch};
use ballast_wire::{Message, Outbox};

use self::crowding::Crowding;
use self::hosts::Hosts;
use self::links::Links;
use self::paths::Paths;
use self::record::{KINDS, LATENESS, Norms, Record};
use self::series::SPANS;
use self::trial::Trials;
use self::verdict::Charge;
use crate::state::{Command, NodeCommand, State};

const REVIEW: Duration = Duration::from_millis(100);
/// The strengths of evidence that open a trial, and that start a probation over.
const SUSPECT: f64 = 0.15;
const RELAPSE: f64 = 0.5;
/// Strong evidence opens a trial even when weak evidence has filled half of the places.
const MOST_DISK_TRIALS: usize = 32;
const MOST_LINK_TRIALS: usize = 4;
/// A gravely ill node takes the place of another whose waits are so many times shorter.
const FAR_WORSE: u32 = 4;
/// How long a verdict gets to go through Raft before it is proposed again.
const PROPOSE_AGAIN: Duration = Duration::from_millis(200);
/// A node on probation that has not reported for this long is not proving anything.
const UNHEARD: Duration = Duration::from_secs(1);
/// The same for one that is not watched, and so may have nothing to report but its calm probes.
const UNHEARD_UNWATCHED: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Health {
    records: BTreeMap<NodeId, Record>,
    links: Links,
    paths: Paths,
    norms: Norms,
    crowding: Crowding,
    hosts: Hosts,
    trials: Trials,
    /// What everyone was last asked to measure, and when.
    watches: BTreeMap<Peer, (Watch, Time)>,
    next_review: Time,
    is_isolating: bool,
    has_new_trial: bool,
    verdicts: Vec<Command>,
    host_verdicts: Vec<Command>,
}

impl Health {
    pub fn handle_vitals(&mut self, now: Time, state: &State, node: NodeId, vitals: &Vitals) {
        if state.incarnation_of(node) != Some(vitals.incarnation) || !is_plausible(vitals) {
            return;
        }
        self.forgive_if_readmitted(state, node);
        let is_suspect = self.trials.is_suspect(node);
        self.records.entry(node).or_default().record_disk(now, vitals, &self.norms, is_suspect);
        self.handle_accusations(now, state, Peer::Node(node), &vitals.late, vitals.window);
        if self.is_isolating {
            self.consider_disk(now, state, node);
        }
        self.handle_pings(now, state, Peer::Node(node), vitals.window, &vitals.links);
    }

    /// They can open a trial, and nothing more, so an accuser that is wrong harms nobody.
    pub fn handle_accusations(
        &mut self,
        now: Time,
        state: &State,
        accuser: Peer,
        late: &[(NodeId, Duration)],
        window: Duration,
    ) {
        let named = late.iter().take(Lateness::MOST_NAMED);
        for (node, harm) in named.filter(|(node, _)| state.nodes.contains_key(node)) {
            // One stall delays many requests, but costs only its own length.
            let harm = (*harm).min(window).min(SPANS[1]).as_secs_f64();
            let accusers = &mut self.records.entry(*node).or_default().accusers;
            accusers.entry(accuser).or_default().add(now, SPANS[1], harm);
        }
    }

    pub fn advance(&mut self, now: Time, state: &State, out: &mut Outbox) {
        let is_due = now >= self.next_review;
        if is_due {
            self.next_review = now + REVIEW;
            self.review(now, state);
        }
        if std::mem::take(&mut self.has_new_trial) || is_due {
            self.send_watches(now, state, out);
        }
    }

    pub fn has_verdicts(&self) -> bool {
        !self.verdicts.is_empty() || !self.host_verdicts.is_empty()
    }

    /// While nodes all over the cluster are silent to each other, slowness singles nobody out.
    /// But one host that lags makes such an uproar by itself, and is convicted by the calm elsewhere.
    pub fn decide(&mut self, is_uproar: bool, commands: &mut Vec<Command>) {
        commands.extend(self.verdicts.drain(..).filter(|_| !is_uproar));
        commands.append(&mut self.host_verdicts);
    }

    fn consider_disk(&mut self, now: Time, state: &State, node: NodeId) {
        if KINDS.iter().all(|kind| self.records[&node].series(*kind).is_spotless(now)) {
            return;
        }
        let Some(Charge { finding, .. }) = self.charge_disk(now, state, node, false) else {
            return;
        };
        let strength = finding.strength;
        if strength >= RELAPSE && finding.is_grave() {
            self.records.entry(node).or_default().note_grave(now);
        }
        if self.weigh(now, state, node, strength) {
            let most = if strength < RELAPSE { MOST_DISK_TRIALS / 2 } else { MOST_DISK_TRIALS };
            self.has_new_trial |= self.trials.disks.open(now, node, most);
            if let Some(charge) = self.charge_disk(now, state, node, true) {
                self.convict(now, state, node, charge);
            }
        }
    }

    fn consider_links(&mut self, now: Time, state: &State, node: NodeId) {
        self.forgive_if_readmitted(state, node);
        if self.trials.is_pinged(node)
            && let Some(charge) = self.charge_links(now, node)
            && self.weigh(now, state, node, charge.finding.strength)
        {
            self.trials.links.open(now, node, MOST_LINK_TRIALS);
            self.convict(now, state, node, charge);
        }
    }

    /// Starts a probation over if the evidence calls for it. Returns whether it calls for a trial.
    fn weigh(&mut self, now: Time, state: &State, node: NodeId, strength: f64) -> bool {
        if let Some(record) = self.records.get_mut(&node).filter(|_| strength >= RELAPSE) {
            record.relapse(now);
        }
        strength >= SUSPECT && state.map.state_of(node) == NodeState::Up
    }

    fn convict(&mut self, now: Time, state: &State, node: NodeId, charge: Charge) {
        if charge.finding.strength < 1.0 || self.is_being_judged(now, node) {
            return;
        }
        if self.has_place(now, state) {
            let reason = charge.describe(now, &self.records[&node], state);
            return self.propose(now, state, node, NodeCommand::Sideline { reason });
        }
        if let Some(other) = self.least_sick(now, node) {
            self.readmit(now, state, other);
        }
    }

    /// Whether one more node may be sidelined.
    fn has_place(&self, now: Time, state: &State) -> bool {
        let is_out = |(id, node): &(&NodeId, &crate::state::Node)| {
            (node.state() == NodeState::Sidelined || self.is_being_judged(now, **id))
                && !self.hosts.is_out(**id)
        };
        state.nodes.iter().filter(is_out).count() < policy::budget(state.nodes.len())
    }

    /// The sidelined node that should give up its place: one that only was sick, or is less so.
    fn least_sick(&self, now: Time, newcomer: NodeId) -> Option<NodeId> {
        let is_recent = |then: Time| now - then < SPANS[1];
        let gravity = self.records.get(&newcomer).map_or(Duration::ZERO, |it| it.gravity(now));
        let candidates = self.records.iter().filter_map(|(id, record)| {
            let since = record.clean_since.filter(|_| !self.hosts.is_out(*id))?;
            (!is_recent(since) || gravity > record.gravity(now) * FAR_WORSE).then_some((since, *id))
        });
        candidates.min().map(|(_, node)| node)
    }

    fn review(&mut self, now: Time, state: &State) {
        // What went unjudged while isolation was off may be long over.
        if !std::mem::replace(&mut self.is_isolating, state.map.settings.isolation)
            && self.is_isolating
        {
            self.records.values_mut().for_each(Record::forgive);
        }
        self.records.retain(|node, _| state.nodes.contains_key(node));
        self.records.values_mut().for_each(|record| record.review(now, &self.norms));
        self.links.forget_old(now);
        let is_up = |node: &NodeId| state.map.state_of(*node) == NodeState::Up;
        let up = || self.records.iter().filter(|(node, _)| is_up(node));
        let panel = self.trials.panel.iter().filter_map(|node| self.records.get(node));
        let all: Vec<_> = up().map(|(_, record)| record).collect();
        self.norms = Norms::of(now, &all, &panel.collect::<Vec<_>>());

        let late = up().filter(|(_, record)| record.is_late(now, &self.norms));
        let mut late: Vec<_> = late.map(|(node, record)| (record.lateness(now), *node)).collect();
        late.sort_by(|(a, _), (b, _)| b.total_cmp(a));
        let late: Vec<_> = late.into_iter().map(|(_, node)| node).collect();
        let working = up().filter(|(_, record)| now - record.heard < UNHEARD);
        let demand = working.map(|(_, record)| record.load.rates(record.heard).demand).sum();
        self.crowding.review(now, state, demand, &late);
        // Only the latest are kept on trial, or they might never get a place.
        let most = if self.is_isolating { most_link_trials(state) } else { 0 };
        for node in late.into_iter().take(most) {
            self.trials.links.open(now, node, most);
            if let Some(accuser) = self.records[&node].chief_accuser(now) {
                self.paths.suspect(now, (accuser, node), LATENESS);
            }
        }
        self.review_hosts(now, state);
        self.review_paths(now, state);
        self.review_probations(now, state);
    }

    fn review_probations(&mut self, now: Time, state: &State) {
        let needed = LazyCell::new(|| needed(state));
        self.trials.probationers.clear();
        for (&id, node) in &state.nodes {
            self.forgive_if_readmitted(state, id);
            let record = self.records.entry(id).or_default();
            let by_verdict = node.sideline.as_ref().is_some_and(|sideline| !sideline.by_operator);
            if !(by_verdict && node.state() == NodeState::Sidelined) {
                record.clean_since = None;
                continue;
            }
            self.trials.probationers.extend((!self.hosts.is_out(id)).then_some(id));
            let unheard = if self.hosts.is_out(id) { UNHEARD_UNWATCHED } else { UNHEARD };
            let since = record.clean_since.filter(|_| now - record.heard < unheard).unwrap_or(now);
            record.clean_since = Some(since);
            if now - since >= policy::probation(node.offences)
                || now - since >= policy::probation_if_needed(node.offences) && needed.contains(&id)
            {
                self.readmit(now, state, id);
            }
        }
    }

    fn readmit(&mut self, now: Time, state: &State, node: NodeId) {
        if !self.is_being_judged(now, node) {
            self.propose(now, state, node, NodeCommand::Readmit);
        }
    }

    /// What it did before is not evidence of anything now, whoever has let it back in.
    fn forgive_if_readmitted(&mut self, state: &State, node: NodeId) {
        let is_out = state.nodes.get(&node).is_some_and(|node| node.sideline.is_some());
        let Some(record) = self.records.get_mut(&node) else { return };
        if std::mem::replace(&mut record.was_out, is_out) && !is_out {
            record.forgive();
            self.links.forget(|(_, to)| to == node);
        }
    }

    fn is_being_judged(&self, now: Time, node: NodeId) -> bool {
        let judged = self.records.get(&node).and_then(|record| record.judged);
        judged.is_some_and(|then| now - then < PROPOSE_AGAIN)
    }

    fn propose(&mut self, now: Time, state: &State, node: NodeId, verdict: NodeCommand) {
        self.records.entry(node).or_default().judged = Some(now);
        let incarnation = state.incarnation_of(node).expect("the node is on the map");
        self.verdicts.push(Command::Node(node, incarnation, verdict));
    }

    fn send_watches(&mut self, now: Time, state: &State, out: &mut Outbox) {
        let mut sent = std::mem::take(&mut self.watches);
        for (peer, watch) in self.trials.convene(now, state) {
            let is_in_force =
                |(old, at): &(Watch, Time)| *old == watch && now - *at < Watch::LASTS / 3;
            let standing = sent.remove(&peer).filter(is_in_force).unwrap_or_else(|| {
                let message = match peer {
                    Peer::Gateway(_) => Message::ToGateway(ToGateway::Ping(watch.links.clone())),
                    _ => Message::ToNode(ToNode::Watch(watch.clone())),
                };
                out.push_back((peer, message));
                (watch, now)
            });
            self.watches.insert(peer, standing);
        }
    }
}

/// The rest are needed as witnesses and controls.
fn most_link_trials(state: &State) -> usize {
    MOST_LINK_TRIALS.min(state.nodes.len() / 3)
}

/// The homes of the groups that have had to keep a sidelined member.
fn needed(state: &State) -> BTreeSet<NodeId> {
    let is_sick = |node: &NodeId| state.map.state_of(*node) == NodeState::Sidelined;
    let short = state.map.groups.iter().filter(|group| !group.acting.is_full());
    let hobbled = short.filter(|group| group.acting.iter().any(is_sick));
    hobbled.flat_map(|group| group.home.iter().copied()).collect()
}

/// A node may lie, but must not be able to overflow the arithmetic or fill the memory.
fn is_plausible(vitals: &Vitals) -> bool {
    let times = [vitals.window, vitals.reads.pending, vitals.writes.pending];
    let waits = [&vitals.reads.waits, &vitals.writes.waits];
    times.iter().all(|time| time.as_secs() < 1 << 32)
        && waits.iter().all(|it| it.count() < 1 << 32)
        && vitals.acks.len() <= AckSample::SIZE
}
