//! Whom the primary feeds, and asking the monitor to promote one of them.
//!
//! A learner that is wanted and current *joins*: commits wait for it as for a member. Once it holds
//! all that was in the tail at that moment, we ask. Until then we let it go if it is late. Afterwards
//! we never do, since we cannot know when the monitor acts: we wait for it until the interval ends.
//!
//! The member that is out on leave joins in the same way, once it has said that it keeps up. For that one
//! we ask nobody, and send it our consent instead. It [comes back](crate::comeback) by itself.

use std::time::Duration;

use ballast_map::{COPIES, Incarnation, Learner, Members, NodeId, Time};
use ballast_wire::control::Promotion;
use ballast_wire::replica::{Ack, FeedId, Lead};

use super::Primary;
use super::feed::{Feed, State};
use super::replicate::Stream;
use crate::context::Context;
use crate::group::Replica;

/// How long commits wait for a joiner at first. This doubles each time that one is let go, so it
/// comes to suit any disk and network.
const JOIN_PATIENCE: Duration = Duration::from_millis(2);
/// It stops at this, or at so many times what the members take, if that is longer.
const MAX_JOIN_PATIENCE: Duration = Duration::from_millis(128);
const ROUND_TRIPS: u32 = 4;
/// Commits then run freely for this many times as long.
const RESPITE: u32 = 4;
/// A learner that cannot outrun the log joins all the same after this long, which slows the group
/// until it is back.
const JOIN_ANYWAY: Duration = Duration::from_millis(250);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// The copies that are being fed, of which one at a time is on its way in.
#[derive(Default)]
pub(super) struct Learners {
    pub feeds: Vec<Feed>,
    last_feed: FeedId,
    stage: Stage,
    /// Since when some feed has been wanted and complete.
    ready_since: Option<Time>,
    /// Twice what the last joiner was given, if one has been let go in this interval.
    next_patience: Duration,
    /// How long the slowest backup last took to acknowledge an entry.
    members_take: Duration,
    /// The member that is out on leave, if it has said that it keeps up.
    returning: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Free { until: Time },
    Joining { feed: FeedId, through: u64, until: Time },
    Asked { feed: FeedId, at: Time },
}

impl Default for Stage {
    fn default() -> Self {
        Self::Free { until: Time(0) }
    }
}

impl Learners {
    /// The node that the monitor may make a member at any moment.
    pub fn nominee(&self) -> Option<NodeId> {
        let Stage::Asked { feed, .. } = self.stage else { return None };
        Some(self.feed(feed).expect("a nominee is never let go").node())
    }

    /// The stream, if there is one, that commits must wait for.
    pub fn awaited(&self) -> Option<&Stream> {
        match self.stage {
            Stage::Free { .. } => None,
            Stage::Joining { feed, .. } => self.feed(feed).map(|feed| &feed.stream),
            Stage::Asked { feed, .. } => self.feed(feed).map(|feed| &feed.stream),
        }
    }

    pub fn streams(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.feeds.iter_mut().filter(|feed| !feed.has_ended()).map(|feed| &mut feed.stream)
    }

    /// The learners that need more than the log.
    pub fn copying(&self, replica: &Replica) -> Members {
        let needy = |feed: &&Feed| feed.state == State::CatchingUp || feed.has_ended();
        let nodes = self.feeds.iter().filter(needy).map(Feed::node);
        nodes.filter(|node| !replica.acting.contains(node)).take(COPIES).collect()
    }

    pub fn handle_ack(&mut self, cx: &mut Context, replica: &Replica, from: NodeId, ack: Ack) {
        let mut feeds = self.feeds.iter_mut();
        if let Some(feed) = feeds.find(|feed| (feed.node(), feed.id) == (from, ack.feed)) {
            feed.handle_ack(cx, replica, ack, self.members_take);
        }
    }

    /// The learner can follow the feed no further. A nominee has no reason to say so.
    pub fn handle_quit(&mut self, now: Time, from: NodeId, id: FeedId) {
        let may_end = self.nominee() != Some(from);
        let feed = self.feeds.iter_mut().find(|feed| (feed.node(), feed.id) == (from, id));
        if let Some(feed) = feed.filter(|_| may_end) {
            feed.quit(now);
        }
    }

