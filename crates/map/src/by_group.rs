//! One value for each group of every pool.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use ballast_cast::Cast;
use serde::{Deserialize, Serialize};

use crate::{GroupId, PoolId};

/// It is visited in the order of [`GroupId`], so two that have the same groups can be zipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ByGroup<T> {
    default: Vec<T>,
    /// The pools but the default that have groups. Format 9 has no place for these, so they are
    /// encoded with what format 10 adds.
    #[serde(skip, default = "BTreeMap::new")]
    pub named: BTreeMap<PoolId, Vec<T>>,
}

impl<T> ByGroup<T> {
    /// Those of one pool, by their numbers there.
    #[inline]
    pub fn of(&self, pool: PoolId) -> &[T] {
        match pool {
            PoolId::DEFAULT => &self.default,
            _ => self.named.get(&pool).map_or(&[], Vec::as_slice),
        }
    }

    /// For a pool that is to have some.
    pub fn of_mut(&mut self, pool: PoolId) -> &mut Vec<T> {
        match pool {
            PoolId::DEFAULT => &mut self.default,
            _ => self.named.entry(pool).or_default(),
        }
    }

    /// The group's, if there is such a group.
    #[inline]
    pub fn get(&self, id: GroupId) -> Option<&T> {
        self.of(id.pool()).get(id.number() as usize)
    }

    /// In all pools.
    pub fn len(&self) -> usize {
        self.default.len() + self.named.values().map(Vec::len).sum::<usize>()
    }

    /// Whether no pool has any.
    pub fn is_empty(&self) -> bool {
        self.default.is_empty() && self.named.is_empty()
    }

    /// Each pool that has groups.
    pub fn pools(&self) -> impl Iterator<Item = (PoolId, &[T])> + Clone {
        let default = Some((PoolId::DEFAULT, &self.default[..])).filter(|(_, it)| !it.is_empty());
        default.into_iter().chain(self.named.iter().map(|(pool, it)| (*pool, &it[..])))
    }

    /// Every value.
    pub fn iter(&self) -> <&Self as IntoIterator>::IntoIter {
        self.into_iter()
    }

    /// Every value.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.default.iter_mut().chain(self.named.values_mut().flatten())
    }

    /// Every value, with its group.
    pub fn with_ids(&self) -> impl Iterator<Item = (GroupId, &T)> + Clone {
        let named = self.named.iter().flat_map(|(pool, all)| pool.groups().zip(all));
        PoolId::DEFAULT.groups().zip(&self.default).chain(named)
    }

    /// The groups from `first` on.
    pub fn ids_from(&self, first: GroupId) -> impl Iterator<Item = GroupId> {
        self.pools().flat_map(move |(pool, all)| {
            (pool.group(0).max(first).0..pool.group(all.len().exact()).0).map(GroupId)
        })
    }

    /// Another, for the same groups.
    pub fn map<U>(&self, each: impl Fn(&T) -> U) -> ByGroup<U> {
        let of = |all: &Vec<T>| all.iter().map(&each).collect();
        let named = self.named.iter().map(|(pool, all)| (*pool, of(all))).collect();
        ByGroup { default: of(&self.default), named }
    }
}

impl<T> Default for ByGroup<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

/// Those of the default pool.
impl<T> From<Vec<T>> for ByGroup<T> {
    fn from(default: Vec<T>) -> Self {
        Self { default, named: BTreeMap::new() }
    }
}

impl<'a, T> IntoIterator for &'a ByGroup<T> {
    type Item = &'a T;
    type IntoIter = std::iter::Chain<
        std::slice::Iter<'a, T>,
        std::iter::Flatten<std::collections::btree_map::Values<'a, PoolId, Vec<T>>>,
    >;

    fn into_iter(self) -> Self::IntoIter {
        self.default.iter().chain(self.named.values().flatten())
    }
}

impl<T> Index<GroupId> for ByGroup<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: GroupId) -> &T {
        &self.of(id.pool())[id.number() as usize]
    }
}

impl<T> IndexMut<GroupId> for ByGroup<T> {
    fn index_mut(&mut self, id: GroupId) -> &mut T {
        &mut self.of_mut(id.pool())[id.number() as usize]
    }
}

/// By the whole value of a [`GroupId`], which is no place in [`ByGroup::iter`].
impl<T> Index<usize> for ByGroup<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: usize) -> &T {
        &self[GroupId(id.exact())]
    }
}

impl<T> IndexMut<usize> for ByGroup<T> {
    fn index_mut(&mut self, id: usize) -> &mut T {
        &mut self[GroupId(id.exact())]
    }
}
