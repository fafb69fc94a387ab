//! Showing the lane's proofs, and those that the process before has left, to nodes that have restarted.
//!
//! Such a node lets nobody else read this lane's volumes until it has had a reminder. So it is sent one
//! even if there is no proof to show, and again until it answers. Proofs go at once. Reminders without
//! any go a few at a time, since after a power cut every lane owes one to every node.
//!
//! While the map has the lane among the [unheard](ballast_map::Cautions::unheard), it shows each proof
//! to its group's present members, restarted or not, and then tells the monitors.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Change, Epoch, GroupId, Incarnation, Map, NodeId, Peer, Time, mix};
use ballast_wire::client::Reminder;
use ballast_wire::control::{FromGateway, LanePast};
use ballast_wire::old_disks::{KeptProof, KeptProofs, Proof};
use ballast_wire::{MapNews, Message};

use super::InFlight;
use super::groups::Groups;
use super::relays::Relays;
use crate::lane::Lane;

/// The first and longest waits for an answer.
const REPEAT: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// How many reminders without proofs go in one step. That reaches 1,500 nodes in half of their wait.
const BARE_IN_STEP: usize = 32;
const STEP: Duration = Duration::from_millis(100);
/// One that is unanswered takes a place in each step for this long, so busy nodes are sent fewer.
const PLACE_HELD_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Reminders {
    /// The lane's first life in this process.
    incarnation: Incarnation,
    /// What the process before has left, until it has been judged by a map as late as `past_epoch`.
    left: Option<KeptProofs>,
    pub past_epoch: Option<Epoch>,
    /// What passed, until every node has seen it. Another lane's later proof need not cover it.
    inherited: Vec<KeptProof>,
    /// The latest incarnation of any node, and the epoch at which it was first seen.
    pub last_boot: (Incarnation, Epoch),
    /// The nodes that have started since the lane did, and have not answered.
    owed: BTreeSet<NodeId>,
    /// Nobody waits for a lane that has never had a volume.
    is_awaited: bool,
    /// Nor does a node that started before the lane, in this life or an earlier one, had any.
    was_writer: bool,
    /// Those with no proof to be shown whose turn has yet to come, and when the next step may be.
    bare: Vec<NodeId>,
    next_step: Time,
    /// Those that have lately had their turn and not answered, and when.
    places: Vec<(NodeId, Time)>,
    /// When to send next, and how long to wait after that.
    due: Option<(Time, Duration)>,
    pub relays: Relays,
    /// How many lanes the process has. This one has the proofs of any further ones.
    pub lanes: u8,
    showing: Option<Showing>,
}

/// What an unheard lane has left to do.
struct Showing {
    /// The map's `doubted_in` and group bits when it began.
    round: (Epoch, usize),
    /// The groups of which no member has answered since.
    groups: BTreeSet<GroupId>,
    due: Time,
}

impl Reminders {
    pub fn new(left: KeptProofs, lanes: u8) -> Self {
        Self { left: Some(left), lanes, ..Self::default() }
    }

    pub fn handle_welcome(&mut self, incarnation: Incarnation, past: LanePast) {
        if self.past_epoch.is_none() {
            (self.incarnation, self.past_epoch) = (incarnation, Some(past.epoch));
            // The whole cluster has been put back on purpose, as far as anybody can tell.
            if let Some(left) = self.left.as_mut().filter(|it| it.incarnation > past.incarnation) {
                left.proofs.clear();
            }
        }
        self.was_writer |= past.is_writer;
        self.is_awaited |= !past.awaited_by.is_empty();
        self.owed.extend(past.awaited_by);
        self.hurry();
    }

    pub fn handle_map(&mut self, map: &Map, news: &MapNews) {
        let MapNews::Delta(delta) = news else { return self.review(map, map.nodes.keys()) };
        let named = delta.changes.iter().filter_map(|change| match change {
            Change::Node(node, _) => Some(node),
            _ => None,
        });
        self.review(map, named);
    }

