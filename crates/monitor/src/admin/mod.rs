//! What an operator can ask of the monitors, and what they answer.
//!
//! Any monitor takes any request and passes it to the leader. Every answer is linearizable: without
//! a quorum there is an error, never a stale view. These types also travel between monitors, so they
//! keep to what postcard can carry: no serde tags, flattening or skipped fields.

mod backups;
mod bounds;
mod events;
mod latency;
mod lists;
mod pools;
mod relative;
pub mod schema;
mod space;
mod view;

use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{FailureDomain, Format, MonitorId};
use ballast_wire::control::Limits;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

pub use backups::{BackupAges, BackupOrder, BackupSnapshot, BackupSource};
pub use bounds::{MAX_LOCATION, MAX_NAME, abridge, check_holder, check_name};
pub use events::{Event, EventFilter, EventKind};
pub use latency::{Cause, LatencyHistory, LatencySample};
pub use lists::{FoundSnapshot, SnapshotFilter, VolumeFilter};
pub use pools::{DEFAULT_POOL, Pool, split_pool, with_pool};
pub use relative::SomeLimits;
pub(crate) use space::tenants_limit;
pub use space::{Loss, LossOutcome, Space};
pub use view::*;

/// Drawn at random by the client, which may put a date in the upper half. An order that is retried
/// under the same key takes effect once, whichever monitor it reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub u128);

impl Key {
    /// The key of an order that was first sent at this time, in milliseconds since 1970.
    pub fn dated(unix_ms: u64, number: u64) -> Self {
        Self(u128::from(unix_ms) << 64 | u128::from(number))
    }

    pub(crate) fn unix_ms(self) -> Option<u64> {
        u64::try_from(self.0 >> 64).ok().filter(|date| *date > 0)
    }
}

/// In an order about a volume or a snapshot, this name means only the one that has the number `id`.
pub fn with_number(name: &str, id: u64) -> String {
    format!("{name}#{id}")
}

/// The reverse of [`with_number`].
pub fn split_number(name: &str) -> (&str, Option<u64>) {
    let parts = name.split_once('#').and_then(|(name, id)| Some((name, id.parse().ok()?)));
    parts.map_or((name, None), |(name, id)| (name, Some(id)))
}

/// What the monitors say to a [`Request`].
pub type Answer = Result<Reply, Error>;

/// Anything that an operator can ask.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// A question, which changes nothing.
    Query(Query),
    /// A change, which goes through the monitors' log.
    Order(Order),
    /// Monitors that have restarted stop waiting for the one with this name, and forget whatever it
    /// alone holds. It needs no quorum.
    DeclareMonitorLost(String),
    /// If no monitor has any state, they make a new cluster. Answered once there is a leader.
    Found,
    /// A change, with the name in the credential of whoever gives it, for the record.
    OrderBy(String, Order),
}

