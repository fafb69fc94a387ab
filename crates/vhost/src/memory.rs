//! The guest's memory, reached only through checked, volatile accesses.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use ballast_cast::Cast;
use vm_memory::{
    Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryError, GuestMemoryMmap,
    GuestMemoryRegion, GuestRegionMmap, MmapRegion, VolatileMemory,
};

pub const MAX_REGIONS: usize = 256;
/// One bit of the log of dirty pages stands for this much.
const LOG_PAGE: u64 = 4096;

/// An address that the guest has no memory at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an address lies outside the guest's memory")]
pub struct BadAddress;

impl From<GuestMemoryError> for BadAddress {
    fn from(_: GuestMemoryError) -> Self {
        Self
    }
}

#[derive(Clone, Copy, Debug)]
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
    /// During a live migration, tells the front end which pages it must send again.
    pub log: Option<MmapRegion>,
    pub logging: bool,
}

pub fn map(file: OwnedFd, offset: u64, size: u64) -> io::Result<MmapRegion> {
    let file = File::from(file);
    let found = file.metadata()?;
    if found.is_file() && offset.checked_add(size).is_none_or(|end| end > found.len()) {
        return Err(io::Error::other("a region reaches past the end of its file"));
    }
    MmapRegion::from_file(FileOffset::new(file, offset), size.exact::<usize>())
        .map_err(io::Error::other)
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
        Ok(())
    }

    pub fn remove(&mut self, region: Region) -> io::Result<()> {
        let without = self.mapped.remove_region(GuestAddress(region.guest), region.size);
        self.mapped = without.map_err(io::Error::other)?.0;
        self.regions.retain(|kept| kept.guest != region.guest);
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

    pub fn clear(&mut self) {
        self.mapped = GuestMemoryMmap::default();
        self.regions.clear();
    }

    /// The guest's address for one of the front end's.
    pub fn translate(&self, address: u64) -> Result<u64, BadAddress> {
        let within = |region: &Region| {
            let offset = address.checked_sub(region.front_end).filter(|&at| at < region.size)?;
            Some(region.guest + offset)
        };
        self.regions.iter().find_map(within).ok_or(BadAddress)
    }

    pub fn check(&self, address: u64, len: usize) -> Result<(), BadAddress> {
        let is_mapped = address.checked_add(len as u64).is_some()
            && self.mapped.check_range(GuestAddress(address), len);
        is_mapped.then_some(()).ok_or(BadAddress)
    }

    pub fn read(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        Ok(self.mapped.read_slice(into, GuestAddress(address))?)
    }

    pub fn write(&self, address: u64, bytes: &[u8]) -> Result<(), BadAddress> {
        self.mapped.write_slice(bytes, GuestAddress(address))?;
        self.note_dirty(address, bytes.len() as u64);
        Ok(())
    }

    pub fn load(&self, address: u64) -> Result<u16, BadAddress> {
        Ok(u16::from_le(self.mapped.load(GuestAddress(address), Ordering::Acquire)?))
    }

    pub fn store(&self, address: u64, value: u16) -> Result<(), BadAddress> {
        self.mapped.store(value.to_le(), GuestAddress(address), Ordering::Release)?;
        self.note_dirty(address, 2);
        Ok(())
    }

    fn note_dirty(&self, address: u64, len: u64) {
        let Some(log) = self.log.as_ref().filter(|_| self.logging) else { return };
        for page in address / LOG_PAGE..(address + len).div_ceil(LOG_PAGE) {
            if let Ok(bits) = log.get_atomic_ref::<AtomicU8>((page / 8) as usize) {
                bits.fetch_or(1 << (page % 8), Ordering::SeqCst);
            }
        }
    }
}
