//! TLS 1.3's record layer (RFC 8446, section 5), for a link whose handshake rustls has finished.
//!
//! rustls copies each byte three times on its way in and twice on its way out, and allocates for
//! every record. Here records are opened where the socket put them, and sealed straight into what
//! the socket is given. What travels is ordinary TLS: rustls hands over the keys as it would to the
//! kernel, and still derives each later one.
//!
//! No nonce is used twice: a key's sequence number only rises, and the key is changed long before
//! AES-GCM's limit. A record that fails to open ends the link.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

pub const HEADER_LEN: usize = 5;
/// The content's real type, and the tag.
const TRAILER_LEN: usize = 1 + 16;
pub const MOST_CONTENT: usize = 1 << 14;
/// The longest record that a peer may send, padding included.
pub const MOST_RECORD: usize = HEADER_LEN + MOST_CONTENT + 256;
/// Half of what section 5.5 allows.
const RECORDS_PER_KEY: u64 = 1 << 23;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_AND_YOURS: [u8; 5] = [24, 0, 0, 1, 1];

/// What is left of rustls's connection: the secrets from which later keys come.
pub enum Schedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

pub struct Records {
    schedule: Schedule,
    sending: Key,
    receiving: Key,
    /// The sending key is changed before it seals this record.
    key_expires: u64,
}

struct Key {
    cipher: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let unusable = || Error::General("links use AES-128-GCM".into());
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(unusable());
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(|_| unusable())?;
        let iv = iv.as_ref().try_into().map_err(|_| unusable())?;
        Ok(Self { cipher: LessSafeKey::new(key), iv, sequence })
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        let counter = nonce[NONCE_LEN - size_of::<u64>()..].iter_mut();
        counter.zip(self.sequence.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal(&mut self, kind: u8, content: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let [high, low] = ((content.len() + TRAILER_LEN) as u16).to_be_bytes();
        let header = [DATA, 3, 3, high, low];
        out[..HEADER_LEN].copy_from_slice(&header);
        let (sealed, rest) = out[HEADER_LEN..].split_at_mut(content.len());
        let (nonce, trailer) = (self.next_nonce(), &mut rest[..TRAILER_LEN]);
        self.cipher
            .seal_out_of_place_scatter(nonce, Aad::from(header), content, sealed, &[kind], trailer)
            .map_err(|_| Error::EncryptError)?;
        Ok(HEADER_LEN + content.len() + TRAILER_LEN)
    }
}

/// The length of the record that starts `bytes`, once its header is there.
pub fn record_len(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[_, _, _, high, low]) = bytes.first_chunk::<HEADER_LEN>() else { return Ok(None) };
    let len = HEADER_LEN + usize::from(u16::from_be_bytes([high, low]));
    if len > MOST_RECORD { Err(Error::PeerSentOversizedRecord) } else { Ok(Some(len)) }
}

impl Records {
    pub fn new(secrets: ExtractedSecrets, schedule: Schedule) -> Result<Self, Error> {
        let (sending, receiving) = (Key::new(secrets.tx)?, Key::new(secrets.rx)?);
        Ok(Self { schedule, sending, receiving, key_expires: RECORDS_PER_KEY })
    }

    /// Seals up to [`MOST_CONTENT`] bytes into `out`, which has room for [`MOST_RECORD`], and says
    /// how much of it was used.
    pub fn seal(&mut self, content: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let mut len = 0;
        if self.sending.sequence >= self.key_expires {
            len = self.sending.seal(HANDSHAKE, &KEY_UPDATE, out)?;
            self.sending = Key::new(match &mut self.schedule {
                Schedule::Client(schedule) => schedule.update_tx_secret()?,
                Schedule::Server(schedule) => schedule.update_tx_secret()?,
            })?;
            self.key_expires = RECORDS_PER_KEY;
        }
        Ok(len + self.sending.seal(DATA, content, &mut out[len..])?)
    }

