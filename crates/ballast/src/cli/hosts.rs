//! The cluster by rack and host: `tree`, `gateway` and `maintenance`.

use std::collections::BTreeMap;

use anyhow::ensure;
use ballast_daemon::api::Client;
use ballast_daemon::units::{count, show_size};
use ballast_monitor::admin::{GatewayStatus, HostOrder, NodeCondition, NodeStatus, StopAdvice};

use super::node::{self, Wait};
use super::output::{confirm, table};
use super::wait::{self, Progress};
use super::{Options, patiently};

/// Some nodes, as an operator names them.
#[derive(clap::Args)]
pub struct Places {
    /// Nodes, hosts or racks. Write host=NAME or rack=NAME if a name could be either
    #[arg(required = true, value_name = "NAME")]
    pub names: Vec<String>,
}

impl Places {
    /// Gives the order, and returns the names of the nodes that it concerned.
    pub fn order(&self, client: &Client, order: HostOrder) -> anyhow::Result<Vec<String>> {
        let nodes = advice(client, &self.names)?.nodes;
        patiently(|| client.order(&["hosts", &self.names.join(",")], &order))?;
        Ok(nodes)
    }

    /// Such as `h1 (12 nodes)`.
    pub fn describe(&self, nodes: &[String]) -> String {
        let names = self.names.join(", ");
        let is_plain = nodes.iter().all(|node| self.names.contains(node));
        if is_plain { names } else { format!("{names} ({})", count(nodes.len(), "node")) }
    }
}

/// Whether these nodes, hosts or racks could stop, and which nodes they are.
pub fn advice(client: &Client, names: &[String]) -> anyhow::Result<StopAdvice> {
    Ok(client.get(&["ok-to-stop", &names.join(",")])?)
}

/// The nodes in these places, or with none named, every node.
pub fn nodes_in(client: &Client, names: &[String]) -> anyhow::Result<Vec<NodeStatus>> {
    let mut nodes = client.status()?.nodes;
    if !names.is_empty() {
        let chosen = advice(client, names)?.nodes;
        nodes.retain(|node| chosen.contains(&node.name));
    }
    Ok(nodes)
}

/// Follows the status until `left` is zero for each of `nodes`.
pub fn wait_for(
    client: &Client,
    nodes: &[String],
    what: &str,
    left: impl Fn(&NodeStatus) -> u32,
) -> anyhow::Result<()> {
    let mut total = 0;
    wait::follow(client, |status| {
        let chosen = status.nodes.iter().filter(|node| nodes.contains(&node.name));
        let left: u64 = chosen.map(|node| u64::from(left(node))).sum();
        total = left.max(total);
        let message = format!("{left} {what}");
        (left > 0).then_some(Progress { done: total - left, total, message })
    })?;
    Ok(())
}

#[derive(clap::Subcommand)]
pub enum Maintenance {
    /// Hand these nodes' work to others, and rebuild nothing while they are down
    ///
    /// It is refused unless they could all stop, and returns once they can.
    Begin(Places),
    /// Let them act again
    End {
        #[command(flatten)]
        places: Places,
        #[command(flatten)]
        wait: Wait,
    },
}

impl Maintenance {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        match self {
            Self::Begin(places) => {
                let nodes = places.order(&client, HostOrder::Maintenance(true))?;
                let acting = |it: &NodeStatus| if it.in_maintenance { it.acting } else { 0 };
                wait_for(&client, &nodes, "copies are still waited for", acting)?;
                let is_over = nodes_in(&client, &places.names)?.iter().any(|it| !it.in_maintenance);
                ensure!(!is_over, "somebody has ended the maintenance meanwhile");
                options
                    .done(format!("In maintenance, and safe to stop: {}.", places.describe(&nodes)))
            }
            Self::End { places, wait } => {
                let nodes = places.order(&client, HostOrder::Maintenance(false))?;
                wait.finish(options, format!("Out of maintenance: {}.", places.describe(&nodes)))
            }
        }
    }
}

