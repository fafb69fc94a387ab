//! Cutting a command into pieces, each of which one node can take in one message.

use std::ops::Range;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, CHUNK_BLOCKS, CHUNK_SIZE, ChunkKey, Span};
use ballast_wire::client::Write;
use ballast_wire::{Blocks, Checksum, ChecksumKey};
use bytes::Bytes;

use super::job::Kind;

pub const BLOCK: u64 = BLOCK_SIZE as u64;
pub static ZEROES: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// The first piece of `rest`. It stays within one chunk, and within `max_blocks` if it has data.
/// A write's piece is either whole blocks or part of one.
pub fn first_piece(kind: &Kind, rest: Range<u64>, max_blocks: u16) -> Range<u64> {
    let blocks = match kind {
        Kind::Read(_) | Kind::Write(_) => max_blocks,
        Kind::Status(_) | Kind::Zero | Kind::Damage => CHUNK_BLOCKS,
    };
    let block_start = rest.start - rest.start % BLOCK;
    let chunk_end = (rest.start / CHUNK_SIZE + 1) * CHUNK_SIZE;
    let most = u64::from(blocks) * BLOCK;
    // A long command is cut at round offsets, since a node writes a whole aligned piece only once.
    let skew = if rest.end - rest.start >= 2 * most { block_start % most } else { 0 };
    let end = rest.end.min(chunk_end).min(block_start + most - skew);
    if !kind.is_write() {
        rest.start..end
    } else if rest.start != block_start || end - rest.start < BLOCK {
        rest.start..end.min(block_start + BLOCK)
    } else {
        rest.start..end - end % BLOCK
    }
}

/// The blocks that a piece touches.
pub fn span_of(piece: &Range<u64>) -> Span {
    let count = piece.end.div_ceil(BLOCK) - piece.start / BLOCK;
    Span { first: (piece.start % CHUNK_SIZE / BLOCK) as u16, count: count.exact::<u16>() }
}

/// Checksums a piece of a write. Without `data` it is zeroed.
pub fn write_of(
    secret: &ChecksumKey,
    key: ChunkKey,
    piece: &Range<u64>,
    data: Option<Bytes>,
) -> Write {
    let (span, len) = (span_of(piece), (piece.end - piece.start).exact::<usize>());
    if len < BLOCK_SIZE {
        let is_trim = data.is_none();
        let data = data.unwrap_or_else(|| Bytes::from_static(&ZEROES[..len]));
        let (block, offset) = (span.first, (piece.start % BLOCK) as u16);
        return Write::Partial {
            block,
            offset,
            is_trim,
            sum: Checksum::of(secret, key, block, &data),
            data,
        };
    }
    data.map_or(Write::Zero(span), |data| {
        Write::Blocks(Blocks::checksummed(secret, key, span.first, data))
    })
}

#[cfg(test)]
mod tests {
    use ballast_wire::MAX_BLOCKS;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_fit_a_message_and_writes_never_mix_parts_with_wholes(
            start in CHUNK_SIZE - 300_000..CHUNK_SIZE + 9000,
            len in 1..600_000u64,
        ) {
            for kind in [Kind::Read(Default::default()), Kind::Write(Bytes::new()), Kind::Zero] {
                let mut rest = start..start + len;
                while !rest.is_empty() {
                    let piece = first_piece(&kind, rest.clone(), MAX_BLOCKS);
                    let span = span_of(&piece);
                    prop_assert!(!piece.is_empty() && piece.end <= rest.end && span.is_valid());
                    prop_assert!(span.count <= MAX_BLOCKS || matches!(kind, Kind::Zero));
                    let is_whole = piece.end - piece.start == u64::from(span.count) * BLOCK;
                    prop_assert!(is_whole || span.count == 1 || !kind.is_write());
                    rest.start = piece.end;
                }
            }
        }
    }
}
