//! One established connection to a peer.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use ballast_map::Peer;
use ballast_wire::Message;
use ballast_wire::control::{FromGateway, FromNode};
use ballast_wire::frame::FrameError;
use mio::net::TcpStream;

use super::assembler::Assembler;
use crate::trust::Identity;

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
    pub direction: Direction,
    pub stream: TcpStream,
    tls: rustls::Connection,
    assembler: Assembler,
    backlog: usize,
}

impl Link {
    pub fn new(
        peer: Peer,
        identity: Identity,
        stream: TcpStream,
        mut tls: rustls::Connection,
    ) -> Self {
        let direction = match tls {
            rustls::Connection::Client(_) => Direction::Dialled,
            rustls::Connection::Server(_) => Direction::Accepted,
        };
        tls.set_buffer_limit(None);
        Self { peer, identity, direction, stream, tls, assembler: Assembler::default(), backlog: 0 }
    }

    /// Reads once, into `scratch`, and says how many bytes came.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        mut deliver: impl FnMut(Message),
    ) -> Result<usize, LinkError> {
        // The first frames may have come in with the hello.
        self.assemble(&mut deliver)?;
        let len = match self.stream.read(scratch) {
            Ok(0) => return Err(LinkError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            other => other?,
        };
        let mut sealed = &scratch[..len];
        while !sealed.is_empty() {
            if self.tls.read_tls(&mut sealed)? == 0 {
                return Err(LinkError::Closed);
            }
            self.tls.process_new_packets()?;
            self.assemble(&mut deliver)?;
        }
        Ok(len)
    }

    fn assemble(&mut self, deliver: &mut impl FnMut(Message)) -> Result<(), LinkError> {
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
