//! Two disks of a group lose their last moment, and the member that knows it stays away for long.
//!
//! The two agree with each other and with all that the monitors have heard, so nothing but the
//! third shows that they are wrong. However long it takes, and whoever restarts meanwhile, the group
//! must take no write. The judge sees to it that no read is stale.

use std::thread;

use super::stale::{back_up_just_now, roll_back};
use super::trial::{LONG_ABSENCE, PROBE, Trial, sleep};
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
    scenario("long-absence-reboot", "the nodes' hosts have rebooted, and so know nothing", reboot)
        .on_three_nodes()
        .losing_gateways(),
    scenario("old-survivor", "the only member to return is barely old, and waits", old_survivor),
    scenario("sound-survivor", "the only member to return is current, and goes on", sound_survivor),
    scenario("site-killed", "a node and a monitor stay down, and all goes on", site_killed)
        .with_five_monitors()
        .losing_gateways(),
    scenario(
        "site-rebooted",
        "a node stays down after an orderly reboot, and all goes on",
        site_rebooted,
    )
    .on_three_nodes()
    .losing_gateways(),
    scenario("site-power-cut", "the same after a power cut, on an operator's word", site_power_cut)
        .with_five_monitors()
        .losing_gateways(),
];

/// Every process in `roles` restarts whenever the two nodes do, which is `starts` times.
fn play(
    trial: &Trial,
    roles: &[&str],
    starts: u32,
    stop: fn(&Cluster, &str) -> crate::cluster::Result<()>,
) -> Result {
    let (cluster, load, nodes) = (&trial.cluster, &trial.clients.load, trial.probed()?);
    let mut returning: Vec<_> = roles.iter().flat_map(|role| cluster.names(role)).collect();
    returning.extend_from_slice(&nodes[..2]);

    trial.hold_three_copies()?;
    // Monitors that are to die go first, so that no heartbeat tells them of the writes to be lost.
    // They die with lagging allowed, and return so. The freeze lets no node lag rightly before that.
    let monitors_die = roles.contains(&"monitor");
    if monitors_die {
        trial.freeze(&cluster.names("node"))?;
        trial.each(&cluster.names("monitor"), Cluster::kill)?;
        trial.each(&cluster.names("node"), Cluster::resume)?;
    }
    let backups = back_up_just_now(trial, &nodes[..2])?;
    if !monitors_die {
        trial.freeze(&nodes)?;
    }
    let victims = [&nodes[2..], &returning[..]].concat();
    cluster.strike(&victims)?;
    trial.each(&victims, Cluster::kill)?;
    trial.each(&nodes, stop)?;
    roll_back(&backups)?;

    let since = load.now();
    for _ in 0..starts {
        trial.each(&returning, Cluster::restart)?;
        trial.leader()?;
        thread::sleep(LONG_ABSENCE / starts.min(2));
    }
    let (_, acknowledged) = load.writes_since(PROBE, since);
    require(acknowledged == 0, format!("two old disks acknowledged {acknowledged} writes"))?;
    Ok(cluster.restart(&nodes[2])?)
}

fn alone(trial: &Trial) -> Result {
    play(trial, &[], 1, Cluster::kill)
}

fn new_gateways(trial: &Trial) -> Result {
    play(trial, &["gateway"], 1, Cluster::kill)
}

fn new_monitors(trial: &Trial) -> Result {
    play(trial, &["monitor"], 1, Cluster::kill)
}

fn cold(trial: &Trial) -> Result {
    play(trial, &["gateway", "monitor"], 1, Cluster::kill)
}

fn restarts(trial: &Trial) -> Result {
    play(trial, &["gateway", "monitor"], 3, Cluster::kill)
}

fn spares(trial: &Trial) -> Result {
    trial.cluster.run("config set rebuild-after 2s")?;
    cold(trial)
}

fn reboot(trial: &Trial) -> Result {
    play(trial, &["gateway", "monitor"], 2, Cluster::power_off)
}

fn old_survivor(trial: &Trial) -> Result {
    let (cluster, nodes) = (&trial.cluster, trial.probed()?);
    trial.probe_refuses_writes("by a survivor whose disk is old", || {
        let backups = back_up_just_now(trial, &nodes[..1])?;
        cluster.strike(&nodes)?;
        trial.each(&nodes, Cluster::kill)?;
        roll_back(&backups)?;
        Ok(cluster.restart(&nodes[0])?)
    })?;
    trial.each(&nodes[1..], Cluster::restart).map(drop)
}

fn sound_survivor(trial: &Trial) -> Result {
    let nodes = trial.probed()?;
    trial.strike_at_three_copies(&nodes)?;
    trial.cluster.restart(&nodes[0])?;
    trial.audit("from one survivor")?;
    trial.serves("from one survivor")?;
    trial.each(&nodes[1..], Cluster::restart).map(drop)
}

/// Starts every process but one monitor and one node, and returns those.
fn start_all_but_two(trial: &Trial, node: &str) -> Result<[String; 2]> {
    let absent = [trial.cluster.names("monitor").remove(0), node.to_owned()];
    let mut present = trial.cluster.others(node);
    present.retain(|name| !absent.contains(name));
    trial.each(&present, Cluster::restart)?;
    Ok(absent)
}

fn goes_on_without(trial: &Trial, absent: &[String]) -> Result {
    trial.audit("with some still down")?;
    trial.serves("with some still down")?;
    trial.each(absent, Cluster::restart).map(drop)
}

fn site_killed(trial: &Trial) -> Result {
    let [node, ..] = trial.probed()?;
    trial.cluster.kill_all()?;
    goes_on_without(trial, &start_all_but_two(trial, &node)?)
}

fn site_rebooted(trial: &Trial) -> Result {
    let (cluster, [node, ..]) = (&trial.cluster, trial.probed()?);
    let hosts = [cluster.names("monitor"), cluster.names("node")].concat();
    trial.each(&hosts, Cluster::terminate)?;
    trial.each(&hosts, Cluster::power_off)?;
    trial.each(&cluster.others(&node), Cluster::restart)?;
    goes_on_without(trial, &[node])
}

/// The operator does just what the commands advise.
fn site_power_cut(trial: &Trial) -> Result {
    let (cluster, [node, ..]) = (&trial.cluster, trial.probed()?);
    cluster.kill_all()?;
    trial.each(&[cluster.names("monitor"), cluster.names("node")].concat(), Cluster::power_off)?;
    let absent = start_all_but_two(trial, &node)?;
    let complaint = cluster.run("status").unwrap_or_else(|error| error.to_string());
    require(complaint.contains("ballast monitor declare-lost"), complaint)?;
    cluster.run(&format!("monitor declare-lost {} --yes", absent[0]))?;

    trial.wait_until("the node to be missed", |status| status.is(&node, "down"))?;
    let order = format!("node declare-lost {node}");
    let is_advised = (0..100).any(|_| {
        sleep(0.1);
        cluster.run("status --json").is_ok_and(|status| status.contains(&order))
    });
    require(is_advised, "status does not say how to go on")?;
    cluster.run(&format!("{order} --yes"))?;
    goes_on_without(trial, &absent)
}
