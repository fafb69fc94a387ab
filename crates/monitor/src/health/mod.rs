//! Finding the nodes that are slow: a quick reflex, and a calm judgement on top of it.
//!
//! Whoever is kept waiting names a suspect. The suspect and two controls are then given one of the
//! `probes`, and the `reflex` makes it *lagging* if it is far behind them. Delays that probes do not
//! show add up in the `ledger`, which blames a node, or one path for which `detours` moves primaries.
//! Lagging costs milliseconds and moves no data, so it may be wrong, and gets a leave if that is `worth` it. The `judgement` sidelines a node
//! that has lagged much, if there is `proof` that it was slow itself, and as far as the `ration` allows.
//! Where lags say nothing, because all are short of processors, `trials` of the disk alone still do.
//!
//! Probes wait in the leader's own queue, so load excuses them. `stops` needs no excuse, since it only counts
//! the reports of those who wait. From those, `holds` keeps a starved host out, and `give_way` brings a slow
//! node back where a stopped one needs its place.
//!
//! Only the outcomes go through Raft. A new leader starts with no evidence.

mod detours;
mod explain;
mod give_way;
mod holds;
pub mod judgement;
mod ledger;
mod overload;
mod pools;
mod probes;
mod proof;
mod ration;
mod reflex;
mod stops;
mod trials;
mod worth;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Incarnation, NodeId, NodeState, Peer, PoolId, Time};
use ballast_wire::leave::Leave;
use ballast_wire::vitals::{ProbeAnswer, Vitals};
use ballast_wire::{Allowance, Delay, Outbox};

use self::detours::Detours;
use self::explain::Timings;
use self::give_way::{Recall, Recalls};
use self::holds::Holds;
use self::judgement::{Circumstance, Conduct, Verdict};
use self::ledger::{Account, Accusers, Culprit};
pub use self::pools::Healths;
use self::probes::{Control, Probes};
use self::proof::{Proof, Standard};
use self::ration::Ration;
use self::reflex::{Norms, Reflex};
use self::stops::Stops;
use self::trials::{Limits, Trials};
use self::worth::{Case, Purse};
use crate::consensus::TICK;
use crate::leader::Place;
use crate::state::{Command, NodeCommand, State};

/// How often evidence fades, and the fleet's norms are taken.
const REVIEW: Duration = Duration::from_millis(50);
/// A review looks at every node, so a large fleet has fewer.
const REVIEW_FOR_EACH: Duration = Duration::from_micros(100);
/// Under load every node is named all the time. Each probe that an accuser starts costs this much
/// time, and so much may be owed. Beyond that, only a wait that is as long as the debt starts one.
const PROBE_PRICE: Duration = Duration::from_millis(1);
const PROBE_CREDIT: Duration = Duration::from_millis(100);
/// How many nodes in doubt are probed in one tick, and how many others.
const MAX_WATCHED: usize = 32;
/// In a large fleet a probe's price is the first of these times as high, and the second times fewer are sent unasked.
const WHERE_SCARCE: (u32, usize) = (10, 3);
/// How long an excuse for all may outlast its cause.
const MAX_EXCUSE: Duration = Duration::from_secs(10);
/// Routine probes reach every node within so many of the monitor's ticks.
const TICKS_IN_A_ROUND: usize = 10;
/// A node that has sent no heartbeat for this long is not running, or is cut off.
const UNHEARD: Duration = Duration::from_millis(600);
/// A probe that takes this long is waiting for the disk, if an inquiry has been answered meanwhile.
const STALLED: Duration = Duration::from_millis(100);
/// If most nodes' probes have been out for this long, all have stalled together.
const COMMON_STALL: Duration = Duration::from_millis(500);
/// A silence that lasts this long is a cut, whether or not that has been proven.
const CUT: Duration = Duration::from_secs(1);

/// That of one pool.
#[derive(Default)]
pub struct Health {
    pool: PoolId,
    records: BTreeMap<NodeId, Record>,
    stops: Stops,
    holds: Holds,
    recalls: Recalls,
    probes: Probes,
    /// When the probes that accusers have started will have been paid for.
    probes_paid_at: Time,
    /// No probe runs out of time before this.
    next_deadline: Time,
    accusers: Accusers,
    detours: Detours,
    norms: Norms,
    standard: Standard,
    limits: Limits,
    excused_until: Time,
    /// The median node's account in the ledger.
    usual_delay: Duration,
    last_review: Time,
    /// The nodes whose lagging the state may have yet to hear of.
    changed: BTreeSet<NodeId>,
    has_news: bool,
    /// The nodes that have been told that they may return: from which leave, and when.
    released: std::collections::BTreeMap<NodeId, (ballast_map::Epoch, Time)>,
    purse: Purse,
    ration: Ration,
    verdicts: Vec<Command>,
}

