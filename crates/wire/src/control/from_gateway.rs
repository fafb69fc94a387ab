//! What gateways tell the leading monitor.

use ballast_map::{Epoch, Incarnation, Version, VolumeId};
use serde::{Deserialize, Serialize};

use super::{Arrival, Complaint, FlattenProgress, Tenure, Wait};
use crate::Delay;
use crate::doors::DoorRequest;
use crate::old_disks::Deposit;
use crate::origin::{ClientReport, Origins};

/// What a gateway's lane tells the leading monitor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromGateway {
    /// Repeated until welcomed. Ends the lane's previous incarnation.
    Boot {
        /// Drawn at each start. A repeated boot gets the same incarnation.
        nonce: u64,
        /// The gateway's name, by which volumes are granted to it.
        name: String,
        /// Echoes the last [`ToGateway::Occupied`], so that a dead process's stray boot ends nobody.
        replaces: Option<Incarnation>,
        /// Of the gateway's program.
        version: Version,
        /// Names its machine's present boot, if it knows that.
        machine_boot: Option<u64>,
    },
    /// Renews every lease that the incarnation holds. `sent` is echoed, so that the gateway counts
    /// the lease from before the monitor did.
    Renew {
        /// The lane's life.
        incarnation: Incarnation,
        /// When it asked, by its own clock.
        sent: u64,
    },
    /// Repeated until answered. `token` rises with each attach and detach of the incarnation, so
    /// that a stray copy undoes nothing.
    Attach {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoed in [`ToGateway::Attached`].
        token: u64,
        /// The volume or snapshot to attach, [`with_token`] for an attachment or an import.
        name: String,
        /// Set for guests that have come through a reload. Refused if that tenure is over.
        resumes: Option<Tenure>,
    },
    /// A client has connected to a shared volume that is attached. Repeated until
    /// [`ToGateway::Attached`], which comes once every other holder has made way or been ended.
    Arrive {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoed in the answer.
        token: u64,
        /// The volume.
        volume: VolumeId,
    },
    /// Answers [`ToGateway::Arrived`]: no write can land any more whose client had gone by then.
    MadeWay {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoes the request's.
        arrival: Arrival,
    },
    /// Every write to the volume has been answered. Repeated until [`ToGateway::Done`].
    Detach {
        /// The lane's life.
        incarnation: Incarnation,
        /// Echoed in [`ToGateway::Done`].
        token: u64,
        /// The volume to detach.
        volume: VolumeId,
    },
    /// Who uses an attached volume's bare name. Repeated until [`ToGateway::Done`].
    Clients {
        /// The lane's life.
        incarnation: Incarnation,
        /// From the same sequence as an attach's.
        token: u64,
        /// The volume or snapshot.
        volume: VolumeId,
        /// Who has come, and who has been lost.
        report: ClientReport,
    },
    /// The gateway has proof that these lost clients have ended. Repeated until answered.
    ClientsEnded {
        /// Echoed in [`ToGateway::Described`].
        token: u64,
        /// The volume or snapshot that they had.
        name: String,
        /// From [`AttachError::Barred`].
        ended: Origins,
    },
    /// Answers [`ToGateway::AskDeserted`]: the volume has no clients, and is held only for their unfinished
    /// writes. It will get none until an [`FromGateway::Attach`] with a higher token has been granted.
    Deserted {
        /// The lane's life.
        incarnation: Incarnation,
        /// From the same sequence as an attach's.
        token: u64,
        /// The volume.
        volume: VolumeId,
    },
    /// The gateway acts on this revision of the volume, and so has given up any lease it withdrew.
    Heeded {
        /// The lane's life.
        incarnation: Incarnation,
        /// The volume that changed.
        volume: VolumeId,
        /// The [`Grant::revision`] that it acts on.
        revision: u64,
    },
    /// The volumes that this gateway may open, in name order, a page at a time.
    List {
        /// Echoed in [`ToGateway::Listed`].
        token: u64,
        /// The last name of the page before.
        after: Option<String>,
        /// Only those that name this NVMe host.
        host: Option<String>,
    },
    /// A volume's size, without attaching it.
    Describe {
        /// Echoed in [`ToGateway::Described`].
        token: u64,
        /// The volume or snapshot.
        name: String,
        /// Refused unless the volume names this NVMe host.
        host: Option<String>,
    },
    /// About the names by which it may serve a volume.
    Doors {
        /// The lane's life.
        incarnation: Incarnation,
        /// What it asks or answers.
        request: DoorRequest,
    },
    /// Where the snapshot `VOLUME@NAME` may differ from its sibling `old`, from byte `from` on.
    Diff {
        /// Echoed in [`ToGateway::Diffed`].
        token: u64,
        /// The later snapshot.
        name: String,
        /// The earlier snapshot.
        old: String,
        /// Where the last page ended, or zero.
        from: u64,
    },
    /// What its tenants saw in the last second.
    Traffic(crate::Traffic),
    /// Answers [`ToGateway::AskLatencies`].
    Latencies {
        /// Echoes the question's.
        token: u64,
        /// Oldest first. There are none if this gateway has not served the volume lately.
        samples: Vec<crate::delay::Sample>,
    },
    /// These nodes have kept it waiting, even for the answer to a ping.
    Delays(Vec<Delay>),
    /// Answers each [`ToGateway::Flatten`], and is sent unasked at the end.
    Flattening(FlattenProgress),
    /// It cannot get answers from these nodes.
    Complaints(Vec<Complaint>),
    /// One for each group in which a request has waited for seconds, the longest first. Repeated
    /// while that lasts, and sent empty at the end.
    Waits(Vec<Wait>),
    /// To be passed on. Answered with [`Message::Carried`](crate::Message::Carried).
    Relay(crate::relay::Relay),
    /// Answers [`ToGateway::AskDeposit`], and is sent unasked while only other monitors answer.
    Deposit(Deposit),
    /// Its path to this peer silently drops long packets. It is only shown to operators.
    NarrowPath(ballast_map::Peer),
    /// A member of each group has seen its proof. Repeated while the map has the lane among the
    /// [unheard](ballast_map::Cautions::unheard).
    ProofsShown {
        /// Echoes the map's.
        doubted_in: Epoch,
        /// How many lanes its process has. It has taken over the proofs of any further ones.
        lanes: u8,
    },
    /// Asks when a volume last had a newcomer for which its holders made way.
    AskLastArrival {
        /// Echoed in [`ToGateway::LastArrival`].
        token: u64,
        /// The volume.
        volume: VolumeId,
    },
    /// As [`FromGateway::Clients`], with those that a restore may have forgotten.
    ClientsAndEarlier {
        /// The life that holds the volume.
        incarnation: Incarnation,
        /// Echoed in the answer.
        token: u64,
        /// The volume.
        volume: VolumeId,
        /// Its present clients.
        report: ClientReport,
        /// The earlier ones of its name.
        earlier: Vec<crate::origin::Registered>,
    },
    /// Repeated while it accepts no client for want of descriptors.
    LacksDescriptors,
    /// Gives a volume, to which every write has been answered, to another lane of the same gateway.
    /// Repeated until [`ToGateway::Transferred`]. It is sent from format 10 on.
    Transfer {
        /// The life that holds the volume.
        incarnation: Incarnation,
        /// From the same sequence as an attach's.
        token: u64,
        /// The volume.
        volume: VolumeId,
        /// The lane that expects it.
        to: Landing,
    },
    /// Its path to this peer has a fault other than a narrow one. It is only shown to operators, from format 10 on.
    BadPath(ballast_map::Peer, crate::PathFault),
    /// The last word of an idle lane, so that restarted nodes do not wait for it. If that is lost, its
    /// silence does the same later. It is sent from format 10 on.
    Ending {
        /// The life that ends.
        incarnation: Incarnation,
    },
}

/// Where a [`FromGateway::Transfer`] leads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Landing {
    /// The life of the lane that is to hold the volume.
    pub incarnation: Incarnation,
    /// From that lane's sequence, as if it had attached the volume.
    pub token: u64,
}

impl FromGateway {
    /// Whether a monitor that does not lead passes it on. Open volumes depend on nothing else.
    pub fn is_relayed(&self) -> bool {
        matches!(self, Self::Complaints(_) | Self::Waits(_) | Self::Relay(_) | Self::Deposit(_))
    }
}
