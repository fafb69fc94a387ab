//! Telling disks apart, formatting them and refusing them.

use ballast_map::Span;
use ballast_store::device::Device;
use ballast_store::testing::SimDisk;
use ballast_store::{Config, Contents, OpenError, Store};
use crc_fast::{CrcAlgorithm, checksum};

use crate::rig::{DISK_SIZE, KEY, LABEL, Rig};

fn open(disk: &mut SimDisk) -> OpenError {
    Store::open(disk, &Config::tiny()).err().unwrap()
}

#[test]
fn blank_foreign_and_ours() {
    let mut disk = SimDisk::new(DISK_SIZE);
    assert_eq!(Store::inspect(&mut disk).unwrap(), Contents::Blank);
    assert!(matches!(open(&mut disk), OpenError::NotFormatted));
    for offset in [0, 64 << 10, DISK_SIZE - 8192] {
        let mut disk = disk.clone();
        disk.flip_bit(offset + 1080, 0);
        assert_eq!(Store::inspect(&mut disk).unwrap(), Contents::Foreign);
    }
    Store::format(&mut disk, LABEL, &Config::tiny()).unwrap();
    assert_eq!(Store::inspect(&mut disk).unwrap(), Contents::Store(LABEL));
}

#[test]
fn formatting_writes_two_blocks_and_buries_the_old_store() {
    let mut disk = SimDisk::new(10 << 40);
    Store::format(&mut disk, LABEL, &Config::for_disk(10 << 40)).unwrap();
    assert_eq!(disk.written().len(), 2);

    let mut rig = Rig::tiny();
    rig.write(KEY, Span::block(0), 1);
    Store::format(&mut rig.disk, LABEL, &rig.config).unwrap();
    let store = rig.after_power_cut(0).store;
    assert!(store.groups().next().is_none() && !store.was_damaged());
    assert_eq!(store.free_segments(), store.capacity_segments());
}

#[test]
fn an_unknown_version_is_told_from_a_damaged_label() {
    let mut disk = SimDisk::new(DISK_SIZE);
    Store::format(&mut disk, LABEL, &Config::tiny()).unwrap();
    let mut sector = disk.read(0, 4096).unwrap()[..512].to_vec();
    const UNKNOWN: u32 = ballast_map::Format::NEWEST.0 as u32 + 1;
    sector[8] = UNKNOWN.try_into().unwrap();
    for root in disk.written() {
        disk.write(root, &sector.repeat(8)).unwrap();
    }
    assert!(matches!(open(&mut disk), OpenError::RootDamaged));

    let stored_crc = checksum(CrcAlgorithm::Crc64Nvme, &sector[..504]);
    sector[504..].copy_from_slice(&stored_crc.to_le_bytes());
    disk.write(0, &sector.repeat(8)).unwrap();
    assert!(matches!(open(&mut disk), OpenError::UnknownVersion(UNKNOWN)));
    assert!(matches!(Store::inspect(&mut disk), Err(OpenError::UnknownVersion(UNKNOWN))));

    sector[8] = 2;
    let stored_crc = checksum(CrcAlgorithm::Crc64Nvme, &sector[..504]);
    sector[504..].copy_from_slice(&stored_crc.to_le_bytes());
    disk.write(0, &sector.repeat(8)).unwrap();
    assert!(open(&mut disk).to_string().contains("format 2, which an older Ballast made"));
}

#[test]
fn disks_that_are_too_small_are_refused() {
    for size in [0, 4096, 8 << 20] {
        let formatted = Store::format(&mut SimDisk::new(size), LABEL, &Config::for_disk(size));
        assert!(matches!(formatted, Err(OpenError::TooSmall(_))));
    }
    let mut half = SimDisk::new(DISK_SIZE / 2);
    half.write(0, &Rig::tiny().disk.read(0, 4096).unwrap()).unwrap();
    assert!(matches!(open(&mut half), OpenError::Shrunk { .. }));
}
