//! Each credential has a fixed share of a monitor's work, however many lanes it speaks on.
//!
//! Every message has a price, in time, and a credential earns one second's worth each second. A
//! message that it cannot pay for is dropped, which is safe because a member repeats whatever is not
//! answered. A command in the log comes from a message, so this bounds the share of the log too.
//! There is an account for each kind of message: a gateway that opens thousands of volumes at once
//! must not lose its lease for that.

use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};
use ballast_wire::control::{FromGateway, FromNode};
use ballast_wire::{MapMessage, Message};
use postcard::experimental::serialized_size;
use rustc_hash::FxHashMap;

use crate::leader::LIST_PAGE;

/// How much a credential can save up. No message can cost more, so this also bounds their size.
const MAX_SAVINGS: Duration = Duration::from_secs(2);
const PER_BYTE: Duration = Duration::from_micros(1);
/// For each volume that a listing looks at, and for each that it may return.
const PER_VOLUME_SCANNED: Duration = Duration::from_micros(1);
const PER_VOLUME_LISTED: Duration = Duration::from_micros(10);
/// For each group that a returning node has the monitors pin, which goes to every process.
const PER_PIN: Duration = Duration::from_millis(1);
/// For a page of a diff, for which every primary is asked.
const PER_DIFF: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Credential {
    Node(NodeId),
    Gateway(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    /// What keeps a member in the cluster: heartbeats, renewals, reports and polls for the map.
    Upkeep,
    /// About one volume, or the catalogue; or a return from a leave.
    Request,
    /// A boot, which sends a new epoch to the whole fleet, or a call for the map to be sent again.
    Start,
    /// Proofs for a node, of which the leader has a ration besides.
    Relay,
}

impl Kind {
    fn of(message: &Message) -> Self {
        match message {
            Message::FromNode(FromNode::Boot(_))
            | Message::FromGateway(FromGateway::Boot { .. })
            | Message::Map(
                MapMessage::Subscribe { lost: true, .. } | MapMessage::Referred { .. },
            ) => Self::Start,
            Message::FromGateway(
                FromGateway::Attach { .. }
                | FromGateway::Arrive { .. }
                | FromGateway::AskLastArrival { .. }
                | FromGateway::MadeWay { .. }
                | FromGateway::Detach { .. }
                | FromGateway::Deserted { .. }
                | FromGateway::Transfer { .. }
                | FromGateway::Heeded { .. }
                | FromGateway::List { .. }
                | FromGateway::Describe { .. }
                | FromGateway::Doors { .. }
                | FromGateway::Diff { .. }
                | FromGateway::Latencies { .. }
                | FromGateway::Traffic(_),
            )
            | Message::FromNode(FromNode::Back(_)) => Self::Request,
            Message::FromGateway(FromGateway::Relay(_) | FromGateway::Deposit(_)) => Self::Relay,
            _ => Self::Upkeep,
        }
    }

    fn price(self) -> Duration {
        match self {
            Self::Upkeep => Duration::from_micros(100),
            Self::Request | Self::Relay => Duration::from_micros(200),
            Self::Start => Duration::from_millis(10),
        }
    }
}

/// What each node and gateway has spent.
#[derive(Default)]
pub struct Shares {
    /// When each account will have earned back all that it has spent.
    repaid_at: FxHashMap<(Credential, Kind), Time>,
}

impl Shares {
    /// Charges for `message`, unless its sender cannot pay. The cluster has so many `volumes`.
    pub fn admit(&mut self, now: Time, from: Peer, message: &Message, volumes: usize) -> bool {
        let credential = match from {
            Peer::Monitor(_) => return true,
            Peer::Node(id) => Credential::Node(id),
            Peer::Gateway(id) => Credential::Gateway(id.number),
        };
        let kind = Kind::of(message);
        let repaid_at = self.repaid_at.entry((credential, kind)).or_default();
        let due = now.max(*repaid_at) + kind.price() + surcharge(message, volumes);
        let can_pay = due - now <= MAX_SAVINGS;
        if can_pay {
            *repaid_at = due;
        }
        can_pay
    }
}

fn surcharge(message: &Message, volumes: usize) -> Duration {
    let times = |price: Duration, count: usize| price * count.try_into().unwrap_or(u32::MAX);
    let listing = match message {
        Message::FromGateway(FromGateway::List { .. }) => {
            let work = times(PER_VOLUME_SCANNED, volumes)
                + times(PER_VOLUME_LISTED, volumes.min(LIST_PAGE));
            work.min(MAX_SAVINGS / 2)
        }
        Message::FromGateway(FromGateway::Diff { .. }) => PER_DIFF,
        Message::FromNode(FromNode::Back(back)) => {
            times(PER_PIN, back.except.len()).min(MAX_SAVINGS / 2)
        }
        _ => Duration::ZERO,
    };
    let bytes = match message {
        Message::FromNode(message) => serialized_size(message),
        Message::FromGateway(message) => serialized_size(message),
        _ => Ok(0),
    };
    listing + times(PER_BYTE, bytes.expect("messages serialize"))
}

#[cfg(test)]
mod tests {
    use ballast_map::{Epoch, GroupId, Incarnation};
    use ballast_wire::leave::Back;

    use super::*;

    #[test]
    fn a_node_pays_for_the_groups_that_it_has_pinned() {
        let admitted = |pins| {
            let except = (0..pins).map(GroupId).collect();
            let back = Back { incarnation: Incarnation(1), seen: Epoch(1), except };
            let (mut shares, message) =
                (Shares::default(), Message::FromNode(FromNode::Back(back)));
            (0..1000).filter(|_| shares.admit(Time(0), NodeId(0).into(), &message, 0)).count()
        };
        assert!(admitted(0) == 1000 && admitted(130) < 20);
    }
}
