//! Joins a machine to its peers, its timers and other threads.

use std::cell::Cell;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::time::{Duration, UNIX_EPOCH};

use ballast_map::{NodeId, Peer, Time};
use ballast_transport::{Counters, Endpoint};
use ballast_wire::{Machine, Tempo};
use mio::Interest;
use mio::unix::SourceFd;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::clock::{cpu_time, now};
use crate::courier::Courier;
use crate::crew::{Berth, Call, Crew, Source};
use crate::net::{Connector, Links, Udp, socket};
use crate::poller::{DISK, Poller, Ready, daemon_token};
use crate::port::Port;
use crate::{Keyring, Mailbox, Sender, Waker};

/// Who a reactor is, and where it can be reached.
#[derive(Clone)]
pub struct ReactorConfig {
    /// The process's credential.
    pub keyring: Keyring,
    /// The address to send from, so that a firewall can tell processes apart.
    pub source: Option<IpAddr>,
    /// For links and, in a node, for datagrams too.
    pub listen: Option<SocketAddr>,
    /// Zero, except in a gateway's further lanes.
    pub lane: u8,
}

/// Why a reactor cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ReactorError {
    /// Its address cannot be bound.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
    /// Some other resource cannot be had.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// One thread's loop: it waits for messages, timers and descriptors, and feeds them to a machine.
pub struct Reactor {
    poller: Poller,
    links: Links,
    /// Nothing while the courier has it.
    port: Option<Port>,
    /// Started when it is first needed.
    courier: Option<Box<Courier>>,
    keyring: Keyring,
    revocations_seen: u64,
    /// How many messages the last wait brought.
    delivered: u64,
    address: Option<SocketAddr>,
    poll_policy: PollPolicy,
    /// Its place in a crew, which then sleeps for it.
    berth: Option<Berth>,
    disk: Cell<Option<RawFd>>,
    /// The crew has seen that its own epoll has events.
    is_called: bool,
}

/// The daemon's say in whether a wait polls.
#[derive(Clone, Copy, PartialEq)]
enum PollPolicy {
    AsAsked,
    Until(Time),
    Never,
}

impl PollPolicy {
    fn amend(self, asked: Tempo) -> Tempo {
        match (self, asked) {
            (Self::Never, Tempo::Poll { .. }) => Tempo::Prompt,
            (Self::Until(until), Tempo::Prompt) => Tempo::Poll { until },
            (Self::Until(ours), Tempo::Poll { until }) => Tempo::Poll { until: until.max(ours) },
            _ => asked,
        }
    }
}

impl Reactor {
    /// Binds the sockets, and starts the thread that makes links.
    pub fn new(config: ReactorConfig) -> Result<Self, ReactorError> {
        Ok(Self::with_fronts(config, 0)?.0)
    }

    /// Also makes `count` reactors for a monitor's fronts, each of which has the links of the nodes
    /// and gateways that [`Peer::front`] gives it.
    pub fn with_fronts(
        config: ReactorConfig,
        count: usize,
    ) -> Result<(Self, Vec<Self>), ReactorError> {
        raise_descriptor_limit();
        let listen = |address| socket::listen(address).map_err(cannot_listen(address));
        let listener = config.listen.map(listen).transpose()?;
        let address = listener.as_ref().map(|listener| listener.local_addr()).transpose()?;
        let pollers = (0..=count).map(|_| Poller::new()).collect::<io::Result<Vec<_>>>()?;
        let wakers = Vec::from_iter(pollers.iter().map(|it| it.waker.clone()));
        let parts = pollers.into_iter().zip(Connector::spawn(config.clone(), listener, &wakers)?);
        let all =
            parts.map(|(poller, connector)| Self::assemble(&config, address, poller, connector));
        let mut fronts = all.collect::<Result<Vec<_>, _>>()?;
        let first = fronts.remove(0);
        let own = first.port.as_ref().expect("it has not been lent");
        for port in fronts.iter_mut().flat_map(|front| &mut front.port) {
            port.endpoint.share_directory(&own.endpoint);
        }
        Ok((first, fronts))
    }

