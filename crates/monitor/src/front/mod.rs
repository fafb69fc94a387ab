//! A thread that has the links of some of the nodes and gateways.
//!
//! Nearly all that a message costs is its system calls, its TLS and its encoding. The fronts pay that
//! side by side, and the sequencer gets the messages of each in batches. What nobody waits for goes
//! once in a tick, or ahead of the next urgent message, so that each peer's order is kept.
//!
//! A front also sends the signed steps of the map, to those whom the sequencer has admitted. It decides
//! nothing else. To the sequencer it is part of the network, which may delay or lose any message, so no
//! promise depends on how far behind it is.

mod counts;
pub mod publish;
mod share;

use std::net::SocketAddr;
use std::sync::Arc;

use ballast_map::{Epoch, Format, NodeId, Peer, Time};
use ballast_wire::control::{FromGateway, FromNode};
use ballast_wire::{Machine, MapMessage, Message, Outbox, Ring, Steps};
use rustc_hash::FxHashMap;

use crate::announcement::Announcement;
use crate::consensus::TICK;
pub use counts::Counts;
use counts::count;
use publish::{Pack, Publisher};
pub use share::LIST_PAGE;

/// The sequencer may have so many of one front's intakes unread. Further messages wait here.
const MAX_UNREAD: usize = 8;
/// Beyond so many they are dropped, and their senders repeat them.
const MAX_WAITING: usize = 1 << 15;

/// From a front to the sequencer.
pub struct Intake {
    /// The front had read its links until then.
    pub(crate) read_at: Time,
    pub(crate) inputs: Vec<(Peer, Input)>,
    /// Counts as unread until it is dropped.
    _unread: Arc<()>,
}

pub(crate) enum Input {
    Message(Message),
    Disconnect,
    /// A node's poll has been answered. It had this map, and showed this signature.
    Polled(Epoch, Arc<ballast_wire::Signature>),
    /// What follows this epoch is large news.
    Wants(Epoch),
}

pub(crate) enum Notice {
    /// The state has been replaced.
    Restart(Steps),
    /// With how many bytes of steps to keep.
    Step(Announcement, usize),
    /// The peer has this map, and is to be sent the rest. The flag is that of [`MapMessage::Subscribe`].
    Admit(Peer, Epoch, bool),
    /// Answers [`Input::Wants`].
    Room(Peer, Option<Pack>),
}

/// How things stand at the sequencer.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Standing {
    pub format: Format,
    /// While this monitor leads.
    pub term: Option<u64>,
    /// It has found its state outdated, and answers nobody.
    pub is_stopped: bool,
    /// How many there are, which is what a listing costs.
    pub volumes: usize,
}

/// From the sequencer to a front.
pub struct Dispatch {
    pub(crate) standing: Standing,
    pub(crate) notices: Vec<Notice>,
    pub(crate) messages: Outbox,
}

/// One of a monitor's fronts.
#[derive(Default)]
pub struct Front {
    standing: Standing,
    ring: Ring,
    publisher: Publisher,
    next_tick: Time,
    shares: share::Shares,
    /// The last inquiry that each node has echoed.
    inquiries: FxHashMap<NodeId, u64>,
    inputs: Vec<(Peer, Input)>,
    /// When they are to go.
    due: Time,
    unread: Arc<()>,
    outbox: Outbox,
    counts: Counts,
}

impl Front {
    /// Takes what the sequencer has for this front.
    pub fn handle_dispatch(&mut self, now: Time, dispatch: Dispatch) {
        let Dispatch { standing, notices, mut messages } = dispatch;
        if standing.term != self.standing.term || standing.is_stopped {
            self.publisher = Publisher::default();
        }
        (self.standing, self.shares.volumes) = (standing, standing.volumes);
        self.outbox.append(&mut messages);
        for notice in notices {
            match notice {
                Notice::Restart(steps) => {
                    self.ring = Ring::default();
                    self.ring.push(&steps, 0);
                }
                Notice::Step(Announcement { steps, audience }, capacity) => {
                    self.ring.push(&steps, capacity);
                    self.publisher.announce(steps.epoch(), &audience);
                }
                Notice::Admit(peer, have, lost) => self.answer_poll(now, peer, have, lost),
                Notice::Room(peer, whole) => {
                    self.publisher.send_large(peer, whole, &self.ring, &mut self.outbox);
                }
            }
        }
    }

