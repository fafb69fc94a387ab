//! Faults on real processes: the scenarios of `ballast verify`, but for the long ones that the
//! scoreboard plays, and a short run of the scoreboard itself. Each is a test of its own.

#[path = "common/needs.rs"]
mod needs;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ballast_verify::cluster::has_namespaces;
use ballast_verify::scenario::{Scenario, Setting};
use ballast_verify::scoreboard::{self, Catalogue, Incident};
use libtest_mimic::{Arguments, Failed, Trial};

const PROGRAM: &str = env!("CARGO_BIN_EXE_ballast");

fn main() {
    let fuse = fault_disk();
    let scenarios = Scenario::all().filter(|it| !it.is_long);
    let mut tests = Vec::from_iter(scenarios.map(|it| scenario(it, fuse.as_deref())));
    let is_possible = fuse.is_some() && has_namespaces();
    let obstacle = (!is_possible).then_some("it needs root and FUSE");
    let test = move || score(fuse.ok_or("there is no FUSE disk")?);
    tests.push(needs::trial("scoreboard", obstacle, test));

    let mut arguments = Arguments::from_args();
    arguments.test_threads.get_or_insert(Scenario::at_once());
    libtest_mimic::run(&arguments, tests).exit()
}

/// The FUSE disk, if it was built with the rest of the workspace and can be mounted here.
fn fault_disk() -> Option<PathBuf> {
    let may_mount = rustix::process::geteuid().is_root()
        && File::options().read(true).write(true).open("/dev/fuse").is_ok();
    Some(Path::new(PROGRAM).with_file_name("fault-disk")).filter(|it| may_mount && it.exists())
}

fn scenario(scenario: &'static Scenario, fuse: Option<&Path>) -> Trial {
    let setting =
        scenario.suit(&Setting { fuse: fuse.map(Into::into), ..Setting::new(PROGRAM, 1) });
    let obstacle = scenario.obstacle(&setting);
    let play = move || scenario.play(&setting).map(drop).map_err(Into::into);
    needs::trial(scenario.name, obstacle, play)
}

/// The scoreboard still finds all that it reads from this build. Its speed is not judged.
fn score(fault_disk: PathBuf) -> Result<(), Failed> {
    let hung = Catalogue::built_in().get("hung").ok_or("the incident is missing")?.clone();
    let mut incident = Incident { nodes: 4, volume_mib: 8, ..hung };
    incident.load.rate = 500.0;
    let (healthy, duration) = (Duration::from_secs(1), Some(Duration::from_secs(10)));
    let settings = scoreboard::Settings {
        binary: PROGRAM.into(),
        fault_disk,
        healthy,
        duration,
        seed: 1,
        peak: None,
    };
    let folder = tempfile::tempdir()?;
    let run = scoreboard::play(&incident, &settings, folder.path())?;
    let is_sound = run.figure("failures") == Some(0.0)
        && run.figure("uncaught") == Some(0.0)
        && run.figure("two_copies_pct") > Some(0.0)
        && run.figure("volume_p99_x").is_some();
    if is_sound { Ok(()) } else { Err(format!("{run}\nsee {}", folder.keep().display()).into()) }
}
