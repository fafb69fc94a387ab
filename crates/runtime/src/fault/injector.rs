//! Holds, fails and garbles operations as the faults in force dictate.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ballast_map::Time;
use ballast_store::device::{Io, IoId, IoOp, IoResult, aligned};
use bytes::Bytes;

use super::command::Faults;
use super::socket;
use crate::Waker;

/// An operation is first delayed, and then waits its turn at the limit.
pub struct Injector {
    faults: Arc<Mutex<Faults>>,
    delayed: BTreeMap<(Time, IoId), Io>,
    queued: VecDeque<(Time, Io)>,
    busy_until: Time,
    failed: VecDeque<IoId>,
}

impl Injector {
    /// Takes commands at `socket`, and wakes the reactor after each.
    pub fn listen(socket: &Path, waker: Waker) -> io::Result<Self> {
        let faults = Arc::<Mutex<Faults>>::default();
        socket::serve(socket, faults.clone(), waker)?;
        let (delayed, queued, failed) = Default::default();
        Ok(Self { faults, delayed, queued, busy_until: Time(0), failed })
    }

    pub(crate) fn hold(&mut self, now: Time, io: Io) {
        let faults = self.faults();
        assert!(!faults.is_fatal, "the fault injector was told to crash");
        let delay = match io.op {
            _ if !rand::random_bool(faults.slow_fraction) => Duration::ZERO,
            IoOp::Read { .. } => faults.read_delay,
            IoOp::Write { .. } => faults.write_delay,
            IoOp::Flush | IoOp::Discard { .. } => Duration::ZERO,
        };
        self.delayed.insert((now + delay, io.id), io);
    }

    /// The next operation that may go to the disk.
    pub(crate) fn release(&mut self, now: Time) -> Option<Io> {
        let faults = self.faults();
        if faults.is_stalled {
            return None;
        }
        while let Some(first) = self.delayed.first_entry()
            && (first.key().0 <= now || faults.slow_fraction == 0.0)
        {
            let io = first.remove();
            self.busy_until = self.busy_until.max(now) + faults.service_time(io.op.bytes());
            self.queued.push_back((self.busy_until, io));
        }
        while let Some((_, io)) = self.queued.pop_front_if(|(done, _)| *done <= now) {
            if !rand::random_bool(faults.error_fraction) {
                return Some(io);
            }
            self.failed.push_back(io.id);
        }
        None
    }

    pub(crate) fn poll_failure(&mut self) -> Option<(IoId, IoResult)> {
        self.failed.pop_front().map(|id| (id, Err(io::Error::from_raw_os_error(libc::EIO))))
    }

    pub(crate) fn garble(&self, bytes: Bytes) -> Bytes {
        if bytes.is_empty() || !rand::random_bool(self.faults().flip_fraction) {
            return bytes;
        }
        let mut garbled = aligned(bytes.len());
        garbled.extend_from_slice(&bytes);
        garbled[rand::random_range(..bytes.len())] ^= 0xff;
        garbled.freeze()
    }

    pub(crate) fn poll_timeout(&self) -> Time {
        if !self.failed.is_empty() {
            return Time(0);
        }
        if self.faults().is_stalled {
            return Time::NEVER;
        }
        let delayed = self.delayed.keys().next().map_or(Time::NEVER, |&(due, _)| due);
        delayed.min(self.queued.front().map_or(Time::NEVER, |&(done, _)| done))
    }

    fn faults(&self) -> Faults {
        *self.faults.lock().expect("nothing panics while it holds the faults")
    }
}
