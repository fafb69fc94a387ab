//! Making sure that every member has room before a segment's first write. See [`crate::space`].

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use ballast_cast::Cast;
use ballast_map::{CHUNK_SEGMENTS, COPIES, ChunkKey, NodeId, NodeState, Time};
use ballast_store::Segment;
use ballast_wire::replica::Lead;
use ballast_wire::{Op, Position};

use super::Primary;
use super::admit::Obstacle;
use crate::context::Context;
use crate::group::Replica;
use crate::quotas::{Verdict, left_of_stored_share};
use crate::space::RESERVATION;

/// By chunk and segment.
#[derive(Default)]
pub(super) struct Rooms(BTreeMap<(ChunkKey, u8), Reservation>);

struct Reservation {
    asked: Time,
    awaited: ArrayVec<NodeId, COPIES>,
    refused: bool,
}

impl Rooms {
    pub fn handle(&mut self, key: ChunkKey, segment: u8, from: NodeId, granted: bool) {
        if let Some(reservation) = self.0.get_mut(&(key, segment)) {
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

/// The segments for which a member may need new space, once it has applied the tail.
///
/// A disk has room for as many chunks as segments, so a mask that makes a chunk counts as one.
pub(super) fn new_segments(
    cx: &Context,
    replica: &Replica,
    key: ChunkKey,
    op: &Op,
) -> ArrayVec<u8, CHUNK_SEGMENTS> {
    let is_new = |&segment: &u8| {
        let mut tail = replica.log(cx).tail.iter().rev().filter(|entry| entry.key == key);
        let is_stored = tail.find_map(|entry| entry.op.leaves_stored(segment));
        !is_stored.unwrap_or_else(|| cx.store.segment(key, segment) == Segment::Stored)
    };
    let mut segments: ArrayVec<_, _> = op.stored_segments().filter(is_new).collect();
    if let Op::Mask(span) = op
        && segments.is_empty()
        && replica.next_version(cx, key) == Position::ZERO
    {
        segments.extend(span.segments().map(|(segment, _)| segment).take(1));
    }
    segments
}

impl Primary {
    /// The new segments that entries will take once they are applied.
    pub fn segments_in_flight(&self) -> usize {
        self.in_flight.iter().map(|entry| entry.new_segments).sum()
    }

    /// As [`Primary::find_room`], and on the home nodes that have yet to catch up. See [`crate::quotas`].
    pub(super) fn find_room_for_tenant(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        key: ChunkKey,
        op: &Op,
    ) -> Result<(), Obstacle> {
        let map = cx.feed.map();
        let layout = &map.groups[replica.id.0 as usize];
        let mut absent = layout.home.clone();
        // The groups that a node has caught up with must leave it room for the others.
        absent.retain(|it| !replica.acting.contains(it) || cx.absences.has(*it));
        absent.retain(|it| map.state_of(*it) != NodeState::Lost);
        let segments = if absent.is_empty() { 0 } else { new_segments(cx, replica, key, op).len() };
        if segments == 0 {
            return self.find_room(cx, replica, key, op);
        }
        let share = |node| left_of_stored_share(map, &cx.store, cx.id, node);
        match absent
            .iter()
            .map(|node| cx.quotas.check(cx.now, layout, *node, || share(*node)))
            .max()
        {
            Some(Verdict::Full) => return Err(Obstacle::NoSpace),
            Some(Verdict::Wait) => return Err(Obstacle::Wait),
            Some(Verdict::Room) | None => self.find_room(cx, replica, key, op)?,
        }
        absent.into_iter().for_each(|node| cx.quotas.spend(node, segments.exact()));
        Ok(())
    }

    pub(super) fn find_room(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        key: ChunkKey,
        op: &Op,
    ) -> Result<(), Obstacle> {
        let segments = new_segments(cx, replica, key, op);
        if segments.is_empty() {
            return Ok(());
        }
        let mut others = replica.other_members(cx);
        others.extend(self.learners.awaited().map(|stream| stream.node));
        let theirs = others.iter().map(|node| cx.space.allowance_on(*node));
        let allowance = theirs.fold(cx.space.allowance(&cx.store), u32::min);
        if self.segments_in_flight() + segments.len() <= allowance as usize {
            return Ok(());
        }
        let mut outcome = Ok(());
        for &segment in &segments {
            if !cx.space.reserve(cx.now, cx.feed.map(), &cx.store, key, segment) {
                return Err(Obstacle::NoSpace);
            }
            let reservation = self.admission.rooms.0.entry((key, segment)).or_insert_with(|| {
                for node in &others {
                    cx.peers.expect(cx.now, *node);
                    replica.lead(cx, *node, Lead::Reserve { key, segment });
                }
                Reservation { asked: cx.now, awaited: others.clone(), refused: false }
            });
            if reservation.refused {
                return Err(Obstacle::NoSpace);
            }
            if !reservation.awaited.is_empty() {
                outcome = Err(Obstacle::Wait);
            }
        }
        if outcome.is_ok() {
            segments.iter().for_each(|&segment| _ = self.admission.rooms.0.remove(&(key, segment)));
        }
        outcome
    }
}