    /// These nodes may have started, come back or been removed.
    fn review<'a>(&mut self, map: &Map, nodes: impl Iterator<Item = &'a NodeId>) {
        let (before, mut nodes) = (self.last_boot.0, nodes.peekable());
        if nodes.peek().is_none() {
            return;
        }
        let entries = nodes.filter_map(|node| map.nodes.get_key_value(node));
        for (&node, info) in entries.filter(|(_, info)| info.incarnation > before) {
            self.last_boot = (self.last_boot.0.max(info.incarnation), map.epoch);
            if self.may_be_listed() && info.incarnation > self.incarnation {
                self.owed.insert(node);
                self.hurry();
            }
        }
        self.owed.retain(|node| map.nodes.contains_key(node) || self.left.is_some());
        if self.due.is_none() {
            self.hurry();
        }
    }

    pub fn handle_answer(&mut self, map: &Map, node: NodeId, incarnation: Incarnation) {
        if map.nodes.get(&node).is_some_and(|info| info.incarnation == incarnation) {
            self.owed.remove(&node);
            self.relays.handle_answer(node);
            if let Some(showing) = &mut self.showing {
                let acts = |id: &&GroupId| map.groups[id.0 as usize].acting.contains(&node);
                map.groups_of(node)
                    .iter()
                    .filter(acts)
                    .for_each(|id| _ = showing.groups.remove(id));
            }
        }
        if self.owed.is_empty() {
            (self.inherited, self.due, self.bare) = Default::default();
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_sending().min(self.showing.as_ref().map_or(Time::NEVER, |it| it.due))
    }

    fn next_sending(&self) -> Time {
        if self.bare.is_empty() { self.next_round() } else { self.next_round().min(self.next_step) }
    }

    fn next_round(&self) -> Time {
        let due = self.due.filter(|_| self.is_awaited && self.left.is_none());
        due.map_or(Time::NEVER, |(due, _)| due)
    }

    /// Whether a node that starts now may be told to wait for this lane.
    fn may_be_listed(&self) -> bool {
        self.past_epoch.is_some() && (self.is_awaited || self.was_writer)
    }

    pub fn has_inherited(&self) -> bool {
        self.left.is_none()
    }

    /// What the process before has left, unless the cluster has been put back to before that one's start.
    pub fn left_by(&self, latest: Incarnation) -> &[KeptProof] {
        self.left.as_ref().filter(|it| it.incarnation <= latest).map_or(&[], |it| &it.proofs)
    }

    fn hurry(&mut self) {
        self.due = (!self.owed.is_empty()).then_some((Time(0), REPEAT.0));
    }

    /// Every grant names a later map than the welcome did, so this comes before the first request.
    fn inherit(&mut self, map: &Map, groups: &mut Groups) {
        let is_time = self.past_epoch.is_some_and(|epoch| map.epoch >= epoch);
        let Some(left) = self.left.take_if(|_| is_time) else { return };
        let standing = |kept: KeptProof| {
            kept.for_each_child(map).filter(move |it| kept.given_up == map.given_up_in(it.group))
        };
        let is_good = |it: &KeptProof| {
            standing(*it).next().is_some() && it.proof.acknowledged.interval <= map.epoch
        };
        self.inherited = left.proofs.into_iter().filter(is_good).collect();
        self.is_awaited |= !self.inherited.is_empty();
        let started_after = |boot| map.nodes.iter().filter(move |it| it.1.incarnation > boot);
        if self.may_be_listed() {
            self.owed.extend(started_after(self.incarnation).map(|(node, _)| *node));
        }
        for kept in &self.inherited {
            for proof in standing(*kept) {
                groups.acknowledge(proof, kept.given_up, kept.last_boot, Epoch(0));
                let is_new = |it: &NodeId| {
                    map.nodes.get(it).is_some_and(|it| it.incarnation > kept.last_boot)
                };
                self.owed.extend(informed(map, proof).filter(is_new));
            }
        }
        self.hurry();
    }

    fn answer_the_map(&mut self, lane: &mut Lane, now: Time, groups: &Groups) {
        let map = lane.feed.map();
        if map.cautions.unheard.is_empty() || !self.has_inherited() {
            return self.showing = None;
        }
        let round = (map.cautions.doubted_in, map.groups.len());
        if self.showing.as_ref().is_some_and(|it| it.round == round && now < it.due) {
            return;
        }
        let begun = self.showing.take().filter(|it| it.round == round).map(|it| it.groups);
        let left = begun.unwrap_or_else(|| groups.proofs().map(|it| it.proof.group).collect());
        let own = map.gateways.iter().find(|(_, life)| lane.session.is(**life));
        if own.is_some_and(|(id, _)| map.cautions.answered_for_by(*id, self.lanes).next().is_some())
        {
            // A group that has no live member is reminded as those start.
            let members = left.iter().filter_map(|id| map.group(*id)).flat_map(|it| &it.acting);
            let members: BTreeSet<_> = members.copied().filter(|it| map.is_alive(*it)).collect();
            if members.is_empty() {
                lane.tell_monitor(FromGateway::ProofsShown {
                    doubted_in: round.0,
                    lanes: self.lanes,
                });
            } else if !self.is_awaited || !members.is_subset(&self.owed) {
                self.is_awaited = true;
                self.owed.extend(members);
                self.hurry();
            }
        }
        self.showing = Some(Showing { round, groups: left, due: now + STEP });
    }

    fn send(&mut self, lane: &mut Lane, now: Time, groups: &Groups) {
        if now < self.next_sending() {
            return;
        }
        let mut lists = self.lists(lane.feed.map(), groups);
        if let Some((_, wait)) = self.due.filter(|_| now >= self.next_round()) {
            self.due = (!lists.is_empty()).then_some((now + wait, REPEAT.1.min(wait * 2)));
            if !lists.is_empty() {
                self.relays.handle_round(lane, now, &lists);
            }
            for (node, proofs) in lists.extract_if(.., |_, proofs| !proofs.is_empty()) {
                send_reminder(lane, node, proofs);
            }
            if self.bare.is_empty() {
                // Each lane has an order of its own, or all would come to a node at the same moment.
                self.bare.extend(lists.keys());
                self.bare.sort_by_key(|node| mix(mix(self.incarnation.0) ^ u64::from(node.0)));
            }
        }
        self.bare.retain(|node| lists.contains_key(node));
        if now >= self.next_step && !self.bare.is_empty() {
            self.places.retain(|(node, at)| lists.contains_key(node) && now - *at < PLACE_HELD_FOR);
            let room = BARE_IN_STEP - self.places.len();
            let step = self.bare.split_off(self.bare.len().saturating_sub(room));
            self.places.retain(|(node, _)| !step.contains(node));
            self.places.extend(step.iter().map(|node| (*node, now)));
            // A lone node that has restarted need not wait long behind another.
            let taken = self.places.len().clamped::<u32>();
            self.next_step = now + STEP * taken / BARE_IN_STEP.clamped();
            for (node, proofs) in step.into_iter().filter_map(|node| lists.remove_entry(&node)) {
                send_reminder(lane, node, proofs);
            }
        }
    }

    /// The proofs to show to each live node that is owed a reminder.
    fn lists(&self, map: &Map, groups: &Groups) -> BTreeMap<NodeId, Vec<Proof>> {
        let alive = self.owed.iter().filter(|node| map.is_alive(**node));
        let mut lists: BTreeMap<_, _> = alive.map(|node| (*node, Vec::new())).collect();
        if lists.is_empty() {
            return lists;
        }
        let all = groups.proofs().chain(self.inherited.iter().copied());
        for proof in all.flat_map(|kept| kept.for_each_child(map)) {
            for node in informed(map, proof) {
                let list = lists.get_mut(&node).filter(|it| it.last() != Some(&proof));
                list.into_iter().for_each(|list| list.push(proof));
            }
        }
        lists.values_mut().for_each(|proofs| proofs.truncate(Reminder::MAX_PROOFS));
        lists
    }
}

