//! Nodes that die, pause and return.

use super::trial::{Trial, sleep};
use super::{Needs, Result, Scenario, require, scenario};
use crate::cluster::{Cluster, Status};
use crate::nbd::{Command, Connection};

pub const ALL: &[Scenario] = &[
    scenario("no-fault", "overlapping, partial and trimming writes, with no fault", no_fault),
    scenario("kill-node", "each member of a group is killed in turn, and returns", kill_node),
    scenario("restart-at-once", "a node is back before anyone has missed it", restart_at_once),
    scenario("kill-everything", "every process is killed at once, and `up` runs again", kill_all)
        .losing_gateways(),
    scenario("kill-everything-on-disk", "the same, on the machine's own disk", kill_all)
        .on_disk()
        .losing_gateways(),
    scenario("power-loss", "disks lose unsynced sectors: one, and then all", power_loss)
        .needing(Needs::FuseInjector)
        .losing_gateways(),
    scenario("pause-primary", "a primary wakes to find itself replaced", pause_primary),
    scenario("pause-in-rebalance", "a node pauses for 40 s during a drain", pause_in_rebalance)
        .bulky(),
    scenario("two-of-three", "two of three nodes are down: no write is taken", two_of_three)
        .on_three_nodes(),
    scenario("two-of-six", "two members are down: no write until a second copy", two_of_six),
    scenario(
        "one-rack-left",
        "a copy moves within the last rack: no write is taken",
        one_rack_left,
    )
    .in_racks(3),
    scenario(
        "one-after-another",
        "the last to hold the newest data returns last",
        one_after_another,
    )
    .on_three_nodes(),
    scenario("pause-everything", "every process is paused for 15 s", pause_everything),
    scenario("recreate", "a volume is deleted and made anew while a node is away", recreate)
        .on_three_nodes(),
    scenario("one-stays-down", "every node dies, and one does not come back", one_stays_down),
    scenario("declare-lost", "a survivor that has lost power waits for an operator", declare_lost),
];

fn no_fault(trial: &Trial) -> Result {
    sleep(5.0);
    // On a busy machine any node may lag for a moment, but none may be given up.
    let status = trial.wait_until("a healthy cluster with no fault", Status::is_healthy)?;
    let events = trial.cluster.run("events")?;
    let is_calm =
        status.nodes.iter().all(|node| node.times_sidelined == 0) && !events.contains(" down ");
    require(is_calm, format!("with no fault, the events are:\n{events}"))
}

fn kill_node(trial: &Trial) -> Result {
    for node in &trial.probed()? {
        trial.cluster.kill(node)?;
        trial.serves("with a node dead")?;
        trial.audit("with a node dead")?;
        let status = trial.wait_until("a node down", |status| status.is(node, "down"))?;
        require(status.groups.degraded > 0, "a node is dead, but no group is degraded")?;
        trial.cluster.restart(node)?;
        trial.heals("after a node's return")?;
    }
    Ok(())
}

fn restart_at_once(trial: &Trial) -> Result {
    let [primary, backup, _] = &trial.probed()?;
    for round in 0..12 {
        trial.cluster.restart(if round % 3 == 2 { backup } else { primary })?;
        sleep(0.07 * f64::from(round));
    }
    Ok(())
}

fn kill_all(trial: &Trial) -> Result {
    for _ in 0..4 {
        trial.cluster.kill_all()?;
        trial.cluster.up()?;
        trial.serves("after every process was killed")?;
    }
    Ok(())
}

fn power_loss(trial: &Trial) -> Result {
    let cluster = &trial.cluster;
    let cut_power = |nodes: &[String], victims: &[String], seed: u64| {
        trial.each(nodes, |it, node| it.disk_fault(node, "stall"))?;
        cluster.strike(victims)?;
        trial.each(nodes, |it, node| it.disk_fault(node, &format!("powerloss {seed}")))?;
        trial.each(nodes, |it, node| it.disk_fault(node, "heal")).map(drop)
    };
    trial.every_disk("volatile on")?;
    for round in 0..4 {
        trial.heals("before a power loss")?;
        let one = &trial.probed()?[round % 3..][..1];
        cut_power(one, one, trial.seed + round as u64)?;
        cluster.restart(&one[0])?;
        sleep(0.4 * round as f64);
        cut_power(&cluster.names("node"), &cluster.everyone(), trial.seed + round as u64)?;
        cluster.kill_all()?;
        cluster.up()?;
    }
    Ok(())
}

fn pause_primary(trial: &Trial) -> Result {
    for seconds in [0.1, 0.2, 0.3, 0.5, 1.0, 4.0] {
        let [primary, ..] = &trial.probed()?;
        trial.cluster.pause(primary)?;
        sleep(seconds);
        trial.cluster.resume(primary)?;
        trial.heals("after a pause")?;
    }
    Ok(())
}

fn pause_in_rebalance(trial: &Trial) -> Result {
    trial.every_disk("limit 40 0")?;
    let before = trial.cluster.status()?.bytes_copied;
    trial.cluster.run("node drain node-5")?;
    trial.wait_until("data on the move", |it| it.groups.moving > 0 && it.bytes_copied > before)?;
    trial.cluster.pause("node-0")?;
    let paused = std::time::Instant::now();
    trial.serves("with a node paused")?;
    trial.audit("with a node paused")?;
    sleep((40.0 - paused.elapsed().as_secs_f64()).max(0.0));
    trial.cluster.resume("node-0")?;
    trial.heals("after the pause")?;
    trial.every_disk("limit 0 0")?;
    trial.cluster.run("node undrain node-5")?;
    Ok(())
}

