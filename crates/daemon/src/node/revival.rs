//! Brings back a disk whose errors have stopped, with no operator.
//!
//! A failed write is never retried into a success. The store is instead recovered from what the
//! disk really holds, exactly as after a crash. That is done on another thread, while the faulty
//! node goes on telling the monitors why it is out. One that only lacks space goes on answering reads
//! too, so it is not replaced until its successor has the space to start.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use ballast_map::{Time, VolumeSet};
use ballast_runtime::{Disk, Mailbox, Reactor, Sender};
use ballast_store::device::Io;
use ballast_store::{Config, Label, OpenError, Store};

use super::claim::{Claim, MayFormat, OutOfSpace};
use crate::farewell::Farewell;

pub const LACKS_RECORDS: &str = "some of the store's records cannot be read. The disk is left as it is, \
    and read again, until other nodes are known to have good copies or this one is declared lost";

const FIRST_WAIT: Duration = Duration::from_secs(5);
/// A node needs some to record its start, and for its groups to peer.
const MIN_FREE_BYTES: u64 = 2 << 20;
const MAX_WAIT: Duration = Duration::from_secs(600);
/// A disk that has lasted this long starts again from the first wait.
const FORGIVEN_AFTER: Duration = Duration::from_secs(3600);

/// The wait before the next try, which doubles with each failure.
struct Backoff(Duration);

impl Default for Backoff {
    fn default() -> Self {
        Self(FIRST_WAIT)
    }
}

impl Backoff {
    /// Logs a failure, and returns how long to wait after it.
    fn after(&mut self, failure: &str) -> Duration {
        let wait = self.0;
        tracing::error!("{failure}; it will be tried again in {wait:?}");
        self.0 = MAX_WAIT.min(2 * wait);
        wait
    }
}

/// For a disk that fails before there is a node to say so: waits for as long as the disk is at fault.
pub fn persist<T>(
    farewell: &Farewell,
    mut claim: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (mut outcome, mut backoff) = (claim(), Backoff::default());
    while let Some(error) = outcome.as_ref().err().filter(|error| may_pass(error)) {
        if error.is::<OutOfSpace>() {
            backoff = Backoff::default();
        }
        farewell.sleep(backoff.after(&format!("cannot open the store: {error:#}")));
        if farewell.is_said() {
            break;
        }
        outcome = claim();
    }
    outcome
}

/// An operator's mistake will not.
fn may_pass(error: &anyhow::Error) -> bool {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, StorageFull};
    let Some(OpenError::Io(error)) = error.downcast_ref() else { return error.is::<OutOfSpace>() };
    !matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem | StorageFull)
}

enum Stage {
    Serving {
        since: Time,
    },
    Resting {
        until: Time,
    },
    /// No write of the old store may land on top of the new one's.
    Draining,
    Recovering,
}

pub struct Revival {
    disk: Arc<Disk>,
    label: Label,
    sizes: Config,
    stage: Stage,
    backoff: Backoff,
    /// The volumes that had been deleted when the disk last lacked space.
    deleted: VolumeSet,
    /// It does so now.
    must_shed: bool,
    /// It has given back all that it can, so only a deletion or free space is worth another try.
    has_shed: bool,
    held: VecDeque<Io>,
    sender: Sender<anyhow::Result<Store>>,
    recovered: Mailbox<anyhow::Result<Store>>,
}

impl Revival {
    pub fn new(disk: Disk, label: Label, sizes: Config, reactor: &Reactor) -> Self {
        let (sender, recovered) = reactor.mailbox();
        let stage = Stage::Serving { since: Time(0) };
        Self {
            disk: Arc::new(disk),
            label,
            sizes,
            stage,
            backoff: Backoff::default(),
            deleted: VolumeSet::default(),
            must_shed: false,
            has_shed: false,
            held: VecDeque::new(),
            sender,
            recovered,
        }
    }

    /// From when this is first true, the old store must not write to the disk.
    pub fn has_the_disk(&self) -> bool {
        !matches!(self.stage, Stage::Serving { .. })
    }

    /// Keeps a read of a store that only lacks space.
    pub fn hold(&mut self, read: Io) {
        self.held.push_back(read);
    }

