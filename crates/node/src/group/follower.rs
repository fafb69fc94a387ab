//! Following the primary's log, as a backup or as a learner.
//!
//! Within an interval the primary's log only grows. So once ours is a prefix of it, by
//! [`Lead::Adopt`] or [`Lead::Learn`], any entry with the next sequence is the right one, however
//! often it was lost, repeated or delayed on the way.
//!
//! A learner finds that prefix itself, in every interval, on its log as it is at that moment. What it
//! said earlier may be from before its disk went back, and it may have skipped a map under which its
//! tail was discarded. So a return costs the entries that were missed, however much is stored.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_store::{Ticket, tail_weight};
use ballast_wire::control::Trouble;
use ballast_wire::replica::{Ack, FeedId, Follow, Lead, Learn};
use ballast_wire::{CopyState, Entry, Op, Position};

use super::{Replica, rest};
use crate::context::Context;
use crate::tails;

/// How long the log may stand still before we ask whether we have missed something.
const ASK_AFTER: Duration = Duration::from_millis(250);
/// A bystander's stands still because it has been let go, and it has enough to do.
const BYSTANDER_ASKS_AFTER: Duration = Duration::from_secs(10);
/// A learner whose disk is this far behind takes no entries, and asks for them again later.
const MAX_LEARNER_BACKLOG: usize = 16 << 20;

pub(super) struct Follower {
    stage: Stage,
    feed: FeedId,
    /// A stale member counts as soon as it is complete, with no promotion. So it first needs the
    /// primary's tail this far, where there may be writes that an earlier primary acknowledged.
    must_hold: u64,
    /// What the last acknowledgement said: how far the log is durable, whether the copy is complete,
    /// and whether it needs mending.
    told: (u64, bool, bool, bool),
    owes_ack: bool,
    gap: Gap,
    /// When the tail last moved, or we last asked the primary something.
    quiet_since: Time,
    /// The primary would have this node [back](crate::comeback) from its leave, by the present feed.
    has_consent: bool,
    next_prompt: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Our tail may differ from the primary's. We keep it: it may be the only one left.
    Apart,
    Backup,
    /// Fed the log, and fetching the rest.
    CatchingUp,
    /// Fed the log, and in need of nothing else. The primary may be told once the ticket is durable.
    Complete(Ticket),
    /// We could not follow this feed, and wait for the next.
    Quit,
    Released,
}

#[derive(Clone, Copy, PartialEq)]
enum Gap {
    None,
    /// We turned an entry down for lack of room, and ask for it again once the tail has moved.
    Deferred,
    Found,
    Reported,
}

impl Follower {
    pub fn new(cx: &mut Context, replica: &Replica) -> Self {
        let follower = Self::at(cx.now, Stage::Apart, FeedId(0));
        if !replica.is_resting() {
            follower.report(cx, replica);
        }
        follower
    }

    /// Takes a member's first step in peering.
    pub fn report(&self, cx: &mut Context, replica: &Replica) {
        if replica.is_member(cx) && self.stage == Stage::Apart {
            if rest::is_allowed(cx, replica.id) {
                cx.feed.tell(replica.primary().into(), replica.interval, &mut cx.out);
            }
            replica.tell_primary(cx, Follow::Report(replica.report(cx)));
        }
    }

    fn at(now: Time, stage: Stage, feed: FeedId) -> Self {
        Self {
            stage,
            feed,
            must_hold: 0,
            told: (0, false, false, false),
            owes_ack: false,
            gap: Gap::None,
            quiet_since: now,
            has_consent: false,
            next_prompt: now,
        }
    }

    pub fn is_released(&self) -> bool {
        self.stage == Stage::Released
    }

    fn is_following(&self) -> bool {
        !matches!(self.stage, Stage::Apart | Stage::Quit | Stage::Released)
    }

