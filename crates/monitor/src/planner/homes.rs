//! Works out the homes that a large cluster is owed, and proposes them a part at a time.

use ballast_map::{GroupId, Members};

use crate::state::{Command, Placement, State};

/// The sequencer plans so many groups in about a millisecond.
const MAX_IN_PART: usize = 256;

#[derive(Default)]
pub struct Homes(Option<Plan>);

/// It is carried out though later changes have outdated it, or a stream of them would stop every rebuild.
struct Plan {
    asked: u64,
    groups: usize,
    moves: Vec<(GroupId, Members)>,
}

impl Homes {
    /// A move is proposed until the state has it, since any proposal may be lost.
    pub fn decide(&mut self, state: &State) -> Option<Command> {
        let (asked, groups) = (state.placement_owed()?, state.map.groups.len());
        let begun = self.0.take().filter(|plan| plan.groups == groups);
        let mut plan = begun.unwrap_or_else(|| Plan { asked, groups, moves: state.moves() });
        while plan.moves.pop_if(|(id, home)| !state.may_move(*id, home)).is_some() {}
        let placement = if plan.moves.is_empty() {
            Placement::Done { asked: plan.asked, reserve: state.reserve_for_homes() }
        } else {
            let homes = self.0.insert(plan).moves.iter().rev().take(MAX_IN_PART);
            Placement::Part { groups, homes: homes.cloned().collect() }
        };
        Some(Command::Place(placement))
    }
}
