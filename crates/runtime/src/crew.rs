//! One sleep, and one alarm, for all the reactors of a thread.
//!
//! A reactor's datagrams and its disk wake the thread directly. Its links and its waker stay in its own
//! epoll, which is watched as a whole, since they seldom have news.

use std::io;
use std::time::Duration;

use ballast_map::Time;
use ballast_wire::Tempo;
use mio::event::Event;
use mio::{Registry, Token};

use crate::clock::cpu_time;
use crate::poller::Poller;
use crate::{Mailbox, Sender, Waker};

/// The thread's wait. Each reactor that has [joined](crate::Reactor::join) has a place in it.
pub struct Crew(Poller);

/// A reactor's place.
pub(crate) struct Berth {
    pub registry: Registry,
    place: usize,
}

/// What has woken the thread for a reactor, which must be [told](crate::Reactor::handle_call).
pub struct Call<'a> {
    pub(crate) source: Source,
    pub(crate) event: &'a Event,
}

#[derive(Clone, Copy)]
pub(crate) enum Source {
    Datagrams,
    /// Those at spare ports. It must follow the one above.
    MoreDatagrams,
    Disk,
    Rest,
}

const SOURCES: [Source; 4] = [Source::Datagrams, Source::MoreDatagrams, Source::Disk, Source::Rest];

impl Berth {
    pub fn token(&self, source: Source) -> Token {
        Token(self.place * SOURCES.len() + source as usize)
    }
}

impl Crew {
    /// One with no reactors yet.
    pub fn new() -> io::Result<Self> {
        Poller::new().map(Self)
    }

    pub(crate) fn berth(&self, place: usize) -> io::Result<Berth> {
        Ok(Berth { registry: self.0.registry().try_clone()?, place })
    }

    /// A way for other threads to end the wait.
    pub fn waker(&self) -> Waker {
        self.0.waker.clone()
    }

    /// A queue from other threads, each of whose items ends a wait.
    pub fn mailbox<T>(&self) -> (Sender<T>, Mailbox<T>) {
        self.0.waker.mailbox()
    }

    /// The processor time that the thread has used, other than for polling.
    pub fn working_time(&self) -> Duration {
        cpu_time().saturating_sub(self.0.polled)
    }

    /// Sleeps until some place has a call, or until `deadline`. Returns the time by which all have been made.
    pub fn wait(
        &mut self,
        deadline: Time,
        tempo: Tempo,
        mut call: impl FnMut(usize, Call),
    ) -> io::Result<Time> {
        self.0.wait(deadline, tempo, |token, event| {
            call(token / SOURCES.len(), Call { source: SOURCES[token % SOURCES.len()], event });
        })
    }

    /// How to wait for two reactors at once: in the way of the one that is in more of a hurry.
    pub fn join_tempos(one: Tempo, other: Tempo) -> Tempo {
        use Tempo::{Batch, Poll, Prompt};
        match (one, other) {
            (Poll { until: one }, Poll { until: other }) => Poll { until: one.max(other) },
            (poll @ Poll { .. }, _) | (_, poll @ Poll { .. }) => poll,
            (Batch { period: one }, Batch { period: other }) => Batch { period: one.min(other) },
            (Prompt, _) | (_, Prompt) => Prompt,
        }
    }
}
