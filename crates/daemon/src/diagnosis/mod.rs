//! What is wrong with a cluster, whom it affects and what to do, in plain words. The worst is first.

mod network;
pub mod outages;
mod space;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ballast_monitor::admin::{Bottleneck, NodeCondition, NodeStatus, ShutOut, Status};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::units::{count, show_seconds};

/// A shorter lag is no news.
const LONG_LAG_SECONDS: u64 = 2;
const MAX_NAMES: usize = 5;

/// How a cluster is, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// All data is served, and has all its copies. There may be things worth knowing.
    Healthy,
    /// All data is served, but something is down, slow or nearly full.
    Degraded,
    /// Tenants' requests wait or fail, or one more fault could lose data.
    Failing,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Names the sort of finding, for scripts. The words may change, and this does not.
    pub kind: String,
    /// What this alone makes of the cluster.
    pub health: Health,
    /// Whether that is `failing`.
    pub urgent: bool,
    pub what: String,
    pub effect: String,
    pub advice: String,
}

fn finding(what: String, effect: impl Into<String>, advice: impl Into<String>) -> Finding {
    let (effect, advice) = (effect.into(), advice.into());
    Finding { kind: NOTE.into(), health: Health::Degraded, urgent: false, what, effect, advice }
}

fn urgent(what: String, effect: impl Into<String>, advice: impl Into<String>) -> Finding {
    Finding { health: Health::Failing, urgent: true, ..finding(what, effect, advice) }
}

fn notice(what: String, effect: impl Into<String>, advice: impl Into<String>) -> Finding {
    Finding { health: Health::Healthy, ..finding(what, effect, advice) }
}

type Check = fn(&Status) -> Option<Finding>;

/// The kind of the findings that the monitor has put into words itself.
const NOTE: &str = "note";

/// Each with the kind of what it finds.
const CHECKS: &[(&str, Check)] = &[
    ("lost_blocks", lost_blocks),
    ("no_copy", no_copy),
    ("salvageable", salvageable),
    ("last_copies", last_copies),
    ("awaited", awaited),
    ("stalled", stalled),
    ("one_copy", one_copy),
    ("full", |it| space::full(space::CLUSTER, &it.space)),
    ("rack_down", outages::racks),
    ("host_down", outages::hosts),
    ("gateway_silent", gateways),
    ("stale_guests", stale_guests),
    ("node_down", outages::nodes),
    ("sidelined", sidelined),
    ("replaced", replaced),
    ("set_aside", set_aside),
    ("maintenance", maintenance),
    ("lagging", lagging),
    ("two_copies", degraded),
    ("nearly_full", |it| space::nearly_full(space::CLUSTER, &it.space)),
    ("narrow_path", network::narrow_paths),
    ("monitor_absent", monitors),
    ("monitor_slow", slow_monitors),
    ("no_room_for_loss", space::no_room_for_loss),
    ("gateway_revoked", revoked_gateways),
    ("unstarted", unstarted),
];

/// Every kind that a finding can have.
pub fn kinds() -> impl Iterator<Item = &'static str> {
    CHECKS.iter().map(|(kind, _)| *kind).chain([NOTE])
}

pub fn diagnose(status: &Status) -> Vec<Finding> {
    let checked = CHECKS
        .iter()
        .filter_map(|&(kind, check)| Some(Finding { kind: kind.into(), ..check(status)? }));
    let notes = status.warnings.iter().map(|warning| finding(format!("Note: {warning}."), "", ""));
    let mut findings: Vec<_> = checked.chain(notes).collect();
    findings.sort_by_key(|finding| Reverse(finding.health));
    findings
}

/// Where there are `pools`, each is full or not by itself.
pub fn diagnose_with_pools(
    status: &Status,
    pools: &[ballast_monitor::admin::Pool],
) -> Vec<Finding> {
    let mut findings = diagnose(status);
    findings.retain(|it| pools.is_empty() || !space::is_for_each_pool(&it.kind));
    findings.extend(pools.iter().flat_map(space::of_pool));
    findings.sort_by_key(|finding| Reverse(finding.health));
    findings
}

fn lost_blocks(status: &Status) -> Option<Finding> {
    let places =
        status.lost_blocks.iter().map(|at| format!("{} at offset {}", at.volume, at.offset));
    Some(urgent(
        format!("No good copy is left of these blocks: {}.", list(places)?),
        "Reading them gives an I/O error. Blocks that are not lost are served.",
        "Tell the volumes' owners. Writing a block anew, or trimming it, clears the error, and \
         so does deleting a snapshot that is named. If there is \
         no backup, `ballast volume accept-old VOLUME OFFSET` looks for a copy that may be old.",
    ))
}

