//! How many messages of each kind a front has carried.

use ballast_wire::Message;
use rustc_hash::FxHashMap;
use serde_variant::to_variant_name;

/// By the name of the message.
pub type Tally = FxHashMap<&'static str, u64>;

/// What a front has carried since its start.
#[derive(Clone, Default)]
pub struct Counts {
    /// From nodes and gateways.
    pub received: Tally,
    /// Those of them that were over their sender's share, or found the sequencer too far behind.
    pub dropped: Tally,
    /// To nodes and gateways.
    pub sent: Tally,
}

pub fn count(tally: &mut Tally, message: &Message) {
    let kind = match message {
        Message::FromNode(inner) => to_variant_name(inner),
        Message::ToNode(inner) => to_variant_name(inner),
        Message::FromGateway(inner) => to_variant_name(inner),
        Message::ToGateway(inner) => to_variant_name(inner),
        Message::Map(inner) => to_variant_name(inner),
        other => to_variant_name(other),
    };
    *tally.entry(kind.expect("it is an enum")).or_default() += 1;
}
