//! Where each group's copies belong.
//!
//! Homes are a deterministic function of the previous homes and the new topology. Each node has a
//! whole-number [quota](shares) of copies, and one ticket for each copy that it is short of. A copy
//! moves only if its node has gone or is over quota, and then goes to a ticket drawn by hash. So
//! almost nothing moves needlessly, the fullest node is at its quota, a dead node's groups scatter
//! over the fleet, and the work is linear in the number of groups.

mod quota;
#[cfg(test)]
mod tests;

use ballast_cast::Cast;
use serde::{Deserialize, Serialize};

use crate::chunk::mix;
use crate::{COPIES, GroupId, Members, NodeId};
pub use quota::shares;

/// How many tickets are tried for one copy before giving up on the quotas.
const DRAWS: usize = 64;

/// What no two copies of a group may share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureDomain {
    /// Each copy is on a different machine.
    Host,
    /// Each copy is in a different rack.
    Rack,
}

/// A node that may hold copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site {
    /// The node.
    pub node: NodeId,
    /// Equal for the nodes of one failure domain.
    pub domain: u32,
    /// Above zero.
    pub weight: u64,
}

/// There are only so many failure domains, which is too few to keep a group's copies apart.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("three copies need nodes in three failure domains, and there would be only {0}")]
pub struct TooFewDomains(pub usize);

/// How many groups suit `nodes`: the most that leave the average node within `max_copies`.
pub fn groups_for(nodes: usize, max_copies: u32) -> usize {
    1 << (nodes * max_copies as usize / COPIES).clamp(1, 1 << 20).ilog2()
}

/// Brings `homes`, which may be empty, into line with `sites`, which are in order of node. The first
/// of each home is its primary. A node that is owed copies first gets those that it `claims`.
pub fn place(
    homes: &mut [Members],
    sites: &[Site],
    claims: &[(GroupId, NodeId)],
) -> Result<(), TooFewDomains> {
    let shares = shares(homes.len(), sites)?;
    let mut table = Table::new(homes, sites);
    table.quota = quota::round(&shares, &table.load, homes.len() * COPIES);
    claims.iter().for_each(|&(group, node)| table.claim(group, node));
    table.print_tickets();
    table.fill_vacancies();
    while table.is_lopsided() && table.shed() {}
    while table.spread_primaries() {}
    for (home, row) in homes.iter_mut().zip(&table.rows) {
        *home = row.iter().map(|&site| sites[site].node).collect();
    }
    Ok(())
}

/// A home, as indices of sites.
type Row = arrayvec::ArrayVec<usize, COPIES>;

struct Table<'a> {
    sites: &'a [Site],
    rows: Vec<Row>,
    load: Vec<i64>,
    quota: Vec<i64>,
    tickets: Vec<usize>,
    draws: u64,
}

impl<'a> Table<'a> {
    /// Keeps every copy that is on a site, and alone in its domain.
    fn new(homes: &[Members], sites: &'a [Site]) -> Self {
        assert!(sites.is_sorted_by_key(|site| site.node));
        let (load, rows) = (vec![0; sites.len()], vec![Row::new(); homes.len()]);
        let mut table = Self { sites, rows, load, quota: vec![], tickets: vec![], draws: 0 };
        for (group, home) in homes.iter().enumerate() {
            for &node in home {
                if let Some(site) = table.index_of(node).filter(|&at| table.fits(group, at, None)) {
                    table.put(group, site, None);
                }
            }
        }
        table
    }

    fn index_of(&self, node: NodeId) -> Option<usize> {
        self.sites.binary_search_by_key(&node, |site| site.node).ok()
    }

    fn excess(&self, site: usize) -> i64 {
        self.load[site] - self.quota[site]
    }

    fn fits(&self, group: usize, site: usize, instead_of: Option<usize>) -> bool {
        let mut others = self.rows[group].iter().filter(|&&other| Some(other) != instead_of);
        others.all(|&other| self.sites[other].domain != self.sites[site].domain)
    }

    fn put(&mut self, group: usize, site: usize, instead_of: Option<usize>) {
        self.load[site] += 1;
        match self.rows[group].iter_mut().find(|slot| Some(**slot) == instead_of) {
            Some(slot) => self.load[std::mem::replace(slot, site)] -= 1,
            None => self.rows[group].push(site),
        }
    }

