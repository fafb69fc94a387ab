//! How much of each disk is kept from tenants, so that any two nodes can die.
//!
//! The groups that those two shared take no writes until each has a second copy, on a node outside its
//! survivor's failure domain. In a large cluster that is little, and fits in what every disk holds back.
//! With four nodes it is a quarter of each disk.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};

use ballast_cast::Cast;
use ballast_map::{COPIES, Change, Group, NodeId, PoolChange, PoolId};
use ballast_wire::control::HELD_BACK;
use rustc_hash::FxHashMap;

use crate::state::State;

/// In thousandths of a disk. Groups differ in size, and none can be divided between two disks.
const MARGIN: u64 = 15;
/// What four equal nodes need, in percent. Odder shapes could need nearly everything.
const MAX_RESERVE: u8 = 27;
/// A larger reserve begins only once it would leave tenants this percentage of every disk.
const HEADROOM: u64 = 5;

/// Of one node or several.
#[derive(Clone, Copy, Default)]
struct Load {
    capacity: u64,
    copies: u64,
}

impl Load {
    /// How large groups may be, in thousandths of a segment, if so many `more` copies are to fit too.
    fn largest_group(self, more: usize) -> Option<u64> {
        (self.capacity * 1000).checked_div(self.copies + more as u64).filter(|size| *size > 0)
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { capacity: self.capacity + other.capacity, copies: self.copies + other.copies }
    }
}

impl Sub for Load {
    type Output = Self;

    /// Labels that have crowded a home can have one node taken off twice.
    fn sub(self, other: Self) -> Self {
        let capacity = self.capacity.saturating_sub(other.capacity);
        Self { capacity, copies: self.copies.saturating_sub(other.copies) }
    }
}

/// Each node that takes data, with its failure domain.
type Loads = FxHashMap<NodeId, (u32, Load)>;

impl State {
    /// The percentage that two deaths would take, unless the operator has given that room up.
    pub fn reserve_needed(&self, pool: PoolId) -> u8 {
        match pool {
            _ if !self.policy.keep_room => 0,
            PoolId::DEFAULT => self.reserve_needed,
            _ => self.ten.pools.reserves_needed.get(&pool).copied().unwrap_or(0),
        }
    }

    /// The percentage that should be kept. The map has less while that is not free.
    pub fn reserve_wanted(&self, pool: PoolId) -> u8 {
        self.reserve_needed(pool).min(MAX_RESERVE)
    }

    pub(crate) fn review_reserve(&mut self) {
        for pool in Vec::from_iter(self.map.groups.pools().map(|(pool, _)| pool)) {
            self.review_reserve_of(pool);
        }
    }

    /// A new shape must not fill the pool at a stroke, least of all when a node is added to a full one.
    fn review_reserve_of(&mut self, pool: PoolId) {
        let is_founded = self.step.changes.iter().any(|it| it.founds() == Some(pool));
        if is_founded || self.step.homes_outdated {
            let needed = needed(self.map.groups.of(pool), &self.loads(pool));
            match pool {
                PoolId::DEFAULT => self.reserve_needed = needed,
                _ => _ = self.ten.pools.reserves_needed.insert(pool, needed),
            }
        }
        let (wanted, kept) = (self.reserve_wanted(pool), self.map.reserve_percent(pool));
        let percent = if self.step.shrunk.contains(&pool) {
            // The copies of the node that leaves may need what has been kept so far.
            (1..=wanted).rev().find(|percent| self.has_room_for(pool, *percent)).unwrap_or(0)
        } else if wanted <= kept || self.has_room_for(pool, wanted) {
            wanted
        } else {
            kept
        };
        match pool {
            _ if percent == kept => {}
            PoolId::DEFAULT => self.change_settings(|settings| settings.reserve_percent = percent),
            _ => self.change(Change::Pool(pool, PoolChange::Reserve(percent))),
        }
    }

    /// Both now, and once the data has moved.
    fn has_room_for(&self, pool: PoolId, percent: u8) -> bool {
        let used_by = |id: &NodeId| u64::from(self.nodes[id].progress.used_segments);
        // A node that is being rebuilt counts until it is removed, since the others' figures lag.
        let used: u64 = self.nodes_in(pool).map(|(id, _)| used_by(&id)).sum();
        let copies = (self.map.groups.of(pool).len() * COPIES).max(1) as u64;
        self.loads(pool).iter().all(|(id, (_, load))| {
            let segments = used_by(id).max(used * load.copies / copies);
            segments * 100 <= load.capacity * (100 - u64::from(percent) - HEADROOM)
        })
    }

