//! A node's life: booting, going down and coming back, being sidelined, being cut off.

use std::time::Duration;

use std::ops::Range;

use ballast_map::{
    Change, DiskId, Epoch, GroupId, Incarnation, Lineage, NodeId, NodeInfo, NodeState, Peer,
    UnknownFormat, Version,
};
use ballast_wire::Mark;
use ballast_wire::control::{Boot, DiskAge, Drive, Rejection, ScrubStatus};
use ballast_wire::old_disks::{Continuity, LastSeen, judge};
use serde::{Deserialize, Serialize};

use super::machines::Whereabouts;
use crate::admin::{EventKind, MAX_LOCATION, MAX_NAME, abridge};
use crate::health::judgement;
use crate::state::{NodeCommand, Progress, State};

const LATELY_MS: u64 = 5000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    /// This and the rack are its [machine](super::machines)'s, whatever its own file says.
    pub host: String,
    pub rack: String,
    pub drive: Drive,
    pub version: Version,
    pub capacity_segments: u32,
    pub weight_percent: u32,
    pub(crate) disk: DiskId,
    /// Of the latest boot, and what the monitor made of its disk then.
    pub nonce: u64,
    pub age: DiskAge,
    /// The verdict on the disk when it became stale, which outlasts restarts while it is so in some group.
    pub stale_as: DiskAge,
    /// It is stale only because the node has since run on an older disk, whose place it has taken again.
    pub is_put_back: bool,
    /// A disk from an earlier life that is beyond this mark is newer than the last that passed for current.
    put_back_beyond: Mark,
    /// Unless it has been written after this life, as a disk that was being caught up has.
    put_back_until: Incarnation,
    /// The lineage of the latest boot, and the epoch in which a boot last had a stale or unproved disk.
    pub lineage: Option<Lineage>,
    pub unbroken_since: Epoch,
    /// From a restore until its next boot.
    pub unaccounted: Option<Unaccounted>,
    pub progress: Progress,
    pub presence: Presence,
    /// Its disk has failed. It counts as down until it restarts.
    pub faulty: bool,
    pub sideline: Option<Sideline>,
    pub times_sidelined: u32,
    /// How often it has begun to lag, and when it last did. The map says whether it lags now.
    pub times_lagging: u32,
    pub lagging_since_ms: u64,
    /// When its last leave ended.
    #[serde(default)]
    pub(crate) kept_up_since_ms: u64,
    /// It is on leave, and has been for so long that no group counts on it.
    pub lagged_long: bool,
    /// The verdicts that still lengthen its probation, and when the last was.
    pub offences: u32,
    offended_ms: u64,
    /// When its state in the map last changed.
    pub since_ms: u64,
    pub draining: bool,
    /// An operator is working on its machine. It counts as sidelined, but is never rebuilt.
    pub in_maintenance: bool,
    /// It was away for too long, and is home to nothing until it is back.
    pub out: bool,
    /// The groups that it was home to before it drained or went out, and may still have copies of.
    pub(crate) vacated: Vec<GroupId>,
    #[serde(default)]
    pub whereabouts: Whereabouts,
}

/// What lies between a node's inventory and the restore that believed it. A disk that has been there
/// has run since, and the restored acting sets are not to be trusted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unaccounted {
    pub incarnations: Range<Incarnation>,
    pub epochs: Range<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Here,
    Leaving,
    Missing,
    Lost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sideline {
    pub reason: String,
    pub by_operator: bool,
}

impl Node {
    /// It has no part in a `scrub_round` that began before it joined.
    fn new(boot: &Boot, scrub_round: u64) -> Self {
        let scrubbed = ScrubStatus { round: scrub_round, finished: true, ..Default::default() };
        Self {
            name: boot.name.clone(),
            host: String::new(),
            rack: String::new(),
            drive: Drive::default(),
            version: boot.version,
            capacity_segments: 0,
            weight_percent: 100,
            disk: boot.disk,
            nonce: boot.nonce,
            age: DiskAge::Current,
            stale_as: DiskAge::Current,
            is_put_back: false,
            put_back_beyond: Mark::default(),
            put_back_until: Incarnation(0),
            lineage: None,
            unbroken_since: Epoch(0),
            unaccounted: None,
            progress: Progress { scrubbed, ..Progress::default() },
            presence: Presence::Missing,
            faulty: false,
            sideline: None,
            times_sidelined: 0,
            times_lagging: 0,
            lagging_since_ms: 0,
            kept_up_since_ms: 0,
            lagged_long: false,
            offences: 0,
            offended_ms: 0,
            since_ms: 0,
            draining: false,
            in_maintenance: false,
            out: false,
            vacated: Vec::new(),
            whereabouts: Whereabouts::default(),
        }
    }

