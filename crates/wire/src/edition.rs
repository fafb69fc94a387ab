//! News of the map that is too large for the leader to send to everyone itself.
//!
//! The leader encodes it once, as an [`Edition`], and sends that to a few. The rest get a
//! [`Referral`] to a node that has it. That node is not believed: the referral comes from a monitor,
//! and names the bytes by their SHA-256. So all that a node can do wrong is to hand over nothing, and
//! then the leader is asked again.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::MapMessage;

/// How long a holder has to hand an edition over. In a cold start that includes a handshake.
const PATIENCE: Duration = Duration::from_secs(2);
/// A cold start has a whole map and then a delta going round at once.
const MAX_KEPT: usize = 2;

/// The SHA-256 of an [`Edition`], or of what a [`Signature`](crate::Signature) covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub(crate) [u8; 32]);

/// A [`MapMessage::Whole`] or [`MapMessage::Delta`], encoded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Edition(#[serde(skip)] pub(crate) Bytes);

/// Sends a subscriber to a node for an [`Edition`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Referral {
    /// Names the bytes to ask for.
    pub digest: Digest,
    /// The node that has them.
    pub holder: NodeId,
    /// The subscriber may have no map yet.
    pub address: SocketAddr,
}

impl Digest {
    pub(crate) fn of(value: &(impl Serialize + ?Sized)) -> Self {
        Self(Sha256::digest(postcard::to_stdvec(value).expect("it serializes")).into())
    }
}

impl Edition {
    /// How many others each holder serves, and for how long after it got the edition.
    pub const COPIES_EACH: usize = 4;
    /// How long a node holds an edition for others.
    pub const KEPT_FOR: Duration = Duration::from_secs(10);

    /// Encodes a whole map or a delta.
    pub fn of(news: &MapMessage) -> Self {
        Self(postcard::to_extend(news, Vec::new()).expect("messages serialize").into())
    }

    /// The name by which a [`Referral`] vouches for these bytes.
    pub fn digest(&self) -> Digest {
        Digest(Sha256::digest(&self.0).into())
    }

    fn open(&self) -> Option<MapMessage> {
        postcard::from_bytes(&self.0).ok()
    }
}

/// The editions that one process holds for others, and the one that it is fetching.
#[derive(Default)]
pub(crate) struct EditionCache {
    kept: VecDeque<Kept>,
    fetching: Option<(Referral, Time)>,
}

struct Kept {
    edition: Edition,
    digest: Digest,
    since: Time,
    copies_left: usize,
}

impl EditionCache {
    pub fn begin_fetch(&mut self, now: Time, referral: Referral) {
        self.fetching = Some((referral, now));
    }

    pub fn is_fetching(&self) -> bool {
        self.fetching.is_some()
    }

    pub fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        let (referral, _) = self.fetching?;
        (peer == referral.holder.into()).then_some(referral.address)
    }

    /// Ends the fetch from `peer`, if there is one.
    pub fn end_fetch(&mut self, peer: Peer) -> Option<Referral> {
        let ended = self.fetching.take_if(|(referral, _)| peer == referral.holder.into());
        ended.map(|(referral, _)| referral)
    }

    /// What is in the edition, if a monitor vouches for it.
    pub fn receive(&mut self, now: Time, from: Peer, edition: Edition) -> Option<MapMessage> {
        let vouched = match from {
            Peer::Monitor(_) => None,
            _ => Some(self.end_fetch(from)?.digest),
        };
        let digest = edition.digest();
        let news = vouched.is_none_or(|it| it == digest).then(|| edition.open())??;
        if self.kept.len() == MAX_KEPT {
            self.kept.pop_front();
        }
        self.kept.push_back(Kept {
            edition,
            digest,
            since: now,
            copies_left: Edition::COPIES_EACH,
        });
        Some(news)
    }

    /// An empty one tells the asker not to wait.
    pub fn hand_over(&mut self, digest: Digest) -> Edition {
        let kept = self.kept.iter_mut().find(|it| it.digest == digest && it.copies_left > 0);
        kept.map_or_else(Edition::default, |kept| {
            kept.copies_left -= 1;
            kept.edition.clone()
        })
    }

    pub fn expire(&mut self, now: Time) {
        self.kept.retain(|it| it.copies_left > 0 && now - it.since < Edition::KEPT_FOR);
        self.fetching.take_if(|(_, since)| now - *since >= PATIENCE);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ballast_map::{Epoch, Map};

    use super::*;

    fn whole(epoch: u64) -> MapMessage {
        MapMessage::Whole(Arc::new(Map { epoch: Epoch(epoch), ..Map::default() }), Arc::default())
    }

    #[test]
    fn a_node_is_believed_only_for_the_bytes_that_a_monitor_named() {
        let (true_one, forged) = (Edition::of(&whole(7)), Edition::of(&whole(8)));
        let (holder, mut shelf) = (NodeId(1), EditionCache::default());
        let referral = Referral { digest: true_one.digest(), holder, address: ([0; 4], 1).into() };
        assert_eq!(shelf.receive(Time(0), holder.into(), true_one.clone()), None);
        shelf.begin_fetch(Time(0), referral);
        assert_eq!(shelf.receive(Time(0), holder.into(), forged), None);
        assert!(!shelf.is_fetching());
        shelf.begin_fetch(Time(0), referral);
        assert_eq!(shelf.receive(Time(0), holder.into(), true_one.clone()), Some(whole(7)));
        assert_eq!(shelf.hand_over(referral.digest), true_one);
    }
}
