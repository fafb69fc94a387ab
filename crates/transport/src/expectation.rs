//! What the sender of a message waits for, which decides who acknowledges it and when.
//!
//! An acknowledgement of its own costs a packet and wakes a process, as much as the message did. So
//! it rides on the answer wherever there is one. A wrong guess here costs a packet or two, and never
//! a message that somebody waits for.

use ballast_wire::Message;
use ballast_wire::replica::{Body, Lead};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Expectation {
    /// Nobody waits for it. If it is lost, the next packet shows the gap.
    Nothing,
    /// It is answered within moments.
    Answer,
    /// It must arrive, but nothing need come back.
    Receipt,
}

pub(crate) fn expectation(message: &Message) -> Expectation {
    match message {
        Message::Request(_) | Message::Ping { .. } => Expectation::Answer,
        Message::Replica(envelope) => match envelope.body {
            Body::Lead(Lead::Commit { .. }) => Expectation::Nothing,
            Body::Lead(Lead::KeepRoom { .. } | Lead::Release { .. } | Lead::Consent { .. }) => {
                Expectation::Receipt
            }
            Body::Lead(_) | Body::Confirm { .. } => Expectation::Answer,
            _ => Expectation::Receipt,
        },
        _ => Expectation::Receipt,
    }
}
