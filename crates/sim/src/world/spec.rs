//! What a simulated cluster is made of, and how its processes are configured.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{FailureDomain, GatewayId, MonitorId, NodeId, Peer};
use ballast_monitor::Founding;
use ballast_monitor::admin::MonitorInfo;

use super::dice::{Dice, Latency, micros};
use super::disk::DiskModel;

/// What a simulated cluster is made of.
#[derive(Clone, Debug)]
pub struct Spec {
    /// Decides every chance in the run.
    pub seed: u64,
    /// How many monitors it starts with.
    pub monitors: u32,
    /// How many nodes.
    pub nodes: u32,
    /// How many gateways, each of one lane.
    pub gateways: u32,
    /// Nodes are dealt round this many racks. With none, each is its own failure domain.
    pub racks: u32,
    /// And round this many hosts, which must be a multiple of that. With none, each has its own.
    pub hosts: u32,
    /// The nodes of `pool-0`, `pool-1` and so on. The rest are in the default pool.
    pub pools: Vec<std::ops::Range<u32>>,
    /// Each new volume or clone goes to some pool, with no word of that from whoever makes it.
    pub scatters_volumes: bool,
    /// Or else each goes to this one.
    pub usual_pool: Option<&'static str>,
    /// This sets the number of groups.
    pub max_copies_per_node: u32,
    /// The size of each node's disk.
    pub disk_bytes: u64,
    /// The size of its sectors.
    pub sector_size: usize,
    /// The sizes of each store's journal and caches.
    pub store: ballast_store::Config,
    /// How much each node keeps for copies that are absent.
    pub max_retained_bytes: usize,
    /// See [`ballast_node::Config::always_names_stragglers`].
    pub always_names_stragglers: bool,
    /// How long after 1970 the run begins.
    pub date: Duration,
    /// How long each disk takes.
    pub disk: DiskModel,
    /// How long a monitor's disk takes to save.
    pub save: Latency,
    /// One way.
    pub link: Latency,
    /// How long each process takes over its inputs.
    pub cpu: Cpu,
    /// Gateways and nodes run the real transport, with datagrams up to this long. Without it the
    /// network carries whole messages, and can mistreat them in ways that the transport would hide.
    pub datagrams: Option<usize>,
    /// The node on whose machine the first gateway runs.
    pub first_gateway_on: Option<NodeId>,
}

/// How a process is scheduled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cpu {
    /// From an input until the process runs. Whatever arrives meanwhile joins the batch.
    pub wake: Latency,
    /// How long each input keeps it from the next batch.
    pub each_input: Duration,
}

impl Default for Spec {
    fn default() -> Self {
        let disk_bytes = 1 << 30;
        Self {
            seed: 0,
            monitors: 3,
            nodes: 6,
            gateways: 1,
            racks: 0,
            hosts: 0,
            pools: Vec::new(),
            scatters_volumes: false,
            usual_pool: None,
            max_copies_per_node: 32,
            disk_bytes,
            sector_size: 4096,
            store: ballast_store::Config::for_disk(disk_bytes),
            max_retained_bytes: ballast_node::MAX_RETAINED_BYTES,
            always_names_stragglers: false,
            date: Duration::from_hours(7 * 24),
            disk: DiskModel::default(),
            save: Latency::around(micros(500)),
            link: Latency::around(micros(50)),
            cpu: Cpu { wake: Latency::around(micros(20)), each_input: micros(2) },
            datagrams: None,
            first_gateway_on: None,
        }
    }
}

impl Spec {
    /// With the sizes and the number of groups that a real cluster of such disks has.
    pub fn as_shipped(nodes: u32, disk_bytes: u64) -> Self {
        Self {
            nodes,
            disk_bytes,
            store: ballast_store::Config::for_disk(disk_bytes),
            max_retained_bytes: ballast_node::retained_bytes_for(disk_bytes),
            max_copies_per_node: Founding::default().max_copies_per_node,
            ..Self::default()
        }
    }

    /// A number for the node's failure domain.
    pub fn domain_of(&self, node: NodeId) -> u32 {
        node.0.checked_rem(self.racks).unwrap_or(node.0)
    }

