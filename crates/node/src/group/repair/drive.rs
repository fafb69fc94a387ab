//! Moves one group's repairs along: starts their I/O when the scheduler says, and takes the results.

use std::time::Duration;

use ballast_map::{COPIES, ChunkKey, Members, NodeId, NodeState, Span};
use ballast_store::Want;
use ballast_wire::replica::{Answer, Ask, Body, Finding, Question, Urgency};
use ballast_wire::{Blocks, Position};

use super::block_set::BlockSet;
use super::chunk::{ChunkRepair, Ending, Holders, Purpose, Sources, Step};
use super::schedule::Load;
use super::survey::{Page, Survey};
use crate::context::Context;
use crate::group::Replica;
use crate::reads::Reader;

/// Pages are fetched ahead, up to this many chunks, so that the work left can be estimated.
const MAX_TODO: usize = 4096;
const MAX_MENDS: usize = 16;

impl Replica {
    /// Has any of `blocks` that are damaged replaced with another copy's.
    pub fn mend(&mut self, cx: &mut Context, key: ChunkKey, blocks: &Blocks) {
        // A read may have begun before a split.
        if blocks.is_damaged() && cx.map().group_of(key) == self.id {
            self.work.damage.note(cx.now, key, BlockSet::damaged_in(blocks));
            self.work.record_damage(cx, self.id);
        }
    }

    /// Begins the mends that are due, as far as there is room for them.
    pub fn begin_mends(&mut self, cx: &mut Context) {
        if !self.work.damage.is_due(cx.now) || !self.is_member(cx) || !self.is_complete(cx) {
            return;
        }
        let mends = self.work.chunks.iter().filter(|chunk| chunk.purpose == Purpose::Mend);
        let mut busy: Vec<_> = mends.map(|chunk| chunk.key).collect();
        while busy.len() < MAX_MENDS
            && let Some(key) = self.work.damage.begin_mend(cx.now, &busy)
        {
            let mend = ChunkRepair::mend(cx, key, self.log(cx).commit, &self.work.damage);
            self.work.chunks.push(mend);
            busy.push(key);
            cx.repairs.reorder();
        }
    }

    /// Another member disputes some of the chunk's blocks, and so must we.
    pub(super) fn examine(&mut self, cx: &mut Context, key: ChunkKey) {
        let is_begun = |it: &ChunkRepair| it.key == key && it.purpose == Purpose::Scrub;
        if self.work.damage.disputed(key).is_empty() && !self.work.chunks.iter().any(is_begun) {
            self.work.chunks.push(ChunkRepair::new(cx, key, Purpose::Scrub, self.log(cx).commit));
            cx.repairs.reorder();
        }
    }

    /// Whether a node that is down, or sidelined and silent, may hold what this copy needs.
    pub fn awaits_holder(&self, cx: &Context) -> bool {
        let damage = &self.work.damage;
        if !damage.is_held_up() || !self.is_member(cx) {
            return false;
        }
        let is_sidelined = |node| cx.map().state_of(node) == NodeState::Sidelined;
        self.holders(cx).is_any_away
            || damage.is_in_doubt() && cx.layout(self.id).informed().any(is_sidelined)
    }

    pub(super) fn urgency(&self, cx: &Context) -> Urgency {
        if self.work.survey.as_ref().is_none_or(|survey| survey.purpose == Purpose::Scrub) {
            return Urgency::Scrub;
        }
        let members = self.other_members(cx);
        let copies = members.iter().filter(|node| cx.map().is_alive(**node)).count();
        let is_sick = |node: &NodeId| cx.map().state_of(*node) == NodeState::Sidelined;
        match cx.layout(self.id).emergency {
            true => Urgency::OneCopy,
            false if members.iter().any(is_sick) && !is_sick(&cx.id) => Urgency::SickMember,
            false if copies < COPIES => Urgency::TwoCopies,
            false => Urgency::Rebalance,
        }
    }

