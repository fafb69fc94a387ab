//! Pools in a simulated cluster.

use ballast_cast::Cast;
use ballast_map::{NodeId, mix};
use ballast_monitor::admin::{
    DEFAULT_POOL, Order, Pool, Query, Reply, Request, SnapshotOrder, with_pool,
};

use super::{Cluster, Spec};

impl Spec {
    /// The name of the node's pool, unless that is the default.
    pub fn pool_of(&self, node: NodeId) -> Option<String> {
        self.pools.iter().position(|nodes| nodes.contains(&node.0)).map(|at| format!("pool-{at}"))
    }

    /// Puts each volume or clone that `request` makes in a pool that follows from its name.
    pub(super) fn scatter(&self, mut request: Request) -> Request {
        let place = |name: &mut String| {
            let hash = name.bytes().fold(self.seed, |hash, byte| mix(hash ^ u64::from(byte)));
            let node = NodeId((hash % u64::from(self.nodes)).exact());
            let drawn = self.pool_of(node).unwrap_or(DEFAULT_POOL.into());
            *name = with_pool(self.usual_pool.or(Some(&drawn)), name);
        };
        match &mut request {
            _ if !self.scatters_volumes && self.usual_pool.is_none() => {}
            Request::Order(Order::CreateVolumes(all)) => {
                all.iter_mut().for_each(|it| place(&mut it.name))
            }
            Request::Order(Order::Snapshot { order: SnapshotOrder::Clone(names), .. }) => {
                names.iter_mut().for_each(place)
            }
            _ => {}
        }
        request
    }
}

impl Cluster {
    /// New volumes go to this pool from now on, or with none, each to some pool.
    pub fn make_volumes_in(&mut self, pool: Option<&'static str>) {
        (self.spec.usual_pool, self.spec.scatters_volumes) = (pool, true);
    }

    /// As the leader lists them.
    pub fn pools(&mut self) -> Vec<Pool> {
        match self.ask(Request::Query(Query::Pools)) {
            Ok(Reply::Pools(pools)) => pools,
            other => panic!("the pools were answered with {other:?}"),
        }
    }
}
