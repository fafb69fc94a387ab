//! A store's operation, with its memory laid out for the kernel.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};

use ballast_map::BLOCK_SIZE;
use ballast_store::device::{IoOp, IoResult, Parts, aligned, is_aligned};
use ballast_wire::buffer::Page;
use bytes::{Bytes, BytesMut};
use rustix::io::{ReadWriteFlags, pread, pwritev2, retry_on_intr};
use smallvec::{SmallVec, smallvec};

use super::device;

const MAX_PARTS: usize = libc::UIO_MAXIOV as usize;

pub enum Operation {
    Read { offset: u64, len: usize, buffer: ReadBuffer },
    Write { offset: u64, parts: Parts, flags: ReadWriteFlags },
    Flush,
    Discard { offset: u64, len: u64 },
}

/// Aligned room for what a read brings. It stays where it is when this is moved.
pub enum ReadBuffer {
    Page(Page),
    /// It is empty until the read is over.
    Heap(BytesMut),
}

impl ReadBuffer {
    fn new(len: usize) -> Self {
        let page = if len == BLOCK_SIZE { Page::take() } else { None };
        page.map_or_else(|| Self::Heap(aligned(len)), Self::Page)
    }

    /// Where the room begins.
    pub fn as_mut_ptr(&mut self) -> *mut u8 {
        match self {
            Self::Page(page) => page.as_mut().as_mut_ptr(),
            Self::Heap(heap) => heap.spare_capacity_mut().as_mut_ptr().cast(),
        }
    }
}

impl Operation {
    /// Direct I/O needs memory that is aligned to the disk's sectors. Other I/O gives 1.
    pub fn new(op: IoOp, alignment: usize) -> Self {
        match op {
            IoOp::Read { offset, len } => Self::Read { offset, len, buffer: ReadBuffer::new(len) },
            IoOp::Write { offset, mut parts, durable } => {
                if parts.len() > MAX_PARTS || !parts.iter().all(|p| is_aligned(p, alignment)) {
                    parts = smallvec![gather(&parts)];
                }
                let flags = if durable { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() };
                Self::Write { offset, parts, flags }
            }
            IoOp::Flush => Self::Flush,
            IoOp::Discard { offset, len } => Self::Discard { offset, len },
        }
    }

    /// Blocks until it is done.
    pub fn run(mut self, file: &File) -> IoResult {
        let transferred = retry_on_intr(|| match &mut self {
            Self::Read { offset, len, buffer } => match buffer {
                ReadBuffer::Page(page) => pread(file, page.as_mut(), *offset),
                ReadBuffer::Heap(heap) => {
                    pread(file, &mut heap.spare_capacity_mut()[..*len], *offset)
                        .map(|(filled, _)| filled.len())
                }
            },
            Self::Write { offset, parts, flags } => {
                let mut slices = SmallVec::<[_; 32]>::new();
                slices.extend(parts.iter().map(|part| IoSlice::new(part)));
                pwritev2(file, &slices, *offset, *flags)
            }
            Self::Flush => rustix::fs::fdatasync(file).map(|()| 0),
            Self::Discard { offset, len } => device::discard(file, *offset, *len).map(|()| 0),
        })?;
        // SAFETY: the count is the kernel's, for this operation.
        unsafe { self.finish(transferred) }
    }

    /// A short transfer is an error: within a disk's bounds, only a fault can cause one.
    ///
    /// # Safety
    /// If this is a read, the first `transferred` bytes of its buffer's room have been filled.
    pub unsafe fn finish(self, transferred: usize) -> IoResult {
        match self {
            Self::Read { len, buffer: ReadBuffer::Page(page), .. } if transferred == len => {
                Ok(Bytes::from_owner(page))
            }
            Self::Read { len, buffer: ReadBuffer::Heap(mut buffer), .. } if transferred == len => {
                // SAFETY: the caller says that they are filled.
                unsafe { buffer.set_len(len) };
                Ok(buffer.freeze())
            }
            Self::Write { parts, .. } if transferred == total_len(&parts) => Ok(Bytes::new()),
            Self::Flush | Self::Discard { .. } => Ok(Bytes::new()),
            // The kernel reports no error for a file that ran out of space part of the way.
            Self::Write { .. } => Err(ErrorKind::StorageFull.into()),
            Self::Read { .. } => {
                Err(io::Error::new(ErrorKind::UnexpectedEof, "the disk transferred too few bytes"))
            }
        }
    }
}

fn total_len(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

fn gather(parts: &[Bytes]) -> Bytes {
    let mut whole = aligned(total_len(parts));
    parts.iter().for_each(|part| whole.extend_from_slice(part));
    whole.freeze()
}
