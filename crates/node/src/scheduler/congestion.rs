//! Keeps an overload at its source.
//!
//! While requests stand in a queue here, or on the way here, each answer gives its volume a *window*: the
//! most that it may have outstanding in the whole cluster. It goes by the volume's weight and by what it has
//! lately used, so one that asks for less than its share never waits. This is RCP (Dukkipati and McKeown, 2006)
//! with a window in place of a rate. As in CoDel (Nichols and Jacobson, 2012), a queue that soon passes does not count.
//!
//! Most of a node's writes come through other primaries. So it tells those its windows, and they name them too.
//!
//! A disk or a network that is merely slow has no queue, and a window would only leave it idle. So latency
//! is compared with that of the quicker requests among those that lately found few others here.
//!
//! The first requests of an overload find few here too, but meet its queue at a backup or in a socket. If
//! they set the standard, it would allow so long a queue that no later request could correct it. So one
//! that a crowd has joined by its end counts only if there is no sign that the load brought that crowd.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, Time};
use ballast_wire::share::{self, Allotment, Claim, Demand, Outstanding, Stamp};
use rustc_hash::FxHashMap;

use super::intake::Direction;
use super::surge::{Arrivals, Reading};

/// So many requests at once are no queue, however long they take.
const FEW: f64 = 16.0;
/// Latency may be twice what it is among few, and this. A shorter queue would leave nodes idle at times.
const QUEUE: Duration = Duration::from_millis(10);
/// Latency is averaged over at least this long, and so many answers.
const PERIOD: (Duration, u32) = (Duration::from_millis(10), 8);
/// A queue stands once it has lasted this long.
const STANDS_AFTER: Duration = Duration::from_millis(100);
/// It is over once there is room for so many times as much.
const AMPLE_ROOM: f64 = 4.0;
/// The latency among few is taken from so many of them.
const SAMPLES: usize = 8;
/// So many are quicker, by luck or from a cache. The slower ones may have waited for a busy backup.
const QUICKER: usize = 2;
/// How soon they fade while a queue stands.
const MEMORY: Duration = Duration::from_secs(1);
/// The usual rank is averaged over about so many requests.
const RANKS: f64 = 32.0;
/// A request that has been here for this long is stalled, and is in nobody's way.
const STALLED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Congestion {
    /// The requests that have started and have no answer.
    present: Outstanding,
    /// For reads and for writes, the latest first.
    among_few: [[Duration; SAMPLES]; 2],
    arrivals: Arrivals,
    /// Until when some node is taken to be naming windows.
    overloaded_until: Time,
    period: Period,
    /// The answers in a second.
    rate: f64,
    queue_since: Option<Time>,
    /// As in an [`Allotment`].
    window: Option<f64>,
    /// The mean [rank](Claim::rank) behind the latest requests.
    usual_rank: f64,
    /// Those of the backups that have a queue, and when each was heard.
    backups: FxHashMap<NodeId, (Allotment, Time)>,
}

#[derive(Default)]
struct Period {
    began: Time,
    answers: u32,
    latencies: Duration,
    /// Of reads and of writes.
    quickest: [Option<Duration>; 2],
    /// The most that any of their volumes had outstanding when it sent them.
    widest: u32,
}

/// How things stood when a request started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Visit {
    stamp: Stamp,
    arrivals: Reading,
    is_among_few: bool,
    /// On its way here, as far as its gateway can tell.
    queued_us: u32,
    /// See [`Turn::overstay`](super::Turn::overstay).
    overstay: Duration,
    /// What its volume had outstanding, scaled to the default weight and the usual rank.
    width: u32,
}

impl Congestion {
    /// A request is starting.
    pub fn start(&mut self, now: Time, demand: Demand, overstay: Duration) -> Visit {
        self.present.age(now, STALLED);
        let on_the_way = self.rate * f64::from(demand.queued_us) / 1e6;
        let is_among_few = f64::from(self.present.total()) + on_the_way < FEW;
        let claim = demand.claim();
        self.usual_rank += (f64::from(claim.rank) - self.usual_rank) / RANKS;
        let width =
            (f64::from(demand.outstanding) / claim.part(self.usual_rank.clamped())).clamped();
        if demand.has_window {
            self.overloaded_until = now + MEMORY;
        }
        let (stamp, arrivals) = (self.present.add(1), self.arrivals.add(now));
        Visit { stamp, arrivals, is_among_few, queued_us: demand.queued_us, overstay, width }
    }

    /// It is being answered. It `took` some time here unless it was refused, or had been done before.
    pub fn finish(&mut self, now: Time, visit: Visit, way: Direction, took: Option<Duration>) {
        self.present.remove(visit.stamp, 1);
        let Some(took) = took else { return };
        let latency = took + Duration::from_micros(visit.queued_us.into());
        if visit.is_among_few && !self.has_met_overload(now, visit, took) {
            let samples = &mut self.among_few[way as usize];
            samples.copy_within(..SAMPLES - 1, 1);
            samples[0] = latency;
        }
        let period = &mut self.period;
        period.answers += 1;
        period.latencies += latency + visit.overstay;
        let quickest = period.quickest[way as usize].get_or_insert(latency);
        *quickest = latency.min(*quickest);
        period.widest = period.widest.max(visit.width);
        if now - period.began >= PERIOD.0 && period.answers >= PERIOD.1 {
            self.review(now);
        }
    }

    /// A disk that turns slow gathers a crowd too, but with no more requests coming than before.
    fn has_met_overload(&self, now: Time, visit: Visit, took: Duration) -> bool {
        f64::from(self.present.total()) >= FEW
            && (now < self.overloaded_until || self.arrivals.have_surged(visit.arrivals, took))
    }

