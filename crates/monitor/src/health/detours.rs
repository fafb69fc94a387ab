//! Moving primaries so that writes do without a slow path between two healthy ends.
//!
//! A path that is not used shows nothing, so a detour simply ends after a probation. If the path is
//! still slow, it is blamed again within a second, and for twice as long.

use std::collections::BTreeMap;

use ballast_map::{NodeId, Peer, Time};

use super::judgement::FIRST_PROBATION;
use crate::state::{Command, State};

/// So that no one accuser can reshuffle the cluster.
const MAX_FOR_EACH_ACCUSER: usize = 2;
/// The planner looks at every detour for every group that it plans.
const MAX_IN_ALL: usize = 32;
const MAX_DOUBLINGS: u32 = 8;

type Path = (Peer, NodeId);

/// The command for a detour, unless there is one already or there are too many.
pub fn begin(state: &State, (from, to): Path) -> Option<Command> {
    let back = if let Peer::Node(from) = from { Some((Peer::Node(to), from)) } else { None };
    let is_known = |path: &Path| *path == (from, to) || Some(*path) == back;
    let is_own = |(other, _): &&Path| match (*other, from) {
        (Peer::Gateway(lane), Peer::Gateway(own)) => lane.number == own.number,
        (other, own) => other == own,
    };
    let has_room = state.detours.iter().filter(is_own).count() < MAX_FOR_EACH_ACCUSER
        && state.detours.len() < MAX_IN_ALL;
    let reason = Some("answers on that path are overdue, and on others they are not".into());
    (has_room && !state.detours.iter().any(is_known)).then_some(Command::Detour {
        from,
        to,
        reason,
    })
}

/// When each path's last detour began, how many it has had, and whether that one stands.
#[derive(Default)]
pub struct Detours(BTreeMap<Path, (Time, u32, bool)>);

impl Detours {
    /// Ends the detours whose probations are over. A path's past is forgotten after as long again.
    pub fn expire(&mut self, now: Time, state: &State) -> Vec<Command> {
        for path in &state.detours {
            let past = self.0.entry(*path).or_default();
            if let (_, count, false) = *past {
                *past = (now, (count + 1).min(MAX_DOUBLINGS), true);
            }
        }
        let mut ends = Vec::new();
        self.0.retain(|&(from, to), (began, count, stands)| {
            let probation = FIRST_PROBATION * (1 << (*count - 1));
            *stands = state.detours.contains(&(from, to));
            if *stands && now - *began >= probation {
                ends.push(Command::Detour { from, to, reason: None });
            }
            now - *began < probation * 2
        });
        ends
    }
}
