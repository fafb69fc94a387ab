//! The listeners of the admin API and the dashboard. They share one thread, which is not the monitor's.

use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::extract::DefaultBodyLimit;
use axum::http::header::HOST;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::{Extension, Router};
use ballast_monitor::admin::{Answer, Key, Request};
use ballast_runtime::Keyring;
use ballast_runtime::trust::Role;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::CertificateDer;

use super::error::ApiError;
use super::routes;
use crate::config::{MonitorConfig, Ports};

const MOST_CONNECTIONS: usize = 512;
const MOST_BODY_BYTES: usize = 1 << 20;
/// How long a client may take over its handshake, or sit idle before a request.
const PATIENCE: Duration = Duration::from_secs(10);

/// Puts a request to this process's monitor.
pub type Ask =
    Box<dyn Fn(Key, Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> + Send + Sync>;

pub struct Api {
    pub ask: Ask,
    pub keyring: Keyring,
}

/// The other end of a connection.
#[derive(Clone)]
pub enum Caller {
    Tls(Option<Vec<CertificateDer<'static>>>),
    /// Someone on this machine, at the dashboard's plain port.
    Loopback,
}

impl Caller {
    /// Asked anew for each request, so that a revocation reaches open connections.
    pub fn role(&self, keyring: &Keyring, request: &Parts) -> Result<Role, ApiError> {
        match self {
            Self::Tls(chain) => match keyring.identify(chain.as_deref()) {
                Ok(identity) => Ok(identity.role),
                Err(error) => Err(ApiError::Unidentified(error.to_string())),
            },
            Self::Loopback if names_loopback(request) => Ok(Role::ReadOnly),
            Self::Loopback => Err(ApiError::Unidentified("use a loopback address".into())),
        }
    }
}

/// A hostile web page can point its own name at a loopback address, but cannot forge this header.
fn names_loopback(request: &Parts) -> bool {
    let host = request.headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    host.is_some_and(|host| {
        let address = host.host().trim_matches(['[', ']']).parse::<IpAddr>();
        host.host() == "localhost" || address.is_ok_and(|address| address.is_loopback())
    })
}

/// Returns once the ports are open, and serves them for as long as the process lives.
pub fn serve(config: &MonitorConfig, keyring: Keyring, ask: Ask) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let api = Arc::new(Api { ask, keyring: keyring.clone() });
    let router = routes::router().layer(DefaultBodyLimit::max(MOST_BODY_BYTES)).with_state(api);

    let admin = runtime.block_on(listen(Ports(config.listen).admin()))?;
    runtime.spawn(accept(admin, router.clone(), Some(keyring)));
    if let Some(address) = config.dashboard {
        ensure!(
            address.ip().is_loopback(),
            "`dashboard` asks for no credential, so it must be a loopback address; \
             beyond loopback, use the admin port with a read-only credential"
        );
        runtime.spawn(accept(runtime.block_on(listen(address))?, router, None));
    }
    let run = move || runtime.block_on(std::future::pending::<()>());
    thread::Builder::new().name("api".into()).spawn(run)?;
    Ok(())
}

async fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

async fn accept(listener: TcpListener, router: Router, keyring: Option<Keyring>) {
    let places = Arc::new(Semaphore::new(MOST_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let connection = greet(stream, router.clone(), keyring.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!("an API connection failed: {error}");
            }
            drop(place);
        });
    }
}

async fn greet(stream: TcpStream, router: Router, keyring: Option<Keyring>) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let Some(keyring) = keyring else { return converse(stream, router, Caller::Loopback).await };
    let acceptor = TlsAcceptor::from(keyring.server_config_for_strangers());
    let stream = timeout(PATIENCE, acceptor.accept(stream)).await??;
    let caller = Caller::Tls(stream.get_ref().1.peer_certificates().map(<[_]>::to_vec));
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