fn no_copy(status: &Status) -> Option<Finding> {
    Some(urgent(
        format!(
            "{} left with no copy on any live node. Their data is on {}.",
            groups_are(status.groups.no_copy)?,
            list(status.disks_to_keep.iter().cloned())?
        ),
        format!("Requests to {} wait.", share(status, status.groups.no_copy)),
        "Start these nodes on the disks that they have. Do not blank, replace or remove any of them.",
    ))
}

fn salvageable(status: &Status) -> Option<Finding> {
    Some(urgent(
        format!(
            "Some groups have only old or blank copies, on {}.",
            list(status.salvageable.iter().cloned())?
        ),
        "Requests to these groups wait.",
        "Put a current disk back. If there is none, `ballast node salvage NAME` goes on from what \
         that node has, and loses the rest: name the node with the newest disk first. \
         They are listed with the likeliest first. If you have put the members' current disks \
         back and this remains, salvage one of those: a node that was dropped holds less.",
    ))
}

fn last_copies(status: &Status) -> Option<Finding> {
    Some(urgent(
        format!(
            "The only good copy of some blocks may be on {}.",
            list(status.last_copies.iter().cloned())?
        ),
        "Reads of those blocks wait until it answers, and their groups may take no writes.",
        "Keep its disk as it is. Start what is down, and get a disk that hangs to answer. To give \
         those blocks up, stop the node and run `ballast node declare-lost NAME`.",
    ))
}

fn awaited(status: &Status) -> Option<Finding> {
    Some(urgent(
        format!("Groups are waiting for {}.", list(status.awaited.iter().cloned())?),
        "Their other members cannot prove that their disks have not gone back in time, as after a \
         power cut. Requests to these groups wait.",
        format!(
            "Start what is down. If you cannot, and no disk was restored from a copy, this loses \
             nothing: `ballast node declare-lost {}`",
            status.awaited.join(" ")
        ),
    ))
}

fn stalled(status: &Status) -> Option<Finding> {
    if status.groups.total == 0 {
        return Some(urgent(
            "The cluster has no groups yet.".into(),
            "No volume can be read or written.",
            "Start nodes in at least three failure domains.",
        ));
    }
    Some(urgent(
        format!("{} not taking writes.", groups_are(status.groups.stalled)?),
        format!("Requests to {} wait.", share(status, status.groups.stalled)),
        "Bring back the nodes that are down. A group with one good copy makes a second by itself.",
    ))
}

fn one_copy(status: &Status) -> Option<Finding> {
    Some(urgent(
        format!("{} down to one copy.", groups_are(status.groups.one_copy)?),
        format!("One more failure could lose {}.", share(status, status.groups.one_copy)),
        "Stop no node. These groups are repaired before all others.",
    ))
}

/// Whether nothing is amiss but the lags of a moment, which every healthy fleet has all day.
fn has_only_hiccups(status: &Status) -> bool {
    let is_well = |node: &NodeStatus| match node.state {
        NodeCondition::Up => node.reason.as_deref() != Some(NodeStatus::LEFT_OUT),
        NodeCondition::Lagging => node.seconds_in_state < LONG_LAG_SECONDS,
        NodeCondition::Sidelined | NodeCondition::Down => false,
    };
    status.groups.moving == 0
        && status.nodes.iter().all(is_well)
        && status.nodes.iter().any(|node| node.lagged_lately)
}

fn lagging(status: &Status) -> Option<Finding> {
    let is_long = |node: &NodeStatus| {
        node.state == NodeCondition::Lagging && node.seconds_in_state >= LONG_LAG_SECONDS
    };
    status.nodes.iter().find(|node| is_long(node))?;
    let lags = |it: &NodeStatus| it.state == NodeCondition::Lagging;
    Some(finding(
        format!("Lagging: {}.", nodes_that(status, lags)?),
        format!("{} It returns as soon as it keeps up, or is sidelined.", who_waits(status, lags)),
        "See why with `ballast node explain`.",
    ))
}

fn degraded(status: &Status) -> Option<Finding> {
    if has_only_hiccups(status) {
        return None;
    }
    let groups =
        status.groups.degraded.saturating_sub(status.groups.one_copy + status.groups.no_copy);
    Some(finding(
        format!("{} on two copies.", groups_are(groups)?),
        format!("A second failure could stall {}.", share(status, groups)),
        "Ask `ballast node ok-to-stop` before you stop a node.",
    ))
}

