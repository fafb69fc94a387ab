//! A queue's connection while it is in the lobby.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use ballast_nvme::{Capsule, Connect, Controller, Queue, Reply, Status, Taken, Ticket};
use ballast_wire::send_queue::SendQueue;
use bytes::{Buf, BytesMut};
use socket2::Socket;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::super::channel::Channel;
use super::super::lobby::STEP_LIMIT;
use super::super::reload::SavedGuest;
use super::io::{Connection, Ties};
use super::saved::Saved;
use super::tether::{Reporter, Tether};
use crate::gateway::nbd::stream::Stream;

const READ_BYTES: usize = 2048;

/// Takes one command at a time, and only once the earlier answers have been sent.
pub struct Link {
    pub socket: TcpStream,
    pub queue: Queue,
    /// Whether the host has proved who it is.
    pub is_authenticated: bool,
    /// Tells the holder how far the handshake has come, until that is over.
    pub reporter: Option<Reporter>,
    input: BytesMut,
    output: SendQueue,
}

impl Link {
    pub fn new(socket: TcpStream) -> Self {
        let (queue, input, output) = Default::default();
        Self { socket, queue, is_authenticated: false, reporter: None, input, output }
    }

    /// Goes on where the last program stopped.
    pub fn restore(socket: OwnedFd, queue: Queue, input: BytesMut) -> io::Result<Self> {
        Ok(Self { queue, input, ..Self::new(TcpStream::from_std(socket.into())?) })
    }

    /// Sends its last answers, and packs it up for the next program.
    pub async fn save(
        mut self,
        connect: Connect,
        controller: Controller,
        tether: &Tether,
    ) -> io::Result<Option<SavedGuest>> {
        self.flush().await?;
        tether.end_handshake();
        let socket = self.share()?;
        Saved {
            connect,
            queue: self.queue,
            controller: Some(controller),
            is_authenticated: self.is_authenticated,
        }
        .pack(&socket, &self.input, tether)
    }

    /// The next command of a handshake.
    pub async fn next(&mut self) -> anyhow::Result<Capsule> {
        timeout(STEP_LIMIT, self.wait()).await?
    }

    /// The next command, however long it takes. Nothing is lost if this is cancelled.
    pub async fn wait(&mut self) -> anyhow::Result<Capsule> {
        loop {
            self.flush().await?;
            let taken = match self.queue.has_pdu(&mut self.input) {
                Ok(true) => self.queue.take_pdu(&mut self.input, &mut self.output),
                Ok(false) => self.receive().await.map(|()| Ok(Taken::Part))?,
                Err(error) => Err(error),
            };
            match taken {
                Ok(Taken::Command(capsule)) => {
                    self.report(Some(capsule.ticket()));
                    return Ok(capsule);
                }
                Ok(Taken::Part | Taken::Refused) => {}
                Err(error) => {
                    error.report(&mut self.output);
                    self.flush().await?;
                    return Err(error.into());
                }
            }
        }
    }

    /// It is sent before the next command is taken.
    pub fn answer(&mut self, ticket: Ticket, result: Result<Reply, Status>) {
        self.queue.answer(&mut self.output, ticket, result);
    }

    /// Passes `result` on. If it is an error, the command fails with the [`Status`] that is in it,
    /// or else with one that has the host try again. Otherwise this does not yield.
    pub async fn check<T>(
        &mut self,
        ticket: Ticket,
        result: anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        if let Err(error) = &result {
            let status = error.downcast_ref().copied().unwrap_or(Status::Busy);
            self.answer(ticket, Err(status));
            self.flush().await?;
            if self.is_authenticated {
                self.refuse_all(status).await;
            }
        }
        result
    }

    /// Goes on until the host hangs up, or has had its time. Linux takes a refusal for a failure of
    /// authentication, and says so in another command. If that gets no answer it waits for minutes, even
    /// on a closed socket.
    pub async fn refuse_all(&mut self, status: Status) {
        let refuse = async {
            while let Ok(capsule) = self.wait().await {
                self.answer(capsule.ticket(), Err(status));
            }
        };
        _ = timeout(STEP_LIMIT, refuse).await;
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        if self.output.has_remaining() {
            timeout(STEP_LIMIT, self.socket.write_all_buf(&mut self.output)).await??;
            self.report(None);
        }
        Ok(())
    }

    fn report(&mut self, unanswered: Option<Ticket>) {
        self.reporter.take_if(|reporter| !reporter.report(&self.queue, unanswered));
    }

    /// Another descriptor for the socket, which this thread's reactor does not watch.
    pub fn share(&self) -> io::Result<Arc<Socket>> {
        Ok(Arc::new(self.socket.as_fd().try_clone_to_owned()?.into()))
    }

    /// Goes on as an I/O queue, over a socket from [`Self::share`].
    pub fn into_io(
        self,
        connect: Connect,
        socket: Arc<Socket>,
        tether: Tether,
        ties: Ties,
    ) -> Connection {
        tether.end_handshake();
        Connection::new(
            Channel::new(Stream::Plain(socket), self.input),
            tether,
            connect,
            self.queue,
            self.output,
            self.is_authenticated,
            ties,
        )
    }

    async fn receive(&mut self) -> io::Result<()> {
        self.input.reserve(READ_BYTES);
        match self.socket.read_buf(&mut self.input).await? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}
