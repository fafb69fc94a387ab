//! A leader says nothing about volumes until nodes have vouched for its history.
//!
//! Monitors that have all gone back in time, or been installed afresh, cannot tell that by themselves.
//! Whatever they gave out meanwhile would clash with the true history: a volume's number, a gateway's
//! incarnation, a grant, a map or a backup. So each new leader withholds those until nodes of two failure
//! domains have shown signatures that it recognises. One node is too few, since it may have been away
//! while the history went on. No group serves with fewer than two.
//!
//! Leases are renewed meanwhile, and orders about nodes, monitors and credentials are obeyed, since it
//! may take those to bring a second node up.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ballast_map::{GatewayId, Incarnation, NodeId, VolumeId};
use ballast_wire::Signature;
use ballast_wire::control::{Boot, FromGateway};

use super::World;
use crate::admin::{Error, Order, Query, Request};
use crate::state::State;

/// How long an operator's request waits for the nodes to vouch, before it is refused.
pub const VOUCHING_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Vouching {
    /// The nodes that have shown a signature of this history, until they are enough.
    nodes: BTreeSet<NodeId>,
    is_complete: bool,
}

impl Vouching {
    /// `seen` is of no state that the monitors have forgotten.
    pub fn hear(&mut self, state: &State, node: NodeId, seen: &Signature) {
        if !self.is_complete && !self.nodes.contains(&node) && seen.is_genuine(&state.map) {
            self.nodes.insert(node);
        }
    }

    /// Says whether the nodes have just become enough. One counts only once the state knows its place.
    pub fn review(&mut self, state: &State) -> bool {
        let known = self.nodes.iter().filter_map(|id| state.nodes.get(id));
        let mut domains = known.map(|node| state.domain_of(node));
        let first = domains.next();
        // Members share a domain only until the group has moved, after a restore or a new setting.
        let is_pair = |acting: &[NodeId]| {
            acting.iter().filter(|member| self.nodes.contains(member)).count() > 1
        };
        let mut groups = self.nodes.iter().flat_map(|node| state.groups_of(*node));
        let are_enough = domains.any(|domain| Some(domain) != first)
            || groups.any(|id| state.map.group(id).is_some_and(|group| is_pair(&group.acting)));
        drop(groups);
        if are_enough {
            *self = Self { is_complete: true, ..Self::default() };
        }
        are_enough
    }

    /// Whether gateways may have incarnations and maps. Without groups those lead to no data.
    pub fn admits_gateways(&self, state: &State) -> bool {
        self.is_complete || state.map.groups.is_empty()
    }

    /// Whether a node's boot must wait. Once a node has served under a restore, it stops the state from
    /// before that restore. So none does until a second has had its chance to show the inventories outdated.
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
        doubt.map_or(Ok(()), |why| Err(Error::Refused(why.into())))
    }
}

fn concerns_volumes(request: &Request) -> bool {
    matches!(
        request,
        Request::Query(
            Query::Volumes
                | Query::Volume { .. }
                | Query::Snapshots { .. }
                | Query::Diff { .. }
                | Query::Usage { .. }
                | Query::Latency { .. }
                | Query::Locate { .. }
        ) | Request::Order(
            Order::CreateVolumes(_)
                | Order::Volume { .. }
                | Order::Snapshot { .. }
                | Order::Import { .. }
        )
    )
}