fn gateways(status: &Status) -> Option<Finding> {
    let silent = status.gateways.iter().filter(|gateway| gateway.is_missed());
    let silent =
        silent.map(|it| format!("{} ({})", it.name, count(it.open_volumes as usize, "volume")));
    Some(finding(
        format!("Gateways that went silent with volumes open: {}.", list(silent)?),
        "If one is dead, its VMs wait. No data is at risk.",
        "Restart it, or start the VMs on another hypervisor, which takes a volume over in seconds. \
         A volume that has an attachment needs `ballast volume attach --force`. The old VMs may \
         still be running, and are shut out once their successors write: end them before you run \
         `ballast volume forget-guests`.",
    ))
}

fn stale_guests(status: &Status) -> Option<Finding> {
    let guests = status.stale_guests.iter().map(|it| format!("{} on {}", it.volume, it.gateway));
    let is_barred = status.stale_guests.iter().any(|it| it.reason == ShutOut::Barred);
    let lift = " Only then run `ballast volume forget-guests NAME`, if that gateway is to open the \
                volume by its bare name again.";
    Some(finding(
        format!("Clients that are shut out keep asking for: {}.", list(guests)?),
        "Each is most likely a VM that has been replaced, or whose volume was rolled back. It \
         cannot write, so no data is at risk.",
        format!(
            "Find the old VM of that gateway, and end it.{}",
            if is_barred { lift } else { "" }
        ),
    ))
}

/// One that holds nothing has simply been retired.
fn revoked_gateways(status: &Status) -> Option<Finding> {
    let revoked = status.gateways.iter().filter(|it| it.revoked && it.open_volumes > 0);
    Some(notice(
        format!(
            "Gateways that were revoked with volumes open: {}.",
            list(revoked.map(|it| it.name.clone()))?
        ),
        "Their VMs can neither read nor write.",
        "Start those VMs elsewhere. To take a gateway back: `ballast credential reinstate NAME`",
    ))
}

fn unstarted(status: &Status) -> Option<Finding> {
    Some(notice(
        format!("Joined, but never started: {}.", list(status.unstarted.iter().cloned())?),
        "The cluster has no use of these disks.",
        "Start each, and read its log if it fails. `ballast node remove NAME` forgets one.",
    ))
}

fn replaced(status: &Status) -> Option<Finding> {
    let is_meant = |it: &NodeStatus| is_sidelined(it) && it.replaced;
    let is_needed = |it: &NodeStatus| !it.is_empty || it.keeps_lost_blocks;
    // Until the rebuild has read every block, nobody knows whether the other copies are good.
    let is_left_out = |it: &NodeStatus| it.reason.as_deref() == Some(NodeStatus::LEFT_OUT);
    let advice = if status.nodes.iter().filter(|it| is_meant(it)).all(is_left_out) {
        "Mend the network between it and the other nodes."
    } else if status.nodes.iter().any(|it| is_meant(it) && is_needed(it)) {
        "Keep its disk for now, since some groups may yet need it. `ballast node drain NAME --wait` \
         ends when none does."
    } else {
        "Replace its disk."
    };
    Some(finding(
        format!("Sidelined: {}.", nodes_that(status, is_meant)?),
        "Its copies have been given to other nodes, so it does not return by itself.",
        format!("{advice} If the disk is sound after all, run `ballast node readmit NAME`."),
    ))
}

fn set_aside(status: &Status) -> Option<Finding> {
    let is_meant = |it: &NodeStatus| is_sidelined(it) && it.sidelined_by_operator;
    Some(finding(
        format!("Sidelined: {}.", nodes_that(status, is_meant)?),
        format!(
            "{} Its copies are rebuilt elsewhere after `rebuild-after`.",
            who_waits(status, is_meant)
        ),
        "It stays out until `ballast node readmit NAME`.",
    ))
}

fn maintenance(status: &Status) -> Option<Finding> {
    let nodes = status.nodes.iter().filter(|node| node.in_maintenance);
    let hosts: BTreeSet<_> = nodes.clone().map(|node| node.host.clone()).collect();
    Some(finding(
        format!(
            "In maintenance: {} of {}.",
            count(nodes.count(), "node"),
            list(hosts.into_iter())?
        ),
        format!(
            "{} Its copies are not rebuilt, however long it is down.",
            who_waits(status, |it| it.in_maintenance)
        ),
        "When the work is done: `ballast maintenance end NAME`",
    ))
}

