//! The names by which a lane may serve a volume, and how it asks to write through them.

use serde::{Deserialize, Serialize};

use crate::wire::origin::Origin;

/// The upper half of the number of each [`Door::of_client`].
const OF_CLIENT: u64 = 1 << 62;

/// One name by which a lane may serve a volume. Each client comes in by one door, and is cut off
/// when that leaves the [`Grant`](crate::wire::control::Grant).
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
    /// has it only while it is shut. If two clients' numbers collide, both wait. Format 9 only.
    pub fn of_client(client: Origin) -> Self {
        let id = OF_CLIENT | u64::from(crate::wire::holders::hash_of(&client));
        Self { id, is_bare: false, may_write: false, ..Self::plain() }
    }

    /// Whether this is the number of such a door.
    pub fn is_of_client(id: u64) -> bool {
        id >> 32 == OF_CLIENT >> 32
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
    /// As [`DomainStep::Arrive`], for a disk that it only reads. Format 9 only.
    ArriveToRead,
    /// Takes the place of [`DomainStep::Save`] in format 9.
    SaveImage(Save),
    /// Its restore has failed before its guest ran, and may be tried again. Format 9 only.
    FailRestore {
        /// As in its [`DomainStep::Restore`].
        written_ms: u64,
    },
    /// As [`DomainStep::Restore`], for a disk that it only reads. Format 9 only.
    RestoreToRead {
        /// The same.
        written_ms: u64,
    },
    /// As [`DomainStep::Restore`], for a disk that its guest expects others to write. Format 9 only.
    RestoreToShare {
        /// The same.
        written_ms: u64,
    },
    /// As [`DomainStep::Start`], for a disk that it only reads. Format 9 only.
    StartToRead,
    /// As [`DomainStep::Depart`], for a disk that it only reads. Format 9 only.
    DepartAsReader,
    /// This client of a shared volume may be its QEMU. The gateway says so itself. Format 9 only.
    Connect(Origin),
    /// It is about to boot or be restored, with a disk that an operator has attached. Format 9 only.
    BeginOnToken {
        /// The one in the disk's name.
        token: Token,
        /// As in [`DomainStep::Restore`], if it is restored.
        written_ms: Option<u64>,
        /// Its guest expects others to write the volume.
        is_shareable: bool,
    },
    /// As [`DomainStep::FailRestore`], for such a disk. Format 9 only.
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
    /// Whether the domain begins with no right of its own to write, which concerns only saved images.
    pub fn begins_to_read(self) -> bool {
        matches!(self, Self::RestoreToRead { .. } | Self::StartToRead | Self::BeginOnToken { .. })
    }

    /// Whether the domain boots or is restored, and means to write the volume.
    pub fn begins_to_write(self) -> bool {
        matches!(self, Self::Start | Self::Restore { .. } | Self::RestoreToShare { .. })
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
