//! The sockets on which volumes are served over vhost-user-blk.
//!
//! The protocol has no way to name a volume, so each has its own socket, `NAME.sock`, in one
//! directory. The sockets' names are the only record: a gateway that starts listens again on those
//! that it finds, and guests reconnect to them. A volume is open only while a guest is connected.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use ballast_vhost::Slots;
use ballast_wire::control::DomainStep;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout, timeout_at};

use super::desk::{Desk, Received};
use super::keeper::Keepers;
use super::lobby;
use crate::config::GatewayConfig;
use crate::gateway::access::domains::{self, Use};
use crate::gateway::access::notes;
use crate::gateway::access::signpost::Signpost;
use crate::gateway::lanes::Lanes;
use crate::gateway::lobby::{ACCEPT_RETRY, listen_unix};
use crate::gateway::reload;

const CONTROL: &str = "control";
/// What follows a volume's name in that of its socket.
pub const SUFFIX: &str = ".sock";
/// How many of a socket's connections may be waiting for its volume to open. Others wait to be accepted.
const MAX_WAITING: usize = 4;
/// After a power cut, storage machines may take much longer to boot than a hypervisor.
const STARTING_FOR: Duration = Duration::from_secs(30 * 60);
const STARTING: &str = "the gateway has yet to reach its cluster";
const STARTING_POLL: Duration = Duration::from_millis(250);
const ORDER_LIMIT: Duration = Duration::from_secs(15);

/// One line of JSON on the control socket. The answer is another: the exports, or an error.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Serves the volume with this name.
    Add(String),
    /// Stops serving it.
    Remove(String),
    /// Attaches a volume for one of libvirt's domains.
    Begin(Use, DomainStep),
    /// Passes on the note that the domain has ended.
    End(Use),
    /// Changes nothing.
    List,
    /// Fails if the gateway has only lately started, and has yet to reach its cluster.
    CheckStarted,
}

/// A volume that is served over vhost-user-blk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Export {
    /// Its name.
    pub volume: String,
    /// The socket to give to QEMU.
    pub socket: PathBuf,
}

/// Gives an order to the gateway that serves `directory`.
pub fn order(directory: &Path, order: &Order) -> anyhow::Result<Vec<Export>> {
    let mut socket = std::os::unix::net::UnixStream::connect(control_socket(directory))
        .with_context(|| {
            format!("no running gateway has {} as its `vhost` directory", directory.display())
        })?;
    socket.set_read_timeout(Some(ORDER_LIMIT))?;
    writeln!(socket, "{}", serde_json::to_string(order)?)?;
    let mut answer = String::new();
    BufReader::new(socket).read_line(&mut answer).context("the gateway did not answer")?;
    serde_json::from_str::<Result<_, String>>(&answer)?.map_err(|error| anyhow!(error))
}

/// Waits while the gateway that serves `directory` is starting. Any other trouble is left for the next
/// order to meet.
pub fn await_start(directory: &Path) {
    while order(directory, &Order::CheckStarted).is_err_and(|error| error.to_string() == STARTING) {
        std::thread::sleep(STARTING_POLL);
    }
}

pub(crate) fn control_socket(directory: &Path) -> PathBuf {
    directory.join(CONTROL)
}

pub(crate) struct Exports {
    directory: PathBuf,
    control: Desk,
    listening: BTreeMap<String, JoinHandle<()>>,
    slots: Slots,
    began: Instant,
}

impl Exports {
    pub fn bind(directory: &Path, config: &GatewayConfig) -> anyhow::Result<Self> {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot make {}", directory.display()))?;
        let control = Desk::new(listen_unix(&control_socket(directory))?);
        let nbd_socket = config.nbd_socket.as_ref().map(std::path::absolute).transpose()?;
        Signpost { nbd_socket, nbd: config.nbd }
            .put_up(directory)
            .with_context(|| format!("cannot write in {}", directory.display()))?;
        let slots = if config.vhost_memory_slots { Slots::Offered } else { Slots::Withheld };
        Ok(Self {
            directory: directory.to_owned(),
            control,
            listening: BTreeMap::new(),
            slots,
            began: Instant::now(),
        })
    }

    /// Stops listening. A guest that is let go after this cannot come back to a process that is about to end.
    pub async fn close(self) {
        for task in self.listening.into_values() {
            task.abort();
            let _ = task.await;
        }
    }

    /// Never returns.
    pub async fn serve_if_any(exports: Option<&mut Self>, lanes: &Arc<Lanes>) {
        match exports {
            Some(exports) => exports.serve(lanes).await,
            None => {
                reload::close_unclaimed_listeners();
                std::future::pending().await
            }
        }
    }

