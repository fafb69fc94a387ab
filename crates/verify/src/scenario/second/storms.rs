//! Faults drawn at random, while tenants and an operator check every answer.

use std::time::Duration;

use rustix::process::Signal;

use super::client::Tenant;
use super::faults::{Fault, filter, plain_storm, start_operator, storm, tear_disks};
use super::second;
use super::trial::{Background, Trial, USUAL_LIMIT, after, sleep, without};
use crate::cluster::{Backup, Status};
use crate::scenario::{Needs, Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("storm", "a minute of crashes, cuts and sick disks, two at a time", two_at_once)
        .on_fuse()
        .long(),
    second("storm-of-three", "the same three at a time, with five monitors", three_at_once)
        .with_nodes(9)
        .with_five_monitors()
        .on_fuse()
        .long(),
    second("storm-with-amnesia", "the same, while a node and a monitor keep forgetting", amnesic)
        .with_nodes(5)
        .on_fuse(),
    second("storm-when-full", "the same, while tenants want more than there is", when_full)
        .with_disks_of(256 << 20)
        .on_fuse()
        .long(),
    second("gateways-cut-off", "gateways that hear no monitor follow failovers", gateways_cut_off)
        .on_fuse(),
    second("no-verdicts", "crashes, pauses and cuts are not held against a disk", no_verdicts)
        .on_fuse()
        .long(),
    second("sick-at-start", "a disk fails as its node starts, and then recovers", sick_at_start)
        .needing(Needs::FuseInjector),
    second("repair-at-peak", "repair ends while tenants take all that disks give", repair_at_peak)
        .on_fuse()
        .long(),
    second("blackouts", "everything dies again and again, and one node stays away", blackouts)
        .on_fuse(),
];

fn set_up(trial: &Trial) -> Result<Background> {
    trial.every_disk("volatile on")?;
    trial.run("config set rebuild-after 3s")?;
    trial.admit(Tenant::new("roaming", 8, &[0, 1]).roaming())?;
    trial.admit_usual()?;
    Ok(start_operator(trial))
}

fn two_at_once(trial: &Trial) -> Result {
    let operator = set_up(trial)?;
    plain_storm(trial, after(60))?;
    operator.finish()
}

fn three_at_once(trial: &Trial) -> Result {
    let operator = set_up(trial)?;
    storm(trial, after(60), 3, |_| Ok(()))?;
    operator.finish()
}

/// One node and one monitor keep coming back old or empty.
fn storm_with_amnesia(trial: &Trial) -> Result {
    let mut forgetful = ["node-0", "monitor-0"].map(|name| (name, Vec::<Backup>::new()));
    storm(trial, after(60), 2, |victims| {
        let (name, saved) = &mut forgetful[trial.pick(&[0, 1])];
        if victims.iter().any(|victim| victim == name) || trial.chance(0.5) {
            return Ok(());
        }
        trial.kill(&[*name])?;
        // The first copy is kept, and the latest two.
        if saved.len() == 3 {
            saved.remove(1);
        }
        saved.push(trial.cluster.back_up(name)?);
        if trial.chance(0.7) {
            trial.note(format!("roll back {name}"));
            trial.pick(&Vec::from_iter(saved.iter())).restore()?;
        } else {
            trial.wipe(&[*name])?;
        }
        trial.restart(&[*name])
    })
}

fn amnesic(trial: &Trial) -> Result {
    let operator = set_up(trial)?;
    storm_with_amnesia(trial)?;
    operator.finish()
}

/// Each tenant takes a segment of 256 KiB in each chunk, which is half as much again as there is.
fn when_full(trial: &Trial) -> Result {
    trial.run("config set rebuild-after 3s")?;
    for number in 0..3 {
        let tenant = Tenant::new(format!("greedy-{number}"), 800, &[number % 2]);
        trial.admit(tenant.tolerating_no_space())?;
    }
    storm_with_amnesia(trial)?;
    require(trial.audit()?.iter().any(|it| it.get("refused") > 0.0), "the cluster never filled")
}