    pub fn handle(&mut self, cx: &mut Context, replica: &mut Replica, lead: Lead) {
        match lead {
            Lead::Pull { after } if self.stage == Stage::Apart => {
                for entry in replica.entries_after(cx, after) {
                    replica.tell_primary(cx, Follow::Pulled(entry));
                }
            }
            Lead::Adopt { keep } if self.stage == Stage::Apart => self.adopt(cx, replica, keep),
            Lead::Learn(learn)
                if learn.feed > self.feed
                    && learn.incarnation == cx.incarnation
                    && learn.commit.is_plausible()
                    && !cx.store.is_faulty() =>
            {
                self.learn(cx, replica, *learn);
            }
            Lead::Append { entry, commit, lacking, flood_queue_us, is_awaited }
                if self.is_following() =>
            {
                cx.lockstep.hear(cx.now, is_awaited);
                cx.scheduler.hear_flood_queue(cx.now, flood_queue_us);
                self.commit(cx, replica, commit);
                self.append(cx, replica, entry, commit, lacking.into());
                self.commit(cx, replica, commit);
            }
            Lead::Commit { commit } if self.is_following() => self.commit(cx, replica, commit),
            Lead::Probe { last } if self.is_following() => {
                self.owes_ack = true;
                if last > replica.last(cx).sequence {
                    self.gap = Gap::Found;
                }
            }
            Lead::Probe { .. } if self.stage == Stage::Quit => {
                replica.tell_primary(cx, Follow::Quit { feed: self.feed });
            }
            Lead::Probe { .. } if cx.layout(replica.id).involves(cx.id) => {
                replica.tell_primary(cx, Follow::Report(replica.report(cx)));
            }
            Lead::Reserve { key, segment } => {
                let granted = cx.space.reserve(cx.now, cx.feed.map(), &cx.store, key, segment);
                replica.tell_primary(cx, Follow::Reserved { key, segment, granted });
            }
            // It holds up other groups' writes, so the primary's word alone is not enough.
            Lead::KeepRoom { segments }
                if self.stage == Stage::CatchingUp && cx.layout(replica.id).emergency =>
            {
                cx.space.keep_room(cx.now, &cx.store, replica.id, segments);
            }
            Lead::Release { feed } if feed > self.feed && !replica.is_member(cx) => {
                (self.stage, self.feed) = (Stage::Released, feed);
                replica.work.abandon();
            }
            Lead::Consent { feed } if feed == self.feed => {
                self.has_consent = true;
                cx.comeback.stir(cx.now);
            }
            _ => {}
        }
    }

    /// A substitute that went on copying would share its source's disk with the one that replaced it.
    pub fn quit_if_given_up(&mut self, cx: &Context, replica: &mut Replica) {
        let layout = cx.layout(replica.id);
        let is_given_up = !layout.involves(cx.id) && !layout.home.contains(&cx.id);
        if is_given_up && replica.work.is_catching_up() {
            replica.work.abandon();
            self.stage = Stage::Quit;
        }
    }

    pub fn seek_consent(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        if !self.has_consent && cx.now >= self.next_prompt {
            self.next_prompt = cx.now + ASK_AFTER;
            replica.tell_primary(cx, Follow::Prompt);
        }
        let is_complete = matches!(self.stage, Stage::Complete(_)) && replica.is_complete(cx);
        self.has_consent && is_complete
    }

    fn adopt(&mut self, cx: &mut Context, replica: &mut Replica, keep: u64) {
        let log = replica.log(cx);
        if replica.is_member(cx) && (log.commit.sequence..=log.last().sequence).contains(&keep) {
            if keep < log.last().sequence {
                cx.store.truncate(replica.id, keep);
            }
            self.stage = Stage::Backup;
        }
    }

    fn learn(&mut self, cx: &mut Context, replica: &mut Replica, learn: Learn) {
        let (commit, last) = (learn.commit, learn.outline.last());
        let next_prompt = self.next_prompt;
        *self = Self { next_prompt, ..Self::at(cx.now, Stage::CatchingUp, learn.feed) };
        self.must_hold = if replica.is_member(cx) { last } else { 0 };
        replica.is_resuming = learn.is_resuming;
        cx.store.set_gaps(replica.id, learn.gaps.clone());
        let ticket = if let Some(keep) = resume_point(cx, replica, &learn) {
            self.resume(cx, replica, keep)
        } else {
            replica.witness = false;
            replica.work.begin_catch_up(cx, replica.id);
            replica.reset(cx, CopyState::Unfinished, commit, learn.requests)
        };
        let held = replica.last(cx).sequence;
        replica.forget_durable();
        replica.durable_at(cx, ticket, held);
        // The primary sends from its commit point, until it is told otherwise.
        if held < commit.sequence {
            self.gap = Gap::Found;
        }
        self.commit(cx, replica, commit.sequence);
    }

