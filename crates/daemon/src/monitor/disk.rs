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

impl StateFile {
    pub fn open(dir: &Path) -> Result<(Self, Stored), redb::Error> {
        fs::create_dir_all(dir)?;
        // It holds the cluster's secrets.
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let backend = WithSpareRoom::new(options.open(path_in(dir))?, dir)?;
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(backend)?;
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
        let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(copy);
        Self::read(&database.ok()?).ok()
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
        Ok(transaction.commit()?)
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
}
