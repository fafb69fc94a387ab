//! Turns a stream of bytes, cut anywhere, back into messages.

use std::mem::take;

use ballast_map::Peer;
use ballast_wire::Message;
use ballast_wire::buffer::Buffer;
use ballast_wire::frame::{self, FrameError, PREFIX_LEN};

/// A length from a peer reserves no more than this; the rest grows as the bytes arrive.
const MAX_RESERVED: usize = 1 << 20;

/// Between frames it holds no memory.
pub struct Assembler {
    max_len: usize,
    /// The prefix and head of a frame that has come in part.
    front: Vec<u8>,
    /// Its payload, once the head is whole.
    payload: Option<Buffer>,
    /// What is still to come of a frame that was discarded.
    to_skip: usize,
}

impl Assembler {
    /// For the frames of `sender`, whose role limits their length.
    pub fn new(sender: Peer) -> Self {
        Self { max_len: frame::max_len(sender), front: Vec::new(), payload: None, to_skip: 0 }
    }

    /// The memory that an unfinished frame takes.
    pub fn held(&self) -> usize {
        self.front.capacity() + self.payload.as_ref().map_or(0, Buffer::held)
    }

    /// Gives up an unfinished frame. Those that follow it are read as usual.
    pub fn discard(&mut self) {
        if let Some(Ok((head, payload))) = self.front.first_chunk().copied().map(frame::lengths) {
            let payload = self.payload.take().map_or(payload, |buffer| buffer.missing());
            self.to_skip = PREFIX_LEN + head + payload - take(&mut self.front).len();
        }
    }

    /// Consumes `input` up to the end of the next message, or all of it.
    pub fn next(&mut self, input: &mut &[u8]) -> Result<Option<Message>, FrameError> {
        let skipped = self.to_skip.min(input.len());
        (*input, self.to_skip) = (&input[skipped..], self.to_skip - skipped);
        let frame = *input;
        if self.front.is_empty()
            && let Some((head, payload)) = split_whole_frame(input, self.max_len)?
        {
            return frame::decode(frame::format_of(frame), head, Buffer::copy(payload)).map(Some);
        }
        fill(&mut self.front, PREFIX_LEN, input);
        let Some(&prefix) = self.front.first_chunk() else { return Ok(None) };
        let (head_len, payload_len) = lengths(prefix, self.max_len)?;
        if !fill(&mut self.front, PREFIX_LEN + head_len, input) {
            return Ok(None);
        }
        self.payload.get_or_insert_with(|| Buffer::new(payload_len)).fill(input);
        let Some(payload) = self.payload.take_if(|buffer| buffer.missing() == 0) else {
            return Ok(None);
        };
        let front = take(&mut self.front);
        frame::decode(frame::format_of(&front), &front[PREFIX_LEN..], payload.freeze()).map(Some)
    }
}

type HeadAndPayload<'a> = (&'a [u8], &'a [u8]);

fn lengths(prefix: [u8; PREFIX_LEN], max_len: usize) -> Result<(usize, usize), FrameError> {
    match frame::lengths(prefix)? {
        (head, payload) if head + payload > max_len => Err(FrameError::TooLong(head + payload)),
        lengths => Ok(lengths),
    }
}

fn split_whole_frame<'a>(
    input: &mut &'a [u8],
    max_len: usize,
) -> Result<Option<HeadAndPayload<'a>>, FrameError> {
    let Some((&prefix, rest)) = input.split_first_chunk() else { return Ok(None) };
    let (head_len, payload_len) = lengths(prefix, max_len)?;
    let Some((frame, rest)) = rest.split_at_checked(head_len + payload_len) else {
        return Ok(None);
    };
    *input = rest;
    Ok(Some(frame.split_at(head_len)))
}

/// Moves bytes from `input` until `buffer` has `len`, and says whether it does.
fn fill(buffer: &mut Vec<u8>, len: usize, input: &mut &[u8]) -> bool {
    let missing = len.saturating_sub(buffer.len());
    let (taken, rest) = input.split_at(missing.min(input.len()));
    if buffer.is_empty() && !taken.is_empty() {
        buffer.reserve_exact(len.min(MAX_RESERVED));
    }
    if buffer.capacity() < buffer.len() + taken.len() {
        buffer.reserve_exact(missing.min(buffer.len().max(taken.len())));
    }
    buffer.extend_from_slice(taken);
    *input = rest;
    buffer.len() >= len
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    const SENDER: Peer = Peer::Node(ballast_map::NodeId(1));

    #[test]
    fn messages_survive_every_cut() {
        let messages = [
            Message::Ping { token: 1 },
            Message::Consensus(vec![7; 300].into()),
            Message::Consensus(Bytes::new()),
        ];
        let mut stream = Vec::new();
        for message in messages.clone() {
            let payload = frame::encode(ballast_map::Format::NEWEST, message, &mut stream);
            stream.extend_from_slice(&payload);
        }
        for piece in 1..=stream.len() {
            let (mut assembler, mut received) = (Assembler::new(SENDER), Vec::new());
            for mut input in stream.chunks(piece) {
                while let Some(message) = assembler.next(&mut input).unwrap() {
                    received.push(message);
                }
                assert!(input.is_empty());
            }
            assert_eq!(received, messages);
        }
    }

    #[test]
    fn an_absurd_length_is_refused_before_any_allocation() {
        let result = Assembler::new(SENDER).next(&mut &[0xff; PREFIX_LEN][..]);
        assert!(matches!(result, Err(FrameError::TooLong(_))));
    }
}