    /// The live members, best first. A sick one is asked only for what the others lack.
    fn sources(&self, cx: &Context, load: &Load) -> Members {
        let mut sources = self.other_members(cx);
        sources.retain(|node| cx.map().is_alive(*node));
        sources.sort_by_key(|&node| {
            (
                self.work.slow_source == Some(node),
                cx.map().state_of(node) == NodeState::Sidelined,
                load.on(node),
            )
        });
        sources
    }

    fn holders(&self, cx: &Context) -> Holders {
        let (map, layout) = (cx.map(), cx.layout(self.id));
        let may_ask = self.is_member(cx) && self.is_complete(cx);
        let outsiders = layout.informed().filter(|node| may_ask && !self.acting.contains(node));
        let mut outsiders: Sources = outsiders.filter(|node| map.is_alive(*node)).collect();
        outsiders.sort_unstable();
        outsiders.dedup();
        let is_stray = |node: &NodeId| may_ask && map.is_alive(*node) && !layout.informs(*node);
        Holders {
            strays: self.work.strays.iter().copied().filter(is_stray).collect(),
            members: self.other_members(cx),
            outsiders,
            is_any_away: layout.informed().any(|node| map.state_of(node) == NodeState::Down),
            is_active: self.is_active(cx),
        }
    }

    /// Finishes what needs no more I/O, and starts the mends, which are small and do not wait.
    /// Returns whether a chunk or a scrub was finished.
    pub(super) fn settle_repairs(
        &mut self,
        cx: &mut Context,
        load: &mut Load,
        urgency: Urgency,
    ) -> bool {
        let before = self.work.chunks.len();
        let holders = self.holders(cx);
        let caught_up = self.log(cx).commit >= self.work.horizon;
        let mut is_stale = false;
        let (is_counted, damage) = (self.work.is_scrub_asked_for(), &mut self.work.damage);
        self.work.chunks.retain_mut(|chunk| {
            chunk.withdraw_questions(cx, urgency);
            if cx.map().deleted.contains(chunk.key.volume) {
                return false;
            }
            let ending = chunk.advance(cx, &holders, damage, caught_up);
            if ending.is_some() && chunk.purpose == Purpose::Scrub && is_counted {
                cx.repairs.scrub.add(chunk.tally);
            }
            is_stale |= ending == Some(Ending::Stale);
            ending.is_none()
        });
        for key in std::mem::take(&mut self.work.damage.regained) {
            holders.members.iter().for_each(|&it| self.send(cx, it, Body::Regained { key }));
        }
        self.work.set_aside_roomless(cx);
        if is_stale {
            self.distrust(cx);
        }
        if self.work.is_scrubbing() && !self.is_complete(cx) {
            self.work.abandon();
        }
        let has_scrubbed = self.work.finish_scrub();
        self.work.record_damage(cx, self.id);
        while self.step_chunk(cx, load, Urgency::Now) {}
        self.work.chunks.len() < before || has_scrubbed
    }

    /// Starts one piece of the survey's work, and returns whether there was one to start.
    pub(super) fn step_survey(
        &mut self,
        cx: &mut Context,
        load: &mut Load,
        urgency: Urgency,
    ) -> bool {
        // A scrub compares with the others as of our commit point, which is current only when active.
        if self.work.is_scrubbing() && (!self.is_active(cx) || cx.repairs.scrub.awaits_store) {
            return false;
        }
        self.ask_for_page(cx, load, urgency)
            || self.step_chunk(cx, load, urgency)
            || (self.begin_chunk(cx) && self.step_chunk(cx, load, urgency))
    }

