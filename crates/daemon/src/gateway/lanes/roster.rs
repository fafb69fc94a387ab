//! Which lanes are running. The first always is, and the others begin and end in order, as they are needed.
//!
//! One that is not running has no thread, no link and no life, and so costs the cluster nothing.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{process, thread};

use ballast_cast::Cast;
use ballast_gateway::Gateway;
use ballast_map::Time;
use ballast_runtime::trust::Keyring;
use ballast_runtime::{ProofFile, ProofFiles, Reactor, ReactorConfig, Sender};
use tokio::sync::{Notify, oneshot};

use super::super::access::origin;
use super::super::access::probe::Route;
use super::super::access::register::{self, Register};
use super::super::lane::writer::Writer;
use super::super::lane::{Lane, Order, Witnesses};
use super::super::latencies::Historian;
use super::super::memory::accounts::Pool;
use crate::config::GatewayConfig;
use crate::metrics::gateway::LaneSnapshot;

/// With fewer processors than this for each lane, a full lane's helpers would only take them from others.
const PROCESSORS_FOR_HELP: usize = 6;

pub struct Roster {
    kit: Kit,
    pub first: LaneHandle,
    running: Mutex<Running>,
    /// How many lanes boot in the place of an earlier process's. Zero until that is known.
    successors: AtomicUsize,
    /// Held while a lane begins or ends.
    changing: tokio::sync::Mutex<()>,
}

struct Running {
    lanes: Vec<LaneHandle>,
    /// The counts of those that have ended.
    ended: LaneSnapshot,
}

/// What every lane is made of.
pub struct Kit {
    pub config: GatewayConfig,
    pub keyring: Keyring,
    /// How many lanes there may be.
    pub most: u8,
    pub route: Route,
    pub historian: Historian,
    pub register: register::Files,
    pub pool: Pool,
    pub proofs: Option<ProofFiles>,
    /// Rung by a lane that is busy.
    pub bell: Arc<Notify>,
}

#[derive(Clone)]
pub struct LaneHandle(Sender<Order>);

impl Roster {
    /// Starts the first lane. `path` is that of the gateway's file.
    pub fn start(mut kit: Kit, path: &Path) -> anyhow::Result<Self> {
        let files = ProofFiles::open(&kit.keyring.identity(), path).inspect_err(|error| {
            tracing::warn!(%error, "cannot keep the proofs of writes for the next process");
        });
        kit.proofs = files.ok();
        let (file, proofs) = kit.proofs.as_ref().map(ProofFiles::first).unzip();
        let gateway = Gateway::new(ballast_gateway::Config {
            name: kit.keyring.identity().name.clone(),
            monitors: kit.config.monitors.clone(),
            machine_boot: *origin::BOOT,
            address: kit.config.address.or_else(|| {
                kit.config.monitors.values().find_map(|it| crate::source_towards(*it).ok())
            }),
            nonce: rand::random(),
            proofs: proofs.unwrap_or_default(),
            lanes: 1,
        });
        let first = kit.spawn(0, kit.connect(0)?, gateway, file)?;
        let running = Running { lanes: vec![first.clone()], ended: LaneSnapshot::default() };
        let (successors, changing) = Default::default();
        Ok(Self { kit, first, running: running.into(), successors, changing })
    }

    /// In the order of their numbers.
    pub fn all(&self) -> Vec<LaneHandle> {
        self.running().lanes.clone()
    }

    pub fn can_grow(&self) -> bool {
        self.running().lanes.len() < self.kit.most.into()
    }

    /// Returns once some lane has been busy.
    pub async fn await_busy(&self) {
        self.kit.bell.notified().await;
    }

    /// Each running lane's counts, and then those of all that have ended.
    pub async fn snapshots(&self) -> Vec<LaneSnapshot> {
        let _changing = self.changing.lock().await;
        let mut all = ask_each(&self.all(), |lane, _| lane.snapshot()).await;
        all.push(self.running().ended.clone());
        all
    }

    /// Returns once the lanes of any earlier process have been ended, so that its volumes can be had at once.
    pub async fn booted(&self) {
        if self.successors.load(Ordering::Relaxed) == 0 {
            let Ok(count) = self.first.until(Gateway::lanes_on_record).await else { return };
            let count = count.min(self.kit.most.into());
            // If one cannot be started, its predecessor's lease is waited out.
            while self.all().len() < count && self.grow_to(count).await.is_some() {}
            self.successors.store(count, Ordering::Relaxed);
        }
        for lane in self.all().iter().take(self.successors.load(Ordering::Relaxed)) {
            _ = lane.until(|gateway, _| gateway.is_ready().then_some(())).await;
        }
    }

    /// Whether that has happened. The mover waits for it from the start.
    pub async fn has_booted(&self) -> bool {
        let mut lanes = self.all();
        lanes.truncate(self.successors.load(Ordering::Relaxed));
        !lanes.is_empty()
            && !ask_each(&lanes, |lane, _| lane.gateway.is_ready()).await.contains(&false)
    }

    /// Starts the next lane, if there may be one. It has yet to boot.
    pub async fn grow(&self) -> Option<LaneHandle> {
        self.grow_to(self.kit.most.into()).await
    }

