//! Which thread takes a lane's turns.
//!
//! At light load most of a request's cost is the waking of a cold thread. So calm lanes all share one,
//! which sleeps less often. A lane moves to its own at once when it is busy or wants to poll, and comes
//! back when it has been calm for a while. It moves whole, between two turns, so the cluster cannot tell.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, process, thread};

use ballast_map::Time;
use ballast_runtime::{Commons, Keyring, Mailbox, ProofFile, Sender, now};
use ballast_wire::{Budget, Machine, Price, Tempo};
use slab::Slab;

use super::relief::{Relief, Work};
use super::{Lane, Order};

/// The calm lanes may have this much of their thread in all, in equal parts.
const SHARED_PERCENT: u32 = 60;
/// How far ahead of its part a lane may run, which is how long it can keep the others waiting.
const BURST: Duration = Duration::from_millis(1);
const CALM_AFTER: Duration = Duration::from_millis(500);
/// With fewer processors than this for each lane, help would only take them from the others.
const PROCESSORS_FOR_HELP: usize = 6;

/// Starts the threads of one gateway's lanes.
pub struct Threads {
    count: u8,
    may_help: bool,
    /// A single lane has nobody to share with.
    shared: Option<Sender<Visit>>,
}

/// A lane, with all else that its turns need.
pub struct Outfit {
    pub lane: Lane,
    pub orders: Mailbox<Order>,
    pub keyring: Keyring,
    pub proof_file: Option<ProofFile>,
}

struct Runner {
    outfit: Outfit,
    lanes: u8,
    part: Budget,
    busy_at: Time,
}

/// A lane on the shared thread, and the way back to its own.
struct Visit(Box<Runner>, mpsc::Sender<Box<Runner>>);

impl Threads {
    pub fn new(count: u8, processors: usize) -> io::Result<Self> {
        let start = || {
            let commons = Commons::new(count.into())?;
            let (sender, visits) = commons.mailbox();
            spawn("lanes".into(), move || share(commons, &visits)).map(|()| sender)
        };
        let may_help = processors >= PROCESSORS_FOR_HELP * usize::from(count);
        Ok(Self { count, may_help, shared: (count > 1).then(start).transpose()? })
    }

    pub fn run(&self, number: u8, outfit: Outfit) -> io::Result<()> {
        let runner = Runner { outfit, lanes: self.count, part: Budget::default(), busy_at: now() };
        let (shared, may_help) = (self.shared.clone(), self.may_help);
        spawn(format!("lane-{number}"), move || own(Box::new(runner), shared.as_ref(), may_help))
    }
}

fn spawn(name: String, work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    let work = || {
        if let Err(error) = work() {
            tracing::error!("a lane cannot go on: {error}");
            process::exit(1);
        }
    };
    thread::Builder::new().name(name).spawn(work).map(drop)
}

/// The life of a lane's own thread.
fn own(mut runner: Box<Runner>, shared: Option<&Sender<Visit>>, may_help: bool) -> io::Result<()> {
    let ((home, returns), mut relief) = (mpsc::channel(), Relief::default());
    while !runner.outfit.lane.is_finished() {
        let now = runner.take_turn(runner.outfit.lane.deadline())?;
        let lane = &mut runner.outfit.lane;
        if may_help && let Some(is_needed) = relief.review(now, || lane.work()) {
            lane.reactor.use_courier(is_needed, &mut lane.gateway)?;
            (lane.stirred, lane.writer.is_lane_full) = (true, is_needed);
        }
        let is_calm = now - runner.busy_at >= CALM_AFTER && !lane.writer.is_lane_full;
        if let Some(shared) = shared.filter(|_| is_calm) {
            _ = shared.send(Visit(runner, home.clone()));
            runner = returns.recv().map_err(io::Error::other)?;
        }
    }
    Ok(())
}

/// The life of the shared thread.
fn share(mut commons: Commons, visits: &Mailbox<Visit>) -> io::Result<()> {
    let (mut lanes, mut due) = (Slab::new(), Vec::new());
    loop {
        due.extend(commons.wait()?);
        while let Some(visit) = visits.take() {
            commons.add(&visit.0.outfit.lane.reactor, lanes.vacant_key())?;
            due.push(lanes.insert(visit));
        }
        for number in due.drain(..) {
            if !lanes[number].0.work_calmly()? {
                let Visit(runner, home) = lanes.remove(number);
                commons.remove(&runner.outfit.lane.reactor)?;
                _ = home.send(runner);
            }
        }
    }
}

impl Runner {
    /// Returns the time at its end.
    fn take_turn(&mut self, deadline: Time) -> io::Result<Time> {
        let Outfit { lane, orders, keyring, proof_file } = &mut self.outfit;
        let woke = lane.take_turn(deadline, orders, keyring, proof_file.as_mut())?;
        let (now, scale) = (now(), |time| time * (100 * u32::from(self.lanes) / SHARED_PERCENT));
        let price = Price { cost: scale(now - woke), savings: scale(BURST) };
        let would_sleep = match lane.gateway.tempo() {
            Tempo::Prompt => true,
            Tempo::Poll { until } => until <= now,
            Tempo::Batch { .. } => false,
        };
        if !(self.part.take(now, price) && would_sleep) {
            self.busy_at = now;
        }
        Ok(now)
    }

    /// Takes turns until the lane is parked, or returns false if it must leave the shared thread.
    fn work_calmly(&mut self) -> io::Result<bool> {
        while self.take_turn(Time(0))? > self.busy_at && !self.outfit.lane.is_finished() {
            let lane = &mut self.outfit.lane;
            if lane.reactor.park(&lane.gateway, lane.deadline())? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Lane {
    fn work(&self) -> Work {
        let counters = self.gateway.counters();
        Work { time: self.reactor.working_time(), pieces: counters.reads + counters.writes }
    }
}
