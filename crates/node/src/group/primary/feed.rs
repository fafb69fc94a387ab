//! Sending the log to one learner or stale member, which holds up no acknowledgement.
//!
//! A feed is a cursor over the retained entries and the tail. It runs only a window ahead of what
//! has been acknowledged, so a node that has stalled costs no more than the entries kept for it. When
//! those no longer reach back to the cursor, the feed ends, and the next begins with a catch-up.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{Incarnation, NodeId, NodeState, Time};
use ballast_wire::Entry;
use ballast_wire::replica::{Ack, FeedId, Lead, Learn};

use super::replay::Replay;
use super::replicate::Stream;
use crate::context::Context;
use crate::group::Replica;
use crate::retained::weight;
use crate::space::ASK_TO_KEEP_ROOM;

/// The most bytes that may be unacknowledged.
const MAX_WINDOW: usize = 2 << 20;
/// The wait between a feed that has ended and the next.
const REST: Duration = Duration::from_millis(500);
/// A bystander's feed ends when it is this long behind, or a host that cannot keep up would go on
/// being sent all that it can take. Its rests double, up to so many times, and its next feed begins
/// with a window of one entry, which grows by what it acknowledges.
const MAX_BYSTANDER_DELAY: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u8 = 4;
/// The first and longest waits before a node that has not called itself complete is prompted.
const PROMPT_AFTER: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(500));

pub(super) struct Feed {
    pub stream: Stream,
    pub incarnation: Incarnation,
    pub id: FeedId,
    pub state: State,
    /// All that its node has copied in this incarnation.
    pub bytes_copied: u64,
    /// When its node last came nearer to joining, in this feed or one before it. The time that it has
    /// since spent waiting for a source is added, as no other learner would have done better.
    pub progressed: Time,
    acknowledged: Time,
    in_flight: VecDeque<Sent>,
    bytes_in_flight: usize,
    window: usize,
    /// Its node is thought to have held the log this far when the feed began.
    start: u64,
    replay: Replay,
    /// Every entry from this one on was sent as it was made.
    live_from: Option<u64>,
    began: Time,
    /// When it was last heard from or prompted.
    prompted: Time,
    next_keep_room: Time,
    /// How many feeds in a row had ended before this one.
    failures: u8,
    /// Its node had no room to follow it, and may not have for long.
    was_quit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// Nothing of this feed is on its disk yet, so whether it has resumed is not known.
    Offered,
    CatchingUp,
    /// Its copy lacks nothing but entries.
    Complete,
    Ended {
        at: Time,
    },
}

struct Sent {
    sequence: u64,
    bytes: usize,
    at: Time,
}

impl Feed {
    /// It starts at the commit point, which is where a member that was just dropped stands.
    pub fn begin(
        cx: &mut Context,
        replica: &Replica,
        (node, incarnation): (NodeId, Incarnation),
        id: FeedId,
        previous: Option<Self>,
    ) -> Self {
        let is_bystander = cx.is_bystander(replica.id, node);
        let start = replica.log(cx).commit.sequence;
        let mut feed = Self {
            stream: Stream::new(node, start),
            incarnation,
            id,
            state: State::Offered,
            bytes_copied: previous.as_ref().map_or(0, |feed| feed.bytes_copied),
            progressed: previous.as_ref().map_or(cx.now, |feed| feed.progressed),
            acknowledged: cx.now,
            in_flight: VecDeque::new(),
            bytes_in_flight: 0,
            window: if is_bystander && previous.is_some() { 1 } else { MAX_WINDOW },
            start,
            replay: Replay::new(),
            live_from: None,
            began: cx.now,
            prompted: cx.now,
            next_keep_room: cx.now,
            was_quit: false,
            failures: previous.map_or(0, |feed| (feed.failures + 1).min(MAX_DOUBLINGS)),
        };
        feed.stream.is_bystander = is_bystander;
        feed.offer(cx, replica);
        feed.ask_to_keep_room(cx, replica);
        feed.advance(cx, replica);
        feed
    }