    /// The newest member gives way if it can: it is the likeliest to have stood in for the claimant.
    fn claim(&mut self, group: GroupId, node: NodeId) {
        let group = group.number() as usize;
        let Some(site) = self.index_of(node).filter(|&site| self.excess(site) < 0) else { return };
        let mut members = self.rows[group].iter().rev().copied();
        let donor = members.find(|&old| self.excess(old) > 0 && self.fits(group, site, Some(old)));
        if donor.is_some() {
            self.put(group, site, donor);
        }
    }

    fn random(&mut self, below: usize) -> usize {
        self.draws += 1;
        (mix(self.draws.wrapping_mul(0x9e37_79b9_7f4a_7c15)) % below as u64).exact::<usize>()
    }

    fn print_tickets(&mut self) {
        let owed = |site| std::iter::repeat_n(site, (-self.excess(site)).max(0).exact::<usize>());
        self.tickets = (0..self.sites.len()).flat_map(owed).collect();
    }

    /// The needier of two tickets that fit, so that the last few are not all one node's.
    fn draw(&mut self, group: usize, instead_of: Option<usize>) -> Option<usize> {
        let mut found = arrayvec::ArrayVec::<usize, 2>::new();
        for _ in 0..DRAWS {
            if self.tickets.is_empty() || found.is_full() {
                break;
            }
            let ticket = self.random(self.tickets.len());
            if self.fits(group, self.tickets[ticket], instead_of) {
                found.push(ticket);
            }
        }
        let neediest = |&ticket: &usize| {
            let site = self.tickets[ticket];
            (self.load[site] << 16) / self.quota[site]
        };
        let ticket = found.into_iter().min_by_key(neediest)?;
        Some(self.tickets.swap_remove(ticket))
    }

    fn fill_vacancies(&mut self) {
        for group in 0..self.rows.len() {
            while !self.rows[group].is_full() {
                let site = self.draw(group, None).unwrap_or_else(|| self.least_loaded(group));
                self.put(group, site, None);
            }
        }
    }

    fn least_loaded(&self, group: usize) -> usize {
        let sites = (0..self.sites.len()).filter(|&site| self.fits(group, site, None));
        sites.min_by_key(|&site| self.excess(site)).expect("there are three domains")
    }

    /// One copy in a hundred, either way, is not worth moving data for.
    fn is_lopsided(&self) -> bool {
        (0..self.sites.len()).any(|site| self.excess(site).abs() * 100 > self.quota[site])
    }

    /// Moves copies from nodes over quota to those under it. Says whether any moved.
    fn shed(&mut self) -> bool {
        self.print_tickets();
        let (tickets, groups) = (self.tickets.len(), self.rows.len());
        // An odd stride visits every group once, and the halves of a split group far apart.
        let (start, stride) = (self.random(groups), self.random(groups) | 1);
        for group in (0..groups).map(|step| (start + step * stride) % groups) {
            let mut donors = self.rows[group].clone();
            donors.retain(|site| self.excess(*site) > 0);
            donors.sort_by_key(|&site| -self.excess(site));
            let mut moves = donors.into_iter();
            if let Some((old, new)) = moves.find_map(|at| Some((at, self.draw(group, Some(at))?))) {
                self.put(group, new, Some(old));
            }
        }
        self.tickets.len() < tickets
    }

    /// Makes each node the primary of about a third of its groups. Says whether any changed.
    fn spread_primaries(&mut self) -> bool {
        let copies = COPIES.exact::<i64>();
        let mut surplus: Vec<i64> = self.load.iter().map(|load| -load).collect();
        self.rows.iter().for_each(|row| surplus[row[0]] += copies);
        let mut changed = false;
        for row in &mut self.rows {
            let best = (0..COPIES).min_by_key(|&slot| surplus[row[slot]]).unwrap_or(0);
            if surplus[row[0]] - surplus[row[best]] > 2 * copies {
                surplus[row[0]] -= copies;
                surplus[row[best]] += copies;
                row.swap(0, best);
                changed = true;
            }
        }
        changed
    }
}
