//! What a careless operator or a broken machine does to disks, state and ports.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;

use rand::Rng;
use rustix::process::Signal;

use super::client::{Order, Tenant};
use super::faults::{overwrite, written_blocks};
use super::second;
use super::trial::{Trial, sleep};
use crate::cluster::{Backup, Status};
use crate::pattern::BLOCK;
use crate::scenario::{Error, Result, Scenario, Setting, require};

pub const ALL: &[Scenario] = &[
    second("started-twice", "each daemon is started again while it still lives", started_twice),
    second("wrong-disks", "a node is given another's disk, and a monitor likewise", wrong_disks),
    second("partly-zeroed", "`dd` over a disk was stopped early, or began late", partly_zeroed)
        .with_nodes(4)
        .long(),
    second("torn-copies", "daemons return on copies that were taken while they ran", torn_copies)
        .with_nodes(4)
        .long(),
    second(
        "mixed-ages",
        "some of a disk's blocks go back in time, and the rest do not",
        mixed_ages,
    )
    .on_three_nodes()
    .long(),
    second("rotten-monitors", "bytes change in each monitor's state", rotten_monitors),
    second("all-monitors-old", "every monitor is old, until the true states are found", |trial| {
        monitors_go_back(trial, &[])
    }),
    second("all-monitors-old-cold", "the same, after every process has restarted", |trial| {
        monitors_go_back(trial, &[trial.nodes(), trial.gateways()].concat())
    }),
    second("only-monitor-old", "the same, with one monitor", |trial| {
        monitors_go_back(trial, &[&trial.nodes()[..2], &trial.gateways()[..]].concat())
    })
    .with_monitors(1),
    second(
        "monitors-barely-old",
        "all that the monitors forget is one volume",
        monitors_barely_old,
    ),
    second("garbage-at-ports", "every port is sent garbage, and held open", garbage_at_ports),
    ANYTHING_GOES,
];

const ANYTHING_GOES: Scenario =
    second("anything-goes", "too much is lost to go on, but no answer is wrong", anything_goes)
        .long();

/// A daemon may refuse what it finds, if it says so by ending. Its storage is then emptied.
fn start_or_replace(trial: &Trial, name: &str) -> Result {
    trial.restart(&[name])?;
    sleep(2.0);
    if !trial.is_alive(name) {
        trial.wipe(&[name])?;
        trial.restart(&[name])?;
    }
    trial.heals().map(drop)
}

fn restart_and_scrub(trial: &Trial, name: &str) -> Result {
    trial.restart(&[name])?;
    trial.heals()?;
    trial.run("scrub --wait").map(drop)
}

fn started_twice(trial: &Trial) -> Result {
    trial.admit_usual()?;
    for name in ["node-0", "monitor-0", "gateway-0", "gateway-1"] {
        for awake_or_paused in [Signal::CONT, Signal::STOP] {
            trial.signal(&[name], awake_or_paused)?;
            let argv = trial.cluster.process(name)?.argv;
            let mut twin = trial.cluster.launch("twin", Command::new(&argv[0]).args(&argv[1..]))?;
            sleep(2.0);
            twin.end(Signal::KILL)?;
            trial.signal(&[name], Signal::CONT)?;
            trial.heals()?;
        }
    }
    Ok(())
}

fn wrong_disks(trial: &Trial) -> Result {
    trial.admit_usual()?;
    for (giver, taker) in [("node-0", "node-1"), ("monitor-0", "monitor-1")] {
        trial.kill(&[giver, taker])?;
        trial.cluster.back_up(giver)?.restore_to(&trial.cluster.storage(taker)?)?;
        trial.restart(&[giver])?;
        start_or_replace(trial, taker)?;
    }
    Ok(())
}

fn partly_zeroed(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let ranges =
        [(0, 4096), (0, 1 << 20), (0, 64 << 20), (1 << 20, 63 << 20), (40 << 20, 200 << 20)];
    for (offset, length) in ranges {
        trial.kill(&["node-0"])?;
        overwrite(&trial.cluster.storage("node-0")?, offset, &vec![0; length])?;
        restart_and_scrub(trial, "node-0")?;
    }
    Ok(())
}

fn torn_copies(trial: &Trial) -> Result {
    trial.admit_usual()?;
    for name in ["node-0", "monitor-0", "node-1", "monitor-1", "node-2", "monitor-2"] {
        let saved = trial.cluster.back_up(name)?;
        sleep(1.0);
        trial.kill(&[name])?;
        saved.restore()?;
        restart_and_scrub(trial, name)?;
    }
    Ok(())
}

fn mixed_ages(trial: &Trial) -> Result {
    trial.admit_usual()?;
    for (node, share) in trial.nodes().iter().cycle().zip([0.5, 0.01, 0.1, 0.9, 0.001, 0.3]) {
        let saved = trial.cluster.back_up(node)?;
        sleep(3.0);
        trial.kill(&[node])?;
        let (old, disk) = (File::open(saved.path())?, trial.cluster.storage(node)?);
        for offset in written_blocks(&disk)?.into_iter().filter(|_| trial.chance(share)) {
            let mut block = [0; BLOCK];
            old.read_exact_at(&mut block, offset)?;
            overwrite(&disk, offset, &block)?;
        }
        drop(saved);
        restart_and_scrub(trial, node)?;
    }
    Ok(())
}

