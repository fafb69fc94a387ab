//! Bulk leaves a monitor only as fast as its link takes it.
//!
//! A cold start sends the whole map to every process, which is far more than any queue should hold. So
//! only as much may be unacknowledged as the link has lately carried in a [short time](QUEUE). That finds
//! the link's speed by itself, and leaves little ahead of Raft's messages, or of a node's inquiry.
//!
//! It is the receivers' kernels that acknowledge. One that has stopped reading, or has gone, says nothing
//! of the link, and is left out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Peer, Time};
use ballast_wire::Backlog;

/// It is far under the silence that leads to an election, and long enough to bridge TCP's timeouts.
const QUEUE: Duration = Duration::from_millis(150);
/// The link's speed is taken over this many times as long.
const SPAN: u32 = 2;
/// So much may always be on its way.
const LEAST: usize = 256 << 10;
/// A turn seals and writes no more than this, which takes a few milliseconds.
const MOST_IN_A_TURN: usize = 4 << 20;
/// What may wait for all receivers, including those that do not read. It is a quarter of the links' limit.
const MOST_HELD: usize = 64 << 20;
/// A receiver that acknowledges nothing for this long has gone.
const GONE: Duration = Duration::from_secs(1);
/// No event says that bytes have been acknowledged, so the links are asked this often.
const REVIEW_EVERY: Duration = Duration::from_millis(2);

/// The bulk that is on its way, and how much more may go.
pub struct Outflow {
    on_its_way: BTreeMap<Peer, Load>,
    /// What each review has found acknowledged, oldest first.
    carried: VecDeque<(Time, usize)>,
    room: usize,
    next_review: Time,
}

struct Load {
    bytes: usize,
    moved: Time,
    is_held_by_receiver: bool,
}

impl Default for Outflow {
    fn default() -> Self {
        let (on_its_way, carried, next_review) = Default::default();
        Self { on_its_way, carried, room: LEAST, next_review }
    }
}

impl Outflow {
    /// Whether another message may go, however long it is.
    pub fn has_room(&self) -> bool {
        self.room > 0
    }

    /// When the links are next looked at.
    pub fn next_review(&self) -> Time {
        self.next_review
    }

    /// When there may next be room.
    pub fn poll_timeout(&self) -> Time {
        if self.has_room() { Time(0) } else { self.next_review }
    }

    pub fn note_sent(&mut self, now: Time, to: Peer, bytes: usize) {
        let idle = Load { bytes: 0, moved: now, is_held_by_receiver: false };
        self.on_its_way.entry(to).or_insert(idle).bytes += bytes;
        self.room = self.room.saturating_sub(bytes);
    }

    pub fn review(&mut self, now: Time, mut backlog_of: impl FnMut(Peer) -> Option<Backlog>) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        let mut carried = 0;
        self.on_its_way.retain(|peer, load| {
            let Some(backlog) = backlog_of(*peer) else { return false };
            if backlog.bytes < load.bytes {
                carried += load.bytes - backlog.bytes;
                (load.bytes, load.moved) = (backlog.bytes, now);
            }
            load.is_held_by_receiver = backlog.is_held_by_receiver;
            load.bytes > 0
        });
        self.carried.extend((carried > 0).then_some((now, carried)));
        while self.carried.pop_front_if(|(at, _)| now - *at >= QUEUE * SPAN).is_some() {}
        self.room = self.room_at(now);
    }

    fn room_at(&self, now: Time) -> usize {
        let lately: usize = self.carried.iter().map(|(_, bytes)| bytes).sum();
        let window = (lately / SPAN.exact::<usize>()).max(LEAST);
        let loads = || self.on_its_way.values();
        let moving = loads().filter(|it| !it.is_held_by_receiver && now - it.moved < GONE);
        let moving: usize = moving.map(|it| it.bytes).sum();
        let held: usize = loads().map(|it| it.bytes).sum();
        window.saturating_sub(moving).min(MOST_HELD.saturating_sub(held)).min(MOST_IN_A_TURN)
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::NodeId;

    use super::*;

    const MAP: usize = 300_000;

    /// Sends maps for 5 s over a link of this speed, to receivers of which some are `stuck`. Returns
    /// the share of the link that was used, and its longest queue.
    fn send(bytes_in_ms: usize, stuck: impl Fn(u32) -> Option<bool>) -> (f64, Duration) {
        let (mut outflow, mut queue) = (Outflow::default(), VecDeque::<(u32, usize)>::new());
        let (mut receivers, mut carried, mut longest) = (0.., 0, 0);
        for now in (0..5000).map(|ms| Time(0) + Duration::from_millis(ms)) {
            let mut left = bytes_in_ms;
            while let Some((_, bytes)) = queue.front_mut().filter(|_| left > 0) {
                let part = left.min(*bytes);
                (*bytes, left, carried) = (*bytes - part, left - part, carried + part);
                queue.pop_front_if(|(_, bytes)| *bytes == 0);
            }
            outflow.review(now, |peer| {
                let Peer::Node(NodeId(number)) = peer else { return None };
                let queued = queue.iter().find(|it| it.0 == number).map_or(0, |it| it.1);
                let bytes = stuck(number).map_or(queued, |_| MAP);
                Some(Backlog { bytes, is_held_by_receiver: stuck(number) == Some(true) })
            });
            while let Some(number) = outflow.has_room().then(|| receivers.next()).flatten() {
                outflow.note_sent(now, NodeId(number).into(), MAP);
                queue.extend(stuck(number).is_none().then_some((number, MAP)));
            }
            longest = longest.max(queue.iter().map(|it| it.1).sum::<usize>() / bytes_in_ms);
        }
        (carried as f64 / (5000 * bytes_in_ms) as f64, Duration::from_millis(longest as u64))
    }

    #[test]
    fn a_link_of_any_speed_is_kept_full_and_its_queue_short() {
        for bytes_in_ms in [4000, 37_500, 1_250_000] {
            let (used, queue) = send(bytes_in_ms, |_| None);
            assert!(used > 0.95 && queue <= QUEUE * 3 / 2, "{bytes_in_ms}: {used}, {queue:?}");
        }
    }

    #[test]
    fn receivers_that_do_not_read_or_have_gone_leave_the_link_to_the_others() {
        assert!(send(37_500, |number| (number % 10 == 0).then_some(true)).0 > 0.95);
        assert!(send(37_500, |number| (number % 50 == 49).then_some(false)).0 > 0.95);
    }
}
