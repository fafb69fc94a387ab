//! Cuts in the network. Each must end in service, while it lasts.

use super::trial::{Trial, sleep};
use super::{Needs, Result, Scenario, scenario};

pub const ALL: &[Scenario] = &[
    cutting("cut-node", "a primary is cut off from everything", cut_node),
    cutting("cut-one-way", "a node can send but not hear, and then the reverse", cut_one_way),
    cutting("cut-two-nodes", "two nodes lose each other, but not the monitors", cut_two_nodes),
    cutting("cut-gateway-node", "one gateway loses one node", cut_gateway_node),
    cutting("cut-node-monitors", "a primary loses the monitors alone", cut_node_monitors),
    cutting("cut-gateway-monitors", "a gateway's leases run out", cut_gateway_monitors),
    cutting("cut-leader", "the leading monitor is cut off with a primary", cut_leader),
    cutting("cut-with-gateway", "a gateway is cut off with an old primary", cut_with_gateway)
        .losing_gateways(),
    cutting("lost-answers", "writes commit unknown to their gateway, which retries", lost_answers),
    cutting("lossy-link", "a node loses a fifth of its packets", lossy_link),
];

const fn cutting(name: &'static str, about: &'static str, play: fn(&Trial) -> Result) -> Scenario {
    scenario(name, about, play).needing(Needs::Cuts)
}

fn serves_until_healed(trial: &Trial) -> Result {
    trial.serves("during a cut")?;
    sleep(3.0);
    trial.audit("during a cut")?;
    trial.serves("later in a cut")?;
    trial.cluster.heal_links()?;
    trial.heals("after a cut")
}

fn cut_node(trial: &Trial) -> Result {
    trial.cluster.isolate(&trial.probed()?[0])?;
    serves_until_healed(trial)
}

fn cut_one_way(trial: &Trial) -> Result {
    let [deaf, mute, _] = &trial.probed()?;
    trial.each(&trial.cluster.others(deaf), |it, other| it.cut_one_way(other, deaf))?;
    serves_until_healed(trial)?;
    trial.each(&trial.cluster.others(mute), |it, other| it.cut_one_way(mute, other))?;
    serves_until_healed(trial)
}

fn cut_two_nodes(trial: &Trial) -> Result {
    let [primary, backup, _] = &trial.probed()?;
    trial.cluster.cut(&[primary], &[backup])?;
    serves_until_healed(trial)?;
    let [primary, _, backup] = &trial.probed()?;
    trial.cluster.cut_one_way(backup, primary)?;
    serves_until_healed(trial)
}

fn cut_gateway_node(trial: &Trial) -> Result {
    trial.cluster.cut(&["gateway-0"], &trial.probed()?[..1])?;
    serves_until_healed(trial)
}

fn cut_node_monitors(trial: &Trial) -> Result {
    trial.cluster.cut(&trial.probed()?[..1], &trial.cluster.names("monitor"))?;
    serves_until_healed(trial)
}

fn cut_gateway_monitors(trial: &Trial) -> Result {
    trial.cluster.cut(&["gateway-0"], &trial.cluster.names("monitor"))?;
    sleep(15.0);
    serves_until_healed(trial)
}

fn split_off(trial: &Trial, side: &[&str]) -> Result {
    let mut rest = trial.cluster.others(side[0]);
    rest.retain(|name| !side.contains(&name.as_str()));
    Ok(trial.cluster.cut(side, &rest)?)
}

fn cut_leader(trial: &Trial) -> Result {
    split_off(trial, &[&trial.leader()?, &trial.probed()?[0]])?;
    serves_until_healed(trial)
}

/// The shared volume goes on being written on the larger side, and the lone node must not answer for it.
fn cut_with_gateway(trial: &Trial) -> Result {
    split_off(trial, &["gateway-0", &trial.probed()?[0]])?;
    sleep(15.0);
    Ok(trial.cluster.heal_links()?)
}

/// The other gateway reads and overwrites those blocks meanwhile, so a write that took effect twice
/// would show. Slow disks see to it that many are in flight at each cut.
fn lost_answers(trial: &Trial) -> Result {
    let nodes = trial.cluster.names("node");
    for gateway in ["gateway-0", "gateway-1"].repeat(2) {
        trial.every_disk("slow 0 40 1")?;
        sleep(0.3);
        trial.cluster.cut(&[gateway], &nodes)?;
        trial.every_disk("heal")?;
        sleep(3.0);
        trial.cluster.heal_links()?;
        trial.heals("after a gateway lost its answers")?;
    }
    Ok(())
}

fn lossy_link(trial: &Trial) -> Result {
    let [primary, ..] = &trial.probed()?;
    trial.cluster.lose(&[primary], &trial.cluster.others(primary), 20)?;
    serves_until_healed(trial)
}
