//! The relay itself: it sorts parcels between its host's daemons and the trunks to other hosts.
//!
//! A trunk is dialled *from* the port that the relay listens on. So a connection's address says which
//! relay made it, with no greeting to forge, and two dials that cross become one connection.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, mem};

use ballast_map::Time;
use ballast_wire::Tempo;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use rustc_hash::FxHashMap;
use slab::Slab;
use socket2::{Domain, Socket, Type};

use super::parcel::{Kind, Label, Parcel, parcels};
use super::pipe::{self, BEAT_AFTER, Pipe, SCRATCH_LEN};
use crate::net::socket;
use crate::poller::{Poller, daemon_token};
use crate::{Waker, now};

/// Strangers can hold no more descriptors than this. Hosts beyond it are reached by direct links.
const MOST_PIPES: usize = 4096;
const DIAL_AGAIN: Duration = Duration::from_millis(500);
/// A turn shorter than this was a light one, and nothing is gained by resting after it.
const LIGHT_TURN: Duration = Duration::from_micros(100);

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error("{0} will not do for a relay: other hosts must be able to dial exactly this address")]
    Vague(SocketAddr),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct Relay {
    address: SocketAddr,
    longest_rest: Duration,
    poller: Poller,
    /// For daemons, and for other relays.
    listeners: [Socket; 2],
    ends: Slab<End>,
    by_name: FxHashMap<Name, usize>,
    dialled: FxHashMap<SocketAddr, Time>,
    scratch: Vec<u8>,
    tempo: Tempo,
    next_turn: Time,
    counts: RelayCounts,
}

/// Parcels that a relay has passed on, and those that it has given back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayCounts {
    pub passed: u64,
    pub returned: u64,
}

/// A pipe, and who is at its other end.
struct End {
    pipe: Pipe,
    name: Name,
    /// When to send a beat, unless something else has gone by then.
    beat_due: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Name {
    /// A daemon that has yet to claim its postbox.
    Newcomer,
    Postbox(u64),
    Trunk(SocketAddr),
}

impl Relay {
    pub fn bind(address: SocketAddr, longest_rest: Duration) -> Result<Self, RelayError> {
        if address.ip().is_unspecified() || address.port() == 0 {
            return Err(RelayError::Vague(address));
        }
        let listeners = listen(address).map_err(|cause| RelayError::Listen { address, cause })?;
        let poller = Poller::new()?;
        for (token, listener) in (0..).zip(&listeners) {
            let source = &mut SourceFd(&listener.as_raw_fd());
            poller.registry().register(source, daemon_token(token), Interest::READABLE)?;
        }
        Ok(Self {
            address,
            longest_rest,
            poller,
            listeners,
            ends: Slab::new(),
            by_name: FxHashMap::default(),
            dialled: FxHashMap::default(),
            scratch: vec![0; SCRATCH_LEN],
            tempo: Tempo::Prompt,
            next_turn: Time::NEVER,
            counts: RelayCounts::default(),
        })
    }

    pub fn waker(&self) -> Waker {
        self.poller.waker.clone()
    }

    /// Since it was last asked.
    pub fn take_counts(&mut self) -> RelayCounts {
        mem::take(&mut self.counts)
    }

