//! Noticing that every monitor has gone back in time.
//!
//! Monitors that are all old agree with each other, so only the nodes can tell: no node ever has an
//! epoch, incarnation or volume that the log has yet to reach. Acting sets in such a state may name
//! copies that are long out of date, and a new volume would get another's number and bytes. So from
//! the first sign the leader does nothing more, which also keeps it from overtaking the evidence.
//!
//! But one node may be lying, or have another cluster's disk, and must not be able to stop the rest.
//! Every acknowledged write is on two nodes, so a lost history that matters has two dissenters. A lone
//! one is ignored once the other nodes have had their say; see [`Evidence::corroborates`].
//!
//! A leader that has been deposed without knowing it sees the same signs, and loses nothing by them.

use std::collections::BTreeSet;

use ballast_map::NodeId;
use ballast_wire::control::FromNode;
use ballast_wire::{MapMessage, Message};

use super::{Leader, World};
use crate::admin::Error;
use crate::state::State;

/// Whether a node's message shows that it has been further than `state`.
pub fn is_ahead(state: &State, node: NodeId, message: &Message) -> bool {
    let issued = state.incarnation_of(node).unwrap_or(state.last_incarnation());
    match message {
        Message::Map(MapMessage::Subscribe { have, .. }) => *have > state.map.epoch,
        Message::FromNode(FromNode::Heartbeat(heartbeat)) => {
            heartbeat.incarnation > issued || heartbeat.latest_volume > state.catalogue.last_id()
        }
        Message::FromNode(FromNode::Boot(boot)) => {
            boot.mark.incarnation > issued || boot.latest_interval > state.map.epoch
        }
        _ => false,
    }
}

/// What the nodes have told this leader about the age of its state.
#[derive(Default)]
pub struct Evidence {
    /// Nodes that have claimed to be ahead of it.
    dissenters: BTreeSet<NodeId>,
    /// The others that have said how far they have been.
    agreeing: BTreeSet<NodeId>,
    /// A lone dissenter is ignored. Once true, it stays so: the state has been shown to be current.
    is_corroborated: bool,
}

impl Evidence {
    /// A node for whose word the leader has stopped.
    pub fn outdated_by(&self) -> Option<NodeId> {
        self.dissenters.first().copied().filter(|_| !(self.is_lone() && self.is_corroborated))
    }

    /// Whether exactly one node claims to be ahead.
    pub fn is_lone(&self) -> bool {
        self.dissenters.len() == 1
    }

    /// Two nodes must agree with the state. If the monitors' disks are not proved, so must every
    /// other node that is thought to be alive, since a silent one might be the second dissenter.
    fn corroborates(&self, world: &World) -> bool {
        let map = &world.state.map;
        let has_spoken = |node| self.agreeing.contains(node) || self.dissenters.contains(node);
        let all_have_spoken = || map.nodes.keys().all(|it| has_spoken(it) || !map.is_alive(*it));
        self.agreeing.len() >= 2 && (!world.consensus.leads_unproved() || all_have_spoken())
    }
}

/// Whether a message that is not ahead shows that its sender has seen nothing later than `state`.
fn agrees(state: &State, message: &Message) -> bool {
    match message {
        Message::FromNode(FromNode::Heartbeat(heartbeat)) => heartbeat.epoch <= state.map.epoch,
        Message::FromNode(FromNode::Boot(_)) => true,
        _ => false,
    }
}

impl Leader {
    /// Notes what a node's message shows, and says whether it may be acted on.
    pub(super) fn weigh_evidence(
        &mut self,
        world: &World,
        node: NodeId,
        message: &Message,
    ) -> bool {
        let (state, evidence) = (world.state, &mut self.evidence);
        let (was_stopped, is_ahead) =
            (evidence.outdated_by().is_some(), is_ahead(state, node, message));
        let is_new = if is_ahead {
            evidence.agreeing.remove(&node);
            evidence.dissenters.insert(node)
        } else {
            let counts = agrees(state, message) && !evidence.dissenters.contains(&node);
            counts && evidence.agreeing.insert(node)
        };
        if !is_new {
            return !is_ahead;
        }
        evidence.is_corroborated = evidence.is_corroborated || evidence.corroborates(world);
        match (evidence.outdated_by(), evidence.dissenters.first()) {
            (Some(_), _) if is_ahead => {
                tracing::error!("{}", complaint(&state.name_of(node.into())))
            }
            (None, Some(&dissenter)) if is_ahead || was_stopped => tracing::error!(
                "{} claims to have seen a later state than the monitors', and is ignored because \
                 no other node has. Check its disk, or revoke its credential",
                state.name_of(dissenter.into())
            ),
            _ => {}
        }
        if was_stopped && evidence.outdated_by().is_none() {
            let evidence = std::mem::take(evidence);
            self.start_afresh(world);
            self.evidence = evidence;
            return false;
        }
        !is_ahead
    }

    /// Goes on after a stop as a new leader would, so that the silence is held against nobody.
    pub(super) fn start_afresh(&mut self, world: &World) {
        let old = std::mem::replace(self, Self::new(world.real_now, self.term, world.state));
        self.barrier = old.barrier;
    }
}

pub fn complaint(dissenter: &str) -> Error {
    Error::Refused(format!(
        "the monitors' state is older than what {dissenter} has seen, so they act on nothing. Start \
         them on their latest state, or if that is lost, rebuild it with `ballast monitor restore`. \
         If it is the node that is wrong, `ballast credential revoke {dissenter}`"
    ))
}
