//! Making sure that every member has a slot before a chunk's first write. See [`crate::space`].

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use ballast_map::{COPIES, ChunkKey, NodeId, Time};
use ballast_wire::replica::Lead;

use super::Primary;
use super::admit::Obstacle;
use crate::context::Context;
use crate::group::Replica;
use crate::space::{RESERVATION, UNANNOUNCED};

#[derive(Default)]
pub(super) struct Rooms(BTreeMap<ChunkKey, Reservation>);

struct Reservation {
    asked: Time,
    awaited: ArrayVec<NodeId, COPIES>,
    refused: bool,
}

impl Rooms {
    pub fn handle(&mut self, key: ChunkKey, from: NodeId, granted: bool) {
        if let Some(reservation) = self.0.get_mut(&key) {
            reservation.awaited.retain(|node| *node != from);
            reservation.refused |= !granted;
        }
    }

    /// A refusal is forgotten quickly, since a trim may have made room.
    pub fn tick(&mut self, now: Time) {
        self.0
            .retain(|_, reservation| !reservation.refused && now - reservation.asked < RESERVATION);
    }
}

impl Primary {
    pub(super) fn find_room(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        key: ChunkKey,
    ) -> Result<(), Obstacle> {
        let mut others = replica.other_members(cx);
        others.extend(self.learners.awaited().map(|stream| stream.node));
        if self.in_flight.iter().filter(|entry| entry.allocates).count() < UNANNOUNCED
            && cx.space.spare(&cx.store) > 0
            && others.iter().all(|node| cx.space.is_roomy(*node))
        {
            return Ok(());
        }
        if !cx.space.reserve(cx.now, &cx.store, key) {
            return Err(Obstacle::NoSpace);
        }
        let reservation = self.admission.rooms.0.entry(key).or_insert_with(|| {
            for node in &others {
                cx.peers.expect(cx.now, *node);
                replica.lead(cx, *node, Lead::Reserve { key });
            }
            Reservation { asked: cx.now, awaited: others, refused: false }
        });
        if reservation.refused {
            return Err(Obstacle::NoSpace);
        }
        if !reservation.awaited.is_empty() {
            return Err(Obstacle::Wait);
        }
        self.admission.rooms.0.remove(&key);
        Ok(())
    }
}
