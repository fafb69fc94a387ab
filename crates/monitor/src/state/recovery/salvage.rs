//! Going on from an old copy, when a group has no current one.
//!
//! One ranking of a *stranded* group's holders serves both `status` and `node salvage`. It rests on how
//! far each has said that its log goes, and on what the monitors know of its disk. A salvage leaves the
//! groups in which a better holder is away, until that one has returned or been declared lost. It also
//! leaves those in which a live one has later writes, unless the operator has overruled the ranking.
//!
//! A salvage may undo what a flattening or an import has written, so neither goes on from where it was,
//! and neither ends while one may be due.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Group, GroupId, Incarnation, NodeId, NodeState, VolumeId};
use ballast_wire::control::DiskAge;
use ballast_wire::old_disks::Remnant;
use serde::{Deserialize, Serialize};

use crate::admin::{Error, Event, EventKind};
use crate::state::{Doubts, GroupCommand, State};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Salvage {
    /// What each holder of a stranded group has said of its copy, and in which life.
    remnants: BTreeMap<(GroupId, NodeId), (Incarnation, Remnant)>,
    /// How often the flattenings have been begun again.
    restarts: u64,
}

impl Salvage {
    pub(crate) fn forget_remnants(&mut self) {
        self.remnants.clear();
    }
}

/// How new a copy of a stranded group is likely to be, by its past alone, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    /// A member whose current disk is back, or the best that a restore has found.
    PutBack,
    /// Or it has followed the log since.
    JustDropped,
    Member,
    LongGone,
    Blank,
}

/// A node that may have something of a stranded group.
#[derive(Clone, Copy)]
struct Holder {
    node: NodeId,
    prospect: Prospect,
    /// Nothing until it has said.
    remnant: Option<Remnant>,
    /// If a restore has found the group stranded: whether the node has been given an earlier disk since.
    /// Nothing in its past says if that is its current one, or just another old image.
    has_other_disk: Option<bool>,
}

impl Holder {
    /// An old copy that has led for a moment has a later entry than a current one that has been away.
    fn outranks(self, other: Self) -> bool {
        let rank = |it: Self, rival: Self| {
            let is_whole = matches!(it.remnant?, Remnant::Whole { .. });
            let is = |prospect| is_whole && it.prospect == prospect;
            let is_put_back =
                it.has_other_disk.map_or(is(Prospect::PutBack), |has| has && it.may_add_to(rival));
            Some((is_put_back, is(Prospect::JustDropped), it.remnant))
        };
        match rank(self, other).zip(rank(other, self)) {
            Some((own, others)) => own > others,
            None => self.prospect < other.prospect,
        }
    }

    fn may_add_to(self, other: Self) -> bool {
        self.remnant.zip(other.remnant).is_some_and(|(own, others)| own.may_add_to(others))
    }

    /// Even images from one orderly stop differ in rank, so that alone is no reason for a second salvage.
    fn has_more_than(self, other: Self) -> bool {
        self.outranks(other) && self.may_add_to(other) && !other.may_add_to(self)
    }
}

impl State {
    /// The live nodes from which stranded groups could go on, the likeliest first: by their best place in
    /// any group, and then by how often they are outranked.
    pub fn ranked_for_salvage(&self) -> Vec<NodeId> {
        let mut ranks = BTreeMap::<NodeId, Vec<(usize, Prospect)>>::new();
        for (id, group) in self.stranded().filter(|(id, it)| self.unasked(*id, it).is_empty()) {
            let holders = self.holders_of(id, group);
            for holder in holders.iter().filter(|it| self.map.is_alive(it.node)) {
                let betters = holders.iter().filter(|other| other.outranks(*holder)).count();
                ranks.entry(holder.node).or_default().push((betters, holder.prospect));
            }
        }
        let ranked = BTreeSet::from_iter(ranks.into_iter().map(|(node, all)| {
            let outranked: usize = all.iter().map(|(betters, _)| betters).sum();
            let best = all.into_iter().min();
            ((best.map(|(betters, _)| betters), outranked, best), node)
        }));
        ranked.into_iter().map(|(_, node)| node).collect()
    }

    /// The live nodes that have yet to say what they hold of a stranded group.
    pub fn unasked(&self, id: GroupId, group: &Group) -> BTreeSet<NodeId> {
        let is_due = |node: &NodeId| self.map.is_alive(*node) && self.remnant(id, *node).is_none();
        let all = self.salvageable(id, group).chain(group.informed());
        all.filter(is_due).collect()
    }

    pub(crate) fn note_remnants(&mut self, node: NodeId, remnants: Vec<(GroupId, Remnant)>) {
        let life = self.incarnation_of(node).expect("it has just spoken");
        self.tail
            .salvage
            .remnants
            .extend(remnants.into_iter().map(|it| ((it.0, node), (life, it.1))));
    }

