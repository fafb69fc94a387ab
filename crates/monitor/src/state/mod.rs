//! What the monitors agree on, and how each [`Command`] changes it.
//!
//! Applying an entry is deterministic, and includes working out its consequences: new homes, and a
//! new [plan] for each group that it touches. So a plan is always made from the committed state,
//! and one trip through Raft takes a node's death to a published map.

mod access;
mod command;
mod format10;
mod formats;
mod members;
mod orders;
mod placement;
mod recovery;
#[cfg(test)]
mod tests;
mod volumes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use self::volumes::tree::Snapshot;
use ballast_map::{
    Change, Delta, Epoch, FailureDomain, GatewayId, GroupId, Incarnation, Map, MonitorId, NodeId,
    Peer, PoolId, Settings,
};
use ballast_wire::ChecksumKey;
use ballast_wire::client::PassKey;
use ballast_wire::leave::{Back, Leave};
use ballast_wire::old_disks::Continuity;
pub use ballast_wire::old_disks::Doubts;
use ballast_wire::{MapKey, Reach};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Config;
use crate::admin::{Event, EventKind, MonitorInfo};
pub use access::attach::{Gateway, Holder};
pub use access::attachments::{Attachment, Role};
pub use access::doors::DoorCommand;
pub use access::unheard::WriterCommand;
pub use command::{
    Command, GatewayCommand, GroupCommand, LayerCommand, NodeCommand, Progress, Proposal,
};
pub use members::nodes::{Node, Presence};
pub use orders::answers::{Fate, refusal_of};
pub use placement::homes::Misfit;
pub use placement::pools::PoolCommand;
pub use recovery::history::{HistoryCommand, Takeover};
pub use recovery::restore::{Inventory, RestoreError, RestoreOptions, TopLayers};
pub use volumes::catalogue::{Catalogue, Volume};
pub use volumes::settle::MAX_PLANS;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub map: Arc<Map>,
    pub policy: Policy,
    pub key: PassKey,
    pub checksum_key: ChecksumKey,
    pub map_key: MapKey,
    pub monitors: BTreeMap<MonitorId, MonitorInfo>,
    pub nodes: BTreeMap<NodeId, Node>,
    /// Nodes that an operator has removed. None of these numbers ever boots again.
    removed: BTreeSet<NodeId>,
    /// One for each group.
    pub doubts: ballast_map::ByGroup<Doubts>,
    deposited: placement::deposits::Deposited,
    pub cuts: BTreeSet<(Peer, NodeId)>,
    /// Paths that work, but slowly.
    pub detours: BTreeSet<(Peer, NodeId)>,
    pub gateways: BTreeMap<GatewayId, Gateway>,
    pub catalogue: Catalogue,
    #[serde(default)]
    pub bars: access::bars::Bars,
    pub forest: volumes::tree::Forest,
    pub members: members::admission::Members,
    pub events: VecDeque<Event>,
    #[serde(default)]
    old_events: orders::audit::OldEvents,
    /// By incarnations that are over.
    pub bytes_copied_before: u64,
    /// A node has shown that this state lacks part of the true history.
    pub outdated_by: Option<NodeId>,
    /// When each such stop began, including those that have been lifted.
    pub stops: BTreeSet<u64>,
    pub stamps: recovery::stamps::Stamps,
    /// The percentage of each disk that the default pool's homes need for second copies.
    reserve_needed: u8,
    /// How many entries have been applied.
    entries: u64,
    pub answers: orders::answers::Answers,
    last_incarnation: Incarnation,
    /// It is stored after the rest.
    #[serde(skip)]
    pub tail: formats::Tail,
    /// It is stored after that, from format 10 on.
    #[serde(skip)]
    pub ten: format10::Ten,
    #[serde(skip)]
    step: Step,
    /// Both follow from the rest, and are kept so that an entry costs only what it touches.
    #[serde(skip)]
    fleet: placement::fleet::KeptFleet,
    #[serde(skip)]
    restless: placement::fleet::Restless,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Policy {
    pub rebuild_after: Duration,
    /// The operator's word that no two disks ever go back together.
    // Off by default. Gain: after a power cut from which a node or monitor does not return, the
    // rest go on with no operator. The time that this saves was not measured. It is off because
    // acknowledged writes are lost if two disks have gone back together. Turn it on only if no disk
    // can lose a flushed write or be rolled back, and service must resume unattended. See
    // journal/markers.md and journal/monitor-restart.md.
    pub trust_disks: bool,
    /// Whether tenants are kept from the room that second copies would need.
    pub keep_room: bool,
    pub failure_domain: FailureDomain,
    pub expected_nodes: u32,
    pub max_copies_per_node: u32,
}

