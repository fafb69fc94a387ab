//! What is down, with a whole host or rack counted as one thing.

use std::collections::BTreeMap;

use ballast_monitor::admin::{GroupCounts, NodeCondition, NodeStatus, Status};

use super::{Finding, finding, list, nodes_that};
use crate::units::{count, show_seconds};

/// A host or a rack, all of whose nodes are down.
pub struct Outage<'a> {
    pub name: &'a str,
    pub nodes: Vec<&'a NodeStatus>,
}

impl Outage<'_> {
    /// Since the last of its nodes went.
    pub fn seconds(&self) -> u64 {
        self.nodes.iter().map(|node| node.seconds_in_state).min().unwrap_or(0)
    }
}

/// Each node that is down unexpectedly is in just one of these.
pub struct Outages<'a> {
    pub racks: Vec<Outage<'a>>,
    pub hosts: Vec<Outage<'a>>,
    pub nodes: Vec<&'a NodeStatus>,
}

impl<'a> Outages<'a> {
    pub fn of(status: &'a Status) -> Self {
        let mut nodes: Vec<_> = status.nodes.iter().collect();
        let racks = take_dead_places(&mut nodes, |node| &node.rack);
        let hosts = take_dead_places(&mut nodes, |node| &node.host);
        nodes.retain(|node| is_missed(node));
        Self { racks, hosts, nodes }
    }
}

fn is_missed(node: &NodeStatus) -> bool {
    node.state == NodeCondition::Down && !node.in_maintenance
}

/// A place with a single node is left, since nothing shows that more than that node has failed.
fn take_dead_places<'a>(
    nodes: &mut Vec<&'a NodeStatus>,
    place: fn(&NodeStatus) -> &String,
) -> Vec<Outage<'a>> {
    let mut places = BTreeMap::<&str, Vec<&NodeStatus>>::new();
    nodes.iter().for_each(|node| places.entry(place(node)).or_default().push(node));
    places.retain(|_, nodes| {
        nodes.len() > 1
            && nodes.iter().all(|node| node.state == NodeCondition::Down)
            && nodes.iter().any(|node| is_missed(node))
    });
    nodes.retain(|node| !places.contains_key(place(node).as_str()));
    places.into_iter().map(|(name, nodes)| Outage { name, nodes }).collect()
}

pub(super) fn racks(status: &Status) -> Option<Finding> {
    places(status, "rack", &Outages::of(status).racks)
}

pub(super) fn hosts(status: &Status) -> Option<Finding> {
    places(status, "host", &Outages::of(status).hosts)
}

fn places(status: &Status, scope: &str, outages: &[Outage]) -> Option<Finding> {
    let described = outages.iter().map(|it| {
        let (nodes, time) = (count(it.nodes.len(), "node"), show_seconds(it.seconds()));
        format!("{scope} {} (all {nodes}, for {time})", it.name)
    });
    Some(finding(
        format!("Down: {}.", list(described)?),
        effect(status),
        format!(
            "Look at the {scope}'s power and network. Its nodes catch up by themselves when they return."
        ),
    ))
}

pub(super) fn nodes(status: &Status) -> Option<Finding> {
    let alone = Outages::of(status).nodes;
    let is_meant = |node: &NodeStatus| is_missed(node) && alone.iter().any(|it| it.id == node.id);
    let otherwise = if are_disks_spare(status) {
        "A blank disk will do. If it is gone for good, drain it and then remove it."
    } else {
        "Keep its disk as it is."
    };
    Some(finding(
        format!("Down: {}.", nodes_that(status, is_meant)?),
        effect(status),
        format!(
            "Restart it: `systemctl restart ballast-node@NAME`, or under `ballast up`, \
             `ballast start NAME`. {otherwise}"
        ),
    ))
}

fn are_disks_spare(status: &Status) -> bool {
    let GroupCounts { one_copy, no_copy, .. } = status.groups;
    one_copy + no_copy == 0 && status.last_copies.is_empty() && status.awaited.is_empty()
}

fn effect(status: &Status) -> String {
    let is_needed = status.nodes.iter().any(|node| is_missed(node) && !node.is_empty);
    match &status.rebuild_obstacle {
        _ if !are_disks_spare(status) => "Some data has no other copy, or only one.".into(),
        Some(why) => format!("Other nodes serve the data, but it cannot be rebuilt: {why}."),
        None if is_needed => {
            "Other nodes serve the data, which is rebuilt elsewhere after `rebuild-after`.".into()
        }
        None => "Its copies have been given to other nodes.".into(),
    }
}
