//! Gives each node that starts an incarnation.
//!
//! A boot is believed only if it echoes an inquiry made since the node's last boot. A stray one from
//! a dead process would end a live incarnation, and its outdated mark would have a good disk called
//! old.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::control::{Boot, Rejection, ToNode};

use super::liveness::Liveness;
use super::marks::Marks;
use super::twins::{Applicant, Twins};
use super::welcomes::Welcomes;
use crate::leader::World;
use crate::state::Command;

/// In a cold start boots are gathered until they pause for this long, so that each group begins one
/// interval instead of three; but not once the leader is this old.
const GATHER: (Duration, Duration) = (Duration::from_millis(700), Duration::from_secs(30));
/// A new node is compared with every other, so one entry takes only so many of a new cluster's.
const MAX_FOUNDERS: usize = 256;
/// Several times as long as a node waits for writers after its start.
const LATELY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Boots {
    challenges: BTreeMap<NodeId, u64>,
    believed: BTreeMap<NodeId, Boot>,
    /// Those that are to be welcomed, if the state has them by then.
    proposed: Vec<(NodeId, u64)>,
    welcomes: Welcomes,
    /// When this leader last proposed each node's boot.
    started: BTreeMap<NodeId, Time>,
    /// When a node last booted.
    pub latest: Time,
    pub twins: Twins,
}

impl Boots {
    pub fn hear(&mut self, world: &mut World, liveness: &mut Liveness, node: NodeId, boot: Boot) {
        let nonce = boot.nonce;
        let is_waiting = self.believed.get(&node).is_some_and(|known| known.nonce == nonce);
        if is_waiting {
            return liveness.hear_boot_again(world.now, node);
        }
        let has_booted = world.state.nodes.get(&node).is_some_and(|it| it.nonce == nonce);
        if has_booted && self.welcomes.is_large(world.state, node) {
            if !self.welcomes.is_on_its_way(world.now, node) {
                self.welcomes.owe(node, nonce);
            }
            return liveness.hear_boot_again(world.now, node);
        }
        if self.proposed.contains(&(node, nonce)) || self.welcome_one(world, node, nonce) {
            return;
        }
        let forgotten = world.state.has_forgotten_pool_of(node, &boot);
        let objection = world.state.objection_to(node, &boot);
        if let Some(reason) = objection.or(forgotten.then_some(Rejection::ForgottenPool)) {
            return world.tell_node(node, ToNode::Rejected { nonce, reason });
        }
        let applicant = Applicant { nonce, address: boot.address, lineage: Some(boot.lineage) };
        if !self.twins.admit(world, liveness, node, applicant) {
            return;
        }
        let inquiry = *self.challenges.entry(node).or_insert_with(|| liveness.next_inquiry());
        if boot.inquiry == inquiry {
            self.challenges.remove(&node);
            self.believed.insert(node, boot);
            self.latest = world.now;
            liveness.hear_boot(world.now, node);
        } else {
            world.tell_node(node, ToNode::Inquire { inquiry });
        }
    }

    /// The last mark of the incarnation before goes in first, so that the disk is judged by it.
    pub fn decide(
        &mut self,
        world: &World,
        liveness: &Liveness,
        marks: &Marks,
        commands: &mut Vec<Command>,
    ) {
        let more_are_coming = world.now - self.latest < GATHER.0 && world.now - Time(0) < GATHER.1;
        // Nobody may be dropped in favour of a node whose disk has yet to be judged.
        let may_wait = more_are_coming && commands.is_empty();
        if self.believed.is_empty() || may_wait && liveness.awaits_many(world) {
            return;
        }
        let waiting = self.arrivals_that_wait(world, liveness);
        let most = if world.state.map.groups.is_empty() { MAX_FOUNDERS } else { usize::MAX };
        let ready = self.believed.extract_if(.., |node, _| !waiting.contains(node));
        for (node, mut boot) in ready.take(most) {
            // A whole cluster that has been restored from a copy is behind its markers, and must come up.
            boot.behind_marker &=
                !world.consensus.was_behind_marker() || marks.has_heard(world.state, node);
            self.proposed.push((node, boot.nonce));
            self.started.insert(node, world.now);
            commands.extend(marks.unsaved(world.state, node));
            commands.push(Command::Boot(node, Box::new(boot)));
        }
    }

    /// A node that arrives at a live node's address is taken to be on that one's machine. So it waits
    /// while a holder is alive only in the map, until that has been heard or declared down.
    fn arrivals_that_wait(&self, world: &World, liveness: &Liveness) -> BTreeSet<NodeId> {
        let state = world.state;
        let all =
            self.believed.iter().map(|(id, it)| (*id, state.holders_of_new_addresses(*id, it)));
        let mut arrivals: Vec<_> = all.filter(|(_, holders)| !holders.is_empty()).collect();
        let mut waiting = BTreeSet::new();
        // A holder that waits itself has left that address, though the map does not say so yet.
        while let Some(at) = arrivals.iter().position(|(_, holders)| {
            let is_there =
                |it: &NodeId| liveness.is_heard_lately(world.now, *it) && !waiting.contains(it);
            let mut alive = holders.iter().filter(|it| state.map.is_alive(**it)).peekable();
            alive.peek().is_some() && !alive.any(is_there)
        }) {
            waiting.insert(arrivals.swap_remove(at).0);
        }
        waiting
    }

    /// Whether the node may still be waiting for writers. Any may have started just before the election.
    pub fn may_have_just_started(&self, now: Time, node: NodeId) -> bool {
        now - self.started.get(&node).copied().unwrap_or_default() < LATELY
    }

    /// All earlier proposals have been applied.
    pub fn welcome(&mut self, world: &mut World, liveness: &mut Liveness) {
        for (node, nonce) in std::mem::take(&mut self.proposed) {
            if self.welcomes.is_large(world.state, node) {
                self.welcomes.owe(node, nonce);
            } else if self.welcome_one(world, node, nonce) {
                liveness.hear_boot(world.now, node);
            }
        }
    }

    pub fn owes_welcomes(&self) -> bool {
        !self.welcomes.is_empty()
    }

    pub fn send_large_welcomes(&mut self, world: &mut World, liveness: &mut Liveness) {
        while world.outflow.has_room()
            && let Some((node, nonce)) = self.welcomes.take(world.now)
        {
            if self.welcome_one(world, node, nonce) {
                liveness.hear_boot(world.now, node);
                world
                    .outflow
                    .note_sent(node.into(), self.welcomes.writers(world.state, node).bytes);
            }
        }
    }

    /// Says whether this boot is the one that began the node's present incarnation.
    fn welcome_one(&mut self, world: &mut World, node: NodeId, nonce: u64) -> bool {
        let state = world.state;
        let Some(record) = state.nodes.get(&node).filter(|record| record.nonce == nonce) else {
            return false;
        };
        let incarnation = state.map.nodes[&node].incarnation;
        let (epoch, disk, key) =
            (state.map.epoch, record.age, state.key_of(state.map.pool_of(node)));
        let (unbroken_since, checksum_key) = (record.unbroken_since, state.checksum_key);
        world.tell_node(
            node,
            ToNode::Welcome {
                nonce,
                incarnation,
                epoch,
                disk,
                unbroken_since,
                scrubbed: record.progress.scrubbed,
                key,
                checksum_key,
                writers: self.welcomes.writers(state, node).list.clone(),
                proofs: state.deposits_for(node),
            },
        );
        true
    }
}
