//! This node's copy of a group's log, whatever its role.

use std::collections::VecDeque;

use ballast_cast::Cast;
use ballast_map::{
    BLOCK_SIZE, ChunkKey, Epoch, GatewayId, GroupId, Members, NodeId, Peer, VolumeSet,
};
use ballast_store::{Log, NoSpace, Ticket, tail_weight};
use ballast_wire::client::Pass;
use ballast_wire::old_disks::{Reach, Restart, is_witness};
use ballast_wire::replica::{Body, Envelope, Follow, Lead, Outline, Report};
use ballast_wire::{
    Blocks, Checksum, CopyState, Entry, MAX_BLOCKS, Message, Op, Position, Requests,
};

use crate::context::Context;
use crate::group::first_writes::FirstWrites;
use crate::group::repair::Work;
use crate::group::rest::Rest;
use crate::retained::Stretch;

pub(crate) struct Replica {
    pub id: GroupId,
    pub interval: Epoch,
    pub acting: Members,
    /// The copy has been known to hold every acknowledged write, and the disk has not gone back since.
    pub witness: bool,
    /// It has been an active member since this process started.
    has_been_active: bool,
    /// It has been a member ever since this process started, so no primary has let it in.
    was_member_at_start: bool,
    /// The log has not been active since a restart, so where it goes on may be a gap. A copy that is
    /// fed takes its primary's word.
    pub(super) is_resuming: bool,
    pub work: Work,
    pub(super) rest: Rest,
    pub(super) first_writes: FirstWrites,
    /// How far the log is known to be on the disk. It starts each interval at zero.
    pub durable: u64,
    journalling: VecDeque<(Ticket, u64)>,
}

/// Whether the blocks stand for a write whose bytes have rotted on the copy that sends it.
fn is_lost(blocks: &Blocks) -> bool {
    let span = blocks.span();
    span.is_valid()
        && span.count <= MAX_BLOCKS
        && *blocks == Blocks::filled(span, Checksum::DAMAGED)
}

/// Whether some copy of the group may come back for the entries that this one applies.
pub(super) fn retains(cx: &Context, group: GroupId) -> bool {
    !cx.layout(group).is_whole()
}

impl Replica {
    pub(super) fn new(cx: &Context, id: GroupId) -> Self {
        let layout = cx.layout(id);
        Self {
            id,
            interval: layout.interval,
            acting: layout.acting.clone(),
            witness: cx
                .store
                .log(id)
                .is_some_and(|log| is_witness(log.state, log.last(), cx.unbroken_since)),
            has_been_active: false,
            was_member_at_start: layout.acting.contains(&cx.id),
            is_resuming: true,
            work: Work::new(cx, id),
            rest: Rest::default(),
            first_writes: FirstWrites::default(),
            durable: 0,
            journalling: VecDeque::new(),
        }
    }

    pub(super) fn enter_interval(&mut self, cx: &Context) {
        let layout = cx.layout(self.id);
        assert!(layout.interval > self.interval, "intervals only rise");
        (self.interval, self.acting) = (layout.interval, layout.acting.clone());
        self.was_member_at_start &= self.is_member(cx);
        self.forget_durable();
        self.work.enter_interval(cx, self.id);
    }

    pub fn primary(&self) -> NodeId {
        self.acting[0]
    }

    pub fn is_member(&self, cx: &Context) -> bool {
        self.acting.contains(&cx.id)
    }

    pub fn other_members(&self, cx: &Context) -> Members {
        self.acting.iter().copied().filter(|node| *node != cx.id).collect()
    }

