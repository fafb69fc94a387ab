//! The faults that storms are made of, and the operator who works through them.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rand::Rng;
use rustix::fs::{SeekFrom, seek};
use rustix::process::Signal;

use super::trial::{Background, Trial, is_raised, sleep, without};
use crate::cluster::Hook;
use crate::pattern::BLOCK;
use crate::scenario::{Result, require};

/// The longest that a command may take to succeed or fail, whatever is broken.
const COMMAND_LIMIT: Duration = Duration::from_secs(10);

/// What can befall one process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It is killed, or now and then stopped in good order.
    Crash,
    /// It is killed several times while it starts.
    CrashInStart,
    Pause,
    /// It is paused, and then killed without ever waking.
    Hang,
    /// Some of its packets are lost or refused, in one direction or both.
    Cut,
    Isolate,
    /// Its disk turns slow, hangs or fails.
    Sicken,
    /// Its disk tears what was not durable, but its host stays up.
    DiskLosesPower,
    /// The same, and its marker goes too.
    HostLosesPower,
}

/// The action that ends a fault, if it needs one.
#[must_use]
pub struct Undo(Option<String>);

impl Undo {
    pub fn by(words: impl ToString) -> Self {
        Self(Some(words.to_string()))
    }

    pub fn perform(self, trial: &Trial) -> Result {
        self.0.map_or(Ok(()), |words| trial.perform(words))
    }
}

impl Fault {
    pub fn strike(self, trial: &Trial, name: &str) -> Result<Undo> {
        let names = [name.to_owned()];
        match self {
            Self::Crash => {
                trial.end(&names, if trial.chance(0.75) { Signal::KILL } else { Signal::TERM })?;
            }
            Self::CrashInStart => {
                for _ in 0..4 {
                    trial.kill(&names)?;
                    trial.restart(&names)?;
                    sleep(trial.between(0.0, 0.3));
                }
            }
            Self::Pause | Self::Hang => trial.signal(&names, Signal::STOP)?,
            Self::Cut => cut(trial, &names)?,
            Self::Isolate => trial.perform(format!("isolate {name}"))?,
            Self::Sicken => {
                let orders = ["slow 50 50 1", "slow 300 300 0.05", "stall", "eio 0.1", "eio 1"];
                trial.perform(format!("disk {name} {}", trial.pick(&orders)))?;
            }
            Self::DiskLosesPower => tear_disks(trial, &names)?,
            Self::HostLosesPower => black_out(trial, &names)?,
        }
        Ok(match self {
            Self::CrashInStart => Undo(None),
            Self::Pause => Undo::by(format!("resume {name}")),
            Self::Cut | Self::Isolate => Undo::by("heal-links"),
            Self::Sicken => Undo::by(format!("disk {name} heal")),
            Self::Crash | Self::Hang | Self::DiskLosesPower | Self::HostLosesPower => {
                Undo::by(format!("restart {name}"))
            }
        })
    }
}

fn cut(trial: &Trial, victim: &[String]) -> Result {
    let others = without(&trial.everyone(), victim);
    let others = trial.sample(&others, trial.pick(&[1, 3, others.len()]));
    let hook = trial.pick(&[Hook::Input, Hook::Output]);
    // A refusal by ICMP does not end a TCP connection, and a reset means nothing to UDP.
    let refusal: &[_] = &["meta l4proto tcp reject with tcp reset", "reject"];
    let verdicts = trial.pick(&[&["drop"], &["drop"], refusal, &["numgen random mod 5 0 drop"]]);
    let directions = [(victim, &others[..]), (&others[..], victim)];
    for (senders, receivers) in trial.sample(&directions, trial.pick(&[1, 2])) {
        for verdict in verdicts {
            trial.note(format!("from {senders:?} to {receivers:?}, at {hook:?}: {verdict}"));
            trial.cluster.filter(senders, receivers, hook, verdict)?;
        }
    }
    Ok(())
}

/// Applies one of nftables' verdicts to the packets from the senders, as they arrive.
pub fn filter(trial: &Trial, senders: &[String], receivers: &[String], verdict: &str) -> Result {
    trial.note(format!("from {senders:?} to {receivers:?}: {verdict}"));
    Ok(trial.cluster.filter(senders, receivers, Hook::Input, verdict)?)
}

