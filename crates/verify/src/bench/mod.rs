//! The measuring stick: load over NBD, timed from when each request was due.
//!
//! A generator that waits for answers stops sending during a stall, and so leaves out the very
//! requests that would have suffered. This one draws its arrivals without regard to the server, and
//! counts its own delays against the server too, reporting them apart.

mod experiment;
mod ledger;
mod neighbours;
mod observe;
mod record;
mod report;
mod stream;
mod text;
mod worker;
mod workload;

use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use ballast_cast::Cast;
pub use experiment::{Experiment, Outcome, Stage};
pub(crate) use neighbours::Census;
pub use neighbours::Neighbours;
pub(crate) use observe::Meter;
pub use observe::Observed;
pub use record::{Figures, Holdings, Kind, LATE, REQUESTS, Record, Sample, Tally, Trace};
pub use report::{Incident, Moment, Period, Report, Worst};
use stream::Stream;
use worker::{Job, Worker};
use workload::Source;
pub use workload::{Pace, Workload};

use crate::nbd;

/// The unit of placement: all of an aligned chunk of a volume belongs to one group.
pub const CHUNK: u64 = 4 << 20;
const FILL_REQUEST: u32 = 1 << 20;
/// Opening a volume is a round trip to the monitors, so many are opened at once.
const OPENERS: usize = 32;
/// How long to wait for answers once arrivals have stopped, and for any answer to a sweep.
const PATIENCE: Duration = Duration::from_secs(60);
/// The most samples kept for a [`Control::recent`] that does not come.
const RECENT_LIMIT: usize = 4 << 20;

/// Why a load cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A socket or a thread cannot be had.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The cluster cannot be started or asked.
    #[error(transparent)]
    Cluster(#[from] crate::cluster::Error),
    /// This volume cannot be opened.
    #[error("cannot open {0}: {1}")]
    Open(String, nbd::Error),
    /// This volume has no room for the load's requests.
    #[error("{0} is too small")]
    TooSmall(String),
    /// A write failed while this volume was being filled.
    #[error("cannot fill {0}")]
    Fill(String),
}

/// How a load is spread over connections and threads.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// For each volume. Each works on its own part, and perhaps on its own thread.
    pub connections: usize,
    /// How many threads share the connections.
    pub threads: usize,
    /// How much of each volume to use, at most.
    pub span: u64,
}

impl Default for Layout {
    fn default() -> Self {
        Self { connections: 1, threads: 2, span: 64 << 30 }
    }
}

/// Open volumes. What is known of their contents carries over from one run to the next.
pub struct Fleet {
    names: Vec<String>,
    streams: Vec<Stream>,
    layout: Layout,
    patience: Duration,
}

/// A run in progress.
pub struct Control<'a> {
    workload: &'a Workload,
    /// The run ends by itself, once every volume has been covered.
    sweeps_once: bool,
    patience: Duration,
    start: Instant,
    end_nanos: AtomicU64,
    working: AtomicUsize,
    recent: Mutex<Vec<Sample>>,
}

impl Fleet {
    /// Connects to every volume.
    pub fn open(uris: &[String], layout: Layout) -> Result<Self, Error> {
        crate::allow_many_files();
        let (parts, run) = (layout.connections, ledger::Run::begin());
        let open = |number: &usize| {
            let (volume, part) = (number / parts, (number % parts) as u64);
            Stream::open(&uris[volume], volume, (part, parts as u64), layout.span, run)
        };
        let numbers: Vec<_> = (0..uris.len() * parts).collect();
        let opened = crate::in_parallel(&numbers, OPENERS, open);
        let names = uris.iter().map(|uri| nbd::export_name(uri).into()).collect();
        Ok(Self {
            names,
            streams: opened.into_iter().collect::<Result<_, _>>()?,
            layout,
            patience: PATIENCE,
        })
    }

    /// Sets how many threads later runs use.
    pub fn use_threads(&mut self, threads: usize) {
        self.layout.threads = threads;
    }

    /// Gives later runs so much more time for their last answers, as a deliberate overload needs.
    pub fn allow_backlog(&mut self, time: Duration) {
        self.patience = PATIENCE + time;
    }

    /// How many bytes of the volumes the load uses.
    pub fn bytes(&self) -> u64 {
        self.streams.iter().map(|stream| stream.range.end - stream.range.start).sum()
    }

    /// From now on, requests to this chunk are sent and checked as usual but timed as
    /// [`Kind::Apart`].
    pub fn set_apart(&mut self, volume: usize, chunk: u64) {
        for stream in self.streams.iter_mut().filter(|stream| stream.volume == volume) {
            stream.books.apart.insert(chunk);
        }
    }

    /// Says that every volume is a clone of the one that `image` has, and must read as that does.
    pub fn inherit(&mut self, image: &Self) {
        for (stream, original) in self.streams.iter_mut().zip(image.streams.iter().cycle()) {
            stream.books.ledger = original.books.ledger.clone();
        }
    }

