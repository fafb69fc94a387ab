//! Keeps an overload at its source.
//!
//! While requests stand in a queue here, or on the way here, each answer gives its volume a *window*: the
//! most that it may have outstanding in the whole cluster. All volumes are given the same for their weight,
//! so one that asks for less than its share never waits. This is RCP (Dukkipati and McKeown, 2006) with a
//! window in place of a rate. As in CoDel (Nichols and Jacobson, 2012), a queue that soon passes does not count.
//!
//! A disk or a network that is merely slow has no queue, and a window would only leave it idle. So latency
//! is compared with that of the quicker requests among those that lately found few others here.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_wire::share::{self, DEFAULT_WEIGHT, Demand, Outstanding, Stamp};

use super::intake::Direction;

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
/// A request that has been here for this long is stalled, and is in nobody's way.
const STALLED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Congestion {
    /// The requests that have started and have no answer.
    present: Outstanding,
    /// For reads and for writes, the latest first.
    among_few: [[Duration; SAMPLES]; 2],
    period: Period,
    /// The answers in a second.
    rate: f64,
    queue_since: Option<Time>,
    /// For the default weight, in the units of [`share::cost`].
    window: Option<f64>,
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
    is_among_few: bool,
    /// On its way here, as far as its gateway can tell.
    queued_us: u32,
    /// What its volume had outstanding, scaled to the default weight.
    width: u32,
}

impl Congestion {
    /// A request is starting.
    pub fn start(&mut self, now: Time, demand: Demand) -> Visit {
        self.present.age(now, STALLED);
        let on_the_way = self.rate * f64::from(demand.queued_us) / 1e6;
        let is_among_few = f64::from(self.present.total()) + on_the_way < FEW;
        let width = (f64::from(demand.outstanding) / part(demand.weight.get())).clamped();
        Visit { stamp: self.present.add(1), is_among_few, queued_us: demand.queued_us, width }
    }

    /// It is being answered. It `took` some time here unless it was refused, or had been done before.
    pub fn finish(&mut self, now: Time, visit: Visit, way: Direction, took: Option<Duration>) {
        self.present.remove(visit.stamp, 1);
        let Some(took) = took else { return };
        let latency = took + Duration::from_micros(visit.queued_us.into());
        if visit.is_among_few {
            let samples = &mut self.among_few[way as usize];
            samples.copy_within(..SAMPLES - 1, 1);
            samples[0] = latency;
        }
        let period = &mut self.period;
        period.answers += 1;
        period.latencies += latency;
        let quickest = period.quickest[way as usize].get_or_insert(latency);
        *quickest = latency.min(*quickest);
        period.widest = period.widest.max(visit.width);
        if now - period.began >= PERIOD.0 && period.answers >= PERIOD.1 {
            self.review(now);
        }
    }

    /// For a volume of this weight. Nothing while there is no standing queue.
    pub fn window(&self, weight: u16) -> Option<u32> {
        self.window.map(|window| (window * part(weight)).clamped())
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

fn part(weight: u16) -> f64 {
    f64::from(weight) / f64::from(DEFAULT_WEIGHT)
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
                < congestion.window(DEFAULT_WEIGHT).unwrap_or(depth).clamp(1, depth)
            {
                count += 1;
                let demand = Demand { outstanding: count.div_ceil(VOLUMES), ..Demand::default() };
                queue.push_back((done(now), now, congestion.start(now, demand)));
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

    #[test]
    fn a_slow_disk_with_no_queue_is_given_all_that_tenants_have() {
        assert_eq!(outstanding(500, |now| now + 100 * MS), 500 * VOLUMES);
    }
}
