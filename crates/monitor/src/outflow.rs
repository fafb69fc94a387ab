//! Bulk leaves a monitor only as fast as its link takes it.
//!
//! A cold start sends the whole map to every process, which is far more than any queue should hold. So
//! only as much may be unacknowledged as the link has lately carried in a [short time](QUEUE). That finds
//! the link's speed by itself, and leaves little ahead of Raft's messages, or of a node's inquiry.
//!
//! It is the receivers' kernels that acknowledge. One that has stopped reading, or has gone, says nothing
//! of the link, and is left out.
//!
//! Each front watches the [`Loads`] on its own links, and the sequencer's [`Outflow`] adds them up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Peer, Time};
use ballast_wire::Backlog;

use crate::consensus::TICK;

/// It is far under the silence that leads to an election, and long enough to bridge TCP's timeouts.
const QUEUE: Duration = Duration::from_millis(150);
/// The link's speed is taken over this many times as long.
const SPAN: u32 = 2;
/// So much may always be on its way.
const LEAST: usize = 256 << 10;
/// Nor fewer messages than these. TCP begins slowly, so on a network with long delays one at a time would
/// never show that the link has room.
const FEWEST: usize = 3;
/// The fronts are given no more than this to seal and write at a time, which takes a few milliseconds.
const MOST_IN_A_TURN: usize = 4 << 20;
/// Nor more than this part of what has lately been carried, so that a quick link is not flooded from rest.
const GROWTH: usize = 8;
/// What may wait for all receivers, including those that do not read. It is a quarter of the links' limit.
const MOST_HELD: usize = 64 << 20;
/// A receiver that acknowledges nothing for this long has gone.
const GONE: Duration = Duration::from_secs(1);
/// No event says that bytes have been acknowledged, so the links are asked this often.
const REVIEW_EVERY: Duration = Duration::from_millis(2);

/// What a front has found since it last said.
#[derive(Clone, Copy, Default)]
pub struct Flow {
    /// The bulk that it has been given, and that which has been acknowledged.
    taken: usize,
    carried: usize,
    waiting: Waiting,
}

/// What is unacknowledged.
#[derive(Clone, Copy, Default, PartialEq)]
struct Waiting {
    all: usize,
    /// The part that waits for the link.
    moving: usize,
}

/// The bulk that is on its way over one front's links.
#[derive(Default)]
pub struct Loads {
    on_its_way: BTreeMap<Peer, Load>,
    /// What has been added since the last review.
    added: usize,
    flow: Flow,
    has_news: bool,
    next_review: Time,
}

struct Load {
    bytes: usize,
    moved: Time,
}

/// All fronts look at the same moments, so that the sequencer hears them together.
fn next_beat(now: Time) -> Time {
    let beat = REVIEW_EVERY.as_nanos().exact::<u64>();
    Time((now.0 / beat + 1) * beat)
}

impl Loads {
    pub fn add(&mut self, now: Time, to: Peer, bytes: usize) {
        self.on_its_way.entry(to).or_insert(Load { bytes: 0, moved: now }).bytes += bytes;
        self.added += bytes;
        self.next_review = next_beat(now);
    }

    pub fn poll_timeout(&self) -> Time {
        if self.on_its_way.is_empty() { Time::NEVER } else { self.next_review }
    }

    /// Says whether the sequencer has yet to hear of something.
    pub fn review(
        &mut self,
        now: Time,
        mut backlog_of: impl FnMut(Peer) -> Option<Backlog>,
    ) -> bool {
        if now < self.poll_timeout() {
            return false;
        }
        let (mut carried, mut waiting) = (0, Waiting::default());
        self.on_its_way.retain(|peer, load| {
            let Some(backlog) = backlog_of(*peer) else { return false };
            if backlog.bytes < load.bytes {
                carried += load.bytes - backlog.bytes;
                (load.bytes, load.moved) = (backlog.bytes, now);
            }
            waiting.all += load.bytes;
            if !backlog.is_held_by_receiver && now - load.moved < GONE {
                waiting.moving += load.bytes;
            }
            load.bytes > 0
        });
        let (flow, added) = (&mut self.flow, std::mem::take(&mut self.added));
        self.has_news |= added > 0 || waiting != flow.waiting;
        *flow = Flow { taken: flow.taken + added, carried: flow.carried + carried, waiting };
        self.next_review = if waiting.moving > 0 { next_beat(now) } else { now + TICK };
        self.has_news
    }

