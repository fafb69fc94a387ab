//! The latest steps of the map, which a node keeps for peers that cannot reach a monitor.
//!
//! A step is kept for as long as any live node may lack it. With summaries most nodes never see the
//! steps themselves, so the leader sends each to a few [`archivists`], before anyone can name its epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use ballast_map::{Change, Delta, Epoch, GroupId, Map, NodeId};

use crate::{LARGE_NEWS, MapMessage, Signature};

/// So many are sent in one answer, and are kept for gateways though every live node has them.
const BATCH: usize = 32;
/// The most that those may weigh.
const MAX_SPARE_WEIGHT: usize = 8 * LARGE_NEWS;
/// About 20 MB, for a node that is alive and never moves on.
const MAX_WEIGHT: usize = 1 << 17;
const SIGNATURE_WEIGHT: usize = 4;

/// The nodes that hold the steps which others were not sent. Every node knows a group's home, however
/// old its roles, and a home spans the failure domains.
pub fn archivists(map: &Map) -> impl Iterator<Item = NodeId> {
    map.group(GroupId(0)).into_iter().flat_map(|group| group.home.iter().copied())
}

/// Roughly how many groups' worth of bytes a delta is.
pub fn weight(delta: &Delta) -> usize {
    let of = |change: &Change| if let Change::Found(groups) = change { groups.len() } else { 1 };
    delta.changes.iter().map(of).sum::<usize>().max(1)
}

/// There may be gaps among them.
#[derive(Default)]
pub(crate) struct Steps {
    kept: BTreeMap<Epoch, (Arc<Delta>, Arc<Signature>)>,
    weight: usize,
}

impl Steps {
    pub fn insert(&mut self, delta: Arc<Delta>, signature: Arc<Signature>) {
        self.weight += weight(&delta) + SIGNATURE_WEIGHT;
        if let Some((old, _)) = self.kept.insert(delta.epoch, (delta, signature)) {
            self.weight -= weight(&old) + SIGNATURE_WEIGHT;
        }
    }

    /// Every live node has the epoch `common`.
    pub fn trim(&mut self, common: Epoch) {
        loop {
            let is_ample = self.kept.len() > BATCH || self.weight > MAX_SPARE_WEIGHT;
            let must_go = |epoch| is_ample && epoch <= common || self.weight > MAX_WEIGHT;
            let Some(oldest) = self.kept.first_entry().filter(|it| must_go(*it.key())) else {
                return;
            };
            self.weight -= weight(&oldest.remove().0) + SIGNATURE_WEIGHT;
        }
    }

    /// The next few that lead on from `have`. The asker comes back for more.
    pub fn after(&self, have: Epoch) -> Vec<MapMessage> {
        let epochs = (1..=BATCH as u64).map_while(|step| have.0.checked_add(step));
        let steps = epochs.map_while(|epoch| self.kept.get(&Epoch(epoch)).cloned());
        steps.map(|(delta, signature)| MapMessage::Delta(delta, signature)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_kept_until_every_live_node_has_it_but_not_without_bound() {
        let mut steps = Steps::default();
        let mut extend = |epochs: std::ops::Range<u64>, common| {
            for epoch in epochs.map(Epoch) {
                steps.insert(Arc::new(Delta { epoch, changes: Vec::new() }), Arc::default());
                steps.trim(Epoch(common));
            }
            (steps.kept.len(), steps.after(Epoch(common)).len())
        };
        assert_eq!(extend(1..1001, 100), (900, BATCH));
        assert_eq!(extend(1001..1002, 1000), (BATCH, 1));
        assert_eq!(extend(1002..50_000, 1000), (MAX_WEIGHT / (1 + SIGNATURE_WEIGHT), 0));
    }
}
