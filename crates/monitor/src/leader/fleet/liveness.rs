//! Who is up and who is down.
//!
//! Heartbeats are too slow to decide this and too easily late. The quick evidence is a complaint
//! from someone who is waiting on the node; but a complaint only starts an inquiry, and it is the
//! node's failure to answer that which convicts it. So an accuser that is itself sick harms nobody.
//! A wrong verdict costs time, never data. How long the node is given depends on the [`Strain`],
//! and on the leader's own [lag](super::lag).

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Peer, Time};
use ballast_wire::Allowance;
use ballast_wire::control::{Heartbeat, ToNode};
use rustc_hash::FxHashSet;

use super::roll_call;
use super::strain::{Place, Strain, longest_but};
use crate::leader::World;
use crate::state::{Command, Node, NodeCommand, Presence, State};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How long an accused node has to answer, while the innocent answer promptly, and at most.
const PATIENCE: (Duration, Duration) = (ms(170), ms(1500));
/// The same in an [storm](super::cuts), for each node that is accused, and at most. It applies only
/// if heartbeats are late too: while the living are heard on time, one that is not stands out.
const STORM: (Duration, Duration) = (ms(200), ms(10_000));
/// How long a node that is not on the map is remembered.
const MEMORY: Duration = ms(10_000);
/// A longer gap between heartbeats is a break.
const SILENCE: Duration = ms(400);
/// A node is steady once it has had none for this long.
const STEADY: Duration = ms(5000);
/// The fleet is starved if one node in so many, and at least so many, have lately had a break that ended.
const STARVED: (usize, usize) = (10, 6);
/// With breaks of this length, it is as starved as it can be.
const UTTER_BREAK: Duration = ms(3000);
/// After so long the breaks must have spread. If they keep to the same few nodes, those are sick.
const SPREADS_WITHIN: Duration = ms(10_000);
/// They have spread if more than one node in so many has had one within so long.
const SPREAD: (usize, Duration) = (3, ms(60_000));
/// A node is overdue once an inquiry has waited for the first of these, or it has sent no heartbeat for the second.
const OVERDUE: (Duration, Duration) = (ms(60), ms(310));
const INQUIRE_EVERY: Duration = ms(40);
/// A large fleet's leader loses packets, and some accuser there is always starved. Tenants do not wait for
/// a verdict, so an inquiry is repeated only this often, and a node must have been unheard for the second.
const WHERE_SCARCE: (Duration, Duration) = (ms(300), ms(800));
/// There, once one node in so many is down or about to be, mere silence must last as long as in a storm.
const MANY_DOWN: usize = 12;
/// A process whose links have all closed is dead. This only lets nodes that die together be dropped
/// together, so that no group is left with just the last of them.
const CRASH_WAIT: Duration = ms(30);
/// With nobody waiting on the node: after its link closed, after mere silence, and after a silence
/// that it shares with much of the fleet, which is more likely the monitor's fault.
const UNACCUSED: (Duration, Duration, Duration) = (ms(1000), ms(2000), ms(5000));
/// A new leader judges those that it has not heard from only once they have stopped arriving.
const GRACE: (Duration, Duration) = (ms(1500), ms(45_000));
/// When a cut ends, each link comes back at its own next retransmission. A node that was readmitted
/// with the first would keep tenants waiting for the last, so it waits, unless a group needs it.
const SETTLE: Duration = ms(1200);

/// Nodes, and why each is thought dead.
type Verdicts = BTreeMap<NodeId, &'static str>;

#[derive(Default)]
struct Watch {
    heard: Option<Time>,
    /// Unlike a boot, a heartbeat comes from an incarnation that the state knows of.
    heartbeat: Option<Time>,
    link_closed: Option<Time>,
    /// When someone who had complained of it last heard from it after all.
    vouched: Option<Time>,
    inquiry: Option<Inquiry>,
    /// When it was last sent one, whether that is still open or not.
    inquired: Option<Time>,
    /// It has answered an inquiry since it was found down.
    has_returned: bool,
    /// Since when it has been heard from without a break.
    steady_since: Time,
    /// When a break last ended, and how long it had been.
    resumed: Option<(Time, Duration)>,
    /// When it was last heard while it was overdue.
    came_late: Option<Time>,
    is_faulty: bool,
    /// Its disk takes no writes for that reason alone, and so it still answers reads.
    lacks_space: bool,
    is_leaving: bool,
}

struct Inquiry {
    number: u64,
    since: Time,
    /// When someone first complained, and whether anyone found its link closed.
    accused: Option<(Time, bool)>,
}

