//! Disks that go back by a moment, in each way that a host can stop. No acknowledged write may be lost.

use rustix::process::Signal;

use super::client::Tenant;
use super::mistakes::back_up_all;
use super::second;
use super::trial::{HEALING_LIMIT, Trial, USUAL_LIMIT, sleep, wait_for, without};
use crate::cluster::{Backup, Status};
use crate::scenario::{Result, Scenario};

pub const ALL: &[Scenario] = &[
    rewind("two-rewound", "two hosts return on old disks, whatever befell the third", two_rewound),
    rewind("all-rewound", "every copy goes back, until the true disks are found", all_rewound),
    rewind("cluster-rewound", "a copy of the whole stopped cluster is put back", cluster_rewound),
];

const fn rewind(name: &'static str, about: &'static str, play: fn(&Trial) -> Result) -> Scenario {
    second(name, about, play).on_three_nodes().with_disks_of(1 << 30)
}

/// Copies some disks while tenants are held, and every process is paused or ended by `signal`.
fn copy_disks(trial: &Trial, names: &[String], signal: Signal) -> Result<Vec<Backup>> {
    trial.hold()?;
    if signal == Signal::STOP {
        trial.signal(&trial.everyone(), signal)?;
        sleep(0.05);
    } else {
        trial.kill(&trial.monitors())?;
        trial.end(&trial.everyone(), signal)?;
    }
    let saved = back_up_all(trial, names)?;
    trial.signal(&trial.everyone(), Signal::CONT)?;
    trial.restart_the_dead()?;
    Ok(saved)
}

/// Copies that lack only writes which reached all three, or nothing if a node lagged meanwhile. A
/// write that only two disks took would be lost rightly.
pub fn copy_before_writes(
    trial: &Trial,
    names: &[String],
    signal: Signal,
) -> Result<Option<Vec<Backup>>> {
    let saved = copy_disks(trial, names, signal)?;
    let before = trial.wait_healthy()?;
    trial.go()?;
    sleep(trial.pick(&[0.02, 0.1, 0.3]));
    trial.hold()?;
    Ok(trial.cluster.status().is_ok_and(|now| has_stayed_whole(&before, &now)).then_some(saved))
}

/// The epoch alone does not tell, since after a restart of everything each lane's proofs take one.
fn has_stayed_whole(before: &Status, now: &Status) -> bool {
    let drops = |status: &Status| {
        Vec::from_iter(status.nodes.iter().map(|it| (it.times_lagging, it.times_sidelined)))
    };
    now.epoch == before.epoch || now.is_healthy() && drops(now) == drops(before)
}

/// Does what `status` advises, naming only disks that are known to be current.
pub fn go_on_from(trial: &Trial, current: &[String]) -> Result {
    trial.wait_until("groups that serve", USUAL_LIMIT, |status| {
        if let Some(node) = current.iter().find(|node| status.salvageable.contains(node)) {
            let outcome = trial.run(format!("node salvage {node} --yes"));
            trial.note(format!("salvage {node}: {outcome:?}"));
        }
        status.groups.stalled == 0 && status.groups.one_copy == 0
    })?;
    for node in current {
        trial.attempt(format!("node readmit {node}"));
    }
    trial.heals().map(drop)
}

/// The third is sidelined as the two lose power, and then runs on, is killed, or is shut down.
fn two_rewound(trial: &Trial) -> Result {
    trial.admit_three(12)?;
    for signal in [Signal::STOP, Signal::TERM] {
        for fate in [None, Some(Signal::KILL), Some(Signal::TERM), None] {
            let two = trial.sample(&trial.nodes(), 2);
            let third = without(&trial.nodes(), &two);
            let copy = || copy_before_writes(trial, &two, signal);
            let saved = wait_for("a moment without a lag", HEALING_LIMIT, copy)?;
            trial.signal(&two, Signal::STOP)?;
            let mut sideline = trial.cluster.command(&format!("node sideline {}", third[0]));
            trial.cluster.launch("commands", &mut sideline)?;
            trial.go()?;
            sleep(trial.pick(&[0.03, 0.1, 0.5]));
            let forgetful = if trial.chance(0.5) { trial.gateways() } else { Vec::new() };
            let rebooted = [two, forgetful].concat();
            trial.power_off(&rebooted)?;
            fate.map_or(Ok(()), |signal| trial.end(&third, signal))?;
            saved.iter().try_for_each(Backup::restore)?;
            trial.restart(&rebooted)?;
            sleep(3.0);
            fate.map_or(Ok(()), |_| trial.restart(&third))?;
            sleep(1.0);
            go_on_from(trial, &third)?;
        }
    }
    Ok(())
}

/// Copies every node's disk, lets tenants write, and pauses all but the monitors with writes in flight.
/// If a node lagged meanwhile, its disk is not current, and to salvage it would lose writes rightly.
/// Then everything runs on, and there is no answer.
fn stop_amid_writes(trial: &Trial) -> Result<Option<Vec<Backup>>> {
    let old = copy_disks(trial, &trial.nodes(), Signal::STOP)?;
    let (epoch, others) = (trial.wait_healthy()?.epoch, [trial.gateways(), trial.nodes()].concat());
    trial.go()?;
    sleep(trial.pick(&[0.02, 0.1, 0.3]));
    trial.signal(&others, Signal::STOP)?;
    if trial.cluster.status().is_ok_and(|status| status.epoch == epoch) {
        return Ok(Some(old));
    }
    trial.signal(&others, Signal::CONT).map(|()| None)
}

/// Only the markers know that the disks are old.
fn all_rewound(trial: &Trial) -> Result {
    trial.admit_three(12)?;
    let nodes = trial.nodes();
    for _ in 0..3 {
        let old = wait_for("a moment without a lag", HEALING_LIMIT, || stop_amid_writes(trial))?;
        trial.kill(&trial.everyone())?;
        for disks in [old, back_up_all(trial, &nodes)?] {
            trial.kill(&nodes)?;
            disks.iter().try_for_each(Backup::restore)?;
            trial.restart_the_dead()?;
            sleep(3.0);
        }
        go_on_from(trial, &nodes)?;
    }
    Ok(())
}

/// It must serve what it held, with no command.
fn cluster_rewound(trial: &Trial) -> Result {
    trial.admit_three(12)?;
    for (name, signal) in [("forgotten-0", Signal::KILL), ("forgotten-1", Signal::TERM)] {
        let saved = copy_disks(trial, &[trial.nodes(), trial.monitors()].concat(), signal)?;
        trial.wait_healthy()?;
        trial.admit(Tenant::new(name, 12, &[0]))?;
        sleep(2.0);
        trial.client.remove(name)?;
        trial.end(&trial.everyone(), signal)?;
        saved.iter().try_for_each(Backup::restore)?;
        trial.restart(&trial.everyone())?;
        trial.go()?;
        trial.heals()?;
    }
    Ok(())
}