    /// Writes every byte once. `progress` is told how many bytes are done, roughly.
    pub fn fill(&mut self, progress: impl FnMut(u64)) -> Result<(), Error> {
        let complaints = self.sweep(1.0, progress)?.complaints();
        complaints.into_iter().next().map_or(Ok(()), |first| Err(Error::Fill(first)))
    }

    /// Reads and checks every byte once.
    pub fn read_back(&mut self, progress: impl FnMut(u64)) -> Result<Record, Error> {
        self.sweep(0.0, progress)
    }

    fn sweep(&mut self, write_share: f64, mut progress: impl FnMut(u64)) -> Result<Record, Error> {
        // About 64 MiB in flight, or as near as one request on each connection allows.
        let pace = Pace::Depth((64 / self.streams.len().max(1)).clamp(1, 8));
        let request =
            (FILL_REQUEST / self.streams.len().div_ceil(64).max(1).exact::<u32>()).max(1 << 16);
        let sizes = vec![(1 << request.ilog2(), 1)];
        let workload =
            Workload { pace, write_share, sizes, sequential: true, ..Default::default() };
        let watch = |control: &Control| {
            let mut done = 0;
            while control.working.load(Relaxed) > 0 {
                thread::sleep(Duration::from_millis(50));
                done += control.recent().count as u64;
                progress(done << request.ilog2());
            }
        };
        Ok(self.drive(&workload, true, watch)?.0)
    }

    /// Keeps up the load for as long as `conduct` runs, and then waits for the last answers.
    pub fn run<T>(
        &mut self,
        workload: &Workload,
        conduct: impl FnOnce(&Control) -> T,
    ) -> Result<(Record, T), Error> {
        self.drive(workload, false, conduct)
    }

    fn drive<T>(
        &mut self,
        workload: &Workload,
        sweeps_once: bool,
        conduct: impl FnOnce(&Control) -> T,
    ) -> Result<(Record, T), Error> {
        let shares = workload.shares(self.names.len());
        let crews = deal(&mut self.streams, workload, &shares, self.layout);
        let control = &Control {
            workload,
            sweeps_once,
            patience: self.patience,
            start: Instant::now(),
            end_nanos: AtomicU64::new(u64::MAX),
            working: AtomicUsize::new(crews.len()),
            recent: Mutex::default(),
        };
        let outcome = thread::scope(|scope| {
            let work = |jobs| {
                let result = Worker::run(control, jobs);
                control.working.fetch_sub(1, Relaxed);
                result
            };
            let ending = Ending(control);
            let workers: Vec<_> =
                crews.into_iter().map(|it| scope.spawn(move || work(it))).collect();
            let outcome = conduct(control);
            drop(ending);
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))?;
            Ok::<_, Error>(outcome)
        })?;
        let duration = control.end();
        let mut volumes: Vec<_> =
            self.names.iter().map(|it| (it.clone(), Trace::default())).collect();
        for stream in &mut self.streams {
            volumes[stream.volume].1.absorb(std::mem::take(&mut stream.books.trace));
        }
        Ok((Record { duration, volumes }, outcome))
    }
}

/// Gives each stream, busiest first, to the thread that has the least to do.
fn deal<'a>(
    streams: &'a mut [Stream],
    workload: &'a Workload,
    shares: &[f64],
    layout: Layout,
) -> Vec<Vec<Job<'a>>> {
    let mut crews: Vec<(f64, Vec<Job>)> = Vec::new();
    crews.resize_with(layout.threads.min(streams.len()), Default::default);
    for (stream, number) in streams.iter_mut().zip(0..) {
        let share = shares[stream.volume] / layout.connections as f64;
        let source = Source::new(workload, stream.range.clone(), share, number);
        let idlest = crews.iter_mut().min_by(|a, b| a.0.total_cmp(&b.0)).expect("a thread");
        idlest.0 += share;
        idlest.1.push(Job { stream, source, watches_output: false });
    }
    crews.into_iter().map(|(_, jobs)| jobs).collect()
}

/// Ends arrivals, even if the conductor panics.
struct Ending<'a>(&'a Control<'a>);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.stop();
    }
}

impl Control<'_> {
    /// How long the run has gone on.
    pub fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    /// Sleeps until the run has gone on for so long.
    pub fn sleep_until(&self, time: Duration) {
        thread::sleep(time.saturating_sub(self.elapsed()));
    }

    /// Ends arrivals now, rather than when the conductor returns.
    pub fn stop(&self) {
        self.end_nanos.fetch_min(self.elapsed().as_nanos().clamped::<u64>(), Relaxed);
    }

    /// Over the requests answered since the last call.
    pub fn recent(&self) -> Figures {
        let samples = std::mem::take(&mut *self.recent.lock().expect("not poisoned"));
        Figures::of(samples.into_iter())
    }

    fn end(&self) -> Duration {
        Duration::from_nanos(self.end_nanos.load(Relaxed))
    }

    fn publish(&self, samples: &mut Vec<Sample>) {
        let mut recent = self.recent.lock().expect("not poisoned");
        if recent.len() < RECENT_LIMIT {
            recent.append(samples);
        }
        samples.clear();
    }
}
