//! The marks that other programs leave at the start of a disk.
//!
//! A store keeps only its roots there, and begins on zeroes, so any of these is newer than the store.
//! Other bytes prove nothing: they may be damage, which a store must survive.

use std::collections::BTreeMap;

use ballast_map::BLOCK_SIZE;
use ballast_store::device::Device;

const SECTOR: usize = 512;
const TABLE: &str = "a partition table";
const FILE_SYSTEM: &str = "a file system";

/// Each with its offset. None crosses from one block to the next.
const SIGNATURES: &[(usize, &[u8], &str)] = &[
    (510, b"\x55\xaa", "a partition table or a boot sector"),
    (512, b"EFI PART", TABLE),
    (4096, b"EFI PART", TABLE),
    (0, b"XFSB", FILE_SYSTEM),
    // ext2 to ext4, F2FS, Btrfs and ISO 9660.
    (1080, b"\x53\xef", FILE_SYSTEM),
    (1024, b"\x10\x20\xf5\xf2", FILE_SYSTEM),
    (65_600, b"_BHRfS_M", FILE_SYSTEM),
    (32_769, b"CD001", FILE_SYSTEM),
    (16_384, b"\x01\x01\0\0\0\0\0\0\0\0\0\x01", "a member of a ZFS pool"),
    (0, b"\xfc\x4e\x2b\xa9", "a member of a RAID array"),
    (4096, b"\xfc\x4e\x2b\xa9", "a member of a RAID array"),
    (4120, b"\xc6\x85\x73\xf6", "a member of bcache or bcachefs"),
    (512, b"LABELONE", "an LVM volume"),
    (0, b"LUKS\xba\xbe", "an encrypted volume"),
    // At the end of the first page, whatever its size.
    (4086, b"SWAPSPACE2", "swap space"),
    (16_374, b"SWAPSPACE2", "swap space"),
    (65_526, b"SWAPSPACE2", "swap space"),
    (0, b"bluestore block device", "Ceph's data"),
    (0, b"QFI\xfb", "a qcow2 image"),
];

/// What the disk has been made into, if it says. A block that cannot be read says nothing.
pub fn find(disk: &mut dyn Device) -> Option<&'static str> {
    let mut blocks = BTreeMap::new();
    let found = SIGNATURES.iter().find(|(offset, magic, _)| {
        let start = (offset - offset % BLOCK_SIZE) as u64;
        let block =
            blocks.entry(start).or_insert_with(|| disk.read(start, BLOCK_SIZE).unwrap_or_default());
        let within = offset % BLOCK_SIZE;
        block.get(within..).is_some_and(|it| it.starts_with(magic))
            && !is_root(block, within / SECTOR)
    });
    found.map(|(.., what)| *what)
}

/// Two bytes of a root can look like a signature by chance. A root is repeated in every sector of its
/// block, so a sector that is like another has not been written over.
fn is_root(block: &[u8], index: usize) -> bool {
    let sector = &block[index * SECTOR..][..SECTOR];
    block.chunks(SECTOR).filter(|other| *other == sector).count() > 1
}
