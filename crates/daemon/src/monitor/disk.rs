//! A monitor's state directory: one redb file, written by a thread of its own so that a slow flush
//! never keeps the monitor from listening.

use std::os::unix::fs::{MetadataExt, OpenOptionsExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{fs, io};

use anyhow::Context;
use ballast_monitor::{Save, Stored};
use ballast_runtime::Sender;
use bytes::Bytes;
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableTable, StorageBackend, TableDefinition};
use rustix::fs::{Advice, fadvise};

use super::spare_room::WithSpareRoom;

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const PROMISES: &str = "promises";
const SNAPSHOT: &str = "snapshot";
/// It is read only at start.
const CACHE_BYTES: usize = 4 << 20;

pub struct StateFile(Database);

fn path_in(dir: &Path) -> PathBuf {
    dir.join("monitor.redb")
}

/// By default redb believes every page of a file that was closed in good order.
fn open_verified(backend: impl StorageBackend) -> Result<Database, redb::Error> {
    Ok(Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(backend)?)
}

/// Whether the file would not open because of what it holds.
pub fn is_damage(error: &redb::Error) -> bool {
    match error {
        // No release has written an older format of redb's, which reads that byte before its checksum.
        redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_) => true,
        redb::Error::Io(error) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        }
        _ => false,
    }
}

impl StateFile {
    pub fn open(dir: &Path) -> Result<(Self, Stored), redb::Error> {
        fs::create_dir_all(dir)?;
        // It holds the cluster's secrets.
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(path_in(dir))?;
        // After a failed write, the kernel's cache keeps bytes that the disk lacks, and calls them clean.
        fadvise(&file, 0, None, Advice::DontNeed).map_err(io::Error::from)?;
        let backend = WithSpareRoom::new(file, dir)?;
        let database = open_verified(backend)?;
        fs::File::open(dir)?.sync_all()?;
        let stored = Self::read(&database)?;
        Ok((Self(database), stored))
    }

    /// What the file holds, if that can be read. Opening the file itself would write to it, so this
    /// opens a copy in memory.
    pub fn peek(dir: &Path) -> Option<Stored> {
        let (bytes, copy) = (fs::read(path_in(dir)).ok()?, InMemoryBackend::new());
        copy.set_len(bytes.len() as u64).and_then(|()| copy.write(0, &bytes)).ok()?;
        drop(bytes);
        Self::read(&open_verified(copy).ok()?).ok()
    }

    fn read(database: &Database) -> Result<Stored, redb::Error> {
        let mut stored = Stored::default();
        // Only a transaction that writes can open a table that does not exist yet.
        let transaction = database.begin_write()?;
        {
            let records = transaction.open_table(RECORDS)?;
            for (key, place) in [(PROMISES, &mut stored.promises), (SNAPSHOT, &mut stored.snapshot)]
            {
                if let Some(record) = records.get(key)? {
                    *place = Bytes::copy_from_slice(record.value());
                }
            }
            for entry in transaction.open_table(LOG)?.iter()? {
                let (index, record) = entry?;
                stored.log.insert(index.value(), Bytes::copy_from_slice(record.value()));
            }
        }
        transaction.abort()?;
        Ok(stored)
    }

    /// Root makes the file in a restore, and systemd hands over only a directory that is not yet the
    /// monitor's own.
    pub fn give_to_owner_of(dir: &Path) -> io::Result<()> {
        let (path, owner) = (path_in(dir), dir.metadata()?);
        if path.symlink_metadata()?.uid() == 0 {
            lchown(path, Some(owner.uid()), Some(owner.gid()))?;
        }
        Ok(())
    }

    /// Keeps a damaged file for whoever wants to look, and leaves the directory as if empty.
    pub fn set_aside(dir: &Path) -> anyhow::Result<()> {
        let path = path_in(dir);
        fs::rename(&path, path.with_extension("damaged"))
            .with_context(|| format!("cannot move {} aside", path.display()))
    }