    fn assemble(
        config: &ReactorConfig,
        address: Option<SocketAddr>,
        poller: Poller,
        connector: Connector,
    ) -> Result<Self, ReactorError> {
        // A person's credential gets no link, and so no key.
        let me = config.keyring.identity().peer(config.lane).unwrap_or(Peer::Node(NodeId(0)));
        let source =
            config.source.filter(|ip| !ip.is_unspecified()).map(|ip| SocketAddr::new(ip, 0));
        let udp = match (me, address.or(source)) {
            (Peer::Monitor(_), _) => None,
            (_, None) => Some(Udp::bind(None, poller.registry())?),
            (_, Some(own)) => {
                Some(Udp::bind(Some(own), poller.registry()).map_err(cannot_listen(own))?)
            }
        };
        let keyring = config.keyring.clone();
        let started = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos().try_into().unwrap_or(0);
        let endpoint =
            Endpoint::new(ballast_transport::Config { me, seed: rand::random(), started });
        Ok(Self {
            port: Some(Port::new(endpoint, udp, keyring.clone())),
            courier: None,
            links: Links::new(me, keyring.clone(), connector, poller.registry().try_clone()?),
            keyring,
            revocations_seen: 0,
            delivered: 0,
            poller,
            address,
            poll_policy: PollPolicy::AsAsked,
            berth: None,
            disk: Cell::default(),
            is_called: true,
        })
    }

    /// From now on, reads links no faster than this from any one node or gateway.
    pub fn ration(&mut self, bytes_per_second: u64) {
        self.links.ration(bytes_per_second);
    }

    /// Where it listens.
    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    /// What the transport has done so far.
    pub fn counters(&self) -> Counters {
        let own = self.port.as_ref().map(|port| port.endpoint.counters());
        own.or_else(|| Some(self.borrower()?.state.counters)).unwrap_or_default()
    }

    /// A way for other threads to end this one's wait.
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

    /// Changes what a registered descriptor is watched for.
    pub fn reregister(&self, fd: BorrowedFd, token: u64, interest: Interest) -> io::Result<()> {
        self.poller.registry().reregister(
            &mut SourceFd(&fd.as_raw_fd()),
            daemon_token(token),
            interest,
        )
    }

    /// Stops watching a descriptor.
    pub fn deregister(&self, fd: BorrowedFd) -> io::Result<()> {
        self.poller.registry().deregister(&mut SourceFd(&fd.as_raw_fd()))
    }

    /// Ends the wait whenever a disk's descriptor becomes readable. It must stay open for as long as the
    /// reactor is used, which must not have joined a crew yet.
    pub(crate) fn wake_on(&self, fd: &impl AsRawFd) -> io::Result<()> {
        self.disk.set(Some(fd.as_raw_fd()));
        self.poller.registry().register(&mut SourceFd(&fd.as_raw_fd()), DISK, Interest::READABLE)
    }

    /// From now on the `crew` sleeps for it, in place of any other, and [`Reactor::take_input`] stands for
    /// [`Reactor::wait`]. After an error the reactor is useless.
    pub fn join(&mut self, crew: &Crew, place: usize) -> io::Result<()> {
        let (berth, last) = (crew.berth(place)?, self.berth.take());
        let from = last.as_ref().map_or(self.poller.registry(), |it| &it.registry);
        self.port.iter_mut().try_for_each(|port| port.join(from, &berth))?;
        if let Some(disk) = &self.disk.get() {
            from.deregister(&mut SourceFd(disk))?;
            berth.registry.register(
                &mut SourceFd(disk),
                berth.token(Source::Disk),
                Interest::READABLE,
            )?;
        }
        last.iter().try_for_each(|it| self.poller.stop_reporting_to(&it.registry))?;
        self.poller.report_to(&berth.registry, berth.token(Source::Rest))?;
        self.berth = Some(berth);
        Ok(())
    }

    /// Notes what has woken its crew.
    pub fn handle_call(&mut self, call: &Call) {
        match call.source {
            Source::Datagrams | Source::MoreDatagrams => {
                self.port.iter_mut().for_each(|it| it.handle_event(call.event))
            }
            Source::Rest => self.is_called = true,
            Source::Disk => {}
        }
    }

    /// Hands the machine what its peers have sent, once the crew has woken.
    pub fn take_input(&mut self, now: Time, machine: &mut impl Machine) -> io::Result<()> {
        if std::mem::take(&mut self.is_called) {
            self.poller.gather(false, &mut |token, event| self.links.handle_event(token, event))?;
        }
        self.deliver(now, machine);
        Ok(())
    }

    /// When a wait for this machine must end, if that is before `deadline`, and how it is best spent.
    pub fn due(&self, machine: &impl Machine, deadline: Time) -> (Time, Tempo) {
        let transport = self.port.as_ref().map_or(Time::NEVER, |port| port.endpoint.poll_timeout());
        let due = machine.poll_timeout().min(transport).min(self.links.ration_due());
        let deadline = if self.has_input() { Time(0) } else { deadline.min(due) };
        (deadline, self.poll_policy.amend(machine.tempo()))
    }

    /// Sleeps until there is an input, or until `deadline` or the machine's own timeout. Hands the
    /// machine what its peers have sent, and returns the time at which to advance it.
    pub fn wait(&mut self, machine: &mut impl Machine, deadline: Time) -> io::Result<Time> {
        let (deadline, tempo) = self.due(machine, deadline);
        let now = self.poller.wait(deadline, tempo, |token, event| match &mut self.port {
            Some(port) if token >= Udp::TOKEN => port.handle_event(event),
            _ => self.links.handle_event(token, event),
        })?;
        self.deliver(now, machine);
        Ok(now)
    }

