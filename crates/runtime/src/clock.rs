//! The monotonic clock, and an alarm on it that is finer than epoll's milliseconds.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// Counts time spent suspended, so that a lease cannot outlive its term on a sleeping machine.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec.exact::<u64>() * NANOS_PER_SECOND + time.tv_nsec.exact::<u64>())
}

/// The processor time that the calling thread has used. Unlike [`now`], it takes a system call.
pub fn cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec.exact::<u64>(), time.tv_nsec.exact::<u32>())
}

/// Becomes readable no later than the last deadline that it was given.
///
/// Deadlines mostly move later, as answers arrive in time. To follow every move would cost a system
/// call in each turn, and to follow none would wake the thread for requests that have had their answers.
/// So the alarm is put off once it would ring in the first quarter of the wait.
pub(crate) struct Alarm {
    timer: OwnedFd,
    set_for: Time,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self { timer: timerfd_create(TimerfdClockId::Boottime, flags)?, set_for: Time::NEVER })
    }

    pub fn ring_by(&mut self, now: Time, deadline: Time) -> io::Result<()> {
        let soonest = if crate::x('a') { Time(now.0 + (deadline.0 - now.0) / 4) } else { Time(0) };
        if !(soonest..=deadline).contains(&self.set_for) {
            let it_value = Timespec {
                tv_sec: (deadline.0 / NANOS_PER_SECOND).exact(),
                tv_nsec: (deadline.0 % NANOS_PER_SECOND).exact(),
            };
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.set_for = deadline;
        }
        Ok(())
    }

    pub fn handle_ring(&mut self) {
        self.set_for = Time::NEVER;
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}