    async fn grow_to(&self, most: usize) -> Option<LaneHandle> {
        let _changing = self.changing.lock().await;
        let number = Some(self.all().len()).filter(|it| *it < most)?.exact::<u8>();
        let complain = |error: &anyhow::Error| tracing::warn!("cannot start a lane: {error:#}");
        let links = self.kit.connect(number).inspect_err(complain).ok()?;
        let fork = self.first.ask(move |lane, _| lane.gateway.fork(number, rand::random()));
        let file = self.kit.proofs.as_ref().map(|files| files.further(number));
        let lane = self.kit.spawn(number, links, fork.await.ok()??, file);
        let Ok(lane) = lane.inspect_err(complain) else {
            self.first.tell(move |lane, _| lane.gateway.call_off_fork(number));
            return None;
        };
        tracing::info!(lane = number, "a lane begins");
        self.running().lanes.push(lane.clone());
        Some(lane)
    }

    /// Ends the last lane, if it has long had nothing to do. Nothing may be opened meanwhile.
    pub async fn shrink(&self) {
        let changing = self.changing.lock().await;
        let [earlier @ .., last] = &self.all()[..] else { return };
        let number = earlier.len().exact::<u8>();
        assert!(number > 0, "the first lane never ends");
        // The first lane must be able to judge the last one's proofs.
        let Ok(epoch) = self.first.ask(|lane, _| lane.gateway.map().epoch).await else { return };
        let remains = last.ask(move |lane, now| lane.retire(now, epoch)).await;
        let Ok(Some((legacy, counts))) = remains else { return };
        self.first.tell(move |lane, _| lane.gateway.inherit(number, legacy));
        let mut running = self.running();
        running.lanes.pop();
        running.ended.add(&counts);
        self.successors.fetch_min(earlier.len(), Ordering::Relaxed);
        tracing::info!(lane = number, "an idle lane ends");
        drop((running, changing));
    }

    fn running(&self) -> MutexGuard<'_, Running> {
        self.running.lock().expect("nothing panics while it holds the roster")
    }
}

impl Kit {
    fn connect(&self, lane: u8) -> anyhow::Result<(Reactor, Writer)> {
        let (keyring, source) = (self.keyring.clone(), self.config.address);
        let mut reactor = Reactor::new(ReactorConfig { keyring, source, listen: None, lane })?;
        if self.config.never_poll {
            reactor.never_poll();
        }
        if self.config.never_segment {
            reactor.never_segment();
        }
        let writer = Writer::spawn(format!("writer-{lane}"), &reactor)?;
        Ok((reactor, writer))
    }

    fn spawn(
        &self,
        lane: u8,
        (reactor, writer): (Reactor, Writer),
        mut gateway: Gateway,
        proof_file: Option<ProofFile>,
    ) -> anyhow::Result<LaneHandle> {
        gateway.number_clients_as(lane, self.most);
        let (sender, orders) = reactor.mailbox();
        let witness = |directory| Witnesses { directory, lane: sender.clone() };
        let witnesses = self.config.vhost.clone().map(witness);
        let historian = Some((self.historian.clone(), sender.clone()));
        let (keyring, pool, route) = (self.keyring.clone(), self.pool.clone(), self.route);
        let (register, bell) = (Register::new(self.register.clone()), self.bell.clone());
        let may_get_help = super::super::cores() >= PROCESSORS_FOR_HELP * usize::from(self.most);
        thread::Builder::new().name(format!("lane-{lane}")).spawn(move || {
            let mut own = Lane::new(gateway, reactor, writer, pool, route);
            (own.witnesses, own.historian, own.register) = (witnesses, historian, register);
            if let Err(error) = own.run(&orders, &keyring, proof_file, may_get_help, &bell) {
                tracing::error!(lane, "cannot go on: {error}");
                crate::logging::finish();
                process::exit(1);
            }
        })?;
        Ok(LaneHandle(sender))
    }
}

impl LaneHandle {
    pub fn send(&self, order: Order) {
        // A lane that has stopped drops the order, and with it whatever would carry the answer.
        let _ = self.0.send(order);
    }
}

impl Recipient for LaneHandle {
    fn tell(&self, order: impl FnOnce(&mut Lane, Time) + Send + 'static) {
        self.send(Box::new(order));
    }
}

/// Leads to a lane's thread.
pub trait Recipient {
    fn tell(&self, order: impl FnOnce(&mut Lane, Time) + Send + 'static);

    fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Lane, Time) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        self.tell(move |lane, now| _ = reply.send(question(lane, now)));
        answer
    }

    /// Asks in each of the lane's turns until there is an answer. Waiting so wakes no thread, which matters
    /// when a thousand gateways each have sixty guests waiting for a start.
    fn until<T: Send + 'static>(
        &self,
        mut question: impl FnMut(&mut Gateway, Time) -> Option<T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        let mut reply = Some(reply);
        let is_over = move |gateway: &mut Gateway, now| {
            if let Some(found) = question(gateway, now) {
                reply.take().map(|it| it.send(found));
            }
            reply.as_ref().is_none_or(oneshot::Sender::is_closed)
        };
        self.tell(move |lane, _| lane.vigils.push(Box::new(is_over)));
        answer
    }
}

/// Runs `question` on each lane's thread, and gathers the answers in order.
pub async fn ask_each<T: Send + 'static>(
    lanes: &[LaneHandle],
    question: impl FnOnce(&mut Lane, Time) -> T + Clone + Send + 'static,
) -> Vec<T> {
    let asked: Vec<_> = lanes.iter().map(|lane| lane.ask(question.clone())).collect();
    let mut answers = Vec::new();
    for answer in asked {
        answers.extend(answer.await);
    }
    answers
}