/// All that is known of one node.
#[derive(Default)]
struct Record {
    incarnation: Incarnation,
    heard: Time,
    reflex: Reflex,
    case: Case,
    recall: Option<Recall>,
    account: Account,
    conduct: Conduct,
    proof: Proof,
    timings: Timings,
    trials: Trials,
}

impl Record {
    fn lags_slightly(&self, now: Time, ack: Duration) -> bool {
        self.reflex.trails_on_the_way(now) && self.case.is_slight(now, ack)
    }

    fn forget(&mut self) {
        self.conduct.forget();
        self.proof.forget();
    }
}

impl Health {
    /// It is ready to probe at once, since tenants may have waited through the election.
    pub fn new(state: &State, pool: PoolId) -> Self {
        let mut health = Self { pool, ..Self::default() };
        health.review(Time(0), state, Duration::ZERO);
        health
    }

    pub fn handle_heartbeat(&mut self, now: Time, node: NodeId, vitals: Option<Box<Vitals>>) {
        if let Some(record) = self.records.get_mut(&node) {
            record.heard = now;
            let Some(vitals) = vitals else { return };
            let slowness = record.reflex.slowness(&self.norms);
            record.proof.handle_unfinished(vitals.probe, slowness, &self.standard);
            record.trials.add(now, &vitals, self.limits);
            record.timings.add(*vitals);
        }
    }

    /// Another node has heard nothing at all from `node` for so long.
    pub fn handle_silence(&mut self, node: NodeId, lasted: Duration) {
        if let Some(record) = self.records.get_mut(&node).filter(|_| lasted >= CUT) {
            record.proof.forget_peers();
        }
    }

    /// `accuser` has been kept waiting.
    pub fn handle_delays(
        &mut self,
        now: Time,
        state: &State,
        (accuser, delays): (Peer, Vec<Delay>),
        out: &mut Outbox,
    ) {
        let place = Place::of(state, accuser);
        for delay in delays.into_iter().take(Delay::MAX_IN_REPORT) {
            let is_judged = state.map.settings.isolation && state.map.is_alive(delay.node);
            let Some(record) = self.records.get_mut(&delay.node).filter(|_| is_judged) else {
                continue;
            };
            let is_excused = now < self.excused_until || delay.overdue <= self.norms.grace;
            let place = (accuser != delay.node.into()).then_some(place);
            if !is_excused && !record.reflex.is_saturated() {
                let limit = ledger::limit(self.usual_delay, self.norms.ack);
                // Accusers take seconds to learn that every node has become slower. Probes show it sooner.
                let overdue = delay.overdue.saturating_sub(self.norms.excess);
                record.proof.handle_delay(now, ((accuser, place), overdue), limit);
            }
            if !is_excused && record.reflex.may_be_charged(now - delay.age) {
                let charged = record.account.charge(now, (accuser, place), delay.overdue);
                self.accusers.charge(accuser, charged);
                self.blame(now, state, delay.node);
            }
            self.suspect(now, state, (accuser, delay.node, delay.overdue), out);
        }
    }

    /// `accuser` is waiting for `node` now, and has for `waited`.
    pub fn suspect(
        &mut self,
        now: Time,
        state: &State,
        (accuser, node, waited): (Peer, NodeId, Duration),
        out: &mut Outbox,
    ) {
        if let Some(record) = self.records.get_mut(&node) {
            let had_several = record.case.has_several_accusers(now);
            record.case.hear(now, accuser);
            let has_several = record.case.has_several_accusers(now);
            self.has_news |= has_several && !had_several && self.changed.contains(&node);
        }
        let is_new = state.map.settings.isolation && !self.probes.is_probing(node);
        let debt = self.probes_paid_at - now;
        if is_new
            && debt.saturating_sub(PROBE_CREDIT) <= waited
            && self.accusers.may_start_probe(accuser)
        {
            let times = if Allowance::is_scarce(&state.map) { WHERE_SCARCE.0 } else { 1 };
            self.probes_paid_at = now + debt + PROBE_PRICE * times;
            self.probes.start(now, state, node, out);
        }
        if self.probes.mark_awaited(node) {
            self.next_deadline = self.next_deadline.min(self.deadline_of(node));
        }
    }

