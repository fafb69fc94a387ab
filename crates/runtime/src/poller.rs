//! One thread's sleep, and what ends it.

use std::collections::VecDeque;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_wire::Tempo;
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

use crate::Waker;
use crate::clock::{Alarm, cpu_time, now};

/// Tokens below this are links.
const FIRST_DAEMON_TOKEN: usize = 1 << 62;
const WAKER: Token = Token(usize::MAX - 1);
const ALARM: Token = Token(usize::MAX - 2);
pub const DISK: Token = Token(usize::MAX - 3);

const EVENTS_AT_ONCE: usize = 1024;
/// A thread that wakes this long after its deadline was paused or starved.
const OVERSLEPT: Duration = Duration::from_millis(2);

static MAY_POLL: AtomicBool = AtomicBool::new(true);

/// While this is off, every thread of the process sleeps where it would have polled.
pub fn allow_polling(is_allowed: bool) {
    MAY_POLL.store(is_allowed, Ordering::Relaxed);
}

/// News of a descriptor that the daemon registered, which is then worth reading and writing.
#[derive(Clone, Copy, Debug)]
pub struct Ready {
    /// What the descriptor was registered with.
    pub token: u64,
    /// An error counts too.
    pub hung_up: bool,
}

pub struct Poller {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    /// When events were last gathered.
    woke: Time,
    /// The processor time spent on polling, which is no sign of work.
    pub polled: Duration,
    pub waker: Waker,
    pub ready: VecDeque<Ready>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let (poll, alarm) = (Poll::new()?, Alarm::new()?);
        let registry = poll.registry();
        registry.register(&mut SourceFd(&alarm.as_fd().as_raw_fd()), ALARM, Interest::READABLE)?;
        let waker = Waker::new(registry, WAKER)?;
        let events = Events::with_capacity(EVENTS_AT_ONCE);
        Ok(Self {
            poll,
            events,
            alarm,
            woke: Time(0),
            polled: Duration::ZERO,
            waker,
            ready: VecDeque::new(),
        })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Has another epoll become readable whenever this one has events.
    pub fn report_to(&self, other: &Registry, token: Token) -> io::Result<()> {
        other.register(&mut SourceFd(&self.poll.as_raw_fd()), token, Interest::READABLE)
    }

    pub fn stop_reporting_to(&self, other: &Registry) -> io::Result<()> {
        other.deregister(&mut SourceFd(&self.poll.as_raw_fd()))
    }

    /// Returns the time, by which every event has been passed on.
    pub fn wait(
        &mut self,
        deadline: Time,
        tempo: Tempo,
        mut on_link: impl FnMut(usize, &Event),
    ) -> io::Result<Time> {
        let mut has_events = false;
        match tempo {
            Tempo::Poll { until }
                if MAY_POLL.load(Ordering::Relaxed) && until.min(deadline) > now() =>
            {
                let before = cpu_time();
                has_events = self.spin(until.min(deadline), &mut on_link)?;
                self.polled += cpu_time() - before;
            }
            // Those who send to us meanwhile are spared waking us, too.
            Tempo::Batch { period } => {
                let (now, next_turn) = (now(), self.woke + period);
                // Work that is left over goes on at once, and new input goes on gathering.
                if deadline <= self.woke && now < next_turn {
                    return Ok(now);
                }
                thread::sleep(next_turn - now);
            }
            _ => {}
        }
        self.woke = if has_events { now() } else { self.sleep(deadline, &mut on_link)? };
        Ok(self.woke)
    }

    /// Says whether anything came.
    fn spin(&mut self, until: Time, on_link: &mut impl FnMut(usize, &Event)) -> io::Result<bool> {
        while now() < until {
            // Whoever we have just woken may have been put on this core.
            thread::yield_now();
            self.gather(false, on_link)?;
            if !self.events.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn sleep(
        &mut self,
        deadline: Time,
        on_link: &mut impl FnMut(usize, &Event),
    ) -> io::Result<Time> {
        let before = now();
        let sleep = deadline > before;
        if sleep {
            self.alarm.ring_by(before, deadline)?;
        }
        self.gather(sleep, on_link)?;
        let after = now();
        if after - deadline.max(before) <= OVERSLEPT {
            return Ok(after);
        }
        // Timers must not blame a peer whose answer came while we were not running.
        self.gather(false, on_link)?;
        Ok(now())
    }

    pub fn gather(
        &mut self,
        mut sleep: bool,
        on_link: &mut impl FnMut(usize, &Event),
    ) -> io::Result<()> {
        loop {
            match self.poll.poll(&mut self.events, (!sleep).then_some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
                Ok(()) if self.sort_events(on_link) < EVENTS_AT_ONCE => return Ok(()),
                Ok(()) => {}
            }
            sleep = false;
        }
    }

    fn sort_events(&mut self, on_link: &mut impl FnMut(usize, &Event)) -> usize {
        for event in &self.events {
            match event.token() {
                WAKER => self.waker.handle_wake(),
                ALARM => self.alarm.handle_ring(),
                DISK => {}
                Token(link @ ..FIRST_DAEMON_TOKEN) => on_link(link, event),
                Token(token) => {
                    let token = (token - FIRST_DAEMON_TOKEN) as u64;
                    let hung_up = event.is_error() || event.is_read_closed();
                    self.ready.push_back(Ready { token, hung_up });
                }
            }
        }
        self.events.iter().count()
    }
}

pub fn daemon_token(token: u64) -> Token {
    assert!(token < FIRST_DAEMON_TOKEN as u64);
    Token(FIRST_DAEMON_TOKEN + token.exact::<usize>())
}
