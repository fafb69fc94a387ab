//! On SIGUSR2 a gateway becomes the program that is now installed, and keeps its guests.
//!
//! The old program goes through these phases in order, and can call the reload off until the last.
//!
//! 1. It has the next program [try](super::reload::trial) the configuration.
//! 2. It shuts the [gate](super::reload::gate), once those whom it is admitting are in.
//! 3. It stops taking requests, and answers those that it has.
//! 4. It saves every guest, however long that takes, and the next program [resumes](super::reload::resumption) them.
//!
//! `docs/internals/reload.md` says what becomes of all that it holds. A connection with nothing in flight is only
//! its descriptors and a few facts, which pass through `exec` with the listening sockets. To the cluster
//! this is a crash and a restart: the volumes are never let go, and the new incarnation fences the old.
//! A guest goes on only if the old incarnation still holds its volume, whatever has that name by then.
//!
//! If some guest is not answered soon, all are served again, and it tries later. Only one that is stuck
//! for many seconds, or that cannot be saved, is disconnected. It finds the listening socket still open, so its first
//! attempt to reconnect succeeds.

pub(super) mod gate;
pub(super) mod resumption;
pub(super) mod trial;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, ensure};
use ballast_gateway::Rank;
use ballast_map::{Epoch, Format};
use ballast_wire::control::{AttachError, Tenure};
use ballast_wire::origin::Origin;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use socket2::{SockAddr, Socket};
use tokio::time::timeout;

use super::lane::Lane;
use super::lanes::Lanes;
use super::nvme::Target;
use super::setup::Setup;
use super::signals::Signals;
use crate::config::Monitors;
use gate::Shut;
use trial::Running;

/// Names the descriptor from which the new program reads its [`Manifest`].
const MANIFEST: &str = "BALLAST_RELOAD";
/// How long guests are paused while the slowest is answered, in milliseconds, at each attempt.
const PAUSES_MS: [u64; 8] = [25, 50, 100, 200, 400, 400, 400, 900];
/// Between attempts they are served for so many times as long.
const REST: u32 = 10;
/// When no NVMe controller has been saved for so long, the rest have hosts that read no answers.
const CONTROLLER_LIMIT: Duration = Duration::from_millis(500);
/// Saving takes at most so many for a guest, unless it is one that a keeper holds anyway.
const DESCRIPTORS_FOR_A_GUEST: usize = 4;

/// Listening sockets from the last program that nobody has asked for yet.
static LISTENERS: Mutex<Vec<Socket>> = Mutex::new(Vec::new());

/// A guest's connection between two programs.
#[derive(Serialize, Deserialize)]
pub struct SavedGuest<F = OwnedFd> {
    pub volume: String,
    /// Which of the transports saved it.
    pub transport: String,
    /// The releases on either side must be able to read this, or the guest has to reconnect.
    pub state: serde_json::Value,
    pub files: Vec<F>,
}

/// How a guest stands with its volume, whichever transport it speaks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Standing {
    pub tenure: Tenure,
    /// See [`Guest::is_in_doubt`](super::guest::Guest::is_in_doubt).
    pub is_in_doubt: bool,
    /// Nothing for a further connection of a client that has another.
    pub origin: Option<Origin>,
    /// Nothing until it has come through a reload.
    pub rank: Option<Rank>,
    /// The last program's last map, if the guest was in doubt only for what might come after that.
    /// The next program keeps this only once it knows that no newcomer has come.
    #[serde(default)]
    pub undoubted_at: Option<Epoch>,
}

impl Standing {
    /// The volume has gone to the lane with this `life`, if there is one.
    pub fn after_move(self, life: Option<ballast_map::Incarnation>) -> Self {
        let incarnation = life.unwrap_or(self.tenure.incarnation);
        Self { tenure: Tenure { incarnation, ..self.tenure }, ..self }
    }
}

/// All that passes to the next program of one guest.
#[derive(Serialize, Deserialize)]
pub struct Kept<F = OwnedFd> {
    pub standing: Standing,
    pub guest: SavedGuest<F>,
}