    pub fn state(&self) -> NodeState {
        match self.presence {
            Presence::Here | Presence::Leaving if self.is_kept_out() => NodeState::Sidelined,
            Presence::Here | Presence::Leaving => NodeState::Up,
            Presence::Missing => NodeState::Down,
            Presence::Lost => NodeState::Lost,
        }
    }

    /// Whether it is to stay out of acting sets while it is alive.
    pub fn is_kept_out(&self) -> bool {
        self.sideline.is_some() || self.in_maintenance
    }

    /// Whether it is sidelined, and will return by itself if it keeps up. One whose copies have been
    /// rebuilt elsewhere has no work that could show that, and would cost a second rebuild if it had not.
    pub fn is_on_probation(&self) -> bool {
        self.sideline.as_ref().is_some_and(|sideline| !sideline.by_operator && !self.out)
    }

    /// Even if it is down just now: a host that cannot keep up has nodes that come and go.
    pub fn may_be_sidelined(&self) -> bool {
        !self.is_kept_out() && self.presence != Presence::Lost
    }

    /// Whether groups may have their home on it.
    pub fn takes_data(&self) -> bool {
        !self.draining && !self.out
    }

    /// Whether its copies will be rebuilt elsewhere, unless it is back in time.
    pub fn is_away(&self) -> bool {
        self.state() != NodeState::Up && self.takes_data() && !self.in_maintenance
    }

    /// Whether `boot` is on another disk than its last, or on an older one.
    pub fn has_lost_its_disk(&self, boot: &Boot) -> bool {
        boot.disk != self.disk || boot.mark < self.progress.mark
    }

    /// A restore has found its disk, as of the life `found`, in a group with no current copy. What the
    /// backup says of it is out of date. If it starts on one from an earlier life, that has been put back.
    pub(crate) fn note_stranded(&mut self, found: Incarnation) {
        (self.stale_as, self.is_put_back) = (DiskAge::Old, false);
        self.put_back_beyond = Mark::default();
        self.put_back_until = Incarnation(found.0.saturating_sub(1));
    }

    fn judge_disk(
        &mut self,
        boot: &Boot,
        [last, incarnation]: [Incarnation; 2],
        epoch: Epoch,
        is_still_stale: bool,
    ) -> Continuity {
        let Self { disk, lineage, progress: Progress { mark, .. }, .. } = *self;
        let (age, continuity) = judge(LastSeen { disk, mark, lineage, incarnation: last }, boot);
        if age != DiskAge::Current || !is_still_stale {
            // The disk that it had before it went stale is then no longer the latest.
            let has_caught_up = self.stale_as != DiskAge::Current && !is_still_stale;
            self.stale_as = age;
            self.is_put_back = age != DiskAge::Current
                && !has_caught_up
                && boot.mark.incarnation < last
                && boot.mark > self.put_back_beyond
                && boot.mark.incarnation <= self.put_back_until;
        }
        if !is_still_stale {
            let below_saved = Mark { records: mark.records.saturating_sub(1), ..mark };
            (self.put_back_beyond, self.put_back_until) = (boot.mark.max(below_saved), last);
        }
        (self.age, self.lineage) = (age, Some(boot.lineage));
        // A stale disk stays stale, however often it restarts, until it has written in this
        // incarnation; and it does that only after marking its copies incomplete.
        let is_stale = continuity == Continuity::Stale;
        self.progress.mark = if is_stale { Mark { incarnation, records: 0 } } else { boot.mark };
        if continuity != Continuity::Proved {
            self.unbroken_since = epoch;
        }
        continuity
    }
}

impl State {
    pub fn incarnation_of(&self, node: NodeId) -> Option<Incarnation> {
        self.map.nodes.get(&node).map(|info| info.incarnation)
    }

    /// Whether the node lags at `unix_ms`, or did within the last few seconds.
    pub fn has_lagged_lately(&self, id: NodeId, unix_ms: u64) -> bool {
        let is_recent = |node: &Node| {
            node.times_lagging > 0 && unix_ms.abs_diff(node.kept_up_since_ms) < LATELY_MS
        };
        self.map.is_lagging(id) || self.nodes.get(&id).is_some_and(is_recent)
    }

    pub fn last_incarnation(&self) -> Incarnation {
        self.last_incarnation
    }

