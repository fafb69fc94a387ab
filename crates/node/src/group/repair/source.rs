//! Answering another node's repair, as slowly as our own tenants require.

use ballast_cast::Cast;
use ballast_map::{NodeId, Peer, Span, Time};
use ballast_store::Want;
use ballast_wire::replica::{Answer, Ask, Body, Envelope, Finding, Question, Urgency};
use ballast_wire::{Blocks, Checksum, MAX_BLOCKS, Message, Position};

use super::block_set::BlockSet;
use crate::context::Context;
use crate::group::{Groups, Replica};
use crate::reads::Reader;
use crate::repairs::{Asker, SourceRead};

const CHUNKS_IN_PAGE: usize = 1024;
const MAX_QUEUED: usize = 4096;
const MAX_READING: usize = 6;

pub(crate) fn handle_ask(cx: &mut Context, replica: &mut Replica, from: NodeId, ask: Ask) {
    let asker = Asker { node: from, token: ask.token, arrived: cx.now };
    replica.learn_commit(cx, ask.since);
    if replica.is_member(cx) && !replica.is_complete(cx) {
        return decline(cx, replica, asker, ask);
    }
    if !replica.is_member(cx) {
        // An outsider shows its version, by which the member that asks judges the answer.
        let (Question::Data { key, .. } | Question::Kept { key, .. } | Question::Above { key, .. }) =
            ask.question
        else {
            return;
        };
        if !replica.acting.contains(&from) {
            return;
        }
        replica.work.hurry(key);
    } else if replica.log(cx).commit < ask.since {
        return;
    }
    let (key, span, want) = match ask.question {
        Question::List { after } | Question::ListWritten { after } => {
            let versions: Vec<_> =
                cx.store.chunks(replica.id, after).take(CHUNKS_IN_PAGE).collect();
            let more = versions.len() == CHUNKS_IN_PAGE;
            let finding = if matches!(ask.question, Question::List { .. }) {
                Finding::Chunks { versions, more }
            } else {
                let note = |&(key, version): &_| cx.missed.up_to(replica.id, key, version);
                let written = versions.iter().filter_map(note).collect();
                Finding::Written { versions, more, written }
            };
            return asker.answer(cx, replica, replica.log(cx).commit, finding);
        }
        Question::Sums { key, .. } => (key, Span::WHOLE, Want::Sums),
        Question::Data { span, .. }
        | Question::Kept { span, .. }
        | Question::Above { span, .. }
            if !span.is_valid() || span.count > MAX_BLOCKS =>
        {
            return;
        }
        Question::Data { key, span } => (key, span, Want::Data),
        Question::Kept { key, span } => (key, span, Want::Kept),
        Question::Above { key, span } => {
            let next = cx.store.layers(key).map(|it| it.key).find(|it| it.layer > key.layer);
            let Some(next) = next.filter(|_| !replica.is_member(cx)) else {
                return decline(cx, replica, asker, ask);
            };
            (next, span, Want::Data)
        }
    };
    if cx.map().group_of(key) == replica.id && cx.repairs.source_reads.queued.len() < MAX_QUEUED {
        let is_disputed = matches!(ask.question, Question::Sums { is_disputed: true, .. });
        // Only a member's vote can settle a dispute, and it must see what we hold.
        let is_for_vote = replica.acting.contains(&from)
            && (is_disputed || want == Want::Sums && ask.urgency == Urgency::Scrub);
        if is_for_vote && ask.urgency == Urgency::Now {
            replica.examine(cx, key);
        }
        let (group, interval, urgency) = (replica.id, replica.interval, ask.urgency);
        let place = (urgency, cx.token());
        let (version, is_above) =
            (Position::UNSYNCED, matches!(ask.question, Question::Above { .. }));
        let source_read = SourceRead {
            group,
            interval,
            asker,
            urgency,
            key,
            span,
            want,
            is_for_vote,
            is_above,
            version,
        };
        cx.repairs.source_reads.queued.insert(place, source_read);
        cx.repairs.wake();
    }
}

/// A stale member says that it has nothing. Were it silent, two of them would wait for each other
/// for ever over a block that the third cannot supply.
fn decline(cx: &mut Context, replica: &Replica, asker: Asker, ask: Ask) {
    if let Some(finding) = nothing(ask.question) {
        asker.answer(cx, replica, ask.since, finding);
    }
}