/// Changes nothing. Each is answered by the [`Reply`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// The state of the whole cluster.
    Status,
    /// Every volume, in brief.
    Volumes,
    /// One volume, in detail.
    Volume {
        /// The volume's name.
        name: String,
    },
    /// A volume's snapshots.
    Snapshots {
        /// The volume's name.
        volume: String,
    },
    /// Where two snapshots may differ, from byte `from` on.
    Diff {
        /// The volume's name.
        volume: String,
        /// The earlier snapshot's name.
        old: String,
        /// The later snapshot's name.
        new: String,
        /// Where the last page of the answer ended, or zero.
        from: u64,
    },
    /// The space that a volume and its snapshots take.
    Usage {
        /// The volume's name.
        volume: String,
    },
    /// Which nodes hold one byte of a volume.
    Locate {
        /// The volume's name.
        name: String,
        /// The byte's place in it.
        offset: u64,
    },
    /// Whether every group would go on taking writes if some nodes stopped together.
    OkToStop {
        /// Nodes, hosts or racks.
        nodes: Vec<String>,
    },
    /// Why a node is, or is not, thought to be slow.
    Explain {
        /// The node's name.
        name: String,
    },
    /// The cluster's settings.
    Settings,
    /// Recent verdicts, failovers and orders.
    Events {
        /// Only events with a higher number are wanted.
        after: u64,
    },
    /// What tenants have seen lately.
    Activity,
    /// Every certificate that the cluster has signed.
    Certificates,
    /// The join tokens that have not expired.
    Tokens,
    /// The date of the last restore, if there has been one.
    LastRestore,
    /// Whether a certificate has been revoked.
    IsRevoked {
        /// Its serial number.
        serial: u64,
    },
    /// Whether a node has been removed for good, so that its disk may be used again.
    IsRemoved {
        /// Its number.
        node: u32,
        /// The hash of a node's token, from a machine that is joining and so has no credential.
        token: Option<[u8; 32]>,
    },
    /// Holds secrets, so it is not for read-only credentials.
    Backup {
        /// Without this it is refused if the nodes have shown the state to be outdated.
        even_if_outdated: bool,
    },
    /// The events that meet some conditions, however old. Answered by [`Reply::Events`].
    FindEvents(EventFilter),
    /// What a volume's requests have taken over the last day, and why.
    Latency {
        /// The volume's name.
        volume: String,
    },
    /// Whether all of a member's credentials have been revoked. Answered by [`Reply::IsRevoked`].
    IsShutOut {
        /// Its name.
        name: String,
        /// The hash of a token, from a machine that is joining.
        token: [u8; 32],
    },
    /// As [`Query::IsRevoked`], for either of two serial numbers.
    IsEitherRevoked([u64; 2]),
    /// Answered by [`Reply::Done`], or by the refusal that a join would get.
    WouldJoin {
        /// The join.
        enrolment: Enrolment,
        /// How many others would use its token first.
        after: u32,
    },
    /// What a backup needs to know of up to 64 volumes. Only from format 10 on.
    Backups {
        /// Their names.
        volumes: Vec<String>,
    },
    /// How recent the volumes' backups are. Only from format 10 on.
    BackupAges,
    /// A page of volumes, in name order. Answered by [`Reply::Volumes`]. Only from format 10 on.
    FindVolumes(VolumeFilter),
    /// A page of snapshots, in the order of `VOLUME@NAME`. Only from format 10 on.
    FindSnapshots(SnapshotFilter),
    /// Every pool, or none if no node has named one. Only from format 10 on.
    Pools,
    /// The volumes of one pool. Answered by [`Reply::Volumes`]. Only from format 10 on.
    VolumesIn {
        /// The pool's name.
        pool: String,
    },
}

