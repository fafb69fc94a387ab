//! Finds the pairs that cannot talk though both can talk to the monitor.
//!
//! A cut is a complaint that goes on while the accused answers the monitor's inquiries. It is healed
//! when the complaints have stopped for a while, which doubles each time that it comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};

use super::World;
use crate::state::Command;

/// A complaint that is not repeated within this long is over.
const REPEAT: Duration = Duration::from_millis(400);
const FIRST_HOLD: Duration = Duration::from_secs(3);
const MOST_DOUBLINGS: u32 = 6;
/// How long a pair's past cuts count against it.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Cuts {
    /// By accused, then accuser.
    quarrels: BTreeMap<NodeId, BTreeMap<Peer, Quarrel>>,
    past: BTreeMap<(Peer, NodeId), Past>,
}

struct Quarrel {
    last_complaint: Time,
    /// When the accused first answered the monitor.
    answered: Option<Time>,
    is_proven: bool,
}

#[derive(Default)]
struct Past {
    last_complaint: Time,
    times_healed: u32,
}

impl Cuts {
    /// Says whether the complaint is explained by a cut that is already known.
    pub fn hear_complaint(&mut self, world: &World, from: Peer, to: NodeId) -> bool {
        let now = world.now;
        if world.state.cuts.contains(&(from, to)) {
            self.past.entry((from, to)).or_default().last_complaint = now;
            return true;
        }
        let fresh = Quarrel { last_complaint: now, answered: None, is_proven: false };
        self.quarrels.entry(to).or_default().entry(from).or_insert(fresh).last_complaint = now;
        false
    }

    /// An accused node has answered an inquiry, as it should within `patience`.
    pub fn hear_answer(&mut self, now: Time, node: NodeId, patience: Duration) {
        for quarrel in self.quarrels.get_mut(&node).into_iter().flat_map(BTreeMap::values_mut) {
            let answered = *quarrel.answered.get_or_insert(now);
            quarrel.is_proven |= quarrel.last_complaint - answered >= patience;
        }
    }

    pub fn decide(&mut self, world: &World, commands: &mut Vec<Command>) {
        let now = world.now;
        for &(from, to) in &world.state.cuts {
            let past = self.past.entry((from, to)).or_default();
            if now - past.last_complaint >= FIRST_HOLD * (1 << past.times_healed) {
                past.times_healed = (past.times_healed + 1).min(MOST_DOUBLINGS);
                commands.push(Command::Cut { from, to, healed: true });
            }
        }
        self.past.retain(|_, past| now - past.last_complaint < MEMORY);
        self.quarrels.retain(|&to, quarrels| {
            quarrels.retain(|&from, quarrel| {
                if quarrel.is_proven {
                    self.past.entry((from, to)).or_default().last_complaint = now;
                    commands.push(Command::Cut { from, to, healed: false });
                }
                !quarrel.is_proven && now - quarrel.last_complaint < REPEAT
            });
            !quarrels.is_empty()
        });
    }
}