impl Default for Policy {
    fn default() -> Self {
        let crate::Founding { expected_nodes, failure_domain, max_copies_per_node, .. } =
            Default::default();
        let rebuild_after = Duration::from_secs(300);
        Self {
            rebuild_after,
            trust_disks: false,
            keep_room: true,
            failure_domain,
            expected_nodes,
            max_copies_per_node,
        }
    }
}

/// The work of the entry being applied.
#[derive(Clone, Debug, Default)]
struct Step {
    unix_ms: u64,
    /// Who gave the order that is being carried out.
    giver: Option<String>,
    /// The epoch that this entry leads to, if it changes the map.
    epoch: Epoch,
    changes: Vec<Change>,
    /// Nodes whose groups must be planned again.
    nodes: BTreeSet<NodeId>,
    /// Nodes whose lagging has changed, which concerns no groups but their own.
    lag_changed: BTreeSet<NodeId>,
    /// Those of them whose groups are to be plain no longer.
    long_lags: BTreeSet<NodeId>,
    /// The nodes that it has found down.
    fallen: BTreeSet<NodeId>,
    leaves: BTreeMap<NodeId, Leave>,
    backs: BTreeMap<NodeId, Back>,
    booted: BTreeMap<NodeId, Continuity>,
    groups: Vec<(GroupId, Epoch, GroupCommand)>,
    homes_outdated: bool,
    /// The pools in which a node has begun to be drained or rebuilt.
    shrunk: BTreeSet<PoolId>,
    cuts_changed: bool,
    /// A restart has left some group with no member whose disk is known not to have gone back.
    has_lost_witnesses: bool,
}

impl State {
    pub fn genesis(config: &Config) -> Self {
        let crate::Founding { expected_nodes, failure_domain, max_copies_per_node, .. } =
            config.founding;
        let policy =
            Policy { expected_nodes, failure_domain, max_copies_per_node, ..Policy::default() };
        let key = PassKey(*config.seed.first_chunk().expect("the seed is longer than a key"));
        let checksum_key = ChecksumKey::derive(&config.seed);
        let map_key = MapKey::from_seed(&config.seed);
        let mut state = Self { policy, key, checksum_key, map_key, ..Self::default() };
        Arc::make_mut(&mut state.map).public_key = Some(map_key.public());
        state.start_at(Epoch(1), config);
        Arc::make_mut(&mut state.map).settings.format = config.founding.format;
        state
    }

    fn start_at(&mut self, epoch: Epoch, config: &Config) {
        self.monitors = config.monitors.clone();
        let map = Arc::make_mut(&mut self.map);
        map.epoch = epoch;
        map.monitors = self.monitors.iter().map(|(&id, info)| (id, info.address)).collect();
    }

    pub fn apply(&mut self, proposal: Proposal) -> Option<Delta> {
        let (unix_ms, epoch) = (proposal.unix_ms, self.map.epoch.next());
        self.step = Step { unix_ms, epoch, ..Step::default() };
        let last_volume = self.catalogue.last_id();
        self.entries += 1;
        proposal.commands.into_iter().for_each(|command| self.execute(command));
        // A node that stores a volume must hold the monitors' signature that its number is taken.
        if self.catalogue.last_id() > last_volume {
            self.change(Change::Layers(self.catalogue.last_id()));
        }
        self.plan_groups();
        self.forget_remnants_of_current_groups();
        self.settle_leaves();
        self.review_reserve();
        let changes = std::mem::take(&mut self.step.changes);
        let delta = (!changes.is_empty()).then_some(Delta { epoch, changes })?;
        self.stamps.push(self.map.settings.format, &delta, unix_ms);
        Some(delta)
    }

    pub fn reach(&self) -> Reach {
        let (incarnation, volume) = (self.last_incarnation, self.catalogue.last_id());
        let epoch = self.map.epoch;
        let stamp_of = |epoch| self.stamps.of(epoch).unwrap_or(0);
        let (stamp, stamp_before) = (stamp_of(epoch), stamp_of(Epoch(epoch.0.saturating_sub(1))));
        Reach { epoch, incarnation, volume, stamp, stamp_before }
    }

