//! The last step of applying an entry: plans every group that it may have touched.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{COPIES, Change, Epoch, Group, GroupId, Members, NodeId, NodeState};
use ballast_wire::control::Promotion;
use ballast_wire::old_disks::Continuity;
use rustc_hash::FxHashSet;

use super::leaves::pin;
use super::plain::{is_unchanged, may_be_plain};
use super::plan::{self, Fleet};
use crate::state::members::nodes::nodes_of;
use crate::state::{Doubts, GroupCommand, State};

type Commands = BTreeMap<GroupId, Vec<GroupCommand>>;

impl State {
    pub(crate) fn plan_groups(&mut self) {
        if self.step.cuts_changed {
            // One cut can change the standing of any node that has another.
            for &(from, to) in &self.cuts {
                self.step.nodes.extend(nodes_of(from, to));
            }
        }
        if self.step.homes_outdated || !self.step.booted.is_empty() {
            self.unite_machines();
        }
        let homes = self.step.homes_outdated.then(|| self.place_homes());
        let mut commands = Commands::new();
        for (id, interval, command) in std::mem::take(&mut self.step.groups) {
            if self.map.group(id).is_some_and(|group| group.interval == interval) {
                commands.entry(id).or_default().push(command);
            }
        }
        let mut ids = Vec::from_iter(commands.keys().copied());
        if !self.step.nodes.is_empty() || homes.is_some() {
            ids.extend(self.restless_groups());
        }
        let nodes = self.step.nodes.iter().chain(&self.step.long_lags);
        ids.extend(nodes.flat_map(|node| self.groups_of(*node)));
        let placed = self.map.all_groups().zip(homes.iter().flatten());
        ids.extend(placed.filter(|((_, group), home)| group.home != **home).map(|((id, _), _)| id));
        self.plan_each(ids, homes.as_ref(), commands);
        if self.step.has_lost_witnesses {
            self.await_writers();
        }
    }

    /// Plans the groups that are not plain, of each node whose leave has been opened or closed.
    pub(crate) fn plan_for_leaves(&mut self) {
        let ids = self.step.lag_changed.iter().flat_map(|node| self.groups_of(*node));
        let ids = ids.filter(|id| !self.map.groups[id.0 as usize].is_plain()).collect();
        self.plan_each(ids, None, Commands::new());
    }

    fn plan_each(
        &mut self,
        mut ids: Vec<GroupId>,
        homes: Option<&ballast_map::ByGroup<Members>>,
        mut commands: Commands,
    ) {
        if ids.is_empty() {
            return;
        }
        ids.sort_unstable();
        ids.dedup();
        let mut fleet = self.take_fleet();
        for id in ids {
            let home = homes.map(|homes| homes[id.0 as usize].clone());
            let stays = home.as_ref().is_none_or(|it| *it == self.map.groups[id.0 as usize].home);
            if stays && !commands.contains_key(&id) && self.can_await_absentee(id, &fleet) {
                continue;
            }
            fleet.credit_substitutes(&self.map.groups[id.0 as usize], 1);
            self.plan_group(id, home, commands.remove(&id).unwrap_or_default(), &fleet);
            fleet.credit_substitutes(&self.map.groups[id.0 as usize], -1);
        }
        self.fleet.keep(fleet);
    }

    /// A plain group is pinned and planned like any other. If that changes nothing, the pin is not kept.
    fn plan_group(
        &mut self,
        id: GroupId,
        home: Option<Members>,
        commands: Vec<GroupCommand>,
        fleet: &Fleet,
    ) {
        let mut group = self.map.groups[id.0 as usize].clone();
        let mut doubts = self.doubts[id.0 as usize].clone();
        let had_member_out = pin(&mut group, &mut doubts);
        let pinned_doubts = doubts.clone();
        group.home = home.unwrap_or(group.home);
        // A restart ends the interval, and with it whatever the primary said in that interval.
        let mut new_interval = self.note_restarts(&group, &mut doubts);
        let is_witnessed = !new_interval && commands.contains(&GroupCommand::HeldUp);
        for command in commands {
            if !new_interval {
                new_interval = self.command_group(&mut group, &mut doubts, command, fleet);
            }
        }
        let members = group.acting.clone();
        group = plan::plan(id, &group, &doubts, is_witnessed, fleet);
        if self.has_format_10() {
            group = plan::recall_for_second_copy(group, &self.map.groups[id], &doubts, fleet);
        }
        assert_plan_is_safe(&members, &group, &doubts);
        self.note_members(&mut doubts, &members, &group.acting);
        self.note_former_holders(id, &mut group, fleet);
        doubts.last_hopes.retain(|node| group.former_holders.contains(node));
        let is_let_go = |node| !group.informs(node) || doubts.last_hopes.contains(&node);
        doubts.former.take_if(|it| group.acting.is_full() && is_let_go(it.node));
        self.review_caution(id, &group, &doubts);
        group.emergency = self.is_emergency(&group, &doubts);
        let old = &self.map.groups[id.0 as usize];
        let is_idle = !new_interval && doubts == pinned_doubts && is_unchanged(old, &group);
        if old.is_plain() && is_idle && may_be_plain(old, &doubts, fleet) {
            return;
        }
        if new_interval || had_member_out || group.acting != old.acting {
            group.interval = self.step.epoch;
        }
        if may_be_plain(&group, &doubts, fleet) {
            group.make_plain();
            if group.clone().derive(&self.map.leaves) {
                group.interval = self.step.epoch;
            }
        } else {
            self.restless.note(id);
        }
        self.doubts[id.0 as usize] = doubts;
        if group != self.map.groups[id.0 as usize] {
            assert_interval_follows(&self.map.groups[id.0 as usize], &group, self.step.epoch);
            self.change(Change::Group(id, group));
        }
    }

