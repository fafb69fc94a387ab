//! Before a node asks for a leave, it checks that those who will carry on without it are still there.
//!
//! Otherwise it might leave in favour of two members that have just died. If their disks then came back
//! old, the only good copy would be one that the group had disowned. So another member of each of its
//! groups must answer a ping that was sent after the trouble began. That goes even for a group that
//! would drop nobody, since this node's map may be out of date.

use std::time::Duration;

use ballast_map::{Map, Members, NodeId, Time};
use ballast_wire::Outbox;
use ballast_wire::watch::ping;

/// The shortest and longest waits before those who have not answered are pinged again.
const AGAIN: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(100));

pub(super) struct RollCall {
    began: Time,
    /// The other members of each group from which nobody has answered.
    missing: Vec<Members>,
    next_ping: Time,
    /// The leader has been told that it drags on.
    pub is_known: bool,
}

impl RollCall {
    /// At first one member of each group is pinged, which should answer within a `round_trip`.
    pub fn begin(
        now: Time,
        map: &Map,
        own: NodeId,
        round_trip: Duration,
        out: &mut Outbox,
    ) -> Self {
        let groups = map.groups_of(own).iter().filter_map(|id| map.group(*id));
        let may_answer = |node: &NodeId| *node != own && map.is_alive(*node);
        let mut missing: Vec<Members> = groups
            .filter(|group| group.involves(own))
            .map(|group| group.acting.iter().copied().filter(may_answer).collect())
            .collect();
        missing.retain(|members| !members.is_empty());
        ping_each(now, missing.iter().map(|members| members[0]), out);
        Self { began: now, missing, next_ping: now + AGAIN.0 + round_trip, is_known: false }
    }

    /// `node` has answered a ping that was `sent` then.
    pub fn handle_pong(&mut self, node: NodeId, sent: Time) {
        if sent >= self.began {
            self.missing.retain(|members| !members.contains(&node));
        }
    }

    /// Returns whether every group has answered.
    pub fn advance(&mut self, now: Time, out: &mut Outbox) -> bool {
        if now >= self.next_ping {
            self.next_ping = now + (now - self.began).clamp(AGAIN.0, AGAIN.1);
            ping_each(now, self.missing.iter().flatten().copied(), out);
        }
        self.missing.is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        if self.missing.is_empty() { Time::NEVER } else { self.next_ping }
    }
}

fn ping_each(now: Time, nodes: impl Iterator<Item = NodeId>, out: &mut Outbox) {
    let mut nodes: Vec<_> = nodes.collect();
    nodes.sort_unstable();
    nodes.dedup();
    out.extend(nodes.into_iter().map(|node| ping(now, node)));
}
