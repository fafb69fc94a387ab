//! A group that makes no progress is changed, with no verdict on any node.
//!
//! Every other cure waits for blame, and blame is rightly damped by excuses. But whatever the planner
//! does is safe however wrong its facts are, so a stall needs no proof, and only a limit on the rate.
//! The node that a primary waits for counts as slow in that group, which drops it or recruits. The
//! primary that a gateway waits for gives up the lead, and no more: a gateway's word moves no data.
//! So does a primary that is alone in naming a member. If it was right, its successor will say the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{Epoch, GatewayId, GroupId, NodeId, Peer, Time};
use ballast_wire::control::{Stall, Wait};
use ballast_wire::{Allowance, Budget, Price};

use super::groups::{Groups, led_by};
use super::liveness::Liveness;
use super::roll_call;
use crate::leader::World;
use crate::state::{Command, GroupCommand, State};

/// A wait that has not been reported again within this long is over.
pub const FRESH: Duration = Duration::from_millis(1700);
const ROUND: Duration = Duration::from_millis(250);
/// In a round so many groups may be changed, or one in so many if that is more.
const MOST_CHANGES: (usize, usize) = (16, 128);
/// Each change goes to every process, so in a large fleet they come out of a budget too.
const CHANGE: Price = Price::one_in(Duration::from_millis(40), 256);
/// Each change of a group doubles the wait for its next, so that slow work gets done in the end.
const MAX_DOUBLINGS: u32 = 5;
/// For a gateway that has named every member, the wait begins to double after so many changes, and does
/// so this often. It must get round the members before the first is forgiven.
const IN_CIRCLES: (u32, u32) = (6, 3);
/// A primary that answers pings and reports no stall is most likely just busy, and so is everyone in a
/// cold start. Such waits must last this many times as long.
const BUSY: u32 = 4;
/// Any wait must last up to this much longer where the whole fleet is short of processors, since each
/// change would add to that.
const STARVED: Duration = Duration::from_secs(30);
/// How long after the last wait for a node it is forgiven, at first and at most.
const HOLD: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(40));
/// A primary that gave up the lead may stall the group whenever it has it back. So each time it goes
/// without for so many times as long, up to this.
const RESIGNATION: (u32, Duration) = (8, Duration::from_secs(6 * 3600));
/// How long a group's last change counts.
const MEMORY: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct Stalls {
    claims: BTreeMap<(GroupId, Waiter, NodeId), Claim>,
    /// When each node was last named by each primary, in any group.
    named: BTreeMap<(NodeId, NodeId), Time>,
    /// When each gateway, by its number, last said that it hears nothing from each member of a group.
    unheard: BTreeMap<(u32, GroupId, NodeId), Time>,
    /// When each primary last gave up a group's lead for naming a member, and for how long.
    resigned: BTreeMap<(GroupId, NodeId), (Time, Duration)>,
    /// When each node in a group's doubts was last waited for. A new leader starts afresh.
    held: BTreeMap<(GroupId, NodeId), Time>,
    /// When each group was last changed, and how often it has been lately.
    changed: BTreeMap<GroupId, (Time, u32)>,
    /// The same, on its primary's word alone, so that no gateway can put off the cure of a real stall.
    cured: BTreeMap<GroupId, (Time, u32)>,
    last_round: Time,
    budget: Budget,
}

/// Who waits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Waiter {
    Primary,
    /// A gateway that hears nothing from the primary.
    CutOff,
    /// One that has lately said so of every member. It reaches none, or lies, and no change has helped.
    Circling,
    /// One whose pings it answers.
    Gateway,
}

struct Claim {
    interval: Epoch,
    first: Time,
    last: Time,
}

impl Stalls {
    pub fn hear_primary(&mut self, world: &World, from: NodeId, stalls: &[Stall]) {
        for stall in stalls.iter().take(Stall::MAX_IN_REPORT) {
            let group = led_by(world.state, from, stall.group, stall.interval);
            if group.is_some_and(|group| group.involves(stall.node)) {
                self.note(world.now, Waiter::Primary, *stall);
                self.named.insert((stall.node, from), world.now);
            }
        }
    }

