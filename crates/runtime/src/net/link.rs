//! One established connection to a peer.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};

use ballast_map::Peer;
use ballast_transport::Assembler;
use ballast_wire::Message;
use ballast_wire::control::{FromGateway, FromNode};
use ballast_wire::frame::FrameError;
use mio::net::TcpStream;

use super::records::{MOST_CONTENT, MOST_RECORD, Records, record_len};
use crate::trust::Identity;

/// The most that one link is read in a turn, so that a stream cannot starve the others.
pub const READ_AT_ONCE: usize = 256 << 10;
/// Records are opened and sealed in one buffer of this size, which all of a thread's links share.
pub const SCRATCH_LEN: usize = READ_AT_ONCE + MOST_RECORD;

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
    records: Box<Records>,
    /// The start of a record whose end has yet to come.
    unopened: Vec<u8>,
    assembler: Assembler,
    /// Sealed, and not yet taken by the socket.
    backlog: VecDeque<u8>,
}

impl Link {
    pub fn new(
        peer: Peer,
        identity: Identity,
        direction: Direction,
        stream: TcpStream,
        records: Box<Records>,
        backlog: Vec<u8>,
    ) -> Self {
        let (unopened, assembler, backlog) = (Vec::new(), Assembler::new(peer), backlog.into());
        Self { peer, identity, direction, stream, records, unopened, assembler, backlog }
    }

    /// Reads once, and says how many bytes came.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        mut deliver: impl FnMut(Message),
    ) -> Result<usize, LinkError> {
        let kept = self.unopened.len();
        let len = match self.stream.read(&mut scratch[kept..kept + READ_AT_ONCE]) {
            Ok(0) => return Err(LinkError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            other => other?,
        };
        scratch[..kept].copy_from_slice(&self.unopened);
        let mut sealed = &mut scratch[..kept + len];
        while let Some(record) = record_len(sealed)?.and_then(|len| sealed.split_off_mut(..len)) {
            let plain = self.records.open(record)?;
            unpack(&mut self.assembler, &self.identity, plain, &mut deliver)?;
        }
        self.unopened = sealed.to_vec();
        Ok(len)
    }

    /// Takes all of `parts`, which make whole frames, and writes as much as the socket will have.
    pub fn send(&mut self, parts: &[&[u8]], scratch: &mut [u8]) -> Result<(), LinkError> {
        let mut filled = 0;
        for content in parts.iter().flat_map(|part| part.chunks(MOST_CONTENT)) {
            if scratch.len() - filled < MOST_RECORD {
                self.write(&scratch[..filled])?;
                filled = 0;
            }
            filled += self.records.seal(content, &mut scratch[filled..])?;
        }
        Ok(self.write(&scratch[..filled])?)
    }

    fn write(&mut self, mut sealed: &[u8]) -> io::Result<()> {
        if self.backlog.is_empty() {
            write_some(&self.stream, &mut sealed)?;
        }
        self.backlog.extend(sealed);
        Ok(())
    }

    /// Call it when the socket has room again.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        while !self.backlog.is_empty() {
            let mut sealed = self.backlog.as_slices().0;
            let offered = sealed.len();
            write_some(&self.stream, &mut sealed)?;
            let left = sealed.len();
            self.backlog.drain(..offered - left);
            if left > 0 {
                return Ok(());
            }
        }
        self.backlog.shrink_to_fit();
        Ok(())
    }

    /// The memory that an unfinished frame takes. Monitors are few and trusted, and are not counted.
    pub fn unfinished(&self) -> usize {
        if matches!(self.peer, Peer::Monitor(_)) { 0 } else { self.assembler.held() }
    }

    /// Bytes that the socket has not yet taken.
    pub fn backlog(&self) -> usize {
        self.backlog.len()
    }
}

fn unpack(
    assembler: &mut Assembler,
    sender: &Identity,
    mut plain: &[u8],
    mut deliver: impl FnMut(Message),
) -> Result<(), LinkError> {
    while let Some(message) = assembler.next(&mut plain)? {
        match claimed_name(&message) {
            Some(name) if name != sender.name => return Err(LinkError::Impostor(name.to_owned())),
            _ => deliver(message),
        }
    }
    Ok(())
}

/// Leaves in `bytes` what the socket would not take. If there is any, an event will follow.
fn write_some(mut stream: &TcpStream, bytes: &mut &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match stream.write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            written => *bytes = &bytes[written?..],
        }
    }
    Ok(())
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
