//! The repairs under way in one group.
//!
//! Intervals may be a second apart, and a rebuild takes hours. What a repair has learnt is about
//! committed entries, which no later interval takes back, so only its open questions end with one.

use std::time::Duration;

use ballast_map::{ChunkKey, GroupId, NodeId, NodeState, Time, VolumeId};
use ballast_store::Store;
use ballast_wire::{CopyState, Entry, Op, Position};

use super::block_set::BlockSet;
use super::chunk::{ChunkRepair, Purpose, Step};
use super::damage::Damage;
use super::schedule::{CHUNKS_OF_A_GROUP, Load};
use super::survey::{Page, Survey};
use crate::context::Context;
use crate::repairs::Part;

/// Every copy is verified this often, unasked: 17 MB/s on a full 10 TB disk.
const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
/// A page of the listing needs no disk and joins no queue.
const LIST_AGAIN: Duration = Duration::from_millis(500);
/// How many chunks of a group may wait for a member that is down before the rest wait too.
const MAX_STUCK: usize = 16;

pub(crate) struct Work {
    pub(super) survey: Option<Survey>,
    pub(super) chunks: Vec<ChunkRepair>,
    pub damage: Damage,
    /// The disk says that the copy had damage before this process began. A scrub will say where.
    seeks_damage: bool,
    /// The nodes that have asked us, as the primary, for leave to delete a copy that might mend ours.
    pub(super) strays: Vec<NodeId>,
    /// The furthest commit point of any source. We are not done until ours is there too.
    pub(super) horizon: Position,
    /// A source that let a question go unanswered, and is asked last until it answers one.
    pub(super) slow_source: Option<NodeId>,
    next_scrub: Time,
    /// A scrub is owed until it has ended. It may give way to a catch-up, which verifies no bytes, or
    /// wait for the node to be back in the group, and then begins again.
    pub owed_scrub: Option<Owed>,
    /// The log stands still, since the disk has no room for its next entry.
    log_lacks_room: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Owed {
    Unasked,
    /// What it finds is counted, and its end is waited for.
    ToOperator,
}

/// A member is, and so is a learner that is about to be one again. Its scrub waits until then.
fn is_due_for_scrubs(cx: &Context, group: GroupId) -> bool {
    let layout = cx.layout(group);
    layout.acting.contains(&cx.id)
        || layout.involves(cx.id) && cx.map().state_of(cx.id) == NodeState::Up
}

/// Each group has its own second of the calendar's week, so that a restart does not put it off.
fn next_turn(cx: &Context, group: GroupId) -> Time {
    let week = SCRUB_EVERY.as_secs();
    let turn = ChunkKey::new(VolumeId(group.0.into()), 1).hash() % week;
    let date = (cx.clock_began + (cx.now - Time(0))).as_secs();
    cx.now + Duration::from_secs(week - (date + week - turn) % week)
}

impl Work {
    pub fn new(cx: &Context, group: GroupId) -> Self {
        let seeks_damage = cx.store.log(group).is_some_and(|log| log.has_damage);
        let mut damage = Damage::default();
        // After a split, some are the sibling's.
        for (key, span) in cx.store.disputes(group).filter(|it| cx.map().group_of(it.0) == group) {
            damage.dispute(cx.now, key, BlockSet::from(span));
        }
        Self {
            survey: None,
            chunks: Vec::new(),
            damage,
            seeks_damage,
            strays: Vec::new(),
            horizon: Position::ZERO,
            slow_source: None,
            next_scrub: next_turn(cx, group),
            owed_scrub: seeks_damage.then_some(Owed::Unasked),
            log_lacks_room: false,
        }
    }

    /// Keeps whatever the copy is still to do, and has it ask again for what it was waiting for.
    pub fn enter_interval(&mut self, cx: &Context, group: GroupId) {
        let layout = cx.layout(group);
        self.strays.retain(|_| layout.primary() == cx.id);
        let goes_on = if self.is_catching_up() {
            layout.involves(cx.id) && layout.primary() != cx.id
        } else {
            is_due_for_scrubs(cx, group)
        };
        if !goes_on {
            return self.abandon();
        }
        self.chunks.iter_mut().for_each(|chunk| chunk.enter_interval(&layout.acting));
        self.survey.iter_mut().for_each(|survey| survey.asked = None);
        self.slow_source = None;
    }

    pub fn abandon(&mut self) {
        self.chunks.clear();
        self.damage.abandon_mends();
        (self.survey, self.horizon, self.slow_source) = (None, Position::ZERO, None);
        self.log_lacks_room = false;
    }

    pub fn begin_catch_up(&mut self, cx: &mut Context, group: GroupId) {
        self.abandon();
        let is_new_copy = cx.store.chunks(group, None).next().is_none();
        self.survey = Some(Survey { is_new_copy, ..Survey::new(Purpose::CatchUp) });
        cx.repairs.reorder();
    }

