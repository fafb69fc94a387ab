//! Sending entries to the members, and committing those that all of them have on disk.
//!
//! An entry goes to the backups while our own disk is still writing it. The commit point rides on
//! later entries. Failing those it goes at the next tick, or if little hangs on it, with whatever
//! next goes to the same node.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, NodeId, Time};
use ballast_store::NoSpace;
use ballast_wire::client::Outcome;
use ballast_wire::delay::Crowd;
use ballast_wire::replica::{Ack, Lead};
use ballast_wire::{Debt, Entry, Op, Position, RequestId, Stake};
use smallvec::SmallVec;

use super::Primary;
use super::ids::adds_run;
use super::room::new_segments;
use crate::context::Context;
use crate::group::Replica;
use crate::receipt::Receipt;

/// How long an acknowledgement may be overdue before we ask whether the entry arrived. That
/// doubles a few times, since the usual cause is overload, to which asking adds.
const PROBE_AFTER: Duration = Duration::from_millis(50);
const MAX_DOUBLINGS: u8 = 3;
/// A backup repeats that it needs mending. If it stops, the word that it is mended may have been lost.
const MENDED_YET: Duration = Duration::from_secs(1);
/// Backups are told at once when this much of their tails could be let go.
const EAGER_COMMIT_BYTES: usize = 64 << 10;
/// They may be left holding this much for a while: two blocks.
const LAZY_COMMIT_BYTES: usize = 8 << 10;

/// Our log, flowing to one other node.
pub(super) struct Stream {
    pub node: NodeId,
    /// The last entry that it has been sent, and the last that it has on its disk.
    pub sent: u64,
    pub durable: u64,
    /// Nobody waits for a [bystander](Context::is_bystander), so its silence is not looked into.
    pub is_bystander: bool,
    /// How far the two other copies that are furthest behind hold the log.
    others_hold: [u64; 2],
    /// See [`Ack::max_ids`].
    pub max_ids: usize,
    /// How long the last entry that was timed took.
    pub round_trip: Duration,
    told_commit: u64,
    /// What it could let go if it were told the commit point.
    untold_bytes: usize,
    /// The node has a read that is waiting for this entry to commit.
    wants_commit: u64,
    /// When it last made progress or was probed, while it owes an acknowledgement.
    owed_since: Option<Time>,
    doublings: u8,
    /// The entry whose acknowledgement is being timed.
    timed: Option<(u64, Debt)>,
}

pub(super) struct Backup {
    pub stream: Stream,
    /// Where its log and ours parted. Nothing once it has answered, and so has adopted ours.
    keep: Option<u64>,
    /// When it last said that its copy has damage, or was last asked whether it still does.
    pub has_damage: Option<Time>,
    pub needs_mending: bool,
    /// See [`Ack::crowd`].
    pub crowd: Option<Crowd>,
}

pub(super) struct InFlight {
    pub position: Position,
    pub receipt: Option<Receipt>,
    pub bytes: usize,
    /// How many segments it may take on a member's disk.
    pub new_segments: usize,
    /// The number of the gateway, if its id may take one more run.
    pub adds_run_for: Option<u32>,
    /// The one member that lacked it once all the others had it, and since when.
    pub straggler: Option<(NodeId, Time)>,
}

/// The request that an entry carries out.
pub(super) struct Origin {
    pub receipt: Receipt,
    pub id: RequestId,
}

impl Stream {
    pub fn new(node: NodeId, sent: u64) -> Self {
        Self {
            node,
            sent,
            durable: 0,
            is_bystander: false,
            others_hold: [0; 2],
            max_ids: usize::MAX,
            round_trip: Duration::ZERO,
            told_commit: 0,
            untold_bytes: 0,
            wants_commit: 0,
            owed_since: None,
            doublings: 0,
            timed: None,
        }
    }

    pub fn send(&mut self, cx: &mut Context, replica: &Replica, entry: Entry) {
        (self.told_commit, self.untold_bytes) = (replica.log(cx).commit.sequence, 0);
        self.sent = entry.position.sequence;
        self.owed_since.get_or_insert(cx.now);
        self.time(cx, replica, entry.position.sequence);
        self.expect(cx);
        let is_awaited = matches!(cx.tempo.tempo(cx.now), ballast_wire::Tempo::Poll { .. });
        let flood_queue_us = cx.scheduler.flood_queue_us(cx.now);
        let lacking = self.others_hold.iter().filter(|held| **held < self.sent).count().exact();
        replica.lead(
            cx,
            self.node,
            Lead::Append { entry, commit: self.told_commit, lacking, flood_queue_us, is_awaited },
        );
    }

    /// One entry is timed at a time, as in TCP.
    fn time(&mut self, cx: &mut Context, replica: &Replica, sequence: u64) {
        if self.timed.is_none() && sequence > self.durable {
            let stake =
                if replica.acting.contains(&self.node) { Stake::Tenant } else { Stake::None };
            self.timed = Some((sequence, Debt { node: self.node, since: cx.now, stake }));
            cx.health.await_ack(cx.now, replica.id);
        }
    }

