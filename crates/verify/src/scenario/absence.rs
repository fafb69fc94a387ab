//! Two disks of a group lose their last moment, and the member that knows it stays away for long.
//!
//! The two agree with each other and with all that the monitors have heard, so nothing but the
//! third shows that they are wrong. However long it takes, and whoever restarts meanwhile, the group
//! must take no write. The judge sees to it that no read is stale.

use std::thread;

use super::stale::{back_up_just_now, roll_back};
use super::trial::{LONG_ABSENCE, PROBE, Trial};
use super::{Result, Scenario, require, scenario};
use crate::cluster::Cluster;

pub const ALL: &[Scenario] = &[
    scenario("long-absence", "two barely old disks wait, with the gateways running", alone)
        .on_three_nodes(),
    scenario("long-absence-new-gateways", "the same, with gateways that forget too", new_gateways)
        .on_three_nodes()
        .losing_gateways(),
    scenario("long-absence-new-monitors", "the same, with monitors that heard less", new_monitors)
        .on_three_nodes()
        .losing_gateways(),
    scenario("long-absence-cold", "the same, after every process has restarted", cold)
        .on_three_nodes()
        .losing_gateways(),
    scenario("long-absence-restarts", "all but the third restart twice more", restarts)
        .on_three_nodes()
        .losing_gateways(),
    scenario("long-absence-with-spares", "other nodes stand ready to rebuild from the two", spares)
        .losing_gateways(),
];

/// Every process in `roles` restarts whenever the two nodes do, which is `starts` times.
fn play(trial: &Trial, roles: &[&str], starts: u32) -> Result {
    let (cluster, load, nodes) = (&trial.cluster, &trial.clients.load, trial.probed()?);
    let mut returning: Vec<_> = roles.iter().flat_map(|role| cluster.names(role)).collect();
    returning.extend_from_slice(&nodes[..2]);

    // Monitors that are to die go first, so that no heartbeat tells them of the writes to be lost.
    if roles.contains(&"monitor") {
        trial.each(&cluster.names("monitor"), Cluster::kill)?;
    }
    let backups = back_up_just_now(trial, &nodes[..2])?;
    let victims = [&nodes[2..], &returning[..]].concat();
    cluster.strike(&victims)?;
    trial.each(&victims, Cluster::kill)?;
    roll_back(&backups)?;

    let since = load.now();
    for _ in 0..starts {
        trial.each(&returning, Cluster::restart)?;
        thread::sleep(LONG_ABSENCE / starts.min(2));
    }
    let (_, acknowledged) = load.writes_since(PROBE, since);
    require(acknowledged == 0, format!("two old disks acknowledged {acknowledged} writes"))?;
    Ok(cluster.restart(&nodes[2])?)
}

fn alone(trial: &Trial) -> Result {
    play(trial, &[], 1)
}

fn new_gateways(trial: &Trial) -> Result {
    play(trial, &["gateway"], 1)
}

fn new_monitors(trial: &Trial) -> Result {
    play(trial, &["monitor"], 1)
}

fn cold(trial: &Trial) -> Result {
    play(trial, &["gateway", "monitor"], 1)
}

fn restarts(trial: &Trial) -> Result {
    play(trial, &["gateway", "monitor"], 3)
}

fn spares(trial: &Trial) -> Result {
    trial.cluster.run("config set rebuild-after 2s")?;
    cold(trial)
}
