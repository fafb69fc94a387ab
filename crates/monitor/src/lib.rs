//! A monitor, as a state machine.
//!
//! Three layers, from the bottom: `consensus` keeps a log that the monitors agree on; `state` is
//! what that log adds up to, the map among it; and `leader`, on one monitor at a time, listens to
//! nodes and gateways, proposes what goes in the log, and publishes the map. `monitor` joins them,
//! as the [`Sequencer`]. Other threads have the links to nodes and gateways, each as a [`Front`].

#![deny(clippy::disallowed_methods)]

pub mod admin;
mod announcement;
mod applier;
mod backup;
mod consensus;
mod durable;
#[cfg(test)]
mod format9_logs;
mod forward;
mod front;
mod fronts;
mod health;
mod leader;
mod long_entry;
mod monitor;
mod outflow;
mod packer;
#[cfg(test)]
mod pinned;
mod planner;
mod referred;
mod reports;
mod seekers;
mod shadow;
mod share;
mod state;
mod whole;

use std::collections::BTreeMap;

use ballast_map::{FailureDomain, Format, MonitorId};
use ballast_wire::Marker;

pub use backup::{BetterBackup, check_replacement};
pub use durable::{Save, Stored, StoredError};
pub use front::{Dispatch, Front, Intake};
pub use monitor::{Restored, Sequencer};
pub use shadow::{Finished, Job};
pub use state::{Inventory, RestoreError, RestoreOptions, TopLayers};
pub use whole::Monitor;

/// What a monitor needs to know at its start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The number in its certificate.
    pub id: MonitorId,
    /// The monitors to ask at start, this one included. Once it has a map, that names them.
    /// Only monitors that are numbered from one, without a gap, found a cluster.
    pub monitors: BTreeMap<MonitorId, admin::MonitorInfo>,
    /// Drawn afresh at each start. A new cluster's secret comes from it.
    pub seed: [u8; 32],
    /// The last that [`Monitor::marker`] gave for this disk, if the host still has it.
    pub marker: Option<Marker>,
    /// Milliseconds since 1970 at `Time(0)`. Only events and join tokens use it.
    pub unix_ms_at_zero: u64,
    /// Used only to make a new cluster.
    pub founding: Founding,
}

/// How a new cluster is to be made.
#[derive(Clone, Copy, Debug)]
pub struct Founding {
    /// Empty monitors wait for [`admin::Request::Found`], as they cannot tell whether they are new
    /// or have all lost their state. For the same reason, they then speak of no volume until a node
    /// has joined.
    // Off in `Default`, which tests and the simulator use so that their clusters found themselves.
    // The daemon always turns it on, as must anything that holds real data. Gain: monitors that
    // have all lost their state found no second cluster; there is nothing to measure. See
    // journal/bugs/operator-3-empty-monitors-and-backups.md.
    pub awaits_order: bool,
    /// The groups are made once this many nodes have joined, or if zero, once nodes stop joining.
    pub expected_nodes: u32,
    /// What no two copies of a group may share.
    pub failure_domain: FailureDomain,
    /// Groups split whenever that leaves the average node with no more copies than this.
    pub max_copies_per_node: u32,
    /// The format in which it begins. Only tests of an upgrade choose an older one than the newest.
    pub format: Format,
}

impl Default for Founding {
    fn default() -> Self {
        Self {
            awaits_order: false,
            expected_nodes: 0,
            failure_domain: FailureDomain::Host,
            max_copies_per_node: 180,
            format: Format::NEWEST,
        }
    }
}
