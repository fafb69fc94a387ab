//! Messages as bytes: two lengths, a serialized head, and a payload that is carried as it is.

use ballast_cast::Cast;
use ballast_map::Peer;
use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;

use crate::Message;

/// The length of the two lengths that begin a frame.
pub const PREFIX_LEN: usize = 8;
/// Room for the whole map, or a monitor's snapshot.
pub const MAX_BYTES: usize = 64 << 20;

/// Why some bytes are not a frame.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// It claims to have so many bytes.
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
    /// Its head is not a message.
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow its head, or it has a payload that its message does not take.
    #[error("a message has bytes that belong to no field")]
    Surplus,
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
pub fn encode_as(sender: Peer, message: Message, out: &mut Vec<u8>) -> Result<Bytes, FrameError> {
    let start = out.len();
    let payload = encode(message, out);
    let len = out.len() - start - PREFIX_LEN + payload.len();
    if len > max_len(sender) {
        out.truncate(start);
        return Err(FrameError::TooLong(len));
    }
    Ok(payload)
}

/// Appends the prefix and head to `out`, and returns the payload that must follow them.
pub fn encode(mut message: Message, out: &mut Vec<u8>) -> Bytes {
    let payload = message.payload_mut().map(std::mem::take).unwrap_or_default();
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_LEN]);
    serialize(&message, out);
    let head_len = out.len() - start - PREFIX_LEN;
    let lengths = [head_len, payload.len()].map(|len| u32::try_from(len).unwrap_or(u32::MAX));
    out[start..start + PREFIX_LEN].copy_from_slice(lengths.map(u32::to_le_bytes).as_flattened());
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
    let (head, payload) = (both.wrapped::<u32>() as usize, (both >> 32) as usize);
    if head + payload > MAX_BYTES {
        return Err(FrameError::TooLong(head + payload));
    }
    Ok((head, payload))
}

/// Makes a message of a frame's head and payload.
pub fn decode(head: &[u8], payload: Bytes) -> Result<Message, FrameError> {
    let (mut message, rest) = postcard::take_from_bytes::<Message>(head)?;
    match message.payload_mut() {
        _ if !rest.is_empty() => return Err(FrameError::Surplus),
        Some(place) => *place = payload,
        None if !payload.is_empty() => return Err(FrameError::Surplus),
        None => {}
    }
    Ok(message)
}
