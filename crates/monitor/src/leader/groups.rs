//! What the primaries say of their groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, Group, GroupId, Members, NodeId, Time};
use ballast_wire::control::{GroupStatus, Promotion, ToNode};
use rustc_hash::FxHashSet;

use super::World;
use crate::admin::GroupCounts;
use crate::consensus::TICK;
use crate::state::{Command, Doubts, GroupCommand, State};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A group that takes no writes is named in the log after this long, and again whenever the time
/// has doubled, a few groups at a time.
const FIRST_STALL_REPORT: Duration = Duration::from_secs(4);
const MAX_STALL_REPORTS: usize = 8;
const GATHER_FOR_EACH: Duration = Duration::from_micros(20);

#[derive(Default)]
pub struct Groups {
    /// By group. It counts only while its interval stands.
    heard: Vec<Heard>,
    /// The latest that is not yet in the state, for each group.
    news: BTreeMap<GroupId, (Epoch, GroupCommand)>,
    promotions: BTreeMap<GroupId, Promotion>,
    /// What is to become of the former holders that each group could do without, in this interval.
    spare: BTreeMap<GroupId, (Epoch, GroupCommand)>,
    next_promotions: Time,
    last_asked: Time,
    /// The epochs at which reports were last asked for, the earlier first.
    asked_in: [Epoch; 2],
    /// The groups that are not active: since when, and after how long each is next reported.
    stalls: BTreeMap<GroupId, (Time, Duration)>,
}

#[derive(Clone, Default)]
struct Heard {
    interval: Epoch,
    active: bool,
    copying: Members,
    needs_mending: bool,
}

/// The group, if `node` is its primary and `interval` stands.
pub fn led_by(state: &State, node: NodeId, id: GroupId, interval: Epoch) -> Option<&Group> {
    state.map.group(id).filter(|group| group.interval == interval && group.primary() == node)
}

/// Whether the group might drop a member, were it only known that it has a witness.
fn may_shed(state: &State, group: &Group, doubts: &Doubts) -> bool {
    let sound = group.acting.iter().filter(|it| state.is_sound(**it, doubts));
    group.acting.is_full() && !doubts.unproved.is_empty() && sound.count() >= 2
}

impl Groups {
    pub fn hear(&mut self, world: &mut World, from: NodeId, statuses: Vec<GroupStatus>) {
        let state = world.state;
        self.heard.resize(state.map.groups.len(), Heard::default());
        for status in statuses {
            let GroupStatus { group, interval, active, held_up, stale, sound, .. } = status;
            let GroupStatus { copying, needs_mending, spare, has_damage, wants_interval, .. } =
                status;
            let Some(layout) = led_by(state, from, group, interval) else { continue };
            let doubts = &state.doubts[group.0 as usize];
            let active = active && stale.is_empty();
            if doubts.salvage_in == interval && stale.contains(&from) {
                world.tell_node(from, ToNode::Salvage { group, interval });
            } else if stale.iter().any(|node| !doubts.is_behind(*node)) {
                self.news.insert(group, (interval, GroupCommand::Stale(stale)));
            } else if wants_interval {
                self.news.insert(group, (interval, GroupCommand::NewInterval));
            } else if active && *doubts != doubts.settled() {
                self.news.entry(group).or_insert((interval, GroupCommand::Active));
            } else if state.is_sound(from, doubts)
                && sound.iter().any(|it| doubts.stale.contains(it))
            {
                self.news.insert(group, (interval, GroupCommand::Sound(sound)));
            } else if held_up && may_shed(state, layout, doubts) {
                self.news.insert(group, (interval, GroupCommand::HeldUp));
            }
            let is_unsettled = |node| {
                layout.former_holders.contains(node)
                    && !(has_damage && doubts.last_hopes.contains(node))
            };
            if spare.iter().any(is_unsettled) {
                let command =
                    if has_damage { GroupCommand::LastHopes } else { GroupCommand::Spare };
                self.spare.insert(group, (interval, command(spare)));
            } else {
                self.spare.remove(&group);
            }
            self.heard[group.0 as usize] = Heard { interval, active, copying, needs_mending };
        }
    }

    pub fn hear_promotions(&mut self, state: &State, from: NodeId, promotions: Vec<Promotion>) {
        let standing = promotions
            .into_iter()
            .filter(|it| led_by(state, from, it.group, it.interval).is_some());
        self.promotions.extend(standing.map(|promotion| (promotion.group, promotion)));
    }

    /// See [`Doubts::note_full`].
    pub fn hear_full(&mut self, state: &State, node: NodeId, id: GroupId) {
        let Some(group) = state.map.group(id).filter(|it| it.acting.contains(&node)) else {
            return;
        };
        if !state.doubts[id.0 as usize].stale.contains(&node) {
            self.news.insert(id, (group.interval, GroupCommand::Full(node)));
        }
    }

    /// This can wait for the tick, and share an entry.
    pub fn decide(&mut self, commands: &mut Vec<Command>) {
        let news = std::mem::take(&mut self.news).into_iter();
        commands.extend(news.map(|(id, (interval, news))| Command::Group(id, interval, news)));
    }

    /// Every epoch goes to every one of the `subscribers` in the end. So the more there are, the
    /// longer promotions are gathered. A group takes writes meanwhile, and they wait for the learner.
    pub fn promote(&mut self, now: Time, subscribers: usize, commands: &mut Vec<Command>) {
        if self.promotions.is_empty() && self.spare.is_empty() || now < self.next_promotions {
            return;
        }
        let subscribers = u32::try_from(subscribers).unwrap_or(u32::MAX);
        self.next_promotions = now + (GATHER_FOR_EACH * subscribers).saturating_sub(TICK);
        for (id, (interval, command)) in std::mem::take(&mut self.spare) {
            commands.push(Command::Group(id, interval, command));
        }
        let promotions = std::mem::take(&mut self.promotions).into_values();
        commands.extend(
            promotions.map(|it| Command::Group(it.group, it.interval, GroupCommand::Promote(it))),
        );
    }