    async fn serve(&mut self, lanes: &Arc<Lanes>) {
        for volume in notes::list(&self.directory, SUFFIX) {
            if let Err(error) = self.listen(&volume, lanes) {
                tracing::warn!(volume, "{error:#}");
            }
        }
        reload::close_unclaimed_listeners();
        let mut repeat_at = tokio::time::Instant::now();
        loop {
            let Ok(order) = timeout_at(repeat_at, self.control.next(&lanes.gate)).await else {
                if let Err(error) = domains::repeat_ends(&self.directory, lanes).await {
                    tracing::warn!("{error:#}");
                }
                repeat_at = tokio::time::Instant::now() + domains::REPEAT_EVERY;
                continue;
            };
            if let Ok(Err(error)) = timeout(ORDER_LIMIT, self.converse(order, lanes)).await {
                tracing::debug!("a vhost order went wrong: {error:#}");
            }
        }
    }

    async fn converse(&mut self, order: Received, lanes: &Arc<Lanes>) -> anyhow::Result<()> {
        let Received { line, mut socket, pass: _pass } = order;
        let result = self.obey(serde_json::from_str(&line)?, socket.as_fd(), lanes).await;
        let export = |volume: &String| Export { volume: volume.clone(), socket: self.path(volume) };
        let exports = result.map(|()| self.listening.keys().map(export).collect::<Vec<_>>());
        let answer = serde_json::to_string(&exports.map_err(|error| format!("{error:#}")))?;
        Ok(socket.write_all(format!("{answer}\n").as_bytes()).await?)
    }

    async fn obey(
        &mut self,
        order: Order,
        sender: BorrowedFd<'_>,
        lanes: &Arc<Lanes>,
    ) -> anyhow::Result<()> {
        match order {
            Order::Add(volume) if !self.listening.contains_key(&volume) => {
                let described = lanes.describe(volume.clone(), None).await;
                described.with_context(|| format!("cannot export {volume:?}"))?;
                self.listen(&volume, lanes)
            }
            Order::Remove(volume) => {
                let task = self.listening.remove(&volume);
                task.with_context(|| format!("{volume:?} is not exported"))?.abort();
                Ok(fs::remove_file(self.path(&volume))?)
            }
            Order::Begin(wanted, step) => wanted.attach(&self.directory, lanes, step, sender).await,
            Order::End(ended) => ended.detach(&self.directory, lanes).await,
            Order::CheckStarted => {
                ensure!(self.began.elapsed() > STARTING_FOR || lanes.are_ready().await, STARTING);
                Ok(())
            }
            Order::Add(_) | Order::List => Ok(()),
        }
    }

    fn listen(&mut self, volume: &str, lanes: &Arc<Lanes>) -> anyhow::Result<()> {
        ensure!(!volume.contains('/'), "{volume:?} cannot be the name of a socket");
        let export = Export { volume: volume.to_owned(), socket: self.path(volume) };
        let listener = listen_unix(&export.socket)?;
        let task = tokio::spawn(admit_guests(listener, export, self.slots, Arc::clone(lanes)));
        self.listening.insert(volume.to_owned(), task);
        Ok(())
    }

    fn path(&self, volume: &str) -> PathBuf {
        self.directory.join(format!("{volume}{SUFFIX}"))
    }
}

async fn admit_guests(listener: UnixListener, export: Export, slots: Slots, lanes: Arc<Lanes>) {
    let (mut in_lobby, keepers) = (JoinSet::new(), Arc::new(Keepers::default()));
    let places = Arc::new(Semaphore::new(MAX_WAITING));
    loop {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        crate::gateway::descriptors::await_enough().await;
        let (socket, pass) = lanes.gate.admit(accept(&listener)).await;
        let (export, keepers, lanes) = (export.clone(), keepers.clone(), lanes.clone());
        while in_lobby.try_join_next().is_some() {}
        in_lobby.spawn(async move {
            let admitted = lobby::admit(socket, &export, &keepers, slots, &lanes, place);
            if let Err(error) = pass.covering(admitted).await {
                // The protocol has no way to tell the front end why.
                tracing::warn!(volume = export.volume, "refused a vhost-user-blk guest: {error}");
            }
        });
    }
}

pub(crate) async fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => tracing::warn!("cannot accept a connection: {error}"),
        }
        sleep(ACCEPT_RETRY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Once a package is installed, its commands talk to a gateway of the last release.
    #[test]
    fn what_commands_and_a_gateway_tell_each_other_is_pinned() {
        use crate::gateway::reload::pin_json;
        pin_json::<Order>("control-order");
        pin_json::<Result<Vec<Export>, String>>("control-answer");
        pin_json::<crate::gateway::access::signpost::Signpost>("signpost");
    }
}
