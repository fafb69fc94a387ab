//! One volume's view of its layers, and its way from the last view to that.

use std::sync::Arc;

use ballast_map::{ChunkKey, Span, VolumeId};
use ballast_wire::layers::View;

use super::absent::Absences;
use super::pause::Pause;
use crate::path::divide;
use crate::path::piece::Piece;

#[derive(Default)]
pub struct Layers {
    pub view: Option<Arc<View>>,
    /// How many pieces are under way under earlier views.
    pub older: usize,
    /// Where those that are writes go.
    pub older_writes: Vec<(ChunkKey, Span)>,
    /// Writes that wait for one of those, or for the end of a pause.
    pub held: Vec<Piece>,
    pub pause: Pause,
    /// The lane may end the pause of any grant up to this revision.
    pub alone_at: Option<u64>,
    /// Of a clone's own layers.
    pub absences: Absences,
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

    pub fn holds(&self, write: &Piece) -> bool {
        let span = divide::span_of(&write.range);
        self.view.as_ref().is_some_and(|view| view.is_paused) && !self.pause.has_resumed()
            || self.older_writes.iter().any(|(key, it)| *key == write.key && it.overlaps(span))
    }
}
