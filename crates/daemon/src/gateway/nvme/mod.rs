//! NVMe over TCP. Every queue is a connection, and is admitted in the lobby. An admin queue stays
//! there, in `admin`, and keeps its volume open. An I/O queue moves to the volume's lane, as `io`.

mod admin;
mod backlog;
mod controllers;
pub mod holder;
mod io;
mod link;
mod pings;
mod rehearsal;
mod saved;
mod secrets;
mod stalls;
mod tether;
mod waits;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ballast_gateway::Opener;
use ballast_map::ClusterId;
use ballast_nvme::{
    Authentication, Connect, Controller, Namespace, Progress, Reply, Status, Ticket,
};
use ballast_runtime::Keepsake;
use ballast_runtime::trust::Identity;
use ballast_wire::control::{AttachError, Grant, split_token};
use ballast_wire::origin::Origin;
use socket2::Socket;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::access::bare_names::Doubt;
use super::access::origin;
use super::lanes::{Claim, Lanes, OpenError, Unseated};
use super::lobby::spawn_logged;
use super::reload::gate::Pass;
use super::reload::{Kept, Standing};
use crate::config::GatewayConfig;
use controllers::{Controllers, Registration, Shared};
use io::Ties;
use link::Link;
use saved::Saved;
pub use saved::{ADMIN, IO};
use secrets::SecretsFile;
use stalls::Stalls;
use tether::{Applicant, Tether, Tethers};
use waits::Waiter;

/// How long a volume that is open here may take to hear of a host that the monitors know it names.
const NEWS_LIMIT: Duration = Duration::from_secs(5);
/// How long a gateway that stops waits for hosts to hang up. It is less than a stop allows the lanes,
/// so that a host that never hangs up leaves no volume attached.
const HANG_UP_WAIT: Duration = Duration::from_secs(2);
/// Its number changes with what [`Stalls`] holds. A file with another number is ignored.
const STALLS_FILE: &str = "nvme-stalls-1";

/// What all of a gateway's NVMe connections share.
pub struct Target {
    cluster: ClusterId,
    secrets: Option<SecretsFile>,
    controllers: Arc<Controllers>,
    stalls: Arc<Stalls>,
    tethers: Tethers,
}

impl Target {
    /// Fails if strangers could use `address`, and the configuration does not say that they may.
    pub fn new(
        address: SocketAddr,
        config: &GatewayConfig,
        cluster: ClusterId,
    ) -> anyhow::Result<Self> {
        let secrets = config.nvme_secrets.as_deref().map(SecretsFile::new);
        ensure!(
            secrets.is_some() || config.nvme_insecure || address.ip().is_loopback(),
            "anyone who reaches {address} could pose as any NVMe host: \
             set nvme-secrets, or set nvme-insecure = true"
        );
        let (controllers, stalls) = Default::default();
        Ok(Self { cluster, secrets, controllers, stalls, tethers: Tethers::new() })
    }

    /// Fails if the file of secrets would let no host in.
    pub fn check_secrets(&self) -> anyhow::Result<()> {
        self.secrets.iter().try_for_each(SecretsFile::check)
    }

    /// Sees a connection through its handshake, and discovery through to its end.
    pub async fn admit(
        self: Arc<Self>,
        socket: TcpStream,
        pass: Pass,
        lanes: Arc<Lanes>,
    ) -> anyhow::Result<()> {
        let mut link = Link::new(socket);
        let socket = link.share()?;
        let (mut applicant, reporter) = self.tethers.tie_applicant(socket.clone());
        link.reporter = Some(reporter);
        let outcome = self.shake_hands(link, (socket, &mut applicant), pass, &lanes).await;
        applicant.turn_away();
        outcome
    }

    async fn shake_hands(
        &self,
        mut link: Link,
        held: (Arc<Socket>, &mut Applicant),
        pass: Pass,
        lanes: &Lanes,
    ) -> anyhow::Result<()> {
        let first = link.next().await?;
        let connect = link.check(first.ticket(), Connect::parse(&first).context("a bad Connect"));
        let connect = connect.await?;
        link.queue.configure(&connect);
        let context = format!("{:?} for {:?}", connect.host, connect.subsystem);
        let is_held = self.stalls.has(&connect);
        let admission = self.connect(link, held, first.ticket(), connect, lanes);
        match is_held {
            true => lanes.gate.covering_at_shutting(pass, admission).await,
            false => pass.covering(admission).await,
        }
        .context(context)
    }