#[derive(Default)]
pub struct Liveness {
    watches: BTreeMap<NodeId, Watch>,
    last_inquiry: u64,
    last_arrival: Time,
    strain: Strain,
    /// See [`Liveness::starvation`].
    starvation: f64,
    /// When the present spell of many breaks began, and when it was last seen.
    breaks: Option<(Time, Time)>,
    /// Since when a verdict has been waiting.
    roll_call: Option<Time>,
}

impl Liveness {
    pub fn new(term: u64) -> Self {
        Self { last_inquiry: term << 40, ..Self::default() }
    }

    pub fn next_inquiry(&mut self) -> u64 {
        self.last_inquiry += 1;
        self.last_inquiry
    }

    /// How long a node has to answer, unless its own place is strained.
    pub fn patience(&self) -> Duration {
        self.strain.everywhere().clamp(PATIENCE.0, PATIENCE.1)
    }

    pub fn strain(&self) -> &Strain {
        &self.strain
    }

    /// Whether this leader has no grounds to call the node up, whatever the map says.
    pub fn is_unheard(&self, now: Time, node: NodeId) -> bool {
        let heard = self.watches.get(&node).and_then(|watch| watch.heard);
        heard.is_none_or(|at| now - at > UNACCUSED.2)
    }

    /// How long ago this leader last heard from the node, or else was elected.
    pub fn silence(&self, now: Time, node: NodeId) -> Duration {
        now - self.watches.get(&node).and_then(|watch| watch.heard).unwrap_or_default()
    }