    /// Why a node may not join, if it may not.
    pub fn objection_to(&self, id: NodeId, boot: &Boot) -> Option<Rejection> {
        if self.removed.contains(&id) {
            return Some(Rejection::Removed);
        }
        let format = self.map.settings.format;
        if !boot.version.knows(format) {
            return Some(Rejection::Format(UnknownFormat(format)));
        }
        if boot.name.len() > MAX_NAME || boot.host.len().max(boot.rack.len()) > MAX_LOCATION {
            return Some(Rejection::NameTooLong);
        }
        let namesake =
            self.nodes.iter().any(|(other, node)| *other != id && node.name == boot.name);
        namesake.then_some(Rejection::NameTaken)
    }

    pub(crate) fn boot_node(&mut self, id: NodeId, boot: Boot) {
        let repeated = self.nodes.get(&id).is_some_and(|node| node.nonce == boot.nonce);
        if repeated || self.objection_to(id, &boot).is_some() {
            return;
        }
        let (last, incarnation) =
            (self.incarnation_of(id).unwrap_or_default(), self.next_incarnation());
        assert!(incarnation > last, "a node's incarnations only rise");
        let round = self.map.settings.scrub_round;
        self.enter_pool(id);
        self.nodes.entry(id).or_insert_with(|| Node::new(&boot, round));
        self.note_whereabouts(id, &boot);
        let node = self.nodes.get_mut(&id).expect("it has a record");
        let is_still_stale = node.stale_as != DiskAge::Current
            && self.doubts.iter().any(|it| {
                it.stale.contains(&id) || it.dropped_stale == Some(id) || it.remnants.contains(&id)
            });
        let continuity =
            node.judge_disk(&boot, [last, incarnation], self.step.epoch, is_still_stale);
        let copied = std::mem::take(&mut node.progress.bytes_copied);
        self.bytes_copied_before = self.bytes_copied_before.saturating_add(copied);
        if node.disk != boot.disk {
            node.offences = 0;
            node.sideline = node.sideline.take().filter(|sideline| sideline.by_operator);
        }
        let is_resized = node.capacity_segments != boot.capacity_segments;
        self.step.homes_outdated |= is_resized;
        node.capacity_segments = boot.capacity_segments;
        (node.disk, node.nonce, node.faulty) = (boot.disk, boot.nonce, false);
        node.unaccounted = None;
        let Drive { path, model, serial } = *boot.drive;
        let [path, model, serial] = [path, model, serial].map(|it| abridge(&it, MAX_LOCATION));
        (node.drive, node.version) = (Drive { path, model, serial }, boot.version);
        (node.presence, node.since_ms) = (Presence::Here, self.step.unix_ms);
        let detail = match node.age {
            DiskAge::Current => "",
            DiskAge::Old => "with an old or damaged disk",
            DiskAge::Blank => "with a blank disk",
        };
        let (address, state) = (boot.address, node.state());
        let was_down = !self.map.is_alive(id);
        let before = self.map.nodes.get(&id).filter(|_| !is_resized);
        let shareable_segments = before.map_or(boot.capacity_segments, |it| it.shareable_segments);
        let info = NodeInfo { address, incarnation, state, shareable_segments };
        self.change(Change::Node(id, Some(info)));
        self.review_leave_at_boot(id, continuity, was_down);
        let worst = self.step.booted.entry(id).or_insert(continuity);
        *worst = continuity.max(*worst);
        self.touch(id, EventKind::Booted, detail);
    }

    pub(crate) fn command_node(&mut self, id: NodeId, command: NodeCommand) {
        let isolation = self.map.settings.isolation;
        let node = self.node_mut(id);
        let is_alive = node.state().is_alive();
        match command {
            NodeCommand::Progress(progress) => {
                let mark = node.progress.mark.max(progress.mark);
                let bytes_copied = node.progress.bytes_copied.max(progress.bytes_copied);
                let marked_in = node.progress.marked_in.max(progress.marked_in);
                self.note_filling(id, progress.used_segments);
                self.node_mut(id).progress = Progress { mark, marked_in, bytes_copied, ..progress };
            }
            NodeCommand::Down { reason } if is_alive => {
                node.presence = Presence::Missing;
                self.step.fallen.insert(id);
                self.touch(id, EventKind::Down, reason);
            }
            NodeCommand::Up if !is_alive && !node.faulty => {
                node.presence = Presence::Here;
                self.touch(id, EventKind::Up, "");
            }
            NodeCommand::Leaving if node.presence == Presence::Here => {
                node.presence = Presence::Leaving;
                self.touch(id, EventKind::Leaving, "");
            }
            NodeCommand::Faulty | NodeCommand::OutOfSpace if !node.faulty => {
                node.faulty = true;

                if is_alive {
                    node.presence = Presence::Missing;
                }
                // The verdict outlasts a restart, so a disk that fails now and then serves a probation.
                let reason = match command {
                    NodeCommand::OutOfSpace => crate::admin::NodeStatus::LACKED_SPACE,
                    _ => "its disk has failed",
                };
                if node.sideline.is_some() {
                    return self.touch(id, EventKind::Down, reason);
                }
                self.sideline(id, Sideline { reason: reason.into(), by_operator: false });
            }
            NodeCommand::Sideline { reason } if isolation && node.may_be_sidelined() => {
                self.sideline(id, Sideline { reason, by_operator: false });
            }
            NodeCommand::Readmit if node.is_on_probation() => {
                self.readmit(id, "its probation is over");
            }
            NodeCommand::Rebuild if node.state() != NodeState::Up && !node.in_maintenance => {
                self.rebuild(id)
            }
            NodeCommand::AwayFor(time) if node.is_away() => _ = self.ten.away_for.insert(id, time),
            NodeCommand::Remnants(remnants) => self.note_remnants(id, remnants),
            NodeCommand::Shareable(shareable_segments) => {
                let info = NodeInfo { shareable_segments, ..self.map.nodes[&id].clone() };
                if info != self.map.nodes[&id] {
                    self.change(Change::Node(id, Some(info)));
                }
            }
            _ => {}
        }
    }

