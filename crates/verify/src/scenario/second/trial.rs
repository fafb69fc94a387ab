//! A cluster with the second client's tenants, and what a scenario may do to it.

use std::fs::File;
use std::io::Write;
use std::ops::Deref;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use ballast_cast::Cast;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde::Deserialize;

use super::client::{Counts, Order, SecondClient, Tenant};
use crate::check::Summary;
use crate::cluster::{Action, Cluster, Handle, Injector, Status};
pub use crate::scenario::trial::sleep;
use crate::scenario::trial::{keep_evidence, no_panic, require_agreement};
use crate::scenario::{Error, Failure, Needs, Result, Scenario, Setting, require};

pub const CHUNK: u64 = 4 << 20;
/// In seconds: for most things that a scenario waits for, and for the cluster to heal.
pub const USUAL_LIMIT: u64 = 180;
pub const HEALING_LIMIT: u64 = 300;

/// Its clones are for threads that cause faults side by side.
#[derive(Clone)]
pub struct Trial(Arc<Parts>);

pub struct Parts {
    pub client: SecondClient,
    pub cluster: Cluster,
    pub setting: Setting,
    /// Whether its disks take orders.
    pub has_fuse: bool,
    random: Mutex<SmallRng>,
    /// What was done and when, to be read beside the daemons' logs.
    diary: File,
    /// The reads and the writes that the scenario has checked by itself.
    checked: [AtomicUsize; 2],
}

impl Deref for Trial {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

/// One line of `ballast volume list`.
#[derive(Deserialize)]
pub struct Listed {
    pub name: String,
    pub size: u64,
}

/// Setting up and concluding.
impl Trial {
    pub fn start(scenario: &Scenario, setting: &Setting) -> Result<Self> {
        let fuse = setting.fuse.clone().filter(|_| scenario.prefers_fuse);
        let has_fuse = fuse.is_some();
        let plain = if scenario.needs == Needs::BuiltInInjector {
            Injector::BuiltIn
        } else {
            Injector::None
        };
        let cluster = scenario.start(setting, fuse.map_or(plain, Injector::Fuse))?;
        let diary = File::options().create(true).append(true).open(cluster.log_path("diary"))?;
        Ok(Self(Arc::new(Parts {
            client: SecondClient::start(&cluster)?,
            cluster,
            setting: setting.clone(),
            has_fuse,
            random: Mutex::new(SmallRng::seed_from_u64(setting.seed)),
            diary,
            checked: Default::default(),
        })))
    }

    /// The cluster must become healthy unaided, with copies that agree, and everything is read back.
    pub fn settle(&self) -> Result<Summary> {
        self.heals()?;
        require_agreement(&self.cluster)?;
        let counts = self.audit()?;
        let sum = |name| counts.iter().map(|it| it.get(name)).sum::<f64>().clamped::<usize>();
        let refused = Some((libc::ENOSPC.unsigned_abs(), sum("refused")));
        let [reads, writes] = self.checked.each_ref().map(|it| it.load(Ordering::Relaxed));
        Ok(Summary {
            reads: reads + sum("read"),
            writes: writes + sum("write") + sum("trim") + sum("zero"),
            longest_stall_ms: counts.iter().map(|it| it.get("longest ms")).fold(0.0, f64::max),
            errors: refused.into_iter().filter(|(_, times)| *times > 0).collect(),
            broken_connections: sum("broken"),
            ..Summary::default()
        })
    }

    /// A wrong answer is the graver finding, and a panic the likelier cause of any other.
    pub fn conclude<T>(&self, played: Result<T>) -> Result<T, Failure> {
        let verdict = self.client.check().and(no_panic(&self.cluster)).and(played);
        let evidence = || keep_evidence(&self.cluster, &[]);
        verdict.map_err(|error| Failure { error: Box::new(error), evidence: evidence() })
    }

    /// Counts answers that were checked by some other client than the tenants.
    pub fn count(&self, reads: usize, writes: usize) {
        for (total, more) in self.checked.iter().zip([reads, writes]) {
            total.fetch_add(more, Ordering::Relaxed);
        }
    }

    pub fn note(&self, what: impl AsRef<str>) {
        let now = SystemTime::now();
        let line = format!("{} {}\n", humantime::format_rfc3339_millis(now), what.as_ref());
        _ = (&self.diary).write_all(line.as_bytes());
    }
}

/// Chance.
impl Trial {
    pub fn random(&self) -> MutexGuard<'_, SmallRng> {
        self.random.lock().expect("a panic ends the scenario")
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices.choose(&mut *self.random()).expect("there is a choice").clone()
    }