/// Answered by [`Reply::Done`], unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// All or none.
    CreateVolumes(Vec<NewVolume>),
    /// Changes or deletes a volume.
    Volume {
        /// The volume's name.
        name: String,
        /// What to do with it.
        order: VolumeOrder,
    },
    /// Takes, uses or deletes a snapshot.
    Snapshot {
        /// The volume's name.
        volume: String,
        /// The snapshot's name.
        name: String,
        /// What to do with it.
        order: SnapshotOrder,
    },
    /// Changes a node's part in the cluster.
    Node {
        /// The node's name.
        name: String,
        /// What to do with it.
        order: NodeOrder,
    },
    /// Changes one of the cluster's settings.
    Set(Setting),
    /// Answered by [`Reply::ScrubRound`]. [`Status::scrub`] follows it.
    Scrub,
    /// Adds a monitor, which votes once it has caught up.
    AddMonitor {
        /// The number in its certificate. No number is used twice.
        id: MonitorId,
        /// Its name and address.
        monitor: MonitorInfo,
    },
    /// From a monitor that the state knows by another name than its certificate's.
    NameMonitor {
        /// The number in its certificate.
        id: MonitorId,
        /// The name in it.
        name: String,
    },
    /// Removes a monitor for good.
    RemoveMonitor {
        /// The monitor's name.
        name: String,
        /// Without this it is refused if only one monitor would be left.
        leave_one: bool,
    },
    /// Lets `uses` members join with the token that has this hash, for so long.
    AddToken {
        /// The hash of the token's secret.
        hash: [u8; 32],
        /// What its holders may join as.
        role: Role,
        /// How long it is valid for.
        lifetime: Duration,
        /// How many members may join with it.
        uses: u32,
    },
    /// Ends every token, however long it had to live.
    WithdrawTokens,
    /// Numbers a member and notes its certificate. Answered by [`Reply::Enrolled`].
    Enrol(Enrolment),
    /// Notes a person's certificate, so that it can be revoked by name.
    Certify(Certificate),
    /// Adds a certificate's serial number to those that every daemon refuses, with those of its
    /// holder's renewals from it. If it is an admin's, every token is withdrawn too.
    Revoke {
        /// The certificate's serial number.
        serial: u64,
    },
    /// Revokes every certificate that has been signed for this name. If it is an admin's, every
    /// token is withdrawn too.
    RevokeHolder {
        /// The name in the certificates.
        name: String,
    },
    /// For every node that has one of these as its name, its host or its rack.
    Hosts {
        /// Such as `h1`, or `host=h1`.
        names: Vec<String>,
        /// What to do with them.
        order: HostOrder,
    },
    /// Notes a certificate that a member has asked for by itself. Answered by [`Reply::Done`].
    Renew(Renewal),
    /// A daemon has shown that it uses a certificate. Refused if that is on record already.
    NoteUse {
        /// The certificate's serial number.
        serial: u64,
        /// See [`Certificate::used_with`].
        authorities: u64,
    },
    /// Has every daemon renew its credential now.
    RenewAll,
    /// Begins to use a new format, for good. Refused unless every member knows it.
    RaiseFormat {
        /// The format to use.
        format: Format,
        /// Members that are down, and may be left behind.
        without: Vec<String>,
    },
    /// One step of an import.
    Import {
        /// The volume's name.
        volume: String,
        /// Drawn at random by the import, and the same in all its steps.
        token: u64,
        /// What to do.
        step: ImportStep,
    },
    /// From a monitor that listens elsewhere than the state says.
    MoveMonitor {
        /// The number in its certificate.
        id: MonitorId,
        /// Where it listens now.
        address: SocketAddr,
    },
    /// Takes back a node or gateway that has been revoked, by making its latest certificate good again.
    Reinstate {
        /// The name in the certificate.
        name: String,
    },
    /// Has reads stop waiting for a gateway that has not been heard since a power cut.
    DeclareGatewayLost {
        /// The gateway's name.
        name: String,
    },
    /// As [`Order::Certify`], from an admin, who renews its own or issues another person's.
    Reissue {
        /// The new one.
        certificate: Certificate,
        /// Of the one that it has shown.
        old_serial: u64,
        /// Whether that has the same role and name.
        is_own: bool,
    },
    /// As [`Order::Revoke`], but it spares some renewals.
    RevokeExcept {
        /// The certificate's serial number.
        serial: u64,
        /// These stay good, and so do their own renewals. One is the giver's.
        kept: [u64; 2],
    },
    /// As [`Order::RevokeHolder`], but an admin takes along the people's certificates that have come of its own.
    RevokeAs {
        /// The name in the certificates.
        name: String,
        /// The role in them, which is needed if several have the name.
        role: Option<String>,
        /// The giver's, which stays good even if that admin has issued it.
        kept: u64,
    },
    /// As [`Order::Reinstate`], for a name that both a node and a gateway have.
    ReinstateAs {
        /// The name in the certificate.
        name: String,
        /// The role in it.
        role: Role,
    },
    /// Takes snapshots of several volumes at one moment. All or none. Only from format 10 on.
    CreateSnapshots(Vec<NewSnapshot>),
    /// Takes or lets go of a backup's snapshots. Only from format 10 on.
    Backup(BackupOrder),
}

impl Order {
    /// The snapshots that it takes at one moment.
    pub(crate) fn joint_snapshots(&self) -> &[NewSnapshot] {
        match self {
            Self::CreateSnapshots(all) | Self::Backup(BackupOrder::Begin(all)) => all,
            _ => &[],
        }
    }

    pub(crate) fn is_revocation(&self) -> bool {
        matches!(
            self,
            Self::Revoke { .. }
                | Self::RevokeExcept { .. }
                | Self::RevokeHolder { .. }
                | Self::RevokeAs { .. }
        )
    }

    /// Whether a monitor of release 0.4 could not read it, so that it must wait for `upgrade finish`.
    pub fn needs_format_10(&self) -> bool {
        matches!(
            self,
            Self::CreateSnapshots(_)
                | Self::Backup(_)
                | Self::Volume { order: VolumeOrder::Move(_), .. }
                | Self::Import {
                    step: ImportStep::Date { .. } | ImportStep::FinishDated { .. },
                    ..
                }
        )
    }

    /// Of the certificate that it puts on record, if it does.
    pub(crate) fn new_serial(&self) -> Option<u64> {
        match self {
            Self::Enrol(Enrolment { serial, .. })
            | Self::Certify(Certificate { serial, .. })
            | Self::Reissue { certificate: Certificate { serial, .. }, .. }
            | Self::Renew(Renewal { serial, .. }) => Some(*serial),
            _ => None,
        }
    }
}

