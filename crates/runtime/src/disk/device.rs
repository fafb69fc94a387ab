//! The calls that differ between a block device and a file.

use std::fs::File;
use std::io;

use ballast_map::BLOCK_SIZE;
use ballast_store::device::MIN_SECTOR_SIZE;
use rustix::fs::{FallocateFlags, FileType, fallocate, fstat, ioctl_blkpbszget, ioctl_blksszget};
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

const BLKDISCARD: Opcode = opcode::none(0x12, 119);

/// A drive that only emulates small sectors rewrites their neighbours, and so puts those at risk.
pub fn sector_size(device: &File) -> io::Result<usize> {
    choose_sector_size(ioctl_blksszget(device)?, ioctl_blkpbszget(device)?)
}

fn choose_sector_size(logical: u32, physical: u32) -> io::Result<usize> {
    if logical as usize > BLOCK_SIZE {
        return Err(io::Error::other(format!(
            "its sectors have {logical} bytes, and Ballast writes blocks of {BLOCK_SIZE}: format the drive with smaller ones"
        )));
    }
    let size = logical.max(physical);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sectors_that_are_larger_than_a_block_are_refused_by_name() {
        assert_eq!(choose_sector_size(512, 16_384).unwrap(), BLOCK_SIZE);
        assert!(
            choose_sector_size(16_384, 16_384).unwrap_err().to_string().contains("16384 bytes")
        );
    }
}
