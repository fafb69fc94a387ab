//! A node that lags is out of its groups, and must not come back by any way but catching up.

use rustix::process::Signal;

use super::races::{leave_only, race, settle, with_hiccups, with_hiccups_of};
use super::rewinds::{copy_before_writes, go_on_from};
use super::trial::{HEALING_LIMIT, Trial, USUAL_LIMIT, after, sleep, wait_for, without};
use super::upkeep::{back_up_monitors, restore_monitors, wait_for_groups};
use crate::cluster::Backup;
use crate::scenario::{Needs, Result, Scenario};

pub const ALL: &[Scenario] = &[
    lag("laggards-in-turn", "a node that has caught up relieves a later laggard", 3, in_turn),
    lag("laggards-and-orders", "orders that move or end lags, amid stalls", 5, and_orders),
    lag("laggards-and-splits", "the groups split amid stalls", 3, and_splits),
    lag("laggard-and-restore", "the monitors are backed up and lost during lags", 4, and_restore),
    lag("laggard-and-two-rewound", "only a laggard's disk has not gone back", 3, and_two_rewound),
];

const fn lag(
    name: &'static str,
    about: &'static str,
    nodes: usize,
    play: fn(&Trial) -> Result,
) -> Scenario {
    race(name, about, nodes, play).needing(Needs::FuseInjector).long()
}

/// Hangs a node's disk, and waits until the cluster has noticed.
fn make_lag(trial: &Trial, node: &str) -> Result {
    trial.perform(format!("disk {node} stall"))?;
    trial.wait_until("a lag", USUAL_LIMIT, |status| !status.is(node, "up")).map(drop)
}

/// Each copy is then proved, by emptying the other two.
fn in_turn(trial: &Trial) -> Result {
    trial.admit_three(24)?;
    for survivor in trial.nodes() {
        let mut stuck = survivor.clone();
        make_lag(trial, &stuck)?;
        for _ in 0..3 {
            let next = trial.pick(&without(&trial.nodes(), &[&stuck]));
            sleep(trial.pick(&[0.02, 0.2]));
            trial.perform(format!("disk {next} stall"))?;
            sleep(trial.pick(&[0.0, 0.01, 0.1]));
            trial.perform(format!("disk {stuck} heal"))?;
            trial.audit()?;
            stuck = next;
        }
        trial.perform(format!("disk {stuck} heal"))?;
        leave_only(trial, &survivor)?;
    }
    Ok(())
}

fn and_orders(trial: &Trial) -> Result {
    trial.admit_three(48)?;
    let is_over = after(25);
    with_hiccups(trial, 0.4, || {
        while !is_over() {
            let node = trial.pick(&trial.nodes());
            let [order, undo] = trial.pick(&[
                ["config set isolation off".into(), "config set isolation on".into()],
                [format!("node drain {node}"), format!("node undrain {node}")],
                [format!("node sideline {node}"), format!("node readmit {node}")],
            ]);
            trial.attempt(order);
            sleep(trial.pick(&[0.0, 0.05, 0.5]));
            trial.insist(undo)?;
            sleep(trial.between(0.0, 0.5));
        }
        Ok(())
    })?;
    settle(trial)
}

/// A split waits for a clean cluster, so the stalls are few, and nobody stays sidelined.
fn and_splits(trial: &Trial) -> Result {
    trial.admit_three(64)?;
    let founders = trial.nodes();
    for (nodes, groups) in [(6, 512), (9, 1024)] {
        trial.cluster.add_nodes(nodes)?;
        with_hiccups_of(trial, &founders, 1.0, || {
            wait_for("a split", HEALING_LIMIT, || {
                settle(trial).map(|()| wait_for_groups(trial, groups, 1).ok())
            })?;
            sleep(3.0);
            Ok(())
        })?;
    }
    settle(trial)
}

/// The backup knows of one laggard, and the disks perhaps of another.
fn and_restore(trial: &Trial) -> Result {
    trial.admit_three(24)?;
    for _ in 0..4 {
        let [earlier, later] = [(); 2].map(|()| trial.pick(&trial.nodes()));
        make_lag(trial, &earlier)?;
        let backup = back_up_monitors(trial)?;
        trial.perform(format!("disk {earlier} heal"))?;
        sleep(trial.pick(&[0.0, 0.5]));
        make_lag(trial, &later)?;
        sleep(trial.pick(&[0.02, 0.3]));
        trial.signal(&trial.everyone(), Signal::KILL)?;
        trial.perform(format!("disk {later} heal"))?;
        restore_monitors(trial, &backup)?;
        settle(trial)?;
    }
    Ok(())
}

/// Tenants are held, so the laggard has every write, and the other two forget some that all three had.
fn and_two_rewound(trial: &Trial) -> Result {
    trial.admit_three(12)?;
    for laggard_dies in [false, true, false, true] {
        let two = trial.sample(&trial.nodes(), 2);
        let laggard = without(&trial.nodes(), &two);
        let copy = || copy_before_writes(trial, &two, Signal::TERM);
        let saved = wait_for("a moment without a lag", HEALING_LIMIT, copy)?;
        make_lag(trial, &laggard[0])?;
        trial.signal(&two, Signal::STOP)?;
        trial.go()?;
        let rebooted = [two, trial.gateways()].concat();
        trial.power_off(&rebooted)?;
        if laggard_dies {
            trial.signal(&laggard, Signal::KILL)?;
        }
        saved.iter().try_for_each(Backup::restore)?;
        trial.restart(&rebooted)?;
        sleep(3.0);
        trial.perform(format!("disk {} heal", laggard[0]))?;
        if laggard_dies {
            trial.restart(&laggard)?;
        }
        sleep(1.0);
        go_on_from(trial, &laggard)?;
    }
    Ok(())
}
