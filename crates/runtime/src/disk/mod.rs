//! A node's disk: a block device or one file, with direct I/O.
//!
//! A [`Disk`] blocks, and serves for formatting and recovery. It then becomes a [`DiskQueue`], which
//! never does: a node with a hung disk must go on answering, or it could not say what is wrong.

mod admission;
mod device;
mod file;
mod interrupts;
mod journal_poll;
mod memory;
mod operation;
mod pool;
mod queue;
mod ring;

pub use file::{Disk, DiskError};
pub use queue::DiskQueue;

use ballast_map::Time;
use ballast_store::device::{Io, IoId, IoResult};

/// With fewer, a machine has no processor to spare for a disk.
const AMPLE_PROCESSORS: usize = 8;

/// One way of running operations.
trait Engine: Send {
    fn name(&self) -> &'static str;

    fn push(&mut self, io: Io);

    /// Starts what has been pushed.
    fn kick(&mut self, now: Time);

    fn poll_completion(&mut self, now: Time) -> Option<(IoId, IoResult)>;

    /// When another kick is due although nothing will announce it.
    fn poll_timeout(&self) -> Time {
        Time::NEVER
    }

    /// Until when a completion is better polled for than slept for.
    fn awake_until(&self) -> Option<Time> {
        None
    }
}
