//! A thread that has the links of some of the nodes and gateways.
//!
//! Nearly all that a message costs is the wake-up, its system calls, its TLS and its encoding. The
//! fronts pay that side by side, and the [sequencer](crate::Sequencer) gets messages in batches. On a
//! busy front, what nobody waits for is gathered, and goes ahead of the next urgent message at the
//! latest. So each peer's order is kept.
//!
//! A front decides nothing. To the sequencer it is part of the network, which may delay or lose any
//! message, so no promise depends on how far behind it is.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{Format, NodeId, Peer, Time};
use ballast_wire::control::{FromGateway, FromNode};
use ballast_wire::{Backlog, Budget, Machine, MapMessage, Message, Outbox, Price};
use rustc_hash::FxHashMap;

use crate::outflow::{Flow, Loads};
use crate::share::Shares;

/// What it costs to wake the sequencer for routine messages. A small fleet never has to wait.
const ROUTINE: Price = Price::one_in(Duration::from_millis(10), 16);
/// The same for the others. In a flood of them, larger batches leave the sequencer more time.
const URGENT: Price = Price::one_in(Duration::from_millis(1), 64);
/// The sequencer may have so many of one front's intakes unread. Further messages wait here.
const MAX_UNREAD: usize = 8;
/// No event says that it has read one.
const LOOK_AGAIN: Duration = Duration::from_millis(1);
/// Beyond so many that wait, messages are dropped, and their senders repeat them.
const MAX_WAITING: usize = 1 << 15;

/// From a front to the sequencer.
pub struct Intake {
    /// The front had read its links until then.
    pub(crate) read_at: Time,
    pub(crate) inputs: Vec<(Peer, Input)>,
    pub(crate) flow: Option<Flow>,
    /// Counts as unread until it is dropped.
    _unread: Arc<()>,
}

/// What a link has brought.
#[expect(clippy::large_enum_variant, reason = "nearly every input is a message")]
pub(crate) enum Input {
    Message(Message),
    Hello(Format),
    Disconnect,
}

impl Input {
    pub fn give_to(self, machine: &mut impl Machine, now: Time, from: Peer) {
        match self {
            Self::Message(message) => machine.handle_message(now, from, message),
            Self::Hello(newest) => machine.handle_hello(from, newest),
            Self::Disconnect => machine.handle_disconnect(now, from),
        }
    }
}

/// What a front must know of the state.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Standing {
    pub format: Format,
    /// How many there are, which is what a listing costs.
    pub volumes: usize,
}

/// From the sequencer to a front.
#[derive(Default)]
pub struct Dispatch {
    pub(crate) standing: Standing,
    pub(crate) messages: Outbox,
    /// How many bytes of those are [bulk](crate::outflow), and for whom.
    pub(crate) bulk: Vec<(Peer, usize)>,
    /// The sequencer wants to hear that the links have been read until then.
    pub(crate) asks: Option<Time>,
}

/// One of a monitor's fronts. Its peers are those that [`Peer::front`] names.
#[derive(Default)]
pub struct Front {
    standing: Standing,
    shares: Shares,
    loads: Loads,
    /// The last inquiry that each node has echoed.
    inquiries: FxHashMap<NodeId, u64>,
    inputs: Vec<(Peer, Input)>,
    is_urgent: bool,
    /// See [`Dispatch::asks`].
    asked: Option<Time>,
    routine_budget: Budget,
    urgent_budget: Budget,
    blocked_until: Time,
    unread: Arc<()>,
    outbox: Outbox,
}

impl Front {
    pub(crate) fn new(standing: Standing) -> Self {
        Self { standing, ..Self::default() }
    }

    /// Takes what the sequencer has for this front. Its messages must be sent before the links are
    /// next reviewed.
    pub fn handle_dispatch(&mut self, now: Time, dispatch: Dispatch) {
        let Dispatch { standing, mut messages, bulk, asks } = dispatch;
        self.standing = standing;
        self.outbox.append(&mut messages);
        bulk.into_iter().for_each(|(to, bytes)| self.loads.add(now, to, bytes));
        self.asked = self.asked.max(asks);
    }

    /// What is due to go to the sequencer. The links have been read until `now`.
    pub fn poll_intake(&mut self, now: Time) -> Option<Intake> {
        if now < self.intake_due() {
            return None;
        }
        if Arc::strong_count(&self.unread) > MAX_UNREAD {
            self.blocked_until = now + LOOK_AGAIN;
            return None;
        }
        if std::mem::take(&mut self.is_urgent) {
            self.urgent_budget.spend(now, URGENT);
        } else if self.asked.is_none() {
            self.routine_budget.spend(now, ROUTINE);
        }
        self.asked.take_if(|asked| *asked <= now);
        let (inputs, flow) = (std::mem::take(&mut self.inputs), self.loads.take_flow());
        Some(Intake { read_at: now, inputs, flow, _unread: self.unread.clone() })
    }

