//! Frames, of which the journal, the image and the logs are made.
//!
//! A frame is a header and serialized items, padded to the stream's unit, then the items' data blocks. The
//! header has a CRC of its own, so that one can be recognised amid damage, and another for the
//! items. Data is covered by the checksums that the items carry, and is not summed a second time.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, ChunkKey};
use ballast_wire::{Blocks, Checksum, ChecksumKey};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::arena::Arena;
use crate::device::{Device, Parts};
use crate::layout::BLOCK;
use crate::recover::salvage;

/// No real counter gets here, and one read from the disk below it cannot overflow.
pub const MAX_COUNT: u64 = 1 << 62;
const HEADER_LEN: usize = size_of::<Header>();
/// That of [`crc`], with its bits reversed. It is also what a flip of the very last bit does to a CRC.
const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;

pub fn crc(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

/// Flips the one bit, if there is one, by which `bytes` differ from those that had the CRC `expected`.
fn mend_bit(bytes: &mut [u8], expected: u64) {
    let (wanted, mut effect) = (crc(bytes) ^ expected, POLYNOMIAL);
    for bit in (0..bytes.len() * 8).rev() {
        if effect == wanted {
            return bytes[bit / 8] ^= 1 << (bit % 8);
        }
        effect = if effect & 1 == 1 { effect >> 1 ^ POLYNOMIAL } else { effect >> 1 };
    }
}

pub trait Item: Serialize + DeserializeOwned {
    /// The blocks whose bytes go with the item.
    fn payload(&mut self) -> Option<(ChunkKey, &mut Blocks)>;
}

/// What a frame has been found to hold.
pub struct Items<T> {
    pub items: Vec<T>,
    /// The items in which blocks have wrong bytes, and are marked as damaged, each with its true checksums.
    pub rotten: BTreeMap<usize, Blocks>,
}

/// Which frame this is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// Names the journal, the image or one checkpoint's logs, of one store.
    pub stream: u64,
    /// In bytes from the start of the stream.
    pub position: u64,
    /// Rises each time the store is opened.
    pub life: u64,
    /// In the journal, how far that was durable before the frame was written. In the image, how far
    /// the sweep had come.
    pub mark: u64,
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    stream: U64,
    position: U64,
    life: U64,
    mark: U64,
    items_len: U32,
    data_blocks: U32,
    items_crc: U64,
    crc: U64,
}

impl Header {
    pub fn parse(block: &[u8], stream: u64) -> Option<Self> {
        let (header, _) = Self::read_from_prefix(block).ok()?;
        let sound = header.stream == stream
            && header.crc == header.own_crc()
            && header.position.max(header.life) <= MAX_COUNT;
        sound.then_some(header)
    }

    pub fn stamp(&self) -> Stamp {
        Stamp {
            stream: self.stream.get(),
            position: self.position.get(),
            life: self.life.get(),
            mark: self.mark.get(),
        }
    }

    /// The frame's length, in a stream that is padded to `unit`.
    pub fn bytes(&self, unit: u64) -> u64 {
        head_bytes(self.items_len.get() as usize, unit) + u64::from(self.data_blocks.get()) * BLOCK
    }

    /// Stands for the whole frame.
    pub fn crc(&self) -> u64 {
        self.crc.get()
    }

    /// The contents of `frame`, which starts with this header, unless the items themselves are damaged.
    pub fn items<T: Item>(
        &self,
        secret: &ChecksumKey,
        frame: &Bytes,
        unit: u64,
    ) -> Option<Items<T>> {
        let mut encoded = frame.get(HEADER_LEN..)?.get(..self.items_len.get() as usize)?;
        if crc(encoded) != self.items_crc.get() {
            return None;
        }
        let mut at = head_bytes(encoded.len(), unit).exact::<usize>();
        let (mut items, mut rotten) = (Vec::new(), BTreeMap::new());
        while !encoded.is_empty() {
            let (mut item, rest) = postcard::take_from_bytes::<T>(encoded).ok()?;
            if let Some((key, blocks)) = item.payload() {
                let len = blocks.sums.iter().filter(|sum| sum.has_bytes()).count() * BLOCK_SIZE;
                blocks.data = frame.slice_ref(frame.get(at..at + len)?);
                at += len;
                blocks.span().is_valid().then_some(())?;
                if !blocks.verify(secret, key) {
                    let is_rotten = |at, sum, bytes: &[u8]| {
                        !bytes.is_empty() && sum != Checksum::of(secret, key, at, bytes)
                    };
                    rotten.insert(items.len(), Blocks { data: Bytes::new(), ..blocks.clone() });
                    *blocks = blocks.damaged_where(is_rotten);
                }
            }
            items.push(item);
            encoded = rest;
        }
        Some(Items { items, rotten })
    }