/// From its first step until its last, an import's volume opens only as `VOLUME~TOKEN`. Nobody else can
/// resize it or take a snapshot of it. A rollback or a deletion ends the import.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ImportStep {
    /// Begins by making the volume.
    Create {
        /// In bytes.
        size: u64,
    },
    /// Begins with a closed volume, which the import has found to read as one of its snapshots.
    Begin {
        /// The number of that snapshot.
        base: u64,
        /// The volume's `uses` from before that check. Refused if they have risen.
        uses: u64,
    },
    /// Only upward.
    Resize(u64),
    /// Takes a snapshot on the way.
    Snapshot(String),
    /// Takes the last snapshot, if there is to be one, and lets the volume be opened. It must be closed.
    Finish(Option<String>),
    /// Deletes the volume, or rolls it back to the snapshot that the import began with.
    Undo,
    /// Gives a snapshot that the import has taken the time of its original. Only from format 10 on.
    Date {
        /// Its name.
        snapshot: String,
        /// In milliseconds since 1970.
        unix_ms: u64,
    },
    /// Both `Finish` and `Date`, as one step. Only from format 10 on.
    FinishDated {
        /// The last snapshot's name.
        snapshot: String,
        /// In milliseconds since 1970.
        unix_ms: u64,
    },
}

/// What to do with all the nodes of some hosts or racks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostOrder {
    /// Refused unless the data fits on the rest.
    Drain,
    /// They take data again.
    Undrain,
    /// They stay out of acting sets until readmitted.
    Sideline,
    /// Ends a sidelining, whoever began it.
    Readmit,
    /// While it is on, they stay out of acting sets, and their copies are not rebuilt however long
    /// they are down. It begins only if they could all stop.
    Maintenance(bool),
}

/// A member's own request for its next certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Renewal {
    /// As in the certificate that it has shown.
    pub role: Role,
    /// Likewise.
    pub name: String,
    /// Likewise.
    pub number: u64,
    /// Of that certificate.
    pub old_serial: u64,
    /// Of the next.
    pub serial: u64,
    /// The hash of the authority that is to sign the next, if another signed the last.
    pub moves_to: Option<[u8; 32]>,
}

/// How long a certificate lasts.
pub const CREDENTIAL_LIFETIME: Duration = Duration::from_secs(5 * 365 * 24 * 3600);

/// A member's request for a certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolment {
    /// Without one, an admin has vouched for the member.
    pub join: Option<Join>,
    /// What it is to be.
    pub role: Role,
    /// The name that it is to have.
    pub name: String,
    /// For the certificate, unless this join has been given one already.
    pub serial: u64,
}

/// What a newcomer shows in place of a credential.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    /// The hash of the token's secret.
    pub token: [u8; 32],
    /// A hash of all that the certificate would say, by which a retry is recognised.
    pub fingerprint: [u8; 32],
}

/// The numbers for a member's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    /// A node or gateway keeps its number for as long as its name.
    pub number: u32,
    /// The certificate's serial number.
    pub serial: u64,
}

/// As the older snapshot of a [`Query::Diff`], it stands for a volume that has never been written.
pub const NO_SNAPSHOT: &str = "-";

/// The rack of a node that has joined without naming one.
pub const NO_RACK: &str = "default";

/// The name in the admin credential that a cluster is made with.
pub const FIRST_ADMIN: &str = "admin";

/// The serial number of a certificate that is signed before there is a monitor to tell. It follows
/// from the name, so the monitors can revoke it without ever having seen it.
pub fn first_serial(name: &str) -> u64 {
    let hash: [u8; 32] = Sha256::digest(name).into();
    // 53 bits survive a trip through JSON in any language.
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer than a number")) >> 11
}

/// The numbers that the monitors put in a person's certificates. Each revocation by name begins the next.
pub fn generations() -> impl Iterator<Item = u64> {
    // The number 1 is that of the signing key's holder.
    (0..).step_by(2)
}

/// The serial number whose revocation ends all of a person's certificates that have this number, even
/// those that a restore has forgotten. No certificate has one so large.
pub fn generation_serial(role: &str, name: &str, number: u64) -> u64 {
    1 << 63 | first_serial(&format!("{role}/{number}/{name}"))
}

/// A volume that is to be made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NewVolume {
    /// A name that no other volume has. `POOL/NAME` makes `NAME` in that pool.
    pub name: String,
    /// Its size in bytes.
    pub size: u64,
    /// Whether several gateways may have it open at once.
    pub shared: bool,
}

/// A snapshot, by its two names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NewSnapshot {
    /// The volume's name.
    pub volume: String,
    /// What follows the `@`.
    pub name: String,
}

