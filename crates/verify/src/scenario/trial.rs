//! A cluster under the usual recorded load, and what a scenario may demand of it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use super::{Error, Failure, Result, Scenario, Setting, require};
use crate::check::{Footprint, History, Load, Subject, Summary};
use crate::cluster::{Cluster, Injector, Status};

/// For service to resume, and for the cluster to heal.
pub const SERVICE_LIMIT: Duration = Duration::from_secs(30);
pub const HEALING_LIMIT: Duration = Duration::from_secs(180);
/// Long enough to show that a wait for a missing member does not simply run out.
pub const LONG_ABSENCE: Duration = Duration::from_secs(50);
/// How long a group that must refuse writes is watched.
const OBSERVATION: Duration = Duration::from_secs(6);

/// The volumes, by index. The probe is one chunk, so that a scenario can aim at its group.
pub const PROBE: usize = 0;
/// On the first gateway, through two connections.
pub const BUSY: usize = 1;
/// On the last gateway, through one connection.
pub const LONE: usize = 2;
/// On both.
pub const SHARED: usize = 3;
/// The number of the client of [`LONE`].
pub const LONE_CLIENT: usize = 3;
pub const RATE: f64 = 700.0;

/// What clients may meet besides delay.
#[derive(Clone, Copy)]
pub struct Tolerance {
    /// Whether their connections may break.
    pub disconnects: bool,
    /// The one error number that they may be given.
    pub error: Option<u32>,
}

/// The usual volumes, with the usual clients at work on them.
pub struct Clients {
    /// The clients, and their record.
    pub load: Load,
    /// The volumes' names.
    pub volumes: Vec<String>,
}

impl Clients {
    /// Makes the volumes, and sets clients to work on them through these gateways.
    pub fn start(
        cluster: &Cluster,
        gateways: &[String],
        prefix: &str,
        bulky: bool,
        seed: u64,
    ) -> Result<Self> {
        let reach = if bulky { 1 << 20 } else { 64 << 10 };
        let subjects =
            [("probe", 1), ("busy", 48), ("lone", 32), ("shared", 32)].map(|(name, chunks)| {
                let footprint = Footprint { chunks, reach };
                Subject { name: format!("{prefix}{name}"), shared: name == "shared", footprint }
            });
        for Subject { name, shared, footprint } in &subjects {
            let (size, sharing) = (footprint.volume_size(), if *shared { "--shared" } else { "" });
            cluster.run(&format!("volume create {name} --size {size} {sharing}"))?;
        }
        let volumes = subjects.iter().map(|subject| subject.name.clone()).collect();
        let load = Load::new(subjects.into(), seed);
        let (first, last) = (&gateways[0], &gateways[gateways.len() - 1]);
        for (subject, gateway) in [(PROBE, first), (BUSY, first), (BUSY, first), (LONE, last)] {
            load.add_client(subject, gateway, RATE);
        }
        for gateway in gateways {
            load.add_client(SHARED, gateway, RATE);
        }
        Ok(Self { load, volumes })
    }

    /// Demands that every client be served again soon. `when` goes into the error.
    pub fn serves(&self, when: &str) -> Result {
        self.load.serves(SERVICE_LIMIT).map_err(|stuck| Error::Stuck(stuck, when.into()))
    }

    /// Has everything read back.
    pub fn audit(&self, when: &str) -> Result {
        self.load.audit(2 * SERVICE_LIMIT).map_err(|stuck| Error::Stuck(stuck, when.into()))
    }
}

impl Tolerance {
    /// Judges a record, and demands that the clients met nothing worse than this.
    pub fn judge(self, history: &History) -> Result<Summary> {
        let summary = history.judge()?;
        let errors = &summary.errors;
        let tolerated = errors.keys().all(|number| Some(*number) == self.error);
        require(tolerated, format!("clients got I/O errors (number: times): {errors:?}"))?;
        let broken = history.sessions.iter().find(|session| session.broke.is_some());
        require(self.disconnects || broken.is_none(), format!("a connection broke: {broken:?}"))?;
        Ok(summary)
    }
}

pub struct Trial {
    pub clients: Clients,
    pub cluster: Cluster,
    pub seed: u64,
}

impl Trial {
    pub fn start(scenario: &Scenario, setting: &Setting) -> Result<Self> {
        let injector = setting.fuse.clone().map_or(Injector::BuiltIn, Injector::Fuse);
        let cluster = scenario.start(setting, injector)?;
        let clients =
            Clients::start(&cluster, &cluster.gateways(), "", scenario.bulky, setting.seed)?;
        Ok(Self { clients, cluster, seed: setting.seed })
    }

    pub fn serves(&self, when: &str) -> Result {
        self.clients.serves(when)
    }

    pub fn audit(&self, when: &str) -> Result {
        self.clients.audit(when)
    }

    pub fn wait_until(&self, what: &str, ready: impl FnMut(&Status) -> bool) -> Result<Status> {
        Ok(self.cluster.wait_until(what, HEALING_LIMIT, ready)?)
    }

    /// Waits for the cluster to be whole again, and for all to be read back.
    pub fn heals(&self, when: &str) -> Result {
        self.serves(when)?;
        self.cluster.tend_until(
            &format!("a healthy cluster {when}"),
            HEALING_LIMIT,
            Status::is_healthy,
        )?;
        self.audit(when)
    }

    /// Waits until every group has three copies, and keeps it so until [`Self::allow_lagging`].
    ///
    /// The loss of two members is survived only from three, and on a busy machine any node may lag
    /// at any moment. So lagging is barred while such a fault is being prepared.
    pub fn hold_three_copies(&self) -> Result {
        self.run_soon("config set isolation off")?;
        self.wait_until("three copies of everything", Status::is_clean).map(drop)
    }

