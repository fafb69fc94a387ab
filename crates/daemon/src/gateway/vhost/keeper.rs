//! The process in which a [`Keeper`] runs. There is one for each vhost-user connection, and it ends
//! with that connection.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::path::Path;
use std::process;
use std::sync::Mutex;

use anyhow::ensure;
use ballast_vhost::{Keeper, Slots};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::UnixStream;

use super::exports::Export;
use crate::gateway::detached;
use crate::gateway::nbd::stream::{FarEnd, far_end};

/// How the abstract address of a keeper that reconnects begins. Every release must agree on it.
const ADDRESS: &str = "ballast-keeper-";

/// A VM needs one. Without a bound, one tenant could use up the machine's processes.
const MAX_ON_A_SOCKET: usize = 8;

/// The keepers that have been started for one socket, each as a pipe that it holds open.
#[derive(Default)]
pub(crate) struct Keepers(Mutex<Vec<PipeReader>>);

impl Keepers {
    /// Gives a front end's connection to a new keeper, and returns the gateway's connection to that.
    pub async fn start(
        &self,
        front_end: &UnixStream,
        export: &Export,
        slots: Slots,
    ) -> anyhow::Result<UnixStream> {
        // Each would also be left as a zombie.
        ensure!(process::id() != 1, "none can outlive a container's first process");
        let (ours, theirs) = UnixStream::pair()?;
        let mut command = detached::command("keeper");
        command
            .args((slots == Slots::Offered).then_some("--memory-slots"))
            .args(["--".as_ref(), export.volume.as_ref(), export.socket.as_os_str()])
            .stdin(front_end.as_fd().try_clone_to_owned()?)
            .stdout(OwnedFd::from(theirs.into_std()?))
            .stderr(self.count_one()?);
        detached::start(command).await?;
        Ok(ours)
    }

    /// Counts one more for as long as the result is open.
    fn count_one(&self) -> anyhow::Result<PipeWriter> {
        let mut pipes = self.0.lock().expect("nothing panics while it holds the list");
        pipes.retain(|pipe| far_end(pipe) == FarEnd::Open);
        ensure!(pipes.len() < MAX_ON_A_SOCKET, "its socket has {MAX_ON_A_SOCKET} already");
        let (reader, writer) = io::pipe()?;
        pipes.push(reader);
        Ok(writer)
    }
}

/// Whether this connection is from the keeper of an earlier one.
pub(crate) fn is_returning(socket: &UnixStream) -> bool {
    let address = socket.peer_addr().map(std::os::unix::net::SocketAddr::from);
    address
        .is_ok_and(|it| it.as_abstract_name().is_some_and(|it| it.starts_with(ADDRESS.as_bytes())))
}

/// Keeps the front end on standard input, for the gateway on standard output and then for whichever
/// listens at `path`. The process that was started ends at once, and a child of it goes on.
pub fn run(volume: String, path: &Path, memory_slots: bool) -> anyhow::Result<()> {
    let copy = |stream: &dyn AsFd| stream.as_fd().try_clone_to_owned();
    let keep = || Ok((copy(&io::stdin())?, copy(&io::stdout())?, copy(&io::stderr())?));
    // SAFETY: the process has only begun.
    let (front_end, gateway, _counted) = unsafe { detached::detach(c"ballast-keeper", keep) }?;
    let slots = if memory_slots { Slots::Offered } else { Slots::Withheld };
    Err(Keeper::new(front_end, volume, slots)
        .run(gateway, || connect(path).ok())
        .unwrap_err()
        .into())
}

fn connect(path: &Path) -> io::Result<OwnedFd> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    socket.bind(&SockAddr::unix(format!("\0{ADDRESS}{:016x}", rand::random::<u64>()))?)?;
    socket.connect(&SockAddr::unix(path)?)?;
    Ok(socket.into())
}
