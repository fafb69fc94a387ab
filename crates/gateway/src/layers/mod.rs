//! Volumes with layers: snapshots, clones, and volumes that have had a snapshot.
//!
//! A piece is sent under the [`View`] that its volume had when it was launched, and keeps that
//! through every try. When the view changes, the pieces under way become *older*. The new revision
//! is heeded only once they have all been answered, which tells the monitor that the layers beneath
//! it are final. Until then a new write waits for any older one to the same blocks, since that one
//! would land beneath it. No other request waits at all, unless the view says to pause.
//!
//! A clone's reads go on `through` its ancestors, past what is known to be `absent` and with the
//! help of a `cache` and of shared `fetches`. To `flatten` one is to read through it and write what comes back.

mod absent;
mod cache;
mod fetches;
mod flatten;
mod through;

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{ChunkKey, Span, Time, VolumeId};
use ballast_wire::Blocks;
use ballast_wire::client::Write;
use ballast_wire::control::FromGateway;
use ballast_wire::layers::{Level, View};

use self::absent::Absences;
use self::cache::Cache;
use self::fetches::Fetches;
use self::flatten::Flattening;
use crate::attach::VolumeSlot;
use crate::piece::{Piece, Work};
use crate::{Gateway, divide};

/// What a lane's layered volumes have in common.
#[derive(Default)]
pub struct Layering {
    /// Of snapshots that lie beneath clones. They never change, so this never goes stale.
    absences: Absences,
    cache: Cache,
    /// Reads that the cache or another's fetch has answered, to be finished once their commands have been cut.
    cached: VecDeque<(Piece, Blocks)>,
    fetches: Fetches,
    /// Reads that were waiting for one that has failed, and must ask for themselves.
    orphans: Vec<Piece>,
    flattenings: Vec<Flattening>,
}

/// One volume's view, and its way from the last one to that.
#[derive(Default)]
pub struct Layers {
    view: Option<Arc<View>>,
    /// How many pieces are under way under earlier views.
    older: usize,
    /// Where those that are writes go.
    older_writes: Vec<(ChunkKey, Span)>,
    /// Writes that wait for one of those, or for the end of a pause.
    held: Vec<Piece>,
    /// Of a clone's own layers.
    absences: Absences,
}

/// Where in a view a piece is.
pub struct Path {
    view: Arc<View>,
    depth: usize,
    /// A partial write to a clone, for which this read finds the rest of the block.
    then: Option<Box<Write>>,
}

impl Path {
    pub fn level(&self) -> &Level {
        &self.view.levels[self.depth]
    }

    pub fn is_in_ancestor(&self) -> bool {
        self.depth > 0
    }

    fn has_more(&self) -> bool {
        self.depth + 1 < self.view.levels.len()
    }
}

impl Layers {
    pub fn is_layered(&self) -> bool {
        self.view.is_some()
    }

    /// Whose chunks hold the volume, which for an export is not the one that it is attached as.
    pub fn owner(&self) -> Option<VolumeId> {
        self.view.as_ref()?.levels.first().map(|level| level.volume)
    }

    pub fn is_read_only(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.is_read_only())
    }

    fn holds(&self, write: &Piece) -> bool {
        let span = divide::span_of(&write.range);
        self.view.as_ref().is_some_and(|view| view.is_paused)
            || self.older_writes.iter().any(|(key, it)| *key == write.key && it.overlaps(span))
    }
}

impl Layering {
    pub fn poll_timeout(&self) -> Time {
        let flattening = self.flattenings.iter().map(Flattening::poll_timeout).min();
        if self.cached.is_empty() && self.orphans.is_empty() {
            flattening.unwrap_or(Time::NEVER)
        } else {
            Time(0)
        }
    }

    /// Drops the pieces of a volume that the cluster no longer honours.
    pub fn forget(&mut self, volume: VolumeSlot) {
        self.cached.retain(|(piece, _)| piece.volume != volume);
        self.orphans.retain(|piece| piece.volume != volume);
        self.orphans.extend(self.fetches.forget(volume));
    }

    /// A piece that was sent has failed.
    pub fn handle_failure(&mut self, piece: &Piece) {
        self.orphans.extend(self.fetches.end(piece));
    }

