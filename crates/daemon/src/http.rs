//! Every daemon's one thread for what is not its job: HTTP, and looking after its credential.
//! Nothing here runs on a data path's thread, or can hold one up.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use axum::{Extension, Router};
use ballast_runtime::Keyring;
use ballast_runtime::trust::Role;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::farewell::Farewell;

const MAX_CONNECTIONS: usize = 256;
/// How many of those one address is sure to keep, apart from admins' connections.
const MAX_FROM_ONE_ADDRESS: usize = 16;
/// How long a connection keeps its place while others wait for one. It is longer than a monitor takes
/// to say that it has no quorum, and shorter than a command waits for an answer.
const TENURE: Duration = Duration::from_secs(5);
/// How many may wait for a place. They wait here and not in the kernel, so that an admin can pass them.
const MAX_WAITING: usize = 1024;
/// How many addresses are remembered to have shown an admin's credential.
const ADMIN_ADDRESSES: usize = 64;
const ROOM_POLL: Duration = Duration::from_millis(5);
/// How long a client may take over its handshake, or sit idle before a request.
const PATIENCE: Duration = Duration::from_secs(10);

/// The other end of a connection. Each request carries it as an extension.
#[derive(Clone)]
pub enum Caller {
    /// It came over TLS, with the certificates that it showed, if any.
    Tls(Option<Vec<CertificateDer<'static>>>),
    /// It came to a plain port, and so is anonymous.
    Plain,
}

/// The thread that serves a daemon's HTTP.
pub struct Server {
    runtime: Handle,
    /// The daemon's credential, which this thread reloads when its file changes.
    pub keyring: Keyring,
}

impl Server {
    /// It runs for as long as the process lives. Only a monitor has an `authority`.
    pub fn start(
        keyring: &Keyring,
        credential: &Path,
        authority: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        Self::start_until(Farewell::default(), keyring, credential, authority)
    }

    /// One that ends, and frees its ports, at the `farewell`.
    pub(crate) fn start_until(
        farewell: Farewell,
        keyring: &Keyring,
        credential: &Path,
        authority: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (own_keyring, credential) = (keyring.clone(), credential.to_owned());
        let until = farewell.clone();
        let renew = move || crate::renewal::look_after(own_keyring, credential, authority, &until);
        thread::Builder::new().name("renewal".into()).spawn(renew)?;
        let server = Self { runtime: runtime.handle().clone(), keyring: keyring.clone() };
        let run = move || runtime.block_on(farewell.wait());
        thread::Builder::new().name("http".into()).spawn(run)?;
        Ok(server)
    }

    /// Serves `router` at `address`, without TLS.
    pub fn serve_plain(&self, address: SocketAddr, router: Router) -> anyhow::Result<()> {
        self.serve(address, router, None)
    }

    /// Serves `router` at `address`, over TLS with the daemon's credential.
    pub fn serve_tls(&self, address: SocketAddr, router: Router) -> anyhow::Result<()> {
        self.serve(address, router, Some(self.keyring.clone()))
    }

    fn serve(
        &self,
        address: SocketAddr,
        router: Router,
        tls: Option<Keyring>,
    ) -> anyhow::Result<()> {
        let _entered = self.runtime.enter();
        let inherited = crate::gateway::inherited_listener(|it| it.as_socket() == Some(address));
        let listener = inherited
            .map_or_else(|| std::net::TcpListener::bind(address), |socket| Ok(socket.into()))
            .with_context(|| format!("cannot listen on {address}"))?;
        ballast_runtime::use_short_packets(&listener)?;
        listener.set_nonblocking(true)?;
        tokio::spawn(accept(TcpListener::from_std(listener)?, router, tls));
        Ok(())
    }
}

/// A connection that is being served.
struct Place {
    since: Instant,
    source: IpAddr,
    is_admin: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

async fn accept(listener: TcpListener, router: Router, tls: Option<Keyring>) {
    let (mut places, mut waiting) = (Places::default(), VecDeque::new());
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => Some(accepted),
            () = sleep(ROOM_POLL), if !waiting.is_empty() => None,
        };
        places.review();
        match accepted.map(|it| it.map(|(stream, source)| (stream, source.ip()))) {
            Some(Ok(caller)) if places.admins.contains(&caller.1) => waiting.push_front(caller),
            Some(Ok(caller)) => waiting.push_back(caller),
            Some(Err(_)) => sleep(Duration::from_millis(100)).await,
            None => {}
        }
        waiting.truncate(MAX_WAITING);
        while let Some((stream, source)) = waiting.pop_front_if(|it| places.make_room_for(it.1)) {
            let is_admin = Arc::new(AtomicBool::new(false));
            let connection = greet(stream, router.clone(), tls.clone(), is_admin.clone());
            let task = tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!("an HTTP connection failed: {error}");
                }
            });
            places.open.push(Place { since: Instant::now(), source, is_admin, task });
        }
    }
}

