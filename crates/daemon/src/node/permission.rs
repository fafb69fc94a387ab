//! A node asks the monitors before it first writes to its disk.
//!
//! It may have been removed while it was down, and the disk given to something that leaves no
//! signature and spares a copy of the root. Or another process may be serving as this node, even from
//! this disk. Nothing on the disk can show either. The wait costs no service, since a node serves only
//! once the leader has welcomed it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Epoch, Lineage, MonitorId, Peer, Time, VolumeSet};
use ballast_runtime::{Keyring, Mailbox, Reactor, now};
use ballast_wire::control::{FromNode, Rejection, ToNode};
use ballast_wire::{Checksum, Machine, MapMessage, Message, Outbox};

use super::Scrapes;
use crate::config::Monitors;
use crate::farewell::Farewell;

/// The question is repeated after a quarter of the time that it has gone unanswered, within these bounds.
/// A fleet that starts before its monitors would otherwise keep them too busy to elect a leader. A monitor
/// forgets a node that has not asked for two seconds.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// What the leading monitor has said.
pub enum Answer {
    MayOpen {
        deleted: VolumeSet,
        founding: Option<Checksum>,
    },
    Rejected(Rejection),
    /// Nothing yet, of a store that lacks records. It is time to try to read them again.
    NotYet,
    /// Nothing, and the node is no longer wanted.
    Cancelled,
}

/// What a node says of itself as it asks. See [`FromNode::AskToOpen`].
#[derive(Clone, Copy)]
pub struct Asker {
    pub seen: Epoch,
    pub address: SocketAddr,
    pub lineage: Option<Lineage>,
    /// See [`FromNode::AskToOpenDamaged`].
    pub lacks_records: bool,
}

/// Waits for as long as it takes, and keeps `monitors` as the configuration has them.
pub fn ask(
    reactor: &mut Reactor,
    keyring: &Keyring,
    asker: Asker,
    monitors: &mut Monitors,
    configurations: &Mailbox<Monitors>,
    (scrapes, farewell): (&Scrapes, &Farewell),
) -> io::Result<Answer> {
    let mut question = Question::new(asker, monitors.clone());
    let mut next_complaint = now() + COMPLAIN_EVERY;
    loop {
        question.advance(now());
        reactor.transmit(&mut question);
        let now = reactor.wait(&mut question, Time::NEVER)?;
        if farewell.is_said() {
            return Ok(Answer::Cancelled);
        }
        let dismissal = keyring.is_dismissed().then_some(Answer::Rejected(Rejection::Removed));
        if let Some(answer) = dismissal.or(question.answer.take()) {
            return Ok(answer);
        }
        while let Some(latest) = configurations.take() {
            question.monitors.extend(&latest);
            *monitors = latest;
        }
        // There is no store to describe yet.
        while scrapes.take().is_some() {}
        if now >= next_complaint {
            if asker.lacks_records {
                return Ok(Answer::NotYet);
            }
            next_complaint = now + COMPLAIN_EVERY;
            tracing::warn!("the disk stays closed until a leading monitor answers");
        }
    }
}

/// It goes to every monitor, and only the leader answers. No map is fetched, as the node will do that.
struct Question {
    nonce: u64,
    asker: Asker,
    monitors: Monitors,
    began: Time,
    leader: Option<MonitorId>,
    next_try: Time,
    out: Outbox,
    answer: Option<Answer>,
}

impl Question {
    fn new(asker: Asker, monitors: Monitors) -> Self {
        Self {
            nonce: rand::random(),
            asker,
            monitors,
            began: now(),
            leader: None,
            next_try: Time(0),
            out: Outbox::new(),
            answer: None,
        }
    }
}

impl Machine for Question {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        let Peer::Monitor(_) = from else { return };
        match message {
            Message::ToNode(ToNode::MayOpen { nonce, deleted, founding })
                if nonce == self.nonce =>
            {
                self.answer = Some(Answer::MayOpen { deleted, founding });
            }
            Message::ToNode(ToNode::Rejected { nonce, reason }) if nonce == self.nonce => {
                self.answer = Some(Answer::Rejected(reason));
            }
            Message::Map(MapMessage::Redirect { leader: Some((leader, address)) }) => {
                self.monitors.insert(leader, address);
                if self.leader.replace(leader) != Some(leader) {
                    self.next_try = self.next_try.min(now + ASK_AGAIN.0);
                }
            }
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, _now: Time, _peer: Peer) {}

    fn advance(&mut self, now: Time) {
        if now >= self.next_try {
            self.next_try = now + ((now - self.began) / 4).clamp(ASK_AGAIN.0, ASK_AGAIN.1);
            let (nonce, Asker { seen, address, lineage, lacks_records }) = (self.nonce, self.asker);
            let question = || {
                Message::FromNode(if lacks_records {
                    FromNode::AskToOpenDamaged { nonce, seen, address, lineage }
                } else {
                    FromNode::AskToOpen { nonce, seen, address, lineage }
                })
            };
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
