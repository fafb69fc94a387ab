//! Deleting the pieces that no backup needs, while backups and other prunings run.
//!
//! A run shows its sign of life, and then reads the lists of doomed pieces. A pruning writes its list, and
//! then looks for signs. So at least one of the two sees the other:
//!
//! - A run that has seen a list names nothing that is on it. It gives such a piece another name, and
//!   builds on no backup that has one. It never waits.
//! - A pruning waits until each run that it has seen has an outcome, and then spares what those need.
//!   For a run that has fallen silent it writes the outcome itself, in the place of the manifest and only
//!   if that is free. So a run that was merely paused can never be listed.
//!
//! Clocks decide only when to give up on somebody, with one exception: the list of a pruning that has
//! died, and the outcome of a run that was given up, are removed after [`KEPT_FOR`]. Each process checks
//! before it acts that it has not slept for [`MAX_PAUSE`], so only a sleep of six days that begins
//! between that check and its request could do harm.

use std::collections::HashSet;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use rayon::prelude::*;

use crate::catalogue::Outcome;
use crate::objects::{Listed, Objects};
use crate::store::{BACKUPS, DOOMED, PIECES, RUNNING};
use crate::tree::{Name, Stop, Walked, name_at, path_of, short};
use crate::{Error, Label, Result, Store};

pub(crate) const MAX_PAUSE: Duration = Duration::from_secs(24 * 3600);
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// Every run that begins meanwhile holds the list in memory.
const MAX_DOOMED: usize = 1 << 20;
/// So many are deleted by one request, and their list fits into the reserve.
const AT_ONCE: usize = 1000;
const LOOKS_IN_A_SILENCE: u32 = 60;
/// An object that holds a little room, since a pruning must write before it can delete.
const RESERVE: &str = "reserve";
const RESERVE_BYTES: usize = 48 << 10;

/// What a pruning does about backups that are running.
#[derive(Clone, Copy)]
pub enum WhileBusy<'a> {
    /// It waits for those that began before it, and first calls this with their number.
    Wait(&'a dyn Fn(usize)),
    /// It leaves the work to a later one.
    Leave,
}

/// What a pruning has done.
#[derive(Debug, Default)]
pub struct Pruned {
    /// The size of the pieces that it has deleted.
    pub freed_bytes: u64,
    /// False if it has left work, because backups were running.
    pub is_complete: bool,
}

pub(crate) fn keep_reserve(objects: &Objects) -> Result<()> {
    objects.put(RESERVE, std::iter::repeat_with(rand::random).take(RESERVE_BYTES).collect())
}

struct Pruning<'a> {
    store: &'a Store,
    while_busy: WhileBusy<'a>,
    /// By the store's clock, and by ours.
    began: (SystemTime, Instant),
    manifests: HashSet<Label>,
    walked: Walked,
    needed: Mutex<HashSet<u64>>,
    freed_bytes: u64,
}

impl Store {
    /// Deletes what no listed backup needs, and what interrupted commands have left.
    pub fn prune(&self, while_busy: WhileBusy) -> Result<Pruned> {
        self.objects.delete([RESERVE.into()])?;
        let pruned = self.check_conditional_writes().and_then(|()| {
            let began = (self.objects.now()?, Instant::now());
            let (manifests, walked, needed, freed_bytes) = Default::default();
            let mut pruning =
                Pruning { store: self, while_busy, began, manifests, walked, needed, freed_bytes };
            let is_complete = pruning.run()?;
            Ok(Pruned { freed_bytes: pruning.freed_bytes, is_complete })
        });
        // If there is still no room, the next pruning tries again.
        let _ = keep_reserve(&self.objects);
        pruned
    }

    /// The beginnings of the names that prunings may delete.
    pub(crate) fn doomed(&self) -> Result<HashSet<u64>> {
        let mut doomed = HashSet::new();
        for Listed { path, .. } in self.objects.list(DOOMED)?.iter().filter(|it| is_list(&it.path))
        {
            match self.get(path) {
                // That pruning has ended.
                Err(Error::Missing(_)) => {}
                list => doomed.extend(list?.as_chunks().0.iter().copied().map(u64::from_le_bytes)),
            }
        }
        Ok(doomed)
    }

    pub(crate) fn doom(&self, names: impl Iterator<Item = Name>) -> Result<String> {
        let path = format!("{DOOMED}/{:032x}", rand::random::<u128>());
        let list: Vec<_> = names.flat_map(|name| short(&name).to_le_bytes()).collect();
        self.objects.put(&path, self.key.seal(&path, &list)).map(|()| path)
    }
}

fn is_list(path: &str) -> bool {
    path.split_once('/')
        .is_some_and(|(_, id)| id.len() == 32 && u128::from_str_radix(id, 16).is_ok())
}

