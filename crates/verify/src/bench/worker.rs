//! One thread of the generator. It sends each request when it is due, whatever is outstanding.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::num::NonZeroU64;
use std::os::fd::OwnedFd;
use std::time::Duration;

use ballast_cast::Cast;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::Control;
use super::record::{Kind, Sample};
use super::stream::Stream;
use super::workload::{Pace, Source};

/// Waking takes tens of microseconds, so the thread stays awake this close to an arrival.
const WAKE_EARLY: Duration = Duration::from_micros(70);
const REPORT_EVERY: Duration = Duration::from_millis(50);
/// Bounds how long a generator that is behind leaves its sockets unread.
const ARRIVALS_AT_ONCE: usize = 256;

pub struct Job<'a> {
    pub stream: &'a mut Stream,
    pub source: Source<'a>,
    pub watches_output: bool,
}

pub struct Worker<'a> {
    control: &'a Control<'a>,
    jobs: Vec<Job<'a>>,
    epoll: OwnedFd,
    arrivals: BinaryHeap<Reverse<(Duration, usize)>>,
    /// Jobs that may have something to send.
    touched: Vec<usize>,
    recent: Vec<Sample>,
    last_answer: Duration,
}

impl<'a> Worker<'a> {
    pub fn run(control: &'a Control, jobs: Vec<Job<'a>>) -> io::Result<()> {
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        let mut worker = Self {
            control,
            touched: (0..jobs.len()).collect(),
            jobs,
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            arrivals: BinaryHeap::new(),
            recent: Vec::new(),
            last_answer: Duration::ZERO,
        };
        for index in 0..worker.jobs.len() {
            if let Some(socket) = worker.jobs[index].stream.socket() {
                epoll::add(
                    &worker.epoll,
                    socket,
                    EventData::new_u64(index as u64),
                    EventFlags::IN,
                )?;
            }
            worker.schedule(index);
        }
        worker.work()
    }

    fn work(&mut self) -> io::Result<()> {
        let mut events = Vec::with_capacity(256);
        let mut next_report = Duration::ZERO;
        loop {
            self.admit_arrivals();
            self.send()?;
            let now = self.control.elapsed();
            if now >= next_report {
                next_report = now + REPORT_EVERY;
                if self.report(now) {
                    return Ok(());
                }
            }
            let next = self.arrivals.peek().map_or(next_report, |next| next.0.0);
            let sleep = next.saturating_sub(WAKE_EARLY).min(next_report).saturating_sub(now);
            let sleep = sleep.try_into().map_err(io::Error::other)?;
            rustix::io::retry_on_intr(|| {
                epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&sleep))
            })?;
            events.drain(..).for_each(|event| self.receive(event.data.u64().exact::<usize>()));
        }
    }

    fn schedule(&mut self, index: usize) {
        if let Pace::Rate(_) = self.control.workload.pace {
            let due = Duration::try_from_secs_f64(self.jobs[index].source.next_arrival());
            self.arrivals.push(Reverse((due.unwrap_or(Duration::MAX), index)));
        }
    }

    fn admit_arrivals(&mut self) {
        let (now, end) = (self.control.elapsed(), self.control.end());
        for _ in 0..ARRIVALS_AT_ONCE {
            let next = self.arrivals.peek().filter(|next| next.0.0 <= now);
            let Some(&Reverse((due, index))) = next else { return };
            self.arrivals.pop();
            if due < end {
                let job = &mut self.jobs[index];
                job.stream.arrive(&mut job.source, due, self.control.workload.batch);
                job.stream.books.trace.push(Kind::Lateness, Sample::new(due, now));
                self.touched.push(index);
                self.schedule(index);
            }
        }
    }

    fn receive(&mut self, index: usize) {
        let stream = &mut self.jobs[index].stream;
        if let Err(error) = stream.receive(self.control.start, &mut self.recent) {
            stream.fail(self.control.elapsed(), &error.to_string());
        }
        self.touched.push(index);
    }

    fn send(&mut self) -> io::Result<()> {
        let control = self.control;
        for index in self.touched.drain(..) {
            let Job { stream, source, watches_output } = &mut self.jobs[index];
            if let (Pace::Depth(depth), now) = (control.workload.pace, control.elapsed()) {
                while stream.socket().is_some()
                    && stream.outstanding() < depth
                    && now < control.end()
                    && !(control.sweeps_once && source.has_swept())
                {
                    stream.arrive(source, now, control.workload.batch);
                }
            }
            if let Err(error) = stream.send() {
                stream.fail(control.elapsed(), &error.to_string());
            }
            if let Some(socket) = stream.socket().filter(|_| stream.is_blocked() != *watches_output)
            {
                *watches_output = !*watches_output;
                let output = if *watches_output { EventFlags::OUT } else { EventFlags::empty() };
                let data = EventData::new_u64(index as u64);
                epoll::modify(&self.epoll, socket, data, EventFlags::IN | output)?;
            }
        }
        Ok(())
    }

    /// Publishes progress, and says whether the thread is finished.
    fn report(&mut self, now: Duration) -> bool {
        if !self.recent.is_empty() {
            self.last_answer = now;
        }
        self.control.publish(&mut self.recent);
        let waiting_since =
            if self.control.sweeps_once { self.last_answer } else { self.control.end() };
        let mut busy = self.jobs.iter_mut().filter(|job| job.stream.outstanding() > 0);
        if now.saturating_sub(waiting_since) > self.control.patience {
            busy.for_each(|job| job.stream.fail(now, "requests were never answered"));
            return true;
        }
        let all_sent = self.arrivals.peek().is_none_or(|next| next.0.0 >= waiting_since);
        now >= waiting_since && all_sent && busy.next().is_none()
    }
}
