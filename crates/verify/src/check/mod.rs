//! Records what clients send and get back, and judges the record.
//!
//! The clients are hard on a block store in ways that guests are only now and then: they overlap
//! writes to one block, split blocks, cross chunks, trim, and read everything back after each
//! reconnection, before new writes can hide a lost one. Each block's history must be linearizable.

mod client;
mod event;
mod footprint;
mod judge;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ballast_cast::Cast;
use client::Client;
pub use event::{Answer, Event, Moment, Session};
pub use footprint::{CHUNK, Footprint};
pub use judge::{Summary, Violation};

use crate::nbd::Command;

/// How much new load [`Load::serves`] sees answered: enough to reach every chunk.
const SAMPLE: Duration = Duration::from_secs(1);

/// A client was not served in time.
#[derive(Debug, thiserror::Error)]
#[error("client {client} of {volume} is still waiting{why}")]
pub struct Stuck {
    client: usize,
    volume: String,
    why: String,
}

/// A volume that holds nothing but zeroes when the record begins.
#[derive(Clone, Debug)]
pub struct Subject {
    /// Its name.
    pub name: String,
    /// Whether several gateways may serve it at once.
    pub shared: bool,
    /// Where in it the clients work.
    pub footprint: Footprint,
}

/// All that the clients saw.
pub struct History {
    /// The volumes.
    pub subjects: Vec<Subject>,
    /// The connections that were made to them.
    pub sessions: Vec<Session>,
    /// The requests that were sent on those.
    pub events: Vec<Event>,
}

struct Shared {
    origin: Instant,
    last_stamp: AtomicU64,
    over: AtomicBool,
    history: Mutex<History>,
}

/// Between one client and whoever conducts the faults.
#[derive(Default)]
struct Control {
    gateway: String,
    /// The client finishes what it has sent, and connects nowhere.
    retired: bool,
    /// The client sends nothing new.
    held: bool,
    hang_up: bool,
    /// The client reads everything back, unless it has done so since.
    audit_wanted: Moment,
    /// When the last complete reading began.
    audited: Moment,
    /// Whatever the client sent before this has been answered.
    settled: Moment,
    refusal: Option<String>,
}

struct Seat {
    subject: usize,
    control: Arc<Mutex<Control>>,
    thread: JoinHandle<()>,
}

/// Clients at work, each on its own thread. They reconnect for as long as it takes.
pub struct Load {
    shared: Arc<Shared>,
    seats: Mutex<Vec<Seat>>,
    seed: u64,
}

impl Load {
    /// Begins a record of these volumes, with no clients yet.
    pub fn new(subjects: Vec<Subject>, seed: u64) -> Self {
        let history = Mutex::new(History { subjects, sessions: Vec::new(), events: Vec::new() });
        let (last_stamp, over) = Default::default();
        let shared = Arc::new(Shared { origin: Instant::now(), last_stamp, over, history });
        Self { shared, seats: Mutex::default(), seed }
    }

    /// Returns the client's number. The first on each subject begins by filling part of it.
    pub fn add_client(&self, subject: usize, gateway: &str, rate: f64) -> usize {
        let mut seats = lock(&self.seats);
        let fills = seats.iter().all(|seat| seat.subject != subject);
        let control =
            Arc::new(Mutex::new(Control { gateway: gateway.into(), ..Control::default() }));
        let seed = self.seed.rotate_left(32) ^ seats.len() as u64;
        let client = Client::new(self.shared.clone(), control.clone(), subject, rate, seed, fills);
        seats.push(Seat { subject, control, thread: thread::spawn(|| client.run()) });
        seats.len() - 1
    }

    /// The time by the record's clock.
    pub fn now(&self) -> Moment {
        self.shared.now()
    }

    /// The client closes its connection with requests in flight, and opens another at once.
    pub fn hang_up(&self, client: usize) {
        lock(&lock(&self.seats)[client].control).hang_up = true;
    }

