//! An idle group enters the interval that a leave begins, and peers only when it is next used.
//!
//! A node's leave and its return each begin an interval in about 130 groups, and a rack's in 10,000. Most
//! of those have no request meanwhile. So a member that has nothing to do *rests*: it has left the old
//! interval, as it must, but says nothing in the new one. Whichever member is given work wakes the others.
//!
//! That only delays messages, which the network may do anyway. A resting group still answers the reads
//! that need no peering, and its primary still consents to have a member back.

use std::time::Duration;

use ballast_map::{Epoch, GroupId, Time, mix};
use ballast_wire::replica::{Body, Follow};

use super::Replica;
use crate::context::Context;

/// A group that has taken an entry within this long is likely to be sent more, so it peers at once.
const IDLE_AFTER: Duration = Duration::from_millis(200);
/// Nothing should need this. It bounds the harm if something waits for a group, and does not wake it.
const LONGEST_MS: std::ops::Range<u64> = 30_000..60_000;

#[derive(Default)]
pub(super) struct Rest {
    stage: Stage,
    last_used: Option<Time>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Awake,
    Resting {
        until: Time,
    },
    /// It has yet to tell the other members.
    Waking,
}

impl Rest {
    pub fn note_use(&mut self, now: Time) {
        self.last_used = Some(now);
    }

    pub fn wake(&mut self) {
        if matches!(self.stage, Stage::Resting { .. }) {
            self.stage = Stage::Waking;
        }
    }

    /// Whether it has been woken, and has yet to begin to peer.
    pub fn is_waking(&self) -> bool {
        self.stage == Stage::Waking
    }

    /// True once after it has been woken.
    pub fn poll_woken(&mut self) -> bool {
        let is_woken = self.stage == Stage::Waking;
        if is_woken {
            self.stage = Stage::Awake;
        }
        is_woken
    }
}

/// Whether any member may be resting in the group's present interval. All members agree on that.
pub(crate) fn is_allowed(cx: &Context, id: GroupId) -> bool {
    let (map, layout) = (cx.map(), cx.layout(id));
    map.has_format_10()
        && map.groups.len() > 1
        && layout.interval > layout.planned_interval()
        // Only an active group can say that it has no more need of one.
        && layout.former_holders.is_empty()
        && layout.learners.iter().all(|it| layout.out() == Some(it.node))
}

/// Whether `body` gives the group work. What it takes to have the member that is out back does not.
pub(super) fn is_ended_by(body: &Body) -> bool {
    match body {
        Body::Follow(Follow::Prompt) => false,
        Body::Follow(Follow::Ack(ack)) => !ack.complete,
        _ => true,
    }
}

impl Replica {
    pub fn is_resting(&self) -> bool {
        matches!(self.rest.stage, Stage::Resting { .. })
    }

    /// Whether it is active, or will be as soon as that is needed.
    pub fn is_ready(&self, cx: &Context) -> bool {
        self.is_resting() || self.is_active(cx)
    }

    /// The last interval in which the group was active, as far as this copy knows.
    pub(super) fn last_active(&self, cx: &Context) -> Epoch {
        self.log(cx).commit.interval
    }

    /// It has just entered an interval. It `was_peering` if it was trying to open the last one.
    pub(super) fn rest_if_idle(&mut self, cx: &Context, was_peering: bool) {
        let is_idle = self.rest.last_used.is_none_or(|at| cx.now - at >= IDLE_AFTER);
        let spread = mix(self.id.0.into()) % (LONGEST_MS.end - LONGEST_MS.start);
        self.rest.stage = match self.rest.stage {
            _ if was_peering || !is_idle || !self.may_rest(cx) => Stage::Awake,
            Stage::Resting { until } => Stage::Resting { until },
            _ => {
                Stage::Resting { until: cx.now + Duration::from_millis(LONGEST_MS.start + spread) }
            }
        };
    }

    /// Whether it rests, and should not any more.
    pub(super) fn has_rested_enough(&self, cx: &Context) -> bool {
        matches!(self.rest.stage, Stage::Resting { until } if cx.now >= until || !self.may_rest(cx))
    }

    fn may_rest(&self, cx: &Context) -> bool {
        let log = self.log(cx);
        is_allowed(cx, self.id)
            && self.is_member(cx)
            && self.witness
            && self.is_complete(cx)
            && self.last_active(cx) >= cx.layout(self.id).planned_interval()
            && log.tail.is_empty()
            && log.lacks.is_none()
            && self.work.is_idle()
            && !self.work.has_damage()
            && !cx.store.is_faulty()
    }
}
