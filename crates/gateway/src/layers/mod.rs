//! Volumes with layers: snapshots, clones, and volumes that have had a snapshot.
//!
//! A piece is sent under the [`View`] that its volume had when it was launched, and keeps that
//! through every try. When the view changes, the pieces under way become *older*. The new revision
//! is heeded only once they have all been answered, which tells the monitor that the layers beneath
//! it are final. Until then a new write waits for any older one to the same blocks, since that one
//! would land beneath it. No other request waits at all, unless the view says to `pause`.
//!
//! A clone's reads go on `through` its ancestors, past what is known to be absent and with the
//! help of a `cache` and of shared `fetches`. To flatten one is to read through it and write what comes back.

pub(super) mod absent;
mod cache;
mod fetches;
pub(super) mod flatten;
mod pause;
mod ready;
mod through;
pub(super) mod view;

use ballast_map::{Time, VolumeId};
use ballast_wire::Blocks;
use ballast_wire::client::Write;
use ballast_wire::control::FromGateway;

use self::cache::Cache;
use self::fetches::Fetches;
use self::ready::Ready;
use crate::lane::Lane;
use crate::layers::absent::Absences;
use crate::path::divide;
use crate::path::in_flight::InFlight;
use crate::path::piece::{Path, Piece, Work};
use crate::slot::VolumeSlot;

/// What a lane's layered volumes have in common.
#[derive(Default)]
pub struct Layering {
    /// Of snapshots that lie beneath clones. They never change, so this never goes stale.
    absences: Absences,
    cache: Cache,
    ready: Ready,
    fetches: Fetches,
    /// Reads that were waiting for one that has failed, and must ask for themselves.
    orphans: Vec<Piece>,
}

impl Layering {
    pub fn poll_timeout(&self) -> Time {
        if self.ready.is_empty() && self.orphans.is_empty() { Time::NEVER } else { Time(0) }
    }

    /// Drops the pieces of a volume that the cluster no longer honours.
    pub fn forget(&mut self, volume: VolumeSlot) {
        self.ready.retain(|piece| piece.volume != volume);
        self.orphans.retain(|piece| piece.volume != volume);
        self.orphans.extend(self.fetches.forget(volume));
    }

    /// A piece that was sent has failed.
    pub fn handle_failure(&mut self, piece: &Piece) {
        self.orphans.extend(self.fetches.end(piece));
    }

    /// The reads that are under way, but are not at a node.
    fn unsent(&mut self) -> impl Iterator<Item = &mut Piece> {
        self.ready.pieces_mut().chain(self.fetches.waiting()).chain(&mut self.orphans)
    }

    /// Acts on the grant that the volume has just accepted.
    pub fn follow_grant(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        slot: VolumeSlot,
    ) {
        let volume = &mut lane.volumes[slot];
        let view = volume.grant().and_then(|grant| grant.view.clone());
        let layers = &mut volume.layers;
        // Another gateway may write it from now on, or may have.
        layers.absences.doubt();
        if layers.view != view {
            layers.pause.handle_view(view.as_deref());
            layers.view = view;
            let pieces = in_flight.pieces_mut().chain(self.unsent());
            for piece in pieces.filter(|piece| piece.volume == slot && !piece.is_older) {
                piece.is_older = true;
                layers.older += 1;
                if matches!(piece.work, Work::Write(_)) {
                    layers.older_writes.push((piece.key, divide::span_of(&piece.range)));
                }
            }
            self.release_writes(lane, in_flight, now, slot);
        }
        heed(lane, slot);
    }

    /// Sends a piece on its way: through its volume's layers, if it has any.
    pub fn send(&mut self, lane: &mut Lane, in_flight: &mut InFlight, now: Time, piece: Piece) {
        if piece.path.is_none() && lane.volumes[piece.volume].layers.is_layered() {
            self.launch_layered(lane, in_flight, now, piece);
        } else {
            in_flight.launch(lane, now, piece);
        }
    }

