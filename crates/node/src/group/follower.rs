//! Following the primary's log, as a backup or as a learner.
//!
//! Within an interval the primary's log only grows. So once ours is a prefix of it, by
//! [`Lead::Adopt`] or [`Lead::Learn`], any entry with the next sequence is the right one, however
//! often it was lost, repeated or delayed on the way.

use std::time::Duration;

use ballast_map::Time;
use ballast_store::Ticket;
use ballast_wire::control::Trouble;
use ballast_wire::replica::{Ack, Follow, Lead, Lesson};
use ballast_wire::{CopyState, Entry, Op, Position, Requests};

use super::Replica;
use crate::context::Context;

/// How long the log may stand still before we ask whether we have missed something.
const ASK_AFTER: Duration = Duration::from_millis(250);
/// A bystander's stands still because it has been let go, and it has enough to do.
const BYSTANDER_ASKS_AFTER: Duration = Duration::from_secs(10);
/// A learner whose disk is this far behind stops following, and is caught up later.
const MOST_LEARNER_BACKLOG: usize = 16 << 20;

pub(super) struct Follower {
    stage: Stage,
    lesson: Lesson,
    /// A stale member counts as soon as it is complete, with no promotion. So it first needs the
    /// primary's tail this far, where there may be writes that an earlier primary acknowledged.
    must_hold: u64,
    /// What the last acknowledgement said: how far the log is durable, and whether it is complete.
    told: (u64, bool),
    owes_ack: bool,
    gap: Gap,
    /// When the tail last moved, or we last asked the primary something.
    quiet_since: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Our tail may differ from the primary's. We keep it: it may be the only one left.
    Apart,
    Backup,
    Learning,
    /// Caught up, which the primary may be told once the ticket is durable.
    Learned(Ticket),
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
        if replica.is_member(cx) {
            replica.tell_primary(cx, Follow::Report(replica.report(cx)));
        }
        Self::at(cx.now, Stage::Apart, Lesson(0))
    }

    fn at(now: Time, stage: Stage, lesson: Lesson) -> Self {
        Self {
            stage,
            lesson,
            must_hold: 0,
            told: (0, false),
            owes_ack: false,
            gap: Gap::None,
            quiet_since: now,
        }
    }

    pub fn is_released(&self) -> bool {
        self.stage == Stage::Released
    }

    fn is_following(&self) -> bool {
        !matches!(self.stage, Stage::Apart | Stage::Released)
    }

    pub fn handle(&mut self, cx: &mut Context, replica: &mut Replica, lead: Lead) {
        match lead {
            Lead::Pull { after } if self.stage == Stage::Apart => {
                for entry in replica.entries_after(cx, after) {
                    replica.tell_primary(cx, Follow::Pulled(entry));
                }
            }
            Lead::Adopt { keep } if self.stage == Stage::Apart => self.adopt(cx, replica, keep),
            Lead::Learn { lesson, incarnation, commit, last, requests, resumed }
                if lesson > self.lesson
                    && incarnation == cx.incarnation
                    && commit.is_plausible()
                    && !cx.store.is_faulty() =>
            {
                self.learn(cx, replica, lesson, commit, requests);
                replica.resumed = resumed;
                self.must_hold = if replica.is_member(cx) { last } else { 0 };
            }
            Lead::Append { entry, commit } if self.is_following() => {
                self.commit(cx, replica, commit);
                self.append(cx, replica, entry);
                self.commit(cx, replica, commit);
            }
            Lead::Commit { commit } if self.is_following() => self.commit(cx, replica, commit),
            Lead::Probe { last } if self.is_following() => {
                self.owes_ack = true;
                if last > replica.last(cx).sequence {
                    self.gap = Gap::Found;
                }
            }
            Lead::Probe { .. } if cx.layout(replica.id).involves(cx.id) => {
                replica.tell_primary(cx, Follow::Report(replica.report(cx)));
            }
            Lead::Reserve { key } => {
                let granted = cx.space.reserve(cx.now, &cx.store, key);
                replica.tell_primary(cx, Follow::Reserved { key, granted });
            }
            Lead::Release { lesson } if lesson > self.lesson && !replica.is_member(cx) => {
                (self.stage, self.lesson) = (Stage::Released, lesson);
            }
            _ => {}
        }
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

    fn learn(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        lesson: Lesson,
        commit: Position,
        requests: Requests,
    ) {
        *self = Self::at(cx.now, Stage::Learning, lesson);
        let ticket = cx.store.reset(replica.id, CopyState::Incomplete, commit, requests);
        replica.witness = false;
        replica.forget_durable();
        replica.durable_at(cx, ticket, commit.sequence);
        replica.work.begin_catch_up(&mut cx.repairs);
    }

    fn append(&mut self, cx: &mut Context, replica: &mut Replica, entry: Entry) {
        if entry.position.sequence <= replica.last(cx).sequence {
            return;
        }
        if entry.request.is_some() && self.stage == Stage::Backup {
            cx.pacer.note_tenant(cx.now);
        }
        if !replica.accepts(cx, &entry) {
            if self.gap == Gap::None {
                self.gap = Gap::Found;
            }
        } else if !self.has_room(cx, replica, &entry) {
            self.gap = Gap::Deferred;
        } else if replica.append(cx, entry).is_ok() {
            (self.gap, self.quiet_since) = (Gap::None, cx.now);
        } else {
            self.gap = Gap::Deferred;
            cx.complain(cx.id, Trouble::Full(replica.id));
        }
    }

    fn has_room(&self, cx: &Context, replica: &Replica, entry: &Entry) -> bool {
        // An inherited tail commits only whole, beneath the no-op, so waiting would free no room.
        let is_peering = entry.position.interval < replica.interval || entry.op == Op::Noop;
        let is_reserved = is_peering || replica.is_within_reserve(cx, entry.data_len());
        let most = if is_reserved { cx.store.tail_limit() } else { cx.store.tail_budget() };
        let allocates =
            || matches!(entry.op, Op::Write(_)) && cx.store.version(entry.key) == Position::ZERO;
        cx.store.tail_bytes() + entry.data_len() <= most
            && (self.stage == Stage::Backup || cx.store.backlog() < MOST_LEARNER_BACKLOG)
            && (self.stage != Stage::Learning || !allocates() || cx.space.can_repair(&cx.store))
    }

    fn commit(&mut self, cx: &mut Context, replica: &mut Replica, sequence: u64) {
        if sequence > replica.log(cx).commit.sequence {
            replica.commit(cx, sequence);
            self.quiet_since = cx.now;
            if self.gap == Gap::Deferred {
                self.gap = Gap::Found;
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context, replica: &mut Replica) {
        if self.stage == Stage::Learning
            && replica.last(cx).sequence >= self.must_hold
            && replica.work.finish_catch_up(cx, replica.id)
        {
            let ticket = cx.store.set_state(replica.id, CopyState::Complete);
            cx.stir_when_durable(ticket, replica.id);
            (self.stage, replica.witness) = (Stage::Learned(ticket), true);
        }
        let complete = match self.stage {
            Stage::Apart | Stage::Released => return,
            Stage::Backup => replica.is_complete(cx),
            Stage::Learning => false,
            Stage::Learned(ticket) => ticket <= cx.store.durable() && replica.is_complete(cx),
        };
        let news = (replica.durable, complete);
        if self.owes_ack || self.gap == Gap::Found || (news != self.told && news != (0, true)) {
            let resend_after = (self.gap == Gap::Found).then(|| replica.last(cx).sequence);
            let free_chunks = cx.space.spare(&cx.store);
            let ack = Ack {
                lesson: self.lesson,
                durable: replica.durable,
                complete,
                resend_after,
                free_chunks,
                bytes_copied: if self.stage == Stage::Backup { 0 } else { cx.repairs.bytes_copied },
            };
            replica.tell_primary(cx, Follow::Ack(ack));
            (self.told, self.owes_ack) = (news, false);
            if self.gap == Gap::Found {
                self.gap = Gap::Reported;
            }
        }
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        let quiet = cx.now - self.quiet_since;
        if quiet < ASK_AFTER || quiet < BYSTANDER_ASKS_AFTER && cx.is_bystander(replica.id, cx.id) {
            return false;
        }
        self.quiet_since = cx.now;
        let layout = cx.layout(replica.id);
        if !layout.involves(cx.id) && cx.map().is_clean(layout) {
            replica.tell_primary(cx, Follow::Stray);
        } else if self.is_following()
            && (!replica.log(cx).tail.is_empty() || !replica.is_complete(cx))
        {
            self.owes_ack = true;
            cx.peers.expect(cx.now, replica.primary());
            replica.tell_primary(cx, Follow::WantCommit);
        }
        self.owes_ack
    }
}