    pub fn describe(&self) -> String {
        format!("node {} has {} of the {} sent", self.node, self.durable, self.sent)
    }

    pub fn debt(&self) -> Option<Debt> {
        self.timed.map(|(_, debt)| debt)
    }

    fn expect(&self, cx: &mut Context) {
        if !self.is_bystander {
            cx.peers.expect(cx.now, self.node);
        }
    }

    fn send_after(&mut self, cx: &mut Context, replica: &Replica, sequence: u64) {
        for entry in replica.entries_after(cx, sequence) {
            self.send(cx, replica, entry);
        }
    }

    /// It may have more than it was sent, from before this stream began.
    pub fn acknowledge(&mut self, cx: &mut Context, replica: &Replica, durable: u64) {
        if durable > self.durable {
            (self.sent, self.durable, self.doublings) = (self.sent.max(durable), durable, 0);
        } else if self.durable < self.sent {
            return;
        }
        self.owed_since = (self.durable < self.sent).then_some(cx.now);
        if let Some((_, debt)) = self.timed.take_if(|(timed, _)| *timed <= durable) {
            self.round_trip = cx.now - debt.since;
            cx.health.handle_ack(cx.now, debt);
            self.time(cx, replica, self.sent);
        }
    }

    fn take_commit(&mut self, cx: &Context, replica: &Replica) -> Option<Lead> {
        let commit = replica.log(cx).commit.sequence;
        let is_news = commit > self.told_commit;
        (self.told_commit, self.untold_bytes) = (self.told_commit.max(commit), 0);
        is_news.then_some(Lead::Commit { commit })
    }

    fn tell_commit(&mut self, cx: &mut Context, replica: &Replica) {
        if let Some(commit) = self.take_commit(cx, replica) {
            replica.lead(cx, self.node, commit);
        }
    }

    pub fn probe(&self, cx: &mut Context, replica: &Replica) {
        if cx.may_answer(self.node) {
            self.expect(cx);
            replica.lead(cx, self.node, Lead::Probe { last: self.sent });
        }
    }

    /// Returns whether an acknowledgement is owed.
    pub fn tick(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        if self.untold_bytes > LAZY_COMMIT_BYTES {
            self.tell_commit(cx, replica);
        } else if let Some(commit) = self.take_commit(cx, replica) {
            replica.lead_later(cx, self.node, commit);
        }
        let patience = PROBE_AFTER * (1 << self.doublings);
        if self.owed_since.is_some_and(|since| cx.now - since >= patience) {
            self.owed_since = Some(cx.now);
            self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS);
            self.probe(cx, replica);
        }
        self.owed_since.is_some()
    }
}

impl Backup {
    pub fn new(cx: &mut Context, replica: &Replica, node: NodeId, keep: u64) -> Self {
        let mut backup = Self {
            stream: Stream::new(node, keep),
            keep: Some(keep),
            has_damage: None,
            needs_mending: false,
            crowd: None,
        };
        backup.open(cx, replica);
        backup
    }

    pub fn open(&mut self, cx: &mut Context, replica: &Replica) {
        if let Some(keep) = self.keep {
            replica.lead(cx, self.stream.node, Lead::Adopt { keep });
            self.stream.send_after(cx, replica, keep);
        }
    }

    /// Returns whether it owes an acknowledgement.
    fn tick(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        if let Some(at) = self.has_damage.as_mut().filter(|at| cx.now - **at >= MENDED_YET) {
            *at = cx.now;
            replica.lead(cx, self.stream.node, Lead::Probe { last: 0 });
        }
        self.stream.tick(cx, replica)
    }
}

impl Primary {
    /// Numbers an entry, journals it and sends it on.
    pub(super) fn propose(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        origin: Option<Origin>,
        key: ChunkKey,
        op: Op,
    ) -> Result<(), NoSpace> {
        assert!(self.peering.is_done(), "entries are made only once every member follows");
        assert_eq!(replica.primary(), cx.id, "only the primary numbers entries");
        let position =
            Position { interval: replica.interval, sequence: replica.last(cx).sequence + 1 };
        let is_latest = self.in_flight.back().is_none_or(|last| last.position < position);
        assert!(is_latest, "no position is given out twice");
        let previous = replica.next_version(cx, key);
        let new_segments = new_segments(cx, replica, key, &op).len();
        let request = origin.as_ref().map(|origin| origin.id);
        let adds_run_for =
            request.filter(|id| adds_run(cx, replica, *id)).map(|id| id.gateway.number);
        let entry = Entry { position, request, key, previous, op };
        replica.append(cx, entry.clone())?;
        if new_segments > 0 {
            replica.first_writes.note_proposed(position);
            request.inspect(|_| self.reclaimer.take_payment(cx, key, new_segments));
        }
        self.in_flight.push_back(InFlight {
            position,
            receipt: origin.as_ref().map(|origin| origin.receipt),
            bytes: entry.data_len(),
            new_segments,
            adds_run_for,
            straggler: None,
        });
        self.admission.merges.follow(&entry);
        self.admission.stack_merges.follow(&entry);
        self.reclaimer.follow(&entry);
        self.backups.iter_mut().for_each(|backup| backup.stream.send(cx, replica, entry.clone()));
        self.learners.feeds.iter_mut().for_each(|feed| feed.handle_proposed(cx, replica));
        Ok(())
    }

