//! A leader says nothing about volumes until nodes have vouched for its history.
//!
//! Monitors that have all gone back in time, or been installed afresh, cannot tell that by themselves.
//! Whatever they gave out meanwhile would clash with the true history: a volume's number, a gateway's
//! incarnation, a grant, a map or a backup. So each new leader withholds those until nodes of two failure
//! domains have shown signatures that it recognises. One node is too few, since it may have been away
//! while the history went on. No group serves with fewer than two.
//!
//! If the monitors' own disks are unproved, those two may be blank, or as old as they. So they count only
//! if their disks are proved, and they were up in this state. Otherwise the leader waits for the nodes
//! of all but one failure domain, since every write has reached two, or for an operator to declare them lost.
//!
//! Leases are renewed meanwhile, and orders about nodes, monitors and credentials are obeyed, since it
//! may take those to bring a second node up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ballast_map::{GatewayId, Incarnation, NodeId, NodeState, VolumeId};
use ballast_wire::Signature;
use ballast_wire::control::{Boot, DiskAge, FromGateway};

use crate::admin::{Error, NodeOrder, Order, Query, Request};
use crate::leader::World;
use crate::state::{Command, HistoryCommand, Node, NodeCommand, State, Takeover};

/// How long an operator's request waits for the nodes to vouch, before it is refused.
pub const VOUCHING_WAIT: Duration = Duration::from_secs(3);
const MAX_NAMED: usize = 8;

#[derive(Default)]
pub struct Vouching {
    /// The nodes that have shown a signature of this history, until they are enough.
    nodes: BTreeSet<NodeId>,
    /// Those whose disks have been seen too.
    disks: BTreeMap<NodeId, Disk>,
    /// If this leader or an earlier one was elected on unproved disks.
    takeover: Option<Takeover>,
    is_complete: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    /// The state has the verdict on it.
    Judged,
    /// Its boot is delayed, and it is the one that a restore has believed.
    AsRestored,
    Other,
}

/// The nodes that may know of a later history.
fn witnesses(state: &State) -> impl Iterator<Item = (NodeId, &Node)> {
    state.nodes.iter().map(|(id, node)| (*id, node)).filter(|(id, node)| {
        let has_no_part = node.draining && state.groups_of(*id).next().is_none();
        node.state() != NodeState::Lost && !node.out && !has_no_part
    })
}

/// Whether `nodes` are in two failure domains. One counts only once the state knows its place.
fn are_apart(state: &State, nodes: &BTreeSet<NodeId>) -> bool {
    let mut domains = nodes.iter().filter_map(|id| Some(state.domain_of(state.nodes.get(id)?)));
    let first = domains.next();
    // Members share a domain only until the group has moved, after a restore or a new setting.
    let is_pair = |acting: &[NodeId]| acting.iter().filter(|it| nodes.contains(it)).count() > 1;
    let mut groups = nodes.iter().flat_map(|node| state.groups_of(*node));
    domains.any(|domain| Some(domain) != first)
        || groups.any(|id| state.map.group(id).is_some_and(|group| is_pair(&group.acting)))
}

impl Vouching {
    pub fn hear_heartbeat(&mut self, node: NodeId) {
        if !self.is_complete {
            self.disks.insert(node, Disk::Judged);
        }
    }

    pub fn hear_delayed_boot(&mut self, state: &State, node: NodeId, boot: &Boot) {
        let is_same = state.nodes.get(&node).is_some_and(|it| !it.has_lost_its_disk(boot));
        self.disks.insert(node, if is_same { Disk::AsRestored } else { Disk::Other });
    }

    /// `seen` is of no state that the monitors have forgotten.
    pub fn hear(&mut self, state: &State, node: NodeId, seen: &Signature) {
        if !self.is_complete && !self.nodes.contains(&node) && seen.is_genuine(&state.map) {
            self.nodes.insert(node);
        }
    }

    /// Says whether the nodes have just become enough.
    pub fn review(&mut self, world: &World) -> bool {
        let state = world.state;
        if self.is_complete {
            return false;
        }
        let is_unproved = world.consensus.leads_unproved() && !state.map.groups.is_empty();
        if state.policy.trust_disks {
            self.takeover = None;
        } else if is_unproved || state.tail.unvouched.is_some() {
            self.takeover.get_or_insert_with(|| state.takeover());
        }
        let are_enough = are_apart(state, &self.nodes)
            && self.takeover.as_ref().is_none_or(|it| self.rules_out_later_history(state, it));
        if are_enough {
            *self = Self { is_complete: true, ..Self::default() };
        }
        are_enough
    }

    /// Whether a review takes a look at every node.
    pub fn awaits_all(&self) -> bool {
        self.takeover.is_some()
    }

    fn disk_of(&self, state: &State, node: NodeId) -> Option<Disk> {
        let has_booted = state.incarnation_of(node)? > self.takeover.as_ref()?.last_incarnation;
        let disk = if has_booted { Some(Disk::Judged) } else { self.disks.get(&node).copied() };
        disk.filter(|_| self.nodes.contains(&node))
    }

    fn rules_out_later_history(&self, state: &State, takeover: &Takeover) -> bool {
        let (mut proved, mut unknown_domains) = (BTreeSet::new(), BTreeSet::new());
        for (id, node) in witnesses(state) {
            match self.disk_of(state, id) {
                Some(Disk::Judged) if node.unbroken_since <= takeover.epoch => {
                    proved.extend((!takeover.absent.contains(&id)).then_some(id));
                }
                Some(Disk::Judged) if node.stale_as == DiskAge::Current => {}
                Some(Disk::AsRestored) => {}
                _ => _ = unknown_domains.insert(state.domain_of(node)),
            }
        }
        unknown_domains.len() < 2
            || are_apart(state, &proved)
            || witnesses(state).all(|(id, _)| self.disk_of(state, id).is_some())
    }