    pub fn sample<T: Clone>(&self, choices: &[T], count: usize) -> Vec<T> {
        choices.to_vec().partial_shuffle(&mut *self.random(), count).0.to_vec()
    }

    pub fn chance(&self, share: f64) -> bool {
        self.random().random_bool(share)
    }

    pub fn between(&self, low: f64, high: f64) -> f64 {
        self.random().random_range(low..=high)
    }
}

/// Tenants.
impl Trial {
    /// Makes a volume, and sets its tenant to work.
    pub fn admit(&self, tenant: Tenant) -> Result {
        let (size, sharing) = (tenant.chunks * CHUNK, if tenant.shared { "--shared" } else { "" });
        self.run(format!("volume create {} --size {size} {sharing}", tenant.name))?;
        self.serve(tenant)
    }

    /// Sets a tenant to work on a volume that holds only zeroes.
    pub fn serve(&self, tenant: Tenant) -> Result {
        let places = if tenant.uses_vhost {
            vec![self.run(format!("vhost add {}", tenant.name))?.trim().into()]
        } else {
            tenant.gateways.iter().map(|it| self.cluster.uri(*it, &tenant.name)).collect()
        };
        self.client.add(&tenant, &places)
    }

    /// One tenant, on the first gateway.
    pub fn admit_bystander(&self) -> Result {
        self.admit(Tenant::new("bystander", 16, &[0]).at_rate(500))
    }

    pub fn admit_usual(&self) -> Result {
        self.admit_three(48)
    }

    /// A tenant with two connections, one on two gateways, and one over vhost-user-blk.
    pub fn admit_three(&self, chunks: u64) -> Result {
        self.admit(Tenant::new("two-links", chunks, &[1, 1]))?;
        self.admit(Tenant::new("shared", chunks / 2, &[0, 1]).shared())?;
        self.admit(Tenant::new("vhost", chunks, &[0]).over_vhost())?;
        sleep(2.0);
        Ok(())
    }

    /// Has everything read back, so it ends only if every group is serving.
    pub fn audit(&self) -> Result<Vec<Counts>> {
        self.client.tell_all(Order::Audit)
    }

    pub fn hold(&self) -> Result {
        self.client.tell_all(Order::Hold).map(drop)
    }

    pub fn go(&self) -> Result {
        self.client.tell_all(Order::Go).map(drop)
    }

    /// Starts fio, for a load that only has to be answered. Its words go to the log `fio`.
    pub fn fio(&self, arguments: &str) -> Result<Handle> {
        let mut command = Command::new("fio");
        command.args(["--ioengine=nbd", "--thread"]).args(arguments.split_whitespace());
        Ok(self.cluster.launch("fio", &mut command)?)
    }
}

/// Commands.
impl Trial {
    pub fn run(&self, line: impl AsRef<str>) -> Result<String> {
        Ok(self.cluster.run(line.as_ref())?)
    }

    /// Runs a command that may rightly fail, and says whether it succeeded.
    pub fn attempt(&self, line: impl AsRef<str>) -> bool {
        self.run(line).is_ok()
    }

    /// Runs a command again and again until it succeeds.
    pub fn insist(&self, line: impl AsRef<str>) -> Result {
        wait_for(line.as_ref(), USUAL_LIMIT, || Ok(self.attempt(&line).then_some(())))
    }

    /// The volumes, unless the monitors give no answer.
    pub fn volumes(&self) -> Option<Vec<Listed>> {
        self.cluster.json("volume list").ok()
    }

    pub fn wait_until(
        &self,
        what: &str,
        seconds: u64,
        ready: impl FnMut(&Status) -> bool,
    ) -> Result<Status> {
        Ok(self.cluster.wait_until(what, Duration::from_secs(seconds), ready)?)
    }

    pub fn wait_healthy(&self) -> Result<Status> {
        self.tend(USUAL_LIMIT)
    }

    fn tend(&self, seconds: u64) -> Result<Status> {
        let limit = Duration::from_secs(seconds);
        Ok(self.cluster.tend_until("a healthy cluster", limit, Status::is_healthy)?)
    }

    /// Has everything read back, both before the cluster is whole again and after.
    pub fn heals(&self) -> Result<Status> {
        self.audit()?;
        let status = self.tend(HEALING_LIMIT)?;
        self.audit()?;
        Ok(status)
    }
}

/// Processes and their disks.
impl Trial {
    pub fn everyone(&self) -> Vec<String> {
        self.cluster.everyone()
    }

    pub fn nodes(&self) -> Vec<String> {
        self.cluster.names("node")
    }

