//! Reads of a parent that share one request.
//!
//! The cache alone does not carry a boot storm. Guests that are behind are served from it, and so
//! catch up with those in front, and from then on they all miss it together. So the first to miss
//! asks a node, and the others wait for that answer.

use std::collections::hash_map::Entry;

use ballast_map::{Span, VolumeId};
use rustc_hash::FxHashMap;

use crate::path::divide;
use crate::path::piece::{Piece, Work};
use crate::slot::VolumeSlot;

/// What a read asks of a parent.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Question {
    snapshot: VolumeId,
    chunk: u32,
    first: u16,
    count: u16,
    /// Flattening the snapshot fills its holes, so one who no longer looks beneath them must not be
    /// given an answer from before.
    has_more: bool,
}

/// For each question that has been sent: the volume that sent it, and the reads that wait for it.
#[derive(Default)]
pub struct Fetches(FxHashMap<Question, (VolumeSlot, Vec<Piece>)>);

impl Question {
    /// Nothing unless `piece` reads a parent's bytes.
    pub fn of(piece: &Piece) -> Option<Self> {
        let path = piece.path.as_ref().filter(|path| path.is_in_ancestor())?;
        let wants_bytes = matches!(
            piece.work,
            Work::Read { sums_only: false, .. } | Work::Fence { sums_only: false }
        );
        let snapshot = path.level().snapshot.filter(|_| wants_bytes)?;
        let Span { first, count } = divide::span_of(&piece.range);
        Some(Self { snapshot, chunk: piece.key.index, first, count, has_more: path.has_more() })
    }
}

impl Fetches {
    /// Gives the piece back if it is the first, and has to be sent.
    pub fn join(&mut self, piece: Piece) -> Option<Piece> {
        match Question::of(&piece).map(|question| self.0.entry(question)) {
            Some(Entry::Occupied(fetch)) => {
                fetch.into_mut().1.push(piece);
                None
            }
            Some(Entry::Vacant(place)) => {
                place.insert((piece.volume, Vec::new()));
                Some(piece)
            }
            None => Some(piece),
        }
    }

    /// The reads that were waiting for `piece`, which was sent and has had its answer or has failed.
    pub fn end(&mut self, piece: &Piece) -> Vec<Piece> {
        let fetch = Question::of(piece).and_then(|question| self.0.remove(&question));
        fetch.map(|(_, waiting)| waiting).unwrap_or_default()
    }

    /// Drops a volume's reads. Returns those of other volumes that were waiting for them.
    pub fn forget(&mut self, volume: VolumeSlot) -> Vec<Piece> {
        self.0.values_mut().for_each(|(_, waiting)| waiting.retain(|it| it.volume != volume));
        let ended = self.0.extract_if(|_, (sender, _)| *sender == volume);
        ended.flat_map(|(_, (_, waiting))| waiting).collect()
    }

    pub fn waiting(&mut self) -> impl Iterator<Item = &mut Piece> {
        self.0.values_mut().flat_map(|(_, waiting)| waiting)
    }
}