    /// Keeps the wait on record for later leaders, and lets no timer excuse a node from it.
    pub fn decide(&self, state: &State, commands: &mut Vec<Command>) {
        if self.awaits_all() {
            commands.retain(|it| !matches!(it, Command::Node(.., NodeCommand::Rebuild)));
        }
        match (self.awaits_all(), &state.tail.unvouched) {
            (true, None) => {
                commands.insert(0, Command::History(HistoryCommand::Unproved));
            }
            (false, Some(_)) => commands.push(Command::History(HistoryCommand::Vouched)),
            _ => {}
        }
    }

    /// No node is found down while none may boot, so an operator's word that one is lost stands for that.
    pub fn prelude_to(&self, world: &World, order: &Order) -> Option<Command> {
        let Order::Node { name, order: NodeOrder::DeclareLost } = order else { return None };
        let node = world.state.find_node(name).ok().filter(|it| !self.disks.contains_key(it))?;
        let are_boots_delayed = self.disks.values().any(|disk| *disk != Disk::Judged);
        let reason = "it has not been heard since the restore".into();
        are_boots_delayed.then(|| world.about(node, NodeCommand::Down { reason }))
    }

    /// Names the nodes that everything waits for, if there are any.
    pub fn warning(&self, state: &State) -> Option<String> {
        self.takeover.as_ref()?;
        let missing = witnesses(state).filter(|(id, _)| self.disk_of(state, *id).is_none());
        let names = Vec::from_iter(missing.map(|(_, node)| node.name.as_str()).take(MAX_NAMED));
        (!names.is_empty()).then(|| {
            format!(
                "the monitors have all been rebooted or restored, and cannot tell whether their state \
                 is the latest until they have heard the nodes, such as {}. No volume is opened or \
                 changed meanwhile. Start the nodes, or if one is gone: `ballast node declare-lost NAME`",
                names.join(", ")
            )
        })
    }

    /// Whether gateways may have incarnations and maps. Without groups those lead to no data.
    pub fn admits_gateways(&self, state: &State) -> bool {
        self.is_complete || state.map.groups.is_empty()
    }

    /// Whether a node's boot must wait. Once a node has served under a restore, it stops the state from
    /// before that restore. So none does until the rest have had their chance to show the inventories outdated.
    pub fn delays_boot(&self, state: &State, node: NodeId, boot: &Boot) -> bool {
        let mut gaps = state.nodes.values().map(|it| it.unaccounted.as_ref());
        // A node that the restore went on without has its chance only by booting, unless it has run since.
        let is_concerned = |lives: &Range<Incarnation>| {
            state.nodes.contains_key(&node) || lives.contains(&boot.mark.incarnation)
        };
        !self.admits_gateways(state)
            && gaps.all(|gap| gap.is_some_and(|gap| is_concerned(&gap.incarnations)))
    }

    /// Why the leader may not speak of volumes, unless it may.
    fn doubt(&self, world: &World) -> Option<&'static str> {
        // Earlier releases let volumes be made before two nodes had joined.
        let may_be_afresh =
            world.awaits_node && world.state.catalogue.last_id() == VolumeId::default();
        if !self.admits_gateways(world.state) {
            Some(
                "the leading monitor has yet to hear nodes of two failure domains, so it cannot tell \
                 whether its state is the latest. Start the nodes, and try again",
            )
        } else if !self.is_complete && may_be_afresh {
            Some(
                "no node has joined this cluster, or only those of one failure domain, so it knows \
                 nothing about volumes yet. If it is new, join its nodes first. If it had volumes, its \
                 monitors have lost their state: stop them, and see `ballast monitor restore --help`",
            )
        } else {
            None
        }
    }

    /// Whether a gateway's request must go unanswered.
    pub fn withholds(&self, world: &World, gateway: GatewayId, request: &FromGateway) -> bool {
        match *request {
            FromGateway::Renew { incarnation, .. }
                if world.state.is_current(gateway, incarnation) =>
            {
                false
            }
            FromGateway::Boot { .. } | FromGateway::Renew { .. } => {
                !self.admits_gateways(world.state)
            }
            _ => self.doubt(world).is_some(),
        }
    }

    /// The refusal that an operator's request gets, unless the nodes vouch in time.
    pub fn check(&self, world: &World, request: &Request) -> Result<(), Error> {
        let is_withheld = match request {
            Request::Query(Query::Backup { even_if_outdated: false }) => {
                !self.admits_gateways(world.state)
            }
            _ => concerns_volumes(request),
        };
        let doubt = self.doubt(world).filter(|_| is_withheld);
        let why = doubt.map(|why| self.warning(world.state).unwrap_or_else(|| why.into()));
        why.map_or(Ok(()), |why| Err(Error::Refused(why)))
    }
}

fn concerns_volumes(request: &Request) -> bool {
    matches!(
        request,
        Request::Query(
            Query::Volumes
                | Query::FindVolumes(_)
                | Query::VolumesIn { .. }
                | Query::FindSnapshots(_)
                | Query::Volume { .. }
                | Query::Snapshots { .. }
                | Query::Backups { .. }
                | Query::Diff { .. }
                | Query::Usage { .. }
                | Query::Latency { .. }
                | Query::Locate { .. }
        ) | Request::Order(
            Order::CreateVolumes(_)
                | Order::Volume { .. }
                | Order::Snapshot { .. }
                | Order::CreateSnapshots(_)
                | Order::Backup(_)
                | Order::Import { .. }
        )
    )
}
