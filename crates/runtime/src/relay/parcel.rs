//! What travels through a relay: a label that anyone may read, and a body that only its ends can.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};

use ballast_wire::Slot;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

const VERSION: u8 = 1;
pub const LABEL_LEN: usize = size_of::<Label>();
/// Label included. More than this fills packets by itself, and would hold up what is behind it.
pub const MOST_PARCEL: usize = 48 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Says only that the sender is running.
    Beat = 0,
    /// A daemon tells its relay which postbox is its own.
    Claim = 1,
    Outward = 2,
    /// On its way back to the sender, undelivered.
    Returned = 3,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Label {
    /// First in every version, so that any two can tell that they differ.
    version: u8,
    body_len: U16,
    kind: u8,
    /// The relay at the other end of the trunk: the one that it is for, and then the one that it is from.
    relay_ip: [u8; 16],
    relay_port: U16,
    to: End,
    from: End,
    pub sequence: U64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct End {
    postbox: U64,
    link: U32,
    generation: U32,
}

impl From<Slot> for End {
    fn from(slot: Slot) -> Self {
        Self {
            postbox: slot.postbox.into(),
            link: slot.link.into(),
            generation: slot.generation.into(),
        }
    }
}

impl Label {
    pub fn beat() -> Self {
        Self { version: VERSION, ..Self::new_zeroed() }
    }

    pub fn claim(postbox: u64) -> Self {
        let from = Slot { postbox, link: 0, generation: 0 }.into();
        Self { kind: Kind::Claim as u8, from, ..Self::beat() }
    }

    pub fn outward(relay: SocketAddr, to: Slot, from: Slot, sequence: u64, len: usize) -> Self {
        let mut label = Self {
            body_len: u16::try_from(len).expect("a parcel is small").into(),
            kind: Kind::Outward as u8,
            to: to.into(),
            from: from.into(),
            sequence: sequence.into(),
            ..Self::beat()
        };
        label.set_relay(relay);
        label
    }

    /// A kind that does not exist is taken for a beat.
    pub fn kind(&self) -> Kind {
        let kinds = [Kind::Outward, Kind::Returned, Kind::Claim];
        kinds.into_iter().find(|kind| *kind as u8 == self.kind).unwrap_or(Kind::Beat)
    }

    pub fn relay(&self) -> SocketAddr {
        SocketAddr::new(Ipv6Addr::from(self.relay_ip).to_canonical(), self.relay_port.get())
    }

    pub fn set_relay(&mut self, relay: SocketAddr) {
        let ip = match relay {
            SocketAddr::V4(relay) => relay.ip().to_ipv6_mapped(),
            SocketAddr::V6(relay) => *relay.ip(),
        };
        (self.relay_ip, self.relay_port) = (ip.octets(), relay.port().into());
    }

    /// Where it is going now, which for all but an outward parcel is where it came from.
    pub fn destination(&self) -> Slot {
        let end = if self.kind() == Kind::Outward { self.to } else { self.from };
        Slot { postbox: end.postbox.get(), link: end.link.get(), generation: end.generation.get() }
    }
}

pub struct Parcel<'a> {
    pub label: &'a mut Label,
    pub body: &'a mut [u8],
}

impl Parcel<'_> {
    pub fn turn_back(&mut self) {
        self.label.kind = Kind::Returned as u8;
    }
}

/// How many of `bytes` are whole parcels.
pub fn whole_len(bytes: &[u8]) -> io::Result<usize> {
    let mut rest = bytes;
    while let Ok((label, after)) = Label::ref_from_prefix(rest)
        && label.version == VERSION
        && let Some(next) = after.get(label.body_len.get().into()..)
    {
        rest = next;
    }
    match rest.first() {
        None | Some(&VERSION) => Ok(bytes.len() - rest.len()),
        Some(other) => Err(io::Error::other(format!(
            "its parcels are of version {other}, and ours of {VERSION}"
        ))),
    }
}

/// The whole parcels at the start of `bytes`.
pub fn parcels(mut bytes: &mut [u8]) -> impl Iterator<Item = Parcel<'_>> {
    std::iter::from_fn(move || {
        let (label, rest) = Label::mut_from_prefix(std::mem::take(&mut bytes)).ok()?;
        let (body, rest) = rest.split_at_mut_checked(label.body_len.get().into())?;
        bytes = rest;
        Some(Parcel { label, body })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_version_is_refused_by_number() {
        let stream = [Label::beat().as_bytes(), &[9]].concat();
        assert!(whole_len(&stream).unwrap_err().to_string().contains("version 9"));
    }

    #[test]
    fn a_stream_that_is_cut_anywhere_gives_only_whole_parcels() {
        let (to, from) = (
            Slot { postbox: 1, link: 2, generation: 3 },
            Slot { postbox: 4, link: 5, generation: 6 },
        );
        for relay in ["10.0.0.1:7390", "[fd00::1]:1"].map(|it| it.parse().unwrap()) {
            let one = [Label::outward(relay, to, from, 7, 4).as_bytes(), b"body"].concat();
            for cut in 0..=2 * one.len() {
                let mut stream = one.repeat(2)[..cut].to_vec();
                assert_eq!(whole_len(&stream).unwrap(), cut - cut % one.len());
                assert_eq!(parcels(&mut stream).count(), cut / one.len());
                for mut parcel in parcels(&mut stream) {
                    assert_eq!((parcel.label.relay(), parcel.label.destination()), (relay, to));
                    parcel.turn_back();
                    assert_eq!((parcel.label.destination(), &*parcel.body), (from, &b"body"[..]));
                }
            }
        }
    }
}
