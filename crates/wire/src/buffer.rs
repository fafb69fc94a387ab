//! Memory for payloads, which serves the disk as it is.
//!
//! A payload is copied once, out of the datagram that brought it. Those bytes then serve the tail,
//! the journal, readers and the write to the extent, so whole blocks are aligned for direct I/O.
//! Each payload has memory of its own, and one that waits pins nothing else.
//!
//! Most payloads are one block, which the allocator would align only at twice the cost in memory.
//! So each thread keeps a pool of pages. It reuses first the page that came free last, which is
//! likely to be still in the processor's cache.

use std::cell::Cell;
use std::sync::{Mutex, MutexGuard};

use ballast_map::BLOCK_SIZE;
use bytes::{Buf, Bytes};

/// A pool grows by this many pages at a time.
const SLAB_PAGES: usize = 64;
/// What a pool may grow to, unless [`set_pool_limit`] says otherwise.
const DEFAULT_POOL_BYTES: usize = 2 << 20;

#[derive(Clone)]
#[repr(align(4096))]
struct Aligned([u8; BLOCK_SIZE]);

struct Pool {
    free: Vec<&'static mut Aligned>,
    bytes: usize,
    max_bytes: usize,
}

/// A page may be dropped on any thread, and at any time, so a pool is never freed. These are of threads
/// that have ended, and go to the next.
static UNUSED: Mutex<Vec<&'static Mutex<Pool>>> = Mutex::new(Vec::new());

struct OwnPool(Cell<&'static Mutex<Pool>>);

thread_local! {
    static POOL: OwnPool = OwnPool(Cell::new(lock(&UNUSED).pop().unwrap_or_else(|| {
        Box::leak(Box::new(Mutex::new(Pool { free: Vec::new(), bytes: 0, max_bytes: DEFAULT_POOL_BYTES })))
    })));
}

impl Drop for OwnPool {
    fn drop(&mut self) {
        lock(self.0.get()).max_bytes = DEFAULT_POOL_BYTES;
        lock(&UNUSED).push(self.0.get());
    }
}

fn lock<T>(pool: &Mutex<T>) -> MutexGuard<'_, T> {
    pool.lock().expect("nothing panics while it holds a pool")
}

/// Lets this thread's pool grow to `bytes`. Beyond that, single blocks are not aligned.
pub fn set_pool_limit(bytes: usize) {
    POOL.with(|pool| lock(pool.0.get()).max_bytes = bytes);
}

/// A pool for several threads, between which those who hold its pages move. With one each, every pool would grow to the most
/// that its thread has ever held.
pub struct SharedPool(&'static Mutex<Pool>);

impl SharedPool {
    /// That thread must last as long as the process.
    pub fn of_this_thread() -> Self {
        Self(POOL.with(|pool| pool.0.get()))
    }

    /// So must this one.
    pub fn adopt(self) {
        POOL.with(|pool| drop(OwnPool(pool.0.replace(self.0).into())));
    }
}

/// One aligned block of memory, which goes back to its pool when it is dropped.
pub struct Page {
    memory: Option<&'static mut Aligned>,
    pool: &'static Mutex<Pool>,
}

impl Page {
    /// Returns nothing if the pool is used up. The page still holds its last user's bytes.
    pub fn take() -> Option<Self> {
        let pool = POOL.with(|pool| pool.0.get());
        let mut locked = lock(pool);
        if locked.free.is_empty() && locked.bytes < locked.max_bytes {
            locked.free.extend(vec![Aligned([0; BLOCK_SIZE]); SLAB_PAGES].leak());
            locked.bytes += SLAB_PAGES * BLOCK_SIZE;
        }
        Some(Self { memory: Some(locked.free.pop()?), pool })
    }
}

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &self.memory.as_ref().expect("it has not been dropped").0
    }
}

impl AsMut<[u8]> for Page {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.memory.as_mut().expect("it has not been dropped").0
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        lock(self.pool).free.extend(self.memory.take());
    }
}

/// A payload that is being filled.
pub struct Buffer {
    memory: Memory,
    missing: usize,
}

