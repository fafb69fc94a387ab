//! The names by which a lane may serve a volume, and how it asks to write through them.

use ballast_map::{Incarnation, VolumeId};
use serde::{Deserialize, Serialize};

use crate::control::{Arrival, Grant};
use crate::origin::Origin;

/// The upper half of the number of each [`Door::of_client`].
const OF_CLIENT: u64 = 1 << 62;

/// One name by which a lane may serve a volume. Each client comes in by one door, and is cut off
/// when that leaves the [`Grant`](crate::control::Grant).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Door {
    /// No other door of the volume ever has this number.
    pub id: u64,
    /// That of an attachment or an import. Without one, nothing is known of who the clients are.
    pub token: Option<String>,
    /// The only NVMe host that may come in. Without one, those that the volume names may.
    pub host: Option<String>,
    /// Whether the bare name leads here.
    pub is_bare: bool,
    /// If not, a write waits for the answer to [`DoorRequest::Write`].
    pub may_write: bool,
    /// It is for the target of a live migration, which has yet to write.
    pub is_target: bool,
}

impl Door {
    /// The bare name of a volume that has no attachment.
    pub fn plain() -> Self {
        Self { id: 0, token: None, host: None, is_bare: true, may_write: true, is_target: false }
    }

    /// One that no name leads to, and that a client of the bare name must pass as well as that name's. A grant
    /// has it only while it is shut. If two clients' numbers collide, both wait.
    pub fn of_client(client: Origin) -> Self {
        let id = OF_CLIENT | u64::from(crate::holders::hash_of(&client));
        Self { id, is_bare: false, may_write: false, ..Self::plain() }
    }

    /// Whether this is the number of such a door.
    pub fn is_of_client(id: u64) -> bool {
        id >> 32 == OF_CLIENT >> 32
    }

    /// Whether a name with this token, or with none, leads here.
    pub fn admits(&self, token: Option<&str>) -> bool {
        if token.is_some() { self.token.as_deref() == token } else { self.is_bare }
    }
}

impl Grant {
    /// Whether an NVMe host may use the name with this token, or with none.
    pub fn allows_host(&self, host: &str, token: Option<&str>) -> bool {
        let door = self.doors.iter().find(|door| door.admits(token));
        door.is_some_and(|door| {
            crate::holders::admits_host(door.host.as_deref(), &self.hosts, host)
        })
    }
}

/// What libvirt's hook says of a domain, for each of its volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DomainStep {
    /// It is about to boot on the gateway's machine.
    Start,
    /// It is about to come there by a live migration.
    Arrive,
    /// It is about to go on there from a saved image of its memory.
    Restore {
        /// When that file was last written, in milliseconds since 1970, if the hook has found it.
        written_ms: Option<u64>,
    },
    /// Its migration there has begun, and may copy this disk.
    Copy,
    /// It has ended there.
    Release,
    /// It has ended there, and its memory is in a file from which it may go on.
    Save {
        /// It had not if its disk was plugged in while it ran, or if it started with no hook.
        was_attached: bool,
        /// An image that was written before this time is of an earlier run.
        began_ms: u64,
    },
    /// It has ended there because its live migration has succeeded.
    Depart {
        /// As for [`DomainStep::Save`].
        was_attached: bool,
    },
    /// As [`DomainStep::Arrive`], for a disk that it only reads.
    ArriveToRead,
    /// Takes the place of [`DomainStep::Save`] in format 9.
    SaveImage(Save),
    /// Its restore has failed before its guest ran, and may be tried again.
    FailRestore {
        /// As in its [`DomainStep::Restore`].
        written_ms: u64,
    },
    /// As [`DomainStep::Restore`], for a disk that it only reads.
    RestoreToRead {
        /// The same.
        written_ms: u64,
    },
    /// As [`DomainStep::Restore`], for a disk that its guest expects others to write.
    RestoreToShare {
        /// The same.
        written_ms: u64,
    },
    /// As [`DomainStep::Start`], for a disk that it only reads.
    StartToRead,
    /// As [`DomainStep::Depart`], for a disk that it only reads.
    DepartAsReader,
    /// This client of a shared volume may be its QEMU. The gateway says so itself.
    Connect(Origin),
    /// It is about to boot or be restored, with a disk that an operator has attached.
    BeginOnToken {
        /// The one in the disk's name.
        token: Token,
        /// As in [`DomainStep::Restore`], if it is restored.
        written_ms: Option<u64>,
        /// Its guest expects others to write the volume.
        is_shareable: bool,
    },
    /// As [`DomainStep::FailRestore`], for such a disk.
    FailOnToken(Token),
}

/// An attachment's token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(u64);

impl Token {
    /// Nothing if the text is no attachment's token.
    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text.strip_prefix('a')?, 16).ok().map(Self)
    }
}

/// What the hook knows of a domain's save, and of one of its disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    /// When libvirt began it, in milliseconds since 1970.
    pub began_ms: u64,
    /// When the domain had stopped. The image was last written between the two.
    pub ended_ms: u64,
    /// As for [`DomainStep::Save`].
    pub was_attached: bool,
    /// The domain only reads the volume.
    pub is_read_only: bool,
    /// Its guest expects others to write the volume.
    pub is_shareable: bool,
    /// The gateway could not report it at once, so only an attachment can have kept other writers out.
    pub is_late: bool,
    /// The domain writes the volume through this attachment of an operator's.
    pub token: Option<Token>,
}