/// The guests that the last program has left.
#[derive(Default)]
pub struct Inheritance {
    pub guests: Vec<Kept>,
    /// How many clients each volume had. If fewer come through, the monitors count some as lost.
    pub counts: BTreeMap<String, usize>,
    /// Those in its map. The configuration may name only some that are down.
    pub monitors: Monitors,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    counts: BTreeMap<String, usize>,
    listeners: Vec<RawFd>,
    guests: Vec<Kept<RawFd>>,
    /// The output of the program's trial. It is empty if an earlier release has run that.
    #[serde(default)]
    checked: String,
    #[serde(default)]
    monitors: Monitors,
}

/// A reload that is about to happen.
pub struct Prepared {
    listeners: Vec<OwnedFd>,
    /// The output of the next program's trial.
    checked: String,
    monitors: Monitors,
    _shut: Shut,
}

impl<F> Kept<F> {
    fn map_files<G>(self, each: impl FnMut(F) -> io::Result<G>) -> io::Result<Kept<G>> {
        let SavedGuest { volume, transport, state, files } = self.guest;
        let files = files.into_iter().map(each).collect::<io::Result<_>>()?;
        Ok(Kept { standing: self.standing, guest: SavedGuest { volume, transport, state, files } })
    }
}

/// How to start this gateway again.
#[derive(Clone)]
pub struct Invocation {
    program: PathBuf,
    pub(super) config: PathBuf,
}

impl Invocation {
    /// To be called before the process changes its directory. A link to the program is not resolved,
    /// since it may be pointed at another.
    pub fn of_this_process(config: &Path) -> io::Result<Self> {
        let called =
            env::args_os().next().map(PathBuf::from).filter(|it| it.components().count() > 1);
        let program = called.map_or_else(env::current_exe, path::absolute)?;
        Ok(Self { program, config: path::absolute(config)? })
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.args(["daemon", "gateway"]).arg(&self.config).env_remove(MANIFEST);
        command
    }

    /// Returns once a reload has been asked for that will work, and the guests are paused for it.
    pub async fn wait_for_reload(&self, signals: &Signals, lanes: &Lanes) -> Prepared {
        loop {
            signals.await_reload().await;
            match self.prepare(lanes).await {
                Ok(prepared) => return prepared,
                Err(error) => tracing::error!("not reloading: {error:#}"),
            }
        }
    }

    /// Succeeds with every guest paused and answered, unless that has failed too often.
    async fn prepare(&self, lanes: &Lanes) -> anyhow::Result<Prepared> {
        let mut limits = PAUSES_MS.map(Duration::from_millis).into_iter().peekable();
        loop {
            lanes.gate.await_admissions(gate::LONG).await;
            // The files may have changed since the last attempt.
            let checked = self.check(lanes).await?;
            let (_, _, monitors) = newest_map(lanes).await;
            let limit = limits.next().expect("the last attempt goes ahead");
            let shut = lanes.gate.shut().await;
            if !lanes.gate.await_admissions(gate::SHORT).await && limits.peek().is_some() {
                tracing::info!("a client is slow to come in, so the reload is put off");
                continue;
            }
            let listeners = listening_sockets()?;
            check_descriptors(lanes).await?;
            if timeout(limit, pause(lanes)).await.is_ok() || limits.peek().is_none() {
                return Ok(Prepared { listeners, checked, monitors, _shut: shut });
            }
            lanes.ask_all(|lane, _| lane.resume()).await;
            drop((shut, listeners));
            tracing::info!(?limit, "a guest's requests are slow, so the reload is put off");
            tokio::time::sleep(REST * limit).await;
        }
    }

