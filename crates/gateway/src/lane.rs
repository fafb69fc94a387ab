//! What every part of a lane works with: the map, the lease, the volumes and the ways out.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_wire::control::FromGateway;
use ballast_wire::{MapFeed, Message, Outbox};

use crate::access::session::Session;
use crate::access::trail::Trail;
use crate::guest::{ClientId, Event};
use crate::reports::stats::Counters;
use crate::tempo::BatchTimer;
use crate::volume::Volumes;

pub struct Lane {
    pub feed: MapFeed,
    pub session: Session,
    pub volumes: Volumes,
    pub batch_timer: ballast_map::ByPool<BatchTimer>,
    pub counters: Counters,
    /// For the cluster.
    pub out: Outbox,
    /// For the guests.
    pub events: VecDeque<Event>,
    /// See [`Gateway::poll_noted_trail`](crate::Gateway::poll_noted_trail).
    pub noted_trails: Vec<Arc<dyn Trail>>,
    /// What each client's id leaves over, and when it is divided by what.
    pub client_numbers: (u64, u64),
    last_number: u64,
}

impl Lane {
    pub fn new(feed: MapFeed, session: Session) -> Self {
        let (volumes, batch_timer, counters, out, events, noted_trails) = Default::default();
        Self {
            feed,
            session,
            volumes,
            batch_timer,
            counters,
            out,
            events,
            noted_trails,
            client_numbers: (0, 1),
            last_number: 0,
        }
    }

    /// One sequence serves requests, tokens, clients and tickets: all need only be unique and rise.
    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn next_client(&mut self) -> ClientId {
        let (remainder, divisor) = self.client_numbers;
        self.last_number = self.next_number().next_multiple_of(divisor) + remainder;
        ClientId(self.last_number)
    }

    pub fn number_above(&mut self, number: u64) {
        self.last_number = self.last_number.max(number);
    }

    pub fn tell_monitor(&mut self, message: FromGateway) {
        if let Some(relay) = self.feed.relay().filter(|_| message.is_relayed()) {
            self.out.push_back((relay, Message::FromGateway(message.clone())));
        }
        self.out.push_back((self.feed.monitor(), Message::FromGateway(message)));
    }
}
