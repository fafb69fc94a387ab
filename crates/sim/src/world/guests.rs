//! The guests' side: connections to gateways, and requests that go into the history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ballast_gateway::{ClientId, Event, Gateway, Opener};
use ballast_map::{GatewayId, Time};
use ballast_wire::control::{AttachError, Writer, split_token};
use ballast_wire::origin::Origin;

use super::lost::{LostGuests, process};
use super::process::Role;
use super::{Cluster, Notice, seconds};
use crate::check::{Intent, Request, RequestNumber};
use crate::meter;

const PATIENCE: Duration = seconds(30);

/// One guest's use of one volume through one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection(pub(crate) usize);

/// Where a guest's connection stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConnectionState {
    /// It is waiting for its volume.
    Opening,
    /// It can take requests.
    Open,
    /// The volume could not be had.
    Refused(AttachError),
    /// By the guest, or by the gateway's death or end.
    Closed,
}

pub(super) struct Guest {
    pub gateway: GatewayId,
    pub client: ClientId,
    pub origin: Origin,
    pub volume: Arc<str>,
    /// In the name that it opened.
    pub token: Option<String>,
    pub state: ConnectionState,
    pub asked: Time,
    pub opened: Time,
    pub closed: Time,
}

#[derive(Default)]
pub(super) struct Guests {
    pub all: Vec<Guest>,
    pub live: BTreeMap<(GatewayId, ClientId), Connection>,
    by_volume: BTreeMap<Arc<str>, Vec<Connection>>,
    waiting: BTreeSet<RequestNumber>,
    pub lost: LostGuests,
    pub journey: Option<super::lanes::Journey>,
}

impl Guest {
    /// Whether no write of `old` may land once this guest has been served, unless the volume is shared.
    fn supersedes(&self, old: &Self) -> bool {
        if old.gateway == self.gateway {
            old.closed <= self.asked
        } else {
            // Between attachments it is not the order of opening that counts. See `note_ended`.
            old.opened < self.asked && (old.token.is_none() || self.token.is_none())
        }
    }
}

impl Cluster {
    /// Begins to open a volume on a gateway that is running.
    pub fn connect(&mut self, gateway: GatewayId, volume: &str) -> Connection {
        self.connect_from(gateway, volume, process(self.guests.all.len()))
    }

    pub(super) fn connect_from(
        &mut self,
        gateway: GatewayId,
        volume: &str,
        origin: Origin,
    ) -> Connection {
        let client = self
            .call(gateway, |machine, now| machine.open_from(now, volume, Opener::Newcomer, origin));
        let (volume, token) = split_token(volume);
        let (volume, token) = (Arc::<str>::from(volume), token.map(str::to_owned));
        let connection = self.history.connect(volume.clone(), gateway);
        self.trace.note(
            self.now,
            format_args!("{connection:?} opens {volume} on gateway {}", gateway.number),
        );
        self.guests.live.insert((gateway, client), connection);
        self.guests.by_volume.entry(volume.clone()).or_default().push(connection);
        let (state, opened, closed) = (ConnectionState::Opening, Time::NEVER, Time::NEVER);
        self.guests.all.push(Guest {
            gateway,
            client,
            origin,
            volume,
            token,
            state,
            asked: self.now,
            opened,
            closed,
        });
        connection
    }

    /// The monitors have said that no write can land any more through the attachment with this export.
    pub fn note_ended(&mut self, export: &str) {
        let (volume, token) = split_token(export);
        for old in self.guests.by_volume.get(volume).into_iter().flatten() {
            let guest = &self.guests.all[old.0];
            if guest.token.as_deref() == token {
                self.history.fence(self.now, *old, guest.gateway);
            }
        }
    }

    /// Where the connection stands.
    pub fn state_of(&self, connection: Connection) -> &ConnectionState {
        &self.guests.all[connection.0].state
    }

    /// The name of the volume that it is to.
    pub fn volume_of(&self, connection: Connection) -> &str {
        &self.guests.all[connection.0].volume
    }

    /// The gateway that it goes through.
    pub fn gateway_of(&self, connection: Connection) -> GatewayId {
        self.guests.all[connection.0].gateway
    }