    pub(super) fn handle_backup_ack(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        from: NodeId,
        ack: Ack,
    ) {
        let Some(backup) = self.backups.iter_mut().find(|backup| backup.stream.node == from) else {
            return;
        };
        if !ack.complete {
            return self.mark_stale(from);
        }
        backup.stream.max_ids = ack.max_ids as usize;
        backup.crowd = ack.crowd;
        (backup.keep, backup.needs_mending) = (None, ack.needs_mending);
        backup.has_damage = ack.has_damage.then_some(cx.now);
        if ack.durable <= replica.last(cx).sequence {
            backup.stream.acknowledge(cx, replica, ack.durable);
        }
        if let Some(sequence) = ack.resend_after {
            backup.stream.send_after(cx, replica, sequence);
        }
    }

    pub(super) fn handle_want_commit(&mut self, cx: &mut Context, replica: &Replica, from: NodeId) {
        let last = replica.last(cx).sequence;
        if let Some(stream) = self.streams().find(|stream| stream.node == from) {
            (stream.told_commit, stream.wants_commit) = (0, last);
            stream.tell_commit(cx, replica);
        }
    }

    /// Lets each stream know what the others hold, which decides how much room its node may use.
    pub(super) fn compare_streams(&mut self) {
        // Less than our first entry is of no use, since nothing commits without that.
        let first = self.in_flight.front().map_or(0, |entry| entry.position.sequence);
        let holds = |it: &Stream| (if it.durable < first { 0 } else { it.durable }, it.node);
        let mut held = SmallVec::<[_; 4]>::new();
        self.backups.iter().for_each(|backup| held.push(holds(&backup.stream)));
        self.learners.awaited().into_iter().for_each(|stream| held.push(holds(stream)));
        self.stale.iter().for_each(|node| held.push((0, *node)));
        held.sort_unstable();
        held.dedup_by_key(|(_, node)| *node);
        for stream in self.streams() {
            let mut others = held.iter().filter(|(_, node)| *node != stream.node);
            stream.others_hold = [(); 2].map(|()| others.next().map_or(u64::MAX, |it| it.0));
        }
    }

    pub(super) fn advance_commit(&mut self, cx: &mut Context, replica: &mut Replica) {
        self.note_straggler(cx, replica);
        let others =
            self.backups.iter().map(|backup| &backup.stream).chain(self.learners.awaited());
        let durable = others.map(|stream| stream.durable).fold(replica.durable, u64::min);
        // Entries of earlier intervals commit only beneath one of ours.
        let reached =
            self.in_flight.front().is_some_and(|entry| entry.position.sequence <= durable);
        if !reached || !self.stale.is_empty() {
            return;
        }
        assert_eq!(self.backups.len() + 1, replica.acting.len(), "a commit waits for every member");
        assert!(!self.backups.is_empty(), "no write is acknowledged with one copy");
        assert!(replica.durable <= replica.last(cx).sequence, "only what is in the log is durable");
        let was_active = replica.is_active(cx);
        replica.commit(cx, durable);
        let mut bytes = 0;
        while let Some(entry) =
            self.in_flight.pop_front_if(|entry| entry.position.sequence <= durable)
        {
            assert_eq!(
                entry.position.interval, replica.interval,
                "a request ends with its interval"
            );
            assert!(
                entry.position <= replica.log(cx).commit,
                "a write is applied before its answer"
            );
            bytes += entry.bytes;
            if let Some(receipt) = entry.receipt {
                cx.reply_after(
                    receipt,
                    Outcome::Written(entry.position),
                    self.straggler_of(cx.now, &entry),
                );
            }
        }
        for stream in self.streams() {
            stream.untold_bytes += bytes;
            if !was_active
                || bytes >= EAGER_COMMIT_BYTES
                || stream.wants_commit > stream.told_commit
            {
                stream.tell_commit(cx, replica);
            }
        }
        // An entry may have overwritten a block that such a backup calls lost.
        for backup in self.backups.iter_mut().filter(|backup| backup.has_damage.is_some()) {
            backup.stream.tell_commit(cx, replica);
        }
    }

    /// Returns whether anything is unfinished.
    pub(super) fn tick_backups(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        let owing = self.backups.iter_mut().fold(false, |any, it| any | it.tick(cx, replica));
        owing || !self.in_flight.is_empty()
    }

    /// The acknowledgements that are being timed.
    pub fn debts(&self) -> impl Iterator<Item = Debt> {
        let joiner = self.learners.awaited().and_then(Stream::debt);
        let joiner = joiner.map(|debt| Debt { stake: Stake::Tenant, ..debt });
        let feeds = self.learners.feeds.iter().filter(|feed| !feed.has_ended());
        let streams = self.backups.iter().map(|it| &it.stream).chain(feeds.map(|it| &it.stream));
        streams.filter_map(Stream::debt).chain(joiner)
    }

    fn streams(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.backups.iter_mut().map(|backup| &mut backup.stream).chain(self.learners.streams())
    }
}
