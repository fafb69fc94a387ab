//! A store in a directory, and volumes in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::{Duration, SystemTime};

use ballast_cast::Cast;
use indicatif::ProgressBar;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::store::{BACKUPS, DOOMED, PIECES, RUNNING};
use crate::tree::name_at;

const SECTOR: u64 = 512;
const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const WAIT: WhileBusy = WhileBusy::Wait(&|_| {});

/// Each sector that is not zeroes, by the number from which its bytes follow.
#[derive(Clone, Debug, Default)]
struct Disk {
    size: u64,
    sectors: BTreeMap<u64, u64>,
    /// The sectors that have been written since the last backup.
    changed: BTreeSet<u64>,
    base: Tree,
}

/// Only the first bytes are noise, so that the recorded store is small.
fn sector(number: u64) -> Vec<u8> {
    let mut bytes = vec![1; SECTOR.exact()];
    bytes[..8].copy_from_slice(&blake3::hash(&number.to_le_bytes()).as_bytes()[..8]);
    bytes
}

impl Disk {
    fn new(size: u64, writes: &[(u64, u64, u64)]) -> Self {
        let mut disk = Self { size, ..Self::default() };
        writes.iter().for_each(|&(offset, length, seed)| disk.write(offset..offset + length, seed));
        disk
    }

    /// The seed 0 writes zeroes.
    fn write(&mut self, range: Range<u64>, seed: u64) {
        for at in (range.start..range.end.min(self.size)).step_by(SECTOR.exact()) {
            self.changed.insert(at);
            self.sectors.remove(&at);
            self.sectors.extend((seed > 0).then_some((at, at / (4 * KIB) + (seed << 48))));
        }
    }

    fn save_in(
        &self,
        run: &Run,
        base: Tree,
        changed: &BTreeSet<u64>,
    ) -> Result<(u64, Vec<SavedVolume>)> {
        let changes = changed.iter().map(|&at| Ok(at..at + SECTOR));
        let tree = run.save(self, base, changes, &ProgressBar::hidden())?;
        let limits =
            Limits { operations_per_second: 1, bytes_per_second: 2, burst_ms: 3, weight: 4 };
        Ok((
            1_800_000_000_000,
            vec![SavedVolume {
                pool: None,
                name: "secret-disk".into(),
                snapshot: 7,
                shared: true,
                limits,
                tree,
            }],
        ))
    }

    fn save_all_in(&self, run: &Run) -> Result<(u64, Vec<SavedVolume>)> {
        self.save_in(run, Tree::default(), &self.sectors.keys().copied().collect())
    }

    /// With the bytes that were read and stored.
    fn back_up(&mut self, store: &Store) -> (Manifest, (u64, u64)) {
        let mut bytes = (0, 0);
        let manifest = store.back_up("secret-vm", |run| {
            self.save_in(run, self.base.clone(), &self.changed)
                .inspect(|_| bytes = run.bytes_read_and_stored())
        });
        let manifest = manifest.unwrap();
        (self.base, self.changed) = (manifest.volumes[0].tree.clone(), BTreeSet::new());
        (manifest, bytes)
    }

    /// Panics at any wrong byte, and at any block of zeroes, even if the restore then fails.
    fn restore(&self, store: &Store, backup: &BackupName) -> Result<()> {
        let (tree, bar) = (store.find(backup)?.volumes.remove(0).tree, ProgressBar::hidden());
        let copy = Copy { of: self, written: Mutex::default() };
        store.restore(&tree, &copy, &bar)?;
        assert!(self.sectors.keys().eq(copy.written.lock().unwrap().iter()));
        assert_eq!((tree.size, tree.data_bytes), (self.size, bar.position()));
        Ok(())
    }
}

impl Source for Disk {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, buffers: &mut [(u64, &mut [u8])]) -> anyhow::Result<()> {
        for (offset, buffer) in buffers {
            let end = *offset + buffer.len() as u64;
            assert!(end <= self.size);
            buffer.fill(0);
            for (at, number) in self.sectors.range(*offset..end) {
                buffer[(at - *offset).exact()..][..SECTOR.exact()]
                    .copy_from_slice(&sector(*number));
            }
        }
        Ok(())
    }
}

