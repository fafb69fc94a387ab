//! Who is up and who is down.
//!
//! A node that falls silent is on leave within milliseconds, so no tenant waits for this verdict, and
//! it can take so long that no load explains the silence. Only a process whose links have closed, both
//! to the leader and to a peer, is known to be dead at once. And where so many have stopped that a group
//! could not leave the node out, it has a second. A wrong verdict costs time, never data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::control::{Heartbeat, ToNode};

use super::{World, roll_call};
use crate::state::{Command, Node, NodeCommand, Presence, State};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How often every node is looked at.
const SWEEP: Duration = ms(250);
/// A longer gap between heartbeats is a break.
const BREAK: Duration = ms(400);
const LATELY: Duration = ms(1000);
/// An inquiry is repeated after this long, and then whenever its age has doubled.
const INQUIRE_AGAIN: Duration = ms(40);
/// Nodes that crash together are dropped together, so that no group is left with just the last of them.
const CRASH_WAIT: Duration = ms(30);
/// A new leader judges those that it has not heard from once they have stopped arriving, or after this long.
const LONGEST_START: Duration = ms(45_000);
/// When a cut ends, each link comes back at its own next retransmission. A node that was readmitted
/// with the first would keep tenants waiting for the last, so it waits, unless a group needs it.
const SETTLE: Duration = ms(1200);

#[derive(Default)]
struct Watch {
    heard: Option<Time>,
    /// Unlike a boot, a heartbeat comes from an incarnation that the state knows of.
    heartbeat: Option<Time>,
    /// Since when those have come without a break.
    steady_since: Time,
    link_closed: Option<Time>,
    inquiry: Option<Inquiry>,
    /// It has answered an inquiry since it was found down.
    has_returned: bool,
    is_faulty: bool,
    is_leaving: bool,
}

struct Inquiry {
    number: u64,
    since: Time,
    due: Time,
    /// Somebody has found their own link to the node closed.
    is_disconnected: bool,
}

#[derive(Default)]
pub struct Liveness {
    down_after: Duration,
    watches: BTreeMap<NodeId, Watch>,
    /// Those that are to be looked at before the next sweep.
    stirred: BTreeSet<NodeId>,
    next_sweep: Time,
    /// Those that wait for the roll call, since when, and why each is thought dead.
    doomed: BTreeMap<NodeId, (Time, &'static str)>,
    last_inquiry: u64,
    last_arrival: Time,
    last_heartbeat: Option<Time>,
    /// The leader hears nobody and knows of no crash, so one node's silence says nothing.
    is_deaf: bool,
    /// When it last began to hear anybody again. The others' links come back one by one.
    hearing_since: Time,
}

impl Liveness {
    pub fn new(term: u64, down_after: Duration) -> Self {
        Self { last_inquiry: term << 40, down_after, ..Self::default() }
    }

    pub fn next_inquiry(&mut self) -> u64 {
        self.last_inquiry += 1;
        self.last_inquiry
    }

    /// See [`Founding::down_after`](crate::Founding::down_after).
    pub fn down_after(&self) -> Duration {
        self.down_after
    }

    /// Whether this leader has no grounds to call the node up, whatever the map says.
    pub fn is_unheard(&self, now: Time, node: NodeId) -> bool {
        let heard = self.watches.get(&node).and_then(|watch| watch.heard);
        heard.is_none_or(|at| now - at > crate::DOWN_AFTER)
    }

    /// How long ago this leader last heard from the node, or else was elected.
    pub fn silence(&self, now: Time, node: NodeId) -> Duration {
        now - self.watches.get(&node).and_then(|watch| watch.heard).unwrap_or_default()
    }

    /// Whether the node has been heard `since` then, and without a break for so long.
    pub fn has_been_steady(&self, now: Time, node: NodeId, since: Time, time: Duration) -> bool {
        let (watch, lately) = (self.watches.get(&node), Some(since.max(now - BREAK)));
        watch.is_some_and(|it| now - it.steady_since >= time && it.heartbeat > lately)
    }

    /// Whether the node's incarnation has said that it is about to stop.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|watch| watch.is_leaving)
    }

