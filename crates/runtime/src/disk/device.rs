//! The calls that differ between a block device and a file.

use std::fs::File;

use ballast_map::BLOCK_SIZE;
use ballast_store::device::MIN_SECTOR_SIZE;
use rustix::fs::{FallocateFlags, FileType, fallocate, fstat, ioctl_blkpbszget, ioctl_blksszget};
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

const BLKDISCARD: Opcode = opcode::none(0x12, 119);

/// A drive that only emulates small sectors rewrites their neighbours, and so puts those at risk.
pub fn sector_size(device: &File) -> rustix::io::Result<usize> {
    let size = ioctl_blksszget(device)?.max(ioctl_blkpbszget(device)?);
    Ok(if size as usize <= MIN_SECTOR_SIZE { MIN_SECTOR_SIZE } else { BLOCK_SIZE })
}

/// Gives a range back to the device, or to the file system. It may block for a long time.
pub fn discard(disk: &File, offset: u64, len: u64) -> rustix::io::Result<()> {
    if FileType::from_raw_mode(fstat(disk)?.st_mode) == FileType::BlockDevice {
        // SAFETY: this request reads two 64-bit numbers, a start and a length.
        unsafe { ioctl(disk, Setter::<BLKDISCARD, [u64; 2]>::new([offset, len])) }
    } else {
        fallocate(disk, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)
    }
}
