//! Telling the monitor what a volume's layers hold in this group, for a diff or for its usage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{BLOCK_SIZE, ChunkKey, SEGMENT_SIZE, Span, Time, VolumeId};
use ballast_store::{Segment, Want};
use ballast_wire::layers::{CHANGE_GRAIN, Census, CensusTopic, GroupCount, Stack};
use ballast_wire::{Blocks, Checksum};

use crate::context::Context;
use crate::group::Replica;
use crate::reads::LayeredRead;
use crate::reads::Reader;

/// For each count.
const MAX_READING: usize = 4;
/// With more reads of the store than this under way, a count has one, so that all can stop soon.
const FEW_READS: usize = 128;
/// The monitor asks again for any that is turned away.
const MAX_COUNTS: usize = 16;
/// No more reads are begun after this long, and the monitor ends its page where they stopped.
const MAX_READING_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::group) struct Counts(Vec<Count>);

struct Count {
    token: u64,
    /// Tells its reads from those of an earlier count for the same question.
    reader: u64,
    volume: VolumeId,
    topic: CensusTopic,
    /// It begins once this entry is applied: a write of an ended gateway may still be in the tail.
    after: u64,
    /// The chunks whose checksums are still to be read, last first, and when it began.
    unread: Option<(Arc<Stack>, Vec<u32>, Time)>,
    reading: usize,
    found: Vec<(u32, u64)>,
}

impl Counts {
    pub fn begin(&mut self, cx: &mut Context, replica: &Replica, census: &Census) {
        let Census { token, volume, ref topic, .. } = *census;
        if self.0.len() < MAX_COUNTS && self.0.iter().all(|count| count.token != token) {
            let (reader, topic, after) = (cx.token(), topic.clone(), replica.last(cx).sequence);
            let (unread, reading, found) = Default::default();
            self.0.push(Count { token, reader, volume, topic, after, unread, reading, found });
        }
    }

    pub fn handle_read(&mut self, reader: u64, index: u32, blocks: &Blocks) {
        let Some(count) = self.0.iter_mut().find(|count| count.reader == reader) else { return };
        count.reading -= 1;
        if let CensusTopic::Written { .. } = count.topic {
            let segments = blocks.span().segments();
            return count.found.extend(segments.map(|(at, _)| (at.into(), blocks.written_in(at))));
        }
        let grain_blocks = usize::try_from(CHANGE_GRAIN).expect("it is small") / BLOCK_SIZE;
        let grains = blocks.sums.chunks(grain_blocks).enumerate();
        let changed = grains.filter(|(_, sums)| sums.iter().any(|sum| *sum != Checksum::HOLE));
        count.found.push((index, changed.fold(0, |bits, (grain, _)| bits | 1 << grain)));
    }

    /// For an active group.
    pub fn advance(&mut self, cx: &mut Context, replica: &Replica) {
        self.0.retain_mut(|count| {
            if replica.log(cx).commit.sequence < count.after || !count.advance(cx, replica) {
                return true;
            }
            let groups =
                cx.news.censuses.entry((count.token, cx.map().group_bits_on(cx.id))).or_default();
            let stopped_at =
                count.unread.as_ref().and_then(|(_, unread, _)| unread.last().copied());
            let found = std::mem::take(&mut count.found);
            groups.push(GroupCount { group: replica.id, found, stopped_at });
            false
        });
    }
}

impl Count {
    /// Returns whether it is finished.
    fn advance(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        let volume = self.volume;
        let chunks_from = |first| {
            let keys = cx.store.chunks_from(replica.id, ChunkKey::new(volume, first));
            keys.map(|(key, _)| key).take_while(|key| key.volume == volume)
        };
        let range = match &self.topic {
            CensusTopic::Changes { layers, first, last } => Some((layers, *first, *last)),
            CensusTopic::Written { layers, index } => Some((layers, *index, *index)),
            CensusTopic::Usage => None,
        };
        let Some((layers, first, last)) = range else {
            let mut bytes = BTreeMap::new();
            // A chunk that only masks costs nothing until chunks are what fills the disk.
            let least = usize::from(cx.store.taken_segments() > cx.store.used_segments());
            for key in chunks_from(0) {
                let stored = cx.store.segments(key).into_iter().filter(|it| *it == Segment::Stored);
                *bytes.entry(key.layer).or_default() +=
                    stored.count().max(least) as u64 * SEGMENT_SIZE;
            }
            self.found.extend(bytes);
            return true;
        };
        let (stack, unread, began) = self.unread.get_or_insert_with(|| {
            let keys = chunks_from(first).filter(|key| layers.contains(key.layer));
            let mut changed = keys.map(|key| key.index).peekable();
            let mut touched: Vec<_> =
                std::iter::from_fn(|| changed.next_if(|it| *it <= last)).collect();
            touched.dedup();
            touched.reverse();
            // The next page need not begin before the first change that some group has in it.
            if let CensusTopic::Changes { .. } = self.topic {
                self.found.extend(changed.next().map(|index| (index, 0)));
            }
            (Arc::new(Stack { layers: layers.clone(), ..Stack::default() }), touched, cx.now)
        });
        let most = |cx: &Context| if cx.reads.len() < FEW_READS { MAX_READING } else { 1 };
        while self.reading < most(cx)
            && cx.now - *began < MAX_READING_TIME
            && let Some(index) = unread.pop()
        {
            self.reading += 1;
            let (group, key, stack) = (replica.id, ChunkKey::new(volume, index), stack.clone());
            let reader = Reader::Census { token: self.reader, index };
            LayeredRead { group, reader, key, stack, span: Span::WHOLE, want: Want::Sums }
                .begin(cx);
        }
        self.reading == 0
    }
}
