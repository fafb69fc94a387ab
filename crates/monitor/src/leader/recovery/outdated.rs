//! Noticing that every monitor has gone back in time.
//!
//! Monitors that are all old agree with each other, so only the nodes can tell: no node ever has an
//! epoch, incarnation or volume that the log has yet to reach. Acting sets in such a state may name
//! copies that are long out of date, and a new volume would get another's number and bytes. So from
//! the first sign the leader does nothing more. If it has overtaken the evidence by then, the stamp
//! of that epoch still tells.
//!
//! But a node may be lying, or have another cluster's disk, and must not be able to stop the rest. So
//! the sign is the monitors' own signature of a state that they have forgotten. One is enough, and
//! any number of bare claims are not. Monitors that have been founded anew have another key, and merely
//! ignore the nodes of the cluster before.
//!
//! A restore from inventories that are older than their disks has gone back too. It leaps past all that
//! the nodes have seen, so it remembers for each of them what it has leapt over.
//!
//! A gateway stops nobody, since it stores nothing. One that shows a forgotten state is *astray*: its
//! map and its grants are of another history, so it is made to drop its clients, and is served no more.
//!
//! A leader that has been deposed without knowing it sees the same signs, and loses nothing by them.

use std::collections::BTreeSet;

use ballast_map::{GatewayId, NodeId};
use ballast_wire::control::FromNode;
use ballast_wire::{MapMessage, Message, Reach, Signature};

use crate::admin::Error;
use crate::leader::{Leader, World};
use crate::state::State;

/// Whether the monitors know nothing of a state that this node has seen.
fn is_unknown(state: &State, node: NodeId, seen: Reach) -> bool {
    let unaccounted = state.nodes.get(&node).and_then(|it| it.unaccounted.as_ref());
    state.has_forgotten(seen) || unaccounted.is_some_and(|it| it.epochs.contains(&seen.epoch))
}

/// Whether a node's message claims that it has been further than `state`.
fn is_ahead(state: &State, node: NodeId, message: &Message) -> bool {
    let issued = state.incarnation_of(node).unwrap_or(state.last_incarnation());
    match message {
        Message::Map(MapMessage::Subscribe { have, seen, .. }) => {
            *have > state.map.epoch || is_unknown(state, node, seen.reach())
        }
        Message::FromNode(FromNode::Heartbeat(heartbeat)) => {
            heartbeat.incarnation > issued
                || heartbeat.latest_volume.number() > state.catalogue.last_id()
        }
        Message::FromNode(FromNode::Boot(boot)) => {
            let unaccounted = state.nodes.get(&node).and_then(|it| it.unaccounted.as_ref());
            boot.mark.incarnation > issued
                || boot.latest_interval > state.map.epoch
                || unaccounted.is_some_and(|it| it.incarnations.contains(&boot.mark.incarnation))
        }
        _ => false,
    }
}

/// Whether the message proves that the monitors have had a state that did not lead to this one.
fn is_proof(state: &State, node: NodeId, message: &Message) -> bool {
    matches!(message, Message::Map(MapMessage::Subscribe { seen, .. })
        if is_unknown(state, node, seen.reach()) && seen.is_genuine(&state.map))
}

/// What the nodes have told this leader about the age of its state.
#[derive(Default)]
pub struct Evidence {
    /// The node for whose word the leader has stopped.
    outdated_by: Option<NodeId>,
    /// Those that have claimed to be ahead, and have shown no proof.
    dissenters: BTreeSet<NodeId>,
    astray: BTreeSet<GatewayId>,
}

impl Evidence {
    /// What an earlier leader has put in the log still holds.
    pub fn new(state: &State) -> Self {
        Self { outdated_by: state.outdated_by, ..Self::default() }
    }

    /// The node for whose word the leader has stopped.
    pub fn outdated_by(&self) -> Option<NodeId> {
        self.outdated_by
    }

    /// A lane has shown the signature of its map.
    pub fn hear_gateway(&mut self, state: &State, gateway: GatewayId, seen: &Signature) {
        if !state.has_forgotten(seen.reach()) {
            self.astray.remove(&gateway);
        } else if self.astray.insert(gateway) {
            tracing::error!(
                "{} has a map that the monitors' history has no part in, and is not served. If \
                 their state is the right one, restart that gateway",
                state.name_of(gateway.into())
            );
        }
    }

    /// Whether the last map that the lane has shown is of another history.
    pub fn is_astray(&self, gateway: GatewayId) -> bool {
        self.astray.contains(&gateway)
    }
}

impl Leader {
    /// Notes what a node's message shows, and says whether it may be acted on.
    pub(crate) fn weigh_evidence(
        &mut self,
        world: &World,
        node: NodeId,
        message: &Message,
    ) -> bool {
        let (state, evidence) = (world.state, &mut self.recovery.evidence);
        if evidence.outdated_by.is_some() {
            return false;
        }
        let is_ahead = is_ahead(state, node, message);
        if is_proof(state, node, message) {
            tracing::error!("{}", complaint(&state.name_of(node.into())));
            evidence.outdated_by = Some(node);
            return false;
        }
        if is_ahead && evidence.dissenters.insert(node) {
            tracing::error!(
                "{} claims to have seen a later state than the monitors', and is ignored unless it \
                 shows their signature of one. If they have been founded anew by mistake, restore \
                 them. Otherwise check its disk, or revoke its credential",
                state.name_of(node.into())
            );
        }
        !is_ahead
    }

    /// Goes on after a stop as a new leader would, so that the silence is held against nobody.
    pub(crate) fn start_afresh(&mut self, world: &World) {
        let old = std::mem::replace(self, Self::new(world.real_now, self.term, world.state));
        (self.barrier, self.recovery.evidence) = (old.barrier, Evidence::default());
    }
}

pub fn complaint(dissenter: &str) -> Error {
    Error::Refused(format!(
        "the monitors' state is older than what {dissenter} has seen, so they act on nothing. Stop \
         them all, and start them on their latest state, or if that is lost, rebuild it with \
         `ballast monitor restore` and new inventories. If it is the node that is wrong, \
         `ballast credential revoke {dissenter}`"
    ))
}
