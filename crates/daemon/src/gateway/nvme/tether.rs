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
use ballast_nvme::{Queue, Ticket};
use socket2::Socket;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::super::detached;
use super::holder;

/// So that a holder which cannot run does not keep the gateway busy.
const MIN_BETWEEN_STARTS: Duration = Duration::from_secs(1);
/// Far more than Linux's handshake needs, and all fit in the smallest pipe, so that none blocks.
const MAX_REPORTS: usize = 128;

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

/// The tether of a queue that has yet to be admitted. If it is dropped, as when the gateway stops, the
/// holder refuses the host.
pub struct Applicant(Option<Arc<Shared>>);

/// Reports the [stages](holder::Stage) of a handshake.
pub struct Reporter {
    shared: Weak<Shared>,
    left: usize,
}

/// Nothing once the queue has ended, or has been saved.
type Shared = Mutex<Option<Ends>>;

struct Ends {
    socket: Arc<Socket>,
    /// To the holder that has the socket, once one does.
    pipe: Option<PipeWriter>,
    /// The last report of a handshake that is not over, for any holder that comes later.
    report: Option<Vec<u8>>,
}

impl Ends {
    /// This fails if the holder has died.
    fn tell(&mut self, bytes: &[u8]) {
        _ = self.pipe.as_mut().map(|pipe| pipe.write(bytes));
    }

    fn end_handshake(&mut self) {
        if self.report.take().is_some() {
            self.tell(&holder::report(None));
        }
    }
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
        Tether(self.hold(socket, pipe))
    }

    /// For a connection that has just been accepted.
    pub fn tie_applicant(&self, socket: Arc<Socket>) -> (Applicant, Reporter) {
        let shared = self.hold(socket, None);
        let reporter = Reporter { shared: Arc::downgrade(&shared), left: MAX_REPORTS };
        (Applicant(Some(shared)), reporter)
    }

    fn hold(&self, socket: Arc<Socket>, pipe: Option<OwnedFd>) -> Arc<Shared> {
        let ends = Ends { socket, pipe: pipe.map(PipeWriter::from), report: None };
        let shared = Arc::new(Mutex::new(Some(ends)));
        _ = self.0.send(Order::Hold(Arc::downgrade(&shared)));
        shared
    }

    /// Returns once every queue has ended, and its host has been seen out.
    pub async fn finish(&self) {
        let (finishing, finished) = oneshot::channel();
        _ = self.0.send(Order::Finish { _finished: finishing });
        _ = finished.await;
    }
}

impl Applicant {
    pub fn admit(&mut self) -> Tether {
        Tether(self.0.take().expect("a queue is admitted once"))
    }

    /// Closes the socket, unless its queue has been admitted.
    pub fn turn_away(self) {
        if let Some(mut ends) = self.0.and_then(|shared| lock(&shared).take()) {
            ends.tell(&[holder::LET_GO]);
            _ = ends.socket.shutdown(Shutdown::Both);
        }
    }
}

impl Reporter {
    /// Returns whether there may be another report.
    pub fn report(&mut self, queue: &Queue, unanswered: Option<Ticket>) -> bool {
        let Some(shared) = self.shared.upgrade() else { return false };
        let Some(ends) = &mut *lock(&shared) else { return false };
        self.left -= 1;
        if self.left == 0 {
            ends.end_handshake();
            return false;
        }
        let report = holder::report(Some((queue, unanswered)));
        ends.tell(&report);
        ends.report = Some(report);
        true
    }
}

impl Tether {
    /// From now on the host heeds the end of its socket. Nothing may be reported after this.
    pub fn end_handshake(&self) {
        lock(&self.0).iter_mut().for_each(Ends::end_handshake);
    }

    /// The queue goes on for as long as somebody keeps the result open.
    pub fn save(&self) -> Option<OwnedFd> {
        Some(lock(&self.0).take()?.pipe?.into())
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        self.end_handshake();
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
        let (reader, mut writer) = io::pipe()?;
        writer.write_all(ends.report.as_deref().unwrap_or_default())?;
        holder::send(holder, [ends.socket.as_fd(), reader.as_fd()])?;
        ends.tell(&[holder::LET_GO]);
        ends.pipe = Some(writer);
        Ok(())
    };
    holder.async_io(Interest::WRITABLE, attempt).await
}

fn lock(shared: &Shared) -> MutexGuard<'_, Option<Ends>> {
    shared.lock().expect("nothing panics while it is locked")
}
