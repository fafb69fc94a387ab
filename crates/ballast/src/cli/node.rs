//! `ballast node`.

use std::path::PathBuf;

use anyhow::anyhow;
use ballast_daemon::units::{count, show_seconds, show_size};
use ballast_monitor::admin::{
    DiskFigures, Explanation, HostOrder, NodeCondition, NodeOrder, NodeStatus,
};

use super::events::describe_event;
use super::hosts::{self, Places};
use super::output::{confirm, confirm_loss, fields, table, word};
use super::{Options, several, wait};
use crate::local::{self, DiskArgs};

#[derive(clap::Subcommand)]
pub enum Node {
    /// List nodes
    #[command(visible_alias = "ls")]
    List {
        /// Only these nodes, hosts or racks
        #[arg(value_name = "NAME")]
        names: Vec<String>,
        /// Only those in this state
        #[arg(long, value_parser = ["up", "lagging", "sidelined", "down"])]
        state: Option<String>,
    },
    /// Say how a node is doing beside its peers, who accused it, and when it may return
    Explain { name: String },
    /// Add nodes to a cluster that `up` is running
    Add {
        #[command(flatten)]
        disks: DiskArgs,
        #[command(flatten)]
        wait: Wait,
    },
    /// Move all data off a node, a host or a rack
    Drain(Targets),
    /// Let drained nodes take data again
    Undrain(Targets),
    /// Change a node's share of the data
    Reweight {
        #[command(flatten)]
        target: Target,
        /// Of what its capacity earns it
        percent: u32,
    },
    /// Forget nodes that hold nothing, or have been declared lost
    #[command(visible_alias = "rm")]
    Remove(Targets),
    /// Keep a node, a host or a rack out of acting sets until it is readmitted
    Sideline(Places),
    /// Let sidelined nodes act again now
    Readmit(Targets),
    /// Stop waiting for nodes that will not return, at the risk of losing writes
    DeclareLost {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        wait: Wait,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Have groups that have only old or blank copies go on from this node's, which loses writes
    Salvage {
        #[command(flatten)]
        target: Target,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Print what a stopped node's disk holds, for `ballast monitor restore`
    Inventory { config: PathBuf },
    /// Destroy the key of a removed node's encrypted drive, so that nobody can ever read it
    Erase {
        drive: PathBuf,
        /// From `ballast token node`, to ask whether the node has been removed
        #[arg(long, env = "BALLAST_TOKEN", hide_env_values = true)]
        token: crate::deploy::Token,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Succeed only if stopping these nodes, hosts or racks leaves every group taking writes
    OkToStop(Places),
}

#[derive(clap::Args)]
pub struct Targets {
    #[command(flatten)]
    places: Places,
    #[command(flatten)]
    wait: Wait,
}

#[derive(clap::Args)]
pub struct Target {
    name: String,
    #[command(flatten)]
    wait: Wait,
}

#[derive(clap::Args, Default)]
pub struct Wait {
    /// Show progress, and return only when every group is clean
    #[arg(long)]
    wait: bool,
}

const RISK_OF_LOSS: &str = "Groups that are waiting will go on from the copies they have left. That \
    loses nothing, unless all of a group's remaining disks have gone back in time: writes that were \
    acknowledged are then lost for good. If a node's disk can still be read, restart it instead.";

const CERTAIN_LOSS: &str = "Groups that have no current copy will go on from this node's, and their \
    other copies will be overwritten. Writes that it lacks are lost for good, so any volume may then \
    hold a mixture of old and new data, and should be checked.";

impl Node {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let order = |Target { name, wait }, order: NodeOrder, outcome: &str| {
            options.client()?.order(&["nodes", &name], &order)?;
            wait.finish(options, format!("{name} {outcome}."))
        };
        match self {
            Self::List { names, state } => {
                let mut nodes = hosts::nodes_in(&options.client()?, &names)?;
                nodes.retain(|node| state.as_ref().is_none_or(|state| *state == word(node.state)));
                options.show(&nodes, |all| list(all))
            }
            Self::Explain { name } => {
                options.show(&options.client()?.get(&["nodes", &name])?, explain)
            }
            Self::Add { disks, wait } => {
                let names = local::add_node(options.cluster()?, &disks)?;
                wait.finish(options, format!("Added {}.", names.join(", ")))
            }
            Self::Drain(targets) => targets.drain(options),
            Self::Undrain(targets) => {
                targets.order(options, HostOrder::Undrain, "Taking data again")
            }
            Self::Reweight { target, percent } => {
                order(target, NodeOrder::Reweight(percent), &format!("has a weight of {percent}%"))
            }
            Self::Remove(targets) => targets.remove(options),
            Self::Sideline(places) => {
                let targets = Targets { places, wait: Wait::default() };
                targets.order(
                    options,
                    HostOrder::Sideline,
                    "Sidelined until `ballast node readmit`",
                )
            }
            Self::Readmit(targets) => targets.order(options, HostOrder::Readmit, "Readmitted"),
            Self::DeclareLost { names, wait, yes } => {
                confirm_loss(yes, RISK_OF_LOSS, &names)?;
                let client = options.client()?;
                several::each(&names, "declared lost", |name| {
                    client.order(&["nodes", name], &NodeOrder::DeclareLost)
                })?;
                wait.finish(options, format!("Declared lost: {}.", names.join(", ")))
            }
            Self::Salvage { target, yes } => {
                confirm(yes, CERTAIN_LOSS, &target.name)?;
                salvage(options, target)
            }
            Self::Inventory { config } => {
                let inventory = ballast_daemon::inventory(&ballast_daemon::load(&config)?)?;
                options.show(&inventory, |it| serde_json::json!(it).to_string())
            }
            Self::Erase { drive, token, yes } => {
                let owner = crate::deploy::retired_owner(&token, &drive)?;
                confirm(yes, "No key will ever open this drive again.", "erase")?;
                owner.destroy_key(&drive)?;
                options.done(format!("The key of {} is destroyed.", drive.display()))
            }
            Self::OkToStop(places) => ok_to_stop(options, &places.names),
        }
    }
}

impl Targets {
    fn order(self, options: &Options, order: HostOrder, outcome: &str) -> anyhow::Result<()> {
        let nodes = self.places.order(&options.client()?, order)?;
        self.wait.finish(options, format!("{outcome}: {}.", self.places.describe(&nodes)))
    }

    fn drain(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        let nodes = self.places.order(&client, HostOrder::Drain)?;
        let places = self.places.describe(&nodes);
        if !self.wait.wait {
            return options.done(format!(
                "Draining: {places}. `ballast status` will say when it is safe to remove."
            ));
        }
        wait::until_clean(&client)?;
        hosts::wait_for(&client, &nodes, "nodes still hold data", |it| {
            (it.draining && !it.is_empty && !it.keeps_lost_blocks).into()
        })?;
        let mut all = wait::until_clean(&client)?.nodes;
        all.retain(|node| nodes.contains(&node.name));
        if let Some(node) =
            all.iter().find(|it| !it.draining || !it.is_empty && !it.keeps_lost_blocks)
        {
            return Err(anyhow!("somebody has ended the drain of {}, so keep its disk", node.name));
        }
        if let Some(node) = all.iter().find(|it| it.keeps_lost_blocks) {
            return Err(anyhow!(
                "{} keeps some data, since it may yet read a block that is lost. Overwrite the \
                 blocks that `ballast status` lists, or give them up with `ballast node remove`",
                node.name
            ));
        }
        options.done(format!("Drained, and safe to remove: {places}. Every group is clean."))
    }

    fn remove(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        let unstarted = client.status()?.unstarted;
        let (mut nodes, others): (Vec<_>, Vec<_>) =
            self.places.names.into_iter().partition(|name| unstarted.contains(name));
        if !others.is_empty() {
            nodes.extend(hosts::advice(&client, &others)?.nodes);
        }
        several::each(&nodes, "removed", |name| {
            client.order(&["nodes", name], &NodeOrder::Remove)
        })?;
        let outcome = format!("Removed for good, with credentials revoked: {}.", nodes.join(", "));
        self.wait.finish(options, outcome)
    }
}

impl Wait {
    pub fn finish(self, options: &Options, mut outcome: String) -> anyhow::Result<()> {
        if self.wait {
            wait::until_clean(&options.client()?)?;
            outcome += " Every group is clean.";
        }
        options.done(outcome)
    }
}

fn salvage(options: &Options, Target { name, wait }: Target) -> anyhow::Result<()> {
    let client = options.client()?;
    client.order(&["nodes", &name], &NodeOrder::Salvage)?;
    let Some(next) = client.status()?.salvageable.into_iter().next() else {
        return wait.finish(options, format!("{name} now has the copies that count."));
    };
    let outcome = format!(
        "{name} has been salvaged, but some groups still have no current copy. {next} has the most \
         of those, so run `ballast node salvage {next}` next."
    );
    if wait.wait { Err(anyhow!(outcome)) } else { options.done(outcome) }
}

fn ok_to_stop(options: &Options, names: &[String]) -> anyhow::Result<()> {
    let advice = hosts::advice(&options.client()?, names)?;
    options.show(&advice, |advice| if advice.ok { "Yes." } else { "No." }.into())?;
    advice.objection().map_or(Ok(()), |why| Err(anyhow!(why)))
}

pub fn state(node: &NodeStatus) -> String {
    let drain = match (node.draining, node.is_empty) {
        (true, true) => ", drained",
        (true, false) => ", draining",
        (false, _) => "",
    };
    word(node.state) + if node.in_maintenance { ", in maintenance" } else { "" } + drain
}

fn drive(node: &NodeStatus) -> String {
    let parts = [&node.drive.path, &node.drive.model, &node.drive.serial];
    let known: Vec<_> = parts.into_iter().filter(|part| !part.is_empty()).cloned().collect();
    known.join(", ")
}

fn list(nodes: &[NodeStatus]) -> String {
    let row = |node: &NodeStatus| {
        [
            node.name.clone(),
            state(node),
            node.host.clone(),
            node.rack.clone(),
            node.acting.to_string(),
            show_size(node.used_bytes),
            show_size(node.capacity_bytes),
            node.times_lagging.to_string(),
            node.times_sidelined.to_string(),
        ]
    };
    let header = ["NAME", "STATE", "HOST", "RACK", "GROUPS", "USED", "SIZE", "LAGS", "SIDELINED"];
    table(header, nodes.iter().map(row))
}

pub fn explain(explanation: &Explanation) -> String {
    let Explanation { node, peers, accusers, history, .. } = explanation;
    let accusers: Vec<_> = accusers
        .iter()
        .map(|it| {
            let name = if it.name == node.name { "its own timing of its disk" } else { &it.name };
            format!("{name} ({} ms late)", it.late_ms)
        })
        .collect();
    let facts = fields(&[
        ("node", format!("{}, on {} in {}, at {}", node.name, node.host, node.rack, node.address)),
        ("disk", drive(node)),
        ("version", node.version.release.clone()),
        ("state", format!("{} for {}", state(node), show_seconds(node.seconds_in_state))),
        ("reason", node.reason.clone().unwrap_or("none".into())),
        ("outlook", outlook(explanation)),
        ("accused by", if accusers.is_empty() { "nobody".into() } else { accusers.join(", ") }),
        ("lagged", count(node.times_lagging as usize, "time")),
        ("sidelined", count(node.times_sidelined as usize, "time")),
    ]);
    let row = |(who, disk): (&str, &DiskFigures)| {
        let [a, b, c, d] =
            [disk.read_p50_us, disk.read_p99_us, disk.write_p50_us, disk.write_p99_us]
                .map(|micros| format!("{:.2} ms", micros as f64 / 1000.0));
        [who.into(), a, b, c, d, disk.operations_per_second.to_string()]
    };
    let header = ["DISK", "READ P50", "READ P99", "WRITE P50", "WRITE P99", "OPS/S"];
    let disks = table(
        header,
        [(node.name.as_str(), &node.disk), ("its peers", peers)].into_iter().map(row),
    );
    [facts, disks + "\n", history.iter().map(describe_event).collect()].join("\n")
}

fn outlook(explanation: &Explanation) -> String {
    match (explanation.seconds_to_return, explanation.node.state) {
        _ if explanation.node.in_maintenance => "out until `maintenance end`".into(),
        (None, NodeCondition::Sidelined) if explanation.node.sidelined_by_operator => {
            "out until `node readmit`".into()
        }
        (None, NodeCondition::Sidelined) if explanation.node.replaced => {
            "out until it has a new disk, or until `node readmit`".into()
        }
        (Some(seconds), _) => {
            format!("on probation; returns after {} more without a fault", show_seconds(seconds))
        }
        (None, NodeCondition::Up)
            if explanation.node.reason.as_deref() == Some(NodeStatus::LEFT_OUT) =>
        {
            "out of its groups until its peers reach it, or it is rebuilt".into()
        }
        (None, NodeCondition::Up) if explanation.suspect => {
            "being compared closely with its peers".into()
        }
        (None, NodeCondition::Up) if explanation.busy => {
            "busy, which is not held against it".into()
        }
        (None, NodeCondition::Up) => "in good standing".into(),
        (None, NodeCondition::Lagging) => "returns as soon as it keeps up".into(),
        (None, NodeCondition::Sidelined) => "out until its disk works, or `node readmit`".into(),
        (None, NodeCondition::Down) => "returns when it answers again".into(),
    }
}