    /// Whether the node's incarnation has said that it is about to stop.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|watch| watch.is_leaving)
    }

    pub fn hear_boot(&mut self, now: Time, node: NodeId) {
        self.hear_boot_again(now, node);
        self.last_arrival = now;
    }

    /// A node that is waiting for its welcome is alive, whatever is said of its last incarnation.
    pub fn hear_boot_again(&mut self, now: Time, node: NodeId) {
        self.watches.insert(node, Watch { heard: Some(now), ..Watch::default() });
    }

    /// Says whether the heartbeat answers an inquiry.
    pub fn hear(&mut self, world: &mut World, node: NodeId, heartbeat: &Heartbeat) -> bool {
        let (now, is_alive) = (world.now, world.state.map.is_alive(node));
        let watch = self.watches.entry(node).or_default();
        if watch.is_newly_overdue(now) {
            watch.came_late = Some(now);
        }
        let last = watch.heartbeat.replace(now);
        if last.is_none_or(|last| now - last > SILENCE) {
            (watch.steady_since, watch.resumed) = (now, last.map(|last| (now, now - last)));
        }
        if watch.heard.replace(now).is_none() {
            self.last_arrival = now;
        }
        (watch.link_closed, watch.is_faulty) = (None, watch.is_faulty || heartbeat.faulty);
        watch.lacks_space |= heartbeat.lacks_space;
        let Some(inquiry) = watch.inquiry.take_if(|open| open.number == heartbeat.inquiry) else {
            let is_out = || world.state.nodes.get(&node).is_none_or(|record| record.faulty);
            if !is_alive && (!watch.is_faulty || watch.lacks_space && !is_out()) {
                self.open_inquiry(world, node);
            }
            return false;
        };
        watch.has_returned = !is_alive;
        let took = now - inquiry.since;
        if took * 3 > PATIENCE.0 && took < PATIENCE.1 {
            self.strain.hear_slow_answer(now, world.state, node, took);
        }
        true
    }

    /// A probe has spent so long `outside` the node's own timing: on its way, or waiting for the node to run.
    /// In a small fleet, heartbeats and inquiries alone are too few to show a shortage in time.
    pub fn hear_probed(&mut self, now: Time, node: NodeId, outside: Duration) {
        if let Some(watch) = self.watches.get_mut(&node).filter(|_| outside > OVERDUE.0) {
            watch.came_late = Some(now);
        }
    }

    /// A silence in which either end was found down, or started again, was no false alarm.
    pub fn hear_false_alarm(&mut self, world: &World, from: Peer, node: NodeId, lasted: Duration) {
        let was_there = |node| {
            let since = world.state.nodes.get(&node).map_or(u64::MAX, |it| it.since_ms);
            ms(world.unix_ms.saturating_sub(since)) > lasted
        };
        if was_there(node) && !matches!(from, Peer::Node(accuser) if !was_there(accuser)) {
            self.watches.entry(node).or_default().vouched = Some(world.now);
            self.strain.hear_false_alarm(world.now, world.state, (from, node), lasted);
        }
    }

    pub fn hear_leaving(&mut self, world: &World, node: NodeId) {
        let watch = self.watches.entry(node).or_default();
        (watch.heard, watch.is_leaving) = (Some(world.now), true);
    }

    pub fn handle_disconnect(&mut self, world: &World, node: NodeId) {
        if let Some(watch) = self.watches.get_mut(&node) {
            watch.link_closed = Some(world.now);
        }
    }

    pub fn suspect(&mut self, world: &mut World, node: NodeId, disconnected: bool) {
        let accused = self.open_inquiry(world, node).accused.get_or_insert((world.now, false));
        accused.1 |= disconnected;
    }

    fn open_inquiry(&mut self, world: &mut World, node: NodeId) -> &mut Inquiry {
        let number = self.next_inquiry();
        let watch = self.watches.entry(node).or_default();
        if watch.inquiry.is_none() {
            watch.inquiry = Some(Inquiry { number, since: world.now, accused: None });
            watch.inquire(world, node);
        }
        watch.inquiry.as_mut().expect("it is open")
    }

    /// Repeats the inquiries of nodes that may yet answer.
    pub fn inquire(&mut self, world: &mut World) {
        self.strain.review(world.now, world.state);
        self.watches.iter_mut().for_each(|(node, watch)| watch.inquire(world, *node));
    }

    /// Finds whether the fleet as a whole, or the leader, is short of processors. Heartbeats then
    /// stop and resume all over. That takes a while to show, so it is presumed while the fleet
    /// `is_behind` with its peering and heartbeats are not yet steady, as in a cold start.
    pub fn watch_for_starvation(&mut self, world: &World, is_behind: bool) {
        let (now, state) = (world.now, world.state);
        let alive = || self.alive(state);
        let late = alive().filter(|(_, it)| {
            it.has_resumed_within(now, STEADY) || is_behind && !it.is_steady(now)
        });
        if !self.are_many(state, late.map(|(node, _)| *node), STARVED.1) {
            self.starvation = 0.0;
            return;
        }
        let spell = self.breaks.filter(|(_, last)| now - *last < SPREAD.1);
        let began = spell.map_or(now, |(began, _)| began);
        let affected = alive().filter(|(_, it)| it.has_resumed_within(now, SPREAD.1)).count();
        let is_starved =
            is_behind || now - began < SPREADS_WITHIN || affected * SPREAD.0 > alive().count();
        let recent = alive().filter_map(|(_, it)| it.resumed).filter(|(at, _)| now - *at < STEADY);
        let usual = longest_but(STARVED.1 - 1, recent.map(|(_, length)| length));
        self.breaks = Some((began, now));
        self.starvation = match is_starved {
            true if is_behind => 1.0,
            true => usual.div_duration_f64(UTTER_BREAK).min(1.0),
            false => 0.0,
        };
    }

    /// Whether these are at `least` so many, enough for a starved fleet, and more than the loss of a domain or two explains.
    fn are_many(
        &self,
        state: &State,
        nodes: impl Iterator<Item = NodeId> + Clone,
        least: usize,
    ) -> bool {
        nodes.clone().count() >= least.max(state.nodes.len() / STARVED.0)
            && self.strain.are_many(nodes.map(|node| Place::of(state, node.into())))
    }

    /// Whatever the leader changes then only adds to the work, and a silence of seconds means nothing.
    pub fn is_starved(&self) -> bool {
        self.starvation > 0.0
    }

    /// How badly, from 0 to 1, going by the length of the breaks. Cures are put off only in proportion,
    /// or a fleet that merely stutters would leave its groups waiting for a rack that hardly runs at all.
    pub fn starvation(&self) -> f64 {
        self.starvation
    }

    pub fn heard_lately(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let recent = self.watches.iter().filter(move |(_, watch)| watch.is_heard_lately(now));
        recent.map(|(node, _)| *node)
    }

    pub fn is_heard_lately(&self, now: Time, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|watch| watch.is_heard_lately(now))
    }

    /// Whether a verdict was waiting for an answer that may have come. A roll call that drags on is
    /// looked at only at each tick, since that takes a pass over the groups.
    pub fn is_calling_roll(&self, now: Time) -> bool {
        self.roll_call.is_some_and(|since| now - since < INQUIRE_EVERY)
    }

    /// Whether more than a few nodes have yet to make themselves known, as in a cold start.
    pub fn awaits_many(&self, world: &World) -> bool {
        let nodes = &world.state.map.nodes;
        let heard = self.alive(world.state).filter(|(_, watch)| watch.heard.is_some()).count();
        nodes.values().filter(|it| it.state.is_alive()).count() - heard > (nodes.len() / 50).max(2)
    }

    /// Both lists are in order. A search of one for each of the other, several times in each tick, would
    /// be most of a calm leader's work.
    fn alive<'a>(
        &'a self,
        state: &'a State,
    ) -> impl Iterator<Item = (&'a NodeId, &'a Watch)> + Clone {
        let mut nodes = state.map.nodes.iter().peekable();
        self.watches.iter().filter(move |(node, _)| {
            while nodes.next_if(|(other, _)| other < node).is_some() {}
            nodes.next_if(|(other, _)| other == node).is_some_and(|(_, it)| it.state.is_alive())
        })
    }

    pub fn decide(
        &mut self,
        world: &mut World,
        storm: Option<u32>,
        lag: Duration,
        commands: &mut Vec<Command>,
    ) {
        let (now, nodes) = (world.now, &world.state.nodes);
        if self.watches.len() != nodes.len() {
            nodes.keys().for_each(|node| _ = self.watches.entry(*node).or_default());
            self.watches.retain(|node, watch| {
                nodes.contains_key(node) || now - watch.heard.unwrap_or_default() < MEMORY
            });
        }
        let climate = self.climate(world, storm, lag);
        let mut doomed = BTreeMap::new();
        let acting = LazyCell::new(|| acting_nodes(world.state));
        let faulty = self.watches.iter().filter(|(_, watch)| watch.is_faulty);
        let faulty: Vec<_> = faulty.map(|(node, _)| *node).collect();
        for (&node, watch) in self.watches.iter_mut().filter(|(_, it)| !it.is_calm(now)) {
            let Some(record) = nodes.get(&node) else { continue };
            let news = match watch.news(now, record, || acting.contains(&node)) {
                Some(NodeCommand::Faulty) if watch.lacks_space => {
                    out_of_space(world.state, node, &faulty)
                }
                news => news,
            };
            commands.extend(news.map(|command| world.about(node, command)));
            if record.state().is_alive() {
                // A sidelined node is known to be slow, and nobody waits for it.
                let is_known_slow = record.sideline.is_some()
                    || watch.may_be_queueing(now, world.state.map.is_lagging(node));
                let strain = || match is_known_slow {
                    true => PATIENCE.1,
                    false => self.strain.at(Place::of(world.state, Peer::Node(node))),
                };
                let cause = watch.cause_of_death(now, &climate);
                let cause = cause.filter(|_| !watch.may_be_swamped(now, strain()));
                doomed.extend(cause.map(|cause| (node, cause)));
            }
        }
        let mut patience = climate.patience;
        // Without isolation no leave spares the tenants meanwhile.
        if Allowance::is_scarce(&world.state.map) && world.state.map.settings.isolation {
            patience = patience.max(WHERE_SCARCE.1);
            self.spare_the_heard(world, patience, &mut doomed);
        }
        for (node, cause) in self.call_roll(world, doomed, patience) {
            commands.push(world.about(node, NodeCommand::Down { reason: cause.into() }));
        }
    }

    /// Takes out those whose links are open, and that have been heard within `patience`. A node that
    /// is heard and never answers is deaf, and goes in the end.
    fn spare_the_heard(&self, world: &World, patience: Duration, doomed: &mut Verdicts) {
        if doomed.is_empty() {
            return;
        }
        let (now, nodes) = (world.now, &world.state.map.nodes);
        let down = nodes.values().filter(|it| it.state == NodeState::Down).count();
        let are_many = (down + doomed.len()) * MANY_DOWN > nodes.len();
        let patience = if are_many { patience.max(STORM.1) } else { patience };
        doomed.retain(|node, _| {
            let watch = &self.watches[node];
            watch.link_closed.is_some()
                || watch.heard.is_none_or(|at| now - at >= patience)
                || watch.inquiry.as_ref().is_some_and(|it| now - it.since >= STORM.1)
        });
    }

    pub fn is_linked(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|it| it.heartbeat.is_some() && it.link_closed.is_none())
    }

    /// Those to declare down now. See [`roll_call`].
    fn call_roll(
        &mut self,
        world: &mut World,
        mut doomed: Verdicts,
        patience: Duration,
    ) -> Verdicts {
        let since = self.roll_call.take().unwrap_or(world.now);
        if doomed.is_empty() {
            return doomed;
        }
        let is_heard = |node| self.watches.get(&node).is_some_and(|it| it.heartbeat > Some(since));
        let call =
            |doomed: &Verdicts| roll_call::absentees(world.state, doomed.keys().copied(), is_heard);
        let mut absentees = call(&doomed);
        // Those who stay silent go too, and then the roll is called for their groups in turn.
        let mut deadline = since + patience;
        while !absentees.is_empty() && world.now >= deadline {
            doomed.extend(absentees.into_iter().map(|node| (node, "it went silent with others")));
            absentees = call(&doomed);
            deadline = deadline + patience;
        }
        if absentees.is_empty() {
            return doomed;
        }
        absentees.into_iter().for_each(|node| _ = self.open_inquiry(world, node));
        self.roll_call = Some(since);
        Verdicts::new()
    }

    fn climate(&self, world: &World, storm: Option<u32>, lag: Duration) -> Climate {
        let alive = || self.alive(world.state);
        let is_silent = |watch: &Watch| watch.heard.is_none_or(|at| world.now - at > UNACCUSED.0);
        let (up, silent) = (alive().count(), alive().filter(|(_, it)| is_silent(it)).count());
        let storm = storm.filter(|_| {
            let unsteady = alive().filter(|(_, watch)| !watch.is_steady(world.now));
            self.strain.are_many(unsteady.map(|(node, _)| Place::of(world.state, (*node).into())))
        });
        let stormy = if self.is_starved() { STORM.1 } else { STORM.0 * storm.unwrap_or(0) };
        // A sudden shortage of processors has yet to show in breaks that have ended. The dead stop
        // counting here after a second, so that is the longest for which they can put off a verdict.
        let overdue =
            alive().filter(|(_, it)| it.has_been_overdue(world.now)).map(|(node, _)| *node);
        let many = STARVED.1.min(up / SPREAD.0);
        let least =
            if self.are_many(world.state, overdue, many) { PATIENCE.1 } else { self.patience() };
        let patience = least.max(stormy.min(STORM.1)) + lag * 2;
        Climate {
            patience,
            is_overloaded: storm.is_some(),
            in_grace: world.now - self.last_arrival < GRACE.0.max(patience)
                && world.now - Time(0) < GRACE.1,
            awaits_many: self.awaits_many(world),
            has_doubts: silent > 0 && silent * 5 >= up * 2,
            hears_nobody: silent == up,
        }
    }
}

