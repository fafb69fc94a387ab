//! Replays the journal, and tells a torn end from damage.
//!
//! Replay stops at the first batch that is not whole. Batches after it prove nothing, since several
//! are in flight at once. But each says how far the journal was durable when it was written, and
//! if one vouches for the batch at which replay stopped, that batch was damaged afterwards.
//!
//! Those left behind are never replayed later: their life is lower than that of the batch that
//! the next opening puts before them.

use std::collections::BTreeMap;
use std::io;

use ballast_map::GroupId;
use ballast_wire::{ChecksumKey, Position};

use crate::device::Device;
use crate::frame::{Header, Reader};
use crate::journal::Found;
use crate::layout::Shape;
use crate::record::Record;
use crate::root::Root;
use crate::state::State;

/// How often the place after the last batch is read again. A header that was misread leaves no trace.
const LOOKS_AT_END: usize = 8;

/// How the journal ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// No further batch was begun.
    Clean,
    /// One was, but it is not whole, and nothing says that it ever was.
    Torn,
    /// Records that were durable have been lost.
    CutShort,
}

pub struct Replay<'a> {
    reader: Reader<'a>,
    shape: Shape,
    found: Found,
    /// A record was not one that the store could have written.
    has_refused: bool,
    /// The batches that were written after the place at which replay stopped, in order.
    later: Vec<Header>,
}

impl<'a> Replay<'a> {
    pub fn new(device: &'a mut dyn Device, root: &Root) -> Self {
        let (shape, point) = (root.shape, root.point);
        let reader = Reader::new(device, shape.journal(), root.salt, shape.sector_size as u64);
        let (start, last, life) = (point.journal, point.ticket, point.life);
        Self {
            reader,
            shape,
            found: Found { start, end: start, last, life },
            has_refused: false,
            later: Vec::new(),
        }
    }

    pub fn apply(&mut self, state: &mut State) -> io::Result<()> {
        while let Some(records) = self.next_batch(&state.checksum_key)? {
            for record in records {
                self.has_refused |= !state.replay(record);
                self.found.last.0 += 1;
            }
        }
        Ok(())
    }

    /// Searches the rest of the ring.
    pub fn finish(&mut self) -> io::Result<(Found, End)> {
        let Found { start, end, life, .. } = self.found;
        let (mut is_cut_short, mut is_torn) = (self.has_refused, false);
        for position in (end..start + self.shape.journal_bytes).step_by(self.shape.sector_size) {
            if let Some(header) = self.reader.header(position % self.shape.journal_bytes)? {
                let stamp = header.stamp();
                is_cut_short |= stamp.life >= life && stamp.mark > end;
                is_torn |= stamp.life >= life && stamp.position >= end;
                if stamp.position == position && stamp.life >= self.found.life {
                    self.later.push(header);
                }
                self.found.life = self.found.life.max(stamp.life);
            }
        }
        for _ in 0..LOOKS_AT_END {
            self.reader.forget()?;
            is_torn |= self.next_header()?.is_some();
        }
        let end = match (is_cut_short, is_torn) {
            (true, _) => End::CutShort,
            (false, true) => End::Torn,
            (false, false) => End::Clean,
        };
        Ok((self.found, end))
    }

    /// The positions that the batches beyond the damage show to have been committed.
    pub fn later_commits(
        &mut self,
        secret: &ChecksumKey,
    ) -> io::Result<BTreeMap<GroupId, Position>> {
        let (mut commits, mut appended, mut next) = (BTreeMap::new(), BTreeMap::new(), 0);
        for header in &self.later {
            let position = header.stamp().position;
            let Some(records) =
                self.reader.items(secret, position % self.shape.journal_bytes, header)?
            else {
                continue;
            };
            // A lost batch may have put other entries in their places.
            if std::mem::replace(&mut next, position + header.bytes(self.shape.sector_size as u64))
                != position
            {
                appended.clear();
            }
            for record in records {
                match record {
                    Record::Append { group, entry, .. } | Record::Place { group, entry, .. } => {
                        appended.insert((group, entry.position.sequence), entry.position);
                    }
                    Record::Commit { group, sequence } => {
                        commits.extend(appended.get(&(group, sequence)).map(|it| (group, *it)));
                    }
                    _ => {}
                }
            }
        }
        Ok(commits)
    }

    fn next_header(&mut self) -> io::Result<Option<Header>> {
        let Found { start, end, life, .. } = self.found;
        let sector = self.shape.sector_size as u64;
        Ok(self.reader.header(end % self.shape.journal_bytes)?.filter(|header| {
            header.stamp().position == end
                && header.stamp().life >= life
                && end + header.bytes(sector) <= start + self.shape.journal_bytes
        }))
    }

    fn next_batch(&mut self, secret: &ChecksumKey) -> io::Result<Option<Vec<Record>>> {
        let (end, sector) = (self.found.end, self.shape.sector_size as u64);
        let Some(header) = self.next_header()? else { return Ok(None) };
        let records = self.reader.items(secret, end % self.shape.journal_bytes, &header)?;
        if records.is_some() {
            (self.found.end, self.found.life) = (end + header.bytes(sector), header.stamp().life);
        }
        Ok(records)
    }
}
