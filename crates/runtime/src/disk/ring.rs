//! io_uring: one system call starts a turn's operations, and none is needed to collect them.
//!
//! The kernel first tries each operation on the submitting thread, unless told to leave it to a
//! worker. A worker is safe from a hung disk, but more than doubles the cost of a read.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::mem;
use std::os::fd::AsRawFd;
use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::{Io, IoId, IoResult};
use io_uring::squeue::{Entry, Flags};
use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, Probe, opcode};
use slab::Slab;

use super::Engine;
use super::file::{Disk, Medium};
use super::operation::Operation;
use crate::Reactor;

const DEPTH: usize = 256;
/// Fewer than a disk's queue holds.
const MOST_STARTED_HERE: usize = 64;
/// A disk that has sat on an operation for this long may be filling its queue with others' too.
const PROMPT: Duration = Duration::from_millis(10);

pub struct Ring {
    ring: IoUring,
    file: File,
    is_direct: bool,
    medium: Medium,
    /// The kernel holds pointers into these until they complete.
    in_flight: Slab<InFlight>,
    waiting: VecDeque<Io>,
    is_unsubmitted: bool,
}

struct InFlight {
    id: IoId,
    started: Time,
    operation: Operation,
    vectors: Vec<libc::iovec>,
}

// SAFETY: `vectors` points only into the buffers that `operation` owns.
unsafe impl Send for InFlight {}

impl Ring {
    /// Fails where io_uring is forbidden or too old.
    pub fn new(disk: &Disk, reactor: &Reactor) -> io::Result<Self> {
        let ring = IoUring::new(DEPTH as u32)?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Read::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        ring.submit()?;
        reactor.wake_on(&ring)?;
        Ok(Self {
            ring,
            file: disk.file.try_clone()?,
            is_direct: disk.is_direct,
            medium: if disk.is_direct { disk.medium } else { Medium::Other },
            in_flight: Slab::new(),
            waiting: VecDeque::new(),
            is_unsubmitted: false,
        })
    }

    /// How many operations may be in flight before starting another here could block this thread.
    fn safe_depth(&self, now: Time) -> usize {
        let is_prompt = || self.in_flight.iter().all(|(_, flight)| now - flight.started < PROMPT);
        match self.medium {
            // It declines rather than wait.
            Medium::BlockDevice => DEPTH,
            // These wait only for room in the disk's queue.
            Medium::Extents if is_prompt() => MOST_STARTED_HERE,
            _ => 0,
        }
    }

    fn start(&mut self, now: Time, io: Io, flags: Flags) {
        let operation = Operation::new(io.op, self.is_direct);
        let mut flight = InFlight { id: io.id, started: now, operation, vectors: Vec::new() };
        let entry = flight.entry(Fd(self.file.as_raw_fd())).flags(flags);
        let entry = entry.user_data(self.in_flight.insert(flight) as u64);
        // SAFETY: the entry points to heap memory that `in_flight` keeps until the completion.
        unsafe { self.ring.submission().push(&entry) }.expect("there is an entry for each flight");
        self.is_unsubmitted = true;
    }
}

impl InFlight {
    fn entry(&mut self, fd: Fd) -> Entry {
        match &mut self.operation {
            Operation::Read { offset, len, buffer } => {
                let room = buffer.spare_capacity_mut().as_mut_ptr().cast();
                opcode::Read::new(fd, room, *len as u32).offset(*offset).build()
            }
            Operation::Write { offset, parts, flags } => {
                self.vectors.extend(parts.iter().map(|part| libc::iovec {
                    iov_base: part.as_ptr().cast_mut().cast(),
                    iov_len: part.len(),
                }));
                let write = opcode::Writev::new(fd, self.vectors.as_ptr(), parts.len() as u32);
                write.offset(*offset).rw_flags(flags.bits() as i32).build()
            }
            Operation::Flush => opcode::Fsync::new(fd).flags(FsyncFlags::DATASYNC).build(),
        }
    }
}

impl Engine for Ring {
    fn name(&self) -> &'static str {
        "io_uring"
    }

    fn push(&mut self, io: Io) {
        self.waiting.push_back(io);
    }

    fn kick(&mut self, now: Time) {
        let safe_depth = if self.waiting.is_empty() { 0 } else { self.safe_depth(now) };
        while self.in_flight.len() < DEPTH
            && let Some(io) = self.waiting.pop_front()
        {
            let is_safe = self.in_flight.len() < safe_depth;
            self.start(now, io, if is_safe { Flags::empty() } else { Flags::ASYNC });
        }
        if self.is_unsubmitted {
            // What the kernel had no memory for stays in the queue, for the next kick.
            _ = self.ring.submit().inspect_err(|error| tracing::debug!(%error, "cannot submit"));
            self.is_unsubmitted = !self.ring.submission().is_empty();
        }
    }

    fn poll_completion(&mut self) -> Option<(IoId, IoResult)> {
        let completion = self.ring.completion().next()?;
        let InFlight { id, operation, .. } = self.in_flight.remove(completion.user_data() as usize);
        let result = match usize::try_from(completion.result()) {
            // SAFETY: the count is the kernel's, for this operation.
            Ok(transferred) => unsafe { operation.finish(transferred) },
            Err(_) => Err(io::Error::from_raw_os_error(-completion.result())),
        };
        Some((id, result))
    }

    fn is_pending(&self) -> bool {
        self.is_unsubmitted || !self.waiting.is_empty() && self.in_flight.len() < DEPTH
    }
}

impl Drop for Ring {
    /// The kernel may yet write to the buffers, and a hung disk must not hold up our exit.
    fn drop(&mut self) {
        self.in_flight.drain().for_each(mem::forget);
    }
}
