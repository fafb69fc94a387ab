//! Coming back from a leave, in all groups at once.
//!
//! A node that keeps up again says so to the primary of each group that it is out of. That one lets it
//! join, as it would any learner, and then *consents*: it commits nothing without the node for the
//! rest of the interval. So the node may act again in any group whose interval still stands, and one
//! [`Back`] tells the monitors as much. A consent is kept by its group, and dies with the interval.

use std::time::Duration;

use ballast_map::{Epoch, GroupId, Time};
use ballast_wire::control::FromNode;
use ballast_wire::leave::Back;

use crate::Node;

/// How long the slowest groups are waited for, once half have consented. If it ran from the start, a
/// node that is slow to return would have the monitors plan each of its groups.
const PATIENCE: Duration = Duration::from_millis(50);
/// A [`Back`] may be lost.
const ASK_AGAIN: Duration = Duration::from_millis(20);

/// How far the node has come in ending its leave.
#[derive(Default)]
pub(crate) struct Comeback {
    attempt: Option<Attempt>,
    /// Whether it has been told to lag or to return, whatever its health.
    ordered_to_lag: Option<bool>,
}

/// It ends with the next fact about the node.
#[derive(Clone, Copy)]
struct Attempt {
    touched: Epoch,
    next_look: Time,
    /// When the groups that have not consented are given up on.
    patience_ends: Time,
    next_back: Time,
}

impl Comeback {
    /// Whether some primary may have consented. If the node stalls now, only another leave frees that one.
    pub fn has_begun(&self) -> bool {
        self.attempt.is_some()
    }

    /// A consent has come, or an interval has ended.
    pub fn stir(&mut self, now: Time) {
        if let Some(attempt) = &mut self.attempt {
            attempt.next_look = attempt.next_look.min(now);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.attempt.map_or(Time::NEVER, |attempt| attempt.next_look)
    }
}

impl Node {
    /// Has the node stay on any leave until further notice, or return from its present one at once.
    ///
    /// The protocol must be safe however wrong a node is about its health. The simulator shows that by
    /// giving such orders at random.
    pub fn order_lag(&mut self, is_lagging: bool) {
        self.cx.comeback.ordered_to_lag = Some(is_lagging);
    }

    pub(crate) fn come_back(&mut self) {
        let cx = &mut self.cx;
        let (now, map) = (cx.now, cx.feed.map());
        if !map.is_lagging(cx.id) || !self.session.is_serving() {
            cx.comeback.attempt = None;
            cx.comeback.ordered_to_lag.take_if(|is_lagging| !*is_lagging);
            return;
        }
        let touched = map.leaves.touched(cx.id);
        let earlier = cx.comeback.attempt.filter(|attempt| attempt.touched == touched);
        let fresh =
            Attempt { touched, next_look: now, patience_ends: Time::NEVER, next_back: Time(0) };
        let is_lagging =
            cx.comeback.ordered_to_lag.unwrap_or(!cx.health.may_return(now, map, cx.id));
        self.cx.comeback.attempt = match earlier {
            _ if is_lagging || cx.store.is_faulty() => {
                earlier.map(|_| Attempt { next_look: Time::NEVER, ..fresh })
            }
            Some(attempt) if attempt.next_look == Time::NEVER => Some(self.look(fresh)),
            Some(attempt) if now < attempt.next_look => earlier,
            // Time in which this process did not run is not held against its primaries.
            Some(attempt) if now - attempt.next_look < ASK_AGAIN => Some(self.look(attempt)),
            _ => Some(self.look(fresh)),
        };
    }

    fn look(&mut self, mut attempt: Attempt) -> Attempt {
        let (out_of, except) = self.seek_consents();
        let (now, cx) = (self.cx.now, &mut self.cx);
        attempt.patience_ends = match except.len() * 2 <= out_of {
            true => attempt.patience_ends.min(now + PATIENCE),
            false => Time::NEVER,
        };
        let due = if except.is_empty() { now } else { attempt.patience_ends };
        if now >= due.max(attempt.next_back) {
            attempt.next_back = now + ASK_AGAIN;
            let back = Back { incarnation: cx.incarnation, seen: cx.map().epoch, except };
            cx.tell_monitor(FromNode::Back(back));
        }
        attempt.next_look = due.max(attempt.next_back).min(now + ASK_AGAIN);
        attempt
    }

    /// Returns how many groups the node is out of, and those of them that have not consented.
    fn seek_consents(&mut self) -> (usize, Vec<GroupId>) {
        let (cx, mut out_of, mut lacking) = (&mut self.cx, 0, Vec::new());
        // The map says which they are, since the monitors take any that is not named to have consented.
        for at in 0..cx.map().groups_of(cx.id).len() {
            let id = cx.map().groups_of(cx.id)[at];
            if cx.layout(id).out() == Some(cx.id) {
                out_of += 1;
                if !self.groups.get_mut(id).is_some_and(|group| group.seek_consent(cx)) {
                    lacking.push(id);
                }
            }
        }
        (out_of, lacking)
    }
}
