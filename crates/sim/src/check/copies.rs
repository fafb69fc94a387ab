//! Every member of a group's acting set holds every write that the group has acknowledged.
//!
//! This compares positions in the logs, which is cheap enough to do at every step. The acting set
//! is the latest that any monitor has committed, whether or not its members have heard of it.

use ballast_map::{ChunkKey, Map, NodeId, Peer};
use ballast_store::Store;
use ballast_wire::client::{Action, Outcome, Write};
use ballast_wire::control::{FromGateway, Rejection, ToGateway, ToNode};
use ballast_wire::replica::{Body, Envelope, Question};
use ballast_wire::{CopyState, Message, Position};

use crate::world::{Cluster, name_of, terse};

/// Called as each message is sent.
pub(crate) fn message(
    cluster: &mut Cluster,
    from: Peer,
    to: Peer,
    message: &Message,
) -> Option<()> {
    super::returns::message(cluster, from, message);
    let (now, ledger) = (cluster.now(), &mut cluster.ledger);
    match message {
        Message::Request(request) => match &request.action {
            Action::Read(_) | Action::Write { write: Write::Fence, .. } => {}
            Action::Write { .. } => {
                ledger.sent.insert((from, request.incarnation, request.number), request.key);
                if let Some(stack) = &request.stack {
                    let known = ledger.stacks.entry(request.key.volume).or_default();
                    if known.top() < stack.layers.top() {
                        known.clone_from(&stack.layers);
                    }
                }
            }
        },
        Message::Reply(reply) => {
            let Outcome::Written(position) = reply.outcome else { return None };
            let key = ledger.sent.remove(&(to, reply.incarnation, reply.number))?;
            let highest = ledger.acknowledged.entry(key).or_default();
            *highest = position.max(*highest);
            check_members(cluster, key, position, None);
        }
        Message::Replica(Envelope { body: Body::Ask(ask), .. }) if ledger.may_have_lost_blocks => {
            let Question::Data { key, span } = ask.question else { return None };
            ledger.asked_for.extend(span.blocks().map(|block| (from, key, block)));
        }
        // A node that is admitted and removed in one epoch is on no map.
        Message::ToNode(ToNode::Rejected { reason: Rejection::Removed, .. }) => {
            let Peer::Node(node) = to else { return None };
            if ledger.removing.contains(&name_of(node)) && !ledger.map.nodes.contains_key(&node) {
                ledger.removed.insert(node);
            }
        }
        Message::FromGateway(FromGateway::Attach { incarnation, token, name, .. }) => {
            ledger.attaching.insert((from, *incarnation, *token), name.clone());
        }
        Message::ToGateway(ToGateway::Attached { incarnation, token, result: Ok(grant) }) => {
            let name = ledger.attaching.remove(&(to, *incarnation, *token))?;
            if ledger
                .volumes
                .insert(name.clone(), grant.volume)
                .is_some_and(|it| it != grant.volume)
            {
                ledger.moved.entry(name).and_modify(|since| *since = now);
            }
        }
        _ => {}
    }
    Some(())
}

impl Cluster {
    /// For a story in which an operator gives up writes: no copy need hold those acknowledged so far.
    pub fn give_up_writes(&mut self) {
        self.ledger.acknowledged.clear();
    }
}

pub(super) fn after_map(cluster: &Cluster, old: &Map) {
    for (key, position) in &cluster.ledger.acknowledged {
        if old.group(old.group_of(*key)) != cluster.map().group(cluster.map().group_of(*key)) {
            check_members(cluster, *key, *position, sole_survivor(cluster, *key));
        }
    }
}

/// Called as a node starts.
pub(crate) fn recovered(cluster: &Cluster, node: NodeId) {
    check_store(cluster, node, cluster.node(node).expect("it is up").store());
}

pub(super) fn check_store(cluster: &Cluster, node: NodeId, store: &Store) {
    for (key, position) in &cluster.ledger.acknowledged {
        if members(cluster, *key).any(|member| member == node) {
            check_member(node, store, *key, *position);
        }
    }
}

/// Those who must hold the chunk.
pub(super) fn members(cluster: &Cluster, key: ChunkKey) -> impl Iterator<Item = NodeId> {
    acting(cluster, key).filter(|node| !cluster.ledger.is_excused(*node))
}

fn acting(cluster: &Cluster, key: ChunkKey) -> impl Iterator<Item = NodeId> {
    let map = cluster.map();
    let group = map.group(map.group_of(key)).filter(|_| !map.deleted.contains(key.volume));
    group.into_iter().flat_map(|group| group.acting.iter().copied())
}

fn sole_survivor(cluster: &Cluster, key: ChunkKey) -> Option<NodeId> {
    let survivor = *cluster.ledger.sole_survivors.get(&cluster.map().group_of(key))?;
    acting(cluster, key).find(|member| *member == survivor)
}

/// Acting sets have at least two members, so this also checks that there are two copies. A damaged
/// node has no excuse once it takes itself for a witness, and nor has one beside a restore's `survivor`.
fn check_members(cluster: &Cluster, key: ChunkKey, position: Position, survivor: Option<NodeId>) {
    for (id, node) in acting(cluster, key).filter_map(|id| Some((id, cluster.node(id)?))) {
        let is_excused = cluster.ledger.is_excused(id) || survivor.is_some_and(|it| it != id);
        if !is_excused || node.is_witness(key.group(node.store().group_bits())) {
            check_member(id, node.store(), key, position);
        }
    }
}

fn check_member(node: NodeId, store: &Store, key: ChunkKey, position: Position) {
    let group = key.group(store.group_bits());
    let held = store.log(group).map(|log| (log.state, log.last()));
    assert!(
        held.is_some_and(|(state, last)| {
            state == CopyState::Complete && last >= position && last.sequence >= position.sequence
        }),
        "an acting member lacks an acknowledged write: group {group} acknowledged {}, node {node} has {}",
        terse(&position),
        terse(&held),
    );
}
