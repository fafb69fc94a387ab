//! The evidence from which the monitor judges who is slow. Nodes measure; they do not judge.
//!
//! Latency is measured in *waits*. A wait starts with an operation, and ends when that and all
//! before it are done; the next starts only then. So waits never overlap, one stall is one sample
//! however many requests were caught in it, and their sum is time that tenants really lost. Time
//! during which the measuring process was not running is left out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Incarnation, NodeId, mix};
use serde::{Deserialize, Serialize};

use crate::Histogram;

/// Nobody is slow who is within this of the others, however fast they are.
const FLOOR: Duration = Duration::from_micros(400);
const GRAVE: Duration = Duration::from_millis(20);
/// No one wait counts for more, so that one hiccup convicts nobody.
pub const MOST_HARM: Duration = Duration::from_millis(60);

/// What a node has seen since its last report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    pub incarnation: Incarnation,
    pub window: Duration,
    pub reads: Timing,
    /// Journal appends, which are all that a write waits for.
    pub writes: Timing,
    pub read_errors: u32,
    pub effort: Effort,
    /// The backups that were late to acknowledge, with the [`harm`] done.
    pub late: Vec<(NodeId, Duration)>,
    /// An [`AckSample`].
    pub acks: Vec<(NodeId, Duration)>,
    /// As [`Watch`] asked.
    pub links: Vec<(NodeId, Pings)>,
}

/// The waits for one node's answers to pings.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pings {
    pub waits: Histogram,
    /// Those of them during which the link lost a packet.
    pub lossy: Histogram,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub waits: Histogram,
    /// How long the present wait has lasted.
    pub pending: Duration,
    /// All that the disk had in hand when the longest of these waits began.
    pub ahead: Work,
}

/// What tells a node that is merely busy from one that is sick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    /// How long the disk had anything to do, and what it got done.
    pub busy: Duration,
    pub done: Work,
    /// The most that it did in a second's worth of any few busy milliseconds.
    pub peak: Work,
    /// The part of `done` that others asked for, as against probes and housekeeping.
    pub demand: Work,
    /// The processor time that the node's thread used.
    pub cpu: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    pub operations: u64,
    pub bytes: u64,
}

/// Asks a node to measure closely, and report often, for the next [`Watch::LASTS`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// Whether to probe its disk whenever that is idle.
    pub disk: bool,
    /// The nodes to ping.
    pub links: Vec<NodeId>,
}

impl Watch {
    pub const LASTS: Duration = Duration::from_millis(500);
    pub const REPORT_EVERY: Duration = Duration::from_millis(20);
}

/// A wait is late if it is longer than this, where the `usual` one takes so long.
pub fn bar(usual: Duration) -> Duration {
    usual.saturating_mul(2).saturating_add(FLOOR)
}

/// How much of a wait counts against a node: none at the bar, and all of it once it is eight times
/// that, or [`GRAVE`] beyond it.
pub fn harm(wait: Duration, bar: Duration) -> Duration {
    if wait <= bar {
        return Duration::ZERO;
    }
    let severity = (wait - bar).div_duration_f64(bar.saturating_mul(7).min(GRAVE));
    wait.min(MOST_HARM).mul_f64(severity.min(1.0))
}

/// A few of a primary's waits for acknowledgements, each as likely to be kept as any other.
#[derive(Debug, Default)]
pub struct AckSample {
    kept: Vec<(NodeId, Duration)>,
    seen: u64,
}

impl AckSample {
    pub const SIZE: usize = 8;

    pub fn add(&mut self, node: NodeId, wait: Duration) {
        self.seen += 1;
        if self.kept.len() < Self::SIZE {
            self.kept.push((node, wait));
        } else if let Some(place) = self.kept.get_mut((mix(self.seen) % self.seen) as usize) {
            *place = (node, wait);
        }
    }

    pub fn take(&mut self) -> Vec<(NodeId, Duration)> {
        std::mem::take(self).kept
    }
}

/// Adds up the harm that each node does by answering late, to name the worst few.
#[derive(Debug, Default)]
pub struct Lateness {
    by_node: BTreeMap<NodeId, Duration>,
    worst: Duration,
}

impl Lateness {
    pub const MOST_NAMED: usize = 4;

    pub fn add(&mut self, node: NodeId, harm: Duration) {
        if !harm.is_zero() {
            let total = self.by_node.entry(node).or_default();
            *total += harm;
            self.worst = self.worst.max(*total);
        }
    }

    /// The most that any one node has done.
    pub fn worst(&self) -> Duration {
        self.worst
    }

    pub fn take(&mut self) -> Vec<(NodeId, Duration)> {
        let mut late: Vec<_> = std::mem::take(self).by_node.into_iter().collect();
        late.sort_by_key(|(_, harm)| Reverse(*harm));
        late.truncate(Self::MOST_NAMED);
        late
    }
}
