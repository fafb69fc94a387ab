//! One connection, to one range of one volume, and what became of its requests.

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use ballast_cast::Cast;
use rustc_hash::FxHashSet;
use slab::Slab;

use super::CHUNK;
use super::ledger::{Ledger, Run, Verdict};
use super::record::{Kind, Sample, Trace};
use super::workload::Source;
use crate::nbd::{self, Command, Connection, Reply};
use crate::pattern::BLOCK;

/// Data is made only as the socket takes it, so a stalled server costs little memory.
const UNSENT_LIMIT: usize = 256 << 10;
/// Arrivals beyond this many waiting for the socket are counted as failed.
const BACKLOG_LIMIT: usize = 4 << 20;

pub struct Request {
    due: Duration,
    command: Command,
    offset: u64,
    length: u32,
    batch: Option<usize>,
    floors: Box<[u32]>,
}

pub struct Stream {
    pub volume: usize,
    pub range: Range<u64>,
    /// Gone once it has failed.
    connection: Option<Connection<Request>>,
    backlog: VecDeque<Request>,
    pub books: Books,
}

pub struct Books {
    pub ledger: Ledger,
    /// How many writes each batch still waits for.
    batches: Slab<usize>,
    /// The chunks whose requests are timed apart from the rest.
    pub apart: FxHashSet<u64>,
    pub trace: Trace,
}

impl Stream {
    /// Takes part `part` of `parts` of the first `span` bytes.
    pub fn open(
        uri: &str,
        volume: usize,
        (part, parts): (u64, u64),
        span: u64,
        run: Run,
    ) -> Result<Self, super::Error> {
        let connection = Connection::open(uri).map_err(|e| super::Error::Open(uri.into(), e))?;
        let length = connection.size().min(span) / parts / BLOCK as u64 * BLOCK as u64;
        if length == 0 {
            return Err(super::Error::TooSmall(uri.into()));
        }
        let range = part * length..(part + 1) * length;
        let ledger = Ledger::new(nbd::export_name(uri), range.clone(), run);
        let books = Books {
            ledger,
            batches: Slab::new(),
            apart: FxHashSet::default(),
            trace: Trace::default(),
        };
        Ok(Self { volume, range, connection: Some(connection), backlog: VecDeque::new(), books })
    }

    pub fn socket(&self) -> Option<BorrowedFd<'_>> {
        self.connection.as_ref().map(AsFd::as_fd)
    }

    pub fn outstanding(&self) -> usize {
        self.backlog.len() + self.connection.as_ref().map_or(0, Connection::in_flight)
    }

    pub fn is_blocked(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.unsent() > 0)
    }

    /// Takes on one read, or one batch of writes.
    pub fn arrive(&mut self, source: &mut Source, due: Duration, batch: usize) {
        let (command, count) = if source.next_is_write() {
            (source.write_command(), batch)
        } else {
            (Command::Read, 1)
        };
        if self.connection.is_none() || self.backlog.len() > BACKLOG_LIMIT {
            self.books.trace.tally.unanswered += count as u64;
            return;
        }
        let batch = (count > 1).then(|| self.books.batches.insert(count));
        for _ in 0..count {
            let (offset, length) = source.next_place();
            let floors = Box::default();
            self.backlog.push_back(Request { due, command, offset, length, batch, floors });
        }
    }

    pub fn send(&mut self) -> Result<(), nbd::Error> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        loop {
            while connection.unsent() < UNSENT_LIMIT
                && let Some(mut request) = self.backlog.pop_front()
            {
                let Request { command, offset, length, .. } = request;
                if command == Command::Write {
                    let data = connection.submit(Command::Write, offset, length, request);
                    self.books.ledger.begin_write(offset, data);
                } else {
                    request.floors = self.books.ledger.floors(offset, length);
                    connection.submit(command, offset, length, request);
                }
            }
            connection.send()?;
            if self.backlog.is_empty() || connection.unsent() > 0 {
                return Ok(());
            }
        }
    }

    pub fn receive(&mut self, start: Instant, recent: &mut Vec<Sample>) -> Result<(), nbd::Error> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        let mut arrived = None;
        connection.receive(|request, reply| {
            let now = *arrived.get_or_insert_with(|| start.elapsed());
            self.books.check(&request, reply);
            recent.push(self.books.time(&request, now));
        })
    }

    /// Gives up on whatever is outstanding, which counts as having taken until `now`.
    pub fn fail(&mut self, now: Duration, why: &str) {
        let sent = self.connection.take().into_iter().flat_map(Connection::abandon);
        for request in sent.chain(self.backlog.drain(..)) {
            self.books.trace.tally.unanswered += 1;
            self.books.time(&request, now);
        }
        self.books.trace.complain(|| why.into());
    }
}

impl Books {
    fn check(&mut self, request: &Request, reply: Reply) {
        let Request { offset, length, command, .. } = *request;
        if command == Command::Write {
            self.ledger.end_write(offset, length, reply.is_ok());
        }
        match reply.map(|data| self.ledger.judge(offset, &request.floors, data)) {
            Ok(Verdict::Right) => {}
            Ok(Verdict::Unchecked) => self.trace.tally.unchecked += 1,
            Ok(Verdict::Wrong(held, how)) => {
                self.trace.tally.count_wrong(held);
                self.trace.complain(|| how);
            }
            Err(number) => {
                self.trace.tally.errors += 1;
                let error = std::io::Error::from_raw_os_error(number.clamped::<i32>());
                self.trace.complain(|| format!("{command:?} at offset {offset}: {error}"));
            }
        }
    }

    fn time(&mut self, request: &Request, now: Duration) -> Sample {
        let sample = Sample::new(request.due, now);
        let is_apart = self.apart.contains(&(request.offset / CHUNK));
        let kind = match request.command {
            _ if is_apart => Kind::Apart,
            Command::Read => Kind::Read,
            _ => Kind::Write,
        };
        self.trace.push(kind, sample);
        self.trace.tally.bytes += u64::from(request.length);
        if let Some(batch) = request.batch {
            self.batches[batch] -= 1;
            if self.batches[batch] == 0 {
                self.batches.remove(batch);
                self.trace.push(Kind::Batch, sample);
            }
        }
        sample
    }
}
