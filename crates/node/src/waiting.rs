//! A bound on the memory of the requests that wait for their groups.

use ballast_store::Store;

/// The requests that wait for their groups may hold twice what the tails should, within these bounds.
const WAITING_BYTES: (usize, usize) = (8 << 20, 64 << 20);

#[derive(Default)]
pub(crate) struct WaitingBytes(usize);

impl WaitingBytes {
    /// Accounts for a request that has to wait, unless too much is waiting already.
    ///
    /// The first in its queue always fits, so that stalled groups cannot shut out the others.
    pub fn admit(&mut self, store: &Store, bytes: usize, is_first: bool) -> bool {
        let limit = (2 * store.tail_budget()).clamp(WAITING_BYTES.0, WAITING_BYTES.1);
        let fits = is_first || self.0 + bytes <= limit;
        if fits {
            self.0 += bytes;
        }
        fits
    }

    pub fn release(&mut self, bytes: usize) {
        self.0 = self.0.checked_sub(bytes).expect("only what was admitted is released");
    }
}
