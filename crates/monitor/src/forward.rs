//! Admin requests that came to this monitor, on their way to whichever leads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{GatewayId, MonitorId, Time};
use ballast_wire::control::FromGateway;
use serde::{Deserialize, Serialize};

use crate::admin::{Answer, Error, Key, Request};

/// How long a request waits for word from a leader with a quorum.
const PATIENCE: Duration = Duration::from_secs(4);
const RESEND: Duration = Duration::from_millis(500);
const MAX_WAITING: usize = 4096;

/// Between a forwarder and the leader.
#[derive(Serialize, Deserialize)]
pub enum AdminMessage {
    Request(Key, Request),
    /// The leader has a quorum, but the answer must wait, as for a gateway's lease to run out.
    Working(Key),
    Answer(Key, Answer),
    /// From a gateway that cannot reach the leader. It gets no answer.
    Relayed(GatewayId, FromGateway),
}

#[derive(Default)]
pub struct Forwarder {
    waiting: BTreeMap<Key, Waiting>,
    answers: VecDeque<(Key, Answer)>,
}

struct Waiting {
    request: Request,
    deadline: Time,
    sent: Option<(MonitorId, Time)>,
}

impl Forwarder {
    pub fn accept(&mut self, now: Time, key: Key, request: Request) {
        if self.waiting.len() == MAX_WAITING {
            // Another monitor may pass a copy on, so this must not be a refusal.
            return self.answers.push_back((key, Err(Error::NoQuorum)));
        }
        if let Err(error) = request.check_bounds() {
            return self.answers.push_back((key, Err(error)));
        }
        if self.waiting.get(&key).is_some_and(|waiting| waiting.request != request) {
            return self.answers.push_back((key, Err(Error::key_reused())));
        }
        self.waiting.insert(key, Waiting { request, deadline: now + PATIENCE, sent: None });
    }

    pub fn awaits(&self, key: Key) -> bool {
        self.waiting.contains_key(&key)
    }

    pub fn extend(&mut self, now: Time, key: Key) {
        self.waiting.entry(key).and_modify(|waiting| waiting.deadline = now + PATIENCE);
    }

    pub fn answer(&mut self, key: Key, answer: Answer) {
        if self.waiting.remove(&key).is_some() {
            self.answers.push_back((key, answer));
        }
    }

    /// Gives up on requests that have waited too long, and returns those to send to `leader` now.
    pub fn advance(&mut self, now: Time, leader: Option<MonitorId>) -> Vec<AdminMessage> {
        let expired = self.waiting.extract_if(.., |_, waiting| waiting.deadline <= now);
        self.answers.extend(expired.map(|(key, _)| (key, Err(Error::NoQuorum))));
        let Some(leader) = leader else { return Vec::new() };
        let due = self.waiting.iter_mut().filter(|(_, waiting)| {
            waiting.sent.is_none_or(|(to, at)| to != leader || now - at >= RESEND)
        });
        let send = |(key, waiting): (&Key, &mut Waiting)| {
            waiting.sent = Some((leader, now));
            AdminMessage::Request(*key, waiting.request.clone())
        };
        due.map(send).collect()
    }

    pub fn poll_answer(&mut self) -> Option<(Key, Answer)> {
        self.answers.pop_front()
    }
}
