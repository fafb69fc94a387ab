//! Messages as bytes: a prefix, a serialized head, and a payload that is carried as it is.
//!
//! The prefix has the lengths of the other two, and the [`Format`] that the head is written in. A
//! reader goes by that and never by its own map, which may be ahead of the sender's or behind it.

use std::borrow::BorrowMut;

use ballast_cast::Cast;
use ballast_map::{Format, Peer, UnknownFormat};
use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Message, fixed};

/// The length of the prefix, which is laid out alike in every format.
pub const PREFIX_LEN: usize = 8;
/// Room for the whole map, or a monitor's snapshot.
pub const MAX_BYTES: usize = 64 << 20;
/// The payload's length has the low bits of its word, and the format has the rest.
const LENGTH_BITS: u32 = MAX_BYTES.ilog2() + 1;
const LONGEST: u32 = (1 << LENGTH_BITS) - 1;
/// The prefix counts formats from this one.
const FIRST: Format = Format(8);
const _: () = assert!(Format::NEWEST.0 - FIRST.0 < 1 << (u32::BITS - LENGTH_BITS));

/// A head begins with the number of its message's variant. The rest of these three is [`fixed`].
const REQUEST: u8 = 0;
const REPLY: u8 = 1;
const REPLICA: u8 = 2;

/// A type that one release writes and its neighbour reads. Where formats differ in how they lay it out,
/// these two functions say how. See "Changing a format" in `CONTRIBUTING.md`.
pub trait Encoded: Serialize + DeserializeOwned {
    /// Appends it to `out`, in a format that this program knows.
    fn write(&self, _format: Format, out: &mut Vec<u8>) {
        serialize(self, out);
    }

    /// Reads what was written in a format that this program knows, and returns the bytes that follow.
    fn read(_format: Format, bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        postcard::take_from_bytes(bytes)
    }
}

impl Encoded for Message {}

/// Why some bytes are not a frame.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// It claims to have so many bytes.
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
    /// A later release has written it.
    #[error(transparent)]
    Format(#[from] UnknownFormat),
    /// Its head is not a message.
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow its head, or it has a payload that its message does not take.
    #[error("a message has bytes that belong to no field")]
    Surplus,
}

impl From<fixed::Malformed> for FrameError {
    fn from(_: fixed::Malformed) -> Self {
        Self::Malformed(postcard::Error::DeserializeBadEncoding)
    }
}

/// The longest head and payload, together, that a process such as `sender` has any reason to send.
pub fn max_len(sender: Peer) -> usize {
    match sender {
        Peer::Monitor(_) => MAX_BYTES,
        // A node passes the whole map on.
        Peer::Node(_) => 8 << 20,
        Peer::Gateway(_) => 1 << 20,
    }
}

/// Like [`encode`], but a message that is too long for `sender` leaves `out` as it was.
pub fn encode_as(
    sender: Peer,
    format: Format,
    message: impl BorrowMut<Message>,
    out: &mut Vec<u8>,
) -> Result<Bytes, FrameError> {
    let start = out.len();
    let payload = encode(format, message, out);
    let len = out.len() - start - PREFIX_LEN + payload.len();
    if len > max_len(sender) {
        out.truncate(start);
        return Err(FrameError::TooLong(len));
    }
    Ok(payload)
}

/// Appends the prefix and head to `out`, and takes from the message the payload that must follow them.
/// The format is the one that the sender's map names.
pub fn encode(format: Format, mut message: impl BorrowMut<Message>, out: &mut Vec<u8>) -> Bytes {
    let (format, message) = (format.or_newest(), message.borrow_mut());
    let payload = message.payload_mut().map(std::mem::take).unwrap_or_default();
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_LEN]);
    match message {
        Message::Request(request) => fixed::append(&(REQUEST, &*request), out),
        Message::Reply(reply) => fixed::append(&(REPLY, &*reply), out),
        Message::Replica(envelope) => fixed::append(&(REPLICA, &*envelope), out),
        other => other.write(format, out),
    }
    let head_len = out.len() - start - PREFIX_LEN;
    let mut words = [head_len, payload.len()].map(|len| len.min(LONGEST as usize).wrapped::<u32>());
    words[1] |= u32::from(format.0 - FIRST.0) << LENGTH_BITS;
    out[start..start + PREFIX_LEN].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    payload
}

