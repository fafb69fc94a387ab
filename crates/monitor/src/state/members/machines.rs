//! Which nodes are on one machine, whatever their files call it.
//!
//! Two nodes are on one machine if the machine of either has the address on which the other listens.
//! Others dial that address, so unlike a name, an id in a file or an address behind NAT, it is not copied
//! with an image; and unlike the kernel's boot id, it outlasts a reboot. A machine has the host and the
//! rack that its oldest node gives. Machines that share a name are one host, as the operator has said, but
//! may still be in different racks.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ballast_map::{FailureDomain, Members, NodeId, NodeInfo};
use ballast_wire::control::{Boot, MAX_MACHINE_ADDRESSES};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::admin::{EventKind, NO_RACK};
use crate::state::{Node, State};

/// What a node has said of its machine. [`Node::host`] and [`Node::rack`] are what the cluster makes of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub host: String,
    pub rack: String,
    /// See [`Boot::machine_addresses`].
    pub addresses: Vec<IpAddr>,
    /// Its address may be another machine's by now, and counts for nothing until the node is back.
    pub has_yielded: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Clue<'a> {
    Address(IpAddr),
    Name(&'a str),
}

impl State {
    /// To be called before the map has the boot's address.
    pub(crate) fn note_whereabouts(&mut self, id: NodeId, boot: &Boot) {
        let addresses = addresses_in(boot).collect();
        self.note_arrival(id, boot);
        let (host, rack) = (boot.host.clone(), boot.rack.clone());
        let node = self.node_mut(id);
        let is_relabelled = (&node.whereabouts.host, &node.whereabouts.rack) != (&host, &rack);
        if is_relabelled {
            (node.host, node.rack) = (host.clone(), rack.clone());
        }
        node.whereabouts = Whereabouts { host, rack, addresses, has_yielded: false };
        self.step.homes_outdated |= is_relabelled;
    }

    /// A dead machine's address is often given to its replacement.
    fn note_arrival(&mut self, newcomer: NodeId, boot: &Boot) {
        let holders = self.holders_of_new_addresses(newcomer, boot);
        if !holders.iter().any(|id| self.map.is_alive(*id)) {
            holders.into_iter().for_each(|id| self.node_mut(id).whereabouts.has_yielded = true);
        }
    }

    /// The other nodes that are known by an address at which this boot arrives.
    pub fn holders_of_new_addresses(&self, newcomer: NodeId, boot: &Boot) -> Vec<NodeId> {
        let listens = boot.address.ip();
        let has_moved = self.map.nodes.get(&newcomer).is_none_or(|it| it.address.ip() != listens);
        let had = self.nodes.get(&newcomer).map_or(&[][..], |it| &it.whereabouts.addresses);
        let gained: Vec<_> = addresses_in(boot).filter(|it| !had.contains(it)).collect();
        if !has_moved && gained.is_empty() {
            return Vec::new();
        }
        let is_holder = |info: &NodeInfo, said: &Whereabouts| {
            let own = info.address.ip();
            let has_it = || own == listens || said.addresses.contains(&listens);
            !said.has_yielded && (gained.contains(&own) || has_moved && has_it())
        };
        // Both are in order, and a search of one for each of the other would be most of a cold start's boots.
        let mut records = self.nodes.iter().peekable();
        let holders = self.map.nodes.iter().filter(|&(id, info)| {
            while records.next_if(|(other, _)| *other < id).is_some() {}
            let record = records.next_if(|(other, _)| *other == id);
            *id != newcomer && record.is_some_and(|(_, it)| is_holder(info, &it.whereabouts))
        });
        holders.map(|(id, _)| *id).collect()
    }

