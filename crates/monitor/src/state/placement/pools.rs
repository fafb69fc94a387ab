//! The pools' names, which nodes and volumes go in which, and what each has of its own.
//!
//! A pool comes to be when a node first asks to join it, and gets its groups once it has nodes in three
//! failure domains. A node stays in its pool until it is removed. See also [`ballast_map::Pools`].

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Change, Epoch, NodeId, PoolChange, PoolId};
use ballast_wire::client::PassKey;
use ballast_wire::control::{Boot, Rejection};
use serde::{Deserialize, Serialize};

use crate::admin::{DEFAULT_POOL, Error, check_name, split_pool};
use crate::state::{Node, State, short_hash};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pools {
    /// Of all but the default.
    names: BTreeMap<PoolId, String>,
    /// The nodes that have asked for a pool, and have yet to boot.
    joining: BTreeMap<NodeId, PoolId>,
    /// As the default pool's `State::reserve_needed`.
    pub(super) reserves_needed: BTreeMap<PoolId, u8>,
    /// Where a pool is ahead of `Forest::spread`, which waits for all of them.
    spreads: BTreeMap<PoolId, Epoch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PoolCommand {
    /// A node that has never booted is to be in the pool with this name.
    Join(NodeId, String),
    Found(PoolId),
    /// It counts only while the pool has so many groups.
    Split(PoolId, usize),
    /// Every acting member of the pool's groups has had this map.
    Spread(PoolId, Epoch),
}

impl State {
    /// Whether some node has named a pool. Until then nothing speaks of pools.
    pub fn has_pools(&self) -> bool {
        !self.ten.pools.names.is_empty()
    }

    /// Those that have nodes or groups, or else the default alone.
    pub fn pools(&self) -> BTreeSet<PoolId> {
        let nodes = self.nodes.keys().filter(|_| self.has_pools()).map(|id| self.map.pool_of(*id));
        let pools = BTreeSet::from_iter(nodes.chain(self.map.groups.pools().map(|(pool, _)| pool)));
        if pools.is_empty() { [PoolId::DEFAULT].into() } else { pools }
    }

    pub fn pool_name(&self, pool: PoolId) -> &str {
        self.ten.pools.names.get(&pool).map_or(DEFAULT_POOL, String::as_str)
    }

    /// What goes before a sentence about one pool.
    pub fn in_pool(&self, pool: PoolId) -> String {
        if self.has_pools() { format!("in pool {}, ", self.pool_name(pool)) } else { String::new() }
    }

    fn pool_called(&self, name: &str) -> Option<PoolId> {
        let named = self.ten.pools.names.iter().find(|(_, it)| *it == name).map(|(pool, _)| *pool);
        named.or((name == DEFAULT_POOL).then_some(PoolId::DEFAULT))
    }

    pub fn find_pool(&self, name: &str) -> Result<PoolId, Error> {
        let found = self.pool_called(name).filter(|pool| self.pools().contains(pool));
        found.ok_or_else(|| Error::NotFound(format!("pool: {name}; {}", self.list_of_pools())))
    }

    fn list_of_pools(&self) -> String {
        let names = Vec::from_iter(self.pools().into_iter().map(|pool| self.pool_name(pool)));
        format!("the cluster has {}", names.join(", "))
    }

    pub fn nodes_in(&self, pool: PoolId) -> impl Iterator<Item = (NodeId, &Node)> + Clone {
        let all = self.nodes.iter().map(|(id, node)| (*id, node));
        all.filter(move |(id, _)| self.map.pool_of(*id) == pool)
    }

    /// The key of a pool's passes and proofs. No node can work out another pool's from its own.
    pub fn key_of(&self, pool: PoolId) -> PassKey {
        match pool {
            PoolId::DEFAULT => self.key,
            _ => PassKey(short_hash(&("the passes of a pool", &self.map_key, pool))),
        }
    }

    /// Every acting member of the pool's groups has had this map.
    pub fn spread_in(&self, pool: PoolId) -> Epoch {
        self.ten.pools.spreads.get(&pool).copied().unwrap_or_default().max(self.forest.spread)
    }

    /// The pool that a node is in, or is to boot into. Nothing for a newcomer that has asked for none.
    pub fn pool_promised_to(&self, id: NodeId) -> Option<PoolId> {
        let present = self.nodes.contains_key(&id).then(|| self.map.pool_of(id));
        present.or_else(|| self.ten.pools.joining.get(&id).copied())
    }

    /// Whether the node has been given the pool that it asks for, unless it never will be.
    pub fn judge_joining(&self, id: NodeId, name: &str) -> Result<bool, Rejection> {
        let asked = self.pool_called(name);
        if self.is_removed(id) {
            Err(Rejection::Removed)
        } else if !self.has_format_10() {
            Err(Rejection::PoolsNeedUpgrade)
        } else if check_name(name).is_err() {
            Err(Rejection::BadPoolName)
        } else if asked.is_some() && asked == self.pool_promised_to(id) {
            Ok(true)
        } else if self.nodes.contains_key(&id) {
            Err(Rejection::OtherPool)
        } else {
            asked.or_else(|| self.free_pool()).map(|_| false).ok_or(Rejection::TooManyPools)
        }
    }

    /// Whether a newcomer's disk has entries of a pool that has no groups here. If it were let in, the pool
    /// would be founded over them.
    pub fn has_forgotten_pool_of(&self, id: NodeId, boot: &Boot) -> bool {
        let is_new = |pool: &PoolId| *pool != PoolId::DEFAULT && !self.map.is_founded(*pool);
        boot.latest_interval > Epoch::default()
            && self.ten.pools.joining.get(&id).is_some_and(is_new)
    }

    fn free_pool(&self) -> Option<PoolId> {
        (1..PoolId::COUNT).map(PoolId).find(|pool| !self.ten.pools.names.contains_key(pool))
    }

    pub(crate) fn command_pool(&mut self, command: PoolCommand) {
        match command {
            PoolCommand::Join(id, name) => self.promise_pool(id, &name, None),
            PoolCommand::Found(pool) => self.found(pool, self.groups_wanted(pool)),
            PoolCommand::Split(pool, groups) => self.split(pool, groups),
            PoolCommand::Spread(pool, epoch) => {
                self.ten.pools.spreads.insert(pool, epoch.max(self.spread_in(pool)));
            }
        }
    }

    /// A new pool gets the `number` that a restore has found on the node's disk, if that is free.
    pub(crate) fn promise_pool(&mut self, id: NodeId, name: &str, number: Option<PoolId>) {
        if self.judge_joining(id, name) != Ok(false) {
            return;
        }
        let is_free = |it: &PoolId| {
            (1..PoolId::COUNT).contains(&it.0) && !self.ten.pools.names.contains_key(it)
        };
        let pool = self.pool_called(name).or(number.filter(is_free)).or_else(|| self.free_pool());
        let pool = pool.expect("it has been judged");
        self.ten.pools.names.extend((pool != PoolId::DEFAULT).then(|| (pool, name.to_owned())));
        self.ten.pools.joining.insert(id, pool);
    }

    /// At the node's first boot.
    pub(crate) fn enter_pool(&mut self, id: NodeId) {
        if let Some(pool) = self.ten.pools.joining.remove(&id).filter(|it| *it != PoolId::DEFAULT) {
            self.change(Change::Pool(pool, PoolChange::Join(id)));
        }
    }

    /// A pool that never had groups goes with its last node, so a mistyped name leaves nothing behind.
    pub(crate) fn forget_empty_pools(&mut self) {
        let (in_use, Pools { names, joining, .. }) = (self.pools(), &mut self.ten.pools);
        joining.retain(|id, _| !self.removed.contains(id));
        names.retain(|pool, _| in_use.contains(pool) || joining.values().any(|it| it == pool));
    }

    /// The pool and the plain name of a new volume, which may be `POOL/NAME`. A clone stays in its
    /// `parents` pool unless another is named.
    pub(crate) fn place_volume(
        &self,
        name: &str,
        parents: Option<PoolId>,
    ) -> Result<(PoolId, String), Error> {
        let (named, name) = if self.has_format_10() { split_pool(name) } else { (None, name) };
        let pool = match named {
            Some(named) => self.find_pool(named)?,
            None => parents.map_or_else(|| self.usual_pool(), Ok)?,
        };
        if self.has_pools() && !self.map.is_founded(pool) {
            return Err(Error::Refused(format!(
                "pool {} cannot hold data yet: it needs nodes in three failure domains",
                self.pool_name(pool)
            )));
        }
        Ok((pool, name.to_owned()))
    }

    fn usual_pool(&self) -> Result<PoolId, Error> {
        if !self.has_pools() || self.map.is_founded(PoolId::DEFAULT) {
            return Ok(PoolId::DEFAULT);
        }
        match Vec::from_iter(self.map.groups.pools())[..] {
            [(only, _)] => Ok(only),
            _ => Err(Error::Invalid(format!(
                "which pool? Pass --pool, or write POOL/NAME; {}",
                self.list_of_pools()
            ))),
        }
    }
}