    pub fn take_flow(&mut self) -> Option<Flow> {
        let next = Flow { waiting: self.flow.waiting, ..Flow::default() };
        std::mem::take(&mut self.has_news).then(|| std::mem::replace(&mut self.flow, next))
    }
}

/// How much more bulk may go.
#[derive(Default)]
pub struct Outflow {
    /// What the fronts have yet to be told of.
    sent: Vec<(Peer, usize)>,
    /// That, and what they have yet to say that they have taken.
    untaken: usize,
    /// By front.
    waiting: BTreeMap<usize, Waiting>,
    /// What each report has found acknowledged, oldest first, and the sum of those.
    carried: VecDeque<(Time, usize)>,
    lately: usize,
    last_size: usize,
}

impl Outflow {
    /// Whether another message may go, however long it is.
    pub fn has_room(&self) -> bool {
        let least = LEAST.max((FEWEST - 1) * self.last_size + 1);
        let with_untaken = |part: fn(&Waiting) -> usize| {
            self.untaken + self.waiting.values().map(part).sum::<usize>()
        };
        self.untaken < (self.lately / GROWTH).clamp(LEAST, MOST_IN_A_TURN)
            && with_untaken(|it| it.moving) < (self.lately / SPAN.exact::<usize>()).max(least)
            && with_untaken(|it| it.all) < MOST_HELD
    }

    pub fn note_sent(&mut self, to: Peer, bytes: usize) {
        self.sent.push((to, bytes));
        (self.untaken, self.last_size) = (self.untaken + bytes, bytes);
    }

    pub fn drain_sent(&mut self) -> impl Iterator<Item = (Peer, usize)> {
        self.sent.drain(..)
    }

    pub fn hear(&mut self, now: Time, front: usize, flow: Flow) {
        self.untaken -= flow.taken;
        self.waiting.insert(front, flow.waiting);
        self.carried.push_back((now, flow.carried));
        self.lately += flow.carried;
    }

    /// To be called before bulk is sent.
    pub fn advance(&mut self, now: Time) {
        while let Some((_, bytes)) = self.carried.pop_front_if(|(at, _)| now - *at >= QUEUE * SPAN)
        {
            self.lately -= bytes;
        }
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
        let mut loads = Loads::default();
        let (mut receivers, mut carried, mut longest) = (0.., 0, 0);
        for now in (0..5000).map(|ms| Time(0) + Duration::from_millis(ms)) {
            let mut left = bytes_in_ms;
            while let Some((_, bytes)) = queue.front_mut().filter(|_| left > 0) {
                let part = left.min(*bytes);
                (*bytes, left, carried) = (*bytes - part, left - part, carried + part);
                queue.pop_front_if(|(_, bytes)| *bytes == 0);
            }
            loads.review(now, |peer| {
                let Peer::Node(NodeId(number)) = peer else { return None };
                let queued = queue.iter().find(|it| it.0 == number).map_or(0, |it| it.1);
                let bytes = stuck(number).map_or(queued, |_| MAP);
                Some(Backlog { bytes, is_held_by_receiver: stuck(number) == Some(true) })
            });
            loads.take_flow().into_iter().for_each(|flow| outflow.hear(now, 0, flow));
            outflow.advance(now);
            while let Some(number) = outflow.has_room().then(|| receivers.next()).flatten() {
                outflow.note_sent(NodeId(number).into(), MAP);
                queue.extend(stuck(number).is_none().then_some((number, MAP)));
            }
            outflow.drain_sent().for_each(|(to, bytes)| loads.add(now, to, bytes));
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