    fn deliver(&mut self, now: Time, machine: &mut impl Machine) {
        let before = self.counters().delivered;
        self.receive(now, machine);
        machine.review_links(now, &mut |peer| self.links.backlog(peer));
        self.delivered = self.counters().delivered - before;
    }

    fn receive(&mut self, now: Time, machine: &mut impl Machine) {
        let revocations = self.keyring.revocations();
        if std::mem::replace(&mut self.revocations_seen, revocations) != revocations {
            self.links.close_revoked();
        }
        if let Some(port) = &mut self.port {
            port.follow_revocations(now, machine);
            self.links.receive(now, |input| port.handle_link(now, input, machine));
            port.receive(now, machine);
        } else if let Some(courier) = &mut self.courier {
            courier.deliver(now, &mut self.links, machine);
            self.links.receive(now, |input| courier.handle_link(input));
        }
    }

    /// Says whether a second thread is to carry the datagrams. The machine may be handed messages,
    /// as by a wait. After an error the reactor is useless.
    pub fn use_courier(&mut self, is_wanted: bool, machine: &mut impl Machine) -> io::Result<()> {
        if is_wanted && self.courier.is_none() {
            // Without descriptors or a thread to spare, this thread goes on carrying them.
            self.courier = Courier::spawn(self.waker()).ok().map(Box::new);
        }
        let Some(courier) = &mut self.courier else { return Ok(()) };
        if let Some(port) = self.port.take_if(|_| is_wanted) {
            courier.lend(port, self.poller.registry())?;
        } else if !is_wanted && self.port.is_none() {
            self.port = Some(courier.recall(self.poller.registry())?);
            courier.deliver(now(), &mut self.links, machine);
        }
        Ok(())
    }

    /// The courier, while it has the port.
    fn borrower(&self) -> Option<&Courier> {
        self.courier.as_deref().filter(|_| self.port.is_none())
    }

    fn has_input(&self) -> bool {
        self.links.has_input() || self.port.as_ref().is_some_and(Port::has_input)
    }

    /// Has waits poll until then, whether or not the machine asks for it.
    pub fn stay_awake(&mut self, until: Option<Time>) {
        if self.poll_policy != PollPolicy::Never {
            self.poll_policy = until.map_or(PollPolicy::AsAsked, PollPolicy::Until);
        }
    }

    /// Has every wait sleep, whoever asks otherwise.
    pub fn never_poll(&mut self) {
        self.poll_policy = PollPolicy::Never;
    }

    /// Hands the kernel no runs of datagrams to cut up. Call it before the first wait.
    pub fn never_segment(&mut self) {
        self.port.iter_mut().for_each(Port::never_segment);
    }

    /// The processor time that this thread has used, other than for polling.
    pub fn working_time(&self) -> Duration {
        cpu_time().saturating_sub(self.poller.polled)
    }

    /// What the last wait learned of the daemon's descriptors.
    pub fn poll_ready(&mut self) -> Option<Ready> {
        self.poller.ready.pop_front()
    }

    /// Whether the last wait left more to read than one turn takes.
    pub fn is_behind(&self) -> bool {
        self.has_input() || self.borrower().is_some_and(|courier| courier.state.has_input)
    }

    /// Whether the last wait brought a single message, or none.
    pub fn is_quiet(&self) -> bool {
        self.delivered <= 1
    }

    /// Sends all that the machine has to say.
    pub fn transmit(&mut self, machine: &mut impl Machine) {
        let now = now();
        if let Some(port) = &mut self.port {
            while let Some((peer, message)) = port.endpoint.poll_link_message(now, machine) {
                self.links.queue(peer, machine.format(), message);
            }
            port.transmit(now);
        } else if let Some(courier) = &mut self.courier {
            courier.collect(machine);
        }
        self.links.transmit(now, |peer| machine.address_of(peer));
    }
}

fn cannot_listen(address: SocketAddr) -> impl Fn(io::Error) -> ReactorError {
    move |cause| ReactorError::Listen { address, cause }
}

/// A monitor has a link for each peer, and the usual soft limit is 1,024.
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
            |by: PollPolicy| [Tempo::Prompt, poll(1), poll(9), batch].map(|it| by.amend(it));
        assert_eq!(amended(PollPolicy::Until(Time(5))), [poll(5), poll(5), poll(9), batch]);
        assert_eq!(
            amended(PollPolicy::Never),
            [Tempo::Prompt, Tempo::Prompt, Tempo::Prompt, batch]
        );
    }
}