    /// Returns what the next program has found that it can start with.
    async fn check(&self, lanes: &Lanes) -> anyhow::Result<String> {
        // A program that has only just begun knows neither. One that cannot boot is refused below.
        _ = lanes.await_boot().await;
        let (_, format, monitors) = newest_map(lanes).await;
        let running =
            Running::new(&lanes.identity, monitors.into_values().collect(), &listening_sockets()?);
        let mut trial = self.command();
        trial.arg("--check").arg(format.to_string());
        trial.env(trial::RUNNING, "1").stdin(file_of(&serde_json::to_vec(&running)?)?);
        // Tokio's `spawn_blocking` would panic if keepers had left no room for a thread.
        let (done, outcome) = tokio::sync::oneshot::channel();
        let run = move || drop(done.send(trial.output()));
        std::thread::Builder::new().spawn(run).context("cannot start a thread")?;
        let outcome =
            outcome.await?.with_context(|| format!("cannot run {}", self.program.display()))?;
        ensure!(outcome.status.success(), "{}", String::from_utf8_lossy(&outcome.stderr).trim());
        // Without the monitors this program can go on serving, and the next could open nothing.
        let answer = lanes.describe(String::new(), None).await;
        ensure!(
            answer != Err(AttachError::NoQuorum),
            "the monitors have no quorum, or their leader has yet to hear nodes of two failure domains"
        );
        Ok(String::from_utf8(outcome.stdout)?)
    }

    /// Returns only if it fails.
    pub async fn reload(
        &self,
        Prepared { listeners, checked, monitors, _shut }: Prepared,
        lanes: &Lanes,
        nvme: Option<&Target>,
    ) -> anyhow::Result<()> {
        let (sender, mut saved) = tokio::sync::mpsc::unbounded_channel();
        nvme.into_iter().for_each(|target| target.save(&sender));
        drop(sender);
        let (mut guests, mut counts) = (Vec::new(), BTreeMap::new());
        for (kept, clients) in lanes.ask_all(Lane::save_guests).await {
            guests.extend(kept);
            counts.extend(clients);
        }
        while let Ok(Some(controller)) = timeout(CONTROLLER_LIMIT, saved.recv()).await {
            guests.push(controller);
        }
        nvme.into_iter().for_each(|target| target.leave_stalls());
        tracing::info!(guests = guests.len(), program = %self.program.display(), "reloading");
        let guests = guests.into_iter().map(|guest| guest.map_files(bequeath));
        let manifest = Manifest {
            counts,
            listeners: listeners.into_iter().map(bequeath).collect::<io::Result<_>>()?,
            guests: guests.collect::<io::Result<_>>()?,
            checked,
            monitors,
        };
        let manifest = bequeath(file_of(&serde_json::to_vec(&manifest)?)?)?;
        crate::logging::finish();
        let error = self.command().env(MANIFEST, manifest.to_string()).exec();
        Err(error).with_context(|| format!("cannot run {}", self.program.display()))
    }
}

/// What a reload needs of the newest map that any lane has.
async fn newest_map(lanes: &Lanes) -> (Epoch, Format, Monitors) {
    let maps = lanes.ask_all(|lane, _| {
        let map = lane.gateway.map();
        (map.epoch, map.settings.format, map.monitors.clone())
    });
    maps.await.into_iter().max().unwrap_or_default()
}

/// Fails if guests would be lost for want of descriptors to save them with.
async fn check_descriptors(lanes: &Lanes) -> anyhow::Result<()> {
    let guests: usize = lanes.ask_all(|lane, _| lane.guest_count()).await.into_iter().sum();
    let needed = fs::read_dir("/proc/self/fd")?.count() + DESCRIPTORS_FOR_A_GUEST * guests;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!((needed as u64) < limit, "it needs {needed} open files, so raise its limit of {limit}");
    Ok(())
}

/// Returns once every guest is paused and answered.
async fn pause(lanes: &Lanes) {
    let pausing = lanes.ask_all(|lane, _| {
        let (drained, wait) = tokio::sync::oneshot::channel();
        lane.pause(drained);
        wait
    });
    for drained in pausing.await {
        _ = drained.await;
    }
}

