//! A file in memory is read and written on the spot. That takes about a microsecond for a block,
//! and handing it to another thread, as io_uring would, takes many times more.

use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;

use ballast_map::Time;
use ballast_store::device::{Io, IoClass, IoId, IoResult};

use super::Engine;
use super::operation::Operation;

/// How much work that nobody waits for is done in one kick, beyond keeping up with the rest.
const UNHURRIED_BYTES: usize = 256 << 10;

pub struct Memory {
    file: Arc<File>,
    /// The address at which the whole file is mapped.
    mapping: usize,
    unhurried: VecDeque<Io>,
    /// The bytes journalled since the last kick, which all have to be written again.
    journalled: usize,
    done: VecDeque<(IoId, IoResult)>,
}

impl Memory {
    pub fn new(file: Arc<File>) -> Self {
        let len = file.metadata().expect("it is open").len() as usize;
        let (access, fd) =
            (libc::PROT_READ | libc::PROT_WRITE, std::os::fd::AsRawFd::as_raw_fd(&*file));
        // SAFETY: a new mapping overlaps nothing.
        let mapping =
            unsafe { libc::mmap(std::ptr::null_mut(), len, access, libc::MAP_SHARED, fd, 0) };
        assert_ne!(mapping, libc::MAP_FAILED);
        Self {
            mapping: mapping.expose_provenance(),
            file,
            unhurried: VecDeque::new(),
            journalled: 0,
            done: VecDeque::new(),
        }
    }

    fn run(&mut self, io: Io) {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};

        use ballast_store::device::{IoOp, aligned};
        let at = |offset: u64| {
            std::ptr::with_exposed_provenance_mut::<u8>(self.mapping + offset as usize)
        };
        let result = match io.op {
            IoOp::Read { offset, len } => {
                let mut bytes = aligned(len);
                // SAFETY: the store keeps within the disk, as long as nobody shrinks the file.
                bytes.extend_from_slice(unsafe { std::slice::from_raw_parts(at(offset), len) });
                Ok(bytes.freeze())
            }
            IoOp::Write { offset, parts, .. } => {
                let words = parts.iter().flat_map(|part| part.chunks_exact(16));
                for (word, offset) in words.zip((offset..).step_by(16)) {
                    // SAFETY: as above, and offsets are whole sectors.
                    unsafe {
                        _mm_stream_si128(at(offset).cast(), _mm_loadu_si128(word.as_ptr().cast()))
                    };
                }
                // SAFETY: every x86-64 has the instruction.
                unsafe { _mm_sfence() };
                Ok(bytes::Bytes::new())
            }
            op => Operation::new(op, 1).run(&self.file),
        };
        self.done.push_back((io.id, result));
    }
}

impl Engine for Memory {
    fn name(&self) -> &'static str {
        "memory"
    }

    fn push(&mut self, io: Io) {
        if io.class == IoClass::Journal {
            self.journalled += io.op.bytes();
        }
        match io.class {
            IoClass::Journal | IoClass::Read => self.run(io),
            IoClass::Apply | IoClass::Background => self.unhurried.push_back(io),
        }
    }

    fn kick(&mut self, _: Time) {
        let (mut bytes, most) = (0, UNHURRIED_BYTES + std::mem::take(&mut self.journalled));
        while bytes < most
            && let Some(io) = self.unhurried.pop_front()
        {
            bytes += io.op.bytes();
            self.run(io);
        }
    }

    fn poll_completion(&mut self) -> Option<(IoId, IoResult)> {
        self.done.pop_front()
    }

    fn poll_timeout(&self) -> Time {
        if self.unhurried.is_empty() && self.done.is_empty() { Time::NEVER } else { Time(0) }
    }
}
