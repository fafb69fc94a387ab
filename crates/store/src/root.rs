//! The root: whose disk this is, and where its last checkpoint and its journal are.
//!
//! It fits in a sector, and is written to every sector of two blocks. Any one sector of the sixteen
//! is enough. The blocks are written in turn, since a power cut may garble one that is in flight.

use ballast_map::{BLOCK_SIZE, Format, Incarnation};
use ballast_wire::ChecksumKey;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::checkpoint::image::ImageRoot;
use crate::checkpoint::logs::LogsRoot;
use crate::device::{Device, MIN_SECTOR_SIZE, aligned};
use crate::frame::crc;
use crate::layout::{BLOCK, Layout, ROOTS, Shape};
use crate::recover::salvage;
use crate::{Label, OpenError, Ticket};

const MAGIC: &[u8; 8] = b"BALLAST\0";
const SECTOR_SIZE: usize = MIN_SECTOR_SIZE;
/// A sector is the magic, the version and the root, then zeroes, and last a CRC of all that.
const CHECKED_LEN: usize = SECTOR_SIZE - size_of::<u64>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// Of the whole disk. It goes before the rest, where every release can find it.
    #[serde(skip)]
    pub format: Format,
    pub label: Label,
    pub shape: Shape,
    /// In every frame, to tell it from what an earlier store or a guest left on the disk.
    pub salt: u64,
    /// Counts checkpoints. The highest root is the true one.
    pub number: u64,
    pub point: Point,
    pub image: ImageRoot,
    pub logs: LogsRoot,
}

/// The moment that a checkpoint captures, and from which the journal goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub ticket: Ticket,
    pub journal: u64,
    pub life: u64,
    pub incarnation: Incarnation,
    pub damaged: bool,
    pub group_bits: u8,
    pub checksum_key: ChecksumKey,
}

impl Root {
    pub fn encode(&self) -> Bytes {
        let mut sector = [MAGIC.as_slice(), &u32::from(self.format.0).to_le_bytes()].concat();
        postcard::to_io(self, &mut sector).expect("roots serialize");
        sector.resize(CHECKED_LEN, 0);
        sector.extend(crc(&sector).to_le_bytes());
        let mut block = aligned(BLOCK_SIZE);
        block.extend_from_slice(&sector.repeat(BLOCK_SIZE / SECTOR_SIZE));
        block.freeze()
    }

    /// The newest root in `blocks`, or nothing if they bear no trace of one.
    pub fn newest(blocks: &[Bytes]) -> Result<Option<Self>, OpenError> {
        let sectors = || blocks.iter().flat_map(|block| block.chunks_exact(SECTOR_SIZE));
        let roots = sectors().filter_map(Self::decode).collect::<Result<Vec<_>, _>>()?;
        match roots.into_iter().max_by_key(Self::age) {
            None if sectors().any(|sector| sector.starts_with(MAGIC)) => {
                Err(OpenError::RootDamaged)
            }
            newest => Ok(newest),
        }
    }

    fn age(&self) -> (u64, Format) {
        (self.number, self.format)
    }

    /// Whether every sector of `block` holds this root or a later one.
    pub fn fills(&self, block: &[u8]) -> bool {
        let holds =
            |sector| matches!(Self::decode(sector), Some(Ok(root)) if root.age() >= self.age());
        !block.is_empty() && block.chunks_exact(SECTOR_SIZE).all(holds)
    }

    /// Sectors that cannot be read come as zeroes.
    pub fn read_blocks(device: &mut dyn Device) -> Result<[Bytes; 2], OpenError> {
        let mut errors = Vec::new();
        let [first, second] = ROOTS.map(|offset| {
            let whole = device.read(offset, BLOCK_SIZE).map_err(|error| errors.push(error));
            whole.or_else(|()| salvage::read(device, offset, BLOCK_SIZE))
        });
        let blocks = [first?, second?];
        // A disk whose roots cannot be read must not pass for a blank one.
        if errors.len() == ROOTS.len() && !matches!(Self::newest(&blocks), Ok(Some(_))) {
            return Err(errors.remove(0).into());
        }
        Ok(blocks)
    }

    /// Writes it durably to one of [`ROOTS`].
    pub fn write(&self, device: &mut dyn Device, offset: u64) -> Result<(), OpenError> {
        device.write(offset, &self.encode())?;
        Ok(device.flush()?)
    }