    /// Whoever the planned `group` has no more place for may still hold a copy.
    fn note_former_holders(&self, id: GroupId, group: &mut Group, fleet: &Fleet) {
        let old = &self.map.groups[id.0 as usize];
        let kept = std::mem::take(&mut group.former_holders);
        for node in kept.into_iter().chain(old.nodes()).chain(old.home.clone()) {
            if !group.informs(node) && !fleet.is_lost(node) {
                group.former_holders.push(node);
            }
        }
    }

    /// The groups that keep `node` only for their lost blocks do without it from now on.
    pub(crate) fn give_up_last_hope(&mut self, node: NodeId) {
        let groups = self.map.all_groups().zip(&self.doubts);
        let kept = groups.filter(|(_, doubts)| doubts.last_hopes.contains(&node));
        let kept: Vec<_> = kept.map(|((id, group), _)| (id, group.clone())).collect();
        for (id, mut group) in kept {
            group.former_holders.retain(|it| *it != node);
            self.doubts[id.0 as usize].last_hopes.retain(|it| *it != node);
            self.change(Change::Group(id, group));
        }
    }

    fn note_restarts(&mut self, group: &Group, doubts: &mut Doubts) -> bool {
        let mut restarted = false;
        for &node in &group.acting {
            let Some(&continuity) = self.step.booted.get(&node) else { continue };
            restarted = true;
            doubts.note_restart(node, continuity, self.nodes[&node].progress.marked_in);
            // A restore only plays at starting the nodes.
            let is_in_doubt =
                continuity != Continuity::Proved && self.nodes[&node].unaccounted.is_none();
            let is_doubted = |it: &NodeId| doubts.unproved.contains(it) || doubts.is_behind(*it);
            self.step.has_lost_witnesses |= is_in_doubt && group.acting.iter().all(is_doubted);
        }
        restarted
    }

    /// Says whether the interval is over.
    fn command_group(
        &mut self,
        group: &mut Group,
        doubts: &mut Doubts,
        command: GroupCommand,
        fleet: &Fleet,
    ) -> bool {
        match command {
            GroupCommand::Active => *doubts = doubts.settled(),
            GroupCommand::HeldUp => {}
            GroupCommand::Stale(nodes) => {
                let members = nodes.into_iter().filter(|node| group.acting.contains(node));
                members.for_each(|node| doubts.note_stale(node));
            }
            GroupCommand::Full(node) if group.acting.contains(&node) => {
                doubts.note_full(node, &group.acting)
            }
            GroupCommand::Full(_) => {}
            GroupCommand::NewInterval => return true,
            GroupCommand::Spare(nodes) => group.former_holders.retain(|it| !nodes.contains(it)),
            GroupCommand::LastHopes(nodes) => doubts.last_hopes = nodes,
            GroupCommand::Slow(node) => doubts.note_slow(node, group),
            GroupCommand::PassOver(node) if group.acting.contains(&node) => doubts.pass_over(node),
            GroupCommand::PassOver(_) => {}
            GroupCommand::Forgive(node) => doubts.forgive(node),
            GroupCommand::Sound(nodes) => {
                if self.is_sound(group.primary(), doubts) {
                    doubts.stale.retain(|node| !nodes.contains(node));
                }
            }
            GroupCommand::Salvage(node) => {
                if !group.acting.contains(&node) {
                    let mut members = group.acting.iter();
                    let rival = members.position(|other| fleet.clash(group, node, *other));
                    match rival.or(group.acting.is_full().then_some(COPIES - 1)) {
                        Some(at) => group.acting[at] = node,
                        None => group.acting.push(node),
                    }
                }
                doubts.stale.retain(|stale| *stale != node);
                doubts.salvage_in = self.step.epoch;
                return true;
            }
            GroupCommand::Promote(promotion) => {
                self.promote(group, doubts, promotion, fleet);
                // Granted or not: the primary waits for the learner until the interval changes.
                return true;
            }
        }
        false
    }

