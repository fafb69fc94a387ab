//! Blocking calls on threads of their own, for where io_uring is forbidden.

use std::fs::File;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use ballast_map::Time;
use ballast_store::device::{Io, IoId, IoResult};

use super::Engine;
use super::operation::Operation;
use crate::{Mailbox, Reactor, Sender};

const MAX_THREADS: usize = 64;
const STACK_BYTES: usize = 128 << 10;

/// Starts a thread whenever all are busy, so an idle node has few.
pub struct Pool {
    shared: Arc<Shared>,
    jobs: mpsc::Sender<Io>,
    done: Mailbox<(IoId, IoResult)>,
    in_flight: usize,
    threads: usize,
}

struct Shared {
    file: Arc<File>,
    alignment: usize,
    jobs: Mutex<mpsc::Receiver<Io>>,
    done: Sender<(IoId, IoResult)>,
}

impl Pool {
    pub fn new(file: Arc<File>, alignment: usize, reactor: &Reactor) -> Self {
        let (jobs, receiver) = mpsc::channel();
        let (sender, done) = reactor.mailbox();
        let shared = Arc::new(Shared { file, alignment, jobs: Mutex::new(receiver), done: sender });
        Self { shared, jobs, done, in_flight: 0, threads: 0 }
    }
}

impl Shared {
    fn work(&self) {
        // There are too many of these threads for each to keep pages.
        ballast_wire::buffer::set_pool_limit(0);
        while let Some(io) = self.next_job() {
            _ = self.done.send((io.id, Operation::new(io.op, self.alignment).run(&self.file)));
        }
    }

    fn next_job(&self) -> Option<Io> {
        self.jobs.lock().ok()?.recv().ok()
    }
}

impl Engine for Pool {
    fn name(&self) -> &'static str {
        "threads"
    }

    fn push(&mut self, io: Io) {
        self.in_flight += 1;
        self.jobs.send(io).expect("the pool holds the receiver");
    }

    fn kick(&mut self, _: Time) {
        while self.threads < self.in_flight.min(MAX_THREADS) {
            let shared = self.shared.clone();
            let builder = thread::Builder::new().name("disk".into()).stack_size(STACK_BYTES);
            if builder.spawn(move || shared.work()).is_err() {
                // Those that exist will get to it; failing that, the next kick tries again.
                return;
            }
            self.threads += 1;
        }
    }

    fn poll_completion(&mut self, _: Time) -> Option<(IoId, IoResult)> {
        (self.in_flight > 0).then(|| self.done.take())?.inspect(|_| self.in_flight -= 1)
    }
}