fn acting_nodes(state: &State) -> FxHashSet<NodeId> {
    state.map.groups.iter().flat_map(|group| group.acting.iter().copied()).collect()
}

/// How things stand with the fleet as a whole.
struct Climate {
    patience: Duration,
    /// There is a storm, and heartbeats are late all over. Links then close though nobody has died.
    is_overloaded: bool,
    in_grace: bool,
    awaits_many: bool,
    has_doubts: bool,
    hears_nobody: bool,
}

/// A node that only lacks space stays up for its reads, while some group could take no writes without it either.
fn out_of_space(state: &State, node: NodeId, faulty: &[NodeId]) -> Option<NodeCommand> {
    let can_write = |other: &&NodeId| state.map.is_alive(**other) && !faulty.contains(other);
    let mut groups = state.groups_of(node).filter_map(|id| state.map.group(id));
    let is_needed = groups
        .any(|it| it.acting.contains(&node) && it.acting.iter().filter(can_write).count() < 2);
    (!is_needed).then_some(NodeCommand::OutOfSpace)
}

impl Watch {
    /// Sends the open inquiry, but not too often, and not for ever to a node that says nothing.
    fn inquire(&mut self, world: &mut World, node: NodeId) {
        let (now, Some(inquiry)) = (world.now, &self.inquiry) else { return };
        let may_answer = now - inquiry.since < PATIENCE.1 || self.heard > self.inquired;
        let is_repeat = self.inquired >= Some(inquiry.since);
        let is_scarce = is_repeat && Allowance::is_scarce(&world.state.map);
        let gap = if is_scarce { WHERE_SCARCE.0 } else { INQUIRE_EVERY };
        if may_answer && self.inquired.is_none_or(|at| now - at >= gap) {
            self.inquired = Some(now);
            world.tell_node(node, ToNode::Inquire { inquiry: inquiry.number });
        }
    }