    /// Waits for something to do, or until `deadline`. Then it reads each pipe once, and writes each
    /// once.
    pub fn turn(&mut self, deadline: Time) -> io::Result<()> {
        let began = self.poller.wait(deadline.min(self.next_turn), self.tempo, |key, event| {
            if let Some(end) = self.ends.get_mut(key) {
                end.pipe.handle_event(event);
            }
        })?;
        while let Some(ready) = self.poller.ready.pop_front() {
            self.accept_all(began, ready.token as usize);
        }
        let stuck =
            self.ends.iter_mut().flat_map(|(_, end)| end.pipe.handle_polled(began)).collect();
        self.give_back(began, stuck);
        let mut scratch = mem::take(&mut self.scratch);
        // Trunks first, so that none is thought silent whose answer is waiting to be read.
        for trunks in [true, false] {
            let is_due =
                |end: &End| end.pipe.is_unread && matches!(end.name, Name::Trunk(_)) == trunks;
            for key in self.keys_where(is_due) {
                self.read(began, key, &mut scratch);
            }
        }
        self.scratch = scratch;
        for key in self.keys_where(|end| end.pipe.has_output() || end.beat_due <= began) {
            self.write(key);
        }
        let has_work = |pipe: &Pipe| pipe.is_unread || pipe.has_output() && !pipe.is_blocked();
        let due = |end: &End| if has_work(&end.pipe) { Time(0) } else { end.beat_due };
        self.next_turn = self.ends.iter().map(|(_, end)| due(end)).min().unwrap_or(Time::NEVER);
        self.tempo = tempo_after(now() - began, self.longest_rest);
        Ok(())
    }

    fn keys_where(&self, wanted: impl Fn(&End) -> bool) -> Vec<usize> {
        self.ends.iter().filter(|(_, end)| wanted(end)).map(|(key, _)| key).collect()
    }

    /// These were entrusted to another relay, which has stopped or died.
    fn give_back(&mut self, now: Time, mut stuck: Vec<u8>) {
        for parcel in parcels(&mut stuck) {
            self.counts.returned += 1;
            self.pass_on(now, Name::Postbox(parcel.label.destination().postbox), &parcel);
        }
    }

    fn read(&mut self, now: Time, key: usize, scratch: &mut [u8]) {
        match self.ends[key].pipe.read(now, scratch) {
            Ok(whole) => parcels(whole).for_each(|parcel| self.sort(now, key, parcel)),
            Err(error) => self.close(key, &error),
        }
    }

    fn write(&mut self, key: usize) {
        let End { pipe, beat_due, .. } = &mut self.ends[key];
        *beat_due = Time::NEVER;
        if !pipe.has_output() {
            pipe.push(&Label::beat(), &[]);
        }
        if let Err(error) = pipe.flush(self.poller.registry()) {
            self.close(key, &error);
        }
    }

    fn sort(&mut self, now: Time, from: usize, mut parcel: Parcel) {
        let postbox = Name::Postbox(parcel.label.destination().postbox);
        let End { name, beat_due, pipe } = &mut self.ends[from];
        // A pipe that is not being emptied gets nothing back, or a stranger could fill it.
        let (source, takes_returns) = (*name, !pipe.is_blocked());
        let to = match (parcel.label.kind(), source) {
            (Kind::Claim, Name::Newcomer) => {
                (*name, *beat_due) = (postbox, now);
                self.by_name.insert(postbox, from);
                return;
            }
            (Kind::Beat | Kind::Claim, _) | (_, Name::Newcomer) => return,
            (_, Name::Postbox(_)) => Name::Trunk(parcel.label.relay()),
            (_, Name::Trunk(address)) => {
                parcel.label.set_relay(address);
                postbox
            }
        };
        *beat_due = (*beat_due).min(now + BEAT_AFTER);
        if self.pass_on(now, to, &parcel) {
            self.counts.passed += 1;
        } else if parcel.label.kind() == Kind::Outward && takes_returns {
            self.counts.returned += 1;
            parcel.turn_back();
            self.pass_on(now, source, &parcel);
        }
    }

    fn pass_on(&mut self, now: Time, to: Name, parcel: &Parcel) -> bool {
        let Some(&key) = self.by_name.get(&to) else {
            if let Name::Trunk(address) = to {
                self.dial(now, address);
            }
            return false;
        };
        // Daemons send no beats: a paused one gets its parcels when it resumes, as from a link. What
        // a host is too far behind for is lost, since over the links it would only add to its trouble.
        let pipe = &mut self.ends[key].pipe;
        let is_open =
            if matches!(to, Name::Trunk(_)) { !pipe.is_stalled() } else { pipe.has_room() };
        if is_open && !pipe.is_overflowing() {
            match (to, parcel.label.kind()) {
                (Name::Trunk(_), Kind::Outward) => pipe.entrust(parcel.label, parcel.body),
                _ => pipe.push(parcel.label, parcel.body),
            }
        }
        is_open
    }

