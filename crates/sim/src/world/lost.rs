//! Guests that have lost their connections, and come back as a VM does.
//!
//! Each is a process on its gateway's machine. It lives until it returns, or until a new guest meets
//! the bar that it has caused. It is then ended, and its gateway proves that as a daemon does.

use std::collections::BTreeMap;
use std::sync::Arc;

use ballast_cast::Cast;
use ballast_gateway::Ticket;
use ballast_map::GatewayId;
use ballast_wire::control::AttachError;
use ballast_wire::origin::{Identity, Origin, Origins};

use super::guests::Guest;
use super::{Cluster, Connection, ConnectionState};
use crate::check::{Intent, Request};

#[derive(Default)]
pub(super) struct LostGuests {
    /// The last that each gateway has lost of each volume, while it lives.
    alive: BTreeMap<(u32, Arc<str>), Connection>,
    /// The connections of those that have come back, each with the one that it had.
    returns: BTreeMap<Connection, Connection>,
    /// The proofs that some have ended, each with the new guest that waits for it.
    proofs: BTreeMap<(GatewayId, Ticket), Connection>,
    pub readmitted: u64,
    pub refused: u64,
}

pub(super) fn process(number: usize) -> Origin {
    let identity = Identity::Process { namespace: 0, pid: number.exact() };
    Origin { boot: Some(0), identity: Some(identity) }
}

impl Cluster {
    /// As [`Cluster::connect`], but it is the guest that the gateway has lost, if one is still alive.
    /// The run fails if that is let in after the volume has been written elsewhere.
    pub fn reconnect(&mut self, gateway: GatewayId, volume: &str) -> Connection {
        let Some(old) = self.guests.lost.alive.remove(&(gateway.number, volume.into())) else {
            return self.connect(gateway, volume);
        };
        let connection = self.connect_from(gateway, volume, self.guests.all[old.0].origin);
        self.guests.lost.returns.insert(connection, old);
        connection
    }

    /// The connection fails, and its guest lives on. The gateway must be running.
    pub fn break_off(&mut self, connection: Connection) {
        let Guest { gateway, client, ref state, .. } = self.guests.all[connection.0];
        if matches!(state, ConnectionState::Opening | ConnectionState::Open)
            && !self.put_off(connection, Self::break_off)
        {
            self.call(gateway, |machine, now| machine.close(now, client));
            self.lose_connection(connection);
        }
    }

    /// No guest that has been lost so far comes back.
    pub fn end_lost_guests(&mut self) {
        self.guests.lost.alive.clear();
    }

    /// How many lost guests have come back and been let in, and how many have been refused.
    pub fn returns_of_lost_guests(&self) -> (u64, u64) {
        (self.guests.lost.readmitted, self.guests.lost.refused)
    }

    pub(super) fn lose_connection(&mut self, connection: Connection) {
        let Guest { gateway, volume, token, state, .. } = &self.guests.all[connection.0];
        if token.is_none() && *state == ConnectionState::Open {
            self.guests.lost.alive.insert((gateway.number, volume.clone()), connection);
        }
        self.end_connection(connection, ConnectionState::Closed);
    }

    /// The connection is being opened.
    pub(super) fn check_not_stale(&mut self, connection: Connection) {
        let Some(old) = self.guests.lost.returns.get(&connection) else { return };
        let (all, old) = (&self.guests.all, &self.guests.all[old.0]);
        let is_news = |request: &&Request| {
            let writer = &all[request.connection.0];
            (request.intent != Intent::Read && writer.volume == old.volume)
                && (writer.gateway.number != old.gateway.number && writer.asked > old.opened)
                && request.done().is_some_and(|done| done < all[connection.0].asked)
        };
        if let Some(write) = self.history.requests().iter().find(is_news) {
            let is_shared = self.history.ever_shared.contains(&*old.volume);
            let is_ended = !self.is_current(old.gateway);
            assert!(
                is_shared || is_ended,
                "a stale guest is back as {connection:?}, after {write}"
            );
            if !is_shared {
                // Its gateway is yet to find that out. It is held to the same as a guest that had stayed.
                let successor = &all[write.connection.0];
                self.history.fence(successor.opened, connection, successor.gateway);
            }
        }
        self.guests.lost.readmitted += 1;
    }

    pub(super) fn meet_bar(&mut self, connection: Connection, lost: Origins) {
        let Guest { gateway, ref volume, .. } = self.guests.all[connection.0];
        let (volume, is_back) =
            (volume.clone(), self.guests.lost.returns.contains_key(&connection));
        if is_back || lost.iter().any(|origin| origin.boot.is_none()) {
            self.guests.lost.refused += u64::from(is_back);
            let refusal = ConnectionState::Refused(AttachError::Barred(lost));
            return self.end_connection(connection, refusal);
        }
        self.guests.lost.alive.remove(&(gateway.number, volume.clone()));
        let is_ended = |it: &Connection| {
            let guest = &self.guests.all[it.0];
            self.guests.lost.returns.contains_key(it)
                && (guest.gateway.number, &guest.volume) == (gateway.number, &volume)
        };
        let ended: Vec<_> = self.live_connections().filter(is_ended).collect();
        ended.into_iter().for_each(|it| self.hang_up(it));
        let name = volume.to_string();
        let ticket = self.call(gateway, |machine, now| machine.report_ended(now, name, lost));
        self.guests.lost.proofs.insert((gateway, ticket), connection);
    }

    pub(super) fn handle_proof_heard(&mut self, gateway: GatewayId, ticket: Ticket) {
        if let Some(connection) = self.guests.lost.proofs.remove(&(gateway, ticket)) {
            self.open_again(connection);
        }
    }
}
