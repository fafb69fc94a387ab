//! Reading through a clone to its ancestors.
//!
//! A block that is absent from one level is asked of the next. The ancestors never change, so the
//! read takes effect at the moment when the clone itself was found not to have the block.

use ballast_map::{BLOCK_SIZE, ChunkKey, Span, Time};
use ballast_wire::client::Write;
use ballast_wire::layers::Absent;
use ballast_wire::{Blocks, Checksum, ChecksumKey};

use super::Layering;
use crate::lane::Lane;
use crate::path::divide;
use crate::path::in_flight::InFlight;
use crate::path::job::Job;
use crate::path::piece::{Path, Piece, Work};
use crate::path::read::keep_found;

impl Layering {
    /// Sends a read to the first level from `path` on that may have some of its blocks.
    pub(super) fn read_from(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        mut piece: Piece,
        mut path: Path,
    ) {
        let span = divide::span_of(&piece.range);
        while path.has_more() && self.is_known_absent(lane, now, &piece, &path, span) {
            path.depth += 1;
        }
        piece.key.volume = path.level().volume;
        if is_flattening(lane, &piece) {
            piece.path = Some(path);
            return in_flight.launch(lane, now, piece);
        }
        let parent = path.level().snapshot.filter(|_| path.is_in_ancestor());
        let cached = parent.and_then(|it| self.cache.get(it, piece.key.index, span));
        piece.path = Some(path);
        match cached {
            Some(blocks) => {
                lane.counters.cached_reads += 1;
                self.ready.push(piece, blocks);
            }
            None => match self.fetches.join(piece) {
                Some(piece) => in_flight.launch(lane, now, piece),
                None => lane.counters.cached_reads += 1,
            },
        }
    }

    fn is_known_absent(
        &self,
        lane: &Lane,
        now: Time,
        piece: &Piece,
        path: &Path,
        span: Span,
    ) -> bool {
        let volume = &lane.volumes[piece.volume];
        match path.level().snapshot {
            Some(snapshot) => self.absences.covers(ChunkKey::new(snapshot, piece.key.index), span),
            None => {
                volume.grant().is_some_and(|grant| grant.exclusive)
                    && lane.session.holds_lease(now)
                    && volume
                        .layers
                        .absences
                        .covers(ChunkKey { volume: path.level().volume, ..piece.key }, span)
            }
        }
    }

    /// A node has said which parts of a read's chunk are `absent` from its level.
    pub fn note_absent(&mut self, lane: &mut Lane, piece: &Piece, absent: Absent) {
        let Some(path) = piece.path.as_ref().filter(|path| path.has_more()) else { return };
        let (volume, span) = (&mut lane.volumes[piece.volume], divide::span_of(&piece.range));
        match path.level().snapshot {
            Some(snapshot) => {
                self.absences.learn(ChunkKey::new(snapshot, piece.key.index), span, absent);
            }
            // Only if the lane has been the sole holder ever since it asked.
            None if volume
                .grant()
                .is_some_and(|it| it.exclusive && it.revision == piece.revision) =>
            {
                volume.layers.absences.note_absent(piece.key, span, absent);
            }
            None => {}
        }
    }

    /// Takes a node's whole answer to a layered read. An ancestor's is kept for other reads, and waits
    /// with them for its turn. Any other is given back.
    pub fn share(&mut self, lane: &Lane, piece: Piece, blocks: Blocks) -> Option<(Piece, Blocks)> {
        let path = piece.path.as_ref().expect("it is layered");
        let is_shared = matches!(piece.work, Work::Read { sums_only: false, .. })
            && !is_flattening(lane, &piece);
        let snapshot = path.level().snapshot.filter(|_| path.is_in_ancestor() && is_shared);
        let Some(snapshot) = snapshot else { return Some((piece, blocks)) };
        self.cache.insert(snapshot, piece.key.index, &blocks, path.has_more());
        let waiting = self.fetches.end(&piece);
        for piece in std::iter::once(piece).chain(waiting) {
            self.ready.push(piece, blocks.clone());
        }
        None
    }

