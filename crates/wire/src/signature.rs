//! The monitors sign each epoch of the map.
//!
//! So a node can pass the map on without being believed, and can prove to monitors that have gone
//! back in time that there has been a later one. The signature is Ed25519, which draws no randomness.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use ballast_cast::Cast;
use ballast_map::{Change, Delta, Epoch, Group, GroupId, Incarnation, Map, PublicKey, VolumeId};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

const GROUPS_IN_PAGE: u32 = 32;
const VOLUMES_IN_PAGE: u64 = 256;

/// Signs the map. Only monitors know it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MapKey([u8; 32]);

/// How far the monitors' state has come. None of the first three ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The map's.
    pub epoch: Epoch,
    /// The last that has been given to a node or a gateway.
    pub incarnation: Incarnation,
    /// The last number that has been given to a volume or a snapshot.
    pub volume: VolumeId,
    /// Tells this epoch from one of the same number in another history.
    pub stamp: u32,
    /// That of the epoch before, so that a step is taken only from the map that it was made for.
    pub stamp_before: u32,
}

/// The monitors' word for one epoch. The default is nobody's word for anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    statement: Statement,
    halves: [[u8; 32]; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Statement {
    reach: Reach,
    map: Digest,
    /// The step that led there.
    delta: Digest,
}

/// A SHA-256.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Digest([u8; 32]);

/// Signs one epoch after another, at a cost that follows the size of each step.
pub struct Signer {
    pair: Ed25519KeyPair,
    pages: Pages,
}

/// The digests of the map's two large tables, a page at a time.
#[derive(Default)]
struct Pages {
    groups: Vec<Digest>,
    volumes: BTreeMap<u64, Digest>,
    without_roles: bool,
}

impl Digest {
    fn of(value: &(impl Serialize + ?Sized)) -> Self {
        Self(Sha256::digest(postcard::to_stdvec(value).expect("it serializes")).into())
    }
}

impl MapKey {
    /// Nothing else that comes from `seed` tells anything about this.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Digest::of(&("the key that signs the map", seed)).0)
    }

    /// What checks its signatures.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair().public_key().as_ref().try_into().expect("it is an Ed25519 key"))
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed")
    }
}

impl fmt::Debug for MapKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MapKey")
    }
}

impl Reach {
    /// Whether a state that has come as far as `other` cannot have been here.
    pub fn exceeds(self, other: Self) -> bool {
        self.epoch > other.epoch
            || self.incarnation > other.incarnation
            || self.volume > other.volume
    }
}

impl Signature {
    /// What it claims, which is worth nothing unless it [is genuine](Self::is_genuine).
    pub fn reach(&self) -> Reach {
        self.statement.reach
    }

    /// Whether it comes from the monitors that made `known`.
    pub fn is_genuine(&self, known: &Map) -> bool {
        known.public_key.is_some_and(|key| {
            let key = UnparsedPublicKey::new(&ED25519, key.0);
            key.verify(&Digest::of(&self.statement).0, self.halves.as_flattened()).is_ok()
        })
    }

    /// Whether it claims to be of the same history as `last`, which is of the epoch before.
    pub fn follows(&self, last: &Self) -> bool {
        self.reach().stamp_before == last.reach().stamp
    }

    /// Whether the monitors that made `known` made `delta`.
    pub fn covers_delta(&self, known: &Map, delta: &Delta) -> bool {
        self.statement.delta == Digest::of(delta) && self.is_genuine(known)
    }

    /// Whether they made `map`. With summaries, that says nothing of the roles in its groups.
    pub fn covers_map(&self, known: &Map, map: &Map) -> bool {
        self.is_genuine(known) && self.statement.map == Pages::of(map).digest(map)
    }
}

impl Signer {
    /// Begins at `map`.
    pub fn new(key: MapKey, map: &Map) -> Self {
        Self { pair: key.pair(), pages: Pages::of(map) }
    }

    /// Signs the map that it began at, or else the one that `delta` has led to from the last.
    pub fn sign(&mut self, map: &Map, delta: Option<&Delta>, reach: Reach) -> Signature {
        delta.into_iter().for_each(|delta| self.pages.follow(map, delta));
        let delta = delta.map_or_else(Digest::default, Digest::of);
        let statement = Statement { reach, map: self.pages.digest(map), delta };
        let mut halves = [[0; 32]; 2];
        let signed = self.pair.sign(&Digest::of(&statement).0);
        halves.as_flattened_mut().copy_from_slice(signed.as_ref());
        Signature { statement, halves }
    }
}

impl Pages {
    fn of(map: &Map) -> Self {
        let count = map.groups.len().exact::<u32>().div_ceil(GROUPS_IN_PAGE);
        let ids = map.frozen.keys().chain(map.bearers.keys());
        let pages: BTreeSet<_> = ids.map(|it| it.0 / VOLUMES_IN_PAGE).collect();
        Self {
            groups: (0..count).map(|page| digest_groups(map, page)).collect(),
            volumes: pages
                .into_iter()
                .flat_map(|it| Some((it, digest_volumes(map, it)?)))
                .collect(),
            without_roles: map.settings.summaries,
        }
    }

