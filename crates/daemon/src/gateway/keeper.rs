//! The process in which a [`Keeper`] runs. There is one for each vhost-user connection, and it ends
//! with that connection.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::ensure;
use ballast_vhost::{Keeper, Slots};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::UnixStream;
use tokio::task::spawn_blocking;

use super::exports::Export;

/// How the abstract address of a keeper that reconnects begins. Every release must agree on it.
const ADDRESS: &str = "ballast-keeper-";

/// Gives a front end's connection to a new keeper, and returns the gateway's connection to that.
pub(super) async fn start(
    front_end: &UnixStream,
    export: &Export,
    slots: Slots,
) -> anyhow::Result<UnixStream> {
    let (ours, theirs) = UnixStream::pair()?;
    // Whatever has been installed since, this is the program that is running.
    let mut child = Command::new("/proc/self/exe")
        .arg0("ballast")
        .args(["daemon", "keeper"])
        .args((slots == Slots::Offered).then_some("--memory-slots"))
        .args(["--".as_ref(), export.volume.as_ref(), export.socket.as_os_str()])
        .stdin(front_end.as_fd().try_clone_to_owned()?)
        .stdout(OwnedFd::from(theirs.into_std()?))
        .spawn()?;
    let status = spawn_blocking(move || child.wait()).await??;
    ensure!(status.success(), "it ended with {status}");
    Ok(ours)
}

/// Whether this connection is from the keeper of an earlier one.
pub(super) fn is_returning(socket: &UnixStream) -> bool {
    let address = socket.peer_addr().map(std::os::unix::net::SocketAddr::from);
    address
        .is_ok_and(|it| it.as_abstract_name().is_some_and(|it| it.starts_with(ADDRESS.as_bytes())))
}

/// Keeps the front end on standard input, for the gateway on standard output and then for whichever
/// listens at `path`. The process that was started ends at once, and a child of it goes on.
pub fn run(volume: String, path: &Path, memory_slots: bool) -> anyhow::Result<()> {
    let front_end = io::stdin().as_fd().try_clone_to_owned()?;
    let gateway = io::stdout().as_fd().try_clone_to_owned()?;
    // It leaves the gateway's session, so that no signal to that reaches it, and closes those two.
    // SAFETY: the process has one thread, and the name ends in a zero.
    unsafe {
        libc::prctl(libc::PR_SET_NAME, c"ballast-keeper".as_ptr());
        if libc::daemon(1, 0) != 0 {
            return Err(io::Error::last_os_error().into());
        }
    }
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