/// A group never goes below two members, so it may have to keep a node that is to be left out.
fn who_waits(status: &Status, is_meant: impl Fn(&NodeStatus) -> bool) -> String {
    let kept = status.nodes.iter().filter(|node| is_meant(node) && node.acting > 0);
    match list(
        kept.map(|node| format!("{} in {}", node.name, count(node.acting as usize, "group"))),
    ) {
        Some(kept) => format!("Tenants still wait for {kept}, until other copies are ready."),
        None => "Tenants do not wait for it.".into(),
    }
}

fn is_sidelined(node: &NodeStatus) -> bool {
    node.state == NodeCondition::Sidelined && !node.in_maintenance
}

fn sidelined(status: &Status) -> Option<Finding> {
    let is_any_out_as = |reason| status.nodes.iter().any(|it| it.reason.as_deref() == Some(reason));
    let lacks_space = is_any_out_as(NodeStatus::LACKS_SPACE);
    let advice = if lacks_space {
        "Free some space where the disk is held, enlarge it, or delete a volume. A disk that only lacks space is sound."
    } else if is_any_out_as(NodeStatus::LACKED_SPACE) {
        "See why with `ballast node explain`. A disk that has only lacked space is sound."
    } else {
        "See why with `ballast node explain`. If its disk is slower than its peers', and it recurs, drain the node and replace the disk. If not, look at its link and its processors."
    };
    let is_meant = |it: &NodeStatus| is_sidelined(it) && !it.sidelined_by_operator && !it.replaced;
    Some(finding(
        format!("Sidelined: {}.", nodes_that(status, is_meant)?),
        if lacks_space {
            "Writes wait wherever two of a group's disks lack space. A node returns by itself once it has some.".into()
        } else {
            format!("{} It returns by itself once it is well.", who_waits(status, is_meant))
        },
        advice,
    ))
}

fn monitors(status: &Status) -> Option<Finding> {
    let absent = status.monitors.iter().filter(|monitor| !monitor.votes());
    Some(finding(
        format!("Monitors that are not voting: {}.", list(absent.map(|it| it.name.clone()))?),
        "Tenants notice nothing while a majority vote. Without one, open volumes go on, but no \
         failed node is replaced.",
        "Restart any that is down. One that is catching up needs most of the others to be up.",
    ))
}

fn slow_monitors(status: &Status) -> Option<Finding> {
    let slow = status.monitors.iter().filter_map(|monitor| {
        let part = match monitor.slow? {
            Bottleneck::Disk => "disk",
            Bottleneck::Processor => "processor",
        };
        Some(format!("{} (its {part})", monitor.name))
    });
    Some(finding(
        format!("Monitors that are slow or hung: {}.", list(slow)?),
        "Tenants notice nothing while a majority are prompt. A slow monitor leaves the lead to them.",
        "Look at that machine. If its disk is failing, replace the monitor.",
    ))
}

fn nodes_that(status: &Status, is_meant: impl Fn(&NodeStatus) -> bool) -> Option<String> {
    let nodes: Vec<_> = status.nodes.iter().filter(|node| is_meant(node)).collect();
    if nodes.len() > MAX_NAMES {
        return Some(format!(
            "{} nodes ({}); `ballast node list` names them",
            nodes.len(),
            by_rack(status, &nodes)?
        ));
    }
    list(nodes.iter().map(|node| {
        let reason = node.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
        let time = show_seconds(node.seconds_in_state);
        format!("{} ({}, {}, for {time}{reason})", node.name, node.host, node.rack)
    }))
}

/// Many at once have a cause in common, which their places show better than their names.
fn by_rack(status: &Status, nodes: &[&NodeStatus]) -> Option<String> {
    let mut racks = BTreeMap::<&str, usize>::new();
    nodes.iter().for_each(|node| *racks.entry(&node.rack).or_default() += 1);
    let mut racks = Vec::from_iter(racks);
    racks.sort_by_key(|(_, affected)| Reverse(*affected));
    list(racks.into_iter().map(|(rack, affected)| {
        let all = status.nodes.iter().filter(|node| node.rack == rack).count();
        format!("{affected} of {all} in {rack}")
    }))
}

fn groups_are(groups: u32) -> Option<String> {
    let verb = if groups == 1 { "is" } else { "are" };
    (groups > 0).then(|| format!("{} {verb}", count(groups as usize, "group")))
}