    fn heard_of(&self, id: GroupId, group: &Group) -> Option<&Heard> {
        self.heard.get(id.0 as usize).filter(|heard| heard.interval == group.interval)
    }

    /// Whether a live primary has said nothing of some group in its present interval.
    pub fn has_unreported(&self, state: &State) -> bool {
        let mut groups = state.map.all_groups();
        groups.any(|(id, it)| self.heard_of(id, it).is_none() && state.map.is_alive(it.primary()))
    }

    /// Reports are not repeated for a long while, and one may have been lost.
    pub fn ask_for_reports(&mut self, world: &mut World) {
        if world.now - self.last_asked < ASK_EVERY {
            return;
        }
        self.last_asked = world.now;
        self.asked_in = [self.asked_in[1], world.state.map.epoch];
        let map = &world.state.map;
        let unsure = map.all_groups().filter(|(id, group)| !self.is_active(*id, group));
        let (unsure, primaries): (BTreeSet<_>, BTreeSet<_>) =
            unsure.map(|(id, group)| (id, group.primary())).unzip();
        for node in primaries.into_iter().filter(|node| map.is_alive(*node)) {
            world.tell_node(node, ToNode::ReportGroups);
        }
        self.report_stalls(world, &unsure);
    }

    fn report_stalls(&mut self, world: &World, inactive: &BTreeSet<GroupId>) {
        let (now, map) = (world.now, &world.state.map);
        self.stalls.retain(|id, _| inactive.contains(id));
        for id in inactive {
            self.stalls.entry(*id).or_insert((now, FIRST_STALL_REPORT));
        }
        let due = self.stalls.iter_mut().filter(|(_, (since, next))| now - *since >= *next);
        for (id, (since, next)) in due.take(MAX_STALL_REPORTS) {
            let (lasted, layout) = (now - *since, &map.groups[id.0 as usize]);
            let nodes = layout.nodes().map(|it| (it, map.state_of(it), map.is_lagging(it)));
            *next = 2 * lasted;
            tracing::warn!(
                group = %id,
                ?lasted,
                epoch = %map.epoch,
                ?layout,
                states_and_lags = ?nodes.collect::<Vec<_>>(),
                doubts = ?world.state.doubts[id.0 as usize],
                "this group takes no writes"
            );
        }
    }

    pub fn is_active(&self, id: GroupId, group: &Group) -> bool {
        self.heard_of(id, group).is_some_and(|heard| heard.active)
    }

    /// How many nodes are copying the group, or are about to. One that has lagged is expected to
    /// need only the log, until its primary says otherwise.
    pub fn copiers(&self, state: &State, id: GroupId, group: &Group) -> usize {
        let heard = self.heard_of(id, group);
        let learners = group.learners.iter().filter(|learner| {
            let has_lagged = state.nodes.get(&learner.node).is_some_and(|it| it.lagged_lately);
            let may_need_to = !has_lagged && (learner.wanted || heard.is_none());
            may_need_to || heard.is_some_and(|heard| heard.copying.contains(&learner.node))
        });
        let stale = &state.doubts[id.0 as usize].stale;
        learners.count() + stale.iter().filter(|node| state.map.is_alive(**node)).count()
    }

    /// The groups that are not known to be active, though all their members are alive.
    pub fn count_peering(&self, state: &State, alive: &FxHashSet<NodeId>) -> u32 {
        let idle = state.map.all_groups().filter(|(id, group)| !self.is_active(*id, group));
        idle.filter(|(_, it)| it.acting.iter().all(|node| alive.contains(node))).count().exact()
    }

    pub fn count(&self, state: &State, alive: &FxHashSet<NodeId>) -> GroupCounts {
        let mut counts = GroupCounts {
            total: state.map.groups.len().clamped::<u32>(),
            ..GroupCounts::default()
        };
        for (id, group) in state.map.all_groups() {
            let stale = &state.doubts[id.0 as usize].stale;
            let live = group
                .acting
                .iter()
                .filter(|node| alive.contains(node) && !stale.contains(node))
                .count();
            let takes_writes = live == group.acting.len() && self.is_active(id, group);
            let at_home =
                group.acting.is_full() && group.acting.iter().all(|it| group.home.contains(it));
            let needs_mending = self.heard_of(id, group).is_some_and(|heard| heard.needs_mending);
            counts.clean += u32::from(takes_writes && at_home && !needs_mending);
            counts.degraded += u32::from(live < ballast_map::COPIES || needs_mending);
            counts.no_copy += u32::from(live == 0);
            counts.one_copy += u32::from(live == 1);
            // A drop or a return takes milliseconds, but the news that it is over may be batched.
            // A group whose members have restarted may be waiting for a witness instead.
            let is_changing = live == group.acting.len()
                && group.interval > self.asked_in[0]
                && state.doubts[id.0 as usize].unproved.is_empty()
                && self.heard_of(id, group).is_none()
                && group
                    .nodes()
                    .any(|node| state.nodes.get(&node).is_some_and(|it| it.lagged_lately));
            counts.stalled += u32::from(!takes_writes && !is_changing);
            counts.moving += u32::from(live > 0 && self.copiers(state, id, group) > 0);
        }
        counts
    }
}
