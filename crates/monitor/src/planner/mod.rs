//! The leader's slow work, which runs in another thread on the [shadow](crate::shadow) of the state.
//!
//! Whatever looks at every group or volume belongs here, so that no fact waits for it. The planner
//! takes a [`Brief`] and returns [`Findings`], one at a time. By then the state has moved on, so it
//! proposes only facts that do no harm when they are late, and never an acting set.

mod activity;
mod groups;
mod growth;
mod lists;
mod lost;
mod originals;
mod progress;
mod queries;
mod quotas;
mod rebuild;
mod shortfall;
mod status;

use std::collections::BTreeMap;

use ballast_map::{GatewayId, GroupId, Incarnation, NodeId, Peer, PoolId, Time, VolumeId};
use ballast_wire::control::{FlattenObstacle, Heartbeat, ToNode};
use ballast_wire::layers::CensusAnswer;
use ballast_wire::{Message, Outbox, Traffic};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::lost::is_about_lost_blocks;
use crate::admin::{Answer, DiskFigures, GroupCounts, Key, MonitorStatus, Query, StaleGuest};
use crate::reports::Heard;
use crate::state::{Command, NodeCommand, State};

/// What the planner's parts may look at and send to.
pub struct World<'a> {
    /// The leader's clock, when it wrote the brief.
    pub now: Time,
    pub unix_ms: u64,
    pub state: &'a State,
    pub outbox: &'a mut Outbox,
}

impl World<'_> {
    fn tell_node(&mut self, node: NodeId, message: ToNode) {
        self.outbox.push_back((Peer::Node(node), Message::ToNode(message)));
    }

    /// A command about a node's present incarnation.
    fn about(&self, node: NodeId, command: NodeCommand) -> Command {
        Command::Node(node, self.state.incarnation_of(node).unwrap_or_default(), command)
    }
}

/// What the sequencer has gathered since the planner's last turn.
#[derive(Default)]
pub struct Brief {
    pub now: Time,
    pub unix_ms: u64,
    /// Each with the time at which it came.
    pub heartbeats: Vec<(Time, NodeId, Heartbeat)>,
    pub traffic: Vec<(Time, GatewayId, Traffic)>,
    pub reports: Vec<(GroupId, Heard)>,
    pub censuses: Vec<(NodeId, CensusAnswer)>,
    /// Nodes on leave whose peers have just answered their pings.
    pub reached: FxHashSet<NodeId>,
    pub last_boot: Time,
    pub obstacles: BTreeMap<VolumeId, FlattenObstacle>,
    /// The state has all that the planner has proposed before.
    pub may_propose: bool,
    /// Each with the keys that it was asked under.
    pub questions: Vec<(Query, Vec<Key>)>,
    /// With every [survey](is_survey), and otherwise once a second.
    pub remarks: Option<Remarks>,
}

/// What `status` needs, and only the sequencer knows.
#[derive(Default)]
pub struct Remarks {
    pub monitors: Vec<MonitorStatus>,
    pub map_history: u64,
    pub log_bytes: u64,
    /// The nodes that the leader has no grounds to call up, whatever the map says.
    pub unheard: FxHashSet<NodeId>,
    pub live_lanes: FxHashSet<(GatewayId, Incarnation)>,
    pub disks: FxHashMap<NodeId, DiskFigures>,
    pub narrow_paths: Vec<crate::admin::NarrowPath>,
    pub stale_guests: Vec<StaleGuest>,
    pub warnings: Vec<String>,
}

/// What the planner has made of a [`Brief`].
#[derive(Default)]
pub struct Findings {
    pub outbox: Outbox,
    pub commands: Vec<Command>,
    pub answers: Vec<(Key, Query, Answer)>,
    pub counts: GroupCounts,
    /// How many groups were peering, and when.
    pub peering: (Time, u32),
}

/// Whether the answer takes a look at every group or volume.
pub fn is_survey(query: &Query) -> bool {
    matches!(
        query,
        Query::FindVolumes(_)
            | Query::FindSnapshots(_)
            | Query::Status
            | Query::Pools
            | Query::VolumesIn { .. }
            | Query::Volumes
            | Query::Activity
            | Query::Explain { .. }
    )
}

#[derive(Default)]
pub struct Planner {
    remarks: Remarks,
    obstacles: BTreeMap<VolumeId, FlattenObstacle>,
    groups: groups::Groups,
    lost: lost::Lost,
    originals: originals::Originals,
    progress: progress::Progress,
    quotas: quotas::Quotas,
    rebuilds: BTreeMap<PoolId, rebuild::Rebuild>,
    shortfall: shortfall::Shortfall,
    tenants: activity::Tenants,
}

impl Planner {
    /// `state` has every entry that the sequencer had applied when it wrote the brief.
    pub fn run(&mut self, state: &State, mut brief: Brief) -> Findings {
        let (mut outbox, mut commands, mut answers) = (Outbox::new(), Vec::new(), Vec::new());
        let world =
            &mut World { now: brief.now, unix_ms: brief.unix_ms, state, outbox: &mut outbox };
        self.hear(world, &mut brief);
        self.tick(world);
        if brief.may_propose {
            self.decide(world, brief.last_boot, &mut commands);
        }
        for (query, keys) in brief.questions {
            let copies = std::iter::repeat_n(self.answer(world, &query), keys.len());
            answers.extend(keys.into_iter().zip(copies).map(|(key, it)| (key, query.clone(), it)));
        }
        let (counts, peering) = (self.progress.counts(), self.progress.peering());
        Findings { outbox, commands, answers, counts, peering }
    }

    fn hear(&mut self, world: &mut World, brief: &mut Brief) {
        if let Some(remarks) = brief.remarks.take() {
            self.remarks = remarks;
        }
        self.obstacles = std::mem::take(&mut brief.obstacles);
        self.groups.reports.follow(std::mem::take(&mut brief.reports));
        for (_, node, mut heartbeat) in brief.heartbeats.drain(..) {
            self.quotas.hear(world, node, &mut heartbeat);
            self.progress.hear(node, heartbeat);
        }
        self.shortfall.hear_reached(&brief.reached);
        for (node, answer) in brief.censuses.drain(..) {
            self.lost.hear(world.state, node, answer);
        }
        for (came, gateway, traffic) in brief.traffic.drain(..) {
            self.tenants.hear(came, gateway, traffic);
        }
    }

    fn tick(&mut self, world: &mut World) {
        self.groups.ask_for_reports(world);
        self.progress.sample(world, &self.groups);
        self.lost.review(world, &self.progress);
        self.originals.ask(world, &self.lost);
        self.tenants.sample(world);
        self.shortfall.review(world);
    }

    fn decide(&mut self, world: &World, last_boot: Time, commands: &mut Vec<Command>) {
        let pools = world.state.pools();
        self.rebuilds.retain(|pool, _| pools.contains(pool));
        for &pool in &pools {
            self.rebuilds.entry(pool).or_default().decide(world, pool, &self.shortfall, commands);
        }
        let groups = (&self.groups, self.progress.counts());
        commands.extend(
            pools.into_iter().filter_map(|it| growth::decide(world, it, last_boot, groups)),
        );
        self.quotas.decide(world.state, commands);
        self.originals.decide(world.state, &self.groups, &self.lost, commands);
    }

    /// Whether a copy cannot be made for want of room, be it refused or begun.
    fn lacks_room(&self, state: &State) -> bool {
        self.rebuilds.values().any(|it| it.lacks_room)
            || self.progress.roomless(state).next().is_some()
    }
}
