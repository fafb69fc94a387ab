//! What the placement says about room: whether a loss would fit, and when a disk fills.

use std::collections::BTreeMap;

use ballast_map::{COPIES, FailureDomain, NodeId, PoolId, SEGMENT_SIZE};

use crate::admin::{EventKind, Loss, LossOutcome, tenants_limit};
use crate::state::{Node, State};

/// A disk at its limit crosses it again after every trim, which is no news.
const FULL_AGAIN_AFTER_MS: u64 = 3600 * 1000;

impl State {
    /// The worst loss of a host, and of a rack if racks are the failure domains.
    pub fn worst_losses(&self, pool: PoolId) -> Vec<Loss> {
        let host = self.worst_loss(pool, FailureDomain::Host, |node| &node.host);
        let by_rack = self.policy.failure_domain == FailureDomain::Rack;
        let rack = by_rack.then(|| self.worst_loss(pool, FailureDomain::Rack, |node| &node.rack));
        host.into_iter().chain(rack.flatten()).collect()
    }

    /// Trying each place would take the square of the fleet's size. So it tries the largest of each
    /// failure domain, and of those that leave as much of their domains, only the largest again.
    fn worst_loss(
        &self,
        pool: PoolId,
        of: FailureDomain,
        place: fn(&Node) -> &String,
    ) -> Option<Loss> {
        let (mut places, mut domains) = (BTreeMap::new(), BTreeMap::new());
        for (_, node) in self.nodes_in(pool).filter(|(_, node)| node.takes_data()) {
            let (domain, size) = (self.domain_of(node), u64::from(node.capacity_segments));
            *places.entry((place(node), domain)).or_insert(0) += size;
            *domains.entry(domain).or_insert(0) += size;
        }
        let mut by_size = Vec::from_iter(places);
        by_size.sort_by_key(|&(_, size)| size);
        let largest = by_size.iter().map(|&((name, domain), size)| (domain, (size, name)));
        let mut largest = Vec::from_iter(BTreeMap::from_iter(largest));
        largest.sort_by_key(|&(_, (size, _))| size);
        let by_rest = largest.into_iter().map(|(it, (size, name))| (domains[it] - size, name));
        let losses = BTreeMap::from_iter(by_rest).into_iter().map(|(left, name)| {
            let outcome = if domains.len() - usize::from(left == 0) < COPIES {
                LossOutcome::TooFewDomains
            } else if self.check_room_in(pool, |id| place(&self.nodes[&id]) != name).is_ok() {
                LossOutcome::Fits
            } else {
                LossOutcome::NoRoom
            };
            Loss { of, name: name.clone(), outcome }
        });
        losses.max_by_key(|loss| loss.outcome)
    }

    /// Why the copies on the nodes that are down cannot all be rebuilt on the rest, if they cannot.
    pub fn rebuild_obstacle(&self) -> Option<String> {
        let is_gone = |node: &Node| !node.state().is_alive() && !node.in_maintenance;
        self.nodes.values().find(|node| is_gone(node) && node.takes_data())?;
        self.check_room_on(|id| !is_gone(&self.nodes[&id])).err().map(|why| why.to_string())
    }

    /// Records an event if a node's disk, with so many segments used, has just become full for tenants.
    pub(crate) fn note_filling(&mut self, id: NodeId, used_segments: u32) {
        let (node, bytes) = (&self.nodes[&id], |segments| u64::from(segments) * SEGMENT_SIZE);
        let limit = tenants_limit(
            bytes(node.capacity_segments),
            self.map.reserve_percent(self.map.pool_of(id)),
            0,
        );
        if bytes(node.progress.used_segments) >= limit || bytes(used_segments) < limit {
            return;
        }
        let since = self.step.unix_ms.saturating_sub(FULL_AGAIN_AFTER_MS);
        let mut recent = self.events.iter().rev().take_while(|event| event.unix_ms >= since);
        if !recent.any(|event| event.kind == EventKind::Full && event.subject == node.name) {
            let detail =
                "its disk is full for tenants, so writes that need new space on it get ENOSPC";
            self.record(EventKind::Full, node.name.clone(), detail);
        }
    }
}
