//! Telling the monitor, and the log, what a group is waiting for, once it has committed nothing for seconds.

use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::control::{Stall, Trouble};

use super::Primary;
use super::feed::Feed;
use super::promote::is_kept_out;
use crate::context::Context;
use crate::group::Replica;

/// The first line is written after this long, and each further one after twice as long as the last.
const FIRST_REPORT: Duration = Duration::from_secs(4);

/// A commit point that has stood still while something was waiting for it.
#[derive(Clone, Copy)]
pub(super) struct Standstill {
    commit: u64,
    since: Time,
    next_complaint: Duration,
    next_report: Duration,
}

impl Primary {
    /// What the monitor is to be told, if the group has stood still for long enough.
    pub fn stalls(&self, cx: &Context, replica: &Replica) -> Vec<Stall> {
        let commit = || replica.log(cx).commit.sequence;
        if !self.stall.is_some_and(|it| cx.now - it.since >= Stall::AFTER && it.commit == commit())
        {
            return Vec::new();
        }
        let mut nodes = self.awaited(cx, replica, Stall::AFTER);
        // One that gets nowhere with two others is the likelier cause.
        if nodes.len() > 1 && !nodes.contains(&cx.id) {
            nodes.push(cx.id);
        }
        let stall = |node| Stall { group: replica.id, interval: replica.interval, node };
        nodes.into_iter().map(stall).collect()
    }

    /// The live nodes that the next commit waits for, and the learners that are wanted in their place
    /// and have come no nearer for so `long`. A copy that is large, or waits for its source, is not among them.
    fn awaited(&self, cx: &Context, replica: &Replica, long: Duration) -> Vec<NodeId> {
        let next = self.in_flight.front().map_or(0, |entry| entry.position.sequence);
        if replica.durable < next {
            return vec![cx.id];
        }
        let streams = self.backups.iter().map(|it| &it.stream).chain(self.learners.awaited());
        let behind = streams.filter(|stream| stream.durable < next).map(|stream| stream.node);
        let layout = cx.layout(replica.id);
        let idle = self.learners.feeds.iter().filter(|feed| {
            cx.now - feed.progressed >= long
                && layout.learner(feed.node()).is_none_or(|learner| learner.wanted)
                && self.nominee() != Some(feed.node())
                && !is_kept_out(cx, replica, feed)
        });
        let mut nodes = self.peering.awaited(cx, replica);
        nodes.extend(behind.chain(idle.map(Feed::node)));
        nodes.retain(|node| cx.map().is_alive(*node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// A node on leave is waited for only by a group that has no other, and that one need not be patient.
    pub(super) fn complain_of_laggards(&mut self, cx: &mut Context, replica: &Replica) {
        let is_due = |it: &&mut Standstill| cx.now - it.since >= it.next_complaint;
        let Some(stall) = self.stall.as_mut().filter(is_due) else { return };
        stall.next_complaint += Stall::ON_LEAVE / 4;
        for node in self.awaited(cx, replica, Stall::ON_LEAVE) {
            if cx.map().is_lagging(node) {
                cx.complain(node, Trouble::HoldsUp(replica.id));
            }
        }
    }

    pub(super) fn report_stall(&mut self, cx: &Context, replica: &Replica) {
        let log = replica.log(cx);
        let commit = log.commit.sequence;
        // A group on one copy needs its second whether or not a write is waiting.
        let may_lack_room = cx.layout(replica.id).emergency
            && self.learners.feeds.iter().any(|feed| cx.space.allowance_on(feed.node()) == 0);
        let is_waiting = !self.is_active(cx, replica) || !log.tail.is_empty() || may_lack_room;
        self.stall.take_if(|stall| !is_waiting || stall.commit != commit);
        if !is_waiting {
            return;
        }
        let stall = self.stall.get_or_insert(Standstill {
            commit,
            since: cx.now,
            next_complaint: Stall::ON_LEAVE,
            next_report: FIRST_REPORT,
        });
        let lasted = cx.now - stall.since;
        if lasted < stall.next_report {
            return;
        }
        stall.next_report = 2 * lasted;
        let backups = self.backups.iter().map(|backup| backup.stream.describe());
        tracing::warn!(
            group = %replica.id,
            ?lasted,
            layout = ?cx.layout(replica.id),
            commit,
            durable = replica.durable,
            last = log.last().sequence,
            peering = self.peering.describe(),
            stale = ?self.stale,
            backups = ?backups.collect::<Vec<_>>(),
            learners = self.learners.describe(),
            "this group commits nothing"
        );
    }
}
