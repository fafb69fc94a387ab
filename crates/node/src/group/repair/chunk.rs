//! Making one chunk right while the log goes on changing it.
//!
//! Entries are whole blocks, so one that is applied here makes its blocks right whatever they were:
//! those are *fresh*, and we never fetch over them. Any other block has not changed since we began,
//! and a source answers from that position or a later one. So what we fetch is right now, or will be
//! once we have applied as much as the source had. A busy chunk is therefore never started again.
//!
//! A catch-up that knows which blocks it has missed fetches those, and compares nothing unless one of
//! them cannot be had.
//!
//! A member that mends a block also asks the *outsiders*: the learners, the rest of the home and the
//! former holders, since any of them may have the only good copy. An outsider may be behind, or
//! incomplete. Its block counts if it has the checksum that ours should have. So does all of its
//! answer, since a version names a chunk's contents, if its version is the one that we had when we
//! began, or a later one of this interval.
//!
//! Last of all, a primary's mend asks the *strays*: nodes that the map has let go, and that have yet
//! to delete their copy. Any node may call itself one, so only the right checksum makes a block count.
//!
//! A catch-up that can get a block from nobody takes the block's checksum without its bytes. That
//! reads as damaged unless the bytes are here already, and says later which bytes are the right ones.
//! A mend does the same for a block whose checksum only another member still has.
//! Where no member has even that, the block is marked as damaged. What it held is *kept*, for an
//! operator to accept.

mod merged;

use std::time::Duration;

use arrayvec::ArrayVec;
use ballast_map::{CHUNK_BLOCKS, COPIES, ChunkKey, Members, NodeId, NodeState, Span, Time};
use ballast_store::{Segment, Want, is_veil, veil};
use ballast_wire::replica::{Question, Urgency};
use ballast_wire::{Blocks, Checksum, Entry, MAX_BLOCKS, Position};
use smallvec::SmallVec;

use self::merged::Search;
use super::block_set::BlockSet;
use super::damage::{Damage, Left};
use super::opinion::{self, Opinion};
use crate::context::Context;
use crate::repairs::Tally;

/// A member that could not read a block may be able to later.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// How often it is asked again for checksums without which we must give up bytes that we hold.
const SECOND_THOUGHTS: u8 = 3;

/// Live nodes that can be asked, best first.
pub(super) type Sources = SmallVec<[NodeId; 2 * COPIES]>;

