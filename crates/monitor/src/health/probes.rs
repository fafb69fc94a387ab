//! The probes that are under way, and the controls that each is compared with.
//!
//! A probe that is slow proves nothing alone: the leader, the network or every disk may have been
//! slow at that moment. So it is timed only once a node in another failure domain has answered one
//! too, and is given as much longer as that one took. A node has one probe at a time.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::control::ToNode;
use ballast_wire::{Message, Outbox};

use super::is_peer;
use crate::state::State;

/// With two, one more sick node hides nothing.
const CONTROLS: usize = 2;
/// If none of so many nodes is free to be one, their own probes will serve.
const MAX_CANDIDATES: usize = 256;
/// A probe or its answer may have been lost. The wait for it doubles from the first of these to the
/// second, since more often it is the leader that is behind with its reading.
const REPEAT: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));

#[derive(Default)]
pub struct Probes {
    pending: BTreeMap<NodeId, Probe>,
    /// Nodes take turns to be controls.
    last_control: NodeId,
}

#[derive(Clone, Copy)]
pub struct Probe {
    /// It is also the probe's number.
    pub sent: Time,
    /// The best of the controls that have answered.
    pub control: Option<Control>,
    /// How many have.
    controls: usize,
    /// Somebody has named the node, and may be waiting for it now.
    pub is_awaited: bool,
    /// When it had used up most of its time, so that the node's drop was prepared.
    pub warned: Option<Time>,
    /// It has used up most of its time, whether or not the drop was prepared.
    is_nearly_stuck: bool,
    repeated: Time,
}

/// How things stand with another node at this moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Control {
    /// How much longer than usual its probe took.
    pub excess: Duration,
    /// How much of its probe's time was no pause of the leader's.
    pub borne_out: Duration,
    /// The longest wait that it keeps having.
    pub hiccup: Duration,
}

impl Probe {
    pub fn needs_warning(&self) -> bool {
        self.is_awaited && !self.is_nearly_stuck
    }

    fn add_control(&mut self, control: Control) {
        let best = self.control.get_or_insert(control);
        // The first may be a node that has just come out of a stall of its own.
        if self.controls < CONTROLS {
            best.excess = best.excess.min(control.excess);
            best.borne_out = best.borne_out.min(control.borne_out);
            self.controls += 1;
        }
        best.hiccup = best.hiccup.min(control.hiccup);
    }
}