    async fn connect(
        &self,
        mut link: Link,
        (socket, applicant): (Arc<Socket>, &mut Applicant),
        ticket: Ticket,
        connect: Connect,
        lanes: &Lanes,
    ) -> anyhow::Result<()> {
        let (ticket, reply) = self.authenticate(&mut link, ticket, &connect).await?;
        if connect.volume().is_none() {
            link.answer(ticket, Ok(reply));
            return admin::discover(link, &connect, lanes).await;
        }
        let place = link.check(ticket, self.enter(&connect, &socket, None, lanes).await).await?;
        link.answer(ticket, Ok(reply));
        let tether = applicant.admit();
        Claim::seat_all(Vec::from_iter(place.start(link, connect, socket, tether, None)));
        Ok(())
    }

    /// Has every controller send itself to `saved`. From now on no queue is admitted.
    pub fn save(&self, saved: &mpsc::UnboundedSender<Kept>) {
        self.controllers.save(saved);
    }

    /// Goes on holding the hosts that the last program of the gateway with this `config` was holding.
    pub fn adopt_stalls(&self, gateway: &Identity, config: &Path) {
        match Keepsake::open(gateway, config, STALLS_FILE) {
            Ok(file) => self.stalls.adopt(file),
            Err(error) => tracing::warn!(%error, "cannot keep a file of the NVMe hosts to hold"),
        }
    }

    /// Leaves them for the next program. To be called once the queues have been closed or saved.
    pub fn leave_stalls(&self) {
        self.stalls.save();
    }

    /// Gives the hosts of a gateway that `began` to stop their time to hang up. The holder would wait
    /// for them, but in a container it ends with the gateway.
    pub async fn await_hosts(&self, began: Instant) {
        _ = timeout_at(began + HANG_UP_WAIT, self.tethers.finish()).await;
    }

    /// Takes over a queue that the last program had admitted. An I/O queue is yet to be seated.
    pub async fn restore(
        &self,
        Kept { standing, guest }: Kept,
        lanes: &Lanes,
    ) -> anyhow::Result<Option<Unseated>> {
        let (Saved { connect, queue, controller, is_authenticated }, socket, input, pipe) =
            Saved::unpack(guest)?;
        let mut link = Link::restore(socket, queue, input)?;
        link.is_authenticated = is_authenticated;
        let socket = link.share()?;
        let tether = self.tethers.tie(socket.clone(), pipe);
        ensure!(is_authenticated || self.secrets.is_none(), "its host must now be authenticated");
        let place = self.enter(&connect, &socket, Some(standing), lanes).await?;
        Ok(place.start(link, connect, socket, tether, controller))
    }

    /// The caller starts the queue without yielding, so that its lane has it before any queue that
    /// would replace it.
    async fn enter(
        &self,
        connect: &Connect,
        socket: &Arc<Socket>,
        resumed: Option<Standing>,
        lanes: &Lanes,
    ) -> anyhow::Result<Place> {
        let volume = connect.volume().context("discovery has no volume")?;
        if connect.queue == 0 {
            let (claim, namespace) =
                self.open_namespace(&connect.host, socket, volume, resumed, lanes).await?;
            let terms = self.stalls.wait_out(connect, &claim, socket, &lanes.gate).await?;
            let registration = self.controllers.register(connect.clone(), terms)?;
            return Ok(Place::Admin(claim, namespace, registration));
        }
        self.controllers.check(connect)?;
        let claim = open(volume, resumed, None, lanes).await?;
        if split_token(volume).1.is_none() {
            claim.note_queue(origin::of_host(socket, lanes.route, &connect.host));
        }
        let Shared { pings, waits, terms } =
            self.controllers.adopt(connect, socket, claim.closer())?;
        let (waiter, stalls) = (Waiter::new(waits), self.stalls.clone());
        Ok(Place::Io(claim, Ties { pings, waiter, terms, stalls }))
    }

    /// Returns the handshake's last command, and its answer if the queue is then admitted.
    async fn authenticate(
        &self,
        link: &mut Link,
        ticket: Ticket,
        connect: &Connect,
    ) -> anyhow::Result<(Ticket, Reply)> {
        let Some(file) = &self.secrets else { return Ok((ticket, Connect::accepted())) };
        let secrets = link.check(ticket, file.find(&connect.host)).await?;
        // Linux's tools offer no secret to discovery.
        if connect.volume().is_none() {
            return Ok((ticket, Connect::accepted()));
        }
        link.answer(ticket, Ok(Connect::challenged()));
        let mut authentication = Authentication::new(connect, secrets, rand::random());
        loop {
            let capsule = link.next().await?;
            match (authentication.handle(&capsule), authentication.progress()) {
                (Ok(reply), Progress::Passed) => {
                    link.is_authenticated = true;
                    return Ok((capsule.ticket(), reply));
                }
                (result, Progress::UnderWay) => link.answer(capsule.ticket(), result),
                (result, _) => {
                    link.answer(capsule.ticket(), result);
                    link.flush().await?;
                    bail!("the host and the gateway do not have the same secrets");
                }
            }
        }
    }