/// A node that the map takes for a holder may have no copy. A mend must hear that, or it would wait.
pub(crate) fn answer_without_copy(cx: &mut Context, from: NodeId, envelope: Envelope) {
    let Body::Ask(Ask { token, since, question, .. }) = envelope.body else { return };
    let Some(finding) = nothing(question) else { return };
    let answer = Answer { token, commit: since, finding, usual_tail_us: None, spent_us: 0 };
    let envelope = Envelope { body: Body::Answer(answer), ..envelope };
    cx.out.push_back((Peer::Node(from), Message::Replica(envelope)));
}

fn nothing(question: Question) -> Option<Finding> {
    let span = match question {
        Question::Sums { .. } => Span::WHOLE,
        Question::Data { span, .. } | Question::Kept { span, .. } if span.is_valid() => span,
        Question::Above { .. } => return Some(Finding::NoneAbove),
        _ => return None,
    };
    let (version, blocks) = (Position::UNSYNCED, Blocks::filled(span, Checksum::DAMAGED));
    Some(Finding::Blocks { version, blocks })
}

/// Starts the next read if it is time to. If not, says when it may be.
pub(super) fn serve_one(groups: &Groups, cx: &mut Context) -> Result<(), Time> {
    let source_reads = &mut cx.repairs.source_reads;
    let has_room = source_reads.reading.len() < MAX_READING;
    let next =
        source_reads.queued.first_entry().filter(|next| has_room || next.key().0 == Urgency::Now);
    let next = next.ok_or(Time::NEVER)?;
    let due = cx.scheduler.next_piece(cx.now, next.key().0);
    if due > cx.now {
        return Err(due);
    }
    let ((urgency, _), source_read) = next.remove_entry();
    let current = groups
        .get(source_read.group)
        .is_some_and(|group| group.replica.interval == source_read.interval);
    if current {
        let SourceRead { group, key, span, want, .. } = source_read;
        source_reads.reading.push(source_read);
        cx.scheduler.charge_piece(cx.now, if want == Want::Sums { 1 } else { span.count }, urgency);
        cx.read(
            group,
            Reader::Peer(SourceRead { version: cx.store.version(key), ..source_read }),
            key,
            span,
            want,
        );
    }
    Ok(())
}

impl SourceRead {
    pub fn finish(self, cx: &mut Context, replica: &mut Replica, mut blocks: Blocks) {
        cx.repairs.source_reads.finished(&self);
        cx.repairs.wake();
        if replica.interval != self.interval || replica.is_member(cx) && !replica.is_complete(cx) {
            return;
        }
        // We may have freed the chunk, and an asker with an older map would think itself stale.
        if cx.map().deleted.contains(self.key.volume) {
            return;
        }
        if !self.is_for_vote {
            blocks = replica.work.damage.withhold_disputed(self.key, blocks);
        }
        let version = cx.store.version(self.key);
        if !replica.is_member(cx) {
            // A learner's blocks may be as old as its version was, or as new as anything it has fetched.
            let commit = replica.log(cx).commit.max(replica.work.horizon());
            let version = if version == Position::UNSYNCED { version } else { self.version };
            let finding = match self.want {
                _ if self.is_above => Finding::Above { layer: self.key.layer, blocks },
                _ => found(cx, version, blocks),
            };
            return self.asker.answer(cx, replica, commit, finding);
        }
        if version == Position::UNSYNCED {
            blocks = Blocks::filled(self.span, Checksum::DAMAGED);
        } else {
            replica.mend(cx, self.key, &blocks);
        }
        let damaged = BlockSet::damaged_in(&blocks);
        let is_given_up = self.want == Want::Data
            && !damaged.is_empty()
            && damaged.without(replica.work.damage.lost_of(self.key)).is_empty()
            && !replica.work.damage.was_unread(self.key);
        let finding = match found(cx, version, blocks) {
            Finding::Blocks { version, blocks } if is_given_up => {
                Finding::GivenUp { version, blocks }
            }
            finding => finding,
        };
        // A complete copy is right as of its commit point, whether or not the group is active.
        self.asker.answer(cx, replica, replica.log(cx).commit, finding);
    }
}

fn found(cx: &Context, version: Position, blocks: Blocks) -> Finding {
    if blocks.is_damaged() && cx.store.is_unreadable() {
        Finding::Unreadable { version, blocks }
    } else {
        Finding::Blocks { version, blocks }
    }
}

impl Asker {
    fn answer(self, cx: &mut Context, replica: &Replica, commit: Position, finding: Finding) {
        let (token, usual_tail_us) = (self.token, cx.scheduler.usual_tail_us(cx.now));
        let spent_us = (cx.now - self.arrived).as_micros().clamped();
        let answer = Answer { token, commit, finding, usual_tail_us, spent_us };
        replica.send(cx, self.node, Body::Answer(answer));
    }
}
