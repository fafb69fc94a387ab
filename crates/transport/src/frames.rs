//! The frames of an outgoing stream, from the oldest that may have to be sent again.
//!
//! Each head is encoded straight into one buffer. Payloads are shared with their messages, and copied
//! only into datagrams.

use std::collections::VecDeque;

use ballast_wire::Rewind;
use bytes::Bytes;

use crate::packet::{distance, length};

/// What a frame takes in memory beyond its bytes, with the slack of the buffers that hold it.
const FRAME_COST: usize = 176;
/// A buffer that has grown beyond this is not kept once it is empty.
const KEPT_BYTES: usize = 4096;

#[derive(Default)]
pub(crate) struct Frames {
    frames: VecDeque<Frame>,
    /// Every frame's prefix and head, end to end, after some that are no longer needed.
    heads: Vec<u8>,
    /// How many bytes have been taken off the start of `heads`.
    dropped: usize,
    end: u64,
}

struct Frame {
    start: u64,
    /// Counts the bytes that have been dropped too.
    head_start: usize,
    head_len: usize,
    payload: Bytes,
}

impl Frame {
    fn end(&self) -> u64 {
        self.start + distance(self.head_len + self.payload.len())
    }
}

impl Frames {
    /// Adds the frame whose head `encode` appends, and whose payload it returns.
    pub fn push<E>(
        &mut self,
        encode: impl FnOnce(&mut Vec<u8>) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        let before = self.heads.len();
        let payload = encode(&mut self.heads).inspect_err(|_| self.heads.shrink_to_fit())?;
        let (head_start, head_len) = (self.dropped + before, self.heads.len() - before);
        let frame = Frame { start: self.end, head_start, head_len, payload };
        self.end = frame.end();
        self.frames.push_back(frame);
        Ok(())
    }

    /// Where the first frame starts in the stream.
    pub fn floor(&self) -> u64 {
        self.frames.front().map_or(self.end, |frame| frame.start)
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// The memory that they take.
    pub fn held(&self) -> usize {
        length(self.end - self.floor()) + self.frames.len() * FRAME_COST
    }

    /// Lets go of the frames that end by `offset`.
    pub fn release(&mut self, offset: u64) {
        while self.frames.pop_front_if(|frame| frame.end() <= offset).is_some() {}
        let Some(first) = self.frames.front() else {
            self.frames.rewind();
            self.heads.clear();
            return self.heads.shrink_to(KEPT_BYTES);
        };
        let unneeded = first.head_start - self.dropped;
        if unneeded >= self.heads.len() / 2 {
            self.heads.drain(..unneeded);
            self.dropped += unneeded;
        }
    }

    /// Lets go of them all, and frees their memory.
    pub fn clear(&mut self) {
        *self = Self { end: self.end, ..Self::default() };
    }

    /// Fills `out` with the stream's bytes from `offset` on.
    pub fn copy(&self, offset: u64, mut out: &mut [u8]) {
        let is_held = offset >= self.floor() && offset + distance(out.len()) <= self.end;
        assert!(is_held, "only bytes that are still held are sent");
        let mut next = self.frames.partition_point(|frame| frame.start <= offset) - 1;
        let mut skip = length(offset - self.frames[next].start);
        while !out.is_empty() {
            let frame = &self.frames[next];
            let head = &self.heads[frame.head_start - self.dropped..][..frame.head_len];
            for part in [head, &frame.payload] {
                let wanted = &part[skip.min(part.len())..];
                skip -= part.len() - wanted.len();
                let room =
                    out.split_off_mut(..wanted.len().min(out.len())).expect("it is in range");
                room.copy_from_slice(&wanted[..room.len()]);
            }
            next += 1;
        }
    }
}