    fn own_crc(&self) -> u64 {
        crc(&self.as_bytes()[..HEADER_LEN - size_of::<U64>()])
    }
}

/// See [`rechecksum`](crate::testing::rechecksum).
pub fn rechecksum(block: &mut [u8], edit: impl FnOnce(&mut Vec<u8>)) -> Option<()> {
    let stream = Header::read_from_prefix(block).ok()?.0.stream.get();
    let items_len = Header::parse(block, stream)?.items_len.get() as usize;
    let mut contents = block.get(..HEADER_LEN + items_len)?.to_vec();
    edit(&mut contents);
    contents.resize(contents.len().clamp(HEADER_LEN, BLOCK_SIZE), 0);
    let (header, items) = Header::mut_from_prefix(&mut contents).ok()?;
    (header.items_len, header.items_crc) = (items.len().exact::<u32>().into(), crc(items).into());
    header.crc = header.own_crc().into();
    block[..contents.len()].copy_from_slice(&contents);
    Some(())
}

fn head_bytes(items_len: usize, unit: u64) -> u64 {
    assert!(unit.is_power_of_two(), "so that this takes no division");
    ((HEADER_LEN + items_len) as u64 + unit - 1) & !(unit - 1)
}

/// A frame that is being filled.
#[derive(Debug, Default)]
pub struct Builder {
    encoded: Vec<u8>,
    /// The first is a place for the header and the items.
    parts: Parts,
    data_blocks: u64,
}

impl Builder {
    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    /// Without the header or padding.
    pub fn len(&self) -> usize {
        self.encoded.len() + self.data_blocks.exact::<usize>() * BLOCK_SIZE
    }

    /// With them.
    pub fn bytes(&self, unit: u64) -> u64 {
        if self.is_empty() {
            0
        } else {
            head_bytes(self.encoded.len(), unit) + self.data_blocks * BLOCK
        }
    }

    /// The item's payload is shared, not copied.
    pub fn push<T: Item>(&mut self, item: &mut T) {
        if self.is_empty() {
            self.encoded.reserve(1000);
            self.parts.push(Bytes::new());
        }
        ballast_wire::frame::serialize(item, &mut self.encoded);
        if let Some((_, blocks)) = item.payload().filter(|(_, blocks)| !blocks.data.is_empty()) {
            self.data_blocks += blocks.data.len() as u64 / BLOCK;
            if self.parts.len() == self.parts.inline_size() {
                self.parts.reserve(14);
            }
            self.parts.push(blocks.data.clone());
        }
    }

    /// The frame's header, and the parts of its write. The builder is left empty, to be used again.
    pub fn finish(&mut self, stamp: Stamp, unit: u64, scratch: &mut Arena) -> (Header, Parts) {
        assert!(!self.is_empty(), "a frame has an item");
        let mut header = Header {
            stream: stamp.stream.into(),
            position: stamp.position.into(),
            life: stamp.life.into(),
            mark: stamp.mark.into(),
            items_len: self.encoded.len().exact::<u32>().into(),
            data_blocks: self.data_blocks.exact::<u32>().into(),
            items_crc: crc(&self.encoded).into(),
            crc: U64::ZERO,
        };
        header.crc = header.own_crc().into();
        self.parts[0] = scratch.join(&[header.as_bytes(), &self.encoded], unit.exact::<usize>());
        self.encoded.clear();
        self.data_blocks = 0;
        (header, std::mem::take(&mut self.parts))
    }
}

/// Reads frames from one area of the disk at start-up, a few megabytes at a time.
pub struct Reader<'a> {
    device: &'a mut dyn Device,
    area: Range<u64>,
    stream: u64,
    unit: u64,
    window: Bytes,
    window_start: u64,
    /// How much is read at once, unless a frame is longer.
    read_ahead: u64,
}

