//! What a node is told at its start.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ballast_map::MonitorId;
use ballast_wire::Marker;
use ballast_wire::old_disks::Reach;

/// What a node needs to know at its start.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its name, as operators see it.
    pub name: String,
    /// The machine that its disk is in.
    pub host: String,
    /// The rack that the machine is in.
    pub rack: String,
    /// The pool that it is to be in. With none, a new node joins the default.
    pub pool: Option<String>,
    /// It is only shown to operators.
    pub drive: ballast_wire::control::Drive,
    /// Where it listens.
    pub address: SocketAddr,
    /// See [`Boot::machine_addresses`](ballast_wire::control::Boot::machine_addresses).
    pub machine_addresses: Vec<IpAddr>,
    /// The monitors to ask until it has a map.
    pub monitors: BTreeMap<MonitorId, SocketAddr>,
    /// How long after 1970 its clock showed zero. This only says when each copy is scrubbed.
    pub clock_began: Duration,
    /// Drawn at random at each start.
    pub nonce: u64,
    /// The last that [`Node::marker`](crate::Node::marker) gave for this disk, if the host still has it.
    pub marker: Option<Marker>,
    /// What the host has kept with it of [`Node::poll_reach`](crate::Node::poll_reach).
    pub reaches: Vec<Reach>,
    /// The most memory that applied entries may take, while they are kept for absent copies. Notes
    /// of which blocks those copies have missed may take as much again.
    pub max_retained_bytes: usize,
    /// Whether it names stragglers in a fleet of under 256 nodes too, which gets a stopped host its leave when probes
    /// cannot. It is off: there probes are mostly quicker, and under load these leaves cost more than they save.
    /// Turn it on to test the large fleet's detector in a small one. See journal/stops.md.
    pub always_names_stragglers: bool,
}

/// Enough for seconds of small writes. None of it is used while every group is whole.
pub const MAX_RETAINED_BYTES: usize = 64 << 20;
