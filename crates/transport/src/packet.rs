//! A datagram: a [`Header`] in the clear, and then, sealed, a [`Control`], the ranges that have
//! arrived out of order, and a piece of the sender's stream.

use std::ops::Range;

use arrayvec::ArrayVec;
use ballast_map::{GatewayId, NodeId, Peer};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

/// What every IP network carries in one packet.
pub const MIN_DATAGRAM: usize = 1200;
/// What UDP allows.
pub const MAX_DATAGRAM: usize = 65_507;
pub(crate) const HEADER_LEN: usize = size_of::<Header>();
pub(crate) const TAG_LEN: usize = 16;
const MAX_RANGES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(u8)]
pub(crate) enum Kind {
    /// Sealed by the holder of a ticket.
    FromHolder = 1,
    /// Sealed by the node whose secret that ticket comes from.
    FromIssuer = 2,
    /// Not sealed. It returns the header of a packet for which its sender has no key.
    UnknownKey = 3,
    /// Not sealed. It returns the header of a packet of an earlier stream, and then a [`Correction`].
    OldStream = 4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(u8)]
enum Role {
    Node = 1,
    Gateway = 2,
}

/// A node or a lane, as bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Name {
    role: Role,
    lane: u8,
    number: U32,
}

impl Name {
    /// Monitors send no datagrams.
    pub fn of(peer: Peer) -> Option<Self> {
        let (role, number, lane) = match peer {
            Peer::Node(id) => (Role::Node, id.0, 0),
            Peer::Gateway(id) => (Role::Gateway, id.number, id.lane),
            Peer::Monitor(_) => return None,
        };
        Some(Self { role, lane, number: number.into() })
    }

    pub fn peer(self) -> Peer {
        match self.role {
            Role::Node => Peer::Node(NodeId(self.number.get())),
            Role::Gateway => {
                Peer::Gateway(GatewayId { number: self.number.get(), lane: self.lane })
            }
        }
    }
}

/// Says which ticket a packet is sealed under, given its two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct KeyId {
    pub secret: U64,
    pub holder_serial: U64,
}

#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    pub kind: Kind,
    pub sender: Name,
    /// Means something to the sender alone, when the header is returned to it.
    pub session: U32,
    pub key: KeyId,
    /// A later stream from the same sender has a higher number.
    pub stream: U64,
    /// Rises with every packet of the stream, even one that repeats bytes.
    pub number: U64,
}

impl Header {
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        Self::try_read_from_prefix(datagram).ok().map(|(header, _)| header)
    }
}

/// Tells a sender whose clock has gone back which stream it must overtake. The packet that it answers
/// may as well be a replay, so it is good for nothing else, and shows no packet's present header.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Correction {
    pub known: U64,
    /// Of that number and the returned header, under the packet's key.
    pub tag: [u8; TAG_LEN],
}

/// How soon the sender of a packet wants it acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(u8)]
pub(crate) enum AckWanted {
    /// The sender is not waiting.
    No,
    /// With the answer to a message in it.
    WithAnswer,
    /// With any packet that goes back shortly, and otherwise alone.
    Soon,
    /// At the end of the receiver's turn.
    Now,
}

#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Control {
    pub ack_wanted: AckWanted,
    /// Another packet follows at once, so its absence is a loss.
    pub has_sequel: bool,
    /// Where this packet's bytes lie in the stream. Without any, how far the stream has been sent.
    pub offset: U64,
    /// The start of the oldest frame that the sender could still repeat.
    pub floor: U64,
}

/// What has arrived of the opposite stream.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ack {
    /// Zero if nothing has.
    pub stream: u64,
    /// The highest packet number. Whatever was sent before it, and is not listed here, is missing.
    pub latest: u64,
    /// Every byte before this offset.
    pub received: u64,
    /// The first few runs of bytes beyond a gap.
    pub ranges: ArrayVec<Range<u64>, MAX_RANGES>,
    /// How many packets have brought nothing but known bytes, if one just has. It travels as a first
    /// range that ends at zero, which lists nothing to a program that does not know of it.
    pub duplicates: u64,
}

impl Ack {
    fn all_ranges(&self) -> impl Iterator<Item = [u64; 2]> {
        let duplicates = (self.duplicates > 0).then_some([self.duplicates, 0]);
        duplicates.into_iter().chain(self.ranges.iter().map(|it| [it.start, it.end]))
    }

