//! A lane's second thread, which writes large replies to their guests' sockets.
//!
//! Nearly half of what a large read costs the gateway is the kernel's copy into the guest's socket.
//! A hand-off costs little beside that, and the lane goes on with other requests meanwhile. The
//! writer only borrows the bytes, and never waits for a socket, so all decisions stay with the lane.

use std::io::{self, IoSlice};
use std::sync::{Arc, mpsc};
use std::thread;

use ballast_runtime::{Mailbox, Reactor, Sender};
use bytes::Bytes;
use socket2::Socket;

/// For less than this, the hand-off costs as much as the write.
const MIN_BYTES: usize = 128 << 10;
/// For less than this, it does not even save the lane's own thread any time.
const MIN_BYTES_IF_FULL: usize = 16 << 10;
/// The most that one guest has written while others wait for the writer.
pub const MAX_BYTES: usize = 1 << 20;

/// The lane's end of the thread, which ends when this is dropped.
pub struct Writer {
    jobs: mpsc::Sender<Job>,
    written: Mailbox<Written>,
    pub is_lane_full: bool,
}

struct Job {
    token: u64,
    socket: Arc<Socket>,
    slices: Vec<Bytes>,
}

/// What came of a write.
pub struct Written {
    /// The token that it was started with.
    pub token: u64,
    /// How many bytes the socket took.
    pub result: io::Result<usize>,
}

impl Writer {
    /// Starts the thread. Each write that it finishes ends a wait of `reactor`.
    pub fn spawn(name: String, reactor: &Reactor) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let (report, written) = reactor.mailbox();
        thread::Builder::new().name(name).spawn(move || serve(&queue, &report))?;
        Ok(Self { jobs, written, is_lane_full: false })
    }

    /// Whether so many bytes are worth handing off.
    pub fn wants(&self, bytes: usize) -> bool {
        bytes >= if self.is_lane_full { MIN_BYTES_IF_FULL } else { MIN_BYTES }
    }

    /// Starts one write. Nothing else may be written to `socket` until it is reported.
    pub fn write(&self, token: u64, socket: Arc<Socket>, slices: Vec<Bytes>) {
        self.jobs.send(Job { token, socket, slices }).expect("the thread outlives its handle");
    }

    /// The next write that has finished.
    pub fn poll_written(&self) -> Option<Written> {
        self.written.take()
    }
}

fn serve(queue: &mpsc::Receiver<Job>, report: &Sender<Written>) {
    for Job { token, socket, slices } in queue {
        let borrowed: Vec<_> = slices.iter().map(|slice| IoSlice::new(slice)).collect();
        let result = socket.send_vectored_with_flags(&borrowed, libc::MSG_NOSIGNAL);
        // The lane then holds the last reference, so memory is freed where it was allocated.
        drop((socket, slices));
        _ = report.send(Written { token, result });
    }
}