/// What an operator can do to a volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VolumeOrder {
    /// Deletes its snapshots too, and is refused while it or one of them is open.
    Delete,
    /// Only upward.
    Resize(u64),
    /// Sharing ends only once at most one gateway has the volume open.
    Share(bool),
    /// Sets its limits and its weight.
    #[schema(value_type = schema::Limits)]
    Limit(Limits),
    /// The names of the gateways that may open it, or nothing for all.
    Grant(Option<Vec<String>>),
    /// Begins to copy its parent's blocks into a clone, which may be open.
    Flatten,
    /// The same, but it does not wait for blocks that are lost. They stay lost in the clone.
    FlattenWithoutLostBlocks,
    /// Lets the host with this NQN use the volume and its snapshots over NVMe.
    AllowHost(String),
    /// Ends that, and disconnects the host as soon as its gateway hears of it.
    DisallowHost(String),
    /// Its snapshots follow. Refused while it or one of them is open.
    Rename(String),
    /// Says that every client which has lost its connection to it, or to a snapshot of it, has ended.
    /// That lifts every gateway's bar on those names. It may have been deleted.
    ForgetGuests,
    /// Answered with the name by which the holder opens the volume. The same holder gets the same one.
    Attach {
        /// Any text that names the one VM or host that is to use it.
        holder: String,
        /// What becomes of the other holders.
        #[serde(default)]
        mode: AttachMode,
    },
    /// Ends this holder's attachment if it has one, or with no holder, all of them. Once it is
    /// answered, no write through them can land.
    Detach(Option<String>),
    /// Says that this holder, or every one, still has the attachment that a restore has suspended. For
    /// a volume that has none, it says that the memory of a saved domain still fits it.
    /// For a domain that waits on a migration's target, it says that the domain has not been replaced.
    Confirm(Option<String>),
    /// Has each lost block there read as an old copy, if no member has its checksum and some node has
    /// kept one. The bytes may lack later writes. Answered by how many were accepted, and are still lost.
    AcceptOld(ByteRange),
    /// Adds so many bytes to its size.
    Grow(u64),
    /// Changes only the limits that are given.
    ChangeLimits(SomeLimits),
    /// Ends every attachment, unless a client that has none would keep it open.
    Vacate,
    /// Moves it to the pool with this name, if it could be renamed. It gets a new id, and can be opened at once,
    /// as a clone that is being flattened. Its snapshots stay behind, under `NAME.moved-NUMBER`. Only from format 10 on.
    Move(String),
}

/// What a new attachment does about the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AttachMode {
    /// It is refused if a volume that is not shared has one, or is open.
    #[default]
    Plain,
    /// It ends them, and cuts off the clients of the bare name.
    Force,
    /// It stands beside the source's, and can write only once that has ended.
    Migrating,
    /// It can write only once it is confirmed, even if the volume is shared. A holder that is still a
    /// migration's target goes on in this mode.
    Waiting,
}

/// Whole blocks of a volume, within one aligned stretch of 256 KiB.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ByteRange {
    /// In bytes.
    pub offset: u64,
    /// In bytes.
    pub length: u64,
}

/// What came of an order to accept old copies. A block counts once for each layer that had lost it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OldBlocks {
    /// How many lost blocks now read as their old copy.
    pub accepted: u32,
    /// How many have no copy that could be accepted.
    pub still_lost: u32,
}

/// What to do with one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SnapshotOrder {
    /// It holds every write that was acknowledged before the order, and none sent after its answer.
    Create,
    /// Refused while the snapshot is open. Its clones read as before.
    Delete,
    /// The volume reads as the snapshot again, and has its size. Refused while the volume is open.
    Rollback,
    /// Makes thin, writable copies with these names: all of them, or none. `POOL/NAME` puts one in that pool.
    Clone(Vec<String>),
}

/// What an operator can do to a node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeOrder {
    /// Moves all its copies to other nodes.
    Drain,
    /// Lets it take copies again.
    Undrain,
    /// Only once it holds nothing, or has been declared lost.
    Remove,
    /// Its share of the groups, in percent of what its capacity earns it.
    Reweight(u32),
    /// Its groups stop waiting for it, and lose any write that it alone holds.
    DeclareLost,
    /// Keeps it out of acting sets until it is readmitted.
    Sideline,
    /// Ends its probation now.
    Readmit,
    /// Groups that have only old or blank copies go on from this node's, and lose what it lacks.
    Salvage,
}