    pub(super) fn node_config(
        &self,
        id: NodeId,
        monitors: u32,
        dice: &mut Dice,
    ) -> ballast_node::Config {
        ballast_node::Config {
            name: name_of(id),
            host: format!("host-{}", id.0.checked_rem(self.hosts).unwrap_or(id.0)),
            rack: format!("rack-{}", id.0.checked_rem(self.racks).unwrap_or(0)),
            pool: self.pool_of(id),
            drive: Default::default(),
            address: address_of(id.into()),
            machine_addresses: Vec::new(),
            monitors: monitor_addresses(monitors),
            clock_began: self.date,
            nonce: dice.any(),
            marker: None,
            reaches: Vec::new(),
            max_retained_bytes: self.max_retained_bytes,
            always_names_stragglers: self.always_names_stragglers,
        }
    }

    pub(super) fn gateway_config(
        &self,
        id: GatewayId,
        monitors: u32,
        dice: &mut Dice,
    ) -> ballast_gateway::Config {
        let monitors = monitor_addresses(monitors);
        ballast_gateway::Config {
            machine_boot: None,
            address: self
                .first_gateway_on
                .filter(|_| id.number == 0)
                .map(|it| address_of(it.into()).ip()),
            name: name_of(id),
            monitors,
            nonce: dice.any(),
            proofs: Default::default(),
            // Each lane is a process of its own here, and takes over the proofs of no other.
            lanes: u8::MAX,
        }
    }

    pub(super) fn monitor_config(
        &self,
        id: MonitorId,
        monitors: u32,
        dice: &mut Dice,
    ) -> ballast_monitor::Config {
        let failure_domain = if self.racks > 0 { FailureDomain::Rack } else { FailureDomain::Host };
        ballast_monitor::Config {
            id,
            monitors: monitor_addresses(monitors)
                .into_keys()
                .map(|id| (id, monitor_info(id)))
                .collect(),
            seed: std::array::from_fn(|_| dice.any().wrapped::<u8>()),
            marker: None,
            unix_ms_at_zero: 0,
            founding: Founding {
                awaits_order: false,
                expected_nodes: self.nodes,
                failure_domain,
                max_copies_per_node: self.max_copies_per_node,
                ..Founding::default()
            },
        }
    }
}

pub(super) fn monitor_info(id: MonitorId) -> MonitorInfo {
    MonitorInfo { name: name_of(id), address: address_of(id.into()) }
}

/// Every monitor that there has been so far.
pub(super) fn monitor_addresses(count: u32) -> BTreeMap<MonitorId, SocketAddr> {
    (1..=count.into()).map(MonitorId).map(|id| (id, address_of(id.into()))).collect()
}

/// The first lane of the gateway with this number.
pub const fn gateway(number: u32) -> GatewayId {
    GatewayId { number, lane: 0 }
}

/// The name by which the monitors and an operator know a process.
pub fn name_of(peer: impl Into<Peer>) -> String {
    match peer.into() {
        Peer::Monitor(id) => format!("monitor-{id}"),
        Peer::Node(id) => format!("node-{id}"),
        Peer::Gateway(id) => format!("gateway-{}", id.number),
    }
}

pub(super) fn peer_at(address: SocketAddr) -> Peer {
    let SocketAddr::V4(address) = address else { panic!("{address} is nobody's") };
    let [_, role, high, low] = address.ip().octets();
    let number = u16::from_be_bytes([high, low]).into();
    if role == 2 {
        NodeId(number).into()
    } else {
        GatewayId { number, lane: u8::from(role == 4) }.into()
    }
}

pub(super) fn address_of(peer: Peer) -> SocketAddr {
    let (role, number) = match peer {
        Peer::Monitor(id) => (1, id.0.exact::<u32>()),
        Peer::Node(id) => (2, id.0),
        Peer::Gateway(id) => (3 + u32::from(id.lane), id.number),
    };
    (Ipv4Addr::from(127 << 24 | role << 16 | number), 7000).into()
}
