//! The process that holds a copy of each NVMe queue's socket, and sees its host out when the queue ends.
//!
//! A socket that is closed answers data with a reset. Linux then raises SIGPIPE in whichever process it
//! was sending for, and without multipath it retries each failed send on the same socket until the request
//! has no retries left. So a queue ends by saying that it will send no more, which begins the host's
//! recovery, and by throwing away what arrives until the host hangs up. A gateway that has been killed
//! cannot do that, so the holder does it in every case.
//!
//! Each socket comes with a pipe, whose other end is the queue's [tether](super::tether). While that is open
//! the holder leaves the socket alone. It parses nothing and can write nothing, so it takes no part in fencing.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest, copy, sink};
use tokio::net::unix::pipe;
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::super::detached;

/// A host that has vanished is found by TCP's keep-alives in about this time too.
const HANG_UP_LIMIT: Duration = Duration::from_secs(60);
/// More than a gateway has queues. Any beyond these are closed at once.
static SEEING_OUT: Semaphore = Semaphore::const_new(1 << 15);

/// Room for a socket and a pipe.
const SPACE: usize = rustix::cmsg_space!(ScmRights(2));

/// Holds the sockets that come on standard input. It ends when that has closed, and it has none left.
pub fn run() -> anyhow::Result<()> {
    let keep = || io::stdin().as_fd().try_clone_to_owned();
    // SAFETY: the process has only begun.
    let gateway = unsafe { detached::detach(c"ballast-holder", keep) }?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let gateway = UnixStream::from_std(gateway.into())?;
        let (busy, mut all_done) = mpsc::channel::<()>(1);
        while let Ok(files) = gateway.async_io(Interest::READABLE, || receive(&gateway)).await {
            // Some are missing if this process may open no more.
            let Ok([socket, tether]) = <[_; 2]>::try_from(files) else { continue };
            let busy = busy.clone();
            tokio::spawn(async move {
                _ = hold(socket, tether).await;
                drop(busy);
            });
        }
        drop(busy);
        all_done.recv().await;
        Ok(())
    })
}

async fn hold(socket: OwnedFd, tether: OwnedFd) -> anyhow::Result<()> {
    // A byte says that a newer holder has the socket.
    if pipe::Receiver::from_owned_fd(tether)?.read(&mut [0]).await? == 0 {
        let _place = SEEING_OUT.try_acquire()?;
        see_out(&mut TcpStream::from_std(socket.into())?, HANG_UP_LIMIT).await;
    }
    Ok(())
}

/// Says that no more will be sent. Returns when the host has hung up, or has had its time.
pub(super) async fn see_out(socket: &mut TcpStream, limit: Duration) {
    _ = socket.shutdown().await;
    _ = timeout(limit, copy(socket, &mut sink())).await;
}

/// Gives a holder a socket, and the pipe of its tether. It does not block.
pub(super) fn send(holder: impl AsFd, files: [BorrowedFd; 2]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); SPACE];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    rustix::net::sendmsg(holder, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn receive(gateway: impl AsFd) -> io::Result<Vec<OwnedFd>> {
    let (mut space, mut byte) = ([MaybeUninit::uninit(); SPACE], [0]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let data = &mut [IoSliceMut::new(&mut byte)];
    if rustix::net::recvmsg(gateway, data, &mut control, RecvFlags::empty())?.bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(files)) => files.collect(),
        _ => Vec::new(),
    })
}