    /// Said again, it shows that our consent has been lost.
    pub fn handle_prompt(&mut self, cx: &mut Context, replica: &Replica, from: NodeId) {
        if cx.layout(replica.id).out() != Some(from) {
            return;
        }
        self.returning = Some(from);
        if let Stage::Asked { feed, .. } = self.stage
            && self.nominee() == Some(from)
        {
            self.ask(cx, replica, feed);
        }
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        let awaited = self.awaited().map(|stream| stream.node);
        // The member that is out will say when it keeps up. If it has missed no write, it is asked nothing until then.
        let resting = cx.layout(replica.id).out().filter(|node| self.returning != Some(*node));
        let is_left_alone = |feed: &Feed| resting == Some(feed.node()) && feed.awaits_no_write();
        for feed in self.feeds.iter_mut().filter(|feed| !is_left_alone(feed)) {
            feed.tick(cx, replica, awaited == Some(feed.node()));
        }
        !self.feeds.is_empty()
    }

    pub fn describe(&self) -> String {
        let feeds = self.feeds.iter().map(|feed| (feed.id, feed.state, feed.stream.describe()));
        format!("{:?} {:?}", self.stage, feeds.collect::<Vec<_>>())
    }

    fn feed(&self, id: FeedId) -> Option<&Feed> {
        self.feeds.iter().find(|feed| feed.id == id)
    }

    fn next_id(&mut self) -> FeedId {
        self.last_feed.0 += 1;
        self.last_feed
    }

    /// Feeds those that are `due`, and the nominee.
    fn review(&mut self, cx: &mut Context, replica: &Replica, due: &[(NodeId, Incarnation)]) {
        let nominee = self.nominee();
        self.feeds.retain(|feed| {
            nominee == Some(feed.node()) || due.contains(&(feed.node(), feed.incarnation))
        });
        for &process in due.iter().filter(|(node, _)| nominee != Some(*node)) {
            let previous = match self.feeds.iter().position(|feed| feed.node() == process.0) {
                Some(at) if self.feeds[at].has_rested(cx.now) => Some(self.feeds.remove(at)),
                Some(_) => continue,
                None => None,
            };
            let id = self.next_id();
            self.feeds.push(Feed::begin(cx, replica, process, id, previous));
        }
        self.feeds.iter_mut().for_each(|feed| feed.advance(cx, replica));
    }

    fn advance_joining(&mut self, cx: &mut Context, replica: &Replica) {
        // The members may have been slow when a wait began, and be quick again.
        let longest = self.longest_patience();
        match &mut self.stage {
            Stage::Free { until } => *until = (*until).min(cx.now + longest * RESPITE),
            Stage::Joining { until, .. } => *until = (*until).min(cx.now + longest),
            Stage::Asked { .. } => {}
        }
        if matches!(self.stage, Stage::Free { until } if cx.now >= until) {
            self.pick_joiner(cx, replica);
        }
        match self.stage {
            Stage::Joining { feed, through, until } => {
                match self.feed(feed).filter(|feed| self.may_join(cx, replica, feed)) {
                    Some(joiner) if joiner.stream.durable >= through => self.ask(cx, replica, feed),
                    Some(_) if cx.now < until => {}
                    _ => self.let_joiner_go(cx, replica),
                }
            }
            Stage::Asked { .. } if self.nominee() == self.returning => {}
            Stage::Asked { feed, at } if cx.now - at >= ASK_AGAIN => self.ask(cx, replica, feed),
            Stage::Free { .. } | Stage::Asked { .. } => {}
        }
    }

    fn pick_joiner(&mut self, cx: &mut Context, replica: &Replica) {
        let log = replica.log(cx);
        let ready = self.feeds.iter().filter(|feed| self.may_join(cx, replica, feed));
        let Some(best) = ready.max_by_key(|feed| feed.stream.durable) else {
            self.ready_since = None;
            return;
        };
        let waited = cx.now - *self.ready_since.get_or_insert(cx.now);
        if best.is_current(log.commit.sequence) || waited >= JOIN_ANYWAY {
            let (through, until) = (log.last().sequence, cx.now + self.patience());
            self.stage = Stage::Joining { feed: best.id, through, until };
            cx.wakeups.at(until, replica.id);
        }
    }

    fn patience(&self) -> Duration {
        self.next_patience.clamp(JOIN_PATIENCE, self.longest_patience())
    }

