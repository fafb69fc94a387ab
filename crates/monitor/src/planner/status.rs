//! The whole cluster, as the leader sees it.

use std::collections::{BTreeMap, BTreeSet};

use ballast_cast::Cast;
use ballast_map::{NodeId, NodeState, Peer, PoolId, SEGMENT_SIZE};
use ballast_wire::share::DiskUser;
use rustc_hash::{FxHashMap, FxHashSet};

use super::originals::Originals;
use super::{Planner, World};
use crate::admin::{DiskUse, GatewayStatus, NodeCondition, NodeStatus, Pool, Space, Status};
use crate::state::{Node, Presence, State};

#[derive(Clone, Copy, Default)]
struct Holdings {
    homes: u32,
    acting: u32,
    primaries: u32,
    /// As a learner or a former holder, or as a member that was dropped and may be needed.
    others: u32,
    /// Those of them that are kept only for a lost block.
    last_hopes: u32,
}

impl Planner {
    /// Each node's status, and those that count as alive.
    fn node_statuses(&self, world: &World) -> (Vec<NodeStatus>, FxHashSet<NodeId>) {
        let state = world.state;
        let holdings = holdings(state);
        let held_by = |id| holdings.get(id).copied().unwrap_or_default();
        let nodes: Vec<NodeStatus> = state
            .nodes
            .iter()
            .map(|(id, node)| self.node_status(world, *id, node, held_by(id)))
            .collect();
        let alive =
            nodes.iter().filter(|node| node.state != NodeCondition::Down).map(|it| NodeId(it.id));
        let alive = alive.filter(|node| state.map.is_alive(*node)).collect();
        (nodes, alive)
    }

    fn space(&self, state: &State, pool: PoolId, nodes: &[NodeStatus]) -> Space {
        // What a dead node last said takes no account of what has been deleted since.
        let used = |node: &NodeStatus| {
            let dead = (node.state == NodeCondition::Down).then_some(NodeId(node.id));
            let due = dead.and_then(|id| self.quotas.due_to(state, id));
            due.map_or(node.used_bytes, |it| node.used_bytes.min(u64::from(it) * SEGMENT_SIZE))
        };
        let own = nodes.iter().filter(|it| state.map.pool_of(NodeId(it.id)) == pool);
        let (groups, reserve) = (state.map.groups.of(pool).len(), state.map.reserve_percent(pool));
        Space { losses: state.worst_losses(pool), ..Space::of(own, used, groups, reserve) }
    }

    pub(super) fn pools(&self, world: &World) -> Vec<Pool> {
        let state = world.state;
        if !state.has_pools() {
            return Vec::new();
        }
        let (nodes, alive) = self.node_statuses(world);
        let describe = |pool: PoolId| {
            let own = nodes.iter().filter(|it| state.map.pool_of(NodeId(it.id)) == pool);
            let volumes = || state.catalogue.with_ids().filter(|(id, _)| id.pool() == pool);
            let space = self.space(state, pool, &nodes);
            Pool {
                name: state.pool_name(pool).into(),
                id: pool.0,
                nodes: own.clone().count() as u64,
                members: own.clone().map(|it| it.name.clone()).collect(),
                groups: self.groups.count_in(state, pool, &alive),
                volumes: volumes().count() as u64,
                provisioned_bytes: volumes().map(|(_, it)| it.size).fold(0, u64::saturating_add),
                capacity_bytes: own.clone().map(|it| it.capacity_bytes).sum(),
                used_bytes: own.map(|it| it.used_bytes).sum(),
                usable_bytes: space.writable_bytes,
                space,
            }
        };
        let mut pools = Vec::from_iter(state.pools().into_iter().map(describe));
        pools.sort_by(|one, other| one.name.cmp(&other.name));
        pools
    }

