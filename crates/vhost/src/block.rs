//! The block device's own vocabulary: its features, its configuration and its requests.

use ballast_cast::Cast;
use ballast_gateway::{Command, MAX_BYTES, Segment};
use bytes::{Buf, BufMut, BytesMut};

use crate::memory::{BadAddress, Memory};
use crate::ring::Buffers;

const SECTOR: u64 = 512;
const SECTORS_IN_BLOCK: u16 = 8;
/// With the header and the status, this fills a ring of the usual size.
const MAX_SEGMENTS: u32 = 126;
const MAX_SEGMENT_BYTES: u32 = 256 << 10;
const MAX_DISCARD_SECTORS: u32 = 1 << 21;
const MAY_UNMAP: u32 = 1;

/// Flush is not among them. The guest then knows that every answered write is durable, and saves
/// itself the round trips.
pub const FEATURES: u64 = {
    let (segment_bytes, segments, block_size, topology) = (1 << 1, 1 << 2, 1 << 6, 1 << 10);
    let (queues, discard, write_zeroes) = (1 << 12, 1 << 13, 1 << 14);
    segment_bytes | segments | block_size | topology | queues | discard | write_zeroes
};

/// `VIRTIO_BLK_F_RO`. Without it a guest would take buffered writes, and fail them later.
pub const READ_ONLY: u64 = 1 << 5;

/// The types of request, as the virtio specification numbers them.
pub mod kind {
    /// `VIRTIO_BLK_T_IN`: reads sectors.
    pub const READ: u32 = 0;
    /// `VIRTIO_BLK_T_OUT`: writes sectors.
    pub const WRITE: u32 = 1;
    /// `VIRTIO_BLK_T_FLUSH`: makes earlier writes durable.
    pub const FLUSH: u32 = 4;
    /// `VIRTIO_BLK_T_GET_ID`: reads the disk's serial number.
    pub const GET_SERIAL: u32 = 8;
    /// `VIRTIO_BLK_T_DISCARD`: frees sectors.
    pub const DISCARD: u32 = 11;
    /// `VIRTIO_BLK_T_WRITE_ZEROES`: makes sectors read as zeroes.
    pub const WRITE_ZEROES: u32 = 13;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Done = 0,
    Failed = 1,
    Unsupported = 2,
}

impl From<BadAddress> for Status {
    fn from(_: BadAddress) -> Self {
        Self::Failed
    }
}

/// The device's configuration space.
pub fn configuration(size: u64, queues: u16) -> Vec<u8> {
    let mut space = Vec::new();
    space.put_u64_le(size / SECTOR);
    space.put_u32_le(MAX_SEGMENT_BYTES);
    space.put_u32_le(MAX_SEGMENTS);
    space.put_u32_le(0); // Cylinders, heads and sectors.
    space.put_u32_le(SECTOR.exact::<u32>());
    space.put_slice(&[SECTORS_IN_BLOCK.ilog2().exact::<u8>(), 0]); // The physical block, and its offset.
    space.put_u16_le(SECTORS_IN_BLOCK); // The least efficient request.
    space.put_u32_le(0); // The most efficient.
    space.put_u16_le(0); // No write cache.
    space.put_u16_le(queues);
    for limit in
        [MAX_DISCARD_SECTORS, 1, SECTORS_IN_BLOCK.into(), MAX_BYTES / SECTOR.exact::<u32>(), 1]
    {
        space.put_u32_le(limit); // Sectors, ranges and alignment of a discard; then of zeroing.
    }
    space.put_u8(1); // Zeroing may free space.
    space
}

/// A request whose header has been read. Its data is still in the guest's memory.
#[derive(Clone, Copy, Debug)]
pub enum Request {
    Read {
        offset: u64,
        len: u32,
    },
    Write {
        offset: u64,
        len: u32,
    },
    Zero {
        offset: u64,
        len: u64,
    },
    /// Zeroes that must keep their space.
    Fill {
        offset: u64,
        len: u32,
    },
    Flush,
    GetSerial,
}

impl Request {
    /// `room` is how many bytes the guest has left for an answer.
    pub fn parse(readable: &mut Buffers, room: u64, memory: &Memory) -> Result<Self, Status> {
        let mut header = [0; 16];
        readable.read(memory, &mut header)?;
        let mut header = &header[..];
        let (kind, _reserved, sector) =
            (header.get_u32_le(), header.get_u32(), header.get_u64_le());
        match kind {
            kind::READ => Ok(Self::Read { offset: offset_of(sector)?, len: data_len(room)? }),
            kind::WRITE => {
                Ok(Self::Write { offset: offset_of(sector)?, len: data_len(readable.len)? })
            }
            kind::FLUSH => Ok(Self::Flush),
            kind::GET_SERIAL => Ok(Self::GetSerial),
            kind::DISCARD | kind::WRITE_ZEROES => Self::parse_range(kind, readable, memory),
            _ => Err(Status::Unsupported),
        }
    }

