//! When sleeping until the next input is not the best way to wait.
//!
//! Waking a thread costs as much as several requests, and so does each write to a socket. At the
//! two extremes of load one of these is pure waste:
//!
//! - A guest that waits for each answer before it sends its next request waits through two of the
//!   lane's wake-ups every time. The lane then polls, and so does the node that it has asked.
//! - When every tenant's requests stand in long queues, hurrying the next one there gains nothing.
//!   The lane then spends that time on gathering work into fewer turns, and so may the nodes.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{ByPool, Time};
use ballast_wire::Tempo;
use ballast_wire::client::Haste;

/// A request that follows the last answer this closely was waiting for it. Until the lane polls,
/// that time includes its own wake-up as well as the guest's.
const PROMPT: Duration = Duration::from_micros(300);
/// Requests that arrive at random all but never do so this many times running.
const LOCKSTEP: u32 = 16;

const WINDOW: Duration = Duration::from_millis(10);
/// Answers are remembered for about this many windows.
const MEMORY: u32 = 8;
/// No request counts for longer than this, so that a few behind a sick disk do not pass for a queue.
const MAX_COUNTED_WAIT: Duration = Duration::from_millis(25);
/// More requests in flight than this are a queue.
const QUEUE: u32 = 48;
/// A volume with fewer in flight feels every delay, and is expected back for this long.
const SHALLOW: (f32, Duration) = (8.0, Duration::from_millis(500));
/// What a request may take without having stood in any queue.
const UNQUEUED: Duration = Duration::from_millis(1);
/// A read waits for two periods in all, and a write for three or four. They are counted as more, so
/// that the delay which batching adds cannot keep batching going.
const READ_PERIODS: u32 = 3;
const WRITE_PERIODS: u32 = 6;

/// How many of its requests a volume's latest ones have found in flight, on average.
#[derive(Clone, Copy, Default)]
pub(crate) struct Depth(f32);

impl Depth {
    const MEMORY: f32 = 32.0;

    /// Takes in what one more request has found.
    pub fn record(&mut self, in_flight: usize) -> Self {
        let in_flight = f32::from(in_flight.clamped::<u16>());
        self.0 += (in_flight - self.0) / Self::MEMORY;
        *self
    }
}

/// Chooses the tempo that suits one pool's volumes, and what it advises the nodes.
#[derive(Default)]
pub(crate) struct BatchTimer {
    last_answer: Time,
    last_event: Time,
    /// How many requests running were alone, prompt and soon answered.
    lockstep: u32,
    shallow_until: Time,
    overloaded_until: Time,
    window_start: Time,
    recent: Answers,
    /// What they could afford, as of the last window.
    period: Duration,
}

/// Sums over recent answers. A saturated disk answers in bursts, so one window would say little.
#[derive(Default)]
struct Answers {
    elapsed: Duration,
    latency: Duration,
    unqueued: Duration,
    periods: u32,
}

impl Answers {
    fn add(&mut self, latency: Duration, is_write: bool) {
        self.latency += latency.min(MAX_COUNTED_WAIT);
        self.unqueued += UNQUEUED;
        self.periods += if is_write { WRITE_PERIODS } else { READ_PERIODS };
    }

    /// Ends a window that has had an answer. Returns the period that these answers could afford.
    fn end_window(&mut self, length: Duration) -> Duration {
        self.elapsed += length.min(MEMORY * WINDOW);
        let has_queue = self.latency > self.elapsed * QUEUE;
        let period = self.latency.saturating_sub(self.unqueued) / self.periods;
        for sum in [&mut self.elapsed, &mut self.latency, &mut self.unqueued] {
            *sum -= *sum / MEMORY;
        }
        self.periods -= self.periods / MEMORY;
        if has_queue { period.min(Tempo::MAX_PERIOD) } else { Duration::ZERO }
    }
}

/// A lane batches only if every pool that it has lately used can afford that.
pub(crate) fn of_lane(timers: &ByPool<BatchTimer>, is_awaiting_answer: bool) -> Tempo {
    let latest = timers.iter().map(|it| it.last_event).max().unwrap_or_default();
    let in_use = timers.iter().filter(|it| {
        it.last_event == latest || it.last_event > Time(0) && latest - it.last_event < SHALLOW.1
    });
    let leisure = |tempo: &Tempo| match *tempo {
        Tempo::Poll { until } => (0, u64::MAX - until.0),
        Tempo::Batch { period } => (2, period.as_nanos().clamped()),
        _ => (1, 0),
    };
    in_use.map(|it| it.tempo(is_awaiting_answer)).min_by_key(leisure).expect("one is the latest")
}

