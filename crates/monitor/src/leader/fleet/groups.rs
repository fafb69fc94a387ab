//! What the primaries say of their groups.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Epoch, Group, GroupId, NodeId, Time};
use ballast_wire::control::{GroupStatus, Promotion, ToNode};

use super::start::Start;
use crate::admin::{NodeOrder, Order};
use crate::consensus::TICK;
use crate::leader::World;
use crate::reports::{Heard, Reports};
use crate::state::{Command, Doubts, GroupCommand, State};

const GATHER_FOR_EACH: Duration = Duration::from_micros(20);
/// A member that has been replaced, if the others' marks are coming in.
pub const LET_GO_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Groups {
    pub reports: Reports,
    /// The latest that is not yet in the state, for each group.
    news: BTreeMap<GroupId, (Epoch, GroupCommand)>,
    promotions: BTreeMap<GroupId, Promotion>,
    /// What is to become of the former holders that each group could do without, in this interval.
    spare: BTreeMap<GroupId, (Epoch, GroupCommand)>,
    next_promotions: Time,
}

/// The group, if `node` is its primary and `interval` stands.
pub fn led_by(state: &State, node: NodeId, id: GroupId, interval: Epoch) -> Option<&Group> {
    state.map.group(id).filter(|group| group.interval == interval && group.primary() == node)
}

/// Whether `node` is the primary, and only leaves have begun intervals since that one. An idle group does not peer for those.
fn may_have_rested_since(state: &State, node: NodeId, id: GroupId, interval: Epoch) -> bool {
    state.map.group(id).is_some_and(|group| {
        group.primary() == node && (group.planned_interval()..group.interval).contains(&interval)
    })
}

/// Whether the group might drop a member, were it only known that it has a witness.
fn may_shed(state: &State, group: &Group, doubts: &Doubts) -> bool {
    let sound = group.acting.iter().filter(|it| state.is_sound(**it, doubts));
    group.acting.is_full() && !doubts.unproved.is_empty() && sound.count() >= 2
}

/// Whether a member could still go back, unseen, to before the former one went.
fn needs_former(state: &State, id: GroupId) -> bool {
    state.doubts[id.0 as usize].former.is_some_and(|former| {
        let members = state.map.groups[id.0 as usize].acting.iter();
        members
            .filter_map(|it| state.nodes.get(it))
            .any(|it| it.progress.marked_in < former.dropped_in)
    })
}

/// Whether `order` is to remove a node that some full group has yet to let go.
pub fn awaits_marks(state: &State, order: &Order) -> bool {
    let Order::Node { name, order: NodeOrder::Remove } = order else { return false };
    let Ok(node) = state.find_node(name) else { return false };
    state.groups_of(node).map(|id| id.0 as usize).any(|at| {
        state.map.groups[at].acting.is_full()
            && state.doubts[at].former.is_some_and(|it| it.node == node)
    })
}

impl Groups {
    pub fn hear(&mut self, world: &mut World, from: NodeId, statuses: Vec<GroupStatus>) {
        let state = world.state;
        for status in statuses {
            let GroupStatus { group, interval, active, held_up, stale, sound, .. } = status;
            let GroupStatus { copying, needs_mending, spare, has_damage, wants_interval, .. } =
                status;
            let Some(layout) = led_by(state, from, group, interval) else {
                if active && may_have_rested_since(state, from, group, interval) {
                    self.reports.hear(group, Heard { interval, active, copying, needs_mending });
                }
                continue;
            };
            let doubts = &state.doubts[group.0 as usize];
            let active = active && stale.is_empty() && !doubts.is_behind(from);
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
            self.reports.hear(group, Heard { interval, active, copying, needs_mending });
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
    ///
    /// After a power cut each group changes once more when it is active. Those changes are gathered, so
    /// that they travel as one whole map, and not as steps that are four times as long.
    pub fn decide(&mut self, start: &Start, commands: &mut Vec<Command>) {
        let can_wait = |news: &GroupCommand| start.is_peering() && *news == GroupCommand::Active;
        let news = self.news.extract_if(.., |_, (_, news)| !can_wait(news));
        commands.extend(news.map(|(id, (interval, news))| Command::Group(id, interval, news)));
    }

    /// Every epoch goes to every one of the `subscribers` in the end. So the more there are, the
    /// longer promotions are gathered. A group takes writes meanwhile, and they wait for the learner.
    pub fn promote(&mut self, world: &World, subscribers: usize, commands: &mut Vec<Command>) {
        let (now, state) = (world.now, world.state);
        if self.promotions.is_empty() && self.spare.is_empty() || now < self.next_promotions {
            return;
        }
        let subscribers = u32::try_from(subscribers).unwrap_or(u32::MAX);
        self.next_promotions = now + (GATHER_FOR_EACH * subscribers).saturating_sub(TICK);
        for (id, (interval, command)) in
            self.spare.extract_if(.., |id, _| !needs_former(state, *id))
        {
            commands.push(Command::Group(id, interval, command));
        }
        let promotions = std::mem::take(&mut self.promotions).into_values();
        let promotions = promotions.filter(|it| self.may_vouch(state, it.group));
        commands.extend(
            promotions.map(|it| Command::Group(it.group, it.interval, GroupCommand::Promote(it))),
        );
    }

    /// A primary whose own copy is behind vouches for nobody, whatever it thinks of that copy.
    fn may_vouch(&self, state: &State, id: GroupId) -> bool {
        let group = &state.map.groups[id.0 as usize];
        let has_just_said_so = matches!(self.news.get(&id), Some((interval, GroupCommand::Stale(nodes)))
            if *interval == group.interval && nodes.contains(&group.primary()));
        !has_just_said_so && !state.doubts[id.0 as usize].is_behind(group.primary())
    }

    pub fn is_active(&self, id: GroupId, group: &Group) -> bool {
        self.reports.is_active(id, group)
    }
}
