//! Making one chunk right while the log goes on changing it.
//!
//! Entries are whole blocks, so one that is applied here makes its blocks right whatever they were:
//! those are *fresh*, and we never fetch over them. Any other block has not changed since we began,
//! and a source answers from that position or a later one. So what we fetch is right now, or will be
//! once we have applied as much as the source had. A busy chunk is therefore never started again.
//!
//! A member that mends a block also asks the learners, since one that lags or is sidelined may hold
//! the only good copy. A learner may be behind, or incomplete. But a version names a chunk's
//! contents, so its answer counts if its version is the one that we had when we began, or a later one.

use std::time::Duration;

use arrayvec::ArrayVec;
use ballast_map::{CHUNK_BLOCKS, COPIES, ChunkKey, Members, NodeId, NodeState, Span, Time};
use ballast_store::{Segment, Want};
use ballast_wire::replica::{Question, Urgency};
use ballast_wire::{Blocks, Checksum, Entry, MAX_BLOCKS, Position};

use super::block_set::BlockSet;
use super::opinion::{self, Opinion, Verdict};
use crate::context::Context;
use crate::repairs::Patience;
use crate::repairs::Tally;

/// A member that could not read a block may be able to later.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A learner whose chunk is out of date is being sent the rest.
const ASK_LEARNER_AGAIN: Duration = Duration::from_millis(100);

/// Live nodes that can be asked, best first.
pub(super) type Sources = ArrayVec<NodeId, { 2 * COPIES }>;

/// The other nodes that may hold the group's blocks.
pub(super) struct Holders {
    pub members: Members,
    /// The live ones, if this node is a member of a group with an empty place.
    pub learners: Members,
    /// One more is out of the group, and cannot be asked.
    pub is_any_away: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Become like a member, and take its version.
    CatchUp,
    /// Verify every block on the disk, and yield to the other two members where they agree.
    Scrub,
    /// Replace blocks that a read found damaged.
    Mend,
}

pub(super) struct ChunkRepair {
    pub key: ChunkKey,
    pub purpose: Purpose,
    /// Our commit point when we began.
    pub since: Position,
    /// The chunk's version at that moment.
    version: Position,
    fresh: BlockSet,
    /// The chunk's true version, by the last entry applied since we began.
    latest: Option<Position>,
    /// Our checksums, and then the other members'.
    ours: Option<Blocks>,
    opinions: ArrayVec<Opinion, COPIES>,
    compared: bool,
    unverified: BlockSet,
    needed: BlockSet,
    /// What each source has said that it cannot supply.
    lacks: Vec<(NodeId, BlockSet)>,
    /// While we wait for a member that is down: when the others are asked again.
    stuck: Option<Time>,
    /// When a learner whose chunk was out of date is asked again.
    next_try: Option<Time>,
    pending: Vec<Pending>,
    tally: Tally,
}

struct Pending {
    token: u64,
    step: Step,
    sent: Time,
    /// The group's, at that time.
    urgency: Urgency,
}

/// One piece of I/O.
#[derive(Clone, Copy)]
pub(super) enum Step {
    Read(Span, Want),
    Ask(NodeId, Question),
}

/// How a repair ended.
#[derive(PartialEq)]
pub(super) enum Ending {
    Done,
    /// The other members agree on another version, so we have missed an entry.
    Stale,
}

impl ChunkRepair {
    pub fn new(cx: &Context, key: ChunkKey, purpose: Purpose, since: Position) -> Self {
        Self {
            key,
            purpose,
            since,
            version: cx.store.version(key),
            fresh: BlockSet::default(),
            latest: None,
            ours: None,
            opinions: ArrayVec::new(),
            compared: purpose == Purpose::Mend,
            unverified: BlockSet::default(),
            needed: BlockSet::default(),
            lacks: Vec::new(),
            stuck: None,
            next_try: None,
            pending: Vec::new(),
            tally: Tally::default(),
        }
    }

    pub fn need_damaged(&mut self, blocks: &Blocks) {
        self.needed = self.needed.with(BlockSet::where_sum(blocks, |sum| sum == Checksum::DAMAGED));
    }

    pub fn note_applied(&mut self, entry: &Entry, span: Span) {
        self.fresh = self.fresh.with(span.into());
        self.latest = Some(entry.version_after(entry.previous));
    }

    /// What we are waiting for, and since when.
    pub fn awaited(&self) -> impl Iterator<Item = (Step, Time)> {
        self.pending.iter().map(|pending| (pending.step, pending.sent))
    }

    pub fn awaits(&self, token: u64) -> bool {
        self.pending.iter().any(|pending| pending.token == token)
    }

