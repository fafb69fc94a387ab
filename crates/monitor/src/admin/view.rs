//! The cluster as an operator sees it. Scripts depend on the field names.

use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{FailureDomain, Version};
use ballast_wire::control::{Drive, Limits};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Event, Space, schema};

/// The whole cluster, as the leading monitor sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The map's epoch.
    pub epoch: u64,
    /// Of the messages, disks and records in use. It rises only on an operator's order.
    pub format: u8,
    /// How many changes to the map the leader keeps, for those who are a little behind.
    pub map_history: u64,
    /// The leader's log since its last snapshot.
    pub log_bytes: u64,
    /// How many groups are in each state.
    pub groups: GroupCounts,
    /// The total moved by catch-up, repair and rebalance.
    pub bytes_copied: u64,
    /// Every monitor.
    pub monitors: Vec<MonitorStatus>,
    /// Every node.
    pub nodes: Vec<NodeStatus>,
    /// Nodes that have joined, and have never started.
    pub unstarted: Vec<String>,
    /// Every gateway that has booted.
    pub gateways: Vec<GatewayStatus>,
    /// How many volumes there are.
    pub volumes: u64,
    /// How many snapshots they have between them.
    pub snapshots: u64,
    /// The sum of the volumes' sizes: what one copy of each would take if it were all written.
    pub provisioned_bytes: u64,
    /// Of the nodes' disks, so counting every copy.
    pub capacity_bytes: u64,
    /// How much of that capacity holds data.
    pub used_bytes: u64,
    /// What tenants have stored, and can still write.
    pub space: Space,
    /// Why the copies on the nodes that are down cannot all be rebuilt elsewhere, if they cannot.
    pub rebuild_obstacle: Option<String>,
    /// How far catch-up, rebuild and rebalance have come.
    pub repair: RepairProgress,
    /// How far the latest scrub has come.
    pub scrub: ScrubProgress,
    /// Nodes that are down, and that groups wait for because no other member can prove that its disk
    /// is not an old copy.
    pub awaited: Vec<String>,
    /// Nodes that are down, or sidelined and silent, and that a repair waits for because they may
    /// have the only good copy of some block.
    pub last_copies: Vec<String>,
    /// Nodes that are down, and on whose disks are all the copies of some groups.
    pub disks_to_keep: Vec<String>,
    /// The live nodes from which groups with only old or blank copies could go on, the likeliest first.
    pub salvageable: Vec<String>,
    /// Some of the blocks of which no good copy is left.
    pub lost_blocks: Vec<LostBlock>,
    /// Guests that have been shut out of their volumes, and have gone on trying in the last minute.
    pub stale_guests: Vec<StaleGuest>,
    /// Some of the paths that have lately been found to drop long packets silently.
    pub narrow_paths: Vec<NarrowPath>,
    /// What only the monitor can know to be wrong, in plain words.
    pub warnings: Vec<String>,
}

/// A path that carries shorter packets than its sender's MTU, and sends no ICMP to say so.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct NarrowPath {
    /// The node or gateway that sends.
    pub from: String,
    /// The one that gets only short packets.
    pub to: String,
}

/// A client that is refused again and again. It is most likely a VM that has been replaced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StaleGuest {
    /// The volume that it asks for.
    pub volume: String,
    /// The gateway that it connects to.
    pub gateway: String,
    /// Why it is refused.
    pub reason: ShutOut,
}

/// Why a [`StaleGuest`] is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ShutOut {
    /// It uses the bare name, on a gateway that lost a client of that name before the volume changed.
    Barred,
    /// Its attachment has ended.
    Ended,
}

impl std::fmt::Display for StaleGuest {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { volume, gateway, reason } = self;
        let owner = volume.split_once('@').map_or(&**volume, |(owner, _)| owner);
        write!(f, "a client of {gateway} keeps asking for it, but ")?;
        match reason {
            ShutOut::Barred => write!(
                f,
                "it has changed since that gateway lost a client. End the old VM there, and only \
                 then run `ballast volume forget-guests {owner}`"
            ),
            ShutOut::Ended => write!(f, "its attachment has ended. End that VM"),
        }
    }
}

