//! From a TCP connection to a link: TLS, then a hello each way.
//!
//! The acceptor says hello only after it has checked the dialler's certificate, so a dialler never
//! trusts messages to a link that is about to be refused.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;

use ballast_map::Peer;
use ballast_wire::frame::VERSION;
use mio::net::TcpStream;

use super::link::{Direction, Link};
use super::negotiation::Negotiation;
use super::records::{HEADER_LEN, MOST_RECORD, Records, record_len};
use crate::Keyring;
use crate::trust::{Identity, TrustError};

/// The most that a stranger can make us hold of one handshake message.
const MOST_UNFINISHED: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS failed (is each certificate current, and from this cluster?): {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Trust(#[from] TrustError),
    #[error("{0} is not a monitor, node or gateway")]
    NotAMember(Identity),
    #[error("the peer does not speak Ballast's protocol")]
    NotBallast,
    #[error("the peer speaks version {0} of the protocol, and this program version {VERSION}")]
    Version(u16),
}

/// The same in every version, so that any two can tell that they differ.
#[derive(Debug, PartialEq)]
struct Hello {
    version: u16,
    lane: u8,
}

impl Hello {
    const LEN: usize = 7;

    fn encode(&self) -> [u8; Self::LEN] {
        let [low, high] = self.version.to_le_bytes();
        [b'B', b'L', b'S', b'T', low, high, self.lane]
    }

    fn decode(bytes: &[u8]) -> Result<Self, HandshakeError> {
        let [b'B', b'L', b'S', b'T', low, high, lane] = *bytes else {
            return Err(HandshakeError::NotBallast);
        };
        match u16::from_le_bytes([low, high]) {
            VERSION => Ok(Self { version: VERSION, lane }),
            other => Err(HandshakeError::Version(other)),
        }
    }
}

pub struct Handshake {
    pub stream: TcpStream,
    lane: u8,
    direction: Direction,
    stage: Option<Stage>,
    /// Read a record at a time, so that nothing which is the link's is taken here.
    record: Vec<u8>,
    outgoing: Vec<u8>,
}

enum Stage {
    /// With the records of a message that is not yet whole.
    Negotiating(Box<Negotiation>, Vec<u8>),
    AwaitingHello(Box<Records>, Identity),
}

/// Who answered.
pub struct Greeting {
    peer: Peer,
    identity: Identity,
    records: Box<Records>,
}

impl Handshake {
    pub fn dial(
        stream: TcpStream,
        keyring: &Keyring,
        lane: u8,
        peer: Peer,
    ) -> Result<Self, HandshakeError> {
        Self::new(stream, Negotiation::dial(keyring, peer)?, lane, Direction::Dialled)
    }

    pub fn accept(stream: TcpStream, keyring: &Keyring, lane: u8) -> Result<Self, HandshakeError> {
        Self::new(stream, Negotiation::accept(keyring)?, lane, Direction::Accepted)
    }

    fn new(
        stream: TcpStream,
        mut tls: Negotiation,
        lane: u8,
        direction: Direction,
    ) -> Result<Self, HandshakeError> {
        let mut outgoing = Vec::new();
        tls.advance(&mut Vec::new(), &mut outgoing)?;
        let stage = Some(Stage::Negotiating(Box::new(tls), Vec::new()));
        Ok(Self { stream, lane, direction, stage, record: Vec::new(), outgoing })
    }

    /// Goes as far as it can without waiting. It is spent once it has greeted or failed.
    pub fn advance(&mut self, keyring: &Keyring) -> Result<Option<Greeting>, HandshakeError> {
        loop {
            let Some(mut record) = self.read_record()? else { return Ok(None) };
            match self.stage.take().expect("the handshake is not spent") {
                Stage::Negotiating(tls, mut incoming) => {
                    incoming.append(&mut record);
                    self.stage = Some(self.negotiate(keyring, tls, incoming)?);
                }
                Stage::AwaitingHello(mut records, identity) => {
                    let hello = Hello::decode(records.open(&mut record)?)?;
                    let peer = member(&identity, hello.lane)?;
                    return Ok(Some(Greeting { peer, identity, records }));
                }
            }
        }
    }

    pub fn into_link(self, Greeting { peer, identity, records }: Greeting) -> Link {
        Link::new(peer, identity, self.direction, self.stream, records, self.outgoing)
    }

    fn negotiate(
        &mut self,
        keyring: &Keyring,
        mut tls: Box<Negotiation>,
        mut incoming: Vec<u8>,
    ) -> Result<Stage, HandshakeError> {
        if let Err(error) = tls.advance(&mut incoming, &mut self.outgoing) {
            // The alert tells the peer why, if it is still there.
            _ = self.flush();
            return Err(error.into());
        }
        if incoming.len() > MOST_UNFINISHED {
            return Err(HandshakeError::NotBallast);
        }
        if !tls.is_done() {
            return Ok(Stage::Negotiating(tls, incoming));
        }
        let identity = keyring.identify(tls.peer_certificates())?;
        member(&identity, 0)?;
        let (mut records, mut sealed) = (tls.finish()?, [0; MOST_RECORD]);
        let len =
            records.seal(&Hello { version: VERSION, lane: self.lane }.encode(), &mut sealed)?;
        self.outgoing.extend_from_slice(&sealed[..len]);
        Ok(Stage::AwaitingHello(Box::new(records), identity))
    }

    /// Sends what is waiting first, since the peer's next record may be its answer.
    fn read_record(&mut self) -> Result<Option<Vec<u8>>, HandshakeError> {
        self.flush()?;
        loop {
            let missing = match record_len(&self.record)? {
                Some(len) if len == self.record.len() => {
                    return Ok(Some(mem::take(&mut self.record)));
                }
                len => len.unwrap_or(HEADER_LEN) - self.record.len(),
            };
            match (&self.stream).take(missing as u64).read_to_end(&mut self.record) {
                Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                other => other?,
            };
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while !self.outgoing.is_empty() {
            match self.stream.write(&self.outgoing) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                written => self.outgoing.drain(..written?),
            };
        }
        Ok(())
    }
}

fn member(identity: &Identity, lane: u8) -> Result<Peer, HandshakeError> {
    identity.peer(lane).ok_or_else(|| HandshakeError::NotAMember(identity.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_version_is_refused_by_number() {
        let ours = Hello { version: VERSION, lane: 3 };
        assert_eq!(Hello::decode(&ours.encode()).unwrap(), ours);
        let theirs = Hello { version: 999, lane: 0 }.encode();
        assert!(Hello::decode(&theirs).unwrap_err().to_string().contains("version 999"));
        assert!(matches!(Hello::decode(b"GET / H"), Err(HandshakeError::NotBallast)));
    }
}
