//! Messages as bytes: two lengths, a serialized head, and a payload that is carried as it is.

use bytes::Bytes;

use crate::Message;

/// Sent when a link opens. A peer with another version is refused.
pub const VERSION: u16 = 4;

pub const PREFIX_LEN: usize = 8;
/// Room for the whole map, or a monitor's snapshot.
pub const MOST_BYTES: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("a message has bytes that belong to no field")]
    Surplus,
}

/// Appends the prefix and head to `out`, and returns the payload that must follow them.
pub fn encode(mut message: Message, out: &mut Vec<u8>) -> Bytes {
    let payload = message.payload_mut().map(std::mem::take).unwrap_or_default();
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_LEN]);
    postcard::to_io(&message, &mut *out).expect("messages serialize");
    let head_len = out.len() - start - PREFIX_LEN;
    assert!(head_len + payload.len() <= MOST_BYTES);
    out[start..start + 4].copy_from_slice(&(head_len as u32).to_le_bytes());
    out[start + 4..start + 8].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    payload
}

/// The lengths of the head and the payload that follow `prefix`.
pub fn lengths(prefix: [u8; PREFIX_LEN]) -> Result<(usize, usize), FrameError> {
    let both = u64::from_le_bytes(prefix);
    let (head, payload) = (both as u32 as usize, (both >> 32) as usize);
    if head + payload > MOST_BYTES {
        return Err(FrameError::TooLong(head + payload));
    }
    Ok((head, payload))
}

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