    /// What is due to go to the sequencer. A leader hears from each front in every tick.
    pub fn poll_intake(&mut self, now: Time) -> Option<Intake> {
        if now < self.intake_due() {
            return None;
        }
        if Arc::strong_count(&self.unread) > MAX_UNREAD {
            self.due = now + TICK / 25;
            return None;
        }
        self.due = now + TICK;
        let inputs = std::mem::take(&mut self.inputs);
        Some(Intake { read_at: now, inputs, _unread: self.unread.clone() })
    }

    /// What it has carried so far.
    pub fn counts(&self) -> &Counts {
        &self.counts
    }

    /// A peer's first poll, and any that is ahead, may show that the monitors have gone back, so the
    /// sequencer judges those first. And one that has stopped reading must not seem to lead.
    fn may_answer(&self, peer: Peer, have: Epoch, seen: Epoch) -> bool {
        self.publisher.serves(peer)
            && have.max(seen) <= self.ring.epoch()
            && Arc::strong_count(&self.unread) <= MAX_UNREAD
    }

    fn answer_poll(&mut self, now: Time, peer: Peer, have: Epoch, lost: bool) {
        let Standing { term: Some(term), is_stopped: false, .. } = self.standing else { return };
        let epoch = self.publisher.subscribe(now, peer, have, lost);
        self.outbox.push_back((peer, Message::Map(MapMessage::Leading { term, epoch })));
    }

    fn intake_due(&self) -> Time {
        if self.standing.term.is_some() || !self.inputs.is_empty() { self.due } else { Time::NEVER }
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
                statuses.iter().all(|status| status.active && status.spare.is_empty())
            }
            (_, Message::FromNode(FromNode::Reclaimed { .. })) => true,
            (_, Message::FromGateway(FromGateway::Renew { .. } | FromGateway::Traffic(_))) => true,
            _ => false,
        }
    }
}

impl Machine for Front {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        count(&mut self.counts.received, &message);
        if self.inputs.len() >= MAX_WAITING || !self.shares.admit(now, from, &message) {
            return count(&mut self.counts.dropped, &message);
        }
        if let Message::Map(MapMessage::Subscribe { have, lost: false, seen }) = &message
            && self.may_answer(from, *have, seen.reach().epoch)
        {
            if let Peer::Node(_) = from {
                self.inputs.push((from, Input::Polled(*have, seen.clone())));
            }
            return self.answer_poll(now, from, *have, false);
        }
        if !self.is_routine(from, &message) || self.standing.term.is_none() {
            self.due = Time(0);
        }
        self.inputs.push((from, Input::Message(message)));
    }

    fn handle_disconnect(&mut self, _: Time, peer: Peer) {
        self.publisher.unsubscribe(peer);
        if self.inputs.len() < 2 * MAX_WAITING {
            self.inputs.push((peer, Input::Disconnect));
            self.due = Time(0);
        }
    }

    fn advance(&mut self, now: Time) {
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.publisher.tick();
        }
        self.publisher.publish(now, &self.ring, &mut self.outbox);
        for (peer, sent) in self.publisher.wanting.drain(..) {
            self.inputs.push((peer, Input::Wants(sent)));
            self.due = Time(0);
        }
    }

    fn poll_timeout(&self) -> Time {
        if self.publisher.has_work() { Time(0) } else { self.intake_due() }
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front().inspect(|(_, message)| count(&mut self.counts.sent, message))
    }

    fn format(&self) -> Format {
        self.standing.format
    }

    fn address_of(&self, _: Peer) -> Option<SocketAddr> {
        None
    }
}
