//! Keeps background operations out of the disk's own queue, where nothing could pass them.
//!
//! They go a few at a time, and each in slices, one after another. A tenant's operation therefore
//! waits for a slice at most, while messages and journal records are still paid for by the piece.

use std::collections::VecDeque;

use ballast_map::{BLOCK_SIZE, Time};
use ballast_store::Store;
use ballast_store::device::{Io, IoClass, IoId, IoOp, IoResult, aligned};
use bytes::BytesMut;

use super::room::Room;
use super::{LEAST_SLICE, Pacer};

/// With room for more than this, the disk is given several slices, so that it never runs dry.
const LARGEST_SLICE: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Gate {
    /// Bounded by the pieces that repairs may have outstanding.
    waiting: VecDeque<Sliced>,
    on_disk: Vec<Slice>,
    room: Room,
}

struct Sliced {
    id: IoId,
    /// Nothing once the last slice has gone.
    rest: Option<IoOp>,
    /// The earlier slices of a read.
    gathered: BytesMut,
}

struct Slice {
    of: Sliced,
    bytes: usize,
    sent: Time,
    /// All that was on the disk when this joined it.
    held: usize,
}

impl Gate {
    /// The store's next operation: tenants' first, then as many slices as there is room for.
    pub fn poll(&mut self, store: &mut Store, pacer: &Pacer, now: Time) -> Option<Io> {
        while let Some(Io { id, class, op }) = store.poll_io() {
            if class != IoClass::Background {
                return Some(Io { id, class, op });
            }
            self.waiting.push_back(Sliced { id, rest: Some(op), gathered: BytesMut::new() });
        }
        if self.waiting.is_empty() {
            return None;
        }
        let held: usize = self.on_disk.iter().map(|slice| slice.bytes).sum();
        let free = pacer.on_disk(now, self.room.latest).min(self.room.bytes).saturating_sub(held);
        let mut next = self.waiting.pop_front_if(|_| free >= LEAST_SLICE)?;
        let most = free.min(LARGEST_SLICE) / BLOCK_SIZE * BLOCK_SIZE;
        let (op, rest) = split(next.rest.take()?, most);
        let (id, bytes) = (next.id, weight(&op));
        self.on_disk.push(Slice {
            of: Sliced { rest, ..next },
            bytes,
            sent: now,
            held: held + bytes,
        });
        Some(Io { id, class: IoClass::Background, op })
    }

    /// Returns the result that the store is waiting for, unless there are slices to go.
    pub fn finished(&mut self, now: Time, id: IoId, result: IoResult) -> Option<IoResult> {
        let Some(index) = self.on_disk.iter().position(|slice| slice.of.id == id) else {
            return Some(result);
        };
        let Slice { of: mut sliced, sent, held, .. } = self.on_disk.swap_remove(index);
        self.room.note(now - sent, held);
        let Ok(bytes) = result else { return Some(result) };
        match &sliced.rest {
            None if sliced.gathered.is_empty() => return Some(Ok(bytes)),
            Some(IoOp::Read { len, .. }) if sliced.gathered.is_empty() => {
                sliced.gathered = aligned(bytes.len() + len);
            }
            _ => {}
        }
        sliced.gathered.extend_from_slice(&bytes);
        if sliced.rest.is_none() {
            return Some(Ok(sliced.gathered.freeze()));
        }
        self.waiting.push_front(sliced);
        None
    }
}

/// The first `slice` bytes of an operation, and the rest if there is any.
fn split(op: IoOp, slice: usize) -> (IoOp, Option<IoOp>) {
    let further = |offset| offset + slice as u64;
    match op {
        IoOp::Read { offset, len } if len > slice => (
            IoOp::Read { offset, len: slice },
            Some(IoOp::Read { offset: further(offset), len: len - slice }),
        ),
        IoOp::Write { offset, mut parts, durable }
            if parts.len() == 1 && parts[0].len() > slice =>
        {
            let first = parts[0].split_to(slice);
            (
                IoOp::Write { offset, parts: vec![first], durable },
                Some(IoOp::Write { offset: further(offset), parts, durable }),
            )
        }
        op => (op, None),
    }
}

/// The smallest operation costs a disk as much as a small slice does.
fn weight(op: &IoOp) -> usize {
    let bytes = match op {
        IoOp::Read { len, .. } => *len,
        IoOp::Write { parts, .. } => parts.iter().map(|part| part.len()).sum(),
        IoOp::Flush | IoOp::Discard { .. } => 0,
    };
    bytes.max(LEAST_SLICE)
}
