//! Where NBD clients and NVMe hosts are accepted, and wait until they have opened a volume.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, future, io};

use anyhow::{Context, bail, ensure};
use ballast_gateway::Yields;
use ballast_nbd::{Handshake, Refusal, Session, Step, Tls};
use ballast_wire::control::{AttachError, split_token};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UnixListener, UnixStream};
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::access::domains::plugged;
use super::access::local_users::LocalUsers;
use super::access::peer::Caller;
use super::lanes::{Claim, Lanes, OpenError};
use super::nbd::changes::{self, Changes};
use super::nbd::stream::Stream;
use super::nbd::tls;
use super::nbd::{Connection, Manner};
use super::nvme::Target;
use super::reload::gate::Pass;
use super::reload::inherited_listener;
use super::setup::{Setup, TlsTexts};
use super::{Start, export_description};
use crate::config::NbdTls;

/// When there are more, the oldest is dropped. Idle connections therefore keep nobody out.
const MAX_HANDSHAKES: usize = 4096;
const BACKLOG: u32 = 4096;
/// How long a client may take over any one step.
pub const STEP_LIMIT: Duration = Duration::from_secs(30);
/// A client that TLS has refused is still writing. Closing at once would reset the connection, and
/// it would never read why.
const LINGER: Duration = Duration::from_secs(2);
/// Finds a client whose machine has vanished, which would otherwise keep its volume in use.
const KEEPALIVE: Duration = Duration::from_secs(5);
pub const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// A list of every volume can be megabytes, so few are gathered or waiting to be read at once.
pub static LISTS: Semaphore = Semaphore::const_new(16);

pub struct Lobby {
    tcp: Option<TcpListener>,
    unix: Option<UnixListener>,
    tls: Option<tls::Guard>,
    nvme: Option<TcpListener>,
    target: Option<Arc<Target>>,
    /// Whether each port has nothing but the client's user to go by.
    nbd_checks_users: bool,
    nvme_checks_users: bool,
}

impl Lobby {
    pub fn bind(setup: &Setup, start: Start) -> anyhow::Result<Self> {
        let Setup { config, keyring, .. } = setup;
        let listen = |what, address| {
            listen_tcp(address).with_context(|| format!("cannot serve {what} on {address}"))
        };
        let nbd = nbd_guard(setup)
            .and_then(|tls| Ok((config.nbd.map(|it| listen("NBD", it)).transpose()?, tls)));
        let (tcp, tls) = start.tolerate(Some(nbd))?.unwrap_or_default();
        let unix = start.tolerate(config.nbd_socket.as_deref().map(listen_unix))?;
        let target = config.nvme.map(|it| Target::new(it, config, keyring.identity().cluster));
        let target = start.tolerate(target)?.map(Arc::new);
        // The secrets are read for each connection, so the hosts that a reload has kept do not need them.
        if start == Start::Fresh {
            target.iter().try_for_each(|target| target.check_secrets())?;
        }
        let nvme = config.nvme.filter(|_| target.is_some()).map(|it| listen("NVMe", it));
        Ok(Self {
            tcp,
            unix,
            tls,
            nvme: start.tolerate(nvme)?,
            target,
            nbd_checks_users: config.nbd_tls.is_none() && !config.nbd_insecure,
            nvme_checks_users: config.nvme_secrets.is_none() && !config.nvme_insecure,
        })
    }

    /// What admits NBD clients with TLS, if anything does.
    pub fn tls(&self) -> Option<tls::Guard> {
        self.tls.clone()
    }

    /// What serves NVMe, if anything does.
    pub fn nvme(&self) -> Option<Arc<Target>> {
        self.target.clone()
    }