    pub(super) fn status(&self, world: &World) -> Status {
        let (state, (nodes, alive)) = (world.state, self.node_statuses(world));
        let pools = state.pools();
        Status {
            epoch: state.map.epoch.0,
            format: state.map.settings.format.0,
            unstarted: state.unstarted_nodes(),
            map_history: self.remarks.map_history,
            log_bytes: self.remarks.log_bytes,
            groups: self.groups.count(state, &alive),
            bytes_copied: self.progress.bytes_copied(state),
            monitors: self.remarks.monitors.clone(),
            gateways: self.gateway_statuses(world),
            volumes: state.catalogue.count() as u64,
            snapshots: (state.catalogue.export_count() - state.forest.flattening.len()) as u64,
            provisioned_bytes: state.catalogue.provisioned_bytes(),
            capacity_bytes: nodes.iter().map(|node| node.capacity_bytes).sum(),
            used_bytes: nodes.iter().map(|node| node.used_bytes).sum(),
            space: Space::of_all(pools.iter().map(|it| self.space(state, *it, &nodes)).collect()),
            rebuild_obstacle: state.rebuild_obstacle(),
            nodes,
            repair: self.progress.repair(world, &self.groups),
            scrub: self.progress.scrub(state),
            awaited: names(state, state.awaited()),
            last_copies: names(state, self.last_copies(state)),
            disks_to_keep: names(state, disks_to_keep(state, &alive)),
            salvageable: names(state, state.ranked_for_salvage()),
            narrow_paths: self.remarks.narrow_paths.clone(),
            stale_guests: self.remarks.stale_guests.clone(),
            lost_blocks: self.lost.blocks.clone(),
            warnings: (self.remarks.warnings.iter().cloned())
                .chain(pools.iter().filter_map(|pool| unfounded(state, *pool)))
                .chain(warnings(state))
                .chain(self.lost.warning())
                .chain(state.unheard_warnings())
                .chain(state.domain_warnings())
                .chain(pools.iter().flat_map(|pool| reserve_warnings(state, *pool)))
                .chain(self.roomless(state))
                .chain(self.quotas.warnings(world))
                .chain(self.shortfall.warning(state))
                .chain(self.rebuilds.values().filter_map(|it| it.warning.clone()))
                .chain(Originals::warning(state).filter(|_| self.lacks_room(state)))
                .collect(),
        }
    }