    /// Takes a read that has been held, unless the disk is being recovered.
    pub fn poll_read(&mut self) -> Option<Io> {
        self.held.pop_front_if(|_| matches!(self.stage, Stage::Resting { .. }))
    }

    pub fn poll_timeout(&self) -> Time {
        match self.stage {
            Stage::Resting { .. } if !self.held.is_empty() => Time(0),
            Stage::Resting { until } => until,
            _ => Time::NEVER,
        }
    }

    /// Call first in every turn in which the store is faulty for want of space. A deletion ends the rest.
    pub fn lacks_space(&mut self, deleted: &VolumeSet) {
        self.must_shed = true;
        if matches!(self.stage, Stage::Resting { .. }) && *deleted != self.deleted {
            (self.deleted, self.stage) = (deleted.clone(), Stage::Draining);
            self.backoff = Backoff::default();
        }
    }

    /// Call in every turn in which the store is faulty. In the end it gives a new one.
    pub fn poll_store(
        &mut self,
        now: Time,
        is_disk_idle: bool,
        can_be_spared: impl FnOnce() -> bool,
    ) -> Option<Store> {
        match self.stage {
            Stage::Serving { since } => {
                if now - since > FORGIVEN_AFTER {
                    self.backoff = Backoff::default();
                }
                self.rest(now, "the disk has failed");
            }
            Stage::Resting { until } if now < until => {}
            Stage::Resting { .. }
                if self.has_shed && self.disk.has_less_free_than(MIN_FREE_BYTES) =>
            {
                self.stage = Stage::Resting { until: now + FIRST_WAIT };
            }
            Stage::Resting { .. } | Stage::Draining if is_disk_idle => {
                self.recover(can_be_spared())
            }
            Stage::Resting { .. } | Stage::Draining => self.stage = Stage::Draining,
            Stage::Recovering => match self.recovered.take()? {
                Ok(store) => {
                    tracing::info!("the disk has been recovered");
                    (self.stage, self.must_shed) = (Stage::Serving { since: now }, false);
                    self.has_shed = false;
                    self.held.clear();
                    return Some(store);
                }
                Err(error) => self.rest(now, &format!("cannot recover the disk: {error:#}")),
            },
        }
        None
    }

    fn rest(&mut self, now: Time, why: &str) {
        self.stage = Stage::Resting { until: now + self.backoff.after(why) };
    }

    fn recover(&mut self, can_be_spared: bool) {
        let (disk, sizes, sender) = (self.disk.clone(), self.sizes.clone(), self.sender.clone());
        let Label { cluster, node, .. } = self.label;
        let deleted = self.must_shed.then(|| self.deleted.clone());
        self.has_shed = self.must_shed;
        let recover = move || {
            let (disk, format) = (&mut disk.try_clone()?, &MayFormat::Blank);
            if let Some(deleted) = &deleted
                && let Err(error) =
                    Claim::examine(disk, cluster, node, &sizes, format)?.shed(disk, deleted)
            {
                tracing::warn!(%error, "the disk gives no space back");
            }
            let is_full =
                |disk: &Disk| deleted.is_some() && disk.has_less_free_than(MIN_FREE_BYTES);
            ensure!(!is_full(disk), OutOfSpace);
            let claim = Claim::examine(disk, cluster, node, &sizes, format)?;
            // It held the store a moment ago, so it may only be reading zeroes.
            ensure!(
                claim.found.is_some(),
                "it reads as blank; if it has been replaced, restart the node"
            );
            ensure!(can_be_spared || !claim.lacks_records(), LACKS_RECORDS);
            let mut store = claim.take(disk)?;
            if deleted.is_some() {
                store.checkpoint_now(disk)?;
            }
            ensure!(!is_full(disk), OutOfSpace);
            Ok(store)
        };
        let voice = super::voice::Voice::current();
        thread::spawn(move || drop(sender.send(voice.speak(recover))));
        self.stage = Stage::Recovering;
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    #[test]
    fn only_the_disk_s_own_errors_are_waited_out() {
        let failed = |errno| OpenError::Io(io::Error::from_raw_os_error(errno)).into();
        assert!(may_pass(&failed(libc::EIO)));
        assert!(!may_pass(&failed(libc::ENOSPC)));
        assert!(!may_pass(&OpenError::UnknownVersion(9).into()));
    }
}
