//! What a monitor serves over HTTP, and to whom.

use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;

use anyhow::ensure;
use axum::extract::DefaultBodyLimit;
use axum::middleware::map_response;
use axum::response::Response;
use ballast_map::Format;
use ballast_monitor::admin::{Answer, Key, Request};
use ballast_runtime::Keyring;
use ballast_runtime::trust::Authority;
use tokio::sync::Semaphore;

use super::body::explain_in_json;
use super::{FORMAT_HEADER, Line, routes};
use crate::config::{MonitorConfig, Ports};
use crate::http::Server;
use crate::monitor::Founded;
use crate::{dashboard, files, metrics};

const MAX_BODY_BYTES: usize = 1 << 20;
/// How many joins a monitor has under way at once. Anybody can send one, and the rest of the
/// monitors' queues must stay free for admins.
const MAX_JOINS: usize = 16;

/// Puts a request to this process's monitor.
pub type Ask =
    Box<dyn Fn(Key, Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> + Send + Sync>;

/// What every request to one monitor's API shares.
pub struct Api {
    /// The way to the monitor's own thread.
    pub ask: Ask,
    /// The monitor's credential, and those that it no longer accepts.
    pub keyring: Keyring,
    pub(super) founded: Founded,
    pub(super) joins: Arc<Semaphore>,
    pub(super) readers: Line,
    pub(super) jobs: Line,
    /// Apart from the readers, so that a busy one does not silence the alerts.
    scrapes: Line,
    pub(super) authority: Option<PathBuf>,
}

impl Api {
    /// As far as this monitor has applied the log.
    pub(super) fn has_format_10(&self) -> bool {
        self.keyring.format() >= Format::TEN
    }
}

async fn name_format(mut response: Response) -> Response {
    response.headers_mut().insert(FORMAT_HEADER, u16::from(Format::NEWEST.0).into());
    response
}

/// Returns once the ports are open, and serves them for as long as the process lives.
pub fn serve(config: &MonitorConfig, keyring: Keyring, ask: Ask) -> anyhow::Result<()> {
    let server = Server::start(&keyring, &config.credential, config.authority.clone())?;
    let joins = Arc::new(Semaphore::new(MAX_JOINS));
    let (readers, jobs, scrapes) = Default::default();
    let api = Arc::new(Api {
        ask,
        founded: Founded::of(&keyring.identity(), &config.credential),
        keyring,
        joins,
        readers,
        jobs,
        scrapes,
        authority: config.authority.clone(),
    });
    if let Some(path) = &api.authority {
        Authority::from_pem(&files::read(path)?)?;
    }
    let router =
        routes::router().merge(dashboard::router()).layer(DefaultBodyLimit::max(MAX_BODY_BYTES));
    let router = router.layer(map_response(explain_in_json));
    let router = router.layer(map_response(name_format)).with_state(api.clone());

    server.serve_tls(Ports(config.listen).admin(), router.clone())?;
    if let Some(address) = config.dashboard {
        ensure!(
            address.ip().is_loopback(),
            "`dashboard` asks for no credential, so it must be a loopback address; \
             beyond loopback, use the admin port with a read-only credential"
        );
        server.serve_plain(address, router)?;
    }
    let counts = Arc::new(metrics::usage::Counts::default());
    metrics::serve_pages(&server, config.metrics, &[metrics::usage::PATH], move |uri| {
        let (api, counts) = (api.clone(), counts.clone());
        async move {
            let id = api.keyring.identity().number;
            if uri.path() == metrics::usage::PATH {
                metrics::monitor::scrape_usage(&api.readers, &api.ask, id, &counts).await
            } else {
                metrics::monitor::scrape(&api.scrapes, &api.ask, id).await
            }
        }
    })
}
