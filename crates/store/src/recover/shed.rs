//! Giving space back to a device that has none left for any write.
//!
//! An extent is usually discarded once a checkpoint has recorded that it is free, but the record and
//! the checkpoint need space themselves. Nobody will read a deleted volume again, and the disk's own
//! journal says which extents it has given up, so neither has to wait for a write.

use ballast_map::{SEGMENT_SIZE, VolumeSet};

use super::{OpenError, Recovered};
use crate::device::Device;
use crate::extent_set::ExtentSet;
use crate::layout::Extent;

impl Recovered {
    /// Discards the extents that are unused or hold `deleted` volumes, and writes nothing.
    pub fn shed(self, device: &mut dyn Device, deleted: &VolumeSet) -> Result<(), OpenError> {
        let (state, layout) = (&self.store.core.state, &self.store.core.layout);
        // What seems unused to a damaged index may be the last good copy of something.
        if state.damaged || !device.can_discard() {
            return Ok(());
        }
        let mut needless = ExtentSet::new(layout.extents_end());
        let unused = layout.extents().filter(|extent| state.extents.is_unused(*extent));
        unused.for_each(|extent| needless.insert(extent));
        for key in state.index.in_volumes(deleted) {
            state.index.get(key).segments.stored().for_each(|(_, extent)| needless.insert(extent));
        }
        while let Some(first) = needless.first() {
            let run = (first.0..).take(layout.left_in_region(first) as usize);
            let count = run.take_while(|at| needless.remove(Extent(*at))).count();
            device.discard(layout.offset_of(first.place(0)), count as u64 * SEGMENT_SIZE)?;
        }
        Ok(())
    }
}
