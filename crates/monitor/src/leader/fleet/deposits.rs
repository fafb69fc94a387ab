//! Asks lanes for their proofs of groups whose members have all gone silent, and puts those in the log.
//!
//! The map cannot tell the lanes that: a leader that hears no node declares none down. Nobody is
//! trusted here. A proof counts only if a primary made it, and a deposit ends no wait.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{GatewayId, GroupId, Incarnation, NodeId, Peer, Time};
use ballast_wire::Message;
use ballast_wire::client::Reminder;
use ballast_wire::control::ToGateway;
use ballast_wire::old_disks::{Deposit, KeptProof, Proof};
use ballast_wire::relay::{Carrier, Relay};

use super::liveness::Liveness;
use crate::leader::World;
use crate::leader::access::gateways::Gateways;
use crate::state::Command;

/// Several heartbeats.
const SILENCE: Duration = Duration::from_millis(1500);
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// After a question, and after a lane's last page: an acknowledgement may have been on its way to it.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
const MAX_ASKED_IN_TICK: usize = 16;

#[derive(Default)]
pub struct Deposits {
    /// The members of the groups that have none that is heard.
    silent: Arc<BTreeSet<NodeId>>,
    next_review: Time,
    /// A new one begins whenever another node joins those.
    round: u64,
    /// When to ask each life next in this round, and from which group on.
    turns: BTreeMap<(GatewayId, Incarnation), (Time, GroupId)>,
    /// Apart from that of relays, which are more urgent.
    ration: Carrier,
    pending: BTreeMap<GroupId, Proof>,
}

impl Deposits {
    pub fn new(term: u64) -> Self {
        Self { round: term << 40, ..Self::default() }
    }

    /// Asks those that have been due for longest.
    pub fn tick(&mut self, world: &mut World, liveness: &Liveness, gateways: &Gateways) {
        let (now, state) = (world.now, world.state);
        if now >= self.next_review {
            self.review(world, liveness);
        }
        if self.silent.is_empty() {
            return self.turns.clear();
        }
        let lives = state.map.gateways.iter().map(|(lane, life)| (*lane, *life));
        let turn = |life| self.turns.get(&life).copied().unwrap_or((Time(0), GroupId(0)));
        let mut due: Vec<_> = lives.map(|life| (turn(life), life)).collect();
        due.retain(|((due, _), life)| now >= *due && gateways.is_up(now, *life));
        due.sort_unstable();
        for ((_, first), life) in due.into_iter().take(MAX_ASKED_IN_TICK) {
            self.turns.insert(life, (now + ASK_AGAIN.0, first));
            let (round, silent) = (self.round, self.silent.clone());
            world.tell_gateway(life.0, ToGateway::AskDeposit { round, first, silent });
        }
    }

    /// The lane's boot must wait for the nodes, which is just when its predecessor's proofs are needed.
    pub fn ask_heir(&self, world: &mut World, lane: GatewayId) {
        if let Some(gateway) = world.state.gateways.get(&lane).filter(|_| !self.silent.is_empty()) {
            let (round, first, silent) = (gateway.latest.0, GroupId(0), Arc::default());
            world.tell_gateway(lane, ToGateway::AskDeposit { round, first, silent });
        }
    }

    fn review(&mut self, world: &World, liveness: &Liveness) {
        let (now, state) = (world.now, world.state);
        let is_unheard = |node: &NodeId| liveness.silence(now, *node) >= SILENCE;
        let unheard: BTreeSet<_> = state.nodes.keys().copied().filter(is_unheard).collect();
        let is_dark = |group: GroupId| {
            let members = &state.map.groups[group.0 as usize].acting;
            members.iter().all(|node| unheard.contains(node)).then_some(members)
        };
        let is_silent = |node: &NodeId| {
            state.groups_of(*node).filter_map(is_dark).any(|members| members.contains(node))
        };
        let silent: BTreeSet<_> = unheard.iter().copied().filter(is_silent).collect();
        if !silent.is_subset(&self.silent) {
            self.round += 1;
            self.turns.clear();
        }
        self.turns.retain(|(lane, life), _| state.is_current(*lane, *life));
        (self.silent, self.next_review) = (Arc::new(silent), now + REVIEW_EVERY);
    }

    /// A page that is over the ration, or would make too large an entry, is asked for again. A lane that
    /// was not asked may not know who has restarted, so those members are shown its proofs at once.
    pub fn hear(&mut self, world: &mut World, lane: GatewayId, deposit: Deposit) {
        let Deposit { round, proofs, next } = deposit;
        let (state, map) = (world.state, &world.state.map);
        let splits_since =
            |kept: &KeptProof| map.group_bits(kept.proof.group.pool()).checked_sub(kept.group_bits);
        let count = proofs.iter().map(|it| 1 << splits_since(it).unwrap_or(0)).sum();
        if count + self.pending.len() > Reminder::MAX_PROOFS
            || !self.ration.charge(world.now, lane.number, count)
        {
            return;
        }
        let known = proofs.into_iter().filter(|kept| splits_since(kept).is_some());
        let all = known.flat_map(|kept| kept.for_each_child(map).map(move |proof| (kept, proof)));
        let mut relays = BTreeMap::<NodeId, Vec<Proof>>::new();
        for (kept, proof) in all.filter(|(_, proof)| state.is_good(*proof)) {
            let members = &map.groups[proof.group.0 as usize].acting;
            if members.iter().any(|node| self.silent.contains(node)) && state.is_news(proof) {
                let pending = self.pending.entry(proof.group).or_insert(proof);
                if pending.acknowledged < proof.acknowledged {
                    *pending = proof;
                }
            }
            for &node in members.iter().filter(|node| map.is_alive(**node)) {
                if state.incarnation_of(node) > Some(kept.last_boot) {
                    relays.entry(node).or_default().push(proof);
                }
            }
        }
        for (to, proofs) in relays {
            if self.ration.charge(world.now, lane.number, 0) {
                world.outbox.push_back((Peer::Node(to), Message::Relay(Relay { to, proofs })));
            }
        }
        let life = map.gateways.get(&lane).filter(|_| round == Some(self.round));
        if let Some(turn) = life.and_then(|life| self.turns.get_mut(&(lane, *life))) {
            *turn = next.map_or((world.now + ASK_AGAIN.1, GroupId(0)), |next| (world.now, next));
        }
    }

    pub fn decide(&mut self, commands: &mut Vec<Command>) {
        if !self.pending.is_empty() {
            commands.push(Command::Deposit(take(&mut self.pending).into_values().collect()));
        }
    }
}
