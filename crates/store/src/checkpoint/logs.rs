//! A checkpoint's fourth step: write every log, as the records that would make it.
//!
//! Tails go too. That is how a stalled group's entries outlive the journal.

use std::sync::Arc;

use ballast_map::{Epoch, Format};
use serde::{Deserialize, Serialize};

use super::{Boundary, Step};
use crate::claims::Claims;
use crate::frame::{Builder, Header, Stamp};
use crate::layout::{BLOCK, Shape};
use crate::ops::Purpose;
use crate::record::Record;
use crate::state::SharedLogs;
use crate::{Core, Log, pacing};

/// A frame this long takes no more records.
const FULL_BYTES: usize = 60 << 10;

/// What the root says of the logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogsRoot {
    pub bytes: u64,
    /// Of every frame's CRC, so that a frame which was never written is missed.
    pub digest: u64,
}

impl LogsRoot {
    /// Of the checkpoint with this number.
    pub fn stream(number: u64, salt: u64) -> u64 {
        salt ^ !number
    }

    pub fn add(&mut self, frame: &Header) {
        self.digest = self.digest.wrapping_add(frame.crc());
        self.bytes += frame.bytes(BLOCK);
    }
}

#[derive(Debug)]
pub struct LogWriter {
    pub root: LogsRoot,
    logs: SharedLogs,
    /// That of the root which will name them.
    format: Format,
    /// As they were at the boundary, less the extents that have been written down.
    claims: Claims,
    /// How many records of the last log are written.
    records: usize,
    /// Written before any more of the logs, from the last. At first, what the disk keeps of the map.
    next: Vec<Record>,
}

impl LogWriter {
    pub(super) fn new(boundary: &mut Boundary, shape: &Shape, format: Format) -> Self {
        let (logs, claims) =
            (std::mem::take(&mut boundary.logs), std::mem::take(&mut boundary.claims));
        let rewrites =
            Some(std::mem::take(&mut boundary.rewrites)).filter(|it| it.latest() > Epoch(0));
        let rewrites = rewrites.map(|it| Record::Rewrites(Box::new(Arc::unwrap_or_clone(it))));
        let of_map = boundary.signature.take().map(Record::Signature).into_iter().chain(rewrites);
        let deletions = std::mem::take(&mut boundary.deletions).checkpoint(shape.deletion_bytes());
        let of_map = of_map.chain(deletions.into_iter().rev().map(Record::Deletions));
        Self { root: LogsRoot::default(), logs, claims, format, records: 0, next: of_map.collect() }
    }

    /// Writes one frame, for the checkpoint with this number.
    pub fn step(&mut self, number: u64, salt: u64, core: &mut Core) -> Step {
        let mut frame = Builder::default();
        while frame.len() < FULL_BYTES
            && let Some(mut record) = self.next_record()
        {
            frame.push(&mut record);
        }
        let (area, position) = (core.layout.shape.logs(number), self.root.bytes);
        if frame.is_empty() {
            return Step::Done;
        } else if area.start + position + frame.bytes(BLOCK) > area.end {
            return Step::Overflow;
        }
        let stream = LogsRoot::stream(number, salt);
        let stamp = Stamp { stream, position, life: core.journal.life(), mark: 0 };
        let (header, parts) = frame.finish(stamp, BLOCK, &mut core.ops.scratch);
        let cost = pacing::cost((header.bytes(BLOCK) / BLOCK) as usize);
        core.ops.write(Purpose::Checkpoint(cost), area.start + position, parts);
        self.root.add(&header);
        Step::Wrote(cost)
    }

    fn next_record(&mut self) -> Option<Record> {
        if let Some(record) = self.next.pop() {
            return Some(record);
        }
        let &(group, ref log) = self.logs.last()?;
        let record = match self.records.checked_sub(1).map(|at| log.tail[at].clone()) {
            None => {
                let Log { state, commit, ref requests, is_suspect, has_damage, .. } = **log;
                if !log.disputes.is_empty() {
                    self.next.push(Record::SetDisputes { group, disputes: log.disputes.clone() });
                }
                let notes = log.kept.iter().rev().cloned();
                self.next.extend(notes.map(|(key, sums)| Record::Keep { group, key, sums }));
                if !log.gaps.is_empty() {
                    self.next.push(Record::SetGaps { group, gaps: log.gaps.clone() });
                }
                if log.lacks.is_some() {
                    self.next.push(Record::SetLacks { group, lacks: log.lacks });
                }
                if let Some(reach) = log.reach.filter(|_| self.format >= Format::NINE) {
                    self.next.push(Record::NoteReach { group, reach });
                }
                Record::Reset {
                    group,
                    state,
                    commit,
                    requests: requests.clone(),
                    is_suspect,
                    has_damage,
                }
            }
            Some(entry) => match self.claims.holding(&entry) {
                Some(holding) => Record::Place { group, entry, extent: holding.extent },
                None => {
                    let kept = |segment| {
                        let claim = self.claims.segments.get_mut(&(entry.key, segment))?;
                        Some((segment, claim.extent.take()?))
                    };
                    let grants = entry.op.stored_segments().filter_map(kept).collect();
                    Record::Append { group, entry, grants }
                }
            },
        };
        self.records += 1;
        if self.records > log.tail.len() {
            self.logs.pop();
            self.records = 0;
        }
        Some(record)
    }
}