fn two_of_three(trial: &Trial) -> Result {
    for survivor in 0..3 {
        let mut dead = trial.probed()?.to_vec();
        dead.remove(survivor);
        let kill = || trial.each(&dead, Cluster::kill).map(drop);
        trial.probe_refuses_writes("with one node left", kill)?;
        trial.wait_until("every group stalled", |it| it.groups.stalled == it.groups.total)?;
        trial.cluster.restart(&dead[survivor % 2])?;
        trial.serves("with a second node back")?;
        trial.cluster.restart(&dead[1 - survivor % 2])?;
        trial.heals("with all three back")?;
    }
    Ok(())
}

/// The spare nodes' disks are stalled at first, so no second copy can be complete. Once writes go
/// on, the survivor is killed too, which proves that the second copy was.
fn two_of_six(trial: &Trial) -> Result {
    let members = trial.probed()?;
    let mut spare = trial.cluster.names("node");
    spare.retain(|node| !members.contains(node));
    trial.probe_refuses_writes("with one copy", || {
        trial.hold_three_copies()?;
        trial.each(&members[..2], Cluster::pause)?;
        trial.each(&spare, |it, node| it.disk_fault(node, "stall"))?;
        trial.allow_lagging()?;
        trial.cluster.strike(&members[..2])?;
        trial.each(&members[..2], Cluster::kill).map(drop)
    })?;
    trial.each(&spare, |it, node| it.disk_fault(node, "heal"))?;
    trial.serves("when a second copy could be made")?;
    trial.wait_until("no group with one copy", |it| it.groups.one_copy + it.groups.stalled == 0)?;
    trial.cluster.kill(&members[2])?;
    trial.audit("with all three first members dead")?;
    trial.each(&members, Cluster::restart).map(drop)
}

fn one_rack_left(trial: &Trial) -> Result {
    let nodes = trial.cluster.names("node");
    let [[old, new], second, third] = trial.probed()?.map(|member| {
        let at = nodes.iter().position(|node| *node == member).unwrap_or_default();
        [member, nodes[(at + 3) % 6].clone()]
    });
    trial.strike_at_three_copies(&third)?;
    trial.cluster.run(&format!("node drain {old}"))?;
    trial.wait_until("the copy to move", |_| {
        trial.cluster.acting("probe", 0).is_ok_and(|acting| acting.contains(&new))
    })?;
    trial.probe_refuses_writes("in one rack", || trial.each(&second, Cluster::kill).map(drop))?;
    trial.each(&second, Cluster::restart)?;
    trial.serves("with two racks")?;
    trial.cluster.run(&format!("node undrain {old}"))?;
    trial.each(&third, Cluster::restart).map(drop)
}

fn one_after_another(trial: &Trial) -> Result {
    let [first, second, third] = &trial.probed()?;
    trial.cluster.kill(first)?;
    trial.serves("with one node dead")?;
    trial.probe_refuses_writes("with only an outdated node alive", || {
        trial.each(&[second, third], Cluster::kill)?;
        Ok(trial.cluster.restart(first)?)
    })?;
    trial.cluster.restart(second)?;
    sleep(2.0);
    Ok(trial.cluster.restart(third)?)
}

fn pause_everything(trial: &Trial) -> Result {
    let all = trial.cluster.everyone();
    trial.each(&all, Cluster::pause)?;
    sleep(15.0);
    trial.each(&all, Cluster::resume).map(drop)
}

fn recreate(trial: &Trial) -> Result {
    let open = || {
        Ok::<_, super::Error>(Connection::open(&trial.cluster.create_volume("twice", 4 << 20)?)?)
    };
    let mut data = vec![9; 4 << 20];
    require(open()?.exchange(Command::Write, 0, &mut data)?.is_ok(), "a write failed")?;
    let [away, other, _] = &trial.probed()?;
    trial.cluster.kill(away)?;
    trial.run_soon("volume delete twice --yes")?;
    let mut second = open()?;
    trial.cluster.restart(away)?;
    trial.heals("after a node's return")?;
    trial.cluster.kill(other)?;
    let is_empty = second.exchange(Command::Read, 0, &mut data)?.is_ok() && !data.contains(&9);
    require(is_empty, "WRONG ANSWER: a new volume shows a deleted one's bytes")?;
    Ok(trial.cluster.restart(other)?)
}

fn one_stays_down(trial: &Trial) -> Result {
    let (nodes, [absent, ..]) = (trial.cluster.names("node"), trial.probed()?);
    trial.cluster.strike(&nodes)?;
    let others: Vec<_> = nodes.iter().filter(|node| **node != absent).collect();
    trial.each(&others, Cluster::restart)?;
    trial.audit("with one node still down")?;
    trial.serves("with one node still down")?;
    Ok(trial.cluster.restart(&absent)?)
}

fn declare_lost(trial: &Trial) -> Result {
    let members = trial.probed()?;
    trial.probe_refuses_writes("by a survivor whose disk may be old", || {
        trial.strike_at_three_copies(&members)?;
        trial.each(&members, Cluster::power_off)?;
        Ok(trial.cluster.restart(&members[2])?)
    })?;
    trial.each(&members[..2], |it, node| it.run(&format!("node declare-lost {node} --yes")))?;
    trial.audit("with two nodes declared lost")?;
    trial.serves("with two nodes declared lost")?;
    trial.each(&members[..2], Cluster::restart).map(drop)
}
