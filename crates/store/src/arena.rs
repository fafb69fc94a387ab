//! Aligned memory for what the store itself writes: the heads of frames, and checksum pages.
//!
//! Slabs come free in about the order in which they were filled, and are used again.

use std::collections::VecDeque;

use ballast_map::BLOCK_SIZE;
use bytes::{Bytes, BytesMut};

use crate::device::{MIN_SECTOR_SIZE, align, aligned};

const SLAB_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub struct Arena {
    current: BytesMut,
    /// Full slabs, oldest first.
    used: VecDeque<BytesMut>,
    max_slabs: usize,
}

impl Arena {
    /// It keeps up to `bytes` for reuse.
    pub fn new(bytes: usize) -> Self {
        Self { current: aligned(SLAB_BYTES), used: VecDeque::new(), max_slabs: bytes / SLAB_BYTES }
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
        self.current.split().freeze()
    }

    fn next_slab(&mut self) -> BytesMut {
        let is_free = |slab: &mut BytesMut| slab.try_reclaim(SLAB_BYTES + BLOCK_SIZE);
        let free = self.used.pop_front_if(is_free);
        if self.used.len() >= self.max_slabs {
            // Whoever still holds its blocks will free it.
            self.used.pop_front();
        }
        free.map_or_else(|| aligned(SLAB_BYTES), align)
    }
}