/// One of the cluster's settings, with its new value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    /// How long a node may be away before its copies are rebuilt elsewhere.
    #[schema(value_type = schema::Duration)]
    RebuildAfter(Duration),
    /// Whether slow nodes are taken out of their acting sets.
    Isolation(bool),
    /// What no two copies of a group may share.
    #[schema(value_type = schema::FailureDomain)]
    FailureDomain(FailureDomain),
    /// Whether members that cannot prove their disks current go on without one that is down.
    TrustDisks(bool),
    /// Whether tenants are kept from the room that groups would need if two nodes died.
    KeepRoom(bool),
}

/// The kinds of daemon that a cluster has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It keeps the map and the catalogue of volumes.
    Monitor,
    /// It stores data on one disk.
    Node,
    /// It serves volumes to VMs.
    Gateway,
}

impl Role {
    /// As a certificate spells it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::Node => "node",
            Self::Gateway => "gateway",
        }
    }
}

/// How a monitor is known to the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MonitorInfo {
    /// Its name.
    pub name: String,
    /// Where it listens for other daemons.
    #[schema(value_type = String)]
    pub address: SocketAddr,
}

/// What a request that succeeded returns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The order has taken effect.
    Done,
    /// Answers [`Query::Status`].
    Status(Box<Status>),
    /// Answers [`Query::Volumes`].
    Volumes(Vec<VolumeSummary>),
    /// Answers [`Query::Volume`].
    Volume(Box<VolumeDetail>),
    /// Answers [`Query::Snapshots`].
    Snapshots(Vec<SnapshotSummary>),
    /// Answers [`Query::Diff`].
    Diff(Diff),
    /// Answers [`Query::Usage`].
    Usage(VolumeUsage),
    /// Answers [`Query::Locate`].
    Locate(Location),
    /// Answers [`Query::OkToStop`].
    OkToStop(StopAdvice),
    /// Answers [`Query::Explain`].
    Explain(Box<Explanation>),
    /// Answers [`Query::Settings`].
    Settings(Settings),
    /// Answers [`Query::Events`].
    Events(Vec<Event>),
    /// Answers [`Query::Activity`].
    Activity(Activity),
    /// Answers [`Query::Certificates`].
    Certificates(Vec<Certificate>),
    /// Answers [`Query::Tokens`].
    Tokens(Vec<TokenSummary>),
    /// Answers [`Query::LastRestore`].
    LastRestore(Option<u64>),
    /// Answers [`Query::IsRevoked`].
    IsRevoked(bool),
    /// Answers [`Query::IsRemoved`].
    IsRemoved(bool),
    /// For [`Stored::restore`](crate::Stored::restore).
    Backup(Bytes),
    /// Only from the leader to the monitor that was asked, which makes a large backup from its own log.
    BackupDue {
        /// The entry that it must include.
        index: u64,
    },
    /// The number of the round that [`Order::Scrub`] has begun.
    ScrubRound(u64),
    /// Answers [`Order::Enrol`].
    Enrolled(Enrolled),
    /// Answers [`VolumeOrder::Attach`].
    Attached {
        /// `VOLUME~TOKEN`.
        export: String,
    },
    /// Answers [`VolumeOrder::AcceptOld`].
    OldBlocks(OldBlocks),
    /// Answers [`Query::Latency`].
    Latency(LatencyHistory),
    /// Answers [`Query::Backups`].
    Backups(Vec<BackupSource>),
    /// Answers [`Query::BackupAges`].
    BackupAges(BackupAges),
    /// Answers [`Query::FindSnapshots`].
    FindSnapshots(Vec<FoundSnapshot>),
    /// Answers [`Query::Pools`].
    Pools(Vec<Pool>),
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// An order may or may not take effect later.
    #[error("no quorum: a majority of the monitors must be up, caught up and in touch")]
    NoQuorum,
    /// It names something that does not exist.
    #[error("no such {0}")]
    NotFound(String),
    /// It would make something whose name is taken.
    #[error("{0} already exists")]
    Exists(String),
    /// The request makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// The request makes sense, but not as the cluster stands.
    #[error("{0}")]
    Refused(String),
    /// The token does not admit this member.
    #[error("the token is unknown, used up or expired")]
    BadToken,
}

impl Error {
    /// The refusal for a volume that has this [`VolumeDetail::import_remedy`].
    pub fn unfinished_import(volume: &str, remedy: &str) -> Self {
        Self::Refused(format!(
            "an import into {volume} is running, or was cut short. Wait for it, or else give it up \
             with `{remedy}`"
        ))
    }
}
