//! Faults drawn at random, which overlap one another and each other's recovery.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::trial::{Trial, sleep};
use super::{Needs, Result, Scenario, require, scenario};
use crate::bench::{Fleet, Layout, Pace, Workload};
use crate::cluster::Action;

pub const ALL: &[Scenario] = &[
    scenario("random-mix", "kills, pauses, sick disks and drains, two at a time", without_cuts)
        .losing_gateways(),
    scenario("random-mix-with-cuts", "the same, with cuts among them", with_cuts)
        .needing(Needs::Cuts)
        .losing_gateways(),
    scenario(
        "random-mix-at-peak",
        "faults of nodes, beside tenants who take all they can",
        at_peak,
    ),
    scenario("random-mix-on-disk", "the first mix, on the machine's own disk", without_cuts)
        .on_disk()
        .losing_gateways(),
    Scenario {
        nodes: 4,
        ..scenario(
            "random-mix-with-amnesia",
            "the first mix, while one node keeps forgetting",
            with_amnesia,
        )
        .losing_gateways()
    },
    scenario("random-orders", "an operator who keeps changing their mind, among kills", orders),
];

const FAULTS: usize = 40;
const AT_ONCE: usize = 2;

/// Each fault and its undoing. `NODE` is a node, `ANY` is any process, and `OTHER` is another.
const ANYWHERE: &[(&str, &str)] = &[
    ("kill NODE", "restart NODE"),
    ("kill ANY", "restart ANY"),
    ("stop NODE", "restart NODE"),
    ("pause NODE", "resume NODE"),
    ("pause ANY", "resume ANY"),
    ("disk NODE stall", "disk NODE heal"),
    ("disk NODE slow 30 30 0.5", "disk NODE heal"),
    ("disk NODE eio 0.05", "disk NODE heal"),
    ("ballast node drain NODE", "ballast node undrain NODE"),
];
const CUTS: &[(&str, &str)] = &[
    ("isolate NODE", "heal-links"),
    ("isolate ANY", "heal-links"),
    ("cut NODE OTHER", "heal-links"),
    ("cut NODE OTHER", "heal-links"),
    ("lose ANY 10", "heal-links"),
];
const ORDERS: &[(&str, &str)] = &[
    ("ballast node sideline NODE", "ballast node readmit NODE"),
    ("ballast node reweight NODE 30", "ballast node reweight NODE 100"),
    ("ballast node drain NODE", "ballast node undrain NODE"),
    ("ballast scrub", "ballast volume resize busy --size 1G"),
    ("kill NODE", "restart NODE"),
    ("stop NODE", "restart NODE"),
];

fn without_cuts(trial: &Trial) -> Result {
    mix(trial, ANYWHERE, |_| Ok(()))
}

fn with_cuts(trial: &Trial) -> Result {
    mix(trial, &[ANYWHERE, CUTS].concat(), |_| Ok(()))
}

/// It is always the same node, so that no group ever has two bad disks.
fn with_amnesia(trial: &Trial) -> Result {
    const NODE: &str = "node-0";
    let (mut random, mut backup) = (SmallRng::seed_from_u64(!trial.seed), None);
    mix(trial, ANYWHERE, |victims| {
        if victims.contains(&NODE) || random.random_ratio(2, 3) {
            return Ok(());
        }
        trial.cluster.kill(NODE)?;
        match &backup {
            None => backup = Some(trial.cluster.back_up(NODE)?),
            Some(backup) if random.random_ratio(2, 3) => backup.restore()?,
            Some(_) => trial.cluster.wipe(NODE)?,
        }
        Ok(trial.cluster.restart(NODE)?)
    })
}

/// `meanwhile` runs after each fault, and is told whom those in force have struck.
fn mix(
    trial: &Trial,
    menu: &[(&str, &str)],
    mut meanwhile: impl FnMut(&[&str]) -> Result,
) -> Result {
    let mut random = SmallRng::seed_from_u64(trial.seed);
    trial.cluster.run("config set rebuild-after 3s")?;
    let mut in_force: Vec<(String, String)> = Vec::new();
    for _ in 0..FAULTS {
        let (fault, undoing) = menu.choose(&mut random).expect("a menu");
        let mut spared = trial.cluster.everyone();
        spared.retain(|name| in_force.iter().all(|(victim, _)| victim != name));
        let other = spared.swap_remove(random.random_range(0..spared.len()));
        spared.retain(|name| !fault.contains("NODE") || name.starts_with("node"));
        let victim = spared.choose(&mut random).expect("a process");
        let aim = |text: &str| {
            text.replace("NODE", victim).replace("ANY", victim).replace("OTHER", &other)
        };
        perform(trial, &aim(fault))?;
        in_force.push((victim.clone(), aim(undoing)));
        sleep(random.random_range(0.05..1.5));
        meanwhile(&in_force.iter().map(|(victim, _)| victim.as_str()).collect::<Vec<_>>())?;
        while in_force.len() >= AT_ONCE || !in_force.is_empty() && random.random() {
            perform(trial, &in_force.swap_remove(random.random_range(0..in_force.len())).1)?;
            sleep(random.random_range(0.0..0.5));
        }
    }
    in_force.iter().try_for_each(|(_, undoing)| perform(trial, undoing))?;
    // An order may have been lost for want of a quorum.
    trial.leader()?;
    trial.each(&trial.cluster.names("node"), |it, node| it.run(&format!("node undrain {node}")))?;
    Ok(())
}

/// Other faults may rightly keep an operator's command from working.
fn perform(trial: &Trial, words: &str) -> Result {
    let action: Action = words.parse().expect("the menu is well formed");
    let result = action.perform(Some(&trial.cluster));
    if words.starts_with("ballast") { Ok(()) } else { Ok(result?) }
}

fn orders(trial: &Trial) -> Result {
    mix(trial, ORDERS, |_| Ok(()))
}

fn at_peak(trial: &Trial) -> Result {
    let create = |number| trial.cluster.create_volume(&format!("greedy-{number}"), 64 << 20);
    let uris = (0..4).map(create).collect::<Result<Vec<_>, _>>()?;
    let mut fleet = Fleet::open(&uris, Layout { threads: 1, ..Layout::default() })?;
    let sizes = vec![(512, 10), (4096, 70), (64 << 10, 18), (1 << 20, 2)];
    let workload =
        Workload { pace: Pace::Depth(16), sizes, seed: trial.seed, ..Workload::default() };
    let menu: Vec<_> =
        ANYWHERE.iter().copied().filter(|(fault, _)| fault.contains("NODE")).collect();
    let (record, mixed) = fleet.run(&workload, |_| mix(trial, &menu, |_| Ok(())))?;
    let complaints = [record.complaints(), fleet.read_back(|_| ())?.complaints()].concat();
    require(complaints.is_empty(), complaints.join("; ")).and(mixed)
}
