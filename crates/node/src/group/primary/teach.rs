//! Feeding the log to learners and stale members, and asking to promote them.
//!
//! A pupil holds up no acknowledgement until it has caught up. From then on it is waited for like a
//! member, and once it also has all that was in the tail at that moment, we ask. We cannot know when
//! the monitor acts on that, so we go on waiting for it until the interval ends.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{COPIES, Incarnation, Members, NodeId, Time};
use ballast_wire::Entry;
use ballast_wire::control::Promotion;
use ballast_wire::replica::{Ack, Lead, Lesson};

use super::Primary;
use super::replicate::Stream;
use crate::context::Context;
use crate::group::Replica;

/// A pupil this many bytes behind is let go, and caught up again after a rest.
const MOST_BEHIND: usize = 8 << 20;
const REST: Duration = Duration::from_millis(500);
/// So is a bystander that is this long behind, or a host that cannot keep up would go on being sent
/// all that it cannot take. Its rests double, up to so many times.
const LONGEST_BEHIND: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u8 = 4;
/// How long a pupil may say nothing, though probed, before its lesson is begun again.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long commits may wait for a pupil that we have not yet asked to promote.
const JOIN_PATIENCE: Duration = Duration::from_millis(100);
/// A pupil that is always a step behind the members is waited for all the same after this long.
const JOIN_ANYWAY: Duration = Duration::from_secs(1);
const ASK_AGAIN: Duration = Duration::from_millis(100);

pub(super) struct Pupil {
    stream: Stream,
    incarnation: Incarnation,
    lesson: Lesson,
    stage: Stage,
    /// When the stage began, or we last repeated its request.
    since: Time,
    heard: Time,
    behind: VecDeque<Unacknowledged>,
    behind_bytes: usize,
    bytes_copied: u64,
    /// How many lessons in a row it has been let go from.
    failures: u8,
}

struct Unacknowledged {
    sequence: u64,
    bytes: usize,
    sent: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Resting,
    CatchingUp,
    CaughtUp,
    /// It has held commits up for too long once, so they get a turn before it tries again.
    Balked,
    Joining {
        through: u64,
    },
    Asked,
}

impl Pupil {
    fn begin(
        cx: &mut Context,
        replica: &Replica,
        node: NodeId,
        incarnation: Incarnation,
        lesson: Lesson,
        failures: u8,
    ) -> Self {
        let log = replica.log(cx);
        let (commit, requests) = (log.commit, log.requests.clone());
        let (last, resumed) = (log.last().sequence, replica.resumed);
        replica.lead(
            cx,
            node,
            Lead::Learn { lesson, incarnation, commit, last, requests, resumed },
        );
        let mut stream = Stream::new(node);
        stream.is_bystander = cx.is_bystander(replica.id, node);
        stream.send_after(cx, replica, commit.sequence);
        let (since, heard, behind) = (cx.now, cx.now, Default::default());
        Self {
            stream,
            incarnation,
            lesson,
            stage: Stage::CatchingUp,
            since,
            heard,
            behind,
            behind_bytes: 0,
            bytes_copied: 0,
            failures,
        }
    }

    fn enter(&mut self, now: Time, stage: Stage) {
        (self.stage, self.since) = (stage, now);
    }

    fn is_joining(&self) -> bool {
        matches!(self.stage, Stage::Joining { .. } | Stage::Asked)
    }

    /// How long it has owed its oldest acknowledgement.
    fn lag(&self, now: Time) -> Duration {
        self.behind.front().map_or(Duration::ZERO, |oldest| now - oldest.sent)
    }

    fn has_rested(&self, now: Time) -> bool {
        let doublings = if self.stream.is_bystander { self.failures } else { 0 };
        self.stage == Stage::Resting && now - self.since >= REST * (1 << doublings)
    }

    pub fn stream(&mut self) -> Option<&mut Stream> {
        (self.stage != Stage::Resting).then_some(&mut self.stream)
    }