    fn ask_for_page(&mut self, cx: &mut Context, load: &Load, urgency: Urgency) -> bool {
        let Some(survey) = &self.work.survey else { return false };
        let Page::After(after) = survey.page else { return false };
        if survey.asked.is_some() || survey.todo.len() >= MAX_TODO {
            return false;
        }
        // The primary is the one member that is sure to be able to answer a learner.
        let source = if self.primary() == cx.id {
            self.sources(cx, load).first().copied()
        } else {
            Some(self.primary())
        };
        let has_returned = survey.purpose == Purpose::CatchUp && !survey.is_new_copy;
        let question = if has_returned && cx.map().has_format_10() {
            Question::ListWritten { after }
        } else {
            Question::List { after }
        };
        let asked = source.map(|node| self.ask(cx, node, self.log(cx).commit, urgency, question));
        let survey = self.work.survey.as_mut().expect("checked above");
        match asked {
            Some(token) => survey.asked = Some((token, cx.now)),
            None => survey.compare(cx, self.id, Vec::new(), false),
        }
        true
    }

    fn begin_chunk(&mut self, cx: &Context) -> bool {
        let (since, has_room) = (self.log(cx).commit, self.work.has_room_for_chunk());
        // Only a comparison finds blocks that are wrong though no write has been missed.
        let is_sound = !self.log(cx).is_suspect && !self.log(cx).has_damage;
        let Some(survey) = self.work.survey.as_mut().filter(|_| has_room) else { return false };
        let Some(key) = survey.next_chunk(cx, &self.work.chunks) else { return false };
        let mut chunk = ChunkRepair::new(cx, key, survey.purpose, since);
        chunk.asks_across_gaps = survey.is_new_copy;
        if let Some(runs) = survey.missed.remove(&key).filter(|_| is_sound) {
            chunk.fetch_only(runs.into_iter().flat_map(Span::blocks).collect());
        }
        self.work.chunks.push(chunk);
        true
    }

    fn step_chunk(&mut self, cx: &mut Context, load: &mut Load, urgency: Urgency) -> bool {
        if self.work.chunks.is_empty() {
            return false;
        }
        let members = self.sources(cx, load);
        let Holders { outsiders, strays, .. } = self.holders(cx);
        let strays = strays.into_iter().filter(|_| urgency == Urgency::Now);
        let sources: Sources = members.iter().copied().chain(outsiders).chain(strays).collect();
        let next = self.work.chunks.iter().enumerate().find_map(|(index, chunk)| {
            let in_turn = (chunk.purpose == Purpose::Mend) == (urgency == Urgency::Now)
                && !chunk.lacks_room(cx);
            let step = in_turn.then(|| {
                chunk.next_step(&members, &sources, cx.scheduler.piece_blocks(cx.now))
            })??;
            let is_full = matches!(step, Step::Ask(node, _) if !load.may_ask(node));
            (!is_full).then_some((index, step))
        });
        let Some((index, step)) = next else { return false };
        // Asking again for what no live member had is unlikely to help, so nothing yields to it.
        let is_stuck = self.work.chunks[index].is_stuck();
        let (of_group, urgency) = (urgency, if is_stuck { Urgency::TwoCopies } else { urgency });
        let ChunkRepair { key, since, .. } = self.work.chunks[index];
        let (token, source, blocks) = match step {
            Step::Read(span, want) => {
                let token = cx.token();
                cx.read(self.id, Reader::Repair { token }, key, span, want);
                (token, None, if want == Want::Veils { 1 } else { span.count })
            }
            Step::ReadAbove(key, span) => {
                let token = cx.token();
                cx.read(self.id, Reader::Repair { token }, key, span, Want::Data);
                (token, None, span.count)
            }
            Step::Ask(node, question) => {
                let blocks =
                    if let Question::Data { span, .. } = question { span.count } else { 0 };
                (self.ask(cx, node, since, urgency, question), Some(node), blocks)
            }
        };
        self.work.chunks[index].started(cx.now, token, step, of_group);
        // Nor does anything yield to asking a source that left the last question unanswered.
        let is_silent =
            urgency != Urgency::Now && source.is_some() && source == self.work.slow_source;
        cx.scheduler.charge_piece(
            cx.now,
            blocks,
            if is_silent { Urgency::TwoCopies } else { urgency },
        );
        load.add(step, Duration::ZERO);
        true
    }

