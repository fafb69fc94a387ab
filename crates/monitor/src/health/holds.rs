//! A host that stops again and again is held out for some seconds, whether or not it is running just now.
//!
//! Most of a starved host's stops are over before a leave could spare anybody, so only one that is
//! granted beforehand helps. Nobody waits for a host that is out, so nothing shows whether it has
//! recovered. It comes back before its leave would be planned, and is judged again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, PoolId, Time};
use ballast_wire::Decay;

use super::median;
use crate::leader::Place;
use crate::state::State;

const HOLD: Duration = Duration::from_secs(8);
const MEMORY_MS: u64 = 5000;
/// Within the memory it must have stopped so often, for so many seconds in all, and for so many times
/// as long as the median host.
const LEAST: (f64, f64, f64) = (6.0, 0.3, 4.0);
/// It comes back with so many stops and seconds against it, so that a relapse is soon seen.
const ON_RETURN: (f64, f64) = (4.5, 0.26);
/// At most one node in so many is held.
const SHARE: usize = 7;

#[derive(Default)]
pub struct Holds {
    hosts: BTreeMap<String, Host>,
    held: BTreeMap<NodeId, Time>,
}

#[derive(Default)]
struct Host {
    stops: Decay<MEMORY_MS>,
    seconds: Decay<MEMORY_MS>,
    counted_until: Time,
    /// The last node of it that was named, and from where.
    last_named: Option<(NodeId, Place)>,
}

impl Holds {
    pub fn has(&self, node: NodeId) -> bool {
        self.held.contains_key(&node)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.held.keys().copied()
    }

    /// A write in `place` has `waited` for `node` alone. Neither one accuser nor one node makes a case.
    pub fn hear(&mut self, now: Time, state: &State, node: NodeId, place: Place, waited: Duration) {
        let Some(known) = state.nodes.get(&node) else { return };
        let host = self.hosts.entry(known.host.clone()).or_default();
        let last = host.last_named.replace((node, place));
        if last.is_some_and(|(other, from)| other != node && from != place) {
            let began = (now - waited).max(host.counted_until);
            host.stops.add(now, if began > host.counted_until { 1.0 } else { 0.0 });
            host.seconds.add(now, (now - began).as_secs_f64());
            host.counted_until = now;
        }
    }

    /// Holds the worst host. Returns the nodes whose holds have ended.
    pub fn review(&mut self, now: Time, state: &State, pool: PoolId) -> Vec<NodeId> {
        let is_over = |node: &NodeId, until: &mut Time| {
            now >= *until || !state.map.is_alive(*node) || !state.map.settings.isolation
        };
        let ended: Vec<_> = self.held.extract_if(.., is_over).map(|(node, _)| node).collect();
        // One at a time, so that they do not all come back together either.
        if let Some((name, nodes)) = self.worst(now, state, pool).filter(|_| ended.is_empty()) {
            self.held.extend(nodes.into_iter().map(|node| (node, now + HOLD)));
            let mut host = Host::default();
            host.stops.add(now + HOLD, ON_RETURN.0);
            host.seconds.add(now + HOLD, ON_RETURN.1);
            self.hosts.insert(name, host);
        }
        ended
    }

    /// The host that is most worth holding, if any is, and its nodes.
    fn worst(&self, now: Time, state: &State, pool: PoolId) -> Option<(String, Vec<NodeId>)> {
        let stopped = |host: &Host| Duration::from_secs_f64(host.seconds.get(now));
        let is_bad = |host: &Host| {
            host.stops.get(now) >= LEAST.0
                && host.seconds.get(now) >= LEAST.1
                && now - host.counted_until < Duration::from_secs(1)
        };
        let mut bad = Vec::from_iter(self.hosts.iter().filter(|(_, host)| is_bad(host)));
        if bad.is_empty() {
            return None;
        }
        bad.sort_by_key(|(_, host)| std::cmp::Reverse(stopped(host)));
        let names: BTreeSet<_> = state.nodes_in(pool).map(|(_, node)| &node.host).collect();
        let usual = median(names.iter().map(|it| self.hosts.get(*it).map(stopped)));
        for (name, host) in bad {
            let own = state.nodes_in(pool).filter(|(_, node)| node.host == *name).map(|it| it.0);
            let nodes = Vec::from_iter(own.filter(|it| state.map.is_alive(*it)));
            if stopped(host) >= usual.unwrap_or_default().mul_f64(LEAST.2)
                && !nodes.iter().any(|node| self.held.contains_key(node))
                && (self.held.len() + nodes.len()) * SHARE <= state.nodes_in(pool).count()
            {
                return Some((name.clone(), nodes));
            }
        }
        None
    }
}
