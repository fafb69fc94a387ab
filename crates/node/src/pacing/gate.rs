//! Keeps background operations out of the disk's own queue, where nothing could pass them.

use std::collections::VecDeque;

use ballast_store::Store;
use ballast_store::device::{Io, IoClass, IoId};

#[derive(Default)]
pub(crate) struct Gate {
    /// Bounded by the pieces that repairs may have outstanding.
    waiting: VecDeque<Io>,
    on_disk: Vec<IoId>,
}

impl Gate {
    /// The store's next operation: tenants' first, then background ones up to `depth` at a time.
    pub fn poll(&mut self, store: &mut Store, depth: usize) -> Option<Io> {
        while let Some(io) = store.poll_io() {
            if io.class != IoClass::Background {
                return Some(io);
            }
            self.waiting.push_back(io);
        }
        let io = self.waiting.pop_front_if(|_| self.on_disk.len() < depth)?;
        self.on_disk.push(io.id);
        Some(io)
    }

    pub fn finished(&mut self, id: IoId) {
        self.on_disk.retain(|other| *other != id);
    }
}
