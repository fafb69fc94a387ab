//! Snapshots and clones among faults. The client judges each snapshot against a record of its
//! volume's changes: it must be the volume as it was at one moment of the command.

use rand::Rng;

use super::client::{Order, Tenant};
use super::faults::{Fault, Undo, filter};
use super::races::{
    black_out_all, forget_in_turn, hiccup_for, leave_only, race, rot_in_turn, settle, strike,
    with_hiccups, with_hiccups_of,
};
use super::trial::{Trial, sleep};
use crate::scenario::{Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    race("snapshots-in-hiccups", "snapshots are taken and judged amid stalls", 5, |trial| {
        curate(trial, || hiccup_for(trial, 0.5, 45.0))
    })
    .long(),
    race("snapshots-in-storm", "the same, among crashes and blackouts", 5, in_storm),
    race("each-copy-of-snapshots", "each copy's layers are proved in turn", 3, each_copy).long(),
    race("snapshots-and-silence", "a gateway outsleeps its lease, holding writes", 4, and_silence)
        .long(),
    race("snapshots-and-amnesia", "the same, while disks return old or empty", 4, |trial| {
        curate(trial, || forget_in_turn(trial, 6))
    })
    .long(),
    race("snapshots-and-rot", "the same, while bytes change on the disks", 4, |trial| {
        curate(trial, || rot_in_turn(trial))
    })
    .long(),
    race("snapshots-when-full", "writes are refused, and merges must find room", 4, when_full)
        .with_disks_of(256 << 20)
        .long(),
    race("snapshots-in-drains", "layers move while they are made and merged", 6, in_drains).long(),
];

fn begin(trial: &Trial, tolerated: &[i32]) -> Result {
    trial.every_disk("volatile on")?;
    let seed = trial.random().random();
    trial.client.add_curator(seed, tolerated)
}

fn finish(trial: &Trial) -> Result {
    trial.hold()?;
    settle(trial)?;
    let judged = trial.client.tell("curator", Order::Audit)?.get("moments judged");
    require(judged >= 5.0, "hardly any snapshot was taken")
}

fn curate(trial: &Trial, faults: impl FnOnce() -> Result) -> Result {
    begin(trial, &[])?;
    sleep(2.0);
    faults()?;
    finish(trial)
}

fn in_storm(trial: &Trial) -> Result {
    curate(trial, || {
        trial.run("config set rebuild-after 3s")?;
        with_hiccups(trial, 1.0, || {
            (0..3).try_for_each(|_| strike(trial, 18).and_then(|()| black_out_all(trial)))
        })
    })
}

fn each_copy(trial: &Trial) -> Result {
    curate(trial, || {
        trial.nodes().iter().try_for_each(|survivor| {
            with_hiccups(trial, 0.5, || strike(trial, 12))?;
            leave_only(trial, survivor)
        })
    })
}

/// It is paused, isolated, or unheard by the monitors or by the nodes. Then it sends what it held.
fn and_silence(trial: &Trial) -> Result {
    let silence = |turn: u32| {
        let gateway = [trial.pick(&trial.gateways())];
        let unheard_by = |others: Vec<_>| {
            filter(trial, &gateway, &others, "drop").map(|()| Undo::by("heal-links"))
        };
        let undo = match turn % 4 {
            0 => Fault::Pause.strike(trial, &gateway[0])?,
            1 => Fault::Isolate.strike(trial, &gateway[0])?,
            2 => unheard_by(trial.monitors())?,
            _ => unheard_by(trial.nodes())?,
        };
        sleep(trial.pick(&[1.0, 4.0, 7.0]));
        undo.perform(trial)?;
        sleep(2.0);
        Ok(())
    };
    let others = [trial.nodes(), trial.monitors()].concat();
    curate(trial, || with_hiccups_of(trial, &others, 1.0, || (0..12).try_for_each(silence)))
}

fn when_full(trial: &Trial) -> Result {
    begin(trial, &[libc::ENOSPC])?;
    sleep(5.0);
    trial.admit(Tenant::new("hog", 1200, &[0]).tolerating_no_space())?;
    with_hiccups(trial, 1.0, || strike(trial, 40))?;
    let refused = trial.client.tell("curator", Order::Hold)?.get("refused");
    require(refused > 0.0, "the cluster never filled")?;
    trial.client.remove("hog")?;
    trial.insist("volume delete hog --yes")?;
    finish(trial)
}

fn in_drains(trial: &Trial) -> Result {
    curate(trial, || {
        for node in &trial.nodes()[..3] {
            for order in ["drain", "undrain"] {
                trial.run(format!("node {order} {node}"))?;
                with_hiccups(trial, 0.5, || strike(trial, 4))?;
                settle(trial)?;
            }
        }
        Ok(())
    })
}