/// Appends a value to `out`, in the encoding that messages and the store's records share.
pub fn serialize(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(out)).expect("our own types serialize");
}

/// Most numbers take one byte, which is not worth a call to copy it.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [low, high] => self.0.extend_from_slice(&[low, high]),
            [low, middle, high] => self.0.extend_from_slice(&[low, middle, high]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The lengths of the head and the payload that follow `prefix`.
pub fn lengths(prefix: [u8; PREFIX_LEN]) -> Result<(usize, usize), FrameError> {
    let both = u64::from_le_bytes(prefix);
    let (head, payload) =
        (both.wrapped::<u32>() as usize, ((both >> 32).wrapped::<u32>() & LONGEST) as usize);
    if head + payload > MAX_BYTES {
        return Err(FrameError::TooLong(head + payload));
    }
    Ok((head, payload))
}

/// The format of the frame that begins with these bytes, which must hold its prefix.
pub fn format_of(frame: &[u8]) -> Format {
    Format(FIRST.0 + (frame[PREFIX_LEN - 1] >> (LENGTH_BITS % u8::BITS)))
}

/// Makes a message of a frame's head and payload, in the format that its prefix names.
pub fn decode(format: Format, head: &[u8], payload: Bytes) -> Result<Message, FrameError> {
    // Release 0.4 names format 8 until it has a map. Its messages are the same.
    let format = format.max(Format::OLDEST);
    format.check()?;
    let (&kind, mut rest) = head.split_first().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    let mut message = match kind {
        REQUEST => Message::Request(fixed::take(&mut rest)?),
        REPLY => Message::Reply(fixed::take(&mut rest)?),
        REPLICA => Message::Replica(fixed::take(&mut rest)?),
        _ => {
            let (message, after) = Message::read(format, head)?;
            rest = after;
            message
        }
    };
    match message.payload_mut() {
        _ if !rest.is_empty() => return Err(FrameError::Surplus),
        Some(place) => *place = payload,
        None if !payload.is_empty() => return Err(FrameError::Surplus),
        None => {}
    }
    Ok(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_of_the_next_format_has_its_lengths_read_and_is_refused_by_name() {
        let (mut frame, next) = (Vec::new(), Format(Format::NEWEST.0 + 1));
        let payload = encode(next, Message::Consensus("abc".into()), &mut frame);
        assert_eq!(format_of(&frame), Format::NEWEST, "a program writes only what it knows");
        frame[PREFIX_LEN - 1] += 1 << (LENGTH_BITS % u8::BITS);
        assert_eq!(lengths(*frame.first_chunk().unwrap()).unwrap(), (1, 3));
        let refusal = decode(format_of(&frame), &frame[PREFIX_LEN..], payload).unwrap_err();
        assert!(matches!(refusal, FrameError::Format(UnknownFormat(it)) if it == next));
    }

    #[test]
    fn every_message_is_pinned() {
        let write = |format, mut message: Message| {
            message.payload_mut().into_iter().for_each(|payload| *payload = "payload".into());
            let mut frame = Vec::new();
            let payload = encode(format, message, &mut frame);
            [&frame[..], &payload].concat()
        };
        ballast_shape::pin("message", write, |_, frame| {
            let (head_len, _) = lengths(*frame.first_chunk().unwrap()).unwrap();
            let (head, payload) = frame[PREFIX_LEN..].split_at(head_len);
            decode(format_of(frame), head, Bytes::copy_from_slice(payload)).unwrap()
        });
    }
}
