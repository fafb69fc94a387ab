//! Finds the pairs that cannot talk though both can talk to the monitor.
//!
//! A cut is a silence, timed by whoever complains of it, through which the leader went on hearing
//! both. Tenants seldom wait for this verdict: a node that is cut off from many is on leave by then,
//! and a single path has a detour. A cut is healed when the complaints have stopped for a while, which
//! doubles each time that it comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::{Budget, Price};

use super::World;
use super::liveness::Liveness;
use crate::state::Command;

/// A cut moves no data at first, so it needs only a part of the silence that a death does.
const PROOFS_IN_A_DEATH: u32 = 4;
/// Each cut has groups planned again. So they are made and healed in batches, and at a bounded rate.
const BATCH: Duration = Duration::from_millis(100);
const OF_FLEET: Price = Price::one_in(Duration::from_millis(10), 256);
const OF_ACCUSER: Price = Price::one_in(Duration::from_millis(200), 32);
const FIRST_HOLD: Duration = Duration::from_secs(3);
const MAX_DOUBLINGS: u32 = 6;
/// How long a pair's past cuts count against it.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Cuts {
    /// When the leader first heard of each silence, and when it last did.
    suspected: BTreeMap<(Peer, NodeId), (Time, Time)>,
    proven: BTreeSet<(Peer, NodeId)>,
    past: BTreeMap<(Peer, NodeId), Past>,
    of_fleet: Budget,
    of_accusers: BTreeMap<Peer, Budget>,
    next_batch: Time,
}

#[derive(Default)]
struct Past {
    last_complaint: Time,
    times_healed: u32,
}

impl Cuts {
    /// Says whether the complaint is explained by a cut that is already known.
    pub fn hear_complaint(
        &mut self,
        world: &World,
        liveness: &Liveness,
        pair: (Peer, NodeId),
        silence: Duration,
    ) -> bool {
        let (now, proof) = (world.now, liveness.down_after() / PROOFS_IN_A_DEATH);
        let is_known = world.state.cuts.contains(&pair);
        if is_known {
            self.past.entry(pair).or_default().last_complaint = now;
        } else if !silence.is_zero() {
            let (first, last) = self.suspected.entry(pair).or_insert((now, now));
            (*first, *last) = ((now - silence).max(*first), now);
            if now - *first >= proof && liveness.has_been_steady(now, pair.1, *first, proof) {
                self.proven.insert(pair);
            }
        }
        is_known
    }

    /// In a fleet that `is_starved` a silence proves nothing, and moving primaries would add to the load.
    pub fn decide(&mut self, world: &World, is_starved: bool, commands: &mut Vec<Command>) {
        let now = world.now;
        if now < self.next_batch {
            return;
        }
        self.next_batch = now + BATCH;
        for &(from, to) in &world.state.cuts {
            let past = self.past.entry((from, to)).or_default();
            if now - past.last_complaint >= FIRST_HOLD * (1 << past.times_healed) {
                past.times_healed = (past.times_healed + 1).min(MAX_DOUBLINGS);
                commands.push(Command::Cut { from, to, healed: true });
            }
        }
        self.suspected.retain(|_, (_, last)| now - *last < FIRST_HOLD);
        self.of_accusers.retain(|_, budget| !budget.is_full(now));
        self.past.retain(|_, past| now - past.last_complaint < MEMORY);
        for (from, to) in std::mem::take(&mut self.proven) {
            let own = self.of_accusers.entry(from.credential()).or_default();
            if !is_starved && own.take(now, OF_ACCUSER) && self.of_fleet.take(now, OF_FLEET) {
                self.past.entry((from, to)).or_default().last_complaint = now;
                commands.push(Command::Cut { from, to, healed: false });
            }
        }
    }
}
