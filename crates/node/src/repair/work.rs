//! The repairs under way in one group.

use std::time::Duration;

use ballast_map::{ChunkKey, GroupId, Members, NodeId, NodeState, Time, VolumeId};
use ballast_store::Want;
use ballast_wire::replica::{Answer, Ask, Body, Finding, Question, Urgency};
use ballast_wire::{Blocks, Entry, Position};

use super::Repairs;
use super::chunk::{ChunkRepair, Ending, Purpose, Step};
use super::schedule::Load;
use super::source::ANSWER_WITHIN;
use super::survey::{Page, Survey};
use crate::context::Context;
use crate::group::{Reader, Replica};

/// Every copy is verified this often, unasked: 17 MB/s on a full 10 TB disk.
const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
/// Pages are fetched ahead, up to this many chunks, so that the work left can be estimated.
const MOST_TODO: usize = 4096;
const MOST_MENDS: usize = 16;

pub(crate) struct Work {
    survey: Option<Survey>,
    chunks: Vec<ChunkRepair>,
    /// The furthest commit point of any source. We are not done until ours is there too.
    horizon: Position,
    /// A source that let a question go unanswered, and is asked last.
    slow_source: Option<NodeId>,
    next_scrub: Time,
}

impl Work {
    pub fn new(now: Time, group: GroupId) -> Self {
        let stagger = ChunkKey::new(VolumeId(group.0), 1).hash() % SCRUB_EVERY.as_secs();
        let next_scrub = now + Duration::from_secs(stagger);
        Self {
            survey: None,
            chunks: Vec::new(),
            horizon: Position::ZERO,
            slow_source: None,
            next_scrub,
        }
    }

    /// The interval has ended. A catch-up begins again from the versions on the disk, and so loses
    /// little. A member's scrub goes on from where it was.
    pub fn interrupt(&mut self, is_member: bool) {
        self.survey.take_if(|survey| survey.purpose == Purpose::CatchUp || !is_member);
        let unfinished = self.chunks.drain(..).filter(|chunk| chunk.purpose == Purpose::Scrub);
        if let Some(survey) = &mut self.survey {
            unfinished.for_each(|chunk| survey.todo.push_front(chunk.key));
            survey.asked = None;
        }
        (self.horizon, self.slow_source) = (Position::ZERO, None);
    }

    pub fn begin_catch_up(&mut self, repairs: &mut Repairs) {
        self.interrupt(false);
        self.survey = Some(Survey::new(Purpose::CatchUp));
        repairs.wake();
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

    pub fn scrub_now(&mut self) {
        if self.survey.as_ref().is_none_or(|survey| survey.purpose == Purpose::Scrub) {
            self.chunks.retain(|chunk| chunk.purpose != Purpose::Scrub);
            self.survey = Some(Survey::new(Purpose::Scrub));
        }
    }

    pub fn is_scrubbing(&self) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.purpose == Purpose::Scrub)
    }

    pub fn is_idle(&self) -> bool {
        self.survey.is_none() && self.chunks.is_empty()
    }

    pub fn chunks_to_catch_up(&self) -> u64 {
        let survey = self.survey.as_ref().filter(|survey| survey.purpose == Purpose::CatchUp);
        survey.map_or(0, |survey| survey.todo.len() + self.chunks.len()) as u64
    }

    pub fn note_applied(&mut self, repairs: &mut Repairs, entry: &Entry) {
        let Some(span) = entry.span() else { return };
        for chunk in self.chunks.iter_mut().filter(|chunk| chunk.key == entry.key) {
            chunk.note_applied(entry, span);
        }
        if !repairs.lost.is_empty() {
            span.blocks().for_each(|block| _ = repairs.lost.remove(&(entry.key, block)));
        }
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context, is_member: bool) -> bool {
        if cx.now >= self.next_scrub {
            self.next_scrub = cx.now + SCRUB_EVERY;
            if is_member && self.survey.is_none() {
                self.scrub_now();
            }
        }
        if self.is_idle() {
            return false;
        }
        for chunk in &mut self.chunks {
            self.slow_source = chunk.expire(cx.now).pop().or(self.slow_source);
        }
        if let Some(survey) = &mut self.survey {
            survey.asked.take_if(|(_, sent)| cx.now - *sent >= ANSWER_WITHIN / 2);
        }
        cx.repairs.wake();
        true
    }

    pub(super) fn count(&self, load: &mut Load) {
        load.chunks += self.chunks.len();
        self.chunks.iter().flat_map(ChunkRepair::awaited).for_each(|source| load.add(source));
    }
}

impl Replica {
    /// Replaces any of `blocks` that are damaged with another member's.
    pub fn mend(&mut self, cx: &mut Context, key: ChunkKey, blocks: &Blocks) {
        if !blocks.is_damaged() {
            return;
        }
        let mends = || self.work.chunks.iter().filter(|chunk| chunk.purpose == Purpose::Mend);
        if mends().count() < MOST_MENDS && !mends().any(|chunk| chunk.key == key) {
            let mut chunk = ChunkRepair::new(key, Purpose::Mend, self.log(cx).commit);
            chunk.need_damaged(blocks);
            self.work.chunks.push(chunk);
            cx.repairs.wake();
        }
    }