/// Every one that the process has, whichever part of it listens there.
fn listening_sockets() -> io::Result<Vec<OwnedFd>> {
    let numbers = fs::read_dir("/proc/self/fd")?.flatten().filter_map(|it| number(it.file_name()));
    let copy = |number: RawFd| {
        // SAFETY: this fails if another thread has closed the descriptor, and touches no memory.
        let copy = unsafe { libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 0) };
        // SAFETY: the copy is new, and so nobody else's.
        (copy >= 0).then(|| unsafe { OwnedFd::from_raw_fd(copy) })
    };
    let is_listening = |it: &OwnedFd| rustix::net::sockopt::socket_acceptconn(it) == Ok(true);
    Ok(numbers.collect::<Vec<_>>().into_iter().filter_map(copy).filter(is_listening).collect())
}

fn number(text: OsString) -> Option<RawFd> {
    text.to_str()?.parse().ok()
}

/// A file in memory that holds these bytes.
pub fn file_of(bytes: &[u8]) -> io::Result<OwnedFd> {
    let mut file = File::from(memfd_create("ballast-reload", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    file.rewind()?;
    Ok(file.into())
}

/// The bytes that [`file_of`] was given.
pub fn contents_of(file: OwnedFd) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::from(file), Vec::new());
    // Another copy of the descriptor may have been read.
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Leaves it open for the next program.
fn bequeath(file: OwnedFd) -> io::Result<RawFd> {
    fcntl_setfd(&file, FdFlags::empty())?;
    let number = file.as_raw_fd();
    std::mem::forget(file);
    Ok(number)
}

fn inherit(number: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: this fails if there is no such descriptor, and touches no memory.
    if unsafe { libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC) } < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the last program left it open for this purpose, and its manifest names it once.
    Ok(unsafe { OwnedFd::from_raw_fd(number) })
}

/// What the last program has left, if this one was started by a reload. To be called once.
pub fn take_over(config: &Path) -> anyhow::Result<Option<(Setup, Inheritance)>> {
    let Some(manifest) = env::var_os(MANIFEST).and_then(number) else { return Ok(None) };
    let Manifest { counts, listeners, guests, checked, monitors } =
        serde_json::from_slice(&contents_of(inherit(manifest)?)?)?;
    let listeners = listeners.into_iter().map(|number| inherit(number).map(Socket::from));
    *unclaimed() = listeners.collect::<io::Result<_>>()?;
    let guests = guests.into_iter().map(|guest| guest.map_files(inherit));
    let setup =
        if checked.is_empty() { Setup::read(config) } else { Setup::from_trial(config, &checked) };
    Ok(Some((setup?, Inheritance { guests: guests.collect::<io::Result<_>>()?, counts, monitors })))
}

fn unclaimed() -> std::sync::MutexGuard<'static, Vec<Socket>> {
    LISTENERS.lock().expect("nothing panics while it holds the list")
}

/// The last program's socket at this address, with the connections that wait in it.
pub fn inherited_listener(is_it: impl Fn(&SockAddr) -> bool) -> Option<Socket> {
    let mut all = unclaimed();
    let at = all.iter().position(|socket| socket.local_addr().is_ok_and(|it| is_it(&it)))?;
    Some(all.swap_remove(at))
}

/// Closes the TCP listeners at any other address, since they may have the port of one of these.
pub fn keep_tcp_listeners(addresses: &[SocketAddr]) {
    let address = |socket: &Socket| socket.local_addr().ok()?.as_socket();
    unclaimed().retain(|socket| address(socket).is_none_or(|it| addresses.contains(&it)));
}

/// Closes those that the configuration no longer names.
pub fn close_unclaimed_listeners() {
    unclaimed().clear();
}

#[cfg(test)]
pub fn pin_json<T: Serialize + serde::de::DeserializeOwned>(name: &str) {
    ballast_shape::pin_text::<T, _>(name, serde_json::to_string, |it| serde_json::from_str(it));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_reload_hands_over_is_pinned() {
        pin_json::<Manifest>("reload");
        pin_json::<Running>("reload-trial");
    }
}
