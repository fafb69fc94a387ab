//! A short name for each sort of message, for traces, counts and faults that aim at one sort.

use ballast_wire::Message;
use ballast_wire::client::{Action, Outcome};
use ballast_wire::replica::{Body, Question};
use serde::Serialize;

/// The name of the innermost variant that tells what the message is for.
pub fn kind_of(message: &Message) -> &'static str {
    match message {
        Message::Request(request) => match &request.action {
            Action::Read(read) if read.confirm => "ConfirmedRead",
            Action::Read(_) => "Read",
            Action::Write { write, .. } => variant_of(write),
        },
        Message::Reply(reply) => match &reply.outcome {
            Outcome::Written(_) => "Written",
            Outcome::Read(blocks) | Outcome::Layered { blocks, .. } if blocks.is_damaged() => {
                "DamagedData"
            }
            Outcome::Lost(_) | Outcome::Hopeless(_) => "DamagedData",
            Outcome::Read(_) | Outcome::Layered { .. } => "Data",
            Outcome::Refused(refusal) => variant_of(refusal),
        },
        Message::Replica(envelope) => match &envelope.body {
            Body::Lead(inner) => variant_of(inner),
            Body::Follow(inner) => variant_of(inner),
            Body::Ask(ask) => match ask.question {
                Question::List { .. } | Question::ListWritten { .. } => "AskChunks",
                Question::Sums { .. } => "AskSums",
                Question::Data { .. } => "AskData",
                Question::Above { .. } => "AskAbove",
                Question::Kept { .. } => "AskKept",
            },
            other => variant_of(other),
        },
        Message::FromNode(inner) => variant_of(inner),
        Message::ToNode(inner) => variant_of(inner),
        Message::FromGateway(inner) => variant_of(inner),
        Message::ToGateway(inner) => variant_of(inner),
        Message::Map(inner) => variant_of(inner),
        other => variant_of(other),
    }
}

fn variant_of(value: &impl Serialize) -> &'static str {
    serde_variant::to_variant_name(value).expect("it is an enum")
}
