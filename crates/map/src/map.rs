//! The map: who is in the cluster, and who holds each group.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use arrayvec::ArrayVec;
use ballast_cast::Cast;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    ByGroup, Cautions, ChunkKey, Epoch, Format, GatewayId, GroupId, Incarnation, Index, Leaves,
    Lineup, MonitorId, NodeId, PoolId, Reclaim, Rewrites, VolumeId, VolumeSet,
};

/// How many copies of each group the cluster keeps.
pub const COPIES: usize = 3;

/// Some of a group's nodes, in order.
pub type Members = ArrayVec<NodeId, COPIES>;

/// The cluster at one epoch, as the monitors publish it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Map {
    /// Rises by one with each delta.
    pub epoch: Epoch,
    /// Checks the monitors' signature of a later map. The empty map has none.
    pub public_key: Option<PublicKey>,
    /// Where each monitor listens.
    pub monitors: BTreeMap<MonitorId, SocketAddr>,
    /// Every node that has joined and not been removed.
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    /// The nodes that are behind the others just now. Each is out of its acting sets wherever two
    /// other members remain, until it keeps up again. A sidelined node can lag too.
    #[serde(default)]
    pub leaves: Leaves,
    /// The one incarnation of each gateway that may read and write. All others have ended.
    pub gateways: BTreeMap<GatewayId, Incarnation>,
    /// For each volume or snapshot of which some pass has been withdrawn, the numbers of the gateways
    /// whose passes are good.
    pub bearers: BTreeMap<VolumeId, BTreeSet<u32>>,
    /// A pool has none until enough nodes have joined it, and after that a power of two.
    pub groups: ByGroup<Group>,
    /// For each volume that has had a snapshot, the highest layer of its latest. A pass that is for
    /// no higher layer was given out before that snapshot was taken, and writes no more.
    pub frozen: BTreeMap<VolumeId, u32>,
    /// Nodes free these volumes' chunks, each in its own time.
    pub deleted: VolumeSet,
    /// The layers that primaries are to merge or free.
    pub reclaim: Reclaim,
    /// Nodes keep these on their disks, for a restore of the monitors.
    pub rewrites: Rewrites,
    /// What the operator has set that nodes and gateways must know.
    pub settings: Settings,
    /// It is encoded after the rest.
    #[serde(skip)]
    pub cautions: Cautions,
    /// It is encoded after those, from format 10 on.
    #[serde(skip)]
    pub ten: crate::MapTen,
    /// See [`Map::groups_of`].
    #[serde(skip)]
    pub index: Index,
}

impl Serialize for Map {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::deserialize(deserializer)?;
        map.derive_all();
        Ok(map)
    }
}

/// The public half of the Ed25519 key with which the monitors sign the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// What the map says of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Where it listens.
    pub address: SocketAddr,
    /// The one life of it that may take part.
    pub incarnation: Incarnation,
    /// Whether it is up, and whether it is waited for.
    pub state: NodeState,
    /// How much of its disk primaries may share out evenly while it is away and no monitor answers.
    /// That is all of it, unless some of them have taken much more than their part.
    pub shareable_segments: u32,
}

/// The monitors' verdict on a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// It is alive, and may act.
    Up,
    /// Alive, but kept out of acting sets as slow or faulty.
    Sidelined,
    /// It has been found dead, or has stopped.
    Down,
    /// Down, and an operator has told its groups to stop waiting for it.
    Lost,
}

impl NodeState {
    /// Whether the node is thought to answer.
    pub fn is_alive(self) -> bool {
        matches!(self, Self::Up | Self::Sidelined)
    }
}

/// Every member of `acting` holds every write that the group has acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedGroup", into = "PackedGroup")]
pub struct Group {
    /// Where the copies belong.
    pub home: Members,
    /// Two or three nodes, the primary first.
    pub acting: Members,
    /// Changing these does not begin an interval.
    pub learners: ArrayVec<Learner, COPIES>,
    /// Nodes that have left the home and the log, and may have the only good copy of some block. They
    /// are asked for it, and keep it until three members have no damage to mend.
    pub former_holders: Vec<NodeId>,
    /// The epoch at which `acting` last changed, a member restarted, a promotion was answered, or
    /// the leave of the member that is out was renewed.
    pub interval: Epoch,
    /// It is down to one good copy, which can be copied now. That goes before other repair.
    pub emergency: bool,
    /// What the roles above are derived from, if the group is plain.
    pub lineup: Lineup,
}

/// A group as it was planned, and if it is plain, how much later its present interval began. Nearly every
/// group is at home, and saying so in a byte almost halves the map.
#[derive(Serialize, Deserialize)]
struct PackedGroup(
    Members,
    Option<Members>,
    ArrayVec<Learner, COPIES>,
    Vec<NodeId>,
    Epoch,
    bool,
    #[serde(default)] Option<u64>,
);