fn gateways_cut_off(trial: &Trial) -> Result {
    trial.admit_usual()?;
    filter(trial, &trial.monitors(), &trial.gateways(), "drop")?;
    filter(trial, &trial.gateways(), &trial.monitors(), "drop")?;
    for node in [trial.nodes(), trial.nodes()].concat() {
        trial.kill(&[&node])?;
        trial.audit()?;
        trial.restart(&[&node])?;
        trial.heals()?;
    }
    trial.perform("heal-links")
}

fn no_verdicts(trial: &Trial) -> Result {
    let operator = set_up(trial)?;
    let faults = [Fault::Crash, Fault::Pause, Fault::Isolate].repeat(6);
    for (fault, node) in faults.into_iter().zip(trial.nodes()[..5].iter().cycle()) {
        let undo = fault.strike(trial, node)?;
        sleep(trial.pick(&[0.1, 0.3, 1.0, 3.0]));
        undo.perform(trial)?;
        let blamed = trial.heals()?.nodes.into_iter().filter(|it| it.times_sidelined > 0);
        let blamed = Vec::from_iter(blamed.map(|it| it.name));
        require(blamed.is_empty(), format!("after a {fault:?} of {node}, sidelined: {blamed:?}"))?;
    }
    operator.finish()
}

fn sick_at_start(trial: &Trial) -> Result {
    trial.admit_usual()?;
    for (node, order) in trial.nodes().iter().zip(["eio 1", "eio 0.1", "eio 0.01", "stall"]) {
        trial.kill(&[node])?;
        trial.perform(format!("disk {node} {order}"))?;
        trial.restart(&[node])?;
        sleep(1.0);
        trial.perform(format!("disk {node} heal"))?;
        require(trial.is_alive(node), format!("{node} ended, for a passing `{order}`"))?;
    }
    Ok(())
}

fn repair_at_peak(trial: &Trial) -> Result {
    trial.run("config set rebuild-after 1s")?;
    trial.admit(Tenant::new("bystander", 16, &[1]).at_rate(100))?;
    let uri = trial.cluster.create_volume("hog", 256 << 20)?;
    let job = format!("--name=hog --uri={uri} --size=256M --iodepth=64");
    let mut fill = trial.fio(&format!("{job} --rw=write --bs=1M"))?;
    require(fill.exits_within(Duration::from_secs(USUAL_LIMIT))?, "the fill did not end")?;
    trial.every_disk("limit 30 2000")?;
    let loads = ["--rw=randwrite --bs=4k", "--rw=randrw --bs=96k", "--rw=write --bs=1M"];
    for (node, load) in trial.nodes().iter().zip(loads) {
        let hog = trial.fio(&format!("{job} {load} --time_based --runtime=900"))?;
        sleep(2.0);
        trial.kill(&[node])?;
        sleep(2.0);
        trial.wait_until(&format!("a rebuild beside {load}"), USUAL_LIMIT, Status::is_clean)?;
        trial.wipe(&[node])?;
        trial.restart(&[node])?;
        trial.wait_until(&format!("a refill beside {load}"), USUAL_LIMIT, Status::is_healthy)?;
        hog.signal(Signal::KILL)?;
    }
    Ok(())
}

fn blackouts(trial: &Trial) -> Result {
    let operator = set_up(trial)?;
    for absent in &trial.nodes()[..4] {
        trial.kill(&[&trial.monitors()[..], &trial.gateways()[1..]].concat())?;
        if trial.has_fuse {
            tear_disks(trial, &trial.nodes())?;
        }
        trial.kill(&trial.everyone())?;
        trial.restart(&without(&trial.everyone(), &[absent]))?;
        trial.audit()?;
        sleep(1.0);
        trial.restart(&[absent])?;
        trial.heals()?;
    }
    operator.finish()
}