    /// No question of the last interval will be answered, and only `members` count in this one.
    pub fn enter_interval(&mut self, members: &Members) {
        self.pending.retain(|pending| matches!(pending.step, Step::Read(..)));
        self.lacks.retain(|(node, _)| members.contains(node));
        if !self.compared {
            self.opinions.retain(|opinion| members.contains(&opinion.from));
        }
    }

    /// Forgets the questions that are not worth waiting for, so that they are asked again. Their
    /// source is down, or has them too far back in its queue now that the group has this `urgency`.
    pub fn withdraw_questions(&mut self, cx: &Context, urgency: Urgency) {
        self.pending.retain(|pending| match pending.step {
            Step::Ask(node, _) => cx.map().is_alive(node) && pending.urgency <= urgency,
            Step::Read(..) => true,
        });
    }

    /// Forgets questions that have gone unanswered, and returns whom they were put to.
    pub fn expire(&mut self, now: Time, patience: Patience) -> Vec<NodeId> {
        let late = |pending: &mut Pending| {
            matches!(pending.step, Step::Ask(..)) && now - pending.sent >= patience.limit()
        };
        let expired = self.pending.extract_if(.., late);
        expired
            .filter_map(
                |pending| if let Step::Ask(node, _) = pending.step { Some(node) } else { None },
            )
            .collect()
    }

    /// What to do next. Only `members` have an opinion, but all the `sources` are asked for blocks.
    pub fn next_step(&self, members: &Members, sources: &Sources, piece: u16) -> Option<Step> {
        let key = self.key;
        if self.compared {
            let open = self.needed.without(self.fresh).without(self.in_flight());
            return sources.iter().find_map(|&node| {
                let span = open.without(self.lacked_by(node)).first_run(piece)?;
                Some(Step::Ask(node, Question::Data { key, span }))
            });
        }
        if let Some(span) = self.unverified.without(self.in_flight()).first_run(piece) {
            return Some(Step::Read(span, Want::Verified));
        }
        if !self.pending.is_empty() {
            return None;
        }
        match self.ours {
            None => Some(Step::Read(Span::WHOLE, Want::Sums)),
            Some(_) => {
                self.unconsulted(members).map(|node| Step::Ask(node, Question::Sums { key }))
            }
        }
    }

    pub fn started(&mut self, now: Time, token: u64, step: Step, urgency: Urgency) {
        self.pending.push(Pending { token, step, sent: now, urgency });
    }