    /// There is no [news](Self::news) of it and no [cause of death](Self::cause_of_death), in any climate.
    fn is_calm(&self, now: Time) -> bool {
        let has_news = self.is_faulty || self.is_leaving || self.has_returned;
        !has_news
            && self.inquiry.is_none()
            && self.link_closed.is_none()
            && self.is_heard_lately(now)
    }

    fn is_heard_lately(&self, now: Time) -> bool {
        self.heard.is_some_and(|at| now - at <= UNACCUSED.0)
    }

    /// It was heard a moment ago and its link is open, but it should have been heard again by now.
    fn is_newly_overdue(&self, now: Time) -> bool {
        let is_overdue = self.inquiry.as_ref().is_some_and(|it| now - it.since > OVERDUE.0)
            || self.heartbeat.is_some_and(|last| now - last > OVERDUE.1);
        is_overdue && self.is_heard_lately(now) && self.link_closed.is_none()
    }

    fn has_been_overdue(&self, now: Time) -> bool {
        self.is_newly_overdue(now) || self.came_late.is_some_and(|at| now - at <= SILENCE)
    }

    fn is_beating(&self, now: Time) -> bool {
        self.heartbeat.is_some_and(|last| now - last <= SILENCE)
    }

    /// Its heartbeats still come, so it is neither dead nor paused, and an inquiry may only be waiting
    /// in its link. It may also be deaf, so it is given time only if nobody waits for it, because it
    /// lags, or if others have lately been answered after all.
    fn may_be_queueing(&self, now: Time, lags: bool) -> bool {
        self.is_beating(now) && (lags || self.vouched.is_some_and(|at| now - at < PATIENCE.1))
    }

