//! A node that only missed entries is sent only those.
//!
//! However often and in whatever order nodes lag, pause or are cut off, no copy ever lists its chunks
//! for a catch-up. That holds until a node restarts or is damaged, since what it had retained is then
//! gone, or until a group needs a copy on a node that had none.

use ballast_map::{Map, Peer};
use ballast_wire::replica::{Ask, Body, Envelope, Question};
use ballast_wire::{CopyState, Message};

use crate::world::Cluster;

impl Cluster {
    /// Begins the check. The cluster must be clean, with room for all that it will store and retain.
    pub fn expect_cheap_returns(&mut self) {
        self.ledger.returns_must_be_cheap = true;
    }
}

/// Called as each message is sent.
pub(super) fn message(cluster: &Cluster, from: Peer, message: &Message) -> Option<()> {
    let (Peer::Node(node), Message::Replica(Envelope { group, body, .. })) = (from, message) else {
        return None;
    };
    if cluster.ledger.returns_must_be_cheap
        && matches!(
            body,
            Body::Ask(Ask { question: Question::List { .. } | Question::ListWritten { .. }, .. })
        )
    {
        let is_complete = cluster.node(node)?.store().log(*group)?.state == CopyState::Complete;
        assert!(is_complete, "a return is not cheap: node {node} catches up in group {group}");
    }
    Some(())
}

pub(super) fn after_map(cluster: &mut Cluster, old: &Map) {
    let map = cluster.map();
    let same_lives = map.nodes.iter().all(|(id, node)| {
        old.nodes.get(id).is_some_and(|before| before.incarnation == node.incarnation)
    });
    let same_holders = map.all_groups().all(|(id, group)| {
        old.group(id).is_some_and(|before| before.home == group.home)
            && group.nodes().all(|node| group.home.contains(&node))
    });
    cluster.ledger.returns_must_be_cheap &= same_lives && same_holders;
}
