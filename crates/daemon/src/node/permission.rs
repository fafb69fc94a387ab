//! A node asks the monitors before it first writes to its disk.
//!
//! It may have been removed while it was down, and the disk given to something that leaves no
//! signature and spares a copy of the root. Nothing on the disk can show that. The wait costs no
//! service, since a node serves only once the leader has welcomed it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Epoch, Peer, Time, VolumeSet};
use ballast_runtime::{Keyring, Mailbox, Reactor, now};
use ballast_wire::control::{FromNode, ToNode};
use ballast_wire::{Checksum, Machine, MapMessage, Message, Outbox};

use super::Scrapes;
use crate::config::Monitors;

const ASK_AGAIN: Duration = Duration::from_millis(250);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// What the leading monitor has said.
pub enum Answer {
    MayOpen { deleted: VolumeSet, founding: Option<Checksum> },
    Removed,
}

/// Waits for as long as it takes, and keeps `monitors` as the configuration has them.
pub fn ask(
    reactor: &mut Reactor,
    keyring: &Keyring,
    seen: Epoch,
    monitors: &mut Monitors,
    configurations: &Mailbox<Monitors>,
    scrapes: &Scrapes,
) -> io::Result<Answer> {
    let mut question = Question::new(seen, monitors.clone());
    let mut next_complaint = now() + COMPLAIN_EVERY;
    loop {
        question.advance(now());
        reactor.transmit(&mut question);
        let now = reactor.wait(&mut question, Time::NEVER)?;
        if let Some(answer) =
            keyring.is_dismissed().then_some(Answer::Removed).or(question.answer.take())
        {
            return Ok(answer);
        }
        while let Some(latest) = configurations.take() {
            question.monitors.extend(&latest);
            *monitors = latest;
        }
        // There is no store to describe yet.
        while scrapes.take().is_some() {}
        if now >= next_complaint {
            next_complaint = now + COMPLAIN_EVERY;
            tracing::warn!("the disk stays closed until a leading monitor answers");
        }
    }
}

/// It goes to every monitor, and only the leader answers. No map is fetched, as the node will do that.
struct Question {
    nonce: u64,
    seen: Epoch,
    monitors: Monitors,
    next_try: Time,
    out: Outbox,
    answer: Option<Answer>,
}

impl Question {
    fn new(seen: Epoch, monitors: Monitors) -> Self {
        Self {
            nonce: rand::random(),
            seen,
            monitors,
            next_try: Time(0),
            out: Outbox::new(),
            answer: None,
        }
    }
}

impl Machine for Question {
    fn handle_message(&mut self, _now: Time, from: Peer, message: Message) {
        let Peer::Monitor(_) = from else { return };
        match message {
            Message::ToNode(ToNode::MayOpen { nonce, deleted, founding })
                if nonce == self.nonce =>
            {
                self.answer = Some(Answer::MayOpen { deleted, founding });
            }
            Message::ToNode(ToNode::Rejected { nonce, .. }) if nonce == self.nonce => {
                self.answer = Some(Answer::Removed);
            }
            Message::Map(MapMessage::Redirect { leader: Some((leader, address)) }) => {
                self.monitors.insert(leader, address);
            }
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, _now: Time, _peer: Peer) {}

    fn advance(&mut self, now: Time) {
        if now >= self.next_try {
            self.next_try = now + ASK_AGAIN;
            let question =
                || Message::FromNode(FromNode::AskToOpen { nonce: self.nonce, seen: self.seen });
            self.out.extend(self.monitors.keys().map(|id| (Peer::Monitor(*id), question())));
        }
    }

    fn poll_timeout(&self) -> Time {
        self.next_try
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.out.pop_front()
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        let Peer::Monitor(id) = peer else { return None };
        self.monitors.get(&id).copied()
    }
}
