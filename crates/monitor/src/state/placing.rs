//! When new homes are worked out: in the entry that calls for them, or later by the planner.
//!
//! Placement looks at every group, which takes seconds in the largest cluster. So there the entry only
//! records that a placement is owed. The planner proposes the homes in parts, and each group is then
//! planned from the committed state, as if its home had been chosen a moment earlier.

use std::collections::BTreeMap;
use std::mem::take;

use ballast_map::{GroupId, Members};
use serde::{Deserialize, Serialize};

use super::State;

/// Placing so many groups takes about a millisecond.
const MAX_PLACED_AT_ONCE: usize = 512;

/// Counts the changes that have called for new homes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Placing {
    asked: u64,
    done: u64,
    /// One of those that are not done has taken a node away.
    has_shrunk: bool,
}

/// From the planner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Placement {
    /// Counts only while there are so many `groups`.
    Part { groups: usize, homes: Vec<(GroupId, Members)> },
    /// The homes now suit the changes up to this one, and need this percentage of each disk kept free.
    Done { asked: u64, reserve: u8 },
}

impl State {
    /// The number of the latest change, if the homes have yet to follow it.
    pub fn placement_owed(&self) -> Option<u64> {
        (self.placing.done < self.placing.asked).then_some(self.placing.asked)
    }

    /// Whether `home` is new to the group, and its nodes still take data.
    pub fn may_move(&self, id: GroupId, home: &Members) -> bool {
        let takes_data = |node| self.nodes.get(node).is_some_and(|it| it.takes_data());
        self.map.group(id).is_some_and(|it| it.home != *home) && home.iter().all(takes_data)
    }

    pub(super) fn is_placed_at_once(&self) -> bool {
        self.step.homes_outdated && self.map.groups.len() <= MAX_PLACED_AT_ONCE
    }

    pub(super) fn take_placement(&mut self, placement: Placement) {
        match placement {
            Placement::Part { groups, homes } if groups == self.map.groups.len() => {
                self.step.homes.extend(homes);
            }
            Placement::Done { asked, reserve } if asked == self.placing.asked => {
                self.step.has_shrunk |= take(&mut self.placing.has_shrunk);
                (self.placing.done, self.reserve_needed) = (asked, reserve);
                // A node that has come back in this very entry has yet to be given its groups.
                if !self.step.homes_outdated {
                    self.forget_claims();
                }
            }
            _ => {}
        }
    }

    /// The new homes that this entry gives.
    pub(super) fn take_homes(&mut self) -> BTreeMap<GroupId, Members> {
        if self.is_placed_at_once() {
            let homes = self.moves().into_iter().collect();
            self.forget_claims();
            return homes;
        }
        if self.step.homes_outdated {
            self.placing.asked += 1;
            self.placing.has_shrunk |= self.step.has_shrunk;
        }
        let mut homes = take(&mut self.step.homes);
        homes.retain(|id, home| self.may_move(*id, home));
        homes
    }

    fn forget_claims(&mut self) {
        let takers = self.nodes.values_mut().filter(|node| node.takes_data());
        takers.for_each(|node| node.vacated.clear());
    }
}
