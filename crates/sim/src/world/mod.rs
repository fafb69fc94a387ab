//! A whole cluster in one thread: the real state machines, with simulated disks, links and clocks.
//!
//! Time moves only from one due event to the next, and all chance comes from [`Spec::seed`], so a
//! run replays exactly. The [checkers](crate::check) watch every run, and panic on a violation.

mod admin;
mod agenda;
mod clock;
mod crews;
mod datagrams;
mod dice;
mod direct;
mod disk;
mod fabric;
mod faults;
mod guests;
mod kind;
mod lanes;
mod lost;
mod monitor;
mod network;
mod pipe;
mod pools;
mod previous;
mod process;
mod processes;
mod restore;
mod seats;
mod spec;
mod trace;
mod traffic;
mod transport;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_gateway::Gateway;
use ballast_map::{GatewayId, Map, MonitorId, NodeId, Peer, Time};
use ballast_monitor::admin::{Answer, Key, MonitorState, Order};
use ballast_node::Node;
use ballast_store::device::IoId;

pub(crate) use agenda::Agenda;
pub use dice::{Dice, Latency, micros, millis, seconds};
pub(crate) use direct::Call;
pub use disk::{Disk, DiskFault, DiskModel};
pub use fabric::{Fabric, Flaw, Harm};
pub use faults::Image;
pub use guests::{Connection, ConnectionState};
pub use kind::kind_of;
pub use lanes::LaneChange;
pub use network::{Conditions, Cut, Network, Port, Route};
pub(crate) use previous::PREVIOUS_FORMAT;
pub use seats::Seat;
pub use spec::{Cpu, Spec, gateway, name_of};
pub(crate) use trace::terse;
pub use trace::{Line, Trace};
pub use traffic::{Tally, Traffic};
pub use transport::Forger;

use crate::check::{History, Ledger, RequestNumber};
use guests::Guests;
use monitor::Monitor;
use process::{Process, Role};
use processes::Processes;
use transport::Parcel;

/// A simulated cluster, with its network, its guests and the checkers that watch it.
pub struct Cluster {
    /// What happens to messages.
    pub network: Network,
    /// Counts of the messages that have been sent.
    pub traffic: Traffic,
    /// Where the story of the run goes.
    pub trace: Trace,
    /// What the guests have asked and been told.
    pub history: History,
    /// Alters messages in flight, for fuzzing.
    pub forger: Option<Forger>,
    pub(crate) ledger: Ledger,
    pub(crate) spec: Spec,
    now: Time,
    dice: Dice,
    /// See [`Cluster::renumber_at_restarts`].
    renumbering: Option<Dice>,
    agenda: Agenda<Due>,
    processes: Processes,
    /// Those that have the previous release installed.
    on_previous: BTreeSet<Peer>,
    guests: Guests,
    direct: direct::Direct,
    /// Stopped by a cut that [holds](Cut::Holds).
    #[expect(clippy::vec_box, reason = "they come from the agenda, and go back to it")]
    held: Vec<Box<Parcel>>,
    watched: Option<Route>,
    /// Where each message is framed.
    frame: Vec<u8>,
    answers: BTreeMap<Key, Answer>,
    notices: VecDeque<Notice>,
}

/// Which release a process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// The one that the simulator was built from.
    This,
    /// The one before, which is the same except in a stand-in for the next release.
    Previous,
}

/// Something that whoever drives the cluster may want to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The connection has a new [`ConnectionState`].
    Connection(Connection),
    /// See [`History::request`].
    Answered(RequestNumber),
    /// The message that [`Cluster::watch`] waited for has just left.
    Sent {
        /// Its sender.
        from: Peer,
        /// Its receiver.
        to: Peer,
    },
}

/// A process's `life` counts its starts, so that nothing of one life reaches the next.
enum Due {
    Turn(Peer),
    Arrival(Box<Parcel>),
    Packet(Box<datagrams::Packet>),
    Reset { at: Peer, life: u64, by: Peer },
    Io { node: NodeId, life: u64, id: IoId, fails: bool },
    Saved { monitor: MonitorId, life: u64 },
}

impl Cluster {
    /// Starts every process on an empty disk. See also [`Cluster::serving`].
    pub fn new(spec: Spec, trace: Trace) -> Self {
        Self::running(Program::This, spec, trace)
    }

    /// Like [`Cluster::new`], with that release. Processes that are added later have this one.
    pub fn running(program: Program, spec: Spec, trace: Trace) -> Self {
        let mut cluster = Self {
            network: Network::new(spec.link),
            traffic: Traffic::default(),
            trace,
            history: History::default(),
            forger: None,
            ledger: Ledger::default(),
            now: Time(0),
            dice: Dice::new(spec.seed),
            renumbering: None,
            agenda: Agenda::default(),
            processes: Processes::default(),
            on_previous: BTreeSet::new(),
            guests: Guests::default(),
            direct: direct::Direct::default(),
            held: Vec::new(),
            watched: None,
            frame: Vec::new(),
            answers: BTreeMap::new(),
            notices: VecDeque::new(),
            spec: spec.clone(),
        };
        let monitors = (1..=spec.monitors).map(|id| Peer::from(MonitorId(id.into())));
        let nodes = (0..spec.nodes).map(|id| NodeId(id).into());
        for peer in monitors.chain(nodes).chain((0..spec.gateways).map(|it| gateway(it).into())) {
            cluster.on_previous.extend((program == Program::Previous).then_some(peer));
            cluster.add(peer);
        }
        cluster
    }