    pub(crate) fn forget_remnants_of_current_groups(&mut self) {
        if !self.tail.salvage.remnants.is_empty() {
            let stranded = BTreeSet::from_iter(self.stranded().map(|(id, _)| id));
            self.tail.salvage.remnants.retain(|(id, _), _| stranded.contains(id));
        }
    }

    fn remnant(&self, id: GroupId, node: NodeId) -> Option<Remnant> {
        let &(life, remnant) = self.tail.salvage.remnants.get(&(id, node))?;
        (self.incarnation_of(node) == Some(life)).then_some(remnant)
    }

    /// Those that have not been declared lost.
    fn holders_of(&self, id: GroupId, group: &Group) -> Vec<Holder> {
        let nodes = BTreeSet::from_iter(self.salvageable(id, group)).into_iter();
        let kept = nodes.filter(|it| self.nodes.contains_key(it));
        let holder = |node| Holder {
            node,
            prospect: self.prospect(id, group, node),
            remnant: self.remnant(id, node),
            has_other_disk: self.best_remnant(id).map(|_| self.nodes[&node].is_put_back),
        };
        kept.filter(|it| self.map.state_of(*it) != NodeState::Lost).map(holder).collect()
    }

    fn prospect(&self, id: GroupId, group: &Group, node: NodeId) -> Prospect {
        let (doubts, record) = (&self.doubts[id.0 as usize], &self.nodes[&node]);
        let is_sidelined = self.map.state_of(node) == NodeState::Sidelined;
        match (self.best_remnant(id), doubts.former.filter(|former| former.node == node)) {
            _ if record.age == DiskAge::Blank => Prospect::Blank,
            (Some(best), _) if best == node => Prospect::PutBack,
            (Some(_), _) if doubts.remnants.contains(&node) => Prospect::LongGone,
            (Some(_), _) => Prospect::Blank,
            (None, Some(former)) if former.may_be_needed || is_sidelined => Prospect::JustDropped,
            (None, Some(_)) => Prospect::LongGone,
            (None, None) if record.stale_as == DiskAge::Blank => Prospect::Blank,
            (None, None) => match (group.acting.contains(&node), record.is_put_back) {
                (true, true) => Prospect::PutBack,
                (false, true) => Prospect::JustDropped,
                (true, false) => Prospect::Member,
                (false, false) => Prospect::LongGone,
            },
        }
    }

    /// Those from whose copy a stranded group could go on. Besides those that the monitors expect to
    /// have something, that is any node which has shown more than all of them.
    pub fn salvageable(&self, id: GroupId, group: &Group) -> impl Iterator<Item = NodeId> {
        let expected = self.expected_holders(id, group).filter_map(|node| self.remnant(id, node));
        let best = Some(expected.fold(Remnant::Nothing, Ord::max));
        let others = group.informed().filter(move |node| self.remnant(id, *node) > best);
        self.expected_holders(id, group).chain(others)
    }

    fn expected_holders(&self, id: GroupId, group: &Group) -> impl Iterator<Item = NodeId> {
        let doubts = &self.doubts[id.0 as usize];
        let dropped = doubts.former.map(|it| it.node).into_iter().chain(doubts.dropped_stale);
        let outside = doubts
            .remnants
            .iter()
            .copied()
            .filter(|node| !group.acting.contains(node) && !group.acting.is_full());
        dropped.chain(outside).chain(group.acting.clone())
    }

    /// Whether another node is known to hold more of a stranded group than `node` does.
    fn is_outdone(&self, id: GroupId, node: NodeId) -> bool {
        let has_something = |it| self.nodes.get(it).is_some_and(|it| it.stale_as != DiskAge::Blank);
        if self.doubts[id.0 as usize].dropped_stale == Some(node) {
            let members = &self.map.groups[id.0 as usize].acting;
            return !self.nodes[&node].is_put_back && members.iter().any(has_something);
        }
        self.best_remnant(id).is_some_and(|best| best != node)
    }

    /// The node that a restore has found to hold the most of a stranded group, unless disks have been changed since.
    pub fn best_remnant(&self, id: GroupId) -> Option<NodeId> {
        let remnants = &self.doubts[id.0 as usize].remnants;
        remnants.first()?;
        let all = remnants.iter().chain(&self.map.groups[id.0 as usize].acting);
        let all = all.filter_map(|id| Some((*id, self.nodes.get(id)?)));
        let with_data = all.filter(|(id, node)| {
            node.stale_as != DiskAge::Blank && (node.is_put_back || remnants.contains(id))
        });
        with_data.min_by_key(|(_, node)| !node.is_put_back).map(|(id, _)| id)
    }

    /// Whether the node is the first that `status` lists, or has more of some group than any other.
    fn is_advised(&self, node: NodeId) -> bool {
        let has_most = |(id, group)| {
            let (own, others): (Vec<_>, Vec<_>) =
                self.holders_of(id, group).into_iter().partition(|it| it.node == node);
            own.iter().any(|own| others.iter().all(|other| own.has_more_than(*other)))
        };
        self.ranked_for_salvage().first() == Some(&node) || self.stranded().any(has_most)
    }

