//! Ends a queue's connection without failing its host's sends.
//!
//! A socket that is closed answers data with a reset. Without multipath, Linux retries each send that
//! then fails on the same socket, and a request can use up its retries before the host's recovery has begun.
//! So the gateway only says that it will send no more, which begins that recovery, and waits for the host
//! to hang up. What arrives meanwhile is thrown away unparsed, so none of it can be written.

use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use socket2::Socket;
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use super::super::stream::{FarEnd, far_end};

/// Less than a stop allows the lanes, so that a host that never hangs up leaves no volume attached.
const LINGER_LIMIT: Duration = Duration::from_secs(2);
/// Any more are closed at once.
const MAX_LINGERING: u32 = 1024;

static PLACES: Semaphore = Semaphore::const_new(MAX_LINGERING as usize);

/// When this is dropped, on whichever thread, the socket's queue has ended and the lobby sees its host out.
pub struct Linger {
    socket: Option<Arc<Socket>>,
    lobby: Handle,
}

impl Linger {
    /// Only for the lobby's thread.
    pub fn new(socket: Arc<Socket>) -> Self {
        Self { socket: Some(socket), lobby: Handle::current() }
    }

    /// The queue goes on in other hands.
    pub fn cancel(&mut self) {
        self.socket = None;
    }
}

impl Drop for Linger {
    fn drop(&mut self) {
        let Some(socket) = self.socket.take().filter(|it| far_end(&**it) == FarEnd::Open) else {
            return;
        };
        // With a descriptor of its own, it does not keep its queue's number in use.
        let (Ok(place), Ok(socket)) = (PLACES.try_acquire(), socket.try_clone()) else { return };
        _ = socket.shutdown(Shutdown::Write);
        self.lobby.spawn(async move {
            let _place = place;
            discard(&mut TcpStream::from_std(socket.into())?).await
        });
    }
}

/// Returns when the host has hung up, or has had its time.
pub async fn see_out(socket: &mut TcpStream) {
    _ = socket.shutdown().await;
    _ = discard(socket).await;
}

/// Gives the hosts of a gateway that `began` to stop their time to hang up.
pub async fn await_hosts(began: Instant) {
    _ = timeout_at(began + LINGER_LIMIT, PLACES.acquire_many(MAX_LINGERING)).await;
}

async fn discard(socket: &mut TcpStream) -> io::Result<u64> {
    timeout(LINGER_LIMIT, copy(socket, &mut sink())).await?
}
