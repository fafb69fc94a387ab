//! The process that holds a copy of each NVMe queue's socket, and sees its host out when the queue ends.
//!
//! A socket that is closed answers data with a reset. Linux then raises SIGPIPE in whichever process it
//! was sending for, and without multipath it retries each failed send on the same socket until the request
//! has no retries left. So a queue ends by saying that it will send no more, which begins the host's
//! recovery, and by throwing away what arrives until the host hangs up. A gateway that has been killed
//! cannot do that, so the holder does it in every case.
//!
//! Each socket comes with a pipe, whose other end is the queue's [tether](super::tether). While that is open
//! the holder leaves the socket alone. It has no volume, so it takes no part in fencing.
//!
//! A host that is still connecting ignores the end of a socket, and waits a minute for each answer. So the
//! gateway reports each [`Stage`] of a handshake through the pipe, and the holder refuses the rest of it.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use ballast_nvme::{Queue, Status, Ticket};
use bytes::BytesMut;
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
use super::link::Link;

/// A host that has vanished is found by TCP's keep-alives in about this time too.
const HANG_UP_LIMIT: Duration = Duration::from_secs(60);
/// More than a gateway has queues. Any beyond these are closed at once.
static SEEING_OUT: Semaphore = Semaphore::const_new(1 << 15);
/// Strangers can begin handshakes, and must not use up the descriptors that queues need.
static REFUSING: Semaphore = Semaphore::const_new(1 << 10);

/// In place of a report's length, this says to close the socket. Every release must agree on it.
pub(super) const LET_GO: u8 = 0;

/// How far a handshake has come, and the command that awaits an answer. Nothing once it is over.
pub(super) type Stage<Q> = Option<(Q, Option<Ticket>)>;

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
    let (mut tether, mut stage) = (pipe::Receiver::from_owned_fd(tether)?, Stage::<Queue>::None);
    let mut len = [0];
    while tether.read(&mut len).await? > 0 {
        if len == [LET_GO] {
            return Ok(());
        }
        let mut report = vec![0; len[0].into()];
        tether.read_exact(&mut report).await?;
        stage = postcard::from_bytes(&report)?;
    }
    let Some((queue, unanswered)) = stage else {
        let _place = SEEING_OUT.try_acquire()?;
        see_out(&mut TcpStream::from_std(socket.into())?, HANG_UP_LIMIT).await;
        return Ok(());
    };
    let _place = REFUSING.try_acquire()?;
    let mut link = Link::restore(socket, queue, BytesMut::new())?;
    unanswered.into_iter().for_each(|ticket| link.answer(ticket, Err(Status::Busy)));
    link.refuse_all(Status::Busy).await;
    see_out(&mut link.socket, HANG_UP_LIMIT).await;
    Ok(())
}

/// What the gateway writes to a tether's pipe, in one piece.
pub(super) fn report(stage: Stage<&Queue>) -> Vec<u8> {
    let mut report = postcard::to_extend(&stage, vec![0]).expect("a stage serializes");
    report[0] = (report.len() - 1).try_into().expect("a stage is short");
    report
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