    pub(super) fn urgency(&self, cx: &Context) -> Urgency {
        if self.work.survey.as_ref().is_none_or(|survey| survey.purpose == Purpose::Scrub) {
            return Urgency::Scrub;
        }
        match self.other_members(cx).iter().filter(|node| cx.map().is_alive(**node)).count() {
            0 | 1 => Urgency::OneCopy,
            2 => Urgency::TwoCopies,
            _ => Urgency::Rebalance,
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

    /// Finishes what needs no more I/O, and starts the mends, which are small and do not wait.
    /// Returns whether a chunk was finished.
    pub(super) fn settle_repairs(&mut self, cx: &mut Context, load: &mut Load) -> bool {
        let before = self.work.chunks.len();
        let members = self.other_members(cx);
        let caught_up = self.log(cx).commit >= self.work.horizon;
        let mut is_stale = false;
        self.work.chunks.retain_mut(|chunk| {
            let deleted = cx.map().deleted.contains(chunk.key.volume);
            let ending =
                if deleted { Some(Ending::Done) } else { chunk.advance(cx, &members, caught_up) };
            is_stale |= ending == Some(Ending::Stale);
            ending.is_none()
        });
        if is_stale {
            self.distrust(cx);
        }
        if self.work.is_scrubbing() && !self.is_complete(cx) {
            self.work.interrupt(false);
        }
        if self.work.chunks.is_empty() {
            self.work
                .survey
                .take_if(|survey| survey.purpose == Purpose::Scrub && survey.is_finished());
        }
        while self.step_chunk(cx, load, Urgency::Now) {}
        self.work.chunks.len() < before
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
            || (self.begin_chunk(cx, load) && self.step_chunk(cx, load, urgency))
    }

    fn ask_for_page(&mut self, cx: &mut Context, load: &Load, urgency: Urgency) -> bool {
        let Some(survey) = &self.work.survey else { return false };
        let Page::After(after) = survey.page else { return false };
        if survey.asked.is_some() || survey.todo.len() >= MOST_TODO {
            return false;
        }
        // The primary is the one member that is sure to be able to answer a learner.
        let source = if self.primary() == cx.id {
            self.sources(cx, load).first().copied()
        } else {
            Some(self.primary())
        };
        let asked = source
            .map(|node| self.ask(cx, node, self.log(cx).commit, urgency, Question::List { after }));
        let survey = self.work.survey.as_mut().expect("checked above");
        match asked {
            Some(token) => survey.asked = Some((token, cx.now)),
            None => survey.compare(cx, self.id, Vec::new(), false),
        }
        true
    }

    fn begin_chunk(&mut self, cx: &Context, load: &mut Load) -> bool {
        let since = self.log(cx).commit;
        let Some(survey) =
            self.work.survey.as_mut().filter(|_| load.has_room_for_chunk(self.work.chunks.len()))
        else {
            return false;
        };
        let Some(key) = survey.todo.pop_front() else { return false };
        self.work.chunks.push(ChunkRepair::new(key, survey.purpose, since));
        load.chunks += 1;
        true
    }

    fn step_chunk(&mut self, cx: &mut Context, load: &mut Load, urgency: Urgency) -> bool {
        if self.work.chunks.is_empty() {
            return false;
        }
        let sources = self.sources(cx, load);
        let next = self.work.chunks.iter().enumerate().find_map(|(index, chunk)| {
            let in_turn = (chunk.purpose == Purpose::Mend) == (urgency == Urgency::Now)
                && !chunk.lacks_slot(cx);
            Some((index, in_turn.then(|| chunk.next_step(&sources, cx.pacer.piece(cx.now)))??))
        });
        let Some((index, step)) = next else { return false };
        let ChunkRepair { key, since, .. } = self.work.chunks[index];
        let (token, source, blocks) = match step {
            Step::Read(span, want) => {
                let token = cx.token();
                cx.read(self.id, Reader::Repair { token }, key, span, want);
                (token, None, if want == Want::Sums { 1 } else { span.count })
            }
            Step::Ask(node, question) => {
                let blocks =
                    if let Question::Data { span, .. } = question { span.count } else { 0 };
                (self.ask(cx, node, since, urgency, question), Some(node), blocks)
            }
        };
        self.work.chunks[index].started(cx.now, token, step);
        cx.pacer.charge(cx.now, blocks);
        load.add(source);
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
    if let Some(chunk) = replica.work.chunks.iter_mut().find(|chunk| chunk.awaits(token)) {
        chunk.handle_read(token, blocks);
        cx.repairs.wake();
    }
}

pub(crate) fn handle_answer(cx: &mut Context, replica: &mut Replica, answer: Answer) {
    let Answer { token, commit, finding } = answer;
    replica.learn_commit(cx, commit);
    // A member that serves reads must not take blocks from beyond what it has applied.
    if replica.is_complete(cx) && replica.log(cx).commit < commit {
        return;
    }
    let work = &mut replica.work;
    match finding {
        Finding::Chunks { versions, more } => {
            let asked =
                |survey: &&mut Survey| survey.asked.is_some_and(|(asked, _)| asked == token);
            let Some(survey) = work.survey.as_mut().filter(asked) else { return };
            survey.compare(cx, replica.id, versions, more);
        }
        Finding::Blocks { version, blocks } => {
            let Some(chunk) = work.chunks.iter_mut().find(|chunk| chunk.awaits(token)) else {
                return;
            };
            chunk.handle_answer(cx, token, version, blocks);
        }
    }
    work.horizon = work.horizon.max(commit);
    cx.repairs.wake();
}
