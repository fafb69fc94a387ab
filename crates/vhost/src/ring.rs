//! A split virtqueue: the table of descriptors, the guest's available ring and our used ring.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{Ordering, fence};

use ballast_cast::Cast;
use bytes::Buf;
use smallvec::SmallVec;

use crate::memory::{BadAddress, Memory};
use crate::used::{ANSWERED, Owed, UsedRing};

pub const MAX_RING_SIZE: u16 = 1024;
pub const DESCRIPTOR_LEN: u64 = 16;
/// Ends a chain that loops.
const MAX_DESCRIPTORS: usize = 1024;

/// A descriptor's flag: the chain goes on.
pub const NEXT: u16 = 1;
/// A descriptor's flag: the device writes to its buffer.
pub const WRITABLE: u16 = 2;
/// A descriptor's flag: its buffer is a table of descriptors.
pub const INDIRECT: u16 = 4;
const NO_INTERRUPT: u16 = 1;

/// The ring cannot be followed any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RingError {
    #[error(transparent)]
    Address(#[from] BadAddress),
    #[error("the guest has offered more requests than the ring holds")]
    Overrun,
    #[error("a descriptor's number is beyond its table")]
    Index,
    #[error("a chain of descriptors loops, nests, or has a readable one after a writable one")]
    Shape,
}

/// The guest's addresses of a ring's three parts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    pub size: u16,
    pub table: u64,
    pub available: u64,
    pub used: u64,
}

pub struct Ring {
    layout: Layout,
    /// Each side says at which index it next wants to be told.
    by_index: bool,
    used: UsedRing,
    /// The used index when the guest was last considered for an interrupt.
    announced: u16,
    /// Chains that a previous life took and did not return, and this one has yet to take.
    inherited: VecDeque<Owed>,
    /// The guest's available index when the ring was started.
    first_offered: u16,
}

impl Ring {
    pub fn start(layout: Layout, by_index: bool, memory: &Memory) -> Result<Self, RingError> {
        let size = usize::from(layout.size);
        memory.check(layout.table, size * DESCRIPTOR_LEN.exact::<usize>())?;
        memory.check(layout.available, 4 + 2 * size + if by_index { 2 } else { 0 })?;
        memory.check(layout.used, 4 + 8 * size + if by_index { 2 } else { 0 })?;
        let offered = memory.load(layout.available + 2)?;
        let used = UsedRing::recover(layout.used, layout.size, offered, memory)?;
        let (announced, inherited) = (used.index(), used.owed().collect());
        Ok(Self { layout, by_index, used, announced, inherited, first_offered: offered })
    }

    /// Where a successor should go on from. It finds what is owed beyond that in the used ring.
    pub fn base(&self) -> u16 {
        self.used.index()
    }

    /// Whether the guest has offered a request since the ring was started.
    pub fn has_new_offer(&self, memory: &Memory) -> bool {
        memory.load(self.layout.available + 2).is_ok_and(|offered| offered != self.first_offered)
    }

    /// The chains that were waiting when the ring was started, so long as none has been taken.
    pub fn left_over(&self, memory: &Memory) -> impl Iterator<Item = Chain> {
        let Layout { size, available, .. } = self.layout;
        let next = self.used.taken();
        let places = (0..self.first_offered.wrapping_sub(next).min(size))
            .map(move |ahead| next.wrapping_add(ahead) % size);
        let untaken = places.flat_map(move |at| memory.load(available + 4 + 2 * u64::from(at)));
        let inherited = self.inherited.iter().map(|owed| owed.head);
        inherited.chain(untaken).flat_map(|head| self.chain(head, memory))
    }

    /// Whether a previous life may have sent some write that this one has yet to take.
    pub fn has_write_in_doubt(&self) -> bool {
        self.inherited.iter().any(|it| !it.is_done && (1..ANSWERED).contains(&it.stamp))
    }

    /// Whether any device has taken a request from it. For one moment in 65,536 this is not seen.
    pub fn has_been_served(&self) -> bool {
        self.used.index() != 0 || self.used.taken() != 0
    }

    /// The head of the next chain. If there is none, the guest has been asked to kick.
    pub fn peek(&self, memory: &Memory) -> Result<Option<u16>, RingError> {
        let Layout { size, available, used, .. } = self.layout;
        if let Some(&Owed { head, .. }) = self.inherited.front() {
            return if head < size { Ok(Some(head)) } else { Err(RingError::Index) };
        }
        let next = self.used.taken();
        let mut offered = memory.load(available + 2)?;
        if offered == next && self.by_index {
            memory.store(used + 4 + 8 * u64::from(size), next)?;
            fence(Ordering::SeqCst);
            offered = memory.load(available + 2)?;
        }
        if offered == next {
            return Ok(None);
        }
        let is_within = |index: u16| index.wrapping_sub(self.used.index()) <= size;
        if !is_within(offered) || !is_within(next.wrapping_add(1)) {
            return Err(RingError::Overrun);
        }
        let head = memory.load(available + 4 + 2 * u64::from(next % size))?;
        if head < size { Ok(Some(head)) } else { Err(RingError::Index) }
    }

    /// How a previous life left the chain that [`Ring::peek`] shows, if it had taken it.
    pub fn next_inherited(&self) -> Option<Owed> {
        self.inherited.front().copied()
    }

    /// Takes the chain that [`Ring::peek`] showed.
    pub fn take(&mut self, head: u16, memory: &Memory) -> Result<(), RingError> {
        if self.inherited.pop_front().is_none() {
            self.used.take(head, memory)?;
        }
        Ok(())
    }

