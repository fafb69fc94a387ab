//! The guest's memory, reached only through checked, volatile accesses.
//!
//! Once an access has faulted, the memory is *lost*: that access and every later one fail. So no
//! request is submitted or answered with bytes that were not the guest's.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ballast_cast::Cast;
use vm_memory::{
    Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryError, GuestMemoryMmap,
    GuestMemoryRegion, GuestRegionMmap, MmapRegion,
};

use crate::dirty::{DirtyLog, log_len};
use crate::fault;
use crate::quota::Usage;

pub const MAX_REGIONS: usize = 256;

/// An address that the guest has no memory at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an address lies outside the guest's memory")]
pub struct BadAddress;

impl From<GuestMemoryError> for BadAddress {
    fn from(_: GuestMemoryError) -> Self {
        Self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Region {
    pub guest: u64,
    pub size: u64,
    /// Where the front end has it mapped. Rings are described by such addresses.
    pub front_end: u64,
    pub file_offset: u64,
}

#[derive(Default)]
pub struct Memory {
    mapped: GuestMemoryMmap,
    regions: Vec<Region>,
    log: DirtyLog,
    /// Our own addresses of the regions and the log.
    mappings: Vec<Range<usize>>,
    is_lost: Cell<bool>,
}

fn map(file: OwnedFd, offset: u64, size: u64) -> io::Result<MmapRegion> {
    let file = File::from(file);
    let found = file.metadata()?;
    if found.is_file() && offset.checked_add(size).is_none_or(|end| end > found.len()) {
        return Err(io::Error::other("a region reaches past the end of its file"));
    }
    let system = rustix::fs::fstatfs(&file)?;
    if system.f_type == libc::HUGETLBFS_MAGIC && !size.is_multiple_of(found.blksize()) {
        // It could be neither replaced nor unmapped.
        return Err(io::Error::other("a region ends within a huge page"));
    }
    MmapRegion::from_file(FileOffset::new(file, offset), size.exact::<usize>())
        .map_err(io::Error::other)
}

/// The [`identity`] of a file, and an offset in it.
pub type Place = ((u64, u64), u64);

/// Its device and inode.
pub fn identity(file: &File) -> Option<(u64, u64)> {
    file.metadata().map(|it| (it.dev(), it.ino())).ok()
}

impl Memory {
    pub fn add(&mut self, region: Region, file: OwnedFd) -> io::Result<()> {
        if self.regions.len() == MAX_REGIONS {
            return Err(io::Error::other("too many regions"));
        }
        let mapping = map(file, region.file_offset, region.size)?;
        let mapping = GuestRegionMmap::new(mapping, GuestAddress(region.guest))
            .ok_or_else(|| io::Error::other("a region wraps around"))?;
        self.mapped = self.mapped.insert_region(Arc::new(mapping)).map_err(io::Error::other)?;
        self.regions.push(region);
        self.list_mappings();
        Ok(())
    }

    pub fn remove(&mut self, region: Region) -> io::Result<()> {
        let without = self.mapped.remove_region(GuestAddress(region.guest), region.size);
        self.mapped = without.map_err(io::Error::other)?.0;
        self.regions.retain(|kept| kept.guest != region.guest);
        self.list_mappings();
        Ok(())
    }

    /// Each region, with the file that it is mapped from.
    pub fn files(&self) -> impl Iterator<Item = (Region, &File)> {
        self.regions.iter().map(|region| {
            let mapping = self.mapped.find_region(GuestAddress(region.guest));
            (
                *region,
                mapping.and_then(|it| it.file_offset()).expect("it is mapped from a file").file(),
            )
        })
    }

    /// Makes way for a new table of regions, and returns those of them that are not yet mapped.
    /// Unmapping a large region takes long, and a table is sent whenever a guest resumes.
    pub fn keep_only(&mut self, mut table: Vec<(Region, File)>) -> io::Result<Vec<(Region, File)>> {
        let mut unwanted = Vec::new();
        for (region, file) in self.files() {
            let is_same = |(new, its): &(Region, File)| {
                *new == region && identity(its).is_some_and(|it| Some(it) == identity(file))
            };
            match table.iter().position(is_same) {
                Some(place) => drop(table.swap_remove(place)),
                None => unwanted.push(region),
            }
        }
        unwanted.into_iter().try_for_each(|region| self.remove(region))?;
        Ok(table)
    }

    pub fn is_logging(&self) -> bool {
        self.log.is_on
    }

    pub fn log(&self) -> Option<&MmapRegion> {
        self.log.bits.as_ref()
    }

    pub fn set_log(&mut self, file: OwnedFd, offset: u64, len: u64) -> io::Result<()> {
        self.log.bits = (len > 0).then(|| map(file, offset, len)).transpose()?;
        self.list_mappings();
        Ok(())
    }

    pub fn set_logging(&mut self, is_on: bool) {
        self.log.is_on = is_on;
    }

    /// Has [`Memory::report_more`] mark every page as dirty.
    pub fn doubt_every_page(&mut self) {
        self.log.unreported = Some(0);
    }

    /// Says that the log, if there is one, lacks nothing.
    pub fn trust_log(&mut self) {
        self.log.unreported.take_if(|_| self.log.bits.is_some());
    }

    /// Marks some of the pages that are in doubt, or returns false if there is nothing to do.
    pub fn report_more(&mut self) -> bool {
        let regions = self.regions.iter().map(|it| it.guest..it.guest.saturating_add(it.size));
        let Some(piece) = self.log.next_unreported(regions) else { return false };
        self.mark(piece);
        !self.is_lost()
    }

    /// Marks pages as dirty. A fault shows in [`Memory::is_lost`].
    pub fn mark(&self, addresses: Range<u64>) {
        let _ = self.access(|| {
            self.log.mark(addresses);
            Ok(())
        });
    }

    /// Whether the front end has taken note of every change that was marked at these addresses.
    pub fn is_collected(&self, addresses: Range<u64>) -> bool {
        self.access(|| Ok(self.log.is_collected(addresses))) == Ok(true)
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.get()
    }

    pub fn usage(&self) -> Usage {
        self.mappings.iter().fold(Usage::NONE, |usage, it| usage.with_mapping(it.len() as u64))
    }

    /// With a log, and another that replaces it. QEMU needs no more to migrate the guest.
    pub fn usage_in_migration(&self) -> Usage {
        let regions = self.regions.iter().fold(Usage::NONE, |all, it| all.with_mapping(it.size));
        let end = self.regions.iter().map(|it| it.guest.saturating_add(it.size)).max();
        let log = log_len(end.unwrap_or(0));
        regions.with_mapping(log).with_mapping(log)
    }

    fn list_mappings(&mut self) {
        let regions = self.mapped.iter().map(|region| &**region);
        let span = |it: &MmapRegion| it.as_ptr().addr()..it.as_ptr().addr() + it.size();
        self.mappings = regions.chain(&self.log.bits).map(span).collect();
    }

    /// The guest's address for one of the front end's.
    pub fn translate(&self, address: u64) -> Result<u64, BadAddress> {
        let within = |region: &Region| {
            let offset = address.checked_sub(region.front_end).filter(|&at| at < region.size)?;
            Some(region.guest + offset)
        };
        self.regions.iter().find_map(within).ok_or(BadAddress)
    }

    /// Where one of the front end's addresses is, in terms that every device would use.
    pub fn place_of(&self, address: u64) -> Option<Place> {
        self.files().find_map(|(region, file)| {
            let offset = address.checked_sub(region.front_end).filter(|&at| at < region.size)?;
            Some((identity(file)?, region.file_offset.wrapping_add(offset)))
        })
    }

    pub fn check(&self, address: u64, len: usize) -> Result<(), BadAddress> {
        let is_mapped = address.checked_add(len as u64).is_some()
            && self.mapped.check_range(GuestAddress(address), len);
        is_mapped.then_some(()).ok_or(BadAddress)
    }

    pub fn read(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        self.access(|| self.mapped.read_slice(into, GuestAddress(address)))
    }

    pub fn write(&self, address: u64, bytes: &[u8]) -> Result<(), BadAddress> {
        self.change(address, bytes.len(), |at| self.mapped.write_slice(bytes, at))
    }

    pub fn load(&self, address: u64) -> Result<u16, BadAddress> {
        self.access(|| self.mapped.load(GuestAddress(address), Ordering::Acquire)).map(u16::from_le)
    }

    pub fn store(&self, address: u64, value: u16) -> Result<(), BadAddress> {
        self.change(address, 2, |at| self.mapped.store(value.to_le(), at, Ordering::Release))
    }

    pub fn load_word(&self, address: u64) -> Result<u32, BadAddress> {
        self.access(|| self.mapped.load(GuestAddress(address), Ordering::Acquire)).map(u32::from_le)
    }

    pub fn store_word(&self, address: u64, value: u32) -> Result<(), BadAddress> {
        self.change(address, 4, |at| self.mapped.store(value.to_le(), at, Ordering::Release))
    }

    fn change(
        &self,
        address: u64,
        len: usize,
        change: impl FnOnce(GuestAddress) -> Result<(), GuestMemoryError>,
    ) -> Result<(), BadAddress> {
        self.access(|| {
            change(GuestAddress(address))?;
            self.log.mark(address..address + len as u64);
            Ok(())
        })
    }

    fn access<T>(
        &self,
        access: impl FnOnce() -> Result<T, GuestMemoryError>,
    ) -> Result<T, BadAddress> {
        if self.is_lost() {
            return Err(BadAddress);
        }
        // SAFETY: the list follows every change of our mappings, which only `vm_memory` touches.
        let result = unsafe { fault::survive(&self.mappings, access) };
        self.is_lost.set(result.is_none());
        Ok(result.ok_or(BadAddress)??)
    }
}