    /// Returns what the probe took, unless the answer is to none that is under way.
    pub fn handle_probed(
        &mut self,
        now: Time,
        state: &State,
        (node, answer): (NodeId, ProbeAnswer),
        out: &mut Outbox,
    ) -> Option<Duration> {
        let record = self.records.get_mut(&node)?;
        let probe = self.probes.finish(node, answer.number)?;
        let took = now - probe.sent;
        self.stops.handle_probed(node);
        let excess = record.reflex.excess(took, &self.norms);
        let borne_out = record.reflex.bear_out(took, &answer);
        let control = Control { excess, borne_out, hiccup: answer.hiccup };
        let compared = self.probes.compare(state, node, control);
        let bars = record.reflex.bars(probe.control.unwrap_or_default(), &self.norms);
        record.proof.handle_answer(now, (took, &answer), bars, &self.standard);
        record.reflex.handle_answer(now, took, probe.control, answer, &self.norms);
        tracing::trace!(%node, ?took, ?answer, stuck = record.reflex.is_stuck(), "probed");
        if record.reflex.has_just_stalled() || record.reflex.is_stuck() && acts(state, node) {
            record.conduct.feel(record.reflex.stall());
        }
        if now >= record.reflex.next_probe(&self.norms) {
            self.probes.start(now, state, node, out);
        }
        self.note_change(now, state, node);
        let deadlines = compared.into_iter().map(|other| self.deadline_of(other));
        self.next_deadline = deadlines.fold(self.next_deadline, Time::min);
        Some(took)
    }

    /// When [`Health::advance`] must next be called, if that is before the monitor's next tick.
    pub fn poll_timeout(&self) -> Time {
        self.next_deadline
    }

    /// Finds the nodes whose probes have just run out of time. Returns those whose probes are about to.
    pub fn advance(&mut self, now: Time, state: &State) -> Vec<NodeId> {
        if now < self.next_deadline {
            return Vec::new();
        }
        let (mut warned, mut next_deadline) = (Vec::new(), Time::NEVER);
        for node in self.probes.iter().map(|(node, _)| node).collect::<Vec<_>>() {
            let is_due = now >= self.deadline_of(node);
            let pays =
                || self.purse.pays_for_early_call(now, &state.map, node, &self.records[&node].case);
            if is_due && self.probes.warn(now, node, pays) {
                warned.push(node);
            }
            let deadline = self.deadline_of(node);
            if now < deadline {
                next_deadline = next_deadline.min(deadline);
                continue;
            }
            if self.would_join_a_wave(now, node) {
                next_deadline = next_deadline.min(now + reflex::CLOSE_WATCH);
                continue;
            }
            let reflex = &mut self.records.get_mut(&node).expect("it has a deadline").reflex;
            tracing::debug!(%node, ?reflex, norms = ?self.norms, "stuck");
            reflex.stick(now);
            self.note_change(now, state, node);
        }
        self.next_deadline = next_deadline;
        warned
    }

    /// Whether so many others have just turned stuck that this node's probe is given [longer](overload::WAVE).
    fn would_join_a_wave(&self, now: Time, node: NodeId) -> bool {
        let is_recent = |since: Time| now - since < overload::WAVE;
        let stuck = self.records.values().filter_map(|it| it.reflex.stuck_since());
        self.probes.get(node).is_some_and(|probe| is_recent(probe.sent))
            && overload::is_wave(stuck.filter(|it| is_recent(*it)).count(), self.records.len())
    }

    /// Whether the node is stuck on a probe just now, so that its disk may be all that is wrong with it.
    pub fn is_stalled(&self, now: Time, node: NodeId) -> bool {
        let is_stuck = self.records.get(&node).is_some_and(|record| record.reflex.is_stuck());
        is_stuck && self.probes.get(node).is_some_and(|probe| now - probe.sent >= STALLED)
    }

    /// When [`Health::advance`] gave warning of the node, if its probe is still unanswered.
    pub fn warned_of(&self, node: NodeId) -> Option<Time> {
        self.probes.get(node)?.warned
    }

