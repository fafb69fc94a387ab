//! Lets a monitor go on when its file system is full, so that an operator can still delete a volume.
//!
//! It keeps some room in a file with no name, and gives that back a little at a time whenever a write
//! finds none. Once that is spent too, the write waits.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::thread;
use std::time::Duration;

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

const SPARE: u64 = 4 << 20;
/// With less free than this, the monitor takes no room that it can do without.
pub const LEFT_FREE: u64 = 4 * SPARE;
/// Others may take whatever is given back and not used at once.
const STEP: u64 = 16 << 10;
const RETRY: Duration = Duration::from_secs(1);

/// A state file, and the room that is kept for it if its file system allows that.
#[derive(Debug)]
pub struct WithSpareRoom {
    backend: FileBackend,
    file: File,
    spare: Option<File>,
}

impl WithSpareRoom {
    /// The `file` is in `dir`.
    pub fn new(file: File, dir: &Path) -> io::Result<Self> {
        let spare = File::options().write(true).custom_flags(libc::O_TMPFILE).open(dir).ok();
        let this = Self { backend: FileBackend::new(file.try_clone()?), file, spare };
        this.refill();
        Ok(this)
    }

    /// It never takes the last of the room, which nodes need to carry out a deletion.
    fn refill(&self) -> Option<()> {
        let spare = self.spare.as_ref()?;
        (spare.metadata().ok()?.len() < SPARE).then_some(())?;
        fstatvfs(spare).ok().filter(|it| it.f_bavail * it.f_frsize >= LEFT_FREE)?;
        fallocate(spare, FallocateFlags::empty(), 0, SPARE).ok()
    }

    fn give_some_back(&self) -> Option<()> {
        let spare = self.spare.as_ref()?;
        spare.set_len(spare.metadata().ok()?.len().checked_sub(STEP)?).ok()?;
        // A journalling file system reuses the blocks only once that is durable.
        spare.sync_all().ok()
    }
}

impl StorageBackend for WithSpareRoom {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let is_full = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        };
        loop {
            match self.file.write_all_at(data, offset) {
                Err(error) if is_full(&error) => {}
                outcome => return Ok(outcome?),
            }
            if self.give_some_back().is_none() {
                tracing::error!("this monitor's file system is full, and it waits for room there");
                thread::sleep(RETRY);
            }
        }
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.backend.sync_data().inspect(|()| _ = self.refill())
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.backend.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.backend.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.backend.set_len(len)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.backend.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.backend.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.query_lock_range(start, end)
    }
}
