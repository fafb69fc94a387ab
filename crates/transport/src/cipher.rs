//! From a node's secret to the seal on one datagram.
//!
//! ```text
//! ticket = HMAC-SHA-256(secret, holder, the serial of its certificate)
//! cipher = HMAC-SHA-256(ticket, direction, stream, packet number / 2^22)
//! seal   = AES-128-GCM(cipher, nonce: packet number, associated data: header)
//! ```
//!
//! A node derives any holder's ticket from the header, so it needs no handshake. No holder can
//! derive another's, so none can speak for another. No nonce is used twice: an endpoint never
//! begins the same stream again, and numbers rise within a stream. Should a restarted process with
//! a wrong clock hit on an old stream's number, its packet numbers still start at random.

use ballast_wire::keys::{Key, Secret};
use ring::hmac;
use zerocopy::IntoBytes;

use crate::aes::{Aes, Nonce};
use crate::packet::{Correction, HEADER_LEN, Header, KeyId, Kind, Name, TAG_LEN};

/// A cipher seals 2^22 datagrams at most, which is fewer bytes than TLS 1.3 allows AES-GCM.
const ERA_BITS: u32 = 22;

fn derive(key: &Key, context: &[&[u8]]) -> Key {
    let mut mac = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &key.0));
    context.iter().for_each(|part| mac.update(part));
    Key(*mac.sign().as_ref().first_chunk().expect("a digest is longer than a key"))
}

/// The key of the ticket that `secret` gives to `holder`.
pub(crate) fn ticket_key(secret: &Secret, holder: Name, holder_serial: u64) -> Key {
    derive(&secret.key, &[b"ticket", holder.as_bytes(), &holder_serial.to_le_bytes()])
}

impl Correction {
    /// `header` is the one that is returned.
    pub fn new(key: &Key, header: &Header, known: u64) -> Self {
        let tag = derive(key, &[b"correction", header.as_bytes(), &known.to_le_bytes()]);
        Self { known: known.into(), tag: tag.0 }
    }

    /// Takes as long wherever the tags differ.
    pub fn is_genuine(&self, key: &Key, header: &Header) -> bool {
        let due = Self::new(key, header, self.known.get());
        u128::from_le_bytes(self.tag) ^ u128::from_le_bytes(due.tag) == 0
    }
}

/// Unpredictable numbers from a seed, so that a simulated run can be repeated.
pub(crate) struct Random {
    seed: Key,
    drawn: u64,
}

impl Random {
    pub fn new(seed: [u8; 16]) -> Self {
        Self { seed: Key(seed), drawn: 0 }
    }

    pub fn key(&mut self) -> Key {
        self.drawn += 1;
        derive(&self.seed, &[b"random", &self.drawn.to_le_bytes()])
    }

    pub fn number(&mut self) -> u64 {
        u64::from_le_bytes(*self.key().0.first_chunk().expect("a key has 16 bytes"))
    }
}

/// A ticket's key, as one of its two ends holds it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PairKey {
    pub id: KeyId,
    /// The kind of packet that this end seals with it.
    pub seals: Kind,
    /// The other end's certificate.
    pub peer_serial: u64,
    pub key: Key,
}

/// Seals or opens the packets of one era of one stream.
pub(crate) struct Cipher {
    scope: Scope,
    key: Aes,
}

type Scope = (Kind, KeyId, u64, u64);

fn scope(header: &Header) -> Scope {
    (header.kind, header.key, header.stream.get(), header.number.get() >> ERA_BITS)
}

fn nonce(header: &Header) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..size_of::<u64>()].copy_from_slice(header.number.as_bytes());
    nonce
}

impl Cipher {
    pub fn new(ticket: &Key, header: &Header) -> Self {
        let scope @ (kind, _, stream, era) = scope(header);
        let key = derive(
            ticket,
            &[b"cipher", kind.as_bytes(), &stream.to_le_bytes(), &era.to_le_bytes()],
        );
        Self { scope, key: Aes::new(&key.0) }
    }

    pub fn fits(&self, header: &Header) -> bool {
        self.scope == scope(header)
    }

    /// Encrypts what follows the header, and fills in the tag at the end.
    pub fn seal(&self, header: &Header, datagram: &mut [u8]) {
        let end = datagram.len() - TAG_LEN;
        let (front, tag_place) = datagram.split_at_mut(end);
        let (clear, body) = front.split_at_mut(HEADER_LEN);
        self.key.seal(nonce(header), clear, body, tag_place);
    }

    /// Decrypts in place. Returns nothing if the datagram was forged or damaged.
    pub fn open<'a>(&self, header: &Header, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (clear, sealed) = datagram.split_at_mut(HEADER_LEN);
        self.key.open(nonce(header), clear, sealed)
    }
}
