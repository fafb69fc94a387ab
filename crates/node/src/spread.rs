//! Passing on the news of a leave or a return, which the monitors may have told only to the node itself.
//!
//! That node tells the primaries of its groups. Each primary tells its other nodes, in the packet with
//! which it begins to peer. So the news costs one packet for each group.

use ballast_map::{Change, Delta, Epoch, NodeId};

use crate::context::Context;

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
    for group in map.groups_of(subject).iter().map(|id| cx.layout(*id)) {
        if group.primary() == cx.id {
            listeners.extend(group.nodes().map(|node| (node, group.interval)));
        } else if subject == cx.id {
            listeners.push((group.primary(), group.interval));
        }
    }
    listeners.retain(|&(node, _)| node != cx.id && node != subject && map.is_alive(node));
    listeners
}