    pub fn write(&self, save: &Save) -> Result<(), redb::Error> {
        let transaction = self.0.begin_write()?;
        {
            let mut records = transaction.open_table(RECORDS)?;
            records.insert(PROMISES, &*save.promises)?;
            if let Some(snapshot) = &save.snapshot {
                records.insert(SNAPSHOT, &**snapshot)?;
                transaction.delete_table(LOG)?;
            }
            let mut log = transaction.open_table(LOG)?;
            if let Some((first, _)) = save.entries.first() {
                log.retain_in(*first.., |_, _| false)?;
            }
            for (index, record) in &save.entries {
                log.insert(index, &**record)?;
            }
        }
        transaction.commit()?;
        // redb takes a damaged last commit for one that a crash has torn, and silently goes back to the
        // one before. So the last must be one that changes nothing.
        Ok(self.0.begin_write()?.commit()?)
    }

    /// Writes whatever is sent to the returned end, and reports each outcome to `done`.
    pub fn spawn(
        self,
        done: Sender<Result<(), redb::Error>>,
    ) -> io::Result<mpsc::SyncSender<Save>> {
        let (sender, saves) = mpsc::sync_channel::<Save>(1);
        let write_all = move || saves.iter().try_for_each(|save| done.send(self.write(&save)).ok());
        std::thread::Builder::new().name("state".into()).spawn(write_all)?;
        Ok(sender)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_behaves_as_the_simulated_disk_does() {
        let dir = tempfile::tempdir().unwrap();
        let record = |index: u64, text: &'static str| (index, Bytes::from(text));
        let saves = [
            (None, vec![record(1, "a"), record(2, "b"), record(3, "c")]),
            (None, vec![record(2, "d")]),
            (Some(Bytes::from("snapshot")), vec![record(7, "e")]),
            (None, vec![]),
        ];
        let mut expected = Stored::default();
        for (term, (snapshot, entries)) in (0u8..).zip(saves) {
            let (file, stored) = StateFile::open(dir.path()).unwrap();
            assert_eq!(stored, expected);
            let save = Save { promises: vec![term].into(), snapshot, entries };
            file.write(&save).unwrap();
            expected.apply(save);
        }
    }

    /// Spoils each bit of redb's header in turn, and a few of each page that is in use.
    fn assert_rot_is_noticed_or_harmless(is_closed: bool) {
        const HEADER: usize = 320;
        const PAGE: usize = 4096;
        let dir = tempfile::tempdir().unwrap();
        let path = path_in(dir.path());
        let (file, mut expected) = StateFile::open(dir.path()).unwrap();
        for index in 1..=6u8 {
            let save = Save {
                promises: vec![index; 50].into(),
                snapshot: (index == 1).then(|| vec![9; 5000].into()),
                entries: vec![(index.into(), vec![index; 1000].into())],
            };
            file.write(&save).unwrap();
            expected.apply(save);
        }
        let crashed = fs::read(&path).unwrap();
        drop(file);
        let sound = if is_closed { fs::read(&path).unwrap() } else { crashed };

        let pages = (PAGE..sound.len()).step_by(PAGE).filter(|at| sound[*at] != 0);
        let places = || (0..128).chain((128..2048).step_by(61));
        let bits = (0..HEADER * 8).chain(pages.flat_map(|at| places().map(move |it| at * 8 + it)));
        let mut noticed = 0;
        for bit in bits {
            let copy = tempfile::tempfile_in("/dev/shm").unwrap();
            let copy = redb::backends::FileBackend::new(copy);
            copy.write(0, &sound).unwrap();
            copy.write(bit as u64 / 8, &[sound[bit / 8] ^ (1 << (bit % 8))]).unwrap();
            match open_verified(copy).and_then(|it| StateFile::read(&it)) {
                Ok(stored) => assert!(stored == expected, "bit {bit} has changed the state"),
                Err(error) => {
                    assert!(is_damage(&error), "bit {bit} stops the monitor: {error}");
                    noticed += 1;
                }
            }
        }
        assert!(noticed > 500, "only {noticed} bits mattered");
    }

    #[test]
    fn no_rotten_bit_is_believed_after_a_stop() {
        assert_rot_is_noticed_or_harmless(true);
    }

    #[test]
    fn no_rotten_bit_is_believed_after_a_crash() {
        assert_rot_is_noticed_or_harmless(false);
    }
}
