//! One established connection to a peer.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use ballast_map::{Format, Peer};
use ballast_transport::Assembler;
use ballast_wire::Message;
use ballast_wire::control::{FromGateway, FromNode};
use ballast_wire::frame::FrameError;
use mio::net::TcpStream;
use rustls::Connection;

use crate::trust::Identity;

/// The most that one link is read in a turn, so that a stream cannot starve the others.
pub const READ_AT_ONCE: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("closed by the peer")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("it calls itself {0:?}, which is not the name in its certificate")]
    Impostor(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Dialled,
    Accepted,
}

pub struct Link {
    pub peer: Peer,
    pub identity: Identity,
    /// The newest format that the peer knows.
    pub newest: Format,
    pub direction: Direction,
    pub stream: TcpStream,
    tls: Box<Connection>,
    assembler: Assembler,
    /// About how much has been sealed, and not yet taken by the socket.
    backlog: usize,
}

impl Link {
    pub fn new(
        peer: Peer,
        identity: Identity,
        newest: Format,
        direction: Direction,
        stream: TcpStream,
        mut tls: Connection,
    ) -> Self {
        // All links share one limit instead.
        tls.set_buffer_limit(None);
        let (tls, assembler) = (Box::new(tls), Assembler::new(peer));
        Self { peer, identity, newest, direction, stream, tls, assembler, backlog: 0 }
    }

    /// Reads once, into `scratch`, and says how many bytes came.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        mut deliver: impl FnMut(Message),
    ) -> Result<usize, LinkError> {
        // The handshake may have read past the hello.
        self.unpack(&mut deliver)?;
        let len = match self.stream.read(scratch) {
            Ok(0) => return Err(LinkError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            other => other?,
        };
        let mut sealed = &scratch[..len];
        while !sealed.is_empty() {
            self.tls.read_tls(&mut sealed)?;
            self.tls.process_new_packets()?;
            self.unpack(&mut deliver)?;
        }
        Ok(len)
    }

    fn unpack(&mut self, deliver: &mut impl FnMut(Message)) -> Result<(), LinkError> {
        let mut reader = self.tls.reader();
        loop {
            let mut plain = match reader.fill_buf() {
                Ok([]) => return Err(LinkError::Closed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                other => other?,
            };
            let len = plain.len();
            while let Some(message) = self.assembler.next(&mut plain)? {
                match claimed_name(&message) {
                    Some(name) if name != self.identity.name => {
                        return Err(LinkError::Impostor(name.to_owned()));
                    }
                    _ => deliver(message),
                }
            }
            reader.consume(len);
        }
    }

    /// Takes all of `frames`, and writes as much as the socket will have.
    pub fn send(&mut self, frames: &[u8]) -> Result<(), LinkError> {
        self.tls.writer().write_all(frames)?;
        self.backlog += frames.len();
        self.flush()
    }

    /// Call it when the socket has room again.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                written => self.backlog = self.backlog.saturating_sub(written?),
            }
        }
        self.backlog = 0;
        Ok(())
    }

    /// The memory that an unfinished frame takes. Monitors are few and trusted, and are not counted.
    pub fn unfinished(&self) -> usize {
        if matches!(self.peer, Peer::Monitor(_)) { 0 } else { self.assembler.held() }
    }

    /// Bytes that the socket has not yet taken.
    pub fn backlog(&self) -> usize {
        self.backlog
    }
}

/// Machines know a peer by number. Where one also gives its name, on which grants of volumes rest,
/// the link vouches for that too.
fn claimed_name(message: &Message) -> Option<&str> {
    match message {
        Message::FromNode(FromNode::Boot(boot)) => Some(&boot.name),
        Message::FromGateway(FromGateway::Boot { name, .. }) => Some(name),
        _ => None,
    }
}
