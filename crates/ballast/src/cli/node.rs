//! `ballast node`.

use anyhow::{Context, ensure};
use ballast_monitor::admin::{NodeOrder, NodeStatus, Status, StopAdvice};

use super::output::{confirm, fields, table, word};
use super::status::{describe_event, events_after};
use super::{Options, wait};
use crate::local::{self, DiskArgs};
use crate::units::{count, show_seconds, show_size};

#[derive(clap::Subcommand)]
pub enum Node {
    /// List every node
    List,
    /// Say how a node is doing beside its peers, who accused it, and when it may return
    Explain { name: String },
    /// Add nodes to a cluster that `up` is running
    Add {
        #[command(flatten)]
        disks: DiskArgs,
        #[command(flatten)]
        wait: Wait,
    },
    /// Move all data off a node
    Drain(Target),
    /// Let a drained node take data again
    Undrain(Target),
    /// Change a node's share of the data
    Reweight {
        #[command(flatten)]
        target: Target,
        /// Of what its capacity earns it
        percent: u32,
    },
    /// Forget a node that holds nothing, or has been declared lost
    Remove(Target),
    /// Keep a node out of acting sets until it is readmitted
    Sideline { name: String },
    /// End a node's probation now
    Readmit(Target),
    /// Stop waiting for a node that will never return, at the risk of losing writes
    DeclareLost {
        #[command(flatten)]
        target: Target,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Succeed only if stopping these nodes together leaves every group taking writes
    OkToStop {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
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

const RISK_OF_LOSS: &str = "Groups that are waiting for this node will go on from the one copy they \
    have left. If that copy is older than it seems, writes that were acknowledged are lost for good. \
    If the node's disk can still be read, restart the node instead.";

impl Node {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        let finish = |Wait { wait }, outcome: String| {
            if wait {
                wait::until_clean(&client)?;
                return options.done(outcome + " Every group is clean.");
            }
            options.done(outcome)
        };
        let order = |Target { name, wait }, order: NodeOrder, outcome: &str| {
            client.order(&["nodes", &name], &order)?;
            finish(wait, format!("{name} {outcome}."))
        };
        match self {
            Self::List => options.show(&client.get::<Status>(&["status"])?.nodes, |all| list(all)),
            Self::Explain { name } => explain(options, &name),
            Self::Add { disks, wait } => {
                let names = local::add_node(options.cluster()?, &disks)?;
                finish(wait, format!("Added {}.", names.join(", ")))
            }
            Self::Drain(target) => order(target, NodeOrder::Drain, "is to hold no data"),
            Self::Undrain(target) => order(target, NodeOrder::Undrain, "takes data again"),
            Self::Reweight { target, percent } => {
                order(target, NodeOrder::Reweight(percent), &format!("has a weight of {percent}%"))
            }
            Self::Remove(target) => order(target, NodeOrder::Remove, "is removed"),
            Self::Sideline { name } => {
                order(Target { name, wait: Wait::default() }, NodeOrder::Sideline, "is sidelined")
            }
            Self::Readmit(target) => order(target, NodeOrder::Readmit, "is readmitted"),
            Self::DeclareLost { target, yes } => {
                confirm(yes, RISK_OF_LOSS, &target.name)?;
                order(target, NodeOrder::DeclareLost, "is declared lost")
            }
            Self::OkToStop { names } => {
                let advice: StopAdvice = client.get(&["ok-to-stop", &names.join(",")])?;
                options.show(&advice, |advice| if advice.ok { "Yes." } else { "No." }.into())?;
                let groups = count(advice.groups_at_risk as usize, "group");
                ensure!(advice.ok, "{groups} would be left with fewer than two copies");
                Ok(())
            }
        }
    }
}

fn state(node: &NodeStatus) -> String {
    word(node.state) + if node.draining { ", draining" } else { "" }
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
            node.times_sidelined.to_string(),
        ]
    };
    let header = ["NAME", "STATE", "HOST", "RACK", "GROUPS", "USED", "SIZE", "SIDELINED"];
    table(header, nodes.iter().map(row))
}

fn explain(options: &Options, name: &str) -> anyhow::Result<()> {
    let client = options.client()?;
    let nodes = client.get::<Status>(&["status"])?.nodes;
    let node =
        nodes.iter().find(|node| node.name == name).context(format!("no such node {name}"))?;
    let mut history = events_after(&client, 0)?;
    history.retain(|event| event.subject == name);
    options.show(&serde_json::json!({ "node": node, "history": history }), |_| {
        let facts = fields(&[
            ("node", format!("{name}, on {} in {}, at {}", node.host, node.rack, node.address)),
            ("state", format!("{} for {}", state(node), show_seconds(node.seconds_in_state))),
            ("reason", node.reason.clone().unwrap_or("none".into())),
            ("sidelined", count(node.times_sidelined as usize, "time")),
        ]);
        facts + "\n" + &history.iter().map(describe_event).collect::<String>()
    })
}
