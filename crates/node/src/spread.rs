//! Passing on the news of a leave or a return, which the monitors may have told only to the node itself.
//!
//! That node tells the primaries of its groups. Each primary tells its other nodes, in the packet with
//! which it begins to peer. So the news costs one packet for each group.
//!
//! The members of a group that may [rest] tell each other only when they begin to peer.

use ballast_map::{Change, Delta, Epoch, NodeId};

use crate::context::Context;
use crate::group::rest;

pub(crate) fn pass_on(cx: &mut Context, delta: &Delta) {
    for change in &delta.changes {
        if let Change::Leave(subject) | Change::Back(subject) | Change::Unsteady(subject, false) =
            *change
        {
            for (node, needed) in listeners(cx, subject) {
                cx.feed.tell(node.into(), needed, &mut cx.out);
            }
        }
    }
}

/// Those whom this node tells of a fact about `subject`, each with the epoch that it needs.
fn listeners(cx: &Context, subject: NodeId) -> Vec<(NodeId, Epoch)> {
    let (map, mut listeners) = (cx.map(), Vec::new());
    let peer_at_once = map.groups_of(subject).iter().filter(|id| !rest::is_allowed(cx, **id));
    for group in peer_at_once.map(|id| cx.layout(*id)) {
        if group.primary() == cx.id {
            listeners.extend(group.nodes().map(|node| (node, group.interval)));
        } else if subject == cx.id {
            listeners.push((group.primary(), group.interval));
        }
    }
    listeners.retain(|&(node, _)| node != cx.id && node != subject && map.is_alive(node));
    listeners
}
