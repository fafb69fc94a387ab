//! Guests that have been shut out, and go on trying.
//!
//! QEMU logs nothing when it is refused, and tries for ever, so only the cluster can tell the operator.
//! Only the leader keeps this list. A new one hears of the same guests within seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{GatewayId, Incarnation, Peer, Time, VolumeId};
use ballast_wire::control::{AttachError, ToGateway, split_token};
use ballast_wire::origin::Origins;

use crate::admin::{MAX_NAME, ShutOut, StaleGuest};
use crate::leader::World;
use crate::state::Command;

/// A client that is refused for this long is no tool that has tried once, nor one that was let in on proof.
const PERSISTENT: Duration = Duration::from_secs(2);
/// QEMU tries at least every 16 s, and Linux's NVMe host every 10 s.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
const MAX_GUESTS: usize = 1024;
/// So that no gateway can crowd out the others'.
const MAX_ON_A_GATEWAY: usize = 64;
/// So that guests cannot push all other events out.
const EVENT_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct StaleGuests {
    /// By the gateway's number, and the volume's name.
    all: BTreeMap<(u32, String), Attempts>,
    next_event: Time,
}

struct Attempts {
    lane: GatewayId,
    reason: ShutOut,
    first: Time,
    last: Time,
    is_recorded: bool,
}

impl Attempts {
    fn is_persistent(&self) -> bool {
        self.last - self.first >= PERSISTENT
    }
}

impl StaleGuests {
    /// The `lane` has been refused this export.
    pub fn note(&mut self, now: Time, lane: GatewayId, export: &str, error: &AttachError) {
        let reason = match error {
            AttachError::Barred(_) => ShutOut::Barred,
            AttachError::Ended => ShutOut::Ended,
            _ => return,
        };
        let key = (lane.number, split_token(export).0.to_owned());
        let own = self.all.range((lane.number, String::new())..);
        let has_room = own.take_while(|(it, _)| it.0 == lane.number).count() < MAX_ON_A_GATEWAY
            && self.all.len() < MAX_GUESTS;
        if self.all.contains_key(&key) || has_room && key.1.len() <= 2 * MAX_NAME + 1 {
            let new = Attempts { lane, reason, first: now, last: now, is_recorded: false };
            let attempts = self.all.entry(key).or_insert(new);
            (attempts.reason, attempts.last) = (reason, now);
        }
    }

    /// The answer to a report of these clients, which has been heard.
    pub fn answer_report(
        &mut self,
        world: &World,
        (lane, incarnation): (GatewayId, Incarnation),
        token: u64,
        id: VolumeId,
        present: &Origins,
    ) -> ToGateway {
        let state = world.state;
        let held = state.holder(lane, incarnation, id).and(state.catalogue.get(id));
        let Some(volume) = held.filter(|_| !present.is_empty()) else {
            return ToGateway::Done { incarnation, token };
        };
        let refused = state.refused_among(id, lane, present);
        if !refused.is_empty() {
            self.note(world.now, lane, &volume.name, &AttachError::Barred(refused.clone()));
        }
        let grant = Box::new(state.grant(lane, incarnation, id, volume));
        let readers = state.readers_on(&volume.name, lane.number);
        ToGateway::Heard { incarnation, token, grant, refused, readers }
    }

    pub fn decide(&mut self, world: &World, commands: &mut Vec<Command>) {
        self.all.retain(|(gateway, name), it| {
            let is_lifted = it.reason == ShutOut::Barred
                && world.state.check_unbarred(name, *gateway).is_ok()
                && world.state.refused_on(name, *gateway).is_empty();
            world.now - it.last < FORGOTTEN_AFTER && !is_lifted
        });
        let mut new = self.all.iter_mut().filter(|(_, it)| it.is_persistent() && !it.is_recorded);
        if let Some(((_, volume), it)) = new.next().filter(|_| world.now >= self.next_event) {
            (it.is_recorded, self.next_event) = (true, world.now + EVENT_GAP);
            commands.push(Command::StaleGuest(describe(world, volume, it)));
        }
    }

    pub fn list(&self, world: &World) -> Vec<StaleGuest> {
        let persistent = self.all.iter().filter(|(_, it)| it.is_persistent());
        persistent.map(|((_, volume), it)| describe(world, volume, it)).collect()
    }
}

fn describe(world: &World, volume: &str, attempts: &Attempts) -> StaleGuest {
    let gateway = world.state.name_of(Peer::Gateway(attempts.lane));
    StaleGuest { volume: volume.to_owned(), gateway, reason: attempts.reason }
}
