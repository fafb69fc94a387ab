//! Several nodes of one host in one process, whose [thread](super::shift) so sleeps and wakes less often for each request.
//!
//! They share nothing else. Each has its own credential, address, disk and log. Nothing that can block is
//! done on that thread, so a disk that is slow to open, hangs or fails stops only its own node. A node
//! on its own is a crew of one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::{mem, thread};

use anyhow::ensure;
use ballast_runtime::{Mailbox, Sender, StopSignal};

use super::apart::Apart;
use super::lodge::{self, Lodger};
use super::shift::{Hand, Shift};
use super::voice::Voice;
use super::{NodeDaemon, Opened, Opening};
use crate::config::NodeConfig;

/// A node that is to be run.
pub struct Recruit {
    pub config: NodeConfig,
    /// The file that `config` was read from.
    pub path: PathBuf,
    pub voice: Voice,
}

pub enum News {
    /// There is nothing to run if the node has been removed.
    Opened(Voice, anyhow::Result<Option<Box<Opened>>>),
    /// The process of the node with this number has ended.
    ApartEnded(usize),
    /// A node that has a stand-in is ready to run.
    Lodger(Voice, Box<Opened>, Lodger),
    /// Some lodger is to stop.
    Farewell,
    Ended(Box<Hand>, anyhow::Result<()>),
}

/// Sees to the nodes' beginnings and ends, on the first thread.
struct Foreman {
    shift: Shift,
    opening: usize,
    running: usize,
    /// That of all that are running.
    journal_bytes: usize,
    apart: BTreeMap<usize, Apart>,
    news: (Sender<News>, Mailbox<News>),
    /// Until a node serves, it has nothing to hand over, and the signal may end the process.
    stop: Option<StopSignal>,
    /// It waits for lodgers, even while it has none.
    is_lodge: bool,
    failure: Option<anyhow::Error>,
}

/// Returns once every node has ended, with the last error of any.
pub fn run(mut recruits: Vec<Recruit>, force: bool) -> anyhow::Result<()> {
    let host = &recruits[0].config.host;
    ensure!(
        recruits.iter().all(|it| it.config.host == *host),
        "nodes that share a process fail together, so their files must name the same host"
    );
    let mut foreman = Foreman::new()?;
    if let [Recruit { config, path, voice }] = &mut recruits[..] {
        // With nobody to keep waiting, it is opened here, where its memory will be used again.
        let opening = Opening::new(config, mem::take(path), force);
        let Some(opened) = super::open(config, opening)? else { return Ok(()) };
        let hand = foreman.hire(voice.clone(), opened)?;
        foreman.shift.take(hand);
    } else {
        Voice::blame_crashes();
        recruits.into_iter().try_for_each(|it| foreman.enlist(it, force))?;
    }
    foreman.run()
}

/// Runs the crew that has the file at `path`, until it is told to stop.
pub fn run_lodge(path: &Path) -> anyhow::Result<()> {
    let mut foreman = Foreman { is_lodge: true, ..Foreman::new()? };
    Voice::blame_crashes();
    let stop = foreman.catch_stop()?;
    lodge::open(path, foreman.news.0.clone(), stop)?;
    foreman.run()
}

impl Foreman {
    fn new() -> anyhow::Result<Self> {
        let (shift, sender, mailbox) = Shift::first()?;
        let (opening, running, journal_bytes, apart, stop, is_lodge, failure) = Default::default();
        let news = (sender, mailbox);
        Ok(Self { shift, opening, running, journal_bytes, apart, news, stop, is_lodge, failure })
    }

    fn run(mut self) -> anyhow::Result<()> {
        while self.is_needed() {
            self.shift.work()?;
            while let Some(news) = self.news.1.take() {
                self.handle_news(news);
            }
            if !self.is_stopping() && self.stop.as_ref().is_some_and(StopSignal::is_raised) {
                self.apart.values().for_each(Apart::stop);
                self.shift.roster().stop();
            }
        }
        self.failure.map_or(Ok(()), Err)
    }

