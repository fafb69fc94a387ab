//! Counts which way each turn's messages for a peer went, for the metrics.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Clone, Copy)]
pub enum Way {
    Direct,
    Relayed,
    /// Given to the relay, and then sent directly because it came back.
    Returned,
}

/// Clones share their counts, so that one thread can read what couriers have sent.
#[derive(Clone, Default)]
pub struct Ways(Arc<[AtomicU64; 3]>);

impl Ways {
    pub(crate) fn record(&self, way: Way) {
        self.0[way as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub fn count(&self, way: Way) -> u64 {
        self.0[way as usize].load(Ordering::Relaxed)
    }
}