    fn parse_range(kind: u32, readable: &mut Buffers, memory: &Memory) -> Result<Self, Status> {
        let mut range = [0; 16];
        readable.read(memory, &mut range)?;
        let mut range = &range[..];
        let (offset, sectors) = (offset_of(range.get_u64_le())?, range.get_u32_le());
        let len = u64::from(sectors) * SECTOR;
        match (kind, range.get_u32_le()) {
            _ if readable.len > 0 => Err(Status::Unsupported),
            _ if sectors > MAX_DISCARD_SECTORS => Err(Status::Failed),
            (kind::DISCARD, 0) | (kind::WRITE_ZEROES, MAY_UNMAP) => Ok(Self::Zero { offset, len }),
            (kind::WRITE_ZEROES, 0) => Ok(Self::Fill { offset, len: data_len(len)? }),
            _ => Err(Status::Unsupported),
        }
    }

    /// Refuses what could only fail in a volume of `size` bytes, before any of its data is copied.
    pub fn check(self, size: u64, is_read_only: bool) -> Result<Self, Status> {
        let (offset, len) = match self {
            Self::Write { .. } if is_read_only => return Err(Status::Failed),
            Self::Read { offset, len }
            | Self::Write { offset, len }
            | Self::Fill { offset, len } => (offset, len.into()),
            Self::Zero { offset, len } => (offset, len),
            Self::Flush | Self::GetSerial => return Ok(self),
        };
        let is_within = len > 0 && offset <= size && len <= size - offset;
        if is_within { Ok(self) } else { Err(Status::Failed) }
    }

    pub fn offset(self) -> u64 {
        match self {
            Self::Read { offset, .. }
            | Self::Write { offset, .. }
            | Self::Zero { offset, .. }
            | Self::Fill { offset, .. } => offset,
            Self::Flush | Self::GetSerial => 0,
        }
    }

    pub fn is_write(self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. } | Self::Fill { .. })
    }

    /// Bytes of the gateway's memory that it will need.
    pub fn cost(self) -> usize {
        match self {
            Self::Read { len, .. } | Self::Write { len, .. } => len as usize,
            Self::Zero { .. } | Self::Fill { .. } | Self::Flush | Self::GetSerial => 0,
        }
    }

    /// What the gateway must do, if anything. This is where a write's data leaves the guest's reach.
    pub fn command(
        self,
        readable: &mut Buffers,
        memory: &Memory,
    ) -> Result<Option<Command>, Status> {
        Ok(match self {
            Self::Read { offset, len } => Some(Command::Read { offset, len }),
            Self::Fill { offset, len } => Some(Command::Fill { offset, len: len.into() }),
            Self::Write { offset, len } => {
                let mut data = BytesMut::zeroed(len as usize);
                readable.read(memory, &mut data)?;
                Some(Command::Write { offset, data: data.freeze() })
            }
            Self::Zero { offset, len } => Some(Command::Zero { offset, len }),
            Self::Flush | Self::GetSerial => None,
        })
    }
}

fn offset_of(sector: u64) -> Result<u64, Status> {
    sector.checked_mul(SECTOR).ok_or(Status::Failed)
}

fn data_len(len: u64) -> Result<u32, Status> {
    let is_valid = (1..=MAX_BYTES.into()).contains(&len) && len.is_multiple_of(SECTOR);
    if is_valid { Ok(len.clamped::<u32>()) } else { Err(Status::Failed) }
}

/// As much as fits.
pub fn put_serial(serial: &[u8], writable: &mut Buffers, memory: &Memory) -> Result<(), Status> {
    Ok(writable.write(memory, &serial[..serial.len().min(writable.len.exact::<usize>())])?)
}

pub fn put_data(
    segments: &[Segment],
    writable: &mut Buffers,
    memory: &Memory,
) -> Result<(), Status> {
    static ZEROES: [u8; 4096] = [0; 4096];
    for segment in segments {
        match segment {
            Segment::Data(data) => writable.write(memory, data)?,
            Segment::Hole(len) => {
                for done in (0..*len as usize).step_by(ZEROES.len()) {
                    writable.write(memory, &ZEROES[..ZEROES.len().min(*len as usize - done)])?;
                }
            }
        }
    }
    Ok(())
}
