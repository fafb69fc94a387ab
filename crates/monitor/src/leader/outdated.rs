//! Noticing that every monitor has gone back in time.
//!
//! Monitors that are all old agree with each other, so only the nodes can tell: no node ever has an
//! epoch, incarnation or volume that the log has yet to reach. Acting sets in such a state may name
//! copies that are long out of date, and a new volume would get another's number and bytes. So from
//! the first sign the leader does nothing more, which also keeps it from overtaking the evidence.
//!
//! A leader that has been deposed without knowing it sees the same signs, and loses nothing by them.

use ballast_map::NodeId;
use ballast_wire::control::FromNode;
use ballast_wire::{MapMessage, Message};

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

pub fn complaint(witness: &str) -> Error {
    Error::Refused(format!(
        "the monitors' state is older than what {witness} has seen, so they act on nothing. Start \
         them on their latest state, or if that is lost, rebuild it with `ballast monitor restore`. \
         If it is the node that is wrong, `ballast credential revoke {witness}`"
    ))
}