impl DomainStep {
    /// The nearest step that a hook's order or note can hold.
    #[must_use]
    pub fn abridged(self) -> Self {
        match self {
            Self::RestoreToRead { .. }
            | Self::StartToRead
            | Self::DepartAsReader
            | Self::BeginOnToken { .. }
            | Self::FailOnToken(_)
            | Self::SaveImage(Save { is_read_only: true, .. } | Save { token: Some(_), .. })
            | Self::SaveImage(Save { is_late: true, was_attached: false, .. })
            | Self::FailRestore { written_ms: 0 } => Self::Release,
            Self::SaveImage(Save { was_attached, began_ms, .. }) => {
                Self::Save { was_attached, began_ms }
            }
            Self::FailRestore { written_ms } => {
                Self::Save { was_attached: true, began_ms: written_ms }
            }
            Self::ArriveToRead => Self::Arrive,
            Self::RestoreToShare { written_ms } => Self::Restore { written_ms: Some(written_ms) },
            step => step,
        }
    }

    /// Whether the domain begins with no right of its own to write, which concerns only saved images.
    pub fn begins_to_read(self) -> bool {
        matches!(self, Self::RestoreToRead { .. } | Self::StartToRead | Self::BeginOnToken { .. })
    }

    /// Whether the domain boots or is restored, and means to write the volume.
    pub fn begins_to_write(self) -> bool {
        matches!(self, Self::Start | Self::Restore { .. } | Self::RestoreToShare { .. })
    }

    /// Whether it may make an image fit.
    pub fn leaves_image(self) -> bool {
        matches!(self, Self::SaveImage(_) | Self::FailRestore { .. } | Self::FailOnToken(_))
    }

    /// The operator's attachment through which the domain writes, if the step names one.
    pub fn token(self) -> Option<Token> {
        match self {
            Self::BeginOnToken { token, .. } | Self::FailOnToken(token) => Some(token),
            Self::SaveImage(save) => save.token,
            _ => None,
        }
    }

    /// Whether the domain has ended on the gateway's machine.
    pub fn is_end(self) -> bool {
        matches!(
            self,
            Self::Release
                | Self::Save { .. }
                | Self::Depart { .. }
                | Self::DepartAsReader
                | Self::SaveImage(_)
                | Self::FailRestore { .. }
                | Self::FailOnToken(_)
        )
    }
}

/// What the target's machine knows of a migration's first write. That can hold it back, and never lets it through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer {
    /// The guest has been handed over, and the write is its own.
    Guest,
    /// QEMU is copying the source's disk, whose guest still runs.
    Mirror,
    /// Only the source can tell.
    Unknown,
    /// The same, but it is as large as those with which a copy of the disk begins.
    Bulk,
    /// Its door may write, but it begins to zero a shared volume as a copy would.
    Wipe,
}

/// What a lane tells the leader about a volume's doors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DoorRequest {
    /// Repeated until [`ToGateway::Stepped`](crate::control::ToGateway::Stepped). A lane takes
    /// one step at a time, and the monitors take none after a later one.
    Domain {
        /// Rises with each step of the incarnation, and is echoed in the answer.
        token: u64,
        /// The volume or snapshot.
        name: String,
        /// The domain's UUID.
        holder: String,
        /// What is happening to it.
        step: DomainStep,
    },
    /// A write waits at this door. Repeated until
    /// [`ToGateway::Attached`](crate::control::ToGateway::Attached), which lets it through or refuses it.
    Write {
        /// Echoed in the answer.
        token: u64,
        /// The volume.
        volume: VolumeId,
        /// The door's number.
        door: u64,
        /// Whose it is, if the door is a target's.
        writer: Writer,
        /// All that waits there writes zeroes, as a mirror may before it has asked its source anything.
        only_zeroes: bool,
        /// Unused, and empty.
        marks: Vec<u64>,
    },
    /// A client that may be a migration's source has gone without leaving. Repeated until the lane
    /// need no longer [watch for that](Grant::watches_source).
    SourceLost(VolumeId),
    /// Answers a [`HandOver`].
    Source {
        /// Echoes the question's.
        target: Arrival,
        /// Whether a client has shown that its guest has not been handed over.
        still_runs: bool,
        /// Rises with each write that it is sent, and is zero if none has come since it was attached.
        last_write: u64,
        /// Whether the source has closed the volume itself, and has not written since the target was
        /// attached.
        #[serde(rename = "is_new_data")]
        has_closed: bool,
    },
    /// As [`DoorRequest::SourceLost`], for a source that has closed the volume itself, but has written
    /// since its target was attached.
    SourceWrote(VolumeId),
}

/// The target of a migration would write, so the source is asked whether its guest still runs.
/// Repeated until [`DoorRequest::Source`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HandOver {
    /// The life that is asked.
    pub incarnation: Incarnation,
    /// The volume.
    pub volume: VolumeId,
    /// Names the target's request.
    pub target: Arrival,
    /// The revision at which the target was attached.
    pub since: u64,
    /// Unused, and empty.
    pub marks: Vec<u64>,
}