    /// The reads that are under way, but are not at a node.
    fn unsent(&mut self) -> impl Iterator<Item = &mut Piece> {
        let cached = self.cached.iter_mut().map(|(piece, _)| piece);
        cached.chain(self.fetches.waiting()).chain(&mut self.orphans)
    }
}

impl Gateway {
    /// Acts on the grant that the volume has just accepted.
    pub(crate) fn follow_grant(&mut self, now: Time, slot: VolumeSlot) {
        let volume = &mut self.volumes[slot.0];
        let view = volume.grant().and_then(|grant| grant.view.clone());
        let layers = &mut volume.layers;
        // Another gateway may write it from now on, or may have.
        layers.absences.doubt();
        if layers.view != view {
            layers.view = view;
            let pieces = self.pieces.values_mut().chain(self.layering.unsent());
            for piece in pieces.filter(|piece| piece.volume == slot && !piece.is_older) {
                piece.is_older = true;
                layers.older += 1;
                if matches!(piece.work, Work::Write(_)) {
                    layers.older_writes.push((piece.key, divide::span_of(&piece.range)));
                }
            }
            self.release_writes(now, slot);
        }
        self.heed(slot);
    }

    /// Tells the monitor that the lane acts on the volume's grant alone, if it does.
    pub(crate) fn heed(&mut self, slot: VolumeSlot) {
        let volume = &self.volumes[slot.0];
        if let (Some(incarnation), Some(grant)) = (self.session.incarnation(), volume.grant())
            && volume.layers.older == 0
        {
            let (volume, revision) = (grant.volume, grant.revision);
            self.tell_monitor(FromGateway::Heeded { incarnation, volume, revision });
        }
    }

    /// Takes a piece that has just been cut from a layered volume.
    pub(crate) fn launch_layered(&mut self, now: Time, mut piece: Piece) {
        let view = self.volumes[piece.volume.0].layers.view.clone().expect("it is layered");
        let mut path = Path { view, depth: 0, then: None };
        if let Work::Write(write) = &piece.work {
            if !(matches!(write, Write::Partial { .. }) && path.has_more()) {
                return self.launch_write(now, piece);
            }
            path.then = Some(Box::new(write.clone()));
            piece.work = Work::Read { sums_only: false, salvage: None };
        }
        self.read_from(now, piece, path);
    }

    fn launch_write(&mut self, now: Time, mut piece: Piece) {
        let layers = &mut self.volumes[piece.volume.0].layers;
        if layers.holds(&piece) {
            return layers.held.push(piece);
        }
        let view = layers.view.clone().expect("a volume never loses its layers");
        let path = Path { view, depth: 0, then: None };
        if path.has_more() {
            layers.absences.note_written(piece.key, divide::span_of(&piece.range));
        } else if let Work::Write(write @ Write::Overlay { .. }) = &mut piece.work {
            // The clone has been flattened meanwhile, and an absent block is now one of zeroes.
            *write = through::without_base(piece.key, write);
        }
        piece.path = Some(path);
        self.launch(now, piece);
    }

    fn release_writes(&mut self, now: Time, slot: VolumeSlot) {
        for piece in std::mem::take(&mut self.volumes[slot.0].layers.held) {
            self.launch_write(now, piece);
        }
    }

    /// An older piece has its answer.
    pub(crate) fn retire_older(&mut self, now: Time, piece: &Piece) {
        let layers = &mut self.volumes[piece.volume.0].layers;
        layers.older -= 1;
        if matches!(piece.work, Work::Write(_)) {
            let place = (piece.key, divide::span_of(&piece.range));
            let at = layers.older_writes.iter().position(|other| *other == place);
            layers.older_writes.swap_remove(at.expect("it was listed when it became older"));
            self.release_writes(now, piece.volume);
        }
        self.heed(piece.volume);
    }

    /// Called last in each turn.
    pub(crate) fn advance_layers(&mut self, now: Time) {
        for mut piece in std::mem::take(&mut self.layering.orphans) {
            let path = piece.path.take().expect("it is layered");
            self.read_from(now, piece, path);
        }
        while let Some((piece, blocks)) = self.layering.cached.pop_front() {
            self.pass_through(now, piece, &blocks);
        }
        if !self.layering.flattenings.is_empty() {
            self.advance_flattenings(now);
        }
    }
}