    /// The leader's pings take a `round_trip` at best.
    pub fn tick(&mut self, now: Time, state: &State, round_trip: Duration, out: &mut Outbox) {
        let gap = REVIEW.max(REVIEW_FOR_EACH * self.records.len().clamped::<u32>());
        if now - self.last_review >= gap || self.records.is_empty() {
            self.review(now, state, round_trip);
            self.next_deadline = now;
        }
        self.probes.repeat(now, state, out);
        self.stops.tick(now, state, round_trip, out);
        self.stops.suspects().into_iter().for_each(|node| self.give_way(now, state, node));
        let is_due = |(node, record): &(&NodeId, &Record)| {
            now >= record.reflex.next_probe(&self.norms) && state.map.is_alive(**node)
        };
        let due = self.records.iter().filter(is_due).filter(|_| state.map.settings.isolation);
        let due = due.filter(|(node, _)| !self.probes.is_probing(**node));
        let (mut urgent, routine): (Vec<_>, Vec<_>) =
            due.partition(|(_, it)| it.reflex.is_in_doubt());
        let most = MAX_WATCHED / if Allowance::is_scarce(&state.map) { WHERE_SCARCE.1 } else { 1 };
        if urgent.len() > most {
            urgent.sort_by_key(|(_, it)| it.reflex.next_probe(&self.norms));
            urgent.truncate(most);
        }
        // Spread over the ticks, so that their answers do not all come at once.
        let share = self.records.len().div_ceil(TICKS_IN_A_ROUND).min(most);
        let routine = routine.into_iter().take(share);
        for (&node, _) in urgent.into_iter().chain(routine) {
            self.probes.start(now, state, node, out);
        }
    }

    /// A trouble that all share accounts for whatever lagging there is, and for as long again after.
    pub fn excuse_all(&mut self, now: Time) {
        self.excused_until = (self.excused_until.max(now) + TICK * 2).min(now + MAX_EXCUSE);
    }

    /// Whether tenants take all that the fleet can give, and have a long queue.
    pub fn is_overloaded(&self) -> bool {
        self.norms.grace >= overload::DEEP
    }

    /// Whether most nodes keep tenants waiting, so that a long wait at one says nothing against it.
    pub fn are_most_saturated(&self, state: &State) -> bool {
        let peers = self.records.iter().filter(|(id, _)| is_peer(state, **id));
        median(peers.map(|(_, record)| record.reflex.is_saturated()))
    }

