//! The cluster as an operator sees it. Scripts depend on the field names.

use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::FailureDomain;
use ballast_wire::control::Limits;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::schema;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub epoch: u64,
    /// How many changes to the map the leader keeps, for those who are a little behind.
    pub map_history: u64,
    /// The leader's log since its last snapshot.
    pub log_bytes: u64,
    pub groups: GroupCounts,
    /// The total moved by catch-up, repair and rebalance.
    pub bytes_copied: u64,
    pub monitors: Vec<MonitorStatus>,
    pub nodes: Vec<NodeStatus>,
    pub gateways: Vec<GatewayStatus>,
    pub volumes: u64,
    pub snapshots: u64,
    /// The sum of the volumes' sizes: what one copy of each would take if it were all written.
    pub provisioned_bytes: u64,
    /// Of the nodes' disks, so counting every copy.
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub repair: RepairProgress,
    pub scrub: ScrubProgress,
    /// Nodes that are down, and that groups wait for because no other member can prove that its disk
    /// is not an old copy.
    pub awaited: Vec<String>,
    /// Nodes that are down, and that a catch-up waits for because they may have the only good copy
    /// of some block.
    pub last_copies: Vec<String>,
    /// The live nodes from which groups with only old or blank copies could go on, the likeliest first.
    pub salvageable: Vec<String>,
    /// Some of the blocks of which no good copy is left.
    pub lost_blocks: Vec<LostBlock>,
    /// What only the monitor can know to be wrong, in plain words.
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupCounts {
    /// Zero until enough nodes have joined.
    pub total: u32,
    /// Active, with three acting members, all at home.
    pub clean: u32,
    /// Fewer than three live members.
    pub degraded: u32,
    pub one_copy: u32,
    /// Not taking writes.
    pub stalled: u32,
    /// Data is being copied for it.
    pub moving: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MonitorStatus {
    pub name: String,
    pub state: MonitorState,
    pub id: u64,
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// What makes it much slower than the other monitors, if anything does. It then avoids leading.
    pub slow: Option<Bottleneck>,
}

/// The part of its machine that holds a monitor up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    Disk,
    Processor,
}

impl MonitorStatus {
    pub fn votes(&self) -> bool {
        matches!(self.state, MonitorState::Leader | MonitorState::Follower)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MonitorState {
    Leader,
    Follower,
    CatchingUp,
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub name: String,
    pub state: NodeCondition,
    pub draining: bool,
    pub times_sidelined: u32,
    /// How often it has been left out for a moment. Healthy nodes have such moments too.
    pub times_lagging: u32,
    /// It lags, or did so within the last few seconds.
    pub lagged_lately: bool,
    pub id: u32,
    pub host: String,
    pub rack: String,
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// Why it is not simply up, in plain words.
    pub reason: Option<String>,
    /// How long it has been in this state.
    pub seconds_in_state: u64,
    pub weight_percent: u32,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// How many groups have their home on it, count it as acting, and have it as their primary.
    pub homes: u32,
    pub acting: u32,
    pub primaries: u32,
    pub disk: DiskFigures,
    /// The few that have used its disk most in the last second, the busiest first.
    pub users: Vec<DiskUse>,
}

/// One user's part of the work that a disk was given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskUse {
    /// Nothing stands for repair and scrub.
    pub volume: Option<String>,
    pub percent: u8,
}

/// Over the last five to ten seconds, as the node timed its own disk. Zero if it has not said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskFigures {
    pub read_p50_us: u64,
    pub read_p99_us: u64,
    pub write_p50_us: u64,
    pub write_p99_us: u64,
    pub operations_per_second: u64,
}

/// Why a node is, or is not, thought to be slow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub node: NodeStatus,
    /// The groups in which it acts, and whose writes therefore wait for it.
    pub groups: Vec<u32>,
    /// The median of each figure over the other nodes that are up.
    pub peers: DiskFigures,
    /// It has so much to do that slowness is not held against it just now.
    pub busy: bool,
    /// It is being measured closely, beside a panel of its peers.
    pub suspect: bool,
    pub accusers: Vec<Accuser>,
    /// The verdicts that are still remembered. Each doubles its probation.
    pub offences: u32,
    /// If it is on probation, and stays faultless from now on.
    pub seconds_to_return: Option<u64>,
    pub history: Vec<Event>,
}