    fn enlist(&mut self, recruit: Recruit, force: bool) -> anyhow::Result<()> {
        let (Recruit { config, path, voice }, news) = (recruit, self.news.0.clone());
        if voice.has_crashed() {
            self.catch_stop()?;
            let number = self.apart.len();
            let apart =
                Apart::start(&path, voice, move || _ = news.send(News::ApartEnded(number)))?;
            self.apart.insert(number, apart);
            return Ok(());
        }
        self.opening += 1;
        thread::Builder::new().name("opening".into()).spawn(move || {
            let opened = voice.speak(|| super::open(&config, Opening::new(&config, path, force)));
            _ = news.send(News::Opened(voice, opened.map(|it| it.map(Box::new))));
        })?;
        Ok(())
    }

    fn catch_stop(&mut self) -> anyhow::Result<StopSignal> {
        let stop = self.stop.take().map_or_else(|| StopSignal::install(self.shift.waker()), Ok)?;
        Ok(self.stop.insert(stop).clone())
    }

    fn hire(&mut self, voice: Voice, opened: Opened) -> anyhow::Result<Box<Hand>> {
        static TUNE: Once = Once::new();
        let mut tuned = Ok(());
        TUNE.call_once(|| tuned = ballast_runtime::tune_heap());
        tuned?;
        let journal_bytes = usize::try_from(opened.sizes.journal_bytes)?;
        let daemon = voice.speak(|| NodeDaemon::new(opened))?;
        self.catch_stop()?;
        self.running += 1;
        self.journal_bytes += journal_bytes;
        // Nearly all the blocks that a node holds are in its journal too.
        ballast_wire::buffer::set_pool_limit(self.journal_bytes);
        Ok(Box::new(Hand::new(daemon, voice, journal_bytes)))
    }

    fn is_stopping(&self) -> bool {
        self.shift.roster().is_stopping()
    }

    fn is_needed(&self) -> bool {
        let is_awaiting = (self.opening > 0 || self.is_lodge) && !self.is_stopping();
        is_awaiting || !self.apart.is_empty() || self.running > 0
    }

    fn handle_news(&mut self, news: News) {
        match news {
            News::Opened(voice, opened) => {
                self.opening -= 1;
                let outcome = match opened {
                    Ok(Some(opened)) if !self.is_stopping() => {
                        self.hire(voice.clone(), *opened).map(|hand| self.shift.take(hand))
                    }
                    other => other.map(drop),
                };
                self.note_outcome(&voice, outcome);
            }
            News::ApartEnded(number) => {
                let (voice, outcome) = self.apart.remove(&number).expect("it ends once").collect();
                self.note_outcome(&voice, outcome);
            }
            // Even one that is no longer wanted, since only that puts its marker back.
            News::Lodger(voice, opened, lodger) => match self.hire(voice, *opened) {
                Ok(mut hand) => {
                    hand.lodger = Some(lodger);
                    self.shift.take(hand);
                }
                Err(error) => _ = lodger.back.send((None, Err(error))),
            },
            News::Farewell => self.shift.roster().hand_over(),
            News::Ended(hand, outcome) => self.dismiss(*hand, outcome),
        }
    }

    fn dismiss(&mut self, hand: Hand, outcome: anyhow::Result<()>) {
        let Hand { daemon, voice, lodger, journal_bytes, .. } = hand;
        self.running -= 1;
        self.journal_bytes -= journal_bytes;
        if let Some(lodger) = lodger {
            if !self.is_stopping() || lodger.farewell.is_said() {
                _ = lodger.back.send((Some(daemon), outcome));
            } else {
                // To close a disk may block, and the process is about to end.
                mem::forget(daemon);
            }
            return;
        }
        self.note_outcome(&voice, outcome);
        if self.is_needed() {
            // To close a disk may block.
            _ = thread::Builder::new().spawn(move || drop(daemon));
        }
    }

    fn note_outcome(&mut self, voice: &Voice, outcome: anyhow::Result<()>) {
        if let Err(error) = outcome {
            voice.complain(&error);
            self.failure = Some(error);
        }
    }
}
