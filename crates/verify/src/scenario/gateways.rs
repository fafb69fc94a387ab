//! Gateways that die or hang, and clients that come back, with writes still in the air.

use super::trial::{LONE, LONE_CLIENT, RATE, Trial, sleep};
use super::{Error, Needs, Result, Scenario, require, scenario};
use crate::cluster::Cluster;
use crate::nbd::{self, Connection};

pub const ALL: &[Scenario] = &[
    scenario("kill-gateway", "a gateway is killed, and its clients reconnect", kill_gateway)
        .losing_gateways(),
    scenario("reconnect", "a client hangs up on slow writes, and is back at once", reconnect),
    scenario("take-from-dead", "a volume moves from a dead gateway", take_from_dead)
        .losing_gateways(),
    scenario("take-from-paused", "a gateway wakes to find its volume taken", take_from_paused)
        .losing_gateways(),
    scenario(
        "take-from-cut-off",
        "a gateway loses its volume, but not the nodes",
        take_from_cut_off,
    )
    .needing(Needs::Cuts)
    .losing_gateways(),
    scenario("share-while-open", "a volume is shared and unshared, to migrate", share_while_open),
    scenario(
        "pause-gateway",
        "a gateway sleeps past its leases, and nobody takes them",
        pause_gateway,
    ),
];

/// So that there are writes in flight at any moment, and for long enough to be overtaken.
fn slow_all_disks(trial: &Trial) -> Result {
    trial.every_disk("slow 0 60 0.3")?;
    sleep(0.3);
    Ok(())
}

fn kill_gateway(trial: &Trial) -> Result {
    slow_all_disks(trial)?;
    for gateway in ["gateway-0", "gateway-1", "gateway-0", "gateway-1"] {
        trial.cluster.restart(gateway)?;
        trial.serves("after a gateway restarted")?;
    }
    trial.every_disk("heal")
}

fn reconnect(trial: &Trial) -> Result {
    slow_all_disks(trial)?;
    for _ in 0..6 {
        trial.clients.load.hang_up(LONE_CLIENT);
        trial.serves("after a client reconnected")?;
    }
    trial.every_disk("heal")
}

/// The first client stays connected to the old gateway for as long as that lets it.
fn take_over(
    trial: &Trial,
    silence: impl FnOnce(&Cluster) -> crate::cluster::Result<()>,
) -> Result {
    let rival = Connection::<()>::open(&trial.cluster.uri(0, "lone"));
    require(matches!(rival, Err(nbd::Error::Refused(_))), "two gateways opened one volume")?;
    let load = &trial.clients.load;
    slow_all_disks(trial)?;
    load.retire(LONE_CLIENT);
    silence(&trial.cluster)?;
    let heir = load.add_client(LONE, &trial.cluster.gateways()[0], RATE);
    load.serves_client(heir, super::trial::HEALING_LIMIT)
        .map_err(|stuck| Error::Stuck(stuck, "in taking a volume over".into()))?;
    trial.every_disk("heal")
}

fn take_from_dead(trial: &Trial) -> Result {
    take_over(trial, |cluster| cluster.kill("gateway-1"))?;
    Ok(trial.cluster.restart("gateway-1")?)
}

fn take_from_paused(trial: &Trial) -> Result {
    take_over(trial, |cluster| cluster.pause("gateway-1"))?;
    Ok(trial.cluster.resume("gateway-1")?)
}

fn take_from_cut_off(trial: &Trial) -> Result {
    take_over(trial, |cluster| cluster.cut(&["gateway-1"], &cluster.names("monitor")))?;
    sleep(2.0);
    Ok(trial.cluster.heal_links()?)
}

fn share_while_open(trial: &Trial) -> Result {
    let (load, gateways) = (&trial.clients.load, trial.cluster.gateways());
    load.treat_as_shared(LONE);
    let mut leaving = LONE_CLIENT;
    for gateway in [&gateways[0], &gateways[1], &gateways[0]] {
        trial.cluster.run("volume share lone")?;
        let arriving = load.add_client(LONE, gateway, RATE);
        trial.serves("on two gateways")?;
        load.retire(leaving);
        load.hang_up(leaving);
        leaving = arriving;
        trial.run_soon("volume unshare lone")?;
        trial.serves("on one gateway again")?;
    }
    Ok(())
}

fn pause_gateway(trial: &Trial) -> Result {
    let [primary, ..] = &trial.probed()?;
    trial.cluster.pause("gateway-0")?;
    trial.cluster.restart(primary)?;
    sleep(15.0);
    Ok(trial.cluster.resume("gateway-0")?)
}