    pub fn send(&mut self, cx: &mut Context, replica: &Replica, entry: &Entry) {
        if self.behind_bytes > MOST_BEHIND && !self.is_joining() && self.stage != Stage::Resting {
            self.enter(cx.now, Stage::Resting);
        }
        if self.stage != Stage::Resting {
            let bytes = size_of::<Entry>() + entry.data_len();
            let (sequence, sent) = (entry.position.sequence, cx.now);
            self.behind.push_back(Unacknowledged { sequence, bytes, sent });
            self.behind_bytes += bytes;
            self.stream.send(cx, replica, entry.clone());
        }
    }

    fn acknowledge(&mut self, cx: &mut Context, replica: &Replica, ack: Ack) {
        (self.heard, self.bytes_copied) = (cx.now, self.bytes_copied.max(ack.bytes_copied));
        self.stream.acknowledge(cx, replica, ack);
        let durable = self.stream.durable;
        if self.stream.is_bystander && self.behind.front().is_some_and(|it| it.sequence <= durable)
        {
            cx.health.waited_for_bystander(self.stream.node, self.lag(cx.now));
        }
        while let Some(entry) = self.behind.pop_front_if(|entry| entry.sequence <= durable) {
            self.behind_bytes -= entry.bytes;
        }
        let commit = replica.log(cx).commit.sequence;
        let lacks_applied = ack.resend_after.is_some_and(|sequence| sequence.max(durable) < commit);
        match self.stage {
            Stage::Resting | Stage::Asked => {}
            _ if lacks_applied => self.enter(cx.now, Stage::Resting),
            Stage::CatchingUp if ack.complete => self.enter(cx.now, Stage::CaughtUp),
            _ => {}
        }
    }

    fn ask(&mut self, cx: &mut Context, replica: &Replica) {
        self.enter(cx.now, Stage::Asked);
        cx.news.promotions.push(Promotion {
            group: replica.id,
            interval: replica.interval,
            learner: self.stream.node,
            incarnation: self.incarnation,
            bytes_copied: self.bytes_copied,
        });
    }

    fn tick(&mut self, cx: &mut Context, replica: &Replica) {
        let (age, silence) = (cx.now - self.since, cx.now - self.heard);
        self.stream.is_bystander = cx.is_bystander(replica.id, self.stream.node);
        let lags = self.stream.is_bystander && self.lag(cx.now) > LONGEST_BEHIND;
        match self.stage {
            Stage::Resting => return,
            Stage::Asked if age >= ASK_AGAIN => self.ask(cx, replica),
            Stage::Asked => {}
            _ if lags => {
                cx.health.waited_for_bystander(self.stream.node, self.lag(cx.now));
                return self.enter(cx.now, Stage::Resting);
            }
            Stage::Joining { .. } if age >= JOIN_PATIENCE => self.enter(cx.now, Stage::Balked),
            Stage::Balked if age >= REST => self.enter(cx.now, Stage::CaughtUp),
            Stage::CatchingUp if silence >= PATIENCE => self.enter(cx.now, Stage::Resting),
            Stage::CatchingUp if silence >= PATIENCE / 2 => self.stream.probe(cx, replica),
            _ => {}
        }
        self.stream.tick(cx, replica);
    }
}

impl Primary {
    /// The pupil that the monitor may make a member at any moment.
    pub fn nominee(&self) -> Option<NodeId> {
        self.pupils.iter().find(|pupil| pupil.stage == Stage::Asked).map(|it| it.stream.node)
    }

    /// The pupil, if there is one, that commits must wait for.
    pub(super) fn joining(&self) -> impl Iterator<Item = &Stream> {
        self.pupils.iter().filter(|pupil| pupil.is_joining()).map(|pupil| &pupil.stream)
    }

    pub(super) fn copying(&self, replica: &Replica) -> Members {
        let ready = self
            .pupils
            .iter()
            .filter(|pupil| matches!(pupil.stage, Stage::Resting | Stage::CatchingUp));
        let learners =
            ready.map(|pupil| pupil.stream.node).filter(|node| !replica.acting.contains(node));
        learners.take(COPIES).collect()
    }

