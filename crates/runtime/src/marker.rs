//! Keeps a [`Marker`] in the host's memory, where it outlives the process but not the kernel.
//!
//! It is a mapped file in shared memory, so bringing it up to date is two plain stores. The file also
//! holds the kernel's boot id, in case its directory is not as volatile as it should be, and the path
//! of the disk, so that the markers of disks that are gone can be swept away.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{ptr, thread};

use ballast_map::{Incarnation, Lineage};
use ballast_wire::{Mark, Marker};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use crate::ReachFile;
use crate::trust::{Identity, Role};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Of many processes that start together, only the first sweeps.
const SWEEP_AFTER: Duration = Duration::from_secs(10);
const WAIT_FOR_LOCK: Duration = Duration::from_secs(2);
/// Added to a marker's name, for the file of its node's reaches.
const REACHES: &str = "+reaches";

/// The start of the file. The boot id follows, on a line of its own, and then the disk's path.
#[repr(C)]
struct Words {
    /// Zero while there is no marker.
    lineage: AtomicU64,
    incarnation: AtomicU64,
    records: AtomicU64,
}

/// Where the host allows no marker, this keeps none, and the disk is never proved.
pub struct MarkerFile(Option<Mapping>);

struct Mapping {
    words: *mut Words,
    path: PathBuf,
    _lock: File,
}

// SAFETY: `words` points into a mapping that it owns, and that belongs to no thread.
unsafe impl Send for Mapping {}

impl MarkerFile {
    /// Opens or makes the marker of this daemon and disk. Failing that it logs why, and keeps none.
    pub fn open(owner: &Identity, disk: &Path) -> Self {
        let name = format!("{}-{}", owner.cluster, owner.name);
        let mapping = directory(owner).and_then(|dir| Mapping::new(&dir.join(name), disk));
        let complain = |error: &io::Error| {
            tracing::warn!(%error, "cannot keep a marker, so each restart counts as a power cut");
        };
        Self(mapping.inspect_err(complain).ok())
    }

    /// Opens the reaches that go with a node's marker, which must not have been taken yet.
    pub fn open_reaches(&self) -> Option<ReachFile> {
        let path = self.0.as_ref()?.path.with_added_extension(REACHES);
        let complain = |error: &io::Error| {
            tracing::warn!(%error, "cannot keep a note of how far each group has come");
        };
        ReachFile::open(&path, self.read().is_none()).inspect_err(complain).ok()
    }

    /// To be called before a node's disk is opened, as that moves even an old copy on. Should the
    /// process die before it has judged the disk, the next then has no marker to be fooled by.
    pub fn take(&self) -> Option<Marker> {
        let marker = self.read();
        self.0.as_ref()?.words().lineage.store(0, Ordering::SeqCst);
        marker
    }

    /// The same for a disk that was `found` this far on. A marker that convicts it stays, and goes on doing so.
    pub fn take_unless_ahead_of(&self, found: Mark) -> Option<Marker> {
        self.read()?.if_ahead_of(found).inspect(|marker| self.keep(*marker)).or_else(|| self.take())
    }

    /// The marker, which is left in place.
    pub fn read(&self) -> Option<Marker> {
        let words = self.0.as_ref()?.words();
        let incarnation = Incarnation(words.incarnation.load(Ordering::Relaxed));
        let mark = Mark { incarnation, records: words.records.load(Ordering::Relaxed) };
        let lineage = Lineage(words.lineage.load(Ordering::SeqCst));
        (lineage != Lineage(0)).then_some(Marker { lineage, mark })
    }

    /// Death between these stores leaves a mark that covers all that has been acknowledged, and
    /// never an old lineage beside a new one's mark.
    pub fn keep(&self, Marker { lineage, mark }: Marker) {
        let Some(words) = self.0.as_ref().map(Mapping::words) else { return };
        if words.lineage.load(Ordering::Relaxed) != lineage.0 {
            words.lineage.store(0, Ordering::SeqCst);
        }
        words.records.store(mark.records, Ordering::Release);
        words.incarnation.store(mark.incarnation.0, Ordering::Release);
        words.lineage.store(lineage.0, Ordering::Release);
    }
}

impl Mapping {
    fn new(path: &Path, disk: &Path) -> io::Result<Self> {
        let (boot, disk) = (fs::read(BOOT_ID)?, std::path::absolute(disk)?);
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        lock(&file)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        if !bytes.get(size_of::<Words>()..).is_some_and(|rest| rest.starts_with(&boot)) {
            bytes.clear();
        }
        bytes.resize(size_of::<Words>(), 0);
        bytes.extend([&boot, disk.as_os_str().as_bytes()].concat());
        // Written before it is mapped, so that a full file system gives an error and not a signal.
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        let (len, access) = (size_of::<Words>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, so no other memory is affected.
        let words = unsafe { mmap(ptr::null_mut(), len, access, MapFlags::SHARED, &file, 0)? };
        Ok(Self { words: words.cast(), path: path.into(), _lock: file })
    }

    fn words(&self) -> &Words {
        // SAFETY: it is mapped, aligned and inside the file, and any bytes are valid words.
        unsafe { &*self.words }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `new` made, and nothing borrows it any more.
        unsafe { munmap(self.words.cast(), size_of::<Words>()).ok() };
    }
}

/// The lock of a process that has just died can outlive it, and a sweep holds it for a moment too.
fn lock(file: &File) -> io::Result<()> {
    let give_up_at = Instant::now() + WAIT_FOR_LOCK;
    while Instant::now() < give_up_at && matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
        thread::sleep(Duration::from_millis(5));
    }
    Ok(file.try_lock()?)
}