    /// Keeps what this level has, and asks the next for the rest. Returns the piece if it is finished.
    pub fn pass_through(
        &mut self,
        lane: &mut Lane,
        in_flight: &mut InFlight,
        now: Time,
        job: &mut Job,
        mut piece: Piece,
        blocks: &Blocks,
    ) -> Option<Piece> {
        let mut path = piece.path.take().expect("it is layered");
        let has_more = path.has_more();
        let is_beneath = |sum| has_more && sum == Checksum::HOLE;
        if blocks.sums.iter().all(|sum| is_beneath(*sum)) {
            path.depth += 1;
            piece.begin_again();
            self.read_from(lane, in_flight, now, piece, path);
            return None;
        }
        if let Some(write) = path.then {
            if std::mem::take(&mut piece.is_older) {
                self.retire_older(lane, in_flight, now, &piece);
            }
            piece.begin_again();
            piece.key.volume = path.view.levels[0].volume;
            let needs_no_mask = |sum: &Checksum| sum.is_blank() && !is_beneath(*sum);
            piece.work = Work::Write(match *write {
                Write::Zero(span) if blocks.sums.iter().all(needs_no_mask) => Write::Erase(span),
                Write::Zero(span) => Write::Zero(span),
                trim @ Write::Partial { is_trim: true, .. }
                    if blocks.sums.iter().all(needs_no_mask) =>
                {
                    trim
                }
                partial => with_base(lane.session.checksum_key(), piece.key, partial, blocks),
            });
            self.launch_write(lane, in_flight, now, piece);
            return None;
        }
        let Work::Read { sums_only, .. } = piece.work else { unreachable!("it has been answered") };
        if sums_only {
            // A status covers a whole chunk, which may have hundreds of absent runs. So the same piece
            // asks the next level for all of it, and keeps its credit until the last has answered.
            let merge = |(at, sum): (usize, &Checksum)| {
                *path.found.get(at).filter(|above| **above != Checksum::HOLE).unwrap_or(sum)
            };
            let sums = blocks.sums.iter().enumerate().map(merge).collect();
            let merged = Blocks { first: blocks.first, sums, ..Blocks::default() };
            if !merged.sums.iter().any(|sum| is_beneath(*sum)) {
                keep_found(job, piece.range.clone(), &merged);
                return Some(piece);
            }
            (path.depth, path.found) = (path.depth + 1, merged.sums.to_vec());
            piece.begin_again();
            self.read_from(lane, in_flight, now, piece, path);
            return None;
        }
        for (span, is_beneath) in blocks.runs(is_beneath) {
            let start = piece.key.offset_of(span.first);
            let end = start + u64::from(span.count) * divide::BLOCK;
            let range = start.max(piece.range.start)..end.min(piece.range.end);
            if !is_beneath {
                keep_found(job, range, &blocks.slice(span));
                continue;
            }
            let work = Work::Read { sums_only, salvage: None };
            let mut rest = Piece::new(piece.job, piece.volume, piece.key, range, work);
            (rest.is_older, rest.is_excess) = (piece.is_older, piece.is_excess);
            lane.volumes[piece.volume].layers.older += usize::from(piece.is_older);
            job.pieces += 1;
            let (view, depth) = (path.view.clone(), path.depth + 1);
            self.read_from(lane, in_flight, now, rest, Path::new(view, depth));
        }
        Some(piece)
    }
}

/// A flattening passes the cache by. It reads each block once, and nodes must be able to hold it back.
fn is_flattening(lane: &Lane, piece: &Piece) -> bool {
    lane.volumes[piece.volume].backlog.is_background
}

/// A partial write, with the block that it is to make if the clone still lacks one.
fn with_base(secret: &ChecksumKey, key: ChunkKey, partial: Write, base: &Blocks) -> Write {
    let Write::Partial { block, offset, data, .. } = partial else {
        unreachable!("only a partial write needs a base")
    };
    let mut bytes = base.data.to_vec();
    bytes.resize(BLOCK_SIZE, 0);
    bytes[offset.into()..][..data.len()].copy_from_slice(&data);
    let len = u16::try_from(data.len()).expect("it is part of a block");
    Write::Overlay { offset, len, whole: Blocks::checksummed(secret, key, block, bytes.into()) }
}

/// Undoes [`with_base`]. Like any overlay it takes space, even if it began as the end of a trim.
pub(super) fn without_base(secret: &ChecksumKey, key: ChunkKey, overlay: &Write) -> Write {
    let &Write::Overlay { offset, len, ref whole } = overlay else { return overlay.clone() };
    let (block, data) =
        (whole.first, whole.data.slice(usize::from(offset)..usize::from(offset + len)));
    let sum = Checksum::of(secret, key, block, &data);
    Write::Partial { block, offset, is_trim: false, sum, data }
}
