//! The thread that keeps the volumes' [histories](history), so that no lane ever waits for them.
//!
//! It leaves them in shared memory every minute and before a reload or a stop, for the next process.

mod history;

use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, thread};

use ballast_cast::Cast;
use ballast_gateway::LatencyNote;
use ballast_runtime::trust::Identity;
use ballast_runtime::{Keepsake, Sender};

use self::history::Histories;
use super::lane::Order;

const SAVE_EVERY: Duration = Duration::from_secs(60);
const MAX_WAITING: usize = 256;
/// Its number changes with what [`Histories`] holds. A file with another number is ignored.
const FILE: &str = "latencies-1";

enum Job {
    /// With the lane that it is from.
    Note(LatencyNote, Sender<Order>),
    /// This is dropped once it is done.
    Save(SyncSender<()>),
}

#[derive(Clone)]
pub struct Historian(SyncSender<Job>);

impl Historian {
    /// `config` is the path of the gateway's file.
    pub fn start(gateway: &Identity, config: &Path) -> io::Result<Self> {
        let file = Keepsake::open(gateway, config, FILE).inspect_err(complain).ok();
        let (sender, jobs) = mpsc::sync_channel(MAX_WAITING);
        thread::Builder::new().name("historian".into()).spawn(move || run(&jobs, file.as_ref()))?;
        Ok(Self(sender))
    }

    /// Takes a note from `lane`, or drops it rather than wait.
    pub fn note(&self, note: LatencyNote, lane: Sender<Order>) {
        _ = self.0.try_send(Job::Note(note, lane));
    }

    /// Returns once the next process would find all that has been noted.
    pub fn save(&self) {
        let (done, wait) = mpsc::sync_channel(0);
        _ = self.0.send(Job::Save(done));
        _ = wait.recv();
    }
}

fn complain(error: &io::Error) {
    tracing::warn!(%error, "cannot keep the volumes' latencies for the next process");
}

fn unix_seconds() -> u32 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().clamped()
}

fn run(jobs: &Receiver<Job>, file: Option<&Keepsake>) {
    let left = file.and_then(|file| postcard::from_bytes(&file.read()?).ok());
    let (mut histories, mut saved): (Histories, _) = (left.unwrap_or_default(), Instant::now());
    for job in jobs {
        if matches!(job, Job::Save(_)) || saved.elapsed() >= SAVE_EVERY {
            saved = Instant::now();
            histories.trim(unix_seconds());
            let bytes = postcard::to_stdvec(&histories).expect("histories serialize");
            _ = file.map(|file| file.write(&bytes).inspect_err(complain));
        }
        match job {
            Job::Note(LatencyNote::Second(spells), _) => {
                let began = unix_seconds().saturating_sub(1);
                spells.iter().for_each(|(volume, spell)| histories.add(began, *volume, spell));
            }
            Job::Note(LatencyNote::Question { token, volume }, lane) => {
                let samples = histories.of(volume);
                _ = lane.send(Box::new(move |lane, _| lane.gateway.tell_latencies(token, samples)));
            }
            Job::Save(done) => drop(done),
        }
    }
}
