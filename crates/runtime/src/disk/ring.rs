//! io_uring: one system call starts a turn's operations, and none is needed to collect them.
//!
//! The kernel first tries each operation on the submitting thread, unless told to leave it to a
//! worker. [`Admission`] says which, and when.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::{io, mem, thread};

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_store::device::{Io, IoClass, IoId, IoResult};
use io_uring::squeue::{Entry, Flags};
use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, Probe, opcode};
use slab::Slab;
use smallvec::SmallVec;

use super::admission::{Admission, DEPTH, Load, Thread};
use super::file::{Disk, Medium};
use super::journal_poll::JournalPoll;
use super::operation::Operation;
use super::{AMPLE_PROCESSORS, Engine};
use crate::Reactor;

/// How often an operation is tried again when the kernel says that it did not carry it out.
const MAX_RETRIES: u8 = 16;

pub struct Ring {
    ring: IoUring,
    file: Arc<File>,
    alignment: usize,
    /// The kernel holds pointers into these until they complete. It never grows, so none moves.
    in_flight: Slab<InFlight>,
    admission: Admission,
    next_kick: Time,
    journal_poll: Option<JournalPoll>,
    is_unsubmitted: bool,
}

struct InFlight {
    id: IoId,
    class: IoClass,
    started: Time,
    operation: Operation,
    vectors: SmallVec<[libc::iovec; 2]>,
    retries: u8,
}

// SAFETY: `vectors` points only into the buffers that `operation` owns.
unsafe impl Send for InFlight {}

impl Ring {
    /// Fails where io_uring is forbidden or too old.
    pub fn new(disk: &Disk, reactor: &Reactor) -> io::Result<Self> {
        // A thread that is awake will see a completion soon enough without being interrupted for it.
        let ring = IoUring::builder().setup_coop_taskrun().build(DEPTH.exact::<u32>());
        let ring = ring.or_else(|_before_linux_5_19| IoUring::new(DEPTH.exact::<u32>()))?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Read::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        ring.submit()?;
        reactor.wake_on(&ring)?;
        let medium = if disk.is_direct { disk.medium } else { Medium::Other };
        let may_poll = medium != Medium::Other
            && thread::available_parallelism().is_ok_and(|count| count.get() >= AMPLE_PROCESSORS);
        Ok(Self {
            ring,
            file: disk.file.clone(),
            alignment: disk.alignment(),
            in_flight: Slab::with_capacity(DEPTH),
            admission: Admission::new(medium),
            journal_poll: may_poll.then(JournalPoll::default),
            next_kick: Time::NEVER,
            is_unsubmitted: false,
        })
    }

    fn start_admitted(&mut self, now: Time) {
        let in_flight = self.in_flight.iter().map(|(_, flight)| (flight.class, flight.started));
        let mut load = Load::of(now, in_flight);
        while let Some((io, thread)) = self.admission.admit(&mut load) {
            self.start(now, io, if thread == Thread::Ours { Flags::empty() } else { Flags::ASYNC });
        }
        self.next_kick = self.admission.poll_timeout(&load);
    }

    fn start(&mut self, now: Time, Io { id, class, op }: Io, flags: Flags) {
        if let (Some(journal_poll), IoClass::Journal) = (&mut self.journal_poll, class) {
            journal_poll.handle_start(now);
        }
        let operation = Operation::new(op, self.alignment);
        let flight =
            InFlight { id, class, started: now, operation, vectors: SmallVec::new(), retries: 0 };
        assert!(self.in_flight.len() < DEPTH, "no more are admitted than there are slots");
        let key = self.in_flight.insert(flight);
        self.submit(key, flags);
    }

    fn submit(&mut self, key: usize, flags: Flags) {
        let entry = self.in_flight[key].entry(Fd(self.file.as_raw_fd()));
        let entry = entry.flags(flags).user_data(key as u64);
        // SAFETY: the entry points to heap memory that `in_flight` keeps until the completion.
        unsafe { self.ring.submission().push(&entry) }.expect("there is an entry for each flight");
        self.is_unsubmitted = true;
    }
}

