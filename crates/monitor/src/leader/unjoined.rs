//! A cluster that no node has ever joined says nothing about volumes.
//!
//! Its monitors may be new, or may have been installed afresh in a cluster that has volumes. Nothing
//! of theirs tells which, so "there is no such volume" could be false. The first node does tell: it
//! either is blank, or stops them with what it has seen.

use ballast_map::VolumeId;
use ballast_wire::control::FromGateway;

use super::World;
use crate::admin::{Error, Order, Query, Request};

impl World<'_> {
    /// Format 7 let volumes be made before any node had joined.
    fn is_unjoined(&self) -> bool {
        self.awaits_node
            && self.state.nodes.is_empty()
            && self.state.catalogue.last_id() == VolumeId::default()
    }

    /// Whether a gateway's request must go unanswered.
    pub(super) fn withholds(&self, request: &FromGateway) -> bool {
        self.is_unjoined()
            && !matches!(request, FromGateway::Boot { .. } | FromGateway::Renew { .. })
    }

    /// The refusal that an operator's request must get, if any.
    pub(super) fn check_joined(&self, request: &Request) -> Result<(), Error> {
        if !self.is_unjoined() || !concerns_volumes(request) {
            return Ok(());
        }
        Err(Error::Refused(
            "no node has joined this cluster, so it knows nothing about volumes yet. If it is new, \
             join its nodes first. If it had volumes, its monitors have lost their state: stop them, \
             and see `ballast monitor restore --help`"
                .into(),
        ))
    }
}

fn concerns_volumes(request: &Request) -> bool {
    matches!(
        request,
        Request::Query(
            Query::Volumes
                | Query::Volume { .. }
                | Query::Snapshots { .. }
                | Query::Schedules
                | Query::Diff { .. }
                | Query::Usage { .. }
                | Query::Latency { .. }
                | Query::Locate { .. }
        ) | Request::Order(
            Order::CreateVolumes(_)
                | Order::Volume { .. }
                | Order::Snapshot { .. }
                | Order::CreateSnapshots(_)
                | Order::Schedule { .. }
                | Order::Import { .. }
        )
    )
}
