//! One backup while it is being made. [`crate::prune`] says what it must do about prunings, and why.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::SystemTime;

use crate::catalogue::Outcome;
use crate::prune::MAX_PAUSE;
use crate::store::{BACKUPS, RUNNING};
use crate::tree::{Name, Stop, path_of, short};
use crate::{BackupName, Error, Label, Manifest, Result, SavedVolume, Store, Tree};

const SIGNS_IN_A_SILENCE: u32 = 10;

/// A backup that has begun. [`Store::back_up`] lends it out.
pub struct Run<'a> {
    pub(crate) store: &'a Store,
    /// What its snapshots are to be called.
    pub label: Label,
    /// Every piece is sent, even if the store has one of that name. That mends damaged ones.
    pub sends_all: bool,
    doomed: HashSet<u64>,
    is_given_up: &'a AtomicBool,
    pub(crate) read_bytes: AtomicU64,
    stored_bytes: AtomicU64,
}

impl Store {
    /// Makes a backup of what `save` returns: its moment, and its volumes. Until then nothing is listed.
    pub fn back_up(
        &self,
        name: &str,
        save: impl FnOnce(&mut Run) -> Result<(u64, Vec<SavedVolume>)>,
    ) -> Result<Manifest> {
        self.check_conditional_writes()?;
        let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let id = format!("{}-{:08x}", time.replace(['-', ':'], ""), rand::random::<u32>());
        let backup = BackupName { name: name.into(), id };
        let (label, is_given_up) = (self.label(&backup), AtomicBool::new(false));
        let sign = label.path_in(RUNNING);
        self.objects.put(&sign, Vec::new())?;
        let saved = thread::scope(|scope| {
            let (_alive, has_ended) = mpsc::channel();
            let (label, is_given_up) = (&label, &is_given_up);
            scope.spawn(move || {
                is_given_up.store(!self.show_life(label, &has_ended), Ordering::SeqCst)
            });
            let (read_bytes, stored_bytes) = Default::default();
            let (label, doomed) = (label.clone(), self.doomed()?);
            save(&mut Run {
                store: self,
                label,
                sends_all: false,
                doomed,
                is_given_up,
                read_bytes,
                stored_bytes,
            })
        });
        let outcome = match saved {
            Ok(_) if is_given_up.load(Ordering::SeqCst) => Err(Error::GivenUp),
            Ok((unix_ms, volumes)) => {
                let manifest = Manifest { backup, unix_ms, volumes };
                // If this fails the write may yet land, so the sign stays for a pruning to settle.
                let is_listed = self.decide(&label, &Outcome::Finished(manifest.clone()))?;
                if is_listed { Ok(manifest) } else { Err(Error::GivenUp) }
            }
            Err(error) => Err(error),
        };
        // A sign that stays only makes the next pruning wait a little.
        let _ = self.objects.delete([sign]);
        outcome
    }

    /// Renews the run's sign until it has ended. Returns false as soon as it may have been given up.
    fn show_life(&self, label: &Label, has_ended: &mpsc::Receiver<()>) -> bool {
        let mut shown = SystemTime::now();
        loop {
            let is_over = has_ended.recv_timeout(self.max_silence / SIGNS_IN_A_SILENCE)
                == Err(RecvTimeoutError::Disconnected);
            let now = SystemTime::now();
            let is_shown =
                !is_over && self.objects.put(&label.path_in(RUNNING), Vec::new()).is_ok();
            let silence = shown.elapsed().unwrap_or_default();
            let is_decided =
                || matches!(self.objects.written(&label.path_in(BACKUPS)), Ok(Some(_)));
            if silence > MAX_PAUSE || silence > self.max_silence / 2 && is_decided() {
                return false;
            }
            if is_over {
                return true;
            }
            if is_shown {
                shown = now;
            }
        }
    }
}

impl Run<'_> {
    /// How much it has read from volumes, and how much it has added to the store.
    pub fn bytes_read_and_stored(&self) -> (u64, u64) {
        (self.read_bytes.load(Ordering::Relaxed), self.stored_bytes.load(Ordering::Relaxed))
    }

    /// The tree that an earlier backup has for the snapshot with this number, if this run may build on it.
    pub fn base(&self, earlier: &Label, snapshot: u64) -> Result<Option<Tree>> {
        let find = || {
            let mut volumes = self.store.manifest(earlier)?.into_iter().flat_map(|it| it.volumes);
            let tree = volumes.find(|it| it.snapshot == snapshot).map(|it| it.tree);
            tree.map(|tree| self.check_not_doomed(&tree).map(|()| tree)).transpose()
        };
        match find() {
            Err(error) if error.is_loss() => Ok(None),
            tree => tree,
        }
    }

    fn check_not_doomed(&self, tree: &Tree) -> Result<()> {
        let check = |name: &Name| match self.doomed.contains(&short(name)) {
            true => Err(Error::Missing(path_of(name))),
            false => Ok(()),
        };
        if self.doomed.is_empty() {
            return Ok(());
        }
        self.store.walk(tree, None, |stop| match stop {
            Stop::Node(name) => check(name),
            Stop::Slot { parts, .. } => parts.iter().try_for_each(|part| check(&part.piece)),
        })
    }

    /// Sees to it that the store has a piece with these contents, and that no pruning will take it.
    pub(crate) fn put(&self, plain: &[u8]) -> Result<Name> {
        if self.is_given_up.load(Ordering::SeqCst) {
            return Err(Error::GivenUp);
        }
        let Store { key, objects, .. } = self.store;
        let name = key.names(plain).find(|name| !self.doomed.contains(&short(name)));
        let name = name.expect("there is no end of names");
        let path = path_of(&name);
        if self.sends_all || objects.written(&path)?.is_none() {
            let object = key.seal(&path, plain);
            self.stored_bytes.fetch_add(object.len() as u64, Ordering::Relaxed);
            objects.put(&path, object)?;
        }
        Ok(name)
    }
}