    /// Takes a piece that has just been cut from a layered volume.
    fn launch_layered(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        mut piece: Piece,
    ) {
        let view = lane.volumes[piece.volume].layers.view.clone().expect("it is layered");
        let mut path = Path::new(view, 0);
        if let Work::Write(write) = &piece.work {
            if !(matches!(write, Write::Partial { .. } | Write::Zero(_)) && path.has_more()) {
                return self.launch_write(lane, in_flight, now, piece);
            }
            // A trim asks only whether the ancestors have anything for it to hide.
            let is_trim = matches!(write, Write::Zero(_));
            (path.depth, path.then) = (is_trim.into(), Some(Box::new(write.clone())));
            piece.work = Work::Read { sums_only: is_trim, salvage: None };
        }
        self.read_from(lane, in_flight, now, piece, path);
    }

    fn launch_write(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        mut piece: Piece,
    ) {
        let volume = &mut lane.volumes[piece.volume];
        let may_resume =
            volume.grant().is_some_and(|it| Some(it.revision) <= volume.layers.alone_at);
        let layers = &mut volume.layers;
        if layers.holds(&piece) {
            layers.held.push(piece);
            layers.pause.handle_held_write(now, layers.view.as_deref(), may_resume);
            let deadline = layers.pause.deadline();
            lane.volumes.due = lane.volumes.due.min(deadline);
            return;
        }
        let view = layers.view.clone().expect("a volume never loses its layers");
        let path = Path::new(view, 0);
        if path.has_more() {
            layers.absences.note_written(piece.key, divide::span_of(&piece.range));
        } else if let Work::Write(write @ Write::Overlay { .. }) = &mut piece.work {
            // The clone has been flattened meanwhile, and an absent block is now one of zeroes.
            *write = through::without_base(lane.session.checksum_key(), piece.key, write);
        }
        piece.path = Some(path);
        in_flight.launch(lane, now, piece);
    }

    fn release_writes(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        slot: VolumeSlot,
    ) {
        for piece in std::mem::take(&mut lane.volumes[slot].layers.held) {
            self.launch_write(lane, in_flight, now, piece);
        }
    }

    /// Lets the volume's writes go if they have waited too long for a snapshot.
    pub fn watch_pause(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        slot: VolumeSlot,
    ) {
        let volume = &mut lane.volumes[slot];
        if volume.layers.pause.expire(now, volume.layers.view.as_deref()) {
            tracing::warn!(
                volume = volume.name,
                "writes go on, and a snapshot that took too long will fail"
            );
            self.release_writes(lane, in_flight, now, slot);
        }
        lane.volumes.due = lane.volumes.due.min(lane.volumes[slot].layers.pause.deadline());
    }

    /// An older piece has its answer.
    pub fn retire_older(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        piece: &Piece,
    ) {
        let layers = &mut lane.volumes[piece.volume].layers;
        layers.older -= 1;
        if matches!(piece.work, Work::Write(_)) {
            let place = (piece.key, divide::span_of(&piece.range));
            let at = layers.older_writes.iter().position(|other| *other == place);
            layers.older_writes.swap_remove(at.expect("it was listed when it became older"));
            self.release_writes(lane, in_flight, now, piece.volume);
        }
        heed(lane, piece.volume);
    }

    /// The next read of an ancestor that has its blocks, and its turn. Called last in each turn.
    pub fn poll_answered(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
    ) -> Option<(Piece, Blocks)> {
        for mut piece in std::mem::take(&mut self.orphans) {
            let path = piece.path.take().expect("it is layered");
            self.read_from(lane, in_flight, now, piece, path);
        }
        self.ready.pop()
    }
}

/// The leader has seen that the lane is the volume's sole holder at that revision.
pub fn allow_resuming(lane: &mut Lane, id: VolumeId, revision: u64) {
    let mut volumes = lane.volumes.all.iter_mut().map(|(_, it)| it);
    if let Some(volume) = volumes.find(|it| it.grant().is_some_and(|grant| grant.volume == id)) {
        volume.layers.alone_at = volume.layers.alone_at.max(Some(revision));
    }
}

/// Tells the monitor that the lane acts on the volume's grant alone, if it does.
pub fn heed(lane: &mut Lane, slot: VolumeSlot) {
    let volume = &lane.volumes[slot];
    if volume.layers.pause.has_resumed() {
        return;
    }
    if let (Some(incarnation), Some(grant)) = (lane.session.incarnation(), volume.grant())
        && volume.layers.older == 0
        && volume.doors.draining.is_empty()
    {
        let (volume, revision) = (grant.volume, grant.revision);
        lane.tell_monitor(FromGateway::Heeded { incarnation, volume, revision });
    }
}
