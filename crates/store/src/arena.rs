//! Aligned memory for what goes through the journal.
//!
//! A block is copied once, into a slab, and those bytes then serve the tail, the journal, readers
//! and the write to the extent. Uncopied, it would pin a whole network buffer until its checkpoint,
//! and direct I/O would need two copies. Slabs come free in about the order they were filled, and
//! are used again: fresh memory costs a page fault for each block.

use std::collections::VecDeque;

use ballast_map::BLOCK_SIZE;
use bytes::{Bytes, BytesMut};

use crate::device::{MIN_SECTOR_SIZE, align, aligned};

const SLAB_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct Arena {
    current: BytesMut,
    /// Full slabs, oldest first.
    used: VecDeque<BytesMut>,
    most_slabs: usize,
}

impl Arena {
    /// It keeps up to `bytes` for reuse.
    pub fn new(bytes: usize) -> Self {
        Self { current: aligned(SLAB_BYTES), used: VecDeque::new(), most_slabs: bytes / SLAB_BYTES }
    }

    pub fn copy(&mut self, bytes: &[u8]) -> Bytes {
        self.join(&[bytes], MIN_SECTOR_SIZE)
    }

    /// `pieces` end to end, padded with zeroes to a multiple of `unit`.
    pub fn join(&mut self, pieces: &[&[u8]], unit: usize) -> Bytes {
        let len = pieces.iter().map(|piece| piece.len()).sum::<usize>();
        let len = len.next_multiple_of(unit);
        if self.current.capacity() < len {
            let next = if len <= SLAB_BYTES { self.next_slab() } else { aligned(len) };
            self.used.push_back(std::mem::replace(&mut self.current, next));
        }
        for piece in pieces {
            self.current.extend_from_slice(piece);
        }
        self.current.resize(len, 0);
        let joined = self.current.split().freeze();
        prefetch_next_block(&mut self.current);
        joined
    }

    fn next_slab(&mut self) -> BytesMut {
        let is_free = |slab: &mut BytesMut| slab.try_reclaim(SLAB_BYTES + BLOCK_SIZE);
        let free = self.used.pop_front_if(is_free);
        if self.used.len() >= self.most_slabs {
            // Whoever still holds its blocks will free it.
            self.used.pop_front();
        }
        free.map_or_else(|| aligned(SLAB_BYTES), align)
    }
}

/// A slab was last touched a checkpoint ago, so a copy into it would wait for main memory.
fn prefetch_next_block(_slab: &mut BytesMut) {
    #[cfg(target_arch = "x86_64")]
    for line in _slab.spare_capacity_mut().chunks(64).take(BLOCK_SIZE / 64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 has the instruction, and it reads and writes nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) }
    }
}
