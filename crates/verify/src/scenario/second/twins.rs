//! A node's credential in a second process, and a node at a new address.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;

use super::races::settle;
use super::second;
use super::trial::{Background, Trial, after, is_raised, sleep};
use crate::scenario::{Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("twin", "a stolen credential does not end the node that serves", twin)
        .with_nodes(4)
        .long(),
    second("twin-takes-over", "a twin with an old disk stands in for a while", takes_over)
        .with_nodes(4)
        .long(),
];

const NODE: &str = "node-1";
const TWINS_HOST: &str = "127.2.9.9";

/// Copies the node's configuration and its disk as it is now. Returns the new configuration.
fn steal(trial: &Trial) -> Result<PathBuf> {
    let (process, config) = (trial.cluster.process(NODE)?, trial.cluster.scratch("twin.toml"));
    trial.cluster.back_up(NODE)?.restore_to(&trial.cluster.scratch("twin.disk"))?;
    let text = fs::read_to_string(process.config())?.replace(&process.host, TWINS_HOST);
    let text = text.replace(&format!("{NODE}.disk"), "twin.disk");
    fs::write(&config, text.replace(&format!("{NODE}.log"), "twin.log"))?;
    Ok(config)
}

/// Runs the twin, and starts it again a second after each end, as the package's unit would.
fn supervise(trial: &Trial, config: &Path) -> Background {
    let config = config.to_owned();
    trial.in_background(move |trial, is_over| {
        while !is_raised(is_over) {
            trial.note("start the twin");
            let mut command = Command::new(trial.cluster.program());
            let mut twin =
                trial.cluster.launch("twin", command.args(["daemon", "node"]).arg(&config))?;
            while !is_raised(is_over) && !twin.exits_within(Duration::from_millis(50))? {}
            twin.end(Signal::KILL)?;
            sleep(if is_raised(is_over) { 0.0 } else { 1.0 });
        }
        Ok(())
    })
}

fn twin(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let twin = supervise(trial, &steal(trial)?);
    let is_over = after(20);
    while !is_over() {
        require(trial.is_alive(NODE), format!("a twin has ended the real {NODE}"))?;
        // A new leader has heard from neither, and must still choose the one that serves.
        if trial.chance(0.02)
            && let Some(leader) = trial.cluster.status().ok().as_ref().and_then(|it| it.leader())
        {
            trial.restart(&[leader])?;
        }
        sleep(0.1);
    }
    // The cluster is whole while the twin still tries.
    settle(trial)?;
    twin.finish()
}

/// With the real node gone, a twin is a node that has moved and lost writes. Each must be reached
/// at its own address in turn, and neither may give an old answer.
fn takes_over(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let config = steal(trial)?;
    for absence in [Signal::KILL, Signal::STOP, Signal::KILL] {
        trial.signal(&[NODE], absence)?;
        trial.wait_until("the node to be missed", 60, |status| status.is(NODE, "down"))?;
        let twin = supervise(trial, &config);
        settle(trial)?;
        trial.signal(&[NODE], Signal::CONT)?;
        sleep(2.0);
        trial.audit()?;
        twin.finish()?;
        trial.wait_until("the node to be back at its own address", 90, |status| {
            if !trial.is_alive(NODE) {
                _ = trial.restart(&[NODE]);
                sleep(1.0);
                return false;
            }
            status.is_healthy()
        })?;
        sleep(6.0);
        settle(trial)?;
    }
    Ok(())
}