    pub async fn serve(self, lanes: &Arc<Lanes>, users: &Arc<LocalUsers>) {
        let [nbd_users, nvme_users] =
            [self.nbd_checks_users, self.nvme_checks_users].map(|it| it.then(|| users.clone()));
        let mut handshakes = VecDeque::new();
        loop {
            super::descriptors::await_enough().await;
            let accepted = tokio::select! {
                (socket, pass) = lanes.gate.admit(self.accept_tcp()) => {
                    socket.map(|it| greet(it, pass, self.tls.clone(), nbd_users.clone(), lanes))
                }
                (socket, pass) = lanes.gate.admit(self.accept_unix()) => {
                    socket.map(|it| greet(it, pass, None, None, lanes))
                }
                handshake = self.accept_nvme(nvme_users.clone(), lanes) => handshake,
            };
            match accepted {
                Ok(handshake) => handshakes.push_back(handshake),
                Err(error) => {
                    tracing::warn!("cannot accept a client: {error}");
                    sleep(ACCEPT_RETRY).await;
                }
            }
            if handshakes.len() > MAX_HANDSHAKES {
                handshakes.retain(|handshake| !handshake.is_finished());
                let surplus = handshakes.len().saturating_sub(MAX_HANDSHAKES);
                handshakes.drain(..surplus).for_each(|oldest| oldest.abort());
            }
        }
    }

    async fn accept_tcp(&self) -> io::Result<TcpStream> {
        let Some(listener) = &self.tcp else { return future::pending().await };
        accept_tcp(listener).await
    }

    async fn accept_nvme(
        &self,
        users: Option<Arc<LocalUsers>>,
        lanes: &Arc<Lanes>,
    ) -> io::Result<AbortHandle> {
        let (Some(listener), Some(target)) = (&self.nvme, &self.target) else {
            return future::pending().await;
        };
        let (socket, pass) = lanes.gate.admit(accept_tcp(listener)).await;
        let (socket, target, lanes) = (socket?, Arc::clone(target), Arc::clone(lanes));
        Ok(spawn_logged("NVMe handshake", async move {
            if let Some(users) = users {
                users.check(&socket).await?;
            }
            target.admit(socket, pass, lanes).await
        }))
    }

    async fn accept_unix(&self) -> io::Result<UnixStream> {
        let Some(listener) = &self.unix else { return future::pending().await };
        Ok(listener.accept().await?.0)
    }
}

async fn accept_tcp(listener: &TcpListener) -> io::Result<TcpStream> {
    let (socket, _) = listener.accept().await?;
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    Ok(socket)
}

pub fn listen_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    if let Some(socket) = inherited_listener(|it| it.as_socket() == Some(address)) {
        return TcpListener::from_std(socket.into());
    }
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Takes the place of a socket that a killed gateway left behind, but of nothing else.
pub fn listen_unix(path: &Path) -> anyhow::Result<UnixListener> {
    use std::os::unix::fs::FileTypeExt;
    if let Some(socket) = inherited_listener(|it| it.as_pathname() == Some(path) && path.exists()) {
        return Ok(UnixListener::from_std(OwnedFd::from(socket).into())?);
    }
    let is_socket = fs::symlink_metadata(path).is_ok_and(|found| found.file_type().is_socket());
    let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err_and(is_refused) {
        fs::remove_file(path)?;
    }
    UnixListener::bind(path).with_context(|| format!("cannot listen on {}", path.display()))
}

/// The TLS that NBD over TCP requires, if any. Fails if strangers could use it, and the configuration
/// does not say that they may.
pub fn nbd_guard(Setup { config, texts, .. }: &Setup) -> anyhow::Result<Option<tls::Guard>> {
    let files = config.nbd_tls.as_ref().zip(texts.nbd_tls.as_ref());
    let tls = files.map(|(paths, texts)| tls_guard(paths, texts)).transpose()?;
    if let Some(address) = config.nbd {
        ensure!(
            tls.is_some() || config.nbd_insecure || address.ip().is_loopback(),
            "anyone who reaches {address} could read and write every volume: \
             set up [nbd-tls], or set nbd-insecure = true"
        );
    }
    Ok(tls)
}