/// How many groups are in each state. One group may count under several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupCounts {
    /// Zero until enough nodes have joined.
    pub total: u32,
    /// Active, with three acting members, all at home.
    pub clean: u32,
    /// Fewer than three live members.
    pub degraded: u32,
    /// Only one live member.
    pub one_copy: u32,
    /// No live member, or none with a current copy.
    pub no_copy: u32,
    /// Not taking writes.
    pub stalled: u32,
    /// Data is being copied for it.
    pub moving: u32,
}

/// One monitor, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MonitorStatus {
    /// Its name.
    pub name: String,
    /// Its part in the quorum.
    pub state: MonitorState,
    /// The number in its certificate.
    pub id: u64,
    /// Where it listens for other daemons.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// What makes it much slower than the other monitors, if anything does. It then avoids leading.
    pub slow: Option<Bottleneck>,
    /// Nothing while it is down.
    pub version: Option<Program>,
}

/// The program that a daemon runs, or ran last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Program {
    /// Such as `0.2.0`.
    pub release: String,
    /// The newest format that it can use.
    pub newest_format: u8,
}

impl From<Version> for Program {
    fn from(version: Version) -> Self {
        Self { release: version.release.to_string(), newest_format: version.newest.0 }
    }
}

/// The part of its machine that holds a monitor up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// Its writes take long to become durable.
    Disk,
    /// It waits long for a processor.
    Processor,
}

impl MonitorStatus {
    /// Whether it counts towards a quorum just now.
    pub fn votes(&self) -> bool {
        matches!(self.state, MonitorState::Leader | MonitorState::Follower)
    }
}

/// A monitor's part in the quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MonitorState {
    /// It makes the decisions.
    Leader,
    /// It votes, and has the leader's log.
    Follower,
    /// It has lately started or joined, and does not vote yet.
    CatchingUp,
    /// The leader does not hear from it.
    Down,
}

/// One node, as the leading monitor sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// Its name.
    pub name: String,
    /// Whether it is up, and whether writes wait for it.
    pub state: NodeCondition,
    /// Whether an operator has ordered its copies moved off it.
    pub draining: bool,
    /// It is kept out of acting sets, and is not rebuilt while it is down.
    pub in_maintenance: bool,
    /// An operator has sidelined it, so it stays out until it is readmitted.
    pub sidelined_by_operator: bool,
    /// It was sidelined for a fault and its copies have been rebuilt elsewhere, so it stays out until it is
    /// readmitted or has a new disk.
    pub replaced: bool,
    /// No group relies on it, so it can be removed.
    pub is_empty: bool,
    /// It keeps an old copy of a group that has a lost block, since it may yet read that block.
    pub keeps_lost_blocks: bool,
    /// How often it has been sidelined.
    pub times_sidelined: u32,
    /// How often it has been left out for a moment. Healthy nodes have such moments too.
    pub times_lagging: u32,
    /// It lags, or did so within the last few seconds.
    pub lagged_lately: bool,
    /// The number in its certificate.
    pub id: u32,
    /// The machine that it is on.
    pub host: String,
    /// The rack that the machine is in.
    pub rack: String,
    /// Where it listens.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// Why it is not simply up, in plain words.
    pub reason: Option<String>,
    /// How long it has been in this state.
    pub seconds_in_state: u64,
    /// Its share of the groups, in percent of what its capacity earns it.
    pub weight_percent: u32,
    /// How much data its disk has room for.
    pub capacity_bytes: u64,
    /// How much of that is in use.
    pub used_bytes: u64,
    /// How many groups have their home on it, count it as acting, and have it as their primary.
    pub homes: u32,
    /// How many groups count it as acting.
    pub acting: u32,
    /// How many groups have it as their primary.
    pub primaries: u32,
    /// How quick its disk has been.
    pub disk: DiskFigures,
    /// Which drive to pull.
    #[schema(value_type = schema::Drive)]
    pub drive: Drive,
    /// Of its program.
    pub version: Program,
    /// The few that have used its disk most in the last second, the busiest first.
    pub users: Vec<DiskUse>,
}