    /// Those that are open or opening.
    pub fn live_connections(&self) -> impl Iterator<Item = Connection> {
        self.guests.live.values().copied()
    }

    /// The requests whose guests still wait for an answer.
    pub fn waiting(&self) -> impl Iterator<Item = &Request> {
        self.guests.waiting.iter().map(|number| self.history.request(*number))
    }

    /// The guest hangs up, without waiting for its answers. The gateway must be running.
    pub fn hang_up(&mut self, connection: Connection) {
        let Guest { gateway, client, .. } = self.guests.all[connection.0];
        if self.guests.live.get(&(gateway, client)) == Some(&connection)
            && !self.put_off(connection, Self::hang_up)
        {
            self.call(gateway, |machine, now| machine.leave(now, client));
            self.end_connection(connection, ConnectionState::Closed);
        }
    }

    /// Whether the gateway would take a request from this connection now.
    pub fn has_room(&self, connection: Connection) -> bool {
        let guest = &self.guests.all[connection.0];
        guest.state == ConnectionState::Open
            && self.is_running(guest.gateway)
            && !self.is_travelling(connection)
            && self.gateway(guest.gateway).is_some_and(|machine| machine.has_room(guest.client))
    }

    /// Starts a request for a range of 512-byte sectors, on a connection that is open.
    pub fn submit(
        &mut self,
        connection: Connection,
        intent: Intent,
        sectors: Range<u64>,
    ) -> RequestNumber {
        let Guest { gateway, client, .. } = self.guests.all[connection.0];
        assert_eq!(*self.state_of(connection), ConnectionState::Open);
        let (number, command) = self.history.begin(self.now, connection, intent, sectors);
        self.trace.note(self.now, format_args!("{}", self.history.request(number)));
        self.guests.waiting.insert(number);
        self.call(gateway, |machine, now| {
            meter::charge_command(gateway, || machine.submit(now, client, number.0, command))
        });
        number
    }

    /// Opens a volume that must open, and waits for that.
    pub fn open(&mut self, gateway: GatewayId, volume: &str) -> Connection {
        let connection = self.connect(gateway, volume);
        _ = self.run_until(PATIENCE, |it| *it.state_of(connection) != ConnectionState::Opening);
        assert_eq!(*self.state_of(connection), ConnectionState::Open);
        connection
    }

    /// Submits a request that must be answered, and waits for that.
    pub fn perform(
        &mut self,
        connection: Connection,
        intent: Intent,
        sectors: Range<u64>,
    ) -> &Request {
        let number = self.submit(connection, intent, sectors);
        let answered = self.run_until(PATIENCE, |it| it.history.request(number).answer.is_some());
        assert!(answered, "no answer to {}\n{}", self.history.request(number), self.describe());
        self.history.request(number)
    }

    pub(crate) fn call<R>(
        &mut self,
        id: GatewayId,
        call: impl FnOnce(&mut Gateway, Time) -> R,
    ) -> R {
        assert!(self.is_running(id), "a guest cannot reach a gateway that is not running");
        self.wake(id.into(), self.now);
        let now = self.now;
        let process = self.process(id);
        let Role::Gateway { machine: Some(machine) } = &mut process.role else { unreachable!() };
        call(machine, process.clock.read(now))
    }

    pub(super) fn serve_guests(&mut self, id: GatewayId) {
        while let Role::Gateway { machine: Some(machine) } = &mut self.process(id).role
            && let Some(event) = meter::charge(id, || machine.poll_event())
        {
            self.handle_event(id, event);
        }
    }

    pub(super) fn drop_guests(&mut self, id: GatewayId) {
        self.direct.drop_all(id);
        self.abandon_journey(id);
        let own = self.guests.live.range((id, ClientId(0))..=(id, ClientId(u64::MAX)));
        for connection in own.map(|(_, connection)| *connection).collect::<Vec<_>>() {
            self.lose_connection(connection);
        }
    }