    pub fn monitors(&self) -> Vec<String> {
        self.cluster.names("monitor")
    }

    pub fn gateways(&self) -> Vec<String> {
        self.cluster.names("gateway")
    }

    pub fn is_alive(&self, name: &str) -> bool {
        self.cluster.is_alive(name).unwrap_or(false)
    }

    /// Takes an action in the words of `ballast bench --at`.
    pub fn perform(&self, words: impl AsRef<str>) -> Result {
        self.note(&words);
        let action: Action = words.as_ref().parse().expect("a scenario's words are well formed");
        Ok(action.perform(Some(&self.cluster))?)
    }

    pub fn signal(&self, names: &[impl AsRef<str>], signal: Signal) -> Result {
        names.iter().map(AsRef::as_ref).try_for_each(|name| {
            self.note(format!("signal {} to {name}", signal.as_raw()));
            Ok(self.cluster.signal(name, signal)?)
        })
    }

    /// Signals them all, and then waits for their ends. Other threads may wake them meanwhile.
    pub fn end(&self, names: &[impl AsRef<str>], signal: Signal) -> Result {
        self.signal(names, signal)?;
        let is_over = || !names.iter().any(|name| self.is_alive(name.as_ref()));
        wait_for("the end of a process", 30, || Ok(is_over().then_some(())))
    }

    pub fn kill(&self, names: &[impl AsRef<str>]) -> Result {
        self.end(names, Signal::KILL)
    }

    /// Kills them, and takes away their markers as a reboot does.
    pub fn power_off(&self, names: &[impl AsRef<str>]) -> Result {
        self.kill(names)?;
        names.iter().try_for_each(|name| Ok(self.cluster.power_off(name.as_ref())?))
    }

    pub fn restart(&self, names: &[impl AsRef<str>]) -> Result {
        names.iter().try_for_each(|name| self.perform(format!("restart {}", name.as_ref())))
    }

    pub fn restart_the_dead(&self) -> Result {
        self.restart(&Vec::from_iter(self.everyone().into_iter().filter(|it| !self.is_alive(it))))
    }

    pub fn wipe(&self, names: &[impl AsRef<str>]) -> Result {
        names.iter().map(AsRef::as_ref).try_for_each(|name| {
            self.note(format!("wipe {name}"));
            Ok(self.cluster.wipe(name)?)
        })
    }

    /// Gives an order to every node's disk, if disks take orders here.
    pub fn every_disk(&self, order: &str) -> Result {
        if self.has_fuse {
            self.perform(format!("disk {} {order}", self.nodes().join(",")))
        } else {
            Ok(())
        }
    }

    /// Runs `work` on a thread of its own, which is to return soon after its flag is raised.
    pub fn in_background(
        &self,
        work: impl FnOnce(&Self, &AtomicBool) -> Result + Send + 'static,
    ) -> Background {
        let (trial, is_over) = (self.clone(), Arc::new(AtomicBool::new(false)));
        let flag = is_over.clone();
        Background { is_over, thread: Some(thread::spawn(move || work(&trial, &flag))) }
    }
}

/// A thread that causes faults or gives orders. It ends when this is dropped.
pub struct Background {
    is_over: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result>>,
}

impl Background {
    /// Asks it to end, and does not wait.
    pub fn warn(&self) {
        self.is_over.store(true, Ordering::Relaxed);
    }

    /// Ends it, and passes on what it found wrong.
    pub fn finish(mut self) -> Result {
        self.join()
    }

    fn join(&mut self) -> Result {
        self.warn();
        let Some(thread) = self.thread.take() else { return Ok(()) };
        thread
            .join()
            .unwrap_or_else(|_| Err(Error::Broken("a thread of the scenario panicked".into())))
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        _ = self.join();
    }
}

pub fn is_raised(flag: &AtomicBool) -> bool {
    flag.load(Ordering::Relaxed)
}

/// A test that becomes true so many seconds from now.
pub fn after(seconds: u64) -> impl Fn() -> bool + Copy {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    move || Instant::now() > deadline
}

/// Tries until there is an answer, for at most so many seconds.
pub fn wait_for<T>(
    what: &str,
    seconds: u64,
    mut attempt: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let is_late = after(seconds);
    loop {
        if let Some(answer) = attempt()? {
            return Ok(answer);
        }
        require(!is_late(), format!("gave up waiting for {what}"))?;
        sleep(0.1);
    }
}

/// All of `names` but these.
pub fn without(names: &[String], these: &[impl AsRef<str>]) -> Vec<String> {
    names.iter().filter(|name| !these.iter().any(|it| it.as_ref() == *name)).cloned().collect()
}