    fn ask(
        &self,
        cx: &mut Context,
        node: NodeId,
        since: Position,
        urgency: Urgency,
        question: Question,
    ) -> u64 {
        let token = cx.token();
        cx.peers.expect(cx.now, node);
        self.send(cx, node, Body::Ask(Ask { token, since, urgency, question }));
        token
    }
}

pub(crate) fn handle_read(cx: &mut Context, replica: &mut Replica, token: u64, blocks: Blocks) {
    let is_suspect = replica.log(cx).is_suspect;
    if let Some(chunk) = replica.work.chunks.iter_mut().find(|chunk| chunk.awaits(token)) {
        chunk.is_unread |= blocks.is_damaged() && cx.store.is_unreadable();
        chunk.handle_read(cx, token, blocks, is_suspect);
        cx.repairs.wake();
    }
}

pub(crate) fn handle_answer(cx: &mut Context, replica: &mut Replica, from: NodeId, answer: Answer) {
    let Answer { token, commit, finding, usual_tail_us, spent_us } = answer;
    if matches!(finding, Finding::Above { .. } | Finding::NoneAbove) {
        if let Some(chunk) = replica.work.chunks.iter_mut().find(|chunk| chunk.awaits(token)) {
            chunk.handle_finding_above(cx, token, finding);
        }
        return cx.repairs.wake();
    }
    if !cx.layout(replica.id).informs(from) {
        let chunk = replica.work.chunks.iter_mut().find(|chunk| chunk.awaits(token));
        if let (Some(chunk), Finding::Blocks { blocks, .. } | Finding::Unreadable { blocks, .. }) =
            (chunk, finding)
        {
            chunk.handle_stray_answer(cx, token, &blocks);
            cx.repairs.wake();
        }
        return;
    }
    cx.scheduler.hear_usual_tail(cx.now, usual_tail_us);
    replica.learn_commit(cx, commit);
    // A member that serves reads must not take blocks from beyond what it has applied.
    if replica.is_complete(cx) && replica.log(cx).commit < commit {
        return;
    }
    let (work, is_unread) = (&mut replica.work, matches!(finding, Finding::Unreadable { .. }));
    let is_given_up = matches!(finding, Finding::GivenUp { .. });
    let has_asked = |survey: &&mut Survey| survey.asked.is_some_and(|(asked, _)| asked == token);
    match finding {
        Finding::Above { .. } | Finding::NoneAbove => {}
        Finding::Chunks { versions, more } => {
            let Some(survey) = work.survey.as_mut().filter(has_asked) else { return };
            survey.compare(cx, replica.id, versions, more);
        }
        Finding::Written { versions, more, written } => {
            let is_catch_up = |survey: &&mut Survey| survey.purpose == Purpose::CatchUp;
            let Some(survey) = work.survey.as_mut().filter(has_asked).filter(is_catch_up) else {
                return;
            };
            survey.note_written(&cx.store, written);
            survey.compare(cx, replica.id, versions, more);
        }
        Finding::Blocks { version, blocks }
        | Finding::Unreadable { version, blocks }
        | Finding::GivenUp { version, blocks } => {
            let Some(chunk) = work.chunks.iter_mut().find(|chunk| chunk.awaits(token)) else {
                return;
            };
            let spent = Duration::from_micros(spent_us.into());
            chunk.is_unread |= is_unread;
            chunk.is_source_unread |= is_unread;
            if is_given_up && blocks.span().is_valid() {
                chunk.given_up = chunk.given_up.with(BlockSet::damaged_in(&blocks));
            }
            chunk.handle_answer(cx, token, spent, (commit, version, blocks));
            work.slow_source.take_if(|slow| *slow == from);
        }
    }
    work.horizon = work.horizon.max(commit);
    cx.repairs.wake();
}