/// One user's part of the work that a disk was given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskUse {
    /// Nothing stands for repair and scrub.
    pub volume: Option<String>,
    /// Its share of the disk's work.
    pub percent: u8,
}

/// Over the last five to ten seconds, as the node timed its own disk. Zero if it has not said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskFigures {
    /// The median latency of reads, in microseconds.
    pub read_p50_us: u64,
    /// The 99th percentile of reads, in microseconds.
    pub read_p99_us: u64,
    /// The median latency of durable writes, in microseconds.
    pub write_p50_us: u64,
    /// The 99th percentile of durable writes, in microseconds.
    pub write_p99_us: u64,
    /// How many reads and writes the disk has done in a second.
    pub operations_per_second: u64,
}

/// Why a node is, or is not, thought to be slow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The node's status.
    pub node: NodeStatus,
    /// The groups in which it acts, and whose writes therefore wait for it.
    pub groups: Vec<u32>,
    /// The median of each figure over the other nodes that are up.
    pub peers: DiskFigures,
    /// It has so much to do that slowness is not held against it just now.
    pub busy: bool,
    /// It is being measured closely, beside a panel of its peers.
    pub suspect: bool,
    /// Those that it has kept waiting lately.
    pub accusers: Vec<Accuser>,
    /// The verdicts that are still remembered. Each makes its probation four times as long.
    pub offences: u32,
    /// If it is on probation, and stays faultless from now on.
    pub seconds_to_return: Option<u64>,
    /// The recent events that concern it.
    pub history: Vec<Event>,
}

/// A primary or gateway that found a node late to answer, and by how much over about two seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Accuser {
    /// Who was kept waiting.
    pub name: String,
    /// For how long in all, in milliseconds.
    pub late_ms: u64,
}

/// Whether a node is up, and whether writes wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeCondition {
    /// It is alive, and acts in its groups.
    Up,
    /// Out of its acting sets only until it keeps up again.
    Lagging,
    /// It is alive, but kept out of its acting sets as slow or faulty, or by an operator.
    Sidelined,
    /// It has been found dead, or has stopped.
    Down,
}

/// One gateway, as the leading monitor sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GatewayStatus {
    /// Its name.
    pub name: String,
    /// Whether the leader hears from it.
    pub up: bool,
    /// Whether all its credentials have been revoked.
    pub revoked: bool,
    /// How many volumes it has open.
    pub open_volumes: u32,
    /// Of its program.
    pub version: Program,
}

impl GatewayStatus {
    /// One that was stopped in good order has closed its volumes.
    pub fn is_missed(&self) -> bool {
        !self.up && !self.revoked && self.open_volumes > 0
    }
}

/// How far catch-up, rebuild and rebalance have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RepairProgress {
    /// Since the cluster last had nothing to copy.
    pub bytes_done: u64,
    /// An estimate.
    pub bytes_left: u64,
    /// The recent rate of copying.
    pub bytes_per_second: u64,
    /// How long the rest will take at that rate, if anything is being copied.
    pub seconds_left: Option<u64>,
}

/// The latest round that an operator asked for, counted in copies of blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScrubProgress {
    /// The round's number.
    pub round: u64,
    /// Live nodes that have yet to finish. Zero when the round has gone as far as it can.
    pub nodes_left: u32,
    /// Nodes with copies that they could not verify, being down or out of their groups. Each does
    /// its part when it is back.
    pub nodes_skipped: u32,
    /// How many have been verified.
    pub checked: u64,
    /// How many of those were damaged or stale.
    pub corrupt: u64,
    /// How many of those have been mended.
    pub repaired: u64,
}

/// A block of which no good copy is left.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct LostBlock {
    /// The volume's name.
    pub volume: String,
    /// Where the block begins in it, in bytes.
    pub offset: u64,
}

/// One line of the list of volumes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeSummary {
    /// Its name.
    pub name: String,
    /// Its size in bytes.
    pub size: u64,
    /// Whether several gateways may have it open at once.
    pub shared: bool,
    /// Whether any gateway has it open.
    pub open: bool,
    /// Oldest first.
    pub attachments: Vec<AttachmentSummary>,
}

