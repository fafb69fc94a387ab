//! From a TCP connection to a link: TLS, then a hello each way.
//!
//! The acceptor says hello only after it has checked the dialler's certificate, so a dialler never
//! trusts messages to a link that is about to be refused.

use std::io::{self, ErrorKind, Read, Write};

use ballast_map::Peer;
use ballast_wire::frame::VERSION;
use mio::net::TcpStream;
use rustls::{ClientConnection, Connection, ServerConnection};

use super::link::{Direction, Link};
use crate::Keyring;
use crate::trust::{Identity, TrustError, server_name_of};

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
    tls: Connection,
    lane: u8,
    /// Known once TLS has shaken hands, which is when we say hello.
    identity: Option<Identity>,
    /// As much of the peer's as has come.
    hello: Vec<u8>,
}

/// Who answered.
pub struct Greeting {
    peer: Peer,
    identity: Identity,
}

impl Handshake {
    /// TLS itself checks that the certificate is `peer`'s, by the name in it.
    pub fn dial(
        stream: TcpStream,
        keyring: &Keyring,
        lane: u8,
        peer: Peer,
    ) -> Result<Self, HandshakeError> {
        let tls = ClientConnection::new(keyring.client_config(), server_name_of(peer))?.into();
        Ok(Self { stream, tls, lane, identity: None, hello: Vec::new() })
    }

    pub fn accept(stream: TcpStream, keyring: &Keyring, lane: u8) -> Result<Self, HandshakeError> {
        let tls = ServerConnection::new(keyring.server_config())?.into();
        Ok(Self { stream, tls, lane, identity: None, hello: Vec::new() })
    }

    /// Goes as far as it can without waiting. It is spent once it has greeted or failed.
    pub fn advance(&mut self, keyring: &Keyring) -> Result<Option<Greeting>, HandshakeError> {
        loop {
            self.flush()?;
            if let Some(identity) = self.identity.take_if(|_| self.hello.len() == Hello::LEN) {
                let peer = member(&identity, Hello::decode(&self.hello)?.lane)?;
                return Ok(Some(Greeting { peer, identity }));
            }
            match self.tls.read_tls(&mut self.stream) {
                Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                other => other?,
            };
            if let Err(error) = self.tls.process_new_packets() {
                // The alert tells the peer why, if it is still there.
                _ = self.flush();
                return Err(error.into());
            }
            if !self.tls.is_handshaking() {
                self.exchange_hellos(keyring)?;
            }
        }
    }

    pub fn into_link(self, Greeting { peer, identity }: Greeting) -> Link {
        let direction = match self.tls {
            Connection::Client(_) => Direction::Dialled,
            Connection::Server(_) => Direction::Accepted,
        };
        Link::new(peer, identity, direction, self.stream, self.tls)
    }

    fn exchange_hellos(&mut self, keyring: &Keyring) -> Result<(), HandshakeError> {
        if self.identity.is_none() {
            let identity = self.identity.insert(keyring.identify(self.tls.peer_certificates())?);
            member(identity, 0)?;
            self.tls.writer().write_all(&Hello { version: VERSION, lane: self.lane }.encode())?;
        }
        // Whatever follows the hello is left for the link.
        let missing = (Hello::LEN - self.hello.len()).try_into().expect("a hello is short");
        match self.tls.reader().take(missing).read_to_end(&mut self.hello) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error.into()),
            _ => Ok(()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                written => written?,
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