    /// Opens one whole record in place, and returns its data, of which there may be none.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a [u8], Error> {
        let (header, sealed) = record.split_at_mut(HEADER_LEN);
        let nonce = self.receiving.next_nonce();
        let opened = self.receiving.cipher.open_in_place(nonce, Aad::from(header), sealed);
        let padded = opened.map_err(|_| Error::DecryptError)?;
        let end = padded.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        match (padded.get(end), &padded[..end]) {
            (Some(&DATA), data) => Ok(data),
            (Some(&ALERT), &[_, description]) => Err(Error::AlertReceived(description.into())),
            (Some(&HANDSHAKE), message) => self.follow_key_update(message).map(|()| &[][..]),
            _ => Err(InvalidMessage::InvalidContentType.into()),
        }
    }

    /// Links are given no session tickets, so no other handshake message is due.
    fn follow_key_update(&mut self, message: &[u8]) -> Result<(), Error> {
        if message == KEY_UPDATE_AND_YOURS {
            self.key_expires = 0;
        } else if message != KEY_UPDATE {
            return Err(InvalidMessage::InvalidKeyUpdate.into());
        }
        self.receiving = Key::new(match &mut self.schedule {
            Schedule::Client(schedule) => schedule.update_rx_secret()?,
            Schedule::Server(schedule) => schedule.update_rx_secret()?,
        })?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Duration;

    use ballast_map::{ClusterId, NodeId, Peer};
    use rustls::ServerConnection;

    use super::*;
    use crate::Keyring;
    use crate::net::negotiation::Negotiation;
    use crate::trust::{Authority, Role};

    /// Our records at one end, and rustls's own at the other.
    fn pair() -> (Records, ServerConnection) {
        let authority = Authority::generate(ClusterId(1)).unwrap();
        let credential = authority.issue(Role::Node, 1, "node", Duration::from_secs(3600));
        let keyring = Keyring::new(credential.unwrap()).unwrap();
        let mut theirs = ServerConnection::new(keyring.server_config()).unwrap();
        let mut ours = Negotiation::dial(&keyring, Peer::Node(NodeId(1))).unwrap();
        let (mut incoming, mut outgoing) = (Vec::new(), Vec::new());
        while theirs.is_handshaking() {
            ours.advance(&mut incoming, &mut outgoing).unwrap();
            give(&mut theirs, &std::mem::take(&mut outgoing));
            theirs.write_tls(&mut incoming).unwrap();
        }
        (ours.finish().unwrap(), theirs)
    }

    fn give(theirs: &mut ServerConnection, mut sealed: &[u8]) -> Vec<u8> {
        let mut plain = Vec::new();
        while !sealed.is_empty() {
            theirs.read_tls(&mut sealed).unwrap();
            theirs.process_new_packets().unwrap();
            _ = theirs.reader().read_to_end(&mut plain);
        }
        plain
    }

    fn take(theirs: &mut ServerConnection, content: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::new();
        theirs.writer().write_all(content).unwrap();
        theirs.write_tls(&mut sealed).unwrap();
        sealed
    }

    fn open_all(ours: &mut Records, mut sealed: &mut [u8]) -> Result<Vec<u8>, Error> {
        let mut plain = Vec::new();
        while let Some(len) = record_len(sealed)? {
            plain.extend(ours.open(sealed.split_off_mut(..len).ok_or(Error::DecryptError)?)?);
        }
        Ok(plain)
    }

    #[test]
    fn rustls_agrees_in_both_directions_through_changes_of_key() {
        let (mut ours, mut theirs) = pair();
        let mut out = vec![0; MOST_RECORD];
        for (round, len) in [1, 15, 16, 17, 4096, MOST_CONTENT].repeat(3).into_iter().enumerate() {
            match round % 3 {
                0 => ours.key_expires = ours.sending.sequence,
                1 => theirs.refresh_traffic_keys().unwrap(),
                _ => {}
            }
            // Zeroes at the end must not be taken for padding.
            let content: Vec<u8> = (0..len).rev().map(|at| at as u8).collect();
            assert_eq!(open_all(&mut ours, &mut take(&mut theirs, &content)).unwrap(), content);
            let sealed = ours.seal(&content, &mut out).unwrap();
            assert_eq!(give(&mut theirs, &out[..sealed]), content);
            assert_eq!(ours.sending.sequence, if round % 3 == 2 { 2 } else { 1 });
        }
    }

    #[test]
    fn a_record_that_is_changed_repeated_or_skipped_does_not_open() {
        let (mut ours, mut theirs) = pair();
        let record = take(&mut theirs, b"first");
        for bit in 0..record.len() * 8 {
            let mut changed = record.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(open_all(&mut ours, &mut changed).is_err(), "bit {bit}");
            ours.receiving.sequence = 0;
        }
        assert_eq!(open_all(&mut ours, &mut record.repeat(2)), Err(Error::DecryptError));

        let (mut ours, mut theirs) = pair();
        take(&mut theirs, b"skipped");
        assert_eq!(
            open_all(&mut ours, &mut take(&mut theirs, b"second")),
            Err(Error::DecryptError)
        );
    }
}