/// A primary or gateway that found a node late to answer, and by how much over about two seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Accuser {
    pub name: String,
    pub late_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeCondition {
    Up,
    /// Out of its acting sets only until it keeps up again.
    Lagging,
    Sidelined,
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GatewayStatus {
    pub name: String,
    pub up: bool,
    pub open_volumes: u32,
}

impl GatewayStatus {
    /// One that was stopped in good order has closed its volumes.
    pub fn is_missed(&self) -> bool {
        !self.up && self.open_volumes > 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RepairProgress {
    /// Since the cluster last had nothing to copy.
    pub bytes_done: u64,
    /// An estimate.
    pub bytes_left: u64,
    pub bytes_per_second: u64,
    pub seconds_left: Option<u64>,
}

/// The latest round that an operator asked for, counted in copies of blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScrubProgress {
    pub round: u64,
    /// Live nodes that have yet to finish. Zero when the round is over.
    pub nodes_left: u32,
    pub checked: u64,
    pub corrupt: u64,
    pub repaired: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct LostBlock {
    pub volume: String,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeSummary {
    pub name: String,
    pub size: u64,
    pub shared: bool,
    pub open: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeDetail {
    pub name: String,
    pub size: u64,
    pub shared: bool,
    pub id: u32,
    #[schema(value_type = schema::Limits)]
    pub limits: Limits,
    /// The gateways that may open it, or nothing for all.
    pub granted_to: Option<Vec<String>>,
    pub open_on: Vec<String>,
    /// Nothing while it is idle.
    pub activity: Option<VolumeActivity>,
    /// How many snapshots it has.
    pub snapshots: u32,
    /// What a clone still reads from: `VOLUME@NAME`, or "a deleted snapshot".
    pub parent: Option<String>,
    /// Nothing unless it is being flattened.
    pub flattening: Option<Flattening>,
}

/// How far the flattening of a clone has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Flattening {
    /// In bytes of the parent, holes included.
    pub done: u64,
    pub total: u64,
    /// Why it cannot go on just now.
    pub obstacle: Option<String>,
}

/// One snapshot of a volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotSummary {
    /// What follows the `@`.
    pub name: String,
    /// The volume's, when it was taken.
    pub size: u64,
    /// No other snapshot or volume of this cluster ever has this number.
    pub id: u32,
    /// When it was taken.
    pub unix_ms: u64,
    /// How many clones read from it.
    pub clones: u32,
    /// Whether some gateway has it open.
    pub open: bool,
}

/// One page of the places in which two snapshots may differ.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Diff {
    /// In order. They cover every write and every zeroing, at a grain of 64 KiB.
    pub extents: Vec<Extent>,
    /// The byte from which to ask for the next page, unless this is the last.
    pub next: Option<u64>,
}

/// A run of a volume's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Extent {
    pub offset: u64,
    pub length: u64,
}

/// The space that a volume and its snapshots take, in bytes of one copy. A parent's is not counted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeUsage {
    /// Of all its layers.
    pub total: u64,
    pub volume: Usage,
    /// Oldest first.
    pub snapshots: Vec<Usage>,
}

/// The space that one volume or snapshot rests on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    pub name: String,
    /// As a guest sees it.
    pub size: u64,
    /// In layers that nothing else reads, but its clones.
    pub own: u64,
    /// In layers that the volume or another snapshot reads too.
    pub shared: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    pub group: u32,
    /// Primary first.
    pub acting: Vec<String>,
    pub home: Vec<String>,
    pub learners: Vec<String>,
    pub interval: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StopAdvice {
    pub ok: bool,
    /// Groups that would be left with fewer than two copies.
    pub groups_at_risk: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Settings {
    #[schema(value_type = schema::Duration)]
    pub rebuild_after: Duration,
    pub trust_disks: bool,
    pub isolation: bool,
    #[schema(value_type = schema::FailureDomain)]
    pub failure_domain: FailureDomain,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Rises by one with each event. Only the latest few thousand are kept.
    pub number: u64,
    /// Milliseconds since 1970, by the leading monitor's clock.
    pub unix_ms: u64,
    pub kind: EventKind,
    /// The name of the node, gateway or monitor that it is about, if any.
    pub subject: String,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Founded,
    Split,
    Booted,
    Down,
    Up,
    Leaving,
    Sidelined,
    Readmitted,
    Cut,
    /// Primaries have moved, to avoid a path that is slow.
    Detour,
    Healed,
    Rebuilding,
    Takeover,
    /// An operator's order.
    Ordered,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    pub serial: u64,
    pub role: String,
    pub name: String,
    pub revoked: bool,
}

/// Latencies run from a gateway's taking a request to its answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// Nothing while the cluster is idle.
    pub now: Option<TenantSample>,
    /// The last few hundred busy seconds under this leader.
    pub history: Vec<TenantSample>,
    pub busiest: Vec<VolumeActivity>,
    pub slowest: Vec<VolumeActivity>,
}

/// One second, over all volumes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantSample {
    pub unix_ms: u64,
    pub operations_per_second: u64,
    pub p50_us: u32,
    pub p99_us: u32,
    pub p999_us: u32,
}

/// One volume's last second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeActivity {
    pub name: String,
    pub reads: u32,
    pub writes: u32,
    pub bytes: u64,
    pub p50_us: u32,
    pub p99_us: u32,
}

impl NodeStatus {
    /// The reason of a node whose sparse disk cannot be given the space that it was promised.
    pub const LACKS_SPACE: &str = "the file system or pool that holds its disk is full";
}
