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

/// When each path was last blamed, and how often it has been.
#[derive(Default)]
pub struct Detours(BTreeMap<Path, (Time, u32)>);

impl Detours {
    pub fn blame(&mut self, now: Time, state: &State, (from, to): Path) -> Option<Command> {
        let back = if let Peer::Node(from) = from { Some((Peer::Node(to), from)) } else { None };
        let is_known = |path: &Path| *path == (from, to) || Some(*path) == back;
        let is_own = |(other, _): &&Path| match (*other, from) {
            (Peer::Gateway(lane), Peer::Gateway(own)) => lane.number == own.number,
            (other, own) => other == own,
        };
        let own = state.detours.iter().filter(is_own).count();
        if state.detours.iter().any(is_known)
            || own >= MAX_FOR_EACH_ACCUSER
            || state.detours.len() >= MAX_IN_ALL
        {
            return None;
        }
        let (blamed, offences) = self.0.entry((from, to)).or_default();
        (*blamed, *offences) = (now, *offences + 1);
        let reason = Some("answers on that path are overdue, and on others they are not".into());
        Some(Command::Detour { from, to, reason })
    }

    /// Ends the detours whose probations are over. A path's past is forgotten after as long again.
    pub fn expire(&mut self, now: Time, state: &State) -> Vec<Command> {
        let served = |(blamed, offences): (Time, u32)| {
            let doublings = offences.saturating_sub(1).min(MAX_DOUBLINGS);
            (now - blamed).div_duration_f64(FIRST_PROBATION * (1 << doublings))
        };
        let has_served = |path: &&Path| served(*self.0.entry(**path).or_insert((now, 1))) >= 1.0;
        let over = state.detours.iter().filter(has_served);
        let ends = over.map(|&(from, to)| Command::Detour { from, to, reason: None }).collect();
        self.0.retain(|_, past| served(*past) < 2.0);
        ends
    }
}
