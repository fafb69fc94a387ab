//! Chunks packed end to end, as they lie both in memory and in the image.
//!
//! A full disk may hold thirty million chunks of one segment each, so each must cost few bytes:
//! about 15, against 80 for a full chunk. A record is its key, mostly as a step from the key before
//! it, then the length of its body, and the body: the version, and where the segments are.

use arrayvec::ArrayVec;
use ballast_cast::Cast;
use ballast_map::{CHUNK_SEGMENTS, ChunkKey, Epoch, VolumeId};
use ballast_wire::Position;

use super::{Chunk, Segments};

/// What follows a key's first number, by that number's two lowest bits. The rest of it is the step
/// from the previous index.
const SAME_LAYER: u64 = 0;
const NEW_LAYER: u64 = 1;
const WHOLE_KEY: u64 = 2;

/// A body with one stored segment and no other gives its number. Any other gives this, and masks.
#[expect(clippy::cast_possible_truncation, reason = "a small constant")]
const MASKS: u8 = CHUNK_SEGMENTS as u8;

/// No body that [`pack`] makes is this long.
pub const MAX_BODY_BYTES: usize = 100;

/// The body of a chunk that does not exist.
pub const REMOVED: &[u8] = &[];

/// A packed body.
pub type Body = ArrayVec<u8, MAX_BODY_BYTES>;

/// Appends a record whose body is packed already.
pub fn push(bytes: &mut Vec<u8>, previous: ChunkKey, key: ChunkKey, body: &[u8]) {
    match key.index.checked_sub(previous.index).filter(|_| key.volume == previous.volume) {
        Some(step) if key.layer == previous.layer => put(bytes, u64::from(step) << 2 | SAME_LAYER),
        Some(step) => {
            put(bytes, u64::from(step) << 2 | NEW_LAYER);
            put(bytes, key.layer.into());
        }
        None => {
            put(bytes, u64::from(key.index) << 2 | WHOLE_KEY);
            put(bytes, key.volume.0);
            put(bytes, key.layer.into());
        }
    }
    bytes.push(u8::try_from(body.len()).expect("a body is short"));
    bytes.extend_from_slice(body);
}

/// The records of some packed bytes. It ends early if they make no sense.
#[derive(Clone, Debug)]
pub struct Records<'a> {
    pub previous: ChunkKey,
    pub rest: &'a [u8],
}

impl<'a> Records<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { previous: ChunkKey::default(), rest: bytes }
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = (ChunkKey, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (mut rest, mut key) = (self.rest, self.previous);
        let first = take(&mut rest)?;
        let (form, number) = (first & 3, u32::try_from(first >> 2).ok()?);
        if form == WHOLE_KEY {
            (key.index, key.volume) = (number, VolumeId(take(&mut rest)?));
        } else {
            key.index = key.index.checked_add(number)?;
        }
        if form != SAME_LAYER {
            key.layer = take(&mut rest)?.try_into().ok()?;
        }
        let (&len, rest) = rest.split_first()?;
        let (body, rest) = rest.split_at_checked(len.into())?;
        (self.previous, self.rest) = (key, rest);
        Some((key, body))
    }
}

pub fn pack(chunk: &Chunk) -> Body {
    let mut body = Body::new();
    if !chunk.exists() {
        return body;
    }
    put(&mut body, chunk.version.interval.0);
    put(&mut body, chunk.version.sequence);
    let (stored, zeroed, extents) = chunk.segments.parts();
    if stored.is_power_of_two() && zeroed == 0 {
        body.push(stored.trailing_zeros().exact::<u8>());
    } else {
        let ([a, b], [c, d]) = (stored.to_le_bytes(), zeroed.to_le_bytes());
        body.try_extend_from_slice(&[MASKS, a, b, c, d]).expect("a body is short");
    }
    body.try_extend_from_slice(extents).expect("a body is short");
    body
}

/// How many segments are stored, by a body that is sound.
pub fn count_extents(mut body: &[u8]) -> u32 {
    take_version(&mut body);
    match *body {
        [MASKS, a, b, ..] => u16::from_le_bytes([a, b]).count_ones(),
        _ => 1,
    }
}

pub fn unpack(mut body: &[u8]) -> Option<Chunk> {
    if body == REMOVED {
        return Some(Chunk::default());
    }
    let version = take_version(&mut body)?;
    let (stored, zeroed, extents) = match *body {
        [only @ 0..MASKS, ref rest @ ..] => (1 << only, 0, rest),
        [MASKS, a, b, c, d, ref rest @ ..] => {
            (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]), rest)
        }
        _ => return None,
    };
    Some(Chunk { version, segments: Segments::new(stored, zeroed, extents)? })
}

pub fn take_version(body: &mut &[u8]) -> Option<Position> {
    Some(Position { interval: Epoch(take(body)?), sequence: take(body)? })
}

/// Seven bits to a byte, lowest first.
fn put(bytes: &mut impl Extend<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.extend([number.to_le_bytes()[0] | 0x80]);
        number >>= 7;
    }
    bytes.extend([number.to_le_bytes()[0]]);
}

#[inline]
fn take(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
