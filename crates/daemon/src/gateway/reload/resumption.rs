//! The second half of a [reload](super): the new program takes back the guests.
//!
//! A guest's write concerns the others of its volume. It may close an older connection, or bar a client
//! that the monitors have counted as lost since this program booted. So each volume goes through three
//! phases, and waits for no other volume.
//!
//! 1. It is opened for every one of its guests.
//! 2. The monitors hear that none was lost, if that is so.
//! 3. All are seated in one step, and only then is any of them read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use ballast_wire::control::split_token;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{Inheritance, Kept};
use crate::gateway::access::bare_names::Doubt;
use crate::gateway::access::origin::pid_of;
use crate::gateway::access::peer::Caller;
use crate::gateway::access::probe::Route;
use crate::gateway::lanes::{Claim, Lanes, Unseated};
use crate::gateway::nbd::tls;
use crate::gateway::nvme::{self, Target};
use crate::gateway::{nbd, vhost};

/// If the monitors have gone away by then, guests are served though a reader may be barred for it.
const REPORT_LIMIT: Duration = Duration::from_secs(8);

/// What guests are taken back into.
#[derive(Clone)]
pub struct Resumption {
    pub lanes: Arc<Lanes>,
    pub nvme: Option<Arc<Target>>,
    pub requires_tls: bool,
    pub tls: Option<tls::Guard>,
}

impl Resumption {
    /// Returns once each has its place on a lane, so that a later connection counts as its successor.
    pub async fn run(self, Inheritance { guests, counts, .. }: Inheritance) {
        let mut volumes = BTreeMap::<String, Vec<Kept>>::new();
        for kept in guests {
            volumes.entry(split_token(&kept.guest.volume).0.to_owned()).or_default().push(kept);
        }
        let resume = |(volume, guests)| {
            let count = counts.get(&volume).copied();
            self.clone().resume_volume(volume, guests, count)
        };
        JoinSet::from_iter(volumes.into_iter().map(resume)).join_all().await;
    }

    /// The volume had `count` clients in the last program.
    async fn resume_volume(self, volume: String, guests: Vec<Kept>, count: Option<usize>) {
        let from = guests[0].standing.tenure.incarnation;
        // An NVMe I/O queue needs its controller.
        let (last, first) = guests.into_iter().partition(|it| it.guest.transport == nvme::IO);
        let mut restored = self.restore_all(first).await;
        restored.extend(self.restore_all(last).await);
        if count == Some(restored.len()) {
            _ = timeout(REPORT_LIMIT, self.lanes.report_all_kept(volume, from)).await;
        }
        let mut guests: Vec<_> = restored.into_iter().flatten().collect();
        self.look_for_newcomers(&mut guests).await;
        Claim::seat_all(guests);
    }

    /// A shared volume may have had a newcomer elsewhere while neither program could hear of it. Its
    /// guests must then show that they are alive. Behind a proxy they cannot, so the leader is asked.
    async fn look_for_newcomers(&self, guests: &mut [Unseated]) {
        let last_arrival = match guests.first() {
            Some((claim, _)) if self.lanes.route == Route::Proxied => {
                self.lanes.last_arrival(claim.standing.tenure.volume).await
            }
            _ => None,
        };
        for (claim, _) in guests {
            claim.standing.undoubted_at.take_if(|at| last_arrival.is_none_or(|last| last > *at));
        }
    }

    /// One item for each that is not lost. An NVMe controller stays in the lobby, and needs no seat.
    async fn restore_all(&self, guests: Vec<Kept>) -> Vec<Option<Unseated>> {
        let restore = |kept: Kept| {
            let (this, volume) = (self.clone(), kept.guest.volume.clone());
            let complain = move |error: &anyhow::Error| {
                tracing::warn!(volume, "a guest was lost in the reload: {error:#}");
            };
            async move { this.restore(kept).await.inspect_err(complain) }
        };
        let results = JoinSet::from_iter(guests.into_iter().map(restore)).join_all().await;
        results.into_iter().flatten().collect()
    }

    async fn restore(&self, kept: Kept) -> anyhow::Result<Option<Unseated>> {
        if let nvme::ADMIN | nvme::IO = kept.guest.transport.as_str() {
            let target = self.nvme.as_ref().context("NVMe is no longer served")?;
            return target.restore(kept, &self.lanes).await;
        }
        let Kept { mut standing, guest } = kept;
        // A client on TCP that came in format 8 is handed over with no identity.
        if let (nbd::TRANSPORT, Some(socket)) = (&*guest.transport, guest.files.first())
            && let Some(origin) = standing.origin.filter(|it| it.identity.is_none())
        {
            let exact = Caller::at(socket, self.lanes.route).identify(&guest.volume).await;
            standing.origin = Some(if exact.without_peer() == origin { exact } else { origin });
        }
        let claim = self.lanes.resume(guest.volume.clone(), standing).await?;
        if let Some(origin) = standing.origin {
            // It keeps its rights in any case. This notes one from release 0.4, for when it reconnects.
            // A vhost guest's socket leads only to its keeper.
            let doubt = match &*guest.transport {
                vhost::TRANSPORT => pid_of(origin).is_none().then_some(Doubt::Hidden),
                _ => guest.files.first().and_then(Doubt::at),
            };
            self.lanes.bare_names.objection(&guest.volume, origin, doubt);
        }
        let size = claim.size;
        Ok(Some(match guest.transport.as_str() {
            nbd::TRANSPORT => {
                (claim, Box::new(nbd::Connection::restore(guest, self.requires_tls)?))
            }
            nbd::WITH_TLS => {
                let guard = self.tls.as_ref().context("NBD is no longer served with TLS")?;
                (claim, Box::new(nbd::Connection::restore_with_tls(guest, guard)?))
            }
            vhost::TRANSPORT => {
                (claim, Box::new(vhost::Connection::restore(guest, size, &self.lanes)?))
            }
            other => bail!("this program cannot take over a connection of the kind {other:?}"),
        }))
    }
}