    /// Whether the node's leave is one of those that end by themselves before long.
    pub fn is_held(&self, node: NodeId) -> bool {
        self.holds.has(node)
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// Whether the node has been found to lag, and the map does not say so yet.
    pub fn is_about_to_lag(&self, now: Time, state: &State, node: NodeId) -> bool {
        self.change_of(now, state, node) == Some(true)
    }

    /// Who is to lag and who is not. These never wait for other work.
    pub fn decide_lagging(
        &mut self,
        now: Time,
        state: &State,
        commands: &mut Vec<Command>,
        out: &mut Outbox,
    ) {
        let map = &state.map;
        self.has_news = false;
        self.released.retain(|node, (touched, _)| *touched == map.leaves.touched(*node));
        for node in std::mem::take(&mut self.changed) {
            let Some(lags) = self.change_of(now, state, node) else { continue };
            if lags && (self.stops.has(node) || self.holds.has(node)) {
                // Its leave is paid for already.
            } else if lags {
                let case = &mut self.records.get_mut(&node).expect("it lags").case;
                let leave = Leave::of(map, node)
                    .filter(|_| self.purse.pays_for_leave(now, map, node, case));
                commands.extend(leave.map(|it| Command::Leave(node, it)));
            } else if self
                .released
                .get(&node)
                .is_none_or(|(_, told)| now - *told >= crate::consensus::TICK)
            {
                let touched = map.leaves.touched(node);
                self.released.insert(node, (touched, now));
                out.push_back((
                    node.into(),
                    ballast_wire::Message::ToNode(ballast_wire::control::ToNode::MayReturn {
                        touched,
                    }),
                ));
            }
            // The roll call may hold it back.
            self.changed.insert(node);
        }
    }

    pub fn decide_verdicts(&mut self, commands: &mut Vec<Command>) {
        commands.append(&mut self.verdicts);
    }

    /// When the node's probe runs out of time, or nearly does, if it has one that is being timed.
    /// Three probes fit into that time, so its last quarter is about enough for a round trip.
    fn deadline_of(&self, node: NodeId) -> Time {
        let deadline = self.probes.get(node).and_then(|probe| {
            let patience = self.records.get(&node)?.reflex.patience(probe, &self.norms)?;
            Some(probe.sent + if probe.needs_warning() { patience * 3 / 4 } else { patience })
        });
        deadline.unwrap_or(Time::NEVER)
    }

    /// Whether the node lags, if the state says otherwise.
    fn change_of(&self, now: Time, state: &State, node: NodeId) -> Option<bool> {
        let record = self.records.get(&node)?;
        state.incarnation_of(node).filter(|present| *present == record.incarnation)?;
        // A group may have to choose among sidelined nodes, and one that is stuck is the worst.
        let lags = match state.map.state_of(node) {
            _ if !state.map.settings.isolation || !state.map.is_founded(self.pool) => false,
            _ if self.stops.has(node) => true,
            _ if record.recall.is_some_and(|it| it.stands(now, state, node)) => false,
            _ if self.holds.has(node) => true,
            NodeState::Sidelined => record.reflex.is_unsteady(now),
            // Only from format 10 on are the waits of writes reported.
            _ if state.map.has_format_10() && record.lags_slightly(now, self.norms.ack) => false,
            _ => record.reflex.lags(now),
        };
        let lags_again = lags && self.released.contains_key(&node);
        (state.map.is_alive(node) && (lags_again || lags != state.map.is_lagging(node)))
            .then_some(lags)
    }

    fn note_change(&mut self, now: Time, state: &State, node: NodeId) {
        let record = self.records.get_mut(&node).expect("it has just been looked at");
        if record.reflex.is_busy(&self.norms) {
            record.conduct.excuse();
        }
        record.conduct.follow(record.reflex.lags(now));
        record.case.follow(now, record.reflex.lags(now), self.probes.get(node).map(|it| it.sent));
        if now < self.excused_until || !state.map.is_founded(self.pool) {
            record.forget();
        }
        if self.change_of(now, state, node).is_some() {
            self.has_news |= self.changed.insert(node);
        }
    }

    /// Acts on a node's account, if that has run over.
    fn blame(&mut self, now: Time, state: &State, node: NodeId) {
        let record = self.records.get_mut(&node).expect("it has just been charged");
        let limit = ledger::limit(self.usual_delay, self.norms.ack);
        match record.account.settle(limit, &self.accusers) {
            Some(Culprit::Node) => {
                record.reflex.suspend(now);
                self.note_change(now, state, node);
            }
            Some(Culprit::Path(from)) => {
                self.verdicts.extend(self.detours.blame(now, state, (from, node)));
            }
            None => {}
        }
    }

    fn review(&mut self, now: Time, state: &State, round_trip: Duration) {
        let elapsed = now - std::mem::replace(&mut self.last_review, now);
        self.follow_nodes(state);
        for node in self.holds.review(now, state, self.pool) {
            self.records.entry(node).and_modify(|it| it.recall = Recall::of(now, state, node));
        }
        self.accusers.fade(elapsed);
        let peers: Vec<_> = self.records.iter().filter(|(id, _)| is_peer(state, **id)).collect();
        let peers = || peers.iter();
        self.norms =
            self.norms.next(elapsed, round_trip, peers().map(|(_, record)| &record.reflex));
        self.purse.earn(&state.map, self.norms.load, elapsed);
        self.standard = Standard::of(peers().map(|(_, record)| &record.proof));
        let trials = peers().map(|(_, record)| &record.trials);
        self.limits = Limits::of(now, self.norms.past, trials.clone());
        let return_limits = Limits::for_return(now, self.norms.past, trials.clone());
        let trials_tell = trials::are_telling(now, trials);
        self.usual_delay = median(peers().map(|(_, record)| record.account.corroborated()));
        let usual_lag = median(peers().map(|(_, record)| record.conduct.total()));
        // Only the first to meet such a stall lag, since the rest have no control to be compared with.
        let probe_age = |node| self.probes.get(node).map_or(Duration::ZERO, |it| now - it.sent);
        let have_all_stalled = median(peers().map(|(id, _)| probe_age(**id))) >= COMMON_STALL;
        let cut_off: BTreeSet<_> = state.cuts.iter().map(|(_, node)| *node).collect();

        for (id, node) in state.nodes_in(self.pool) {
            self.note_change(now, state, id);
            let record = self.records.get_mut(&id).expect("every node has one");
            record.reflex.fade(elapsed);
            record.account.fade(elapsed);
            record.conduct.fade(elapsed);
            record.proof.fade(elapsed);
            // One that is stuck for the monitor too has more wrong with it than a cut.
            let is_cut_off = cut_off.contains(&id) && !record.reflex.is_stuck();
            let circumstance = if !node.state().is_alive() || is_cut_off {
                Circumstance::Absent
            } else if now - record.heard >= UNHEARD {
                Circumstance::Unheard
            } else if have_all_stalled {
                Circumstance::CommonStall
            } else if record.reflex.has_hung(now) {
                Circumstance::Hung
            } else if record.reflex.is_busy(&self.norms) {
                Circumstance::Busy
            } else {
                Circumstance::Plain
            };
            record.conduct.count(elapsed, circumstance);
            if record.conduct.has_just_returned(node) {
                record.trials = Trials::default();
            }
            let slowness = record.trials.slowness(now).filter(|_| trials_tell);
            let is_slow = slowness.is_some();
            let verdict =
                match record.conduct.judge(now, node, usual_lag, &mut record.proof, is_slow) {
                    Some(Verdict::Sideline)
                        if state.map.settings.isolation
                            && node.may_be_sidelined()
                            && self.ration.take(
                                now,
                                &node.host,
                                state.nodes_in(self.pool).count(),
                            ) =>
                    {
                        NodeCommand::Sideline { reason: record.describe(slowness, usual_lag) }
                    }
                    Some(Verdict::Readmit)
                        if node.state() == NodeState::Sidelined
                            && !record.trials.seems_slow(now, return_limits) =>
                    {
                        NodeCommand::Readmit
                    }
                    _ => continue,
                };
            let verdict = Command::Node(id, record.incarnation, verdict);
            if !self
                .verdicts
                .iter()
                .any(|it| matches!(it, Command::Node(other, ..) if *other == id))
            {
                self.verdicts.push(verdict);
            }
        }
        let is_own = |it: &Command| matches!(it, Command::Detour { to, .. } if state.map.pool_of(*to) == self.pool);
        self.verdicts.extend(self.detours.expire(now, state).into_iter().filter(is_own));
    }

    /// A node that has restarted may have another disk, so its timings start afresh.
    fn follow_nodes(&mut self, state: &State) {
        self.records.retain(|node, _| state.nodes.contains_key(node));
        for (&id, info) in state.map.nodes.iter().filter(|it| state.map.pool_of(*it.0) == self.pool)
        {
            let record = self.records.entry(id).or_default();
            if record.incarnation != info.incarnation {
                record.incarnation = info.incarnation;
                record.reflex = Reflex::new(state.map.is_lagging(id));
                record.trials = Trials::default();
                record.conduct.excuse();
                self.probes.cancel(id);
                self.stops.acquit(id);
            }
        }
    }
}

/// Whether others may be compared with `node`. One that is given no data has it too easy.
fn is_peer(state: &State, node: NodeId) -> bool {
    state.nodes.get(&node).is_some_and(|node| node.state().is_alive() && node.takes_data())
}

/// Whether some group cannot do without `node`, or has yet to.
fn acts(state: &State, node: NodeId) -> bool {
    let mut groups = state.groups_of(node).filter_map(|id| state.map.group(id));
    groups.any(|group| group.acting.contains(&node))
}

/// The lower of the two middle values, so that it takes a majority to move it.
fn median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    quantile(values, 2)
}

/// The value that about one in `parts` is below.
fn quantile<T: Ord + Copy + Default>(values: impl Iterator<Item = T>, parts: usize) -> T {
    let mut values: Vec<_> = values.collect();
    match values.len().checked_sub(1) {
        Some(last) => *values.select_nth_unstable(last / parts).1,
        None => T::default(),
    }
}

/// What is left of `value` after `elapsed`, if it fades to about a third within `memory`.
fn fade(value: Duration, elapsed: Duration, memory: Duration) -> Duration {
    value.mul_f64(memory.div_duration_f64(memory + elapsed))
}