impl<'a> Reader<'a> {
    const WINDOW_BYTES: u64 = 4 << 20;

    pub fn new(device: &'a mut dyn Device, area: Range<u64>, stream: u64, unit: u64) -> Self {
        let (window, read_ahead) = (Bytes::new(), Self::WINDOW_BYTES);
        Self { device, area, stream, unit, window, window_start: 0, read_ahead }
    }

    /// Has the disk itself asked for whatever is wanted next, and for no more.
    pub fn forget(&mut self) -> io::Result<()> {
        (self.window, self.read_ahead) = (Bytes::new(), self.unit);
        self.device.pause(Duration::ZERO)
    }

    /// The header `at` bytes into the area, if there is one and its frame lies within.
    pub fn header(&mut self, at: u64) -> io::Result<Option<Header>> {
        let room = self.area.end - self.area.start - at;
        let header = Header::parse(&self.bytes(at, self.unit)?, self.stream);
        Ok(header.filter(|header| header.bytes(self.unit) <= room))
    }

    /// How much of the area from `at` on is a file's hole, and so has no frame. It is not worth reading.
    pub fn hole(&self, at: u64) -> u64 {
        let start = self.area.start + at;
        if (self.window_start..self.window_start + self.window.len() as u64).contains(&start) {
            return 0;
        }
        self.device.skip_holes(start).clamp(start, self.area.end) - start
    }

    pub fn items<T: Item>(
        &mut self,
        secret: &ChecksumKey,
        at: u64,
        header: &Header,
    ) -> io::Result<Option<Items<T>>> {
        Ok(header.items(secret, &self.bytes(at, header.bytes(self.unit))?, self.unit))
    }

    /// The frame `at` bytes into the area, if at most one bit of its header and one of its items are wrong.
    pub fn mended<T: Item>(
        &mut self,
        secret: &ChecksumKey,
        at: u64,
    ) -> io::Result<Option<(Header, Items<T>)>> {
        let (head, room) = (self.bytes(at, self.unit)?, self.area.end - self.area.start - at);
        let flipped = |bit: usize| {
            let mut bytes = head[..HEADER_LEN].to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            Header::parse(&bytes, self.stream)
        };
        let header =
            Header::parse(&head, self.stream).or_else(|| (0..HEADER_LEN * 8).find_map(flipped));
        let Some(header) = header.filter(|it| it.bytes(self.unit) <= room) else { return Ok(None) };
        let mut frame = self.bytes(at, header.bytes(self.unit))?.to_vec();
        mend_bit(
            &mut frame[HEADER_LEN..][..header.items_len.get() as usize],
            header.items_crc.get(),
        );
        Ok(header.items(secret, &frame.into(), self.unit).map(|items| (header, items)))
    }

    /// Visits the intact frames at `positions`, in an area where those wrap at `ring_bytes`.
    pub fn each_frame<T: Item>(
        &mut self,
        secret: &ChecksumKey,
        positions: Range<u64>,
        ring_bytes: u64,
        mut visit: impl FnMut(Header, Vec<T>),
    ) -> io::Result<()> {
        let mut position = positions.start;
        while position < positions.end {
            self.read_ahead = Self::WINDOW_BYTES.min(positions.end - position);
            let at = position % ring_bytes;
            let header = self.header(at)?.filter(|header| header.stamp().position == position);
            if let Some(header) = header
                && let Some(Items { items, rotten }) = self.items(secret, at, &header)?
                && rotten.is_empty()
            {
                visit(header, items);
            }
            position += header.map_or(self.unit, |header| header.bytes(self.unit));
        }
        Ok(())
    }

    fn bytes(&mut self, at: u64, len: u64) -> io::Result<Bytes> {
        let start = self.area.start + at;
        if start < self.window_start || start + len > self.window_start + self.window.len() as u64 {
            let len = len.max(self.read_ahead).min(self.area.end - start);
            self.window = salvage::read(self.device, start, len.exact::<usize>())?;
            self.window_start = start;
        }
        let skip = (start - self.window_start).exact::<usize>();
        Ok(self.window.slice(skip..skip + len.exact::<usize>()))
    }
}