    pub fn log<'a>(&self, cx: &'a Context) -> &'a Log {
        cx.store.log(self.id).expect("a group that we hold has a log")
    }

    pub fn last(&self, cx: &Context) -> Position {
        self.log(cx).last()
    }

    pub fn is_complete(&self, cx: &Context) -> bool {
        self.log(cx).state == CopyState::Complete
    }

    /// Peering ends by committing a no-op, so this is so once every member holds the same log.
    pub fn is_active(&self, cx: &Context) -> bool {
        let log = self.log(cx);
        log.commit.interval == self.interval
            && log.state == CopyState::Complete
            && self.is_member(cx)
    }

    /// Whether a member needs no peering to know that it has every acknowledged write, and that no
    /// write of a gateway that had ended by `fence` can land any more.
    pub(super) fn is_sure(&self, cx: &Context, fence: Epoch) -> bool {
        self.witness && self.has_been_active && self.log(cx).commit.interval >= fence
    }

    /// The version that a chunk will have once the tail is applied.
    pub fn next_version(&self, cx: &Context, key: ChunkKey) -> Position {
        let entries = self.log(cx).tail.iter().filter(|entry| entry.key == key);
        entries.fold(cx.store.version(key), |version, entry| entry.version_after(version))
    }

    /// Whether the tail, with an entry of `bytes` more, is no larger than one of the largest entries.
    ///
    /// A group may have that much beyond the budget, so that stalled groups do not hold it up. Were it
    /// one entry of any size, a busy group's small writes would go one by one.
    pub fn is_within_reserve(&self, cx: &Context, bytes: usize) -> bool {
        let blocks = |bytes: usize| bytes.div_ceil(BLOCK_SIZE) + 1;
        let tail = &self.log(cx).tail;
        let most = usize::from(MAX_BLOCKS);
        tail.is_empty()
            || (tail.len() < most
                && tail.iter().map(|entry| blocks(entry.data_len())).sum::<usize>() + blocks(bytes)
                    <= most)
    }

    /// This group's part of [`Store::tail_bytes`](ballast_store::Store::tail_bytes).
    pub fn tail_weight(&self, cx: &Context) -> usize {
        self.log(cx).tail.iter().map(tail_weight).sum()
    }

    /// The entries of the tail after `sequence`, as others may have them.
    pub fn entries_after(&self, cx: &Context, sequence: u64) -> Vec<Entry> {
        let tail = self.log(cx).tail.iter();
        let later = tail.filter(|entry| entry.position.sequence > sequence);
        later.cloned().map(Entry::for_others).collect()
    }

    /// The entry with this sequence, if it is in the tail or has been retained.
    pub fn entry<'a>(&self, cx: &'a Context, sequence: u64) -> Option<&'a Entry> {
        let log = self.log(cx);
        match sequence.checked_sub(log.commit.sequence + 1) {
            Some(index) => log.tail.get(usize::try_from(index).ok()?),
            None => cx.retained.of(self.id)?.get(sequence),
        }
    }

    /// The part of the log that we could send: what has been retained, and then the tail.
    pub(super) fn outline(&self, cx: &Context) -> Outline {
        let (log, retained) = (self.log(cx), cx.retained.of(self.id));
        let base = retained.map_or(log.commit, |stretch| stretch.base);
        let applied = retained.into_iter().flat_map(Stretch::interval_ends);
        let mut ends = vec![base];
        for position in applied.chain(log.tail.iter().map(|entry| entry.position)) {
            ends.pop_if(|end| end.interval == position.interval);
            ends.push(position);
        }
        Outline { base: base.sequence, ends }
    }

    /// Replaces the log with an empty one that goes on from `commit`. The chunks stay.
    pub(super) fn reset(
        &mut self,
        cx: &mut Context,
        state: CopyState,
        commit: Position,
        requests: Requests,
    ) -> Ticket {
        cx.retained.release(self.id);
        self.first_writes = FirstWrites::default();
        cx.store.reset(self.id, state, commit, requests)
    }

    pub(super) fn report(&self, cx: &Context) -> Report {
        let Log { state, commit, ref tail, reach, .. } = *self.log(cx);
        let commit = commit.max(reach.unwrap_or_default());
        let tail = tail.iter().filter(|entry| reach.is_none_or(|reach| entry.position > reach));
        let is_rotten = |entry: &&Entry| match &entry.op {
            Op::Write(blocks) if blocks.is_damaged() => state != CopyState::Complete,
            _ => entry.has_lost_bytes(),
        };
        let rotten = tail.clone().filter(is_rotten).map(|entry| entry.position.sequence).collect();
        let tail = tail.map(|entry| entry.position).collect();
        Report { state, witness: self.witness, commit, tail, rotten }
    }

    /// The sequences of the entries in the tail that have lost their bytes.
    pub(super) fn rotten(&self, cx: &Context) -> impl Iterator<Item = u64> {
        let rotten = self.log(cx).tail.iter().filter(|entry| entry.has_lost_bytes());
        rotten.map(|entry| entry.position.sequence)
    }

    pub fn send(&self, cx: &mut Context, to: NodeId, body: Body) {
        let envelope = Envelope { group: self.id, interval: self.interval, body };
        cx.out.push_back((Peer::Node(to), Message::Replica(envelope)));
    }

    pub fn lead(&self, cx: &mut Context, to: NodeId, lead: Lead) {
        self.send(cx, to, Body::Lead(lead));
    }

    /// The same, when `to` is next sent anything else.
    pub fn lead_later(&self, cx: &mut Context, to: NodeId, lead: Lead) {
        let envelope = Envelope { group: self.id, interval: self.interval, body: Body::Lead(lead) };
        cx.notices.hold(cx.now, to, Message::Replica(envelope));
    }

    pub fn tell_primary(&self, cx: &mut Context, follow: Follow) {
        self.send(cx, self.primary(), Body::Follow(follow));
    }

    /// Whether `entry`, from another node, is the next one and is intact.
    pub fn accepts(&self, cx: &Context, entry: &Entry) -> bool {
        let last = self.last(cx);
        let in_group = || cx.map().group_of(entry.key) == self.id;
        Some(entry.position.sequence) == last.sequence.checked_add(1)
            && (last.interval..=self.interval).contains(&entry.position.interval)
            && match &entry.op {
                Op::Write(blocks) => {
                    in_group()
                        && (blocks.is_writable(cx.store.checksum_key(), entry.key)
                            || is_lost(blocks))
                }
                Op::Zero(span) | Op::Mask(span) => in_group() && span.is_valid(),
                Op::Noop => true,
            }
    }

    /// Appends another primary's entry, beneath which that one may commit ours.
    pub fn follow(&mut self, cx: &mut Context, entry: Entry) -> Result<(), NoSpace> {
        self.append(cx, entry)?;
        self.first_writes = FirstWrites::default();
        Ok(())
    }

    pub fn append(&mut self, cx: &mut Context, entry: Entry) -> Result<(), NoSpace> {
        assert!(entry.position.interval <= self.interval, "no entry is from an interval to come");
        cx.scheduler.note_entry(cx.now, &entry);
        if entry.op != Op::Noop {
            self.rest.note_use(cx.now);
        }
        let sequence = entry.position.sequence;
        cx.space.taken(&entry);
        let ticket = cx.store.append(self.id, entry)?;
        cx.upkeep.note_append(cx.now);
        self.durable_at(cx, ticket, sequence);
        Ok(())
    }

    /// Whether our log lacks a write that a gateway saw acknowledged, which takes two old disks.
    pub fn has_missed(&self, cx: &Context, acknowledged: Position) -> bool {
        let log = self.log(cx);
        if acknowledged > log.commit {
            log.tail.binary_search_by_key(&acknowledged, |entry| entry.position).is_err()
        } else {
            log.gaps.contains(acknowledged)
        }
    }

    /// The lanes that may yet prove that the copy lacks a write, each with the volumes that it has had.
    /// One that has joined since its start waits for none, as its primary had done the waiting.
    pub(super) fn awaited_writers<'a>(
        &self,
        cx: &'a Context,
    ) -> impl Iterator<Item = (GatewayId, &'a VolumeSet)> {
        let awaited = self.was_member_at_start.then(|| cx.writers.awaited(cx.now, cx.map()));
        awaited.into_iter().flatten()
    }

    /// Says whether the copy is proved to lack an acknowledged write, and if so keeps the proof.
    pub fn heed_proof(&mut self, cx: &mut Context, acknowledged: Position, proof: Pass) -> bool {
        let is_proved = self.is_proved_to_lack(cx, acknowledged, proof);
        if is_proved && self.log(cx).lacks.is_none_or(|(known, _)| known <= acknowledged) {
            cx.store.set_lacks(self.id, Some((acknowledged, proof)));
            self.act_on_proof(cx);
        }
        is_proved
    }

    /// The same for a proof that the other members may not have been shown.
    pub fn heed_gateway(&mut self, cx: &mut Context, acknowledged: Position, proof: Pass) {
        if self.heed_proof(cx, acknowledged, proof) {
            self.pass_on_proof(cx, acknowledged, proof);
        }
    }

    /// Gives the copy up if it has gone on without that write, so that it serves nobody. Until then,
    /// peering may yet take the write back from another's tail.
    pub(super) fn act_on_proof(&mut self, cx: &mut Context) {
        if self.has_been_active || self.last(cx).interval == self.interval {
            self.judge_by_proof(cx);
        }
    }

    /// The same for a log to which peering will add nothing. The proof is kept until a complete copy is
    /// found to have the write, since whoever refills this one may lack it too.
    pub(super) fn judge_by_proof(&mut self, cx: &mut Context) {
        let Some((acknowledged, proof)) = self.log(cx).lacks else { return };
        if !self.is_member(cx) || !self.is_complete(cx) {
            return;
        }
        if self.is_proved_to_lack(cx, acknowledged, proof) {
            self.distrust(cx);
            self.pass_on_proof(cx, acknowledged, proof);
            cx.wakeups.at(cx.now, self.id);
        } else {
            cx.store.set_lacks(self.id, None);
        }
    }

    /// Each interval may have a member that has never been shown the proof that we keep.
    pub(super) fn repeat_proof(&self, cx: &mut Context) {
        if let Some((acknowledged, proof)) = self.log(cx).lacks {
            self.pass_on_proof(cx, acknowledged, proof);
        }
    }

    fn pass_on_proof(&self, cx: &mut Context, acknowledged: Position, proof: Pass) {
        for member in self.other_members(cx) {
            self.send(cx, member, Body::Forgotten { acknowledged, proof });
        }
    }

    fn is_proved_to_lack(&self, cx: &Context, acknowledged: Position, proof: Pass) -> bool {
        self.is_member(cx)
            && acknowledged.interval <= self.interval
            && self.has_missed(cx, acknowledged)
            && cx.is_proof_of_commit(self.id, acknowledged, proof)
    }

    /// Once `ticket` is durable, so is the log up to `sequence`.
    pub fn durable_at(&mut self, cx: &mut Context, ticket: Ticket, sequence: u64) {
        self.journalling.push_back((ticket, sequence));
        cx.wakeups.when_durable(ticket, self.id);
    }

    pub(super) fn note_durable(&mut self, cx: &Context) {
        let durable = cx.store.durable();
        while let Some((_, sequence)) =
            self.journalling.pop_front_if(|(ticket, _)| *ticket <= durable)
        {
            self.durable = sequence;
        }
    }

    pub(super) fn forget_durable(&mut self) {
        self.durable = 0;
        self.journalling.clear();
    }

    /// Applies the tail up to `sequence`, or as much of that as we have.
    pub fn commit(&mut self, cx: &mut Context, sequence: u64) {
        let log = cx.store.log(self.id).expect("a group that we hold has a log");
        let sequence = sequence.min(log.last().sequence);
        if sequence <= log.commit.sequence {
            return;
        }
        let (is_retaining, mut previous) = (retains(cx, self.id), log.commit);
        let mut gaps = self.is_resuming.then(|| log.gaps.clone());
        let is_proved = log.commit.interval >= cx.unbroken_since;
        let restart = if is_proved { Restart::Proved } else { Restart::Unproved };
        for entry in log.tail.iter().take_while(|entry| entry.position.sequence <= sequence) {
            if let Some(gaps) = &mut gaps {
                let since = cx.feed.map().waiting_since();
                gaps.note_while_waiting(restart, previous, entry.position, since);
            }
            if entry.has_lost_bytes() {
                // A copy that has missed it must catch up, from whoever has the blocks.
                cx.retained.release(self.id);
            } else if is_retaining {
                cx.retained.push(self.id, previous, entry);
                cx.missed.push(self.id, entry);
            }
            previous = entry.position;
            self.work.note_applied(cx.now, &cx.store, entry);
            if cx.feed.map().deleted.contains(entry.key.volume) {
                cx.upkeep.note_deleted();
            }
        }
        // First, so that no crash keeps the commit without them.
        gaps.into_iter().for_each(|gaps| cx.store.set_gaps(self.id, gaps));
        cx.store.commit(self.id, sequence);
        let group_bits = cx.store.group_bits();
        cx.reaches.push_back(Reach { group: self.id, group_bits, position: previous });
        self.first_writes.note_committed(sequence);
        assert_eq!(
            self.log(cx).commit.sequence,
            sequence,
            "the store applies just what is committed"
        );
        if self.is_active(cx) {
            (self.witness, self.has_been_active, self.is_resuming) = (true, true, false);
        }
    }

    /// Someone knows `position` to be committed. If our log holds it, the logs agree up to there.
    pub fn learn_commit(&mut self, cx: &mut Context, position: Position) {
        let log = self.log(cx);
        let index = position.sequence.checked_sub(log.commit.sequence + 1);
        if index
            .and_then(|index| log.tail.get(index.exact::<usize>()))
            .is_some_and(|entry| entry.position == position)
        {
            self.commit(cx, position.sequence);
        }
    }

    /// The monitors may know that the copy is behind, when no member is left that could show it.
    pub(super) fn heed_caution(&mut self, cx: &mut Context) {
        if cx.map().cautions.of(self.id).behind.contains(&cx.id) {
            self.distrust(cx);
        }
    }

    /// The copy has been shown to be wrong. It answers nothing more until it has been caught up.
    pub fn distrust(&mut self, cx: &mut Context) {
        if self.is_complete(cx) {
            tracing::warn!(group = %self.id, "this copy is stale, and will be caught up");
            self.witness = false;
            cx.store.set_state(self.id, CopyState::Incomplete);
        }
    }
}