struct Copy<'a> {
    of: &'a Disk,
    written: Mutex<BTreeSet<u64>>,
}

impl Sink for Copy<'_> {
    fn write(&self, runs: &[(u64, &[u8])]) -> anyhow::Result<()> {
        for &(offset, data) in runs {
            let mut expected = vec![0; data.len()];
            self.of.read(&mut [(offset, &mut expected)])?;
            assert!(data == expected, "wrong bytes at {offset}");
            assert!(!data.chunks(4096).any(tree::is_zeroes), "zeroes at {offset}");
            let sectors = self.of.sectors.range(offset..offset + data.len() as u64);
            self.written.lock().unwrap().extend(sectors.map(|(at, _)| *at));
        }
        Ok(())
    }
}

fn open(folder: &Path) -> Store {
    Store::open_or_make(&Location::Directory(folder.into()), Key::of(b"only for tests")).unwrap()
}

fn new_store() -> (TempDir, Store) {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let store = open(folder.path());
    (folder, store)
}

fn files(folder: impl AsRef<Path>) -> Vec<PathBuf> {
    let all = walkdir::WalkDir::new(folder).into_iter().flatten();
    all.filter(|it| it.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}

fn verify(store: &Store) -> (usize, usize) {
    let Catalogue { backups, damaged } = store.list(None).unwrap();
    let verdict = store.verify(&backups, &ProgressBar::hidden()).unwrap();
    (verdict.sound, verdict.spoilt.len() + damaged.len())
}

#[test]
fn every_backup_reads_as_its_moment_whichever_others_are_deleted() {
    for seed in 0..2 {
        let (mut dice, (folder, store)) = (StdRng::seed_from_u64(seed), new_store());
        let (mut disk, mut kept) = (Disk::new(2 * MIB + SECTOR, &[]), Vec::new());
        for round in 1..30 {
            disk.size += [0, 0, 70 * KIB, 700 << 30][dice.random_range(0..4)];
            for _ in 0..dice.random_range(0..5) {
                let place =
                    [0, (1 << 30) - MIB, (1 << 40) - MIB, disk.size - MIB][dice.random_range(0..4)];
                let offset = place + dice.random_range(0..4096) * SECTOR;
                let length = SECTOR << dice.random_range(0..13);
                disk.write(offset..offset + length, if dice.random_bool(0.3) { 0 } else { round });
            }
            kept.push((disk.back_up(&store).0.backup, disk.clone()));
            if kept.len() > 3 {
                store.forget(&kept.remove(dice.random_range(0..3)).0).unwrap();
                store.prune(WAIT).unwrap();
            }
            kept.iter().for_each(|(backup, then)| then.restore(&store, backup).unwrap());
        }
        assert_eq!(verify(&store), (3, 0));
        kept.iter().for_each(|(backup, _)| store.forget(backup).unwrap());
        store.prune(WAIT).unwrap();
        assert_eq!(files(&folder).len(), 3, "{:?}", files(&folder));
    }
}

#[test]
fn a_small_change_costs_one_grain_and_clones_store_their_image_once() {
    let ((folder, store), image) = (new_store(), Disk::new(4 << 40, &[(0, 16 * MIB, 1)]));
    let mut first = image.clone();
    assert_eq!(first.back_up(&store).1.0, 16 * MIB);
    let pieces = files(folder.path().join(PIECES)).len();
    assert_eq!(image.clone().back_up(&store).1, (16 * MIB, 0));
    first.write(MIB..MIB + 4 * KIB, 2);
    assert_eq!(first.back_up(&store).1.0, 64 * KIB);
    assert_eq!(files(folder.path().join(PIECES)).len(), pieces + 3, "a piece, a leaf and a branch");
}

#[test]
fn nothing_of_a_volume_shows_in_a_sealed_store_and_no_other_key_opens_it() {
    let (folder, store) = new_store();
    Disk::new(MIB, &[(0, SECTOR, 1)]).back_up(&store);
    for file in files(&folder) {
        let bytes = [file.as_os_str().as_encoded_bytes(), &fs::read(&file).unwrap()].concat();
        assert!(
            !bytes.windows(6).any(|it| it == b"secret" || it == &sector(1 << 48)[..6]),
            "{file:?}"
        );
    }
    let location = Location::Directory(folder.path().into());
    for (key, why) in [(Key::of(b"another"), "wrong key"), (Key::none(), "is sealed")] {
        assert!(Store::open_or_make(&location, key).err().unwrap().to_string().contains(why));
    }
    fs::remove_file(folder.path().join("ballast-backups.json")).unwrap();
    assert!(matches!(Store::open_or_make(&location, Key::none()), Err(Error::Missing(_))));
}

#[test]
fn a_key_that_is_text_is_the_same_however_an_editor_has_saved_it() {
    let (folder, text) = (tempfile::tempdir().unwrap(), "0123456789abcdef".repeat(2));
    let load = |bytes: &[u8]| {
        fs::write(folder.path().join("key"), bytes).unwrap();
        Key::load(&folder.path().join("key")).map(|key| key.check)
    };
    for saved in [text.clone(), format!("{text}\n"), format!("\u{feff}{text}\r\n")] {
        assert_eq!(load(saved.as_bytes()).unwrap(), Key::of(text.as_bytes()).check);
    }
    assert_ne!(load(&[0xff; 32]).unwrap(), load(&[&[0xff; 32][..], b"\n"].concat()).unwrap());
    assert!(load(&[1; 31]).unwrap_err().to_string().contains("32 secret bytes"));
}

#[test]
fn any_object_that_is_flipped_cut_swapped_or_missing_gets_an_error_and_sending_all_mends_it() {
    let (folder, store) = new_store();
    let mut disk = Disk::new(2 << 30, &[(0, 2 * MIB, 1), (1 << 30, SECTOR, 2)]);
    let backup = disk.back_up(&store).0.backup;
    let (pieces, manifests) =
        (files(folder.path().join(PIECES)), files(folder.path().join(BACKUPS)));
    for file in pieces.iter().chain(&manifests) {
        let good = fs::read(file).unwrap();
        let (mut flipped, other) = (good.clone(), pieces.iter().find(|it| *it != file).unwrap());
        flipped[good.len() / 2] ^= 1;
        for bad in [flipped, good[..good.len() - 1].to_vec(), Vec::new(), fs::read(other).unwrap()]
        {
            fs::write(file, bad).unwrap();
            assert!(
                matches!(disk.restore(&store, &backup), Err(Error::Damaged(it)) if Path::new(&it) == file)
            );
            assert_eq!(verify(&store), (0, 1));
            // It may refuse, but must not take what it cannot read for garbage.
            let _ = store.prune(WAIT);
        }
        fs::remove_file(file).unwrap();
        assert!(disk.restore(&store, &backup).is_err() && verify(&store).0 == 0);
        fs::write(file, good).unwrap();
        disk.restore(&store, &backup).unwrap();
    }
    pieces.iter().for_each(|file| fs::write(file, "rot").unwrap());
    let mend = |run: &mut Run| {
        run.sends_all = true;
        disk.save_all_in(run)
    };
    store.back_up("vm", mend).unwrap();
    assert_eq!(verify(&store), (2, 0));
}

#[test]
fn a_backup_that_is_cut_short_is_not_listed_nor_sent_again_nor_kept() {
    let ((folder, store), mut disk) = (new_store(), Disk::new(8 * MIB, &[(0, 8 * MIB, 1)]));
    let cut_short = |disk: &Disk| {
        store.back_up("vm", |run| disk.save_all_in(run).and(Err(Error::GivenUp))).unwrap_err();
        assert_eq!(verify(&store), (0, 0));
    };
    cut_short(&Disk::new(MIB, &[(0, MIB, 2)]));
    let draft = fs::File::create(folder.path().join(PIECES).join("draft#1")).unwrap();
    draft.set_modified(SystemTime::now() - Duration::from_secs(1)).unwrap();
    store.prune(WAIT).unwrap();
    assert_eq!(files(folder.path().join(PIECES)), [] as [PathBuf; 0]);
    cut_short(&disk);
    assert_eq!(disk.back_up(&store).1.1, 0);
}

/// A store whose only pieces are garbage, and a disk that would use them all again.
fn garbage() -> (TempDir, Store, Disk) {
    let ((folder, store), disk) = (new_store(), Disk::new(4 * MIB, &[(0, 4 * MIB, 1)]));
    store.forget(&disk.clone().back_up(&store).0.backup).unwrap();
    (folder, store, disk)
}

#[test]
fn a_pruning_waits_for_a_backup_that_uses_garbage_again_and_then_spares_that() {
    let (_folder, store, disk) = garbage();
    let (waits, is_waiting) = mpsc::channel();
    let backup = thread::scope(|scope| {
        store.back_up("vm", |run| {
            let saved = disk.save_all_in(run);
            assert!(!store.prune(WhileBusy::Leave)?.is_complete);
            scope.spawn(|| store.prune(WhileBusy::Wait(&|_| waits.send(()).unwrap())).unwrap());
            is_waiting.recv().unwrap();
            saved
        })
    });
    disk.restore(&store, &backup.unwrap().backup).unwrap();
}

#[test]
fn a_backup_needs_nothing_that_a_paused_pruning_may_yet_delete() {
    let (folder, store, mut disk) = garbage();
    let earlier = disk.back_up(&store).0.backup;
    let doomed: Vec<_> =
        store.objects.list(PIECES).unwrap().into_iter().map(|it| it.path).collect();
    store.doom(doomed.iter().filter_map(|path| name_at(path))).unwrap();
    let later = store.back_up("vm", |run| {
        assert_eq!(run.base(&store.label(&earlier), 7)?, None);
        disk.save_all_in(run)
    });
    store.forget(&earlier).unwrap();
    store.objects.delete(doomed).unwrap();
    let later = later.unwrap().backup;
    disk.restore(&store, &later).unwrap();

    let builds_on_it = |run: &mut Run| {
        assert_eq!(run.base(&store.label(&later), 8)?, None);
        disk.save_in(run, run.base(&store.label(&later), 7)?.unwrap(), &BTreeSet::new())
    };
    disk.restore(&store, &store.back_up("vm", builds_on_it).unwrap().backup).unwrap();
    let list = fs::File::open(&files(folder.path().join(DOOMED))[0]).unwrap();
    for (days, lists) in [(6, 1), (8, 0)] {
        list.set_modified(SystemTime::now() - Duration::from_secs(days * 24 * 3600)).unwrap();
        store.prune(WAIT).unwrap();
        assert_eq!(files(folder.path().join(DOOMED)).len(), lists);
    }
}

#[test]
fn a_backup_that_a_pruning_has_taken_for_dead_is_never_listed() {
    let (folder, store, disk) = garbage();
    let mut impatient = open(folder.path());
    impatient.max_silence = Duration::ZERO;
    let outcome = store.back_up("vm", |run| {
        let saved = disk.save_all_in(run);
        assert!(impatient.prune(WAIT)?.freed_bytes > 0);
        saved
    });
    assert!(matches!(outcome, Err(Error::GivenUp)), "{outcome:?}");
    assert_eq!((verify(&store), files(folder.path().join(RUNNING)).len()), ((0, 0), 0));
}

/// The disks keep coming back to the same few contents, and one pruning gives up on every run that it sees.
#[test]
fn backups_that_race_with_prunings_are_whole_or_not_listed() {
    let ((folder, store), is_over) = (new_store(), AtomicBool::new(false));
    let (folder, prunings) = (folder.path(), AtomicUsize::new(0));
    let prune = |max_silence| {
        let mut store = open(folder);
        store.max_silence = max_silence;
        while !is_over.load(Ordering::SeqCst) {
            prunings.fetch_add(
                usize::from(store.prune(WAIT).is_ok_and(|it| it.freed_bytes > 0)),
                Ordering::SeqCst,
            );
            thread::sleep(Duration::from_millis(20));
        }
    };
    let back_up = |seed| {
        let (mut dice, mut listed) = (StdRng::seed_from_u64(seed), 0);
        while listed < 60 || prunings.load(Ordering::SeqCst) < 20 {
            let disk = Disk::new(
                2 * MIB,
                &[(0, 64 * KIB, dice.random_range(1..5)), (MIB, SECTOR, dice.random_range(1..5))],
            );
            if let Ok(Manifest { backup, .. }) = store.back_up("vm", |run| disk.save_all_in(run)) {
                thread::sleep(Duration::from_millis(dice.random_range(0..10)));
                disk.restore(&store, &backup).unwrap();
                store.forget(&backup).unwrap();
                listed += 1;
            }
        }
    };
    thread::scope(|scope| {
        let _prunings =
            [Duration::ZERO, Duration::from_millis(200)].map(|it| scope.spawn(move || prune(it)));
        let outcomes = [0, 1, 2].map(|seed| scope.spawn(move || back_up(seed))).map(|it| it.join());
        is_over.store(true, Ordering::SeqCst);
        assert!(outcomes.iter().all(std::result::Result::is_ok));
    });
}

#[test]
fn retention_keeps_the_newest_of_one_name() {
    let (_folder, store) = new_store();
    let make = |name, unix_ms| store.back_up(name, |_| Ok((unix_ms, Vec::new()))).unwrap().backup;
    // The last is made while the clock is wrong.
    let all = [make("a", 2), make("b", 3), make("a", 4), make("a", 5), make("a", 1)];
    assert_eq!(store.keep(&all[4], 2).unwrap(), [all[0].clone()]);
    let left = || Vec::from_iter(store.list(None).unwrap().backups.iter().map(|it| it.unix_ms));
    assert_eq!(left(), [1, 3, 4, 5]);
    // Of two runs that overlap, the one that began first may be the first to forget.
    let overlapping = [make("b", 6), make("b", 7)];
    overlapping.iter().for_each(|own| _ = store.keep(own, 1).unwrap());
    assert_eq!(left(), [1, 4, 5, 7]);
}

/// Release 0.5.0 wrote this store. Never record it again: add another beside it for a new format.
#[test]
fn the_recorded_store_of_format_1_is_restored_and_its_pieces_are_still_shared() {
    let recorded = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recorded/1");
    let size = (3 << 40) + SECTOR;
    let first =
        Disk::new(size, &[(0, MIB + 4 * KIB, 1), (5 << 30, SECTOR, 2), (3 << 40, SECTOR, 3)]);
    let mut second = first.clone();
    second.write(100 * KIB..104 * KIB, 4);
    second.write(256 * KIB..320 * KIB, 0);
    let folder = tempfile::tempdir().unwrap();
    for file in files(&recorded) {
        let copy = folder.path().join(file.strip_prefix(&recorded).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).and_then(|()| fs::copy(file, copy)).unwrap();
    }
    let store = open(folder.path());
    let backups = store.list(Some("secret-vm")).unwrap().backups;
    assert_eq!((backups.len(), verify(&store)), (2, (2, 0)));
    first.restore(&store, &backups[0].backup).unwrap();
    second.restore(&store, &backups[1].backup).unwrap();
    let (again, (_, stored)) = first.clone().back_up(&store);
    assert_eq!(
        (&again.volumes, again.unix_ms, stored),
        (&backups[0].volumes, backups[0].unix_ms, 0)
    );
    assert_eq!(store.prune(WAIT).unwrap().freed_bytes, 0);
}