    fn handle_event(&mut self, id: GatewayId, event: Event) -> Option<()> {
        let event = self.direct.divert(id, event)?;
        let of = |client| self.guests.live.get(&(id, client)).copied();
        match event {
            Event::Opened { client, result: Ok(_) } => self.open_connection(of(client)?),
            Event::Opened { client, result: Err(AttachError::Barred(lost)) } => {
                self.meet_bar(of(client)?, lost);
            }
            Event::Described { ticket, .. } => self.handle_proof_heard(id, ticket),
            Event::Opened { client, result: Err(error) } => {
                self.end_connection(of(client)?, ConnectionState::Refused(error));
            }
            Event::Dropped { client } => self.lose_connection(of(client)?),
            Event::Completed { client, tag, result } => {
                of(client)?;
                let number = RequestNumber(tag);
                self.guests.waiting.remove(&number);
                self.history.finish(self.now, number, result);
                self.trace.note(self.now, format_args!("{}", self.history.request(number)));
                self.notices.push_back(Notice::Answered(number));
            }
            Event::TakingOver { client } => {
                self.call(id, |machine, now| machine.name_writer(now, client, Writer::Unknown));
            }
            Event::Wanted { .. } | Event::OwnDoorOpened { .. } => {}
            Event::Doubted { client } => {
                self.call(id, |machine, now| machine.note_alive(now, client))
            }
            Event::Arrived { volume, arrival } => {
                self.call(id, |machine, now| machine.make_way(now, &volume, arrival));
            }
            Event::Resized { .. }
            | Event::HostsChanged { .. }
            | Event::Listed { .. }
            | Event::LastArrival { .. }
            | Event::Diffed { .. } => {}
        }
        Some(())
    }

    pub(super) fn open_again(&mut self, connection: Connection) {
        let Guest { gateway, client, origin, ref volume, .. } = self.guests.all[connection.0];
        let volume = volume.clone();
        if *self.state_of(connection) == ConnectionState::Opening {
            self.guests.live.remove(&(gateway, client));
            let client = self.call(gateway, |machine, now| {
                machine.open_from(now, &volume, Opener::Newcomer, origin)
            });
            self.guests.live.insert((gateway, client), connection);
            self.guests.all[connection.0].client = client;
        }
    }

    /// Whether the gateway's life is the one that the monitors know.
    pub(super) fn is_current(&self, id: GatewayId) -> bool {
        let own = self.gateway(id).and_then(|it| it.map().gateways.get(&id));
        own.is_some() && own == self.map().gateways.get(&id)
    }

    fn open_connection(&mut self, connection: Connection) {
        self.check_not_stale(connection);
        let new = &self.guests.all[connection.0];
        // A gateway that has been ended, and is yet to find out, supersedes nobody.
        if self.is_current(new.gateway) {
            // The two sides of a migration are open together, and one makes way only for the writes
            // that the other had left behind by the time that it was asked.
            let beside = self.guests.by_volume[&new.volume].iter().filter(|old| {
                let old = &self.guests.all[old.0];
                old.gateway != new.gateway && old.token != new.token && !new.supersedes(old)
            });
            self.history.opened(self.now, connection, new.asked);
            self.history.opened_beside(connection, beside);
            let others = self.guests.by_volume[&new.volume].iter();
            for old in others.filter(|old| new.supersedes(&self.guests.all[old.0])) {
                self.history.fence(self.now, *old, new.gateway);
            }
        }
        self.guests.all[connection.0].opened = self.now;
        self.set_state(connection, ConnectionState::Open);
    }

    pub(super) fn end_connection(&mut self, connection: Connection, state: ConnectionState) {
        let guest = &mut self.guests.all[connection.0];
        guest.closed = self.now;
        self.history.closed(self.now, connection);
        self.guests.live.remove(&(guest.gateway, guest.client));
        self.guests.waiting.retain(|number| self.history.request(*number).connection != connection);
        self.set_state(connection, state);
    }

    fn set_state(&mut self, connection: Connection, state: ConnectionState) {
        self.trace.note(self.now, format_args!("{connection:?} is {state:?}"));
        self.guests.all[connection.0].state = state;
        self.notices.push_back(Notice::Connection(connection));
    }
}
