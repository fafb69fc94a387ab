//! Joins a machine to its peers, its timers and other threads.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use ballast_map::Time;
use ballast_wire::{Machine, Tempo};
use mio::Interest;
use mio::unix::SourceFd;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::clock::cpu_time;
use crate::courier::{self, Courier};
use crate::net::{Greeter, Links, socket};
use crate::poller::{DISK, Poller, Ready, daemon_token};
use crate::{Keyring, Mailbox, Sender, Waker, Ways};

#[derive(Clone)]
pub struct ReactorConfig {
    pub keyring: Keyring,
    /// The address to connect from, so that a firewall can tell processes apart.
    pub source: Option<IpAddr>,
    pub listen: Option<SocketAddr>,
    /// Zero, except in a gateway's further lanes.
    pub lane: u8,
    /// This host's relay, if it has one.
    pub relay: Option<SocketAddr>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReactorError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct Reactor {
    poller: Poller,
    network: Network,
    address: Option<SocketAddr>,
    vigilance: Vigilance,
    ways: Ways,
}

/// The daemon's say in whether a wait polls.
#[derive(Clone, Copy, PartialEq)]
enum Vigilance {
    AsAsked,
    Until(Time),
    Never,
}

impl Vigilance {
    fn amend(self, asked: Tempo) -> Tempo {
        match (self, asked) {
            (Self::Never, Tempo::Poll { .. }) => Tempo::Prompt,
            (Self::Until(until), Tempo::Prompt) => Tempo::Poll { until },
            (Self::Until(ours), Tempo::Poll { until }) => Tempo::Poll { until: until.max(ours) },
            _ => asked,
        }
    }
}

enum Network {
    Links(Box<Links>),
    Couriers(Vec<Courier>),
}

impl Reactor {
    pub fn new(config: ReactorConfig) -> Result<Self, ReactorError> {
        Self::with_couriers(config, 0)
    }

    /// Leaves TCP and TLS to that many further threads.
    pub fn with_couriers(config: ReactorConfig, couriers: usize) -> Result<Self, ReactorError> {
        let mut linked = Self::sharing_peers(config, couriers.max(1))?;
        if couriers == 0 {
            return Ok(linked.remove(0));
        }
        let (poller, address, ways) = (Poller::new()?, linked[0].address, linked[0].ways.clone());
        let couriers = linked.into_iter().map(|it| Courier::spawn(it, poller.waker.clone()));
        let network = Network::Couriers(couriers.collect::<io::Result<_>>()?);
        Ok(Self { poller, network, address, vigilance: Vigilance::AsAsked, ways })
    }

    /// Reactors behind one address, each with the links to a share of the peers.
    fn sharing_peers(config: ReactorConfig, count: usize) -> Result<Vec<Self>, ReactorError> {
        raise_descriptor_limit();
        let listen = |address| {
            socket::listen(address).map_err(|cause| ReactorError::Listen { address, cause })
        };
        let listener = config.listen.map(listen).transpose()?;
        let address = listener.as_ref().map(|listener| listener.local_addr()).transpose()?;
        let pollers = (0..count).map(|_| Poller::new()).collect::<io::Result<Vec<_>>>()?;
        let greeters =
            Greeter::spawn(config.clone(), listener, pollers.iter().map(|it| &it.waker))?;
        let ways = Ways::default();
        let join = |(poller, greeter): (Poller, _)| {
            let links = Links::new(&config, greeter, ways.clone(), poller.registry().try_clone()?);
            Ok(Self {
                poller,
                network: Network::Links(Box::new(links)),
                address,
                vigilance: Vigilance::AsAsked,
                ways: ways.clone(),
            })
        };
        pollers.into_iter().zip(greeters).map(join).collect()
    }

    /// Reads no faster than this from any one node or gateway. It is for a reactor without couriers.
    pub fn ration(&mut self, bytes_per_second: u64) {
        let Network::Links(links) = &mut self.network else { panic!("couriers have no ration") };
        links.ration(bytes_per_second);
    }

    /// Where it listens.
    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    pub fn ways(&self) -> Ways {
        self.ways.clone()
    }

    pub fn waker(&self) -> Waker {
        self.poller.waker.clone()
    }