/// The other nodes that may hold the group's blocks.
pub(super) struct Holders {
    pub members: Members,
    /// The live ones, if this node is a member and complete.
    pub outsiders: Sources,
    /// The live ones, under the same condition. Nobody waits for one that is down or silent.
    pub strays: Sources,
    /// One of either kind is down, and may return.
    pub is_any_away: bool,
    /// No member is stale, so one that has nothing has not merely declined to answer.
    pub is_active: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Become like a member, and take its version.
    CatchUp,
    /// Verify every block on the disk, and yield to the other two members where they agree.
    Scrub,
    /// Replace blocks that are known to be damaged, unless they now read right.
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
    /// That entry, or a member's version, has shown that we had missed nothing of the chunk.
    was_current: bool,
    /// What a mend was begun for.
    suspects: BlockSet,
    /// An earlier mend has found no good copy of them.
    has_missed: bool,
    /// The blocks on which no two members agree. Until we have compared, those known to be so.
    disputed: BlockSet,
    /// Our checksums, and then the other members'.
    ours: Option<Blocks>,
    opinions: ArrayVec<Opinion, COPIES>,
    /// Our blocks that are marked as damaged already, and keep what they held.
    veiled: BlockSet,
    /// Once those have been compared: the checksums that the blocks should have, where anyone knows.
    expected: Option<Blocks>,
    /// What is needed was known beforehand, so there are no checksums.
    is_foreknown: bool,
    /// The chunk's version at the last source that gave us blocks.
    fetched: Option<Position>,
    second_thoughts: u8,
    unverified: BlockSet,
    needed: BlockSet,
    /// A new copy needs all but what tenants have written since, and one read costs its source less than many.
    pub asks_across_gaps: bool,
    /// What each source has said that it cannot supply.
    lacks: Vec<(NodeId, BlockSet)>,
    /// One of them was silent, or may be able to later.
    is_unsure: bool,
    /// Its disk, or ours, fails or garbles every read.
    pub is_unread: bool,
    /// A source has said that of its own disk, since they were last asked afresh.
    pub is_source_unread: bool,
    /// The blocks that a source has sought in vain from every holder, while none was down.
    pub given_up: BlockSet,
    /// While we wait for a member that is down, stale or failing: when the others are asked again.
    stuck: Option<Time>,
    search: Search,
    pending: Vec<Pending>,
    pub tally: Tally,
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
    /// The bytes of a higher layer of the chunk.
    ReadAbove(ChunkKey, Span),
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
            was_current: false,
            suspects: BlockSet::default(),
            has_missed: false,
            disputed: BlockSet::default(),
            ours: None,
            opinions: ArrayVec::new(),
            veiled: BlockSet::default(),
            expected: None,
            is_foreknown: false,
            fetched: None,
            second_thoughts: 0,
            unverified: BlockSet::default(),
            needed: BlockSet::default(),
            asks_across_gaps: false,
            lacks: Vec::new(),
            is_unsure: false,
            is_unread: false,
            is_source_unread: false,
            given_up: BlockSet::default(),
            stuck: None,
            search: Search::default(),
            pending: Vec::new(),
            tally: Tally::default(),
        }
    }

    pub fn mend(cx: &Context, key: ChunkKey, since: Position, damage: &Damage) -> Self {
        let (suspects, disputed) = (damage.blocks_of(key), damage.disputed(key));
        let has_missed = damage.has_missed(key);
        Self { suspects, has_missed, disputed, ..Self::new(cx, key, Purpose::Mend, since) }
    }

    /// These are all the blocks that a catch-up may lack.
    pub fn fetch_only(&mut self, missed: BlockSet) {
        (self.needed, self.is_foreknown) = (missed, true);
    }

    pub fn note_applied(&mut self, entry: &Entry, span: Span) {
        self.was_current |= self.latest.is_none() && self.has_version(entry.previous);
        self.fresh = self.fresh.with(span.into());
        self.latest = Some(entry.version_after(entry.previous));
    }

    fn has_version(&self, version: Position) -> bool {
        version == self.version && version != Position::UNSYNCED
    }

    fn is_compared(&self) -> bool {
        self.expected.is_some() || self.is_foreknown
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
        self.pending.retain(|pending| !matches!(pending.step, Step::Ask(..)));
        self.search.next = None;
        self.lacks.clear();
        if !self.is_compared() {
            self.opinions.retain(|opinion| members.contains(&opinion.from));
        }
    }

    /// Forgets the questions that are not worth waiting for, so that they are asked again. Their
    /// source is down, or has them too far back in its queue now that the group has this `urgency`.
    /// Or else their answers would be written ahead of an emergency's, which began after they were asked.
    pub fn withdraw_questions(&mut self, cx: &Context, urgency: Urgency) {
        let must_yield = |asked| asked > Urgency::OneCopy && cx.scheduler.has_emergency(cx.now);
        self.pending.retain(|pending| match pending.step {
            Step::Ask(_, Question::Data { .. }) if must_yield(pending.urgency) => false,
            Step::Ask(node, _) => cx.map().is_alive(node) && pending.urgency <= urgency,
            Step::Read(..) | Step::ReadAbove(..) => true,
        });
    }

    /// Forgets questions that have gone unanswered, and returns whom they were put to.
    pub fn expire(&mut self, cx: &Context) -> Vec<NodeId> {
        let limit = cx.repairs.patience.limit();
        let late = |pending: &mut Pending| {
            matches!(pending.step, Step::Ask(..)) && cx.now - pending.sent >= limit
        };
        let mut silent = Vec::new();
        for Pending { step, .. } in self.pending.extract_if(.., late).collect::<Vec<_>>() {
            let Step::Ask(node, _) = step else { continue };
            self.search.pass_over(node);
            if self.is_stray(cx, node) {
                self.note_lack(node, Span::WHOLE.into());
                continue;
            }
            silent.push(node);
            // A mend is tried again anyway, and meanwhile others may have what it needs.
            if self.purpose == Purpose::Mend {
                self.note_lack(node, Span::WHOLE.into());
                self.is_unsure = true;
            }
        }
        silent
    }

    fn is_stray(&self, cx: &Context, node: NodeId) -> bool {
        !cx.layout(cx.map().group_of(self.key)).informs(node)
    }

    /// What to do next. Only `members` have an opinion, but all the `sources` are asked for blocks.
    pub fn next_step(&self, members: &Members, sources: &Sources, piece: u16) -> Option<Step> {
        let key = self.key;
        if self.search.next.is_some() {
            return self.search.next;
        }
        if self.is_compared() {
            let open = self.needed.without(self.fresh).without(self.in_flight());
            return sources.iter().find_map(|&node| {
                let wanted = open.without(self.lacked_by(node));
                let is_plain =
                    self.asks_across_gaps && self.lacks.iter().all(|(_, it)| it.is_empty());
                let span =
                    if is_plain { wanted.first_stretch(piece) } else { wanted.first_run(piece) }?;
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
            None => Some(Step::Read(Span::WHOLE, Want::Veils)),
            Some(_) => {
                let question = Question::Sums { key, is_disputed: !self.disputed.is_empty() };
                self.unconsulted(members).map(|node| Step::Ask(node, question))
            }
        }
    }

    pub fn started(&mut self, now: Time, token: u64, step: Step, urgency: Urgency) {
        self.search.next = None;
        self.pending.push(Pending { token, step, sent: now, urgency });
    }

    /// In a copy that `is_suspect`, a checksum that agrees with the source's proves nothing.
    pub fn handle_read(&mut self, cx: &mut Context, token: u64, blocks: Blocks, is_suspect: bool) {
        let (span, want) = match self.take(token).map(|it| it.step) {
            Some(Step::Read(span, want)) => (span, want),
            Some(Step::ReadAbove(key, _)) => return self.handle_read_above(cx, key, blocks),
            Some(Step::Ask(..)) | None => return,
        };
        let log = cx.store.log(cx.map().group_of(self.key));
        if want == Want::Veils && log.is_some_and(|log| log.has_damage) {
            self.veiled = BlockSet::where_sum(&blocks, is_veil);
        }
        let blocks = self.veiled.withhold(blocks);
        self.needed = self.needed.with(BlockSet::damaged_in(&blocks));
        if want == Want::Verified {
            self.unverified = self.unverified.without(span.into());
            return;
        }
        if self.purpose == Purpose::Scrub || is_suspect {
            self.unverified = BlockSet::where_sum(&blocks, Checksum::has_bytes);
            self.tally.checked = self.unverified.with(self.needed).len();
        } else {
            self.unverified = self.suspects.without(self.needed);
        }
        self.ours = Some(blocks);
    }

    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        token: u64,
        spent: Duration,
        (commit, version, blocks): (Position, Position, Blocks),
    ) {
        let Some(Pending { step, sent, .. }) = self.take(token) else { return };
        cx.repairs.patience.answered(cx.now - sent);
        cx.scheduler.note_transit(cx.now, (cx.now - sent).saturating_sub(spent));
        match step {
            Step::Ask(_, Question::Sums { key, .. })
                if key != self.key && blocks.span() == Span::WHOLE =>
            {
                self.handle_sums_above(key, &blocks);
            }
            Step::Ask(from, Question::Sums { .. }) if blocks.span() == Span::WHOLE => {
                if version == Position::UNSYNCED && self.purpose == Purpose::CatchUp {
                    self.note_lack(from, Span::WHOLE.into());
                } else {
                    self.was_current |= self.has_version(version);
                    self.opinions.push(Opinion {
                        from,
                        version,
                        sums: Blocks { data: Default::default(), ..blocks },
                    });
                }
            }
            Step::Ask(from, Question::Data { span, .. })
                if blocks.span() == span && blocks.verify(cx.store.checksum_key(), self.key) =>
            {
                self.take_blocks(cx, from, commit, version, &blocks);
            }
            _ => {}
        }
    }

    /// Nothing that a stray says is believed, but bytes that have the checksum that ours should have.
    pub fn handle_stray_answer(&mut self, cx: &mut Context, token: u64, blocks: &Blocks) {
        let Some(Step::Ask(from, Question::Data { span, .. })) = self.take(token).map(|it| it.step)
        else {
            return;
        };
        if blocks.span() == span && blocks.verify(cx.store.checksum_key(), self.key) {
            self.take_proved(cx, blocks);
        }
        self.note_lack(from, span.into());
    }

    /// Writes those of `blocks` that have the checksum that ours should have.
    fn take_proved(&mut self, cx: &mut Context, blocks: &Blocks) {
        let good = self.expected.as_ref().map(|it| opinion::matches(blocks, it));
        self.install(cx, good.unwrap_or_default(), |run| blocks.slice(run));
    }

    fn take_blocks(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        commit: Position,
        version: Position,
        blocks: &Blocks,
    ) {
        let (layout, asked) =
            (cx.layout(cx.map().group_of(self.key)), BlockSet::from(blocks.span()));
        let is_up_to_date =
            opinion::is_up_to_date(version, self.version, self.since, layout.interval);
        let good = if layout.acting.contains(&from) || is_up_to_date {
            asked.without(BlockSet::damaged_in(blocks))
        } else {
            // A learner is being sent the rest, unless it could get the blocks from nowhere but us.
            let may_get_them = commit < self.since || blocks.sums.iter().any(|it| it.has_bytes());
            self.is_unsure |= may_get_them && layout.involves(from);
            self.expected.as_ref().map(|it| opinion::matches(blocks, it)).unwrap_or_default()
        };
        cx.repairs.bytes_copied += blocks.data.len() as u64;
        if !good.is_empty() {
            self.fetched = Some(version);
        }
        self.install(cx, good, |run| blocks.slice(run));
        self.note_lack(from, asked.without(good));
    }

    /// Does what needs no I/O. `caught_up` says that we have applied as much as any source had.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        holders: &Holders,
        damage: &mut Damage,
        caught_up: bool,
    ) -> Option<Ending> {
        let members = &holders.members;
        let sources: Members =
            members.iter().copied().filter(|node| cx.map().is_alive(*node)).collect();
        if !self.pending.is_empty() || (sources.is_empty() && self.purpose == Purpose::CatchUp) {
            return None;
        }
        if !self.is_compared() {
            let consulted = self.unconsulted(&sources).is_none();
            if self.ours.is_none() || !self.unverified.is_empty() || !consulted {
                return None;
            }
            if self.must_consult_again(cx.now) {
                return None;
            }
            self.compare(cx, damage)?;
        }
        let missing = self.needed.without(self.fresh);
        let strays = holders.strays.iter().filter(|_| self.purpose == Purpose::Mend);
        let asked = sources.iter().chain(&holders.outsiders).chain(strays);
        let nowhere = asked.fold(missing, |blocks, node| blocks.and(self.lacked_by(*node)));
        if missing != nowhere || !caught_up {
            return None;
        }
        if !nowhere.is_empty() && std::mem::take(&mut self.is_foreknown) {
            (self.needed, self.lacks) = Default::default();
            return None;
        }
        if !nowhere.is_empty() && self.purpose == Purpose::CatchUp {
            let mut consulted = self.opinions.iter().map(|it| it.from);
            let member = consulted.find(|it| sources.contains(it)).unwrap_or(sources[0]);
            if self.searches_own_layers(cx, member, nowhere)
                || self.awaits_absent(cx, members, nowhere)
            {
                return None;
            }
        }
        if !nowhere.is_empty()
            && self.purpose == Purpose::Mend
            && self.searches_others_layers(holders, nowhere)
        {
            return None;
        }
        // Only a third member can settle a dispute between two, and a holder outside may yet become it.
        let may_be_settled =
            !self.disputed.is_empty() && members.len() == 1 && !holders.outsiders.is_empty();
        let is_nowhere =
            holders.is_active && !holders.is_any_away && !self.is_unsure && !may_be_settled;
        let blocks = nowhere.with(self.disputed).without(self.fresh);
        self.finish(cx, damage, Left { blocks, is_nowhere, is_unread: self.is_unread })
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck.is_some() && !(self.is_compared() && self.needed.without(self.fresh).is_empty())
    }

    /// When no live member can supply some block, a catch-up waits for any that is down or can read nothing.
    /// The group may be stalled meanwhile, but to go on would be to exchange the one good copy for a bad one.
    fn awaits_absent(&mut self, cx: &Context, members: &Members, missing: BlockSet) -> bool {
        if missing.without(self.given_up).is_empty() {
            return false;
        }
        let is_down = |node: &NodeId| cx.map().state_of(*node) == NodeState::Down;
        let must_wait = self.is_source_unread || members.iter().any(is_down);
        if must_wait {
            self.ask_again_soon(cx.now);
        }
        must_wait
    }

    /// A member that was stale may be complete by now, and one that could not read its checksums may
    /// be able to. Without them we could not tell that the bytes which we hold are right.
    fn must_consult_again(&mut self, now: Time) -> bool {
        let Some(ours) = self.ours.as_ref().filter(|_| self.purpose == Purpose::CatchUp) else {
            return false;
        };
        let at_stake = BlockSet::where_sum(ours, Checksum::has_bytes).and(self.unknown());
        let is_unread = self.is_source_unread && !self.unknown().is_empty();
        let has_doubts =
            is_unread || !at_stake.is_empty() && self.second_thoughts < SECOND_THOUGHTS;
        if !self.opinions.is_empty() && !has_doubts {
            self.stuck = None;
            return false;
        }
        if self.ask_again_soon(now) {
            self.second_thoughts += u8::from(!self.opinions.is_empty() && !is_unread);
            self.opinions.clear();
        }
        true
    }

    /// Returns true, each time that the pause is over.
    fn ask_again_soon(&mut self, now: Time) -> bool {
        let retry = self.stuck.get_or_insert(now + ASK_AGAIN);
        let is_time = now >= *retry;
        if is_time {
            *retry = now + ASK_AGAIN;
            self.lacks.clear();
            self.is_source_unread = false;
        }
        is_time
    }

    /// The blocks whose checksum no member has been able to tell us.
    fn unknown(&self) -> BlockSet {
        let all = BlockSet::from(Span::WHOLE).without(self.fresh);
        self.opinions.iter().fold(all, |unknown, it| unknown.and(BlockSet::damaged_in(&it.sums)))
    }

    /// The blocks whose checksum we have lost. Their bytes may be right all the same.
    fn unsummed(&self) -> BlockSet {
        self.ours.as_ref().map(BlockSet::damaged_in).unwrap_or_default().without(self.fresh)
    }

    fn unconsulted(&self, sources: &Members) -> Option<NodeId> {
        let enough = match self.purpose {
            Purpose::CatchUp => !self.opinions.is_empty() && self.unknown().is_empty(),
            Purpose::Scrub => false,
            Purpose::Mend => {
                self.disputed.is_empty() && (!self.has_missed || self.unsummed().is_empty())
            }
        };
        let is_new = |node: &NodeId| {
            self.lacked_by(*node).is_empty()
                && self.opinions.iter().all(|opinion| opinion.from != *node)
        };
        sources.iter().copied().find(is_new).filter(|_| !enough)
    }

    fn compare(&mut self, cx: &mut Context, damage: &mut Damage) -> Option<()> {
        let ours = self.ours.as_ref()?;
        let expected = match self.purpose {
            Purpose::CatchUp => opinion::follow(&self.opinions, self.was_current.then_some(ours))?,
            Purpose::Scrub => opinion::vote(ours, &self.opinions),
            Purpose::Mend => opinion::fill_in(opinion::vote(ours, &self.opinions), &self.opinions),
        };
        let holes = BlockSet::where_sum(&expected, |sum| sum == Checksum::HOLE);
        let is_catch_up = self.purpose == Purpose::CatchUp;
        let masked: Vec<_> = opinion::masked_segments(&expected).filter(|_| is_catch_up).collect();
        self.needed = self.needed.with(opinion::differences(ours, &expected)).without(self.fresh);
        if !is_catch_up {
            let disputed = opinion::undecided(ours, &self.opinions, damage.disputed(self.key));
            self.disputed = disputed.without(self.fresh);
            self.needed = self.needed.without(disputed);
            damage.dispute(cx.now, self.key, self.disputed);
        }
        self.tally.corrupt = self.needed.with(self.disputed).len();
        self.expected = Some(expected);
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
                self.needed = self.needed.without(run.into());
            }
        }
    }

    /// A member's copy may be mended with the last of the disk.
    fn has_room_for(&self, cx: &Context, patch: &Blocks) -> bool {
        self.purpose != Purpose::CatchUp
            || cx.can_repair(self.key)
            || cx.store.segments_needed_to_patch(self.key, patch).next().is_none()
    }

    fn finish(&mut self, cx: &mut Context, damage: &mut Damage, left: Left) -> Option<Ending> {
        damage.note(cx.now, self.key, left.blocks);
        match self.purpose {
            Purpose::CatchUp => {
                self.mark(cx, left.blocks);
                let theirs = self.opinions.first().map(|it| it.version).or(self.fetched);
                let version = self.latest.or(theirs).expect("an entry or a source has told it");
                let done = self.needed.without(self.fresh).is_empty() && self.relabel(cx, version);
                cx.repairs.chunks_caught_up += u64::from(done);
                done.then_some(Ending::Done)
            }
            Purpose::Scrub => {
                // What is written to a disk that reads nothing right mends nothing.
                if !(self.is_unread && cx.store.is_unreadable()) {
                    self.tally.repaired = self.tally.corrupt - left.blocks.len();
                }
                // It may have mended blocks that had been given up.
                damage.hurry(cx.now, self.key);
                Some(if self.is_outvoted(cx) { Ending::Stale } else { Ending::Done })
            }
            Purpose::Mend => {
                // The next try holds our own bytes against the checksums that others have told us.
                let known = |it| BlockSet::where_sum(it, Checksum::has_bytes);
                let told = self.expected.as_ref().map(known).unwrap_or_default();
                self.mark(cx, left.blocks.and(self.unsummed()).and(told));
                // What was written meanwhile has been struck off, or noted anew.
                let tried = self.suspects.without(self.fresh);
                let lost_before = damage.lost_of(self.key);
                if let Some(due) = damage.end_mend(cx.now, self.key, tried, left) {
                    cx.wakeups.at(due, cx.map().group_of(self.key));
                }
                cx.news.has_lost_block |= !damage.lost_of(self.key).without(lost_before).is_empty();
                Some(Ending::Done)
            }
        }
    }

    /// What we hold of these blocks may be old. It must read as damaged, not as the answer.
    fn mark(&mut self, cx: &mut Context, blocks: BlockSet) {
        let Some(expected) = self.expected.clone().filter(|_| !blocks.is_empty()) else { return };
        cx.store.set_has_damage(cx.map().group_of(self.key), true);
        let unproved = blocks.and(self.needed).and(BlockSet::damaged_in(&expected));
        let ours = self.ours.clone().expect("the chunk has been compared");
        // A copy that was never whole has holes for other blocks too.
        let is_copy =
            |sum: Checksum| sum.has_bytes() || sum.is_blank() && self.version.is_of_an_entry();
        let copies = BlockSet::where_sum(&ours, is_copy).and(unproved);
        if copies.runs(MAX_BLOCKS).any(|run| cx.store.put_in_place(self.key, run).is_err()) {
            return;
        }
        let veils = Blocks { sums: ours.sums.iter().copied().map(veil).collect(), ..ours };
        self.needed = self.needed.without(self.veiled.and(unproved));
        self.install(cx, copies, |run| veils.slice(run));
        self.install(cx, blocks, |run| expected.slice(run));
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
            || ((ours != Position::ZERO || cx.can_repair(self.key))
                && cx.store.set_version(self.key, version).is_ok())
    }

    /// Whether a catch-up has compared the chunk, and so has freed the blocks that its source lacks.
    pub fn has_been_compared(&self) -> bool {
        self.purpose == Purpose::CatchUp && self.is_compared()
    }

    /// Frees a chunk that the source did not have. That may be out of date, so it must be looked at again.
    pub fn free_if_gone(&self, cx: &mut Context) {
        if self.opinions.first().is_some_and(|opinion| opinion.version == Position::ZERO) {
            self.relabel(cx, Position::ZERO);
        }
    }

    /// Whether fetching would be wasted, for want of space to put the blocks in.
    pub fn lacks_room(&self, cx: &Context) -> bool {
        if !self.has_been_compared() || cx.can_repair(self.key) {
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