#[derive(clap::Subcommand)]
pub enum Gateway {
    /// List every gateway
    #[command(visible_alias = "ls")]
    List,
    /// Have reads stop waiting for a gateway that has not been heard since a power cut
    DeclareLost {
        name: String,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
}

const RISK_OF_LOSS: &str = "If every disk of a group forgot this gateway's last writes in the power \
    cut, its volumes will read as they were before those. Nothing is lost if any of them honoured its flushes.";

impl Gateway {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let Self::DeclareLost { name, yes } = self else { return Self::list(options) };
        confirm(yes, RISK_OF_LOSS, &name)?;
        options.client()?.order(&["gateways", &name, "lost"], &())?;
        options.done(format!("No longer awaited: {name}."))
    }

    fn list(options: &Options) -> anyhow::Result<()> {
        let row = |it: &GatewayStatus| {
            let state = if it.revoked {
                "revoked"
            } else if it.up {
                "up"
            } else {
                "down"
            };
            [it.name.clone(), state.into(), it.open_volumes.to_string(), it.version.release.clone()]
        };
        options.show(&options.client()?.status()?.gateways, |all| {
            table(["NAME", "STATE", "VOLUMES", "VERSION"], all.iter().map(row))
        })
    }
}

/// Nodes by rack, and then by host.
type Tree<'a> = BTreeMap<&'a str, BTreeMap<&'a str, Vec<&'a NodeStatus>>>;

pub fn tree(options: &Options, names: &[String]) -> anyhow::Result<()> {
    let (nodes, mut racks) = (nodes_in(&options.client()?, names)?, Tree::new());
    for node in &nodes {
        racks.entry(&node.rack).or_default().entry(&node.host).or_default().push(node);
    }
    let pools = super::pool::named(&options.client()?)?;
    if pools.is_empty() || options.json {
        return options.show(&racks, draw_tree);
    }
    let draw = |pool: &ballast_monitor::admin::Pool| {
        let (mut own, members) =
            (Tree::new(), std::collections::BTreeSet::from_iter(&pool.members));
        for node in nodes.iter().filter(|node| members.contains(&node.name)) {
            own.entry(&node.rack).or_default().entry(&node.host).or_default().push(node);
        }
        (!own.is_empty()).then(|| format!("pool {}\n{}\n", pool.name, draw_tree(&own)))
    };
    options.show(&racks, |_| Vec::from_iter(pools.iter().filter_map(draw)).join("\n"))
}

fn draw_tree(racks: &Tree) -> String {
    let mut rows = Vec::new();
    for (rack, hosts) in racks {
        rows.push(branch(
            format!("rack {rack}"),
            &hosts.values().flatten().copied().collect::<Vec<_>>(),
        ));
        for (host, nodes) in hosts {
            rows.push(branch(format!("  host {host}"), nodes));
            rows.extend(nodes.iter().copied().map(leaf));
        }
    }
    table(["NAME", "STATE", "USED", "SIZE", "PATH", "MODEL", "SERIAL"], rows.into_iter())
}

fn branch(name: String, nodes: &[&NodeStatus]) -> [String; 7] {
    let is_up = |it: &&&NodeStatus| matches!(it.state, NodeCondition::Up | NodeCondition::Lagging);
    let state = format!("{} of {} up", nodes.iter().filter(is_up).count(), nodes.len());
    let used = show_size(nodes.iter().map(|node| node.used_bytes).sum());
    let size = show_size(nodes.iter().map(|node| node.capacity_bytes).sum());
    [name, state, used, size, String::new(), String::new(), String::new()]
}

fn leaf(it: &NodeStatus) -> [String; 7] {
    let known = |text: &String| if text.is_empty() { "-".into() } else { text.clone() };
    let [path, model, serial] = [&it.drive.path, &it.drive.model, &it.drive.serial].map(known);
    let path = if ballast_daemon::luks::is_mapping(&path) { path + ", encrypted" } else { path };
    let (used, size) = (show_size(it.used_bytes), show_size(it.capacity_bytes));
    [format!("    {}", it.name), node::state(it), used, size, path, model, serial]
}
