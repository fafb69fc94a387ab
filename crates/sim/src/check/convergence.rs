//! Once the faults have stopped, the replicas become identical and no space is left in use.

use std::collections::BTreeMap;
use std::fmt::Write;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, GroupId, NodeId, Span};
use ballast_store::{Segment, Store, Want};
use ballast_wire::Position;

use super::disks::RecoveredStore;
use super::maps::Shown;
use crate::world::{Cluster, terse};

impl Cluster {
    /// Every node but those that an operator has removed.
    fn remaining_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|node| !self.ledger.removed.contains(node))
    }

    /// For a cluster with no [unrest](Cluster::unrest): every disk is audited and compared.
    pub fn check_replicas(&mut self) {
        let mut first_copies = BTreeMap::new();
        for node in self.remaining_nodes().collect::<Vec<_>>() {
            self.audit(node);
            for (key, sums) in self.checksums(node) {
                let (other, theirs) = first_copies.entry(key).or_insert((node, sums.clone()));
                assert!(!sums.is_damaged(), "node {node} still has damage in {}", terse(&key));
                assert!(
                    *theirs == sums,
                    "replicas differ: nodes {other} and {node} on {}",
                    terse(&key)
                );
            }
        }
    }

    /// Each group that is not clean, and what its members hold.
    pub fn describe(&self) -> String {
        let (map, mut text) = (self.map(), String::new());
        let states: Vec<_> =
            self.nodes().map(|node| (node, map.state_of(node), self.is_up(node))).collect();
        _ = writeln!(
            text,
            "epoch {}, leader {:?}, nodes {}",
            map.epoch,
            self.leader(),
            terse(&states)
        );
        for (id, group) in map.all_groups().take(64) {
            _ = writeln!(text, "group {id} is {}", Shown(group));
            for (node, machine) in self.nodes().filter_map(|node| Some((node, self.node(node)?))) {
                let Some(log) = machine.store().log(id) else { continue };
                let (epoch, active) = (machine.map().epoch, machine.is_active(id));
                let held = terse(&(log.state, log.commit, log.last()));
                _ = writeln!(text, "  node {node} at epoch {epoch}: active {active}, {held}");
            }
        }
        text
    }

    /// What a cluster with no faults and no requests has yet to finish, if anything.
    pub fn unrest(&self) -> Option<String> {
        let serves = |id: &NodeId| {
            let own = self.node(*id).map(|node| node.store().mark().incarnation);
            self.map()
                .nodes
                .get(id)
                .is_some_and(|it| it.state.is_alive() && Some(it.incarnation) == own)
        };
        if let Some(node) = self.remaining_nodes().find(|node| !serves(node)) {
            return Some(format!("node {node} is not serving"));
        }
        if !self.is_clean() {
            return Some("a group is not clean".into());
        }
        let mut stores = self.remaining_nodes().filter_map(|id| Some((id, self.node(id)?.store())));
        let leak =
            stores.find_map(|(id, store)| Some(format!("node {id} {}", self.leak(id, store)?)));
        leak.or_else(|| self.map().all_groups().find_map(|(id, _)| self.disagreement(id)))
    }

    fn leak(&self, node: NodeId, store: &Store) -> Option<String> {
        let map = self.map();
        let mut used = 0;
        for id in store.groups() {
            if !map.group(id).is_some_and(|group| group.acting.contains(&node)) {
                return Some(format!("keeps group {id}"));
            }
            if store.log(id).is_some_and(|log| !log.tail.is_empty()) {
                return Some(format!("has a tail in group {id}"));
            }
            if store.chunks(id, None).any(|(key, _)| map.deleted.contains(key.volume)) {
                return Some(format!("keeps a deleted volume in group {id}"));
            }
            let segments = store.chunks(id, None).flat_map(|(key, _)| store.segments(key));
            used += segments.filter(|segment| *segment == Segment::Stored).count().exact::<u32>();
        }
        let lost = store.used_segments().abs_diff(used);
        (lost > 0).then(|| format!("has lost {lost} segments"))
    }

    fn disagreement(&self, id: GroupId) -> Option<String> {
        let summary = |node: &NodeId| -> Option<(Position, Vec<(ChunkKey, Position)>)> {
            let store = self.node(*node)?.store();
            Some((store.log(id)?.commit, store.chunks(id, None).collect()))
        };
        let summaries: Vec<_> = self.map().group(id)?.acting.iter().map(summary).collect();
        let agree = summaries.windows(2).all(|pair| pair[0] == pair[1]);
        (!agree).then(|| format!("the members of group {id} hold {}", terse(&summaries)))
    }

    /// Of each chunk that the node should hold, verified against the bytes on its disk.
    fn checksums(&mut self, node: NodeId) -> Vec<(ChunkKey, ballast_wire::Blocks)> {
        let mut autopsy = RecoveredStore::of(self, node);
        let map = self.map();
        let own = map.all_groups().filter(|(_, group)| group.acting.contains(&node));
        let mut keys = Vec::new();
        for (id, _) in own {
            let last = autopsy.store.log(id).expect("a member has a log").last();
            autopsy.store.commit(id, last.sequence);
            keys.extend(autopsy.store.chunks(id, None).map(|(key, _)| key));
        }
        keys.retain(|key| !map.deleted.contains(key.volume));
        keys.into_iter().map(|key| (key, autopsy.read(key, Span::WHOLE, Want::Verified))).collect()
    }
}