    pub fn is_linked(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|it| it.heartbeat.is_some() && it.link_closed.is_none())
    }

    pub fn heard_lately(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let recent = self.watches.iter().filter(move |(_, watch)| watch.is_heard_lately(now));
        recent.map(|(node, _)| *node)
    }

    pub fn is_heard_lately(&self, now: Time, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|watch| watch.is_heard_lately(now))
    }

    /// Whether a verdict has just begun to wait for an answer that may have come.
    pub fn is_calling_roll(&self, now: Time) -> bool {
        self.doomed.values().any(|(since, _)| now - *since < INQUIRE_AGAIN)
    }

    /// Whether more than a few nodes have yet to make themselves known, as in a cold start.
    pub fn awaits_many(&self, world: &World) -> bool {
        let map = &world.state.map;
        let is_heard = |node| self.watches.get(node).is_some_and(|watch| watch.heard.is_some());
        let unheard = map.nodes.keys().filter(|node| map.is_alive(**node) && !is_heard(*node));
        unheard.count() > (map.nodes.len() / 50).max(2)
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
        if self.last_heartbeat.replace(now).is_some_and(|last| now - last > LATELY) {
            self.hearing_since = now;
        }
        if watch.heartbeat.replace(now).is_none_or(|last| now - last > BREAK) {
            watch.steady_since = now;
        }
        if watch.heard.replace(now).is_none() {
            self.last_arrival = now;
        }
        (watch.link_closed, watch.is_faulty) = (None, watch.is_faulty || heartbeat.faulty);
        let is_answer = watch.inquiry.take_if(|open| open.number == heartbeat.inquiry).is_some();
        self.stirred.extend((watch.is_faulty || !is_alive).then_some(node));
        if is_answer {
            watch.has_returned = !is_alive;
        } else if watch.inquiry.is_some() || !is_alive && !watch.is_faulty {
            // A node that has only just come back has had no time to answer.
            let steady_since = watch.steady_since;
            watch
                .inquiry
                .iter_mut()
                .for_each(|it| (it.since, it.due) = (it.since.max(steady_since), now));
            self.inquire(world, node);
        }
        is_answer
    }

    pub fn hear_leaving(&mut self, world: &World, node: NodeId) {
        let watch = self.watches.entry(node).or_default();
        (watch.heard, watch.is_leaving) = (Some(world.now), true);
        self.stirred.insert(node);
    }

    pub fn handle_disconnect(&mut self, world: &World, node: NodeId) {
        if let Some(watch) = self.watches.get_mut(&node) {
            watch.link_closed = Some(world.now);
        }
    }

    /// A complaint only starts an inquiry, so an accuser that is itself sick harms nobody.
    pub fn suspect(&mut self, world: &mut World, node: NodeId, is_disconnected: bool) {
        let is_known_alive = self.is_linked(node) && self.silence(world.now, node) < INQUIRE_AGAIN;
        if is_disconnected || !is_known_alive {
            self.inquire(world, node).is_disconnected |= is_disconnected;
        }
    }

    /// Opens an inquiry unless one is open, and sends it if that is due.
    fn inquire(&mut self, world: &mut World, node: NodeId) -> &mut Inquiry {
        let (number, now) = (self.next_inquiry(), world.now);
        let fresh = Inquiry { number, since: now, due: now, is_disconnected: false };
        let inquiry = self.watches.entry(node).or_default().inquiry.get_or_insert(fresh);
        if now >= inquiry.due {
            inquiry.due = now + INQUIRE_AGAIN.max(now - inquiry.since);
            world.tell_node(node, ToNode::Inquire { inquiry: inquiry.number });
        }
        self.stirred.insert(node);
        inquiry
    }

    pub fn decide(&mut self, world: &mut World, is_starved: bool, commands: &mut Vec<Command>) {
        let (now, state) = (world.now, world.state);
        self.is_deaf =
            self.doomed.is_empty() && self.last_heartbeat.is_none_or(|at| now - at > LATELY);
        if now >= self.next_sweep {
            self.sweep(now, state);
        }
        let earlier = std::mem::take(&mut self.doomed);
        for node in std::mem::take(&mut self.stirred) {
            let Some(record) = state.nodes.get(&node) else { continue };
            let watch = self.watches.entry(node).or_default();
            let news = watch.news(now, record, || acts(state, node));
            commands.extend(news.map(|command| world.about(node, command)));
            if !record.state().is_alive() {
                continue;
            }
            if watch.inquiry.is_some() {
                self.inquire(world, node);
            }
            let is_awaited = || !is_starved && acts(state, node);
            if let Some(cause) = self.cause_of_death(now, &self.watches[&node], is_awaited) {
                self.doomed.insert(node, (earlier.get(&node).map_or(now, |it| it.0), cause));
                self.stirred.insert(node);
            }
        }
        for node in self.call_roll(world) {
            let (_, cause) = self.doomed.remove(&node).expect("only the doomed pass");
            commands.push(world.about(node, NodeCommand::Down { reason: cause.into() }));
        }
    }

    fn sweep(&mut self, now: Time, state: &State) {
        self.next_sweep = now + SWEEP;
        if self.watches.len() != state.nodes.len() {
            state.nodes.keys().for_each(|node| _ = self.watches.entry(*node).or_default());
            self.watches
                .retain(|node, it| state.nodes.contains_key(node) || it.is_heard_lately(now));
        }
        let dead =
            self.watches.iter().filter(|(_, it)| self.cause_of_death(now, it, || false).is_some());
        let dead = Vec::from_iter(dead.map(|(node, _)| *node).filter(|it| state.map.is_alive(*it)));
        self.stirred.extend(dead);
    }

    /// Those to declare down now. One that must wait does not count as going, so others may have to
    /// wait for it in turn. See [`roll_call`].
    fn call_roll(&mut self, world: &mut World) -> BTreeSet<NodeId> {
        let mut going = BTreeSet::from_iter(self.doomed.keys().copied());
        loop {
            let before = going.clone();
            for &node in &before {
                let since = Some(self.doomed[&node].0);
                let is_heard = |it| self.watches.get(&it).is_some_and(|it| it.heartbeat > since);
                let is_going = |it| before.contains(&it);
                for absentee in roll_call::absentees_of(world.state, node, is_going, is_heard) {
                    going.remove(&node);
                    self.inquire(world, absentee);
                }
            }
            if going.len() == before.len() {
                return going;
            }
        }
    }

    fn cause_of_death(
        &self,
        now: Time,
        watch: &Watch,
        is_awaited: impl Fn() -> bool,
    ) -> Option<&'static str> {
        let closed_for = watch.link_closed.map(|at| now - at);
        let unanswered = watch.inquiry.as_ref().map(|it| (now - it.since, it.is_disconnected));
        let patience = self.down_after.max(LATELY * 2);
        let is_starting = now - self.last_arrival < patience && now - Time(0) < LONGEST_START;
        match (watch.heard, unanswered) {
            (_, Some((_, true))) if closed_for >= Some(CRASH_WAIT) => Some("its links have closed"),
            _ if closed_for >= Some(LATELY) => Some("its link to the monitor has closed"),
            _ if self.is_deaf || self.hearing_since > now - patience => None,
            (None, _) if !is_starting => Some("a new leading monitor has not heard from it"),
            (None, _) if now - self.last_arrival < self.down_after => None,
            (_, Some((age, _))) if age >= self.down_after => Some("it does not answer"),
            (Some(heard), Some((age, _)))
                if age.min(now - heard) >= LATELY
                    && heard - watch.steady_since >= patience / 2
                    && is_awaited() =>
            {
                Some("it does not answer")
            }
            (Some(heard), _) if now - heard >= patience => Some("its heartbeats have stopped"),
            _ => None,
        }
    }
}

/// Whether some group cannot do without `node`.
fn acts(state: &State, node: NodeId) -> bool {
    let mut groups = state.map.groups_of(node).iter().filter_map(|id| state.map.group(*id));
    groups.any(|group| group.acting.contains(&node))
}

impl Watch {
    fn is_heard_lately(&self, now: Time) -> bool {
        self.heard.is_some_and(|at| now - at <= LATELY)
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
}