    pub(crate) fn sideline(&mut self, id: NodeId, sideline: Sideline) {
        let (Sideline { reason, by_operator }, unix_ms) = (sideline.clone(), self.step.unix_ms);
        // The count is of slow nodes, and this one is cut off.
        let is_cut_off = self.has_format_10() && reason == crate::admin::NodeStatus::LEFT_OUT;
        let node = self.node_mut(id);
        if node.sideline.replace(sideline).is_none() {
            if !by_operator {
                let since = Duration::from_millis(unix_ms.saturating_sub(node.offended_ms));
                (node.offences, node.offended_ms) =
                    (judgement::offences_after(node.offences, since), unix_ms);
            }
            node.times_sidelined += u32::from(!is_cut_off);
            self.touch(id, EventKind::Sidelined, reason);
        }
    }

    pub(crate) fn readmit(&mut self, id: NodeId, reason: &str) {
        if self.node_mut(id).sideline.take().is_some() {
            self.touch(id, EventKind::Readmitted, reason);
        }
    }

    pub(crate) fn cut(&mut self, from: Peer, to: NodeId, healed: bool) {
        let changed =
            if healed { self.cuts.remove(&(from, to)) } else { self.cuts.insert((from, to)) };
        if changed {
            let (kind, verb) =
                if healed { (EventKind::Healed, "can") } else { (EventKind::Cut, "cannot") };
            let detail = format!("{} {verb} reach it", self.name_of(from));
            self.record(kind, self.name_of(Peer::Node(to)), detail);
            self.step.cuts_changed = true;
            self.step.nodes.extend(nodes_of(from, to));
        }
    }

    pub(crate) fn detour(&mut self, from: Peer, to: NodeId, reason: Option<String>) {
        let (path, name) = ((from, to), self.name_of(from));
        let (kind, detail) = match reason {
            Some(reason) if self.nodes.contains_key(&to) && self.detours.insert(path) => {
                (EventKind::Detour, format!("it is slow from {name} alone: {reason}"))
            }
            None if self.detours.remove(&path) => {
                (EventKind::Healed, format!("writes from {name} no longer go round it"))
            }
            _ => return,
        };
        self.record(kind, self.name_of(Peer::Node(to)), detail);
        self.step.nodes.insert(to);
    }

    pub(crate) fn node_mut(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("the node exists")
    }

    /// Carries a change in a node's record through to the map, its groups and the events.
    pub(crate) fn touch(&mut self, id: NodeId, kind: EventKind, detail: impl Into<String>) {
        let (info, unix_ms) = (self.map.nodes[&id].clone(), self.step.unix_ms);
        let node = self.node_mut(id);
        let (state, name) = (node.state(), node.name.clone());
        let is_back = state == NodeState::Up && std::mem::take(&mut node.out);
        let regains_address = state.is_alive() && std::mem::take(&mut node.whereabouts.has_yielded);
        if state != info.state {
            node.since_ms = unix_ms;
            self.change(Change::Node(id, Some(NodeInfo { state, ..info })));
        }
        if !self.nodes[&id].is_away() {
            self.ten.away_for.remove(&id);
        }
        self.step.homes_outdated |= is_back || regains_address;
        self.step.nodes.insert(id);
        self.record(kind, name, detail);
    }
}

/// The ends of a cut that are nodes.
pub(crate) fn nodes_of(from: Peer, to: NodeId) -> impl Iterator<Item = NodeId> {
    let from = if let Peer::Node(from) = from { Some(from) } else { None };
    from.into_iter().chain([to])
}
