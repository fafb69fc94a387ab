//! Takes the orders that come on the [control socket](super::exports). Each is read in a task of its
//! own, so that a client that says nothing holds up no other.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

use super::exports::accept;
use crate::gateway::reload::gate::{Gate, Pass};

const MAX_ORDER_BYTES: u64 = 4096;
const READ_LIMIT: Duration = Duration::from_secs(15);
/// When there are more, the oldest is dropped.
const MAX_READING: usize = 1024;

pub struct Desk {
    listener: UnixListener,
    reading: JoinSet<Option<Received>>,
    /// Oldest first.
    readers: VecDeque<AbortHandle>,
}

/// An order's line, with the socket on which to answer it.
pub struct Received {
    pub line: String,
    pub socket: UnixStream,
    pub pass: Pass,
}

impl Desk {
    pub fn new(listener: UnixListener) -> Self {
        Self { listener, reading: JoinSet::new(), readers: VecDeque::new() }
    }

    /// The next order that is whole. Nothing is lost if this is cancelled.
    pub async fn next(&mut self, gate: &Gate) -> Received {
        loop {
            tokio::select! {
                biased;
                Some(read) = self.reading.join_next() => {
                    if let Ok(Some(received)) = read {
                        return received;
                    }
                }
                (socket, pass) = gate.admit(accept(&self.listener)) => {
                    self.readers.push_back(self.reading.spawn(read(socket, pass)));
                }
            }
            self.readers.retain(|reader| !reader.is_finished());
            let surplus = self.readers.len().saturating_sub(MAX_READING);
            self.readers.drain(..surplus).for_each(|oldest| oldest.abort());
        }
    }
}

async fn read(mut socket: UnixStream, pass: Pass) -> Option<Received> {
    let (mut reader, mut line) =
        (BufReader::new((&mut socket).take(MAX_ORDER_BYTES)), String::new());
    timeout(READ_LIMIT, reader.read_line(&mut line)).await.ok()?.ok()?;
    Some(Received { line, socket, pass })
}