    fn promote(&mut self, group: &mut Group, doubts: &mut Doubts, asked: Promotion, fleet: &Fleet) {
        let Promotion { learner, incarnation, .. } = asked;
        if self.incarnation_of(learner) != Some(incarnation) || !fleet.is_alive(learner) {
            return;
        }
        let progress = &mut self.node_mut(learner).progress;
        progress.bytes_copied = progress.bytes_copied.max(asked.bytes_copied);
        let (primary, before) = (group.primary(), group.acting.clone());
        if !group.acting.contains(&learner) {
            let is_wanted = group.learner(learner).is_some_and(|learner| learner.wanted);
            let acting = plan::promote(group, learner, doubts, fleet).filter(|_| is_wanted);
            let Some(acting) = acting else { return };
            group.acting = acting;
        }
        // A primary feeds a learner only once it knows that it has everything.
        for list in [&mut doubts.stale, &mut doubts.unproved] {
            list.retain(|node| *node != learner && *node != primary);
        }
        self.note_members(doubts, &before, &group.acting);
    }

    fn note_members(&self, doubts: &mut Doubts, before: &Members, acting: &Members) {
        doubts.note_members_and_replaced(before, acting, self.step.epoch);
    }

    /// Whether a member is alive, and nothing is known against its copy.
    pub fn is_sound(&self, node: NodeId, doubts: &Doubts) -> bool {
        self.map.is_alive(node) && !doubts.stale.contains(&node)
    }

    /// Other repair yields only to a group whose survivor is allowed to feed a second copy.
    fn is_emergency(&self, group: &Group, doubts: &Doubts) -> bool {
        let (primary, others) = (group.primary(), &group.acting[1..]);
        let is_sound = |node: &NodeId| self.is_sound(*node, doubts);
        let any_alive = others.iter().any(|node| self.map.is_alive(*node));
        let all_lost = others.iter().all(|node| self.map.state_of(*node) == NodeState::Lost);
        let may_feed = !doubts.unproved.contains(&primary)
            || all_lost
            || others.iter().all(|node| self.map.is_alive(*node));
        let has_learner = any_alive || group.learners.iter().any(|learner| learner.wanted);
        let is_counted_on = |node: &NodeId| is_sound(node) && !self.nodes[node].lagged_long;
        let is_relieved =
            group.learners.iter().any(|it| it.wanted && !group.home.contains(&it.node));
        let has_second = others
            .iter()
            .any(|node| if is_relieved { is_counted_on(node) } else { is_sound(node) });
        is_sound(&primary) && !has_second && may_feed && has_learner
    }

    /// The nodes without which some group cannot go on, as none of its live members is a witness.
    pub fn awaited(&self) -> BTreeSet<NodeId> {
        let mut awaited = BTreeSet::new();
        let groups = self.map.groups.iter().zip(&self.doubts);
        for (group, doubts) in groups.filter(|(_, doubts)| !doubts.unproved.is_empty()) {
            let members = || group.acting.iter().copied();
            let sound = || members().filter(|it| self.is_sound(*it, doubts));
            if sound().next().is_some() && sound().all(|node| doubts.unproved.contains(&node)) {
                let all = members().chain(group.learners.iter().map(|learner| learner.node));
                awaited.extend(all.filter(|it| self.map.state_of(*it) == NodeState::Down));
            }
        }
        awaited
    }

    /// The groups in which every member is stale or has been declared lost.
    pub fn stranded(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        let kept = self.map.nodes.iter().filter(|(_, info)| info.state != NodeState::Lost);
        let kept: FxHashSet<_> = kept.map(|(node, _)| *node).collect();
        self.map.all_groups().filter(move |(id, group)| {
            let doubts = &self.doubts[id.0 as usize];
            let is_lost = |node| !kept.contains(&node);
            group.acting.iter().all(|node| doubts.is_behind(*node) || is_lost(*node))
        })
    }

    /// The groups in which no member that `is_up` is known to have every write.
    pub fn without_live_copy(
        &self,
        is_up: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = (GroupId, &Group)> {
        self.map.all_groups().filter(move |(id, group)| {
            let doubts = &self.doubts[id.0 as usize];
            !group.acting.iter().any(|node| is_up(*node) && !doubts.stale.contains(node))
        })
    }
}

/// Only a promotion or a salvage adds a member, and a plan never gives up a copy that is needed.
fn assert_plan_is_safe(members: &Members, planned: &Group, doubts: &Doubts) {
    let Group { acting, learners, .. } = planned;
    assert!(acting.iter().all(|node| members.contains(node)), "a plan adds no member");
    assert!(learners.iter().all(|it| !acting.contains(&it.node)), "no member is a learner too");
    if acting.len() < members.len() {
        assert!(
            members.is_full() && acting.len() == 2,
            "a group of three drops one member at most"
        );
        assert!(!acting.iter().any(|it| doubts.stale.contains(it)), "two sound copies remain");
    }
}

fn assert_interval_follows(old: &Group, new: &Group, epoch: Epoch) {
    assert!(new.acting.len() >= 2, "an acting set is never smaller than two");
    let is_same_interval = new.interval == old.interval && new.acting == old.acting;
    assert!(is_same_interval || new.interval == epoch, "a new acting set begins an interval");
}