/// Kills the nodes while their disks hang, and has those tear whatever was not durable.
pub fn tear_disks(trial: &Trial, nodes: &[String]) -> Result {
    nodes.iter().try_for_each(|node| trial.perform(format!("disk {node} stall")))?;
    trial.signal(nodes, Signal::KILL)?;
    for node in nodes {
        let seed = trial.random().random_range(0..1000);
        trial.perform(format!("disk {node} powerloss {seed}"))?;
        trial.perform(format!("disk {node} heal"))?;
    }
    trial.kill(nodes)
}

/// A true power cut: sectors that were not durable are torn, and the markers go.
pub fn black_out(trial: &Trial, names: &[String]) -> Result {
    let nodes = if trial.has_fuse { trial.nodes() } else { Vec::new() };
    let others = without(names, &nodes);
    trial.kill(&others)?;
    tear_disks(trial, &without(names, &others))?;
    trial.power_off(names)
}

/// Strikes processes at random until `is_over`, with so many faults in force at most. `meanwhile`
/// runs after each, and is told the present victims.
pub fn storm(
    trial: &Trial,
    is_over: impl Fn() -> bool,
    at_once: usize,
    mut meanwhile: impl FnMut(&[String]) -> Result,
) -> Result {
    use Fault::{Crash, CrashInStart, Cut, DiskLosesPower, Pause, Sicken};
    let (mut victims, mut undos) = (Vec::new(), Vec::new());
    while !is_over() {
        let name = trial.pick(&without(&[trial.everyone(), trial.nodes()].concat(), &victims));
        let mut menu = vec![Crash, CrashInStart, Pause, Cut];
        if trial.has_fuse && name.starts_with("node") {
            menu.extend([Sicken, Sicken, DiskLosesPower]);
        }
        undos.push(trial.pick(&menu).strike(trial, &name)?);
        victims.push(name);
        sleep(trial.between(0.0, trial.pick(&[0.05, 0.3, 1.0, 2.0, 4.0])));
        meanwhile(&victims)?;
        while victims.len() >= at_once || !victims.is_empty() && trial.chance(0.5) {
            let at = trial.random().random_range(0..victims.len());
            victims.remove(at);
            undos.remove(at).perform(trial)?;
        }
    }
    undos.into_iter().try_for_each(|undo| undo.perform(trial))
}

/// A storm of two faults at a time, and nothing else.
pub fn plain_storm(trial: &Trial, is_over: impl Fn() -> bool) -> Result {
    storm(trial, is_over, 2, |_| Ok(()))
}

/// Makes and deletes volumes. A listing must show each order that was confirmed before it.
pub fn start_operator(trial: &Trial) -> Background {
    trial.in_background(|trial, is_over| {
        let (mut present, mut absent) = (BTreeSet::new(), BTreeSet::new());
        for number in (0..).take_while(|_| !is_raised(is_over)) {
            let name = format!("v{number}");
            if promptly("create", || trial.attempt(format!("volume create {name} --size 1G")))? {
                present.insert(name);
            }
            if present.len() > 5
                && let Some(name) = present.pop_first()
                && promptly("delete", || trial.attempt(format!("volume delete {name} --yes")))?
            {
                absent.insert(name);
            }
            if let Some(volumes) = promptly("list", || trial.volumes())? {
                let listed = BTreeSet::from_iter(volumes.into_iter().map(|volume| volume.name));
                let wrong = &(&present - &listed) | &(&absent & &listed);
                let complaint = format!("WRONG ANSWER: the list is wrong about {wrong:?}");
                require(wrong.is_empty(), complaint)?;
            }
            sleep(0.1);
        }
        Ok(())
    })
}

fn promptly<T>(verb: &str, command: impl FnOnce() -> T) -> Result<T> {
    let began = Instant::now();
    let (answer, took) = (command(), began.elapsed());
    require(took <= COMMAND_LIMIT, format!("`volume {verb}` took {took:.1?}")).map(|()| answer)
}

/// The offset of every block of a sparse file that is not a hole.
pub fn written_blocks(path: &Path) -> Result<Vec<u64>> {
    let (file, mut blocks, mut end) = (File::open(path)?, Vec::new(), 0);
    while let Ok(start) = seek(&file, SeekFrom::Data(end)) {
        end = seek(&file, SeekFrom::Hole(start)).map_err(std::io::Error::from)?;
        blocks.extend((start..end).step_by(BLOCK));
    }
    Ok(blocks)
}

pub fn overwrite(path: &Path, offset: u64, data: &[u8]) -> Result {
    Ok(File::options().write(true).open(path)?.write_all_at(data, offset)?)
}