impl BatchTimer {
    /// A volume of this depth has a request, which `is_alone` if the lane has no other for the pool.
    pub fn handle_request(&mut self, now: Time, is_alone: bool, volume: Depth) {
        let is_in_step = is_alone && now - self.last_answer <= PROMPT;
        self.lockstep = if is_in_step { self.lockstep.saturating_add(1) } else { self.stumble() };
        self.last_event = now;
        if volume.0 < SHALLOW.0 {
            self.shallow_until = now + SHALLOW.1;
        }
    }

    /// A command has to wait for its volume's window.
    pub fn handle_overload(&mut self, now: Time) {
        self.overloaded_until = now + MEMORY * WINDOW;
    }

    pub fn handle_answer(&mut self, now: Time, latency: Duration, is_write: bool) {
        (self.last_answer, self.last_event) = (now, now);
        if latency > Tempo::MAX_POLL {
            self.lockstep = self.stumble();
        }
        self.recent.add(latency, is_write);
        if now - self.window_start >= WINDOW {
            self.period = self.recent.end_window(now - self.window_start);
            self.window_start = now;
        }
    }

    /// What recent commands have taken, with each counted as no more than [`MAX_COUNTED_WAIT`].
    pub fn usual_latency(&self) -> Duration {
        let Answers { latency, unqueued, .. } = self.recent;
        UNQUEUED.mul_f64(latency.div_duration_f64(unqueued.max(UNQUEUED)))
    }

    /// What the next request tells its node.
    pub fn haste(&self) -> Haste {
        if self.lockstep >= LOCKSTEP {
            Haste::Lockstep
        } else if self.last_event < self.overloaded_until {
            Haste::Overloaded { period_us: self.period.as_micros().clamped() }
        } else if self.last_event < self.shallow_until {
            Haste::Ordinary
        } else {
            Haste::Queued { period_us: self.period.as_micros().clamped() }
        }
    }

    pub fn tempo(&self, is_awaiting_answer: bool) -> Tempo {
        match self.haste() {
            Haste::Lockstep => {
                let patience = if is_awaiting_answer { Tempo::MAX_POLL } else { PROMPT };
                Tempo::Poll { until: self.last_event + patience }
            }
            Haste::Queued { period_us: 1.. } | Haste::Overloaded { period_us: 1.. }
                if is_awaiting_answer =>
            {
                Tempo::Batch { period: self.period }
            }
            _ => Tempo::Prompt,
        }
    }

    /// One late request does not end a long run, but a few do.
    fn stumble(&self) -> u32 {
        self.lockstep.min(4 * LOCKSTEP) / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second of one volume's writes, one every `gap` µs, each of which takes `latency` µs.
    fn timer_after(gap: usize, latency: u64) -> BatchTimer {
        let requests = (0..1_000_000).step_by(gap);
        let mut events: Vec<_> =
            requests.flat_map(|at| [(at, true), (at + latency, false)]).collect();
        events.sort_unstable();
        let (mut timer, mut depth, mut in_flight) = (BatchTimer::default(), Depth::default(), 0);
        for (at, is_request) in events.into_iter().take_while(|(at, _)| *at < 1_000_000) {
            if is_request {
                timer.handle_request(Time(at * 1000), in_flight == 0, depth.record(in_flight));
                in_flight += 1;
            } else {
                timer.handle_answer(Time(at * 1000), Duration::from_micros(latency), true);
                in_flight -= 1;
            }
        }
        timer
    }

    fn after(gap: usize, latency: u64) -> Tempo {
        timer_after(gap, latency).tempo(true)
    }

    #[test]
    fn only_a_guest_in_lockstep_with_a_fast_cluster_is_polled_for() {
        assert!(matches!(after(350, 300), Tempo::Poll { .. }));
        assert_eq!(after(1000, 300), Tempo::Prompt);
        assert_eq!(after(5050, 5000), Tempo::Prompt);
    }

    #[test]
    fn only_a_deep_queue_is_batched_for() {
        assert!(matches!(after(25, 3000), Tempo::Batch { .. }));
        assert_eq!(after(25, 600), Tempo::Prompt);
        assert_eq!(after(1000, 200_000), Tempo::Prompt, "a sick disk is not a queue");
    }

    #[test]
    fn one_quiet_tenant_keeps_the_lane_and_its_nodes_prompt() {
        let mut timer = timer_after(25, 3000);
        timer.handle_request(timer.last_event, false, Depth::default().record(0));
        assert_eq!((timer.tempo(true), timer.haste()), (Tempo::Prompt, Haste::Ordinary));
    }
}
