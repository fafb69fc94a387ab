//! Who is being looked at closely, and who is doing the looking.
//!
//! A suspect is compared with a small panel, measured over the same milliseconds, so a verdict
//! costs the same in a cluster of any size. Its disk is timed by itself. Its links and processor are
//! timed by witnesses in different failure domains, each of which also times two other members of
//! the panel: a witness to whom everyone seems slow therefore convicts nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Peer, Time, mix};
use ballast_wire::vitals::Watch;

use super::links::Path;
use crate::state::State;

const PANEL: usize = 9;
const WITNESSES: usize = 3;
const CONTROLS: usize = 2;
/// How long a trial outlasts the last cause for suspicion.
const ADJOURN: Duration = Duration::from_secs(2);

/// The open trials of one kind, and when each ends.
#[derive(Default)]
pub struct Docket(BTreeMap<NodeId, Time>);

#[derive(Default)]
pub struct Trials {
    pub disks: Docket,
    pub links: Docket,
    /// Each is timed from its near end.
    pub paths: Vec<Path>,
    /// Nodes on probation, which are watched in both ways all along.
    pub probationers: Vec<NodeId>,
    pub panel: Vec<NodeId>,
    /// Since when the panel has been probing its disks.
    pub sitting_since: Option<Time>,
    pub witnesses: Vec<NodeId>,
    /// Of everyone who pings.
    pub controls: BTreeMap<Peer, Vec<NodeId>>,
}

impl Docket {
    /// Opens or prolongs a trial, unless `most` others are open. Returns whether it is new.
    pub fn open(&mut self, now: Time, node: NodeId, most: usize) -> bool {
        (self.has(node) || self.0.len() < most) && self.0.insert(node, now + ADJOURN).is_none()
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }
}

impl Trials {
    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.disks.has(node) || self.is_pinged(node)
    }

    pub fn is_pinged(&self, node: NodeId) -> bool {
        self.links.has(node) || self.probationers.contains(&node)
    }

    /// Closes the trials that are over, and returns what everyone is to measure for the rest.
    pub fn convene(&mut self, now: Time, state: &State) -> BTreeMap<Peer, Watch> {
        for Docket(trials) in [&mut self.disks, &mut self.links] {
            trials.retain(|node, end| {
                now < *end && state.map.state_of(*node) != NodeState::Sidelined
            });
        }
        self.fill_panel(state);
        let panel = if self.disks.0.is_empty() { &[][..] } else { &self.panel };
        self.sitting_since = (!panel.is_empty()).then(|| self.sitting_since.unwrap_or(now));
        let probed = self.disks.0.keys().chain(panel).chain(&self.probationers);
        let mut watches: BTreeMap<_, _> = probed
            .map(|node| (Peer::Node(*node), Watch { disk: true, links: Vec::new() }))
            .collect();

        let pinged: Vec<_> = self.links.0.keys().chain(&self.probationers).copied().collect();
        self.witnesses = if pinged.is_empty() { Vec::new() } else { self.pick_witnesses(state) };
        let witnessed = self
            .witnesses
            .iter()
            .flat_map(|witness| pinged.iter().map(|node| (Peer::Node(*witness), *node)));
        for (from, node) in witnessed.chain(self.paths.iter().copied()) {
            watches.entry(from).or_default().links.push(node);
        }
        let pingers = watches.iter_mut().filter(|(_, watch)| !watch.links.is_empty());
        let controls = pingers.map(|(from, watch)| {
            let controls = self.pick_controls(state, *from, &watch.links);
            watch.links.extend(&controls);
            (*from, controls)
        });
        self.controls = controls.collect();
        watches
    }

    /// Members stay for as long as they are up, so that their records are long.
    fn fill_panel(&mut self, state: &State) {
        let is_up = |node: &NodeId| state.map.state_of(*node) == NodeState::Up;
        self.panel.retain(is_up);
        if self.panel.len() < PANEL {
            let others = state.nodes.keys().copied().filter(|node| !self.panel.contains(node));
            let mut others: Vec<_> = others.filter(is_up).collect();
            others.sort_by_key(|node| mix(node.0.into()));
            self.panel.extend(others.into_iter().take(PANEL - self.panel.len()));
        }
    }

    fn pick_witnesses(&self, state: &State) -> Vec<NodeId> {
        let domain = |node: &NodeId| state.domain_of(&state.nodes[node]);
        let mut witnesses = Vec::new();
        for node in self.panel.iter().filter(|node| !self.is_pinged(**node)) {
            if witnesses.len() < WITNESSES && witnesses.iter().all(|it| domain(it) != domain(node))
            {
                witnesses.push(*node);
            }
        }
        witnesses
    }

    /// Those that follow it in the panel, so that witnesses have different ones. A node that is being
    /// drained has little to do, and would make all that work look slow.
    fn pick_controls(&self, state: &State, from: Peer, suspects: &[NodeId]) -> Vec<NodeId> {
        let at = self.panel.iter().position(|node| Peer::Node(*node) == from).unwrap_or(0);
        let others = self.panel[at..].iter().chain(&self.panel[..at]).copied();
        let is_fit = |node: &NodeId| {
            Peer::Node(*node) != from && !self.is_pinged(*node) && !suspects.contains(node)
        };
        others.filter(is_fit).filter(|node| state.nodes[node].takes_data()).take(CONTROLS).collect()
    }
}