    /// `delta` has just led to `map`.
    fn follow(&mut self, map: &Map, delta: &Delta) {
        let makes_groups =
            delta.changes.iter().any(|it| matches!(it, Change::Found(_) | Change::Split));
        if makes_groups || self.without_roles != map.settings.summaries {
            *self = Self::of(map);
            return;
        }
        let (mut groups, mut volumes) = (BTreeSet::new(), BTreeSet::new());
        for change in &delta.changes {
            match change {
                Change::Group(GroupId(id), _) => _ = groups.insert(id / GROUPS_IN_PAGE),
                Change::Frozen(VolumeId(id), _)
                | Change::Bearers(VolumeId(id), _)
                | Change::DeleteVolume(VolumeId(id)) => {
                    volumes.insert(id / VOLUMES_IN_PAGE);
                }
                _ => {}
            }
        }
        for page in groups {
            self.groups[page as usize] = digest_groups(map, page);
        }
        for page in volumes {
            self.volumes.remove(&page);
            self.volumes.extend(digest_volumes(map, page).map(|digest| (page, digest)));
        }
    }

    fn digest(&self, map: &Map) -> Digest {
        // Every field is named, so that a new one cannot go unsigned.
        let Map {
            epoch,
            public_key,
            monitors,
            nodes,
            leaves,
            gateways,
            bearers: _,
            groups: _,
            frozen: _,
            deleted,
            reclaim,
            rewrites,
            settings,
            index: _,
        } = map;
        // A summary does not say in which of its epochs a leave began.
        let leaves = (Vec::from_iter(leaves.open()), (!settings.summaries).then_some(leaves));
        let members = (monitors, nodes, leaves, gateways);
        let pages = (&self.groups, &self.volumes);
        Digest::of(&(epoch, public_key, members, pages, deleted, reclaim, rewrites, settings))
    }
}

/// With summaries, no two processes need agree on more than which nodes each group has.
fn digest_groups(map: &Map, page: u32) -> Digest {
    let rest = &map.groups[(page * GROUPS_IN_PAGE) as usize..];
    let groups = &rest[..rest.len().min(GROUPS_IN_PAGE as usize)];
    if !map.settings.summaries {
        return Digest::of(groups);
    }
    let guests = |group: &Group| {
        group.informed().filter(|node| !group.home.contains(node)).collect::<BTreeSet<_>>()
    };
    Digest::of(&groups.iter().map(|group| (&group.home, guests(group))).collect::<Vec<_>>())
}

fn digest_volumes(map: &Map, page: u64) -> Option<Digest> {
    let first = page * VOLUMES_IN_PAGE;
    let ids = VolumeId(first)..=VolumeId(first.saturating_add(VOLUMES_IN_PAGE - 1));
    let frozen: Vec<_> = map.frozen.range(ids.clone()).collect();
    let bearers: Vec<_> = map.bearers.range(ids).collect();
    (!frozen.is_empty() || !bearers.is_empty()).then(|| Digest::of(&(frozen, bearers)))
}

#[cfg(test)]
mod tests {
    use ballast_map::{NodeId, Settings};

    use super::*;

    fn group(nodes: [u32; 3]) -> Group {
        let home: ballast_map::Members = nodes.map(NodeId).into();
        Group { acting: home.clone(), home, ..Group::default() }
    }

    #[test]
    fn a_signature_covers_its_own_step_and_map_and_no_other() {
        let key = MapKey::from_seed(&[1; 32]);
        let mut map = Map { public_key: Some(key.public()), ..Map::default() };
        let stranger = Map { public_key: Some(MapKey::default().public()), ..Map::default() };
        let mut signer = Signer::new(key, &map);
        for change in [
            Change::Found(vec![group([0, 1, 2]); 64]),
            Change::Group(GroupId(40), group([2, 1, 0])),
            Change::Frozen(VolumeId(300), 1),
            Change::Bearers(VolumeId(900), [2].into()),
            Change::Split,
            Change::Settings(Settings { summaries: true, ..Settings::default() }),
            Change::Group(GroupId(127), group([0, 1, 3])),
            Change::DeleteVolume(VolumeId(300)),
        ] {
            let (before, delta) =
                (map.clone(), Delta { epoch: map.epoch.next(), changes: vec![change] });
            map.apply(&delta).unwrap();
            let signature = signer.sign(&map, Some(&delta), Reach::default());
            assert!(signature.covers_delta(&before, &delta) && signature.covers_map(&before, &map));
            assert!(!signature.covers_map(&before, &Map { epoch: map.epoch, ..before.clone() }));
            assert!(!signature.covers_delta(&before, &Delta { changes: Vec::new(), ..delta }));
            assert!(!signature.is_genuine(&stranger) && !signature.is_genuine(&Map::default()));
        }
    }
}
