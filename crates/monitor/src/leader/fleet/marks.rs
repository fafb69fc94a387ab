//! Puts in the log how far each node's disk has come, so that one which goes back is found out.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Incarnation, NodeId, Time};
use ballast_wire::control::Heartbeat;
use rustc_hash::FxHashMap;

use crate::leader::World;
use crate::state::{Command, NodeCommand, Progress, State};

/// If every monitor stops, a disk that goes back by less than this is left to peering to find.
const SAVE_EVERY: Duration = Duration::from_millis(500);
/// Three heartbeats.
const FRESH: Duration = Duration::from_millis(750);
/// A round of more nodes than this takes several entries, so that no other fact waits long behind it.
const MAX_IN_ENTRY: usize = 512;

#[derive(Default)]
pub struct Marks {
    /// The furthest that each node's latest incarnation has shown.
    heard: BTreeMap<NodeId, (Incarnation, Progress)>,
    heard_at: FxHashMap<NodeId, Time>,
    next_round: Time,
    /// Where the present round goes on.
    next_node: Option<NodeId>,
}

impl Marks {
    pub fn hear(&mut self, now: Time, node: NodeId, heartbeat: &Heartbeat) {
        self.heard_at.insert(node, now);
        let (known, mut new) = (self.heard.entry(node).or_default(), Progress::from(heartbeat));
        if known.0 == heartbeat.incarnation {
            new.mark = new.mark.max(known.1.mark);
            new.marked_in = new.marked_in.max(known.1.marked_in);
            new.bytes_copied = new.bytes_copied.max(known.1.bytes_copied);
        }
        *known = (heartbeat.incarnation, new);
    }

    /// Whether this leader has had a heartbeat from the node's present incarnation.
    pub fn has_heard(&self, state: &State, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|(life, _)| state.incarnation_of(node) == Some(*life))
    }

    /// Whether it has just had one. The map may call a node alive that is off, or is booting on another disk.
    pub fn is_fresh(&self, world: &World, node: NodeId) -> bool {
        self.has_heard(world.state, node) && world.now - self.last_heard(node) <= FRESH
    }

    /// When a heartbeat last brought the node's mark.
    pub fn last_heard(&self, node: NodeId) -> Time {
        self.heard_at.get(&node).copied().unwrap_or_default()
    }

    pub fn unsaved(&self, state: &State, node: NodeId) -> Option<Command> {
        let (&(life, heard), saved) = (self.heard.get(&node)?, state.nodes.get(&node)?.progress);
        let progress = saved.then(heard);
        (progress != saved && state.incarnation_of(node) == Some(life)).then_some(Command::Node(
            node,
            life,
            NodeCommand::Progress(progress),
        ))
    }

    /// The nodes of which `commands` bring news have their marks saved with it, and the rest at once.
    pub fn accompany(&mut self, state: &State, commands: &mut Vec<Command>) {
        if commands.is_empty() {
            return;
        }
        self.next_round = Time(0);
        let unsaved = |command: &Command| match command {
            Command::Node(node, ..) => self.unsaved(state, *node),
            _ => None,
        };
        commands.extend(commands.iter().filter_map(unsaved).collect::<Vec<_>>());
    }

    pub fn decide(&mut self, world: &World, commands: &mut Vec<Command>) {
        if self.next_node.is_none() && world.now >= self.next_round {
            (self.next_node, self.next_round) = (Some(NodeId(0)), world.now + SAVE_EVERY);
            if self.heard.len() > world.state.nodes.len() {
                self.heard_at.retain(|node, _| world.state.nodes.contains_key(node));
                self.heard.retain(|node, _| world.state.nodes.contains_key(node));
            }
        }
        let Some(first) = self.next_node else { return };
        let mut nodes = self.heard.range(first..).map(|(node, _)| *node);
        let unsaved = nodes.by_ref().filter_map(|node| self.unsaved(world.state, node));
        commands.extend(unsaved.take(MAX_IN_ENTRY));
        self.next_node = nodes.next();
    }
}