    /// The least that this node or any of a request's `members` allows. Nothing if none has a standing queue.
    pub fn window<'a>(
        &self,
        now: Time,
        claim: Claim,
        members: impl FnOnce() -> &'a [NodeId],
    ) -> Option<u32> {
        let members = if self.backups.is_empty() { &[] } else { members() };
        let heard = members.iter().filter_map(|node| self.backups.get(node));
        let fresh =
            heard.filter(|(_, then)| now - *then < STALLED).map(|(allotment, _)| *allotment);
        fresh.chain(self.allotment()).map(|it| it.window_for(claim)).min()
    }

    /// This node's own. Nothing while it has no standing queue.
    pub fn allotment(&self) -> Option<Allotment> {
        Some(Allotment::new(self.window?, self.usual_rank))
    }

    /// What this node tells its primaries. If it is sent no requests, it cannot find that its queue is over.
    pub fn tell(&self, now: Time) -> Option<Allotment> {
        self.allotment().filter(|_| self.has_queue(now))
    }

    pub fn hear(&mut self, now: Time, backup: NodeId, allotment: Option<Allotment>) {
        match allotment {
            Some(allotment) => self.backups.insert(backup, (allotment, now)),
            None => self.backups.remove(&backup),
        };
    }

    /// Whether requests were lately found in a queue, however new.
    pub fn has_queue(&self, now: Time) -> bool {
        (self.queue_since.is_some() || self.window.is_some()) && now - self.period.began < STALLED
    }

    fn review(&mut self, now: Time) {
        let period =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        let length = now - period.began;
        self.rate = f64::from(period.answers) / length.as_secs_f64();
        // Many reads are answered from memory, and say nothing of the disk. So the slower kind decides.
        let [reads, writes] = self.among_few.map(|mut it| *it.select_nth_unstable(QUICKER).1);
        let target = reads.max(writes) * 2 + QUEUE;
        // How many times as much there is room for. By Little's law, few requests add up to the second.
        let room = (target * period.answers).max(length.mul_f64(FEW));
        let room = room.div_duration_f64(period.latencies).min(AMPLE_ROOM);
        self.queue_since = (room < 1.0).then(|| self.queue_since.unwrap_or(now));
        let stands = self.queue_since.is_some_and(|since| now - since >= STANDS_AFTER);
        let widest = f64::from(period.widest.max(1));
        let Some(old) = self.window.or(stands.then_some(widest)) else { return };
        // One period is a poor sample, so the window goes half of the way. It may also have missed the
        // widest volume, so a window that seems to hold nobody shrinks only for a queue that stands.
        let may_shrink = stands || room < 1.0 && widest >= old;
        let new = (old * widest * room).sqrt().max(if may_shrink { 0.0 } else { old });
        if may_shrink {
            self.doubt_samples(length, period.quickest);
        }
        self.window = (room < AMPLE_ROOM || new < 3.0 * widest).then_some(new);
    }

    /// Even a request among few may have met a queue, at a backup. So while one stands, the samples
    /// fade, but only as far as some request has shown to be possible.
    fn doubt_samples(&mut self, elapsed: Duration, quickest: [Option<Duration>; 2]) {
        let kept = share::fading(elapsed, MEMORY);
        for (samples, quickest) in self.among_few.iter_mut().zip(quickest) {
            let Some(quickest) = quickest else { continue };
            samples.iter_mut().for_each(|it| *it = it.mul_f64(kept).max(quickest).min(*it));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const VOLUMES: u32 = 8;

    /// Volumes that would each keep `depth` requests outstanding, for three seconds. `done` says when a
    /// request that starts now is answered. Returns how many are outstanding in the end.
    fn outstanding(depth: u32, mut done: impl FnMut(Time) -> Time) -> u32 {
        let (mut congestion, mut queue) = (Congestion::default(), VecDeque::new());
        let mut count = 0;
        for now in (0..30_000).map(|step| Time(0) + MS * step / 10) {
            while let Some((_, began, visit)) = queue.pop_front_if(|(at, _, _)| *at <= now) {
                congestion.finish(now, visit, Direction::Write, Some(now - began));
                count -= 1;
            }
            while count / VOLUMES
                < congestion
                    .allotment()
                    .map_or(depth, |it| it.window_for(Claim::default()))
                    .clamp(1, depth)
            {
                count += 1;
                let demand = Demand { outstanding: count.div_ceil(VOLUMES), ..Demand::default() };
                queue.push_back((done(now), now, congestion.start(now, demand, Duration::ZERO)));
            }
        }
        count
    }

    #[test]
    fn a_queue_is_cut_to_what_is_soon_worked_off() {
        let mut free = Time(0);
        let count = outstanding(500, |now| {
            free = free.max(now) + MS / 10;
            free
        });
        assert!((50..500).contains(&count), "{count}");
    }

    /// As when its first requests wait at a backup that the same overload has reached.
    #[test]
    fn the_first_requests_of_an_overload_do_not_set_the_standard() {
        let mut free = Time(0) + 100 * MS;
        let count = outstanding(500, |now| {
            free = free.max(now) + MS / 10;
            free
        });
        assert!((50..500).contains(&count), "{count}");
    }

    #[test]
    fn a_slow_disk_with_no_queue_is_given_all_that_tenants_have() {
        assert_eq!(outstanding(500, |now| now + 100 * MS), 500 * VOLUMES);
    }
}