    /// A queue from other threads, each of whose items ends a wait.
    pub fn mailbox<T>(&self) -> (Sender<T>, Mailbox<T>) {
        self.poller.waker.mailbox()
    }

    /// Watches one of the daemon's descriptors, edge-triggered. `token` is below 2^62.
    pub fn register(&self, fd: BorrowedFd, token: u64, interest: Interest) -> io::Result<()> {
        self.poller.registry().register(
            &mut SourceFd(&fd.as_raw_fd()),
            daemon_token(token),
            interest,
        )
    }

    pub fn reregister(&self, fd: BorrowedFd, token: u64, interest: Interest) -> io::Result<()> {
        self.poller.registry().reregister(
            &mut SourceFd(&fd.as_raw_fd()),
            daemon_token(token),
            interest,
        )
    }

    pub fn deregister(&self, fd: BorrowedFd) -> io::Result<()> {
        self.poller.registry().deregister(&mut SourceFd(&fd.as_raw_fd()))
    }

    /// Ends the wait whenever a disk's descriptor becomes readable.
    pub(crate) fn wake_on(&self, fd: &impl AsRawFd) -> io::Result<()> {
        self.poller.registry().register(&mut SourceFd(&fd.as_raw_fd()), DISK, Interest::READABLE)
    }

    /// Sleeps until there is an input, or until `deadline` or the machine's own timeout. Hands the
    /// machine what its links have brought, and returns the time at which to advance it.
    pub fn wait(&mut self, machine: &mut impl Machine, deadline: Time) -> io::Result<Time> {
        let deadline = deadline.min(machine.poll_timeout());
        let tempo = self.vigilance.amend(machine.tempo());
        let now;
        match &mut self.network {
            Network::Links(links) => {
                let deadline =
                    if links.has_input() { Time(0) } else { deadline.min(links.ration_due()) };
                now = self
                    .poller
                    .wait(deadline, tempo, |key, event| links.handle_event(key, event))?;
                links.receive(now, machine);
            }
            Network::Couriers(couriers) => {
                now = self.poller.wait(deadline, tempo, |_, _| {})?;
                courier::receive(couriers, now, machine);
            }
        }
        Ok(now)
    }

    /// Has waits poll until then, whether or not the machine asks for it.
    pub fn stay_awake(&mut self, until: Option<Time>) {
        if self.vigilance != Vigilance::Never {
            self.vigilance = until.map_or(Vigilance::AsAsked, Vigilance::Until);
        }
    }

    /// Has every wait sleep, whoever asks otherwise.
    pub fn never_poll(&mut self) {
        self.vigilance = Vigilance::Never;
    }

    /// The processor time that this thread has used, other than for polling.
    pub fn working_time(&self) -> Duration {
        cpu_time().saturating_sub(self.poller.polled)
    }

    /// What the last wait learned of the daemon's descriptors.
    pub fn poll_ready(&mut self) -> Option<Ready> {
        self.poller.ready.pop_front()
    }

    /// Whether the last wait left some link with more to read than one turn takes.
    pub fn is_behind(&self) -> bool {
        matches!(&self.network, Network::Links(links) if links.has_input())
    }

    /// Whether the last wait brought a single message, or none.
    pub fn is_quiet(&self) -> bool {
        matches!(&self.network, Network::Links(links) if links.delivered() <= 1)
    }

    /// Sends all that the machine has to say.
    pub fn transmit(&mut self, machine: &mut impl Machine) {
        match &mut self.network {
            Network::Links(links) => links.transmit(machine),
            Network::Couriers(couriers) => courier::transmit(couriers, machine),
        }
    }
}

/// A process has a link for each peer, and the usual soft limit is 1,024.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polling_lasts_as_long_as_anyone_asks_unless_it_is_forbidden() {
        let poll = |until| Tempo::Poll { until: Time(until) };
        let batch = Tempo::Batch { period: Duration::from_micros(500) };
        let amended =
            |by: Vigilance| [Tempo::Prompt, poll(1), poll(9), batch].map(|it| by.amend(it));
        assert_eq!(amended(Vigilance::Until(Time(5))), [poll(5), poll(5), poll(9), batch]);
        assert_eq!(amended(Vigilance::Never), [Tempo::Prompt, Tempo::Prompt, Tempo::Prompt, batch]);
    }
}