    fn offer(&self, cx: &mut Context, replica: &Replica) {
        let log = replica.log(cx);
        let learn = Learn {
            feed: self.id,
            incarnation: self.incarnation,
            outline: replica.outline(cx),
            commit: log.commit,
            requests: log.requests.clone(),
            gaps: log.gaps.clone(),
            is_resuming: replica.is_resuming,
        };
        replica.lead(cx, self.node(), Lead::Learn(Box::new(learn)));
    }

    fn ask_to_keep_room(&mut self, cx: &mut Context, replica: &Replica) {
        let layout = cx.layout(replica.id);
        let is_needed = layout.emergency && layout.learner(self.node()).is_none_or(|it| it.wanted);
        if is_needed && self.state != State::Complete && cx.now >= self.next_keep_room {
            self.next_keep_room = cx.now + ASK_TO_KEEP_ROOM;
            let segments = cx.store.size_of(replica.id);
            replica.lead(cx, self.node(), Lead::KeepRoom { segments });
        }
    }

    pub fn node(&self) -> NodeId {
        self.stream.node
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, State::Ended { .. })
    }

    /// Whether its node has yet to answer the offer, and has been sent no entry.
    pub fn awaits_no_write(&self) -> bool {
        self.state == State::Offered && self.stream.debt().is_none()
    }

    /// Its node can follow it no further.
    pub fn quit(&mut self, now: Time) {
        if !self.has_ended() {
            (self.state, self.was_quit) = (State::Ended { at: now }, true);
        }
    }

    pub fn has_rested(&self, now: Time) -> bool {
        let doublings = if self.stream.is_bystander || self.was_quit { self.failures } else { 0 };
        matches!(self.state, State::Ended { at } if now - at >= REST * (1 << doublings))
    }

    /// Whether it is about as far on as a backup. One that is a little slower than the members may
    /// never reach a commit point that keeps moving, so answering live entries is enough.
    pub fn is_current(&self, commit: u64) -> bool {
        let durable = self.stream.durable;
        durable >= commit || self.live_from.is_some_and(|sequence| sequence <= durable)
    }

    /// An entry has just been added to the log.
    pub fn handle_proposed(&mut self, cx: &mut Context, replica: &Replica) {
        let (before, last) = (self.stream.sent, replica.last(cx).sequence);
        self.replay.handle_proposed(last);
        self.advance(cx, replica);
        let is_live = before + 1 == last && self.stream.sent == last;
        self.live_from = is_live.then(|| self.live_from.unwrap_or(last));
    }

    /// Whether it is still making up for what its node had missed.
    pub fn is_replaying(&self) -> bool {
        self.replay.gap > 0
    }

    /// Sends as much as the window allows.
    pub fn advance(&mut self, cx: &mut Context, replica: &Replica) {
        let last = replica.last(cx).sequence;
        let is_paced = self.is_replaying() && cx.scheduler.expects_tenants(cx.now);
        self.replay.gap = match is_paced && can_spare(cx, replica) {
            true => self.replay.gap.min(last.saturating_sub(self.stream.sent)),
            false => 0,
        };
        let reach = self.replay.reach(cx.now, last);
        while !self.has_ended() && self.bytes_in_flight < self.window && self.stream.sent < reach {
            let sequence = self.stream.sent + 1;
            let Some(entry) = replica.entry(cx, sequence).cloned().map(Entry::for_others) else {
                tracing::debug!(group = %replica.id, node = %self.node(), "too far behind to follow");
                self.state = State::Ended { at: cx.now };
                return;
            };
            let bytes = weight(&entry);
            self.in_flight.push_back(Sent { sequence, bytes, at: cx.now });
            self.bytes_in_flight += bytes;
            self.stream.send(cx, replica, entry);
        }
    }

    pub fn handle_ack(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        ack: Ack,
        members_take: Duration,
    ) {
        if self.has_ended() || ack.durable > replica.last(cx).sequence {
            return;
        }
        let is_later = ack.durable > self.stream.durable;
        // A node takes its catch-ups in turn, so whatever it copies brings this one nearer.
        let has_progressed = match ack.complete {
            true => is_later || self.state != State::Complete,
            false => ack.bytes_copied > self.bytes_copied,
        };
        let since_last = cx.now - std::mem::replace(&mut self.acknowledged, cx.now);
        // Only we know that a question has reached us and is unanswered. Of the others we take its word.
        let awaits_us = || cx.repairs.source_reads.keep_waiting(self.node(), replica.id);
        if has_progressed {
            self.progressed = cx.now;
        } else if !ack.complete && (ack.awaits_backups || awaits_us()) {
            self.progressed = self.progressed + since_last;
        }
        (self.prompted, self.bytes_copied) = (cx.now, self.bytes_copied.max(ack.bytes_copied));
        self.state = match self.state {
            _ if ack.complete => State::Complete,
            // It has found its copy to be wrong after all.
            State::Complete if is_later => State::Ended { at: cx.now },
            State::Offered if is_later => State::CatchingUp,
            state => state,
        };
        self.stream.acknowledge(cx, replica, ack.durable);
        let durable = self.stream.durable;
        while let Some(sent) = self.in_flight.pop_front_if(|sent| sent.sequence <= durable) {
            self.bytes_in_flight -= sent.bytes;
            self.window = (self.window + sent.bytes).min(MAX_WINDOW);
        }
        if self.replay.handle_ack(cx.now, durable, members_take) && self.is_replaying() {
            cx.wakeups.at(self.replay.next_step, replica.id);
        }
        if let Some(held) = ack.resend_after {
            self.rewind(held.max(durable));
        }
    }

    fn rewind(&mut self, sequence: u64) {
        self.replay.gap += self.start.saturating_sub(sequence);
        self.start = self.start.min(sequence);
        while let Some(sent) = self.in_flight.pop_back_if(|sent| sent.sequence > sequence) {
            self.bytes_in_flight -= sent.bytes;
        }
        (self.stream.sent, self.live_from) = (self.stream.sent.min(sequence), None);
    }

    /// How long it has owed its oldest acknowledgement.
    fn delay(&self, now: Time) -> Duration {
        self.in_flight.front().map_or(Duration::ZERO, |oldest| now - oldest.at)
    }

    /// A feed `is_awaited` while commits wait for it, and then it must go on however slow it is.
    pub fn tick(&mut self, cx: &mut Context, replica: &Replica, is_awaited: bool) {
        self.stream.is_bystander = !is_awaited && cx.is_bystander(replica.id, self.node());
        if self.has_ended() {
            return;
        }
        if self.stream.is_bystander && self.delay(cx.now) > MAX_BYSTANDER_DELAY {
            self.state = State::Ended { at: cx.now };
            return;
        }
        self.ask_to_keep_room(cx, replica);
        // The offer may have been lost, or the news that a catch-up is over.
        let patience = (self.prompted - self.began).clamp(PROMPT_AFTER.0, PROMPT_AFTER.1);
        let is_due = self.state != State::Complete && cx.now - self.prompted >= patience;
        if is_due && cx.may_answer(self.node()) {
            self.prompted = cx.now;
            if self.state == State::Offered {
                self.offer(cx, replica);
            }
            self.stream.probe(cx, replica);
        }
        self.stream.tick(cx, replica);
    }
}

/// Whether the group is well served without its learners, so that they may take their time.
fn can_spare(cx: &Context, replica: &Replica) -> bool {
    let (map, layout) = (cx.map(), cx.layout(replica.id));
    let is_sound = |node: &NodeId| map.state_of(*node) == NodeState::Up && !map.is_lagging(*node);
    replica.is_active(cx) && !layout.emergency && layout.acting.iter().all(is_sound)
}
