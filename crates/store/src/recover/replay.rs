//! Replays the journal, and tells a torn end from damage.
//!
//! Replay stops at the first batch that is not whole. Batches after it prove nothing, since several
//! are in flight at once. But each says how far the journal was durable when it was written, and
//! if one vouches for the batch at which replay stopped, that batch was damaged afterwards. If only tenants'
//! bytes are wrong in it, replay goes on, with marks of damage in their place. So it does past a single wrong
//! bit in its header or its records, which their CRCs locate.
//!
//! Those left behind are never replayed later: their life is lower than that of the batch that
//! the next opening puts before them.

use std::collections::BTreeMap;
use std::io;

use ballast_map::GroupId;
use ballast_wire::{ChecksumKey, Position};

use crate::device::Device;
use crate::frame::{Header, Items, Reader};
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

/// Each log's commit point, by records that can be read but not applied.
pub type Commits = BTreeMap<GroupId, Position>;

pub struct Replay<'a> {
    reader: Reader<'a>,
    shape: Shape,
    found: Found,
    /// A record has lost some bytes, or was not one that the store could have written.
    is_damaged: bool,
    /// Every header in the ring, with its place, from the first batch that was not whole.
    rest: Option<Vec<(u64, Header)>>,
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
            is_damaged: false,
            rest: None,
            later: Vec::new(),
        }
    }

    pub fn apply(&mut self, state: &mut State) -> io::Result<()> {
        while let Some(Items { items, mut rotten }) = self.next_batch(&state.checksum_key)? {
            for (at, record) in items.into_iter().enumerate() {
                if let (Some(sums), Record::Append { entry, .. }) = (rotten.remove(&at), &record) {
                    state.rotten.insert((entry.key, entry.position), sums);
                }
                self.is_damaged |= !state.replay(record);
                self.found.last.0 += 1;
            }
        }
        Ok(())
    }

    /// Searches the rest of the ring.
    pub fn finish(&mut self) -> io::Result<(Found, End)> {
        let Found { end, life, .. } = self.found;
        let (is_cut_short, mut is_torn) = (self.is_next_vouched_for()? || self.is_damaged, false);
        let mut highest_life = life;
        for &(position, header) in self.rest.iter().flatten().filter(|it| it.0 >= end) {
            let stamp = header.stamp();
            is_torn |= stamp.life >= life && stamp.position >= end;
            if stamp.position == position && stamp.life >= highest_life {
                self.later.push(header);
            }
            highest_life = highest_life.max(stamp.life);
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
        Ok((Found { life: highest_life, ..self.found }, end))
    }

    /// Whether some later batch says that the one at which replay has stopped was durable.
    fn is_next_vouched_for(&mut self) -> io::Result<bool> {
        let (Found { start, end, .. }, ring) = (self.found, self.shape.journal_bytes);
        if self.rest.is_none() {
            let (mut rest, mut position) = (Vec::new(), end);
            while position < start + ring {
                let hole = self.reader.hole(position % ring);
                if hole == 0 {
                    rest.extend(self.reader.header(position % ring)?.map(|it| (position, it)));
                }
                position += hole.max(self.shape.sector_size as u64);
            }
            self.rest = Some(rest);
        }
        let mut stamps = self.rest.iter().flatten().map(|(_, header)| header.stamp());
        Ok(stamps.any(|stamp| stamp.life >= self.found.life && stamp.mark > end))
    }

    /// Adds the positions that the batches beyond the damage show to have been committed.
    pub fn later_commits(&mut self, secret: &ChecksumKey, commits: &mut Commits) -> io::Result<()> {
        let (mut appended, mut next) = (BTreeMap::new(), 0);
        for header in &self.later {
            let position = header.stamp().position;
            let Some(Items { items: records, .. }) =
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
        Ok(())
    }

    fn is_next(&self, header: &Header) -> bool {
        let Found { start, end, life, .. } = self.found;
        header.stamp().position == end
            && header.stamp().life >= life
            && end + header.bytes(self.shape.sector_size as u64) <= start + self.shape.journal_bytes
    }

    fn next_header(&mut self) -> io::Result<Option<Header>> {
        let header = self.reader.header(self.found.end % self.shape.journal_bytes)?;
        Ok(header.filter(|header| self.is_next(header)))
    }

    fn next_batch(&mut self, secret: &ChecksumKey) -> io::Result<Option<Items<Record>>> {
        let (end, sector) = (self.found.end, self.shape.sector_size as u64);
        let at = end % self.shape.journal_bytes;
        let mut found = match self.next_header()? {
            Some(header) => self.reader.items(secret, at, &header)?.map(|items| (header, items)),
            None => None,
        };
        let is_whole = found.as_ref().is_some_and(|(_, items)| items.rotten.is_empty());
        if !is_whole && !self.is_next_vouched_for()? {
            return Ok(None);
        }
        if found.is_none() {
            found = self.reader.mended(secret, at)?.filter(|(header, _)| self.is_next(header));
        }
        let Some((header, items)) = found else { return Ok(None) };
        self.is_damaged |= !is_whole;
        (self.found.end, self.found.life) = (end + header.bytes(sector), header.stamp().life);
        Ok(Some(items))
    }
}