    fn intake_due(&self) -> Time {
        let due = if self.is_urgent {
            self.urgent_budget.ready_at(URGENT)
        } else if self.inputs.is_empty() {
            Time::NEVER
        } else {
            self.routine_budget.ready_at(ROUTINE)
        };
        due.min(self.asked.unwrap_or(Time::NEVER)).max(self.blocked_until)
    }

    /// Whether the message is one of those that are sent all the time, and that nobody waits for.
    fn is_routine(&mut self, from: Peer, message: &Message) -> bool {
        match (from, message) {
            (Peer::Node(node), Message::FromNode(FromNode::Heartbeat(heartbeat))) => {
                self.inquiries.insert(node, heartbeat.inquiry) == Some(heartbeat.inquiry)
                    && !heartbeat.faulty
                    && heartbeat.room.as_ref().is_none_or(|room| room.quotas_wanted.is_empty())
            }
            (_, Message::FromNode(FromNode::Groups(statuses))) => {
                statuses.iter().all(|status| status.active && !status.held_up)
            }
            (_, Message::Map(MapMessage::Subscribe { lost, .. })) => !lost,
            (_, Message::Map(MapMessage::Standby))
            | (_, Message::FromNode(FromNode::Reclaimed { .. }))
            | (_, Message::FromGateway(FromGateway::Renew { .. } | FromGateway::Traffic(_))) => {
                true
            }
            _ => false,
        }
    }

    /// A link's beginning and end have room that no number of messages can take.
    fn note_link(&mut self, peer: Peer, input: Input) {
        if self.inputs.len() < 2 * MAX_WAITING {
            self.inputs.push((peer, input));
        }
    }
}

impl Machine for Front {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        if self.inputs.len() < MAX_WAITING
            && self.shares.admit(now, from, &message, self.standing.volumes)
        {
            self.is_urgent |= !self.is_routine(from, &message);
            self.inputs.push((from, Input::Message(message)));
        }
    }

    fn handle_hello(&mut self, peer: Peer, newest: Format) {
        self.note_link(peer, Input::Hello(newest));
    }

    fn handle_disconnect(&mut self, _: Time, peer: Peer) {
        self.note_link(peer, Input::Disconnect);
        self.is_urgent = true;
    }

    fn review_links(&mut self, now: Time, backlog_of: &mut dyn FnMut(Peer) -> Option<Backlog>) {
        self.is_urgent |= self.loads.review(now, backlog_of);
    }

    fn advance(&mut self, _: Time) {}

    fn poll_timeout(&self) -> Time {
        self.intake_due().min(self.loads.poll_timeout())
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front()
    }

    fn format(&self) -> Format {
        self.standing.format
    }

    fn address_of(&self, _: Peer) -> Option<SocketAddr> {
        None
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::{GatewayId, Incarnation};

    use super::*;

    fn renew(front: &mut Front, now: Time, number: u32) {
        let renewal = FromGateway::Renew { incarnation: Incarnation(1), sent: now.0 };
        let from = GatewayId { number, lane: 0 }.into();
        front.handle_message(now, from, Message::FromGateway(renewal));
    }

    /// The intakes of a second in which so many renewals come, evenly.
    fn intakes(count: u32) -> Vec<usize> {
        let (mut front, gap) = (Front::default(), Duration::from_secs(1) / count);
        let turn = |number| {
            renew(&mut front, Time(0) + gap * number, number);
            Some(front.poll_intake(Time(0) + gap * number)?.inputs.len())
        };
        (0..count).filter_map(turn).collect()
    }

    #[test]
    fn routine_messages_go_at_once_in_a_small_fleet_and_in_batches_in_a_large_one() {
        assert_eq!(intakes(50), [1; 50]);
        let batches = intakes(10_000);
        assert!(batches.len() <= 116 && batches.iter().all(|it| *it <= 100), "{batches:?}");
    }

    #[test]
    fn an_urgent_message_goes_at_once_behind_those_that_were_gathered() {
        let (mut front, now) = (Front::default(), Time(0));
        for number in 0..20 {
            renew(&mut front, now, number);
            front.poll_intake(now);
        }
        front.handle_message(now, NodeId(1).into(), Message::Ping { token: 0 });
        let inputs = front.poll_intake(now).expect("it is urgent").inputs;
        assert_eq!((inputs.len(), inputs[4].0), (5, NodeId(1).into()));
    }

    #[test]
    fn only_so_much_waits_for_a_sequencer_that_has_stopped_reading() {
        let (mut front, mut unread) = (Front::default(), Vec::new());
        for number in 0..100_000 {
            renew(&mut front, Time(0), number);
            unread.extend(front.poll_intake(Time(0)));
        }
        assert_eq!((unread.len(), front.poll_timeout()), (MAX_UNREAD, Time(0) + LOOK_AGAIN));
        drop(unread);
        let rest = front.poll_intake(Time(0) + LOOK_AGAIN).expect("there is room again");
        assert_eq!(rest.inputs.len(), MAX_WAITING);
    }
}
