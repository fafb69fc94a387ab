//! An order is confirmed only once nodes can prove it.
//!
//! Until then only the monitors know of it, and a restore, or their going back, would undo it unnoticed.
//! A *receipt* is a node's word that its disk has the signature of a map that follows the order, and with
//! it all that a restore must make again. Two failure domains give one, since a restore may do without any one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{Epoch, NodeId, Time};
use ballast_wire::control::ToNode;

use crate::admin::{Error, Key, NodeOrder, Order, Setting, SnapshotOrder, VolumeOrder};
use crate::leader::{Leader, World};
use crate::state::{Command, HistoryCommand, State};

/// How long an order waits that must have a receipt, and one that has all that it must.
const RECEIPT_WAIT: Duration = Duration::from_secs(5);
const SPARE_WAIT: Duration = Duration::from_secs(1);
/// Nodes of so many domains are asked at a time, and others after so long.
const ASKED_AT_ONCE: usize = 3;
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(50);
const WANTED_DOMAINS: usize = 2;

pub const TOO_FEW_NODES: &str = "fewer than two failure domains have a node that is up and can write, so a \
    restore of the monitors could undo this order. Start any node that is down, make room on any file \
    system that is full beneath a disk, and try again";
const UNHEARD: &str = "the order has been carried out, but no node has heard of it and stored it, so a \
    restore of the monitors may undo it. Start any node that is down, and make room on any file system \
    that is full beneath a disk. There is no need to give the same order again";
const HEARD_BY_ONE: &str = "the order has been carried out, but only one failure domain has heard \
    of it, so a restore of the monitors may undo it. There is no need to give the same order again";

/// What becomes of an order while too few nodes can give a receipt.
#[derive(Clone, Copy, PartialEq)]
enum WithoutNodes {
    Refused,
    /// It must not wait, but its giver relies on it, so it is not called done.
    Unconfirmed,
    /// It is a deletion, which nodes on a full file system may need to start. To undo it loses no data.
    ConfirmedByOne,
    /// It may take this order to bring a node up.
    Confirmed,
}

impl WithoutNodes {
    /// Nothing for the orders that daemons give, which wait for no receipt.
    fn of(state: &State, order: &Order) -> Option<Self> {
        Some(match order {
            _ if state.map.groups.is_empty() => return None,
            Order::Enrol(_) | Order::Renew(_) | Order::NoteUse { .. } => return None,
            Order::NameMonitor { .. } | Order::MoveMonitor { .. } => return None,
            Order::Volume { order: VolumeOrder::Delete | VolumeOrder::Vacate, .. }
            | Order::Snapshot { order: SnapshotOrder::Delete, .. } => Self::ConfirmedByOne,
            Order::Set(Setting::TrustDisks(true) | Setting::Isolation(_))
            | Order::Node {
                order: NodeOrder::Remove | NodeOrder::DeclareLost | NodeOrder::Salvage,
                ..
            } => Self::Confirmed,
            Order::Volume { order: VolumeOrder::Detach(_), .. }
            | Order::Set(_)
            | Order::Node { .. }
            | Order::Hosts { .. }
            | Order::Revoke { .. }
            | Order::RevokeHolder { .. }
            | Order::RevokeAs { .. }
            | Order::RevokeExcept { .. }
            | Order::WithdrawTokens => Self::Unconfirmed,
            Order::CreateVolumes(_)
            | Order::Volume { .. }
            | Order::Snapshot { .. }
            | Order::CreateSnapshots(_)
            | Order::Backup(_)
            | Order::Import { .. } => Self::Refused,
            _ => Self::Confirmed,
        })
    }
}

#[derive(Default)]
pub struct Receipts {
    /// The epoch that each order which has been carried out waits for, and since when.
    awaited: BTreeMap<Key, (Epoch, Time)>,
    /// Each node's latest, for as long as any order waits.
    given: BTreeMap<NodeId, Epoch>,
    /// The last epoch that nodes were asked for, when, and the last of them.
    asked: (Epoch, Time, NodeId),
}

impl Receipts {
    /// Says whether an order may have been waiting for it.
    pub fn hear(&mut self, state: &State, node: NodeId, epoch: Epoch) -> bool {
        let counts = !self.awaited.is_empty() && epoch <= state.map.epoch;
        if counts {
            let given = self.given.entry(node).or_default();
            *given = epoch.max(*given);
        }
        counts
    }