    /// Those that the node's machine is known to have, beginning with the one on which it listens.
    pub fn addresses_of(&self, id: NodeId) -> impl Iterator<Item = IpAddr> + use<'_> {
        let said = self.nodes.get(&id).map(|node| &node.whereabouts).filter(|it| !it.has_yielded);
        let listed = said.and_then(|_| self.map.nodes.get(&id)).map(|info| info.address.ip());
        listed.into_iter().chain(said.into_iter().flat_map(|it| &it.addresses).copied())
    }

    /// Gives every node the host and the rack of its machine.
    pub(crate) fn unite_machines(&mut self) {
        let nodes: Vec<(&NodeId, &Node)> = self.nodes.iter().collect();
        let dialled: BTreeSet<_> =
            self.map.nodes.keys().filter_map(|id| self.addresses_of(*id).next()).collect();
        let addresses =
            |id| self.addresses_of(id).filter(|it| dialled.contains(it)).map(Clue::Address);
        let machines = first_linked(nodes.iter().map(|(id, _)| addresses(**id)));
        let hosts = first_linked(
            nodes.iter().map(|(id, it)| addresses(**id).chain([Clue::Name(&it.whereabouts.host)])),
        );
        let changes = nodes.iter().enumerate().filter_map(|(at, (id, node))| {
            let host = &nodes[hosts[at]].1.whereabouts.host;
            let rack = &nodes[machines[at]].1.whereabouts.rack;
            ((host, rack) != (&node.host, &node.rack)).then(|| (**id, host.clone(), rack.clone()))
        });
        for (id, host, rack) in changes.collect::<Vec<_>>() {
            let node = self.node_mut(id);
            let (name, Whereabouts { host: own_host, rack: own_rack, .. }) =
                (node.name.clone(), &node.whereabouts);
            let detail = format!(
                "by its address it is on {host} in {rack}; its file says {own_host} in {own_rack}"
            );
            (node.host, node.rack) = (host, rack);
            self.record(EventKind::Relabelled, name, detail);
            self.step.nodes.insert(id);
            self.step.homes_outdated = true;
        }
    }

    /// Each such node would count as in one more rack, and could share its real one with another copy.
    pub fn check_racks(&self) -> Result<(), String> {
        let mut rackless = self.nodes.values().filter(|it| it.rack == NO_RACK && it.takes_data());
        let Some(Node { name, .. }) = rackless.next() else { return Ok(()) };
        let count = 1 + rackless.count();
        Err(format!(
            "{count} of the nodes, such as {name}, joined with no rack, and so could share their \
             real one with another copy. Set `rack` in each one's file, and restart it"
        ))
    }

    /// The failure domain that the node's own file names.
    pub(crate) fn label_of<'a>(&self, node: &'a Node) -> &'a str {
        match self.policy.failure_domain {
            FailureDomain::Host => &node.whereabouts.host,
            FailureDomain::Rack => &node.whereabouts.rack,
        }
    }

    /// Whether a machine that went by two labels still has two places in some home.
    pub(crate) fn has_homes_to_part(&self, pool: ballast_map::PoolId) -> bool {
        self.nodes.values().any(|node| self.domain_of(node) != self.label_of(node))
            && self
                .crowded(self.map.groups.of(pool).iter().map(|group| &group.home))
                .next()
                .is_some()
    }

    /// For each of these sets that has two nodes in one failure domain, one of the two.
    fn crowded<'a>(&self, sets: impl Iterator<Item = &'a Members>) -> impl Iterator<Item = NodeId> {
        let domains: FxHashMap<_, _> = self.domains().map(|(id, _, domain)| (id, domain)).collect();
        sets.filter_map(move |set| {
            let has_neighbour = |node: &NodeId| {
                let domain = domains.get(node);
                domain.is_some() && set.iter().any(|it| it != node && domains.get(it) == domain)
            };
            set.iter().copied().find(has_neighbour)
        })
    }

    /// What `status` says of copies that are not apart, and of racks that are in doubt.
    pub fn domain_warnings(&self) -> impl Iterator<Item = String> {
        let groups = || self.map.groups.iter();
        let crowded: Vec<_> = self.crowded(groups().map(|group| &group.acting)).collect();
        let crowding = crowded.first().map(|node| {
            let (count, domain) = (crowded.len(), self.domain_of(&self.nodes[node]));
            let remedy = match self.crowded(groups().map(|group| &group.home)).next() {
                Some(_) => "There is no room to keep them apart: add disks in another",
                None => "They are being moved apart",
            };
            format!(
                "{count} of the groups have two copies in one failure domain, such as {domain}. \
                 {remedy}"
            )
        });
        let by_racks = self.policy.failure_domain == FailureDomain::Rack;
        let astray =
            self.nodes.values().filter(move |it| by_racks && it.rack != it.whereabouts.rack);
        let rackless = self.check_racks().err().filter(|_| by_racks);
        crowding.into_iter().chain(rackless).chain(astray.take(8).map(
            |Node { name, host, rack, whereabouts, .. }| {
                format!(
                    "{name} gives its rack as {}, but counts as in {rack}, with the oldest node of \
                 {host}. Correct `rack` in whichever file is wrong, and restart that node",
                    whereabouts.rack
                )
            },
        ))
    }
}

fn addresses_in(boot: &Boot) -> impl Iterator<Item = IpAddr> {
    boot.machine_addresses.iter().copied().take(MAX_MACHINE_ADDRESSES)
}

/// For each set of clues, the index of the first that a chain of common clues leads to.
fn first_linked<'a>(sets: impl Iterator<Item = impl Iterator<Item = Clue<'a>>>) -> Vec<usize> {
    let (mut earlier, mut seen) = (Vec::new(), BTreeMap::new());
    let first = |earlier: &[usize], mut at: usize| {
        while earlier[at] != at {
            at = earlier[at];
        }
        at
    };
    for (at, clues) in sets.enumerate() {
        earlier.push(at);
        for clue in clues {
            let [own, other] = [at, *seen.entry(clue).or_insert(at)].map(|it| first(&earlier, it));
            earlier[own.max(other)] = own.min(other);
        }
    }
    (0..earlier.len()).map(|at| first(&earlier, at)).collect()
}

#[cfg(test)]
mod tests;
