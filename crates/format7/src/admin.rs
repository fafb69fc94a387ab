//! Operators' orders, and what the monitors kept of them.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::map::{FailureDomain, Format, MonitorId};
use crate::wire::Limits;

/// Drawn at random by the client, which may put a date in the upper half. An order that is retried
/// under the same key takes effect once, whichever monitor it reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub u128);

impl Key {
    pub(crate) fn unix_ms(self) -> Option<u64> {
        u64::try_from(self.0 >> 64).ok().filter(|date| *date > 0)
    }
}

/// The reverse of `with_number`.
pub(crate) fn split_number(name: &str) -> (&str, Option<u64>) {
    let parts = name.split_once('#').and_then(|(name, id)| Some((name, id.parse().ok()?)));
    parts.map_or((name, None), |(name, id)| (name, Some(id)))
}

/// What the monitors say to a `Request`.
pub type Answer = Result<Reply, Error>;

/// Answered by `Reply::Done`, unless it says otherwise.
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
    /// Answered by `Reply::ScrubRound`. `Status::scrub` follows it.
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
    /// Numbers a member and notes its certificate. Answered by `Reply::Enrolled`.
    Enrol(Enrolment),
    /// Notes a person's certificate, so that it can be revoked by name.
    Certify(Certificate),
    /// Adds a certificate's serial number to those that every daemon refuses.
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
    /// Notes a certificate that a member has asked for by itself. Answered by `Reply::Done`.
    Renew(Renewal),
    /// A daemon has shown that it uses a certificate. Refused if that is on record already.
    NoteUse {
        /// The certificate's serial number.
        serial: u64,
        /// See `Certificate::used_with`.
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
}

/// From its first step until its last, an import's volume opens only as `VOLUME~TOKEN`. Nobody else can
/// resize it or take a snapshot of it. A rollback or a deletion ends the import.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
}

/// What to do with all the nodes of some hosts or racks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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

/// The name in the admin credential that a cluster is made with.
pub(crate) const FIRST_ADMIN: &str = "admin";

/// The serial number of a certificate that is signed before there is a monitor to tell. It follows
/// from the name, so the monitors can revoke it without ever having seen it.
pub(crate) fn first_serial(name: &str) -> u64 {
    let hash: [u8; 32] = Sha256::digest(name).into();
    // 53 bits survive a trip through JSON in any language.
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer than a number")) >> 11
}

/// A volume that is to be made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewVolume {
    /// A name that no other volume has.
    pub name: String,
    /// Its size in bytes.
    pub size: u64,
    /// Whether several gateways may have it open at once.
    pub shared: bool,
}

/// What an operator can do to a volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VolumeOrder {
    /// Deletes its snapshots too, and is refused while it or one of them is open.
    Delete,
    /// Only upward.
    Resize(u64),
    /// Sharing ends only once at most one gateway has the volume open.
    Share(bool),
    /// Sets its limits and its weight.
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
    /// Says that no guest which had it or a snapshot of it open when its gateway went away will reconnect.
    /// Until then it is not renamed or rolled back, nor is its name reused. It may have been deleted.
    ForgetGuests,
}

/// What to do with one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SnapshotOrder {
    /// It holds every write that was acknowledged before the order, and none sent after its answer.
    Create,
    /// Refused while the snapshot is open. Its clones read as before.
    Delete,
    /// The volume reads as the snapshot again, and has its size. Refused while the volume is open.
    Rollback,
    /// Makes thin, writable copies with these names: all of them, or none.
    Clone(Vec<String>),
}

/// What an operator can do to a node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    /// How long a node may be away before its copies are rebuilt elsewhere.
    RebuildAfter(Duration),
    /// Whether slow nodes are taken out of their acting sets.
    Isolation(bool),
    /// What no two copies of a group may share.
    FailureDomain(FailureDomain),
    /// Whether members that cannot prove their disks current go on without one that is down.
    TrustDisks(bool),
    /// Whether tenants are kept from the room that groups would need if two nodes died.
    KeepRoom(bool),
}