fn send_reminder(lane: &mut Lane, node: NodeId, proofs: Vec<Proof>) {
    let map = lane.feed.map();
    let (incarnation, epoch) = (map.nodes[&node].incarnation, map.epoch);
    let reminder = Reminder { incarnation, epoch, group_bits: map.group_bits_on(node), proofs };
    lane.out.push_back((Peer::Node(node), Message::Reminder(reminder)));
}

fn informed(map: &Map, proof: Proof) -> impl Iterator<Item = NodeId> {
    map.group(proof.group).into_iter().flat_map(|group| group.informed())
}

impl InFlight {
    pub(super) fn remind(&mut self, lane: &mut Lane, now: Time) {
        self.reminders.is_awaited |= !lane.volumes.all.is_empty();
        self.reminders.inherit(lane.feed.map(), &mut self.groups);
        self.reminders.answer_the_map(lane, now, &self.groups);
        self.reminders.send(lane, now, &self.groups);
        self.offers.send(lane, now, &self.groups);
    }

    pub fn kept_proofs(&self) -> Option<KeptProofs> {
        let Reminders { incarnation, left, .. } = &self.reminders;
        let kept =
            || KeptProofs { incarnation: *incarnation, proofs: self.groups.proofs().collect() };
        left.is_none().then(kept)
    }

    /// The process is down to so many `lanes`, and the last has left these proofs.
    pub fn take_over(&mut self, map: &Map, proofs: Vec<KeptProof>, lanes: u8) {
        let reminders = &mut self.reminders;
        reminders.left = Some(KeptProofs { proofs, ..KeptProofs::default() });
        // Any showing begins again with them.
        (reminders.lanes, reminders.showing) = (lanes, None);
        // That lane has shown them to every node that has started, so a later proof does cover them.
        let unseen = std::mem::take(&mut reminders.inherited);
        reminders.inherit(map, &mut self.groups);
        reminders.inherited = unseen;
    }

    /// With those that it has from other lanes.
    pub fn all_proofs(&self) -> Vec<KeptProof> {
        self.groups.proofs().chain(self.reminders.inherited.iter().copied()).collect()
    }

    pub fn take_new_proofs(&mut self, keep: impl FnMut(KeptProof)) {
        self.groups.take_new_proofs(keep);
    }
}
