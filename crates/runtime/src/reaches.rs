//! Keeps the [`Reach`] of each of a node's groups in the host's memory, beside its [marker](crate::MarkerFile).
//!
//! The file is a row of mapped slots, so bringing one up to date is two plain stores. It counts only
//! while the marker does, and is swept away with it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{ptr, slice};

use ballast_cast::Cast;
use ballast_map::{Epoch, PoolId};
use ballast_wire::Position;
use ballast_wire::old_disks::Reach;
use rustc_hash::FxHashMap;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// Twice as many as a store has logs, for the groups that have split since.
const MAX_SLOTS: usize = 1 << 19;
const MAPPED_BYTES: usize = MAX_SLOTS * size_of::<Slot>();

#[repr(C)]
struct Slot {
    /// The group's number, with a one above its bits, and its pool in the upper half. Zero while the slot is empty.
    name: AtomicU64,
    interval: AtomicU64,
    sequence: AtomicU64,
}

/// Only the holder of the marker's lock may have it open.
pub struct ReachFile {
    file: File,
    first: *mut Slot,
    /// How many slots the file has. The mapping goes on beyond them.
    len: usize,
    places: FxHashMap<u64, usize>,
}

// SAFETY: `first` points into a mapping that it owns, and that belongs to no thread.
unsafe impl Send for ReachFile {}

impl ReachFile {
    pub(crate) fn open(path: &Path, is_outdated: bool) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(is_outdated).open(path)?;
        let len = (file.metadata()?.len().clamped::<usize>() / size_of::<Slot>()).min(MAX_SLOTS);
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no other memory is affected.
        let first =
            unsafe { mmap(ptr::null_mut(), MAPPED_BYTES, access, MapFlags::SHARED, &file, 0)? };
        let mut opened = Self { file, first: first.cast(), len, places: FxHashMap::default() };
        let names = opened.slots().iter().map(|slot| slot.name.load(Ordering::Relaxed));
        opened.places = names.zip(0..).collect();
        Ok(opened)
    }

    /// All that has been kept, by this process and those before it.
    pub fn read(&self) -> Vec<Reach> {
        let reach = |slot: &Slot| {
            let name = slot.name.load(Ordering::Relaxed);
            let (pool, name) =
                (PoolId((name >> u32::BITS).try_into().ok()?), name.wrapped::<u32>());
            let bits = name.checked_ilog2()?;
            let interval = Epoch(slot.interval.load(Ordering::Relaxed));
            let position = Position { interval, sequence: slot.sequence.load(Ordering::Relaxed) };
            Some(Reach {
                group: pool.group(name - (1 << bits)),
                group_bits: bits.exact(),
                position,
            })
        };
        self.slots().iter().filter_map(reach).collect()
    }

    /// Death between these stores leaves the last position or, in a new interval, one of the last interval.
    pub fn keep(&mut self, Reach { group, group_bits, position }: Reach) -> io::Result<()> {
        let name =
            u64::from(group.pool().0) << u32::BITS | 1 << group_bits | u64::from(group.number());
        let place = match self.places.get(&name) {
            Some(place) => *place,
            None => self.add_slot(name)?,
        };
        let slot = &self.slots()[place];
        slot.sequence.store(position.sequence, Ordering::Release);
        slot.interval.store(position.interval.0, Ordering::Release);
        slot.name.store(name, Ordering::Release);
        Ok(())
    }

    /// Empties every slot.
    pub fn clear(&mut self) {
        self.slots().iter().for_each(|slot| slot.name.store(0, Ordering::Release));
    }

    fn add_slot(&mut self, name: u64) -> io::Result<usize> {
        let place = self.len;
        if place == MAX_SLOTS {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        // Written before it is touched, so that a full file system gives an error and not a signal.
        self.file.write_all_at(&[0; size_of::<Slot>()], (place * size_of::<Slot>()) as u64)?;
        self.places.insert(name, place);
        self.len += 1;
        Ok(place)
    }

    fn slots(&self) -> &[Slot] {
        // SAFETY: they are mapped, aligned and inside the file, and any bytes are valid slots.
        unsafe { slice::from_raw_parts(self.first, self.len) }
    }
}

impl Drop for ReachFile {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `open` made, and nothing borrows it any more.
        unsafe { munmap(self.first.cast(), MAPPED_BYTES).ok() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_reach_of_each_group_outlives_the_process_but_not_the_marker() {
        let dir = tempfile::tempdir().unwrap();
        let open = |is_outdated| ReachFile::open(&dir.path().join("reaches"), is_outdated).unwrap();
        let reach = |group_bits, sequence| {
            let position = Position { interval: Epoch(3), sequence };
            Reach { group: PoolId(3).group(0), group_bits, position }
        };
        for it in [reach(0, 1), reach(4, 2), reach(0, 3)] {
            open(false).keep(it).unwrap();
        }
        assert_eq!(open(false).read(), [reach(0, 3), reach(4, 2)]);
        let mut file = open(false);
        file.clear();
        file.keep(reach(0, 1)).unwrap();
        assert_eq!(open(false).read(), [reach(0, 1)]);
        assert_eq!(open(true).read(), []);
    }
}