/// The kinds of daemon that a cluster has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::Node => "node",
            Self::Gateway => "gateway",
        }
    }
}

/// How a monitor is known to the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonitorInfo {
    /// Its name.
    pub name: String,
    /// Where it listens for other daemons.
    pub address: SocketAddr,
}

/// What a request that succeeded returns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Status(Never),
    Volumes(Never),
    Volume(Never),
    Snapshots(Never),
    Diff(Never),
    Usage(Never),
    Locate(Never),
    OkToStop(Never),
    Explain(Never),
    Settings(Never),
    Events(Never),
    Activity(Never),
    Certificates(Never),
    Tokens(Never),
    LastRestore(Never),
    IsRevoked(Never),
    IsRemoved(Never),
    Backup(Never),
    BackupDue(Never),
    ScrubRound(u64),
    Enrolled(Enrolled),
}

/// Only queries had this answer, and those were never stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Never {}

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
    /// The refusal for a volume that has this `VolumeDetail::import_remedy`.
    pub(crate) fn unfinished_import(volume: &str, remedy: &str) -> Self {
        Self::Refused(format!(
            "an import into {volume} is running, or was cut short. Wait for it, or else give it up \
             with `{remedy}`"
        ))
    }
}

/// Something that happened to the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Rises by one with each event. Only the latest few thousand are kept.
    pub number: u64,
    /// Milliseconds since 1970, by the leading monitor's clock.
    pub unix_ms: u64,
    /// What sort of thing happened.
    pub kind: EventKind,
    /// The name of the node, gateway or monitor that it is about, if any.
    pub subject: String,
    /// What happened and why, in plain words.
    pub detail: String,
}

/// The sorts of event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The cluster's first groups were made.
    Founded,
    /// Every group became two.
    Split,
    /// A node started, and was given an incarnation.
    Booted,
    /// A node was found dead, or its disk has failed.
    Down,
    /// A node that was down has been heard from again.
    Up,
    /// A node is stopping in good order.
    Leaving,
    /// A node was taken out of its acting sets as slow or faulty.
    Sidelined,
    /// A sidelined node may act again.
    Readmitted,
    /// Two daemons cannot reach each other, though both reach the monitors.
    Cut,
    /// Primaries have moved, to avoid a path that is slow.
    Detour,
    /// A cut or a detour has ended.
    Healed,
    /// A node has been away for so long that its copies are being rebuilt elsewhere.
    Rebuilding,
    /// A gateway stopped answering, and its volumes were taken from it.
    Takeover,
    /// An operator's order.
    Ordered,
}

/// A certificate that the cluster has signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

/// In bytes, for a volume, a member or a person.
pub(crate) const MAX_NAME: usize = 128;

/// In bytes, for the name of a host or a rack. No DNS name is longer.
pub(crate) const MAX_LOCATION: usize = 253;

const MAX_ERROR: usize = 800;

/// The beginning of `text`, if it has more than `max` bytes.
pub(crate) fn abridge(text: &str, max: usize) -> String {
    if text.len() <= max {
        return text.to_owned();
    }
    format!("{}...", &text[..text.floor_char_boundary(max)])
}

/// Names end up in URLs, file names and metrics.
pub(crate) fn check_name(name: &str) -> Result<(), Error> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let fits = (1..=MAX_NAME).contains(&name.len());
    if fits && name.bytes().all(is_plain) && !name.starts_with(['.', '-']) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{:?} is not a valid name: use up to {MAX_NAME} letters, digits, '_', '.' and '-', and do \
         not begin with '.' or '-'",
        abridge(name, MAX_NAME)
    )))
}

impl Error {
    pub(crate) fn key_reused() -> Self {
        Self::Invalid("this idempotency key has been used for another order; draw a new one".into())
    }

    /// The same error, short enough to keep in the state.
    pub(crate) fn abridged(mut self) -> Self {
        if let Self::NotFound(text)
        | Self::Exists(text)
        | Self::Invalid(text)
        | Self::Refused(text) = &mut self
        {
            *text = abridge(text, MAX_ERROR);
        }
        self
    }
}
