//! Which nodes are on one machine, whatever their files call it.
//!
//! Two nodes are on one machine if the machine of either has the address on which the other listens.
//! Others dial that address, so unlike a name, an id in a file or an address behind NAT, it is not copied
//! with an image; and unlike the kernel's boot id, it outlasts a reboot. A machine has the host and the
//! rack that its oldest node gives. Machines that share a name are one host, as the operator has said, but
//! may still be in different racks.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::admin::EventKind;
use crate::map::{FailureDomain, Members, NodeId};
use crate::state::{Node, State};
use crate::wire::control::{Boot, MAX_MACHINE_ADDRESSES};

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

    /// Format 7 took each node's word for its host and rack. The first boot of any node unites them.
    pub(crate) fn adopt_old_labels(&mut self) {
        for node in self.nodes.values_mut() {
            let (host, rack) = (node.host.clone(), node.rack.clone());
            // One that has been away for so long may have been replaced at its address.
            node.whereabouts =
                Whereabouts { host, rack, addresses: Vec::new(), has_yielded: node.out };
        }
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
        let is_holder = |id: &NodeId| {
            let mut addresses = self.addresses_of(*id).peekable();
            addresses.peek().is_some_and(|its_own| gained.contains(its_own))
                || has_moved && addresses.any(|it| it == listens)
        };
        let others = self.map.nodes.keys().copied().filter(|id| *id != newcomer);
        others.filter(is_holder).collect()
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

    /// The failure domain that the node's own file names.
    pub(crate) fn label_of<'a>(&self, node: &'a Node) -> &'a str {
        match self.policy.failure_domain {
            FailureDomain::Host => &node.whereabouts.host,
            FailureDomain::Rack => &node.whereabouts.rack,
        }
    }

    /// Whether a machine that went by two labels still has two places in some home.
    pub(crate) fn has_homes_to_part(&self) -> bool {
        self.nodes.values().any(|node| self.domain_of(node) != self.label_of(node))
            && self.crowded(self.map.groups.iter().map(|group| &group.home)).next().is_some()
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
