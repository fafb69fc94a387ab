//! For guests that are judged by a checker of their own: they speak to gateways, and leave no history.

use std::collections::BTreeMap;

use ballast_gateway::{ClientId, Event, Gateway, Ticket};
use ballast_map::{GatewayId, Time};
use ballast_wire::control::AttachError;

use super::Cluster;

/// A connection to a gateway, or a question to one. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Call(u64);

#[derive(Default)]
pub(super) struct Direct {
    made: u64,
    clients: BTreeMap<(GatewayId, ClientId), Call>,
    tickets: BTreeMap<(GatewayId, Ticket), Call>,
    heard: Vec<(Call, Event)>,
}

impl Direct {
    /// Gives the event back unless it is for one of these guests.
    pub fn divert(&mut self, id: GatewayId, event: Event) -> Option<Event> {
        let call = match event {
            Event::Described { ticket, .. } => self.tickets.remove(&(id, ticket)),
            Event::Dropped { client } | Event::Opened { client, result: Err(_) } => {
                self.clients.remove(&(id, client))
            }
            _ => event.client().and_then(|client| self.clients.get(&(id, client)).copied()),
        };
        let Some(call) = call else { return Some(event) };
        self.heard.push((call, event));
        None
    }

    /// The gateway's process has ended.
    pub fn drop_all(&mut self, id: GatewayId) {
        for ((_, client), call) in self.clients.extract_if(.., |it, _| it.0 == id) {
            self.heard.push((call, Event::Dropped { client }));
        }
        for ((_, ticket), call) in self.tickets.extract_if(.., |it, _| it.0 == id) {
            self.heard
                .push((call, Event::Described { ticket, result: Err(AttachError::NoQuorum) }));
        }
    }

    fn next_call(&mut self) -> Call {
        self.made += 1;
        Call(self.made)
    }
}

impl Cluster {
    /// The events of the client that `open` makes will come from [`Cluster::take_heard`].
    pub(crate) fn dial(
        &mut self,
        id: GatewayId,
        open: impl FnOnce(&mut Gateway, Time) -> ClientId,
    ) -> (Call, ClientId) {
        let (client, call) = (self.call(id, open), self.direct.next_call());
        self.direct.clients.insert((id, client), call);
        (call, client)
    }

    /// The same for the answer to a question.
    pub(crate) fn inquire(
        &mut self,
        id: GatewayId,
        ask: impl FnOnce(&mut Gateway, Time) -> Ticket,
    ) -> Call {
        let (ticket, call) = (self.call(id, ask), self.direct.next_call());
        self.direct.tickets.insert((id, ticket), call);
        call
    }

    pub(crate) fn take_heard(&mut self) -> Vec<(Call, Event)> {
        std::mem::take(&mut self.direct.heard)
    }
}