    /// In a copy that `is_suspect`, a checksum that agrees with the source's proves nothing.
    pub fn handle_read(&mut self, token: u64, blocks: Blocks, is_suspect: bool) {
        let Some(Pending { step: Step::Read(span, want), .. }) = self.take(token) else { return };
        self.need_damaged(&blocks);
        if want == Want::Verified {
            self.unverified = self.unverified.without(span.into());
            return;
        }
        if self.purpose == Purpose::Scrub || is_suspect {
            self.unverified = BlockSet::where_sum(&blocks, Checksum::has_bytes);
            self.tally.checked = self.unverified.with(self.needed).len();
        }
        self.ours = Some(blocks);
    }

    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        token: u64,
        members: &Members,
        spent: Duration,
        (commit, version, blocks): (Position, Position, Blocks),
    ) {
        let Some(Pending { step, sent, .. }) = self.take(token) else { return };
        cx.repairs.patience.answered(cx.now - sent);
        cx.scheduler.note_answer(cx.now, (cx.now - sent).saturating_sub(spent));
        match step {
            Step::Ask(from, Question::Sums { .. }) if blocks.span() == Span::WHOLE => {
                if version == Position::UNSYNCED && self.purpose == Purpose::CatchUp {
                    self.note_lack(from, Span::WHOLE.into());
                } else {
                    self.opinions.push(Opinion {
                        from,
                        version,
                        sums: Blocks { data: Default::default(), ..blocks },
                    });
                }
            }
            Step::Ask(from, Question::Data { span, .. })
                if !members.contains(&from) && !self.is_up_to_date(version) =>
            {
                self.note_lack(from, span.into());
                // Otherwise it could get the blocks from nowhere but us.
                if commit < self.since || blocks.sums.iter().any(|sum| sum.has_bytes()) {
                    self.next_try.get_or_insert(cx.now + ASK_LEARNER_AGAIN);
                }
            }
            Step::Ask(from, Question::Data { span, .. })
                if blocks.span() == span && blocks.verify(cx.store.checksum_key(), self.key) =>
            {
                let damaged = BlockSet::where_sum(&blocks, |sum| sum == Checksum::DAMAGED);
                cx.repairs.bytes_copied += blocks.data.len() as u64;
                self.install(cx, BlockSet::from(span).without(damaged), |run| blocks.slice(run));
                self.note_lack(from, damaged);
            }
            _ => {}
        }
    }

    /// Whether a chunk with this version has every entry that we had applied when we began.
    fn is_up_to_date(&self, version: Position) -> bool {
        version != Position::UNSYNCED && (version == self.version || version > self.since)
    }

    /// Does what needs no I/O. `caught_up` says that we have applied as much as any source had.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        holders: &Holders,
        caught_up: bool,
    ) -> Option<Ending> {
        let members = &holders.members;
        let sources: Members =
            members.iter().copied().filter(|node| cx.map().is_alive(*node)).collect();
        if !self.pending.is_empty() || (sources.is_empty() && self.purpose == Purpose::CatchUp) {
            return None;
        }
        if !self.compared {
            let consulted = self.unconsulted(&sources).is_none();
            if self.ours.is_none() || !self.unverified.is_empty() || !consulted {
                return None;
            }
            self.compare(cx)?;
        }
        let missing = self.needed.without(self.fresh);
        let asked = sources.iter().chain(&holders.learners);
        let nowhere = asked.fold(missing, |blocks, node| blocks.and(self.lacked_by(*node)));
        if missing != nowhere || !caught_up {
            return None;
        }
        if !nowhere.is_empty()
            && (self.awaits_absent(cx, members) || self.awaits_learner(cx, members))
        {
            return None;
        }
        if sources.len() == members.len() && !holders.is_any_away {
            nowhere.runs(1).for_each(|run| cx.repairs.lost.insert(self.key, run.first));
        }
        self.finish(cx, nowhere)
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck.is_some() && !self.needed.without(self.fresh).is_empty()
    }

    /// When no live member can supply some block, a catch-up waits for any that is down. The group
    /// may be stalled meanwhile, but to go on would be to exchange the one good copy for a bad one.
    fn awaits_absent(&mut self, cx: &Context, members: &Members) -> bool {
        let is_down = |node: &NodeId| cx.map().state_of(*node) == NodeState::Down;
        if self.purpose != Purpose::CatchUp || !members.iter().any(is_down) {
            return false;
        }
        let retry = self.stuck.get_or_insert(cx.now + ASK_AGAIN);
        // A read error may pass.
        if cx.now >= *retry {
            *retry = cx.now + ASK_AGAIN;
            self.lacks.clear();
        }
        true
    }

    fn awaits_learner(&mut self, cx: &Context, members: &Members) -> bool {
        let is_awaited = self.next_try.is_some();
        if self.next_try.take_if(|time| cx.now >= *time).is_some() {
            self.lacks.retain(|(node, _)| members.contains(node));
        }
        is_awaited
    }

    fn unconsulted(&self, sources: &Members) -> Option<NodeId> {
        let enough = self.purpose == Purpose::CatchUp && !self.opinions.is_empty();
        let is_new = |node: &NodeId| {
            self.lacked_by(*node).is_empty()
                && self.opinions.iter().all(|opinion| opinion.from != *node)
        };
        sources.iter().copied().find(is_new).filter(|_| !enough)
    }

    fn compare(&mut self, cx: &mut Context) -> Option<()> {
        let ours = self.ours.as_ref()?;
        let Verdict { wrong, holes } = match self.purpose {
            Purpose::CatchUp => opinion::follow(ours, self.opinions.first()?),
            Purpose::Scrub | Purpose::Mend => opinion::vote(ours, &self.opinions),
        };
        let source = self.opinions.first().filter(|_| self.purpose == Purpose::CatchUp);
        let masked: Vec<_> = source.into_iter().flat_map(Opinion::masked_segments).collect();
        self.needed = self.needed.with(wrong).without(self.fresh);
        self.tally.corrupt = self.needed.len();
        self.compared = true;
        self.install(cx, holes, |run| Blocks::filled(run, Checksum::HOLE));
        // A masked segment takes no space if it comes whole. Fetched in pieces, it would take an extent.
        for segment in masked {
            self.install(cx, segment.into(), |run| Blocks::filled(run, Checksum::ZEROED));
        }
        Some(())
    }

    /// Writes those of `offered` that we still need.
    fn install(&mut self, cx: &mut Context, offered: BlockSet, blocks: impl Fn(Span) -> Blocks) {
        let wanted = offered.and(self.needed).without(self.fresh);
        if wanted.is_empty() || cx.map().deleted.contains(self.key.volume) {
            return;
        }
        // Marked first, so that a crash half-way leaves a chunk that no version describes.
        if self.purpose == Purpose::CatchUp && !self.relabel(cx, Position::UNSYNCED) {
            return;
        }
        for run in wanted.runs(MAX_BLOCKS) {
            let patch = blocks(run);
            let (bytes, has_room) = (patch.data.len(), self.has_room_for(cx, &patch));
            if has_room && let Ok(ticket) = cx.store.patch(self.key, patch) {
                cx.repairs.unwritten.add(ticket, bytes);
                cx.repairs.lost.remove(self.key, run);
                self.needed = self.needed.without(run.into());
            }
        }
    }

    /// A member's copy may be mended with the last of the disk.
    fn has_room_for(&self, cx: &Context, patch: &Blocks) -> bool {
        self.purpose != Purpose::CatchUp
            || cx.space.can_repair(&cx.store)
            || cx.store.segments_needed_to_patch(self.key, patch).next().is_none()
    }

    fn finish(&mut self, cx: &mut Context, nowhere: BlockSet) -> Option<Ending> {
        match self.purpose {
            Purpose::CatchUp => {
                // What we hold there is old. It must read as damaged, not as the answer.
                self.install(cx, nowhere, |run| Blocks::filled(run, Checksum::DAMAGED));
                let version = self.latest.unwrap_or(self.opinions[0].version);
                let done = self.needed.without(self.fresh).is_empty() && self.relabel(cx, version);
                cx.repairs.chunks_caught_up += u64::from(done);
                done.then_some(Ending::Done)
            }
            Purpose::Scrub => {
                self.tally.repaired = self.tally.corrupt - nowhere.len();
                cx.repairs.scrub.add(self.tally);
                Some(if self.is_outvoted(cx) { Ending::Stale } else { Ending::Done })
            }
            Purpose::Mend => Some(Ending::Done),
        }
    }

    fn is_outvoted(&self, cx: &Context) -> bool {
        let ours = cx.store.version(self.key);
        let differs = opinion::agreed_version(&self.opinions).is_some_and(|theirs| theirs != ours);
        ours == Position::UNSYNCED || (differs && self.latest.is_none())
    }

    /// Returns false if that creates the chunk, and repair may take no more space.
    fn relabel(&self, cx: &mut Context, version: Position) -> bool {
        let ours = cx.store.version(self.key);
        ours == version
            || ((ours != Position::ZERO || cx.space.can_repair(&cx.store))
                && cx.store.set_version(self.key, version).is_ok())
    }

    /// Whether a catch-up has compared the chunk, and so has freed the blocks that its source lacks.
    pub fn has_been_compared(&self) -> bool {
        self.purpose == Purpose::CatchUp && self.compared
    }

    /// Frees a chunk that the source did not have. That may be out of date, so it must be looked at again.
    pub fn free_if_gone(&self, cx: &mut Context) {
        if self.opinions.first().is_some_and(|opinion| opinion.version == Position::ZERO) {
            self.relabel(cx, Position::ZERO);
        }
    }

    /// Whether fetching would be wasted, for want of space to put the blocks in.
    pub fn lacks_room(&self, cx: &Context) -> bool {
        if !self.has_been_compared() || cx.space.can_repair(&cx.store) {
            return false;
        }
        let (missing, segments) = (self.needed.without(self.fresh), cx.store.segments(self.key));
        let mut touched = missing.runs(CHUNK_BLOCKS).flat_map(Span::segments);
        cx.store.version(self.key) == Position::ZERO
            || touched.any(|(segment, _)| segments[usize::from(segment)] != Segment::Stored)
    }

    fn take(&mut self, token: u64) -> Option<Pending> {
        let index = self.pending.iter().position(|pending| pending.token == token)?;
        Some(self.pending.swap_remove(index))
    }

    fn in_flight(&self) -> BlockSet {
        let spans = self.pending.iter().filter_map(|pending| match pending.step {
            Step::Read(span, Want::Verified) | Step::Ask(_, Question::Data { span, .. }) => {
                Some(span)
            }
            _ => None,
        });
        spans.flat_map(Span::blocks).collect()
    }

    fn note_lack(&mut self, source: NodeId, blocks: BlockSet) {
        let lacked = self.lacked_by(source).with(blocks);
        self.lacks.retain(|(node, _)| *node != source);
        self.lacks.push((source, lacked));
    }

    fn lacked_by(&self, node: NodeId) -> BlockSet {
        self.lacks
            .iter()
            .find(|(source, _)| *source == node)
            .map(|(_, blocks)| *blocks)
            .unwrap_or_default()
    }
}