    pub(super) fn handle_pupil_ack(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        from: NodeId,
        ack: Ack,
    ) {
        let mut pupils = self.pupils.iter_mut();
        if let Some(pupil) =
            pupils.find(|pupil| (pupil.stream.node, pupil.lesson) == (from, ack.lesson))
        {
            pupil.acknowledge(cx, replica, ack);
        }
    }

    /// An old home deletes its copy only once the group is active and clean without it.
    pub(super) fn handle_stray(&mut self, cx: &mut Context, replica: &Replica, from: NodeId) {
        let layout = cx.layout(replica.id);
        let is_pupil = self.pupils.iter().any(|pupil| pupil.stream.node == from);
        if self.is_active(cx, replica)
            && cx.map().is_clean(layout)
            && !layout.involves(from)
            && !is_pupil
        {
            let lesson = self.next_lesson();
            replica.lead(cx, from, Lead::Release { lesson });
        }
    }

    /// Only a primary that is sure to hold every acknowledged write may wipe another's log.
    fn may_teach(&self, cx: &Context, replica: &Replica) -> bool {
        self.peering.is_settled() && replica.is_complete(cx)
    }

    /// Brings the pupils into line with the map.
    fn review_pupils(&mut self, cx: &mut Context, replica: &Replica) {
        let mut due = Vec::new();
        if self.may_teach(cx, replica) {
            // A member that has just been dropped keeps its log until the group has shown that it
            // can do without.
            let learners = cx.layout(replica.id).learners.iter();
            let learners =
                learners.filter(|it| it.wanted || replica.is_active(cx)).map(|it| it.node);
            let alive = learners.chain(self.stale.clone()).filter(|node| cx.map().is_alive(*node));
            due.extend(alive.map(|node| (node, cx.map().nodes[&node].incarnation)));
        }
        self.pupils.retain(|pupil| match pupil.stage {
            Stage::Asked => true,
            _ => due.contains(&(pupil.stream.node, pupil.incarnation)),
        });
        for (node, incarnation) in due {
            let failures = match self.pupils.iter().position(|pupil| pupil.stream.node == node) {
                Some(at) if self.pupils[at].has_rested(cx.now) => {
                    (self.pupils.remove(at).failures + 1).min(MOST_DOUBLINGS)
                }
                Some(_) => continue,
                None => 0,
            };
            let lesson = self.next_lesson();
            self.pupils.push(Pupil::begin(cx, replica, node, incarnation, lesson, failures));
        }
    }

    pub(super) fn advance_pupils(&mut self, cx: &mut Context, replica: &Replica) {
        if self.pupils.is_empty()
            && self.stale.is_empty()
            && cx.layout(replica.id).learners.is_empty()
        {
            return;
        }
        self.review_pupils(cx, replica);
        // Without a monitor to answer, a promotion would only give the group one more way to stall.
        if self.joining().next().is_none() && cx.feed.term().is_some() {
            self.pick_joiner(cx, replica);
        }
        for pupil in &mut self.pupils {
            if matches!(pupil.stage, Stage::Joining { through } if pupil.stream.durable >= through)
            {
                pupil.ask(cx, replica);
            }
        }
    }

    fn pick_joiner(&mut self, cx: &Context, replica: &Replica) {
        let log = replica.log(cx);
        let layout = cx.layout(replica.id);
        let joiner = self.pupils.iter_mut().find(|pupil| {
            pupil.stage == Stage::CaughtUp
                && layout.learner(pupil.stream.node).is_none_or(|learner| learner.wanted)
                && (pupil.stream.durable >= log.commit.sequence
                    || cx.now - pupil.since >= JOIN_ANYWAY)
        });
        if let Some(pupil) = joiner {
            pupil.enter(cx.now, Stage::Joining { through: log.last().sequence });
        }
    }

    /// Returns whether anything is unfinished.
    pub(super) fn tick_pupils(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        self.pupils.iter_mut().for_each(|pupil| pupil.tick(cx, replica));
        !self.pupils.is_empty()
    }

    fn next_lesson(&mut self) -> Lesson {
        self.lesson.0 += 1;
        self.lesson
    }
}