fn rotten_monitors(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let counts = [1, 1, 3, 3, 9, 9, 27, 27, 81];
    for (number, (name, count)) in trial.monitors().iter().cycle().zip(counts).enumerate() {
        trial.run(format!("volume create kept-{number} --size 1G"))?;
        trial.kill(&[name])?;
        for file in fs::read_dir(trial.cluster.storage(name)?)? {
            let path = file?.path();
            let bytes = (0..).zip(fs::read(&path)?);
            let used = bytes.filter(|(_, byte)| ![0, 255].contains(byte)).map(|(at, _)| at);
            for offset in trial.sample(&Vec::from_iter(used), count) {
                overwrite(&path, offset, &[trial.random().random()])?;
            }
        }
        start_or_replace(trial, name)?;
        let listed = trial.volumes().map(|volumes| volumes.len());
        require(listed == Some(4 + number), "WRONG ANSWER: a volume is forgotten")?;
    }
    Ok(())
}

pub fn back_up_all(trial: &Trial, names: &[String]) -> Result<Vec<Backup>> {
    names.iter().map(|name| Ok(trial.cluster.back_up(name)?)).collect()
}

/// Kills the processes, puts the backups in place, and starts the processes again.
pub fn restart_from(trial: &Trial, names: &[String], backups: &[Backup]) -> Result {
    trial.kill(names)?;
    trial.note("roll back");
    backups.iter().try_for_each(Backup::restore)?;
    trial.restart(names)
}

/// Old monitors may say nothing, but must not deny the volume that they have forgotten.
fn require_no_denial(trial: &Trial) -> Result {
    let is_right = trial.volumes().is_none_or(|volumes| volumes.len() == 4);
    require(is_right, "WRONG ANSWER: a volume is denied")
}

fn monitors_go_back(trial: &Trial, restarted_too: &[String]) -> Result {
    trial.admit_usual()?;
    let monitors = trial.monitors();
    trial.kill(&monitors)?;
    let old = back_up_all(trial, &monitors)?;
    trial.restart(&monitors)?;
    trial.heals()?;
    for node in &trial.nodes()[..3] {
        trial.run(format!("node drain {node} --wait"))?;
    }
    trial.admit(Tenant::new("late", 16, &[0]))?;
    sleep(2.0);
    trial.kill(&monitors)?;
    for states in [old, back_up_all(trial, &monitors)?] {
        restart_from(trial, &[&monitors[..], restarted_too].concat(), &states)?;
        sleep(8.0);
        require_no_denial(trial)?;
    }
    Ok(())
}

/// That volume's number and bytes must not go to the next.
fn monitors_barely_old(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let monitors = trial.monitors();
    let old = back_up_all(trial, &monitors)?;
    trial.admit(Tenant::new("late", 16, &[0]))?;
    sleep(1.0);
    trial.client.tell("late", Order::Hold)?;
    trial.kill(&monitors)?;
    for states in [old, back_up_all(trial, &monitors)?] {
        restart_from(trial, &monitors, &states)?;
        require_no_denial(trial)?;
    }
    Ok(())
}

fn garbage_at_ports(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let mut addresses = vec![("127.0.0.1".into(), 10809), ("127.1.0.1".into(), 7401)];
    for process in trial.cluster.processes().into_iter().filter(|it| it.nbd.is_none()) {
        addresses.extend([7400, 7402].map(|port| (process.host.clone(), port)));
    }
    let mut idle = Vec::new();
    for address in (0..40).flat_map(|_| &addresses) {
        let mut garbage = vec![0_u8; trial.pick(&[0, 1, 5, 3000])];
        trial.random().fill(&mut garbage[..]);
        let mut stream = TcpStream::connect(address)?;
        stream.write_all(&garbage)?;
        idle.push(stream);
    }
    trial.kill(&["node-0", "monitor-0"])?;
    trial.restart(&["node-0", "monitor-0"])?;
    trial.wait_until("a healthy cluster among idle connections", 30, Status::is_healthy).map(drop)
}

/// Such a cluster may stop for good, so each round has one of its own, in its own thread's network.
fn anything_goes(trial: &Trial) -> Result {
    for _ in 0..8 {
        let scenario = ANYTHING_GOES.with_nodes(trial.pick(&[3, 3, 4]));
        let setting = Setting { seed: trial.random().random(), ..trial.setting.clone() };
        let round = thread::spawn(move || {
            let doomed = Trial::start(&scenario, &setting)?;
            doomed.conclude(meddle(&doomed)).map_err(|failure| Error::Broken(failure.to_string()))
        });
        round.join().expect("a round does not panic")?;
    }
    trial.admit_usual()
}

fn meddle(trial: &Trial) -> Result {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Step {
        Kill,
        Restart,
        Save,
        RollBack,
        Wipe,
    }
    use Step::{Kill, Restart, RollBack, Save, Wipe};

    trial.admit_usual()?;
    let stored = [trial.nodes(), trial.monitors()].concat();
    let mut saved = BTreeMap::from_iter(stored.iter().zip(back_up_all(trial, &stored)?));
    let (everyone, nodes) = (trial.everyone(), trial.nodes());
    let victims = [&everyone, &everyone, &nodes, &nodes, &nodes].map(Vec::clone).concat();
    for _ in 0..14 {
        let name = trial.pick(&victims);
        let step = trial.pick(&[Kill, Restart, Restart, Save, RollBack, RollBack, Wipe]);
        trial.note(format!("{step:?} {name}"));
        trial.kill(&[&name])?;
        match (step, saved.get_mut(&name)) {
            (Save, Some(backup)) => *backup = trial.cluster.back_up(&name)?,
            (RollBack, Some(backup)) => backup.restore()?,
            (Wipe, Some(_)) => trial.wipe(&[&name])?,
            _ => {}
        }
        if step != Kill {
            trial.restart(&[&name])?;
        }
        sleep(trial.pick(&[0.0, 0.03, 0.1, 0.3, 1.0]));
    }
    trial.kill(&trial.gateways())?;
    trial.restart_the_dead()?;
    sleep(3.0);
    Ok(())
}
