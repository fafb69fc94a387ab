//! An entry that plans much of a large map is applied on the [second copy](crate::shadow) of the state.
//!
//! That can take longer than an election's timeout. Meanwhile the sequencer goes on with the state as it
//! was, just as if the entry had yet to be committed: it keeps Raft going, hears the fleet, and proposes
//! nothing. Then the two copies change places.

use std::time::Duration;

use ballast_map::{COPIES, Time};
use bytes::Bytes;

use crate::admin::Order;
use crate::state::{Command, NodeCommand, PoolCommand, Proposal, State};

/// Planning so many groups takes a tick or two.
const LONG: usize = 8192;
/// The other thread may be encoding a snapshot for seconds, and verdicts wait behind the entry.
const MAX_WAIT: Duration = Duration::from_millis(500);

/// One that has been committed, and has yet to be applied.
pub struct LongEntry {
    pub index: u64,
    pub bytes: Bytes,
    pub since: Time,
    /// The other thread has it.
    pub is_away: bool,
}

impl LongEntry {
    /// Whether the sequencer had better apply it itself.
    pub fn is_overdue(&self, now: Time) -> bool {
        !self.is_away && now - self.since >= MAX_WAIT
    }
}

/// It is only a guess, and changes no outcome. The death or the return of one rack is not long.
pub fn is_long(state: &State, proposal: &Proposal) -> bool {
    let (map, all) = (&state.map, state.map.groups.len());
    let groups = |command: &Command| match command {
        Command::Found => state.groups_wanted(ballast_map::PoolId::DEFAULT),
        Command::Pool(PoolCommand::Found(pool)) => state.groups_wanted(*pool),
        // These may have every home placed again.
        Command::Split { .. }
        | Command::Pool(PoolCommand::Split(..))
        | Command::Order(_, Order::Node { .. }, _)
        | Command::Node(.., NodeCommand::Rebuild) => all,
        Command::Boot(node, _) if !state.nodes.contains_key(node) => all,
        Command::Boot(node, _)
        | Command::Node(node, _, NodeCommand::Down { .. } | NodeCommand::Up) => {
            map.groups_of(*node).len().div_ceil(COPIES)
        }
        Command::Group(..) => 1,
        _ => 0,
    };
    // Any change of a node has every restless group planned again.
    let replans = |it: &Command| !matches!(it, Command::Group(..)) && groups(it) > 0;
    let restless = if proposal.commands.iter().any(replans) { state.most_restless() } else { 0 };
    restless + proposal.commands.iter().map(groups).sum::<usize>() >= LONG
}
