//! The groups that a node holds, and which of them have something new to act on.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{ChunkKey, GroupId, Map, NodeId, Peer, Time};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::{Group, Replica};
use crate::context::Context;
use crate::repairs::Part;

/// How many of a released group's chunks are freed at a time.
const REMOVE_STEP: usize = 1024;
/// How many chunks that trims have emptied are looked at in a tick.
const FREE_STEP: usize = 64;
/// How often a group with nothing unfinished is ticked: about as often as on a node that is idle.
const SWEEP_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Groups {
    /// In order.
    all: IndexMap<GroupId, Slot, FxBuildHasher>,
    stirred: Vec<GroupId>,
    /// Those that have been advanced since the last tick, which stirs any that is unfinished.
    awake: Vec<GroupId>,
    next_sweep: Time,
}

struct Slot {
    group: Box<Group>,
    stirred: bool,
    awake: bool,
}

impl Slot {
    fn new(group: Group) -> Self {
        Self { group: Box::new(group), stirred: false, awake: false }
    }

    fn stir(&mut self, stirred: &mut Vec<GroupId>) -> &mut Group {
        if !std::mem::replace(&mut self.stirred, true) {
            stirred.push(self.group.replica.id);
        }
        &mut self.group
    }
}

impl Groups {
    pub fn get(&self, id: GroupId) -> Option<&Group> {
        self.all.get(&id).map(|slot| &*slot.group)
    }