    /// The groups that a salvage of this node would take. An operator who names one that is not advised
    /// knows better, since a longer log may be on a damaged disk.
    pub fn groups_to_salvage(&self, node: NodeId) -> Result<Vec<GroupId>, Error> {
        let (mut groups, mut betters) = (Vec::new(), BTreeSet::new());
        let is_advised = self.is_advised(node);
        for (id, group) in self.stranded() {
            let holders = self.holders_of(id, group);
            let Some(&own) = holders.iter().find(|it| it.node == node) else { continue };
            let is_worse = own.remnant == Some(Remnant::Nothing) || self.is_outdone(id, node);
            let is_needed = |it: &&Holder| match (self.map.is_alive(it.node), it.remnant) {
                (true, _) if is_advised && it.has_more_than(own) => true,
                (true, remnant) => is_worse && it.outranks(own) && remnant >= own.remnant,
                (false, None) if own.remnant.is_some() => it.prospect != Prospect::Blank,
                (false, _) => it.outranks(own),
            };
            let mut needed = holders.iter().filter(is_needed).peekable();
            groups.extend(needed.peek().is_none().then_some(id));
            betters.extend(needed.map(|it| it.node));
        }
        if groups.is_empty() && !betters.is_empty() {
            let names = Vec::from_iter(betters.into_iter().map(|it| self.name_of(it.into())));
            return Err(self.refuse_salvage(node, &format!(
                "{} may hold more of its groups. Start and salvage those instead. To give their \
                 copies up, stop them and declare them lost",
                names.join(" and ")
            )));
        }
        Ok(groups)
    }

    pub(crate) fn salvage(&mut self, node: NodeId) -> Result<(), Error> {
        if !self.map.is_alive(node) {
            return Err(self.refuse_salvage(node, "it is down"));
        }
        let groups = self.groups_to_salvage(node)?;
        if groups.is_empty() {
            let why = "each of its groups has a member that may be current; \
                       start those that are down, or declare them lost";
            return Err(self.refuse_salvage(node, why));
        }
        self.touch(node, EventKind::Ordered, format!("{} {}", groups.len(), Event::SALVAGED));
        for &id in &groups {
            let interval = self.map.groups[id.0 as usize].interval;
            self.step.groups.push((id, interval, GroupCommand::Salvage(node)));
        }
        self.give_up_writes(Some(groups));
        Ok(())
    }

    fn refuse_salvage(&self, node: NodeId, why: &str) -> Error {
        Error::Refused(format!("cannot salvage {}: {why}", self.name_of(node.into())))
    }

    /// Whether it may yet turn out that some of the volume's writes are on no disk.
    pub fn may_have_lost_writes(&self, volume: VolumeId, is_up: impl Fn(NodeId) -> bool) -> bool {
        let has_current_copy = |(group, doubts): (&Group, &Doubts)| {
            group.acting.iter().any(|node| is_up(*node) && !doubts.is_behind(*node))
        };
        self.map.cautions.withhold(volume, None)
            || !self
                .map
                .groups
                .of(volume.pool())
                .iter()
                .zip(self.doubts.of(volume.pool()))
                .all(has_current_copy)
    }

    /// No volume or snapshot can have this name. It is new after each restart, so that an instruction
    /// which is still on its way cannot make a gateway skip what the last attempt had copied.
    pub(crate) fn flattening_name(&self, clone: VolumeId) -> String {
        match self.tail.salvage.restarts {
            0 => format!("@flatten-{clone}"),
            restarts => format!("@flatten-{clone}-{restarts}"),
        }
    }

    pub(crate) fn restart_flattenings(&mut self) {
        let mut clones = Vec::new();
        for id in Vec::from_iter(self.forest.flattening.keys().copied()) {
            let export = self.catalogue.get(id).expect("a flattening is an export");
            clones.extend(
                export.owner.map(|clone| (clone, self.forest.giving_up_lost.contains(&id))),
            );
            // Its holder may still be copying, so the parent stays until every node refuses that.
            self.forest.note_fence(id, self.step.epoch);
            self.remove_export(id);
        }
        self.tail.salvage.restarts += 1;
        for (clone, gives_up_lost) in clones {
            // With no number left for an export, it stays a clone.
            if self.begin_flattening(clone).is_ok() && gives_up_lost {
                self.forest.giving_up_lost.extend(self.flattening_of(clone));
            }
        }
    }

    /// Their volumes stay marked, until they are deleted or rolled back.
    pub(crate) fn fail_imports(&mut self) {
        let is_marked =
            |id: &VolumeId| self.catalogue.get(*id).is_some_and(|it| it.import.is_some());
        for id in Vec::from_iter(self.catalogue.volume_ids().filter(is_marked)) {
            self.abandon_snapshot(id, "writes were given up meanwhile");
            self.volume_mut(id).import.iter_mut().for_each(|import| import.token = None);
        }
    }
}
