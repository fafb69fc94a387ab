//! Who is up and who is down.
//!
//! Heartbeats are too slow to decide this and too easily late. The quick evidence is a complaint
//! from someone who is waiting on the node; but a complaint only starts an inquiry, and it is the
//! node's failure to answer that which convicts it. So an accuser that is itself sick harms nobody.
//! A wrong verdict costs time, never data.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::control::{Heartbeat, ToNode};

use super::World;
use crate::state::{Command, NodeCommand, Presence};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How long an accused node has to answer, while the innocent answer promptly, and at most.
const PATIENCE: (Duration, Duration) = (ms(170), ms(1500));
/// How long a slow answer from an innocent node is remembered.
const MEMORY: Duration = ms(10_000);
const INQUIRE_EVERY: Duration = ms(50);
/// A process whose links have all closed is dead. This only lets nodes that die together be dropped
/// together, so that no group is left with just the last of them.
const CRASH_WAIT: Duration = ms(20);
/// With nobody waiting on the node: after its link closed, after mere silence, and after a silence
/// that it shares with much of the fleet, which is more likely the monitor's fault.
const UNACCUSED: (Duration, Duration, Duration) = (ms(1000), ms(2000), ms(5000));
/// A new leader judges those that it has not heard from only once they have stopped arriving.
const GRACE: (Duration, Duration) = (ms(1500), ms(45_000));
/// How long a group without a witness waits for a missing member.
const MISSING: Duration = ms(3000);

#[derive(Default)]
struct Watch {
    heard: Option<Time>,
    link_closed: Option<Time>,
    inquiry: Option<Inquiry>,
    /// It has answered an inquiry since it was found down.
    has_returned: bool,
    down_since: Option<Time>,
    is_faulty: bool,
    is_leaving: bool,
}

struct Inquiry {
    number: u64,
    since: Time,
    sent: Time,
    /// When someone first complained, and whether anyone found its link closed.
    accused: Option<(Time, bool)>,
}

pub struct Liveness {
    watches: BTreeMap<NodeId, Watch>,
    last_inquiry: u64,
    last_arrival: Time,
    slow_answers: VecDeque<(Time, NodeId, Duration)>,
    is_deaf: bool,
    deaf_checked: Time,
}

impl Liveness {
    pub fn new(term: u64) -> Self {
        let (watches, last_arrival, slow_answers, is_deaf, deaf_checked) = Default::default();
        Self {
            watches,
            last_inquiry: term << 40,
            last_arrival,
            slow_answers,
            is_deaf,
            deaf_checked,
        }
    }

    pub fn next_inquiry(&mut self) -> u64 {
        self.last_inquiry += 1;
        self.last_inquiry
    }

    /// One node that was slow to answer may have been paused. Two mean an overloaded machine.
    pub fn patience(&self) -> Duration {
        let slowest = |except: Option<NodeId>| {
            let answers = self.slow_answers.iter().filter(|(_, node, _)| Some(*node) != except);
            answers.map(|&(_, node, took)| (took, node)).max()
        };
        let second = slowest(None).and_then(|(_, node)| slowest(Some(node)));
        second.map_or(PATIENCE.0, |(took, _)| (took * 3).clamp(PATIENCE.0, PATIENCE.1))
    }

    /// Whether the node has been out of touch for so long that it is no use calling it up.
    pub fn is_unheard(&self, now: Time, node: NodeId) -> bool {
        now - self.watches.get(&node).and_then(|watch| watch.heard).unwrap_or_default()
            > UNACCUSED.2
    }

    pub fn hear_boot(&mut self, now: Time, node: NodeId) {
        self.watches.insert(node, Watch { heard: Some(now), ..Watch::default() });
        self.last_arrival = now;
    }

    /// Says whether the heartbeat answers an inquiry.
    pub fn hear(&mut self, world: &mut World, node: NodeId, heartbeat: &Heartbeat) -> bool {
        let (now, is_alive) = (world.now, world.state.map.is_alive(node));
        let watch = self.watches.entry(node).or_default();
        if watch.heard.replace(now).is_none() {
            self.last_arrival = now;
        }
        (watch.link_closed, watch.is_faulty) = (None, watch.is_faulty || heartbeat.faulty);
        let Some(inquiry) = watch.inquiry.take_if(|open| open.number == heartbeat.inquiry) else {
            if !is_alive && !watch.is_faulty {
                self.open_inquiry(world, node);
            }
            return false;
        };
        watch.has_returned = !is_alive;
        let took = now - inquiry.since;
        if took * 3 > PATIENCE.0 && took < PATIENCE.1 && self.slow_answers.len() < 64 {
            self.slow_answers.push_back((now, node, took));
        }
        true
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
        self.watches.entry(node).or_default().inquiry.get_or_insert_with(|| {
            world.tell_node(node, ToNode::Inquire { inquiry: number });
            Inquiry { number, since: world.now, sent: world.now, accused: None }
        })
    }