    pub fn hear_gateway(
        &mut self,
        world: &World,
        groups: &Groups,
        from: GatewayId,
        waits: &[Wait],
    ) {
        // It has nothing to wait for. One that only reads may: a fence needs the primary too.
        if world.state.gateways.get(&from).is_none_or(|it| it.volumes.is_empty()) {
            return;
        }
        for wait in waits.iter().take(Stall::MAX_IN_REPORT).filter(|wait| wait.is_write) {
            let Stall { group: id, interval, node } = wait.stall;
            let Some(group) = led_by(world.state, node, id, interval) else { continue };
            let is_active = groups.is_active(id, group);
            // Otherwise a gateway could end each interval before its primary has reported a stall.
            if wait.is_silent && (is_active || !self.changed.contains_key(&id)) {
                self.unheard.insert((from.number, id, node), world.now);
                let is_named = |it: &NodeId| self.unheard.contains_key(&(from.number, id, *it));
                let is_circling = group.acting.iter().all(is_named);
                let waiter = if is_circling { Waiter::Circling } else { Waiter::CutOff };
                self.note(world.now, waiter, wait.stall);
            } else if is_active && self.awaited(id).next().is_none() {
                self.note(world.now, Waiter::Gateway, wait.stall);
            }
        }
    }

    fn note(&mut self, now: Time, waiter: Waiter, Stall { group, interval, node }: Stall) {
        let key = (group, waiter, node);
        let known = self.claims.get(&key).filter(|claim| claim.interval == interval);
        let first = known.map_or(now, |claim| claim.first);
        self.claims.insert(key, Claim { interval, first, last: now });
        self.held.entry((group, node)).and_modify(|last| *last = now);
    }

    /// Those whom the group's primary says that it waits for.
    pub fn awaited(&self, id: GroupId) -> impl Iterator<Item = NodeId> {
        let key = |node| (id, Waiter::Primary, NodeId(node));
        self.claims.range(key(0)..=key(u32::MAX)).map(|((.., node), _)| *node)
    }

    /// The fleet `is_busy` while thousands of groups are peering.
    pub fn decide(
        &mut self,
        world: &World,
        liveness: &Liveness,
        is_busy: bool,
        commands: &mut Vec<Command>,
    ) {
        let (now, state) = (world.now, world.state);
        if now - self.last_round < ROUND {
            return;
        }
        self.last_round = now;
        self.changed.retain(|_, (last, _)| now - *last < MEMORY);
        self.cured.retain(|_, (last, _)| now - *last < MEMORY);
        self.resigned.retain(|_, (last, hold)| now - *last < *hold * 2 + MEMORY);
        self.unheard.retain(|_, last| now - *last < MEMORY);
        self.named.retain(|_, last| now - *last < HOLD.1);
        self.claims.retain(|(id, ..), claim| {
            now - claim.last < FRESH && state.map.groups[id.0 as usize].interval == claim.interval
        });
        self.forgive(now, state, commands);

        let slowness = if is_busy { BUSY } else { 1 };
        let grace = STARVED.mul_f64(liveness.starvation());
        // Those that have waited longest go first, so that each has its turn.
        let mut due = BTreeMap::new();
        for (&(id, waiter, node), claim) in &self.claims {
            let is_heard = |other| liveness.is_heard_lately(now, other);
            if now >= self.due(id, waiter, claim, slowness, grace)
                && let Some(change) = match self.second_opinion(state, id, waiter, node) {
                    Some(change) => Some(change),
                    None => change_for(state, id, waiter, node, is_heard),
                }
            {
                let (_, _, changes) =
                    due.entry(id).or_insert((claim.first, claim.interval, vec![]));
                changes.push(change);
            }
        }
        let mut due: Vec<_> = due.into_iter().collect();
        due.sort_by_key(|(_, (first, ..))| *first);
        due.truncate(MOST_CHANGES.0.max(state.map.groups.len() / MOST_CHANGES.1));
        due.retain(|_| !Allowance::is_scarce(&state.map) || self.budget.take(now, CHANGE));
        for (id, (_, interval, mut changes)) in due {
            // That clears the other members, so it goes last.
            let primary = state.map.groups[id.0 as usize].primary();
            changes.sort_by_key(|change| *change == GroupCommand::Slow(primary));
            if changes.contains(&GroupCommand::PassOver(primary))
                && self.awaited(id).next().is_some()
            {
                self.note_resignation(now, id, primary);
            }
            tracing::info!(group = %id, ?changes, "this group makes no progress, so it is changed");
            self.changed.insert(id, (now, count(&self.changed, id).saturating_add(1)));
            if changes.iter().any(|change| matches!(change, GroupCommand::Slow(_))) {
                self.cured.insert(id, (now, count(&self.cured, id).saturating_add(1)));
            }
            commands.extend(changes.into_iter().map(|change| Command::Group(id, interval, change)));
        }
    }

    fn note_resignation(&mut self, now: Time, id: GroupId, primary: NodeId) {
        let earlier = self.resigned.get(&(id, primary));
        let hold = earlier.map_or(HOLD.0, |(_, hold)| (*hold * RESIGNATION.0).min(RESIGNATION.1));
        self.resigned.insert((id, primary), (now, hold));
    }

