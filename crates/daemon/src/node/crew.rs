//! Several nodes of one host on one thread, which so sleeps and wakes less often for each request.
//!
//! They share nothing else. Each has its own credential, address, disk and log. Nothing that can block is
//! done on this thread, so a disk that is slow to open, hangs or fails stops only its own node. A node
//! on its own is a crew of one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{mem, thread};

use anyhow::ensure;
use ballast_map::Time;
use ballast_runtime::{Crew, Mailbox, Sender, StopSignal, now};
use ballast_wire::Tempo;

use super::apart::Apart;
use super::lodge::{self, Lodger};
use super::voice::Voice;
use super::{NodeDaemon, Opened, Opening};
use crate::config::NodeConfig;

/// How often each node is told how much processor time it has used.
const CPU_READING: Duration = Duration::from_millis(5);
/// After so long in others' turns, a node's timers must not blame a peer whose answer has come meanwhile.
const STALE: Duration = Duration::from_millis(1);

/// A node that is to be run.
pub struct Recruit {
    pub config: NodeConfig,
    /// The file that `config` was read from.
    pub path: PathBuf,
    pub voice: Voice,
}

struct Hand {
    daemon: NodeDaemon,
    voice: Voice,
    lodger: Option<Lodger>,
    journal_bytes: usize,
    /// When its next turn is due.
    due: Time,
    tempo: Tempo,
    /// How long its turns have taken since the last reading.
    turns: Duration,
    /// Its part of the thread's processor time, in all.
    worked: Duration,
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
}