    pub fn allow_lagging(&self) -> Result {
        self.run_soon("config set isolation on")
    }

    /// Stops `nodes` at one instant, allows lagging again, and gives the monitors time to take the
    /// first of them for a laggard. They must not drop it in favour of the others.
    pub fn freeze(&self, nodes: &[String]) -> Result {
        self.each(nodes, Cluster::pause)?;
        self.allow_lagging()?;
        sleep(0.1);
        Ok(())
    }

    /// Kills `nodes`, which stop at an instant in which every group has three copies.
    pub fn strike_at_three_copies(&self, nodes: &[String]) -> Result {
        self.hold_three_copies()?;
        self.freeze(nodes)?;
        Ok(self.cluster.strike(nodes)?)
    }

    /// The members of the probe's group, primary first.
    pub fn probed(&self) -> Result<[String; 3]> {
        let acting = self.members_of("probe")?;
        acting.try_into().map_err(|it| Error::Broken(format!("the probe's group is {it:?}")))
    }

    /// The three members of the group at the start of `volume`, primary first. A node may lag at any
    /// moment, so this waits for them.
    pub fn members_of(&self, volume: &str) -> Result<Vec<String>> {
        let mut acting = Vec::new();
        self.wait_until(&format!("three members for {volume}"), |_| {
            acting = self.cluster.acting(volume, 0).unwrap_or_default();
            acting.len() == 3
        })?;
        Ok(acting)
    }

    pub fn leader(&self) -> Result<String> {
        let status = self.wait_until("a leader", |status| status.leader().is_some())?;
        Ok(status.leader().unwrap_or_default().into())
    }

    /// Does something to each of several processes.
    pub fn each<T>(
        &self,
        names: &[impl AsRef<str>],
        action: impl Fn(&Cluster, &str) -> crate::cluster::Result<T>,
    ) -> Result<Vec<T>> {
        names.iter().map(|name| Ok(action(&self.cluster, name.as_ref())?)).collect()
    }

    /// For a command that is refused until a gateway has let go of a volume that was just closed.
    pub fn run_soon(&self, line: &str) -> Result {
        let deadline = Instant::now() + Duration::from_secs(10);
        while let Err(error) = self.cluster.run(line) {
            require(Instant::now() < deadline, error)?;
            sleep(0.1);
        }
        Ok(())
    }

    pub fn every_disk(&self, order: &str) -> Result {
        self.each(&self.cluster.names("node"), |it, node| it.disk_fault(node, order)).map(drop)
    }

    /// For a while from now, writes must be sent to the probe and none acknowledged. They go
    /// through a connection opened before `fault`, and idle until then, so none waits behind others.
    pub fn probe_refuses_writes(&self, when: &str, fault: impl FnOnce() -> Result) -> Result {
        let load = &self.clients.load;
        let prober = load.add_client(PROBE, &self.cluster.gateways()[0], RATE);
        self.serves("before the fault")?;
        load.hold(prober, true);
        self.serves("before the fault")?;
        fault()?;
        let since = load.now();
        load.hold(prober, false);
        thread::sleep(OBSERVATION);
        let (sent, acknowledged) = load.writes_since(PROBE, since);
        require(acknowledged == 0, format!("{acknowledged} writes were acknowledged {when}"))?;
        require(sent > 0, format!("no write was tried {when}"))
    }

    pub fn settle(&self) -> Result {
        self.heals("at the end")?;
        require_agreement(&self.cluster)
    }

    /// A wrong answer is the graver finding, and a panic the likelier cause of any other.
    pub fn conclude(self, played: Result, tolerance: Tolerance) -> Result<Summary, Failure> {
        let Self { clients, cluster, .. } = self;
        let history = clients.load.finish();
        let verdict = match tolerance.judge(&history) {
            Err(Error::Violation(violation)) => Err(violation.into()),
            judged => no_panic(&cluster).and(played).and(judged),
        };
        let save = || {
            let folder = keep_evidence(&cluster, &["volume locate probe 0"])?;
            history.write_to(File::create(folder.join("history.jsonl")).ok()?).ok()?;
            Some(folder)
        };
        verdict.map_err(|error| Failure { error: Box::new(error), evidence: save() })
    }
}

/// A scrub must find that the copies agree, and every process must be alive.
pub fn require_agreement(cluster: &Cluster) -> Result {
    let scrub = cluster.scrub()?;
    require(scrub.checked > 0 && scrub.corrupt == 0, format!("the last scrub found {scrub:?}"))?;
    let is_alive = |name: &String| require(cluster.is_alive(name)?, format!("{name} has died"));
    cluster.everyone().iter().try_for_each(is_alive)
}

/// Saves the logs, the status, the events and the answers to any more `questions`. Returns where.
pub fn keep_evidence(cluster: &Cluster, questions: &[&str]) -> Option<PathBuf> {
    let folder = cluster.save_logs().ok()?;
    let ask = |line: &&str| cluster.run(line).unwrap_or_else(|error| error.to_string());
    let answers = Vec::from_iter(["status", "events"].iter().chain(questions).map(ask));
    fs::write(folder.join("status.txt"), answers.join("\n")).ok()?;
    Some(folder)
}

pub fn no_panic(cluster: &Cluster) -> Result {
    cluster.everyone().iter().map(String::as_str).chain(["up", "twin"]).try_for_each(|name| {
        let log = cluster.log(name);
        let panic: Vec<_> = log.lines().skip_while(|it| !it.contains("panicked")).take(2).collect();
        require(panic.is_empty(), format!("{name}: {}", panic.join(" ")))
    })
}

pub fn sleep(seconds: f64) {
    thread::sleep(Duration::from_secs_f64(seconds));
}
