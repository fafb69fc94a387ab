//! The latest steps of the map, which every process keeps for those that are behind it.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_cast::Cast;
use ballast_map::{Epoch, Map};

use crate::{Signature, Steps};

/// An answer can end only where a signature is kept, which is once in about so many bytes.
const RUN_BYTES: usize = 8 << 10;

/// Consecutive steps that end at the present epoch.
#[derive(Clone, Default)]
pub struct Ring {
    runs: VecDeque<Run>,
    signature: Arc<Signature>,
    size: usize,
}

#[derive(Clone, Default)]
struct Run {
    after: Epoch,
    signature: Arc<Signature>,
    bytes: Vec<u8>,
    /// Where each step begins.
    starts: Vec<u32>,
}

impl Ring {
    /// How many bytes a monitor or a node keeps. That is room for every group to change.
    pub fn capacity_for(map: &Map) -> usize {
        (32 * map.groups.len()).max(1 << 20)
    }

    /// Of the present epoch.
    pub fn signature(&self) -> &Arc<Signature> {
        &self.signature
    }

    /// The present one.
    pub fn epoch(&self) -> Epoch {
        self.signature.reach().epoch
    }

    /// How many steps it holds.
    pub fn count(&self) -> u64 {
        self.runs.front().map_or(0, |first| self.epoch().0 - first.after.0)
    }

    /// Adds trusted steps, and keeps at most `capacity` bytes. If they do not lead on from the present
    /// epoch, it begins again with them.
    pub fn push(&mut self, steps: &Steps, capacity: usize) {
        if steps.after != self.epoch() || steps.bytes.len() > capacity {
            *self = Self::default();
        }
        self.signature = steps.signature.clone();
        if !(1..=capacity).contains(&steps.bytes.len()) {
            return;
        }
        let has_room = |run: &mut Run| run.bytes.len() + steps.bytes.len() <= RUN_BYTES;
        let open = self.runs.pop_back_if(has_room);
        let mut run = open.unwrap_or_else(|| Run { after: steps.after, ..Run::default() });
        run.signature = steps.signature.clone();
        run.bytes.reserve(steps.bytes.len());
        for step in steps.each() {
            run.starts.push(run.bytes.len().exact());
            run.bytes.extend_from_slice(step);
        }
        self.runs.push_back(run);
        self.size += steps.bytes.len();
        while self.size > capacity {
            self.size -= self.runs.pop_front().map_or(0, |run| run.bytes.len());
        }
    }

    /// How many bytes follow `have`, if all of them are kept.
    pub fn size_after(&self, have: Epoch) -> Option<usize> {
        Some(self.parts_after(have)?.map(|(bytes, _)| bytes.len()).sum())
    }

    /// The steps that lead on from `have`, if they are kept. They stop at the first signature
    /// beyond `enough` bytes.
    pub fn after(&self, have: Epoch, enough: usize) -> Option<Steps> {
        let (mut bytes, mut signature) = (Vec::new(), &self.signature);
        for (part, signed) in self.parts_after(have)? {
            bytes.extend_from_slice(part);
            signature = signed;
            if bytes.len() > enough {
                break;
            }
        }
        Some(Steps { after: have, signature: signature.clone(), bytes: bytes.into() })
    }

    /// As many of the latest steps as fit in `room` bytes, but none up to `have`.
    pub fn latest(&self, have: Epoch, mut room: usize) -> Steps {
        let mut after = self.epoch();
        for run in self.runs.iter().rev() {
            let left_out = run.starts.partition_point(|at| run.bytes.len() - *at as usize > room);
            after = Epoch(run.after.0 + left_out as u64);
            let Some(rest) = room.checked_sub(run.bytes.len()) else { break };
            room = rest;
        }
        self.after(have.clamp(after, self.epoch()), usize::MAX).expect("those are kept")
    }

    fn parts_after(&self, have: Epoch) -> Option<impl Iterator<Item = (&[u8], &Arc<Signature>)>> {
        let oldest = self.runs.front().map_or(self.epoch(), |run| run.after);
        let first = self.runs.partition_point(|run| run.signature.reach().epoch <= have);
        let parts = self.runs.range(first..).map(move |run| {
            let start = run.starts[have.0.saturating_sub(run.after.0).exact::<usize>()];
            (&run.bytes[start as usize..], &run.signature)
        });
        (oldest..=self.epoch()).contains(&have).then_some(parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::steps::tests::{Author, deletions};

    const CAPACITY: usize = 4 * RUN_BYTES;

    /// It has had about 1 kB at a time, so many times. Also returns a reader from before each.
    fn filled(times: u64) -> (Ring, Vec<Author>) {
        let (mut ring, mut author, mut readers) = (Ring::default(), Author::new(), Vec::new());
        for time in 0..times {
            readers.push(author.clone());
            ring.push(&author.write(deletions(time * 110..(time + 1) * 110)), CAPACITY);
        }
        (ring, readers)
    }

    #[test]
    fn every_answer_ends_at_a_signature_that_covers_it() {
        let (ring, readers) = filled(30);
        for reader in readers {
            let [short, long] = [0, CAPACITY].map(|it| ring.after(reader.map.epoch, it).unwrap());
            assert!(
                [&short, &long].iter().all(|it| it.are_genuine(&reader.map, &reader.signature))
            );
            assert!(short.bytes.len() <= RUN_BYTES && long.epoch() == ring.epoch());
            assert_eq!(ring.size_after(reader.map.epoch), Some(long.bytes.len()));
        }
        assert_eq!(ring.after(Epoch(u64::MAX), 0), None);
    }

    #[test]
    fn the_oldest_steps_go_once_it_is_full() {
        let (ring, readers) = filled(100);
        let most = readers.iter().find_map(|it| ring.size_after(it.map.epoch)).unwrap();
        assert!((CAPACITY - RUN_BYTES..=CAPACITY).contains(&most), "{most}");
    }

    #[test]
    fn the_latest_steps_fill_their_room_and_leave_out_what_is_known() {
        let (ring, _) = filled(17);
        for room in [0, 100, 5000, 12_000] {
            let latest = ring.latest(Epoch(0), room);
            assert!((room.saturating_sub(9)..=room).contains(&latest.bytes.len()));
            assert!(latest.epoch() == ring.epoch() && latest.decode().is_some());
        }
        let have = Epoch(ring.epoch().0 - 2);
        assert_eq!(ring.latest(have, 5000).after, have);
    }
}
