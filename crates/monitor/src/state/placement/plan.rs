//! Who should hold one group, as a pure function.
//!
//! Every member of an acting set holds every acknowledged write. Removing or reordering members
//! cannot break that, so [`plan`] does only those, and names learners. The one way in is
//! [`promote`], at the primary's request. What is left to get right is never to drop a copy that
//! the group turns out to need: a member goes only while two others are alive and not stale, and
//! unless one of those is a witness, only on an operator's word.
//!
//! No two members share a failure domain, since a learner takes the place of the member in its own.
//! So whichever two remain, one fault cannot take both. Only new labels can crowd a set, and its
//! last member of another domain then stays until a learner has taken some member's place. So can the
//! finding that two labels are one [machine](crate::state::members::machines).
//!
//! Within that, a group leaves out its worst member. Lagging makes a node worse for the moment, and
//! decides who acts and who leads. It moves no data, unless it has gone on for seconds and leaves a
//! group without two prompt copies. A node that a group has [waited for](Doubts::slow) counts there as
//! one that has lagged for so long.

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use ballast_cast::Cast;
use ballast_map::{COPIES, Group, GroupId, Learner, Members, NodeId, Peer, PoolId, mix};
use rustc_hash::FxHashMap;

use crate::state::Doubts;

/// From most to least welcome in an acting set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Good,
    /// Sidelined, or cut off from several nodes.
    Sick,
    Leaving,
    Missing,
    #[default]
    Lost,
}

/// How unwelcome a node is just now. Among those that stay, one that is sidelined but keeps up is
/// better than one that lags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Grade {
    Prompt(Fitness),
    Lagging(Fitness),
    Going(Fitness),
}