    fn longest_patience(&self) -> Duration {
        MAX_JOIN_PATIENCE.max(self.members_take * ROUND_TRIPS)
    }

    fn let_joiner_go(&mut self, cx: &mut Context, replica: &Replica) {
        let until = cx.now + self.patience() * RESPITE;
        (self.stage, self.next_patience) = (Stage::Free { until }, self.patience() * 2);
        cx.wakeups.at(until, replica.id);
    }

    fn ask(&mut self, cx: &mut Context, replica: &Replica, id: FeedId) {
        self.stage = Stage::Asked { feed: id, at: cx.now };
        let feed = self.feed(id).expect("a nominee is never let go");
        assert_eq!(
            self.awaited().map(|it| it.node),
            Some(feed.node()),
            "commits wait for a nominee"
        );
        if self.returning == Some(feed.node()) {
            return replica.lead(cx, feed.node(), Lead::Consent { feed: id });
        }
        cx.news.promotions.push(Promotion {
            group: replica.id,
            interval: replica.interval,
            learner: feed.node(),
            incarnation: feed.incarnation,
            bytes_copied: feed.bytes_copied,
        });
    }

    fn wants(&self, learner: Learner) -> bool {
        learner.wanted || self.returning == Some(learner.node)
    }

    /// A stale member is always wanted. Without a monitor to answer, a promotion would only give the
    /// group one more way to stall.
    fn may_join(&self, cx: &Context, replica: &Replica, feed: &Feed) -> bool {
        feed.state == State::Complete
            && !feed.is_replaying()
            && cx.layout(replica.id).learner(feed.node()).is_none_or(|it| self.wants(it))
            && cx.feed.term().is_some()
            && !is_kept_out(cx, replica, feed)
    }
}

/// Whether a complete learner must wait for [writers](crate::writers), whose proofs it would not get.
pub(super) fn is_kept_out(cx: &Context, replica: &Replica, feed: &Feed) -> bool {
    feed.state == State::Complete
        && !replica.acting.contains(&feed.node())
        && replica.awaited_writers(cx).next().is_some()
}

impl Primary {
    pub fn nominee(&self) -> Option<NodeId> {
        self.learners.nominee()
    }

    /// An old home deletes its copy only once the group is active, clean and mended without it.
    /// Until then, mends ask it too.
    pub(super) fn handle_stray(&mut self, cx: &mut Context, replica: &mut Replica, from: NodeId) {
        if replica.work.has_damage() {
            replica.work.note_stray(cx.now, from);
        }
        let layout = cx.layout(replica.id);
        let is_fed = self.learners.feeds.iter().any(|feed| feed.node() == from);
        if self.is_active(cx, replica)
            && cx.map().is_clean(layout)
            && !self.has_damage(replica)
            && !layout.informs(from)
            && !is_fed
        {
            let feed = self.learners.next_id();
            replica.lead(cx, from, Lead::Release { feed });
        }
    }

    pub(super) fn advance_learners(&mut self, cx: &mut Context, replica: &Replica) {
        if self.learners.feeds.is_empty()
            && self.stale.is_empty()
            && cx.layout(replica.id).learners.is_empty()
        {
            return;
        }
        let due = self.due_to_be_fed(cx, replica);
        self.learners.review(cx, replica, &due);
        let round_trips = self.backups.iter().map(|backup| backup.stream.round_trip);
        self.learners.members_take = round_trips.max().unwrap_or_default();
        self.learners.advance_joining(cx, replica);
    }

    /// Only a primary that is sure to hold every acknowledged write may truncate another's log. A member
    /// that has just been dropped keeps its own until the group has shown that it can do without.
    /// One that is wanted cannot wait for that, since it may be what the group is waiting for.
    fn due_to_be_fed(&self, cx: &Context, replica: &Replica) -> Vec<(NodeId, Incarnation)> {
        if !self.peering.is_settled() || !replica.is_complete(cx) {
            return Vec::new();
        }
        let learners = cx.layout(replica.id).learners.iter();
        let learners = learners
            .filter(|it| self.learners.wants(**it) || replica.is_active(cx))
            .map(|it| it.node);
        let alive = learners.chain(self.stale.clone()).filter(|node| cx.map().is_alive(*node));
        alive.map(|node| (node, cx.map().nodes[&node].incarnation)).collect()
    }
}