    pub fn is_catching_up(&self) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.purpose == Purpose::CatchUp)
    }

    /// A member is waiting for this chunk, so a catch-up that has yet to come to it does it next,
    /// after the layers beneath it.
    pub(super) fn hurry(&mut self, key: ChunkKey) {
        let Some(survey) = &mut self.survey else { return };
        let is_later = |other: &ChunkKey| !(key.in_layer(0)..=key).contains(other);
        survey.todo.make_contiguous().sort_by_key(is_later);
    }

    /// The furthest that any block fetched so far may be from.
    pub fn horizon(&self) -> Position {
        self.horizon
    }

    /// Returns true, once, when every chunk is as the log's commit point says.
    pub fn finish_catch_up(&mut self, cx: &mut Context, group: GroupId) -> bool {
        let Some(survey) = self.survey.as_mut().filter(|survey| survey.is_finished()) else {
            return false;
        };
        if !self.chunks.is_empty()
            || cx.store.log(group).is_none_or(|log| log.commit < self.horizon)
        {
            return false;
        }
        if cx.store.is_patching(group) {
            return false;
        }
        let unsynced =
            cx.store.chunks(group, None).filter(|(_, version)| *version == Position::UNSYNCED);
        survey.todo.extend(
            unsynced.map(|(key, _)| key).filter(|key| !cx.map().deleted.contains(key.volume)),
        );
        self.survey.take_if(|survey| survey.is_finished()).is_some()
    }

    /// An operator wants every block verified from now on, even those that a scrub has just passed.
    pub fn ask_for_scrub(&mut self, cx: &Context, group: GroupId) {
        self.owed_scrub = Some(Owed::ToOperator);
        if is_due_for_scrubs(cx, group) && !self.is_catching_up() {
            self.begin_scrub();
        }
    }

    pub(super) fn is_scrub_asked_for(&self) -> bool {
        self.owed_scrub == Some(Owed::ToOperator)
    }

    fn begin_scrub(&mut self) {
        self.chunks.retain(|chunk| chunk.purpose != Purpose::Scrub);
        self.survey = Some(Survey::new(Purpose::Scrub));
    }

    /// Where the copy stands in the operator's scrub. One that is held up may be so for long.
    pub fn scrub_part(&self, cx: &Context, group: GroupId) -> Part {
        let layout = cx.layout(group);
        if !self.is_scrub_asked_for() {
            Part::Done
        } else if is_due_for_scrubs(cx, group) && !self.is_stuck() && !self.lacks_room() {
            Part::UnderWay
        } else if layout.home.contains(&cx.id) {
            Part::Skipped
        } else {
            Part::Done
        }
    }

    /// Whether a catch-up has had to set chunks aside until there is room for them.
    pub fn lacks_room(&self) -> bool {
        self.survey.as_ref().is_some_and(|survey| !survey.roomless.is_empty())
    }

    pub fn is_scrubbing(&self) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.purpose == Purpose::Scrub)
    }

    /// Whether a catch-up needs a block that only a member that is down might have.
    pub fn is_stuck(&self) -> bool {
        self.chunks.iter().any(ChunkRepair::is_stuck)
    }

    /// Whether all that is under way, and something is, are questions to others than the `primary`.
    pub fn awaits_only_backups(&self, primary: NodeId) -> bool {
        let mut awaited = self.chunks.iter().flat_map(ChunkRepair::awaited).peekable();
        awaited.peek().is_some()
            && awaited.all(|(step, _)| matches!(step, Step::Ask(node, _) if node != primary))
    }

    pub fn is_idle(&self) -> bool {
        self.survey.is_none() && self.chunks.is_empty()
    }

    pub fn chunks_to_catch_up(&self) -> u64 {
        let survey = self.survey.as_ref().filter(|survey| survey.purpose == Purpose::CatchUp);
        survey.map_or(0, |survey| survey.todo.len() + survey.roomless.len() + self.chunks.len())
            as u64
    }

    pub fn note_applied(&mut self, now: Time, store: &Store, entry: &Entry) {
        let Some(span) = entry.span() else { return };
        for chunk in self.chunks.iter_mut().filter(|chunk| chunk.key == entry.key) {
            chunk.note_applied(entry, span);
        }
        self.survey.iter_mut().for_each(|survey| survey.note_applied(store, entry));
        self.damage.note_written(entry.key, span);
        if matches!(&entry.op, Op::Write(blocks) if blocks.data.is_empty()) {
            self.damage.note(now, entry.key, BlockSet::from(span));
        }
    }

    pub fn note_stray(&mut self, now: Time, node: NodeId) {
        if !self.strays.contains(&node) {
            self.strays.push(node);
            self.damage.hurry_all(now);
        }
    }

    /// Whether the copy has damage that some other disk might mend. Its group is not clean until then.
    pub fn needs_mending(&self) -> bool {
        self.seeks_damage || self.damage.may_be_mended()
    }

    /// Whether it has any, even such as has been given up. No former holder is let go until then.
    pub fn has_damage(&self) -> bool {
        self.seeks_damage || !self.damage.is_empty()
    }

    /// Keeps the disk's word on whether there is damage, so that a restart does not forget it.
    pub(super) fn record_damage(&self, cx: &mut Context, group: GroupId) {
        let is_clean = |log: &ballast_store::Log| !log.has_damage && log.disputes.is_empty();
        if !self.has_damage() && cx.store.log(group).is_none_or(is_clean) {
            return;
        }
        cx.store.set_has_damage(group, self.has_damage());
        cx.store.set_disputes(group, self.damage.disputes());
    }

    /// Ends a scrub that has been through every chunk, and returns whether there was one.
    pub(super) fn finish_scrub(&mut self) -> bool {
        let is_over = |it: &mut Survey| it.purpose == Purpose::Scrub && it.is_finished();
        let has_ended = self.chunks.iter().all(|chunk| chunk.purpose != Purpose::Scrub)
            && self.survey.take_if(is_over).is_some();
        if has_ended {
            (self.seeks_damage, self.owed_scrub) = (false, None);
        }
        has_ended
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context, group: GroupId) -> bool {
        if cx.now >= self.next_scrub {
            self.next_scrub = next_turn(cx, group);
            self.owed_scrub.get_or_insert(Owed::Unasked);
        }
        let is_complete = || cx.store.log(group).is_some_and(|it| it.state == CopyState::Complete);
        if !is_due_for_scrubs(cx, group) {
            if self.is_scrubbing() {
                self.abandon();
            }
        } else if self.owed_scrub.is_some() && self.survey.is_none() && is_complete() {
            tracing::info!(%group, "a scrub begins");
            self.begin_scrub();
        }
        let before = (self.needs_mending(), self.has_damage());
        self.damage.forget_volumes(&cx.map().deleted);
        if !self.has_damage() {
            self.strays.clear();
        }
        self.record_damage(cx, group);
        if self.is_idle() {
            let is_member = cx.layout(group).acting.contains(&cx.id);
            return is_member && self.damage.is_due(cx.now)
                || before != (self.needs_mending(), self.has_damage());
        }
        for chunk in &mut self.chunks {
            for source in chunk.expire(cx) {
                self.slow_source = Some(source);
                cx.repairs.patience.expired();
            }
        }
        if let Some(survey) = &mut self.survey {
            survey.asked.take_if(|(_, sent)| cx.now - *sent >= LIST_AGAIN);
        }
        cx.repairs.reorder();
        true
    }

    /// Says whether the disk had room for the log's next entry.
    pub fn note_room_for_log(&mut self, has_room: bool) {
        let goes_on_again = std::mem::replace(&mut self.log_lacks_room, !has_room) && has_room;
        if let Some(survey) = self.survey.as_mut().filter(|_| goes_on_again) {
            survey.todo.extend(std::mem::take(&mut survey.roomless));
        }
    }

    /// Whether a catch-up has yet to look at some chunks, which may hold what the group has trimmed.
    pub fn may_yet_free_room(&self) -> bool {
        let has_more = |survey: &Survey| survey.page != Page::End || !survey.todo.is_empty();
        self.is_catching_up() && (!self.chunks.is_empty() || self.survey.iter().any(has_more))
    }

    /// Sets aside the chunks that lack room, or wait for a log that does, so that the survey goes on
    /// with the rest. Comparing those is what frees room.
    pub(super) fn set_aside_roomless(&mut self, cx: &mut Context) {
        let Some(survey) = &mut self.survey else { return };
        let is_log_stuck = |key| self.log_lacks_room && !cx.can_repair(key);
        let waits = |it: &mut ChunkRepair| {
            it.lacks_room(cx) || is_log_stuck(it.key) && it.has_been_compared()
        };
        for chunk in self.chunks.extract_if(.., waits).collect::<Vec<_>>() {
            chunk.free_if_gone(cx);
            survey.roomless.insert(chunk.key);
        }
    }

    pub(super) fn has_room_for_chunk(&self) -> bool {
        let stuck = self.chunks.iter().filter(|chunk| chunk.is_stuck()).count();
        self.chunks.len() - stuck < CHUNKS_OF_A_GROUP && stuck < MAX_STUCK
    }

    pub(super) fn count(&self, now: Time, load: &mut Load) {
        let awaited = self.chunks.iter().flat_map(ChunkRepair::awaited);
        awaited.for_each(|(step, sent)| load.add(step, now - sent));
    }
}