    fn decode(sector: &[u8]) -> Option<Result<Self, OpenError>> {
        let (checked, stored_crc) = sector.split_at(CHECKED_LEN);
        let (version, body) = checked.strip_prefix(MAGIC)?.split_first_chunk()?;
        if crc(checked).to_le_bytes() != stored_crc {
            return None;
        }
        let version = u32::from_le_bytes(*version);
        let format = match u8::try_from(version).map(Format) {
            Ok(format) if format.can_be_opened() => format,
            Ok(format) if format < Format::FROZEN => {
                return Some(Err(OpenError::OlderVersion(version)));
            }
            _ => return Some(Err(OpenError::UnknownVersion(version))),
        };
        let root = postcard::from_bytes(body).ok().filter(Self::is_valid)?;
        Some(Ok(Self { format, ..root }))
    }

    pub fn is_valid(&self) -> bool {
        let Point { ticket, journal, life, group_bits, .. } = self.point;
        let (ImageRoot { start, end, .. }, logs) = (self.image, self.logs.bytes);
        let counters = [self.number, end, ticket.0, journal, life];
        self.shape.is_valid()
            && [start, end, logs].iter().all(|bytes| bytes.is_multiple_of(BLOCK))
            && journal.is_multiple_of(self.shape.sector_size as u64)
            && end
                .checked_sub(start)
                .is_some_and(|len| len <= Layout::new(self.shape).image_bytes())
            && logs <= self.shape.logs(0).end - self.shape.logs(0).start
            && group_bits <= crate::state::MAX_GROUP_BITS
            && counters.iter().all(|&counter| counter <= crate::frame::MAX_COUNT)
    }
}

/// See [`rechecksum`](crate::testing::rechecksum).
pub fn rechecksum(block: &mut [u8], edit: impl FnOnce(&mut Vec<u8>)) -> Option<()> {
    let mut root = Root::decode(&block[..SECTOR_SIZE])?.ok()?;
    root.number += 1;
    let mut sector = postcard::to_stdvec(&root).ok()?;
    edit(&mut sector);
    block.copy_from_slice(&postcard::from_bytes::<Root>(&sector).ok()?.encode());
    Some(())
}

#[cfg(test)]
mod tests {
    use ballast_map::{ChunkKey, ClusterId, DiskId, NodeId, VolumeId};
    use ballast_wire::Position;

    use super::*;
    use crate::frame::MAX_COUNT;
    use crate::testing::SimDisk;
    use crate::{Config, Store};

    /// A store whose root has been wound on, as years of use would.
    fn aged(wind_on: impl FnOnce(&mut Root)) -> (Store, SimDisk) {
        let (mut disk, config) = (SimDisk::new(64 << 20), Config::tiny());
        let label = Label { cluster: ClusterId(1), node: NodeId(1), disk: DiskId(1) };
        Store::format(&mut disk, label, &config).unwrap();
        let mut root = Root::newest(&Root::read_blocks(&mut disk).unwrap()).unwrap().unwrap();
        wind_on(&mut root);
        ROOTS.into_iter().for_each(|at| root.write(&mut disk, at).unwrap());
        (Store::open(&mut disk, &config).unwrap(), disk)
    }

    /// Makes a chunk, and a checkpoint.
    fn add_chunk(store: &mut Store, disk: &mut SimDisk, index: u32) {
        store.set_version(ChunkKey::new(VolumeId(1), index), Position::UNSYNCED).unwrap();
        store.checkpoint();
        while let Some(io) = store.poll_io() {
            let id = io.id;
            disk.submit(io);
            store.handle_io(id, disk.complete(id));
        }
    }

    #[test]
    fn a_disk_opens_however_far_the_sweep_has_come() {
        for limit in [MAX_COUNT, 1 << 63, 0] {
            let (mut store, mut disk) =
                aged(|root| root.image.sweep.mark = limit.wrapping_sub(1 << 35));
            for index in 0..12 {
                add_chunk(&mut store, &mut disk, index);
                let found = Store::open(&mut disk.clone(), &Config::tiny()).unwrap();
                assert!(!found.was_damaged() && !store.is_faulty());
                assert_eq!(found.core.state.index.count(), index + 1);
                let image = store.checkpoints.root().image;
                assert!(image.end - image.start <= 3 * BLOCK, "old frames are still dropped");
            }
        }
    }

    #[test]
    fn a_root_that_would_not_be_read_is_not_written() {
        let (mut store, mut disk) = aged(|root| root.number = MAX_COUNT);
        add_chunk(&mut store, &mut disk, 0);
        assert!(store.is_faulty());
        assert_eq!(Store::open(&mut disk, &Config::tiny()).unwrap().core.state.index.count(), 1);
    }
}