    fn roomless<'a>(&'a self, state: &'a State) -> impl Iterator<Item = String> {
        self.progress.roomless(state).take(8).map(|(name, groups)| {
            format!(
                "{name} has no room to catch up in {groups} of its groups, which lack that copy \
                 until space is freed or a node is added"
            )
        })
    }

    fn node_status(
        &self,
        world: &World,
        id: NodeId,
        node: &Node,
        holdings: Holdings,
    ) -> NodeStatus {
        let lacks_space = self.progress.heartbeat(world.state, id).is_some_and(|it| it.lacks_space);
        let state = match node.state() {
            _ if self.remarks.unheard.contains(&id) => NodeCondition::Down,
            _ if node.faulty || lacks_space && node.state().is_alive() => NodeCondition::Sidelined,
            NodeState::Up if world.state.map.is_lagging(id) => NodeCondition::Lagging,
            NodeState::Up => NodeCondition::Up,
            NodeState::Sidelined => NodeCondition::Sidelined,
            NodeState::Down | NodeState::Lost => NodeCondition::Down,
        };
        let reason = match node.presence {
            Presence::Lost => Some("an operator has declared it lost"),
            _ if lacks_space => Some(NodeStatus::LACKS_SPACE),
            _ if node.faulty => Some("its disk has failed"),
            _ if node.in_maintenance => Some("it is in maintenance"),
            _ if state == NodeCondition::Down => Some("the monitors cannot reach it"),
            Presence::Leaving => Some("it is about to stop"),
            _ if state == NodeCondition::Lagging => Some("it is behind the others just now"),
            _ if self.shortfall.is_left_out(id) && node.sideline.is_none() => {
                Some(NodeStatus::LEFT_OUT)
            }
            _ => node.sideline.as_ref().map(|sideline| sideline.reason.as_str()),
        };
        let is_lagging = state == NodeCondition::Lagging;
        let since_ms = if is_lagging { node.lagging_since_ms } else { node.since_ms };
        NodeStatus {
            name: node.name.clone(),
            state,
            draining: node.draining,
            in_maintenance: node.in_maintenance,
            sidelined_by_operator: node.sideline.as_ref().is_some_and(|it| it.by_operator),
            replaced: node.out && node.sideline.as_ref().is_some_and(|it| !it.by_operator),
            is_empty: holdings.homes + holdings.acting + holdings.others == 0,
            keeps_lost_blocks: holdings.last_hopes > 0,
            drive: node.drive.clone(),
            version: node.version.into(),
            times_sidelined: node.times_sidelined,
            times_lagging: node.times_lagging,
            lagged_lately: world.state.has_lagged_lately(id, world.unix_ms),
            id: id.0,
            host: node.host.clone(),
            rack: node.rack.clone(),
            address: world.state.map.nodes[&id].address,
            reason: reason.map(str::to_owned),
            seconds_in_state: world.unix_ms.saturating_sub(since_ms) / 1000,
            weight_percent: node.weight_percent,
            capacity_bytes: u64::from(node.capacity_segments) * SEGMENT_SIZE,
            used_bytes: u64::from(self.progress.of(world.state, id).used_segments) * SEGMENT_SIZE,
            homes: holdings.homes,
            acting: holdings.acting,
            primaries: holdings.primaries,
            disk: self.remarks.disks.get(&id).cloned().unwrap_or_default(),
            users: if state == NodeCondition::Down { Vec::new() } else { self.users(world, id) },
        }
    }

    fn users(&self, world: &World, id: NodeId) -> Vec<DiskUse> {
        let name = |volume| {
            let known = world.state.catalogue.get(volume);
            known.map_or_else(|| format!("volume {volume}"), |it| it.name.clone())
        };
        let users = self.progress.heartbeat(world.state, id).into_iter().flat_map(|it| &it.users);
        let describe =
            |user: &DiskUser| DiskUse { volume: user.volume.map(name), percent: user.percent };
        users.take(DiskUser::MAX_REPORTED).map(describe).collect()
    }

    /// One for each process, however many lanes it has.
    fn gateway_statuses(&self, world: &World) -> Vec<GatewayStatus> {
        let (state, mut processes) = (world.state, BTreeMap::new());
        let revoked = state.revoked_names();
        for (&id, lane) in &state.gateways {
            let fresh = || GatewayStatus {
                name: lane.name.clone(),
                up: false,
                revoked: revoked.contains(&lane.name),
                open_volumes: 0,
                version: lane.version.into(),
            };
            let process = processes.entry(id.number).or_insert_with(fresh);
            let Some(&life) = state.map.gateways.get(&id) else { continue };
            let open = lane.volumes.iter().filter(|it| state.holder(id, life, **it).is_some());
            process.open_volumes += open.count().clamped::<u32>();
            process.up |= self.remarks.live_lanes.contains(&(id, life));
        }
        processes.into_values().collect()
    }

    fn last_copies(&self, state: &State) -> BTreeSet<NodeId> {
        let is_down = |node: &NodeId| state.map.state_of(*node) == NodeState::Down;
        let is_sidelined = |node: &NodeId| state.map.state_of(*node) == NodeState::Sidelined;
        let mut awaited = BTreeSet::new();
        for &waiter in state.nodes.keys().filter(|node| state.map.is_alive(**node)) {
            let stuck = self.progress.heartbeat(state, waiter).into_iter().flat_map(|it| &it.stuck);
            for group in stuck.filter_map(|id| state.map.group(*id)) {
                if group.acting.iter().any(is_down) {
                    // No other node is asked until the members are back.
                    awaited.extend(group.acting.iter().copied().filter(is_down));
                } else if group.informed().any(|node| is_down(&node)) {
                    awaited.extend(group.informed().filter(is_down));
                } else if group.acting.contains(&waiter) {
                    // A node whose disk hangs is alive, and answers no question.
                    awaited.extend(group.informed().filter(|it| *it != waiter && is_sidelined(it)));
                }
            }
        }
        awaited
    }
}

fn names(state: &State, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
    nodes.into_iter().map(|node| state.name_of(Peer::Node(node))).collect()
}

fn disks_to_keep(state: &State, alive: &FxHashSet<NodeId>) -> BTreeSet<NodeId> {
    let groups = state.without_live_copy(|node| alive.contains(&node));
    let holders = groups.flat_map(|(id, group)| state.salvageable(id, group));
    holders.filter(|node| state.nodes.contains_key(node) && !alive.contains(node)).collect()
}

