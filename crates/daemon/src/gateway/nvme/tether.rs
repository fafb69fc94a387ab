//! The gateway's side of its [holder](super::holder): it starts one, and gives it every queue's socket.
//!
//! No queue ever waits for the holder. A holder that has died is replaced, and so is that of the program
//! before a reload: the new one gets every socket, and only then is the old one told to let go.

use std::io::{self, PipeWriter, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use anyhow::bail;
use socket2::Socket;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::super::detached;
use super::holder;

/// So that a holder which cannot run does not keep the gateway busy.
const MIN_BETWEEN_STARTS: Duration = Duration::from_secs(1);

/// Makes a gateway's tethers, and keeps a holder running for them.
pub struct Tethers(mpsc::UnboundedSender<Order>);

enum Order {
    Hold(Weak<Shared>),
    /// The gateway is stopping. This is dropped when the holder has ended.
    Finish {
        _finished: oneshot::Sender<()>,
    },
}

/// Ties the holder's copy of a socket to its queue. When this is dropped, on whichever thread or by the
/// gateway's death, the host is seen out. So the queue must not read from the socket after that.
pub struct Tether(Arc<Shared>);

/// Nothing once the queue has ended, or has been saved.
type Shared = Mutex<Option<Ends>>;

struct Ends {
    socket: Arc<Socket>,
    /// To the holder that has the socket, once one does.
    pipe: Option<PipeWriter>,
}

impl Tethers {
    /// Only for the lobby's thread.
    pub fn new() -> Self {
        let (orders, inbox) = mpsc::unbounded_channel();
        tokio::spawn(supervise(inbox));
        Self(orders)
    }

    /// A queue that has come through a reload has a `pipe` to the last program's holder.
    pub fn tie(&self, socket: Arc<Socket>, pipe: Option<OwnedFd>) -> Tether {
        let shared = Arc::new(Mutex::new(Some(Ends { socket, pipe: pipe.map(PipeWriter::from) })));
        _ = self.0.send(Order::Hold(Arc::downgrade(&shared)));
        Tether(shared)
    }

    /// Returns once every queue has ended, and its host has been seen out.
    pub async fn finish(&self) {
        let (finishing, finished) = oneshot::channel();
        _ = self.0.send(Order::Finish { _finished: finishing });
        _ = finished.await;
    }
}

impl Tether {
    /// The queue goes on for as long as somebody keeps the result open.
    pub fn save(&self) -> Option<OwnedFd> {
        Some(lock(&self.0).take()?.pipe?.into())
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        // The host hears of the end at once, even if the holder is paused.
        _ = lock(&self.0).take().map(|ends| ends.socket.shutdown(Shutdown::Write));
    }
}

async fn supervise(mut inbox: mpsc::UnboundedReceiver<Order>) {
    let mut tethers = Vec::new();
    loop {
        let began = Instant::now();
        let Err(error) = run_one_holder(&mut inbox, &mut tethers).await else { return };
        tracing::warn!("the holder of NVMe sockets must be started again: {error:#}");
        sleep_until(began + MIN_BETWEEN_STARTS).await;
    }
}

/// Succeeds when the gateway stops.
async fn run_one_holder(
    inbox: &mut mpsc::UnboundedReceiver<Order>,
    tethers: &mut Vec<Weak<Shared>>,
) -> anyhow::Result<()> {
    let (holder, theirs) = UnixStream::pair()?;
    let mut command = detached::command("holder");
    command.stdin(OwnedFd::from(theirs.into_std()?));
    // A socket that waits in the channel is kept open too.
    tokio::try_join!(detached::start(command), supply(holder, inbox, tethers)).map(drop)
}

/// Gives the holder all the `tethers`, and then each new one.
async fn supply(
    mut holder: UnixStream,
    inbox: &mut mpsc::UnboundedReceiver<Order>,
    tethers: &mut Vec<Weak<Shared>>,
) -> anyhow::Result<()> {
    for tether in &*tethers {
        hand_over(&holder, tether).await?;
    }
    loop {
        let order = tokio::select! {
            order = inbox.recv() => order,
            // It never writes.
            _ = holder.read_u8() => bail!("it has ended"),
        };
        let Some(Order::Hold(tether)) = order else {
            _ = holder.shutdown().await;
            _ = holder.read_u8().await;
            return Ok(());
        };
        if tethers.len() == tethers.capacity() {
            tethers.retain(|it| it.strong_count() > 0);
        }
        tethers.push(tether.clone());
        hand_over(&holder, &tether).await?;
    }
}

/// Gives the socket to `holder`, and has any earlier holder let go of it.
async fn hand_over(holder: &UnixStream, tether: &Weak<Shared>) -> io::Result<()> {
    let attempt = || {
        let Some(shared) = tether.upgrade() else { return Ok(()) };
        let Some(ends) = &mut *lock(&shared) else { return Ok(()) };
        let (reader, writer) = io::pipe()?;
        holder::send(holder, [ends.socket.as_fd(), reader.as_fd()])?;
        // This fails if that holder has died.
        _ = ends.pipe.replace(writer).map(|mut former| former.write(&[0]));
        Ok(())
    };
    holder.async_io(Interest::WRITABLE, attempt).await
}

fn lock(shared: &Shared) -> MutexGuard<'_, Option<Ends>> {
    shared.lock().expect("nothing panics while it is locked")
}
