//! When sleeping until the next input is not the best way to wait.
//!
//! Waking a thread costs as much as several requests, and so does each write to a socket. At the
//! two extremes of load one of these is pure waste:
//!
//! - A guest that waits for each answer before it sends its next request waits through two of the
//!   lane's wake-ups every time. The lane then polls, and so does the node that it has asked.
//! - When writes stand in long queues at the nodes, hurrying the next one there gains nothing. The
//!   lane then takes fewer and larger turns, and the nodes, which get larger batches, go faster.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_wire::Tempo;

/// A request that follows the last answer this closely was waiting for it.
const PROMPT: Duration = Duration::from_micros(150);
/// Requests that arrive at random all but never do so this many times running.
const LOCKSTEP: u32 = 16;

const WINDOW: Duration = Duration::from_millis(10);
/// No write counts for longer than this, so that a few behind a sick disk do not pass for a queue.
const MAX_COUNTED_WAIT: Duration = Duration::from_millis(5);
/// More writes in flight than this are a queue.
const QUEUE: u32 = 48;
const PERIOD_FOR_EACH: Duration = Duration::from_micros(16);
const MAX_PERIOD: Duration = Duration::from_micros(800);

#[derive(Default)]
pub struct BatchTimer {
    last_answer: Time,
    last_event: Time,
    /// How many requests running were alone, prompt and soon answered.
    lockstep: u32,
    window_start: Time,
    /// The latencies of this window's writes, added up.
    waited: Duration,
    /// The mean number of writes in flight in the last window.
    in_flight: u32,
}

impl BatchTimer {
    pub fn handle_request(&mut self, now: Time, is_alone: bool) {
        let is_in_step = is_alone && now - self.last_answer <= PROMPT;
        self.lockstep = if is_in_step { self.lockstep.saturating_add(1) } else { self.stumble() };
        self.last_event = now;
    }

    pub fn handle_answer(&mut self, now: Time, latency: Duration, is_write: bool) {
        (self.last_answer, self.last_event) = (now, now);
        if latency > Tempo::MAX_POLL {
            self.lockstep = self.stumble();
        }
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            self.in_flight = self.waited.div_duration_f64(elapsed).clamped::<u32>();
            (self.window_start, self.waited) = (now, Duration::ZERO);
        }
        if is_write {
            self.waited += latency.min(MAX_COUNTED_WAIT);
        }
    }

    pub fn is_in_lockstep(&self) -> bool {
        self.lockstep >= LOCKSTEP
    }

    pub fn tempo(&self, is_awaiting_answer: bool) -> Tempo {
        if self.is_in_lockstep() {
            let patience = if is_awaiting_answer { Tempo::MAX_POLL } else { PROMPT };
            Tempo::Poll { until: self.last_event + patience }
        } else if self.in_flight > QUEUE && is_awaiting_answer {
            let period = (PERIOD_FOR_EACH * (self.in_flight - QUEUE)).min(MAX_PERIOD);
            Tempo::Batch { period }
        } else {
            Tempo::Prompt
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

    /// The tempo after 0.1 s of writes, one every `gap` µs, each of which takes `latency` µs.
    fn after(gap: u64, latency: u64) -> Tempo {
        let requests = (0..100_000).step_by(gap.exact::<usize>());
        let mut events: Vec<_> =
            requests.flat_map(|at| [(at, true), (at + latency, false)]).collect();
        events.sort_unstable();
        let (mut batch_timer, mut in_flight) = (BatchTimer::default(), 0);
        for (at, is_request) in events.into_iter().take_while(|(at, _)| *at < 100_000) {
            if is_request {
                batch_timer.handle_request(Time(at * 1000), in_flight == 0);
                in_flight += 1;
            } else {
                batch_timer.handle_answer(Time(at * 1000), Duration::from_micros(latency), true);
                in_flight -= 1;
            }
        }
        batch_timer.tempo(true)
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
        assert_eq!(after(250, 50_000), Tempo::Prompt, "a sick disk is not a queue");
    }
}