/// Anyone can make a directory in shared memory, so it counts only if it is ours alone.
pub(crate) fn directory(owner: &Identity) -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let dir = PathBuf::from(format!("/dev/shm/ballast-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    let found = fs::symlink_metadata(&dir)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o022 != 0 {
        return Err(io::Error::other(format!("others can write to {}", dir.display())));
    }
    if found.modified()?.elapsed().is_ok_and(|age| age > SWEEP_AFTER) {
        sweep(&dir, owner)?;
    }
    Ok(dir)
}

/// Removes what other clusters have left. A sandbox may hide another daemon's disk from this one, so
/// it judges no file of its own cluster, and a gateway judges no marker at all.
fn sweep(dir: &Path, sweeper: &Identity) -> io::Result<()> {
    let own = format!("{}-", sweeper.cluster);
    for entry in fs::read_dir(dir)?.flatten() {
        if !entry.file_name().as_bytes().starts_with(own.as_bytes()) {
            remove_if_orphaned(&entry.path(), sweeper.role);
        }
    }
    Ok(())
}

/// How another kind of file must begin, to count in this boot alone and to be swept away with `owner`.
pub(crate) fn preamble(owner: &Path) -> io::Result<Vec<u8>> {
    let (words, boot) = ([0; size_of::<Words>()], fs::read(BOOT_ID)?);
    Ok([&words[..], &boot, owner.as_os_str().as_bytes(), &[0]].concat())
}

fn remove_if_orphaned(path: &Path, sweeper: Role) -> Option<()> {
    path.extension().is_none_or(|it| it != REACHES).then_some(())?;
    let bytes = fs::read(path).ok()?;
    let disk = bytes.get(size_of::<Words>()..)?.splitn(2, |byte| *byte == b'\n').nth(1)?;
    // Only a gateway's files begin with a preamble, whose path ends in a zero.
    (disk.contains(&0) == (sweeper == Role::Gateway)).then_some(())?;
    let disk = disk.split(|byte| *byte == 0).next()?;
    // A link may lead to a drive that is hidden, or has yet to appear.
    let error = fs::symlink_metadata(OsStr::from_bytes(disk)).err()?;
    (error.kind() == io::ErrorKind::NotFound).then_some(())?;
    File::open(path).ok()?.try_lock().ok()?;
    _ = fs::remove_file(path.with_added_extension(REACHES));
    fs::remove_file(path).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARKER: Marker =
        Marker { lineage: Lineage(7), mark: Mark { incarnation: Incarnation(2), records: 9 } };

    fn open(dir: &Path) -> MarkerFile {
        MarkerFile(Mapping::new(&dir.join("marker"), &dir.join("disk")).ok())
    }

    #[test]
    fn a_marker_is_found_once_by_one_process_and_only_in_the_same_boot() {
        let dir = tempfile::tempdir().unwrap();
        let first = open(dir.path());
        first.keep(MARKER);
        assert_eq!(open(dir.path()).take(), None);
        drop(first);
        assert_eq!(open(dir.path()).take(), Some(MARKER));
        assert_eq!(open(dir.path()).take(), None);

        open(dir.path()).keep(MARKER);
        let file = File::options().write(true).open(dir.path().join("marker")).unwrap();
        file.write_all_at(b"another boot", size_of::<Words>() as u64).unwrap();
        assert_eq!(open(dir.path()).take(), None);
    }

    #[test]
    fn a_marker_is_found_though_its_last_holder_lingers() {
        let dir = tempfile::tempdir().unwrap();
        open(dir.path()).keep(MARKER);
        let lingering = File::open(dir.path().join("marker")).unwrap();
        lingering.lock().unwrap();
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(80));
            drop(lingering);
        });
        assert_eq!(open(dir.path()).take(), Some(MARKER));
    }

    #[test]
    fn a_marker_is_swept_away_once_its_disk_and_its_process_are_gone() {
        let dir = tempfile::tempdir().unwrap();
        let (marker, disk) = (dir.path().join("marker"), dir.path().join("disk"));
        let running = open(dir.path());
        assert_eq!(remove_if_orphaned(&marker, Role::Node), None);
        drop(running);
        fs::write(&disk, "").unwrap();
        assert_eq!(remove_if_orphaned(&marker, Role::Node), None);
        fs::remove_file(&disk).unwrap();
        assert_eq!(remove_if_orphaned(&marker, Role::Node), Some(()));
    }

    #[test]
    fn a_marker_is_kept_by_daemons_that_may_merely_be_unable_to_see_its_disk() {
        let dir = tempfile::tempdir().unwrap();
        let (ours, other) = (ballast_map::ClusterId(1), ballast_map::ClusterId(2));
        let (marker, disk) = (dir.path().join(format!("{ours}-node")), dir.path().join("disk"));
        drop(Mapping::new(&marker, &disk).unwrap());
        let is_kept_by = |cluster, role| {
            sweep(
                dir.path(),
                &Identity { cluster, role, name: "sweeper".into(), number: 0, serial: 0 },
            )
            .unwrap();
            marker.exists()
        };
        assert!(is_kept_by(ours, Role::Node) && is_kept_by(other, Role::Gateway));
        std::os::unix::fs::symlink("hidden", &disk).unwrap();
        assert!(is_kept_by(other, Role::Monitor));
        fs::remove_file(&disk).unwrap();
        assert!(!is_kept_by(other, Role::Monitor));
    }
}