    pub fn retain(&mut self, is_waiting: impl Fn(Key) -> bool) {
        self.awaited.retain(|key, _| is_waiting(*key));
        if self.awaited.is_empty() {
            self.given.clear();
        }
    }
}

/// The first of these `nodes` in each failure domain, up to `most`.
fn one_of_each_domain(
    state: &State,
    nodes: impl Iterator<Item = NodeId>,
    most: usize,
) -> Vec<NodeId> {
    let mut domains = BTreeSet::new();
    let is_first =
        |id: &NodeId| state.nodes.get(id).is_some_and(|node| domains.insert(state.domain_of(node)));
    nodes.filter(is_first).take(most).collect()
}

impl Leader {
    /// Whether `order` must not be carried out just now, since no node would hear of it.
    pub(crate) fn lacks_nodes_for(&self, world: &World, order: &Order) -> bool {
        WithoutNodes::of(world.state, order) == Some(WithoutNodes::Refused)
            && self.domains_in_touch(world) < WANTED_DOMAINS
    }

    fn domains_in_touch(&self, world: &World) -> usize {
        one_of_each_domain(world.state, self.nodes_in_touch(world), WANTED_DOMAINS).len()
    }

    fn nodes_in_touch(&self, world: &World) -> impl Iterator<Item = NodeId> {
        self.fleet.liveness.heard_lately(world.now).filter(|node| world.state.map.is_alive(*node))
    }

    /// Whether an order that has been carried out may be confirmed. Nothing while it waits.
    pub(crate) fn await_receipts(
        &mut self,
        world: &mut World,
        (key, order): (Key, &Order),
        commands: &mut Vec<Command>,
    ) -> Option<Result<(), Error>> {
        let state = world.state;
        let Some(without_nodes) = WithoutNodes::of(state, order).filter(|_| !self.is_stopped())
        else {
            return Some(Ok(()));
        };
        let covering = state.covering_epoch();
        let (epoch, since) =
            *self.recovery.receipts.awaited.entry(key).or_insert((covering, world.now));
        let wanted = self.domains_in_touch(world);
        let givers = self.recovery.receipts.given.iter().filter(|(_, given)| **given >= epoch);
        let count = one_of_each_domain(state, givers.map(|(node, _)| *node), WANTED_DOMAINS).len();
        let suffices = match without_nodes {
            WithoutNodes::Confirmed => true,
            // Every disk has failed, as on a full file system, so a node's memory is all that there is.
            WithoutNodes::ConfirmedByOne if wanted == 0 => {
                count > 0 || self.volumes.layers.is_known(state, epoch)
            }
            WithoutNodes::ConfirmedByOne => count > 0,
            WithoutNodes::Unconfirmed | WithoutNodes::Refused => count == WANTED_DOMAINS,
        };
        let waited = world.now - since;
        if suffices && (count >= wanted || waited >= SPARE_WAIT) {
            return Some(Ok(()));
        }
        self.ask_for_receipts(world, epoch, commands);
        let why = if count == 0 { UNHEARD } else { HEARD_BY_ONE };
        (waited >= RECEIPT_WAIT).then(|| Err(Error::Refused(why.into())))
    }

    /// The nodes take turns, so that none whose disk hangs is asked for long.
    fn ask_for_receipts(&mut self, world: &mut World, epoch: Epoch, commands: &mut Vec<Command>) {
        const STAMP: Command = Command::History(HistoryCommand::Stamp);
        let (latest, (asked, at, last)) = (world.state.map.epoch, self.recovery.receipts.asked);
        if epoch > latest {
            commands.extend((!commands.contains(&STAMP)).then_some(STAMP));
        } else if asked < epoch || world.now - at >= ASK_OTHERS_AFTER {
            let later = self.nodes_in_touch(world).filter(|node| *node > last);
            let in_turn = later.chain(self.nodes_in_touch(world));
            for node in one_of_each_domain(world.state, in_turn, ASKED_AT_ONCE) {
                self.publisher.hurry(node.into());
                world.tell_node(node, ToNode::AskReceipt(latest));
                self.recovery.receipts.asked = (latest, world.now, node);
            }
        }
    }
}