    pub fn chain(&self, head: u16, memory: &Memory) -> Result<Chain, RingError> {
        let mut chain = Chain::default();
        let (mut table, mut table_size) = (self.layout.table, u32::from(self.layout.size));
        let (mut index, mut is_indirect) = (head, false);
        for _ in 0..MAX_DESCRIPTORS {
            if u32::from(index) >= table_size {
                return Err(RingError::Index);
            }
            chain.descriptors += 1;
            let mut bytes = [0; 16];
            memory.read(table + u64::from(index) * DESCRIPTOR_LEN, &mut bytes)?;
            let mut bytes = &bytes[..];
            let (address, len, flags) =
                (bytes.get_u64_le(), bytes.get_u32_le(), bytes.get_u16_le());
            memory.check(address, len as usize)?;
            if flags & INDIRECT != 0 && !is_indirect {
                (table, table_size) = (address, len / DESCRIPTOR_LEN.exact::<u32>());
                (index, is_indirect) = (0, true);
                continue;
            }
            match flags & (WRITABLE | INDIRECT) {
                WRITABLE => chain.writable.push(address, len),
                0 if chain.writable.len == 0 => chain.readable.push(address, len),
                _ => return Err(RingError::Shape),
            }
            if flags & NEXT == 0 {
                return Ok(chain);
            }
            index = bytes.get_u16_le();
        }
        Err(RingError::Shape)
    }

    /// Keeps any successor from repeating a write that has succeeded, and is not yet handed back.
    pub fn note_done(&mut self, head: u16, memory: &Memory) -> Result<(), RingError> {
        Ok(self.used.note_done(head, memory)?)
    }

    /// See [`Owed::stamp`].
    pub fn stamp(&mut self, head: u16, stamp: u16, memory: &Memory) -> Result<(), RingError> {
        Ok(self.used.stamp(head, stamp, memory)?)
    }

    /// Hands a chain back, with how many of its bytes were written.
    pub fn give_back(&mut self, head: u16, written: u32, memory: &Memory) -> Result<(), RingError> {
        Ok(self.used.give_back(head, written, memory)?)
    }

    /// Whether the guest wants an interrupt for what was handed back since the last call.
    pub fn wants_interrupt(&mut self, memory: &Memory) -> bool {
        let returned = self.used.index().wrapping_sub(self.announced);
        self.announced = self.used.index();
        if returned == 0 {
            return false;
        }
        fence(Ordering::SeqCst);
        let Layout { size, available, .. } = self.layout;
        if self.by_index {
            let wanted = memory.load(available + 4 + 2 * u64::from(size));
            wanted.is_ok_and(|at| self.used.index().wrapping_sub(at).wrapping_sub(1) < returned)
        } else {
            memory.load(available).is_ok_and(|flags| flags & NO_INTERRUPT == 0)
        }
    }
}

/// A private copy of a request's descriptors, which the guest can no longer change.
#[derive(Debug, Default)]
pub struct Chain {
    pub readable: Buffers,
    pub writable: Buffers,
    pub descriptors: u64,
}

/// Pieces of the guest's memory, used up from the front as if they were one.
#[derive(Debug, Default)]
pub struct Buffers {
    pieces: SmallVec<[(u64, u32); 2]>,
    /// The piece that is next to be used, and how much of it has been.
    first: usize,
    offset: u32,
    pub len: u64,
}

impl Buffers {
    fn push(&mut self, address: u64, len: u32) {
        if len > 0 {
            self.pieces.push((address, len));
            self.len += u64::from(len);
        }
    }

    /// Takes off the last byte, and gives its address.
    pub fn pop(&mut self) -> Option<u64> {
        let (address, len) = self.pieces.pop()?;
        self.len -= u64::from(len);
        self.push(address, len - 1);
        Some(address + u64::from(len - 1))
    }

    pub fn read(&mut self, memory: &Memory, mut into: &mut [u8]) -> Result<(), BadAddress> {
        while !into.is_empty() {
            let (address, len) = self.next(into.len())?;
            memory.read(address, &mut into[..len])?;
            into = &mut into[len..];
        }
        Ok(())
    }

    pub fn write(&mut self, memory: &Memory, mut bytes: &[u8]) -> Result<(), BadAddress> {
        while !bytes.is_empty() {
            let (address, len) = self.next(bytes.len())?;
            memory.write(address, &bytes[..len])?;
            bytes = &bytes[len..];
        }
        Ok(())
    }

    /// The addresses that have been read or written.
    pub fn used_up(&self) -> impl Iterator<Item = Range<u64>> {
        let begun = self.pieces.get(self.first).filter(|_| self.offset > 0);
        let begun = begun.map(|&(address, _)| (address, self.offset));
        let pieces = self.pieces[..self.first].iter().copied().chain(begun);
        pieces.map(|(address, len)| address..address + u64::from(len))
    }

    fn next(&mut self, most: usize) -> Result<(u64, usize), BadAddress> {
        let (address, len) = *self.pieces.get(self.first).ok_or(BadAddress)?;
        let (start, part) =
            (address + u64::from(self.offset), most.min((len - self.offset) as usize));
        self.offset += part.exact::<u32>();
        if self.offset == len {
            (self.first, self.offset) = (self.first + 1, 0);
        }
        self.len -= part as u64;
        Ok((start, part))
    }
}