impl Probes {
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Probe)> {
        self.pending.iter().map(|(node, probe)| (*node, probe))
    }

    pub fn get(&self, node: NodeId) -> Option<&Probe> {
        self.pending.get(&node)
    }

    pub fn is_probing(&self, node: NodeId) -> bool {
        self.pending.contains_key(&node)
    }

    /// Probes `node`, and as many others as it lacks controls.
    pub fn start(&mut self, now: Time, state: &State, node: NodeId, out: &mut Outbox) {
        if self.is_probing(node) {
            return;
        }
        self.send(now, node, out);
        let is_fresh = |(other, probe): &(NodeId, &Probe)| {
            probe.control.is_none()
                && may_control(state, *other, node)
                && !state.map.is_lagging(*other)
        };
        let present = self.iter().filter(is_fresh).take(CONTROLS).count();
        let is_free = |other: &NodeId| !self.is_probing(*other) && may_control(state, *other, node);
        let (before, after) = (..=self.last_control, NodeId(self.last_control.0.wrapping_add(1))..);
        let all = state.nodes.range(after).chain(state.nodes.range(before));
        let in_turn = all.filter(|it| state.map.are_peers(*it.0, node)).take(MAX_CANDIDATES);
        let free = in_turn.filter(|(other, _)| is_free(other));
        // Where most nodes lag, they are the standard.
        let prompt = free.clone().filter(|(other, _)| !state.map.is_lagging(**other));
        let controls = prompt.chain(free.filter(|(other, _)| state.map.is_lagging(**other)));
        for control in controls.take(CONTROLS - present).map(|it| *it.0).collect::<Vec<_>>() {
            self.last_control = control;
            self.send(now, control, out);
        }
    }

    /// Says whether that is news.
    pub fn mark_awaited(&mut self, node: NodeId) -> bool {
        self.pending.get_mut(&node).is_some_and(|probe| !replace(&mut probe.is_awaited, true))
    }

    /// Says whether the node's drop is to be prepared now: if that is news, and `is_worth_it`.
    pub fn warn(&mut self, now: Time, node: NodeId, is_worth_it: impl FnOnce() -> bool) -> bool {
        let Some(probe) = self.pending.get_mut(&node).filter(|it| it.needs_warning()) else {
            return false;
        };
        (probe.is_nearly_stuck, probe.warned) = (true, is_worth_it().then_some(now));
        probe.warned.is_some()
    }

    /// Takes the probe that an answer is for.
    pub fn finish(&mut self, node: NodeId, number: u64) -> Option<Probe> {
        self.pending.get(&node).filter(|probe| probe.sent.0 == number)?;
        self.pending.remove(&node)
    }

    /// The node `other` has answered. Returns the nodes for which it is now the control.
    pub fn compare(&mut self, state: &State, other: NodeId, control: Control) -> Vec<NodeId> {
        // Every node may have a probe pending, so the cheap test goes first.
        let is_news = |probe: &Probe| {
            probe.controls < CONTROLS
                || probe.control.is_some_and(|best| control.hiccup < best.hiccup)
        };
        let pending = self.pending.iter_mut().filter(|(_, probe)| is_news(probe));
        let compare = |(node, probe): (&NodeId, &mut Probe)| {
            probe.add_control(control);
            *node
        };
        pending.filter(|(node, _)| may_control(state, other, **node)).map(compare).collect()
    }

    pub fn cancel(&mut self, node: NodeId) {
        self.pending.remove(&node);
    }

    pub fn repeat(&mut self, now: Time, state: &State, out: &mut Outbox) {
        self.pending.retain(|node, _| state.map.is_alive(*node));
        let wait = |probe: &Probe| (probe.repeated - probe.sent).clamp(REPEAT.0, REPEAT.1);
        for (&node, probe) in
            self.pending.iter_mut().filter(|(_, it)| now - it.repeated >= wait(it))
        {
            probe.repeated = now;
            out.push_back(ask(node, probe.sent));
        }
    }

    fn send(&mut self, now: Time, node: NodeId, out: &mut Outbox) {
        self.pending.insert(
            node,
            Probe {
                sent: now,
                control: None,
                controls: 0,
                is_awaited: false,
                warned: None,
                is_nearly_stuck: false,
                repeated: now,
            },
        );
        out.push_back(ask(node, now));
    }
}

fn ask(node: NodeId, sent: Time) -> (Peer, Message) {
    (Peer::Node(node), Message::ToNode(ToNode::ProbeDisk { number: sent.0 }))
}

/// Nodes of one failure domain may share the fault.
fn may_control(state: &State, control: NodeId, suspect: NodeId) -> bool {
    let domain = |node| state.nodes.get(&node).map(|node| state.domain_of(node));
    is_peer(state, control) && domain(control) != domain(suspect)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_control_that_has_just_stalled_does_not_set_the_standard() {
        let (mut probes, node) = (Probes::default(), NodeId(1));
        probes.send(Time(0), node, &mut Outbox::new());
        let mut probe = probes.pending[&node];
        // A later one says nothing of the moment at which the probe was sent.
        for excess in [19, 1, 0].map(Duration::from_millis) {
            probe.add_control(Control { excess, borne_out: excess, ..Control::default() });
        }
        let best = probe.control.unwrap();
        assert_eq!([best.excess, best.borne_out], [Duration::from_millis(1); 2]);
    }
}