#[derive(Default)]
struct Places {
    /// Oldest first.
    open: Vec<Place>,
    /// The addresses from which admins have lately called.
    admins: VecDeque<IpAddr>,
}

impl Places {
    fn review(&mut self) {
        for place in self.open.iter().filter(|it| it.is_admin.load(Ordering::Relaxed)) {
            self.admins.retain(|it| *it != place.source);
            self.admins.push_front(place.source);
        }
        self.admins.truncate(ADMIN_ADDRESSES);
        self.open.retain(|place| !place.task.is_finished());
    }

    /// No timeout covers a client that stops in the middle of a body, or never reads its answers, and
    /// it needs no credential to do either. A caller from an admin's address waits for no stranger.
    fn make_room_for(&mut self, source: IpAddr) -> bool {
        if self.open.len() < MAX_CONNECTIONS {
            return true;
        }
        let stranger = || self.open.iter().position(|it| !self.admins.contains(&it.source));
        let leaver =
            next_to_leave(&self.open).or_else(|| self.admins.contains(&source).then(stranger)?);
        leaver.map(|at| self.open.remove(at).task.abort()).is_some()
    }
}

/// An address that crowds the port gives way at once, or everybody would queue behind its flood.
/// Otherwise the oldest connection does, once it has had its time.
fn next_to_leave(open: &[Place]) -> Option<usize> {
    let others =
        || open.iter().enumerate().filter(|(_, place)| !place.is_admin.load(Ordering::Relaxed));
    let mut counts = HashMap::<IpAddr, usize>::new();
    others().for_each(|(_, place)| *counts.entry(place.source).or_default() += 1);
    let crowding = others().find(|(_, place)| counts[&place.source] > MAX_FROM_ONE_ADDRESS);
    crowding.map(|(at, _)| at).or((open.first()?.since.elapsed() >= TENURE).then_some(0))
}

async fn greet(
    stream: TcpStream,
    router: Router,
    tls: Option<Keyring>,
    is_admin: Arc<AtomicBool>,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let Some(keyring) = tls else { return converse(stream, router, Caller::Plain).await };
    let acceptor = TlsAcceptor::from(keyring.server_config_for_strangers());
    let stream = timeout(PATIENCE, acceptor.accept(stream)).await??;
    let chain = stream.get_ref().1.peer_certificates();
    let role = keyring.identify(chain).map(|identity| identity.role);
    is_admin.store(matches!(role, Ok(Role::Admin)), Ordering::Relaxed);
    let caller = Caller::Tls(chain.map(<[_]>::to_vec));
    converse(stream, router, caller).await
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    caller: Caller,
) -> anyhow::Result<()> {
    let service = TowerToHyperService::new(router.layer(Extension(caller)));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE);
    Ok(http.serve_connection(TokioIo::new(stream), service).await?)
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn promise_two_bytes(address: SocketAddr, body: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = format!("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    #[tokio::test]
    async fn requests_that_never_end_keep_nobody_out() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let echo = Router::new().route("/", post(async |body: String| body));
        tokio::spawn(accept(listener, echo, None));
        let mut stuck = Vec::new();
        for _ in 0..MAX_CONNECTIONS {
            stuck.push(promise_two_bytes(address, "o").await);
        }

        let (mut honest, mut answer) = (promise_two_bytes(address, "ok").await, [0; 12]);
        timeout(12 * TENURE, honest.read_exact(&mut answer)).await.unwrap().unwrap();
        assert_eq!(&answer, b"HTTP/1.1 200");
    }

    #[tokio::test]
    #[should_panic = "known issue k-72"]
    async fn strangers_with_many_addresses_hold_up_no_caller_from_a_new_one() {
        let place = |host| Place {
            since: Instant::now() + 100 * TENURE,
            source: IpAddr::from([10, 0, 0, host]),
            is_admin: Arc::default(),
            task: tokio::spawn(async {}),
        };
        let mut places = Places { open: (0..=u8::MAX).map(place).collect(), ..Places::default() };
        assert!(places.make_room_for([10, 0, 1, 0].into()), "known issue k-72: it waits in line");
    }

    #[tokio::test]
    async fn a_flood_gives_way_at_once_but_not_admins_or_a_crowd_of_hosts() {
        let place = |host: u8, is_admin: bool| Place {
            since: Instant::now() + 100 * TENURE,
            source: IpAddr::from([10, 0, 0, host]),
            is_admin: Arc::new(is_admin.into()),
            task: tokio::spawn(async {}),
        };
        let mut open: Vec<_> = (0..100).map(|host| place(host, false)).collect();
        open.extend((0..100).map(|_| place(200, true)));
        assert_eq!(next_to_leave(&open), None);
        open[0].since = Instant::now() - TENURE;
        assert_eq!(next_to_leave(&open), Some(0));
        open.extend((0..56).map(|_| place(200, false)));
        assert_eq!(next_to_leave(&open), Some(200));
    }
}