fn tls_guard(files: &NbdTls, texts: &TlsTexts) -> anyhow::Result<tls::Guard> {
    let unreadable = |path: &Path| format!("cannot read {}", path.display());
    let certificates = |path: &Path, text: &str| {
        let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
        all.with_context(|| unreadable(path))
    };
    let mut roots = RootCertStore::empty();
    roots
        .add_parsable_certificates(certificates(&files.client_authority, &texts.client_authority)?);
    let key = PrivateKeyDer::from_pem_slice(texts.key.as_bytes())
        .with_context(|| unreadable(&files.key))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let clients =
        WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    let config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(clients.clone())
        .with_single_cert(certificates(&files.certificate, &texts.certificate)?, key)?;
    Ok(tls::Guard { config: config.into(), clients })
}

trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for S {}

fn greet(
    socket: impl Socket + AsFd + Sync,
    pass: Pass,
    tls: Option<tls::Guard>,
    users: Option<Arc<LocalUsers>>,
    lanes: &Arc<Lanes>,
) -> AbortHandle {
    let lanes = Arc::clone(lanes);
    let admission = async move {
        if let Some(users) = users {
            users.check(&socket).await?;
        }
        admit(socket, tls, &lanes).await
    };
    spawn_logged("NBD handshake", pass.covering(admission))
}

/// Runs a conversation with a client, and logs its failure unless the client has simply left.
pub fn spawn_logged(
    what: &'static str,
    conversation: impl Future<Output = anyhow::Result<()>> + Send + 'static,
) -> AbortHandle {
    let task = tokio::spawn(async move {
        match conversation.await {
            Err(error) if !has_left(&error) => tracing::warn!("{what} failed: {error:#}"),
            _ => {}
        }
    });
    task.abort_handle()
}

fn has_left(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(BrokenPipe | ConnectionReset | UnexpectedEof))
}

async fn admit(
    mut socket: impl Socket + AsFd,
    guard: Option<tls::Guard>,
    lanes: &Lanes,
) -> anyhow::Result<()> {
    // The lane gets a descriptor of its own, which this thread's reactor does not watch.
    let detach = |socket: &dyn AsFd| socket.as_fd().try_clone_to_owned().map(OwnedFd::into);
    let tls = if guard.is_some() { Tls::Required } else { Tls::Unavailable };
    let (mut handshake, first) = Handshake::start(tls);
    let caller = Caller::at(&socket, lanes.route);
    match (negotiate(&mut socket, &mut handshake, first, caller, lanes).await?, guard) {
        (Outcome::Opened(claim, session, manner), _) => {
            claim.seat(Connection::new(Stream::Plain(Arc::new(detach(&socket)?)), session, manner));
        }
        (Outcome::StartTls, Some(guard)) => {
            let (acceptor, secrets) = guard.acceptor();
            let mut secure = match timeout(STEP_LIMIT, acceptor.accept(socket).into_fallible())
                .await?
            {
                Ok(secure) => secure,
                Err((error, mut socket)) => {
                    _ = timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await;
                    return Err(error.into());
                }
            };
            let next = handshake.handle_tls_started();
            let outcome = negotiate(&mut secure, &mut handshake, next, caller, lanes).await?;
            if let Outcome::Opened(claim, session, manner) = outcome {
                let (socket, tls) = secure.into_inner();
                let stream =
                    Stream::Tls(detach(&socket)?, tls::Session::take_over(tls, &secrets)?.into());
                claim.seat(Connection::new(stream, session, manner));
            }
        }
        _ => {}
    }
    Ok(())
}

enum Outcome {
    Opened(Box<Claim>, Session, Manner),
    StartTls,
    Closed,
}

