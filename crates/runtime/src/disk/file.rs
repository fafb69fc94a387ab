//! Opening a disk, and blocking access to it.

use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use ballast_cast::Cast;
use ballast_map::BLOCK_SIZE;
use ballast_store::device::{Device, IoOp, IoResult, MIN_SECTOR_SIZE, aligned_zeroes};
use bytes::Bytes;
use rustix::fs::{
    Advice, FallocateFlags, OFlags, fadvise, fallocate, fcntl_getfl, fcntl_setfl, fstatfs,
};
use rustix::io::Errno;

use super::device;
use super::operation::Operation;

/// A killed process holds its lock until its last write has landed, which is just what we need.
const WAIT_FOR_LOCK: Duration = Duration::from_secs(2);
const ZEROES_AT_ONCE: usize = 1 << 20;

/// Why a disk cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The system refused.
    #[error("cannot open the disk {path}: {cause}")]
    Open {
        /// The disk.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// Another process has locked it, or it is mounted.
    #[error("the disk {0} is in use by another process, or mounted")]
    InUse(PathBuf),
    /// The path is something else, such as a directory.
    #[error("{0} is neither a file nor a block device")]
    NotADisk(PathBuf),
    /// A disk file's holes could not be allocated.
    #[error("cannot reserve space for the disk {path} (a sparse disk needs none): {cause}")]
    Preallocate {
        /// The disk.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
}

/// What lies beneath, as far as that changes how to drive it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Medium {
    /// A file in memory, which cannot be slow.
    Memory,
    BlockDevice,
    /// A file on ext4 or XFS, where space that is reserved is not yet ready to be written.
    Extents,
    /// Any other file, such as one of FUSE's.
    Other,
}

/// A block device or a file, opened for this process alone.
pub struct Disk {
    pub(super) file: Arc<File>,
    pub(super) medium: Medium,
    pub(super) is_direct: bool,
    path: PathBuf,
    size: u64,
    sector_size: usize,
    is_sparse: bool,
}

impl Disk {
    /// Takes the disk for this process alone, and changes nothing on it.
    pub fn open(path: &Path, is_sparse: bool) -> Result<Self, DiskError> {
        let failed = |cause| DiskError::Open { path: path.to_owned(), cause };
        let kind = fs::metadata(path).map_err(failed)?.file_type();
        if !kind.is_file() && !kind.is_block_device() {
            return Err(DiskError::NotADisk(path.to_owned()));
        }
        let give_up_at = Instant::now() + WAIT_FOR_LOCK;
        let mut file = loop {
            match open_exclusively(path, kind.is_block_device()).map_err(failed)? {
                Some(file) => break file,
                None if Instant::now() < give_up_at => thread::sleep(Duration::from_millis(10)),
                None => return Err(DiskError::InUse(path.to_owned())),
            }
        };
        let size = file.seek(SeekFrom::End(0)).map_err(failed)?;
        let size = size - size % BLOCK_SIZE as u64;
        let medium = medium_of(&file).map_err(failed)?;
        // Only the owner may spare reads the upkeep of access times; it costs others little.
        _ = fcntl_setfl(&file, OFlags::NOATIME);
        let is_direct = medium != Medium::Memory && make_direct(&file);
        let sector_size = match medium {
            Medium::Memory => MIN_SECTOR_SIZE,
            Medium::BlockDevice => device::sector_size(&file).map_err(failed)?,
            Medium::Extents | Medium::Other => BLOCK_SIZE,
        };
        forget_cached(&file).map_err(failed)?;
        Ok(Self {
            file: file.into(),
            medium,
            is_direct,
            path: path.to_owned(),
            size,
            sector_size,
            is_sparse,
        })
    }

    /// Another handle, under the same lock, that reads what the medium holds now.
    pub fn try_clone(&self) -> io::Result<Self> {
        forget_cached(&self.file)?;
        Ok(Self { file: self.file.clone(), path: self.path.clone(), ..*self })
    }

