//! What a gateway is given when it opens a volume, and why it may be refused.

use std::sync::Arc;
use std::time::Duration;

use ballast_map::{Epoch, VolumeId};
use serde::{Deserialize, Serialize};

use crate::client::Pass;
use crate::doors::Door;
use crate::layers::View;
use crate::origin::Origins;
use crate::share::Weight;

/// Lets one gateway incarnation use one volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// The number by which nodes know the volume.
    pub volume: VolumeId,
    /// Rises with each change. An older grant is ignored.
    pub revision: u64,
    /// Its size in bytes.
    pub size: u64,
    /// What a guest sees as its disk's serial number.
    pub serial: crate::Serial,
    /// Goes with each request to a node. With a view it opens nothing, and each level has its own.
    pub pass: Pass,
    /// The gateway waits for this map before it acts on the grant.
    pub epoch: Epoch,
    /// No other gateway can write the volume, so reads under the lease need no confirming.
    pub exclusive: bool,
    /// The names by which the lane may serve it.
    pub doors: Vec<Door>,
    /// A migration's target stands, so the lane must say if it loses the source.
    #[serde(rename = "watches_reads")]
    pub watches_source: bool,
    /// When a gateway last ended with the volume attached, or zero. Its writes may yet land in any
    /// group whose interval is older, so such a group is fenced before its first read.
    pub fence: Epoch,
    /// For a volume of format 7, the revision at which another gateway last took it, or zero. A guest
    /// that release 0.2 began to serve before that has been replaced.
    pub taken_at: u64,
    /// What the gateway must hold the volume to.
    pub limits: Limits,
    /// The NVMe hosts that may use it.
    pub hosts: Vec<String>,
    /// Nothing for a volume that has only its bottom layer. The gateway heeds a new one only once
    /// it has the answer to all that it sent under the old.
    pub view: Option<Arc<View>>,
}

impl Grant {
    /// Whether each pool that it reads from has been founded. The default pool can have volumes before that.
    pub fn has_groups_in(&self, map: &ballast_map::Map) -> bool {
        let mut levels = self.view.iter().flat_map(|view| &view.levels);
        map.is_founded(self.pool()) && levels.all(|level| map.is_founded(level.volume.pool()))
    }

    /// The pool that holds the volume's own layers, or the snapshot's.
    pub fn pool(&self) -> ballast_map::PoolId {
        let own = self.view.as_ref().and_then(|view| view.levels.first());
        own.map_or(self.volume, |level| level.volume).pool()
    }
}

/// Zero means no limit.
// A new volume has no limits. Gain: a cap on one tenant, however idle the cluster is; what its
// neighbours gain was not measured. No reason for the default is recorded, but the scheduler shares
// a busy disk without any (journal/scheduler.md). Set them with `volume limit` where a tenant must
// get no more than a fixed rate. No journal entry covers the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// The most reads and writes that the volume may make in a second.
    pub operations_per_second: u64,
    /// The most bytes that it may read and write in a second.
    pub bytes_per_second: u64,
    /// How much unused allowance a volume may save up.
    pub burst: Duration,
    /// Its share of a disk that it contends for.
    #[serde(default)]
    pub weight: Weight,
}

/// Why a gateway cannot have a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AttachError {
    /// No volume or snapshot has that name.
    #[error("no such volume")]
    Unknown,
    /// The gateway with this name has it.
    #[error("the volume is open on {0}, and is not shared")]
    InUse(String),
    /// An operator has granted it only to others.
    #[error("the volume is not granted to this gateway")]
    Forbidden,
    /// The gateway has lost these clients of the name, and cannot tell a new one from them.
    #[error(
        "a client that this gateway has lost may still be running, and the volume has changed \
         since; end that client, and then run `ballast volume forget-guests`"
    )]
    Barred(Origins),
    /// The volume does not name the NVMe host on whose behalf the gateway asked.
    #[error("the volume does not allow this host")]
    HostNotAllowed,
    /// A guest has come through a reload, but its [`Tenure`] has not.
    #[error("the volume was taken from this gateway while it reloaded")]
    Lapsed,
    /// The gateway with this name has not made way for a newcomer to a shared volume.
    #[error("{0} has writes to the volume that do not finish; see `ballast status`")]
    Undrained(String),
    /// The monitors could not be reached in time.
    #[error("no monitor with a quorum answered")]
    NoQuorum,
    /// It may be half written.
    #[error("an import is writing to it, or was cut short; `ballast volume info` says what to do")]
    Importing,
    /// The name has a token, and the volume has another or none.
    #[error("this import has been given up, or the gateway is not this cluster's")]
    NotImporting,
    /// The name has the token of no attachment that stands. That is so for ever.
    #[error("this attachment has ended")]
    Ended,
    /// A restore of the monitors cannot tell whether the attachment has ended.
    #[error(
        "the monitors have been restored, and this attachment waits for `ballast volume confirm`"
    )]
    Suspended,
    /// The attachment was first used through the gateway with this name.
    #[error("this attachment is served only by {0}; detach it and attach it again to move it")]
    BoundTo(String),
    /// This holder has an attachment.
    #[error("the volume is attached to {0}")]
    Attached(String),
    /// A saved domain's memory no longer fits its volume.
    #[error(
        "the volume has been used or changed since this domain was saved; boot it afresh, or if \
         the volume is again just as it was then, run `ballast volume confirm`"
    )]
    Changed,
    /// A migration's target may not write.
    #[error("the source of this migration was still running when its target first wrote")]
    SourceRuns,
    /// A domain's UUID is empty, too long or not printable.
    #[error("no attachment can have such a holder")]
    BadHolder,
    /// Nothing shows that the image is of its domain's last save.
    #[error(
        "the volume may have changed since this domain was saved to this image. Its file's time does \
         not rule out that it is older than the domain's last save, or another VM's; restore the latest \
         image from its own file, or if this is it, run `ballast volume confirm`"
    )]
    OldImage,
    /// Both sides of a migration can write a shared volume, so nothing else would stop a copy.
    #[error(
        "the migration could copy this shared volume onto itself; put <shareable/> in its <disk>, \
         which libvirt then leaves alone"
    )]
    CopiesShared,
}

/// The name under which an attachment or an import opens its volume.
pub fn with_token(volume: &str, token: impl std::fmt::Display) -> String {
    format!("{volume}~{token}")
}

/// The reverse of [`with_token`].
pub fn split_token(name: &str) -> (&str, Option<&str>) {
    name.split_once('~').map_or((name, None), |(volume, token)| (volume, Some(token)))
}
