//! The one guard of the monitors' quorum, for all that takes a monitor away or says that one may go.
//!
//! Without a quorum nobody could issue a monitor another credential, or remove it.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use ballast_map::{MonitorId, NodeId};

use crate::admin::{Error, MonitorState, Order};
use crate::leader::World;
use crate::state::State;

/// How long a refusal waits for a monitor to say that it has taken up a new certificate.
pub const CHANGE_OVER_WAIT: Duration = Duration::from_secs(6);

const UNCOUNTED: &str = "One whose disk hangs, whose credential is revoked or whose host is in \
    maintenance does not count";

/// Whether `order` may change who counts. Each such is judged by the state that the last has left.
pub fn is_affected_by(order: &Order) -> bool {
    order.is_revocation()
        || matches!(
            order,
            Order::AddMonitor { .. } | Order::RemoveMonitor { .. } | Order::Hosts { .. }
        )
}

/// Whether some monitor has been given a certificate, and has yet to show it.
pub fn awaits_change_over(state: &State) -> bool {
    let mut all = state.monitors.values().map(|it| state.present_certificates(&it.name));
    all.any(|present| present.iter().skip(1).any(|it| !it.revoked))
}

pub fn check_removal(world: &World, name: &str, leave_one: bool) -> Result<(), Error> {
    let (leaving, rest) = (world.state.find_monitor(name)?, world.state.monitors.len() - 1);
    if rest == 1 && !leave_one {
        return Err(Error::Refused(format!(
            "without {name}, one monitor would hold the only copy of the cluster's state. \
             Add another first, or say --leave-one"
        )));
    }
    if 2 * count_sound_without(world, &[leaving]) > rest {
        return Ok(());
    }
    Err(Error::Refused(format!(
        "without {name}, too few monitors would be up for a quorum. {UNCOUNTED}"
    )))
}

pub fn check_revocation(world: &World, serials: &BTreeSet<u64>) -> Result<(), Error> {
    let cut_off = world.state.monitors.iter().filter(|(_, monitor)| {
        let present = world.state.present_certificates(&monitor.name);
        present.iter().find(|it| !it.revoked).is_some_and(|it| serials.contains(&it.serial))
    });
    let Some(name) = needed(world, &Vec::from_iter(cut_off.map(|(id, _)| *id))).pop() else {
        return Ok(());
    };
    Err(Error::Refused(format!(
        "without {name}, too few monitors would be up for a quorum. {UNCOUNTED}. First start or remove \
         those that are down, or remove {name}, or give it a new credential"
    )))
}

/// The voting monitors on these nodes' machines.
pub fn voters_beside(world: &World, nodes: &BTreeSet<NodeId>) -> Vec<MonitorId> {
    let machines: BTreeSet<_> = nodes.iter().flat_map(|id| world.state.addresses_of(*id)).collect();
    let there = world.state.monitors.iter().filter(|(_, it)| machines.contains(&it.address.ip()));
    there.map(|(id, _)| *id).filter(|id| votes(world, *id)).collect()
}

/// The names of those that are `going`, if the quorum would go with them.
pub fn needed(world: &World, going: &[MonitorId]) -> Vec<String> {
    // Raft's voters follow the state's monitors a step at a time, so each of either may have a vote.
    let all: BTreeSet<_> =
        world.state.monitors.keys().copied().chain(world.consensus.voters()).collect();
    if going.is_empty() || 2 * count_sound_without(world, going) > all.len() {
        return Vec::new();
    }
    going.iter().map(|id| world.state.monitors[id].name.clone()).collect()
}

/// One that has just been revoked, or whose disk hangs, only seems to vote.
fn count_sound_without(world: &World, going: &[MonitorId]) -> usize {
    let state = world.state;
    let sound = state.monitors.iter().filter(|&(&id, monitor)| {
        !going.contains(&id)
            && votes(world, id)
            && !world.consensus.is_hung(world.real_now, id)
            && state.present_certificates(&monitor.name).first().is_none_or(|it| !it.revoked)
            && !is_in_maintenance(state, monitor.address.ip())
    });
    sound.count()
}

fn votes(world: &World, id: MonitorId) -> bool {
    let state = world.consensus.state_of(world.real_now, id);
    matches!(state, MonitorState::Leader | MonitorState::Follower)
}

/// Whether this is the address of a host whose nodes are all in maintenance, so that it may stop at any time.
fn is_in_maintenance(state: &State, machine: IpAddr) -> bool {
    let mut there = state.nodes.iter().filter(|(id, node)| {
        node.in_maintenance && state.addresses_of(**id).any(|it| it == machine)
    });
    there.any(|(_, node)| state.nodes.values().all(|it| it.host != node.host || it.in_maintenance))
}
