//! While its own link is full, the leader has followers [send](crate::referred) whole maps.
//!
//! Each follower has only so many askers at a time, and gets the next when one checks in with its map. So
//! each sends what its link allows, and one that is out of reach holds up few.

use std::collections::BTreeMap;

use ballast_map::{Epoch, MonitorId, Peer, Time};

use crate::referred::{LAPSE, MAX_REFERRED};

#[derive(Default)]
pub struct Referrals {
    open: BTreeMap<Peer, Referral>,
}

struct Referral {
    follower: MonitorId,
    epoch: Epoch,
    since: Time,
}

impl Referrals {
    pub fn is_open(&self, peer: Peer) -> bool {
        self.open.contains_key(&peer)
    }

    /// Picks the one of the `followers` that is to send `peer` a map of `epoch` or later, if any has room.
    pub fn open(
        &mut self,
        now: Time,
        peer: Peer,
        epoch: Epoch,
        followers: &[MonitorId],
    ) -> Option<MonitorId> {
        let askers = |id| self.open.values().filter(|it| it.follower == id).count();
        let least_asked = followers.iter().map(|id| (askers(*id), *id)).min();
        let (_, follower) = least_asked.filter(|(askers, _)| *askers < MAX_REFERRED)?;
        self.open.insert(peer, Referral { follower, epoch, since: now });
        Some(follower)
    }

    /// `peer` has checked in with the map of this epoch.
    pub fn hear(&mut self, peer: Peer, have: Epoch) {
        if self.open.get(&peer).is_some_and(|it| have >= it.epoch) {
            self.open.remove(&peer);
        }
    }

    /// Closes the referrals that have led to nothing, and returns their askers.
    pub fn take_lapsed(&mut self, now: Time) -> Vec<Peer> {
        self.open.extract_if(.., |_, it| now - it.since >= LAPSE).map(|(peer, _)| peer).collect()
    }
}