fn holdings(state: &State) -> FxHashMap<NodeId, Holdings> {
    let mut holdings = FxHashMap::<NodeId, Holdings>::default();
    for group in &state.map.groups {
        group.home.iter().for_each(|node| holdings.entry(*node).or_default().homes += 1);
        group.acting.iter().for_each(|node| holdings.entry(*node).or_default().acting += 1);
        holdings.entry(group.primary()).or_default().primaries += 1;
        let others = group.learners.iter().map(|it| &it.node).chain(&group.former_holders);
        others.for_each(|node| holdings.entry(*node).or_default().others += 1);
    }
    for former in state.doubts.iter().filter_map(|doubts| doubts.former) {
        holdings.entry(former.node).or_default().others += 1;
    }
    for node in state.doubts.iter().flat_map(|doubts| &doubts.last_hopes) {
        holdings.entry(*node).or_default().last_hopes += 1;
    }
    holdings
}

/// A disk with a large reserve is full for tenants well before it looks so, and the reserve may be too small.
fn reserve_warnings(state: &State, pool: PoolId) -> impl Iterator<Item = String> {
    const NEAR: u8 = 10;
    let any_is_over = |percent: u8| {
        state.nodes_in(pool).filter(|(_, node)| node.takes_data()).any(|(_, node)| {
            u64::from(node.progress.used_segments) * 100
                > u64::from(node.capacity_segments) * u64::from(percent)
        })
    };
    let kept = state.map.reserve_percent(pool);
    let (wanted, needed) = (state.reserve_wanted(pool), state.reserve_needed(pool));
    let limit = 100 - kept;
    let full_early = (kept > 0 && any_is_over(limit - NEAR)).then(|| {
        format!(
            "first writes get ENOSPC once a disk is {limit}% full. The rest is kept in case two nodes \
             die; add nodes, or give it up with `ballast config set keep-room off`"
        )
    });
    let too_full = (kept < wanted).then(|| {
        format!(
            "the disks are too full to keep {wanted}% free, so some groups might take no writes if \
             two nodes died. Free space, or add nodes"
        )
    });
    let too_unequal = (wanted < needed && any_is_over(100 - needed)).then(|| {
        format!(
            "the disks or failure domains are so unequal that {needed}% of each disk would have to be \
             free, so some groups might take no writes if two nodes died. Free space, or add nodes \
             as large as the largest"
        )
    });
    [full_early, too_full, too_unequal]
        .into_iter()
        .flatten()
        .map(move |it| state.in_pool(pool) + &it)
}

fn unfounded(state: &State, pool: PoolId) -> Option<String> {
    let (joined, expected) = (state.nodes.len(), state.policy.expected_nodes);
    (!state.map.is_founded(pool)).then(|| match state.check_room_in(pool, |_| true) {
        Err(why) if state.has_pools() => format!("a pool cannot hold data yet: {why}"),
        Err(why) => format!("the cluster cannot hold data yet: {why}"),
        Ok(()) if state.map.groups.is_empty() => format!(
            "the cluster is waiting for its first nodes: {joined} of {expected} have joined"
        ),
        Ok(()) => format!("pool {} is about to get its groups", state.pool_name(pool)),
    })
}

fn warnings(state: &State) -> impl Iterator<Item = String> {
    let cuts = state.cuts.iter().take(8).map(|&(from, to)| {
        format!("{} cannot reach {}", state.name_of(from), state.name_of(Peer::Node(to)))
    });
    let detours = state.detours.iter().take(8).map(|&(from, to)| {
        let (from, to) = (state.name_of(from), state.name_of(Peer::Node(to)));
        format!("the path from {from} to {to} is slow, and writes go round it")
    });
    let last_hopes: BTreeSet<_> = state.doubts.iter().flat_map(|it| &it.last_hopes).collect();
    let last_hopes = last_hopes.into_iter().take(8).map(|&node| {
        format!(
            "{} keeps its old copy of each group that has a lost block, since it may yet read that \
             block. Overwriting the block frees the copy, and removing the node gives it up",
            state.name_of(Peer::Node(node))
        )
    });
    let mut suspended = state.with_suspended_attachments();
    let suspended = suspended.next().map(|first| {
        format!(
            "the restore of the monitors has suspended the attachments of {first} and {} other \
             volumes. Check their holders in `ballast volume list`, and then confirm or detach each",
            suspended.count()
        )
    });
    suspended.into_iter().chain(cuts).chain(detours).chain(last_hopes)
}
