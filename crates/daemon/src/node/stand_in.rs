//! A node that is listed in a crew's file still has a process, and so a unit, of its own. That only stands in for it.
//!
//! The crew runs the node for as long as the stand-in stays connected, and tells it how the node has ended. So whatever
//! starts, stops or restarts a node need not know of crews. A crew only saves time: if it is not there, or keeps
//! crashing, the process runs its node itself.

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::anyhow;
use aws_lc_rs::digest::{SHA256, digest};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use serde::{Deserialize, Serialize};

use super::Recruit;
use super::voice::Voice;
use crate::config::CrewConfig;
use crate::renewal;

/// How long a crew may take to start, or to be restarted.
const AWAIT_CREW: Duration = Duration::from_secs(5);
/// A crew that ends so often within [`SPELL`] is left, since a crash may not say whose fault it was.
const MAX_ENDS: usize = 3;
const SPELL: Duration = Duration::from_secs(600);

/// What a stand-in says, on one line.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub config: PathBuf,
    /// Where the node's renewed credential goes, as the stand-in sees the file system.
    pub renewed: PathBuf,
    pub force: bool,
}

/// What it is told once the node has let go of its disk.
pub type Ending = Result<(), String>;

/// Where the crew that has this file listens. Another release's is elsewhere.
pub fn address(crew: &Path) -> io::Result<SocketAddr> {
    let hash = digest(&SHA256, fs::canonicalize(crew)?.as_os_str().as_bytes());
    let name = [b"ballast-crew-", env!("CARGO_PKG_VERSION").as_bytes(), hash.as_ref()].concat();
    SocketAddr::from_abstract_name(name)
}

/// The process at the other end, if it is our own user's. Anyone can use such an address.
pub fn colleague(stream: &UnixStream) -> Option<i32> {
    let peer = getsockopt(stream, PeerCredentials).ok()?;
    (peer.uid() == rustix::process::geteuid().as_raw()).then(|| peer.pid())
}

pub struct StandIn {
    crew: PathBuf,
    request: Request,
    voice: Voice,
    stop: SignalFd,
}

impl StandIn {
    /// Nothing unless a crew lists the node. Call it before the process has a second thread.
    pub fn of(Recruit { config, path, .. }: &Recruit, force: bool) -> anyhow::Result<Option<Self>> {
        let Some(crew) = CrewConfig::listing(path) else { return Ok(None) };
        let renewed = std::path::absolute(renewal::renewed_path(&config.credential))?;
        let request = Request { config: path.clone(), renewed, force };
        let stops = SigSet::from(Signal::SIGTERM);
        stops.thread_block()?;
        let stop = SignalFd::with_flags(&stops, SfdFlags::SFD_CLOEXEC)?;
        Ok(Some(Self { crew, request, voice: Voice::of(config, path)?, stop }))
    }

    /// Returns once the node has ended. `alone` runs it in this process.
    pub fn run(self, alone: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let mut ends = Vec::new();
        let why = loop {
            if self.voice.has_crashed() {
                break "this node has crashed its crew";
            }
            ends.retain(|end: &Instant| end.elapsed() < SPELL);
            if ends.len() >= MAX_ENDS {
                break "its crew keeps ending";
            }
            let stream = self.connect();
            if self.is_stopped() {
                return Ok(());
            }
            let Some(stream) = stream else { break "its crew does not run" };
            tracing::info!(crew = %self.crew.display(), "this node runs in its crew, and logs there");
            match self.attend(&stream) {
                Ok(ending) => return ending.map_err(|error| anyhow!(error)),
                Err(_) => ends.push(Instant::now()),
            }
        };
        tracing::warn!(crew = %self.crew.display(), "{why}, so it gets its own process");
        SigSet::from(Signal::SIGTERM).thread_unblock()?;
        alone().inspect(|()| self.voice.forgive())
    }

    fn is_stopped(&self) -> bool {
        poll(&mut [PollFd::new(&self.stop, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }

    fn connect(&self) -> Option<UnixStream> {
        let give_up_at = Instant::now() + AWAIT_CREW;
        while Instant::now() < give_up_at && !self.is_stopped() {
            // A crew that is dying may still listen.
            thread::sleep(Duration::from_millis(50));
            if let Ok(stream) = address(&self.crew).and_then(|it| UnixStream::connect_addr(&it)) {
                return colleague(&stream).map(|_| stream);
            }
        }
        None
    }

    /// Fails if the crew ends first.
    fn attend(&self, mut stream: &UnixStream) -> io::Result<Ending> {
        writeln!(stream, "{}", serde_json::to_string(&self.request)?)?;
        let mut either =
            [PollFd::new(stream, PollFlags::IN), PollFd::new(&self.stop, PollFlags::IN)];
        retry_on_intr(|| poll(&mut either, None))?;
        stream.shutdown(Shutdown::Write)?;
        Ok(serde_json::from_reader(stream)?)
    }
}