impl From<Group> for PackedGroup {
    fn from(group: Group) -> Self {
        let later = group.is_plain().then(|| group.interval.0 - group.planned_interval().0);
        let Group { home, acting, learners, former_holders, interval, emergency, lineup: _ } =
            group.into_planned();
        let acting = (acting != home).then_some(acting);
        Self(home, acting, learners, former_holders, interval, emergency, later)
    }
}

impl From<PackedGroup> for Group {
    fn from(packed: PackedGroup) -> Self {
        let PackedGroup(home, acting, learners, former_holders, interval, emergency, later) =
            packed;
        let (acting, lineup) = (acting.unwrap_or_else(|| home.clone()), Lineup::default());
        let mut group =
            Self { home, acting, learners, former_holders, interval, emergency, lineup };
        if let Some(later) = later {
            group.make_plain();
            group.interval = Epoch(interval.0.saturating_add(later));
        }
        group
    }
}

/// A node that follows a group's log without holding up acknowledgements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Learner {
    /// The node that follows.
    pub node: NodeId,
    /// Whether the primary should ask to promote it once it has caught up. Not while it lags or
    /// is on probation, unless a member is worse.
    pub wanted: bool,
}

/// What the monitor tells every node and gateway, besides membership.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether slow nodes are sidelined and reads steered round them. Off only to show the difference.
    pub isolation: bool,
    /// How much of each disk of the default pool is kept from tenants for second copies, if that is more than it always holds back.
    pub reserve_percent: u8,
    /// Raised to ask for every copy to be verified now.
    pub scrub_round: u64,
    /// When an operator last gave an order that may have given up writes of any group. See [`Map::given_up_in`].
    pub given_up: Epoch,
    /// The serial numbers of certificates that every daemon refuses.
    pub revoked: BTreeSet<u64>,
    /// Daemons renew any credential that was signed before this, in milliseconds since 1970.
    pub renew_before_ms: u64,
    /// Nobody writes anything that belongs to a later format.
    pub format: Format,
    /// Rises with each restore of the monitors, past what any disk has heard.
    #[serde(default)]
    pub restores: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            isolation: true,
            reserve_percent: 0,
            scrub_round: 0,
            given_up: Epoch(0),
            revoked: BTreeSet::new(),
            renew_before_ms: 0,
            format: Format::OLDEST,
            restores: 0,
        }
    }
}

impl Map {
    /// How many low bits of a chunk's hash name its group in the pool.
    pub fn group_bits(&self, pool: PoolId) -> u8 {
        self.groups.of(pool).len().max(1).ilog2().exact::<u8>()
    }

    /// The group that holds a chunk.
    pub fn group_of(&self, key: ChunkKey) -> GroupId {
        key.group(self.group_bits(key.volume.pool()))
    }

    /// One group's entry, if there is such a group.
    pub fn group(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(id)
    }

    /// Every group, with its number.
    pub fn all_groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        self.groups.with_ids()
    }

    /// A node that has been removed counts as lost.
    pub fn state_of(&self, node: NodeId) -> NodeState {
        self.nodes.get(&node).map_or(NodeState::Lost, |info| info.state)
    }

    /// Whether the node is in the map, and thought to answer.
    pub fn is_alive(&self, node: NodeId) -> bool {
        self.state_of(node).is_alive()
    }

    /// Three acting members, all at home and alive.
    pub fn is_clean(&self, group: &Group) -> bool {
        group.acting.is_full()
            && group.acting.iter().all(|node| group.home.contains(node) && self.is_alive(*node))
    }
}

impl Group {
    /// The member that orders the group's writes.
    pub fn primary(&self) -> NodeId {
        self.acting[0]
    }

    /// The node's entry among the learners, if it is one.
    pub fn learner(&self, node: NodeId) -> Option<Learner> {
        self.learners.iter().copied().find(|learner| learner.node == node)
    }

    /// Whether the three home nodes act, and nobody else follows the log.
    pub fn is_whole(&self) -> bool {
        self.acting.is_full()
            && self.learners.is_empty()
            && self.acting.iter().all(|node| self.home.contains(node))
    }

    /// The members, and then the learners.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.acting.iter().copied().chain(self.learners.iter().map(|learner| learner.node))
    }

    /// The nodes that are told of every change to the group: its members, its learners, its
    /// home and its former holders. One may come up twice.
    pub fn informed(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().chain(self.home.iter().chain(&self.former_holders).copied())
    }

    /// Whether `node` is one of [`Group::informed`].
    pub fn informs(&self, node: NodeId) -> bool {
        self.involves(node) || self.home.contains(&node) || self.former_holders.contains(&node)
    }

    /// Whether the node is a member or a learner.
    pub fn involves(&self, node: NodeId) -> bool {
        self.acting.contains(&node) || self.learner(node).is_some()
    }
}
