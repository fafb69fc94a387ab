//! What a node says of its own health, and of its peers'.

use std::time::Duration;

use ballast_map::NodeId;
use serde::{Deserialize, Serialize};

use crate::Histogram;

/// The disk's figures since the last report, about a second ago.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// The time that the report covers.
    pub window: Duration,
    /// Reads for tenants.
    pub reads: Timing,
    /// Journal appends, which are all that a write waits for.
    pub writes: Timing,
    /// How many operations of any kind the disk finished.
    pub operations: u64,
    /// How many blocks it moved for tenants and for repair.
    pub blocks: u64,
    /// What a small read or append now takes with nothing ahead of it.
    pub alone: Micros,
    /// The same, or what it used to take if that is less.
    pub at_best: Micros,
    /// The longer of [`Weather::hiccup`] and [`Weather::queueing`].
    pub hiccup: Micros,
    /// Tenants ask for more than the node can start at once.
    pub is_saturated: bool,
}

/// How long one kind of operation took.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// Those that have finished.
    pub waits: Histogram,
    /// The age of the oldest that has not.
    pub pending: Duration,
}

/// What has been amiss since the last heartbeat. Nothing else leads to sidelining.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Symptoms {
    /// For how long its disk was slow with nothing else to do.
    pub slow: Micros,
    /// For how long its pings to every peer were late. Load may have caused that.
    pub far: Micros,
    /// What its disk's stalls and failed reads count for. Load may have caused those.
    pub stalled: Micros,
    /// The copies that were behind another with the same write, though their disks were not.
    pub late: Vec<Late>,
}

/// A node's answers have been late on the way, by its link or its processor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Late {
    /// The node.
    pub node: NodeId,
    /// For how long in all. Waits that overlap count once.
    pub by: Micros,
    /// Bit `n` is set if a late answer came `n` [moments](Self::MOMENT) before this report. A pause
    /// ends at one moment for all who waited through it, and a bad link is late again and again.
    pub moments: u32,
}

impl Late {
    /// See [`Self::moments`].
    pub const MOMENT: Duration = Duration::from_millis(10);
    /// The leader reads no more of one report.
    pub const MAX_IN_REPORT: usize = 8;
}

/// A node has not answered a ping, though another has answered a later one. Repeated while that lasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Accusation {
    /// The node.
    pub node: NodeId,
    /// For how long nothing has come from it.
    pub silence: Micros,
    /// It is on leave, but the accuser has consented to its return and so waits for it.
    pub has_consented: bool,
}

impl Accusation {
    /// The leader reads no more of one message.
    pub const MAX_IN_REPORT: usize = 32;
}

/// How long things take at a node just now. Its pongs say so, so that no peer need guess.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weather {
    /// The longest wait for its processor, or brief wait for its disk, that keeps recurring.
    pub hiccup: Micros,
    /// What a small read, and a small append, take with nothing ahead of them.
    pub disk: [Micros; 2],
    /// How long the network's queues may hold an answer up.
    pub queueing: Micros,
    /// To the nearer of the two peers that answered it last.
    pub round_trip: Micros,
}

/// A time that a peer has measured. It is short on the wire, and no sum of them overflows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Micros(u32);

impl Micros {
    /// The time itself.
    pub fn get(self) -> Duration {
        Duration::from_micros(self.0.into())
    }
}

impl From<Duration> for Micros {
    fn from(time: Duration) -> Self {
        Self(time.as_micros().try_into().unwrap_or(u32::MAX))
    }
}
