//! The file that holds a disk's bytes.

use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::{Deref, DerefMut, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, OFlags, SeekFrom, fallocate, fcntl_setfl, fstatfs, seek};
use rustix::io::{ReadWriteFlags, pwritev2};

const ALIGNMENT: usize = 4096;

/// On a real disk it is used without the page cache, so that the disk's own timing shows.
pub struct Medium {
    file: File,
    size: u64,
    is_direct: bool,
}

/// What a write asks for.
#[derive(Clone, Copy, Debug)]
pub enum Durability {
    /// It may stay in a cache until the next flush.
    Cached,
    Durable,
}

/// Bytes at an address that direct I/O accepts.
pub struct Buffer {
    bytes: Vec<u8>,
    aligned: Range<usize>,
}

impl Medium {
    /// Opens an existing file, at its present size.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        let is_direct = fstatfs(&file)?.f_type != libc::TMPFS_MAGIC
            && fcntl_setfl(&file, OFlags::DIRECT).is_ok();
        Ok(Self { size: file.metadata()?.len(), file, is_direct })
    }

    /// In bytes. It never changes.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Reads less than `length` only at the end of the disk.
    pub fn read(&self, offset: u64, length: usize) -> io::Result<Buffer> {
        let left = usize::try_from(self.size.saturating_sub(offset)).unwrap_or(usize::MAX);
        let mut buffer = Buffer::new(length.min(left));
        self.file.read_exact_at(&mut buffer, offset)?;
        Ok(buffer)
    }

    /// Whether nothing has ever been written at `offset`.
    pub fn is_unwritten(&self, offset: u64) -> bool {
        seek(&self.file, SeekFrom::Data(offset)) != Ok(offset)
    }

    /// Fails beyond the end of the disk.
    pub fn write(&self, offset: u64, data: &[u8], durability: Durability) -> io::Result<()> {
        if offset + data.len() as u64 > self.size {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !self.is_direct {
            return self.file.write_all_at(data, offset);
        }
        let mut buffer = Buffer::new(data.len());
        buffer.copy_from_slice(data);
        let flags = match durability {
            Durability::Cached => ReadWriteFlags::empty(),
            Durability::Durable => ReadWriteFlags::DSYNC,
        };
        let written = pwritev2(&self.file, &[IoSlice::new(&buffer)], offset, flags)?;
        if written == data.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    /// Makes every finished write durable.
    pub fn flush(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Makes a range read as zeroes.
    pub fn discard(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(&self.file, flags, offset, length)?)
    }
}

impl Buffer {
    fn new(length: usize) -> Self {
        let bytes = vec![0; length + ALIGNMENT];
        let start = bytes.as_ptr().align_offset(ALIGNMENT);
        Self { bytes, aligned: start..start + length }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.aligned.clone()]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.aligned.clone()]
    }
}