    fn loads(&self, pool: PoolId) -> Loads {
        let own = self.domains().filter(|(id, ..)| self.map.pool_of(*id) == pool);
        let takers = own.filter(|(_, node, _)| node.takes_data());
        let empty = |capacity: u32| Load { capacity: capacity.into(), copies: 0 };
        let mut loads: Loads = takers
            .map(|(id, node, domain)| (id, (domain, empty(node.capacity_segments))))
            .collect();
        for node in self.map.groups.of(pool).iter().flat_map(|group| &group.home) {
            loads.entry(*node).and_modify(|(_, load)| load.copies += 1);
        }
        loads
    }
}

/// In percent, or zero if what is always held back will do.
fn needed(groups: &[Group], loads: &Loads) -> u8 {
    let when_full = loads.values().filter_map(|(_, load)| load.largest_group(0)).min();
    let (Some(when_full), Some(when_safe)) = (when_full, largest_safe_group(groups, loads)) else {
        return 0;
    };
    let thousandths = when_full.saturating_sub(when_safe) * 1000 / when_full + MARGIN;
    if thousandths <= u64::from(1000 / HELD_BACK) {
        return 0;
    }
    thousandths.div_ceil(10).min(100).exact()
}

/// The size at which the second copies just fit, whichever two nodes die. Groups whose survivors are
/// in one domain must fit outside it, and all of them must fit somewhere.
fn largest_safe_group(groups: &[Group], loads: &Loads) -> Option<u64> {
    let mut domains = BTreeMap::<u32, Load>::new();
    for (domain, load) in loads.values() {
        let sum = domains.entry(*domain).or_default();
        *sum = *sum + *load;
    }
    let all = domains.values().copied().fold(Load::default(), Load::add);
    // Two nodes that die, and the domain of the third.
    let mut cases = Vec::new();
    for group in groups {
        if let [a, b, c] = group.home[..]
            && group.home.iter().all(|node| loads.contains_key(node))
        {
            let turns = [(a, b, c), (b, c, a), (c, a, b)];
            cases.extend(turns.map(|(a, b, c)| (a.min(b), a.max(b), loads[&c].0)));
        }
    }
    cases.sort_unstable();
    let sizes =
        cases.chunk_by(|one, other| (one.0, one.1) == (other.0, other.1)).filter_map(|pair| {
            let rest = all - loads[&pair[0].0].1 - loads[&pair[0].1].1;
            // Those that have nowhere to go need no room.
            let outside: Vec<_> = (pair.chunk_by(|one, other| one == other))
                .filter_map(|it| {
                    Some(((rest - domains[&it[0].2]).largest_group(it.len())?, it.len()))
                })
                .collect();
            let anywhere = rest.largest_group(outside.iter().map(|(_, count)| count).sum());
            outside.into_iter().map(|(size, _)| size).chain(anywhere).min()
        });
    sizes.min()
}

#[cfg(test)]
mod tests {
    use ballast_map::Members;
    use ballast_map::placement::{self, Site};

    use super::*;

    fn needed_by(nodes: u32, domains: u32) -> u8 {
        let site = |node| Site { node: NodeId(node), domain: node % domains, weight: 1 };
        let sites: Vec<_> = (0..nodes).map(site).collect();
        let mut homes = vec![Members::new(); placement::groups_for(sites.len(), 180)];
        placement::place(&mut homes, &sites, &[]).unwrap();
        let load = |site: &Site| {
            let copies = homes.iter().filter(|home| home.contains(&site.node)).count() as u64;
            (site.node, (site.domain, Load { capacity: 1 << 20, copies }))
        };
        let loads = sites.iter().map(load).collect();
        let groups: Vec<_> =
            homes.into_iter().map(|home| Group { home, ..Group::default() }).collect();
        needed(&groups, &loads)
    }

    #[test]
    fn only_small_clusters_keep_more_than_a_32nd() {
        let kept = [3, 4, 5, 6, 8, 12, 16, 100].map(|nodes| needed_by(nodes, nodes));
        assert_eq!(kept, [0, 27, 17, 12, 7, 4, 0, 0]);
    }

    #[test]
    fn three_racks_leave_a_second_copy_fewer_places() {
        assert_eq!([4, 6, 9, 12, 24].map(|nodes| needed_by(nodes, 3)), [0, 23, 11, 7, 0]);
    }
}
