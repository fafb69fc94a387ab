//! One link's way through the relays: its keys, and when it is taken.
//!
//! Each end draws a secret for what it will receive, and offers it over the link. No nonce is used
//! twice, because a secret is taken once and its sequence numbers only rise. A parcel opens only if
//! its number is higher than the last, so none can be replayed.

use std::time::Duration;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};
use ballast_map::Time;
use ballast_wire::{Offer, Slot};

use super::parcel::{Kind, LABEL_LEN, Label, MOST_PARCEL, Parcel};
use super::postbox::Postbox;

const TAG_LEN: usize = 16;
const MOST_FRAMES: usize = MOST_PARCEL - LABEL_LEN - TAG_LEN;
/// Far within AES-GCM's limit.
const PARCELS_PER_KEY: u64 = 1 << 20;
/// Messages that take different ways can overtake each other, which costs a repeat. So a link that
/// has had to go direct stays so: after a large turn, and after a parcel has come back.
const AFTER_BULK: Duration = Duration::from_millis(100);
const AFTER_RETURN: Duration = Duration::from_millis(500);

pub struct Shortcut {
    pub slot: Slot,
    receiving: Seal,
    sending: Option<Outbound>,
    direct_until: Time,
}

struct Outbound {
    offer: Offer,
    seal: Seal,
    sent: u64,
}

/// One direction's keys.
struct Seal {
    secret: [u8; 32],
    /// The key in use, and its number. Most links of a large cluster are never used.
    key: Option<(u64, LessSafeKey)>,
    last_opened: u64,
}

impl Shortcut {
    /// With the offer to send to the peer.
    pub fn new(postbox: &Postbox, link: usize) -> (Self, Offer) {
        let offer =
            Offer { relay: postbox.relay, slot: postbox.new_slot(link), secret: rand::random() };
        let receiving = Seal::new(offer.secret);
        (Self { slot: offer.slot, receiving, sending: None, direct_until: Time(0) }, offer)
    }

    /// Daemons that share a relay share a host, and have no packets to save.
    pub fn accept(&mut self, postbox: &Postbox, offer: Offer) {
        if self.sending.is_none() && offer.relay != postbox.relay {
            self.sending = Some(Outbound { seal: Seal::new(offer.secret), offer, sent: 0 });
        }
    }

    /// Takes a turn's frames, unless they had better go over the link.
    pub fn send(&mut self, now: Time, postbox: &mut Postbox, frames: &mut Vec<u8>) -> bool {
        if frames.len() > MOST_FRAMES {
            self.handle_bulk(now);
        }
        let outbound = self.sending.as_mut().filter(|_| now >= self.direct_until);
        let Some((Outbound { offer, seal, sent }, pipe)) = outbound.zip(postbox.open_pipe()) else {
            return false;
        };
        *sent += 1;
        seal.close(*sent, frames);
        pipe.entrust(
            &Label::outward(offer.relay, offer.slot, self.slot, *sent, frames.len()),
            frames,
        );
        true
    }

    /// More than a parcel holds has gone over the link, and none is to overtake it.
    pub fn handle_bulk(&mut self, now: Time) {
        self.direct_until = self.direct_until.max(now + AFTER_BULK);
    }

    /// The frames in a parcel from the peer, or in one of ours that has come back.
    pub fn open<'a>(&mut self, now: Time, parcel: Parcel<'a>) -> Option<&'a [u8]> {
        let sequence = parcel.label.sequence.get();
        match parcel.label.kind() {
            Kind::Outward => self.receiving.open(sequence, parcel.body),
            Kind::Returned => {
                let frames = self.sending.as_mut()?.seal.open(sequence, parcel.body)?;
                self.direct_until = now + AFTER_RETURN;
                Some(frames)
            }
            Kind::Beat | Kind::Claim => None,
        }
    }
}

impl Seal {
    fn new(secret: [u8; 32]) -> Self {
        Self { secret, key: None, last_opened: 0 }
    }

    fn close(&mut self, sequence: u64, frames: &mut Vec<u8>) {
        let sealed =
            self.key(sequence).seal_in_place_append_tag(nonce(sequence), Aad::empty(), frames);
        sealed.expect("a parcel is within the cipher's limit");
    }

    fn open<'a>(&mut self, sequence: u64, body: &'a mut [u8]) -> Option<&'a [u8]> {
        if sequence <= self.last_opened {
            return None;
        }
        let frames = self.key(sequence).open_in_place(nonce(sequence), Aad::empty(), body).ok()?;
        self.last_opened = sequence;
        Some(frames)
    }

    fn key(&mut self, sequence: u64) -> &LessSafeKey {
        let number = sequence / PARCELS_PER_KEY;
        self.key.take_if(|(held, _)| *held != number);
        let derive = || {
            let (secret, info) =
                (Prk::new_less_safe(HKDF_SHA256, &self.secret), number.to_le_bytes());
            let info = [&info[..]];
            let key = secret.expand(&info, &AES_128_GCM).expect("a key is short");
            (number, LessSafeKey::new(key.into()))
        };
        &self.key.get_or_insert_with(derive).1
    }
}

fn nonce(sequence: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..size_of::<u64>()].copy_from_slice(&sequence.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed(sequence: u64) -> Vec<u8> {
        let mut frames = b"frames".to_vec();
        Seal::new([7; 32]).close(sequence, &mut frames);
        frames
    }

    #[test]
    fn parcels_open_after_losses_and_changes_of_key() {
        let mut seal = Seal::new([7; 32]);
        for sequence in [1, 5, PARCELS_PER_KEY - 1, PARCELS_PER_KEY, 9 * PARCELS_PER_KEY] {
            assert_eq!(seal.open(sequence, &mut sealed(sequence)), Some(&b"frames"[..]));
        }
    }

    #[test]
    fn a_parcel_that_is_changed_renumbered_or_replayed_does_not_open() {
        let mut seal = Seal::new([7; 32]);
        for bit in 0..sealed(2).len() * 8 {
            let mut changed = sealed(2);
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(seal.open(2, &mut changed), None);
        }
        assert_eq!(seal.open(u64::MAX, &mut sealed(2)), None);
        assert_eq!(Seal::new([8; 32]).open(2, &mut sealed(2)), None);
        assert!(seal.open(2, &mut sealed(2)).is_some(), "forgeries change nothing");
        assert_eq!(seal.open(2, &mut sealed(2)), None);
        assert_eq!(seal.open(1, &mut sealed(1)), None);
    }
}
