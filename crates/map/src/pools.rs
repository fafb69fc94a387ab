//! Pools: sets of disks, each with groups of its own.
//!
//! A group's number is local to its pool, and a volume lies wholly in one. Both carry the pool in the
//! high bits of their ids. So a chunk's key names its group with no look at a catalogue, nothing that
//! is said of a group or a volume can be taken for another pool's, and a disk shows which pool it was in.
//! The default pool is number zero, which leaves its ids as they were before there were pools.

use std::collections::BTreeMap;

use ballast_cast::Cast;
use serde::{Deserialize, Serialize};

use crate::{Change, Group, GroupId, Map, NodeId, PoolId, VolumeId};

const GROUP_SHIFT: u32 = 24;
const VOLUME_SHIFT: u32 = VolumeId::LAST.0.count_ones();

impl PoolId {
    /// That of each node for which none was named.
    pub const DEFAULT: Self = Self(0);
    /// How many there can be. With more, a volume's id would not be exact in JavaScript.
    pub const COUNT: u8 = 32;

    /// Its group with this number.
    #[inline]
    pub fn group(self, number: u32) -> GroupId {
        GroupId(u32::from(self.0) << GROUP_SHIFT | number)
    }

    /// Its groups in order, for as long as they are asked for.
    pub fn groups(self) -> impl Iterator<Item = GroupId> + Clone {
        (self.group(0).0..).map(GroupId)
    }

    /// The id of a volume in it, whose [number](VolumeId::number) is this.
    pub fn volume(self, number: VolumeId) -> VolumeId {
        VolumeId(u64::from(self.0) << VOLUME_SHIFT | number.0)
    }
}

impl GroupId {
    /// The pool whose nodes hold it.
    #[inline]
    pub fn pool(self) -> PoolId {
        PoolId((self.0 >> GROUP_SHIFT).exact())
    }

    /// The low bits of the hashes of its chunks.
    #[inline]
    pub fn number(self) -> u32 {
        self.0 & ((1 << GROUP_SHIFT) - 1)
    }

    /// The group that it was part of while its pool had so many `bits`.
    pub fn ancestor(self, bits: u8) -> Self {
        self.pool().group(self.number() & ((1 << bits) - 1))
    }

    /// What it has split into, as its pool went `from` so many bits `to` more.
    pub fn children(self, from: u8, to: u8) -> impl Iterator<Item = Self> + use<> {
        (self.number()..1 << to).step_by(1 << from).map(move |number| self.pool().group(number))
    }
}

impl VolumeId {
    /// The pool that holds its chunks. That of a snapshot or a flattening is its owner's instead.
    #[inline]
    pub fn pool(self) -> PoolId {
        PoolId((self.0 >> VOLUME_SHIFT).wrapped::<u8>() % PoolId::COUNT)
    }

    /// Without its pool. All pools draw on one series, so this too is never given out twice.
    #[inline]
    pub fn number(self) -> Self {
        Self(self.0 & Self::LAST.0)
    }
}

/// What the map says of the pools but the default, apart from their groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pools {
    of_nodes: BTreeMap<NodeId, PoolId>,
    reserve_percents: BTreeMap<PoolId, u8>,
}

/// A change to one of those pools.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PoolChange {
    /// A new node is in it, until it is removed.
    Join(NodeId),
    /// As [`Change::Found`].
    Found(Vec<Group>),
    /// As [`Change::Split`].
    Split,
    /// As [`Settings::reserve_percent`](crate::Settings::reserve_percent).
    Reserve(u8),
}

impl Pools {
    pub(crate) fn forget(&mut self, node: NodeId) {
        self.of_nodes.remove(&node);
    }
}

impl Change {
    /// Gives a pool its first groups.
    pub fn found(pool: PoolId, groups: Vec<Group>) -> Self {
        match pool {
            PoolId::DEFAULT => Self::Found(groups),
            _ => Self::Pool(pool, PoolChange::Found(groups)),
        }
    }

    /// Splits each group of a pool.
    pub fn split(pool: PoolId) -> Self {
        match pool {
            PoolId::DEFAULT => Self::Split,
            _ => Self::Pool(pool, PoolChange::Split),
        }
    }