impl Pruning<'_> {
    fn run(&mut self) -> Result<bool> {
        let objects = &self.store.objects;
        // This wait is only so that the new pieces of running backups are not doomed.
        if !self.await_runs()? {
            return Ok(false);
        }
        objects.remove_drafts(&[BACKUPS, DOOMED, PIECES, RUNNING], self.began.0);
        let lists = objects.list(DOOMED)?.into_iter();
        objects.delete(
            lists.filter(|it| is_list(&it.path) && self.age(it) > KEPT_FOR).map(|it| it.path),
        )?;
        self.mark()?;
        let mut garbage = Vec::new();
        for piece in objects.scan(PIECES) {
            let Listed { path, size, .. } = piece?;
            garbage.extend(name_at(&path).filter(|it| !self.needs(it)).map(|name| (name, size)));
            if garbage.len() == MAX_DOOMED && !self.sweep(&std::mem::take(&mut garbage))? {
                return Ok(false);
            }
        }
        self.sweep(&garbage)
    }

    fn age(&self, object: &Listed) -> Duration {
        (self.began.0 + self.began.1.elapsed()).duration_since(object.written).unwrap_or_default()
    }

    fn needs(&self, name: &Name) -> bool {
        self.needed.lock().expect("a panic ends the process").contains(&short(name))
    }

    /// Returns whether every run that showed a sign of life when this was called can no longer come to be listed.
    fn await_runs(&self) -> Result<bool> {
        let (store, mut awaited) = (self.store, None::<HashSet<Label>>);
        loop {
            let mut living = HashSet::new();
            for sign in store.objects.list(RUNNING)? {
                let is_awaited =
                    |label: &Label| awaited.as_ref().is_none_or(|all| all.contains(label));
                let Some(label) = Label::of_path(&sign.path).filter(is_awaited) else { continue };
                if self.age(&sign) > store.max_silence {
                    store.decide(&label, &Outcome::GivenUp)?;
                    store.objects.delete([sign.path])?;
                } else {
                    living.insert(label);
                }
            }
            match self.while_busy {
                _ if living.is_empty() => return Ok(true),
                WhileBusy::Leave => return Ok(false),
                WhileBusy::Wait(tell) if awaited.is_none() => tell(living.len()),
                WhileBusy::Wait(_) => {}
            }
            awaited = Some(living);
            thread::sleep(store.max_silence / LOOKS_IN_A_SILENCE);
        }
    }

    /// Notes what the backups need that have been listed since the last time.
    fn mark(&mut self) -> Result<()> {
        let listed = self.store.objects.list(BACKUPS)?.into_iter();
        let listed = listed.filter_map(|it| Some((Label::of_path(&it.path)?, self.age(&it))));
        let new: Vec<_> = listed.filter(|(label, _)| !self.manifests.contains(label)).collect();
        let (store, walked, needed) = (self.store, &self.walked, &self.needed);
        let mark = |(label, age): &(Label, Duration)| match store.outcome(label)? {
            Some(Outcome::Finished(manifest)) => {
                let mut trees = manifest.volumes.iter().map(|volume| &volume.tree);
                match trees
                    .try_for_each(|tree| store.walk(tree, Some(walked), |stop| note(needed, &stop)))
                {
                    Err(error) if error.is_loss() && store.outcome(label)?.is_none() => Ok(()),
                    Err(error) if error.is_loss() => Err(Error::Refused(format!(
                        "nothing is pruned while it is unknown what {} needs: {error}. Delete that backup",
                        manifest.backup
                    ))),
                    marked => marked,
                }
            }
            Some(Outcome::GivenUp) if *age > KEPT_FOR => {
                store.objects.delete([label.path_in(BACKUPS)])
            }
            Some(Outcome::GivenUp) | None => Ok(()),
        };
        // In small helpings, since a worker that waits for one walk begins another on top of it.
        new.chunks(64)
            .try_for_each(|some| store.workers.install(|| some.par_iter().try_for_each(mark)))?;
        self.manifests.extend(new.into_iter().map(|(label, _)| label));
        Ok(())
    }

    fn sweep(&mut self, garbage: &[(Name, u64)]) -> Result<bool> {
        let (store, doomed_at) = (self.store, SystemTime::now());
        if garbage.is_empty() {
            return Ok(true);
        }
        let list = match store.doom(garbage.iter().map(|(name, _)| *name)) {
            // The store may be too full for so long a list.
            Err(_) if garbage.len() > AT_ONCE => {
                return Ok(self.sweep(&garbage[..AT_ONCE])? && self.sweep(&garbage[AT_ONCE..])?);
            }
            list => list?,
        };
        let is_quiet = self.await_runs().and_then(|is_quiet| self.mark().map(|()| is_quiet));
        if let Ok(true) = is_quiet {
            let unneeded: Vec<_> = garbage.iter().filter(|(name, _)| !self.needs(name)).collect();
            for some in unneeded.chunks(AT_ONCE) {
                if doomed_at.elapsed().unwrap_or_default() > MAX_PAUSE {
                    return Err(Error::Refused(
                        "this pruning has taken over a day; run it again".into(),
                    ));
                }
                // If this fails a deletion may yet land, so the list stays.
                store.objects.delete(some.iter().map(|(name, _)| path_of(name)))?;
                self.freed_bytes += some.iter().map(|(_, size)| size).sum::<u64>();
            }
        }
        store.objects.delete([list]).and(is_quiet)
    }
}

fn note(needed: &Mutex<HashSet<u64>>, stop: &Stop) -> Result<()> {
    let mut needed = needed.lock().expect("a panic ends the process");
    match stop {
        Stop::Node(name) => _ = needed.insert(short(name)),
        Stop::Slot { parts, .. } => needed.extend(parts.iter().map(|part| short(&part.piece))),
    }
    Ok(())
}
