//! Faults done to real processes under a recorded load, each with what must hold through it.
//!
//! Every scenario ends alike: the cluster must become healthy unaided, everything is read back, a
//! scrub must find the copies in agreement, and the record is judged. Time limits here are generous,
//! and only tell slow from stuck. Speed is measured in benchmarks.

mod absence;
mod disks;
mod gateways;
mod links;
mod mix;
mod monitors;
mod nodes;
mod rot;
mod run;
mod second;
mod snapshots;
mod stale;
mod trial;
mod upkeep;

use std::path::PathBuf;

use crate::check::{Stuck, Summary, Violation};
use crate::cluster::{Cluster, Injector, Options};
use crate::{bench, cluster, nbd};
pub use run::{Played, Verdict, play_all, play_apart};
use trial::Trial;
pub use trial::{Clients, Tolerance};

/// Why a scenario failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or a process could not be used.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The cluster could not be driven, or did not recover in time.
    #[error(transparent)]
    Cluster(#[from] cluster::Error),
    /// A volume could not be opened.
    #[error(transparent)]
    Nbd(#[from] nbd::Error),
    /// A load could not run.
    #[error(transparent)]
    Bench(#[from] bench::Error),
    /// A client was not served in time, at this point of the scenario.
    #[error("{1}, {0}")]
    Stuck(Stuck, String),
    /// The record holds a wrong answer.
    #[error("WRONG ANSWER: {0}")]
    Violation(#[from] Violation),
    /// A big group could not be made, or did not read back.
    #[error("{0:#}")]
    BigGroup(#[from] anyhow::Error),
    /// Something else that the scenario demands did not hold.
    #[error("{0}")]
    Broken(String),
}

type Result<T = (), E = Error> = std::result::Result<T, E>;

fn require(holds: bool, otherwise: impl ToString) -> Result {
    if holds { Ok(()) } else { Err(Error::Broken(otherwise.to_string())) }
}

/// A scenario that failed.
#[derive(Debug, thiserror::Error)]
#[error("{error}{}", evidence.as_ref().map_or(String::new(), |it| format!("\nlogs and history: {}", it.display())))]
pub struct Failure {
    /// What went wrong.
    pub error: Box<Error>,
    /// Where its logs and its record have been kept.
    pub evidence: Option<PathBuf>,
}

/// What is the same for every scenario of a run.
#[derive(Clone, Debug)]
pub struct Setting {
    /// The `ballast` program.
    pub program: PathBuf,
    /// A FUSE injector to use in place of the built-in one. See [`cluster::Injector::Fuse`].
    pub fuse: Option<PathBuf>,
    /// Decides what the clients ask for, and any faults that are drawn.
    pub seed: u64,
    /// How much cold data a big group holds, in bytes. Its scenarios need twelve times as much memory.
    pub big_group: u64,
}

impl Setting {
    /// With the built-in injector, and big groups that any machine has room for.
    pub fn new(program: impl Into<PathBuf>, seed: u64) -> Self {
        Self { program: program.into(), fuse: None, seed, big_group: 256 << 20 }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Needs {
    Nothing,
    Cuts,
    BuiltInInjector,
    FuseInjector,
}

/// Whose tenants a scenario runs among, and what it does.
#[derive(Clone, Copy)]
enum Play {
    /// The usual clients, whose record is judged at the end.
    Recorded(fn(&Trial) -> Result),
    /// The second client, which judges each answer as it comes.
    Second(fn(&second::Trial) -> Result),
}

/// Faults to be done to a cluster under load, and what must hold through them.
#[derive(Clone, Copy)]
pub struct Scenario {
    /// What `ballast verify` and the tests call it.
    pub name: &'static str,
    /// What it does, in one sentence.
    pub about: &'static str,
    /// Whether it takes too long, or too many processors, to be among the tests.
    pub is_long: bool,
    play: Play,
    needs: Needs,
    nodes: usize,
    monitors: usize,
    racks: Option<usize>,
    disk_size: u64,
    /// With the second client, disks are plain files unless this is set.
    prefers_fuse: bool,
    /// There is enough data that moving it takes a while.
    bulky: bool,
    /// A node drives a file in memory differently from one on a disk, so both are tried.
    on_disk: bool,
    tolerance: Tolerance,
}

/// A scenario on the usual cluster, where clients see neither errors nor broken connections.
const fn scenario(name: &'static str, about: &'static str, play: fn(&Trial) -> Result) -> Scenario {
    Scenario {
        name,
        about,
        is_long: false,
        play: Play::Recorded(play),
        needs: Needs::Nothing,
        nodes: 6,
        monitors: 3,
        racks: None,
        disk_size: 1 << 30,
        prefers_fuse: false,
        bulky: false,
        on_disk: false,
        tolerance: Tolerance { disconnects: false, error: None },
    }
}

impl Scenario {
    const fn on_three_nodes(self) -> Self {
        self.with_nodes(3)
    }

    const fn with_five_monitors(self) -> Self {
        self.with_monitors(5)
    }

    const fn with_nodes(self, nodes: usize) -> Self {
        Self { nodes, ..self }
    }

    const fn with_monitors(self, monitors: usize) -> Self {
        Self { monitors, ..self }
    }

    const fn in_racks(self, racks: usize) -> Self {
        Self { racks: Some(racks), ..self }
    }

    const fn with_disks_of(self, disk_size: u64) -> Self {
        Self { disk_size, ..self }
    }

    const fn on_fuse(self) -> Self {
        Self { prefers_fuse: true, ..self }
    }

    const fn long(self) -> Self {
        Self { is_long: true, ..self }
    }

    const fn needing(self, needs: Needs) -> Self {
        Self {
            needs,
            prefers_fuse: self.prefers_fuse || matches!(needs, Needs::FuseInjector),
            ..self
        }
    }

    const fn bulky(self) -> Self {
        Self { bulky: true, ..self }
    }

    const fn on_disk(self) -> Self {
        Self { on_disk: true, ..self }
    }

    const fn losing_gateways(self) -> Self {
        Self { tolerance: Tolerance { disconnects: true, ..self.tolerance }, ..self }
    }

    /// Every scenario.
    pub fn all() -> impl Iterator<Item = &'static Self> {
        let families = [nodes::ALL, links::ALL, disks::ALL, stale::ALL, rot::ALL, monitors::ALL];
        families
            .into_iter()
            .chain([absence::ALL, gateways::ALL, upkeep::ALL, snapshots::ALL, mix::ALL])
            .chain(second::FAMILIES)
            .flatten()
    }

    /// Whether its tenants are the second client, which needs `python3-libnbd`.
    pub fn uses_second_client(&self) -> bool {
        matches!(self.play, Play::Second(_))
    }

    /// How many this machine can play side by side.
    pub fn at_once() -> usize {
        std::thread::available_parallelism()
            .map_or(1, |cores| cores.get().div_ceil(crate::seats::PROCESSORS_EACH))
    }

    /// Why it cannot be played here, if it cannot.
    pub fn obstacle(&self, setting: &Setting) -> Option<&'static str> {
        let needs_root = self.needs == Needs::Cuts || self.uses_second_client();
        match self.needs {
            _ if needs_root && !cluster::has_namespaces() => Some("cutting links needs root"),
            Needs::FuseInjector if setting.fuse.is_none() => Some("needs a FUSE injector"),
            Needs::BuiltInInjector if setting.fuse.is_some() => Some("needs the built-in injector"),
            _ => None,
        }
    }

    /// `setting`, with its FUSE injector only if this scenario has a use for one.
    pub fn suit(&self, setting: &Setting) -> Setting {
        let fuse = setting.fuse.clone().filter(|_| self.prefers_fuse);
        Setting { fuse, ..setting.clone() }
    }

    /// Moves the calling thread into the cluster's network namespace.
    pub fn play(&self, setting: &Setting) -> Result<Summary, Failure> {
        let failure = |error| Failure { error: Box::new(error), evidence: None };
        match self.play {
            Play::Recorded(play) => {
                let trial = Trial::start(self, setting).map_err(failure)?;
                let played = trial.serves("at the start").and_then(|()| play(&trial));
                let settled = played.and_then(|()| trial.settle());
                trial.conclude(settled, self.tolerance)
            }
            Play::Second(play) => {
                let trial = second::Trial::start(self, setting).map_err(failure)?;
                trial.conclude(play(&trial).and_then(|()| trial.settle()))
            }
        }
    }

    fn start(&self, setting: &Setting, injector: Injector) -> Result<Cluster> {
        let Self { nodes, monitors, disk_size, .. } = *self;
        let mut usual = Options::new(&setting.program);
        usual.up_args.extend(self.racks.map(|racks| format!("--racks={racks}")));
        if self.on_disk {
            usual.scratch = "/var/tmp".into();
        }
        Ok(Options { nodes, monitors, gateways: 2, disk_size, injector, ..usual }.start()?)
    }
}