async fn negotiate(
    socket: &mut impl Socket,
    handshake: &mut Handshake,
    mut step: Step,
    caller: Caller,
    lanes: &Lanes,
) -> anyhow::Result<Outcome> {
    let (mut claim, mut listing, mut manner) = (None, None, Manner::of("", caller.origin));
    loop {
        timeout(STEP_LIMIT, socket.write_all(&handshake.take_output())).await??;
        timeout(STEP_LIMIT, socket.flush()).await??;
        drop(listing.take());
        if let Step::Describe(name) | Step::Open(name) = &step {
            // Only a snapshot's name has one.
            handshake.set_read_only(name.contains('@'));
            manner = Manner::of(name, caller.origin);
            handshake.set_one_writer(manner.yields != Yields::Never);
        }
        step = match step {
            Step::Read(len) => {
                let mut bytes = vec![0; len];
                timeout(STEP_LIMIT, socket.read_exact(&mut bytes)).await??;
                handshake.handle_bytes(&bytes)?
            }
            Step::List => {
                listing = Some(LISTS.acquire().await?);
                let names =
                    lanes.list(None).await.map(|all| all.into_iter().map(|it| it.name).collect());
                handshake.handle_list(names.map_err(|error| Refusal::Denied(error.to_string())))
            }
            Step::Describe(name) => {
                let size = lanes.describe(name.clone(), None).await.map(|listing| listing.size);
                if size.is_ok() && caller.doubt.is_some() {
                    let origin = caller.identify(&name).await;
                    if lanes.bare_names.objection(&name, origin, caller.doubt).is_some() {
                        handshake.set_read_only(true);
                    }
                }
                handshake.handle_volume(size.map_err(|error| refusal(&name, error.into())))
            }
            Step::Open(name) => {
                let origin = caller.identify(&name).await;
                let note = |socket| {
                    lanes.vhost.as_ref().map(|it| plugged::note_socket(it, &name, origin, socket))
                };
                note(None);
                let opened =
                    lanes.open(name.clone(), origin).await.inspect(|_| _ = note(caller.socket));
                let size = opened.map(|it| claim.insert(it).size);
                let mut size = size.map_err(|error| refusal(split_token(&name).0, error));
                if let Some(volume) = claim.as_ref().and_then(Claim::volume) {
                    handshake.set_description(export_description(lanes.identity.cluster, volume));
                }
                if let Some(claim) = claim.as_ref().filter(|_| size.is_ok())
                    && let Some(doubt) = lanes.bare_names.objection(&name, origin, caller.doubt)
                {
                    tracing::warn!(volume = name, "{doubt}");
                    handshake.set_read_only(true);
                    claim.forbid_writes();
                }
                if let Some(old) = handshake.changes_wanted().filter(|_| size.is_ok()) {
                    match fetch_changes(lanes, &name, &old).await {
                        Ok(changes) => handshake.set_changes(changes),
                        Err(error) => {
                            let why = format!(
                                "cannot compare {name:?} with its snapshot {old:?}: {error}"
                            );
                            claim.iter_mut().for_each(|it| it.set_left(true));
                            (claim, size) = (None, Err(Refusal::Denied(why)));
                        }
                    }
                }
                handshake.handle_volume(size)
            }
            Step::Transmit(session) => match claim {
                Some(claim) => return Ok(Outcome::Opened(Box::new(claim), session, manner)),
                None => bail!("no volume is open"),
            },
            Step::StartTls => return Ok(Outcome::StartTls),
            Step::Close => return Ok(Outcome::Closed),
        };
    }
}

async fn fetch_changes(lanes: &Lanes, name: &str, old: &str) -> anyhow::Result<Changes> {
    Ok(changes::keep(name, lanes.diff(name.into(), old.into()).await?)?)
}

fn refusal(volume: &str, error: OpenError) -> Refusal {
    tracing::info!(?volume, "refused a client: {error}");
    match error {
        OpenError::Attach(AttachError::Unknown) => {
            Refusal::Unknown(format!("there is no volume named {volume:?}"))
        }
        _ => Refusal::Denied(format!("cannot open {volume:?}: {error}")),
    }
}