    /// Truncates only what follows `keep`: the rest may be the last copy of a write that three members
    /// acknowledged. Returns the ticket by which all that is kept is on the disk.
    fn resume(&mut self, cx: &mut Context, replica: &mut Replica, keep: u64) -> Ticket {
        assert!(keep >= replica.log(cx).commit.sequence, "an applied entry is never truncated");
        let ticket = cx.store.truncate(replica.id, keep);
        if replica.is_complete(cx) {
            assert!(!replica.is_member(cx), "a stale member does not resume as complete");
            // This counts only once it is a member, and it is promoted only with every write.
            (self.stage, replica.witness) = (Stage::Complete(ticket), true);
        }
        ticket
    }

    fn append(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        entry: Entry,
        commit: u64,
        lacking: usize,
    ) {
        let sequence = entry.position.sequence;
        if sequence <= replica.last(cx).sequence {
            return;
        }
        if !replica.accepts(cx, &entry) {
            if self.gap == Gap::None {
                self.gap = Gap::Found;
            }
        } else if self.is_swamped(cx) {
            self.gap = Gap::Found;
        } else if !self.has_room_in_tail(cx, replica, &entry, commit, lacking) {
            self.gap = Gap::Deferred;
        } else if self.must_leave_room(cx, &entry) {
            self.lack_room(cx, replica, sequence <= commit);
        } else if replica.follow(cx, entry).is_ok() {
            (self.gap, self.quiet_since) = (Gap::None, cx.now);
            replica.work.note_room_for_log(true);
        } else {
            cx.complain(cx.id, Trouble::Full(replica.id));
            if self.stage == Stage::Backup {
                replica.tell_primary(cx, Follow::Full);
            }
            self.lack_room(cx, replica, sequence <= commit);
        }
    }

    /// See [`tails`].
    fn has_room_in_tail(
        &self,
        cx: &Context,
        replica: &Replica,
        entry: &Entry,
        commit: u64,
        lacking: usize,
    ) -> bool {
        let weight = tail_weight(entry);
        let total = cx.store.tail_bytes() + weight;
        if entry.op == Op::Noop && entry.position.interval > replica.last(cx).interval {
            // It begins an interval, and an inherited tail commits only beneath it.
            true
        } else if entry.position.sequence <= commit {
            // It leaves the tail at once.
            total <= cx.store.tail_limit()
        } else if self.needs_whole_tail(cx, replica, entry) {
            tails::fits_whole(&cx.store, replica.tail_weight(cx), weight, lacking)
        } else {
            total <= tails::ceiling(&cx.store, lacking)
                && (total <= cx.store.tail_budget()
                    || replica.is_within_reserve(cx, entry.data_len()))
        }
    }

    /// Whether the group may commit nothing until we hold more than this entry.
    fn needs_whole_tail(&self, cx: &Context, replica: &Replica, entry: &Entry) -> bool {
        match self.stage {
            Stage::Backup => entry.position.interval < replica.interval,
            Stage::Complete(_) => {
                let layout = cx.layout(replica.id);
                layout.learner(cx.id).is_none_or(|it| it.wanted)
                    || layout.out() == Some(cx.id) && cx.comeback.has_begun()
            }
            _ => replica.is_member(cx),
        }
    }

    /// The disk has no room for the next entry. If that `is_past`, it may have needed more room than
    /// the present does, so a learner goes straight there with a new catch-up.
    fn lack_room(&mut self, cx: &mut Context, replica: &mut Replica, is_past: bool) {
        self.gap = Gap::Deferred;
        replica.work.note_room_for_log(false);
        if is_past && !replica.is_member(cx) && !replica.work.may_yet_free_room() {
            replica.distrust(cx);
            replica.work.abandon();
            self.stage = Stage::Quit;
            replica.tell_primary(cx, Follow::Quit { feed: self.feed });
        }
    }

    /// A copy that is being caught up may not take the last of the disk.
    fn must_leave_room(&self, cx: &Context, entry: &Entry) -> bool {
        self.stage == Stage::CatchingUp
            && !cx.can_repair(entry.key)
            && (entry.makes_chunk() || cx.store.segments_needed(entry.key, &entry.op).count() > 0)
    }

    fn is_swamped(&self, cx: &Context) -> bool {
        self.stage != Stage::Backup && cx.store.backlog() >= MAX_LEARNER_BACKLOG
    }

