//! Each pool has a [`Health`] of its own, so a node is only ever compared with the nodes of its pool.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Peer, PoolId, Time};
use ballast_wire::vitals::{ProbeAnswer, Vitals};
use ballast_wire::{Delay, Outbox, Straggling};

use super::Health;
use crate::state::{Command, State};

pub struct Healths {
    default: Health,
    named: BTreeMap<PoolId, Health>,
}

impl Healths {
    pub fn new(state: &State) -> Self {
        let mut all = Self { default: Health::new(state, PoolId::DEFAULT), named: BTreeMap::new() };
        all.follow_pools(state);
        all
    }

    /// That of the node's pool. It is an empty one, or another's, until that pool has had a review.
    pub fn of(&self, node: NodeId) -> &Health {
        self.named.values().find(|it| it.records.contains_key(&node)).unwrap_or(&self.default)
    }

    fn of_mut(&mut self, node: NodeId) -> &mut Health {
        let named = self.named.values_mut().find(|it| it.records.contains_key(&node));
        named.unwrap_or(&mut self.default)
    }

    fn all(&self) -> impl Iterator<Item = &Health> {
        std::iter::once(&self.default).chain(self.named.values())
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Health> {
        std::iter::once(&mut self.default).chain(self.named.values_mut())
    }

    fn follow_pools(&mut self, state: &State) {
        for &pool in state.map.groups.named.keys() {
            self.named.entry(pool).or_insert_with(|| Health::new(state, pool));
        }
    }

    pub fn handle_heartbeat(&mut self, now: Time, node: NodeId, vitals: Option<Box<Vitals>>) {
        self.of_mut(node).handle_heartbeat(now, node, vitals);
    }

    pub fn handle_silence(&mut self, node: NodeId, lasted: Duration) {
        self.of_mut(node).handle_silence(node, lasted);
    }

    /// Each takes the delays of its own nodes.
    pub fn handle_delays(
        &mut self,
        now: Time,
        state: &State,
        report: (Peer, Vec<Delay>),
        out: &mut Outbox,
    ) {
        self.named.values_mut().for_each(|it| it.handle_delays(now, state, report.clone(), out));
        self.default.handle_delays(now, state, report, out);
    }

    pub fn suspect(
        &mut self,
        now: Time,
        state: &State,
        suspicion: (Peer, NodeId, Duration),
        out: &mut Outbox,
    ) {
        let health = self.of_mut(suspicion.1);
        if health.pool == state.map.pool_of(suspicion.1) {
            health.suspect(now, state, suspicion, out);
        }
    }

    pub fn handle_probed(
        &mut self,
        now: Time,
        state: &State,
        answer: (NodeId, ProbeAnswer),
        out: &mut Outbox,
    ) -> Option<Duration> {
        self.of_mut(answer.0).handle_probed(now, state, answer, out)
    }

    /// Each takes those of its own pool.
    pub fn handle_stragglers(
        &mut self,
        now: Time,
        state: &State,
        report: (NodeId, Vec<Straggling>),
        out: &mut Outbox,
    ) {
        self.named
            .values_mut()
            .for_each(|it| it.handle_stragglers(now, state, report.clone(), out));
        self.default.handle_stragglers(now, state, report, out);
    }

    pub fn handle_pong(&mut self, now: Time, state: &State, node: NodeId, token: u64) {
        self.all_mut().for_each(|it| it.handle_pong(now, state, node, token));
    }

    pub fn decide_stops(
        &mut self,
        now: Time,
        state: &State,
        commands: &mut Vec<Command>,
        out: &mut Outbox,
    ) {
        self.all_mut().for_each(|it| it.decide_stops(now, state, commands, out));
    }

    pub fn poll_timeout(&self) -> Time {
        self.all().map(Health::poll_timeout).fold(Time::NEVER, Time::min)
    }

    pub fn advance(&mut self, now: Time, state: &State) -> Vec<NodeId> {
        self.all_mut().flat_map(|it| it.advance(now, state)).collect()
    }

    pub fn tick(&mut self, now: Time, state: &State, round_trip: Duration, out: &mut Outbox) {
        self.follow_pools(state);
        self.all_mut().for_each(|it| it.tick(now, state, round_trip, out));
    }

    pub fn excuse_all(&mut self, now: Time) {
        self.all_mut().for_each(|it| it.excuse_all(now));
    }

    pub fn has_news(&self) -> bool {
        self.all().any(Health::has_news)
    }

    pub fn decide_lagging(
        &mut self,
        now: Time,
        state: &State,
        commands: &mut Vec<Command>,
        out: &mut Outbox,
    ) {
        self.all_mut().for_each(|it| it.decide_lagging(now, state, commands, out));
    }

    pub fn decide_verdicts(&mut self, commands: &mut Vec<Command>) {
        self.all_mut().for_each(|it| it.decide_verdicts(commands));
    }
}