    /// Gives the lead to another member, if only the primary has anything against `node`.
    fn second_opinion(
        &self,
        state: &State,
        id: GroupId,
        waiter: Waiter,
        node: NodeId,
    ) -> Option<GroupCommand> {
        let (group, doubts) = (&state.map.groups[id.0 as usize], &state.doubts[id.0 as usize]);
        let (primary, backups) = (group.primary(), &group.acting[1..]);
        let mut accusers = self.named.range((node, NodeId(0))..=(node, NodeId(u32::MAX)));
        let may_lead = |it: &NodeId| state.is_sound(*it, doubts) && !state.map.is_lagging(*it);
        let is_in_doubt = waiter == Waiter::Primary
            && state.map.settings.isolation
            && backups.contains(&node)
            && backups.len() > 1
            && backups.iter().all(may_lead)
            && doubts.passed_over.last() != Some(&primary)
            && accusers.all(|((_, accuser), _)| *accuser == primary);
        is_in_doubt.then_some(GroupCommand::PassOver(primary))
    }

    fn due(
        &self,
        id: GroupId,
        waiter: Waiter,
        claim: &Claim,
        slowness: u32,
        grace: Duration,
    ) -> Time {
        let doubled = |changes| Stall::AFTER * (1 << count(changes, id).min(MAX_DOUBLINGS));
        let patience = match waiter {
            // No work is lost by passing over a primary that the request never reached.
            Waiter::CutOff => Stall::AFTER,
            Waiter::Circling => {
                let doublings = count(&self.changed, id).saturating_sub(IN_CIRCLES.0);
                Stall::AFTER * (1 << doublings.min(IN_CIRCLES.1))
            }
            Waiter::Primary => doubled(&self.cured),
            Waiter::Gateway => doubled(&self.changed) * BUSY,
        };
        let patience =
            patience * slowness + if waiter == Waiter::Gateway { grace * BUSY } else { grace };
        let rested = self.changed.get(&id).map_or(Time(0), |(last, _)| *last + Stall::AFTER);
        rested.max(claim.first + (patience - Stall::AFTER))
    }

    fn forgive(&mut self, now: Time, state: &State, commands: &mut Vec<Command>) {
        let cuts = state.cuts.iter().filter(|(from, _)| matches!(from, Peer::Gateway(_)));
        let shunned: BTreeSet<_> = cuts.map(|(_, node)| *node).collect();
        let earlier = std::mem::take(&mut self.held);
        for ((id, group), doubts) in state.map.all_groups().zip(&state.doubts) {
            for &node in doubts.slow.iter().chain(&doubts.passed_over) {
                let last = earlier.get(&(id, node)).copied().unwrap_or(now);
                // A substitute that was given up is remembered, so that the next is another.
                let hold = match group.involves(node) {
                    true => {
                        HOLD.0
                            * (1 << count(&self.changed, id).saturating_sub(1).min(MAX_DOUBLINGS))
                    }
                    false => HOLD.1,
                };
                let has_resigned =
                    self.resigned.get(&(id, node)).is_some_and(|(at, hold)| now - *at < *hold);
                let must_not_lead =
                    (has_resigned || shunned.contains(&node)) && !doubts.slow.contains(&node);
                if now - last >= hold.min(HOLD.1) && !must_not_lead {
                    commands.push(Command::Group(id, group.interval, GroupCommand::Forgive(node)));
                } else {
                    self.held.insert((id, node), last);
                }
            }
        }
    }
}

fn count(changes: &BTreeMap<GroupId, (Time, u32)>, id: GroupId) -> u32 {
    changes.get(&id).map_or(0, |(_, count)| *count)
}

/// What to do about a wait for `node`, unless that has been done or would be of no use.
fn change_for(
    state: &State,
    id: GroupId,
    waiter: Waiter,
    node: NodeId,
    is_heard: impl Fn(NodeId) -> bool,
) -> Option<GroupCommand> {
    let (group, doubts) = (&state.map.groups[id.0 as usize], &state.doubts[id.0 as usize]);
    // If doing without it leads nowhere, perhaps another primary has more luck.
    let is_dead_end = doubts.slow.contains(&node) && !group.learners.iter().any(|it| it.wanted);
    let node = if is_dead_end { group.primary() } else { node };
    let has_successor = group.acting[1..].iter().any(|other| state.is_sound(*other, doubts));
    if node == group.primary() && !has_successor {
        return None;
    }
    if waiter != Waiter::Primary {
        return (doubts.passed_over.last() != Some(&node)).then_some(GroupCommand::PassOver(node));
    }
    let is_news = !doubts.slow.contains(&node) || node == group.primary();
    // With isolation off, a group is meant to wait for a slow member.
    let may_go = !group.acting.contains(&node)
        || state.map.settings.isolation && roll_call::can_spare(state, id, node, is_heard);
    (is_news && may_go).then_some(GroupCommand::Slow(node))
}