enum Memory {
    Page(Page),
    /// The payload begins after `padding`.
    Heap {
        bytes: Vec<u8>,
        padding: usize,
    },
}

impl Buffer {
    /// A peer's word for a length reserves no more than this. The rest grows as the bytes arrive.
    const MAX_RESERVED: usize = 1 << 20;

    /// For a payload of `len` bytes.
    pub fn new(len: usize) -> Self {
        if len == BLOCK_SIZE
            && let Some(page) = Page::take()
        {
            return Self { memory: Memory::Page(page), missing: len };
        }
        let slack = if len > BLOCK_SIZE && len.is_multiple_of(BLOCK_SIZE) { BLOCK_SIZE } else { 0 };
        let mut bytes = Vec::<u8>::with_capacity(len.min(Self::MAX_RESERVED) + slack);
        let padding = (bytes.as_ptr().addr().wrapping_neg() % BLOCK_SIZE).min(slack);
        bytes.resize(padding, 0);
        Self { memory: Memory::Heap { bytes, padding }, missing: len }
    }

    /// The whole of `bytes`, as a payload.
    pub fn copy(mut bytes: &[u8]) -> Bytes {
        if bytes.is_empty() {
            return Bytes::new();
        }
        let mut buffer = Self::new(bytes.len());
        buffer.fill(&mut bytes);
        buffer.freeze()
    }

    /// How many bytes it still lacks.
    pub fn missing(&self) -> usize {
        self.missing
    }

    /// The memory that it takes.
    pub fn held(&self) -> usize {
        match &self.memory {
            Memory::Page(_) => BLOCK_SIZE,
            Memory::Heap { bytes, .. } => bytes.capacity(),
        }
    }

    /// Takes as much of `input` as it lacks.
    pub fn fill(&mut self, input: &mut &[u8]) {
        let taken = input.split_off(..self.missing.min(input.len())).expect("it is in range");
        match &mut self.memory {
            Memory::Page(page) => {
                page.as_mut()[BLOCK_SIZE - self.missing..][..taken.len()].copy_from_slice(taken);
            }
            Memory::Heap { bytes, .. } => {
                if bytes.capacity() < bytes.len() + taken.len() {
                    bytes.reserve_exact(self.missing.min(bytes.len().max(taken.len())));
                }
                bytes.extend_from_slice(taken);
            }
        }
        self.missing -= taken.len();
    }

    /// The payload, which must be whole.
    pub fn freeze(self) -> Bytes {
        assert_eq!(self.missing, 0, "the rest of a page is another payload's");
        match self.memory {
            Memory::Page(page) => Bytes::from_owner(page),
            Memory::Heap { bytes, padding } => {
                let mut bytes = Bytes::from(bytes);
                bytes.advance(padding);
                bytes
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_is_the_same_in_any_pieces_and_whole_blocks_are_aligned() {
        for len in [1, 4095, BLOCK_SIZE, 2 * BLOCK_SIZE, 9000, 64 * BLOCK_SIZE, (3 << 20) + 1] {
            let bytes: Vec<u8> = (0..251).cycle().take(len).collect();
            let mut buffer = Buffer::new(len);
            bytes.chunks(1400).for_each(|mut piece| buffer.fill(&mut piece));
            for payload in [buffer.freeze(), Buffer::copy(&bytes)] {
                assert!(payload == bytes);
                assert!(len % BLOCK_SIZE != 0 || payload.as_ptr().addr() % BLOCK_SIZE == 0);
            }
        }
    }

    #[test]
    fn a_pool_keeps_to_its_limit_and_gets_its_pages_back_from_any_thread() {
        let mut pages: Vec<_> = std::iter::from_fn(Page::take).collect();
        assert_eq!(pages.len() * BLOCK_SIZE, DEFAULT_POOL_BYTES);
        assert_eq!(Buffer::copy(&[7; BLOCK_SIZE]), [7; BLOCK_SIZE].as_slice());
        let last = pages.pop().unwrap();
        let address = last.as_ref().as_ptr().addr();
        std::thread::spawn(|| drop(last)).join().unwrap();
        assert_eq!(Page::take().unwrap().as_ref().as_ptr().addr(), address);
    }
}