    /// Stops a client from sending, or lets it go on.
    pub fn hold(&self, client: usize, held: bool) {
        lock(&lock(&self.seats)[client].control).held = held;
    }

    /// The client keeps its connection for as long as that lasts, but is no longer waited for.
    pub fn retire(&self, client: usize) {
        lock(&lock(&self.seats)[client].control).retired = true;
    }

    /// Waits until every client has had a second's worth of new requests all answered.
    pub fn serves(&self, limit: Duration) -> Result<(), Stuck> {
        let target = self.now() + SAMPLE.as_nanos().clamped::<Moment>();
        self.wait_for(limit, |_, control| control.settled > target)
    }

    /// As [`Load::serves`], for one client, which may have yet to open its volume.
    pub fn serves_client(&self, client: usize, limit: Duration) -> Result<(), Stuck> {
        self.wait_for(limit, |number, control| number != client || control.settled > 0)?;
        let target = self.now() + SAMPLE.as_nanos().clamped::<Moment>();
        self.wait_for(limit, |number, control| number != client || control.settled > target)
    }

    /// Waits until every client has read its whole footprint back.
    pub fn audit(&self, limit: Duration) -> Result<(), Stuck> {
        let now = self.now();
        lock(&self.seats).iter().for_each(|seat| lock(&seat.control).audit_wanted = now);
        self.wait_for(limit, |_, control| control.audited >= now)
    }

    fn wait_for(
        &self,
        limit: Duration,
        done: impl Fn(usize, &Control) -> bool,
    ) -> Result<(), Stuck> {
        let deadline = Instant::now() + limit;
        loop {
            let seats = lock(&self.seats);
            let waits = |number, control: &Control| !control.retired && !done(number, control);
            let Some(client) = (0..seats.len()).find(|at| waits(*at, &lock(&seats[*at].control)))
            else {
                return Ok(());
            };
            if Instant::now() > deadline {
                let volume =
                    lock(&self.shared.history).subjects[seats[client].subject].name.clone();
                let why = lock(&seats[client].control).refusal.as_ref().map(|it| format!(": {it}"));
                return Err(Stuck { client, volume, why: why.unwrap_or_default() });
            }
            drop(seats);
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// Of the writes to a subject that were sent after `since`: how many there are, and how many
    /// have been acknowledged.
    pub fn writes_since(&self, subject: usize, since: Moment) -> (usize, usize) {
        let history = lock(&self.shared.history);
        let writes = history.events.iter().filter(|event| {
            let is_write = event.command == Command::Write;
            is_write && event.sent > since && history.sessions[event.session].subject == subject
        });
        (writes.clone().count(), writes.filter(|it| matches!(it.answer, Answer::Done(_))).count())
    }

    /// How many requests that were sent after `since` have been carried out.
    pub fn answered_since(&self, since: Moment) -> usize {
        let is_done =
            |event: &&Event| event.sent > since && matches!(event.answer, Answer::Done(_));
        lock(&self.shared.history).events.iter().filter(is_done).count()
    }

    /// The subject will be shared for some of the time, so two gateways may serve it.
    pub fn treat_as_shared(&self, subject: usize) {
        lock(&self.shared.history).subjects[subject].shared = true;
    }

    /// Stops the clients, whatever they have in flight.
    pub fn finish(self) -> History {
        self.shared.over.store(true, SeqCst);
        // One that is still waiting to open its volume has nothing more to tell, and is left.
        let deadline = Instant::now() + SAMPLE;
        while lock(&self.seats).iter().any(|it| !it.thread.is_finished())
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(5));
        }
        let mut history = lock(&self.shared.history);
        let (sessions, events) = (history.sessions.clone(), history.events.clone());
        History { subjects: std::mem::take(&mut history.subjects), sessions, events }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.over.store(true, SeqCst);
    }
}

impl Shared {
    fn now(&self) -> Moment {
        self.origin.elapsed().as_nanos().clamped::<Moment>()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a client panicked")
}
