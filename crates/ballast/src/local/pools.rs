//! Which of a local cluster's nodes are in which pool.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, ensure};
use ballast_monitor::admin::{DEFAULT_POOL, check_name};
use serde::{Deserialize, Serialize};

use super::plan::Plan;

/// So many nodes in a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub name: String,
    pub nodes: u32,
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, nodes) = text.split_once('=').context("write NAME=COUNT, such as fast=3")?;
        check_name(name)?;
        let nodes = nodes.parse::<u16>().ok().filter(|nodes| *nodes > 0);
        Ok(Self { name: name.into(), nodes: nodes.context("a count is from 1 up")?.into() })
    }
}

pub fn count(shares: &[Share]) -> usize {
    shares.iter().map(|share| share.nodes as usize).sum()
}

fn pool_among(shares: &[Share], node: usize) -> &str {
    let mut names = shares.iter().flat_map(|it| std::iter::repeat_n(&*it.name, it.nodes as usize));
    names.nth(node).unwrap_or(DEFAULT_POOL)
}

impl Plan {
    /// Nothing for the default pool, which has the nodes that are left over.
    pub fn pool_of(&self, node: u32) -> Option<String> {
        Some(pool_among(&self.pools, node as usize))
            .filter(|it| *it != DEFAULT_POOL)
            .map(Into::into)
    }

    /// The first `present` nodes have run before, and must stay where they are.
    pub(super) fn deal_pools(&mut self, shares: &[Share], present: usize) -> anyhow::Result<()> {
        if shares.is_empty() {
            return Ok(());
        }
        let (dealt, nodes) = (count(shares), self.disks.len());
        ensure!(dealt <= nodes, "--pools deals out {dealt} nodes, and there are only {nodes}");
        for node in 0..present {
            let (old, new) = (pool_among(&self.pools, node), pool_among(shares, node));
            ensure!(old == new, "node-{node} is in pool {old}, and cannot be dealt to {new}");
        }
        let names = BTreeSet::from_iter((0..nodes).map(|node| pool_among(shares, node)));
        let most = ballast_map::PoolId::COUNT - 1;
        let named = names.iter().filter(|name| **name != DEFAULT_POOL).count();
        ensure!(named <= most.into(), "there can be {most} pools besides the default");
        let on_a_host = self.nodes_per_host.unwrap_or(1) as usize;
        let domain = |node| node / on_a_host % self.racks.map_or(usize::MAX, |it| it as usize);
        for name in names {
            let own = (0..nodes).filter(|node| pool_among(shares, *node) == name);
            let domains = BTreeSet::from_iter(own.map(domain)).len();
            ensure!(
                domains >= ballast_map::COPIES,
                "too few failure domains: three copies need three, and pool {name} would have {domains}"
            );
        }
        self.pools = shares.to_vec();
        Ok(())
    }
}