impl InFlight {
    /// Whether to try again after this result. An operation that was interrupted, or found no free
    /// request in the kernel, says nothing about the disk.
    fn should_retry(&mut self, result: i32) -> bool {
        self.retries += 1;
        matches!(-result, libc::EAGAIN | libc::EINTR) && self.retries <= MAX_RETRIES
    }

    fn entry(&mut self, fd: Fd) -> Entry {
        match &mut self.operation {
            Operation::Read { offset, len, buffer } => {
                let room = buffer.as_mut_ptr();
                opcode::Read::new(fd, room, (*len).exact::<u32>()).offset(*offset).build()
            }
            Operation::Write { offset, parts, flags } => {
                self.vectors.clear();
                self.vectors.extend(parts.iter().map(|part| libc::iovec {
                    iov_base: part.as_ptr().cast_mut().cast(),
                    iov_len: part.len(),
                }));
                let write =
                    opcode::Writev::new(fd, self.vectors.as_ptr(), parts.len().exact::<u32>());
                write.offset(*offset).rw_flags(flags.bits().wrapped::<i32>()).build()
            }
            Operation::Flush => opcode::Fsync::new(fd).flags(FsyncFlags::DATASYNC).build(),
            Operation::Discard { .. } => unreachable!("discards have a thread of their own"),
        }
    }
}

impl Engine for Ring {
    fn name(&self) -> &'static str {
        "io_uring"
    }

    fn push(&mut self, io: Io) {
        self.admission.push(io);
    }

    fn kick(&mut self, now: Time) {
        if !self.admission.is_empty() {
            self.start_admitted(now);
        }
        if self.is_unsubmitted {
            // What the kernel had no memory for stays in the queue, for the next kick.
            _ = self.ring.submit().inspect_err(|error| tracing::debug!(%error, "cannot submit"));
            self.is_unsubmitted = !self.ring.submission().is_empty();
        }
    }

    fn poll_completion(&mut self, now: Time) -> Option<(IoId, IoResult)> {
        let completion = self.ring.completion().next()?;
        let key = completion.user_data().exact::<usize>();
        if self.in_flight[key].should_retry(completion.result()) {
            self.submit(key, Flags::ASYNC);
            return self.poll_completion(now);
        }
        let InFlight { id, class, started, operation, .. } = self.in_flight.remove(key);
        if let (Some(journal_poll), IoClass::Journal) = (&mut self.journal_poll, class) {
            journal_poll.handle_end(now, started);
        }
        if !self.admission.is_empty() {
            self.next_kick = Time(0);
        }
        let result = match usize::try_from(completion.result()) {
            // SAFETY: the count is the kernel's, for this operation.
            Ok(transferred) => unsafe { operation.finish(transferred) },
            Err(_) => Err(io::Error::from_raw_os_error(-completion.result())),
        };
        Some((id, result))
    }

    fn poll_timeout(&self) -> Time {
        if self.is_unsubmitted { Time(0) } else { self.next_kick }
    }

    fn awake_until(&self) -> Option<Time> {
        self.journal_poll.as_ref()?.awake_until()
    }
}

impl Drop for Ring {
    /// The kernel may yet write to the buffers, and a hung disk must not hold up our exit.
    fn drop(&mut self) {
        self.in_flight.drain().for_each(mem::forget);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_kernel_never_carried_out_is_tried_again_and_not_for_ever() {
        let (id, class, started, operation) = (IoId(0), IoClass::Apply, Time(0), Operation::Flush);
        let mut flight = InFlight { id, class, started, operation, vectors: vec![], retries: 0 };
        let results = [0, -libc::EIO, -libc::ENOSPC, -libc::EAGAIN, -libc::EINTR];
        assert_eq!(results.map(|it| flight.should_retry(it)), [false, false, false, true, true]);
        assert!((0..MAX_RETRIES).any(|_| !flight.should_retry(-libc::EAGAIN)));
    }
}
