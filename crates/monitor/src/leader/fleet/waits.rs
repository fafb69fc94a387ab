//! What `status` says of requests that have waited for seconds, and of the cause.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{GatewayId, NodeId, Time};
use ballast_wire::control::Wait;

use super::stalls::{FRESH, Stalls};
use crate::health::Healths;
use crate::leader::World;

const MAX_WARNINGS: usize = 8;

/// Each lane's longest wait, and when that was reported.
#[derive(Default)]
pub struct Waits(BTreeMap<GatewayId, (Time, Wait)>);

impl Waits {
    pub fn hear(&mut self, world: &World, lane: GatewayId, waits: &[Wait]) {
        let is_known = |wait: &&Wait| world.state.map.group(wait.stall.group).is_some();
        match waits.first().filter(is_known) {
            Some(longest) => self.0.insert(lane, (world.now, *longest)),
            None => self.0.remove(&lane),
        };
    }

    /// One for each gateway, however many lanes it has.
    pub fn warnings(
        &self,
        world: &World,
        stalls: &Stalls,
        health: &Healths,
    ) -> impl Iterator<Item = String> {
        let mut fresh: Vec<_> =
            self.0.iter().filter(|(_, (at, _))| world.now - *at < FRESH).collect();
        fresh.sort_by_key(|(_, (_, wait))| Reverse(wait.lasted));
        let mut named = BTreeSet::new();
        fresh.retain(|(lane, _)| named.insert(lane.number));
        fresh.into_iter().take(MAX_WARNINGS).map(|(lane, (_, wait))| {
            let kind = if wait.is_write { "write" } else { "read" };
            format!(
                "a {kind} on {} has waited {} s for group {}: {}",
                world.state.name_of((*lane).into()),
                wait.lasted.as_secs(),
                wait.stall.group,
                cause(world, stalls, health, wait)
            )
        })
    }
}

fn cause(world: &World, stalls: &Stalls, health: &Healths, wait: &Wait) -> String {
    let state = world.state;
    let (id, asked) = (wait.stall.group, wait.stall.node);
    let (group, doubts) = (&state.map.groups[id.0 as usize], &state.doubts[id.0 as usize]);
    let name = |node: NodeId| state.name_of(node.into());
    let list = |nodes: &[NodeId]| nodes.iter().copied().map(name).collect::<Vec<_>>().join(" and ");
    let primary = group.primary();
    let awaited: Vec<_> = stalls.awaited(id).collect();
    let others: Vec<_> = awaited.iter().copied().filter(|node| *node != primary).collect();
    let down: BTreeSet<_> = group.informed().filter(|node| !state.map.is_alive(*node)).collect();
    let down = Vec::from_iter(down);
    let slow: Vec<_> = group.nodes().filter(|node| doubts.slow.contains(node)).collect();
    let lacks_member = group.acting.iter().any(|node| !state.is_sound(*node, doubts));
    let copier = group.learners.iter().find(|learner| learner.wanted).map(|it| it.node);
    match copier.or(doubts.stale.first().copied()).filter(|node| state.map.is_alive(*node)) {
        _ if wait.is_silent && state.map.is_alive(asked) => {
            format!("the gateway cannot reach {}", name(asked))
        }
        _ if group.acting.iter().all(|node| doubts.stale.contains(node)) => {
            "its members refuse it, since their copies may all lack acknowledged writes".into()
        }
        _ if !others.is_empty() => format!("{} waits for {}", name(primary), list(&others)),
        _ if !awaited.is_empty() => format!("{} waits for its own disk", name(primary)),
        Some(node) if lacks_member && state.map.is_alive(primary) => {
            format!("it takes writes again once {} has copied it", name(node))
        }
        _ if !slow.is_empty() => format!("it has lately waited for {}", list(&slow)),
        _ if !wait.is_write && !lacks_member && !state.map.cautions.unheard.is_empty() => {
            "it may be waiting for another gateway that has had the volume".into()
        }
        _ if !down.is_empty() => {
            format!("it is without {}, which the monitors cannot reach", list(&down))
        }
        _ if !wait.is_write && group.acting.iter().all(|it| seems_new(world, *it)) => {
            "its members have just started, and may be waiting for another gateway that has had the volume".into()
        }
        _ if health.of(group.primary()).is_overloaded() || health.of(group.primary()).are_most_saturated(state) => {
            "the cluster is overloaded".into()
        }
        _ => format!("{} is slow to answer", name(asked)),
    }
}

/// This goes by the wall clock, as the node's age in `status` does, so it is good only for a hint.
fn seems_new(world: &World, node: NodeId) -> bool {
    const LATELY_MS: u64 = 30_000;
    let record = world.state.nodes.get(&node);
    record.is_some_and(|it| world.unix_ms.saturating_sub(it.since_ms) < LATELY_MS)
}
