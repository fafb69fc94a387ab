//! When a pool's first groups are made, and when they split.

use std::time::Duration;

use ballast_map::{PoolId, Time};

use super::World;
use super::groups::Groups;
use crate::admin::GroupCounts;
use crate::state::{Command, PoolCommand};

/// How long nodes must have stopped joining, if nobody has said how many to expect.
const QUIET: Duration = Duration::from_secs(2);

/// A split starts a new interval all over its pool, so it waits until nothing else is going on there.
pub fn decide(
    world: &World,
    pool: PoolId,
    last_boot: Time,
    (all, counts): (&Groups, GroupCounts),
) -> Option<Command> {
    let state = world.state;
    let (groups, is_quiet) = (state.map.groups.of(pool).len(), world.now - last_boot >= QUIET);
    if groups > 0 {
        if !is_quiet || state.groups_wanted(pool) <= groups {
            return None;
        }
        if !state.has_pools() {
            return (counts.clean as usize == groups).then_some(Command::Split { groups });
        }
        let alive = state.nodes.keys().copied().filter(|it| state.map.is_alive(*it)).collect();
        let is_calm = all.count_in(state, pool, &alive).clean as usize == groups;
        return is_calm.then_some(Command::Pool(PoolCommand::Split(pool, groups)));
    }
    let all_here = match state.policy.expected_nodes {
        expected @ 1.. if state.map.groups.is_empty() => state.nodes.len() >= expected as usize,
        _ => is_quiet,
    };
    let found = match pool {
        PoolId::DEFAULT => Command::Found,
        _ => Command::Pool(PoolCommand::Found(pool)),
    };
    (all_here && state.check_room_in(pool, |_| true).is_ok()).then_some(found)
}
