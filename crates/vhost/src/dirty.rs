//! The log of dirty pages, which tells a migrating front end what it must send again.
//!
//! QEMU throws its log away unread when the connection closes. A gateway that arrives in the middle
//! of a migration cannot know what was in it, so it reports every page.

use std::ops::Range;
use std::sync::atomic::{AtomicU8, Ordering};

use ballast_cast::Cast;
use vm_memory::{MmapRegion, VolatileMemory};

/// One bit stands for this much.
const PAGE: u64 = 4096;
/// How much memory is reported at a time, so that a large guest does not hold up its lane.
const STEP: u64 = 256 << 20;

/// The most that QEMU gives as a log for memory that ends at this address.
pub fn log_len(end: u64) -> u64 {
    const SPARE: u64 = 1 << 20;
    end / PAGE / 8 + SPARE
}

#[derive(Default)]
pub struct DirtyLog {
    pub bits: Option<MmapRegion>,
    pub is_on: bool,
    /// From this address up, pages may have changed that the front end has not heard of.
    pub unreported: Option<u64>,
}

impl DirtyLog {
    pub fn mark(&self, addresses: Range<u64>) {
        let Some(bits) = self.bits.as_ref().filter(|_| self.is_on) else { return };
        for (place, mask) in masks(addresses) {
            let Ok(byte) = bits.get_atomic_ref::<AtomicU8>(place) else { return };
            byte.fetch_or(mask, Ordering::SeqCst);
        }
    }

    /// Whether the front end has cleared the marks of these addresses, or no longer needs them.
    pub fn is_collected(&self, addresses: Range<u64>) -> bool {
        let is_clear = |(place, mask): (usize, u8)| {
            let byte = self.bits.as_ref().and_then(|it| it.get_atomic_ref::<AtomicU8>(place).ok());
            byte.is_some_and(|byte| byte.load(Ordering::SeqCst) & mask == 0)
        };
        !self.is_on || masks(addresses).all(is_clear)
    }

    /// The next piece of `regions` that must be marked, once there is a log to mark it in.
    pub fn next_unreported(
        &mut self,
        regions: impl Iterator<Item = Range<u64>>,
    ) -> Option<Range<u64>> {
        let from = self.unreported.filter(|_| self.is_on && self.bits.is_some())?;
        let first = regions.filter(|region| region.end > from).min_by_key(|region| region.start);
        let piece = first.map(|region| {
            let start = region.start.max(from);
            start..region.end.min(start.saturating_add(STEP))
        });
        self.unreported = piece.as_ref().map(|piece| piece.end);
        piece
    }
}

/// Each byte of a log that stands for some of these addresses, and its bits that do.
fn masks(addresses: Range<u64>) -> impl Iterator<Item = (usize, u8)> {
    let (first, end) = (addresses.start / PAGE, addresses.end.div_ceil(PAGE));
    (first / 8..end.div_ceil(8)).map(move |place| {
        let (from, to) = (first.saturating_sub(8 * place), (end - 8 * place).min(8));
        (place.exact::<usize>(), u8::MAX << from & u8::MAX >> (8 - to))
    })
}
