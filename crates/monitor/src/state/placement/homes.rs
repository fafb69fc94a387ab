//! Keeps the groups' homes in line with the nodes that take data.

use std::collections::{BTreeMap, BTreeSet};

use ballast_cast::Cast;
use ballast_map::placement::{self, Site, TooFewDomains};
use ballast_map::{
    ByGroup, COPIES, Change, FailureDomain, Group, GroupId, Members, NodeId, PoolId, SEGMENT_SIZE,
};

use crate::admin::EventKind;
use crate::state::{Doubts, Node, State};

/// No move is planned that would leave a disk fuller than this, in percent.
pub const FULLEST: u64 = 90;

/// Why the groups cannot have their homes on some nodes.
#[derive(Debug, thiserror::Error)]
pub enum Misfit {
    /// With [`State::in_pool`].
    #[error("{0}{1}")]
    Domains(String, TooFewDomains),
    #[error("the data would not fit: {0}")]
    Room(String),
}

type Namer = for<'a> fn(&State, &'a Node) -> &'a str;

impl State {
    /// The name of the node's failure domain.
    pub fn domain_of<'a>(&self, node: &'a Node) -> &'a str {
        match self.policy.failure_domain {
            FailureDomain::Host => &node.host,
            FailureDomain::Rack => &node.rack,
        }
    }

    /// Each node, with a number for its failure domain.
    pub(crate) fn domains(&self) -> impl Iterator<Item = (NodeId, &Node, u32)> {
        self.numbered_by(Self::domain_of)
    }

    /// Likewise, for the domain that its own file names.
    pub(crate) fn labels(&self) -> impl Iterator<Item = (NodeId, &Node, u32)> {
        self.numbered_by(Self::label_of)
    }

    fn numbered_by(&self, name: Namer) -> impl Iterator<Item = (NodeId, &Node, u32)> {
        let mut numbers = BTreeMap::new();
        self.nodes.iter().map(move |(&id, node)| {
            let next = numbers.len().exact::<u32>();
            (id, node, *numbers.entry(name(self, node)).or_insert(next))
        })
    }

    /// Homes that were placed by their nodes' labels go on so until there is room to part them. Trying
    /// sooner would fill disks, and refusing to place them at all would stop every rebuild.
    fn sites(&self, pool: PoolId) -> Vec<Site> {
        let sites = self.sites_by(pool, Self::domain_of);
        if self.has_homes_to_part(pool) && self.check_fit(pool, &sites).is_err() {
            return self.sites_by(pool, Self::label_of);
        }
        sites
    }

    fn sites_by(&self, pool: PoolId, name: Namer) -> Vec<Site> {
        let takers = self
            .numbered_by(name)
            .filter(|(id, node, _)| node.takes_data() && self.map.pool_of(*id) == pool);
        let weight =
            |it: &Node| u64::from(it.capacity_segments.max(1)) * u64::from(it.weight_percent);
        takers.map(|(node, it, domain)| Site { node, domain, weight: weight(it) }).collect()
    }

    /// Whether the data would fit on the nodes that take it, less `without`; and if not, why not.
    pub fn check_room(&self, without: Option<NodeId>) -> Result<(), String> {
        self.check_room_on(|node| Some(node) != without).map_err(|why| why.to_string())
    }

    /// Likewise for a node that is to be rebuilt. Those of its domain that are away too are left out, or
    /// a dead host's disks would be rebuilt onto each other.
    pub fn check_room_for_rebuild(&self, id: NodeId) -> Result<(), Misfit> {
        let domain = self.domain_of(&self.nodes[&id]);
        self.check_room_in(self.map.pool_of(id), |other| {
            let node = &self.nodes[&other];
            other != id && !(node.is_away() && self.domain_of(node) == domain)
        })
    }

    /// Likewise, on those of them for which `stays` holds. Where some go, only their pools are looked at.
    pub(crate) fn check_room_on(&self, stays: impl Fn(NodeId) -> bool) -> Result<(), Misfit> {
        let going = self.nodes.keys().filter(|id| !stays(**id));
        let mut pools = BTreeSet::from_iter(going.map(|id| self.map.pool_of(*id)));
        if pools.is_empty() {
            pools = self.pools();
        }
        pools.retain(|pool| !self.has_pools() || self.map.is_founded(*pool));
        pools.into_iter().try_for_each(|pool| self.check_room_in(pool, &stays))
    }

    /// Likewise, in one pool.
    pub fn check_room_in(
        &self,
        pool: PoolId,
        stays: impl Fn(NodeId) -> bool,
    ) -> Result<(), Misfit> {
        let mut sites = self.sites(pool);
        sites.retain(|site| stays(site.node));
        self.check_fit(pool, &sites)
    }

    fn check_fit(&self, pool: PoolId, sites: &[Site]) -> Result<(), Misfit> {
        let groups = self.map.groups.of(pool).len().max(1);
        let shares = placement::shares(groups, sites)
            .map_err(|why| Misfit::Domains(self.in_pool(pool), why))?;
        let used = self.segments_once_rebuilt(pool);
        for (site, share) in sites.iter().zip(shares) {
            let node = &self.nodes[&site.node];
            let segments = used * share.div_ceil(1 << 16) / (groups * COPIES) as u64;
            let grows = segments > u64::from(node.progress.used_segments);
            if grows && segments * 100 > u64::from(node.capacity_segments) * FULLEST {
                let mib = |segments: u64| (segments * SEGMENT_SIZE) >> 20;
                let (needed, room) = (mib(segments), mib(node.capacity_segments.into()));
                let name = &node.name;
                return Err(Misfit::Room(format!(
                    "{name} would hold about {needed} MiB, which is over {FULLEST}% of its {room} MiB"
                )));
            }
        }
        Ok(())
    }

    /// What the nodes hold, and the copies that rebuilds have yet to make.
    fn segments_once_rebuilt(&self, pool: PoolId) -> u64 {
        let is_gone = |node: &Node| node.out && !node.state().is_alive();
        let (gone, holders): (Vec<_>, Vec<_>) =
            self.nodes_in(pool).map(|(_, it)| it).partition(|it| is_gone(it));
        let used: u64 = holders.iter().map(|node| u64::from(node.progress.used_segments)).sum();
        let copies_missing = |id: &GroupId| {
            let (group, doubts) = (&self.map.groups[id.0 as usize], &self.doubts[id.0 as usize]);
            let dropped = group.out().or(doubts.former.map(|former| former.node));
            let all = group.acting.iter().chain(&dropped).filter_map(|id| self.nodes.get(id));
            COPIES.saturating_sub(all.filter(|node| !is_gone(node)).count())
        };
        let vacated = BTreeSet::from_iter(gone.iter().flat_map(|node| &node.vacated));
        let missing: usize = vacated.into_iter().map(copies_missing).sum();
        let held = (self.map.groups.of(pool).len() * COPIES - missing).max(1);
        used + used * missing as u64 / held as u64
    }

    pub fn groups_wanted(&self, pool: PoolId) -> usize {
        let takers = self.nodes_in(pool).filter(|(_, node)| node.takes_data()).count();
        placement::groups_for(takers, self.policy.max_copies_per_node)
    }

    pub(crate) fn found(&mut self, pool: PoolId, groups: usize) {
        self.unite_machines();
        let mut homes = vec![Members::new(); groups];
        if self.map.is_founded(pool)
            || placement::place(&mut homes, &self.sites(pool), &[]).is_err()
        {
            return;
        }
        let interval = self.step.epoch;
        // Any that may not be plain is pinned by the end of this entry.
        let group = |home: Members| {
            let mut group = Group { acting: home.clone(), home, interval, ..Group::default() };
            group.make_plain();
            group
        };
        *self.doubts.of_mut(pool) = vec![Doubts::default(); homes.len()];
        self.record(
            EventKind::Founded,
            String::new(),
            format!("{}{groups} groups", self.in_pool(pool)),
        );
        self.change(Change::found(pool, homes.into_iter().map(group).collect()));
        // Nothing has been written yet, so no disk can be behind.
        self.step.booted.retain(|id, _| self.map.pool_of(*id) != pool);
        self.step.nodes.extend(self.nodes.keys().filter(|id| self.map.pool_of(**id) == pool));
    }

    pub(crate) fn split(&mut self, pool: PoolId, groups: usize) {
        if groups != self.map.groups.of(pool).len() || groups == 0 {
            return;
        }
        let twin = |group: &GroupId| GroupId(group.0 + groups.exact::<u32>());
        self.change(Change::split(pool));
        self.doubts.of_mut(pool).extend_from_within(..);
        for (_, node) in self.nodes.iter_mut().filter(|(id, _)| self.map.pool_of(**id) == pool) {
            node.vacated.extend(node.vacated.iter().map(twin).collect::<Vec<_>>());
        }
        self.step.homes_outdated = true;
        self.record(
            EventKind::Split,
            String::new(),
            format!("{}{} groups", self.in_pool(pool), groups * 2),
        );
    }

    pub(crate) fn rebuild(&mut self, id: NodeId) {
        let has_room = self.check_room_for_rebuild(id).is_ok();
        if !self.nodes[&id].out && has_room {
            self.vacate(id);
            self.node_mut(id).out = true;
            self.touch(id, EventKind::Rebuilding, "its copies are being rebuilt elsewhere");
        }
    }

    /// Notes what a node that is about to lose its groups should get first if it comes back.
    pub(crate) fn vacate(&mut self, id: NodeId) {
        let own = self.map.all_groups().filter(|(_, group)| group.home.contains(&id));
        let own: Vec<GroupId> = own.map(|(group, _)| group).collect();
        self.node_mut(id).vacated.extend(own);
        self.step.homes_outdated = true;
        self.step.shrunk.insert(self.map.pool_of(id));
    }

    /// Every group's home. They stay as they are while there are too few failure domains.
    pub(crate) fn place_homes(&mut self) -> ByGroup<Members> {
        let mut claims = Vec::new();
        for (&id, node) in self.nodes.iter_mut().filter(|(_, node)| node.takes_data()) {
            claims.extend(node.vacated.drain(..).map(|group| (group, id)));
        }
        let mut homes = self.map.groups.map(|group| group.home.clone());
        for (pool, _) in self.map.groups.pools() {
            let own = claims.iter().filter(|(group, _)| group.pool() == pool);
            placement::place(homes.of_mut(pool), &self.sites(pool), &Vec::from_iter(own.copied()))
                .ok();
        }
        homes
    }
}