struct Foreman {
    crew: Crew,
    /// By their places. A call that was meant for one which has ended does its successor no harm.
    hands: Vec<Option<Hand>>,
    opening: usize,
    apart: BTreeMap<usize, Apart>,
    news: (Sender<News>, Mailbox<News>),
    /// Until a node serves, it has nothing to hand over, and the signal may end the process.
    stop: Option<StopSignal>,
    is_stopping: bool,
    /// It waits for lodgers, even while it has none.
    is_lodge: bool,
    /// When the thread's processor time is next read, and what it was last.
    reading: (Time, Duration),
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
        foreman.seat(voice.clone(), opened)?;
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
        let crew = Crew::new()?;
        let (hands, opening, apart, stop, is_stopping, is_lodge, reading, failure) =
            Default::default();
        let news = crew.mailbox();
        Ok(Self {
            crew,
            hands,
            opening,
            apart,
            news,
            stop,
            is_stopping,
            is_lodge,
            reading,
            failure,
        })
    }

    fn run(mut self) -> anyhow::Result<()> {
        while self.is_needed() {
            self.work()?;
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
        let stop = self.stop.take().map_or_else(|| StopSignal::install(self.crew.waker()), Ok)?;
        Ok(self.stop.insert(stop).clone())
    }

    fn seat(&mut self, voice: Voice, mut opened: Opened) -> anyhow::Result<&mut Hand> {
        if self.hands.is_empty() {
            ballast_runtime::tune_heap()?;
        }
        // Nearly all the blocks that a node holds are in its journal too.
        let journal_bytes = usize::try_from(opened.sizes.journal_bytes)?;
        let others: usize = self.hands.iter().flatten().map(|it| it.journal_bytes).sum();
        ballast_wire::buffer::set_pool_limit(others + journal_bytes);
        let place = self.hands.iter().position(Option::is_none).unwrap_or(self.hands.len());
        self.hands.resize_with(self.hands.len().max(place + 1), || None);
        opened.reactor.join(&self.crew, place)?;
        let daemon = voice.speak(|| NodeDaemon::new(opened))?;
        self.catch_stop()?;
        let ((lodger, due, turns, worked), tempo) = (Default::default(), Tempo::Prompt);
        let hand = Hand { daemon, voice, lodger, journal_bytes, due, tempo, turns, worked };
        Ok(self.hands[place].insert(hand))
    }

    fn is_needed(&self) -> bool {
        let is_awaiting = (self.opening > 0 || self.is_lodge) && !self.is_stopping;
        is_awaiting || !self.apart.is_empty() || self.hands.iter().any(Option::is_some)
    }

    /// Sleeps once, and gives a turn to each node that needs one.
    fn work(&mut self) -> anyhow::Result<()> {
        let hands = || self.hands.iter().flatten();
        let deadline = hands().map(|it| it.due).min().unwrap_or(Time::NEVER);
        let tempo = hands().map(|it| it.tempo).reduce(Crew::join_tempos).unwrap_or(Tempo::Prompt);
        let mut woke = self.wait(deadline, tempo)?;
        let mut began = woke;
        for place in 0..self.hands.len() {
            if began - woke > STALE {
                woke = self.wait(Time(0), Tempo::Prompt)?;
                began = woke;
            }
            let Some(hand) = self.hands[place].as_mut().filter(|it| it.due <= woke) else {
                continue;
            };
            let ending = hand.voice.speak(|| hand.daemon.turn(began));
            (hand.due, hand.tempo) = hand.daemon.due();
            let ended = now();
            hand.turns += ended - mem::replace(&mut began, ended);
            if let Some(outcome) = ending.map(|is_over| is_over.then_some(())).transpose() {
                self.dismiss(place, outcome);
            }
        }
        if began >= self.reading.0 {
            self.share_out_time(began);
        }
        while let Some(news) = self.news.1.take() {
            self.handle_news(news);
        }
        if !self.is_stopping && self.stop.as_ref().is_some_and(StopSignal::is_raised) {
            self.is_stopping = true;
            self.apart.values().for_each(Apart::stop);
            self.hand_over();
        }
        Ok(())
    }

    /// Has each node that is to stop begin to.
    fn hand_over(&mut self) {
        for hand in self.hands.iter_mut().flatten() {
            if self.is_stopping || hand.lodger.as_ref().is_some_and(|it| it.farewell.is_said()) {
                hand.voice.speak(|| hand.daemon.hand_over(now()));
                hand.due = Time(0);
            }
        }
    }

    fn wait(&mut self, deadline: Time, tempo: Tempo) -> std::io::Result<Time> {
        self.crew.wait(deadline, tempo, |place, call| {
            if let Some(hand) = &mut self.hands[place] {
                hand.daemon.reactor.handle_call(&call);
                hand.due = Time(0);
            }
        })
    }

    /// A busy node is excused its delays, so each is charged only for its own turns. To read the thread's
    /// clock in each would take a system call.
    fn share_out_time(&mut self, now: Time) {
        let worked = self.crew.working_time();
        let (_, before) = mem::replace(&mut self.reading, (now + CPU_READING, worked));
        let all: Duration = self.hands.iter().flatten().map(|it| it.turns).sum();
        for hand in self.hands.iter_mut().flatten().filter(|it| !it.turns.is_zero()) {
            let share = mem::take(&mut hand.turns).div_duration_f64(all);
            hand.worked += worked.saturating_sub(before).mul_f64(share);
            hand.daemon.node.handle_cpu_time(hand.worked);
        }
    }

    fn handle_news(&mut self, news: News) {
        match news {
            News::Opened(voice, opened) => {
                self.opening -= 1;
                let outcome = match opened {
                    Ok(Some(opened)) if !self.is_stopping => {
                        self.seat(voice.clone(), *opened).map(drop)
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
            News::Lodger(voice, opened, lodger) => {
                match self.seat(voice, *opened) {
                    Ok(hand) => hand.lodger = Some(lodger),
                    Err(error) => _ = lodger.back.send((None, Err(error))),
                }
                self.hand_over();
            }
            News::Farewell => self.hand_over(),
        }
    }

    fn dismiss(&mut self, place: usize, outcome: anyhow::Result<()>) {
        let Hand { daemon, voice, lodger, .. } =
            self.hands[place].take().expect("it has just had a turn");
        if let Some(lodger) = lodger {
            if !self.is_stopping || lodger.farewell.is_said() {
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