const BEST: Grade = Grade::Prompt(Fitness::Good);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Standing {
    pub fitness: Fitness,
    pub lagging: bool,
    pub is_unsteady: bool,
    pub lagged_long: bool,
    pub domain: u32,
    /// The domain that its own file names, which its machine may have overruled.
    pub label: u32,
    /// How many gateways cannot reach it.
    pub shunned_by: usize,
    pub has_room: bool,
    /// How many more copies of the average size would fit, besides those that it is making as a substitute.
    pub spare_copies: i64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Fleet {
    pub standings: FxHashMap<NodeId, Standing>,
    /// Pairs that cannot talk, each in both orders.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// Paths that work, but slowly.
    pub detours: BTreeSet<(Peer, NodeId)>,
    /// The nodes that may stand in for a member away from its home, by pool.
    pub substitutes: BTreeMap<PoolId, Vec<NodeId>>,
    /// Those that could, but are nearly full. Only a group that takes no writes turns to them.
    pub last_resorts: BTreeMap<PoolId, Vec<NodeId>>,
    /// Two members are as good as a witness.
    pub trust_disks: bool,
}

impl Fleet {
    pub fn standing(&self, node: NodeId) -> Standing {
        self.standings.get(&node).copied().unwrap_or_default()
    }

    fn fitness(&self, node: NodeId) -> Fitness {
        self.standing(node).fitness
    }

    fn grade(&self, node: NodeId) -> Grade {
        match self.standing(node) {
            Standing { fitness, .. } if fitness >= Fitness::Leaving => Grade::Going(fitness),
            Standing { fitness, lagging: true, .. } => Grade::Lagging(fitness),
            Standing { fitness, .. } => Grade::Prompt(fitness),
        }
    }

    /// Adds to the room of each substitute that `group` has. A plain one has none.
    pub fn credit_substitutes(&mut self, group: &Group, copies: i64) {
        let is_substitute = |it: &&Learner| !group.is_plain() && !group.home.contains(&it.node);
        for learner in group.learners.iter().filter(is_substitute) {
            self.standings.entry(learner.node).and_modify(|it| it.spare_copies += copies);
        }
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.fitness(node) < Fitness::Missing
    }

    pub fn is_lost(&self, node: NodeId) -> bool {
        self.fitness(node) == Fitness::Lost
    }

    fn reaches(&self, from: NodeId, to: NodeId) -> bool {
        self.is_alive(to) && !self.cuts.contains(&(from, to))
    }

    /// How many slow paths a write takes if `primary` leads these `members`.
    fn slow_paths(&self, primary: NodeId, members: &[NodeId]) -> usize {
        let is_taken = |&&(from, to): &&(Peer, NodeId)| match from {
            Peer::Node(from) if from == primary => members.contains(&to),
            Peer::Node(from) => to == primary && members.contains(&from),
            _ => to == primary,
        };
        self.detours.iter().filter(is_taken).count()
    }

    /// Whether the two may not both act, as they share a failure domain. A home has two such nodes
    /// only if new labels have left the cluster with too few domains.
    pub fn clash(&self, group: &Group, one: NodeId, other: NodeId) -> bool {
        self.share_domain(one, other) && !(group.home.contains(&one) && group.home.contains(&other))
    }

    /// A member that has been removed is in none.
    pub fn share_domain(&self, one: NodeId, other: NodeId) -> bool {
        let [one, other] = [one, other].map(|node| Some(self.standings.get(&node)?.domain));
        one.is_some() && one == other
    }
}

/// The group as it should now be, but for its interval.
///
/// It `is_witnessed` if its primary has just said that it is sure of the log. Beside an unproved disk
/// nothing less will do: a witness that the monitor thinks alive may have died with the others.
pub fn plan(
    id: GroupId,
    group: &Group,
    doubts: &Doubts,
    is_witnessed: bool,
    fleet: &Fleet,
) -> Group {
    let mut draft = Draft { group: group.clone(), doubts, fleet };
    draft.choose_primary();
    let dropped = draft.member_to_drop(is_witnessed);
    if let Some(member) = dropped {
        draft.group.acting.retain(|node| *node != member);
        draft.choose_primary();
    }
    draft.group.learners = draft.choose_learners(id, dropped);
    draft.recall_former(group.informed());
    draft.recall_stale();
    draft.group
}

/// While the `planned` group takes no writes, the member that it last let go learns too, though its place at home has
/// been given away. That one lacks only what it has missed. It takes no learner's turn, so the quickest ends the wait.
pub fn recall_for_second_copy(
    planned: Group,
    was: &Group,
    doubts: &Doubts,
    fleet: &Fleet,
) -> Group {
    let mut draft = Draft { group: planned, doubts, fleet };
    let is_fit = |node: &NodeId| {
        let is_apart = !fleet.share_domain(*node, draft.group.primary());
        let is_well = fleet.fitness(*node) == Fitness::Good && !draft.is_slow(*node);
        was.informs(*node) && is_apart && is_well && draft.may_learn(*node)
    };
    let needs_one = draft.is_stalled() && draft.is_sound(draft.group.primary());
    let former = doubts.former.map(|it| it.node).filter(|_| needs_one).filter(is_fit);
    if let Some(learner) = former.map(|node| draft.learner(node)).filter(|it| it.wanted) {
        let learners = &mut draft.group.learners;
        match learners.iter_mut().find(|it| it.node == learner.node) {
            Some(known) => *known = learner,
            None => _ = learners.try_push(learner),
        }
    }
    draft.group
}

/// The acting set with a caught-up `learner` in it, unless the group is better off without.
pub fn promote(group: &Group, learner: NodeId, doubts: &Doubts, fleet: &Fleet) -> Option<Members> {
    let draft = Draft { group: group.clone(), doubts, fleet };
    let displaced = draft.displaced_by(learner);
    let rest = draft.members().filter(|&node| Some(node) != displaced);
    displaced.is_none_or(|node| draft.may_go(node)).then(|| rest.chain([learner]).collect())
}

struct Draft<'a> {
    group: Group,
    doubts: &'a Doubts,
    fleet: &'a Fleet,
}