/// Every volume is spread over all the groups, so trouble in a few touches a little of each.
fn share(status: &Status, groups: u32) -> String {
    let percent = 100.0 * f64::from(groups) / f64::from(status.groups.total);
    format!("about {percent:.*}% of each volume", if percent < 1.0 { 2 } else { 0 })
}

fn list(mut items: impl Iterator<Item = String>) -> Option<String> {
    let first: Vec<_> = items.by_ref().take(MAX_NAMES).collect();
    match items.count() {
        0 => (!first.is_empty()).then(|| first.join(", ")),
        more => Some(format!("{} and {more} more", first.join(", "))),
    }
}

#[cfg(test)]
mod tests {
    use ballast_monitor::admin::{GroupCounts, LostBlock};

    use super::*;

    fn with_groups(groups: GroupCounts) -> Status {
        Status { groups: GroupCounts { total: 200, ..groups }, ..Status::default() }
    }

    #[test]
    fn a_healthy_cluster_has_no_findings() {
        let status = with_groups(GroupCounts { clean: 200, ..GroupCounts::default() });
        assert!(diagnose(&status).is_empty());
    }

    #[test]
    fn groups_with_no_copy_are_not_said_to_have_two() {
        let groups = GroupCounts { degraded: 3, no_copy: 3, stalled: 3, ..Default::default() };
        let status = Status { disks_to_keep: vec!["n1".into()], ..with_groups(groups) };
        let findings = diagnose(&status);
        assert!(findings[0].what.starts_with("3 groups are left with no copy"));
        assert!(!findings.iter().any(|it| it.what.contains("two copies")));
    }

    fn replaced_node() -> NodeStatus {
        NodeStatus {
            name: "n1".into(),
            state: NodeCondition::Sidelined,
            draining: false,
            in_maintenance: false,
            sidelined_by_operator: false,
            replaced: true,
            is_empty: true,
            keeps_lost_blocks: false,
            times_sidelined: 1,
            times_lagging: 1,
            lagged_lately: false,
            id: 1,
            host: "h1".into(),
            rack: "r1".into(),
            address: ([127, 0, 0, 1], 1).into(),
            reason: None,
            seconds_in_state: 600,
            weight_percent: 100,
            capacity_bytes: 1 << 30,
            used_bytes: 0,
            homes: 0,
            acting: 0,
            primaries: 0,
            disk: Default::default(),
            drive: Default::default(),
            version: ballast_map::Version::default().into(),
            users: Vec::new(),
        }
    }

    #[test]
    fn tenants_are_said_to_wait_for_a_node_that_some_group_must_keep() {
        let slow = NodeStatus { replaced: false, ..replaced_node() };
        let nodes = [
            NodeStatus { state: NodeCondition::Lagging, ..slow.clone() },
            NodeStatus { sidelined_by_operator: true, ..slow.clone() },
            NodeStatus { in_maintenance: true, ..slow.clone() },
            slow,
        ];
        for node in nodes {
            let says = |acting, words| {
                let nodes = vec![NodeStatus { acting, ..node.clone() }];
                let findings = diagnose(&Status { nodes, ..with_groups(GroupCounts::default()) });
                findings.iter().any(|it| it.effect.contains(words))
            };
            assert!(says(0, "do not wait") && !says(2, "do not wait"));
            assert!(says(2, "Tenants still wait for n1 in 2 groups"));
        }
    }

    #[test]
    fn a_disk_is_to_be_replaced_only_once_no_group_needs_it() {
        let node = replaced_node();
        let advice =
            |node| replaced(&Status { nodes: vec![node], ..Status::default() }).unwrap().advice;
        assert!(advice(NodeStatus { is_empty: false, ..node.clone() }).starts_with("Keep"));
        assert!(advice(NodeStatus { keeps_lost_blocks: true, ..node.clone() }).starts_with("Keep"));
        assert!(advice(node).starts_with("Replace"));
    }

    #[test]
    fn the_worst_comes_first_and_long_lists_are_cut() {
        let mut status =
            with_groups(GroupCounts { degraded: 50, stalled: 1, ..Default::default() });
        status.lost_blocks = vec![LostBlock { volume: "db".into(), offset: 4096 }; 7];
        let findings = diagnose(&status);
        assert!(findings[0].what.ends_with("db at offset 4096 and 2 more."));
        assert_eq!(findings[1].what, "1 group is not taking writes.");
        assert_eq!(findings[1].effect, "Requests to about 0.50% of each volume wait.");
        assert_eq!(findings[2].effect, "A second failure could stall about 25% of each volume.");
    }
}
