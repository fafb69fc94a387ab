//! Passes on what libvirt's hook says of its domains, one step at a time.
//!
//! The monitors take no step after a later one of the same lane. So a stray copy of a domain's release
//! cannot end the attachment of its next start.

use std::collections::VecDeque;

use ballast_map::{Incarnation, Time};
use ballast_wire::control::{AttachError, DomainStep, DoorRequest, FromGateway, Listing};

use super::session::ASK_AGAIN;
use crate::catalogue::PATIENCE;
use crate::guest::{Event, Ticket};
use crate::lane::Lane;

#[derive(Default)]
pub struct Domains {
    steps: VecDeque<Step>,
    /// When to speak of the first again.
    due: Time,
}

pub struct Step {
    /// It serves as the request's token too.
    pub ticket: Ticket,
    pub name: String,
    pub holder: String,
    pub step: DomainStep,
    pub since: Time,
}

impl Domains {
    pub fn push(&mut self, step: Step) {
        self.steps.push_back(step);
    }

    pub fn handle_answer(
        &mut self,
        token: u64,
        result: Result<Listing, AttachError>,
    ) -> Option<Event> {
        let Step { ticket, .. } = self.steps.pop_front_if(|it| it.ticket.0 == token)?;
        self.due = Time(0);
        Some(Event::Described { ticket, result })
    }

    pub fn advance(&mut self, lane: &mut Lane, now: Time) {
        while let Some(late) = self.steps.front().filter(|it| now - it.since >= PATIENCE) {
            lane.events.extend(self.handle_answer(late.ticket.0, Err(AttachError::NoQuorum)));
        }
        let Some(first) = self.steps.front().filter(|_| now >= self.due) else { return };
        self.due = now + ASK_AGAIN;
        // Only a map says which format the cluster has.
        if let Some(incarnation) = lane.session.incarnation()
            && lane.feed.map().gateways.values().any(|it| *it == incarnation)
        {
            lane.tell_monitor(first.message(incarnation));
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.steps.is_empty() { Time::NEVER } else { self.due }
    }
}

impl Step {
    fn message(&self, incarnation: Incarnation) -> FromGateway {
        let (name, holder, step) = (self.name.clone(), self.holder.clone(), self.step);
        let request = DoorRequest::Domain { token: self.ticket.0, name, holder, step };
        FromGateway::Doors { incarnation, request }
    }
}