impl Draft<'_> {
    fn members(&self) -> impl Iterator<Item = NodeId> {
        self.group.acting.iter().copied()
    }

    fn is_slow(&self, node: NodeId) -> bool {
        self.doubts.slow.contains(&node)
    }

    fn grade(&self, node: NodeId) -> Grade {
        match self.fleet.grade(node) {
            Grade::Prompt(fitness) if self.is_slow(node) => Grade::Lagging(fitness),
            grade => grade,
        }
    }

    fn is_stalled(&self) -> bool {
        let usable: Members = self.members().filter(|&node| self.is_usable(node)).collect();
        let is_crowded = || usable.iter().all(|node| self.fleet.share_domain(*node, usable[0]));
        usable.len() < 2 || is_crowded()
    }

    fn is_sound(&self, node: NodeId) -> bool {
        self.fleet.is_alive(node) && !self.doubts.stale.contains(&node)
    }

    /// Whether the primary can count on it for a copy of the next write.
    fn is_usable(&self, node: NodeId) -> bool {
        self.is_sound(node) && self.fleet.reaches(self.group.primary(), node)
    }

    /// The member whose place `learner` would take: the one in its failure domain, or else the worst
    /// of three.
    fn displaced_by(&self, learner: NodeId) -> Option<NodeId> {
        let (group, fleet) = (&self.group, self.fleet);
        let badness =
            |node: &NodeId| (!self.is_usable(*node), self.grade(*node), !group.home.contains(node));
        let rival =
            self.members().filter(|&it| fleet.clash(group, it, learner)).max_by_key(badness);
        rival.or_else(|| self.members().max_by_key(badness).filter(|_| group.acting.is_full()))
    }

    /// Whether a member would make way for a healthy learner. The only sound one does not.
    fn may_go(&self, node: NodeId) -> bool {
        let is_unwanted = self.grade(node) != BEST || !self.group.home.contains(&node);
        let has_company = self.members().any(|other| other != node && self.is_sound(other));
        !self.is_usable(node) || is_unwanted && has_company
    }

    /// Only the primary must reach the others, so a cut between two members is cured by making the
    /// third the primary, and all three copies stay. So is a slow path. An unsteady node may well
    /// lag again, so another leads. Where no member suits every gateway, they take turns.
    fn choose_primary(&mut self) {
        let heeds_gateways = !self.can_shed_the_sick();
        let cost = |&(_, node): &(usize, NodeId)| {
            let others = || self.members().filter(|&to| to != node && self.is_sound(to));
            let cuts = others().filter(|&to| !self.fleet.reaches(node, to)).count();
            let is_cut_off = cuts > 0 && cuts == others().count();
            let turn = self.doubts.passed_over.iter().position(|other| *other == node);
            let Standing { shunned_by, is_unsteady, .. } = self.fleet.standing(node);
            let (turn, shunned_by) = if heeds_gateways { (turn, shunned_by) } else { (None, 0) };
            let grade = self.grade(node);
            let rank = self.group.home.iter().position(|home| *home == node).unwrap_or(COPIES);
            let slow_paths = self.fleet.slow_paths(node, &self.group.acting);
            let doubt = (!self.is_sound(node), self.doubts.is_behind(node));
            let gives_way = self.doubts.must_lead.is_some_and(|other| other != node);
            let waits = (gives_way, is_cut_off, self.is_slow(node), turn);
            (doubt, waits, cuts, shunned_by, grade, slow_paths, is_unsteady, rank)
        };
        let live = self.members().enumerate().filter(|&(_, node)| self.fleet.is_alive(node));
        if let Some((best, _)) = live.min_by_key(cost) {
            self.group.acting[..=best].rotate_right(1);
        }
    }

    /// Whether one member is sick, and the other two can do without it. A primary is never dropped, so
    /// a gateway that could then give it the lead would slow every tenant down.
    fn can_shed_the_sick(&self) -> bool {
        let is_well = |node: &NodeId| self.is_sound(*node) && self.grade(*node) == BEST;
        let well: Members = self.members().filter(is_well).collect();
        self.members().any(|node| self.fleet.fitness(node) == Fitness::Sick)
            && matches!(well[..], [one, other] if self.fleet.reaches(one, other))
    }

    fn member_to_drop(&self, is_witnessed: bool) -> Option<NodeId> {
        let badness = |&node: &NodeId| (!self.is_usable(node), self.grade(node));
        let spare = self.members().skip(1).filter(|&node| !self.is_last_apart(node));
        let worst = spare.max_by_key(badness)?;
        let rest = || self.members().filter(|&node| node != worst && self.is_usable(node));
        let witnessed = is_witnessed || rest().all(|node| !self.doubts.unproved.contains(&node));
        let no_use_waiting = match self.fleet.fitness(worst) {
            Fitness::Lost => true,
            Fitness::Missing if self.fleet.trust_disks => true,
            _ => self.doubts.stale.contains(&worst),
        };
        let unwanted = badness(&worst) != (false, BEST);
        (unwanted && rest().count() >= 2 && (witnessed || no_use_waiting)).then_some(worst)
    }

    /// Whether it alone keeps the group from lying within one failure domain.
    fn is_last_apart(&self, member: NodeId) -> bool {
        let rest: Members = self.members().filter(|&node| node != member).collect();
        matches!(rest[..], [one, other] if self.fleet.share_domain(one, other))
            && !self.fleet.share_domain(member, rest[0])
    }

    fn choose_learners(&self, id: GroupId, dropped: Option<NodeId>) -> ArrayVec<Learner, COPIES> {
        let (group, fleet) = (&self.group, self.fleet);
        let at_home = group.home.iter().copied().filter(|&node| self.may_learn(node));
        let nodes = self.laggard_away_from_home(dropped).into_iter().chain(at_home);
        let mut learners: ArrayVec<_, COPIES> =
            nodes.take(COPIES).map(|node| self.learner(node)).collect();
        // A node that has lagged for seconds may go on for ever without a verdict, but it is better
        // than none.
        let is_prompt = |node| {
            let lags = fleet.standing(node).lagged_long;
            (!lags || self.is_making_second_copy(node)) && !self.is_slow(node)
        };
        // While the group takes no writes, a substitute that has begun goes on beside a node that returns.
        let is_away = |node: NodeId| !group.home.contains(&node);
        if self.is_stalled() && group.learners.iter().any(|it| it.wanted && is_away(it.node)) {
            let has_begun = |node| is_away(node) && group.learner(node).is_some();
            let counts =
                |node| is_prompt(node) && (has_begun(node) || group.acting.contains(&node));
            self.recruit(id, &mut learners, counts);
        }
        self.recruit(id, &mut learners, is_prompt);
        self.recruit(id, &mut learners, |_| true);
        if self.is_stalled() {
            self.put_off_third_copy(&mut learners, is_prompt);
        }
        learners
    }

    /// Whether it is the source or the target of the whole copy that a stalled group waits for. That
    /// work is not braked, and itself makes them lag. The primary says if a target gets nowhere.
    fn is_making_second_copy(&self, node: NodeId) -> bool {
        let is_target =
            self.group.learner(node).is_some_and(|it| it.wanted) && !self.may_have_copy(node);
        self.is_stalled() && (is_target || node == self.group.primary())
    }

    fn may_have_copy(&self, node: NodeId) -> bool {
        self.doubts.former.is_some_and(|it| it.node == node)
            || self.group.former_holders.contains(&node)
    }

    /// All would read from the one survivor. So a home that has yet to begin waits for the learner that
    /// has, or else for the first.
    fn put_off_third_copy(
        &self,
        learners: &mut ArrayVec<Learner, COPIES>,
        is_prompt: impl Fn(NodeId) -> bool,
    ) {
        let can_wait = |node| {
            let has_begun = self.group.learner(node).is_some() || self.may_have_copy(node);
            self.group.home.contains(&node) && !has_begun
        };
        let is_fit = |node: &NodeId| is_prompt(*node) && self.fleet.fitness(*node) == Fitness::Good;
        let wanted = learners.iter().filter(|it| it.wanted).map(|it| it.node);
        if let Some(second) = wanted.filter(is_fit).min_by_key(|node| can_wait(*node)) {
            learners.retain(|it| it.node == second || !can_wait(it.node));
        }
    }

    /// Adds substitutes until the group has two healthy holders that could act together, among the
    /// nodes that `count`.
    fn recruit(
        &self,
        id: GroupId,
        learners: &mut ArrayVec<Learner, COPIES>,
        counts: impl Fn(NodeId) -> bool,
    ) {
        let (group, fleet) = (&self.group, self.fleet);
        // A member that has fallen behind for want of room may never catch up.
        let may_keep_up = |node: &NodeId| self.is_sound(*node) || fleet.standing(*node).has_room;
        let holders =
            self.members().filter(may_keep_up).chain(learners.iter().map(|learner| learner.node));
        let mut healthy: Vec<NodeId> = holders
            .filter(|&node| fleet.reaches(group.primary(), node) && counts(node))
            .filter(|&node| fleet.fitness(node) != Fitness::Sick)
            .collect();
        healthy.dedup_by(|one, other| fleet.share_domain(*one, *other));
        while healthy.len() < 2 && self.is_sound(group.primary()) {
            let Some(node) = self.substitute(id, &healthy, &counts) else { break };
            if learners.is_full() {
                let sick = learners.iter().position(|learner| !healthy.contains(&learner.node));
                learners.remove(sick.expect("fewer than two are healthy"));
            }
            healthy.push(node);
            learners.push(self.learner(node));
        }
    }

    /// Slow beats stalled: a group that needs a sick node for its second copy gets it. So does one
    /// that could then do without a member that lags.
    fn learner(&self, node: NodeId) -> Learner {
        let lags = |member| matches!(self.grade(member), Grade::Lagging(_));
        let displaced = self.displaced_by(node);
        // Otherwise its promotion would be refused, and asked for again, in one interval after another.
        let has_place = displaced.is_none_or(|member| self.may_go(member));
        let is_needed = self.is_stalled() && displaced.is_none_or(|member| !self.is_usable(member));
        let wanted = has_place
            && match self.grade(node) {
                BEST => true,
                Grade::Prompt(_) if !self.group.acting.is_full() => {
                    is_needed || displaced.map_or_else(|| self.members().any(lags), lags)
                }
                _ => is_needed,
            };
        Learner { node, wanted }
    }

    /// A member that is not at home stays on as a learner when it lags. Otherwise a hiccup would
    /// leave the group on two copies until the home's own had been filled.
    fn laggard_away_from_home(&self, dropped: Option<NodeId>) -> Option<NodeId> {
        let former = self.doubts.former.map(|former| former.node);
        let node = match dropped {
            Some(node) => Some(node).filter(|node| self.fleet.standing(*node).lagging),
            None => former.filter(|node| self.group.learner(*node).is_some()),
        }?;
        let is_needed = !self.group.acting.is_full() && !self.group.home.contains(&node);
        let is_fit = self.fleet.fitness(node) == Fitness::Good && self.may_learn(node);
        (is_needed && is_fit && !self.doubts.stale.contains(&node)).then_some(node)
    }

    /// Only an operator's word ends the wait for it. The `others` that may have a copy are heard if they are up.
    fn recall_former(&mut self, others: impl Iterator<Item = NodeId>) {
        let Some(node) = self.doubts.needed_former(&self.group.acting) else { return };
        let is_given_up = self.fleet.trust_disks || self.fleet.fitness(node) == Fitness::Lost;
        if !is_given_up && !self.group.involves(node) {
            self.group.learners.truncate(COPIES - 1);
            self.group.learners.push(Learner { node, wanted: false });
        }
        // Another member may have been replaced just before that one.
        for node in others {
            if !self.group.involves(node) && self.fleet.reaches(self.group.primary(), node) {
                _ = self.group.learners.try_push(Learner { node, wanted: false });
            }
        }
    }

    /// A copy that was dropped as stale may still show that the members have gone back further, or have
    /// the writes that they lack. So a group that has no witness waits for that one too.
    fn recall_stale(&mut self) {
        let Some(node) = self.doubts.dropped_stale else {
            return;
        };
        let has_witness = self.members().any(|member| !self.doubts.unproved.contains(&member));
        let is_given_up = self.fleet.trust_disks || self.fleet.is_lost(node);
        if has_witness || is_given_up || self.group.involves(node) {
            return;
        }
        let (former, learners) = (self.doubts.former.map(|it| it.node), &mut self.group.learners);
        if learners.is_full() {
            let spare = learners.iter().rposition(|it| Some(it.node) != former);
            learners.remove(spare.expect("only one is the former member"));
        }
        learners.push(Learner { node, wanted: false });
    }

    fn may_learn(&self, node: NodeId) -> bool {
        !self.group.acting.contains(&node)
            && self.fleet.reaches(self.group.primary(), node)
            && self.fleet.fitness(node) != Fitness::Leaving
    }

    /// One that has already begun if possible, and otherwise a different one for each group, of those
    /// on which it is likely to fit.
    fn substitute(
        &self,
        id: GroupId,
        beside: &[NodeId],
        counts: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let is_apart = |node| beside.iter().all(|&other| !self.fleet.share_domain(node, other));
        let is_fit = |node: &NodeId| counts(*node) && self.may_learn(*node) && is_apart(*node);
        let last_resorts = self.fleet.last_resorts.get(&id.pool()).filter(|_| self.is_stalled());
        let pools = [self.fleet.substitutes.get(&id.pool()), last_resorts];
        let pools = pools.map(|nodes| nodes.map_or(&[][..], Vec::as_slice));
        let begun = self.group.learners.iter().map(|learner| learner.node);
        let begun = begun.filter(|node| pools.iter().any(|pool| pool.binary_search(node).is_ok()));
        let all = pools.into_iter().flat_map(|pool| {
            let first = mix(id.0.into()).checked_rem(pool.len() as u64).unwrap_or(0);
            let (before, after) = pool.split_at(first.exact::<usize>());
            after.iter().chain(before).copied()
        });
        let roomy = all.clone().filter(|node| self.fleet.standing(*node).spare_copies > 0);
        // One that has begun is kept though it lags, so it had better not lag already.
        let keeps_up = |node: &NodeId| !self.fleet.standing(*node).lagging;
        begun.chain(roomy.clone().filter(keeps_up)).chain(roomy).chain(all).find(is_fit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 0 and 3 share a domain, and the home has moved from the first to the second.
    fn moving(acting: &[u32], lagging: u32) -> (Group, Fleet) {
        let standing = |node| Standing {
            fitness: Fitness::Good,
            lagging: node == lagging,
            domain: node % 3,
            has_room: true,
            ..Standing::default()
        };
        let standings = (0..4).map(|node| (NodeId(node), standing(node))).collect();
        let group = Group {
            home: [3, 1, 2].map(NodeId).into(),
            acting: acting.iter().copied().map(NodeId).collect(),
            ..Group::default()
        };
        (group, Fleet { standings, ..Fleet::default() })
    }

    fn promoted(group: &Group, fleet: &Fleet) -> Option<Vec<u32>> {
        let acting = promote(group, NodeId(3), &Doubts::default(), fleet)?;
        Some(acting.iter().map(|node| node.0).collect())
    }

    #[test]
    fn a_learner_takes_the_place_of_the_member_in_its_own_domain() {
        let (group, fleet) = moving(&[0, 1, 2], 2);
        assert_eq!(promoted(&group, &fleet), Some(vec![1, 2, 3]));
        let (group, fleet) = moving(&[0, 1], 2);
        assert_eq!(promoted(&group, &fleet), Some(vec![1, 3]));
    }

    #[test]
    fn two_nodes_of_one_domain_are_one_copy_to_a_stalled_group() {
        let (group, mut fleet) = moving(&[0, 1], 9);
        fleet.standings.insert(NodeId(4), fleet.standing(NodeId(1)));
        fleet.standings.retain(|node, _| ![1, 2].contains(&node.0));
        fleet.substitutes.insert(PoolId::DEFAULT, [0, 3, 4].map(NodeId).into());
        let planned = plan(GroupId(0), &group, &Doubts::default(), true, &fleet);
        let learners: Vec<_> = planned.learners.iter().map(|it| (it.node.0, it.wanted)).collect();
        assert_eq!(learners, [(4, true)]);
        assert_eq!(promoted(&planned, &fleet), None);
    }

    #[test]
    fn a_set_that_new_labels_have_crowded_keeps_its_last_member_of_another_domain() {
        for fitness in [Fitness::Good, Fitness::Missing] {
            let (group, mut fleet) = moving(&[0, 3, 1], 1);
            fleet.standings.get_mut(&NodeId(1)).unwrap().fitness = fitness;
            let mut planned = plan(GroupId(0), &group, &Doubts::default(), true, &fleet);
            assert!(planned.acting.contains(&NodeId(1)), "{:?}", planned.acting);
            assert_eq!(planned.learners[..], [Learner { node: NodeId(2), wanted: true }]);
            planned.acting = promote(&planned, NodeId(2), &Doubts::default(), &fleet).unwrap();
            assert!(planned.acting.contains(&NodeId(2)));
        }
    }

    #[test]
    fn a_home_that_new_labels_have_crowded_still_gets_three_members() {
        let (mut group, fleet) = moving(&[0, 1], 9);
        group.home = [0, 1, 3].map(NodeId).into();
        assert_eq!(promoted(&group, &fleet), Some(vec![0, 1, 3]));
    }
}
