//! TLS's own handshake, by rustls, in the one form that lets it hand over its keys afterwards.

use ballast_map::Peer;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::CertificateDer;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{CommonState, Error};

use super::records::{MOST_RECORD, Records, Schedule};
use crate::Keyring;
use crate::trust::server_name_of;

pub enum Negotiation {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

impl Negotiation {
    /// TLS itself checks that the certificate is `peer`'s, by the name in it.
    pub fn dial(keyring: &Keyring, peer: Peer) -> Result<Self, Error> {
        UnbufferedClientConnection::new(keyring.client_config(), server_name_of(peer))
            .map(Self::Client)
    }

    pub fn accept(keyring: &Keyring) -> Result<Self, Error> {
        UnbufferedServerConnection::new(keyring.server_config()).map(Self::Server)
    }

    /// Takes what it can from `incoming`, and adds its answers to `outgoing`. After an error, those
    /// end with an alert that says why.
    pub fn advance(&mut self, incoming: &mut Vec<u8>, outgoing: &mut Vec<u8>) -> Result<(), Error> {
        loop {
            match self.step(incoming, outgoing) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => {
                    while self.state().wants_write() && self.step(incoming, outgoing) == Ok(true) {}
                    return Err(error);
                }
            }
        }
    }

    pub fn is_done(&self) -> bool {
        !self.state().is_handshaking()
    }

    pub fn peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        self.state().peer_certificates()
    }

    pub fn finish(self) -> Result<Records, Error> {
        match self {
            Self::Client(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, Schedule::Client(schedule))
            }
            Self::Server(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, Schedule::Server(schedule))
            }
        }
    }

    fn state(&self) -> &CommonState {
        match self {
            Self::Client(tls) => tls,
            Self::Server(tls) => tls,
        }
    }

    /// Returns whether there may be more to do.
    fn step(&mut self, incoming: &mut Vec<u8>, outgoing: &mut Vec<u8>) -> Result<bool, Error> {
        let (used, result) = match self {
            Self::Client(tls) => obey(tls.process_tls_records(incoming), outgoing),
            Self::Server(tls) => obey(tls.process_tls_records(incoming), outgoing),
        };
        incoming.drain(..used);
        result
    }
}

fn obey<Side>(
    status: UnbufferedStatus<Side>,
    outgoing: &mut Vec<u8>,
) -> (usize, Result<bool, Error>) {
    let result = status.state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut record) => {
            let mut bytes = [0; MOST_RECORD];
            let len = record.encode(&mut bytes).map_err(|_| Error::EncryptError)?;
            outgoing.extend_from_slice(&bytes[..len]);
            Ok(true)
        }
        ConnectionState::TransmitTlsData(records) => {
            records.done();
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        _ => Err(Error::HandshakeNotComplete),
    });
    (status.discard, result)
}