/// One holder's right to use a volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentSummary {
    /// What it was attached for. libvirt's hook gives a domain's UUID.
    pub holder: String,
    /// The name that opens the volume until this attachment ends.
    pub export: String,
    /// The only gateway that serves it, from its first use on.
    pub gateway: Option<String>,
    /// Whether it may write.
    pub state: AttachmentState,
}

/// What an attachment may do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AttachmentState {
    /// It reads and writes.
    Writer,
    /// It is a migration's target, and its writes wait until the source has let go.
    Migrating,
    /// It is a target that wrote while its source still ran, so it can only read.
    Refused,
    /// A restore of the monitors cannot tell whether it has ended, so it opens nothing until confirmed.
    Suspended,
}

/// All that the monitors know of one volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeDetail {
    /// Its name.
    pub name: String,
    /// Its size in bytes.
    pub size: u64,
    /// Whether several gateways may have it open at once.
    pub shared: bool,
    /// The number by which nodes know it.
    pub id: u64,
    /// Its limits and its weight.
    #[schema(value_type = schema::Limits)]
    pub limits: Limits,
    /// The gateways that may open it, or nothing for all.
    pub granted_to: Option<Vec<String>>,
    /// The NQNs of the hosts that may use it over NVMe.
    pub nvme_hosts: Vec<String>,
    /// Oldest first.
    pub attachments: Vec<AttachmentSummary>,
    /// The gateways that have it open.
    pub open_on: Vec<String>,
    /// Those of them that have yet to act on its last change, such as a new size.
    pub unaware: Vec<String>,
    /// Nothing while it is idle.
    pub activity: Option<VolumeActivity>,
    /// How many snapshots it has.
    pub snapshots: u32,
    /// What a clone still reads from: `VOLUME@NAME`, or "a deleted snapshot".
    pub parent: Option<String>,
    /// Nothing unless it is being flattened.
    pub flattening: Option<Flattening>,
    /// Rises whenever it is opened, rolled back or imported into.
    pub uses: u64,
    /// Nothing unless an import into it is running or was cut short. The command that gives that up.
    pub import_remedy: Option<String>,
}

/// How far the flattening of a clone has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Flattening {
    /// In bytes of the parent, holes included.
    pub done: u64,
    /// How many such bytes there are.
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
    pub id: u64,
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
    /// Where it begins.
    pub offset: u64,
    /// How many bytes it has.
    pub length: u64,
}

/// The space that a volume and its snapshots take, in bytes of one copy. A parent's is not counted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeUsage {
    /// Of all its layers.
    pub total: u64,
    /// What the volume itself rests on.
    pub volume: Usage,
    /// Oldest first.
    pub snapshots: Vec<Usage>,
}

/// The space that one volume or snapshot rests on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// Its name.
    pub name: String,
    /// As a guest sees it.
    pub size: u64,
    /// In layers that nothing else reads, but its clones.
    pub own: u64,
    /// In layers that the volume or another snapshot reads too, and in those of a clone's parents.
    pub shared: u64,
}

/// The nodes that hold one chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    /// The chunk's group.
    pub group: u32,
    /// Primary first.
    pub acting: Vec<String>,
    /// The nodes where the group's copies belong.
    pub home: Vec<String>,
    /// The nodes that follow its writes, but are not waited for.
    pub learners: Vec<String>,
    /// The epoch at which its acting set last changed, or a member restarted.
    pub interval: u64,
}

/// Whether some nodes can be stopped together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StopAdvice {
    /// Whether every group would go on taking writes.
    pub ok: bool,
    /// Groups that would be left with fewer than two copies in different failure domains.
    pub groups_at_risk: u32,
    /// The nodes that the names stand for.
    pub nodes: Vec<String>,
    /// The monitors that share an address with a host or rack that was named, if the rest would be
    /// no quorum.
    pub monitors_needed: Vec<String>,
}

