//! The gateway daemon.
//!
//! The main thread is the lobby. It accepts connections and sees them through their handshakes,
//! which may be slow, costly or hostile. A connection that has opened a volume moves to that
//! volume's lane, a thread that carries each request from the guest's socket to the nodes' links
//! and back. Only large replies are handed off, to the lane's writer.

mod access;
mod channel;
mod descriptors;
mod detached;
mod guest;
mod lane;
mod lanes;
mod latencies;
mod lobby;
mod memory;
mod nbd;
mod nvme;
mod reload;
mod setup;
mod signals;
mod vhost;

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;

use anyhow::ensure;
use ballast_cast::Cast;
use ballast_map::{ClusterId, VolumeId};
use tokio::time::Instant;

use crate::config::GatewayConfig;
use crate::http::Server;
use crate::metrics;
use crate::metrics::gateway::describe;
use access::local_users::LocalUsers;
pub use access::{domains, handover, notes, signpost};
use lanes::Lanes;
use lobby::Lobby;
pub use nvme::holder;
use reload::resumption::Resumption;
pub(crate) use reload::trial::try_start;
pub(crate) use reload::{Inheritance, Invocation, inherited_listener, take_over};
pub(crate) use setup::Setup;
use signals::Signals;
pub(crate) use signals::unblock_all;
use vhost::exports::Exports;
pub use vhost::{exports, keeper};

/// What an NBD client is told of the volume or snapshot that it has opened. Unlike a name, it is true
/// of no other, in this cluster or elsewhere.
pub fn export_description(cluster: ClusterId, volume: VolumeId) -> String {
    format!("volume {volume} of Ballast cluster {:016x}", cluster.0)
}

/// How the program came to be running.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    Fresh,
    Reload,
}

impl Start {
    /// What could not be set up ends a fresh start. After a reload the guests matter more.
    fn tolerate<T>(self, part: Option<anyhow::Result<T>>) -> anyhow::Result<Option<T>> {
        match (part.transpose(), self) {
            (Err(error), Self::Reload) => {
                tracing::error!("going on without this until the next reload: {error:#}");
                Ok(None)
            }
            (part, _) => part,
        }
    }
}

/// Serves volumes until the process is told to stop. There are `guests` after a reload.
pub(crate) fn run(
    setup: &Setup,
    invocation: &Invocation,
    guests: Option<Inheritance>,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(serve(setup, invocation, guests))
}

async fn serve(
    setup: &Setup,
    invocation: &Invocation,
    guests: Option<Inheritance>,
) -> anyhow::Result<()> {
    let Setup { config, keyring, .. } = setup;
    let signals = Signals::block()?;
    ballast_runtime::tune_heap()?;
    // Listen first. Lanes that boot end their predecessors, which must not happen to a gateway that
    // is still running when a second is started by mistake.
    let start = if guests.is_some() { Start::Reload } else { Start::Fresh };
    reload::keep_tcp_listeners(&tcp_addresses(config));
    let lobby = Lobby::bind(setup, start)?;
    let mut exports =
        start.tolerate(config.vhost.as_deref().map(|it| Exports::bind(it, config)))?;
    if let (Some(directory), Start::Fresh) = (&config.vhost, start) {
        access::domains::plugged::note_sleepers(directory);
    }
    let inheritance = guests.unwrap_or_default();
    let monitors = config.monitors.clone().into_iter().chain(inheritance.monitors.clone());
    let seeded = GatewayConfig { monitors: monitors.collect(), ..config.clone() };
    let lanes = Arc::new(Lanes::start(&invocation.config, &seeded, keyring, lane_count(config)?)?);
    lanes.follow_monitors(invocation.config.clone(), config)?;
    let scraped = lanes.clone();
    let metrics = metrics::serve(
        &Server::start(keyring, &config.credential, None)?,
        config.metrics,
        move || {
            let lanes = scraped.clone();
            async move { describe(lanes.snapshots().await) }
        },
    );
    start.tolerate(Some(metrics))?;
    // libvirt is started after this, so that its hook finds the sockets.
    _ = sd_notify::notify(&[sd_notify::NotifyState::Ready]);
    let nvme = lobby.nvme();
    nvme.iter().for_each(|target| target.adopt_stalls(&lanes.identity, &invocation.config));
    let requires_tls = config.nbd_tls.is_some();
    let users = Arc::new(LocalUsers::open(keyring, &invocation.config));
    Resumption { lanes: lanes.clone(), nvme: nvme.clone(), tls: lobby.tls(), requires_tls }
        .run(inheritance)
        .await;
    tokio::spawn(lanes::mover::run(lanes.clone()));
    let reload_or_stop = async {
        tokio::select! {
            biased;
            () = signals.await_stop() => {}
            prepared = invocation.wait_for_reload(&signals, &lanes) => return Some(prepared),
        }
        // A reload that has paused the lanes is called off.
        lanes.ask_all(|lane, _| lane.resume()).await;
        lanes.await_migrations().await;
        None
    };
    let prepared = tokio::select! {
        () = lobby.serve(&lanes, &users) => None,
        () = descriptors::report_shortages(&lanes) => None,
        () = lanes.report_earlier_domains() => None,
        () = Exports::serve_if_any(exports.as_mut(), &lanes) => None,
        prepared = reload_or_stop => prepared,
    };
    lanes.historian.save();
    if let Some(exports) = exports {
        exports.close().await;
    }
    if let Some(prepared) = prepared {
        return invocation.reload(prepared, &lanes, nvme.as_deref()).await;
    }
    tracing::info!("stopping");
    let began = Instant::now();
    lanes.stop().await;
    if let Some(target) = nvme {
        target.await_hosts(began).await;
        target.leave_stalls();
    }
    Ok(())
}

fn tcp_addresses(config: &GatewayConfig) -> Vec<SocketAddr> {
    [config.nbd, config.nvme, config.metrics].into_iter().flatten().collect()
}

fn lane_count(config: &GatewayConfig) -> anyhow::Result<u8> {
    ensure!(config.lanes != Some(0), "a gateway needs at least one lane");
    Ok(config.lanes.unwrap_or_else(|| default_lanes(cores())))
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// The most that there may be. A hypervisor's cores belong to its guests.
fn default_lanes(cores: usize) -> u8 {
    (cores / 4).clamp(1, 4).exact::<u8>()
}