    /// A new cluster, run until every group is clean.
    pub fn serving(spec: Spec) -> Self {
        let mut cluster = Self::new(spec, Trace::default());
        cluster.settle();
        cluster
    }

    /// Starts one more node, with a blank disk.
    pub fn add_node(&mut self) -> NodeId {
        let id = NodeId(self.nodes().count().exact::<u32>());
        self.add(id.into());
        id
    }

    /// Gives each gateway a second lane, which is a process of its own here.
    pub fn add_second_lanes(&mut self) {
        (0..self.spec.gateways).for_each(|number| self.add(GatewayId { number, lane: 1 }.into()));
    }

    /// Starts one more monitor, and returns the order that makes it a member.
    pub fn add_monitor(&mut self) -> Order {
        let id = MonitorId(self.monitors().count() as u64 + 1);
        self.add(id.into());
        // The operator brings every monitor's configuration up to date, as a later start finds it.
        let configured = spec::monitor_addresses(self.monitors().count().exact::<u32>());
        for process in self.processes.iter_mut() {
            if let process::Role::Monitor { machine: Some(monitor), .. } = &mut process.role {
                monitor.handle_configuration(configured.clone());
            }
        }
        Order::AddMonitor { id, monitor: spec::monitor_info(id) }
    }

    /// The true time, which no process's clock need agree with.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Adds a line to the trace.
    pub fn note(&mut self, text: std::fmt::Arguments<'_>) {
        self.trace.note(self.now, text);
    }

    /// Runs until the next notice, or if there is none by `limit`, until then.
    pub fn step(&mut self, limit: Time) -> Option<Notice> {
        while self.notices.is_empty() && self.next_event(limit) {}
        self.notices.pop_front()
    }

    /// Lets so much time pass.
    pub fn run_for(&mut self, duration: Duration) {
        let limit = self.now + duration;
        while self.next_event(limit) {}
    }

    /// Whether `done` came true within `patience`. It is asked every simulated millisecond.
    #[must_use]
    pub fn run_until(&mut self, patience: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let limit = self.now + patience;
        while !done(self) {
            if self.now >= limit {
                return false;
            }
            self.run_for(millis(1).max(self.agenda.next_due().min(limit) - self.now));
        }
        true
    }

    /// The latest map that any monitor has committed.
    pub fn map(&self) -> &Map {
        self.ledger.map()
    }

    /// Every process, whether it is up or not.
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.processes.peers()
    }

    /// Every node.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.peers().filter_map(|peer| if let Peer::Node(id) = peer { Some(id) } else { None })
    }

    /// Every monitor.
    pub fn monitors(&self) -> impl Iterator<Item = MonitorId> {
        self.peers().map_while(|peer| if let Peer::Monitor(id) = peer { Some(id) } else { None })
    }

    /// Nothing while it is down.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        match &self.processes.get(id.into())?.role {
            Role::Node { machine, .. } => machine.as_deref(),
            _ => None,
        }
    }

    /// A monitor's state machine, if its process is up.
    pub(crate) fn monitor(&self, id: MonitorId) -> Option<&Monitor> {
        match &self.processes.get(id.into())?.role {
            Role::Monitor { machine, .. } => machine.as_ref(),
            _ => None,
        }
    }

    /// A lane's state machine, if its process is up.
    pub fn gateway(&self, id: GatewayId) -> Option<&Gateway> {
        match &self.processes.get(id.into())?.role {
            Role::Gateway { machine } => machine.as_deref(),
            _ => None,
        }
    }

    /// Of the monitors that think they lead, the one with the latest map.
    pub fn leader(&self) -> Option<MonitorId> {
        let monitors = self.monitors().filter_map(|id| Some((id, self.monitor(id)?)));
        let leaders = monitors.filter(|(_, monitor)| monitor.state() == MonitorState::Leader);
        leaders.max_by_key(|(_, monitor)| monitor.map().epoch).map(|(id, _)| id)
    }

    /// A node's disk.
    pub fn disk(&self, id: NodeId) -> &Disk {
        match &self.processes[id.into()].role {
            Role::Node { disk, .. } => disk,
            _ => unreachable!("a node's process is a node"),
        }
    }

    /// A node's disk, to be tampered with.
    pub fn disk_mut(&mut self, id: NodeId) -> &mut Disk {
        match &mut self.process(id).role {
            Role::Node { disk, .. } => disk,
            _ => unreachable!("a node's process is a node"),
        }
    }

    fn process(&mut self, peer: impl Into<Peer>) -> &mut Process {
        &mut self.processes[peer.into()]
    }

    fn add(&mut self, peer: Peer) {
        self.processes.add(peer, Process::new(peer, &self.spec));
        self.start(peer);
    }

    fn next_event(&mut self, limit: Time) -> bool {
        let Some((time, due)) = self.agenda.pop(limit) else {
            self.now = self.now.max(limit);
            return false;
        };
        self.now = time;
        match due {
            Due::Turn(peer) => self.take_turn(peer),
            Due::Arrival(parcel) => self.arrive(parcel),
            Due::Packet(packet) => self.land(*packet),
            Due::Reset { at, life, by } => self.reset_link(at, life, by),
            Due::Io { node, life, id, fails } => self.finish_io(node, life, id, fails),
            Due::Saved { monitor, life } => self.finish_save(monitor, life),
        }
        true
    }
}
