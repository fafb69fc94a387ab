//! From a TCP connection to a link: TLS, then a hello each way.
//!
//! The acceptor says hello only after it has checked the dialler's certificate, so a dialler never
//! trusts messages to a link that is about to be refused. A node that has been removed, and so revoked,
//! is told that instead, or it would try for ever. Any other holder of a revoked certificate is told so
//! too, and goes on trying, since it may be reinstated.

use std::io::{self, ErrorKind, Read, Write};

use ballast_map::{Format, Peer, UnknownFormat};
use mio::net::TcpStream;
use rustls::{ClientConnection, Connection, ServerConnection};

use super::link::{Direction, Link};
use crate::Keyring;
use crate::trust::{Identity, Role, TrustError, server_name_of};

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
    #[error("a monitor says that this node is no longer a member")]
    Dismissed,
    #[error(
        "this daemon's credential has been revoked. To take it back, run `ballast credential reinstate {0}`"
    )]
    ShutOut(String),
    #[error("the peer does not speak Ballast's protocol")]
    NotBallast,
    #[error(
        "the peer's program knows formats up to {theirs}, and this one from {ours} to {newest}. {advice}",
        advice = .theirs.advice(),
        newest = Format::NEWEST
    )]
    Version { theirs: Format, ours: Format },
    #[error(transparent)]
    Format(#[from] UnknownFormat),
}

/// The same in every version, so that any two can tell that they differ.
#[derive(Debug, PartialEq)]
struct Hello {
    newest: Format,
    /// By the cluster, as far as the sender knows. Before it has had a map, the oldest that it knows.
    in_use: Format,
    lane: u8,
}

impl Hello {
    const LEN: usize = 7;
    /// In place of one.
    const DISMISSAL: &[u8; Self::LEN] = b"REMOVED";
    const REVOCATION: &[u8; Self::LEN] = b"REVOKED";

    fn encode(&self) -> [u8; Self::LEN] {
        [b'B', b'L', b'S', b'T', self.newest.0, self.in_use.0, self.lane]
    }

    /// Fails unless both ends know the format that either has seen in use.
    fn decode(bytes: &[u8], seen: Format) -> Result<Self, HandshakeError> {
        let [b'B', b'L', b'S', b'T', newest, in_use, lane] = *bytes else {
            return Err(HandshakeError::NotBallast);
        };
        let (newest, in_use) = (Format(newest), Format(in_use));
        if in_use > Format::NEWEST {
            return Err(UnknownFormat(in_use).into());
        }
        if newest < seen || !newest.is_neighbour() {
            return Err(HandshakeError::Version { theirs: newest, ours: seen.max(Format::OLDEST) });
        }
        Ok(Self { newest, in_use, lane })
    }
}

pub struct Handshake {
    pub stream: TcpStream,
    tls: Connection,
    lane: u8,
    /// In the certificate that we have shown, which may since have been replaced.
    own: Identity,
    /// Known once TLS has shaken hands, which is when we say hello.
    identity: Option<Identity>,
    /// As much of the peer's as has come.
    hello: Vec<u8>,
}

/// Who answered.
pub struct Greeting {
    peer: Peer,
    identity: Identity,
    newest: Format,
}

impl Handshake {
    /// TLS itself checks that the certificate is `peer`'s, by the name in it.
    pub fn dial(
        stream: TcpStream,
        keyring: &Keyring,
        lane: u8,
        peer: Peer,
    ) -> Result<Self, HandshakeError> {
        let own = keyring.identity();
        let tls = ClientConnection::new(keyring.client_config(), server_name_of(peer))?.into();
        Ok(Self { stream, tls, lane, own, identity: None, hello: Vec::new() })
    }

    pub fn accept(stream: TcpStream, keyring: &Keyring, lane: u8) -> Result<Self, HandshakeError> {
        let own = keyring.identity();
        let tls = ServerConnection::new(keyring.server_config())?.into();
        Ok(Self { stream, tls, lane, own, identity: None, hello: Vec::new() })
    }

    /// Goes as far as it can without waiting. It is spent once it has greeted or failed.
    pub fn advance(&mut self, keyring: &Keyring) -> Result<Option<Greeting>, HandshakeError> {
        loop {
            self.flush()?;
            if let Some(identity) = self.identity.take_if(|_| self.hello.len() == Hello::LEN) {
                if self.hello == Hello::DISMISSAL && identity.role == Role::Monitor {
                    keyring.dismiss();
                    return Err(HandshakeError::Dismissed);
                }
                let is_refused = self.hello == Hello::REVOCATION;
                if identity.role == Role::Monitor {
                    keyring.set_refused(is_refused.then_some(self.own.serial));
                }
                if is_refused {
                    return Err(HandshakeError::ShutOut(self.own.name.clone()));
                }
                let Hello { newest, in_use, lane } = Hello::decode(&self.hello, keyring.format())?;
                // Anyone else may only lack a map, and so may a monitor that asks the others for one.
                if identity.role == Role::Monitor && self.own.role != Role::Monitor {
                    in_use.check()?;
                }
                return Ok(Some(Greeting { peer: member(&identity, lane)?, identity, newest }));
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

    pub fn into_link(self, Greeting { peer, identity, newest }: Greeting) -> Link {
        let direction = match self.tls {
            Connection::Client(_) => Direction::Dialled,
            Connection::Server(_) => Direction::Accepted,
        };
        Link::new(peer, identity, newest, direction, self.stream, self.tls)
    }

    fn exchange_hellos(&mut self, keyring: &Keyring) -> Result<(), HandshakeError> {
        if self.identity.is_none() {
            let identity = keyring.identify(self.tls.peer_certificates());
            if let Err(TrustError::Revoked(peer)) = &identity {
                let word =
                    if keyring.is_former_node(peer) { Hello::DISMISSAL } else { Hello::REVOCATION };
                self.tls.writer().write_all(word)?;
                self.flush()?;
            }
            let identity = self.identity.insert(identity?);
            member(identity, 0)?;
            // A program that is too old then says why in its own log, and hangs up too.
            let in_use = keyring.format().max(Format::OLDEST);
            let hello = Hello { newest: Format::NEWEST, in_use, lane: self.lane };
            self.tls.writer().write_all(&hello.encode())?;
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
        let (ours, next) = (Format::NEWEST, Format(Format::NEWEST.0 + 1));
        let hello = |newest, in_use| Hello { newest, in_use, lane: 3 };
        let refusal =
            |theirs: Hello, seen| Hello::decode(&theirs.encode(), seen).unwrap_err().to_string();
        for theirs in [hello(ours, Format(0)), hello(next, ours)] {
            assert_eq!(Hello::decode(&theirs.encode(), ours).unwrap(), theirs);
        }
        assert!(refusal(hello(Format(99), ours), ours).contains("up to 99"));
        assert!(refusal(hello(Format(3), Format(0)), Format(0)).contains("up to 3"));
        assert!(refusal(hello(next, next), ours).contains(&format!("uses format {next}")));
        assert!(refusal(hello(ours, ours), next).contains(&format!("from {next}")));
        assert!(matches!(Hello::decode(b"GET / H", ours), Err(HandshakeError::NotBallast)));
    }

    #[test]
    fn the_hello_is_pinned() {
        let hello = Hello { newest: Format(9), in_use: Format(8), lane: 3 }.encode();
        let samples = [
            ("hello", hello),
            ("dismissal", *Hello::DISMISSAL),
            ("revocation", *Hello::REVOCATION),
        ];
        ballast_shape::pin_bytes("hello", samples.map(|(label, it)| (label.into(), it.into())));
    }
}