    fn dial(&mut self, now: Time, address: SocketAddr) {
        if self.dialled.get(&address).is_some_and(|at| now - *at < DIAL_AGAIN) {
            return;
        }
        self.dialled.retain(|_, at| now - *at < DIAL_AGAIN);
        self.dialled.insert(address, now);
        let dialled = bind_shared(self.address).and_then(|trunk| {
            socket::start_connecting(&trunk, address)?;
            self.adopt(now, trunk, Name::Trunk(address))
        });
        if let Err(error) = dialled {
            tracing::debug!(%address, %error, "no trunk");
        }
    }

    fn accept_all(&mut self, now: Time, listener: usize) {
        while let Ok((socket, address)) = self.listeners[listener].accept() {
            let name = address.as_socket().map_or(Name::Newcomer, Name::Trunk);
            if let Err(error) = self.adopt(now, socket, name) {
                tracing::debug!(?name, %error, "dropped a new connection");
            }
        }
    }

    fn adopt(&mut self, now: Time, socket: Socket, name: Name) -> io::Result<()> {
        let is_trunk = name != Name::Newcomer;
        if !is_trunk {
            pipe::check_user(&socket)?;
        } else if self.ends.len() >= MOST_PIPES {
            return Err(io::Error::other("too many trunks"));
        } else {
            socket::tune(&socket)?;
            // The next trunk has the same two addresses, so this one must not linger.
            socket.set_linger(Some(Duration::ZERO))?;
        }
        let pipe = Pipe::new(socket, self.poller.registry(), Token(self.ends.vacant_key()))?;
        let key = self.ends.insert(End {
            pipe,
            name,
            beat_due: if is_trunk { now } else { Time::NEVER },
        });
        if is_trunk {
            self.by_name.insert(name, key);
        }
        Ok(())
    }

    fn close(&mut self, key: usize, error: &io::Error) {
        let End { name, mut pipe, .. } = self.ends.remove(key);
        tracing::debug!(?name, %error, "pipe closed");
        if self.by_name.get(&name) == Some(&key) {
            self.by_name.remove(&name);
        }
        self.give_back(now(), pipe.take_back());
    }
}

/// A busy relay rests for as long as it has worked. Each pipe costs the same system call and packet
/// however much it carries, so longer turns are cheaper, here and in every daemon that it wakes.
fn tempo_after(work: Duration, longest_rest: Duration) -> Tempo {
    if work < LIGHT_TURN || longest_rest.is_zero() {
        return Tempo::Prompt;
    }
    Tempo::Batch { period: work + work.min(longest_rest) }
}

/// The local name first: it can be bound only once, and so keeps a second relay off the port.
fn listen(address: SocketAddr) -> io::Result<[Socket; 2]> {
    let local = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    local.bind(&pipe::local_address(address)?)?;
    let listeners = [local, bind_shared(address)?];
    listeners.iter().try_for_each(|listener| listener.listen(socket::BACKLOG))?;
    Ok(listeners)
}

fn bind_shared(address: SocketAddr) -> io::Result<Socket> {
    let socket = socket::open(address)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_relay_rests_and_never_for_long() {
        let micros = Duration::from_micros;
        let after = |work| tempo_after(micros(work), micros(1000));
        assert_eq!(after(30), Tempo::Prompt);
        assert_eq!(after(300), Tempo::Batch { period: micros(600) });
        assert_eq!(after(50_000), Tempo::Batch { period: micros(51_000) });
    }
}