    /// Fills a file's holes, unless it is to be sparse, so that no later write can lack space.
    pub fn preallocate(&self) -> Result<(), DiskError> {
        let failed = |cause| DiskError::Preallocate { path: self.path.clone(), cause };
        let allocated = self.file.metadata().map_err(failed)?.blocks() * 512;
        if self.is_sparse || self.medium == Medium::BlockDevice || allocated >= self.size {
            return Ok(());
        }
        match fallocate(&self.file, FallocateFlags::empty(), 0, self.size) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(errno) => Err(failed(errno.into())),
        }
    }

    /// Whether the disk is a sparse file, and its file system is known to have under so many bytes free.
    pub fn has_less_free_than(&self, bytes: u64) -> bool {
        let is_short = |it: rustix::fs::StatVfs| {
            it.f_blocks > 0 && it.f_bfree.saturating_mul(it.f_frsize) < bytes
        };
        self.is_sparse
            && self.medium != Medium::BlockDevice
            && rustix::fs::fstatvfs(&self.file).is_ok_and(is_short)
    }

    /// What the memory of a write must be aligned to.
    pub(super) fn alignment(&self) -> usize {
        if self.is_direct { self.sector_size } else { 1 }
    }

    fn run(&self, op: IoOp) -> IoResult {
        Operation::new(op, self.alignment()).run(&self.file)
    }
}

impl Device for Disk {
    fn size(&self) -> u64 {
        self.size
    }

    fn sector_size(&self) -> usize {
        self.sector_size
    }

    /// A file that is not sparse keeps its space, so that no later write can lack it.
    fn can_discard(&self) -> bool {
        self.is_sparse || self.medium == Medium::BlockDevice
    }

    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.run(IoOp::Read { offset, len })
    }

    fn pause(&mut self, time: Duration) -> io::Result<()> {
        thread::sleep(time);
        forget_cached(&self.file)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let parts = vec![Bytes::copy_from_slice(data)];
        self.run(IoOp::Write { offset, parts: parts.into(), durable: false }).map(drop)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.run(IoOp::Flush).map(drop)
    }

    fn discard(&mut self, offset: u64, len: u64) -> io::Result<()> {
        self.run(IoOp::Discard { offset, len }).map(drop)
    }

    /// The first durable write to an unwritten extent must also commit the file system's journal.
    fn skip_holes(&self, offset: u64) -> u64 {
        match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(offset)) {
            Ok(data) => data - data % BLOCK_SIZE as u64,
            Err(Errno::NXIO) => self.size,
            Err(_) => offset,
        }
    }

    fn prepare(&mut self, offset: u64, len: u64) -> io::Result<()> {
        if self.is_sparse || self.medium != Medium::Extents {
            return Ok(());
        }
        let zeroes = aligned_zeroes(ZEROES_AT_ONCE).freeze();
        (0..len).step_by(ZEROES_AT_ONCE).try_for_each(|done| {
            let parts =
                vec![zeroes.slice(..(len - done).min(ZEROES_AT_ONCE as u64).exact::<usize>())];
            self.run(IoOp::Write { offset: offset + done, parts: parts.into(), durable: false })
                .map(drop)
        })
    }
}

/// Gives nothing if somebody else has the disk.
fn open_exclusively(path: &Path, is_device: bool) -> io::Result<Option<File>> {
    let flags = if is_device { libc::O_EXCL } else { 0 };
    let file = match File::options().read(true).write(true).custom_flags(flags).open(path) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => return Ok(None),
        other => other?,
    };
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// After a failed write, by this process or an earlier one, the kernel's cache keeps bytes that the
/// medium lacks, and calls them clean. Without direct I/O, recovery would take them for durable.
fn forget_cached(file: &File) -> io::Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

fn medium_of(file: &File) -> io::Result<Medium> {
    if file.metadata()?.file_type().is_block_device() {
        return Ok(Medium::BlockDevice);
    }
    Ok(match fstatfs(file)?.f_type {
        libc::TMPFS_MAGIC => Medium::Memory,
        libc::EXT4_SUPER_MAGIC | libc::XFS_SUPER_MAGIC => Medium::Extents,
        _ => Medium::Other,
    })
}

/// Durability does not rest on this, so a file system that refuses is merely slower.
fn make_direct(file: &File) -> bool {
    fcntl_getfl(file)
        .and_then(|flags| fcntl_setfl(file, flags | OFlags::DIRECT))
        .inspect_err(|error| tracing::warn!(%error, "no direct I/O on this file system"))
        .is_ok()
}