/// The settings of the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Settings {
    /// How long a node may be away before its copies are rebuilt elsewhere.
    #[schema(value_type = schema::Duration)]
    pub rebuild_after: Duration,
    /// Whether members that cannot prove their disks current go on without one that is down.
    pub trust_disks: bool,
    /// Whether tenants are kept from the room that groups would need if two nodes died.
    pub keep_room: bool,
    /// How much of each disk that is, or zero if it fits in the 32nd that is always held back.
    pub reserve_percent: u8,
    /// Whether slow nodes are taken out of their acting sets.
    pub isolation: bool,
    /// What no two copies of a group may share.
    #[schema(value_type = schema::FailureDomain)]
    pub failure_domain: FailureDomain,
}

/// A certificate that the cluster has signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    /// Its serial number.
    pub serial: u64,
    /// What its holder may act as.
    pub role: String,
    /// Its holder's name.
    pub name: String,
    /// Whether every daemon now refuses it.
    pub revoked: bool,
    /// In milliseconds since 1970. Nothing if it was signed before there were monitors to tell.
    pub signed_ms: Option<u64>,
    /// Once a daemon has shown that it uses it: a digest of the authorities that it trusts with it.
    pub used_with: Option<u64>,
}

/// A join token that has not expired. Its secret is not kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenSummary {
    /// What may join with it.
    pub role: super::Role,
    /// In milliseconds since 1970.
    pub expires_ms: u64,
    /// How many have joined with it.
    pub used: usize,
    /// How many more may.
    pub uses_left: u32,
}

/// Latencies run from a gateway's taking a request to its answer, less any wait for its volume's limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// Nothing while the cluster is idle.
    pub now: Option<TenantSample>,
    /// The last few hundred busy seconds under this leader.
    pub history: Vec<TenantSample>,
    /// Up to a day of it, under this leader. The last is the present.
    pub space: Vec<SpaceSample>,
    /// The volumes with the most requests in the last second.
    pub busiest: Vec<VolumeActivity>,
    /// The volumes with the highest p99 in the last second.
    pub slowest: Vec<VolumeActivity>,
}

/// The nodes' disks at one moment, counting every copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SpaceSample {
    /// Milliseconds since 1970.
    pub unix_ms: u64,
    /// What holds data.
    pub used_bytes: u64,
    /// What could.
    pub capacity_bytes: u64,
}

impl StopAdvice {
    /// Why they may not stop, if they may not.
    pub fn objection(&self) -> Option<String> {
        match self.groups_at_risk {
            _ if self.ok => None,
            0 => Some(format!(
                "there would be no quorum without {}",
                self.monitors_needed.join(", ")
            )),
            1 => Some("1 group would be left with fewer than two copies that are apart".into()),
            groups => Some(format!(
                "{groups} groups would be left with fewer than two copies that are apart"
            )),
        }
    }
}

/// One second, over all volumes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantSample {
    /// When it was, in milliseconds since 1970.
    pub unix_ms: u64,
    /// How many requests were answered.
    pub operations_per_second: u64,
    /// Read and written.
    pub bytes_per_second: u64,
    /// Their median latency, in microseconds.
    pub p50_us: u32,
    /// Their 99th percentile, in microseconds.
    pub p99_us: u32,
    /// Their 99.9th percentile, in microseconds.
    pub p999_us: u32,
}

/// One volume's last second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeActivity {
    /// The volume's name.
    pub name: String,
    /// How many reads were answered.
    pub reads: u32,
    /// How many writes were answered.
    pub writes: u32,
    /// How many bytes they carried.
    pub bytes: u64,
    /// Their median latency, in microseconds.
    pub p50_us: u32,
    /// Their 99th percentile, in microseconds.
    pub p99_us: u32,
    /// How long they waited for the volume's limit besides, on average.
    pub limited_us: u32,
}

impl NodeStatus {
    /// The reason of a node whose sparse disk cannot be given the space that it was promised.
    pub const LACKS_SPACE: &str = "the file system or pool that holds its disk is full";
    /// The same, while it serves its probation afterwards.
    pub const LACKED_SPACE: &str = "the file system or pool that holds its disk has been full";
    /// That of one which its groups have lacked for long, though it was up.
    pub const LEFT_OUT: &str = "the monitors hear it, but its peers cannot work with it";
}