    fn has_resumed_within(&self, now: Time, time: Duration) -> bool {
        self.resumed.is_some_and(|(at, _)| now - at < time)
    }

    fn is_steady(&self, now: Time) -> bool {
        self.is_beating(now) && now - self.steady_since >= STEADY
    }

    /// What the state should be told of the node, other than that it is down.
    fn news(
        &mut self,
        now: Time,
        record: &Node,
        is_needed: impl Fn() -> bool,
    ) -> Option<NodeCommand> {
        // An answer that crossed with its readmission must not count when it is next down.
        let has_returned = std::mem::take(&mut self.has_returned);
        match record.presence {
            _ if self.is_faulty && !record.faulty => Some(NodeCommand::Faulty),
            Presence::Here if self.is_leaving => Some(NodeCommand::Leaving),
            Presence::Here | Presence::Leaving => None,
            _ if !has_returned => None,
            _ => (now - self.steady_since >= SETTLE || is_needed()).then_some(NodeCommand::Up),
        }
    }

    /// Where there is so much `strain` the monitor's one link proves little, and the node's many
    /// others say more: it is alive for as long as complaints of it keep being withdrawn.
    fn may_be_swamped(&self, now: Time, strain: Duration) -> bool {
        let accused = self.inquiry.as_ref().and_then(|inquiry| inquiry.accused);
        let (missed_since, longest) = match accused {
            Some((_, true)) if self.link_closed.is_some() => (None, PATIENCE.0),
            Some((since, _)) => (Some(since), PATIENCE.1),
            // Nobody is waiting for it.
            None => (self.heard, STORM.1),
        };
        missed_since.max(self.vouched).is_some_and(|at| now - at < strain.min(longest))
    }

    fn cause_of_death(&self, now: Time, climate: &Climate) -> Option<&'static str> {
        let accused = self.inquiry.as_ref().and_then(|inquiry| inquiry.accused);
        let Some(heard) = self.heard else {
            let is_missed = accused.is_some_and(|(since, _)| now - since >= climate.patience);
            let is_late = !climate.in_grace || is_missed && !climate.awaits_many;
            let is_dead = is_late && !climate.hears_nobody;
            return is_dead.then_some("a new leading monitor has not heard from it");
        };
        let closed_for = self.link_closed.filter(|_| !climate.is_overloaded).map(|at| now - at);
        let longest_silence = if climate.has_doubts { UNACCUSED.2 } else { UNACCUSED.1 };
        match accused {
            Some((_, true)) if closed_for >= Some(CRASH_WAIT) => Some("its links have closed"),
            // If the monitor hears nobody, the accused's silence toward it says nothing.
            _ if climate.hears_nobody && closed_for.is_none() => None,
            Some((since, _)) if now - since >= climate.patience => Some("it does not answer"),
            _ if closed_for >= Some(UNACCUSED.0) => Some("its link to the monitor has closed"),
            _ if now - heard >= longest_silence + climate.patience => {
                Some("its heartbeats have stopped")
            }
            _ => None,
        }
    }
}