    pub fn get_mut(&mut self, id: GroupId) -> Option<&mut Group> {
        self.all.get_mut(&id).map(|slot| &mut *slot.group)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Group> {
        self.all.values().map(|slot| &*slot.group)
    }

    /// The other members of one of the groups, which take turns.
    pub fn peers_in_turn(&self, map: &Map, own: NodeId, turn: usize) -> Vec<NodeId> {
        let group = self.iter().nth(turn % self.iter().count().max(1));
        let layout = group.and_then(|group| map.group(group.replica.id));
        let members = layout.into_iter().flat_map(|layout| layout.acting.iter().copied());
        members.filter(|node| *node != own && map.is_alive(*node)).collect()
    }

    /// The blocks that have been given up, where this node is a member.
    pub fn lost_blocks(&self, cx: &Context) -> impl Iterator<Item = (ChunkKey, u16)> {
        self.lost_by_chunk(cx).flatten()
    }

    /// Up to `most` of them, shared out among the chunks, so that one volume's do not hide another's.
    pub fn some_lost_blocks(&self, cx: &Context, most: usize) -> Vec<(ChunkKey, u16)> {
        let mut chunks: std::collections::VecDeque<_> = self.lost_by_chunk(cx).collect();
        let mut blocks = Vec::new();
        while let Some(mut chunk) = chunks.pop_front().filter(|_| blocks.len() < most) {
            if let Some(block) = chunk.next() {
                blocks.push(block);
                chunks.push_back(chunk);
            }
        }
        blocks
    }

    fn lost_by_chunk(
        &self,
        cx: &Context,
    ) -> impl Iterator<Item = impl Iterator<Item = (ChunkKey, u16)>> {
        let members = self.iter().map(|group| &group.replica).filter(|it| it.is_member(cx));
        members.flat_map(|replica| replica.work.damage.lost())
    }

    /// Whether this node's copy of the block has been given up.
    pub fn is_lost(&self, cx: &Context, key: ChunkKey, block: u16) -> bool {
        self.get(cx.map().group_of(key))
            .is_some_and(|it| it.replica.work.damage.is_lost(key, block))
    }

    /// The group, which will be advanced at the end of this turn.
    pub fn stir(&mut self, id: GroupId) -> Option<&mut Group> {
        self.all.get_mut(&id).map(|slot| slot.stir(&mut self.stirred))
    }

    /// The copy of a group that is known to be here.
    pub fn replica(&mut self, id: GroupId) -> &mut Replica {
        &mut self.all.get_mut(&id).expect("the group is held").group.replica
    }

    pub fn ensure(&mut self, cx: &mut Context, id: GroupId) {
        if cx.map().group(id).is_some() && !self.all.contains_key(&id) {
            self.all.insert_sorted(id, Slot::new(Group::new(cx, id)));
            self.stir(id);
        }
    }

    /// The groups held here that inform `node`.
    pub fn shared_with(&self, map: &Map, node: NodeId) -> impl Iterator<Item = GroupId> {
        map.groups_of(node).iter().copied().filter(|id| self.all.contains_key(id))
    }

    /// Whether `node` is alive decides whom a primary waits for and feeds, and its leave who acts.
    pub fn review_node(&mut self, cx: &mut Context, node: NodeId) {
        for id in Vec::from_iter(self.shared_with(cx.map(), node)) {
            self.stir(id).into_iter().for_each(|group| group.follow_map(cx));
        }
    }

    pub fn follow_scrub_round(&mut self, cx: &mut Context) {
        if cx.repairs.scrub.begin(&mut cx.store, cx.feed.map().settings.scrub_round) {
            for slot in self.all.values_mut() {
                let replica = &mut slot.group.replica;
                replica.work.ask_for_scrub(cx, replica.id);
            }
        }
    }

    /// That of the copy which is furthest behind.
    pub fn scrub_part(&self, cx: &Context) -> Part {
        let parts = self.iter().map(|it| it.replica.work.scrub_part(cx, it.replica.id));
        parts.max().unwrap_or(Part::Done)
    }

    /// The store has split its logs. Each child is as much a witness as its parent was, and begins
    /// again any scrub that its parent had not finished.
    pub fn split(&mut self, cx: &mut Context, parent_bits: u8) {
        let legacy = |group: &Group| (group.replica.witness, group.replica.work.owed_scrub);
        let parents: BTreeMap<_, _> = self.iter().map(|it| (it.replica.id, legacy(it))).collect();
        self.clear(cx);
        for id in cx.store.groups().collect::<Vec<_>>() {
            let parent = parents.get(&id.ancestor(parent_bits));
            let (witness, owed_scrub) = parent.copied().unwrap_or_default();
            let mut group = Group::new(cx, id);
            group.replica.witness |= witness;
            group.replica.work.owed_scrub = owed_scrub.or(group.replica.work.owed_scrub);
            self.all.insert_sorted(id, Slot::new(group));
        }
    }

    pub fn clear(&mut self, cx: &mut Context) {
        for (id, slot) in &mut self.all {
            slot.group.end_interval(cx);
            cx.retained.release(*id);
            cx.missed.release(*id);
        }
        *self = Self::default();
    }

    /// Returns whether any group had been stirred.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        let any = !self.stirred.is_empty();
        for id in self.stirred.drain(..) {
            let Some(slot) = self.all.get_mut(&id) else { continue };
            slot.stirred = false;
            if !std::mem::replace(&mut slot.awake, true) {
                self.awake.push(id);
            }
            slot.group.advance(cx);
            if slot.group.is_released() && cx.store.remove_gradually(id, REMOVE_STEP) {
                self.all.shift_remove(&id);
                cx.retained.release(id);
                cx.missed.release(id);
            }
        }
        cx.space.groups = self.all.len();
        if cx.space.has_just_filled(&cx.store) {
            self.warn_primaries(cx);
        }
        any
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let mut busy = self.free_emptied(cx);
        if cx.now >= self.next_sweep {
            self.next_sweep = cx.now + SWEEP_EVERY;
            self.awake.clear();
            self.awake.extend(self.all.keys());
        }
        self.awake.sort_unstable();
        for id in self.awake.drain(..) {
            let Some(slot) = self.all.get_mut(&id) else { continue };
            slot.awake = false;
            if slot.group.tick(cx) {
                slot.stir(&mut self.stirred);
                busy = true;
            }
        }
        busy
    }

    /// Returns whether there may be more.
    fn free_emptied(&mut self, cx: &mut Context) -> bool {
        for _ in 0..FREE_STEP {
            let Some(key) = cx.store.poll_emptied() else { return false };
            if let Some(group) = self.stir(key.group(cx.store.group_bits())) {
                group.free_if_empty(cx, key);
            }
        }
        true
    }

    fn warn_primaries(&self, cx: &mut Context) {
        let mut primaries: Vec<_> = self.iter().map(|group| group.replica.primary()).collect();
        primaries.sort_unstable();
        primaries.dedup();
        primaries.retain(|node| *node != cx.id);
        primaries.into_iter().for_each(|node| cx.pong(Peer::Node(node), 0));
    }
}
