//! While the fleet starts, a node that keeps others waiting is most likely waiting for its map.
//!
//! Every cure is a step of the map, which goes to every process over the very link that they wait for.
//! So during a start nobody is blamed for being slow, and no group is changed for that. A node that
//! has died is still dropped: it stops its heartbeats, as one that waits does not.
//!
//! Only the founding, or the boot of much of the fleet, begins a start. No failure can, however much
//! news it makes.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Change, Delta, Epoch, Incarnation, NodeId, Time};

use crate::leader::World;
use crate::state::{Command, NodeCommand, State};

/// A start begins when two nodes in five wait, which is more than a failure domain of three has. Fewer
/// than this have so small a map that none waits for long.
const FEWEST: usize = 32;
/// The nodes have started when under one in so many waits, and under one group in so many is peering.
/// The gateways' maps, tickets and reminders come last, so the start goes on for half as long again.
const STRAGGLERS: usize = 64;
/// It also ends when no node has got its map for this long.
const STANDSTILL: Duration = Duration::from_secs(10);
/// An answer may be this late during a start, behind maps on the link or in the node.
const LAG: Duration = Duration::from_millis(600);

pub struct Start {
    /// The epoch that each node must reach before it can serve its groups.
    awaited: BTreeMap<NodeId, Epoch>,
    last_incarnation: Incarnation,
    under_way: Option<Progress>,
}

struct Progress {
    began: Time,
    /// When a node last got its map.
    fed: Time,
    ends: Option<Time>,
}

impl Start {
    pub fn new(state: &State) -> Self {
        let last_incarnation = state.last_incarnation();
        Self { awaited: BTreeMap::new(), last_incarnation, under_way: None }
    }

    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    /// Whether many groups have yet to become active.
    pub fn is_peering(&self) -> bool {
        self.under_way.as_ref().is_some_and(|it| it.ends.is_none())
    }

    /// How late the start may make any node's answer.
    pub fn lag(&self) -> Duration {
        if self.is_under_way() { LAG } else { Duration::ZERO }
    }

    /// Whether the node has yet to get its map in the present start.
    pub fn excuses(&self, node: NodeId) -> bool {
        self.is_under_way() && self.awaited.contains_key(&node)
    }

    /// Takes out what would blame a node for being slow.
    pub fn hold_back(&self, commands: &mut Vec<Command>) {
        let blames = |it: &Command| {
            matches!(
                it,
                Command::Leave(..)
                    | Command::Detour { reason: Some(_), .. }
                    | Command::Node(.., NodeCommand::Sideline { .. })
            )
        };
        commands.retain(|it| !(self.is_under_way() && blames(it)));
    }

    /// `delta` has just led to `state`.
    pub fn handle_delta(&mut self, now: Time, state: &State, delta: &Delta) {
        let mut has_newcomers = false;
        for change in &delta.changes {
            match change {
                _ if let Some(pool) = change.founds() => {
                    self.awaited.extend(state.nodes_in(pool).map(|(node, _)| (node, delta.epoch)));
                    has_newcomers = true;
                }
                Change::Node(node, Some(info)) if info.incarnation > self.last_incarnation => {
                    self.awaited.insert(*node, delta.epoch);
                    has_newcomers = true;
                }
                Change::Node(node, _) if !state.map.is_alive(*node) => {
                    _ = self.awaited.remove(node)
                }
                _ => {}
            }
        }
        self.last_incarnation = state.last_incarnation();
        if has_newcomers {
            self.begin_if_many(now, state);
        }
    }

    /// The node has checked in with the map of this epoch.
    pub fn hear(&mut self, world: &World, node: NodeId, have: Epoch) {
        if world.history.size_after(have).is_none() && world.state.map.is_alive(node) {
            let before = self.awaited.len();
            self.awaited.entry(node).or_insert(have.next());
            if self.awaited.len() > before {
                self.begin_if_many(world.now, world.state);
            }
        } else if self.awaited.get(&node).is_some_and(|needed| have >= *needed) {
            self.awaited.remove(&node);
            self.under_way.iter_mut().for_each(|it| it.fed = world.now);
        }
    }

    /// Takes the number of groups that were peering `then`, and whether maps still wait for the link.
    pub fn handle_count(&mut self, world: &World, (then, peering): (Time, u32), is_feeding: bool) {
        let Some(Progress { began, fed, ends }) = &mut self.under_way else { return };
        let (now, took) = (world.now, world.now - *began);
        if then > *began
            && self.awaited.len() <= world.state.nodes.len() / STRAGGLERS
            && peering as usize <= world.state.map.groups.len() / STRAGGLERS
        {
            ends.get_or_insert(now + (took / 2).min(STANDSTILL));
        }
        let end = ends.map(|at| if is_feeding { at + STANDSTILL } else { at });
        if now >= end.unwrap_or(*fed + STANDSTILL) {
            tracing::info!(?took, waiting = self.awaited.len(), peering, "the start is over");
            self.under_way = None;
        }
    }

    fn begin_if_many(&mut self, now: Time, state: &State) {
        let are_many = self.awaited.len() >= FEWEST.max(state.nodes.len() * 2 / 5);
        if are_many && !state.map.groups.is_empty() && !self.is_under_way() {
            tracing::info!(waiting = self.awaited.len(), "the fleet is starting");
            self.under_way = Some(Progress { began: now, fed: now, ends: None });
        }
    }
}
