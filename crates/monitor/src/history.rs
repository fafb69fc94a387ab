//! The latest deltas, for subscribers that are a little behind.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{Change, Delta, Epoch, Map};

/// Even a small map keeps this much history.
const LEAST: usize = 4096;

/// Holds no more changes than would make it cheaper to send the whole map.
#[derive(Default)]
pub struct History {
    deltas: VecDeque<Arc<Delta>>,
    weight: usize,
}

impl History {
    pub fn push(&mut self, delta: Delta, map: &Map) {
        self.weight += weight(&delta);
        self.deltas.push_back(Arc::new(delta));
        while self.weight > map.groups.len().max(LEAST) && self.deltas.len() > 1 {
            self.weight -= self.deltas.pop_front().map_or(0, |delta| weight(&delta));
        }
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Every delta after `have`, unless some have been forgotten.
    pub fn after(&self, have: Epoch) -> Option<impl Iterator<Item = &Arc<Delta>>> {
        let skip = have.next().0.checked_sub(self.deltas.front()?.epoch.0)?;
        Some(self.deltas.iter().skip(skip as usize))
    }
}

/// Roughly how many groups' worth of bytes a delta is.
pub fn weight(delta: &Delta) -> usize {
    let of = |change: &Change| if let Change::Found(groups) = change { groups.len() } else { 1 };
    delta.changes.iter().map(of).sum()
}
