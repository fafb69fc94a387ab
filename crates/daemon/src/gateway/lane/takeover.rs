//! Tells the monitors whose is the first write on a migration's target, if this machine knows.

use std::path::PathBuf;
use std::thread;

use ballast_gateway::ClientId;
use ballast_map::Time;
use ballast_runtime::Sender;
use ballast_wire::control::{Writer, split_token};

use super::{Lane, Order};
use crate::gateway::access::handover;

/// What a lane needs to ask a [witness](handover).
#[derive(Clone)]
pub struct Witnesses {
    /// The gateway's directory of vhost sockets.
    pub directory: PathBuf,
    /// Takes the answer back to the lane.
    pub lane: Sender<Order>,
}

impl Lane {
    /// A target of a shared volume has no door of its own, so only the hook can point it out.
    pub(super) fn find_openers(&mut self, client: ClientId, export: &str) -> Vec<String> {
        let is_shared = self.gateway.grant_of(client).is_some_and(|grant| !grant.exclusive)
            && self.gateway.door_of(client).is_some_and(|door| !door.is_target);
        let witnesses = self.witnesses.iter().filter(|_| is_shared && !export.contains('@'));
        let openers = Vec::from_iter(
            witnesses.flat_map(|it| handover::openers(&it.directory, split_token(export).0)),
        );
        if !openers.is_empty() {
            self.gateway.note_arriving(client);
        }
        openers
    }

    pub(super) fn find_writer(&mut self, now: Time, client: ClientId) {
        let seat = self.seats.get(&client);
        // An NVMe host that is held back knocks through its reservation.
        let reserved = self.reservations.get(&client).map(|it| &it.volume);
        let Some(export) = seat.map(|it| &it.volume).or(reserved) else { return };
        if seat.is_some_and(|it| it.guest.has_only_guests_requests()) {
            return self.name_writer(now, client, Writer::Guest);
        }
        let openers = seat.map(|it| it.openers.clone()).filter(|it| !it.is_empty());
        let names = openers.unwrap_or_else(|| vec![split_token(export).0.to_owned()]);
        let asked = self.witnesses.clone().map(|Witnesses { directory, lane }| {
            thread::Builder::new().spawn(move || {
                let mut answers = names.iter().map(|name| handover::ask(&directory, name));
                let writer = answers.find(|it| *it != Writer::Mirror).unwrap_or(Writer::Mirror);
                _ = lane.send(Box::new(move |lane, now| lane.name_writer(now, client, writer)));
            })
        });
        if !matches!(asked, Some(Ok(_))) {
            self.name_writer(now, client, Writer::Unknown);
        }
    }

    fn name_writer(&mut self, now: Time, client: ClientId, writer: Writer) {
        self.gateway.name_writer(now, client, writer);
        self.stirred = true;
    }
}
