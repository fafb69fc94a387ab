//! When the first groups are made, and when they split.

use std::time::Duration;

use ballast_map::Time;

use super::World;
use crate::admin::GroupCounts;
use crate::state::Command;

/// How long nodes must have stopped joining, if nobody has said how many to expect.
const QUIET: Duration = Duration::from_secs(2);

/// A split starts a new interval everywhere, so it waits until nothing else is going on.
pub fn decide(world: &World, last_boot: Time, counts: GroupCounts) -> Option<Command> {
    let state = world.state;
    let (groups, is_quiet) = (state.map.groups.len(), world.now - last_boot >= QUIET);
    if groups > 0 {
        let is_calm = is_quiet && counts.clean as usize == groups;
        return (is_calm && state.groups_wanted() > groups).then_some(Command::Split { groups });
    }
    let all_here = match state.policy.expected_nodes {
        0 => is_quiet,
        expected => state.nodes.len() >= expected as usize,
    };
    (all_here && state.check_room(None).is_ok()).then_some(Command::Found)
}
