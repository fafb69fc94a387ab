//! Questions about volumes that only the monitor can answer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ballast_map::{Epoch, Time, VolumeId};
use ballast_wire::control::{AttachError, FromGateway, Listing};
use ballast_wire::origin::Origins;

use crate::access::session::ASK_AGAIN;
use crate::guest::{Event, Ticket};

/// How long a client waits for a monitor with a quorum.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// Beyond this many ranges, a diff is made coarser.
const MAX_RANGES: usize = 1 << 18;

pub struct Catalogue {
    /// By token. Each page of a list has its own, so that a repeated page is ignored.
    questions: BTreeMap<u64, Question>,
    last_token: u64,
}

struct Question {
    ticket: Ticket,
    topic: Topic,
    due: Time,
    deadline: Time,
}

pub enum Topic {
    LastArrival(VolumeId),
    /// Holds the pages so far.
    List {
        all: Vec<Listing>,
        host: Option<String>,
    },
    Describe {
        name: String,
        host: Option<String>,
    },
    ClientsEnded {
        name: String,
        ended: Origins,
    },
    /// Holds the pages so far, and where the next begins.
    Diff {
        name: String,
        old: String,
        found: Vec<Range<u64>>,
        from: u64,
    },
}

impl Catalogue {
    /// Tokens begin at random, since the leader may still be answering this lane's last process.
    pub fn new(nonce: u64) -> Self {
        Self { questions: BTreeMap::new(), last_token: nonce }
    }

    pub fn ask(&mut self, now: Time, ticket: Ticket, topic: Topic) {
        self.last_token = self.last_token.wrapping_add(1);
        let question = Question { ticket, topic, due: now, deadline: now + PATIENCE };
        self.questions.insert(self.last_token, question);
    }

    pub fn handle_page(
        &mut self,
        now: Time,
        token: u64,
        page: Vec<Listing>,
        more: bool,
    ) -> Option<Event> {
        let Question { ticket, topic: Topic::List { mut all, host }, .. } =
            self.questions.remove(&token)?
        else {
            return None;
        };
        all.extend(page);
        if more {
            self.ask(now, ticket, Topic::List { all, host });
            return None;
        }
        Some(Event::Listed { ticket, result: Ok(all) })
    }

    pub fn handle_described(
        &mut self,
        token: u64,
        result: Result<Listing, AttachError>,
    ) -> Option<Event> {
        Some(Event::Described { ticket: self.questions.remove(&token)?.ticket, result })
    }

    pub fn handle_last_arrival(&mut self, token: u64, epoch: Epoch) -> Option<Event> {
        Some(Event::LastArrival {
            ticket: self.questions.remove(&token)?.ticket,
            result: Ok(epoch),
        })
    }

    pub fn handle_diffed(
        &mut self,
        now: Time,
        token: u64,
        result: Result<(Vec<Range<u64>>, Option<u64>), AttachError>,
    ) -> Option<Event> {
        let Question { ticket, topic, .. } = self.questions.remove(&token)?;
        let Topic::Diff { name, old, mut found, .. } = topic else { return None };
        let (page, next) = match result {
            Ok(page) => page,
            Err(error) => return Some(Event::Diffed { ticket, result: Err(error) }),
        };
        found.extend(page);
        if found.len() > MAX_RANGES {
            found = found.chunks(2).map(|pair| pair[0].start..pair[pair.len() - 1].end).collect();
        }
        let Some(from) = next else { return Some(Event::Diffed { ticket, result: Ok(found) }) };
        self.ask(now, ticket, Topic::Diff { name, old, found, from });
        None
    }

    pub fn advance(
        &mut self,
        now: Time,
        events: &mut VecDeque<Event>,
        mut send: impl FnMut(FromGateway),
    ) {
        self.questions.retain(|&token, question| {
            if now >= question.deadline {
                events.push_back(question.unanswered());
                return false;
            }
            if now >= question.due {
                question.due = now + ASK_AGAIN;
                send(question.message(token));
            }
            true
        });
    }

    pub fn poll_timeout(&self) -> Time {
        self.questions.values().map(|question| question.due).min().unwrap_or(Time::NEVER)
    }
}

impl Question {
    fn message(&self, token: u64) -> FromGateway {
        match &self.topic {
            &Topic::LastArrival(volume) => FromGateway::AskLastArrival { token, volume },
            Topic::List { all, host } => {
                let after = all.last().map(|last| last.name.clone());
                FromGateway::List { token, after, host: host.clone() }
            }
            Topic::Describe { name, host } => {
                FromGateway::Describe { token, name: name.clone(), host: host.clone() }
            }
            Topic::ClientsEnded { name, ended } => {
                FromGateway::ClientsEnded { token, name: name.clone(), ended: ended.clone() }
            }
            Topic::Diff { name, old, from, .. } => {
                FromGateway::Diff { token, name: name.clone(), old: old.clone(), from: *from }
            }
        }
    }

    fn unanswered(&self) -> Event {
        let ticket = self.ticket;
        match self.topic {
            Topic::LastArrival(_) => {
                Event::LastArrival { ticket, result: Err(AttachError::NoQuorum) }
            }
            Topic::List { .. } => Event::Listed { ticket, result: Err(AttachError::NoQuorum) },
            Topic::Diff { .. } => Event::Diffed { ticket, result: Err(AttachError::NoQuorum) },
            Topic::ClientsEnded { .. } | Topic::Describe { .. } => {
                Event::Described { ticket, result: Err(AttachError::NoQuorum) }
            }
        }
    }
}