    fn count(&self) -> usize {
        self.ranges.len() + usize::from(self.duplicates > 0)
    }

    /// Whether there may be more runs than it lists.
    pub fn is_full(&self) -> bool {
        self.count() == MAX_RANGES
    }
}

/// The sealed part of a packet.
pub(crate) struct Body<'a> {
    pub control: Control,
    pub ack: Ack,
    pub data: &'a [u8],
}

/// The length of a datagram with this acknowledgement and no bytes of the stream.
pub(crate) fn overhead(ack: &Ack) -> usize {
    let ack_len = size_of::<[U64; 3]>() + 1 + size_of::<[U64; 2]>() * ack.count();
    HEADER_LEN + size_of::<Control>() + ack_len + TAG_LEN
}

/// Writes all that precedes the stream's bytes, and returns the room for those.
pub(crate) fn begin<'a>(
    datagram: &'a mut [u8],
    header: &Header,
    control: &Control,
    ack: &Ack,
) -> &'a mut [u8] {
    let end = datagram.len() - TAG_LEN;
    let mut rest = &mut datagram[..end];
    let mut put = |bytes: &[u8]| {
        rest.split_off_mut(..bytes.len()).expect("it has room").copy_from_slice(bytes);
    };
    put(header.as_bytes());
    put(control.as_bytes());
    put([ack.stream, ack.latest, ack.received].map(U64::new).as_bytes());
    put(&[u8::try_from(ack.count()).expect("they are few")]);
    ack.all_ranges().for_each(|range| put(range.map(U64::new).as_bytes()));
    rest
}

impl<'a> Body<'a> {
    /// No stream gets this long, so sums of offsets and lengths cannot overflow.
    const MAX_OFFSET: u64 = 1 << 62;

    pub fn parse(plain: &'a [u8]) -> Option<Self> {
        let (control, rest) = Control::try_read_from_prefix(plain).ok()?;
        let (numbers, rest) = <[U64; 3]>::read_from_prefix(rest).ok()?;
        let [stream, latest, received] = numbers.map(U64::get);
        let (&count, mut data) = rest.split_first()?;
        let mut ack = Ack { stream, latest, received, ..Ack::default() };
        for _ in 0..count {
            let ([start, end], rest) = <[U64; 2]>::read_from_prefix(data).ok()?;
            match end.get() {
                0 => ack.duplicates = start.get(),
                end => ack.ranges.try_push(start.get()..end).ok()?,
            }
            data = rest;
        }
        let is_sane = control.floor <= control.offset && control.offset.get() < Self::MAX_OFFSET;
        is_sane.then_some(Self { control, ack, data })
    }
}

/// A length in memory, as a distance in a stream.
pub(crate) fn distance(len: usize) -> u64 {
    u64::try_from(len).expect("a length fits 64 bits")
}

/// A distance in a stream, which is known to be short, as a length in memory.
pub(crate) fn length(distance: u64) -> usize {
    usize::try_from(distance).expect("it is held in memory")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_is_pinned() {
        let (node, lane) = (NodeId(1).into(), GatewayId { number: 2, lane: 3 }.into());
        let cases = [
            (Kind::FromHolder, lane, AckWanted::No),
            (Kind::FromIssuer, node, AckWanted::WithAnswer),
            (Kind::UnknownKey, node, AckWanted::Soon),
            (Kind::OldStream, node, AckWanted::Now),
        ];
        let datagrams = cases.map(|(kind, sender, ack_wanted)| {
            let key = KeyId { secret: 5.into(), holder_serial: 6.into() };
            let (sender, session) = (Name::of(sender).unwrap(), 4.into());
            let header = Header { kind, sender, session, key, stream: 7.into(), number: 8.into() };
            let control =
                Control { ack_wanted, has_sequel: true, offset: 10.into(), floor: 9.into() };
            let ranges = [14..15, 16..17].into_iter().collect();
            let ack = Ack { stream: 11, latest: 12, received: 13, ranges, duplicates: 0 };
            let mut datagram = vec![0xee; overhead(&ack) + 4];
            begin(&mut datagram, &header, &control, &ack).copy_from_slice(b"data");
            (format!("{kind:?}"), datagram)
        });
        let correction = Correction { known: 1.into(), tag: [2; TAG_LEN] }.as_bytes().to_vec();
        let samples = datagrams.into_iter().chain([("Correction".into(), correction)]);
        ballast_shape::pin_bytes("datagram", samples);
    }
}