    fn commit(&mut self, cx: &mut Context, replica: &mut Replica, sequence: u64) {
        if sequence.min(replica.last(cx).sequence) > replica.log(cx).commit.sequence {
            replica.commit(cx, sequence);
            self.quiet_since = cx.now;
            if self.gap == Gap::Deferred {
                self.gap = Gap::Found;
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context, replica: &mut Replica) {
        if self.stage == Stage::CatchingUp
            && replica.last(cx).sequence >= self.must_hold
            && replica.work.finish_catch_up(cx, replica.id)
        {
            let ticket = cx.store.set_state(replica.id, CopyState::Complete);
            cx.wakeups.when_durable(ticket, replica.id);
            (self.stage, replica.witness) = (Stage::Complete(ticket), true);
        }
        let complete = match self.stage {
            Stage::Apart | Stage::Quit | Stage::Released => return,
            Stage::Backup => replica.is_complete(cx),
            Stage::CatchingUp => false,
            Stage::Complete(ticket) => ticket <= cx.store.durable() && replica.is_complete(cx),
        };
        assert!(replica.durable <= replica.last(cx).sequence, "only what is held is acknowledged");
        assert_ne!(replica.primary(), cx.id, "a primary follows nobody");
        let (needs_mending, has_damage) = (replica.work.needs_mending(), replica.work.has_damage());
        let news = (replica.durable, complete, needs_mending, has_damage);
        let is_news = news != self.told && (replica.durable > 0 || self.stage != Stage::Backup);
        let wants_more = self.gap == Gap::Found && !self.is_swamped(cx);
        if self.owes_ack || wants_more || is_news {
            let resend_after = wants_more.then(|| replica.last(cx).sequence);
            let allowance = cx.space.allowance(&cx.store);
            let ack = Ack {
                feed: self.feed,
                durable: replica.durable,
                complete,
                needs_mending,
                has_damage,
                resend_after,
                allowance,
                max_ids: cx.store.max_request_ids(cx.space.groups).clamped(),
                crowd: cx.crowd(),
                pressure: cx.scheduler.pressure(cx.now),
                bytes_copied: if self.stage == Stage::Backup { 0 } else { cx.repairs.bytes_copied },
                awaits_backups: !complete && replica.work.awaits_only_backups(replica.primary()),
            };
            replica.tell_primary(cx, Follow::Ack(ack));
            (self.told, self.owes_ack) = (news, false);
            if wants_more {
                self.gap = Gap::Reported;
            }
        }
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        let quiet = cx.now - self.quiet_since;
        if quiet < ASK_AFTER || quiet < BYSTANDER_ASKS_AFTER && cx.is_bystander(replica.id, cx.id) {
            return self.gap == Gap::Found;
        }
        self.quiet_since = cx.now;
        let layout = cx.layout(replica.id);
        // Even a group that is not clean must know of this copy, which may have a block that it needs.
        if !layout.informs(cx.id) {
            replica.tell_primary(cx, Follow::Stray);
        } else if self.is_following()
            && (!replica.log(cx).tail.is_empty()
                || !replica.is_complete(cx)
                || self.stage == Stage::Backup && replica.work.needs_mending())
        {
            self.owes_ack = true;
            cx.peers.expect(cx.now, replica.primary());
            replica.tell_primary(cx, Follow::WantCommit);
        }
        self.owes_ack
    }
}

/// The last sequence at which our log is the primary's, if following on from there is enough.
fn resume_point(cx: &Context, replica: &Replica, learn: &Learn) -> Option<u64> {
    let log = replica.log(cx);
    // Whatever we have of this interval came from this primary, though perhaps after the outline.
    let is_shared = |it: &Position| it.interval == replica.interval || learn.outline.contains(*it);
    let may_resume = match log.state {
        // A stale member counts as soon as it is complete, and this one may be far behind.
        CopyState::Complete => !replica.is_member(cx),
        // Blocks from a log that has since been lost must not stay.
        CopyState::Incomplete | CopyState::Unfinished => {
            let horizon = replica.work.horizon();
            replica.work.is_catching_up() && (horizon <= log.commit || is_shared(&horizon))
        }
        CopyState::Blank => false,
    };
    let positions = log.tail.iter().rev().map(|entry| entry.position);
    let shared = positions.chain([log.commit]).find(is_shared)?;
    (may_resume && shared.sequence >= learn.outline.base).then_some(shared.sequence)
}