    /// Whether the history that led here never passed through `reach`.
    pub fn has_forgotten(&self, reach: Reach) -> bool {
        reach.exceeds(self.reach())
            || self.stamps.of(reach.epoch).is_some_and(|stamp| stamp != reach.stamp)
    }

    fn execute(&mut self, command: Command) {
        self.fleet.expect(&command);
        match command {
            Command::Leave(node, leave) => _ = self.step.leaves.insert(node, leave),
            Command::Back(node, back) => _ = self.step.backs.insert(node, back),
            Command::Calm => self.calm(),
            Command::LongLag(nodes) => self.note_long_lags(&nodes),
            Command::Boot(node, boot) => self.boot_node(node, *boot),
            Command::Node(node, incarnation, command) => {
                if self.incarnation_of(node) == Some(incarnation) {
                    self.command_node(node, command);
                }
            }
            Command::Group(id, interval, command) => self.step.groups.push((id, interval, command)),
            Command::Cut { from, to, healed } => self.cut(from, to, healed),
            Command::Detour { from, to, reason } => self.detour(from, to, reason),
            Command::Outdated(by) => {
                self.outdated_by = by;
                self.stops.extend(by.map(|_| self.step.unix_ms));
            }
            Command::Pool(command) => self.command_pool(command),
            Command::Found => self.found(PoolId::DEFAULT, self.groups_wanted(PoolId::DEFAULT)),
            Command::Split { groups } => self.split(PoolId::DEFAULT, groups),
            Command::BootGateway { gateway, nonce, name, version, machine_boot } => {
                self.boot_gateway(gateway, nonce, name, version, machine_boot)
            }
            Command::Gateway(id, life, command) => self.command_gateway(id, life, command),
            Command::Doors(volume, command) => self.command_doors(volume, command),
            Command::Layers(command) => self.command_layers(command),
            Command::ClientsEnded { name, gateway, ended } => {
                self.note_ended_clients(&name, gateway, &ended)
            }
            Command::StaleGuest(guest) => {
                self.record(EventKind::StaleGuest, guest.volume.clone(), guest.to_string())
            }
            Command::Order(key, order, giver) => {
                self.audit(&order, giver, |state| state.take_order(key, &order))
            }
            Command::History(command) => self.command_history(command),
            Command::Writers(command) => self.command_writers(command),
            Command::Deposit(proofs) => self.deposit(proofs),
        }
        self.review_touched();
    }

    /// Greater for a later state of the same cluster, across restores too.
    pub fn progress(&self) -> (Epoch, u64) {
        (self.map.epoch, self.entries)
    }

    /// The groups in which `node` is a member, a learner or at home, in order.
    pub fn groups_of(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.map.groups_of(node).iter().copied()
    }

    pub fn name_of(&self, peer: Peer) -> String {
        let name = match peer {
            Peer::Monitor(id) => self.monitors.get(&id).map(|monitor| &monitor.name),
            Peer::Node(id) => self.nodes.get(&id).map(|node| &node.name),
            Peer::Gateway(id) => self.gateways.get(&id).map(|gateway| &gateway.name),
        };
        name.cloned().unwrap_or_else(|| peer.to_string())
    }

    /// The one way in which the map changes.
    fn change(&mut self, change: Change) {
        self.restless.follow(&change);
        let map = Arc::make_mut(&mut self.map);
        map.epoch = self.step.epoch;
        map.change(&change);
        self.step.changes.push(change);
    }

    fn change_settings(&mut self, edit: impl FnOnce(&mut Settings)) {
        let mut settings = self.map.settings.clone();
        edit(&mut settings);
        if settings != self.map.settings {
            self.note_revocations(&settings.revoked);
            self.change(Change::Settings(settings));
        }
    }

    fn next_incarnation(&mut self) -> Incarnation {
        self.last_incarnation.0 += 1;
        self.last_incarnation
    }
}

fn short_hash<const BYTES: usize>(value: &impl Serialize) -> [u8; BYTES] {
    let bytes = postcard::to_extend(value, Vec::new()).expect("the state's parts serialize");
    *Sha256::digest(bytes).first_chunk().expect("a whole hash is longer")
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    if queue.len() == most {
        queue.pop_front();
    }
    queue.push_back(item);
}
