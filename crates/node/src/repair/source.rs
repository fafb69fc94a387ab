//! Answering another node's repair, as slowly as our own tenants require.

use std::collections::BTreeMap;

use ballast_map::{ChunkKey, Epoch, GroupId, NodeId, Span};
use ballast_store::Want;
use ballast_wire::replica::{Answer, Ask, Body, Finding, Pace, Question, Urgency};
use ballast_wire::{Blocks, Checksum, MOST_BLOCKS, Position};

use crate::context::Context;
use crate::group::{Groups, Reader, Replica};

const CHUNKS_IN_PAGE: usize = 1024;
const MOST_QUEUED: usize = 4096;
const MOST_READING: usize = 6;

/// Reads that other nodes have asked for, most urgent first and then in order of arrival.
#[derive(Default)]
pub(crate) struct Errands {
    queued: BTreeMap<(Urgency, u64), Errand>,
    reading: usize,
}

pub(crate) struct Errand {
    group: GroupId,
    interval: Epoch,
    from: NodeId,
    token: u64,
    key: ChunkKey,
    span: Span,
    want: Want,
}

pub(crate) fn handle_ask(cx: &mut Context, replica: &mut Replica, from: NodeId, ask: Ask) {
    replica.learn_commit(cx, ask.since);
    if replica.is_member(cx) && !replica.is_complete(cx) {
        return decline(cx, replica, from, ask);
    }
    if !can_answer(cx, replica) || replica.log(cx).commit < ask.since {
        return;
    }
    let (key, span, want) = match ask.question {
        Question::List { after } => {
            let versions: Vec<_> =
                cx.store.chunks(replica.id, after).take(CHUNKS_IN_PAGE).collect();
            let more = versions.len() == CHUNKS_IN_PAGE;
            return answer(cx, replica, from, ask.token, Finding::Chunks { versions, more });
        }
        Question::Sums { key } => (key, Span::WHOLE, Want::Sums),
        Question::Data { key, span } if span.is_valid() && span.count <= MOST_BLOCKS => {
            (key, span, Want::Data)
        }
        Question::Data { .. } => return,
    };
    if cx.map().group_of(key) == replica.id && cx.repairs.errands.queued.len() < MOST_QUEUED {
        cx.pacer.handle_pace(cx.now, ask.pace);
        let (group, interval, token) = (replica.id, replica.interval, ask.token);
        let place = (ask.urgency, cx.token());
        let errand = Errand { group, interval, from, token, key, span, want };
        cx.repairs.errands.queued.insert(place, errand);
        cx.repairs.wake();
    }
}

/// A stale member says that it has nothing. Were it silent, two of them would wait for each other
/// for ever over a block that the third cannot supply.
fn decline(cx: &mut Context, replica: &Replica, to: NodeId, ask: Ask) {
    let span = match ask.question {
        Question::Sums { .. } => Span::WHOLE,
        Question::Data { span, .. } if span.is_valid() => span,
        _ => return,
    };
    let (version, blocks) = (Position::UNSYNCED, Blocks::filled(span, Checksum::DAMAGED));
    let finding = Finding::Blocks { version, blocks };
    let (token, commit, pace) = (ask.token, ask.since, Pace::default());
    replica.send(cx, to, Body::Answer(Answer { token, commit, finding, pace }));
}

/// Starts the next read if it is time to, and returns whether it did.
pub(super) fn serve_one(groups: &Groups, cx: &mut Context) -> bool {
    let errands = &mut cx.repairs.errands;
    let may_start = cx.pacer.is_ready(cx.now) && errands.reading < MOST_READING;
    let is_due = |urgency| urgency == Urgency::Now || may_start && cx.pacer.admits(cx.now, urgency);
    let Some(next) = errands.queued.first_entry().filter(|next| is_due(next.key().0)) else {
        return false;
    };
    let ((urgency, _), errand) = next.remove_entry();
    let current =
        groups.get(errand.group).is_some_and(|group| group.replica.interval == errand.interval);
    if current {
        let Errand { group, key, span, want, .. } = errand;
        errands.reading += 1;
        cx.pacer.charge(cx.now, if want == Want::Data { span.count } else { 1 }, urgency);
        cx.read(group, Reader::Peer(errand), key, span, want);
    }
    true
}

impl Errands {
    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    pub fn finished(&mut self) {
        self.reading -= 1;
    }
}

impl Errand {
    pub fn finish(self, cx: &mut Context, replica: &mut Replica, mut blocks: Blocks) {
        cx.repairs.errands.finished();
        cx.repairs.wake();
        if replica.interval != self.interval || !can_answer(cx, replica) {
            return;
        }
        // We may have freed the chunk, and an asker with an older map would think itself stale.
        if cx.map().deleted.contains(self.key.volume) {
            return;
        }
        let version = cx.store.version(self.key);
        if version == Position::UNSYNCED {
            blocks = Blocks::filled(self.span, Checksum::DAMAGED);
        } else if !cx.repairs.lost.contains(&(self.key, self.span.first)) {
            replica.mend(cx, self.key, &blocks);
        }
        answer(cx, replica, self.from, self.token, Finding::Blocks { version, blocks });
    }
}

/// A complete copy is right as of its commit point, whether or not the group is active.
fn can_answer(cx: &Context, replica: &Replica) -> bool {
    replica.is_member(cx) && replica.is_complete(cx)
}

fn answer(cx: &mut Context, replica: &Replica, to: NodeId, token: u64, finding: Finding) {
    let (commit, pace) = (replica.log(cx).commit, cx.pacer.pace(cx.now));
    replica.send(cx, to, Body::Answer(Answer { token, commit, finding, pace }));
}