    /// The pool to which it gives its first groups.
    pub fn founds(&self) -> Option<PoolId> {
        match self {
            Self::Found(_) => Some(PoolId::DEFAULT),
            Self::Pool(pool, PoolChange::Found(_)) => Some(*pool),
            _ => None,
        }
    }

    /// Whether it founds or splits all the groups of some pool.
    pub fn adds_groups(&self) -> bool {
        self.founds().is_some() || matches!(self, Self::Split | Self::Pool(_, PoolChange::Split))
    }
}

/// One value for each pool. That of a pool which has not been used yet is made when it is first changed.
#[derive(Clone, Debug, Default)]
pub struct ByPool<T> {
    default: T,
    named: Vec<T>,
}

impl<T: Default> ByPool<T> {
    /// The pool's, or else the default pool's.
    #[inline]
    pub fn of(&self, pool: PoolId) -> &T {
        self.named.get(usize::from(pool.0).wrapping_sub(1)).unwrap_or(&self.default)
    }

    /// The pool's.
    #[inline]
    pub fn of_mut(&mut self, pool: PoolId) -> &mut T {
        let Some(at) = usize::from(pool.0).checked_sub(1) else { return &mut self.default };
        self.named.resize_with(self.named.len().max(at + 1), T::default);
        &mut self.named[at]
    }

    /// Every value.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        std::iter::once(&self.default).chain(&self.named)
    }

    /// Every value.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        std::iter::once(&mut self.default).chain(&mut self.named)
    }
}

/// The [`Map::group_bits`] of every pool at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupBits([u8; PoolId::COUNT as usize]);

impl GroupBits {
    /// Those of one pool.
    #[inline]
    pub fn of(&self, pool: PoolId) -> u8 {
        self.0.get(usize::from(pool.0)).copied().unwrap_or(0)
    }

    /// As [`Map::group_of`], at that time.
    #[inline]
    pub fn group_of(&self, key: crate::ChunkKey) -> GroupId {
        key.group(self.of(key.volume.pool()))
    }
}

impl Map {
    /// The pool that the node has joined.
    pub fn pool_of(&self, node: NodeId) -> PoolId {
        self.ten.pools.of_nodes.get(&node).copied().unwrap_or_default()
    }

    /// Whether the two may be compared, as to how quick they are. One pool may be far slower than the next.
    pub fn are_peers(&self, one: NodeId, other: NodeId) -> bool {
        self.pool_of(one) == self.pool_of(other)
    }

    /// Whether the pool has its groups, which it gets once enough nodes have joined it.
    pub fn is_founded(&self, pool: PoolId) -> bool {
        !self.groups.of(pool).is_empty()
    }

    /// Every group of one pool.
    pub fn groups_in(&self, pool: PoolId) -> impl Iterator<Item = (GroupId, &Group)> + Clone {
        pool.groups().zip(self.groups.of(pool))
    }

    /// The [`Map::group_bits`] of the node's pool.
    pub fn group_bits_on(&self, node: NodeId) -> u8 {
        self.group_bits(self.pool_of(node))
    }

    /// Those of every pool.
    pub fn all_group_bits(&self) -> GroupBits {
        let mut bits = GroupBits::default();
        for (pool, _) in self.groups.pools() {
            bits.0[usize::from(pool.0)] = self.group_bits(pool);
        }
        bits
    }

    /// The pool's [`Settings::reserve_percent`](crate::Settings::reserve_percent).
    pub fn reserve_percent(&self, pool: PoolId) -> u8 {
        match pool {
            PoolId::DEFAULT => self.settings.reserve_percent,
            _ => self.ten.pools.reserve_percents.get(&pool).copied().unwrap_or(0),
        }
    }

    /// To be called once [`ByGroup::named`](crate::ByGroup::named) has been decoded.
    pub fn follow_named_pools(&mut self) {
        if !self.groups.named.is_empty() {
            self.derive_all();
        }
    }

    pub(crate) fn change_pool(&mut self, pool: PoolId, change: &PoolChange) {
        match change {
            PoolChange::Join(node) => _ = self.ten.pools.of_nodes.insert(*node, pool),
            PoolChange::Found(groups) => self.found(pool, groups),
            PoolChange::Split => self.split(pool),
            PoolChange::Reserve(it) => _ = self.ten.pools.reserve_percents.insert(pool, *it),
        }
    }
}
