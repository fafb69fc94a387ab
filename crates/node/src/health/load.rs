//! How much the node has to do, which is the one excuse for being slow.

use std::mem::replace;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;

/// About how long load is remembered.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LoadMeter {
    /// The processor time of its own turns so far. Its crew's would excuse a slow disk.
    cpu: Duration,
    /// The time, the disk's work and the processor time, at the last reading.
    last: (Time, u64, Duration),
    /// Sums that fade, so that each is about a second's worth.
    recent_work: f64,
    recent_cpu: Duration,
    saturated_until: Time,
}

impl LoadMeter {
    pub fn handle_cpu_time(&mut self, used: Duration) {
        self.cpu = used;
    }

    /// Work has to queue for the disk.
    pub fn handle_queue(&mut self, now: Time) {
        self.saturated_until = now + MEMORY;
    }

    /// Takes the disk's `work` so far. Returns how much it does in a second, and whether the disk or
    /// the node has lately had all that it could do.
    pub fn read(&mut self, now: Time, work: u64) -> (u32, bool) {
        let (then, work_then, cpu_then) = replace(&mut self.last, (now, work, self.cpu));
        let kept = MEMORY.div_duration_f64(MEMORY + (now - then));
        self.recent_work = (self.recent_work + work.saturating_sub(work_then) as f64) * kept;
        self.recent_cpu = (self.recent_cpu + self.cpu.saturating_sub(cpu_then)).mul_f64(kept);
        (
            self.recent_work.clamped::<u32>(),
            now < self.saturated_until || self.recent_cpu * 2 > MEMORY,
        )
    }
}