    /// The monitors are asked first, so that a stranger cannot have a volume attached.
    async fn open_namespace(
        &self,
        host: &str,
        socket: &Socket,
        volume: &str,
        resumed: Option<Standing>,
        lanes: &Lanes,
    ) -> anyhow::Result<(Claim, Namespace)> {
        let name = volume.to_owned();
        let described = lanes.describe(name.clone(), Some(host.to_owned())).await;
        described.map_err(|error| refusal(error.into()))?;
        let origin = origin::of_host(socket, lanes.route, host);
        let mut claim = open(volume, resumed, Some(origin), lanes).await?;
        let named =
            timeout(NEWS_LIMIT, claim.grant.wait_for(|grant| allows(grant, host, volume))).await;
        let grant = named.ok().and_then(|grant| grant.ok()?.clone()).ok_or(Status::Busy)?;
        let objection = lanes.bare_names.objection(volume, origin, Doubt::at(socket));
        if let Some(doubt) = objection {
            tracing::warn!(volume, host, "{doubt}");
            claim.forbid_writes();
        }
        // Only a snapshot's name has one.
        let is_read_only = name.contains('@') || objection.is_some();
        let (cluster, volume, serial) =
            (self.cluster.0, grant.volume.number().0, grant.serial.to_string());
        let token = split_token(&name).1.unwrap_or_default().to_owned();
        Ok((claim, Namespace { serial, size: grant.size, is_read_only, cluster, volume, token }))
    }
}

/// What a queue is given when it is admitted.
enum Place {
    Admin(Claim, Namespace, Registration),
    Io(Claim, Ties),
}

impl Place {
    /// `socket` is from [`Link::share`]. An admin queue may have a controller from the last program.
    fn start(
        self,
        link: Link,
        connect: Connect,
        socket: Arc<Socket>,
        tether: Tether,
        saved: Option<Controller>,
    ) -> Option<Unseated> {
        match self {
            Self::Admin(claim, namespace, registration) => {
                let size = namespace.size;
                let mut controller =
                    saved.unwrap_or_else(|| Controller::new(&connect, Some(namespace)));
                controller.resize(size);
                registration.set_ready(controller.is_ready());
                // No ping is due, but its queues must know whether they can ask for one.
                registration.shared.pings.poll_send(&mut controller);
                spawn_logged(
                    "an NVMe controller",
                    admin::serve(link, tether, controller, claim, registration),
                );
                None
            }
            Self::Io(claim, ties) => {
                Some((claim, Box::new(link.into_io(connect, socket, tether, ties))))
            }
        }
    }
}

/// Opens the volume for a host, or with no `origin` for one of its I/O queues.
async fn open(
    volume: &str,
    resumed: Option<Standing>,
    origin: Option<Origin>,
    lanes: &Lanes,
) -> anyhow::Result<Claim> {
    let opened = match (resumed, origin) {
        (Some(standing), _) => lanes.resume(volume.to_owned(), standing).await,
        (None, Some(origin)) => lanes.open(volume.to_owned(), origin).await,
        (None, None) => lanes.open_for(volume.to_owned(), Opener::Companion, None).await,
    };
    opened.map_err(refusal)
}

fn allows(grant: &Option<Grant>, host: &str, export: &str) -> bool {
    grant.as_ref().is_some_and(|grant| grant.allows_host(host, split_token(export).1))
}

/// A host that is reconnecting gives up, and fails its requests, unless it is told to try again.
fn refusal(error: OpenError) -> anyhow::Error {
    use AttachError::{
        Attached, BadHolder, Barred, BoundTo, Changed, CopiesShared, Ended, Forbidden,
        HostNotAllowed, Importing, InUse, Lapsed, NoQuorum, NotImporting, OldImage, SourceRuns,
        Suspended, Undrained, Unknown,
    };
    let status = match error {
        OpenError::Attach(
            Unknown | Forbidden | HostNotAllowed | NotImporting | Ended | BoundTo(_) | Barred(_),
        ) => Status::InvalidHost,
        OpenError::Attach(InUse(_) | Lapsed | Undrained(_) | NoQuorum | Importing)
        | OpenError::Attach(
            Attached(_) | Changed | SourceRuns | Suspended | BadHolder | OldImage | CopiesShared,
        )
        | OpenError::Crowded
        | OpenError::Revoked(_) => Status::Busy,
    };
    anyhow::Error::new(error).context(status)
}
