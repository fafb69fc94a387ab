//! A frame from a peer, as plain bytes.

use ballast_map::{ChunkKey, Format, Map};
use ballast_wire::client::{Action, Outcome, Write};
use ballast_wire::{ChecksumKey, MapMessage, Message, frame};
use bytes::Bytes;

/// Decodes `input` as a frame. Panics if the decoder does.
pub fn run(input: &[u8]) {
    if let Some(Ok((head, payload))) = input.first_chunk().copied().map(frame::lengths) {
        assert!(head + payload <= frame::MAX_BYTES);
    }
    // Most inputs would be refused for their surplus, so try each length until one is a message.
    let payload = Bytes::from_static(&[0; 4096]);
    for head in (0..=input.len().min(64)).chain([input.len()]).map(|len| &input[..len]) {
        let decoded = frame::decode(Format::NEWEST, head, payload.clone())
            .or_else(|_| frame::decode(Format::NEWEST, head, Bytes::new()));
        if let Ok(message) = decoded {
            return examine(&message);
        }
    }
}

fn examine(message: &Message) {
    let mut encoded = Vec::new();
    let payload = frame::encode(Format::NEWEST, message.clone(), &mut encoded);
    frame::decode(Format::NEWEST, &encoded[frame::PREFIX_LEN..], payload)
        .expect("what was decoded can be passed on");
    match message {
        Message::Request(request) => {
            if let Action::Write { write: Write::Blocks(blocks), .. } = &request.action {
                blocks.verify(&ChecksumKey::default(), request.key);
            }
        }
        Message::Reply(reply) => {
            if let Outcome::Read(blocks) = &reply.outcome {
                blocks.verify(&ChecksumKey::default(), ChunkKey::default());
            }
        }
        Message::Map(MapMessage::Steps(steps)) => {
            _ = Map::default().apply_all(&steps.decode().unwrap_or_default());
        }
        Message::Map(MapMessage::Whole(packed)) => _ = packed.open(),
        _ => {}
    }
}