    /// Repeats the inquiries of nodes that may yet answer.
    pub fn inquire(&mut self, world: &mut World) {
        let now = world.now;
        while self.slow_answers.pop_front_if(|(at, ..)| now - *at > MEMORY).is_some() {}
        for (&node, watch) in &mut self.watches {
            let Some(inquiry) = &mut watch.inquiry else { continue };
            let may_answer = now - inquiry.since < PATIENCE.1 || watch.heard > Some(inquiry.sent);
            if may_answer && now - inquiry.sent >= INQUIRE_EVERY {
                inquiry.sent = now;
                world.tell_node(node, ToNode::Inquire { inquiry: inquiry.number });
            }
        }
    }

    /// Whether this monitor has heard from hardly any node for a while, so that another should try.
    pub fn take_is_deaf(&mut self) -> bool {
        std::mem::take(&mut self.is_deaf)
    }

    pub fn decide(&mut self, world: &World, is_uproar: bool, commands: &mut Vec<Command>) {
        let (now, nodes) = (world.now, &world.state.nodes);
        if self.watches.len() != nodes.len() {
            nodes.keys().for_each(|node| _ = self.watches.entry(*node).or_default());
            self.watches.retain(|node, watch| {
                nodes.contains_key(node) || now - watch.heard.unwrap_or_default() < MEMORY
            });
        }
        let climate = self.climate(world, is_uproar);
        if now - self.deaf_checked > UNACCUSED.2 {
            self.deaf_checked = now;
            self.is_deaf =
                climate.hears_nobody && now - self.last_arrival > UNACCUSED.2 && climate.has_doubts;
        }
        for (&node, watch) in &mut self.watches {
            let Some(record) = nodes.get(&node) else { continue };
            let command = match record.presence {
                _ if watch.is_faulty && !record.faulty => Some(NodeCommand::Faulty),
                Presence::Here if watch.is_leaving => Some(NodeCommand::Leaving),
                Presence::Here | Presence::Leaving => {
                    watch.down_since = None;
                    watch
                        .cause_of_death(now, &climate)
                        .map(|it| NodeCommand::Down { reason: it.into() })
                }
                _ if std::mem::take(&mut watch.has_returned) => Some(NodeCommand::Up),
                Presence::Missing => {
                    let is_gone = now - *watch.down_since.get_or_insert(now) >= MISSING;
                    is_gone.then_some(NodeCommand::Gone)
                }
                Presence::Gone | Presence::Lost => None,
            };
            commands.extend(command.map(|command| world.about(node, command)));
        }
    }

    fn climate(&self, world: &World, is_uproar: bool) -> Climate {
        let (mut up, mut silent) = (0, 0);
        for (node, watch) in &self.watches {
            if world.state.map.is_alive(*node) {
                up += 1;
                silent += usize::from(watch.heard.is_none_or(|at| world.now - at > UNACCUSED.0));
            }
        }
        Climate {
            patience: if is_uproar { PATIENCE.1 } else { self.patience() },
            in_grace: world.now - self.last_arrival < GRACE.0 && world.now - Time(0) < GRACE.1,
            has_doubts: silent > 0 && silent * 5 >= up * 2,
            hears_nobody: silent == up,
        }
    }
}

/// How things stand with the fleet as a whole.
struct Climate {
    patience: Duration,
    in_grace: bool,
    has_doubts: bool,
    hears_nobody: bool,
}

impl Watch {
    fn cause_of_death(&self, now: Time, climate: &Climate) -> Option<&'static str> {
        let Some(heard) = self.heard else {
            let is_dead = !climate.in_grace && !climate.hears_nobody;
            return is_dead.then_some("a new leading monitor has not heard from it");
        };
        let accused = self.inquiry.as_ref().and_then(|inquiry| inquiry.accused);
        let closed_for = self.link_closed.map(|at| now - at);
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
